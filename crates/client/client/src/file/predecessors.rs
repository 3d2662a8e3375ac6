//! Which lost writers a restarted job need not hear of.
//!
//! A job that opens a file behind its dead predecessor, and waits out that one's eviction, is like one that opens
//! the file only then. So a handle is not told of a writer that has said nothing from the handle's open until its
//! eviction, if the handle's first write came after that eviction. In any doubt it is told.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use shoal_proto::level::Level;
use shoal_proto::meta::Query;
use shoal_proto::{Caller, SessionId, ShardId};
use shoal_session::Session;

/// Whether some silent writers have all been evicted without another word.
type Verdict = Shared<BoxFuture<'static, bool>>;

/// The verdicts that a session waits for. All files of a dead writer on one shard share one.
#[derive(Default)]
pub struct Verdicts(Mutex<BTreeMap<(ShardId, Vec<SessionId>), Verdict>>);

/// The writers that were silent at a handle's open.
pub struct Predecessors {
    count: u64,
    have_died: Verdict,
    /// The file's count of lost writers at the handle's first write.
    lost_at_first_write: OnceLock<u64>,
}

impl Verdicts {
    /// Asks at once, since a writer that wakes now may be silent again later.
    pub fn watch(
        &self,
        session: &Session,
        shard: ShardId,
        silent: Vec<SessionId>,
    ) -> Option<Box<Predecessors>> {
        if silent.is_empty() || !session.map().has_level(Level::FIVE) {
            return None;
        }
        let (count, mut verdicts) = (silent.len() as u64, self.0.lock());
        verdicts.retain(|_, it| it.clone().now_or_never().is_none());
        let verdict = verdicts.entry((shard, silent)).or_insert_with_key(|(_, silent)| {
            let query = Query::AwaitEvictions(silent.clone());
            let outcome = session.query(shard, Caller::root(), Vec::new(), query);
            outcome.map(|it| it.result.is_ok()).boxed().shared()
        });
        let (have_died, lost_at_first_write) = (verdict.clone(), OnceLock::new());
        Some(Box::new(Predecessors { count, have_died, lost_at_first_write }))
    }
}

impl Predecessors {
    /// `lost` is the file's count of lost writers.
    pub fn note_write(&self, lost: u64) {
        self.lost_at_first_write.get_or_init(|| lost);
    }

    /// Whether they alone have brought about this `rise` of the file's count of lost writers.
    pub async fn account_for(&self, rise: Range<u64>) -> bool {
        rise.end - rise.start <= self.count
            && self.lost_at_first_write.get().is_some_and(|then| rise.end <= *then)
            && self.have_died.clone().await
    }
}

//! Taking an id for a new file, and asking the shards for more.

use std::sync::Arc;
use std::time::Duration;

use shoal_proto::level::Level;
use shoal_proto::meta::{Answer, Change, Intent, Query};
use shoal_proto::{Caller, FileId, IdLoan, LentId, Name, ShardId};
use tokio::time::{Instant, timeout_at};

use crate::Client;
use crate::session_state::SessionState;

/// With fewer ids left, more are asked for.
const LOW_STOCK: usize = IdLoan::SERIALS as usize / 4;
/// How long a lender is waited for, before another is asked.
const LENDER_PATIENCE: Duration = Duration::from_millis(500);
/// The first look may come just before a crowd makes its directory split.
const LOOKS_FOR_A_SPLIT: usize = 2;

impl Client {
    /// An id for [`Self::create_as`], on the shard that has `name` as far as is known. With `may_ask` this first
    /// finds out whether `dir` has split, since a file that is made apart from its name costs a transaction.
    /// `None` before level 6, and if no shard lends any ids soon.
    pub async fn lend_id(
        &self,
        caller: &Caller,
        (dir, name): (FileId, &Name),
        may_ask: bool,
    ) -> Option<LentId> {
        let session_state = self.current();
        if !session_state.session.map().has_level(Level::SIX) {
            return None;
        }
        let (ids, due) = (&session_state.ids, self.restock(&session_state, caller));
        let home = || self.peek(|cache, _| cache.locate(dir, name).0);
        for _ in 0..if may_ask { LOOKS_FOR_A_SPLIT } else { 0 } {
            if !self.peek(|cache, now| cache.hints.is_sure(now, dir)) {
                let (name, intent, silent) = (name.clone(), Intent::Walk, Vec::new());
                let query = Query::Lookup { dir, name, intent, with_siblings: false, silent };
                let _only_for_the_hints = Box::pin(self.try_query(home(), caller, query)).await;
            }
        }
        let answered = ids.answered.notified();
        if let id @ Some(_) = ids.take(home()) {
            return id;
        }
        Box::pin(timeout_at(due?, answered)).await.ok()?;
        ids.take(home())
    }

    /// Asks a shard for more ids if few are left. Returns until when an answer is waited for.
    fn restock(&self, session_state: &Arc<SessionState>, caller: &Caller) -> Option<Instant> {
        let (mut stock, now) = (session_state.ids.stock.lock(), Instant::now());
        let left: usize = stock.loans.iter().map(|it| usize::from(it.left())).sum();
        if left < LOW_STOCK && stock.due <= Some(now) {
            stock.due = Some(now + LENDER_PATIENCE);
            // By chance, or at a barrier all clients would ask one shard.
            let (session, caller) = (&session_state.session, caller.clone());
            let lender =
                ShardId((session.env().random() % session.map().shards.len() as u64) as u16);
            let session_state = session_state.clone();
            self.0.runtime.spawn(async move {
                let ids = &session_state.ids;
                if let Ok(Answer::Ids(loan)) =
                    session_state.change(lender, &caller, &Change::LendIds).await
                {
                    let mut stock = ids.stock.lock();
                    stock.loans.push_back(loan);
                    stock.due = None;
                }
                ids.answered.notify_waiters();
            });
        }
        stock.due
    }
}

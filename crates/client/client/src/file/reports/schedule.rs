//! The files that a client has open in any session, and when to report them next.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use shoal_proto::lock::CensusId;
use shoal_proto::timeouts::OPEN_REPORT_PERIOD;
use shoal_proto::{Caller, Errno, FileId, ShardId, Timestamp};
use tokio::time::Instant;

#[derive(Default)]
pub struct Reports(pub Mutex<Schedule>, pub OnceLock<Search>);

/// Is given a shard and its open files, in order. Finds which of its other unlinked files are held, and
/// keeps them.
pub type Search = Box<
    dyn Fn(ShardId, Vec<FileId>) -> BoxFuture<'static, Result<Vec<FileId>, Errno>> + Send + Sync,
>;

#[derive(Default)]
pub struct Schedule {
    pub open: BTreeMap<(ShardId, FileId), Open>,
    /// How many censuses have been answered.
    pub censuses: u64,
    /// Those that are being answered.
    pub answering: Vec<(ShardId, CensusId)>,
    /// When to report next. `None` just while no task is there to do it.
    pub due: Option<Instant>,
}

#[derive(Default)]
pub struct Open {
    pub handles: usize,
    /// Its shard knows that we have it open without a name, and is to hear of its close.
    pub is_held: bool,
    /// Who last opened it to read, and its access time.
    pub read: Option<(Caller, Timestamp)>,
}

impl Schedule {
    /// The files to report now, if any, and when to look again. `None` dismisses the task.
    pub fn poll(&mut self, now: Instant) -> Option<(Vec<FileId>, Instant)> {
        self.due.take_if(|_| self.open.is_empty());
        let due = self.due.as_mut()?;
        if now < *due {
            return Some((Vec::new(), *due));
        }
        *due = now + OPEN_REPORT_PERIOD;
        let next = *due;
        Some((self.files(), next))
    }

    pub fn files(&self) -> Vec<FileId> {
        self.open.keys().map(|(_, file)| *file).collect()
    }
}

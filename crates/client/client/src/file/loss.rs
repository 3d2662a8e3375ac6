//! A loss of unflushed writes belongs to the handles that were open when it happened.
//!
//! Each file counts its losses, and each handle remembers the count at its open. The count is the
//! client's and not a session's: a handle may lie idle in one session while the next loses writes.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_proto::{Errno, FileId, HashMap};
use tokio::sync::Notify;

/// The histories of all files that are open.
#[derive(Default)]
pub struct Losses {
    files: Mutex<HashMap<FileId, Weak<LossHistory>>>,
    /// Told of each loss.
    pub noted: Notify,
}

pub struct LossHistory {
    count: Mutex<LossCount>,
    file: FileId,
    all: Arc<Losses>,
}

#[derive(Clone, Copy)]
pub enum Loss {
    /// The writes went with their session. Handles that only read go on.
    Eviction,
    /// The writes could not be stored.
    Failure(Errno),
}

#[derive(Clone, Copy, Default)]
pub struct LossCount {
    pub evictions: u64,
    failures: u64,
    latest_failure: Option<Errno>,
}

impl Losses {
    pub fn of(self: &Arc<Self>, file: FileId) -> Arc<LossHistory> {
        let mut files = self.files.lock();
        files.get(&file).and_then(Weak::upgrade).unwrap_or_else(|| {
            let history =
                Arc::new(LossHistory { count: Mutex::default(), file, all: self.clone() });
            files.insert(file, Arc::downgrade(&history));
            history
        })
    }
}

impl LossHistory {
    pub fn count(&self) -> LossCount {
        *self.count.lock()
    }

    pub fn note(&self, loss: Loss) {
        let mut count = self.count.lock();
        match loss {
            Loss::Eviction => count.evictions += 1,
            Loss::Failure(errno) => {
                (count.failures, count.latest_failure) = (count.failures + 1, Some(errno));
            }
        }
        self.all.noted.notify_waiters();
    }
}

impl Drop for LossHistory {
    fn drop(&mut self) {
        let mut files = self.all.files.lock();
        if files.get(&self.file).is_some_and(|latest| latest.strong_count() == 0) {
            files.remove(&self.file);
        }
    }
}

impl LossCount {
    pub fn total(&self) -> u64 {
        self.evictions + self.failures
    }

    pub fn failure_since(&self, earlier: &Self) -> Option<Errno> {
        self.latest_failure.filter(|_| self.failures > earlier.failures)
    }
}

//! Hands the recalls of `Watch` locks to those who watch.

use parking_lot::Mutex;
use shoal_proto::lock::{LockKey, Release};
use shoal_proto::{FileId, HashMap};
use tokio::sync::mpsc::{self, error::TrySendError};

/// Who answers the recall of each `Watch` lock.
#[derive(Default)]
pub struct Watchers(Mutex<HashMap<FileId, mpsc::Sender<Release>>>);

impl Watchers {
    /// False if nobody is there to answer it. One that finds no room is sent again.
    pub fn take(&self, recall: Release) -> bool {
        let LockKey::Watch(file) = recall.key else { return false };
        let sent = self.0.lock().get(&file).map(|watcher| watcher.try_send(recall));
        matches!(sent, Some(Ok(()) | Err(TrySendError::Full(_))))
    }

    pub fn join(&self, file: FileId) -> mpsc::Receiver<Release> {
        let ((watcher, recalls), mut all) = (mpsc::channel(1), self.0.lock());
        all.retain(|_, watcher| !watcher.is_closed());
        all.insert(file, watcher);
        recalls
    }
}

//! The end of an open file's locks, for which no call waits.
//!
//! Its program takes them for free, and may have told another node so. While they must stay they are marked as
//! [ending](FileLock::ENDING), so that whoever meets them waits, and is not refused.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::future::join;
use shoal_proto::Errno;
use shoal_proto::lock::FileLock;

use crate::file::handle::File;

impl File {
    /// For a handle that takes no more calls. Has `save` pass on what its locks have guarded outside this client,
    /// and commits the files that were written under them.
    pub async fn save_before_locks_end<T>(&self, save: impl Future<Output = T>) -> T {
        let is_saved = AtomicBool::new(false);
        let save = pin!(async {
            let outcome = save.await;
            self.commit_guarded_files().await;
            is_saved.store(true, Relaxed);
            outcome
        });
        // In this order, so that nothing is marked if nothing is to be saved.
        join(save, self.mark_locks(true, || !is_saved.load(Relaxed))).await.0
    }

    /// Sets or clears the mark of this handle's locks, each only if that `is_wanted` in its turn.
    pub async fn mark_locks(
        &self,
        is_ending: bool,
        is_wanted: impl Fn() -> bool,
    ) -> Result<(), Errno> {
        let pid = if is_ending { FileLock::ENDING } else { 0 };
        let binding = self.bound();
        let locks = &binding.inode.locks;
        for owner in locks.held.owners(binding.handle) {
            let turn = locks.held.turn(owner).await;
            // The shard joins neighbours, so the mark could spread to a lock that stays.
            for lock in turn.only_through(binding.handle).unwrap_or_default() {
                if is_wanted() {
                    locks.set(binding.asker(false), &turn, FileLock { pid, ..lock }).await?;
                }
            }
        }
        Ok(())
    }
}

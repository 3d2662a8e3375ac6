//! A call that fails after its lock has been granted must not leave the lock held.

use std::sync::Arc;

use shoal_proto::Errno;
use shoal_proto::lock::FileLock;

use crate::file::table::Binding;

/// A lock that has just been taken, and has guarded nothing yet. It stays if this is dropped.
pub struct LockGrant {
    binding: Arc<Binding>,
    undoing: Vec<FileLock>,
}

impl LockGrant {
    pub(super) fn new(binding: Arc<Binding>, undoing: Vec<FileLock>) -> Self {
        Self { binding, undoing }
    }

    /// Passes `outcome` on. If that is an error, the owner has no more by then than it had before the grant.
    pub async fn undo_on_error<T>(&self, outcome: Result<T, Errno>) -> Result<T, Errno> {
        if outcome.is_err() {
            Box::pin(self.undo()).await;
        }
        outcome
    }

    async fn undo(&self) {
        let locks = &self.binding.inode.locks;
        for &lock in &self.undoing {
            let turn = locks.held.turn((lock.family, lock.owner)).await;
            // Another of the owner's threads may have unlocked it.
            if turn.overlaps(&(lock.first..=lock.last)) {
                let _or_ends_with_the_handle =
                    locks.set(self.binding.asker(false), &turn, lock).await;
            }
        }
    }
}

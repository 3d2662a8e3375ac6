//! `flock` and `fcntl` locks. The file's shard decides; here they are tied to the file's bytes.

use std::pin::pin;

use rangemap::RangeInclusiveSet;
use shoal_proto::lock::{FileLock, HeldLock, LockFamily, LockMode};
use shoal_proto::meta::{Change, Intent, Query};
use shoal_proto::{Errno, HashMap};

use super::table::Binding;
use super::{File, Loss};
use crate::request::unpack;

/// The bytes of a file that each owner may have locked. Every `close` unlocks, and this is how we
/// know that nearly none of them has to ask.
#[derive(Default)]
pub struct HeldLocks(HashMap<(LockFamily, u64), RangeInclusiveSet<u64>>);

impl HeldLocks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn overlaps(&self, lock: &FileLock) -> bool {
        let held = self.0.get(&(lock.family, lock.owner));
        held.is_some_and(|held| held.overlaps(&(lock.first..=lock.last)))
    }

    fn insert(&mut self, lock: &FileLock) {
        self.0.entry((lock.family, lock.owner)).or_default().insert(lock.first..=lock.last);
    }

    fn remove(&mut self, lock: &FileLock) {
        if let Some(held) = self.0.get_mut(&(lock.family, lock.owner)) {
            held.remove(lock.first..=lock.last);
            if held.is_empty() {
                self.0.remove(&(lock.family, lock.owner));
            }
        }
    }
}

impl File {
    /// Takes, changes or ends a lock, or fails with `EAGAIN`. Whoever takes a lock reads all that
    /// was written under it before. Do not drop the future: the lock may be taken all the same.
    pub async fn try_lock(&self, lock: FileLock) -> Result<(), Errno> {
        if lock.first > lock.last {
            return Err(Errno::Invalid);
        }
        if lock.mode == LockMode::Unlocked {
            return self.bound().unlock(lock).await;
        }
        let binding = self.binding().await?;
        let taken = binding.lock(lock).await;
        // As in Linux, a `flock` that cannot be converted is lost. Or two sharers that both want
        // the file alone would wait for each other for ever.
        if taken == Err(Errno::WouldBlock) && lock.family == LockFamily::Flock {
            binding.unlock(FileLock { mode: LockMode::Unlocked, ..lock }).await?;
        }
        taken?;
        self.state.lock().loss.take_if(|loss| *loss == Loss::Locks);
        match self.client.node(&binding.permit.caller, self.id(), Intent::Walk).await {
            Ok(node) => binding.inode.data.refresh(&node.attr, None),
            Err(Errno::Stale) => {}
            Err(errno) => return Err(errno),
        }
        Ok(())
    }

    /// As [`Self::try_lock`], but waits. Fails with `EINTR`, and without the lock, if `cancelled`
    /// finishes first.
    pub async fn lock(
        &self,
        lock: FileLock,
        cancelled: impl Future<Output = ()>,
    ) -> Result<(), Errno> {
        let mut cancelled = pin!(cancelled);
        loop {
            match self.try_lock(lock).await {
                Err(Errno::WouldBlock) => {}
                result => return result,
            }
            // Waiting is a query, so it is safe to abandon, and costs the shard no log record.
            let freed = async {
                while self.conflict(lock, true).await?.is_some() {}
                Ok(())
            };
            tokio::select! {
                biased;
                () = &mut cancelled => return Err(Errno::Interrupted),
                freed = freed => freed?,
            }
        }
    }

    /// A lock that stands in the way of this one.
    pub async fn test_lock(&self, lock: FileLock) -> Result<Option<HeldLock>, Errno> {
        self.conflict(lock, false).await
    }

    async fn conflict(&self, lock: FileLock, wait: bool) -> Result<Option<HeldLock>, Errno> {
        let (file, binding) = (self.id(), self.bound());
        let query = Query::TestLock { file, lock, wait };
        let answer = self.client.query(file.shard(), &binding.permit.caller, query).await?;
        unpack!(answer, Conflict(holder) => holder)
    }
}

impl Binding {
    async fn lock(&self, lock: FileLock) -> Result<(), Errno> {
        // Turning an exclusive lock into a shared one lets readers in.
        if lock.mode == LockMode::Shared && self.inode.locks.lock().overlaps(&lock) {
            let _told_to_writers = self.inode.commit().await;
        }
        let result = self.permit.change(Change::Lock { file: self.inode.file, lock }).await;
        if matches!(result, Ok(_) | Err(Errno::TimedOut)) {
            self.inode.locks.lock().insert(&lock);
        }
        result.map(drop)
    }

    async fn unlock(&self, lock: FileLock) -> Result<(), Errno> {
        if !self.inode.locks.lock().overlaps(&lock) {
            return Ok(());
        }
        let _told_to_writers = self.inode.commit().await;
        self.inode.locks.lock().remove(&lock);
        match self.permit.change(Change::Lock { file: self.inode.file, lock }).await {
            Err(errno) if !self.has_ended() => {
                self.inode.locks.lock().insert(&lock);
                Err(errno)
            }
            _ => Ok(()),
        }
    }

    /// Ends the locks that the last handle leaves behind, without waiting.
    pub(super) fn unlock_all(&self) {
        let (file, mode) = (self.inode.file, LockMode::Unlocked);
        for ((family, owner), _) in self.inode.locks.lock().0.drain() {
            let lock = FileLock { family, mode, owner, pid: 0, first: 0, last: u64::MAX };
            let change = Change::Lock { file, lock };
            drop(self.permit.tenure.change(file.shard(), &self.permit.caller, change));
        }
    }
}

//! `flock` and `fcntl` locks. The file's shard decides; here they are tied to the file's bytes.

mod deadlock;

use std::ops::RangeInclusive;
use std::pin::pin;

use shoal_proto::lock::{FileLock, HeldLock, LockFamily, LockMode};
use shoal_proto::meta::{Change, Query};
use shoal_proto::{Caller, Errno};

use super::driver::OpenInode;
use super::handle::File;
use super::held::{Hold, Turn};
use super::table::Binding;
use crate::budget::Budget;
use crate::connection::{errno, unpack};

impl File {
    /// Charges each range that is locked through this handle to `budget`. Beyond it, `ENOLCK`.
    pub fn limit_locks(&mut self, budget: Budget) {
        self.lock_budget = Some(budget);
    }

    /// Takes, changes or ends a lock, or fails with `EAGAIN`. Whoever takes a lock reads all that
    /// was written under it before. Do not drop the future: the lock may be taken all the same.
    ///
    /// An owner may lock through several handles. Each byte's lock lasts until it is unlocked, or
    /// until the handle through which it was last taken is closed. To unlock what an eviction has
    /// taken gives `EIO`, once.
    pub async fn try_lock(&self, lock: FileLock) -> Result<(), Errno> {
        if lock.first > lock.last {
            return Err(Errno::Invalid);
        }
        if lock.mode == LockMode::Unlocked {
            return self.unlock(lock).await;
        }
        let binding = loop {
            let binding = self.binding().await.map_err(|_| Errno::Io)?;
            let locked = binding.lock(self.turn(&binding.inode, lock).await?, lock).await;
            // One that was granted unheard has ended with its session, and has guarded nothing.
            if locked.is_ok() || !binding.has_ended() {
                break locked.and(Ok(binding))?;
            }
        };
        self.catch_up().await?;
        // Another thread may have found no lock just before, and opened the file anew.
        if binding.has_ended() { Err(Errno::Io) } else { Ok(()) }
    }

    /// As [`Self::try_lock`], but waits. Fails with `EINTR`, and without the lock, if `cancelled`
    /// finishes first. Of processes that wait for each other's `fcntl` locks, one fails with `EDEADLK`.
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
            tokio::select! {
                biased;
                () = &mut cancelled => return Err(Errno::Interrupted),
                freed = self.await_unlock(lock) => freed?,
                () = Box::pin(self.await_deadlock(lock)) => return Err(Errno::Deadlock),
            }
        }
    }

    /// Waits for a moment at which nothing stands in the way of `lock`. This is a query, so it is
    /// safe to abandon, and costs the shard no log record.
    pub async fn await_unlock(&self, lock: FileLock) -> Result<(), Errno> {
        while self.conflict(lock, true).await?.is_some() {}
        Ok(())
    }

    /// A lock that stands in the way of this one.
    pub async fn test_lock(&self, lock: FileLock) -> Result<Option<HeldLock>, Errno> {
        self.conflict(lock, false).await
    }

    /// The owner may have taken its locks through any handle, and so in any session.
    async fn unlock(&self, lock: FileLock) -> Result<(), Errno> {
        let mut result = Ok(());
        for files in self.client.open_files() {
            let inode = files.get(self.id());
            let Some(inode) = inode.filter(|it| it.locks.knows((lock.family, lock.owner))) else {
                continue;
            };
            let (turn, range) = (self.turn(&inode, lock).await?, lock.first..=lock.last);
            result = result.and(inode.unlock(&self.caller(), &turn, range).await);
        }
        result
    }

    async fn turn<'a>(&self, inode: &'a OpenInode, lock: FileLock) -> Result<Turn<'a>, Errno> {
        let turn = inode.locks.turn((lock.family, lock.owner)).await;
        if let Some(budget) = &self.lock_budget {
            turn.reserve(&(lock.first..=lock.last), lock.mode, budget)?;
        }
        Ok(turn)
    }

    async fn conflict(&self, lock: FileLock, wait: bool) -> Result<Option<HeldLock>, Errno> {
        let file = self.id();
        let query = Query::TestLock { file, lock, wait };
        let answer = self.client.query(file.shard(), &self.caller(), query).await?;
        unpack!(answer, Conflict(holder) => holder)
    }
}

impl Binding {
    pub(super) fn holds_locks(&self) -> bool {
        !self.inode.locks.owners(self.handle).is_empty()
    }

    async fn lock(&self, turn: Turn<'_>, lock: FileLock) -> Result<(), Errno> {
        let range = lock.first..=lock.last;
        // Turning an exclusive lock into a shared one lets readers in.
        if lock.mode == LockMode::Shared && turn.overlaps(&range) {
            let _told_to_writers = self.inode.commit(None).await;
        }
        let (file, caller) = (self.inode.file, &self.permit.caller);
        let change = Change::Lock { file, lock };
        let result =
            self.inode.connection().change(file.shard(), caller, &change).await.map_err(errno);
        match result {
            Ok(_) => turn.insert(range, Hold { handle: self.handle, mode: lock.mode }),
            // As in Linux, a `flock` that cannot be converted is lost. Or two sharers that both
            // want the file alone would wait for each other for ever.
            Err(Errno::WouldBlock) if lock.family == LockFamily::Flock => {
                self.unlock(&turn, range).await?;
            }
            Err(_) => {}
        }
        result.map(drop)
    }

    async fn unlock(&self, turn: &Turn<'_>, range: RangeInclusive<u64>) -> Result<(), Errno> {
        self.inode.unlock(&self.permit.caller, turn, range).await
    }

    /// Ends the locks that were last taken through this handle.
    pub(super) async fn end_locks(&self) -> Result<(), Errno> {
        let mut result = Ok(());
        for owner in self.inode.locks.owners(self.handle) {
            let turn = self.inode.locks.turn(owner).await;
            for range in turn.free_of_others(self.handle) {
                result = result.and(Box::pin(self.unlock(&turn, range)).await);
            }
        }
        result
    }
}

impl OpenInode {
    async fn unlock(
        &self,
        caller: &Caller,
        turn: &Turn<'_>,
        range: RangeInclusive<u64>,
    ) -> Result<(), Errno> {
        if !turn.overlaps(&range) {
            return Ok(());
        }
        let _told_to_writers = self.commit(None).await;
        if self.connection().session.is_ended() {
            turn.forfeit(&range);
        }
        let ((family, owner), (first, last)) = (turn.owner, range.clone().into_inner());
        let lock = FileLock { family, mode: LockMode::Unlocked, owner, pid: 0, first, last };
        let (held, change) = (turn.remove(range), Change::Lock { file: self.file, lock });
        let result = self.connection().change(self.file.shard(), caller, &change).await;
        if result.is_err() && !self.connection().session.is_ended() {
            held.into_iter().for_each(|(range, hold)| turn.insert(range, hold));
        }
        result.map(drop).map_err(errno)
    }
}

//! `flock` and `fcntl` locks. The file's `locker` sets them; here they are tied to the bytes that they guard.
//!
//! A lock may guard any file, as a lock file does. So the session commits all its writes before a lock ends, and the
//! next holder finds them whatever becomes of this client.

mod deadlock;
mod ending;
mod grant;

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures_util::future::join_all;
use shoal_proto::lock::{FileLock, HeldLock, LockFamily, LockMode};
use shoal_proto::{Attr, Errno, FileId, Time};

pub use self::grant::LockGrant;
use super::driver::OpenInode;
use super::handle::File;
use super::held::{HandleId, Turn};
use super::locker::{Asker, Locker};
use super::table::{Binding, OpenFiles};
use crate::budget::Budget;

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
        loop {
            match self.try_take_lock(lock).await {
                Err(Errno::WouldBlock)
                    if lock.family == LockFamily::Flock
                        && self.test_lock(lock).await?.is_none() => {}
                result => return result.map(drop),
            }
        }
    }

    /// As [`Self::try_lock`], for a call that may yet fail. It is also refused for a lock that is
    /// [ending](FileLock::ENDING), which nobody may have taken. So a program is told only after [`Self::test_lock`].
    pub async fn try_take_lock(&self, lock: FileLock) -> Result<LockGrant, Errno> {
        if lock.first > lock.last {
            return Err(Errno::Invalid);
        }
        if lock.mode == LockMode::Unlocked {
            return self.unlock(lock).await.map(|()| LockGrant::new(self.bound(), Vec::new()));
        }
        let (binding, undoing) = loop {
            let binding = self.binding().await.map_err(|_| Errno::Io)?;
            if !binding.holds_locks() {
                *self.locked_at.lock() = binding.inode.connection().now();
            }
            let turn = self.turn(&binding.inode, binding.handle, lock).await?;
            let undoing = turn.undoing(lock);
            let locked = binding.lock(turn, lock).await;
            // One that was granted unheard has ended with its session, and has guarded nothing.
            if locked.is_ok() || !binding.has_ended() {
                break locked.and(Ok((binding, undoing)))?;
            }
        };
        let grant = LockGrant::new(binding.clone(), undoing);
        let attr = grant.undo_on_error(self.ask_live_writers().await).await?;
        Box::pin(self.note_takeover(lock, attr.as_ref())).await;
        // Another thread may have found no lock just before, and opened the file anew.
        if binding.has_ended() { Err(Errno::Io) } else { Ok(grant) }
    }

    /// Brings the size up to what others have written, for one who has just taken a lock. A silent writer holds
    /// up the reads under that lock, and not the lock.
    async fn ask_live_writers(&self) -> Result<Option<Attr>, Errno> {
        if self.present().is_some_and(|inode| inode.is_sole_writer()) {
            return Ok(None);
        }
        let node = Box::pin(self.client.ask_live_writers(&self.caller(), self.id())).await?;
        Ok(node.map(|it| it.attr))
    }

    /// For a close, after which the handle's locks may end in the background. Commits must not delay that, since
    /// the program takes its locks for free by then.
    pub async fn commit_guarded_files(&self) {
        if self.holds_lock() {
            let since = *self.locked_at.lock();
            Box::pin(self.bound().files.commit_others(self.id(), since)).await;
        }
    }

    /// As [`Self::try_lock`], but waits. Fails with `EINTR`, and without the lock, if `cancelled`
    /// finishes first. Of processes that wait for each other's `fcntl` locks, one fails with `EDEADLK`.
    pub async fn lock(
        &self,
        lock: FileLock,
        cancelled: impl Future<Output = ()>,
    ) -> Result<(), Errno> {
        self.take_lock(lock, cancelled).await.map(drop)
    }

    /// As [`Self::lock`], for a call that may yet fail.
    pub async fn take_lock(
        &self,
        lock: FileLock,
        cancelled: impl Future<Output = ()>,
    ) -> Result<LockGrant, Errno> {
        let mut cancelled = pin!(cancelled);
        loop {
            match self.try_take_lock(lock).await {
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

    /// A lock that stands in the way of this one. It waits for those that are [ending](FileLock::ENDING).
    pub async fn test_lock(&self, lock: FileLock) -> Result<Option<HeldLock>, Errno> {
        self.test_lock_until(lock, std::future::pending()).await
    }

    /// As [`Self::test_lock`], but that wait fails with `EINTR` if `cancelled` finishes first.
    pub async fn test_lock_until(
        &self,
        lock: FileLock,
        cancelled: impl Future<Output = ()>,
    ) -> Result<Option<HeldLock>, Errno> {
        let mut cancelled = pin!(cancelled);
        let mut found = self.conflict(lock, false).await?;
        while found.is_some_and(|it| it.lock.pid == FileLock::ENDING) {
            found = tokio::select! {
                biased;
                () = &mut cancelled => return Err(Errno::Interrupted),
                found = self.conflict(lock, true) => found?,
            };
        }
        Ok(found)
    }

    /// Whether this owner holds a lock on the file, through any handle.
    pub fn has_locks_of(&self, family: LockFamily, owner: u64) -> bool {
        self.latest_inode().locks.held.has((family, owner))
    }

    /// The owner may have taken its locks through any handle, and so in any session.
    async fn unlock(&self, lock: FileLock) -> Result<(), Errno> {
        let mut result = Ok(());
        let caller = &self.caller();
        let asker = Asker { caller, handle: HandleId::default(), is_awaited: true };
        for files in self.client.open_files() {
            let inode = files.get(self.id());
            let Some(inode) = inode.filter(|it| it.locks.held.knows((lock.family, lock.owner)))
            else {
                continue;
            };
            let (turn, range) =
                (self.turn(&inode, asker.handle, lock).await?, lock.first..=lock.last);
            result = result.and(inode.unlock(&files, asker, &turn, range).await);
        }
        result
    }

    async fn turn<'a>(
        &self,
        inode: &'a OpenInode,
        handle: HandleId,
        lock: FileLock,
    ) -> Result<Turn<'a>, Errno> {
        let turn = inode.locks.held.turn((lock.family, lock.owner)).await;
        if let Some(budget) = &self.lock_budget {
            turn.reserve(handle, lock, budget)?;
        }
        Ok(turn)
    }

    async fn conflict(&self, lock: FileLock, wait: bool) -> Result<Option<HeldLock>, Errno> {
        loop {
            // An idle handle may lie in a session that has ended, and the locks be those of the next.
            let (state, caller) = (self.client.session_state().await?, self.caller());
            let open = state.files.get(self.id()).map(|it| it.locks.clone());
            let locker = open.unwrap_or_else(|| Locker::new(state.connection.clone(), self.id()));
            match locker.conflict(&caller, lock, wait).await {
                Err(_) if state.session.is_ended() => {}
                found => return found,
            }
        }
    }
}

impl Binding {
    pub(super) fn holds_locks(&self) -> bool {
        self.inode.locks.held.has_any_through(self.handle)
    }

    async fn lock(&self, turn: Turn<'_>, lock: FileLock) -> Result<(), Errno> {
        let range = lock.first..=lock.last;
        // Turning an exclusive lock into a shared one lets readers in.
        if lock.mode == LockMode::Shared && turn.overlaps(&range) {
            Box::pin(self.files.commit_others(self.inode.file, Time::default())).await;
            let _told_to_writers = self.inode.commit(None).await;
        }
        let result = self.inode.locks.set(self.asker(true), &turn, lock).await;
        // As in Linux, a `flock` that cannot be converted is lost. Or two sharers that both
        // want the file alone would wait for each other for ever.
        if result == Err(Errno::WouldBlock) && lock.family == LockFamily::Flock {
            self.inode.unlock(&self.files, self.asker(true), &turn, range).await?;
        }
        result
    }

    fn asker(&self, is_awaited: bool) -> Asker<'_> {
        Asker { caller: &self.permit.caller, handle: self.handle, is_awaited }
    }

    /// Ends the locks that were last taken through this handle.
    pub(super) async fn end_locks(&self, is_awaited: bool) -> Result<(), Errno> {
        let mut result = Ok(());
        for owner in self.inode.locks.held.owners(self.handle) {
            let turn = self.inode.locks.held.turn(owner).await;
            for range in turn.free_of_others(self.handle) {
                let unlock = self.inode.unlock(&self.files, self.asker(is_awaited), &turn, range);
                result = result.and(Box::pin(unlock).await);
            }
        }
        result
    }
}

impl OpenFiles {
    /// Those that have been written `since` then. Tasks do it, since a commit that is dropped loses its writes.
    ///
    /// A node's ranks close their locked files together, and each waits for all. So a commit that is under way is
    /// only watched, and followed by another only if it has left writes behind.
    pub(super) async fn commit_others(&self, locked: FileId, since: Time) {
        let commit = |inode: Arc<OpenInode>| {
            inode.connection().runtime.clone().spawn(async move { inode.commit(None).await })
        };
        let (mut commits, mut watched) = (Vec::new(), Vec::new());
        for inode in self.written().into_iter().filter(|it| it.file != locked) {
            let state = inode.state.lock();
            let (is_guarded, is_committing) = (since <= state.written_at(), state.is_committing());
            drop(state);
            if is_guarded && is_committing {
                watched.push(inode);
            } else if is_guarded && inode.data.is_dirty() {
                commits.push(commit(inode));
            }
        }
        for inode in watched {
            if inode.data.is_dirty_after_commits().await {
                commits.push(commit(inode));
            }
        }
        let _told_to_writers = join_all(commits).await;
    }
}

impl OpenInode {
    async fn unlock(
        &self,
        files: &OpenFiles,
        asker: Asker<'_>,
        turn: &Turn<'_>,
        range: RangeInclusive<u64>,
    ) -> Result<(), Errno> {
        if !turn.overlaps(&range) {
            return Ok(());
        }
        if asker.is_awaited {
            Box::pin(files.commit_others(self.file, Time::default())).await;
        }
        let _told_to_writers = self.commit(None).await;
        let ((family, owner), (first, last)) = (turn.owner, range.into_inner());
        let lock = FileLock { family, mode: LockMode::Unlocked, owner, pid: 0, first, last };
        self.locks.set(asker, turn, lock).await
    }
}

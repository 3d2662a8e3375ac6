//! What an eviction or a failed write does to an open file. A handle that has lost neither locks nor
//! writes is bound to the next session and goes on. Any other fails until it is closed.
//!
//! Invariant: only this module sees a binding whose session is known to have ended. So every call
//! acts in the present session, or fails.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::{Caller, Errno, SessionId};

use super::inode::OpenInode;
use super::loss::{Loss, LossCount};
use super::table::Binding;
use super::{Edit, File, Merge};
use crate::session_state::SessionState;

/// A handle's binding, and what it has lost.
pub struct Standing(Mutex<State>);

struct State {
    /// Replaced after an eviction, unless that has cost the handle something.
    binding: Arc<Binding>,
    /// The file's losses that are not this handle's to tell.
    earlier: LossCount,
    /// An eviction took its locks or its unflushed writes. It then fails for good: what the program
    /// has read under the lock may be out of date, and what it would write is the second half of
    /// something whose first half is gone.
    is_evicted: bool,
    /// How many [`File::write_back`] calls are under way. Their bytes count as unflushed.
    write_backs: usize,
}

impl Standing {
    pub fn new(binding: Binding) -> Self {
        let (earlier, binding) = (binding.inode.losses.count(), Arc::new(binding));
        Self(Mutex::new(State { binding, earlier, is_evicted: false, write_backs: 0 }))
    }
}

/// Counts as one of the handle's write-backs, even if it is cancelled.
struct WritingBack<'a>(&'a File);

impl Drop for WritingBack<'_> {
    fn drop(&mut self) {
        self.0.standing.0.lock().write_backs -= 1;
    }
}

impl File {
    /// The session in which it was last used.
    pub fn session(&self) -> SessionId {
        self.standing.0.lock().binding.permit.session_state.session.id()
    }

    /// Whether it has lost locks or writes, so that it only fails.
    pub fn is_lost(&self) -> bool {
        self.check().is_err()
    }

    /// Rises whenever unflushed writes of the file are dropped, for as long as any handle has it open.
    pub fn losses(&self) -> u64 {
        self.bound().inode.losses.count().total()
    }

    /// Whether it is open for writing, and writes to the file have been lost since.
    pub fn has_lost_writes(&self) -> bool {
        let is_failing = self.latest_inode().failure().is_some();
        self.is_writable() && (is_failing || self.losses() > self.standing.0.lock().earlier.total())
    }

    /// Whether its owner takes a lock for held that was taken through this handle, lost or not.
    pub fn holds_lock(&self) -> bool {
        self.bound().holds_locks()
    }

    /// Tells of bytes that a program takes for written, and that the caller could not write. Every
    /// handle that is open on the file by now fails until it is closed.
    pub fn lose(&self, errno: Errno) {
        let binding = self.bound();
        let is_evicted = self.standing.0.lock().is_evicted;
        binding.inode.losses.note(if is_evicted { Loss::Eviction } else { Loss::Failure(errno) });
    }

    /// Whether a lock that was taken through this handle has gone with an eviction, and its owner
    /// has not unlocked it since.
    pub fn holds_lost_lock(&self) -> bool {
        let binding = self.bound();
        binding.has_ended() && binding.holds_locks()
    }

    /// Writes bytes that have waited in a cache of the caller's, such as a mapping's pages, which
    /// was empty before the session `cached_since`. If they may have been there during an eviction,
    /// or cannot be written, they are lost as any other unflushed write is. No other write comes
    /// between `merge` and its own.
    pub async fn write_back(
        &self,
        cached_since: SessionId,
        offset: u64,
        len: usize,
        merge: Merge<'_>,
    ) -> Result<(), Errno> {
        let written = async {
            self.binding().await?;
            self.standing.0.lock().write_backs += 1;
            let _writing_back = WritingBack(self);
            if self.session() > cached_since {
                self.note_eviction();
            }
            self.edit(Edit::Merge { offset, len, merge }).await.map(drop)
        };
        written.await.inspect_err(|errno| self.lose(*errno))
    }

    pub(super) fn note_eviction(&self) {
        self.standing.0.lock().is_evicted = true;
    }

    pub fn caller(&self) -> Caller {
        self.standing.0.lock().binding.permit.caller.clone()
    }

    /// Fails if the handle has lost anything. A call must ask this last too: writes that are dropped
    /// in its midst leave nothing to commit, and older bytes to read.
    pub(super) fn check(&self) -> Result<(), Errno> {
        let inode = self.latest_inode();
        // In this order, as a loss is counted before its writes are dropped.
        let (pending, count) = (inode.failure(), inode.losses.count());
        let mut state = self.standing.0.lock();
        state.is_evicted |= self.is_writable() && count.evictions > state.earlier.evictions;
        let failure = count.failure_since(&state.earlier).or(pending);
        state.is_evicted.then_some(Errno::Io).or(failure).map_or(Ok(()), Err)
    }

    /// As [`Self::check`], and a handle that only reads is told once of writes that an eviction took.
    pub(super) fn check_synced(&self) -> Result<(), Errno> {
        self.check()?;
        let state = &mut *self.standing.0.lock();
        let (told, evictions) =
            (state.earlier.evictions, state.binding.inode.losses.count().evictions);
        state.earlier.evictions = evictions;
        state.is_evicted |= told < evictions && self.is_writable();
        if told < evictions { Err(Errno::Io) } else { Ok(()) }
    }

    /// What the present session has of the file, through any handle. Asks nobody.
    pub(super) fn present(&self) -> Option<(Arc<SessionState>, Arc<OpenInode>)> {
        let binding = self.bound();
        if !binding.has_ended() {
            return Some((binding.permit.session_state.clone(), binding.inode.clone()));
        }
        let session_state = self.client.current();
        let inode = session_state.files.get(self.id())?;
        (!inode.note_if_ended()).then_some((session_state, inode))
    }

    /// Only to be looked at: its session may have ended.
    pub(super) fn latest_inode(&self) -> Arc<OpenInode> {
        self.present().map_or_else(|| self.bound().inode.clone(), |(_, inode)| inode)
    }

    /// An intact binding to a session that is not known to have ended.
    pub(super) async fn binding(&self) -> Result<Arc<Binding>, Errno> {
        let binding = self.bound();
        self.check()?;
        if binding.has_ended() { Box::pin(self.reopen(binding)).await } else { Ok(binding) }
    }

    /// Ends the locks that were last taken through this handle.
    pub(super) async fn end_locks(&self) -> Result<(), Errno> {
        self.bound().end_locks().await
    }

    /// The latest binding, whose session may have ended. If so, what went with it is on record.
    fn bound(&self) -> Arc<Binding> {
        let mut state = self.standing.0.lock();
        let binding = state.binding.clone();
        if binding.inode.note_if_ended() {
            state.is_evicted |=
                state.write_backs > 0 || binding.inode.locks.was_held(binding.handle);
        }
        binding
    }

    async fn reopen(&self, old: Arc<Binding>) -> Result<Arc<Binding>, Errno> {
        let (session_state, caller) = (self.client.session_state().await?, &old.permit.caller);
        let watch = session_state.files.sightings.watch();
        let node = self.client.open_again(&old.permit).await.map_err(|_| Errno::Io)?;
        // The capability may be the next session's.
        if session_state.session.is_ended() {
            return Box::pin(self.reopen(old)).await;
        }
        let (opened, attr) = (node.opened.ok_or(Errno::Io)?, node.attr);
        let binding = Binding::new(session_state.clone(), caller.clone(), &attr, opened, false);
        if watch.has_seen_later_than(&attr) {
            self.ask_writers().await?;
        }
        // The session may have ended since the caller looked, or a write have come in late.
        self.check()?;
        let mut state = self.standing.0.lock();
        if Arc::ptr_eq(&state.binding, &old) {
            state.binding = Arc::new(binding);
        }
        Ok(state.binding.clone())
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.client.end_reporting(self.id());
        let binding = &self.standing.0.get_mut().binding;
        let is_unsettled = binding.permit.may_write() && binding.inode.is_unsettled();
        if is_unsettled || binding.holds_locks() {
            // The binding keeps the file in the table, where its next handle finds these locks.
            let binding = binding.clone();
            self.client.0.runtime.spawn(async move {
                let _told_to_writers = binding.inode.commit().await;
                binding.end_locks().await
            });
        }
    }
}

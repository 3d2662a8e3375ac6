//! One open of a file, and what an eviction or a failed write does to it. A handle that has lost neither locks
//! nor writes is bound to the next session and goes on. Any other fails until it is closed.
//!
//! Invariant: only this module sees a binding whose session is known to have ended. So every call
//! acts in the present session, or fails.

mod telling;

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_file_data::Caching;
use shoal_proto::meta::Intent;
use shoal_proto::{Attr, Caller, Errno, FileId, Rights, SessionId, Time};
use tokio_util::task::AbortOnDropHandle;

use super::driver::OpenInode;
use super::loss::{Loss, LossCount};
use super::pattern::Pattern;
use super::table::{Binding, Origin};
use crate::Client;
use crate::budget::Budget;
use crate::connection::unpack;

/// The flags of `open(2)` that concern a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenFlags {
    pub rights: Rights,
    pub truncate: bool,
    /// Makes [`File::write`] ignore its offset, as `O_APPEND` does.
    pub append: bool,
    pub create: Option<Create>,
    pub caching: Caching,
}

/// `O_CREAT`, and with `exclusive` also `O_EXCL`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Create {
    pub mode: u16,
    pub umask: u16,
    pub exclusive: bool,
}

impl OpenFlags {
    pub const READ: Self = Self::new(Rights::READ);
    pub const WRITE: Self = Self::new(Rights::WRITE);
    pub const READ_WRITE: Self = Self::new(Rights(Rights::READ.0 | Rights::WRITE.0));

    pub const fn new(rights: Rights) -> Self {
        Self { rights, truncate: false, append: false, create: None, caching: Caching::Cached }
    }

    /// Adds `O_CREAT`.
    pub const fn create(self, mode: u16) -> Self {
        Self { create: Some(Create { mode, umask: 0, exclusive: false }), ..self }
    }

    /// Adds `O_CREAT | O_EXCL`.
    pub const fn create_new(self, mode: u16) -> Self {
        Self { create: Some(Create { mode, umask: 0, exclusive: true }), ..self }
    }

    /// Linux truncates even a file that is opened only to read, if the caller may write it.
    pub(super) fn intent(self) -> Intent {
        Intent::Open(if self.truncate { self.rights | Rights::WRITE } else { self.rights })
    }
}

/// An open regular file.
///
/// If it is open for writing, its reads see every write that has returned on any client. If not, they
/// see this client's writes, all that others have committed, and what others had written by the latest
/// open, `stat`, sync or lock of the file by this client. Dropping it closes it in the background, where
/// errors reach nobody.
///
/// If the file's unflushed writes are lost, every handle that is open by then fails until it is closed.
/// So does the next sync through any handle, unless a sync or a close has reported the loss.
pub struct File {
    pub(crate) client: Client,
    pub(super) flags: OpenFlags,
    pub(super) attr: Attr,
    pub(super) is_new: bool,
    /// Whether it serves programs on other machines, which sync through other handles than they write through.
    is_gateways: bool,
    /// Since when it has held some lock, if it holds any.
    pub(super) locked_at: Mutex<Time>,
    pub(super) lock_budget: Option<Budget>,
    pub(super) pattern: Mutex<Pattern>,
    /// While this task lives, a start of the file asks this client.
    pub(crate) open_hold: Option<AbortOnDropHandle<()>>,
    state: Mutex<HandleState>,
}

/// A handle's binding, and what it has lost.
struct HandleState {
    /// Replaced after an eviction, unless that has cost the handle something.
    binding: Arc<Binding>,
    /// The file's losses that are not this handle's to tell.
    earlier: LossCount,
    /// The same for its count of lost writers.
    lost_writers: u64,
    /// An eviction took its locks or its unflushed writes. It then fails for good: what the program
    /// has read under the lock may be out of date, and what it would write is the second half of
    /// something whose first half is gone.
    is_evicted: bool,
    has_written: bool,
    /// How many [`File::write_back`] calls are under way. Their bytes count as unflushed.
    write_backs: usize,
}

/// Counts as one of the handle's write-backs, even if it is cancelled.
pub(super) struct WritingBack<'a>(&'a File);

impl Drop for WritingBack<'_> {
    fn drop(&mut self) {
        self.0.state.lock().write_backs -= 1;
    }
}

impl File {
    pub(super) fn new(
        client: Client,
        binding: Binding,
        attr: Attr,
        flags: OpenFlags,
        is_new: bool,
    ) -> Self {
        client.begin_reporting(&attr, &binding.permit.caller, flags.rights);
        let (earlier, binding) = (binding.inode.losses.count(), Arc::new(binding));
        let lost_writers = binding.inode.losses.foreign.lock().known_at_open(&attr);
        let state = Mutex::new(HandleState {
            binding,
            earlier,
            lost_writers,
            is_evicted: false,
            has_written: false,
            write_backs: 0,
        });
        let (is_gateways, lock_budget, pattern, open_hold) = Default::default();
        Self {
            client,
            flags,
            attr,
            is_new,
            is_gateways,
            locked_at: Mutex::default(),
            lock_budget,
            pattern,
            open_hold,
            state,
        }
    }

    pub fn id(&self) -> FileId {
        self.attr.file
    }

    /// The attributes when it was opened.
    pub fn attr(&self) -> &Attr {
        &self.attr
    }

    /// Whether the open created it.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The size as far as this client has heard. Asks nobody.
    pub fn size(&self) -> u64 {
        self.latest_inode().data.size()
    }

    /// The version that this handle's reads see at least, unless they may see unflushed writes too.
    pub fn version(&self) -> Option<u64> {
        self.latest_inode().data.clean_version()
    }

    /// The version that this handle's reads see at least, under any unflushed writes.
    pub fn committed_version(&self) -> u64 {
        *self.latest_inode().data.versions().end()
    }

    /// The size, if this client has all of the file's write lock, and no other has changed it while it was open.
    pub fn own_end(&self) -> Option<u64> {
        self.present()?.own_end()
    }

    pub fn is_writable(&self) -> bool {
        self.flags.rights.contains(Rights::WRITE)
    }

    /// The session in which it was last used.
    pub fn session(&self) -> SessionId {
        self.state.lock().binding.permit.session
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
        self.is_writable() && (is_failing || self.losses() > self.state.lock().earlier.total())
    }

    /// Whether its owner takes a lock for held that was taken through this handle, lost or not.
    pub fn holds_lock(&self) -> bool {
        self.bound().holds_locks()
    }

    /// Tells of bytes that a program takes for written, and that the caller could not write. Every
    /// handle that is open on the file by now fails until it is closed.
    pub fn lose(&self, errno: Errno) {
        let binding = self.bound();
        let is_evicted = self.state.lock().is_evicted;
        binding.inode.losses.note(if is_evicted { Loss::Eviction } else { Loss::Failure(errno) });
    }

    /// Whether a lock that was taken through this handle has gone with an eviction, and its owner
    /// has not unlocked it since.
    pub fn holds_lost_lock(&self) -> bool {
        let binding = self.bound();
        binding.has_ended() && binding.holds_locks()
    }

    /// The bytes of a write-back count as unflushed while the result lives.
    pub(super) fn begin_write_back(&self) -> WritingBack<'_> {
        self.state.lock().write_backs += 1;
        WritingBack(self)
    }

    pub(super) fn note_eviction(&self) {
        self.state.lock().is_evicted = true;
    }

    pub fn caller(&self) -> Caller {
        self.state.lock().binding.permit.caller.clone()
    }

    /// Fails if the handle has lost anything. A call must ask this last too: writes that are dropped
    /// in its midst leave nothing to commit, and older bytes to read.
    pub(super) fn check(&self) -> Result<(), Errno> {
        let inode = self.latest_inode();
        // In this order, as a loss is counted before its writes are dropped.
        let (pending, count) = (inode.failure(), inode.losses.count());
        let mut state = self.state.lock();
        state.is_evicted |= self.is_writable() && count.evictions > state.earlier.evictions;
        let failure = count.failure_since(&state.earlier).or(pending);
        state.is_evicted.then_some(Errno::Io).or(failure).map_or(Ok(()), Err)
    }

    /// As [`Self::check`], and a handle that only reads is told once of writes that an eviction took.
    pub(super) fn check_synced(&self) -> Result<(), Errno> {
        self.check()?;
        let state = &mut *self.state.lock();
        let (told, evictions) =
            (state.earlier.evictions, state.binding.inode.losses.count().evictions);
        state.earlier.evictions = evictions;
        state.is_evicted |= told < evictions && self.is_writable();
        if told < evictions { Err(Errno::Io) } else { Ok(()) }
    }

    /// What the present session has of the file, through any handle. Asks nobody.
    pub(super) fn present(&self) -> Option<Arc<OpenInode>> {
        let inode = self.state.lock().binding.inode.clone();
        if !inode.connection().session.is_ended() {
            return Some(inode);
        }
        // What went with the session must be on record first.
        self.bound();
        let inode = self.client.current().files.get(self.id())?;
        (!inode.note_if_ended()).then_some(inode)
    }

    /// Only to be looked at: its session may have ended.
    pub(super) fn latest_inode(&self) -> Arc<OpenInode> {
        self.present().unwrap_or_else(|| self.bound().inode.clone())
    }

    /// An intact binding to a session that is not known to have ended.
    pub(crate) async fn binding(&self) -> Result<Arc<Binding>, Errno> {
        let binding = self.bound();
        self.check()?;
        if binding.has_ended() { Box::pin(self.reopen(binding)).await } else { Ok(binding) }
    }

    /// Ends the locks that were last taken through this handle.
    pub(super) async fn end_locks(&self) -> Result<(), Errno> {
        let binding = self.bound();
        binding.end_locks(true).await?;
        binding.inode.locks.return_if_unlocked().await
    }

    /// The latest binding, whose session may have ended. If so, what went with it is on record.
    pub(super) fn bound(&self) -> Arc<Binding> {
        let mut state = self.state.lock();
        let binding = state.binding.clone();
        if binding.inode.note_if_ended() {
            state.is_evicted |=
                state.write_backs > 0 || binding.inode.locks.held.was_held(binding.handle);
        }
        binding
    }

    async fn reopen(&self, old: Arc<Binding>) -> Result<Arc<Binding>, Errno> {
        let (session_state, caller) = (self.client.session_state().await?, &old.permit.caller);
        let watch = session_state.files.sightings.watch();
        let answer = self.client.query(self.id().shard(), caller, old.permit.reopening()).await;
        let node = unpack!(answer.or(Err(Errno::Io))?, Node(node) => node)?;
        // The capability may be the next session's.
        if session_state.session.is_ended() {
            return Box::pin(self.reopen(old)).await;
        }
        let (opened, attr) = (node.opened.ok_or(Errno::Io)?, node.attr);
        let binding = Binding::new(
            session_state.files.clone(),
            caller.clone(),
            &attr,
            opened,
            Origin::Opened,
        );
        if watch.has_seen_later_than(&attr) {
            self.ask_writers().await?;
        }
        // The session may have ended since the caller looked, or a write have come in late.
        self.check()?;
        let mut state = self.state.lock();
        if Arc::ptr_eq(&state.binding, &old) {
            state.binding = Arc::new(binding);
        }
        Ok(state.binding.clone())
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.client.end_reporting(self.id());
        let binding = &self.state.get_mut().binding;
        let is_unsettled = binding.permit.may_write() && binding.inode.is_unsettled();
        if is_unsettled || binding.holds_locks() {
            // The binding keeps the file in the table, where its next handle finds these locks.
            let binding = binding.clone();
            self.client.0.runtime.spawn(async move {
                let _told_to_writers = binding.inode.commit(None).await;
                binding.end_locks(false).await
            });
        }
    }
}

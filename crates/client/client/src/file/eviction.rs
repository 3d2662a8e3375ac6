//! What an eviction does to an open file. A handle that had neither locks nor unflushed writes is
//! bound to the next session and goes on. Any other gives `EIO` until it is closed.

use std::sync::Arc;

use shoal_proto::meta::Intent;
use shoal_proto::{Errno, SessionId};

use super::File;
use super::table::Binding;

/// Counts as one of the handle's write-backs, even if it is cancelled.
struct WritingBack<'a>(&'a File);

impl Drop for WritingBack<'_> {
    fn drop(&mut self) {
        self.0.state.lock().write_backs -= 1;
    }
}

impl File {
    /// The session in which it was last used.
    pub fn session(&self) -> SessionId {
        self.state.lock().binding.permit.session_state.session.id()
    }

    /// Whether an eviction has cost it locks or writes, so that it only fails.
    pub fn is_lost(&self) -> bool {
        self.intact().is_err()
    }

    /// Whether a lock that was taken through this handle has gone with an eviction, and its owner
    /// has not unlocked it since.
    pub fn holds_lost_lock(&self) -> bool {
        let binding = self.bound();
        binding.has_ended() && binding.holds_locks()
    }

    /// Writes bytes that have waited in a cache of the caller's, such as a mapping's pages, which
    /// was empty before the session `cached_since`. If they may have been there during an eviction,
    /// they are lost as any other unflushed write is.
    pub async fn write_back(
        &self,
        cached_since: SessionId,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Errno> {
        self.binding().await?;
        self.state.lock().write_backs += 1;
        let _writing_back = WritingBack(self);
        if self.session() > cached_since.max(self.opened_in) {
            self.state.lock().is_lost = true;
        }
        self.write(offset, bytes).await
    }

    /// The latest binding, whose session may have ended. If so, what went with it is on record.
    pub(super) fn bound(&self) -> Arc<Binding> {
        let mut state = self.state.lock();
        let binding = state.binding.clone();
        if binding.has_ended() {
            let is_dirty = self.is_writable() && binding.inode.data.is_dirty();
            state.is_lost |= is_dirty || state.write_backs > 0 || binding.holds_locks();
        }
        binding
    }

    /// The latest binding, unless an eviction has cost the handle something.
    pub(super) fn intact(&self) -> Result<Arc<Binding>, Errno> {
        let binding = self.bound();
        if self.state.lock().is_lost { Err(Errno::Io) } else { Ok(binding) }
    }

    /// An intact binding to a session that is not known to have ended.
    pub(super) async fn binding(&self) -> Result<Arc<Binding>, Errno> {
        let binding = self.intact()?;
        if binding.has_ended() { Box::pin(self.reopen(binding)).await } else { Ok(binding) }
    }

    async fn reopen(&self, old: Arc<Binding>) -> Result<Arc<Binding>, Errno> {
        let (session_state, caller) = (self.client.session_state().await?, &old.permit.caller);
        let intent = Intent::Open(old.permit.capability.rights);
        let node = self.client.node(caller, self.id(), intent).await.map_err(|_| Errno::Io)?;
        // The session may have ended since the caller looked, or a write have come in late.
        self.intact()?;
        let mut state = self.state.lock();
        if Arc::ptr_eq(&state.binding, &old) {
            let opened = node.opened.ok_or(Errno::Io)?;
            state.binding =
                Arc::new(Binding::new(session_state, caller.clone(), &node.attr, opened, false));
        }
        Ok(state.binding.clone())
    }
}

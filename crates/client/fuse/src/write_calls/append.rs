//! Keeps an append whose flag we cannot see from overwriting another client's bytes.
//!
//! The kernel sends it as a plain write at the size that it holds, which others' writes may have outdated. So an
//! unseen write at that size is refused if it meets data, and the kernel is given the true size. A second try
//! then lands right, whichever of the two it is.
//!
//! When an asynchronous write past that size fails, for any reason, `fuse_direct_IO` goes on to truncate the file
//! to that size. That would cut other clients' bytes off, so it is refused too.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use shoal_proto::Errno;

use super::WriteRequest;
use crate::descriptors;
use crate::threads::Activity;
use crate::volume::Volume;

/// What one descriptor's refusals have shown of it.
#[derive(Default)]
pub struct AppendGuard {
    refused_at: Mutex<Option<u64>>,
    /// Whether the latest write of a thread outside our namespace of process ids has failed.
    has_failed_blindly: AtomicBool,
}

/// Gives `EAGAIN` if `thread`'s truncation through `handle` is the kernel's own, after a write that has failed.
pub async fn check_truncation(
    volume: &Volume,
    thread: u32,
    handle: FileHandle,
) -> Result<(), Errno> {
    let is_after_write = match thread {
        0 => volume.files.get(handle)?.appends.has_failed_blindly.swap(false, Relaxed),
        _ => volume.waits_in(thread, Activity::Write).await,
    };
    if is_after_write { Err(Errno::WouldBlock) } else { Ok(()) }
}

impl AppendGuard {
    /// Before the answer to each request of a write.
    pub(super) fn note_outcome(&self, thread: u32, outcome: Result<(), Errno>) {
        if thread == 0 {
            self.has_failed_blindly.store(outcome.is_err(), Relaxed);
        }
    }

    /// Whether a write at `offset` comes from a descriptor that is known to append. The second try of a write
    /// that names its offset comes back to that offset, and an append's moves on.
    fn has_moved_on(&self, offset: u64) -> bool {
        let mut refused_at = self.refused_at.lock();
        refused_at.take_if(|it| *it >= offset);
        refused_at.is_some()
    }
}

impl WriteRequest<'_> {
    /// Whether this first request of an unseen call may have got its offset from `RWF_APPEND`.
    pub(super) async fn may_be_append(&self) -> bool {
        if self.flags & libc::O_APPEND != 0 {
            return false;
        }
        // A `stat` may give the kernel a new size while an append is on its way to us.
        let is_appender = self.open.appends.has_moved_on(self.offset);
        match self.open.file.own_end() {
            Some(end) => end == self.offset,
            None => is_appender || self.is_at_kernel_size().await,
        }
    }

    /// The kernel may have discarded the size that we sent last, so in doubt we look.
    async fn is_at_kernel_size(&self) -> bool {
        let (page_cache, inode) = (self.volume.page_cache(), INodeNo(self.open.file.id().0));
        if self.open.kernel_size() == Some(self.offset) {
            return true;
        }
        if page_cache.with(inode, |it| it.sizes().contains(&self.offset)) != Some(true) {
            return false;
        }
        let Some(descriptor) = self.volume.descriptor(0, inode).await else { return false };
        let held = page_cache.with(inode, |cached| {
            descriptors::held(&descriptor).map(|it| it.stx_size).inspect(|it| cached.observe(*it))
        });
        held.and_then(Result::ok) == Some(self.offset)
    }

    /// Gives `EAGAIN` if the request would replace any data. The caller keeps the write lock on its bytes.
    pub(super) async fn refuse_to_overwrite(&self) -> Result<(), Errno> {
        if !self.open.file.has_data(self.offset..self.end()).await? {
            return Ok(());
        }
        *self.open.appends.refused_at.lock() = Some(self.offset);
        self.open.show_size().await.and(Err(Errno::WouldBlock))
    }
}

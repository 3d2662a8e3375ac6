//! Keeps an append whose flag we cannot see from overwriting another client's bytes.
//!
//! The kernel sends it as a plain write at the size that it holds, which others' writes may have outdated. So an
//! unseen write at that size is refused if it meets data, unless [`intent`] shows that it has named its offset.
//! The kernel is given the true size, so a second try lands right, whichever of the two it is.
//!
//! When an asynchronous write past that size fails, for any reason, `fuse_direct_IO` goes on to truncate the file
//! to that size. That would cut other clients' bytes off, so it is refused too.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use shoal_proto::Errno;

use super::{WriteRequest, intent};
use crate::cached::Cached;
use crate::descriptors;
use crate::threads::Activity;
use crate::volume::Volume;

/// What one descriptor's writes have shown of it.
#[derive(Default)]
pub struct AppendGuard {
    /// The offset of its latest write that was taken for an append.
    suspected_at: Mutex<Option<u64>>,
    /// Whether it has made an unseen write to a file that other clients change.
    has_shared: AtomicBool,
    /// The kernel's size, if the latest write of a thread outside our namespace of process ids has failed.
    size_at_failure: Mutex<Option<u64>>,
}

/// Whether to carry out `thread`'s truncation through `handle`. If that may be the kernel's own, after a write
/// that has failed, it succeeds only by changing nothing, and else gives `EAGAIN`.
pub async fn should_truncate(
    volume: &Volume,
    thread: u32,
    handle: FileHandle,
    size: u64,
) -> Result<bool, Errno> {
    let open = volume.files.get(handle)?;
    let may_be_kernels = match thread {
        0 => {
            let held = open.appends.size_at_failure.lock().take();
            held.is_some_and(|held| held <= size || open.kernel_size() == Some(size))
        }
        _ => volume.waits_in(thread, Activity::Write).await,
    };
    if may_be_kernels && (thread != 0 || Box::pin(open.file.stat()).await?.size != size) {
        return Err(Errno::WouldBlock);
    }
    Ok(!may_be_kernels)
}

impl AppendGuard {
    /// Whether a write at `offset` comes from a descriptor that is known to append. The second try of a write
    /// that names its offset comes back to that offset, and an append's moves on.
    fn has_moved_on(&self, offset: u64) -> bool {
        let mut suspected_at = self.suspected_at.lock();
        suspected_at.take_if(|it| *it >= offset);
        suspected_at.is_some()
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
            None => is_appender || self.begins_to_append().await || self.is_at_kernel_size().await,
        }
    }

    /// Whether this is the descriptor's first such write, and its program is seen to append by flag.
    async fn begins_to_append(&self) -> bool {
        let (guard, thread, inode) = (&self.open.appends, self.thread, self.inode());
        let request = self.offset..self.end();
        let look = move || intent::is_ring_append(thread, inode, &request).then_some(());
        let begins = !guard.has_shared.swap(true, Relaxed) && self.look(look).await.is_some();
        if begins {
            *guard.suspected_at.lock() = Some(self.offset);
        }
        begins
    }

    /// The kernel may have discarded the size that we sent last, so in doubt we look.
    async fn is_at_kernel_size(&self) -> bool {
        let may_hold = |cached: &mut Cached| cached.sizes().contains(&self.offset);
        self.open.kernel_size() == Some(self.offset)
            || self.volume.page_cache().with(self.inode(), may_hold) == Some(true)
                && self.held_size().await == Some(self.offset)
    }

    async fn held_size(&self) -> Option<u64> {
        let descriptor = self.volume.descriptor(0, self.inode()).await?;
        let held = self.volume.page_cache().with(self.inode(), |cached| {
            descriptors::held(&descriptor).map(|it| it.stx_size).inspect(|it| cached.observe(*it))
        });
        held?.ok()
    }

    /// Gives `EAGAIN` if the request may be an append that would replace data. Returns whether its call may still
    /// be an append. The caller keeps the write lock on its bytes.
    pub(super) async fn check_append(&self) -> Result<bool, Errno> {
        let (thread, inode, request) = (self.thread, self.inode(), self.offset..self.end());
        if !self.open.file.has_data(request.clone()).await? {
            return Ok(true);
        }
        let look = move || intent::is_positioned(thread, inode, &request).then_some(());
        if self.look(look).await.is_some() {
            *self.open.appends.suspected_at.lock() = None;
            return Ok(false);
        }
        *self.open.appends.suspected_at.lock() = Some(self.offset);
        self.open.show_size().await.and(Err(Errno::WouldBlock))
    }

    /// Before the answer to each request of a thread outside our namespace of process ids.
    pub(super) async fn note_blind_outcome(&self, outcome: Result<(), Errno>) {
        let held = match outcome {
            Ok(()) => None,
            Err(_) => Some(self.held_size().await.unwrap_or(0)),
        };
        *self.open.appends.size_at_failure.lock() = held;
    }

    fn inode(&self) -> INodeNo {
        INodeNo(self.open.file.id().0)
    }
}

//! Notifications that change what the kernel holds of one mount. Each may block, behind a locked page or directory.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;

use fuser::{Filesystem, INodeNo, Notifier, Session};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_proto::meta::PAGE_ITEMS;
use shoal_vfs::Ino;
use shoal_vfs::ports::Span;

pub struct Channel {
    notifier: Notifier,
    /// The same way to the kernel, for what `notifier` cannot say.
    device: OwnedFd,
}

impl Channel {
    pub fn of(session: &Session<impl Filesystem>) -> io::Result<Self> {
        Ok(Self { notifier: session.notifier(), device: session.as_fd().try_clone_to_owned()? })
    }

    /// Whether the kernel has a request that no reader has taken.
    pub fn has_requests(&self) -> bool {
        poll(&mut [PollFd::new(&self.device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
    }

    /// This one never blocks.
    pub fn invalidate_attributes(&self, ino: Ino) {
        let _unless_forgotten = self.notifier.inval_inode(INodeNo(ino.0), -1, 0);
    }

    /// Returns once the pages of `range` are gone, and those that were dirty written back.
    pub fn invalidate_pages(&self, ino: Ino, range: Range<u64>) -> io::Result<()> {
        self.notifier.inval_inode(
            INodeNo(ino.0),
            range.start as i64,
            (range.end - range.start) as i64,
        )
    }

    pub fn invalidate_name(&self, dir: Ino, name: &[u8]) {
        let _unless_absent = self.notifier.inval_entry(INodeNo(dir.0), OsStr::from_bytes(name));
    }

    pub fn store(&self, ino: Ino, span: &Span) -> io::Result<()> {
        self.notifier.store(INodeNo(ino.0), span.offset, &span.bytes)
    }

    /// The kernel is told to store the last byte, which it finds unreadable only once it has made room for it.
    pub fn extend_size(&self, ino: Ino, size: u64) {
        const NOTIFY_STORE: u32 = 4;
        let Some(last) = size.checked_sub(1) else { return };
        let pair = |first: u32, second: u32| [first, second].map(u32::to_ne_bytes).concat();
        let place = [0, ino.0, last].map(u64::to_ne_bytes).concat();
        let mut head = [pair(41, NOTIFY_STORE), place, pair(1, 0)].concat();
        let pieces = [(head.as_mut_ptr().cast(), head.len()), (std::ptr::null_mut(), 1)]
            .map(|(iov_base, iov_len)| libc::iovec { iov_base, iov_len });
        // SAFETY: the kernel only reads, and refuses an address that it cannot.
        let _refused = unsafe { libc::writev(self.device.as_raw_fd(), pieces.as_ptr(), 2) };
    }

    pub fn prune(&self, inodes: &[Ino]) -> io::Result<()> {
        const NOTIFY_PRUNE: u32 = 9;
        for inodes in inodes.chunks(PAGE_ITEMS) {
            // A `fuse_out_header` and a `fuse_notify_prune_out`.
            let count = inodes.len() as u32;
            let head = [32 + 8 * count, NOTIFY_PRUNE, 0, 0, count, 0, 0, 0].map(u32::to_ne_bytes);
            let numbers = inodes.iter().flat_map(|it| it.0.to_ne_bytes());
            rustix::io::write(
                &self.device,
                &Vec::from_iter(head.into_iter().flatten().chain(numbers)),
            )?;
        }
        Ok(())
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.device.as_fd()
    }
}

//! Notifications that change what the kernel holds of an inode. Each may block, behind a locked page.

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};

use fuser::{INodeNo, Notifier};

pub const WHOLE_FILE: Range<u64> = 0..i64::MAX as u64;

/// Returns once the pages of `range` are gone, and those that were dirty written back. It also has
/// the kernel discard the size in every reply that it now awaits for this inode.
pub fn invalidate(notifier: &Notifier, inode: INodeNo, range: Range<u64>) -> io::Result<()> {
    notifier.inval_inode(inode, range.start as i64, (range.end - range.start) as i64)
}

/// Has the kernel hold at least this size, as it would after a write. No page changes or goes.
///
/// We tell it to store the last byte, which it finds unreadable only once it has made room for it.
pub fn lengthen(channel: impl AsFd, inode: INodeNo, size: u64) {
    const NOTIFY_STORE: u32 = 4;
    let Some(last) = size.checked_sub(1) else { return };
    let pair = |first: u32, second: u32| [first, second].map(u32::to_ne_bytes).concat();
    let place = [0, inode.0, last].map(u64::to_ne_bytes).concat();
    let mut head = [pair(41, NOTIFY_STORE), place, pair(1, 0)].concat();
    let pieces = [(head.as_mut_ptr().cast(), head.len()), (std::ptr::null_mut(), 1)]
        .map(|(iov_base, iov_len)| libc::iovec { iov_base, iov_len });
    // SAFETY: the kernel only reads, and refuses an address that it cannot.
    let _refused = unsafe { libc::writev(channel.as_fd().as_raw_fd(), pieces.as_ptr(), 2) };
}

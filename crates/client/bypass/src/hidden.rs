//! Descriptors that the program knows nothing of, and so may close, and use the numbers of.

use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::process::Resource;

use crate::message::ALIAS;

/// They are moved up to here, out of the way of programs that count on the lowest free number.
const HIGH_NUMBER: u64 = 768;

/// Closed when dropped, unless the program has done that and the number may be another file's.
pub struct Hidden {
    descriptor: ManuallyDrop<OwnedFd>,
    /// The major and minor of the device, and the inode number.
    pub identity: (u32, u32, u64),
}

impl Hidden {
    pub fn new(low: OwnedFd) -> Option<Self> {
        let descriptor = move_up(low)?;
        Some(Self { identity: identify(&descriptor)?, descriptor: ManuallyDrop::new(descriptor) })
    }

    /// Has the kernel walk to a directory. It stays the same, whatever becomes of the path.
    pub fn directory(at: BorrowedFd, path: &[u8]) -> Option<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Self::new(rustix::fs::openat(at, path, flags, Mode::empty()).ok()?)
    }

    pub fn number(&self) -> RawFd {
        self.descriptor.as_raw_fd()
    }

    pub fn is_ours(&self) -> bool {
        identify(&self.descriptor) == Some(self.identity)
    }
}

impl AsFd for Hidden {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

impl Drop for Hidden {
    fn drop(&mut self) {
        if self.is_ours() {
            // SAFETY: this is its last use.
            unsafe { ManuallyDrop::drop(&mut self.descriptor) };
        }
    }
}

/// Has the kernel grow the table of descriptors now. Once a process has threads, as an MPI rank has, that waits
/// for a grace period of RCU, which is tens of milliseconds.
pub fn make_room() {
    eventfd(0, EventfdFlags::CLOEXEC).ok().and_then(move_up);
}

fn move_up(low: OwnedFd) -> Option<OwnedFd> {
    let limit = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    rustix::io::fcntl_dupfd_cloexec(low, HIGH_NUMBER.min(limit / 4 * 3) as i32).ok()
}

fn identify(descriptor: &OwnedFd) -> Option<(u32, u32, u64)> {
    let look =
        |how| rustix::fs::statx(descriptor, c"", AtFlags::EMPTY_PATH | how, StatxFlags::INO).ok();
    let held = look(AtFlags::STATX_DONT_SYNC)?;
    let found = if held.stx_ino & ALIAS == 0 { held } else { look(AtFlags::STATX_FORCE_SYNC)? };
    Some((found.stx_dev_major, found.stx_dev_minor, found.stx_ino))
}

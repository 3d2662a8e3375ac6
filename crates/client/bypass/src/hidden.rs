//! Descriptors that the program knows nothing of, and so may close, and use the numbers of.

use std::mem::ManuallyDrop;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::Resource;

use crate::message::ALIAS;

/// They are moved up to here, out of the way of programs that count on the lowest free number.
const HIGH_NUMBER: u64 = 768;

/// Closed when dropped, unless the program has done that and the number may be another file's.
pub struct Hidden {
    descriptor: ManuallyDrop<OwnedFd>,
    /// The major and minor of the device, and the inode number.
    identity: (u32, u32, u64),
}

impl Hidden {
    /// For one call. It keeps its low number if no high one is free.
    pub fn new(low: OwnedFd) -> Option<Self> {
        let descriptor = fcntl_dupfd_cloexec(&low, high_numbers().start as i32).unwrap_or(low);
        let identity = identify(&descriptor)?;
        Some(Self { descriptor: ManuallyDrop::new(descriptor), identity })
    }

    /// For a link. However many threads have one, the upper half of the high numbers stays the program's.
    pub fn lasting(low: OwnedFd) -> Option<Self> {
        let Range { start, end } = high_numbers();
        Self::new(low).filter(|it| (start..start.midpoint(end)).contains(&(it.number() as u64)))
    }

    /// Has the kernel walk to a directory. It must not outlast the call, as it keeps its mount in use.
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
    eventfd(0, EventfdFlags::CLOEXEC)
        .ok()
        .map(|it| fcntl_dupfd_cloexec(it, high_numbers().start as i32));
}

fn high_numbers() -> Range<u64> {
    let limit = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    HIGH_NUMBER.min(limit / 4 * 3)..limit
}

fn identify(descriptor: &OwnedFd) -> Option<(u32, u32, u64)> {
    let look =
        |how| rustix::fs::statx(descriptor, c"", AtFlags::EMPTY_PATH | how, StatxFlags::INO).ok();
    let held = look(AtFlags::STATX_DONT_SYNC)?;
    let found = if held.stx_ino & ALIAS == 0 { held } else { look(AtFlags::STATX_FORCE_SYNC)? };
    Some((found.stx_dev_major, found.stx_dev_minor, found.stx_ino))
}

//! Finds the handles behind another process's descriptors, of which `/proc` shows only the inodes.
//!
//! The daemon copies a descriptor, and asks itself through the copy. To close the copy is a flush, which must be
//! known for the daemon's own, or it would take errors that are due to the program.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, mpsc};

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use shoal_vfs::Handle;
use shoal_vfs::ports::OwnCall;

use crate::credentials::lineage;
use crate::descriptors::share_descriptors;
use crate::fields::{Device, inode_behind, numbered};
use crate::workers::Workers;

/// The `ioctl` that a mount answers with the number of an open file's handle.
pub const IOCTL: u32 = libc::_IOR::<u64>(b'S' as u32, 0xc0) as u32;

/// The handles of the wanted inodes that `thread` has open. This blocks.
pub(crate) fn of(
    workers: &Arc<Workers>,
    thread: u32,
    is_wanted: impl Fn((Device, u64)) -> bool + Send + 'static,
) -> Option<Vec<Handle>> {
    let (sender, found) = mpsc::channel();
    let look = workers.as_own(OwnCall::Look, move || {
        // With a copy in the same table as `/dev/fuse`, a killed daemon would wait for its own flush.
        // SAFETY: this new thread uses no descriptor of the others.
        if unsafe { libc::syscall(libc::SYS_close_range, 3, !0_u32, libc::CLOSE_RANGE_UNSHARE) }
            == 0
        {
            // They are closed after the answer. On some kernels a flush takes the inode's lock, which a write
            // holds while it waits for this look.
            let mut copies = Vec::new();
            let _is_awaited = sender.send(find(thread, is_wanted, &mut copies));
        }
    });
    std::thread::Builder::new().spawn(look).ok()?;
    found.recv().ok()?
}

fn find(
    thread: u32,
    is_wanted: impl Fn((Device, u64)) -> bool,
    copies: &mut Vec<OwnedFd>,
) -> Option<Vec<Handle>> {
    let mut handles = Vec::new();
    let links = numbered(format!("/proc/{thread}/fd"));
    for link in links.filter(|link| inode_behind(link).is_some_and(&is_wanted)) {
        let descriptor = link.file_name()?.to_str()?.parse().ok()?;
        // Another thread may have closed the descriptor meanwhile, and used its number again.
        match pidfd_getfd(table_of(thread)?, descriptor, PidfdGetfdFlags::empty()) {
            Err(Errno::BADF | Errno::SRCH) => continue,
            copy => copies.push(copy.ok()?),
        }
        let copy = copies.last()?;
        if is_wanted(inode_behind(format!("/proc/thread-self/fd/{}", copy.as_raw_fd()))?) {
            match ask(copy) {
                // `O_PATH` opens nothing.
                Err(nix::Error::EBADF) => {}
                handle => handles.push(handle.ok()?),
            }
        }
    }
    Some(handles)
}

/// A pidfd that leads to the descriptors of `thread`. Before Linux 6.9 only a process's first thread has one.
fn table_of(thread: u32) -> Option<OwnedFd> {
    let open = |id, flags| pidfd_open(Pid::from_raw(id as i32)?, flags).ok();
    open(thread, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD)).or_else(|| {
        let process = *lineage(thread).get(1)?;
        open(process, PidfdFlags::empty())
            .filter(|_| thread == process || share_descriptors(thread, process))
    })
}

fn ask(copy: &OwnedFd) -> nix::Result<Handle> {
    let mut number = 0_u64;
    // SAFETY: the kernel writes no more than the eight bytes that the command names.
    let result = unsafe { libc::ioctl(copy.as_raw_fd(), IOCTL as _, &raw mut number) };
    nix::Error::result(result).map(|_| Handle(number))
}

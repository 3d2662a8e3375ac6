//! A mount adds a loop device for its file system, which the kernel keeps. Local clusters are many and brief.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::thread::sleep;
use std::time::Duration;

use nix::errno::Errno;

const LOOP_CTL_REMOVE: libc::Ioctl = 0x4C81;
/// The kernel frees a mount's device only some time after the mount's end.
const PAUSE: Duration = Duration::from_millis(20);
const TRIES: usize = 100;

/// Removes the device with this index, unless it stays in use or the caller is not root.
pub fn remove_loop_device(index: u16) {
    let Ok(control) = File::open("/dev/loop-control") else { return };
    let index = libc::c_ulong::from(index);
    for _ in 0..TRIES {
        // SAFETY: this request takes a number.
        let outcome = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_REMOVE, index) };
        if Errno::result(outcome) != Err(Errno::EBUSY) {
            return;
        }
        sleep(PAUSE);
    }
}

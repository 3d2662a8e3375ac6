//! The system calls that tests make all the time.

use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Child;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// For reading and writing. Makes the file if there is none.
#[track_caller]
pub fn open(path: impl AsRef<Path>) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

/// A lookup and no more.
#[track_caller]
pub fn hold(path: &Path) -> File {
    File::options().read(true).custom_flags(nix::libc::O_PATH).open(path).unwrap()
}

/// Leads to the descriptor's file, whatever has become of its name.
pub fn path_of(held: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", held.as_raw_fd()).into()
}

#[track_caller]
pub fn chmod(path: &Path, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

#[track_caller]
pub fn signal(child: &Child, signal: Signal) {
    kill(Pid::from_raw(child.id() as i32), signal).unwrap();
}

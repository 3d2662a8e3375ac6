//! The kernel's version and settings, and the daemon's own rights.

use std::ffi::CStr;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use procfs::{Current, KernelVersion, Meminfo};
use shoal_proto::Caller;

use crate::fields::unless_gone;

/// Unlike a look into `/proc`, `uname` cannot fail.
pub fn kernel_is_at_least(major: u8, minor: u8) -> bool {
    // SAFETY: all zeros are valid names, and the kernel ends each with a zero.
    let release = unsafe {
        let mut names = std::mem::zeroed();
        libc::uname(&raw mut names);
        CStr::from_ptr(names.release.as_ptr()).to_string_lossy().into_owned()
    };
    KernelVersion::from_str(&release).is_ok_and(|it| it >= KernelVersion::new(major, minor, 0))
}

pub fn memory_bytes() -> u64 {
    Meminfo::current().map_or(1 << 34, |it| it.mem_total)
}

/// A setting that cannot be read counts as the strictest, here and below.
pub fn protects_hardlinks() -> bool {
    fs::read("/proc/sys/fs/protected_hardlinks").ok().is_none_or(|it| it != b"0\n")
}

pub fn protected_regular() -> u8 {
    let setting = fs::read_to_string("/proc/sys/fs/protected_regular").ok();
    setting.and_then(|it| it.trim().parse().ok()).unwrap_or(2)
}

/// How many pages a request of FUSE may have. `None` before Linux 6.13, which has no such setting.
pub fn fuse_max_pages() -> io::Result<Option<usize>> {
    let setting = unless_gone(fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit"))?;
    setting.map(|it| it.trim().parse().map_err(io::Error::other)).transpose()
}

/// Where daemons keep what must not outlast a boot. `None` if their user has no such place.
pub fn runtime_directory() -> io::Result<Option<PathBuf>> {
    let dir = match rustix::process::geteuid().is_root() {
        true => Some(PathBuf::from("/run/shoal")),
        false => std::env::var_os("XDG_RUNTIME_DIR").map(Into::into),
    };
    dir.map(|dir| DirBuilder::new().recursive(true).mode(0o755).create(&dir).and(Ok(dir)))
        .transpose()
}

/// Fails, and says why, unless this daemon can read all that it needs of other users' threads.
pub fn check_procfs() -> io::Result<()> {
    // It has one id for each namespace from that of `/proc` down to the daemon's.
    let ids = procfs::process::Process::myself().and_then(|it| it.status()).map(|it| it.nspid);
    require(
        ids.is_ok_and(|ids| ids.is_none_or(|ids| ids.len() == 1)),
        "/proc is not of this daemon's namespace of process ids",
    )?;
    fs::read("/proc/self/stack").map_err(|error| {
        io::Error::other(format!("this daemon cannot read kernel stacks in /proc: {error}"))
    })?;

    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", "read _"]).current_dir("/").uid(Caller::NOBODY).stdin(Stdio::piped());
    let mut stranger = shell.env_clear().stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    // Only the right to look counts. The shell may not have got to its call yet, or wait for a page of its code.
    let is_seen = fs::read(format!("/proc/{}/syscall", stranger.id())).is_ok()
        && File::open(format!("/proc/{}/mem", stranger.id())).is_ok();
    stranger.wait()?;
    require(is_seen, "this daemon cannot read the system calls of other users in /proc")
}

pub fn require(holds: bool, or_else: &str) -> io::Result<()> {
    holds.then_some(()).ok_or_else(|| io::Error::other(or_else))
}

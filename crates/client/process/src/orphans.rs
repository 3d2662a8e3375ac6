//! The private mounts of daemons that were killed together with their watchdogs.
//!
//! Such a daemon may wait for its own answer there, and never exit. No `umount -f` reaches a mount that is
//! in no table. So a daemon marks its private mount by a lock on that mount's abort switch, which only it may
//! open. The locked byte stands for its config, and the kernel tells whose the lock is.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Once;

use nix::fcntl::{FcntlArg, fcntl};
use shoal_mounts::{abort_switch, connections};

use crate::fields::Fields;

/// Marks the private mount of this device, until this process closes any descriptor of its abort switch.
/// A daemon's first claim also aborts what the earlier daemons of its config have left.
pub fn claim_private(device: (u32, u32), config: &Path) -> io::Result<File> {
    static FIRST: Once = Once::new();
    FIRST.call_once(|| {
        let _left_to_the_next = abort_orphans(config);
    });
    let switch = abort_switch(device)?;
    fcntl(&switch, FcntlArg::F_SETLK(&mark(config)))?;
    Ok(switch)
}

/// Aborts the private mounts of this config's dead daemons. That ends the caller's own claims.
pub fn abort_orphans(config: &Path) -> io::Result<()> {
    let all = connections()?;
    for connection in fs::read_dir(format!("/proc/thread-self/fd/{}", all.as_raw_fd()))? {
        let switch = File::options().write(true).open(connection?.path().join("abort"));
        let (Ok(mut switch), mut found) = (switch, mark(config)) else { continue };
        fcntl(&switch, FcntlArg::F_GETLK(&mut found))?;
        if found.l_type != libc::F_UNLCK as i16 && is_dead(found.l_pid) {
            switch.write_all(b"1")?;
        }
    }
    Ok(())
}

fn mark(config: &Path) -> libc::flock {
    let mut hasher = DefaultHasher::new();
    config.hash(&mut hasher);
    let l_start = (hasher.finish() >> 2) as i64;
    libc::flock { l_type: libc::F_WRLCK as i16, l_whence: 0, l_start, l_len: 1, l_pid: 0 }
}

/// Whether its first thread has ended, or is about to by `SIGKILL`.
fn is_dead(process: i32) -> bool {
    let Ok(status) = Fields::read(format!("/proc/{process}/status")) else { return false };
    let pending =
        status.text("ShdPnd").and_then(|it| u64::from_str_radix(it, 16).ok()).unwrap_or(0);
    status.text("State").is_some_and(|it| it.starts_with('Z'))
        || pending & 1 << (libc::SIGKILL - 1) != 0
}

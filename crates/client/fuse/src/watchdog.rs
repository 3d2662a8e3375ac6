//! Aborts the kernel's connection when the daemon dies.
//!
//! The kernel does that itself once `/dev/fuse` is closed. But a thread that invalidates pages waits,
//! past any signal, for requests that a killed daemon will never answer, and keeps the device open.
//! Only another process can end that wait.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Signal, set_parent_process_death_signal};
use shoal_mounts::abort_switch;

/// Signals that are meant for the daemon's whole group must leave it on guard.
const SCRIPT: &str = "trap '' HUP INT TERM; trap 'echo 1; exit' USR1; read _";

/// Starts a process that aborts the mount of this device when the calling thread ends,
/// unless the result has been dropped.
pub fn start(device: (u32, u32)) -> io::Result<Child> {
    let mut shell = Command::new("/bin/sh");
    shell.arg0("shoal-watchdog").args(["-c", SCRIPT]).current_dir("/").process_group(0);
    shell.stdin(Stdio::piped()).stdout(abort_switch(device)?).stderr(Stdio::null());
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { shell.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    shell.spawn()
}

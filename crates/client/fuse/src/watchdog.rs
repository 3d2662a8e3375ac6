//! Aborts the kernel's connection when the daemon dies.
//!
//! The kernel does that itself once `/dev/fuse` is closed. But a thread that invalidates pages waits,
//! past any signal, for requests that a killed daemon will never answer, and keeps the device open.
//! Only another process can end that wait.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::fs::{Mode, OFlags, open, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Signal, set_parent_process_death_signal};

/// Signals that are meant for the daemon's whole group must leave it on guard.
const SCRIPT: &str = "trap '' HUP INT TERM; trap 'echo 1; exit' USR1; read _";

/// Starts a process that aborts the mount with this minor number when the calling thread ends,
/// unless the result has been dropped.
pub fn start(minor: u32) -> io::Result<Child> {
    let mut shell = Command::new("/bin/sh");
    shell.arg0("shoal-watchdog").args(["-c", SCRIPT]).current_dir("/").process_group(0);
    shell.stdin(Stdio::piped()).stdout(abort_switch(minor)?).stderr(Stdio::null());
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { shell.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    shell.spawn()
}

/// It is in the `fusectl` file system, of which root gets a private mount if the system has none.
fn abort_switch(minor: u32) -> io::Result<File> {
    let (name, flags) = (format!("{minor}/abort"), OFlags::WRONLY | OFlags::CLOEXEC);
    let switch = open(format!("/sys/fs/fuse/connections/{name}"), flags, Mode::empty());
    let switch = switch.or_else(|_| {
        let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&context)?;
        let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        openat(root, name, flags, Mode::empty())
    });
    Ok(switch?.into())
}

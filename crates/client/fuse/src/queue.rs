//! Looks up the names of threads that queue for a directory's lock in the kernel.
//!
//! The kernel changes a directory for one thread at a time, and looks the name up first, under the
//! same lock. It tells us nothing of the threads that wait, but each has just walked into the
//! directory, and `/proc` has its system call. So its lookup can be made while it waits.
//!
//! This only fills the cache. A wrong or missing guess costs a request, never a wrong answer.

use std::ffi::CStr;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use futures_util::future::join_all;
use procfs::process::{Process, Syscall};
use shoal_bypass::message::PATH_BYTES;
use shoal_proto::{Caller, FileId, Name};
use tokio::time::timeout;

use crate::volume::Volume;
use crate::walks::NOTICE_PERIOD;

impl Volume {
    /// For the thread that has the lock of `dir`, and is about to wait for a shard.
    pub fn look_ahead(&self, caller: &Caller, dir: FileId) {
        let waiting = self.walks.notice_queue(Instant::now(), dir);
        if waiting.is_empty() {
            return;
        }
        let (client, caller) = (self.client().clone(), caller.clone());
        let user = self.users.get(caller.uid);
        tokio::spawn(async move {
            // A process's memory cannot be read while it is in `execve`, which may be waiting for us.
            let read = move || Some(Vec::from_iter(waiting.into_iter().filter_map(wanted_name)));
            if let Ok(Some(names)) = timeout(NOTICE_PERIOD, user.run_blocking(read)).await {
                join_all(names.iter().map(|name| client.walk(&caller, dir, name))).await;
            }
        });
    }
}

/// The last component of the path that `thread` is blocked in making or removing.
fn wanted_name(thread: u32) -> Option<Name> {
    let process = Process::new(thread as i32).ok()?;
    let Syscall::Blocked { syscall_number, argument_registers, .. } = process.syscall().ok()?
    else {
        return None;
    };
    let address = match (syscall_number, argument_registers) {
        (libc::SYS_openat, [_, path, flags, ..]) if flags as i32 & libc::O_CREAT != 0 => path,
        (libc::SYS_mkdirat | libc::SYS_unlinkat, [_, path, ..]) => path,
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_creat | libc::SYS_mkdir | libc::SYS_unlink, [path, ..]) => path,
        _ => return None,
    };
    let mut path = [0; PATH_BYTES];
    process.mem().ok()?.read_at(&mut path, address).ok()?;
    let path = CStr::from_bytes_until_nul(&path).ok()?.to_bytes();
    Name::new(path.rsplit(|&byte| byte == b'/').next()?).ok()
}

//! What the kernel's requests leave out about the threads behind them, and `/proc` tells.

use std::ffi::CStr;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use procfs::process::{Process, Syscall};
use shoal_bypass::message::PATH_BYTES;
use shoal_proto::Name;
use tokio::time::timeout;

use crate::users::User;
use crate::volume::Volume;
use crate::walks::NOTICE_PERIOD;

/// A thread has no stack to show until it has left its processor. That takes it microseconds after
/// it has sent its request, unless its processor is virtual and has been taken away.
const QUICK_LOOKS: usize = 4;
const SLOW_LOOKS: usize = 50;
const SLOW_PERIOD: Duration = Duration::from_millis(1);

/// What a thread has made its request for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Or for anything that we cannot tell. To be wrong with this costs only requests.
    Stat,
    /// A check of permissions that is all of its call, as in `access` and `chdir`.
    Access,
    /// A check of permissions on the way to other requests.
    Step,
    /// The lookup that comes just before the create, in an `open` with `O_CREAT | O_EXCL`.
    ExclusiveCreate,
}

/// The threads that use a mount.
pub trait Threads: Send + Sync {
    /// `thread` must be waiting for us. `None` if it is too early to tell.
    fn purpose(&self, thread: u32) -> Option<Purpose>;

    /// The names that `threads` will look up once they have their directory's lock, as far as can be
    /// told soon.
    fn wanted_names(&self, user: Arc<User>, threads: Vec<u32>) -> BoxFuture<'static, Vec<Name>>;
}

impl Volume {
    /// `thread` must be waiting for us.
    pub async fn purpose(&self, thread: u32) -> Purpose {
        for look in 0..QUICK_LOOKS + SLOW_LOOKS {
            match self.threads.purpose(thread) {
                Some(purpose) => return purpose,
                None if look < QUICK_LOOKS => std::thread::yield_now(),
                None => tokio::time::sleep(SLOW_PERIOD).await,
            }
        }
        Purpose::Stat
    }
}

/// The threads of this machine.
pub struct Procfs;

impl Threads for Procfs {
    /// The kernel calls `fuse_permission` and `fuse_atomic_open` through pointers, so no compiler can
    /// inline them.
    fn purpose(&self, thread: u32) -> Option<Purpose> {
        let Ok(stack) = kernel_stack(thread) else { return Some(Purpose::Stat) };
        let shows = |function| stack.contains(function);
        match shows(" fuse_permission") {
            false if shows(" fuse_atomic_open") && shows("_sys_open") && is_exclusive(thread) => {
                Some(Purpose::ExclusiveCreate)
            }
            false => shows(" fuse_").then_some(Purpose::Stat),
            true if shows("path_walk") || shows("path_lookupat") => Some(Purpose::Step),
            true if shows("faccessat") || shows("chdir") => Some(Purpose::Access),
            true => Some(Purpose::Step),
        }
    }

    fn wanted_names(&self, user: Arc<User>, threads: Vec<u32>) -> BoxFuture<'static, Vec<Name>> {
        // A process's memory cannot be read while it is in `execve`, which may be waiting for us.
        let read = move || Some(Vec::from_iter(threads.into_iter().filter_map(wanted_name)));
        Box::pin(async move {
            timeout(NOTICE_PERIOD, user.run_blocking(read)).await.ok().flatten().unwrap_or_default()
        })
    }
}

/// Reading stacks takes `CAP_SYS_ADMIN`, which a daemon in a container may lack.
pub fn warn_if_blind() {
    if let Err(error) = kernel_stack(std::process::id()) {
        tracing::warn!(
            %error,
            "cannot read kernel stacks: each check of a permission will cost as much as a `stat`, \
             unless this is mounted with `single_user`"
        );
    }
}

/// One line for each frame, innermost first. Nothing in it is of a program's choosing.
fn kernel_stack(thread: u32) -> io::Result<String> {
    let mut frames = [0; 1024];
    let length = File::open(format!("/proc/{thread}/stack"))?.read(&mut frames)?;
    Ok(String::from_utf8_lossy(&frames[..length]).into())
}

/// Where a call that makes or removes a name has its path, and with which flags if it is an `open`.
fn change_in_progress(process: &Process) -> Option<(u64, i32)> {
    let Syscall::Blocked { syscall_number, argument_registers, .. } = process.syscall().ok()?
    else {
        return None;
    };
    let creating = |path, flags| (flags & libc::O_CREAT != 0).then_some((path, flags));
    match (syscall_number, argument_registers) {
        (libc::SYS_openat, [_, path, flags, ..]) => creating(path, flags as i32),
        (libc::SYS_mkdirat | libc::SYS_unlinkat, [_, path, ..]) => Some((path, 0)),
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_creat | libc::SYS_mkdir | libc::SYS_unlink, [path, ..]) => Some((path, 0)),
        _ => None,
    }
}

/// The flags are in a register, which no other thread can change.
fn is_exclusive(thread: u32) -> bool {
    let call = Process::new(thread as i32).ok().and_then(|process| change_in_progress(&process));
    call.is_some_and(|(_, flags)| flags & libc::O_EXCL != 0)
}

/// The last component of the path that `thread` is blocked in making or removing, unless it will
/// need no lookup.
fn wanted_name(thread: u32) -> Option<Name> {
    let process = Process::new(thread as i32).ok()?;
    let (address, _) =
        change_in_progress(&process).filter(|(_, flags)| flags & libc::O_EXCL == 0)?;
    let mut path = [0; PATH_BYTES];
    process.mem().ok()?.read_at(&mut path, address).ok()?;
    let path = CStr::from_bytes_until_nul(&path).ok()?.to_bytes();
    Name::new(path.rsplit(|&byte| byte == b'/').next()?).ok()
}

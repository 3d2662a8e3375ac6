//! Keeps others from changing what a real mount's calls cost.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::{Command, abort};
use std::{env, thread};

use nix::errno::Errno;
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};

use crate::posix::{isolate_mounts, with_own_descriptors};

/// Runs the calling test in a process whose mounts nobody else sees, unless this is that process. Any program that
/// looks at all mounts, as `df` does, would cause requests and leave leases.
pub fn has_run_apart() -> bool {
    const IS_APART: &str = "SHOAL_TEST_IS_APART";
    if env::var_os(IS_APART).is_some() {
        return false;
    }
    isolate_mounts(None);
    let mut test = Command::new(env::current_exe().unwrap());
    test.args(["--exact", thread::current().name().unwrap(), "--nocapture"]).env(IS_APART, "");
    let output = test.stderr(std::io::stderr()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains(" 1 passed"), "{said}");
    true
}

/// Makes `calls` in a process with one thread, and gives their error. The daemon reads a call's path from its memory,
/// and sends more requests if another thread keeps that locked.
pub fn call_alone(calls: impl FnOnce() -> Option<Errno> + Send) -> Option<Errno> {
    let mut ended = None;
    // SAFETY: the child takes no lock but the allocator's, which the C library keeps usable across a `fork`.
    with_own_descriptors(|| match unsafe { fork() }.unwrap() {
        ForkResult::Parent { child } => ended = Some(waitpid(child, None).unwrap()),
        ForkResult::Child => {
            let error = catch_unwind(AssertUnwindSafe(calls)).unwrap_or_else(|_| abort());
            // SAFETY: it has no preconditions.
            unsafe { libc::_exit(error.map_or(0, |it| it as i32)) }
        }
    });
    let Some(WaitStatus::Exited(_, code)) = ended else { panic!("{ended:?}") };
    (code != 0).then(|| Errno::from_raw(code))
}

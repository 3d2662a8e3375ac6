//! The one thread of a process that shows others that it lives.
//!
//! On a crowded machine a busy thread gets only its share, and its timers fire as late as its queue
//! is long. One that does little is run soon. So nothing belongs here that is long, or that waits
//! long for a lock.

use std::sync::LazyLock;

use nix::libc;
use tokio::runtime::{Builder, Handle, Runtime};

/// Started when it is first wanted. Failing that, the caller's runtime has to do.
pub(crate) fn handle() -> Handle {
    static RUNTIME: LazyLock<Option<Runtime>> = LazyLock::new(start);
    RUNTIME
        .as_ref()
        .map_or_else(Handle::current, |heartbeat_thread| heartbeat_thread.handle().clone())
}

fn start() -> Option<Runtime> {
    let built = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("heartbeats")
        .enable_all()
        .build();
    let heartbeat_thread =
        built.inspect_err(|error| tracing::warn!(%error, "no heartbeat thread")).ok()?;
    heartbeat_thread.spawn(async { claim_precedence() });
    Some(heartbeat_thread)
}

/// Has the scheduler prefer this thread, but none that it starts. Without leave to, it goes on as it is.
fn claim_precedence() {
    let (policy, plain) =
        (libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK, libc::sched_param { sched_priority: 0 });
    // SAFETY: the only pointer is to a local. On Linux both calls concern just the calling thread.
    unsafe {
        if libc::sched_setscheduler(0, policy, &plain) == 0 {
            libc::setpriority(libc::PRIO_PROCESS, 0, -20);
        }
    }
}

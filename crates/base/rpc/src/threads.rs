//! The threads of a process that the scheduler is to prefer.
//!
//! On a crowded machine a busy thread gets only its share, and its timers fire as late as its queue
//! is long. One that does little is run soon. So nothing belongs here that is long, or that waits
//! long for a lock.

use std::sync::LazyLock;

use nix::libc;
use tokio::runtime::{Builder, Handle, Runtime};

/// There is one for every two cores up to this, so that a flood of reads leaves cores for all else.
const MOST_EXPRESS_THREADS: usize = 4;

#[derive(Clone, Copy)]
pub(crate) enum Thread {
    Heartbeats,
    /// Any number names one.
    Express(u64),
}

/// Started when it is first wanted. Failing that, the caller's runtime has to do.
pub(crate) fn handle(thread: Thread) -> Handle {
    static HEARTBEATS: LazyLock<Option<Runtime>> = LazyLock::new(|| start("heartbeats", -20));
    static EXPRESS: LazyLock<Vec<Option<Runtime>>> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (0..(cores / 2).clamp(1, MOST_EXPRESS_THREADS)).map(|_| start("express", -10)).collect()
    });
    let runtime = match thread {
        Thread::Heartbeats => &HEARTBEATS,
        Thread::Express(number) => &EXPRESS[number as usize % EXPRESS.len()],
    };
    runtime.as_ref().map_or_else(Handle::current, |runtime| runtime.handle().clone())
}

/// A runtime of one thread never wakes a second to share its work.
fn start(name: &str, niceness: i32) -> Option<Runtime> {
    let built =
        Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build();
    let runtime = built.inspect_err(|error| tracing::warn!(%error, "no thread for {name}")).ok()?;
    runtime.spawn(async move { claim_precedence(niceness) });
    Some(runtime)
}

/// Has the scheduler prefer this thread, but none that it starts. Without leave to, it goes on as it is.
fn claim_precedence(niceness: i32) {
    let (policy, plain) =
        (libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK, libc::sched_param { sched_priority: 0 });
    // SAFETY: the only pointer is to a local. On Linux both calls concern just the calling thread.
    unsafe {
        if libc::sched_setscheduler(0, policy, &plain) == 0 {
            libc::setpriority(libc::PRIO_PROCESS, 0, niceness);
        }
    }
}

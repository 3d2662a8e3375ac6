//! The threads of a process that the scheduler is to prefer.
//!
//! On a crowded machine a busy thread gets only its share, and its timers fire as late as its queue
//! is long. One that does little is run soon. So nothing belongs here that is long, or that waits
//! long for a lock.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use nix::libc;
use tokio::runtime::{Builder, Handle, Runtime};

/// Of the express kind. Few cores get fewer, so that a flood of reads leaves some for all else.
const MOST_THREADS: usize = 4;
/// For how long a gathering thread lets packets collect.
const GATHERING_TIME: Duration = Duration::from_millis(1);

/// Any number names an express thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Heartbeats,
    /// Runs what must pass a burst.
    Express(u64),
    /// The same, but while it is busy it wakes only once in a millisecond (interrupt moderation). To wake a
    /// thread, and to fill its core's caches again, costs more than to answer a lookup.
    Gathering,
}

/// Started when it is first wanted. Failing that, the caller's runtime has to do.
pub(crate) fn handle(thread: Thread) -> Handle {
    static HEARTBEATS: LazyLock<Option<Runtime>> =
        LazyLock::new(|| start("heartbeats", -20, |it| it));
    static EXPRESS: LazyLock<Vec<Option<Runtime>>> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        (0..(cores / 2).clamp(1, MOST_THREADS)).map(|_| start("express", -10, |it| it)).collect()
    });
    static GATHERING: LazyLock<Option<Runtime>> = LazyLock::new(|| start("gathering", -10, gather));
    let runtime = match thread {
        Thread::Heartbeats => &HEARTBEATS,
        Thread::Express(number) => &EXPRESS[number as usize % EXPRESS.len()],
        Thread::Gathering => &GATHERING,
    };
    runtime.as_ref().map_or_else(Handle::current, |runtime| runtime.handle().clone())
}

/// Has a thread that is out of work sleep before it looks for more, unless it had to wait for the last.
fn gather(builder: &mut Builder) -> &mut Builder {
    thread_local! {
        static LOOKED: Cell<Instant> = Cell::new(Instant::now());
        static IS_BUSY: Cell<bool> = const { Cell::new(false) };
    }
    let before_looking = || {
        if IS_BUSY.get() {
            std::thread::sleep(GATHERING_TIME);
        }
        LOOKED.set(Instant::now());
    };
    let on_finding = || IS_BUSY.set(LOOKED.get().elapsed() < GATHERING_TIME / 2);
    builder.on_thread_park(before_looking).on_thread_unpark(on_finding)
}

/// A runtime of one thread never wakes a second to share its work.
fn start(name: &str, niceness: i32, adjust: fn(&mut Builder) -> &mut Builder) -> Option<Runtime> {
    let mut builder = Builder::new_multi_thread();
    let built = adjust(builder.worker_threads(1).thread_name(name).enable_all()).build();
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

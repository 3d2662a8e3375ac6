//! What the daemon asks of the kernel's scheduler. A refusal costs only time.

use rustix::process::{Pid, getpid};
use rustix::thread::{CapabilitySet, CpuSet, capabilities, gettid};
use rustix::thread::{sched_getaffinity, sched_setaffinity};

/// Where a caller runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Core {
    number: usize,
    /// The caller can run on no other.
    pub is_bound: bool,
}

impl Core {
    /// `None` if the daemon may not use that core, or the caller's policy could keep the daemon off it.
    /// This may wait for the answer to a request of the caller's.
    pub fn of(caller: u32) -> Option<Self> {
        let thread = Pid::from_raw(caller as i32).filter(|it| has_usual_policy(*it))?;
        let cores = sched_getaffinity(Some(thread)).ok()?;
        let number = match cores.count() {
            1 => (0..CpuSet::MAX_CPU).find(|it| cores.is_set(*it))?,
            _ => shoal_process::last_core(caller).filter(|it| *it < CpuSet::MAX_CPU)?,
        };
        daemons_cores()?.is_set(number).then(|| Self { number, is_bound: cores.count() == 1 })
    }

    /// Moves this thread there. Either policy lets the caller go to sleep first, and only then do the caller's
    /// registers show.
    ///
    /// The scheduler wakes a thread on an idle core if it can, and takes a core with only `SCHED_IDLE` threads for
    /// idle. So a reply leaves an unbound caller where it is. On a core that `is_crowded` such a thread would starve.
    pub fn enter(self, is_crowded: bool) {
        let mut only = CpuSet::new();
        only.set(self.number);
        let _stays_put = sched_setaffinity(None, &only);
        set_policy(
            None,
            if self.is_bound || is_crowded { libc::SCHED_BATCH } else { libc::SCHED_IDLE },
        );
    }
}

/// Whether the daemon's threads can change their policy and get it back.
pub fn is_adjustable() -> bool {
    has_usual_policy(getpid())
        && capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_NICE))
}

/// Undoes [`Core::enter`].
pub fn release(thread: Pid) {
    set_policy(Some(thread), libc::SCHED_OTHER);
    let _unless_it_has_ended = daemons_cores().map(|all| sched_setaffinity(Some(thread), &all));
}

/// For each new thread of a mount's daemon, which inherits the core of the thread that has started it.
pub fn release_new_thread() {
    if has_usual_policy(getpid()) {
        release(gettid());
    }
}

/// The daemon's first thread never moves.
fn daemons_cores() -> Option<CpuSet> {
    sched_getaffinity(Some(getpid())).ok()
}

fn has_usual_policy(thread: Pid) -> bool {
    // SAFETY: the call takes no memory.
    unsafe { libc::sched_getscheduler(thread.as_raw_pid()) == libc::SCHED_OTHER }
}

fn set_policy(thread: Option<Pid>, policy: i32) {
    // SAFETY: the call reads a `sched_param`, which is one `int`.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, Pid::as_raw(thread), policy, &0i32) };
}

//! Serves a lone caller on that caller's own core.
//!
//! Most of a request's time goes to waking two cores: one for the daemon, and the caller's again. The kernel also
//! gives each request to the reader that has slept longest. So during a *visit* one reader moves to the caller's
//! core, and the others wait outside the kernel's queue. `journal/crossings.md` has the gains.
//!
//! Invariant: a visit whose reader is held up ends within two [`TICK`]s of the next request, since a thread that
//! takes no part in the visit watches it. Its end frees every thread.
//!
//! Invariant: some reader is always free of the look at a caller's core. That look waits for an `execve`, which on
//! some kernels waits in turn for the answers to its closes.

mod scheduler;
mod streak;

use std::cell::Cell;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::thread::{Pid, gettid};

use self::scheduler::Core;
pub use self::scheduler::release_new_thread;
use self::streak::{Callers, Streak};

/// How often a visit is checked, and its caller's core looked up.
const TICK: Duration = Duration::from_millis(2);
/// A visit ends after so many ticks without a request.
const IDLE_TICKS: u32 = 4;

thread_local! {
    /// The number of the visit for which this thread last moved, and where to.
    static MOVED: Cell<Option<(u64, Core)>> = const { Cell::new(None) };
}

#[derive(Default)]
pub struct Affinity {
    readers: usize,
    state: Mutex<State>,
    /// The number of the present or next visit. It rises before a visit's threads are released. So a thread that
    /// changes its own scheduling, and then finds the same number, will be released.
    number: AtomicU64,
    /// A visit has begun or ended, or the mount has.
    changed: Condvar,
}

#[derive(Default)]
struct State {
    streak: Streak,
    visit: Option<Visit>,
    /// A reader is looking up a caller's core, perhaps for a visit that has ended. No visit begins meanwhile.
    is_locating: bool,
    is_watched: bool,
    is_closed: bool,
}

struct Visit {
    reader: Pid,
    /// The caller whose core has been looked up in this tick.
    located: Option<u32>,
    core: Option<Core>,
    moved: Vec<Pid>,
    requests: u64,
    idle_ticks: u32,
}

impl Affinity {
    pub fn new(readers: usize) -> Self {
        Self { readers, ..Self::default() }
    }

    /// A reader of the main mount has answered a request, or passed it on. Returns when that reader is to take the
    /// next. Some requests name no `caller`.
    pub fn after_request(&self, caller: Option<u32>) {
        let mut state = self.state.lock();
        let callers = caller.map_or(Callers::Undecided, |it| state.streak.note_request(it));
        match callers {
            Callers::Several => self.end_visit(&mut state),
            Callers::One if state.visit.is_none() && state.is_watched && !state.is_locating => {
                let (located, core, moved, requests, idle_ticks) = Default::default();
                state.visit = Some(Visit {
                    reader: this_thread(),
                    located,
                    core,
                    moved,
                    requests,
                    idle_ticks,
                });
                self.changed.notify_all();
            }
            Callers::One | Callers::Undecided => {}
        }
        let (Some(visit), number) = (&mut state.visit, self.number.load(SeqCst)) else { return };
        (visit.requests, visit.idle_ticks) = (visit.requests + 1, 0);
        if visit.reader != this_thread() {
            return self.changed.wait_while(&mut state, |_| self.is_under_way(number));
        }
        if callers == Callers::One && std::mem::replace(&mut visit.located, caller) != caller {
            state.is_locating = true;
            let core = MutexGuard::unlocked(&mut state, || Core::of(caller?));
            state.is_locating = false;
            state.visit.iter_mut().for_each(|visit| visit.core = core.or(visit.core));
            self.join(state);
        }
    }

    /// Another thread has answered a request of `caller`'s, and will answer more. It joins only a bound caller: any
    /// other would be woken elsewhere while that thread waits for the core.
    pub fn accompany(&self, caller: u32) {
        let state = self.state.lock();
        if let Some(Visit { located, core: Some(Core { is_bound: true, .. }), .. }) = state.visit
            && located == Some(caller)
        {
            self.join(state);
        }
    }

    /// Sends a reply so that its caller wakes on the same core, if this thread has moved to that.
    pub fn reply(&self, send: impl FnOnce()) {
        match MOVED.get() {
            Some((number, Core { is_bound: false, .. })) if self.is_under_way(number) => {
                scheduler::as_if_idle(send);
                self.release_if_late(number);
            }
            _ => send(),
        }
    }

    /// Allows visits and watches them, until [`Self::close`]. `requests` is the main mount's channel.
    pub fn watch(&self, requests: impl AsFd) {
        let has_requests = || {
            poll(&mut [PollFd::new(&requests, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
        };
        let mut state = self.state.lock();
        state.is_watched = self.readers > 1 && scheduler::is_adjustable();
        while !state.is_closed {
            match &mut state.visit {
                None => self.changed.wait(&mut state),
                Some(Visit { idle_ticks: IDLE_TICKS.., .. }) => self.end_visit(&mut state),
                Some(Visit { idle_ticks: 1.., .. }) if has_requests() => self.end_visit(&mut state),
                Some(visit) => {
                    (visit.located, visit.idle_ticks) = (None, visit.idle_ticks + 1);
                    self.changed.wait_for(&mut state, TICK);
                }
            }
        }
        state.is_watched = false;
        self.end_visit(&mut state);
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }

    /// The core may be busy, so this thread holds no lock while it moves.
    fn join(&self, mut state: MutexGuard<'_, State>) {
        let Some(Visit { core: Some(core), moved, .. }) = &mut state.visit else { return };
        let (number, core) = (self.number.load(SeqCst), *core);
        if MOVED.replace(Some((number, core))) != Some((number, core)) {
            moved.extend(Some(this_thread()).filter(|it| !moved.contains(it)));
            drop(state);
            core.enter();
            self.release_if_late(number);
        }
    }

    fn end_visit(&self, state: &mut State) {
        let Some(visit) = state.visit.take() else { return };
        self.number.fetch_add(1, SeqCst);
        state.streak.note_visit(visit.requests);
        visit.moved.into_iter().for_each(scheduler::release);
        self.changed.notify_all();
    }

    fn release_if_late(&self, number: u64) {
        if !self.is_under_way(number) {
            scheduler::release(this_thread());
        }
    }

    fn is_under_way(&self, number: u64) -> bool {
        self.number.load(SeqCst) == number
    }
}

fn this_thread() -> Pid {
    thread_local!(static ID: Pid = gettid());
    ID.with(|id| *id)
}

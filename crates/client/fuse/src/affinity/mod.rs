//! Serves a lone caller on that caller's own core.
//!
//! Most of a request's time goes to waking two cores: one for the daemon, and the caller's again. The kernel also
//! gives each request to the reader that has slept longest. So during a *visit* one reader moves to the caller's
//! core, and the others wait outside the kernel's queue. The other threads that answer the caller go there too, as
//! *companions*. `journal/lone-callers.md` has the gains.
//!
//! Invariant: a visit whose reader is held up ends within two [`TICK`]s of the next request, since a thread that
//! takes no part in the visit watches it. Its end frees every thread. A companion that gives no answer for a whole
//! tick is freed at once, so that a caller who keeps the core busy holds up no recall.
//!
//! Invariant: some reader is always free of the look at a caller's core. That look waits for an `execve`, which on
//! some kernels waits in turn for the answers to its closes.

mod chase;
mod scheduler;
mod streak;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::thread::{Pid, gettid};

use self::chase::Chase;
use self::scheduler::Core;
pub use self::scheduler::release_new_thread;
use self::streak::{Callers, Streak, WORTHWHILE_VISIT};
use crate::notify::Channel;

/// How often a visit is checked, and its caller's core looked up.
const TICK: Duration = Duration::from_millis(2);
/// A visit ends after so many ticks without a request.
const IDLE_TICKS: u32 = 4;
/// How long a reader stays awake for the next request of a caller that it cannot follow.
const SPIN: Duration = Duration::from_micros(100);

thread_local! {
    /// The number of the visit for which this reader last moved, and where to.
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
    /// The main mount's, while visits are watched.
    channel: Option<Arc<Channel>>,
    is_closed: bool,
}

struct Visit {
    reader: Pid,
    /// The caller whose core has been looked up in this tick.
    located: Option<u32>,
    core: Option<Core>,
    chase: Chase,
    companions: Vec<Companion>,
    requests: u64,
    idle_ticks: u32,
}

struct Companion {
    thread: Pid,
    core: Option<Core>,
    has_answered: bool,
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
            Callers::One if state.visit.is_none() && state.channel.is_some() && !state.is_locating => {
                state.visit = Some(Visit::new(this_thread()));
                self.changed.notify_all();
            }
            Callers::One | Callers::Undecided => {}
        }
        let (Some(visit), number) = (&mut state.visit, self.number.load(SeqCst)) else { return };
        (visit.requests, visit.idle_ticks) = (visit.requests + 1, 0);
        if visit.reader != this_thread() {
            return self.changed.wait_while(&mut state, |_| self.is_under_way(number));
        }
        let now = Instant::now();
        let may_have_left = visit.chase.note_request(now) && !visit.core.is_some_and(|it| it.is_bound) && !tries("nolook");
        if visit.chase.is_resting(now) {
            let channel = state.channel.clone().expect("a visit is watched");
            drop(state);
            while !channel.has_requests() && now.elapsed() < SPIN {}
        } else if let Some(caller) = caller.filter(|_| callers == Callers::One)
            && (visit.located.replace(caller) != Some(caller) || may_have_left)
        {
            state.is_locating = true;
            let core = MutexGuard::unlocked(&mut state, || Core::of(caller));
            state.is_locating = false;
            if let Some(core) = core {
                self.follow(state, core);
            }
        }
    }

    /// This thread is no reader, is about to answer a request, and will answer more.
    ///
    /// It waits until the visit has shown that nothing else keeps the core busy.
    pub fn accompany(&self) {
        let mut state = self.state.lock();
        let Some(Visit { core: Some(core), companions, requests: WORTHWHILE_VISIT.., .. }) =
            &mut state.visit
        else {
            return;
        };
        if tries("noclient") && std::thread::current().name() != Some("twins") || tries("notwins") && !core.is_bound { return; }
        let (number, core, thread) = (self.number.load(SeqCst), *core, this_thread());
        let was_at = companions.extract_if(.., |it| it.thread == thread).next().and_then(|it| it.core);
        companions.push(Companion { thread, core: Some(core), has_answered: true });
        // The core may be busy, so this thread holds no lock while it moves.
        drop(state);
        if was_at != Some(core) {
            core.enter_as_companion();
            self.release_if_late(number);
        }
    }

    /// Sends a reply so that its caller wakes on the same core, if this thread has moved to that.
    pub fn reply(&self, send: impl FnOnce()) {
        match MOVED.get() {
            Some((number, Core { is_bound: false, .. })) if self.is_under_way(number) && !tries("evade") => {
                scheduler::as_if_idle(send);
                self.release_if_late(number);
            }
            _ => {
                if is_only_worker() {
                    self.accompany();
                }
                send()
            }
        }
    }

    /// Allows visits and watches them, until [`Self::close`].
    pub fn watch(&self, channel: Arc<Channel>) {
        let mut state = self.state.lock();
        state.channel = (self.readers > 1 && scheduler::is_adjustable()).then(|| channel.clone());
        while !state.is_closed {
            match &mut state.visit {
                None => self.changed.wait(&mut state),
                Some(Visit { idle_ticks: IDLE_TICKS.., .. }) => self.end_visit(&mut state),
                Some(Visit { idle_ticks: 1.., .. }) if channel.has_requests() => self.end_visit(&mut state),
                Some(visit) => {
                    visit.tick();
                    self.changed.wait_for(&mut state, TICK);
                }
            }
        }
        state.channel = None;
        self.end_visit(&mut state);
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }

    /// The visit's reader has found its caller on `core`.
    fn follow(&self, mut state: MutexGuard<'_, State>, core: Core) {
        let Some(visit) = state.visit.as_mut().filter(|it| it.core != Some(core)) else { return };
        let core = (visit.chase.note_departure(Instant::now()) || tries("norest")).then_some(core);
        let number = self.number.load(SeqCst);
        visit.core = core;
        MOVED.set(core.map(|it| (number, it)));
        drop(state);
        match core {
            Some(core) => core.enter(),
            None => scheduler::release(this_thread()),
        }
        metrics::counter!("shoal_mount_departures_total", "followed" => if core.is_some() { "yes" } else { "no" }).increment(1);
        self.release_if_late(number);
    }

    fn end_visit(&self, state: &mut State) {
        let Some(visit) = state.visit.take() else { return };
        self.number.fetch_add(1, SeqCst);
        state.streak.note_visit(visit.requests);
        let companions = visit.companions.iter().map(|it| it.thread);
        companions.chain([visit.reader]).for_each(scheduler::release);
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

impl Visit {
    fn new(reader: Pid) -> Self {
        let (located, core, chase, companions, requests, idle_ticks) = Default::default();
        Self { reader, located, core, chase, companions, requests, idle_ticks }
    }

    /// A companion is released at each tick, since it may have been about to move at the one before.
    fn tick(&mut self) {
        (self.located, self.idle_ticks) = (None, self.idle_ticks + 1);
        for companion in &mut self.companions {
            if !std::mem::take(&mut companion.has_answered) {
                companion.core = None;
                scheduler::release(companion.thread);
            }
        }
    }
}

/// Whether this thread is all of a runtime, as the client's is. In a pool the next answer comes from another thread.
fn is_only_worker() -> bool {
    tokio::task::try_id().is_some() && tokio::runtime::Handle::current().metrics().num_workers() == 1
}

pub fn tries(what: &str) -> bool {
    static ALL: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("SHOAL_TRY").unwrap_or_default());
    ALL.contains(what)
}

fn this_thread() -> Pid {
    thread_local!(static ID: Pid = gettid());
    ID.with(|id| *id)
}

//! Serves a lone caller on that caller's own core.
//!
//! Most of a request's time goes to waking two cores: one for the daemon, and the caller's again. The kernel also
//! gives each request to the reader that has slept longest. So during a *visit* one reader moves to the caller's
//! core, and the others wait outside the kernel's queue. The other threads that answer the caller follow too.
//! `journal/lone-callers.md` has the gains.
//!
//! Invariant: a follower that is held up is freed within two [`TICK`]s and a [`SECOND_LOOK`], since a thread that takes no part in the
//! visit watches it. That thread waits for no lock, which a follower might hold. A visit whose reader is held up
//! ends as soon after the next request.
//!
//! Invariant: some reader is always free of the look at a caller's core. That look waits for an `execve`, which on
//! some kernels waits in turn for the answers to its closes.

mod chase;
mod crowding;
mod scheduler;
mod streak;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::thread::{Pid, gettid};
use tokio::runtime::Handle;

use self::chase::Chase;
use self::crowding::Crowding;
use self::scheduler::Core;
pub use self::scheduler::release_new_thread;
use self::streak::{Callers, Streak, WORTHWHILE_VISIT};
use crate::notify::Channel;

/// How often a visit is checked, and its caller's core looked up.
const TICK: Duration = Duration::from_millis(2);
/// A visit ends after so many ticks without a request.
const IDLE_TICKS: u32 = 4;
/// A follower that still waits after so long has not merely just been woken.
const SECOND_LOOK: Duration = Duration::from_micros(400);
/// How often within a tick the watcher tries the lock, before it takes the holder to be held up.
const LOCK_TRIES: u32 = 8;
/// How long a reader stays awake for the next request of a caller that it cannot follow.
const SPIN: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Affinity {
    readers: usize,
    state: Mutex<State>,
    /// The number of the present or next visit. It rises before a visit's threads are released. So a thread that
    /// changes its own scheduling, and then finds the same number, will be released.
    number: AtomicU64,
    visit_has_ended: Condvar,
    /// Each thread that has ever followed. It comes here before its first move, so no follower holds this lock.
    travellers: Mutex<Vec<Pid>>,
}

#[derive(Default)]
struct State {
    streak: Streak,
    crowding: Crowding,
    visit: Option<Visit>,
    /// A reader is looking up a caller's core, perhaps for a visit that has ended. No visit begins meanwhile.
    is_locating: bool,
    /// With the main mount's channel. Without a watcher there are no visits.
    watcher: Option<(Thread, Arc<Channel>)>,
    is_closed: bool,
}

struct Visit {
    reader: Pid,
    /// Other programs want the core too. Only the reader follows then, and it never polls.
    is_crowded: bool,
    /// The caller whose core has been looked up in this tick.
    located: Option<u32>,
    core: Option<Core>,
    chase: Chase,
    followers: Vec<Follower>,
    requests: u64,
    idle_ticks: u32,
    /// The watcher has seen a follower wait, and no request has been taken since.
    is_late: bool,
}

struct Follower {
    thread: Pid,
    core: Option<Core>,
    /// In this tick.
    has_worked: bool,
}

impl Affinity {
    pub fn new(readers: usize) -> Self {
        Self { readers, ..Self::default() }
    }

    pub fn readers(&self) -> usize {
        self.readers
    }

    /// A reader of the main mount has answered a request, or passed it on. Returns when that reader is to take the
    /// next. Some requests name no `caller`.
    pub fn after_request(&self, caller: Option<u32>) {
        let mut state = self.state.lock();
        let callers = caller.map_or(Callers::Undecided, |it| state.streak.note_request(it));
        match (&callers, &state.watcher) {
            (Callers::Several, _) => self.end_visit(&mut state),
            (Callers::One, Some((watcher, _))) if state.visit.is_none() && !state.is_locating => {
                watcher.unpark();
                let is_crowded = state.crowding.is_crowded(Instant::now());
                state.visit = Some(Visit::new(this_thread(), is_crowded));
            }
            (Callers::One | Callers::Undecided, _) => {}
        }
        let (Some(visit), number) = (&mut state.visit, self.number.load(SeqCst)) else { return };
        (visit.requests, visit.idle_ticks, visit.is_late) = (visit.requests + 1, 0, false);
        if visit.reader != this_thread() {
            return self.visit_has_ended.wait_while(&mut state, |_| self.is_under_way(number));
        }
        let now = Instant::now();
        let may_have_left = visit.chase.note_request(now)
            && !visit.is_crowded
            && !visit.core.is_some_and(|it| it.is_bound);
        if visit.chase.is_resting(now) {
            let (_, channel) = state.watcher.clone().expect("a visit is watched");
            drop(state);
            while !channel.has_requests() && now.elapsed() < SPIN {}
            return;
        }
        if let Some(caller) = caller.filter(|_| callers == Callers::One)
            && (visit.located.replace(caller) != Some(caller) || may_have_left)
        {
            state.is_locating = true;
            let core = MutexGuard::unlocked(&mut state, || Core::of(caller));
            state.is_locating = false;
            if let Some((visit, core)) = state.visit.as_mut().zip(core)
                && visit.note_core(now, core)
            {
                state.crowding.note_departure(now);
            }
        }
        self.follow(state);
    }

    /// This thread is no reader, is about to answer a request, and will answer more. It follows once the visit has
    /// shown that nothing else keeps the core busy.
    pub fn accompany(&self) {
        let state = self.state.lock();
        if state.visit.as_ref().is_some_and(|it| it.requests >= WORTHWHILE_VISIT && !it.is_crowded)
        {
            self.follow(state);
        }
    }

    /// Of a runtime's threads only the client's follows. In a pool the next answer would come from another.
    pub fn before_reply(&self) {
        if tokio::task::try_id().is_some() && Handle::current().metrics().num_workers() == 1 {
            self.accompany();
        }
    }

    /// Allows visits and watches them, until [`Self::close`].
    pub fn watch(&self, channel: Arc<Channel>) {
        if self.readers == 1 || !scheduler::is_adjustable() {
            return;
        }
        self.state.lock().watcher = Some((thread::current(), channel.clone()));
        loop {
            let mut state = self.lock_or_free_all();
            let (is_closed, now) = (state.is_closed, Instant::now());
            let is_crowded = state.crowding.is_crowded(now);
            match &mut state.visit {
                None if is_closed => return state.watcher = None,
                None => {
                    drop(state);
                    thread::park();
                }
                Some(visit) if visit.is_held_up(&channel) => {
                    if std::mem::replace(&mut visit.is_late, true) {
                        state.crowding.note_hold_up(now);
                        self.end_visit(&mut state);
                    } else {
                        drop(state);
                        thread::sleep(SECOND_LOOK);
                    }
                }
                Some(visit) if visit.idle_ticks >= IDLE_TICKS || visit.is_crowded != is_crowded => {
                    self.end_visit(&mut state)
                }
                Some(visit) => {
                    visit.tick();
                    drop(state);
                    thread::sleep(TICK);
                }
            }
        }
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.watcher.iter().for_each(|(watcher, _)| watcher.unpark());
    }

    /// Takes this thread to the caller's core, unless it is there. That core may be busy, so this thread holds no
    /// lock while it moves.
    fn follow(&self, mut state: MutexGuard<'_, State>) {
        thread_local!(static HAS_TRAVELLED: Cell<bool> = const { Cell::new(false) });
        let Some(Visit { core: Some(core), followers, is_crowded, .. }) = &mut state.visit else {
            return;
        };
        let (number, core, thread) = (self.number.load(SeqCst), *core, this_thread());
        let is_crowded = *is_crowded;
        let before = followers.extract_if(.., |it| it.thread == thread).next();
        followers.push(Follower { thread, core: Some(core), has_worked: true });
        drop(state);
        if before.and_then(|it| it.core) == Some(core) {
            return;
        }
        if !HAS_TRAVELLED.replace(true) {
            self.travellers.lock().push(thread);
        }
        core.enter(is_crowded);
        if !self.is_under_way(number) {
            scheduler::release(thread);
        }
    }

    /// A follower may have lost its core with the lock in hand.
    fn lock_or_free_all(&self) -> MutexGuard<'_, State> {
        let mut tries = 0;
        loop {
            if let Some(mut state) = self.state.try_lock() {
                if tries >= LOCK_TRIES {
                    state.crowding.note_hold_up(Instant::now());
                    self.end_visit(&mut state);
                }
                return state;
            }
            tries += 1;
            if tries % LOCK_TRIES == 0 {
                self.travellers.lock().iter().copied().for_each(scheduler::release);
            }
            thread::sleep(TICK / LOCK_TRIES);
        }
    }

    fn end_visit(&self, state: &mut State) {
        let Some(visit) = state.visit.take() else { return };
        self.number.fetch_add(1, SeqCst);
        state.streak.note_visit(visit.requests);
        visit.followers.iter().for_each(|it| scheduler::release(it.thread));
        self.visit_has_ended.notify_all();
    }

    fn is_under_way(&self, number: u64) -> bool {
        self.number.load(SeqCst) == number
    }
}

impl Visit {
    fn new(reader: Pid, is_crowded: bool) -> Self {
        let (located, core, chase, followers, requests, idle_ticks, is_late) = Default::default();
        Self { reader, is_crowded, located, core, chase, followers, requests, idle_ticks, is_late }
    }

    /// Returns whether the caller has left the reader's core.
    fn note_core(&mut self, now: Instant, core: Core) -> bool {
        let has_left = self.core.is_some_and(|it| it != core);
        if self.core != Some(core) {
            self.core = (self.is_crowded || self.chase.note_departure(now)).then_some(core);
        }
        if self.core.is_none() {
            self.followers.iter_mut().for_each(Follower::release);
        }
        has_left
    }

    /// The reader wants the core also while the caller computes, so for the reader only a waiting request tells.
    fn is_held_up(&self, channel: &Channel) -> bool {
        let starves = |it: &Follower| {
            it.core.is_some()
                && !it.has_worked
                && it.thread != self.reader
                && shoal_process::wants_a_core(it.thread.as_raw_pid() as u32)
        };
        self.idle_ticks > 0 && channel.has_requests() || self.followers.iter().any(starves)
    }

    /// An idle follower is released at each tick, since it may have been about to move at the one before.
    fn tick(&mut self) {
        (self.located, self.idle_ticks) = (None, self.idle_ticks + 1);
        for follower in &mut self.followers {
            if !std::mem::take(&mut follower.has_worked) {
                follower.release();
            }
        }
    }
}

impl Follower {
    fn release(&mut self) {
        self.core = None;
        scheduler::release(self.thread);
    }
}

fn this_thread() -> Pid {
    thread_local!(static ID: Pid = gettid());
    ID.with(|id| *id)
}

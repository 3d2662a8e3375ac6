//! How many threads take the kernel's requests.
//!
//! The kernel gives each request to the thread that has slept longest, even if another is about to
//! be free. So while one thread can keep up, the others stay away, and that saves a wake-up in three.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

const WINDOW: Duration = Duration::from_millis(10);
/// What one thread does in a [`WINDOW`] with time to spare, in small requests.
const ONE_THREADS_WORK: usize = 500;
/// Copying this much takes about as long as a small request.
const REQUEST_BYTES: usize = 4 << 10;
/// How long all threads work once one was too few. Also how long one rests, since it must get to
/// see an unmount.
const SHIFT: Duration = Duration::from_millis(100);

pub struct Shifts {
    state: Mutex<State>,
    needed: Condvar,
}

struct State {
    working: usize,
    window_ends: Instant,
    work: usize,
    all_needed_until: Instant,
}

impl Shifts {
    pub fn new(threads: usize) -> Self {
        let now = Instant::now();
        let state = State { working: threads, window_ends: now, work: 0, all_needed_until: now };
        Self { state: Mutex::new(state), needed: Condvar::new() }
    }

    /// Notes a request that moves `bytes`.
    pub fn note(&self, bytes: usize) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if now >= state.window_ends {
            (state.window_ends, state.work) = (now + WINDOW, 0);
        }
        state.work += 1 + bytes / REQUEST_BYTES;
        if state.work > ONE_THREADS_WORK {
            state.all_needed_until = now + SHIFT;
            self.needed.notify_all();
        }
    }

    /// Holds this thread back for a while, if it can be spared.
    pub fn rest(&self) {
        let mut state = self.state.lock();
        if state.working > 1 && Instant::now() >= state.all_needed_until {
            state.working -= 1;
            self.needed.wait_for(&mut state, SHIFT);
            state.working += 1;
        }
    }
}

//! Keeps the tests of one process from starting more clusters than the machine can carry.

use std::sync::{Condvar, Mutex};

const CORES_FOR_A_CLUSTER: usize = 3;
/// Many tests spend their time waiting for a timeout, so even the smallest machine runs two.
const FEWEST_CLUSTERS: usize = 2;

static TAKEN: Mutex<usize> = Mutex::new(0);
static FREED: Condvar = Condvar::new();

thread_local! {
    static HELD: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// The right to run a cluster. A thread that has one gets another without waiting, or a test of
/// two clusters would wait for itself.
pub struct Room(());

impl Room {
    pub fn take() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let most = cores.div_ceil(CORES_FOR_A_CLUSTER).max(FEWEST_CLUSTERS);
        let is_full = |taken: &mut usize| HELD.get() == 0 && *taken >= most;
        *FREED.wait_while(TAKEN.lock().unwrap(), is_full).unwrap() += 1;
        HELD.set(HELD.get() + 1);
        Self(())
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        HELD.set(HELD.get().saturating_sub(1));
        *TAKEN.lock().unwrap() -= 1;
        FREED.notify_all();
    }
}

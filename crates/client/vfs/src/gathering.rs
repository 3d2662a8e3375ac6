//! Lets the requests of a node's ranks leave together, as a packet costs a server more than a create does.
//!
//! A request waits only while another is seen to be on its way, and the last one waits for nothing. So the
//! slowest of a crowd loses no time.

use std::pin::pin;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::types::Handle;

/// For how long the next request is waited for. On a busy node its thread may first need a core.
const LONGEST_GAP: Duration = Duration::from_millis(8);
const LONGEST_WAIT: Duration = Duration::from_millis(32);
/// A file that stays open for longer after its create is not about to be closed.
const SHORT_LIFE: Duration = Duration::from_secs(1);
/// After so many closes in a row have waited in vain, none waits for a while. Threads that close under one mutex, as
/// Python's and HDF5's do, cannot meet.
const MOST_VAIN_WAITS: u32 = 3;
const REST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gathering {
    state: Mutex<State>,
    left: Notify,
}

#[derive(Default)]
struct State {
    /// When those that wait must leave.
    deadline: Option<Instant>,
    arrivals: u64,
}

impl Gathering {
    /// Returns when the caller's request is to be sent, and whether another has ended its wait.
    pub async fn join(&self, is_followed: bool) -> bool {
        let (mut left, now) = (pin!(self.left.notified()), Instant::now());
        let (deadline, turn) = {
            let mut state = self.state.lock();
            state.arrivals += 1;
            (*state.deadline.get_or_insert(now + LONGEST_WAIT), state.arrivals)
        };
        if is_followed {
            let has_left = timeout_at(deadline.min(now + LONGEST_GAP), &mut left).await.is_ok();
            let is_latest = self.state.lock().arrivals == turn;
            if has_left || !is_latest && timeout_at(deadline, left).await.is_ok() {
                return true;
            }
        }
        self.state.lock().deadline = None;
        self.left.notify_waiters();
        false
    }
}

/// The first closes of files that a crowd has just made. Under `flock` each would also commit the others' files in
/// the midst of their writes, as a lock may guard any file.
#[derive(Default)]
pub struct Closes {
    awaited: Mutex<Vec<(Handle, Instant)>>,
    gathering: Gathering,
    patience: Mutex<Patience>,
}

#[derive(Default)]
struct Patience {
    vain_waits: u32,
    rests_until: Option<Instant>,
}

impl Patience {
    fn note_wait(&mut self, was_met: bool) {
        self.vain_waits = if was_met { 0 } else { self.vain_waits + 1 };
        if self.vain_waits == MOST_VAIN_WAITS {
            *self = Self { vain_waits: 0, rests_until: Some(Instant::now() + REST) };
        }
    }
}

impl Closes {
    pub fn expect(&self, handle: Handle) {
        self.awaited().push((handle, Instant::now() + SHORT_LIFE));
    }

    /// Returns when the close is to send its commit, if it has one.
    pub async fn join(&self, handle: Handle, has_commit: impl FnOnce() -> bool) {
        let is_followed = {
            let mut awaited = self.awaited();
            let Some(at) = awaited.iter().position(|it| it.0 == handle) else { return };
            awaited.swap_remove(at);
            !awaited.is_empty() && self.patience.lock().rests_until <= Some(Instant::now())
        };
        if !is_followed || has_commit() {
            let was_met = Box::pin(self.gathering.join(is_followed)).await;
            if is_followed {
                self.patience.lock().note_wait(was_met);
            }
        }
    }

    fn awaited(&self) -> MutexGuard<'_, Vec<(Handle, Instant)>> {
        let (mut awaited, now) = (self.awaited.lock(), Instant::now());
        awaited.retain(|it| now < it.1);
        awaited
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// When requests leave that come at these times, in milliseconds.
    async fn departures(arrivals: &[(u64, bool)]) -> Vec<u128> {
        let (gathering, began) = (Gathering::default(), Instant::now());
        let request = async |&(at, is_followed): &(u64, bool)| {
            sleep(Duration::from_millis(at)).await;
            gathering.join(is_followed).await;
            began.elapsed().as_millis()
        };
        join_all(arrivals.iter().map(request)).await
    }

    #[tokio::test(start_paused = true)]
    async fn requests_leave_with_the_last_or_when_no_more_come() {
        assert_eq!(departures(&[(0, false)]).await, [0]);
        assert_eq!(departures(&[(0, true), (6, true), (12, false)]).await, [12; 3]);
        assert_eq!(departures(&[(0, true), (2, true), (20, false)]).await, [10, 10, 20]);
        let stream = Vec::from_iter((0..7).map(|it| (7 * it, it < 6)));
        assert_eq!(departures(&stream).await, [32, 32, 32, 32, 32, 42, 42]);
    }

    #[tokio::test(start_paused = true)]
    async fn closes_that_cannot_meet_stop_waiting_for_a_while() {
        let closes = Closes::default();
        for _ in 0..2 {
            (0..6).for_each(|it| closes.expect(Handle(it)));
            let mut waits = Vec::new();
            for handle in (0..6).map(Handle) {
                let began = Instant::now();
                closes.join(handle, || true).await;
                waits.push(began.elapsed().as_millis());
            }
            assert_eq!(waits, [8, 8, 8, 0, 0, 0]);
            sleep(REST).await;
        }
    }
}

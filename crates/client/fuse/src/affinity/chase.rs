//! Decides when to look for a lone caller, and whether to go after it. Nothing here waits or sends.

use std::time::{Duration, Instant};

/// A request that comes this long after the last may have crossed cores. A look takes a fifth of that.
const SLOW_TURN: Duration = Duration::from_micros(50);
/// A move is futile if the caller has left again within so many requests.
const SHORTEST_STAY: u32 = 4;
/// After so many futile moves in a row, the scheduler is taken to wake the caller wherever the reader is not.
const MOST_FUTILE_MOVES: u32 = 6;
const REST: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Chase {
    last_request: Option<Instant>,
    /// The requests since the last move.
    stay: u32,
    futile_moves: u32,
    rests_until: Option<Instant>,
}

impl Chase {
    /// Returns whether the request was slow to come.
    pub fn note_request(&mut self, now: Instant) -> bool {
        self.stay = self.stay.saturating_add(1);
        self.last_request.replace(now).is_some_and(|last| now - last >= SLOW_TURN)
    }

    /// The caller is on another core than the reader. Returns whether to follow.
    pub fn note_departure(&mut self, now: Instant) -> bool {
        let was_futile = std::mem::take(&mut self.stay) < SHORTEST_STAY;
        self.futile_moves = if was_futile { self.futile_moves + 1 } else { 0 };
        if self.futile_moves == MOST_FUTILE_MOVES {
            self.rests_until = Some(now + REST);
        }
        !self.is_resting(now)
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        Some(now) < self.rests_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The moves in a second of requests, if the caller leaves after each `stay` of them.
    fn moves(stay: u32) -> usize {
        let (mut chase, began) = (Chase::default(), Instant::now());
        let is_move = |nth: &u32| {
            let now = began + *nth * 2 * SLOW_TURN;
            chase.note_request(now);
            !chase.is_resting(now) && nth.is_multiple_of(stay) && chase.note_departure(now)
        };
        (1..=10_000).filter(is_move).count()
    }

    #[test]
    fn a_caller_that_stays_for_a_while_is_always_followed_and_one_that_never_does_seldom() {
        assert_eq!([100, 4, 1].map(moves), [100, 2500, 119]);
    }
}

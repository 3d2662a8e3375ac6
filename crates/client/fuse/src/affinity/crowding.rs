//! Tells whether other programs compete for a lone caller's core. Nothing here waits or sends.
//!
//! Followers that give way to every other thread would starve there. Only trying shows that, so the tries become
//! rare while they keep failing. But a caller that keeps being woken on other cores shows that some are idle.

use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_millis(32);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A try that lasts this long has shown the core to be free.
const TRIAL: Duration = Duration::from_millis(100);
/// To go after the caller so often costs about as much as one try.
const MOST_DEPARTURES: u32 = 4;

#[derive(Default)]
pub struct Crowding {
    /// When the latest pause ends, and its length.
    pause: Option<(Instant, Duration)>,
    /// During that pause.
    departures: u32,
}

impl Crowding {
    /// A follower has waited for the core for a whole tick.
    pub fn note_hold_up(&mut self, now: Instant) {
        let length = match self.pause {
            Some((end, length)) if now < end + TRIAL => LONGEST_PAUSE.min(4 * length),
            _ => FIRST_PAUSE,
        };
        (self.pause, self.departures) = (Some((now + length, length)), 0);
    }

    /// The caller has left the reader's core.
    pub fn note_departure(&mut self, now: Instant) {
        self.departures = self.departures.saturating_add(1);
        if let Some((end, _)) = self.pause.as_mut().filter(|_| self.departures == MOST_DEPARTURES) {
            *end = now.min(*end);
        }
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        self.pause.is_some_and(|(end, _)| now < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of 20,000 ms the core counts as free, if a try fails after `lasts` of them.
    fn free_ms(lasts: u64) -> u64 {
        let (mut crowding, began, mut free) = (Crowding::default(), Instant::now(), 0u64);
        for now in (0..20_000).map(|ms| began + Duration::from_millis(ms)) {
            if !crowding.is_crowded(now) {
                free += 1;
                free.is_multiple_of(lasts).then(|| crowding.note_hold_up(now));
            }
        }
        free
    }

    #[test]
    fn a_busy_core_is_seldom_tried_and_a_rare_hold_up_costs_little() {
        assert!(free_ms(4) < 100 && free_ms(1000) > 19_000);
    }

    #[test]
    fn a_caller_that_finds_idle_cores_ends_the_pause() {
        let (mut crowding, now) = (Crowding::default(), Instant::now());
        for _ in 0..5 {
            crowding.note_hold_up(now);
            let ends = |_: &u32| {
                crowding.note_departure(now);
                !crowding.is_crowded(now)
            };
            assert_eq!((1..100).find(ends), Some(MOST_DEPARTURES));
        }
    }
}

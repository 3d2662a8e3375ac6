//! Tells when a server is taking a surge, so that work which nobody waits for can follow it.
//!
//! A surge lasts while the server says that a burst's requests wait, however slowly they come through. A server
//! that only follows sees no request, so a high rate of log counts too.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// So much log within one window is a surge. A server's share of a checkpoint is several times that.
const WINDOW_BYTES: usize = 512 << 10;
const WINDOW: Duration = Duration::from_millis(100);
/// A surge outlasts a pause of this long, such as that between its creates and its data.
const LULL: Duration = Duration::from_millis(500);
/// A chore that is put off keeps its log on the disk, and a restart applies that log again.
const MOST_SLACK_BYTES: u64 = 512 << 20;

pub struct Surge {
    /// How much may be logged while a chore waits.
    slack_bytes: u64,
    meter: Mutex<Meter>,
}

#[derive(Default)]
struct Meter {
    logged: Logged,
    window_ends: Option<Instant>,
    window_bytes: usize,
    surge_ends: Option<Instant>,
    is_in_burst: bool,
}

/// A moment, as the bytes that had been logged by then. Work that is put off falls due by this
/// measure and never by the clock, so a long surge meets it in proportion to its own size.
#[derive(Clone, Copy, Default)]
pub struct Logged(u64);

impl Logged {
    pub fn since(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

impl Surge {
    pub fn new(disk_bytes: u64) -> Self {
        Self { slack_bytes: (disk_bytes / 32).min(MOST_SLACK_BYTES), meter: Mutex::default() }
    }

    /// Notes a write to the log.
    pub fn note(&self, now: Instant, bytes: usize) {
        let Meter { logged, window_ends, window_bytes, surge_ends, .. } = &mut *self.meter.lock();
        logged.0 += bytes as u64;
        if *window_ends < Some(now) {
            (*window_ends, *window_bytes) = (Some(now + WINDOW), 0);
        }
        *window_bytes += bytes;
        if *window_bytes >= WINDOW_BYTES {
            *surge_ends = Some(now + LULL);
        }
    }

    pub fn set_in_burst(&self, is_so: bool) {
        self.meter.lock().is_in_burst = is_so;
    }

    pub fn logged(&self) -> Logged {
        self.meter.lock().logged
    }

    pub fn is_on(&self, now: Instant) -> bool {
        let meter = self.meter.lock();
        meter.is_in_burst || Some(now) < meter.surge_ends
    }

    /// Whether a chore that has waited `since` then should go on waiting.
    pub fn puts_off(&self, now: Instant, since: Logged) -> bool {
        self.is_on(now) && self.logged().since(since) < self.slack_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_is_no_surge_however_long_and_a_surge_outlasts_a_short_pause() {
        let (surge, mut now) = (Surge::new(u64::MAX), Instant::now());
        for _ in 0..100 {
            now += WINDOW / 2;
            surge.note(now, WINDOW_BYTES / 4);
            assert!(!surge.is_on(now));
        }
        surge.note(now, WINDOW_BYTES);
        assert!(surge.is_on(now + LULL / 2));
        assert!(!surge.is_on(now + LULL));
    }

    #[test]
    fn a_burst_that_is_slowed_to_a_trickle_still_puts_chores_off() {
        let (surge, now) = (Surge::new(u64::MAX), Instant::now());
        let puts_off = |is_in_burst| {
            surge.set_in_burst(is_in_burst);
            surge.note(now, 100);
            surge.puts_off(now, Logged::default())
        };
        assert_eq!([true, false].map(puts_off), [true, false]);
    }

    #[test]
    fn a_chore_waits_for_so_many_bytes_however_long_they_take() {
        let (surge, mut now) = (Surge::new(u64::MAX), Instant::now());
        let mut writes_waited_for = |bytes| {
            let since = surge.logged();
            let is_put_off = |_: &u64| {
                now += WINDOW;
                surge.note(now, bytes as usize);
                surge.puts_off(now, since)
            };
            (0..).take_while(is_put_off).count() as u64 + 1
        };
        assert_eq!(writes_waited_for(MOST_SLACK_BYTES / 512), 512);
        assert_eq!(writes_waited_for(MOST_SLACK_BYTES / 8), 8);
    }
}

//! Tells when a server is taking a burst, so that work which nobody waits for can follow it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// So much log within one window is a burst. A server's share of a checkpoint is several times that.
const WINDOW_BYTES: usize = 512 << 10;
const WINDOW: Duration = Duration::from_millis(100);
/// A burst outlasts a pause of this long, such as that between its creates and its data.
const LULL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Burst(Mutex<Meter>);

#[derive(Default)]
struct Meter {
    window_ends: Option<Instant>,
    bytes: usize,
    burst_ends: Option<Instant>,
}

impl Burst {
    /// Notes a write to the log.
    pub fn note(&self, now: Instant, bytes: usize) {
        let mut meter = self.0.lock();
        if meter.window_ends < Some(now) {
            (meter.window_ends, meter.bytes) = (Some(now + WINDOW), 0);
        }
        meter.bytes += bytes;
        if meter.bytes >= WINDOW_BYTES {
            meter.burst_ends = Some(now + LULL);
        }
    }

    pub fn is_on(&self, now: Instant) -> bool {
        Some(now) < self.0.lock().burst_ends
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_is_no_burst_however_long_and_a_burst_outlasts_a_short_pause() {
        let (burst, mut now) = (Burst::default(), Instant::now());
        for _ in 0..100 {
            now += WINDOW / 2;
            burst.note(now, WINDOW_BYTES / 4);
            assert!(!burst.is_on(now));
        }
        burst.note(now, WINDOW_BYTES);
        assert!(burst.is_on(now + LULL / 2));
        assert!(!burst.is_on(now + LULL));
    }
}

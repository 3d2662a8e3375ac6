//! Tells when a server is taking a surge, so that work which nobody waits for can follow it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::consensus::timing;

/// So much log within one window is a surge. A server's share of a checkpoint is several times that.
const WINDOW_BYTES: usize = 512 << 10;
const WINDOW: Duration = Duration::from_millis(100);
/// A surge outlasts a pause of this long, such as that between its creates and its data.
const LULL: Duration = Duration::from_millis(500);
/// What is put off waits in memory, and keeps its log on the disk.
const MOST_ABSORBED_BYTES: u64 = 1 << 30;

pub struct Surge {
    capacity_bytes: usize,
    meter: Mutex<Meter>,
}

#[derive(Default)]
struct Meter {
    window_ends: Option<Instant>,
    window_bytes: usize,
    latest: Option<Span>,
}

/// One surge, so far.
struct Span {
    began: Instant,
    ends: Instant,
    bytes: usize,
}

impl Surge {
    pub fn new(disk_bytes: u64) -> Self {
        let capacity_bytes = (disk_bytes / 16).min(MOST_ABSORBED_BYTES) as usize;
        Self { capacity_bytes, meter: Mutex::default() }
    }

    /// Notes a write to the log.
    pub fn note(&self, now: Instant, bytes: usize) {
        let Meter { window_ends, window_bytes, latest } = &mut *self.meter.lock();
        if *window_ends < Some(now) {
            (*window_ends, *window_bytes) = (Some(now + WINDOW), 0);
        }
        *window_bytes += bytes;
        latest.take_if(|span| now >= span.ends);
        if *window_bytes >= WINDOW_BYTES {
            latest.get_or_insert(Span { began: now, ends: now, bytes: 0 }).ends = now + LULL;
        }
        if let Some(span) = latest {
            span.bytes += bytes;
        }
    }

    pub fn is_on(&self, now: Instant) -> bool {
        self.meter.lock().latest.as_ref().is_some_and(|span| now < span.ends)
    }

    /// It is on, and so far short and small enough to be left to the log alone. One that goes
    /// beyond that is a lasting load, which the table has to keep up with.
    pub fn is_absorbed(&self, now: Instant) -> bool {
        self.meter.lock().latest.as_ref().is_some_and(|span| {
            now < span.ends.min(span.began + timing::YIELD) && span.bytes < self.capacity_bytes
        })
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
    fn each_surge_is_absorbed_until_it_is_too_long_or_too_large() {
        let (surge, mut now) = (Surge::new(u64::MAX), Instant::now());
        let mut absorbed_writes = |bytes| {
            now += LULL;
            let is_absorbed = |_: &u32| {
                now += WINDOW;
                surge.note(now, bytes);
                surge.is_absorbed(now)
            };
            (0..1000).filter(is_absorbed).count() as u32
        };
        assert_eq!(absorbed_writes(WINDOW_BYTES) * WINDOW, timing::YIELD);
        assert_eq!(absorbed_writes(MOST_ABSORBED_BYTES as usize / 10), 10);
    }
}

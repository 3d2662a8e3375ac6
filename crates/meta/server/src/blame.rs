//! Tells a slow disk or link from a busy server. No I/O, and no clock.
//!
//! Work also waits for a sound disk that has been given much to write, and seems to wait for a sound
//! disk or link while the threads that would notice are behind. Standing such a server down only moves
//! the load, and costs two handovers. So a resource is blamed only for the part of a wait that passed
//! while the server was not busy.

use std::time::Duration;

use shoal_proto::timeouts::SLOW_WAIT;

/// A wait that grows by more between two samples was measured by a thread that had been away.
const LONGEST_STEP: Duration = Duration::from_millis(300);
/// A burst of writes excuses the disk for no longer than this.
const LONGEST_BACKLOG: Duration = SLOW_WAIT.saturating_mul(3);

/// The part of one resource's wait that is its own fault.
#[derive(Default)]
pub struct Blame {
    wait: Duration,
    blamed: Duration,
}

impl Blame {
    /// Takes the next sample of the wait, and whether the server was busy since the last.
    pub fn note(&mut self, wait: Duration, is_busy: bool) -> Duration {
        let before = std::mem::replace(&mut self.wait, wait);
        let most = if is_busy { Duration::ZERO } else { LONGEST_STEP };
        let (rise, fall) = (wait.saturating_sub(before), before.saturating_sub(wait));
        self.blamed = (self.blamed + rise.min(most)).saturating_sub(fall);
        self.blamed
    }
}

/// How long the slowest disk that counts as sound would still need for what has been written: a leaky bucket.
pub struct WriteBacklog {
    bytes_a_second: f64,
    written: u64,
    left: Duration,
}

impl WriteBacklog {
    pub fn new(bytes_a_second: f64, written: u64) -> Self {
        Self { bytes_a_second, written, left: Duration::ZERO }
    }

    /// Takes the count of all bytes `written`, a `period` after the last. Returns whether such a disk
    /// would have been busy throughout.
    pub fn note(&mut self, period: Duration, written: u64) -> bool {
        let bytes = written.saturating_sub(std::mem::replace(&mut self.written, written));
        let work = self.left + Duration::from_secs_f64(bytes as f64 / self.bytes_a_second);
        self.left = work.saturating_sub(period).min(LONGEST_BACKLOG);
        work >= period
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blamed(samples: impl IntoIterator<Item = (u64, bool)>) -> u128 {
        let mut blame = Blame::default();
        let note = |(wait, is_busy)| blame.note(Duration::from_millis(wait), is_busy);
        samples.into_iter().map(note).max().unwrap().as_millis()
    }

    #[test]
    fn a_wait_counts_only_while_the_server_is_not_busy() {
        let growing = |busy_until| (1..=20).map(move |step| (100 * step, step <= busy_until));
        assert_eq!([0, 15, 20].map(|busy_until| blamed(growing(busy_until))), [2000, 500, 0]);
    }

    #[test]
    fn a_wait_that_stays_long_after_the_server_was_busy_counts() {
        let millis = blamed((1..200).map(|step| (100 * step.min(20), step <= 20)));
        shoal_testkit::known_bug::always("slow-server-never-blamed", || {
            (millis > SLOW_WAIT.as_millis()).then_some(()).ok_or(format!("{millis} ms count"))
        });
    }

    #[test]
    fn long_turns_of_a_shards_thread_do_not_add_up_to_a_slow_disk() {
        let turns = [1500, 1500, 1200, 1900, 1300, 1700].into_iter().cycle().take(100);
        assert_eq!(blamed(turns.map(|wait| (wait, false))), 300);
    }

    #[test]
    fn a_disk_is_busy_while_it_is_given_more_than_a_sound_one_takes() {
        let busy_seconds = |bursts: [u64; 6]| {
            let (mut backlog, mut written) = (WriteBacklog::new(16.0, 0), 0);
            let is_busy = |bytes: &u64| {
                written += bytes;
                backlog.note(Duration::from_secs(1), written)
            };
            bursts.into_iter().filter(is_busy).count()
        };
        assert_eq!(busy_seconds([5; 6]), 0);
        assert_eq!(busy_seconds([100; 6]), 6);
        assert_eq!(busy_seconds([32, 0, 0, 0, 0, 0]), 2);
        assert_eq!(busy_seconds([9000, 0, 0, 0, 0, 0]), 4);
    }
}

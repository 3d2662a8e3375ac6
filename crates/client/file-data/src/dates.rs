//! The clock by which a client dates its writes. Nothing here waits or sends.
//!
//! It starts as the node's wall clock, and is set whenever a shard's answer shows it to be wrong. So where all clocks
//! agree all clients have one time, and elsewhere a client is off by no more than a message's way.
//! It runs by the monotonic clock, so it misses a step of the wall clocks. After one it counts as unchecked.
//! It also drifts, so a date that it gives long after a check is checked before its commit.
//!
//! Invariant: a date is later than every date and every shard's time that the client has had, as long as the shards'
//! clocks are within [`MOST_SKEW`] of each other.

use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_proto::timeouts::{MOST_SKEW, scale};
use shoal_proto::{Time, Timestamp};

/// For so long after a check, the drift that the timeouts allow for stays within [`MOST_SKEW`].
const CHECK_LIFETIME: Duration = scale(MOST_SKEW, 20, 1);

/// When a write was made.
#[derive(Clone, Copy, Default)]
pub struct WriteTime {
    pub time: Time,
    /// By the shards' clocks.
    pub date: Timestamp,
    /// If not, its shard is to go by the write's age.
    pub is_checked: bool,
}

/// The wall time at which a node's monotonic clock read zero. Only a step of its wall clock moves that.
#[derive(Clone)]
pub struct Boot(RangeInclusive<Timestamp>);

impl Boot {
    /// For a reading of the `wall` clock at some time `during` these.
    pub fn new(wall: Timestamp, during: RangeInclusive<Time>) -> Self {
        Self(wall - during.end().0..=wall - during.start().0)
    }

    fn fits(&self, other: &Self) -> bool {
        self.0.start() <= other.0.end() && other.0.start() <= self.0.end()
    }
}

pub struct Dates {
    /// What it read at some time.
    set: (Time, Timestamp),
    latest: Timestamp,
    /// As of the last check.
    boot: Option<Boot>,
    /// When its request was sent.
    checked_at: Time,
}

impl Dates {
    pub fn new(wall: Timestamp, now: Time) -> Self {
        Self { set: (now, wall), latest: Timestamp::default(), boot: None, checked_at: now }
    }

    /// A shard's clock read `told` at some time `during` a request, which has ended just now.
    pub fn hear(&mut self, told: Timestamp, during: RangeInclusive<Time>, boot: Boot) {
        let (sent, now) = during.into_inner();
        (self.boot, self.checked_at) = (Some(boot), sent.max(self.checked_at));
        let read = self.read(now);
        if !(read - (now - sent)..=read).contains(&told) {
            self.set = (now, told);
        }
        self.advance(told);
    }

    /// Whether the wall clock has made no step since the last check. The shards' clocks may have made the same.
    pub fn is_checked(&self, boot: &Boot) -> bool {
        self.boot.as_ref().is_some_and(|it| it.fits(boot))
    }

    /// Whether the clock may have drifted far between its last check and this write.
    pub fn is_check_due(&self, write: WriteTime) -> bool {
        write.is_checked && self.checked_at + CHECK_LIFETIME < write.time
    }

    /// The date of a write, unless a later check has shown the clock to have been wrong.
    pub fn confirm(&self, WriteTime { time, date, is_checked }: WriteTime) -> Option<Timestamp> {
        let read = self.read(time);
        (is_checked && (read - MOST_SKEW..=read + MOST_SKEW).contains(&date)).then_some(date)
    }

    /// For a write that is made `now`.
    pub fn next(&mut self, now: Time) -> Timestamp {
        self.advance(self.read(now))
    }

    fn read(&self, now: Time) -> Timestamp {
        self.set.1 - self.set.0.0 + now.0
    }

    fn advance(&mut self, to: Timestamp) -> Timestamp {
        let stays = (to..to + MOST_SKEW).contains(&self.latest);
        self.latest = if stays { self.latest + Duration::from_nanos(1) } else { to };
        self.latest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    fn wall(millis: u64) -> Timestamp {
        Timestamp::default() + at(millis).0
    }

    #[test]
    fn a_clock_that_agrees_with_the_shards_stays_and_another_is_set() {
        for (start, date) in [(5000, 5030), (4000, 5025), (9000, 5025)] {
            let mut dates = Dates::new(wall(start), at(0));
            dates.hear(wall(5015), at(10)..=at(20), Boot::new(wall(start), at(0)..=at(0)));
            assert_eq!(dates.next(at(30)), wall(date));
        }
    }

    #[test]
    fn dates_go_back_only_for_a_shard_whose_clock_is_far_behind() {
        for (told, is_in_order) in [(4800, true), (1000, false)] {
            let mut dates = Dates::new(wall(5000), at(0));
            let first = dates.next(at(0));
            dates.hear(wall(told), at(0)..=at(0), Boot::new(wall(5000), at(0)..=at(0)));
            let second = dates.next(at(0));
            assert_eq!(first < second, is_in_order);
            assert!(second < dates.next(at(0)));
        }
    }
}

//! The clock by which a shard's deletions age.
//!
//! Invariant: it never counts more time than has passed. A wall clock that is ahead, or that is set right after it
//! was behind, would end the time of kept files at once. So a leader adds only what its monotonic clock has
//! counted to the last reading in the log, and the time without a leader counts for nothing.
//!
//! Deletions of level 4 are dated by wall clocks, and nothing tells whether those were right. So no deletion expires before
//! a whole retention time has been [counted](Turn::counted_time).

use std::ops::Range;
use std::time::Duration;

use shoal_namespace::Record;
use shoal_proto::{Time, Timestamp};

use crate::leader::Turn;
use crate::log::Clocks;

/// An idle shard logs a reading this often, so a failover lengthens the time of its kept files by about that much.
const LOGGING_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct RetentionClock {
    reading: Timestamp,
    read_at: Time,
}

impl RetentionClock {
    pub fn new(reading: Timestamp, now: Time) -> Self {
        Self { reading, read_at: now }
    }

    fn read(self, now: Time) -> Timestamp {
        self.reading + (now - self.read_at)
    }
}

impl Turn<'_, '_> {
    pub fn clocks(&self) -> Clocks {
        Clocks { wall: self.cx.wall, retention: self.read_retention_clock() }
    }

    fn read_retention_clock(&self) -> Option<Timestamp> {
        self.leader.trash.clock.map(|it| it.read(self.cx.now))
    }

    /// The present, as deletions are dated.
    pub(super) fn retention_time(&self) -> Timestamp {
        self.read_retention_clock().unwrap_or(self.cx.wall)
    }

    /// For how long the clock that dates deletions has run.
    pub(super) fn counted_time(&self) -> Range<Timestamp> {
        let (clock, began) = (self.leader.trash.clock, self.namespace.retention_began());
        clock.map_or_else(Range::default, |it| began.unwrap_or(it.reading)..it.read(self.cx.now))
    }

    /// The retention clock starts after all dates of level 4, so that deletions stay in their order.
    pub(super) fn wind_clock(&mut self) {
        if self.leader.trash.clock.is_none()
            && !self.namespace.ledger().longest_retention().is_zero()
        {
            let reading = self.view().after_all_deletions(self.cx.wall);
            self.leader.trash.clock = Some(RetentionClock::new(reading, self.cx.now));
        }
    }

    /// Any entry carries a reading, so one that does nothing else will do.
    pub(super) fn save_retention_clock(&mut self) {
        let logged = self.namespace.retention_clock();
        let is_due = |now| logged.is_none_or(|it| it + LOGGING_PERIOD <= now);
        if self.read_retention_clock().is_some_and(is_due) && self.has_deletions() {
            self.log_for_trash(Record::ExpireDeletions(Vec::new()));
        }
    }
}

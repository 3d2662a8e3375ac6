//! In a surge a follower syncs its entries, and applies all but the newest of them afterwards.
//!
//! Nobody waits for a follower to apply, and two of a server's three replicas follow. So this leaves
//! the CPU to its leaders. To Raft it is only a slow follower, so nothing here is needed for safety.
//!
//! Invariant: what waits is a sliding window at the log's end, bounded in work and so in memory. A
//! longer surge pushes entries out of the window as fast as they come, and none falls due by the clock.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_proto::Time;

use super::{Consensus, timing};
use crate::disk::Entry;

/// About how long it takes to apply one change, and one byte.
const CHANGE_TIME: Duration = Duration::from_micros(8);
const BYTE_TIME: Duration = Duration::from_nanos(2);
/// The most memory that the window's entries can take.
pub const WINDOW_BYTES: usize = (timing::BACKLOG.as_nanos() / BYTE_TIME.as_nanos()) as usize;

/// See [`shoal_state_machine::Machine::changes_in`].
pub type ChangeCounter = fn(&[u8]) -> usize;

pub struct Yielding {
    pub changes_in: ChangeCounter,
    pub is_on: bool,
    /// When a leader was last heard.
    pub led_at: Time,
    /// The log's last entries, each with the time that applying it takes.
    window: VecDeque<(u64, Duration)>,
    /// The sum over `window`, which is at most [`timing::BACKLOG`].
    window_time: Duration,
}

impl Yielding {
    pub fn new(changes_in: ChangeCounter) -> Self {
        let (is_on, led_at, window, window_time) = Default::default();
        Self { changes_in, is_on, led_at, window, window_time }
    }

    /// Notes an entry, which replaces any from its index on.
    pub fn note(&mut self, entry: &Entry) {
        while let Some((_, time)) = self.window.pop_back_if(|(index, _)| *index >= entry.index) {
            self.window_time -= time;
        }
        let changes = (self.changes_in)(&entry.data);
        let time = CHANGE_TIME * (1 + changes as u32) + BYTE_TIME * entry.data.len() as u32;
        self.window.push_back((entry.index, time));
        self.window_time += time;
        while let Some((_, time)) = self.window.pop_front_if(|_| self.window_time > timing::BACKLOG)
        {
            self.window_time -= time;
        }
    }

    /// The last entry that a follower applies even in a surge.
    pub fn last_due(&self) -> u64 {
        self.window.front().map_or(u64::MAX, |(index, _)| index - 1)
    }

    /// The last entry that this replica should apply now.
    pub fn limit(&self) -> u64 {
        if self.is_on { self.last_due() } else { u64::MAX }
    }
}

impl Consensus {
    pub(super) fn tick_yielding(&mut self, now: Time) {
        let is_needed = self.leadership.is_some()
            || self.wishes_to_lead()
            || !self.is_whole()
            || !self.questions.is_empty();
        self.yielding.is_on = !is_needed
            && now < self.yielding.led_at + timing::UNEASE
            && !self.raft.store().has_reshaping_after(self.applied.position.index)
            && self.disk.is_in_surge();
    }

    /// How far it has applied, or would have if it were not yielding. That is no lag to report.
    pub(super) fn reach(&self) -> u64 {
        let (log, applied) = (&self.raft.raft_log, self.applied.position.index);
        let waiting_from = self.yielding.limit().max(applied);
        applied + log.committed.min(log.persisted).saturating_sub(waiting_from)
    }
}

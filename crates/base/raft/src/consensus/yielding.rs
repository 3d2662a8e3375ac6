//! In a surge a follower syncs its entries, and applies them afterwards.
//!
//! Nobody waits for a follower to apply, and two of a server's three replicas follow. So this leaves
//! the CPU to its leaders. To Raft it is only a slow follower, so nothing here is needed for safety.

use shoal_proto::Time;

use super::{Consensus, timing};

#[derive(Default)]
pub struct Yielding {
    pub is_on: bool,
    /// When a leader was last heard.
    pub led_at: Time,
    /// It is kept until all that was put off has been applied. Otherwise surges with short breaks
    /// could pile up more than there is time for between a leader's death and the election.
    surge_since: Option<Time>,
    put_off_through: u64,
}

impl Consensus {
    pub(super) fn tick_yielding(&mut self, now: Time) {
        let is_needed = self.leadership.is_some() || !self.is_whole() || !self.questions.is_empty();
        let (is_in_surge, applied) = (self.disk.is_in_surge(), self.applied.position.index);
        let Yielding { is_on, led_at, surge_since, put_off_through } = &mut self.yielding;
        *surge_since =
            surge_since.or(Some(now)).filter(|_| is_in_surge || applied < *put_off_through);
        *is_on = is_in_surge
            && surge_since.is_some_and(|since| now < since + timing::YIELD)
            && now < *led_at + timing::UNEASE
            && !is_needed
            && self.raft.store().can_wait(applied);
        if *is_on {
            *put_off_through = self.raft.raft_log.committed;
        }
    }

    /// How far it has applied, or would have if it were not yielding. That is no lag to report.
    pub(super) fn reach(&self) -> u64 {
        let log = &self.raft.raft_log;
        let held = if self.yielding.is_on { log.committed.min(log.persisted) } else { 0 };
        held.max(self.applied.position.index)
    }
}

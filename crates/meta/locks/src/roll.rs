//! Whether a writer's silence is its own, or may be that of the server it sends through.
//!
//! A writer whose relay dies without a sound needs longer than a lease to find another. Giving it up
//! would hide its bytes from readers, and waiting as long for every silent writer would let a stuck
//! one hold them up. So the roll of the relays is called, and only if one is missing is there a wait.
//! The silence may also be the shard's own: while it serves nobody, no lease can be renewed.

use std::ops::Range;
use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::time::RECOVERY;

const CALL_PERIOD: Duration = Duration::from_millis(100);
/// A shard that has not served for this long may have cost a writer its lease.
const ABSENT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Roll {
    /// The time of the latest call that every relay has answered.
    complete: Time,
    next_call: Time,
    is_wanted: bool,
    served: Option<Time>,
    last_absence: Range<Time>,
}

impl Roll {
    /// Whether a writer may yet come that is due at the start of `span`, and by a detour at its end.
    pub fn excuses(&self, now: Time, span: &Range<Time>) -> bool {
        let absence = self.absence(now);
        let was_kept_waiting = absence.start < span.start && now < absence.end;
        now < span.start || (now < span.end && self.complete < span.start) || was_kept_waiting
    }

    pub fn note_serving(&mut self, now: Time) {
        (self.last_absence, self.served) = (self.absence(now), Some(now));
    }

    /// From when the shard last stopped serving, until writers will have been heard again.
    fn absence(&self, now: Time) -> Range<Time> {
        match self.served {
            Some(served) if now - served > ABSENT => served..now + RECOVERY,
            _ => self.last_absence.clone(),
        }
    }

    /// Somebody waits for a writer that is overdue.
    pub fn want(&mut self) {
        self.is_wanted = true;
    }

    pub fn note_complete(&mut self, called: Time) {
        self.complete = self.complete.max(called);
    }

    /// Whether to call it now.
    pub fn poll(&mut self, now: Time) -> bool {
        let is_due = std::mem::take(&mut self.is_wanted) && self.next_call <= now;
        if is_due {
            self.next_call = now + CALL_PERIOD;
        }
        is_due
    }
}

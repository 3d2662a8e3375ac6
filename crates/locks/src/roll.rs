//! Whether a writer's silence is its own, or may be that of the server it sends through.
//!
//! A writer whose relay dies without a sound needs longer than a lease to find another. Giving it up
//! would hide its bytes from readers, and waiting as long for every silent writer would let a stuck
//! one hold them up. So the roll of the relays is called, and only if one is missing is there a wait.

use std::ops::Range;
use std::time::Duration;

use shoal_proto::Time;

const CALL_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Roll {
    /// The time of the latest call that every relay has answered.
    complete: Time,
    next_call: Time,
    is_wanted: bool,
}

impl Roll {
    /// Whether a writer may yet come that is due at the start of `span`, and by a detour at its end.
    pub fn excuses(&self, now: Time, span: &Range<Time>) -> bool {
        now < span.start || (now < span.end && self.complete < span.start)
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

//! For how long a session can be sure that it has not been evicted.

use shoal_proto::Time;
use shoal_proto::timeouts::SESSION_LEASE;

/// It runs from the sending of the last heartbeat that a relay or the managers vouched for.
pub struct SessionLease {
    vouched: Time,
    /// When the last was sent that was answered at all. A relay answers none of a session that it knows to have ended.
    answered: Time,
}

impl SessionLease {
    pub fn new(now: Time) -> Self {
        Self { vouched: now, answered: now }
    }

    /// `sent` is of the very heartbeat that was answered. An answer can wait out a pause, and by then
    /// a later heartbeat may be on its way.
    pub fn hear(&mut self, sent: Time, is_vouched_for: bool) {
        self.answered = self.answered.max(sent);
        if is_vouched_for {
            self.vouched = self.vouched.max(sent);
        }
    }

    pub fn is_in_touch(&self, now: Time) -> bool {
        now < self.answered + SESSION_LEASE
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.vouched + SESSION_LEASE
    }
}

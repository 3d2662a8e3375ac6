//! For how long a session can be sure that it has not been evicted.

use shoal_proto::Time;
use shoal_proto::timeouts::SESSION_LEASE;

/// It runs from the sending of the last heartbeat that a relay or the managers vouched for.
pub struct SessionLease {
    sent: Time,
    vouched: Time,
}

impl SessionLease {
    pub fn new(now: Time) -> Self {
        Self { sent: now, vouched: now }
    }

    pub fn note_heartbeat(&mut self, now: Time) {
        self.sent = now;
    }

    pub fn renew(&mut self) {
        self.vouched = self.sent;
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.vouched + SESSION_LEASE
    }
}

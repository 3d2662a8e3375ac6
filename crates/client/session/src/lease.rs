//! For how long a session can be sure that it has not been evicted.

use shoal_proto::Time;
use shoal_proto::timeouts::SESSION_LEASE;

/// It runs from the sending of the last heartbeat that a relay or the managers vouched for.
pub struct SessionLease {
    vouched: Time,
}

impl SessionLease {
    pub fn new(now: Time) -> Self {
        Self { vouched: now }
    }

    /// `sent` is of the very heartbeat that was answered. An answer can wait out a pause, and by then
    /// a later heartbeat may be on its way.
    pub fn renew(&mut self, sent: Time) {
        self.vouched = self.vouched.max(sent);
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.vouched + SESSION_LEASE
    }
}

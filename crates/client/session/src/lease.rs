//! For how long a session can be sure that it has not been evicted.

use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::time::{EVICTION_TIMEOUT, HEARTBEAT_PERIOD};

/// A relay may vouch for a heartbeat and then fail to pass it on, so the managers may count from the
/// one before. Another period is left for clocks, and for changes on their way.
const TERM: Duration = EVICTION_TIMEOUT.saturating_sub(HEARTBEAT_PERIOD.saturating_mul(2));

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
        now < self.vouched + TERM
    }
}

//! For how long a session can be sure that it has not been evicted.

use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::timeouts::{HANDSHAKE_TIMEOUT, SESSION_LEASE};

/// It runs from the sending of the last heartbeat that a relay or the managers vouched for.
pub struct SessionLease {
    vouched: Time,
    /// When the last was sent that was answered at all. A relay answers none of a session that it knows to have ended.
    answered: Time,
    /// When the process was last seen to run, and when it last woke from standing still for a whole lease.
    ran: Time,
    woke: Time,
}

impl SessionLease {
    pub fn new(now: Time) -> Self {
        Self { vouched: now, answered: now, ran: now, woke: now }
    }

    /// `sent` is of the very heartbeat that was answered. An answer can wait out a pause, and by then
    /// a later heartbeat may be on its way.
    pub fn hear(&mut self, sent: Time, is_vouched_for: bool) {
        self.answered = self.answered.max(sent);
        if is_vouched_for {
            self.vouched = self.vouched.max(sent);
        }
    }

    /// To be called for each heartbeat.
    pub fn note_life(&mut self, now: Time) {
        if self.ran + SESSION_LEASE <= now {
            self.woke = now;
        }
        self.ran = now;
    }

    /// How much longer to wait for the first answer after waking. All calls share one such wait.
    pub fn doubt(&mut self, now: Time) -> Option<Duration> {
        self.note_life(now);
        let end = self.woke + HANDSHAKE_TIMEOUT;
        (self.answered < self.woke && now < end).then(|| end - now)
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.vouched + SESSION_LEASE
    }
}

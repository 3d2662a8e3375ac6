//! Has a file's commit share a packet with the next file's create, as Nagle's algorithm would.
//!
//! When a plain mount's create is answered, one rank goes on to write and close, and the kernel lets the next
//! rank create. Their two requests come some microseconds apart, in either order.

use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::flow::Class;

use crate::calls::Call;

/// A create that takes so long shows servers that are short of packets, and hides a millisecond's wait.
const SLOW_ANSWER: Duration = Duration::from_millis(10);
/// A request that comes later than this after an answer was not waiting for it.
const PROMPT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Pairing {
    /// Until then the next request is the first of a pair.
    expected_until: Time,
}

impl Pairing {
    pub fn note_lone_create(&mut self, now: Time, sent: Time) {
        if now - sent >= SLOW_ANSWER {
            self.expected_until = now + PROMPT;
        }
    }

    /// Whether `call`, which is being sent, should wait a moment for another.
    pub fn awaits_partner(&mut self, now: Time, call: &Call) -> bool {
        now < std::mem::take(&mut self.expected_until)
            && (call.is_create || call.flow.class == Class::Bulk)
    }
}

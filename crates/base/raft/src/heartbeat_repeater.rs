//! Repeats the heartbeats of a replica whose thread is late.
//!
//! A thread with much to do gets only its share of a crowded machine, so one turn can outlast an
//! election's timeout. Its last heartbeats or echo are then sent again, by a thread that has little to
//! do and so is soon run. The network may repeat any message, so this is safe. It renews no lease, and
//! only tells the others that the process lives.

use std::time::Duration;

use shoal_proto::{NodeId, Time};

use crate::Message;
use crate::consensus::timing::{HEARTBEAT, LATE, STUCK};
use crate::message::Body;

#[derive(Default)]
pub struct HeartbeatRepeater {
    /// The heartbeats and echoes of the last turn that had any.
    messages: Vec<(NodeId, Message)>,
    sent_at: Time,
}

impl HeartbeatRepeater {
    /// How often [`Self::repeat`] is due.
    pub const PERIOD: Duration = HEARTBEAT;

    pub fn is_repeatable(message: &Message) -> bool {
        matches!(message.body, Body::Heartbeat(_) | Body::Echo(_))
    }

    /// Records the [repeatable](Self::is_repeatable) messages of a turn that ends now, and whose successor is `due`.
    pub fn record(&mut self, now: Time, due: Time, messages: Vec<(NodeId, Message)>) {
        if !messages.is_empty() {
            (self.messages, self.sent_at) = (messages, now);
        } else if due > self.sent_at + HEARTBEAT {
            // A leader would be due in time for new ones.
            self.messages.retain(|(_, message)| !matches!(message.body, Body::Heartbeat(_)));
        }
    }

    /// An echo is owed only while messages are waiting.
    pub fn repeat(&self, now: Time, has_unread: bool) -> Vec<(NodeId, Message)> {
        let is_late = (LATE..STUCK).contains(&(now - self.sent_at));
        let is_owed = |message: &Message| has_unread || matches!(message.body, Body::Heartbeat(_));
        self.messages.iter().filter(|(_, message)| is_late && is_owed(message)).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GroupId;
    use crate::message::{Heartbeat, Incarnation};

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    fn of_a_leader() -> HeartbeatRepeater {
        let heartbeat = Heartbeat {
            term: 2,
            committed: 1,
            leader_has: 1,
            quorum_has: 1,
            everyone_has: 1,
            sent: Duration::ZERO,
            span: None,
        };
        let (sender, body) = (Incarnation(1), Body::Heartbeat(heartbeat));
        let message = Message { group: GroupId(0), sender, receiver: None, body };
        let mut repeater = HeartbeatRepeater::default();
        repeater.record(at(0), at(10), vec![(NodeId(1), message)]);
        repeater
    }

    #[test]
    fn a_leader_is_repeated_while_it_is_late_and_not_once_it_is_stuck() {
        let repeats =
            [100, 200, 9999, 10_000].map(|now| of_a_leader().repeat(at(now), false).len());
        assert_eq!(repeats, [0, 1, 1, 0]);
    }

    #[test]
    fn a_leader_that_has_stepped_down_is_not_repeated() {
        let mut repeater = of_a_leader();
        repeater.record(at(10), at(1000), Vec::new());
        assert!(repeater.repeat(at(500), true).is_empty());
    }
}

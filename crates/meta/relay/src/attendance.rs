//! Which relays are at work, for a shard that must know whose silence it is hearing.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::time::RECOVERY;
use shoal_proto::{NodeId, Time};

use crate::router::TICK;

/// A relay that is unheard for so long has no sessions left.
const DESERTED: Duration = Duration::from_secs(5);
/// A tick this late tells of a stop that may have cost a session its lease.
const LATE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Attendance {
    /// This one is among them.
    relays: BTreeMap<NodeId, Attendee>,
    complete: Time,
    ticked: Time,
    recovered: Time,
}

#[derive(Default)]
struct Attendee {
    awaited_until: Time,
    /// The time of the latest call that it has answered.
    answered: Time,
}

impl Attendance {
    /// Only these are called. One that was struck from the map may run on, and would be awaited for good.
    pub fn set_map(&mut self, map: &ClusterMap) {
        let relays = map.nodes.iter().filter(|(_, node)| node.role == Role::Meta);
        self.relays =
            relays.map(|(id, _)| (*id, self.relays.remove(id).unwrap_or_default())).collect();
    }

    pub fn hear(&mut self, now: Time, relay: NodeId) {
        self.relays.entry(relay).and_modify(|it| it.awaited_until = now + DESERTED);
    }

    /// `relay` has hung up, and so its sessions know that it is gone.
    pub fn dismiss(&mut self, now: Time, relay: NodeId) {
        self.relays.entry(relay).and_modify(|it| {
            it.awaited_until = it.awaited_until.min(now + RECOVERY);
        });
    }

    /// Returns the time of the latest call that all have answered, if that is news.
    pub fn note_answer(&mut self, now: Time, relay: NodeId, called: Time) -> Option<Time> {
        let attendee = self.relays.get_mut(&relay)?;
        attendee.answered = attendee.answered.max(called.min(now));
        let awaited = self.relays.values().filter(|it| now < it.awaited_until);
        let complete = awaited.map(|it| it.answered).min()?;
        (complete > self.complete).then(|| {
            self.complete = complete;
            complete
        })
    }

    pub fn tick(&mut self, now: Time) {
        if self.has_stopped(now) {
            self.recovered = now + RECOVERY;
        }
        self.ticked = now;
    }

    /// Not just after a stop: the answer could overtake what our sessions sent meanwhile.
    pub fn may_answer(&self, now: Time) -> bool {
        !self.has_stopped(now) && now >= self.recovered
    }

    fn has_stopped(&self, now: Time) -> bool {
        now - self.ticked > TICK + LATE
    }
}

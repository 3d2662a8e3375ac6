//! Whether this relay's sessions are safe from eviction, or had better go elsewhere.
//!
//! They are safe while the managers answer it. They are also safe while the managers answer fewer
//! than half of all relays, for then they count nobody's silence. So when the managers are away or
//! swamped no session stirs, and least of all turns to them.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::timeouts::DOWN_AFTER;
use shoal_proto::{NodeId, Time};

/// How long a sign of safety holds. It leaves the relays time to learn of each other's trouble.
const SAFE_FOR: Duration = Duration::from_secs(4);
/// A relay repeats its complaint sooner than this, for as long as it is true.
const COMPLAINT_LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ManagerContact {
    answered: Option<Time>,
    safe_until: Time,
    /// The relays that the managers expect to hear, and until when each is known to be unheard.
    unheard_until: BTreeMap<NodeId, Time>,
}

impl ManagerContact {
    pub fn set_map(&mut self, map: &ClusterMap) {
        let expected = map.nodes.iter().filter(|(_, node)| node.role == Role::Meta && !node.gone);
        self.unheard_until = expected.map(|(&relay, _)| (relay, Time::default())).collect();
    }

    pub fn hear_managers(&mut self, now: Time) {
        (self.answered, self.safe_until) = (Some(now), now + SAFE_FOR);
    }

    /// `relay`, which may be this one, [has lost touch](Self::is_lost).
    pub fn hear_complaint(&mut self, now: Time, relay: NodeId) {
        self.unheard_until.entry(relay).and_modify(|until| *until = now + COMPLAINT_LIFE);
        let unheard = self.unheard_until.values().filter(|until| now < **until).count();
        if 2 * unheard > self.unheard_until.len() {
            self.safe_until = now + SAFE_FOR;
        }
    }

    /// Whether the managers, if there are any, have ceased to count this relay as heard.
    pub fn is_lost(&self, now: Time) -> bool {
        self.answered.is_none_or(|answered| now - answered >= DOWN_AFTER)
    }

    pub fn is_safe(&self, now: Time) -> bool {
        now < self.safe_until
    }
}

//! Which server a session sends through.
//!
//! Any metadata server relays for any shard, so every choice here is right, and some are faster.
//! "Directly" only means through the server that leads.

use std::time::Duration;

use shoal_config::RoutePolicy;
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::{HashMap, NodeId, SessionId, ShardId, Time};

/// So many round trips to one server, one after another, within [`STEADY_WITHIN`] are worth a
/// connection. A burst, however large, is one or two.
const STEADY_ROUNDS: u32 = 16;
const STEADY_WITHIN: Duration = Duration::from_secs(2);

pub struct Routes {
    policy: RoutePolicy,
    /// Who last answered for each shard.
    leaders: HashMap<ShardId, NodeId>,
    streaks: HashMap<NodeId, Streak>,
}

#[derive(Default)]
struct Streak {
    began: Time,
    last_round_ended: Time,
    rounds: u32,
}

impl Routes {
    pub fn new(policy: RoutePolicy) -> Self {
        Self { policy, leaders: HashMap::default(), streaks: HashMap::default() }
    }

    pub fn is_always_direct(&self) -> bool {
        self.policy == RoutePolicy::Direct
    }

    /// The server to send to instead of the relay, if there is a connection to it.
    pub fn shortcut(&self, shard: ShardId, map: &ClusterMap) -> Option<NodeId> {
        let intended = || map.shards.get(usize::from(shard.0))?.first().copied();
        match self.policy {
            RoutePolicy::Relay => None,
            RoutePolicy::Auto | RoutePolicy::Direct => {
                self.leaders.get(&shard).copied().or_else(intended)
            }
        }
    }

    /// Notes an answer. Returns whether `leader` now deserves a connection of its own.
    pub fn answered(&mut self, now: Time, shard: ShardId, leader: NodeId, sent: Time) -> bool {
        if self.policy == RoutePolicy::Relay {
            return false;
        }
        self.leaders.insert(shard, leader);
        let streak = self.streaks.entry(leader).or_default();
        if now - streak.began > STEADY_WITHIN {
            (streak.began, streak.rounds) = (now, 0);
        }
        if sent < streak.last_round_ended {
            return false;
        }
        (streak.last_round_ended, streak.rounds) = (now, streak.rounds + 1);
        streak.rounds == if self.policy == RoutePolicy::Direct { 1 } else { STEADY_ROUNDS }
    }
}

/// The metadata servers that are not on their way out, and whether each is up.
pub fn relays(map: &ClusterMap) -> impl Iterator<Item = (NodeId, bool)> {
    let metas = map.nodes.iter().filter(|(_, node)| node.role == Role::Meta && node.stays());
    metas.map(|(id, node)| (*id, node.up))
}

/// The relay that gives every server the same share of sessions, if it is up.
pub fn rightful_relay(session: SessionId, map: &ClusterMap) -> Option<NodeId> {
    let turn = session.0.checked_rem(relays(map).count() as u64)?;
    relays(map).nth(turn as usize).and_then(|(id, is_up)| is_up.then_some(id))
}

/// Any relay but `lost`, by chance, so that its sessions scatter. With no other, `lost` again.
pub fn other_relay(map: &ClusterMap, lost: Option<NodeId>, chance: u64) -> Option<NodeId> {
    let metas = map.nodes.iter().filter(|(id, node)| node.role == Role::Meta && Some(**id) != lost);
    let (likely, unlikely): (Vec<_>, Vec<_>) = metas.partition(|(_, node)| node.up && node.stays());
    let candidates = if likely.is_empty() { unlikely } else { likely };
    let turn = chance.checked_rem(candidates.len() as u64);
    turn.map(|turn| *candidates[turn as usize].0).or(lost)
}

//! Which server a session sends through.
//!
//! Any metadata server relays for any shard, so every choice here is right, and some are faster.
//! "Directly" only means through the server that leads.

use std::time::Duration;

use shoal_config::RoutePolicy;
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::{HashMap, NodeId, SessionId, ShardId, Time};

use crate::calls::Call;

/// A handshake costs about as much as relaying so many round trips. So a leader earns a
/// connection once it has answered that many, one after another and none more than [`STEADY_GAP`]
/// after the last. A checkpoint is spread over all leaders, and even a mount's earns none.
const STEADY_ROUNDS: u32 = 16;
const STEADY_GAP: Duration = Duration::from_secs(1);
/// Calls beyond so many, with neither an answer nor this gap between them, are a burst. They share
/// one packet to the relay, where directly each would have its own.
const LONE_CALLS: u32 = 4;
const BURST_GAP: Duration = Duration::from_millis(1);
/// With so many calls under way, and an answer this slow, the servers are saturated. The relay then
/// gathers the replies, and so the next calls, into a few packets. A hop is nothing beside that.
const BACKLOG: (usize, Duration) = (8, Duration::from_millis(20));
/// But it can gather only calls that follow answers or each other within [`BURST_GAP`]. Lookups that come at their own
/// pace would have twice the packets, just when the servers have none to spare. A count goes up for each call of the
/// first kind and down for each of the second, up to this.
const MOST_CLUSTERING: u32 = 16;

pub struct Routes {
    policy: RoutePolicy,
    /// Who last answered for each shard. The leader that the map intends may have died in silence.
    leaders: HashMap<ShardId, NodeId>,
    streaks: HashMap<NodeId, Streak>,
    last_call: Time,
    last_answer: Time,
    calls_in_a_row: u32,
    clustering: u32,
    has_backlog: bool,
}

/// The round trips to one leader.
#[derive(Default)]
struct Streak {
    last_round_ended: Time,
    rounds: u32,
}

impl Routes {
    pub fn new(policy: RoutePolicy) -> Self {
        let (leaders, streaks, last_call, last_answer, calls_in_a_row, has_backlog) =
            Default::default();
        let clustering = MOST_CLUSTERING;
        Self {
            policy,
            leaders,
            streaks,
            last_call,
            last_answer,
            calls_in_a_row,
            clustering,
            has_backlog,
        }
    }

    pub fn is_always_direct(&self) -> bool {
        self.policy == RoutePolicy::Direct
    }

    /// Notes a call. Returns whether it is better off in the relay's packet.
    pub fn called(&mut self, now: Time) -> bool {
        let follows_closely = now - std::mem::replace(&mut self.last_call, now) < BURST_GAP;
        self.calls_in_a_row = if follows_closely { self.calls_in_a_row + 1 } else { 1 };
        self.clustering = match follows_closely || now - self.last_answer < BURST_GAP {
            true => MOST_CLUSTERING.min(self.clustering + 1),
            false => self.clustering.saturating_sub(1),
        };
        (self.calls_in_a_row > LONE_CALLS || self.has_backlog) && !self.is_always_direct()
    }

    /// Whether the session's calls come at their own pace, and so each in a packet of its own.
    pub fn is_at_leisure(&self) -> bool {
        self.clustering <= MOST_CLUSTERING / 2
    }

    /// The server to send to instead of the relay, if there is a connection to it.
    pub fn shortcut(&self, shard: ShardId, map: &ClusterMap) -> Option<NodeId> {
        let intended = || map.shards.get(usize::from(shard.0))?.first().copied();
        self.leaders.get(&shard).copied().or_else(intended)
    }

    /// Notes an answer, to one of `open` calls. Returns whether `leader` deserves a connection of
    /// its own.
    pub fn answered(&mut self, now: Time, call: &Call, leader: NodeId, open: usize) -> bool {
        let Call { shard, first_sent, .. } = *call;
        (self.last_answer, self.calls_in_a_row) = (now, 0);
        let is_saturated = open >= BACKLOG.0 && now - first_sent >= BACKLOG.1;
        self.has_backlog = is_saturated && (call.window.is_none() || !self.is_at_leisure());
        let streak = self.streaks.entry(leader).or_default();
        let is_steady = streak.extend(now, first_sent) && !self.has_backlog;
        self.leaders.insert(shard, leader);
        self.is_always_direct() || self.policy == RoutePolicy::Auto && is_steady
    }

    /// The server may have closed it for lack of files, so the next must be earned afresh.
    pub fn shortcut_lost(&mut self, server: NodeId) {
        self.streaks.remove(&server);
    }
}

impl Streak {
    /// Returns whether it is long enough.
    fn extend(&mut self, now: Time, sent: Time) -> bool {
        if now - self.last_round_ended > STEADY_GAP {
            self.rounds = 0;
        }
        if sent >= self.last_round_ended {
            (self.last_round_ended, self.rounds) = (now, self.rounds.saturating_add(1));
        }
        self.rounds >= STEADY_ROUNDS
    }
}

/// The metadata servers that are not on their way out, and whether each is fit.
pub fn relays(map: &ClusterMap) -> impl Iterator<Item = (NodeId, bool)> {
    let metas = map.nodes.iter().filter(|(_, node)| node.role == Role::Meta && node.stays());
    metas.map(|(&id, _)| (id, map.is_fit(id)))
}

/// The relay that gives every server the same share of sessions, if it is fit.
pub fn rightful_relay(session: SessionId, map: &ClusterMap) -> Option<NodeId> {
    let turn = session.0.checked_rem(relays(map).count() as u64)?;
    relays(map).nth(turn as usize).and_then(|(id, is_fit)| is_fit.then_some(id))
}

/// Any relay but `lost`, by chance, so that its sessions scatter. With no other, `lost` again.
pub fn other_relay(map: &ClusterMap, lost: Option<NodeId>, chance: u64) -> Option<NodeId> {
    let metas = map.nodes.iter().filter(|(id, node)| node.role == Role::Meta && Some(**id) != lost);
    let (likely, unlikely): (Vec<_>, Vec<_>) =
        metas.partition(|&(&id, node)| map.is_fit(id) && node.stays());
    let candidates = if likely.is_empty() { unlikely } else { likely };
    let turn = chance.checked_rem(candidates.len() as u64);
    turn.map(|turn| *candidates[turn as usize].0).or(lost)
}

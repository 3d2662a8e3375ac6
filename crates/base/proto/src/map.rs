//! What the managers tell everyone: who the servers are, and which sessions are over.

mod update;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

pub use self::update::{MapUpdate, Revisions, Updates};
use crate::group::Groups;
use crate::level::{Level, Levels, Switch};
use crate::{Errno, Membership, NameKey, NodeId, SessionId, ShardId};

/// The servers, and what each holds. A copy may be old: servers correct those who act on one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Rises with every change.
    pub epoch: u64,
    pub name_key: NameKey,
    pub level: Switch,
    pub nodes: BTreeMap<NodeId, Node>,
    /// The replicas of each shard, by shard id. The first should lead; one that is moving out
    /// comes last.
    pub shards: Vec<Vec<NodeId>>,
    /// For each shard that has ever changed its members, the latest that a leader has reported.
    /// It tells a server that has lost its own record of a move that the earlier ones are over.
    pub moves: BTreeMap<ShardId, Membership>,
    pub groups: Groups,
    /// Metadata servers that work badly with others. They keep their replicas, but leave leading
    /// and relaying to the rest wherever those can do it.
    pub stood_down: BTreeSet<NodeId>,
    pub revisions: Revisions,
}

/// A restore sets the map's epoch to the time in milliseconds, and other counts that must pass every lost
/// future leap by that time too. They take it from 2026 on, to spare their range. Any other epoch gives zero.
pub fn leap_millis(millis: u64) -> u64 {
    millis.saturating_sub(1_767_225_600_000)
}

impl ClusterMap {
    /// A map of no servers. A new cluster has no earlier release to go back to.
    pub fn blank(epoch: u64, name_key: NameKey) -> Self {
        let (nodes, shards, moves, groups, stood_down, revisions) = Default::default();
        let level = Switch::at(Levels::OURS.newest);
        Self { epoch, name_key, level, nodes, shards, moves, groups, stood_down, revisions }
    }

    pub fn is_up(&self, server: NodeId) -> bool {
        self.nodes.get(&server).is_some_and(|node| node.up)
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u16).map(ShardId)
    }

    /// The shards of whose replicas too few are up.
    pub fn shards_without_quorum(&self) -> Vec<ShardId> {
        let up = |members: &[NodeId]| members.iter().filter(|it| self.is_up(**it)).count();
        let lacking = self.shards.iter().zip(0..).filter(|(all, _)| 2 * up(all) <= all.len());
        lacking.map(|(_, shard)| ShardId(shard)).collect()
    }

    /// Whether it is up, and not stood down.
    pub fn is_fit(&self, server: NodeId) -> bool {
        self.is_up(server) && !self.stood_down.contains(&server)
    }

    /// Whether either end of a link was `stood_down` in an earlier map, and is no more. Such a link
    /// should be dialled anew: TCP keeps a connection to the rate that it learnt while the way was thin,
    /// for dozens of round trips, and an idle one has not begun to count them.
    pub fn has_recovered(&self, stood_down: &BTreeSet<NodeId>, link: [NodeId; 2]) -> bool {
        link.iter().any(|end| stood_down.contains(end) && !self.stood_down.contains(end))
    }

    /// Whether what `level` brings may be sent and stored.
    pub fn has_level(&self, level: Level) -> bool {
        self.level.active >= level
    }

    /// Refuses a call that needs `level`, until that level is active.
    pub fn require_level(&self, level: Level) -> Result<(), Errno> {
        self.has_level(level).then_some(()).ok_or(Errno::Unsupported)
    }

    /// The managers' addresses, and then the other `configured` ones: either may be the older.
    pub fn managers(&self, configured: &[String]) -> Vec<String> {
        let managers = self.nodes.values().filter(|node| node.role == Role::Manager);
        let mapped = Vec::from_iter(managers.map(|node| node.address.clone()));
        let others = configured.iter().filter(|address| !mapped.contains(address)).cloned();
        mapped.iter().cloned().chain(others).collect()
    }

    /// The addresses of the metadata servers that are fit or, if none is, of all: some may be back.
    pub fn proxies(&self) -> Vec<String> {
        let metas = self.nodes.iter().filter(|(_, node)| node.role == Role::Meta);
        let is_any_fit = metas.clone().any(|(&id, _)| self.is_fit(id));
        let chosen = metas.filter(|&(&id, _)| self.is_fit(id) == is_any_fit);
        chosen.map(|(_, node)| node.address.clone()).collect()
    }
}

/// A server, as the managers see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// `HOST:PORT`.
    pub address: String,
    /// Servers that may fail together have the same.
    pub domain: String,
    /// Whether the managers have heard from it lately.
    pub up: bool,
    /// Down for so long, or vouched to be lost, that what it holds is made again elsewhere.
    pub gone: bool,
    /// An operator wants it emptied.
    pub draining: bool,
    /// An operator expects it back, so it is not taken for gone however long it is down.
    pub in_maintenance: bool,
}

impl Node {
    /// A server that has just been heard from for the first time.
    pub fn up(name: String, role: Role, address: String, domain: String) -> Self {
        let (gone, draining, in_maintenance) = Default::default();
        Self { name, role, address, domain, up: true, gone, draining, in_maintenance }
    }

    /// Whether it should keep what it holds.
    pub fn stays(&self) -> bool {
        !self.gone && !self.draining
    }
}

/// The kind of a server, and the subcommand that runs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Manager,
    Meta,
    Object,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Manager => "manager",
            Self::Meta => "meta",
            Self::Object => "object",
        })
    }
}

/// The sessions that are over, for good. Ids are given out in order, so the sets stay small.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    /// Rises with every change.
    pub version: u64,
    /// Closed or evicted. A shard that has logged this refuses their requests.
    pub ended: RangeSet<u64>,
    /// Those of `ended` that every shard with a leader has logged. Only now are their file locks
    /// freed, since a lock may guard files on any shard. A shard that had no leader logs the fences
    /// before anything else when it gets one.
    pub settled: RangeSet<u64>,
    /// The version whose `ended` is now `settled`.
    pub settled_version: u64,
}

impl Fences {
    pub fn has_ended(&self, session: SessionId) -> bool {
        self.ended.contains(&session.0)
    }

    pub fn has_settled(&self, session: SessionId) -> bool {
        self.settled.contains(&session.0)
    }
}

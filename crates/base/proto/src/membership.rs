//! Who is in a Raft group, and since when.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A place in a log. The order is Raft's: the greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Where a group's history starts. No log holds this entry, so a replica that has nothing is
    /// always sent a snapshot, and learns the membership from that.
    pub const FOUNDING: Self = Self { term: 1, index: 1 };
}

/// How many replicas each shard should have. An even count would survive no more than one less does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum ReplicaCount {
    #[default]
    Three = 3,
    Five = 5,
}

/// A count of replicas that Shoal does not offer.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a shard has 3 replicas or 5")]
pub struct BadReplicaCount;

impl ReplicaCount {
    pub const fn get(self) -> usize {
        self as usize
    }
}

impl From<ReplicaCount> for u8 {
    fn from(count: ReplicaCount) -> Self {
        count as Self
    }
}

impl TryFrom<u8> for ReplicaCount {
    type Error = BadReplicaCount;

    fn try_from(count: u8) -> Result<Self, BadReplicaCount> {
        [Self::Three, Self::Five].into_iter().find(|it| *it as u8 == count).ok_or(BadReplicaCount)
    }
}

impl FromStr for ReplicaCount {
    type Err = BadReplicaCount;

    fn from_str(text: &str) -> Result<Self, BadReplicaCount> {
        text.parse::<u8>().or(Err(BadReplicaCount))?.try_into()
    }
}

impl fmt::Display for ReplicaCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

/// A committed membership. Whoever has never heard of one has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The entry that brought it about.
    pub since: Position,
    pub voters: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub fn founded_by(founders: &[NodeId]) -> Self {
        let voters = founders.iter().copied().collect();
        Self { since: Position::FOUNDING, voters, learners: BTreeSet::new() }
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.learners.contains(&node)
    }

    /// Whether these vote, and no others.
    pub fn has_seated(&self, members: &[NodeId]) -> bool {
        self.voters.len() == members.len() && members.iter().all(|id| self.voters.contains(id))
    }

    /// Becomes `other`, if that is the later.
    pub fn advance_to(&mut self, other: &Self) {
        if other.since > self.since {
            self.clone_from(other);
        }
    }
}

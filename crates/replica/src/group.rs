//! Who is in a Raft group, and who ought to be.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use shoal_proto::NodeId;

/// One Raft group among those that a kind of server hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Where a group should be. Its leader works towards this, one safe step at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The first should lead.
    pub members: Vec<NodeId>,
    /// Nobody has used the group, so members that are all empty may found it. Until this is false
    /// the members must not change, or two sets of them could each found their own.
    pub is_new: bool,
}

/// A place in a log. The order is Raft's: the greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Where a group's history starts. No log holds this entry, so a replica that has nothing is
    /// always sent a snapshot, and learns the membership from that.
    pub(crate) const FOUNDING: Self = Self { term: 1, index: 1 };
}

/// A committed membership. A replica that has never heard of one has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The entry that brought it about.
    pub since: Position,
    pub voters: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
}

impl Membership {
    pub(crate) fn founded_by(founders: &[NodeId]) -> Self {
        let voters = founders.iter().copied().collect();
        Self { since: Position::FOUNDING, voters, learners: BTreeSet::new() }
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.learners.contains(&node)
    }
}

/// The size of a majority.
pub(crate) fn quorum(voters: usize) -> usize {
    voters / 2 + 1
}

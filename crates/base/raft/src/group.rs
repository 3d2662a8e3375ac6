//! A Raft group, and who ought to be in it.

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
    /// These work badly, and lead only while no other can. Members may differ on who they are.
    pub stood_down: BTreeSet<NodeId>,
    /// Nobody has used the group, so members that are all empty may found it. Until this is false
    /// the members must not change, or two sets of them could each found their own.
    pub is_new: bool,
}

/// An operator's word that a group is to go on with the disks that are left.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vouch {
    /// These are lost for good, and what only they held is given up, even if they have answered.
    pub lost: BTreeSet<NodeId>,
    /// These are known to run, so their disks are not missing. Their answers are waited for.
    pub running: BTreeSet<NodeId>,
}

/// The size of a majority.
pub(crate) fn quorum(voters: usize) -> usize {
    voters / 2 + 1
}

//! Placement groups: the part of the cluster map that turns an object into servers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::NodeId;
use crate::data::PlacementGroupId;
use crate::object::Part;
use crate::pool::PoolName;

/// The most positions in a group: enough for 8+2 with two servers out.
pub const MAX_WIDTH: usize = 12;

/// How many lost servers an object must survive, in a cluster of this many object servers.
pub const fn losses_to_survive(servers: usize) -> usize {
    match servers {
        0 | 1 => 0,
        2..=5 => 1,
        _ => 2,
    }
}

/// Groups are only ever added, and a position goes only once no object uses it, so a placement stays good for ever.
///
/// Each server owns positions in proportion to its disk: a writer that takes the groups in turn
/// fills the disks evenly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    /// By [`PlacementGroupId`].
    pub list: Vec<Group>,
    pub servers: BTreeMap<NodeId, Standing>,
}

/// The servers over which one object's fragments may be spread.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// The map's epoch when an owner last changed, restarted or came back. Puts from before it
    /// are refused, so that one who catches up cannot miss an object that is still on its way.
    pub epoch: u64,
    /// By position. No server is here twice.
    pub owners: SmallVec<[NodeId; MAX_WIDTH]>,
    /// The positions whose owners may lack fragments, as a bit mask. They take puts all the same.
    pub catching_up: u16,
    /// The earlier owners of positions. Invariant: each is listed, and so read from, until the
    /// present owner is whole: it has caught up, and the group awaits no audit. See also [`Group::retired`].
    pub former: Vec<(u8, NodeId)>,
    /// The epoch since which the group awaits an [`Audit`](crate::object::Audit). Owners catch up
    /// from each other, which cannot reveal an object that all of them have lost.
    pub unaudited_since: Option<u64>,
    /// The servers that lost a position by being gone. Each gets its own back if it returns.
    /// Invariant: while a position is [exiled](crate::spread::Spread::is_exiled) its server stays
    /// here, and is not forgotten. Nothing else tells that objects survive less than they did.
    pub displaced: Vec<(u8, NodeId)>,
}

/// What the managers know of an object server, beyond its [`Node`](crate::map::Node).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Standing {
    /// The run of its process that they last heard from, or `None` while it is down.
    pub incarnation: Option<Incarnation>,
    /// The size of its disk, in MiB.
    pub weight: u32,
    /// Writers should go elsewhere if they can.
    pub is_full: bool,
    #[serde(skip)]
    pub pool: PoolName,
    /// From level 6 on. It has too little room to hold objects for a metadata server that lags.
    #[serde(skip)]
    pub is_tight: bool,
}

crate::optional_fields!(Standing { pool, is_tight });

/// Drawn at random each time that an object server starts. Its disk may have been swapped for an
/// older one in between, and nothing on the disk can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u32);

impl Groups {
    pub fn get(&self, id: PlacementGroupId) -> Option<&Group> {
        self.list.get(id.0 as usize)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (PlacementGroupId, &Group)> {
        self.list.iter().enumerate().map(|(id, group)| (PlacementGroupId(id as u32), group))
    }

    /// Who should have a fragment. Nobody, if this map is older than its object.
    pub fn owner(&self, part: Part) -> Option<NodeId> {
        self.get(part.group())?.owner(part.position())
    }

    /// Who may have a fragment: its [owner](Self::owner), then those before it.
    pub fn holders(&self, part: Part) -> impl Iterator<Item = NodeId> {
        self.get(part.group()).into_iter().flat_map(move |group| group.holders(part.position()))
    }
}

impl Group {
    /// The positions that the group has given up for a drain, and who holds their fragments. They have no
    /// owners, so no writer uses them. The servers write their objects again, with a narrower code.
    pub fn retired(&self) -> impl Iterator<Item = (u8, NodeId)> {
        self.former.iter().copied().filter(|&(position, _)| self.owner(position).is_none())
    }

    pub fn is_narrowing(&self) -> bool {
        self.retired().next().is_some()
    }

    /// Whether any of these positions, a bit mask, is [retired](Self::retired).
    pub fn retires(&self, positions: u16) -> bool {
        self.retired().any(|(position, _)| positions >> position & 1 == 1)
    }

    pub fn positions(&self) -> std::ops::Range<u8> {
        0..self.owners.len() as u8
    }

    pub fn owner(&self, position: u8) -> Option<NodeId> {
        self.owners.get(usize::from(position)).copied()
    }

    /// Who rebuilds the fragments of a position: its owner, or its last one if it is [retired](Self::retired).
    pub fn rebuilder(&self, position: u8) -> Option<NodeId> {
        self.owner(position).or_else(|| self.holders(position).last())
    }

    pub fn position_of(&self, server: NodeId) -> Option<u8> {
        self.owners.iter().position(|&owner| owner == server).map(|position| position as u8)
    }

    pub fn is_catching_up(&self, position: u8) -> bool {
        self.catching_up & (1 << position) != 0
    }

    /// Whether a server's fragments of this position belong elsewhere, so that no reader looks for them there.
    pub fn is_stray(&self, position: u8, server: NodeId) -> bool {
        self.owner(position).is_some() && self.holders(position).all(|holder| holder != server)
    }

    /// Who may have the fragments of a position: its owner, then those before it.
    pub fn holders(&self, position: u8) -> impl Iterator<Item = NodeId> {
        let former = self.former.iter().filter(move |(held, _)| *held == position);
        self.owner(position).into_iter().chain(former.map(|&(_, server)| server))
    }
}

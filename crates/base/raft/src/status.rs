//! What a replica can tell an operator.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_proto::{Membership, NodeId, Position, Term};

use crate::GroupId;

/// One replica's view of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub group: GroupId,
    pub term: Term,
    pub leader: Option<NodeId>,
    /// This replica's machine leads, and a majority has confirmed it lately.
    pub is_leading: bool,
    /// A bid of this follower's could be granted.
    pub may_bid: bool,
    /// This leader wishes to lead, and so does not hand back to the placement's first.
    pub keeps_lead: bool,
    pub membership: Membership,
    /// The members that answer, and are at most a second behind. Only a leader knows.
    pub caught_up: Vec<NodeId>,
    /// The members whose tables differed from this one at the last consistency check.
    pub differing: Vec<NodeId>,
    pub committed: u64,
    pub applied: u64,
    /// What a leader has applied, for the witness. Only once it has heard the witness's own word,
    /// or it could pass a past that it has brought back for the present.
    pub to_witness: Option<Position>,
    /// How long its oldest unsynced write has waited.
    pub sync_delay: Duration,
    /// For how long it has lacked entries that its leader has committed. Only a follower that votes,
    /// and is not recovering, has any. A leader's is for how long none of its followers has got an entry.
    pub lag: Duration,
    pub wait: Option<Wait>,
    /// While it rejoins, those of its placement that have not answered.
    pub unheard: Vec<NodeId>,
    /// It is a member that has started on an empty or old disk, or lost its table, and has not caught up.
    pub is_forgetful: bool,
}

/// Why a replica is not taking its full part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// It has restarted, and cannot tell whether its disk is current until these have answered.
    Answers(Vec<NodeId>),
    /// The group has been used, and yet all its members are empty.
    Lost,
    /// The group may have lost acknowledged entries: a majority has lost its disks, nobody has a table
    /// for this replica's log, or it lacks what the [`Witness`](crate::Witness) was told of and finds no leader.
    Forgotten,
    /// It has lost its table and kept its log, and needs a table from one of these. The other
    /// members have none for it.
    Table(Vec<NodeId>),
    /// Another member has reported entries that it lacks, or the group has yet to take it in.
    CatchingUp,
    /// Its disk has stopped taking writes.
    Disk,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Answers(nodes) if nodes.is_empty() => write!(f, "waits for the cluster map"),
            Self::Answers(nodes) => {
                let nodes: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
                let nodes = nodes.join(", ");
                write!(f, "has restarted, and waits to hear from node {nodes}, or for a vouch")
            }
            Self::Lost => write!(f, "is empty, as are all the other members"),
            Self::Forgotten => write!(f, "may have lost changes, and waits for a vouch"),
            Self::Table(_) => write!(f, "has lost its table, and is borrowing one"),
            Self::CatchingUp => write!(f, "is catching up"),
            Self::Disk => write!(f, "waits for its disk"),
        }
    }
}

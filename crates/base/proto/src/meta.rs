//! What a session and a shard say to each other.
//!
//! These messages may be lost, repeated, delayed or reordered, and may travel by any route.

mod answer;
mod change;
mod commit;
mod query;

use serde::{Deserialize, Serialize};

pub use self::answer::{
    Answer, Committed, CutId, DirView, Found, Listed, Node, Opened, Page, Report, Row, Scattered,
    Table,
};
pub use self::change::{Change, Expiry, NewNode, RenameMode, Rewrite, SetAttr, SetTime, XattrMode};
pub use self::commit::{Commit, CommitMode, LastWrite};
pub use self::query::{Intent, LossReport, Query};
use crate::lock::{Grant, Recall, Release, Releases, UseMode};
use crate::{Caller, Capability, Errno, Kind, RequestSeq, SessionId, Slot, Stripes};

/// The most names in a page of a listing, and the most items in any other list of a request.
pub const PAGE_ITEMS: usize = 1024;
/// The most names that one change unlinks.
pub const MOST_UNLINKS: usize = 256;
/// The most names in a [`Query::Absent`].
pub const MOST_MISSES: usize = 64;

/// All that a session may send to a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToShard {
    Request(Request),
    Release(Releases),
}

/// All that a shard may send to a session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromShard {
    Reply(Reply),
    Recall(Recall),
}

/// Every copy of a request is the same to the byte, so a shard may act on whichever comes first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Comes first, so that a relay can compare the rest.
    pub seq: RequestSeq,
    pub caller: Caller,
    /// Locks that the client has dropped. Dropping those that its own change conflicts with
    /// saves it being called back.
    pub released: Vec<Release>,
    /// The highest [`Answer::Barrier`] that the session has had. A shard that has yet to log that
    /// version of the fences turns the request away for now.
    pub barrier: u64,
    pub body: Body,
}

/// What a [`Request`] asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    Query(Query),
    /// Applied once. Until it has a final reply it is resent to the *same* shard, in the same slot.
    Change(Slot, Change),
}

/// The end of the [`Request`] with the same `seq`, unless it is a refusal that is not final.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub seq: RequestSeq,
    pub result: Result<Answer, Refusal>,
    /// Absent if the lease is not renewed.
    pub grant: Option<Grant>,
}

/// A request that is the same as another but for its `seq`, and reaches the shard along with that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rider {
    pub session: SessionId,
    pub seq: RequestSeq,
}

/// All in which a rider's reply differs from the one that it shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub rider: Rider,
    pub grant: Option<Grant>,
    pub capability: Option<Capability>,
}

impl Request {
    /// Whether it may be a [`Rider`], or take some along.
    pub fn may_share(&self) -> bool {
        let Body::Query(query) = &self.body else { return false };
        let is_alike_for_all = match query {
            Query::Lookup { .. } | Query::Inode { .. } | Query::ProjectRoom(_) => true,
            Query::Names { with_attrs, .. } => !with_attrs,
            Query::BeginUse { mode, .. } | Query::EndUse { mode, .. } => *mode == UseMode::Run,
            _ => false,
        };
        is_alike_for_all && self.released.is_empty()
    }
}

impl Reply {
    /// The capability that comes with the answer to a request that may be shared.
    pub fn capability(&mut self) -> Option<&mut Capability> {
        let (Answer::Node(node) | Answer::Found(Found { node: Some(node), .. })) =
            self.result.as_mut().ok()?
        else {
            return None;
        };
        Some(&mut node.opened.as_mut()?.capability)
    }

    /// Makes it the rider's.
    pub fn readdress(&mut self, Share { rider, grant, capability }: Share) {
        (self.seq, self.grant) = (rider.seq, grant);
        if let Some((old, new)) = self.capability().zip(capability) {
            *old = new;
        }
    }
}

/// Why there is no [`Answer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Final.
    Errno(Errno),
    /// Final: the directory has split, and the name is elsewhere. Nothing was or will be applied.
    Moved(Stripes),
    /// Final: the session is over.
    Evicted,
    /// Not final, and says nothing of the outcome: this server does not lead the shard.
    NotLeader,
    /// Not final, and says nothing of the outcome: back off, then send it again.
    Overloaded,
}

impl From<Errno> for Refusal {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl Body {
    /// What this request is counted as.
    pub fn verb(&self) -> &'static str {
        match self {
            Self::Query(query) => match query {
                Query::Lookup { intent: Intent::Open(_), .. }
                | Query::Inode { intent: Intent::Open(_), .. }
                | Query::Reopen { .. }
                | Query::Migrate(_) => "open",
                Query::Lookup { .. } | Query::Absent { .. } => "lookup",
                Query::Inode { .. } | Query::Attrs(_) | Query::Stripe { .. } => "getattr",
                Query::Segments { .. } | Query::Extents { .. } => "segments",
                Query::Write { .. } | Query::Room { .. } => "write",
                Query::Flush { .. }
                | Query::AtRest { .. }
                | Query::IsSilent(_)
                | Query::ReportLoss { .. } => "flush",
                Query::BeginUse { .. } | Query::EndUse { .. } | Query::Writable(_) => "use",
                Query::CaughtUp { .. }
                | Query::Acknowledge { .. }
                | Query::Announce { .. }
                | Query::Changes { .. } => "pages",
                Query::Xattrs(_) => "getxattr",
                Query::List { .. }
                | Query::Page { .. }
                | Query::Names { .. }
                | Query::Glance { .. }
                | Query::OwnNames { .. } => "list",
                Query::TestLock { .. } | Query::Waiting(_) | Query::TakenOver { .. } => "testlock",
                Query::Watch(_) | Query::Alert(_) | Query::Watched(_) | Query::MoveTurn(_) => {
                    "watch"
                }
                Query::Renew { .. }
                | Query::Hold { .. }
                | Query::AwaitEnd(_)
                | Query::AwaitEvictions(_)
                | Query::KeepLocks
                | Query::Time
                | Query::Remains(_)
                | Query::Reported(_) => "renew",
                Query::ScanNames(_)
                | Query::ScanInodes(_)
                | Query::Deletions(_)
                | Query::Forebears(_) => "scan",
                Query::Snapshot { .. } => "backup",
                Query::Feed { .. } | Query::FeedReaders => "changelog",
                Query::Judge(_)
                | Query::Garbage
                | Query::RoomInTrash { .. }
                | Query::RoomInPool(_)
                | Query::Rewritable(_) => "collect",
                Query::Scan { .. }
                | Query::Usage { .. }
                | Query::Policies(_)
                | Query::ProjectRoom(_)
                | Query::Retention(_)
                | Query::Report => "inspect",
            },
            Self::Change(_, change) => match change {
                Change::Create { node, .. } if node.kind == Kind::Directory => "mkdir",
                Change::Create { .. } | Change::CreateUnnamed { .. } => "create",
                Change::LendIds => "ids",
                Change::Link { .. } => "link",
                Change::Unlink { .. } | Change::UnlinkAll { .. } | Change::Drain { .. } => "unlink",
                Change::RemoveDir { .. } => "rmdir",
                Change::Expire { .. } => "purge",
                Change::Rename { .. } => "rename",
                Change::SetAttr { .. } => "setattr",
                Change::SetXattr { .. } => "setxattr",
                Change::Commit { .. } => "commit",
                Change::Lock { .. } | Change::Delegate { .. } | Change::Undelegate { .. } => "lock",
                Change::Split { .. } => "split",
                Change::Swept(_) | Change::BarCompactions { .. } => "collect",
                Change::Order(..) => "order",
                Change::SetLimit(_) => "setquota",
                Change::Undelete { .. } => "undelete",
                Change::Feed(_) => "changelog",
            },
        }
    }
}

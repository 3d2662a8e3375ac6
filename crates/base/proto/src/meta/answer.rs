//! What a shard answers to queries and changes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[cfg(doc)]
use super::{Body, Change, Intent, Query, Rewrite};
use crate::data::{Object, ObjectId, Segment, Verdict};
use crate::load::ServerLoad;
use crate::lock::{Ahead, FencingToken, HeldLock, Stamp, WaitVerdict, WriteLock};
use crate::quota::{BytesLeft, Policy, Usage};
use crate::recovery::SnapshotPage;
use crate::scan::StripePage;
use crate::undelete::{Deletion, DeletionId};
use crate::{
    Access, Attr, Capability, Entry, Errno, FileId, Name, SessionId, ShardId, Stripes, Timestamp,
};

/// Each [`Query`] and [`Change`] says which of these it gets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Found(Found),
    /// `EEXIST` to a create that opens nothing or would open the old file, with what a lookup would find.
    Exists(Found),
    Node(Node),
    Attrs(Vec<Attr>),
    Committed(Committed),
    /// A truncation has left little of some objects. Its caller should move that, to free them.
    Truncated {
        attr: Attr,
        scattered: Vec<Scattered>,
        capability: Capability,
    },
    /// Retired: `Locked` as level 3 had it.
    LockedAtLevel3 {
        attr: Attr,
        token: FencingToken,
        lock: WriteLock,
        ahead: Ahead,
    },
    IsSilent(bool),
    /// A file lock is set. Any holder that lost it to an eviction has ended by this version of the
    /// [`Fences`](crate::map::Fences).
    Barrier(u64),
    /// The segments that have extents, from the first index asked for up to `next`.
    Segments {
        attr: Attr,
        segments: Vec<Segment>,
        next: u64,
    },
    Xattrs {
        attr: Attr,
        xattrs: BTreeMap<Bytes, Bytes>,
    },
    Page(Page),
    Conflict(Option<HeldLock>),
    Verdicts(Vec<Verdict>),
    Objects(Vec<Object>),
    /// `next` is where to go on from, if there is more.
    Rows {
        rows: Vec<Row>,
        next: Option<Bytes>,
    },
    Report(Box<Report>),
    Usage(Vec<Usage>),
    Stripe {
        cut: CutId,
        attr: Attr,
    },
    Ranges(Vec<Range<u64>>),
    /// As in [`Committed`], after that commit.
    Room(Option<u64>),
    Waiting(WaitVerdict),
    /// `attr` has every commit that others made under a lock on these bytes.
    Locked {
        attr: Attr,
        token: FencingToken,
        lock: WriteLock,
        /// The records after its bytes that are locked too.
        ahead: Ahead,
        /// Another session maps the file, so each write is to be committed and announced.
        has_mappers: bool,
    },
    /// Whether another session maps the file.
    HasMappers(bool),
    /// In place of `Committed`, for a write to a file that is under a limit on bytes.
    CommittedUnderQuota(Committed, BytesLeft),
    Policies(Vec<Policy>),
    /// For each of the first cursors of a scan.
    Scanned(Vec<Result<StripePage, Errno>>),
    /// As `Barrier`, for a delegation.
    Delegated(u64),
    /// To a truncation with a [`Rewrite`].
    Emptied {
        attr: Attr,
        /// On all of the file, unless others want it too.
        lock: Option<(FencingToken, WriteLock)>,
        /// As in `Locked`.
        has_mappers: bool,
        /// Retired.
        delegated: Option<u64>,
    },
    Deletions {
        page: Vec<Deletion>,
        next: Option<DeletionId>,
    },
    Retention(Duration),
    Snapshot(SnapshotPage),
    Capability(Capability),
    Forebears {
        /// For each directory that has any, the latest first.
        lines: Vec<(FileId, Vec<FileId>)>,
        /// The other directories that are known to have had only one parent.
        unmoved: Vec<FileId>,
    },
    Files(Vec<FileId>),
    /// How many come first. With none, it is the asker's turn.
    Ahead(u32),
    Ids(crate::IdLoan),
    /// A page of names has been dealt with, up to this one.
    More(Name),
    /// By the leader's clock.
    Time(Timestamp),
    Feed(Box<crate::feed::Page>),
    FeedReaders(Vec<crate::feed::Standing>),
}

impl Answer {
    /// What the shard's clock read while it served the request, if this lets the session write a file.
    pub fn time_of_open(&self, is_create: bool) -> Option<Timestamp> {
        let (node, is_create) = match self {
            Self::Node(node) | Self::Found(Found { node: Some(node), .. }) => (node, is_create),
            Self::Exists(Found { node: Some(node), .. }) => (node, false),
            _ => return None,
        };
        node.opened.as_ref()?.now.or(is_create.then_some(node.attr.changed))
    }
}

/// The result of a lookup or create. May come with `Access`, `Name` and `Inode` locks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Found {
    pub dir: DirView,
    /// `None` if the name is absent.
    pub entry: Option<Entry>,
    /// Present if the inode is on this shard. If not, ask its shard with [`Query::Inode`].
    pub node: Option<Node>,
    /// If asked for, and the name is a subdirectory of a small directory that the caller may read:
    /// all its subdirectories, in order, under a `Subdirs` lock.
    pub siblings: Vec<(Name, FileId)>,
    /// The name is a subdirectory that has split into these, so nobody need ask its home for them.
    #[serde(skip)]
    pub subdir_stripes: Option<Stripes>,
}

crate::optional_fields!(Found { subdir_stripes });

impl Found {
    pub fn new(dir: DirView, entry: Option<Entry>) -> Self {
        Self { dir, entry, node: None, siblings: Vec::new(), subdir_stripes: None }
    }
}

/// What a client must know of a directory to use its names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirView {
    pub access: Access,
    pub stripes: Stripes,
    /// It has not split, but so many clients use it that their first new names would make it.
    pub is_crowded: bool,
}

/// An inode, with all that the [`Intent`] called for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub attr: Attr,
    /// What a symlink points to.
    pub target: Bytes,
    pub opened: Option<Opened>,
    /// Silent writers, whose unflushed bytes `attr` may lack.
    pub passed_over: Vec<SessionId>,
}

impl Node {
    pub fn new(attr: Attr, target: Bytes) -> Self {
        Self { attr, target, opened: None, passed_over: Vec::new() }
    }
}

/// What it takes to read or write a regular file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Opened {
    pub capability: Capability,
    /// Segment 0, which for a small file is all its bytes. Left out if it is large, or the file
    /// is opened only to write.
    pub head: Option<Segment>,
    /// As in [`Committed`].
    pub room: Option<u64>,
    /// Another session seems to have it open to write, so it is not worth caching. Only a hint.
    pub has_writers: bool,
    /// From level 4 on, what `room` is the least of.
    #[serde(skip)]
    pub bytes_left: Option<Box<BytesLeft>>,
    /// From level 4 on, as is the next. Though it is opened to write, the inode's cache lock lets it serve further
    /// opens for [`WRITE_OPEN_LIFETIME`](crate::timeouts::WRITE_OPEN_LIFETIME).
    #[serde(skip)]
    pub is_reusable: bool,
    /// It came with a [`Intent::Preview`]. The first open that it serves sends `Releases::Accessed`.
    #[serde(skip)]
    pub owes_atime: bool,
    /// The shard's clock, if the file is opened to write. A create tells it by the file's change time.
    #[serde(skip)]
    pub now: Option<Timestamp>,
}

crate::optional_fields!(Opened { bytes_left, is_reusable, owes_atime, now });

/// The file, just after a commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Committed {
    pub attr: Attr,
    /// Segments that this commit touched and that are due for compaction.
    pub scattered: Vec<Scattered>,
    /// Under a quota, how many more bytes the shard could take at once. It is not set aside.
    pub room: Option<u64>,
}

/// A segment that its writer should compact.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scattered {
    pub segment: u64,
    /// Objects that it refers to, and that are mostly overwritten. Moving the rest frees them.
    pub thin: Vec<ObjectId>,
}

/// Names one snapshot of a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CutId {
    pub home: ShardId,
    pub stamp: Stamp,
}

/// Some of one stripe's names, in order. A listing with attributes comes with `Name` and `Inode`
/// locks for what has not changed since the snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Page {
    pub cut: CutId,
    pub dir: DirView,
    /// The directory's `..`. Only its home knows.
    pub parent: Option<FileId>,
    pub names: Vec<Listed>,
    pub is_last: bool,
    /// That of the stripe, if the page is of no snapshot but as things are.
    #[serde(skip)]
    pub version: Option<u64>,
}

crate::optional_fields!(Page { version });

/// One name of a [`Page`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub name: Name,
    pub entry: Entry,
    /// Present if asked for and the inode is on this shard.
    pub attr: Option<Attr>,
}

/// What [`Query::Scan`] can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    Inodes,
    Names,
    Objects,
    /// The inodes that have a registered writer. A page may be empty, and yet not the last.
    Written,
    /// From level 5 on. As `Objects`, and tells the written-off ones apart.
    MarkedObjects,
}

/// One row of a [`Table`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Row {
    /// Also unlinked inodes in their grace period, and every stripe of a directory.
    Inode(Attr),
    Name {
        dir: FileId,
        name: Name,
        entry: Entry,
    },
    /// An object that an extent refers to.
    Object(Object),
    /// Only of [`Table::MarkedObjects`]. The same, but a repair has [written it off](crate::recovery::Order::WriteOff).
    WrittenOff(Object),
}

/// What a shard's leader has done since it took over, and what holds it up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Requests received, by [`Body::verb`]. Reports and the collector's requests are included.
    pub requests: BTreeMap<String, u64>,
    /// Requests received, by user and job.
    pub jobs: Vec<(u32, Bytes, u64)>,
    /// Creates applied.
    pub creates: u64,
    pub recalls: u64,
    pub splits: u64,
    /// Requests that are not yet answered.
    pub pending: u64,
    /// Transactions that are prepared here and await their outcome.
    pub in_doubt: u64,
    pub cache_locks: u64,
    /// Sessions with an unanswered recall or a contended file lock, and how many wait for each.
    pub blockers: Vec<(SessionId, u64)>,
    /// Inodes stored.
    pub inodes: u64,
    /// The version of the [`Fences`](crate::map::Fences) that the shard has logged.
    pub fences: u64,
    /// Of the whole server that leads it.
    pub server: ServerLoad,
}

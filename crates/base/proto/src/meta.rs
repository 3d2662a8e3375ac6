//! What a session and a shard say to each other.
//!
//! These messages may be lost, repeated, delayed or reordered, and may travel by any route.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::data::{Extent, Layout, Object, ObjectId, Segment, Verdict};
use crate::load::ServerLoad;
use crate::lock::{
    Ahead, CensusId, Delegation, FencingToken, FileLock, Generation, Grant, HeldLock, LockWait,
    Recall, Release, Releases, Stamp, UseMode, WaitVerdict, WriteLock,
};
use crate::quota::{Account, BytesLeft, Policy, SetLimit, Usage};
use crate::recovery::{Order, SnapshotPage, SnapshotStep};
use crate::scan::{ScanNames, StripePage};
use crate::undelete::{Deletion, DeletionId, FindDeletions};
use crate::{
    Access, Acl, AclKind, Attr, Caller, Capability, Entry, Errno, FileId, Kind, Name, RequestSeq,
    Rights, SessionId, ShardId, Slot, Stripes, Timestamp,
};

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

/// Why an inode is asked for, so that one round trip can do all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Intent {
    /// On the way to something else. Attributes are as last committed.
    Walk,
    /// A `Walk` that an `Open` for reading is about to follow. It is taken for that open if the open
    /// would succeed without waiting.
    WalkToRead,
    /// Other sessions' unflushed writes are committed first, unless they are silent.
    Stat,
    /// Checks permission, and for a regular file fills in [`Node::opened`]. Without the right to
    /// write it is also a `Stat`.
    Open(Rights),
    /// As `Stat`, for a server. That holds no file, so no census asks it.
    Audit,
    /// From level 4 on. As `Stat`, but only for the writes that a read of these bytes would show.
    Read { start: u64, end: u64 },
    /// From level 4 on, as is the next. As `WalkToRead`, for an `Open` with these rights, which include writing.
    WalkToWrite(Rights),
    /// A `Stat`, or else a `Walk`, that an `Open` for reading may follow. It brings what that open would, if it can
    /// without waiting, but moves no access time.
    Preview { is_stat: bool },
}

impl Intent {
    /// Whoever passes through a directory has no use for its attributes.
    pub fn is_walk(self) -> bool {
        matches!(
            self,
            Self::Walk | Self::WalkToRead | Self::WalkToWrite(_) | Self::Preview { is_stat: false }
        )
    }
}

/// A request that changes no file. It may be repeated freely, so its reply is not remembered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// To the name's stripe. `with_siblings` asks for [`Found::siblings`]. Answer: `Found`.
    Lookup { dir: FileId, name: Name, intent: Intent, with_siblings: bool, silent: Vec<SessionId> },
    /// To the inode's shard, or any stripe of a directory. Answer: `Node`, or `ESTALE`.
    ///
    /// Here and in a lookup, `silent` are writers that another shard has found so. They are not
    /// waited for.
    Inode { file: FileId, intent: Intent, silent: Vec<SessionId> },
    /// Many inodes of one shard, as for [`Intent::Walk`]. Answer: `Attrs`, of those that exist.
    Attrs(Vec<FileId>),
    /// Up to `count` segments from index `first` on, as committed. Answer: `Segments`.
    Segments { capability: Capability, first: u64, count: u32 },
    /// Takes the write lock on `bytes`, and on the records `ahead` as far as they are free. The
    /// first of a generation is logged, as the session's registration. Answer: `Locked`, or `EAGAIN`
    /// if that generation is over.
    Write { capability: Capability, generation: Generation, bytes: Range<u64>, ahead: Ahead },
    /// Waits until other sessions have committed all that a read of `bytes` would show, or have
    /// been evicted. Answer: `Node`.
    Flush { capability: Capability, bytes: Range<u64> },
    /// Whether this writer has left a recall unanswered for the deadline, and still does. Answer:
    /// `IsSilent`.
    IsSilent(SessionId),
    /// To the inode's shard. Answer: `Xattrs`.
    Xattrs(FileId),
    /// To the directory's home: takes one snapshot of all stripes. Answer: the home's first `Page`.
    List { dir: FileId, with_attrs: bool },
    /// To a stripe: its names after `after`. Answer: `Page`, or `ESTALE` if the snapshot is lost.
    Page { dir: FileId, cut: CutId, after: Option<Name>, with_attrs: bool },
    /// To a stripe: a page with attributes, of no snapshot but as things are. Answer: `Page`.
    Glance { dir: FileId, after: Option<Name> },
    /// The first lock that stands in this one's way. With `wait`, the answer is held back for up
    /// to a second while there is one. Answer: `Conflict`.
    TestLock { file: FileId, lock: FileLock, wait: bool },
    /// Retired: no client that is served sends it. It only keeps the later variants' numbers.
    Renew { open: Vec<FileId> },
    /// Answer: `Verdicts`, in the same order.
    Judge(Vec<ObjectId>),
    /// Objects that nobody can still be reading, to be deleted and `Swept`. Answer: `Objects`.
    Garbage,
    /// A page of what the shard stores, for root's checks. Answer: `Rows`.
    Scan { table: Table, after: Option<Bytes> },
    /// Up to `count` accounts from `first` on, of those that use anything here or have a limit. Others
    /// than root are told only of their own, and of projects. Answer: `Usage`.
    Usage { first: Account, count: u16 },
    /// Answer: `Report`.
    Report,
    /// Renews the lease, and keeps the data of the `open` files. Those that have no name are known to be
    /// in use until they are `closed`. Answer: their `Attrs`.
    Hold { open: Vec<FileId>, closed: Vec<FileId> },
    /// Opens a file again that an evicted
    /// session `of` the client's had open, whatever its mode has become. Answer: `Node`.
    Reopen { capability: Capability, of: SessionId },
    /// A stripe's attributes in a snapshot of all. Without a `cut`, to the home, which takes one.
    /// Answer: `Stripe`, or `ESTALE` if the snapshot is lost.
    Stripe { dir: FileId, cut: Option<CutId> },
    /// Turned away until the shard has logged the end of this session, after which none
    /// of its changes applies. Answer: `Done`.
    AwaitEnd(SessionId),
    /// Level 3's `BeginUse` and `Acknowledge` of a mapping, and without `seen` its `EndUse`. It is not
    /// logged. Answer: `Done`.
    CaughtUp { file: FileId, seen: Option<u64> },
    /// Waits until the other sessions that map the file have acknowledged this version, or have been fenced.
    /// Those of level 3 get one lease, less the `waited_ms` of the writer's call so far. Answer: `HasMappers`.
    Announce { file: FileId, version: u64, waited_ms: u16 },
    /// To the inode's shard. Answer: `Done`, with a `Watch` lock.
    Watch(FileId),
    /// Recalls the inode's `Watch` locks, as it has moved, gone or got a new owner. Answer: `Done`,
    /// once they are back or have lapsed.
    Alert(FileId),
    /// Since it heard of this census, the session has told of all that it has open here. Answer: `Done`.
    Reported(CensusId),
    /// From level 3 on, for a session that maps the file. Where the others have changed the file's bytes
    /// from version `since` to `until`. Answer: `Ranges`, or `ENOENT` if that is not known.
    Changes { file: FileId, since: u64, until: u64 },
    /// Unless the session has ended here, nobody gets its file locks for a
    /// [`FENCE_LEASE`](crate::timeouts::FENCE_LEASE). Answer: `Done`.
    KeepLocks,
    /// Whether the quotas would take a commit of so many bytes, which end by `end`.
    /// Answer: `Room`, or `EDQUOT`.
    Room { capability: Capability, bytes: u64, end: u64 },
    /// This shard's stripe of a directory that was removed within the readers' grace, as it was
    /// then. Answer: `Xattrs`, or `ESTALE` if there is none.
    Remains(FileId),
    /// As `List`, or `Page` of this cut, without attributes. The caller must own the directory, and
    /// needs no right to read it, which a `chmod` would give.
    OwnNames { dir: FileId, cut: Option<CutId>, after: Option<Name> },
    /// From level 4 on, to the [`DEADLOCK_DETECTOR`](crate::lock::DEADLOCK_DETECTOR). Answer: `Waiting`.
    Waiting(LockWait),
    /// Is logged, and lasts until a later `EndUse` or the session's fence. `Map` waits until all earlier write
    /// locks are back. Answer: `Done`, or for `Run` `ETXTBSY` if a registered writer has the file open.
    BeginUse { file: FileId, mode: UseMode },
    /// Is logged. It ends no use that a later request of the session has begun. Answer: `Done`.
    EndUse { file: FileId, mode: UseMode },
    /// The session maps the file, and has no page that is older than this version. Answer: `Done`.
    Acknowledge { file: FileId, version: u64 },
    /// From level 4 on, to the quota master, as is the next. Answer: `Policies`, in the same order.
    Policies(Vec<Account>),
    /// Answer: `Usage` of that project with the limit that it can count on, or of nothing if it has no limit.
    ProjectRoom(u32),
    /// From level 4 on, as is the next. Takes the rights to read and to search. Answer: `Scanned`.
    ScanNames(ScanNames),
    /// As `Attrs`, but the session gets no lock, and is taken to hold none of the files.
    ScanInodes(Vec<FileId>),
    /// From level 4 on. Without a `cut`, a split directory's stripe gives its names as they are now, with
    /// [`Page::version`]. Otherwise it is `List` or `Page`, which a crowd cannot share. Answer: `Page`.
    Names { dir: FileId, cut: Option<CutId>, after: Option<Name>, with_attrs: bool },
    /// From level 4 on, as are the next two. Those whose inodes are on this shard. Answer: `Deletions`.
    Deletions(FindDeletions),
    /// For how long this project keeps deleted files. Answer: `Retention`.
    Retention(u32),
    /// Whether deleted files take room that a write could get. If a write `is_refused`, they begin to give way.
    /// Answer: `Done`, or `ENOSPC` if this shard has none, or `EOPNOTSUPP` if no project has ever kept any.
    RoomInTrash { is_refused: bool },
    /// Looks for up to [`MOST_MISSES`] names of one stripe. Answer: `Found`, with locks for all, if all are
    /// absent. Otherwise `EEXIST`. From level 4.
    Absent { dir: FileId, names: Vec<Name> },
    /// From level 4 on, for the session whose [`Order::BeginBackup`] is under way. Answer: `Snapshot`.
    Snapshot { began: Timestamp, step: SnapshotStep },
    /// From level 4 on. Lets a regular file's owner compact it, whatever its mode, and even while it
    /// runs. Answer: `Capability`.
    Migrate(FileId),
}

impl Query {
    /// Whether it is part of a long read that should give way to every job.
    pub fn is_background(&self) -> bool {
        matches!(self, Self::Snapshot { step: SnapshotStep::Rows(_) | SnapshotStep::Drift(_), .. })
            || matches!(
                self,
                Self::Scan { .. } | Self::ScanNames(_) | Self::ScanInodes(_) | Self::Deletions(_)
            )
    }

    /// Whether it is an operator's, who must be able to ask what is wrong and to check what is stored.
    pub fn is_inspection(&self) -> bool {
        matches!(self, Self::Report | Self::Scan { .. } | Self::Snapshot { .. })
            || matches!(self, Self::ScanNames(scan) if scan.is_inspection)
    }
}

/// A request that is logged. Those with a `dir` go to the stripe of `name`, the rest to the
/// inode's shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Always exclusive. With `open` it opens a new file whatever its mode. Answer: `Found`.
    Create { dir: FileId, name: Name, node: NewNode, open: Option<Rights> },
    /// Answer: `Done`.
    Link { dir: FileId, name: Name, file: FileId },
    /// Answer: `Done`.
    Unlink { dir: FileId, name: Name },
    /// Answer: `Done`, or `ESTALE` if the name stands for another directory than `only`.
    RemoveDir { dir: FileId, name: Name, only: Option<FileId> },
    /// One stage of removing a regular file that is not in use. Answer: `Done`, `EBUSY` if it is to
    /// be spared, or `EAGAIN` if it has not been watched for long enough.
    Expire { dir: FileId, name: Name, expiry: Expiry },
    /// `to_stripes` is the client's hint for `to_dir`. Answer: `Done`.
    Rename {
        dir: FileId,
        name: Name,
        to_dir: FileId,
        to_name: Name,
        to_stripes: Stripes,
        mode: RenameMode,
    },
    /// With a capability to write, setting the size needs no permission. Answer: `Node`, or
    /// `Truncated`.
    SetAttr { file: FileId, set: SetAttr, capability: Option<Capability> },
    /// `None` removes the attribute. Answer: `Done`.
    SetXattr { file: FileId, name: Bytes, value: Option<Bytes>, mode: XattrMode },
    /// Answer: `Committed`, `EBUSY` if a segment has to be compacted first, or `ESTALE` if the session
    /// is not registered under `token`. With `is_last` its success also deregisters the session,
    /// so that no reader has to ask.
    Commit { capability: Capability, commit: Commit, token: FencingToken, is_last: bool },
    /// Answer: `Barrier`, or `EAGAIN`.
    Lock { file: FileId, lock: FileLock },
    /// Splits a directory by hand; zero stripes means one on every shard, and may widen it. Answer: `Done`.
    Split { dir: FileId, stripes: u16 },
    /// These objects from [`Query::Garbage`] are deleted. Answer: `Done`.
    Swept(Vec<ObjectId>),
    /// To the [`QUOTA_MASTER`](crate::quota::QUOTA_MASTER), which then tells the others. Answer: `Done`.
    SetLimit(SetLimit),
    /// From an audit: compactions that began under a map before this epoch may have lost their
    /// objects, and must not be committed behind its back. Answer: `Done`.
    BarCompactions { epoch: u64 },
    /// From level 4 on. Unlinks all of these names of one stripe, or none. They are in order, and at most
    /// [`MOST_UNLINKS`]. Answer: `Done`.
    UnlinkAll { dir: FileId, names: Vec<Name> },
    /// From level 4 on, as is the next. Takes a delegation, or makes the session's own exclusive, if no other
    /// session's locks or delegations stand in the way. Answer: `Delegated`. If some do, it is a `Lock` of
    /// `or_else`, and without that it does nothing and answers `Barrier`.
    Delegate { file: FileId, delegation: Delegation, or_else: Option<FileLock> },
    /// Returns a delegation, and sets the locks that were held under it. Answer: `Done`.
    Undelegate { file: FileId, generation: Generation, locks: Vec<FileLock> },
    /// From level 4 on, to the shard of the deleted inode. Restores the name in `dir`. Answer: `Done`, or `ESTALE`
    /// if the deletion has expired or been undone.
    Undelete { id: DeletionId, dir: FileId },
    /// From level 4 on. The capability is for [`FileId::NONE`], so it takes the servers' key. Answer: `Done`.
    Order(Capability, Box<Order>),
    /// From level 4 on, to the home of `dir`. Makes and opens a regular file without a name, as `O_TMPFILE` does.
    /// Answer: `Node`.
    CreateUnnamed { dir: FileId, node: NewNode, open: Rights },
}

/// A file must be watched for the [`READER_GRACE`](crate::timeouts::READER_GRACE) before it can be
/// removed. It is spared if it was open meanwhile, or if any of its three times is `since` or later.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Expiry {
    Watch,
    /// Answers as `Remove` would.
    Rehearse {
        since: Timestamp,
    },
    Remove {
        since: Timestamp,
    },
}

/// What a create is to make.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NewNode {
    pub kind: Kind,
    pub mode: u16,
    /// The shard applies it, unless the directory has a default ACL.
    pub umask: u16,
    pub device: u32,
    /// What a symlink points to.
    pub target: Bytes,
    /// From level 4 on. The session gets [`Delegation::CREATOR`] of a regular file.
    #[serde(skip)]
    pub is_delegated: bool,
}

crate::optional_fields!(NewNode { is_delegated });

impl NewNode {
    pub fn new(kind: Kind, mode: u16) -> Self {
        Self { kind, mode, umask: 0, device: 0, target: Bytes::new(), is_delegated: false }
    }
}

/// What a rename does about a name that is taken, as the flags of `renameat2` say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    /// `ESTALE` unless this is what it replaces.
    ReplaceOnly(FileId),
    NoReplace,
    Exchange,
}

/// Whether the attribute may or must exist already, as the flags of `setxattr` say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    Either,
    Create,
    Replace,
}

/// The attributes to set, together. The others stay.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SetAttr {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub accessed: Option<SetTime>,
    pub modified: Option<SetTime>,
    pub layout: Option<Layout>,
    /// Sets a list, or with `None` removes it.
    pub acl: Option<(AclKind, Option<Acl>)>,
    pub project: Option<u32>,
    /// From level 4 on, with a `size` of zero.
    #[serde(skip)]
    pub rewrite: Option<Rewrite>,
    /// From level 4 on, for root, and with no other attribute.
    #[serde(skip)]
    pub is_immutable: Option<bool>,
}

crate::optional_fields!(SetAttr { rewrite, is_immutable });

/// What a session that empties a file wants along with that, so that it can go on as the creator of a new file would.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    /// To register as a writer with.
    pub generation: Generation,
    /// That of an exclusive delegation.
    pub delegation: Option<Generation>,
}

/// `Now` is by the leader's clock, and takes less permission than naming a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    Now,
    To(Timestamp),
}

/// Makes a session's writes to one file visible, all or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Commit {
    pub mode: CommitMode,
    /// Ranges of offsets to make holes of, before the extents are laid down. In order, and disjoint.
    pub holes: Vec<Range<u64>>,
    /// Later ones cover earlier ones. Their objects are synced, and in no other commit.
    pub extents: Vec<Extent>,
    /// The file grows to this size, and to the end of the last extent, if it is smaller.
    pub min_size: u64,
    /// The session gives up every object of this file with a serial below this that is not
    /// committed by now. A later commit that names one is refused, so they can be collected.
    pub abandon_below: u64,
    /// For how long the shard may keep it back, so that others share its entry in the log.
    pub linger_ms: u8,
    /// From level 4 on. Without it the file is modified at the time of the commit's log entry.
    #[serde(skip)]
    pub last_write: Option<LastWrite>,
    /// From level 4 on. Its success also returns this delegation.
    #[serde(skip)]
    pub returns: Option<Generation>,
}

crate::optional_fields!(Commit { last_write, returns });

/// When the last of a commit's writes was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastWrite {
    /// So long before the request was first sent. Clients tell this, so that no client's clock is stored.
    Ago(Duration),
    /// By the leader's clock. The leader logs this, so that its own waits do not count.
    At(Timestamp),
}

impl Commit {
    /// The file data that it carries itself.
    pub fn inline_bytes(&self) -> u64 {
        self.extents.iter().filter(|extent| extent.is_inline()).map(Extent::bytes).sum()
    }

    /// Whether it changes what a read shows, and so must have been made under write locks.
    pub fn writes(&self) -> bool {
        let is_empty = self.holes.is_empty() && self.extents.is_empty() && self.min_size == 0;
        self.mode == CommitMode::Write && !is_empty
    }
}

/// How a commit's extents relate to the file as it then is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitMode {
    #[default]
    Write,
    /// The same bytes in fewer extents: times and size stay. Refused with `EAGAIN` unless the
    /// segment is still at this version.
    Compact { segment: u64, version: u64 },
    /// The same, begun under the map of `epoch`. Refused with `ESTALE` if that is
    /// [barred](Change::BarCompactions).
    CompactSince { segment: u64, version: u64, epoch: u64 },
}

impl CommitMode {
    /// The segment and the version of a compaction.
    pub fn compacted(self) -> Option<(u64, u64)> {
        match self {
            Self::Write => None,
            Self::Compact { segment, version } | Self::CompactSince { segment, version, .. } => {
                Some((segment, version))
            }
        }
    }
}

/// Each [`Query`] and [`Change`] says which of these it gets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Found(Found),
    /// `EEXIST` to a create that opens nothing, with what a lookup would find.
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
    /// `Locked` as [level 3](crate::level3) has it.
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
        /// The barrier of the delegation, if that is granted.
        delegated: Option<u64>,
    },
    Deletions {
        page: Vec<Deletion>,
        next: Option<DeletionId>,
    },
    Retention(Duration),
    Snapshot(SnapshotPage),
    Capability(Capability),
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
}

crate::optional_fields!(Opened { bytes_left, is_reusable, owes_atime });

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

impl Change {
    /// Whether it sets file locks, or asks for the right to.
    pub fn is_about_locks(&self) -> bool {
        matches!(self, Self::Lock { .. } | Self::Delegate { .. } | Self::Undelegate { .. })
    }

    pub fn needs_level_4(&self) -> bool {
        match self {
            Self::SetAttr { set, .. } => set.rewrite.is_some() || set.is_immutable.is_some(),
            Self::Commit { commit, .. } => commit.returns.is_some(),
            Self::Order(..) => true,
            Self::Create { node, .. } => node.is_delegated,
            Self::SetLimit(set) => set.retention.is_some(),
            Self::CreateUnnamed { .. } => true,
            change => matches!(change, Self::Delegate { .. } | Self::Undelegate { .. }),
        }
    }

    /// The name whose stripe takes it, unless it goes to an inode's shard.
    pub fn name(&self) -> Option<(FileId, &Name)> {
        match self {
            Self::Create { dir, name, .. }
            | Self::Link { dir, name, .. }
            | Self::Unlink { dir, name }
            | Self::RemoveDir { dir, name, .. }
            | Self::Expire { dir, name, .. }
            | Self::Rename { dir, name, .. } => Some((*dir, name)),
            Self::UnlinkAll { dir, names } => Some((*dir, names.first()?)),
            _ => None,
        }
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
                Query::Segments { .. } => "segments",
                Query::Write { .. } | Query::Room { .. } => "write",
                Query::Flush { .. } | Query::IsSilent(_) => "flush",
                Query::BeginUse { .. } | Query::EndUse { .. } => "use",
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
                Query::TestLock { .. } | Query::Waiting(_) => "testlock",
                Query::Watch(_) | Query::Alert(_) => "watch",
                Query::Renew { .. }
                | Query::Hold { .. }
                | Query::AwaitEnd(_)
                | Query::KeepLocks
                | Query::Remains(_)
                | Query::Reported(_) => "renew",
                Query::ScanNames(_) | Query::ScanInodes(_) | Query::Deletions(_) => "scan",
                Query::Snapshot { .. } => "backup",
                Query::Judge(_) | Query::Garbage | Query::RoomInTrash { .. } => "collect",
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
                Change::Link { .. } => "link",
                Change::Unlink { .. } | Change::UnlinkAll { .. } => "unlink",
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
            },
        }
    }
}

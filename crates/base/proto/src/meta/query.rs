//! Requests that only read.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CutId, Table};
#[cfg(doc)]
use super::{Found, MOST_MISSES, Node, Page};
use crate::data::ObjectId;
use crate::lock::{Ahead, CensusId, FileLock, Generation, LockWait, UseMode};
use crate::pool::PoolName;
use crate::quota::Account;
use crate::recovery::SnapshotStep;
use crate::scan::ScanNames;
use crate::undelete::FindDeletions;
use crate::{Capability, FileId, Name, Rights, SessionId, Timestamp};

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
    /// For the lookup of a file that is about to be opened with these rights.
    pub fn walk_to(rights: Rights) -> Self {
        if rights == Rights::READ { Self::WalkToRead } else { Self::WalkToWrite(rights) }
    }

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
    /// Retired: level 3's `BeginUse`, `Acknowledge` and `EndUse` of a mapping. It is refused.
    CaughtUp { file: FileId, seen: Option<u64> },
    /// Waits until the other sessions that map the file have acknowledged this version, or have been fenced.
    /// `waited_ms` is retired. Answer: `HasMappers`.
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
    /// Whether deleted files take room that a write could get. If a write `is_refused`, they give way on the disks that the map calls full.
    /// Answer: `Done`, or `ENOSPC` if this shard has none, or `EOPNOTSUPP` if no project has ever kept any.
    RoomInTrash { is_refused: bool },
    /// Looks for up to [`MOST_MISSES`] names of one stripe. Answer: `Found`, with locks for all, if all are
    /// absent. Otherwise `EEXIST`. From level 4.
    Absent { dir: FileId, names: Vec<Name> },
    /// From level 4 on, for the session whose [backup](crate::recovery::Order::BeginBackup) is under way. Answer: `Snapshot`.
    Snapshot { began: Timestamp, step: SnapshotStep },
    /// From level 4 on. Lets a regular file's owner compact it, whatever its mode, and even while it
    /// runs. Answer: `Capability`.
    Migrate(FileId),
    /// From level 5 on. The ids that these directories, whose home is here, had before they were removed and
    /// restored. Answer: `Forebears`.
    Forebears(Vec<FileId>),
    /// From level 5 on, as is the next. Those of these files whose [rewrite](super::CommitMode::Rewrite) no backup
    /// [holds up](crate::recovery::Retention::holds_up_rewrites). Answer: `Files`.
    Rewritable(Vec<FileId>),
    /// As `RoomInTrash`, for a write to this pool that is refused. Files give way only where it could use the room.
    RoomInPool(PoolName),
    /// From level 5 on. Answer: `Done`, once it is logged.
    ReportLoss { capability: Capability, report: LossReport },
    /// Only mounts of 0.5 ask this, about silent writers. Answer: `EAGAIN`, so that their syncs excuse none of those.
    AwaitEvictions(Vec<SessionId>),
    /// From level 5 on. Answer: `Done` if `holder` is known to have ended with a lock that stood in the way of
    /// this one, or else `ENOENT`.
    TakenOver { file: FileId, lock: FileLock, holder: SessionId },
    /// From level 5 on. The committed extents within `bytes`, all in one answer. Answer: `Segments` that have only
    /// those, or `EFBIG` if they do not fit.
    Extents { capability: Capability, bytes: Range<u64> },
    /// From level 6 on. Those of these directories that another session watches. Answer: `Files`.
    Watched(Vec<FileId>),
    /// From level 6 on, to the root's shard. Keeps this place in the line of those who would move a watched directory
    /// for one more lease, or joins that line. Answer: `Ahead`.
    MoveTurn(u64),
    /// From level 6 on. The file at an instant when no session, not even this one, has unflushed writes that a `read`
    /// of these bytes would show, or else a `stat`. Answer: as to `Extents`, and for a `stat` without any.
    AtRest { file: FileId, read: Option<(Capability, Range<u64>)>, awaits_silent: bool },
    /// From level 6 on, as is the next. Answer: `Time`.
    Time,
    /// Answer: `Done`, or `ETXTBSY` while a session runs the file.
    Writable(FileId),
    /// From level 6 on and for root, as is the next. Answer: `Feed`, or `ENOENT` if the shard lacks that reader.
    Feed { reader: Name, from: crate::feed::Mark, enough: u32 },
    /// Answer: `FeedReaders`.
    FeedReaders,
}

/// What a session has to say of a file's [lost writers](crate::LostWriters).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossReport {
    /// It has dropped writes, and deregisters up to this generation.
    Dropped(Generation),
    /// A call has told a program of the loss.
    Told,
}

impl Query {
    /// Whether it asks for a few rows by their keys, as a `stat` or an `open` does.
    pub fn is_lookup(&self) -> bool {
        matches!(self, Self::Lookup { .. } | Self::Inode { .. } | Self::Absent { .. })
    }

    /// Whether it is part of a long read that should give way to every job.
    pub fn is_background(&self) -> bool {
        matches!(self, Self::Snapshot { step: SnapshotStep::Rows(_) | SnapshotStep::Drift(_), .. })
            || matches!(self, Self::Feed { .. })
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

//! The few things that can be done to a shard. Every change is a list of them.

use std::collections::BTreeMap;

use bytes::Bytes;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use shoal_proto::data::{Layout, ObjectId};
use shoal_proto::lock::{FencingToken, FileLock, HeldLock, LockKey, LockMode};
use shoal_proto::meta::{Commit, SetTime, XattrMode};
use shoal_proto::quota::SetLimit;
use shoal_proto::recovery::Drift;
use shoal_proto::undelete::{DeletionId, Orphan};
use shoal_proto::{Access, Attr, Entry, Errno, FileId, Kind, Name, SessionId, Stripes, Timestamp};

use crate::fact::MAX_LINKS;
use crate::file_locks::FileLocks;
use crate::segment::Root;
use crate::tables::PURGED;
use crate::{
    BackupStep, Backups, Delegate, Fact, Keep, Probe, Registration, View, Writers, content,
};

/// The most that one inode's extended attributes may hold, names and values together.
pub(crate) const XATTR_BYTES: usize = 128 << 10;

/// An inode as it is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inode {
    pub attr: Attr,
    /// What a symlink points to.
    pub target: Bytes,
    pub writers: Writers,
    /// Links that are prepared. They commute, so only this keeps a crowd of them within the limit.
    pub(crate) reserved_links: u32,
    /// It may have rows beyond one segment: objects, writers or extended attributes. Most
    /// inodes never do, and are first written, and deleted, without searching for any.
    pub(crate) has_extras: bool,
    /// It has no name, and counts against quotas until it is reaped. From level 3 on that is so for every
    /// regular file, and before only for one that is written.
    pub(crate) counts_unlinked: bool,
    /// What the first session to abandon objects would have in `ABANDONED`. Most files have no other.
    pub(crate) abandoned: Option<(SessionId, u64)>,
    /// Segments, by index, that a truncation or a hole took away at this version of the file, and
    /// whose rows may still be stored. `attr.stored` counts their bytes until they are reclaimed.
    pub(crate) dropped: RangeMap<u64, u64>,
}

/// One part of a change, on one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Writes nothing: the plan rests on this.
    Expect(Probe, Fact),
    /// Makes a name that stands for `from` stand for `to`.
    Bind {
        dir: FileId,
        name: Name,
        from: Option<Entry>,
        to: Option<Entry>,
    },
    Make(Inode),
    Link(FileId),
    Unlink(FileId),
    /// An `Unlink` by a rename onto the inode's name.
    Replaced(FileId),
    /// An inode was renamed; if it is a directory, perhaps to a new parent.
    Renamed {
        file: FileId,
        parent: Option<FileId>,
    },
    Update(FileId, Update),
    SetXattr {
        file: FileId,
        name: Bytes,
        value: Option<Bytes>,
        mode: XattrMode,
    },
    Commit {
        file: FileId,
        session: SessionId,
        token: FencingToken,
        commit: Commit,
        author: Author,
        /// The writer is deregistered.
        is_last: bool,
    },
    Lock(FileId, HeldLock),
    /// On a directory's home: drops the names that now belong to other stripes.
    Split {
        dir: FileId,
        version: u64,
        stripes: Stripes,
    },
    /// On each other shard of a split: a copy of the inode, and its share of the names.
    AddStripe {
        attr: Attr,
        names: Vec<(Name, Entry)>,
    },
    /// Writes nothing: the leader counts these cache locks, which the home of a split has recalled
    /// in vain, as held for one more lease.
    Inherit(Vec<(LockKey, SessionId)>),
    RemoveStripe(FileId),
    /// Writes nothing: the leader keeps a snapshot of this stripe, for a listing.
    Pin(FileId),
    /// Writes nothing: the leader begins to watch for opens of this file.
    Watch(FileId),
    /// Writes nothing: the file's times are all before `since`, and the leader has seen no open.
    Idle {
        file: FileId,
        since: Timestamp,
    },
    Swept(Vec<ObjectId>),
    /// Deletes some more of the rows that a truncation, a hole or reaping has left of this file.
    Reclaim(FileId),
    SetLimit(SetLimit),
    BarCompactions(u64),
    /// From level 4 on, as are the next two. If the delegation cannot be had, it sets the lock, if there is one.
    Delegate(Delegate, Option<FileLock>),
    /// Ends a delegation up to this generation, and sets the locks that were held under it.
    Undelegate(Registration, Vec<FileLock>),
    Register(Registration),
    /// From level 4 on, as is the next. On each stripe of a directory that gets more of them: drops the names
    /// that now belong to other stripes, and takes these from them.
    Widen {
        dir: FileId,
        version: u64,
        stripes: Stripes,
        names: Vec<(Name, Entry)>,
    },
    /// Sets [`Attr::has_automatic_width`].
    AllowWidening(FileId),
    /// From level 4 on, as is the next. Records the deletion that the steps before it have made.
    Keep(Keep),
    /// Undoes a deletion of `file`, which is in `project` afterwards.
    Restore {
        id: DeletionId,
        file: FileId,
        project: u32,
    },
    /// From level 4 on, as is the next.
    Backup(BackupStep),
    Repair(Repair),
    /// From level 5 on. The restored directory `heir` takes over what was deleted in `old`.
    Succeed {
        old: FileId,
        heir: FileId,
    },
    /// From level 5 on. Sets [`Attr::has_fixed_width`].
    FixWidth(FileId),
    /// From level 5 on. Follows a purge's unlink, so that the change time which that has moved spares no other name.
    Purged {
        file: FileId,
        since: Timestamp,
    },
    /// From level 6 on, as is the next. Only while the change feed has readers.
    Note(crate::Note),
    Feed(Box<shoal_proto::feed::Order>),
}

/// What only `fsck --repair` does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Repair {
    Links(FileId, u32),
    /// Sets a stripe's size and links from its names.
    CountNames(FileId),
    /// Deletes a name whose directory is not there.
    DropName(FileId, Name),
    Usage(Drift),
    /// Only release 0.4 logs it. As `Stripes`, and drops the names that then belong to other stripes.
    Widen(FileId, Stripes),
    /// Only release 0.4 logs it. Raises [`Attr::salvages`].
    Salvage(FileId),
    /// From level 5 on. Marks or unmarks those of the objects that extents still refer to.
    WriteOff {
        objects: Vec<ObjectId>,
        is_lost: bool,
    },
    /// From level 5 on, as are the next two. Gives its first link to an inode that has none.
    Relink(FileId),
    /// Sets a directory's parent, even if the directory is immutable.
    Parent(FileId, FileId),
    /// Gives a stripe the map that others have. It keeps its names until each is moved.
    Stripes(FileId, Stripes),
    /// From level 5 on. The file takes no writes until it is down to so many names.
    CountedLinks(FileId, u32),
}

/// Attributes to set, already judged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Update {
    pub access: Access,
    pub layout: Layout,
    pub size: Option<u64>,
    pub accessed: Option<SetTime>,
    pub modified: Option<SetTime>,
    /// What [`Attr::is_mtime_set`] becomes along with `modified`.
    #[serde(skip)]
    pub marks_mtime: bool,
    #[serde(skip)]
    pub is_immutable: Option<bool>,
}

shoal_proto::optional_fields!(Update { marks_mtime, is_immutable });

/// Why steps cannot be taken.
#[derive(Debug, PartialEq)]
pub(crate) enum Obstacle {
    /// They were planned from facts that no longer hold; a new plan may do.
    Outdated,
    Refused(Errno),
}

impl From<Errno> for Obstacle {
    fn from(errno: Errno) -> Self {
        Self::Refused(errno)
    }
}

impl Inode {
    /// Whether it is a regular file without a name that counts against no quota.
    pub fn is_refunded(&self) -> bool {
        self.attr.kind == Kind::File && self.attr.links == 0 && !self.counts_unlinked
    }

    /// Whether it has no name, and has not been reaped.
    pub(crate) fn is_in_grace(&self) -> bool {
        self.attr.links == 0 && self.attr.orphan != Orphan::Shelved
    }

    pub(crate) fn new(attr: Attr, target: Bytes) -> Self {
        Self {
            attr,
            target,
            writers: Writers::default(),
            reserved_links: 0,
            has_extras: false,
            counts_unlinked: false,
            abandoned: None,
            dropped: RangeMap::new(),
        }
    }

    /// Whether `attr.stored` may count bytes that are no longer part of the file.
    pub fn is_reclaiming(&self) -> bool {
        !self.dropped.is_empty()
    }

    /// Whether this stored segment is no longer part of the file.
    pub(crate) fn has_dropped(&self, root: &Root) -> bool {
        self.dropped.get(&root.index).is_some_and(|version| root.version < *version)
    }
}

/// What the one who changes a file is to its group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Author {
    Member,
    Root,
    Outsider,
}

impl Author {
    /// What its change leaves of a mode.
    pub(crate) fn leaves(self, mode: u16) -> u16 {
        match self {
            Self::Root => mode,
            _ => Access::after_write(mode, self == Self::Member),
        }
    }
}

impl Step {
    /// All of a record's steps are checked before any is taken. Taking one cannot fail.
    pub(crate) fn check(&self, view: View<'_>, locks: &FileLocks) -> Result<(), Obstacle> {
        let holds = |is_true: bool| is_true.then_some(()).ok_or(Obstacle::Outdated);
        let existing = |file: &FileId| view.attr(*file).ok_or(Errno::Stale);
        match self {
            Self::Expect(probe, fact) => holds(probe.read(view) == *fact),
            Self::Bind { dir, name, from, .. } => holds(view.entry(*dir, name) == *from),
            Self::Link(file) => holds(
                view.inode(*file)
                    .is_some_and(|it| it.attr.links.saturating_add(it.reserved_links) < MAX_LINKS),
            ),
            Self::Split { dir, version, .. } | Self::Widen { dir, version, .. } => {
                holds(view.attr(*dir).is_some_and(|attr| attr.version == *version))
            }
            Self::Commit { file, session, token, commit, .. } => content::check(
                view,
                &view.inode(*file).ok_or(Errno::Stale)?,
                *session,
                *token,
                commit,
            ),
            Self::SetXattr { file, name, value, mode } => {
                Ok(check_xattr(view, *file, name, value.as_ref(), *mode)?)
            }
            Self::Lock(file, wanted) => check_lock(view, locks, *file, *wanted),
            Self::Delegate(_, None) => Ok(()),
            Self::Delegate(new, Some(_)) if locks.may_delegate(*new) => {
                Ok(existing(&new.file).map(drop)?)
            }
            Self::Delegate(Delegate { file, session, .. }, Some(lock)) => {
                check_lock(view, locks, *file, HeldLock { session: *session, lock: *lock })
            }
            Self::Undelegate(Registration { file, session, generation }, held) => {
                holds(held.is_empty() || locks.is_settled(*file))?;
                Ok(locks.check_handed_back((*file, *session, *generation), held)?)
            }
            Self::Idle { file, since } => {
                let attr = existing(file)?;
                let is_as_purged = |(idle_since, left)| idle_since <= *since && left == attr;
                let is_old = attr.accessed.max(attr.modified).max(attr.changed) < *since
                    || PURGED.get(view.0, file).is_some_and(is_as_purged);
                is_old.then_some(()).ok_or(Errno::Busy.into())
            }
            Self::Restore { id, file, .. } => {
                holds(view.undoable(*id).is_ok_and(|it| it.entry.file == *file))
            }
            Self::Backup(step) => Ok(Backups::load(view.0).check(*step)?),
            Self::Feed(order) => Ok(crate::Feed::check(view.0, order)?),
            // A first plan takes the inode for mutable, which saves it a round trip.
            Self::Unlink(file) | Self::Replaced(file) | Self::Renamed { file, .. } => {
                holds(view.attr(*file).is_none_or(|attr| !attr.is_immutable))
            }
            // These rest on what other steps of the same plan expect.
            Self::Make(_)
            | Self::Keep(_)
            | Self::Note(_)
            | Self::Purged { .. }
            | Self::Succeed { .. }
            | Self::Update(..)
            | Self::AddStripe { .. }
            | Self::AllowWidening(_)
            | Self::FixWidth(_)
            | Self::RemoveStripe(_)
            | Self::Inherit(_)
            | Self::Pin(_)
            | Self::Watch(_)
            | Self::Swept(_)
            | Self::Repair(_)
            | Self::BarCompactions(_)
            | Self::SetLimit(_)
            | Self::Register(_)
            | Self::Reclaim(_) => Ok(()),
        }
    }
}

fn check_lock(
    view: View<'_>,
    locks: &FileLocks,
    file: FileId,
    wanted: HeldLock,
) -> Result<(), Obstacle> {
    if !locks.is_settled(file) || locks.awaits_recall(file, wanted) {
        return Err(Obstacle::Outdated);
    }
    if wanted.lock.mode != LockMode::Unlocked {
        view.attr(file).ok_or(Errno::Stale)?;
    }
    Ok(locks.check(file, wanted)?)
}

pub(crate) fn xattr_bytes(xattrs: &BTreeMap<Bytes, Bytes>) -> usize {
    xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
}

fn check_xattr(
    view: View<'_>,
    file: FileId,
    name: &Bytes,
    value: Option<&Bytes>,
    mode: XattrMode,
) -> Result<(), Errno> {
    let mut others = view.xattrs(file);
    let exists = others.remove(name).is_some();
    let held = xattr_bytes(&others);
    match (value, mode) {
        (None, _) | (_, XattrMode::Replace) if !exists => Err(Errno::NoAttribute),
        (Some(_), XattrMode::Create) if exists => Err(Errno::Exists),
        (Some(value), _) if held + name.len() + value.len() > XATTR_BYTES => Err(Errno::NoSpace),
        _ => Ok(()),
    }
}

//! Requests that the shard logs.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Commit;
#[cfg(doc)]
use super::{MOST_UNLINKS, Query};
use crate::data::{Layout, ObjectId};
use crate::lock::{Delegation, FencingToken, FileLock, Generation};
use crate::quota::SetLimit;
use crate::recovery::Order;
use crate::undelete::DeletionId;
use crate::{Acl, AclKind, Capability, FileId, Kind, LentId, Name, Rights, Stripes, Timestamp};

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
    /// From level 6 on, to any shard. Answer: `Ids`.
    LendIds,
    /// From level 6 on, to any stripe of `dir`. Of a page of its names `after` this one, unlinks all that are no
    /// directories, or none. Answer: `More`, or `Done` at the stripe's end.
    Drain { dir: FileId, after: Option<Name> },
    /// From level 6 on, for root. Answer: `Done`.
    Feed(Box<crate::feed::Order>),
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
    /// From level 6 on. The session gets [`Delegation::CREATOR`] of a regular file.
    #[serde(skip)]
    pub is_delegated: bool,
    /// From level 5 on. No link may name the file of a [`Change::CreateUnnamed`].
    #[serde(skip)]
    pub stays_unnamed: bool,
    /// From level 6 on. The id of a regular file, or `ESTALE` if it is not this session's to give. If the id's
    /// shard is not the name's, the file is opened only once that shard has answered a [`Query::Reopen`].
    #[serde(skip)]
    pub id: Option<LentId>,
    /// From level 6 on. The caller will open the old file if the name is taken, so that is answered with `Exists`.
    #[serde(skip)]
    pub or_open: bool,
}

crate::optional_fields!(NewNode { is_delegated, stays_unnamed, id, or_open });

impl NewNode {
    pub fn new(kind: Kind, mode: u16) -> Self {
        Self {
            kind,
            mode,
            umask: 0,
            device: 0,
            target: Bytes::new(),
            is_delegated: false,
            stays_unnamed: false,
            id: None,
            or_open: false,
        }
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
    /// Retired, and ignored.
    pub delegation: Option<Generation>,
}

/// `Now` is by the leader's clock, and takes less permission than naming a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    Now,
    To(Timestamp),
}

impl Change {
    /// Whether it sets file locks, or asks for the right to.
    pub fn is_about_locks(&self) -> bool {
        matches!(self, Self::Lock { .. } | Self::Delegate { .. } | Self::Undelegate { .. })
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

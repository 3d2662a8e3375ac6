//! What backups and `fsck --repair` ask of the servers. `docs/design/backup.md` gives the rules.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::data::{Object, ObjectId};
use crate::level::Level;
use crate::quota::{Account, Amount};
use crate::{FileId, Name, NodeId, Term, Timestamp};

/// The directory in the root where a repair puts what it cannot leave in place.
pub const LOST_AND_FOUND: &str = "lost+found";

/// By how much the inodes of each user, group and project count for more than the quotas have recorded.
pub type Drift = Vec<([Account; 3], Amount)>;

/// A change that only an operator may ask for.
///
/// The shard checks each flaw again, and refuses with `ESTALE` to repair one that is not there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Begins an attempt, which `began` names. From now on the shard retains up to `limit` bytes of the
    /// objects that compaction replaces. `EBUSY` while another session has an attempt under way.
    BeginBackup { began: Timestamp, limit: u64 },
    /// Ends that attempt. One that `is_saved` takes the last backup's place.
    EndBackup { began: Timestamp, is_saved: bool },
    /// To the stripe of that name.
    MakeLostAndFound,
    /// To the shard that stores the name, whose inode or directory is not there.
    DropDangling(Link),
    /// To the inode's shard, as are the next three. Takes a name from a directory that also has the name `kept`.
    DropSecondName { link: Link, kept: (FileId, Name) },
    /// Sets the count of links, unless the inode has changed.
    SetLinks { file: FileId, changed: Timestamp, links: u32 },
    /// Gives an unreachable inode its only name, in the directory `lost`, unless the inode has changed.
    Adopt { file: FileId, changed: Timestamp, lost: FileId },
    /// Release 0.4's repair sends it before it destroys a damaged file's extents. It is refused.
    SetAside { link: Link, changed: Option<Timestamp>, lost: Option<FileId> },
    /// To a stripe of this directory, which counts its names again.
    CountNames(FileId),
    /// To a stripe of a directory. Makes the missing stripes, without names, and gives its map to the others.
    AddStripes { dir: FileId, parent: FileId },
    /// Adds this to what the quotas have recorded.
    CorrectUsage(Drift),
    /// From level 5 on. Marks objects that files refer to as lost, or takes the mark off again. The files keep
    /// their extents.
    WriteOff { objects: Vec<ObjectId>, is_lost: bool },
    /// From level 5 on, as are the next two. To the shard that stores a name which belongs to another stripe.
    MoveName(Link),
    /// To the inode's shard, as is the next. Makes the directory of a directory's name its parent.
    SetParent(Link),
    /// Moves a directory that is its own ancestor into the directory `lost`.
    BreakCycle { link: Link, lost: FileId },
    /// From level 5 on, to the home of a directory. Gives its owners, mode, lists, layout and flags to the other stripes.
    MatchStripes(FileId),
    /// From level 6 on, to the stripe of that name. Adds the inode's number to the name of a lost+found that others
    /// than root may enter.
    RenameLostAndFound,
}

/// A name, and the inode that it stands for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub dir: FileId,
    pub name: Name,
    pub file: FileId,
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.name.to_string();
        write!(f, "`{}` in directory {} names inode {}", name.escape_debug(), self.dir, self.file)
    }
}

/// The steps of a snapshot of all shards. Every shard must have taken each of the first three before any
/// takes the next, all in one term.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotStep {
    /// The leader decides no transaction for so long. It answers once its earlier decisions have applied everywhere.
    Pause {
        millis: u16,
    },
    Take,
    /// Ends the pause. `ESTALE` if it had run out.
    Resume,
    /// The snapshot's rows from this key on, as a restore needs them.
    Rows(Bytes),
    /// The snapshot's [`Drift`], from this cursor on. Only the sum of all shards' pages has a meaning.
    Drift(Bytes),
}

/// The answer to a [`SnapshotStep`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SnapshotPage {
    pub term: Term,
    /// Encoded pairs of a key and a value, one after another.
    pub rows: Bytes,
    pub drift: Drift,
    /// Where to go on from, if there is more.
    pub next: Option<Bytes>,
}

/// The managers' part of a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManagersBackup {
    pub formation: u64,
    pub level: Level,
    /// Who must be given each shard.
    pub shards: Vec<Vec<NodeId>>,
    pub managers: Vec<NodeId>,
    /// As in a [`SnapshotPage`].
    pub rows: Bytes,
}

/// What one shard, or all, retain for the last backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub began: Timestamp,
    /// No object that compaction has replaced since was let go for want of room.
    pub is_whole: bool,
    /// On the object servers' disks, at most.
    pub bytes: u64,
    pub limit: u64,
}

impl Retention {
    /// One file's share keeps a whole pack, so each share counts as that.
    pub fn cost_of(object: &Object) -> u64 {
        u64::from(object.fragment_bytes()) * u64::from(object.placement.fragments())
    }

    /// Whether the servers should leave the backup's files on this shard as they are. A quarter of the limit is
    /// left for the clients' compactions, which cannot wait. A limit of zero asks for nothing to be retained.
    pub fn holds_up_rewrites(&self) -> bool {
        self.limit > 0 && self.bytes > self.limit / 4 * 3
    }

    pub fn join(self, other: Self) -> Self {
        Self {
            began: self.began.max(other.began),
            is_whole: self.is_whole && other.is_whole && self.began == other.began,
            bytes: self.bytes.saturating_add(other.bytes),
            limit: self.limit.saturating_add(other.limit),
        }
    }
}

/// A file system's last restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub at: Timestamp,
    /// Until an operator sets this, the object servers delete no object.
    pub is_collecting: bool,
}

/// How a file system stands with its backups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub backup: Option<Retention>,
    pub restore: Option<Restore>,
}

impl Recovery {
    pub fn is_collecting(&self) -> bool {
        self.restore.is_none_or(|restore| restore.is_collecting)
    }
}

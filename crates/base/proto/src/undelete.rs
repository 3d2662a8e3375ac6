//! What shards keep of deleted files, from level 4 on. `docs/design/undelete.md` has the design.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Access, Caller, Entry, FileId, Name, Timestamp};

/// Names one deletion on the shard of its inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionId {
    /// The directory that had the name.
    pub dir: FileId,
    pub serial: u64,
}

/// A name that was removed or replaced, and that can be restored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deletion {
    pub id: DeletionId,
    pub name: Name,
    pub entry: Entry,
    /// The inode's, at the time.
    pub access: Access,
    /// The project of the directory, whose retention time applies.
    pub project: u32,
    pub deleted_by: u32,
    pub deleted_at: Timestamp,
}

impl Deletion {
    /// The right to write in the directory is not enough, or a user could read what another has deleted on purpose.
    pub fn may_be_undone_by(&self, caller: &Caller) -> bool {
        caller.owns(&self.access) || caller.uid == self.deleted_by
    }
}

/// Asks for the deletions in some directories, a page at a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FindDeletions {
    pub dirs: Vec<FileId>,
    /// Where to begin in the first of `dirs`.
    pub first_serial: u64,
    /// The greatest age, by the shard's clock.
    pub since: Duration,
}

/// What may become of an inode that has no name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Orphan {
    /// The shard removes the inode once nobody has it open. Every inode with a name has this value.
    #[default]
    Doomed,
    /// Programs may still have the inode open. It is `Shelved` once none has.
    Kept,
    /// Only a [`Deletion`] refers to the inode, which counts against no quota.
    Shelved,
    /// As `Doomed`, but the inode has never had a name, and a link may give it one.
    Unnamed,
}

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
#[serde(remote = "Self")]
pub struct Deletion {
    pub id: DeletionId,
    pub name: Name,
    pub entry: Entry,
    /// The inode's, at the time.
    pub access: Access,
    /// The project of the directory. Its retention time applies, unless there is a `filing`.
    pub project: u32,
    pub deleted_by: u32,
    pub deleted_at: Timestamp,
    #[serde(skip)]
    pub filing: Option<Filing>,
    /// Only in an answer: no project keeps this directory, but it may lead to files that one does.
    #[serde(skip)]
    pub is_only_a_way: bool,
    /// From level 5 on. The time by its shard's retention clock, which no other shard's need agree with.
    #[serde(skip)]
    pub kept_from: Option<Timestamp>,
    /// From level 5 on. The file was dropped for a full disk. The deletion stays for its time, or an earlier file
    /// of the name would pass for the latest.
    #[serde(skip)]
    pub has_given_way: bool,
}

crate::optional_fields!(Deletion { filing, is_only_a_way, kept_from, has_given_way });

/// What a deletion has from level 5 on. Such a deletion keeps its inode whichever name that loses last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filing {
    /// The directory's or the inode's, whichever keeps deleted files for longer.
    pub project: u32,
    /// How many stripes the directory had, and the version of the name's stripe. Both only rise, so a later deletion
    /// of a name has a greater rank, whatever the clocks say and whenever its shard hears of it.
    pub rank: (u16, u64),
    /// Of a directory: the last id that the shard which removed it had given out by then.
    pub last_id: Option<FileId>,
}

impl Deletion {
    /// From when its age counts.
    pub fn date(&self) -> Timestamp {
        self.kept_from.unwrap_or(self.deleted_at)
    }

    /// The right to write in the directory is not enough, or a user could read what another has deleted on purpose.
    pub fn may_be_undone_by(&self, caller: &Caller) -> bool {
        caller.owns(&self.access) || caller.uid == self.deleted_by
    }
}

/// Asks for the deletions in some directories, a page at a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct FindDeletions {
    pub dirs: Vec<FileId>,
    /// Where to begin in the first of `dirs`.
    pub first_serial: u64,
    /// The greatest age, by the shard's clock.
    pub since: Duration,
    /// Always set. Without it a server of release 0.5 leaves out a deletion's optional fields.
    #[serde(skip)]
    pub knows_level_5: bool,
}

crate::optional_fields!(FindDeletions { knows_level_5 });

/// What may become of an inode that has no name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Orphan {
    /// The shard removes the inode once nobody has it open, unless a deletion with a [`Filing`] refers to it.
    /// Every inode with a name has this value.
    #[default]
    Doomed,
    /// Programs may still have the inode open. It is `Shelved` once none has.
    Kept,
    /// Only a [`Deletion`] refers to the inode, which counts against no quota.
    Shelved,
    /// As `Doomed`, but the inode has never had a name, and a link may give it one.
    Unnamed,
}

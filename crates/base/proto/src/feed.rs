//! The change feed, from level 6 on. `docs/design/feed.md` has the design.

use serde::{Deserialize, Serialize};

use crate::{Entry, FileId, Name, ShardId, Timestamp};

/// A reader exists while this shard has it.
pub const REGISTRAR: ShardId = ShardId(0);
/// The most readers of one file system.
pub const MOST_READERS: usize = 16;

/// What has happened to one inode.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub entry: Entry,
    pub event: Event,
    /// By the clock of the leader that took the change.
    pub time: Timestamp,
    /// Those of a name's directory, or else of the inode, before and after.
    pub projects: [u32; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// It has a name, and had none: it is new, or undeleted, or was made by `O_TMPFILE`.
    Made(Place),
    Linked(Place),
    Removed(Place),
    Moved {
        from: Place,
        to: Place,
    },
    Written,
    Truncated,
    AttrsSet,
    XattrSet,
}

/// A name in a directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub dir: FileId,
    pub name: Name,
}

/// One for whom the shards keep records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reader {
    pub name: Name,
    /// `None` for all.
    pub project: Option<u32>,
    /// How far it may fall behind on each shard.
    pub most_bytes: u64,
    /// Tells it from an earlier reader of its name.
    pub registered: Timestamp,
}

impl Reader {
    pub fn wants(&self, record: &Record) -> bool {
        self.project.is_none_or(|it| record.projects.contains(&it))
    }
}

/// A point between two rows of one shard's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Changes at each vouch and restore, after which positions may come a second time.
    pub era: u64,
    /// How many bytes of records the shard had written by then.
    pub position: u64,
}

/// What root may tell a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// To the [`REGISTRAR`]. `EEXIST` if the name is taken, and `ERANGE` beyond [`MOST_READERS`].
    Register(Reader),
    /// To each other shard. It replaces another reader of that name. One that `is_late` begins with a gap, unless the
    /// shard is new.
    Enlist {
        reader: Reader,
        is_late: bool,
    },
    Deregister(Name),
    /// The reader has dealt with all before the mark, gaps included. A mark of another era clears nothing.
    Clear(Name, Mark),
}

/// How a reader stands on one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    pub reader: Reader,
    /// Those from its place to the end, other projects' records included.
    pub backlog_bytes: u64,
    pub has_gap: bool,
}

/// The next of one shard's records for one reader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub standing: Standing,
    pub start: Mark,
    /// Those that have any record for the reader.
    pub rows: Vec<PageRow>,
    /// The position after the last row that was looked at.
    pub next: u64,
    pub is_last: bool,
}

/// Records of one log entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageRow {
    /// The position after them.
    pub end: u64,
    pub records: Vec<Record>,
}

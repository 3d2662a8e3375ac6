//! What a replica needs from a disk.
//!
//! The log is the truth, and is synced before anything is acknowledged. The table is a cache of
//! the log's effects: after a crash it is somewhat behind, and the log brings it up to date. A
//! leader's may be ahead, with entries that its followers have synced: the log then starts from it.
//!
//! No call here can fail. A disk that cannot read its log or its table must restart the node, and
//! without that part if the damage lasts.

use std::ops::Range;
use std::task::Waker;

use bytes::Bytes;
pub use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};
pub use shoal_proto::{Membership, Position};
use shoal_state_machine::Store;

use crate::GroupId;
pub use crate::digest::Digest;

/// No machine has a key this high.
pub(crate) const END_OF_KEYS: &[u8] = &[0xff; 64];

/// A key and its value.
pub type Row = (Bytes, Bytes);

/// One log and one table for each of a node's groups.
pub trait Disk: Send + Sync {
    /// The groups that it holds anything of.
    fn groups(&self) -> Vec<GroupId>;

    /// `waker` is woken whenever more of the log's writes are synced.
    fn log(&self, group: GroupId, waker: Waker) -> Box<dyn Log>;

    fn table(&self, group: GroupId) -> Box<dyn Table>;

    /// Once its tables have taken all that it has let in, it will have room only for deleting.
    fn is_short_of_space(&self) -> bool;

    /// It has used up most of even that.
    fn is_full(&self) -> bool;

    /// How much log each group may keep for a member that is away.
    fn spare_log_bytes(&self) -> usize;

    /// The log is taking a surge, with room to spare, so work that nobody waits for should follow later.
    fn is_in_surge(&self) -> bool;

    /// Says whether the requests of a burst wait. If so, the log is in a surge however slowly it grows.
    fn set_in_burst(&self, is_so: bool);

    /// Runs work that may wait for the disk, and so must not be on a group's thread.
    fn run_in_background(&self, work: Box<dyn FnOnce() + Send>);

    /// Keeps a copy of a group's log, which ends at `last`, and of its table. Says whether it could.
    fn keep_copy(&self, group: GroupId, last: Position) -> bool;

    /// Its log or its table has been emptied because it was damaged, and some group has not been whole since.
    fn has_replaced_damage(&self) -> bool {
        false
    }

    /// Says whether a group could do without what was emptied so.
    fn note_need(&self, _group: GroupId, _need: Need) {}
}

/// What a replica lacks, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    Nothing,
    /// Another member is sending it.
    Offered,
    Unmet,
}

/// Whether a table can take a piece of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staging {
    Now,
    /// It is another group's turn, or room is being freed.
    Later,
    /// Not unless rows are dropped.
    InPlace,
    /// Not even then: something else has filled the disk.
    NoRoom,
}

/// One group's Raft log.
pub trait Log: Send {
    /// The head and the entries that were there before any write through this handle.
    fn recover(&self) -> (LogHead, Range<u64>);

    /// Synced entries from the start of `range`: at least one, and no more once they fill `bytes`.
    fn read(&self, range: Range<u64>, bytes: usize) -> Vec<Entry>;

    /// Queues a write. Writes reach the disk in order, each whole or not at all.
    fn write(&mut self, write: LogWrite);

    /// How many of this handle's writes are synced.
    fn synced(&self) -> u64;
}

/// All that a log holds besides its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHead {
    pub term: u64,
    /// As raft-rs numbers the members, with 0 for nobody. Or one of the marks below.
    pub vote: u64,
    pub committed: u64,
    /// The entry just before the first.
    pub base: Position,
}

impl LogHead {
    /// The replica started on an empty or old disk, and has yet to catch up. This can stand in for the vote, since
    /// a restart spends that in any case.
    pub(crate) const INCOMPLETE: u64 = u64::MAX;
    /// Plus a member's id: the table is a copy of that one's, and has yet to be compared in full.
    pub(crate) const COPIED: u64 = 1 << 63;
}

/// One change to a log, which a crash leaves whole or undone.
#[derive(Clone, Debug)]
pub struct LogWrite {
    pub head: LogHead,
    pub discard: Discard,
    /// They replace any from the first one's index on.
    pub entries: Vec<Entry>,
}

/// Which entries a write drops before it adds its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Discard {
    #[default]
    Nothing,
    ThroughBase,
    Everything,
}

/// One group's applied state.
pub trait Table: Store + Send {
    /// What the rows reflected when the table was opened.
    fn recover(&self) -> Applied;

    /// `waker` is woken whenever a prefetched row has come.
    fn wake_with(&mut self, waker: Waker);

    /// The next writes are those of this committed entry, and may [quote](Store::put_quoting) its data.
    fn enter(&mut self, _entry: &Entry) {}

    /// The writes so far are the whole effect of the log through `applied`. A crash takes the table
    /// back to one of these moments.
    fn advance(&mut self, applied: &Applied);

    /// Starts saving what has been applied, and says how far a crash could now take it back.
    fn checkpoint(&mut self) -> Position;

    /// It holds so many unsaved writes that it should be given no more.
    fn is_backlogged(&self) -> bool;

    /// The disk has no room for what has been applied. Deleting older rows makes none, since those
    /// deletions can only be saved after it.
    fn is_wedged(&self) -> bool;

    /// Says how much of the log waits to be applied, so that room is kept for it.
    fn expect(&mut self, _bytes: usize) {}

    /// Comes before [`Self::stage`]. Only rows that are due here, as a voter's only copy, may leave
    /// the disk short of space.
    fn ask_to_stage(&mut self, is_due: bool) -> Staging;

    /// Adds rows to a second set, which nobody reads.
    fn stage(&mut self, rows: &[Row]);

    /// Empties the second set.
    fn unstage(&mut self);

    /// Replaces the rows with the second set, all at once, and returns when that is durable.
    fn install(&mut self, applied: &Applied);
}

/// How much of the log a table reflects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub position: Position,
    /// A replica that has been removed and emptied keeps this, so that it can tell a member with
    /// an old disk that the group has moved on.
    pub membership: Membership,
    /// Of every write that the entries so far have made.
    pub writes: Digest,
}

impl Applied {
    /// Of a table to which nothing has been written.
    pub(crate) fn blank(position: Position, membership: Membership) -> Self {
        Self { position, membership, writes: Digest::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.position == Position::default()
    }

    /// Whether a member whose term is `term` can have applied this.
    pub(crate) fn is_well_formed(&self, term: u64) -> bool {
        let Membership { voters, learners, .. } = &self.membership;
        (1..=term).contains(&self.position.term)
            && !voters.is_empty()
            && voters.is_disjoint(learners)
    }
}

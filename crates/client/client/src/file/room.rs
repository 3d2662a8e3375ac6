//! How many bytes may be left unflushed under a quota. Nothing here waits or sends.
//!
//! A shard tells each file all that it has left, and sets nothing aside. So what a session writes to any
//! file under a quota counts against the room of all its open files that have that owner.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::HashMap;

/// What has been written under a quota to one owner's files.
#[derive(Default)]
struct Tally {
    written: u64,
    /// How much of that is no longer unflushed.
    settled: u64,
}

/// A session's, by owner.
#[derive(Default)]
pub struct Tallies(Mutex<HashMap<u32, Arc<Mutex<Tally>>>>);

impl Tallies {
    pub fn new_room(&self, owner: u32) -> Room {
        let mut all = self.0.lock();
        if !all.contains_key(&owner) {
            all.retain(|_, tally| Arc::strong_count(tally) > 1);
        }
        Room { tally: all.entry(owner).or_default().clone(), limit: None, taken: 0, counted: 0 }
    }
}

/// One file's.
pub struct Room {
    tally: Arc<Mutex<Tally>>,
    /// Under a quota, how far [`Tally::written`] may go. A commit of more might be refused.
    limit: Option<u64>,
    /// How many bytes have been written since the last commit.
    pub taken: u64,
    /// How many of those are in the tally.
    counted: u64,
}

impl Room {
    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Equal for the files that share a tally.
    pub fn sharers(&self) -> usize {
        Arc::as_ptr(&self.tally).addr()
    }

    /// The bytes that a shard knows of, if it is asked now.
    pub fn settled(&self) -> u64 {
        self.tally.lock().settled
    }

    /// Those, and this file's own.
    pub fn settled_and_own(&self) -> u64 {
        self.settled() + self.counted
    }

    /// Takes in what a shard has `left` after the `known` bytes of the tally.
    pub fn tell(&mut self, left: Option<u64>, known: u64) {
        self.limit = left.map(|left| left.saturating_add(known));
    }

    pub fn fits(&self, bytes: u64) -> bool {
        self.limit.is_none_or(|limit| bytes <= limit.saturating_sub(self.tally.lock().written))
    }

    pub fn take(&mut self, bytes: u64) {
        self.taken += bytes;
        if self.is_limited() {
            self.counted += bytes;
            self.tally.lock().written += bytes;
        }
    }

    /// All that was taken is committed or dropped, but for the bytes that are still `coming`.
    /// Returns how much of the tally that is.
    pub fn settle(&mut self, coming: u64) -> u64 {
        let ended = self.counted.saturating_sub(coming);
        (self.taken, self.counted) = (coming, self.counted - ended);
        self.tally.lock().settled += ended;
        ended
    }
}

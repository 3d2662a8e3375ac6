//! Which operations wait for what.
//!
//! An operation that is woken looks afresh at all that it needs, so a needless wake is harmless.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use serde::{Deserialize, Serialize};
use shoal_locks::{Obstacle, Scope};
use shoal_namespace::TxnId;
use shoal_proto::lock::LockKey;
use shoal_proto::{FileId, HashMap, SessionId, Time};

use crate::claims::Subject;

/// One of a leader's operations.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct OpId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A quorum has confirmed this leader.
    Confirmed,
    /// An entry of the log was applied.
    Applied,
    /// Recalled cache locks have ended.
    Cleared(Scope),
    /// What stood in the way of a demand for some of a file's bytes may have gone.
    Unlocked(Obstacle),
    /// The pause for a snapshot of all shards is over.
    Resumed,
    /// A claim was given up.
    Unclaimed(Subject),
    /// A prepared transaction that would change this has its outcome.
    Resolved(LockKey),
    /// A shard has acknowledged this commit.
    Acknowledged(TxnId),
    /// A directory's split is over.
    Split(FileId),
    /// A file's `flock` or `fcntl` locks have changed.
    Relocked(FileId),
    /// A session has told what it has seen of a file.
    CaughtUp(FileId, SessionId),
    /// The shard knows all that it must of quotas.
    Joined,
    /// The quota master has answered its wants.
    Allotted,
    /// The quota master has added up what the projects use.
    Surveyed,
}

#[derive(Default)]
pub struct Waits {
    parked: HashMap<Event, Vec<OpId>>,
    timers: BinaryHeap<Reverse<(Time, OpId)>>,
    ready: VecDeque<OpId>,
}

impl Waits {
    pub fn park(&mut self, op: OpId, event: Event) {
        self.parked.entry(event).or_default().push(op);
    }

    pub fn wake_at(&mut self, op: OpId, time: Time) {
        self.timers.push(Reverse((time, op)));
    }

    pub fn wake(&mut self, op: OpId) {
        self.ready.push_back(op);
    }

    pub fn signal(&mut self, event: Event) {
        if !self.parked.is_empty() {
            self.ready.extend(self.parked.remove(&event).into_iter().flatten());
        }
    }

    pub fn waiting_for(&self, event: Event) -> usize {
        self.parked.get(&event).map_or(0, Vec::len)
    }

    pub fn next_ready(&mut self, now: Time) -> Option<OpId> {
        if self.timers.peek().is_some_and(|Reverse((due, _))| *due <= now) {
            return self.timers.pop().map(|Reverse((_, op))| op);
        }
        self.ready.pop_front()
    }
}

//! How much of a burst each shard has left, as this relay sees it. It does no I/O.
//!
//! Names are hashed, so a burst gives every shard about the same work, and every relay a fair sample of it.
//! So a relay can tell a slow server by its progress, at once, and with no message.

use shoal_proto::flow::Class;
use shoal_proto::relay::Envelope;
use shoal_proto::{HashMap, NodeId, ShardId};

use crate::leaders::Leaders;

/// The creates and commits that a relay has held for one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    pub waiting: usize,
    /// How many have left since the relay's start.
    pub ended: u64,
}

#[derive(Default)]
pub struct Backlogs(HashMap<ShardId, Backlog>);

impl Backlogs {
    pub fn add(&mut self, envelope: &Envelope) {
        if let Some(backlog) = self.counting(envelope) {
            backlog.waiting += 1;
        }
    }

    pub fn remove(&mut self, envelope: &Envelope) {
        if let Some(backlog) = self.counting(envelope) {
            backlog.waiting -= 1;
            backlog.ended += 1;
        }
    }

    /// Of every shard that has had a leader.
    pub fn by_leader(&self, leaders: &Leaders) -> impl Iterator<Item = (ShardId, NodeId, Backlog)> {
        let of = |shard| self.0.get(&shard).copied().unwrap_or_default();
        leaders.all().map(move |(shard, leader)| (shard, leader, of(shard)))
    }

    fn counting(&mut self, envelope: &Envelope) -> Option<&mut Backlog> {
        (envelope.is_create || envelope.flow.class == Class::Bulk)
            .then(|| self.0.entry(envelope.shard).or_default())
    }
}

//! Who leads each shard, by the leaders' own word.

use std::time::Duration;

use shoal_proto::{HashMap, NodeId, ShardId, Term, Time};

/// A claim that is not repeated for this long is in doubt, and gives way to any other, even of an
/// earlier term. An election takes less than half of it.
const CLAIM_LASTS: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Leaders(HashMap<ShardId, Claim>);

struct Claim {
    leader: NodeId,
    term: Term,
    heard: Time,
}

#[derive(Debug, PartialEq, Eq)]
pub enum News {
    /// From a leader that has been replaced and does not know it yet.
    Outdated,
    Repeated,
    /// Whatever the last leader had not answered, it never will.
    NewLeader,
}

impl Leaders {
    pub fn of(&self, shard: ShardId) -> Option<NodeId> {
        self.0.get(&shard).map(|claim| claim.leader)
    }

    pub fn is_heard(&self, now: Time, shard: ShardId) -> bool {
        self.0.get(&shard).is_some_and(|claim| now - claim.heard < CLAIM_LASTS)
    }

    pub fn claim(&mut self, now: Time, shard: ShardId, leader: NodeId, term: Term) -> News {
        let news = match self.0.get(&shard) {
            Some(known) if (known.leader, known.term) == (leader, term) => News::Repeated,
            Some(known) if known.term > term && now - known.heard < CLAIM_LASTS => {
                return News::Outdated;
            }
            _ => News::NewLeader,
        };
        self.0.insert(shard, Claim { leader, term, heard: now });
        news
    }
}

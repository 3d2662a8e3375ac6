//! Who leads each shard, by the leaders' own word.

use shoal_proto::timeouts::ANNOUNCEMENT_LIFETIME;
use shoal_proto::{HashMap, NodeId, ShardId, Term, Time};

#[derive(Default)]
pub struct Leaders(HashMap<ShardId, Claim>);

struct Claim {
    leader: NodeId,
    term: Term,
    heard: Time,
}

impl Leaders {
    pub fn of(&self, shard: ShardId) -> Option<NodeId> {
        self.0.get(&shard).map(|claim| claim.leader)
    }

    pub fn all(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        self.0.iter().map(|(shard, claim)| (*shard, claim.leader))
    }

    pub fn is_heard(&self, now: Time, shard: ShardId) -> bool {
        self.0.get(&shard).is_some_and(|claim| now - claim.heard < ANNOUNCEMENT_LIFETIME)
    }

    /// Returns whether the shard has a new leader. Whatever the last had not answered, it never will.
    pub fn claim(&mut self, now: Time, shard: ShardId, leader: NodeId, term: Term) -> bool {
        let known = self.0.get(&shard).map(|known| (known.leader, known.term));
        let is_deposed =
            known.is_some_and(|(_, latest)| latest > term) && self.is_heard(now, shard);
        if !is_deposed {
            self.0.insert(shard, Claim { leader, term, heard: now });
        }
        !is_deposed && known != Some((leader, term))
    }
}

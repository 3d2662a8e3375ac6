//! The way back from the shards on this server to the sessions that use them.

use shoal_proto::{HashMap, NodeId, RequestSeq, SessionId, ShardId, Time};
use shoal_rpc::Lane;

use crate::front::HOLD;

/// How a request came.
#[derive(Clone, Copy)]
pub struct Origin {
    pub relay: NodeId,
    pub lane: Lane,
    pub is_lone: bool,
}

#[derive(Default)]
pub struct Back {
    /// A session may use two routes at once, and each relay must hear of what it holds.
    unanswered: HashMap<(SessionId, RequestSeq), (Origin, ShardId, Time)>,
    /// For recalls. A session that has not been heard for [`HOLD`] has no lease.
    latest: HashMap<SessionId, (NodeId, Time)>,
}

impl Back {
    pub fn len(&self) -> usize {
        self.unanswered.len()
    }

    pub fn note(
        &mut self,
        now: Time,
        session: SessionId,
        seq: RequestSeq,
        shard: ShardId,
        origin: Origin,
    ) {
        self.unanswered.insert((session, seq), (origin, shard, now));
        self.latest.insert(session, (origin.relay, now));
    }

    pub fn take(&mut self, session: SessionId, seq: RequestSeq) -> Option<Origin> {
        let noted = self.unanswered.remove(&(session, seq)).map(|(origin, ..)| origin);
        let latest = |relay| Origin { relay, lane: Lane::Forward, is_lone: false };
        noted.or_else(|| self.relay_of(session).map(latest))
    }

    pub fn relay_of(&self, session: SessionId) -> Option<NodeId> {
        self.latest.get(&session).map(|(relay, _)| *relay)
    }

    /// The shard has stopped leading, and will answer none of its requests.
    pub fn abandon(&mut self, abandoned: ShardId) {
        self.unanswered.retain(|_, (_, shard, _)| *shard != abandoned);
    }

    pub fn expire(&mut self, now: Time) {
        self.unanswered.retain(|_, (.., since)| now - *since < HOLD);
        self.latest.retain(|_, (_, since)| now - *since < HOLD);
    }
}

//! The way back from the shards on this server to the sessions that use them.

use shoal_proto::flow::Class;
use shoal_proto::timeouts::RELAY_HOLD;
use shoal_proto::{HashMap, NodeId, RequestSeq, SessionId, ShardId, Time};
use shoal_rpc::Lane;
use smallvec::SmallVec;

/// How a request came.
#[derive(Clone, Copy)]
pub struct Origin {
    pub relay: NodeId,
    pub lane: Lane,
    pub class: Class,
}

type Origins = SmallVec<[Origin; 1]>;

#[derive(Default)]
pub struct Back {
    /// Copies of a request may come by two relays, and the one that came last need not be the one
    /// that the client still listens to.
    unanswered: HashMap<(SessionId, RequestSeq), (Origins, ShardId, Time)>,
    /// For recalls. A session that has not been heard for [`RELAY_HOLD`] is looked for at every relay.
    latest: HashMap<SessionId, (NodeId, Time)>,
}

impl Back {
    pub fn len(&self) -> usize {
        self.unanswered.len()
    }

    /// How many of the unanswered requests are commits, up to `most`.
    pub fn commits(&self, most: usize) -> usize {
        let origins = self.unanswered.values().filter_map(|(origins, ..)| origins.first());
        origins.filter(|it| it.class == Class::Bulk).take(most).count()
    }

    pub fn note(
        &mut self,
        now: Time,
        session: SessionId,
        seq: RequestSeq,
        shard: ShardId,
        origin: Origin,
    ) {
        let (origins, _, since) =
            self.unanswered.entry((session, seq)).or_insert((Origins::new(), shard, now));
        origins.retain(|earlier| earlier.relay != origin.relay);
        origins.push(origin);
        *since = now;
        self.hear(now, session, origin.relay);
    }

    pub fn hear(&mut self, now: Time, session: SessionId, relay: NodeId) {
        self.latest.insert(session, (relay, now));
    }

    pub fn take(&mut self, session: SessionId, seq: RequestSeq) -> Origins {
        let noted = self.unanswered.remove(&(session, seq)).map(|(origins, ..)| origins);
        let latest = |relay| Origin { relay, lane: Lane::Forward, class: Class::Batch };
        noted.unwrap_or_else(|| self.relay_of(session).map(latest).into_iter().collect())
    }

    pub fn relay_of(&self, session: SessionId) -> Option<NodeId> {
        self.latest.get(&session).map(|(relay, _)| *relay)
    }

    /// The shard has stopped leading, and will answer none of its requests.
    pub fn abandon(&mut self, abandoned: ShardId) {
        self.unanswered.retain(|_, (_, shard, _)| *shard != abandoned);
    }

    pub fn expire(&mut self, now: Time) {
        self.unanswered.retain(|_, (.., since)| now - *since < RELAY_HOLD);
        self.latest.retain(|_, (_, since)| now - *since < RELAY_HOLD);
    }
}

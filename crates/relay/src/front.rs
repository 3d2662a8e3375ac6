//! The requests of this relay's sessions, held until they are answered.
//!
//! Holding them is what makes a failover cheap: the relay repeats them to the new leader in a few
//! packets, and their clients need not even hear of it.

use std::time::Duration;

use bytes::Bytes;
use metrics::{Histogram, histogram};
use shoal_proto::{HashMap, NodeId, RequestSeq, SessionId, ShardId, Time};
use shoal_rpc::Lane;

/// The most that is held, for one session and for all. Anything more is refused as an overload.
const SESSION_REQUESTS: usize = 4096;
const SESSION_BYTES: usize = 64 << 20;
const ALL_REQUESTS: usize = 1 << 18;
const ALL_BYTES: usize = 512 << 20;
/// A client that still wants an answer has repeated its request before this.
pub const HOLD: Duration = Duration::from_secs(20);
/// A request longer than this is *large*, and travels apart so that it holds up no create.
const SMALL_BYTES: usize = 1024;

pub struct Held {
    pub shard: ShardId,
    pub request: Bytes,
    /// The leader that has it. `None` while it waits for one.
    pub with: Option<NodeId>,
    since: Time,
}

impl Held {
    pub fn lane(&self) -> Lane {
        if self.request.len() > SMALL_BYTES { Lane::Bulk } else { Lane::Forward }
    }
}

pub struct Front {
    clients: HashMap<SessionId, Tally>,
    held: HashMap<(SessionId, RequestSeq), Held>,
    bytes: usize,
    latency: Histogram,
}

#[derive(Default)]
struct Tally {
    requests: usize,
    bytes: usize,
}

impl Default for Front {
    fn default() -> Self {
        let latency = histogram!("shoal_request_seconds", "kind" => "metadata");
        Self { clients: HashMap::default(), held: HashMap::default(), bytes: 0, latency }
    }
}

impl Front {
    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// How many of this session's requests are held.
    pub fn count(&self, session: SessionId) -> usize {
        self.clients.get(&session).map_or(0, |tally| tally.requests)
    }

    /// Returns whether there was room.
    pub fn hold(
        &mut self,
        now: Time,
        session: SessionId,
        seq: RequestSeq,
        shard: ShardId,
        request: Bytes,
    ) -> bool {
        self.remove(session, seq);
        // The last of the room is kept for small requests.
        let all_bytes = if request.len() > SMALL_BYTES { ALL_BYTES / 2 } else { ALL_BYTES };
        if self.held.len() >= ALL_REQUESTS || self.bytes >= all_bytes {
            return false;
        }
        let tally = self.clients.entry(session).or_default();
        if tally.requests >= SESSION_REQUESTS || tally.bytes >= SESSION_BYTES {
            return false;
        }
        tally.requests += 1;
        tally.bytes += request.len();
        self.bytes += request.len();
        self.held.insert((session, seq), Held { shard, request, with: None, since: now });
        true
    }

    pub fn get_mut(&mut self, session: SessionId, seq: RequestSeq) -> Option<&mut Held> {
        self.held.get_mut(&(session, seq))
    }

    pub fn answered(&mut self, now: Time, session: SessionId, seq: RequestSeq) {
        if let Some(held) = self.remove(session, seq) {
            self.latency.record(now - held.since);
        }
    }

    fn remove(&mut self, session: SessionId, seq: RequestSeq) -> Option<Held> {
        let held = self.held.remove(&(session, seq))?;
        let tally = self.clients.get_mut(&session).expect("every held request is counted");
        tally.requests -= 1;
        tally.bytes -= held.request.len();
        self.bytes -= held.request.len();
        if tally.requests == 0 {
            self.clients.remove(&session);
        }
        Some(held)
    }

    /// Oldest first.
    pub fn select(
        &self,
        wanted: impl Fn(SessionId, &Held) -> bool,
    ) -> Vec<(SessionId, RequestSeq)> {
        let found = self.held.iter().filter(|((session, _), held)| wanted(*session, held));
        let mut found: Vec<_> = found.map(|(key, held)| (held.since, *key)).collect();
        found.sort_unstable();
        found.into_iter().map(|(_, key)| key).collect()
    }

    /// Drops what nobody waits for any more.
    pub fn expire(&mut self, now: Time, is_connected: impl Fn(SessionId) -> bool) {
        let unwanted = |session, held: &Held| now - held.since >= HOLD || !is_connected(session);
        for (session, seq) in self.select(unwanted) {
            self.remove(session, seq);
        }
    }
}

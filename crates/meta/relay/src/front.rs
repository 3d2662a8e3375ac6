//! The requests of this relay's sessions, held until they are answered.
//!
//! Holding them is what makes a failover cheap: the relay repeats them to the new leader in a few
//! packets, and their clients need not even hear of it.

use bytes::Bytes;
use metrics::{Histogram, histogram};
use shoal_proto::relay::Purpose;
use shoal_proto::timeouts::RELAY_HOLD;
use shoal_proto::{HashMap, NodeId, RequestSeq, SessionId, ShardId, Time};
use shoal_rpc::Lane;

use crate::pacer::{Haste, Linger};
use crate::storm::{self, Storm};

/// The most that is held, for one session and for all. Anything more is refused as an overload.
const SESSION_REQUESTS: usize = 4096;
/// Beyond those. Or two sessions could fill their room with requests that await each other's commits.
const COMMITS: usize = 1024;
const SESSION_BYTES: usize = 64 << 20;
const ALL_REQUESTS: usize = 1 << 18;
const ALL_BYTES: usize = 512 << 20;
/// A request longer than this is *large*, and travels apart so that it holds up no create.
const SMALL_BYTES: usize = 1024;
/// A session with so many small requests under way is not held up by waiting for any one.
const DEEP: usize = 8;

pub type Key = (SessionId, RequestSeq);

pub struct Arrival {
    pub seq: RequestSeq,
    pub shard: ShardId,
    pub purpose: Purpose,
    pub request: Bytes,
}

/// Requests that come together are a burst only if they are of one class.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Small,
    Large,
    Upkeep,
}

impl Arrival {
    pub fn class(&self) -> Class {
        match self.purpose {
            _ if self.request.len() > SMALL_BYTES => Class::Large,
            Purpose::Upkeep => Class::Upkeep,
            Purpose::Create | Purpose::Commit | Purpose::Other => Class::Small,
        }
    }
}

pub struct Held {
    pub shard: ShardId,
    pub request: Bytes,
    pub lane: Lane,
    pub place: Place,
    pub haste: Haste,
    class: Class,
    is_create: bool,
    burst: u64,
    since: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    AwaitingLeader,
    With(NodeId),
}

/// Requests of one class that came in one read. Their replies should go back in one packet.
#[derive(Clone, Copy)]
struct Burst {
    unanswered: usize,
    is_stormy: bool,
}

/// A request that has left, and what its reply might wait for.
#[derive(Default)]
pub struct Answered {
    pub bytes: usize,
    pub is_create: bool,
    pub is_of_stormy_burst: bool,
    pub company: Option<Linger>,
}

#[derive(Default)]
struct Tally {
    requests: usize,
    small_requests: usize,
    bytes: usize,
}

pub struct Front {
    pub storm: Storm,
    held: HashMap<Key, Held>,
    clients: HashMap<SessionId, Tally>,
    bytes: usize,
    /// How many of those held are upkeep.
    upkeep: usize,
    bursts: HashMap<u64, Burst>,
    last_burst: u64,
    latency: Histogram,
}

impl Front {
    pub fn new() -> Self {
        Self {
            held: HashMap::default(),
            clients: HashMap::default(),
            bytes: 0,
            upkeep: 0,
            bursts: HashMap::default(),
            last_burst: 0,
            storm: Storm::default(),
            latency: histogram!("shoal_request_seconds", "kind" => "metadata"),
        }
    }

    /// How many requests somebody waits for.
    pub fn awaited(&self) -> usize {
        self.held.len() - self.upkeep
    }

    /// Returns the requests that it now holds, and those for which there was no room.
    pub fn hold(
        &mut self,
        now: Time,
        session: SessionId,
        burst: Vec<Arrival>,
    ) -> (Vec<RequestSeq>, Vec<RequestSeq>) {
        let size = burst.len();
        let (mut taken, mut refused) = (Vec::with_capacity(size), Vec::new());
        self.last_burst += 1;
        for arrival in burst {
            let (key, class) = ((session, arrival.seq), arrival.class());
            self.remove(key);
            if !self.take_room(session, &arrival) {
                refused.push(arrival.seq);
                continue;
            }
            let is_stormy = class == Class::Small && size >= storm::BURST_SIZE;
            let burst =
                self.bursts.entry(self.last_burst).or_insert(Burst { unanswered: 0, is_stormy });
            if burst.is_stormy {
                self.storm.note_arrival(burst.unanswered == 0);
            }
            burst.unanswered += 1;
            taken.push(arrival.seq);
            let is_create = arrival.purpose == Purpose::Create;
            if is_create {
                self.storm.note_create(now, session);
            }
            let haste = match class {
                Class::Upkeep => Haste::Upkeep,
                _ if size == 1 && !self.is_deep(session) => Haste::Lone,
                _ => Haste::Burst,
            };
            let held = Held {
                shard: arrival.shard,
                request: arrival.request,
                lane: if class == Class::Large { Lane::Bulk } else { Lane::Forward },
                place: Place::AwaitingLeader,
                haste,
                class,
                is_create,
                burst: self.last_burst,
                since: now,
            };
            self.held.insert(key, held);
        }
        (taken, refused)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Held> {
        self.held.get_mut(&key)
    }

    pub fn answered(&mut self, now: Time, key @ (session, _): Key) -> Option<Answered> {
        self.storm.pass_time(now);
        if self.held.get(&key)?.is_create {
            self.storm.note_creation(now);
        }
        let (held, burst) = self.remove(key)?;
        if burst.is_stormy {
            self.storm.note_headway(now);
        }
        if held.haste != Haste::Upkeep {
            self.latency.record(now - held.since);
        }
        let company = match (burst.unanswered, held.haste) {
            (0, _) => self.is_deep(session).then_some(Linger::Company),
            (_, Haste::Upkeep) => Some(Linger::Leisure),
            _ => Some(Linger::Gather),
        };
        let (bytes, is_create) = (held.request.len(), held.is_create);
        Some(Answered { bytes, is_create, is_of_stormy_burst: burst.is_stormy, company })
    }

    /// Oldest first.
    pub fn select(&self, wanted: impl Fn(SessionId, &Held) -> bool) -> Vec<Key> {
        let found = self.held.iter().filter(|((session, _), held)| wanted(*session, held));
        let mut found: Vec<_> = found.map(|(key, held)| (held.burst, *key)).collect();
        found.sort_unstable();
        found.into_iter().map(|(_, key)| key).collect()
    }

    /// Drops what nobody waits for any more.
    pub fn expire(&mut self, now: Time, is_connected: impl Fn(SessionId) -> bool) {
        let unwanted =
            |session, held: &Held| now - held.since >= RELAY_HOLD || !is_connected(session);
        for key in self.select(unwanted) {
            self.remove(key);
        }
    }

    fn is_deep(&self, session: SessionId) -> bool {
        self.clients.get(&session).is_some_and(|tally| tally.small_requests >= DEEP)
    }

    fn take_room(&mut self, session: SessionId, arrival: &Arrival) -> bool {
        // The last of the room is kept for small requests.
        let class = arrival.class();
        let all_bytes = if class == Class::Large { ALL_BYTES / 2 } else { ALL_BYTES };
        if self.held.len() >= ALL_REQUESTS || self.bytes >= all_bytes {
            return false;
        }
        let tally = self.clients.entry(session).or_default();
        let most = SESSION_REQUESTS + if arrival.purpose == Purpose::Commit { COMMITS } else { 0 };
        if tally.requests >= most || tally.bytes >= SESSION_BYTES {
            return false;
        }
        tally.requests += 1;
        tally.small_requests += usize::from(class == Class::Small);
        tally.bytes += arrival.request.len();
        self.bytes += arrival.request.len();
        self.upkeep += usize::from(class == Class::Upkeep);
        true
    }

    /// Also returns what is left of its burst.
    fn remove(&mut self, key @ (session, _): Key) -> Option<(Held, Burst)> {
        let held = self.held.remove(&key)?;
        let tally = self.clients.get_mut(&session).expect("every held request is counted");
        tally.requests -= 1;
        tally.small_requests -= usize::from(held.class == Class::Small);
        tally.bytes -= held.request.len();
        self.bytes -= held.request.len();
        self.upkeep -= usize::from(held.class == Class::Upkeep);
        if tally.requests == 0 {
            self.clients.remove(&session);
        }
        let burst = self.bursts.get_mut(&held.burst).expect("every held request is of a burst");
        burst.unanswered -= 1;
        let burst = *burst;
        if burst.is_stormy {
            self.storm.note_departure(burst.unanswered == 0);
        }
        if held.is_create {
            self.storm.forget_create();
        }
        if burst.unanswered == 0 {
            self.bursts.remove(&held.burst);
        }
        Some((held, burst))
    }
}

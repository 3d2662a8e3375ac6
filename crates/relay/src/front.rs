//! The requests of this relay's sessions, held until they are answered.
//!
//! Holding them is what makes a failover cheap: the relay repeats them to the new leader in a few
//! packets, and their clients need not even hear of it. It also lets a checkpoint's commits wait
//! here, where they cost nothing, until its creates are through.

use std::collections::VecDeque;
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
/// There is a *storm* while so many bursts, each of so many small requests, await answers. A few
/// busy clients make none, however hard they try.
const STORM_BURSTS: usize = 32;
const STORM_BURST_SIZE: usize = 8;
/// In a storm, only so many large requests are passed on at a time, but none yields for longer.
const STORM_WINDOW: usize = 32;
const LONGEST_YIELD: Duration = Duration::from_secs(1);

pub type Key = (SessionId, RequestSeq);

pub struct Arrival {
    pub seq: RequestSeq,
    pub shard: ShardId,
    pub request: Bytes,
}

impl Arrival {
    pub fn is_large(&self) -> bool {
        self.request.len() > SMALL_BYTES
    }
}

pub struct Held {
    pub shard: ShardId,
    pub request: Bytes,
    pub lane: Lane,
    pub place: Place,
    /// It came by itself, so its client probably does nothing but wait for it.
    pub is_lone: bool,
    burst: u64,
    since: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Waits for [`Front::next_due`] to name it.
    InLine,
    AwaitingLeader,
    With(NodeId),
}

/// Requests of one size that came in one read. Their replies should go back in one packet.
struct Burst {
    unanswered: usize,
    is_stormy: bool,
}

#[derive(Default)]
struct Tally {
    requests: usize,
    bytes: usize,
}

pub struct Front {
    held: HashMap<Key, Held>,
    clients: HashMap<SessionId, Tally>,
    bytes: usize,
    bursts: HashMap<u64, Burst>,
    last_burst: u64,
    stormy_bursts: usize,
    /// Those in line that go at once, and those that yield to a storm.
    prompt: VecDeque<Key>,
    yielding: VecDeque<Key>,
    /// How many large requests have left the line, and are not answered.
    large_under_way: usize,
    latency: Histogram,
}

impl Front {
    pub fn new() -> Self {
        Self {
            held: HashMap::default(),
            clients: HashMap::default(),
            bytes: 0,
            bursts: HashMap::default(),
            last_burst: 0,
            stormy_bursts: 0,
            prompt: VecDeque::new(),
            yielding: VecDeque::new(),
            large_under_way: 0,
            latency: histogram!("shoal_request_seconds", "kind" => "metadata"),
        }
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// Puts a burst in line. Returns the requests for which there was no room.
    pub fn hold(&mut self, now: Time, session: SessionId, burst: Vec<Arrival>) -> Vec<RequestSeq> {
        let (size, mut refused) = (burst.len(), Vec::new());
        self.last_burst += 1;
        for arrival in burst {
            let (key, is_large) = ((session, arrival.seq), arrival.is_large());
            self.remove(key);
            if !self.take_room(session, &arrival) {
                refused.push(arrival.seq);
                continue;
            }
            let burst = self.bursts.entry(self.last_burst).or_insert_with(|| {
                let is_stormy = !is_large && size >= STORM_BURST_SIZE;
                self.stormy_bursts += usize::from(is_stormy);
                Burst { unanswered: 0, is_stormy }
            });
            burst.unanswered += 1;
            let held = Held {
                shard: arrival.shard,
                request: arrival.request,
                lane: if is_large { Lane::Bulk } else { Lane::Forward },
                place: Place::InLine,
                is_lone: size == 1,
                burst: self.last_burst,
                since: now,
            };
            let line =
                if is_large && !held.is_lone { &mut self.yielding } else { &mut self.prompt };
            line.push_back(key);
            self.held.insert(key, held);
        }
        refused
    }

    /// The next request to pass on, which from now on awaits its leader.
    pub fn next_due(&mut self, now: Time) -> Option<Key> {
        let has_room = self.stormy_bursts < STORM_BURSTS || self.large_under_way < STORM_WINDOW;
        loop {
            let is_due = |key: &mut Key| {
                has_room || self.held.get(key).is_none_or(|held| now - held.since >= LONGEST_YIELD)
            };
            let key = self.prompt.pop_front().or_else(|| self.yielding.pop_front_if(is_due))?;
            // It may have been dropped since, or be in line twice.
            if let Some(held) = self.held.get_mut(&key).filter(|held| held.place == Place::InLine) {
                held.place = Place::AwaitingLeader;
                self.large_under_way += usize::from(held.lane == Lane::Bulk);
                return Some(key);
            }
        }
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Held> {
        self.held.get_mut(&key)
    }

    /// Returns whether others of its burst are still unanswered.
    pub fn answered(&mut self, now: Time, key: Key) -> bool {
        let Some(held) = self.remove(key) else { return false };
        self.latency.record(now - held.since);
        self.bursts.contains_key(&held.burst)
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
        let unwanted = |session, held: &Held| now - held.since >= HOLD || !is_connected(session);
        for key in self.select(unwanted) {
            self.remove(key);
        }
    }

    fn take_room(&mut self, session: SessionId, arrival: &Arrival) -> bool {
        // The last of the room is kept for small requests.
        let all_bytes = if arrival.is_large() { ALL_BYTES / 2 } else { ALL_BYTES };
        if self.held.len() >= ALL_REQUESTS || self.bytes >= all_bytes {
            return false;
        }
        let tally = self.clients.entry(session).or_default();
        if tally.requests >= SESSION_REQUESTS || tally.bytes >= SESSION_BYTES {
            return false;
        }
        tally.requests += 1;
        tally.bytes += arrival.request.len();
        self.bytes += arrival.request.len();
        true
    }

    fn remove(&mut self, key @ (session, _): Key) -> Option<Held> {
        let held = self.held.remove(&key)?;
        let tally = self.clients.get_mut(&session).expect("every held request is counted");
        tally.requests -= 1;
        tally.bytes -= held.request.len();
        self.bytes -= held.request.len();
        if tally.requests == 0 {
            self.clients.remove(&session);
        }
        let burst = self.bursts.get_mut(&held.burst).expect("every held request is of a burst");
        burst.unanswered -= 1;
        if burst.unanswered == 0 {
            self.stormy_bursts -= usize::from(burst.is_stormy);
            self.bursts.remove(&held.burst);
        }
        self.large_under_way -= usize::from(held.lane == Lane::Bulk && held.place != Place::InLine);
        Some(held)
    }
}

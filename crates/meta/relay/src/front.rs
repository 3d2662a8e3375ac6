//! The requests of this relay's sessions, held until they are answered.
//!
//! Holding them is what makes a failover cheap: the relay repeats them to the new leader in a few
//! packets, and their clients need not even hear of it.

use bytes::Bytes;
use metrics::{Histogram, histogram};
use shoal_proto::flow::{Class, Flow};
use shoal_proto::meta::Commit;
use shoal_proto::relay::Envelope;
use shoal_proto::timeouts::RELAY_HOLD;
use shoal_proto::{HashMap, NodeId, RequestSeq, SessionId, Time};
use shoal_rpc::Lane;

use crate::backlogs::Backlogs;
use crate::linger::Linger;

/// The most that is held of each class, for one session and for all. More is refused as an overload.
/// Each class has its own room, or requests that await commits could leave none for those.
const SESSION_ROOM: Tally = Tally { requests: 4096, bytes: 64 << 20 };
const ALL_ROOM: Tally = Tally { requests: 1 << 18, bytes: 256 << 20 };
/// A session may have so much held even then, so that others' floods do not shut it out.
const SESSION_RESERVE: Tally = Tally { requests: 32, bytes: 128 << 10 };
/// A session with so large a batch under way is not held up by waiting for any one reply.
const DEEP: usize = 8;

pub type Key = (SessionId, RequestSeq);

pub struct Held {
    pub envelope: Envelope,
    pub request: Bytes,
    pub place: Place,
    /// The requests that went along with this one.
    pub riders: Vec<Key>,
    pub way: Way,
    burst: Burst,
    since: Time,
    is_express: bool,
}

/// How a request has come from its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Plain,
    /// It is a lookup of a steady reader.
    Express,
    /// It is a lookup that came as a datagram.
    Datagram,
}

/// Requests whose replies go back together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Burst {
    /// A kernel lets a node's ranks through one by one, so their creates and commits come in many reads.
    Creates(SessionId),
    Commits(SessionId),
    /// The others of one class that came in one read.
    Read(u64, Class),
}

impl Held {
    /// The request, as it is to be passed on `now`.
    pub fn copy(&self, now: Time) -> Bytes {
        match self.class() {
            Class::Bulk => Commit::after_wait(&self.request, now - self.since),
            _ => self.request.clone(),
        }
    }

    /// Commits travel apart, so that their data holds up no other request.
    pub fn lane(&self) -> Lane {
        match self.class() {
            Class::Bulk => Lane::Bulk,
            _ if self.is_express => Lane::Express,
            _ => Lane::Forward,
        }
    }

    fn class(&self) -> Class {
        self.envelope.flow.class
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    AwaitingLeader,
    AwaitingCompany,
    With(NodeId),
    /// It went along with this request.
    Riding(Key),
}

#[derive(Clone, Copy, Default)]
struct Tally {
    requests: usize,
    bytes: usize,
}

impl Tally {
    fn with(self, request: &Bytes) -> Self {
        Self { requests: self.requests + 1, bytes: self.bytes + request.len() }
    }

    fn without(self, request: &Bytes) -> Self {
        Self { requests: self.requests - 1, bytes: self.bytes - request.len() }
    }

    fn fits(self, room: Self) -> bool {
        self.requests <= room.requests && self.bytes <= room.bytes
    }
}

pub struct Front {
    held: HashMap<Key, Held>,
    sessions: HashMap<(SessionId, Class), Tally>,
    classes: [Tally; Class::ALL.len()],
    /// How many requests of each burst are unanswered.
    bursts: HashMap<Burst, usize>,
    reads: u64,
    /// How many of `held` are express.
    express: usize,
    backlogs: Backlogs,
    latency: Histogram,
}

impl Front {
    pub fn new() -> Self {
        let (held, sessions, classes, bursts, reads, backlogs) = Default::default();
        let latency = histogram!("shoal_request_seconds", "kind" => "metadata");
        Self { held, sessions, classes, bursts, reads, express: 0, backlogs, latency }
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn count_express(&self) -> usize {
        self.express
    }

    pub fn count(&self, class: Class) -> usize {
        self.classes[class as usize].requests
    }

    pub fn backlogs(&self) -> &Backlogs {
        &self.backlogs
    }

    /// Takes all the requests of one read. Returns those that it now holds, and those for which
    /// there was no room.
    pub fn hold(
        &mut self,
        now: Time,
        session: SessionId,
        arrivals: Vec<(Envelope, Bytes)>,
        way: Way,
        has_express_lane: bool,
    ) -> (Vec<RequestSeq>, Vec<RequestSeq>) {
        // The sender of a burst's first requests could not know that the others would follow.
        let may_batch = |(it, _): &&(Envelope, _)| it.flow.class <= Class::Batch;
        let is_batch = arrivals.iter().filter(may_batch).count() > 1;
        let (mut taken, mut refused) = (Vec::with_capacity(arrivals.len()), Vec::new());
        self.reads += 1;
        let is_express = way != Way::Plain && has_express_lane;
        for (mut envelope, request) in arrivals {
            let Envelope { seq, flow: Flow { class, .. }, is_create, .. } = &mut envelope;
            if is_batch {
                *class = Class::Batch.max(*class);
            }
            let burst = match *class {
                Class::Bulk => Burst::Commits(session),
                _ if *is_create => Burst::Creates(session),
                class => Burst::Read(self.reads, class),
            };
            let seq = *seq;
            self.remove((session, seq));
            if self.take_room(session, *class, &request) {
                *self.bursts.entry(burst).or_default() += 1;
                self.backlogs.add(&envelope);
                let place = Place::AwaitingLeader;
                let held = Held {
                    envelope,
                    request,
                    place,
                    riders: Vec::new(),
                    way,
                    burst,
                    since: now,
                    is_express,
                };
                self.express += usize::from(is_express);
                self.held.insert((session, seq), held);
                taken.push(seq);
            } else {
                refused.push(seq);
            }
        }
        (taken, refused)
    }

    pub fn get(&self, key: Key) -> Option<&Held> {
        self.held.get(&key)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Held> {
        self.held.get_mut(&key)
    }

    /// Also says how its reply might wait for others to the same session.
    pub fn answered(&mut self, now: Time, key: Key) -> Option<(Held, Option<Linger>)> {
        let held = self.remove(key)?;
        self.latency.record(now - held.since);
        let batch = || self.sessions.get(&(key.0, Class::Batch)).map_or(0, |it| it.requests);
        let linger = match (self.bursts.contains_key(&held.burst), held.class()) {
            (false, Class::Interactive) => None,
            (false, _) => (batch() >= DEEP).then_some(Linger::Company),
            (true, _) => Some(Linger::Gather),
        };
        Some((held, linger))
    }

    /// Oldest first.
    pub fn select(&self, wanted: impl Fn(SessionId, &Held) -> bool) -> Vec<Key> {
        let found = self.held.iter().filter(|((session, _), held)| wanted(*session, held));
        let mut found: Vec<_> = found.map(|(key, held)| (held.since, *key)).collect();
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

    fn take_room(&mut self, session: SessionId, class: Class, request: &Bytes) -> bool {
        let own = self.sessions.get(&(session, class)).copied().unwrap_or_default().with(request);
        let all = self.classes[class as usize].with(request);
        let has_room = own.fits(if all.fits(ALL_ROOM) { SESSION_ROOM } else { SESSION_RESERVE });
        if has_room {
            self.sessions.insert((session, class), own);
            self.classes[class as usize] = all;
        }
        has_room
    }

    fn remove(&mut self, key @ (session, _): Key) -> Option<Held> {
        let held = self.held.remove(&key)?;
        self.express -= usize::from(held.is_express);
        self.backlogs.remove(&held.envelope);
        let (class, request) = (held.class(), &held.request);
        self.classes[class as usize] = self.classes[class as usize].without(request);
        let own = self.sessions.get_mut(&(session, class)).expect("every held request is counted");
        *own = own.without(request);
        if own.requests == 0 {
            self.sessions.remove(&(session, class));
        }
        let burst = self.bursts.get_mut(&held.burst).expect("every held request is of a burst");
        *burst -= 1;
        if *burst == 0 {
            self.bursts.remove(&held.burst);
        }
        Some(held)
    }
}

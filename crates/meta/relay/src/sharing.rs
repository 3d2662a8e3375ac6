//! Gathers the sessions that ask the same question at once, so that its shard answers it once.
//!
//! Invariant: a question is shared only by requests that had all arrived before it was sent. Nobody
//! joins one that is under way, whose answer may be older than a change that the newcomer has seen.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use bytes::Bytes;
use shoal_proto::timeouts::SHARING_WINDOW;
use shoal_proto::{HashMap, SessionId, ShardId, Time, codec};
use smallvec::SmallVec;

use crate::front::{Held, Key};

/// The most requests that go as one, which bounds the shard's work for it.
pub const MOST_SHARING: usize = 256;

/// A request's shard, and all its bytes but its `seq`.
pub type Question = (ShardId, Bytes);

pub struct Sharing {
    /// So many sessions go by themselves, and never wait for each other.
    crowd: usize,
    /// By the hash of a question, since a collision only makes a request wait.
    recent: HashMap<u64, Askers>,
    waiting: BTreeMap<Question, Vec<Key>>,
}

#[derive(Default)]
struct Askers {
    /// Up to a crowd of them.
    sessions: SmallVec<[SessionId; 2]>,
    until: Time,
}

impl Held {
    /// `None` if its answer can serve nobody else.
    pub fn question(&self) -> Option<Question> {
        let start = codec::encoded_len(&self.envelope.seq).min(self.request.len());
        self.envelope.may_share.then(|| (self.envelope.shard, self.request.slice(start..)))
    }
}

impl Sharing {
    pub fn new(crowd: usize) -> Self {
        Self { crowd, recent: HashMap::default(), waiting: BTreeMap::new() }
    }

    /// Whether the request is to wait for company.
    pub fn holds_back(&mut self, now: Time, key @ (session, _): Key, question: Question) -> bool {
        let hash = self.recent.hasher().hash_one(&question);
        let askers = self.recent.entry(hash).or_default();
        if askers.until <= now {
            *askers = Askers { sessions: SmallVec::new(), until: now + SHARING_WINDOW };
        }
        if askers.sessions.len() < self.crowd {
            if !askers.sessions.contains(&session) {
                askers.sessions.push(session);
            }
            return false;
        }
        // A crowd lasts for as long as it fills its groups.
        let waiting = self.waiting.entry(question).or_default();
        waiting.push(key);
        if waiting.len() >= self.crowd {
            askers.until = now + SHARING_WINDOW;
        }
        true
    }

    pub fn take_waiting(&mut self) -> BTreeMap<Question, Vec<Key>> {
        std::mem::take(&mut self.waiting)
    }

    pub fn expire(&mut self, now: Time) {
        self.recent.retain(|_, askers| now < askers.until);
    }
}

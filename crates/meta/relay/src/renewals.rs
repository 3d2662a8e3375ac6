//! Batches the renewal of leases both ways.
//!
//! A session sends one message, and gets one back, however many shards it uses. A shard gets one
//! request from each relay, however many sessions there are.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::lock::{Renewal, Renewed};
use shoal_proto::timeouts::{RENEWAL_BATCH, RENEWED_BATCH};
use shoal_proto::{SessionId, ShardId, Time};

#[derive(Default)]
pub struct Renewals {
    /// A session's latest wish replaces its last, which bounds them.
    wanted: Batch<(Renewal, Vec<ShardId>)>,
    answered: Batch<Vec<Renewed>>,
}

struct Batch<T> {
    by_session: BTreeMap<SessionId, T>,
    began: Time,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self { by_session: BTreeMap::new(), began: Time::default() }
    }
}

impl<T> Batch<T> {
    fn open(&mut self, now: Time) -> &mut BTreeMap<SessionId, T> {
        if self.by_session.is_empty() {
            self.began = now;
        }
        &mut self.by_session
    }

    fn take_after(&mut self, span: Duration, now: Time) -> BTreeMap<SessionId, T> {
        if now < self.began + span { BTreeMap::new() } else { std::mem::take(&mut self.by_session) }
    }
}

impl Renewals {
    pub fn want(&mut self, now: Time, renewal: Renewal, shards: Vec<ShardId>) {
        self.wanted.open(now).insert(renewal.session, (renewal, shards));
    }

    pub fn answer(&mut self, now: Time, renewed: Renewed) {
        self.answered.open(now).entry(renewed.renewal.session).or_default().push(renewed);
    }

    pub fn due_to_shards(&mut self, now: Time) -> BTreeMap<ShardId, Vec<Renewal>> {
        let mut due = BTreeMap::<_, Vec<_>>::new();
        for (renewal, shards) in self.wanted.take_after(RENEWAL_BATCH, now).into_values() {
            shards.into_iter().for_each(|shard| due.entry(shard).or_default().push(renewal));
        }
        due
    }

    pub fn due_to_sessions(&mut self, now: Time) -> BTreeMap<SessionId, Vec<Renewed>> {
        self.answered.take_after(RENEWED_BATCH, now)
    }

    pub fn is_empty(&self) -> bool {
        self.wanted.by_session.is_empty() && self.answered.by_session.is_empty()
    }
}

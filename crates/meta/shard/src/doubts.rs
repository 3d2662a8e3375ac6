//! What the transactions that this shard has voted for would change.

use std::collections::BTreeSet;

use shoal_namespace::Ticket;
use shoal_proto::lock::LockKey;

#[derive(Default)]
pub struct Doubts(BTreeSet<(LockKey, Ticket)>);

impl Doubts {
    pub fn add(&mut self, keys: impl Iterator<Item = LockKey>, ticket: Ticket) {
        self.0.extend(keys.map(|key| (key, ticket)));
    }

    pub fn resolve(&mut self, key: LockKey, ticket: Ticket) {
        self.0.remove(&(key, ticket));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a transaction that had been prepared by `horizon` would change `key`.
    pub fn has(&self, key: LockKey, horizon: Ticket) -> bool {
        self.0.range((key, Ticket(0))..=(key, horizon)).next().is_some()
    }

    /// Something that such a transaction would change.
    pub fn any(&self, horizon: Ticket) -> Option<LockKey> {
        self.0.iter().find(|(_, ticket)| *ticket <= horizon).map(|(key, _)| *key)
    }
}

//! Repeats the latest returns of delegations after a fault, which may have lost them.
//!
//! A return at a close has no answer. The shard would ask again for a delegation that somebody wants, but by then this
//! session may be silent, and the file would count as locked until its eviction. A repeat ends no newer delegation.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use shoal_proto::relay::ToRelay;
use shoal_proto::timeouts::{DOWN_AFTER, HEARTBEAT_DEADLINE};
use shoal_proto::{ShardId, Time};

use super::{Retrier, Wires};

/// By then a session has lost its connection to a dead server, or has a map that tells of the death.
const KEPT_FOR: Duration = DOWN_AFTER.saturating_add(HEARTBEAT_DEADLINE);
/// More than a node has ranks. The shard's reminders find any others.
const MOST_KEPT: usize = 256;

#[derive(Default)]
pub(super) struct Returns {
    latest: VecDeque<(ShardId, Bytes)>,
    /// None has been sent since then.
    quiet_since: Option<Time>,
}

impl Returns {
    pub fn note(&mut self, shard: ShardId, payload: Bytes) {
        self.latest.truncate(MOST_KEPT - 1);
        self.latest.push_front((shard, payload));
        self.quiet_since = None;
    }

    pub fn expire(&mut self, now: Time) {
        if now - *self.quiet_since.get_or_insert(now) >= KEPT_FOR {
            *self = Self::default();
        }
    }
}

impl<W: Wires> Retrier<W> {
    pub(super) fn repeat_returns(&mut self) {
        self.returns.quiet_since = None;
        for (shard, payload) in &self.returns.latest {
            self.wires.send(self.links.relay, ToRelay::Release { shard: *shard }, payload);
        }
    }
}

//! The writers that this client has met silent.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use shoal_proto::timeouts::EVICTION_TIMEOUT;
use shoal_proto::{SessionId, ShardId, Time};

/// The most writers that a request names.
const MOST_SILENT: usize = 64;

/// For each writer, the shard that found it silent and when.
#[derive(Default)]
pub struct SilentWriters(Mutex<BTreeMap<SessionId, (ShardId, Time)>>);

impl SilentWriters {
    pub fn current(&self, now: Time) -> BTreeMap<SessionId, (ShardId, Time)> {
        let mut writers = self.0.lock();
        writers.retain(|_, (_, found)| now - *found < EVICTION_TIMEOUT);
        writers.clone()
    }

    pub fn note(&self, now: Time, writer: SessionId, shard: ShardId) {
        let mut writers = self.0.lock();
        if writers.len() < MOST_SILENT {
            writers.insert(writer, (shard, now));
        }
    }

    pub fn forget(&self, writer: SessionId) {
        self.0.lock().remove(&writer);
    }
}

//! How a client's cache tells other processes of its machine that an answer still holds.
//!
//! A process is handed an answer with a [`Proof`], and checks that against the [`Board`], which the
//! client writes and the process maps read-only. The board holds no name and no attribute.

use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, fence};

use serde::{Deserialize, Serialize};

use crate::{ShardId, Time};

const SLOTS: usize = 1 << u16::BITS;

/// All zeros is a board on which nothing holds.
#[repr(C)]
pub struct Board {
    /// By shard, in nanoseconds. Proofs thus expire by themselves, whatever becomes of the client.
    lease_ends: [AtomicU64; SLOTS],
    /// Each counts the ends of the locks that hash to it. A collision only ends a proof early.
    versions: [AtomicU64; SLOTS],
}

/// The leases and the locks that an answer rests on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Proof {
    pub leases: Vec<ShardId>,
    /// A slot, and the version that it had.
    pub versions: Vec<(u16, u64)>,
}

impl Board {
    pub fn set_lease_end(&self, shard: ShardId, end: Time) {
        self.lease_ends[usize::from(shard.0)].store(end.0.as_nanos() as u64, SeqCst);
    }

    /// Ends every proof that has this slot.
    pub fn invalidate(&self, slot: u16) {
        self.versions[usize::from(slot)].fetch_add(1, SeqCst);
    }

    pub fn version(&self, slot: u16) -> u64 {
        load(&self.versions[usize::from(slot)])
    }

    /// Whether the answer was right at `now`, which must have been read before this call.
    ///
    /// Leases are read first: one that begins a new epoch is shown only after the old proofs have ended.
    pub fn upholds(&self, proof: &Proof, now: Time) -> bool {
        let end = |shard: &ShardId| u128::from(load(&self.lease_ends[usize::from(shard.0)]));
        proof.leases.iter().all(|shard| now.0.as_nanos() < end(shard))
            && proof.versions.iter().all(|&(slot, version)| self.version(slot) == version)
    }
}

/// Only a relaxed load is sure to work on read-only memory.
fn load(word: &AtomicU64) -> u64 {
    let value = word.load(Relaxed);
    fence(Acquire);
    value
}

//! The locks that a session may have on one file, and the handle through which each was taken.
//!
//! An owner's name may be used again before the handle that it first stood for is closed: the kernel
//! names an open file after its address, and tells of its end late. So a close ends only the bytes
//! that were last locked through that handle, and comes out the same before or after the next lock.

use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};
use shoal_proto::HashMap;
use shoal_proto::lock::LockFamily;
use tokio::sync::OwnedMutexGuard;

pub type Owner = (LockFamily, u64);

/// Tells apart the handles on one file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HandleId(pub u64);

/// Every `close` unlocks, and this is how we know that nearly none of them has to ask.
#[derive(Default)]
pub struct HeldLocks(Mutex<HashMap<Owner, Holding>>);

#[derive(Default)]
struct Holding {
    bytes: RangeInclusiveMap<u64, HandleId>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// The sole right to change one owner's locks. Two changes in flight together could reach the
/// shard in either order.
pub struct Turn<'a> {
    locks: &'a HeldLocks,
    pub owner: Owner,
    _guard: OwnedMutexGuard<()>,
}

impl HeldLocks {
    pub fn is_empty(&self) -> bool {
        self.0.lock().values().all(|holding| holding.bytes.is_empty())
    }

    /// The owners that have a lock through `handle`.
    pub fn owners(&self, handle: HandleId) -> Vec<Owner> {
        let all = self.0.lock();
        let ours = all.iter().filter(|(_, it)| it.bytes.iter().any(|(_, by)| *by == handle));
        ours.map(|(owner, _)| *owner).collect()
    }

    pub async fn turn(&self, owner: Owner) -> Turn<'_> {
        let turn = {
            let mut all = self.0.lock();
            all.retain(|_, it| !it.bytes.is_empty() || Arc::strong_count(&it.turn) > 1);
            all.entry(owner).or_default().turn.clone()
        };
        Turn { locks: self, owner, _guard: turn.lock_owned().await }
    }
}

impl Turn<'_> {
    pub fn overlaps(&self, range: &RangeInclusive<u64>) -> bool {
        self.with(|bytes| bytes.overlaps(range))
    }

    pub fn insert(&self, range: RangeInclusive<u64>, handle: HandleId) {
        self.with(|bytes| bytes.insert(range, handle));
    }

    /// Returns what was there.
    pub fn remove(&self, range: RangeInclusive<u64>) -> Vec<(RangeInclusive<u64>, HandleId)> {
        self.with(|bytes| {
            let held = bytes.overlapping(&range).map(|(held, by)| (held.clone(), *by)).collect();
            bytes.remove(range);
            held
        })
    }

    /// The widest ranges in which no handle but `handle` has a lock.
    pub fn free_of_others(&self, handle: HandleId) -> Vec<RangeInclusive<u64>> {
        let others: RangeInclusiveSet<u64> = self.with(|bytes| {
            bytes.iter().filter(|(_, by)| **by != handle).map(|(range, _)| range.clone()).collect()
        });
        others.gaps(&(0..=u64::MAX)).collect()
    }

    fn with<T>(&self, act: impl FnOnce(&mut RangeInclusiveMap<u64, HandleId>) -> T) -> T {
        act(&mut self.locks.0.lock().get_mut(&self.owner).expect("a turn keeps its holding").bytes)
    }
}

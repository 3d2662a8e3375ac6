//! The locks that a session may have on one file, and the handle through which each was taken.
//!
//! An owner may lock through a new handle before an earlier one is closed, since the kernel tells of a
//! handle's end late. So a close ends only the bytes
//! that were last locked through that handle, and comes out the same before or after the next lock.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::{Errno, FileId, HashMap};
use tokio::sync::OwnedMutexGuard;

use crate::budget::{Budget, Charge};
use crate::connection::{Connection, LockInUse};

pub type Owner = (LockFamily, u64);

/// Tells apart the handles on one file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HandleId(pub u64);

/// How some bytes are locked. Neighbours of two modes are two locks, here as at the shard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Hold {
    pub handle: HandleId,
    pub mode: LockMode,
    pub pid: u32,
}

/// Every `close` unlocks, and this is how we know that nearly none of them has to ask. Thousands of
/// ranks may share a lock on one file, so no call looks at any owner or handle but its own.
pub struct HeldLocks {
    connection: Arc<Connection>,
    file: FileId,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// The owners that have locks, or have or await a turn.
    holdings: HashMap<Owner, Holding>,
    /// The inverse of [`Holding::handles`].
    owners: HashMap<HandleId, BTreeSet<Owner>>,
    /// The handles whose locks were unlocked only after the session had ended.
    forfeited: BTreeSet<HandleId>,
    /// How many ranges all `holdings` have.
    count: usize,
    /// While there are any `holdings`.
    in_use: Option<LockInUse>,
}

#[derive(Default)]
struct Holding {
    bytes: RangeInclusiveMap<u64, Hold>,
    /// One for each range in `bytes`, and during a turn for those that it may add.
    charges: Vec<Charge>,
    /// Every handle in `bytes`, and those that once were.
    handles: BTreeSet<HandleId>,
    turn: Arc<tokio::sync::Mutex<()>>,
    /// How many have or await the turn.
    users: usize,
}

/// The sole right to change one owner's locks. Two changes in flight together could reach the
/// shard in either order.
pub struct Turn<'a> {
    locks: &'a HeldLocks,
    pub owner: Owner,
    guard: Option<OwnedMutexGuard<()>>,
}

impl Hold {
    fn as_lock(self, (family, owner): Owner, bytes: &RangeInclusive<u64>) -> FileLock {
        let Self { mode, pid, .. } = self;
        FileLock { family, mode, owner, pid, first: *bytes.start(), last: *bytes.end() }
    }
}

impl HeldLocks {
    pub fn new(connection: Arc<Connection>, file: FileId) -> Self {
        Self { connection, file, table: Mutex::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.table.lock().owners.is_empty()
    }

    /// Whether `owner` has a lock, or has or awaits its turn.
    pub fn knows(&self, owner: Owner) -> bool {
        self.table.lock().holdings.contains_key(&owner)
    }

    pub fn has(&self, owner: Owner) -> bool {
        self.table.lock().holdings.get(&owner).is_some_and(|it| !it.bytes.is_empty())
    }

    pub fn count(&self) -> usize {
        self.table.lock().count
    }

    /// This and the next four look at every owner. They are for a delegation, under which locks are few.
    pub fn all(&self) -> Vec<FileLock> {
        self.table.lock().overlapping(0..=u64::MAX).collect()
    }

    /// Another owner's lock that stands in the way of `wanted`.
    pub fn conflict(&self, wanted: FileLock) -> Option<FileLock> {
        self.table.lock().overlapping(wanted.first..=wanted.last).find(|it| {
            it.family == wanted.family
                && it.owner != wanted.owner
                && it.mode.conflicts_with(wanted.mode)
        })
    }

    pub fn has_whole_file(&self, mode: LockMode) -> bool {
        self.table.lock().overlapping(0..=0).any(|it| it.mode == mode && it.last >= i64::MAX as u64)
    }

    /// Whether nobody has or awaits a turn, and no lock is held through another handle than this.
    pub fn is_only_through(&self, handle: Option<HandleId>) -> bool {
        let is_own =
            |it: &Holding| it.users == 0 && it.bytes.iter().all(|it| Some(it.1.handle) == handle);
        self.table.lock().holdings.values().all(is_own)
    }

    /// Ends every lock.
    pub fn clear(&self) {
        let mut table = self.table.lock();
        for owner in Vec::from_iter(table.holdings.keys().copied()) {
            table.change(owner, RangeInclusiveMap::clear);
            table.tidy(owner);
        }
    }

    /// The owners that have a lock through `handle`.
    pub fn owners(&self, handle: HandleId) -> Vec<Owner> {
        self.table.lock().owners_through(handle).collect()
    }

    pub fn has_any_through(&self, handle: HandleId) -> bool {
        self.table.lock().owners_through(handle).next().is_some()
    }

    /// Of a session that has ended: whether it then had a lock through `handle`.
    pub fn was_held(&self, handle: HandleId) -> bool {
        self.has_any_through(handle) || self.table.lock().forfeited.contains(&handle)
    }

    pub async fn turn(&self, owner: Owner) -> Turn<'_> {
        let mutex = {
            let mut table = self.table.lock();
            table.in_use.get_or_insert_with(|| self.connection.use_lock(self.file.shard()));
            let holding = table.holdings.entry(owner).or_default();
            holding.users += 1;
            holding.turn.clone()
        };
        // Made first, so that a wait that is cancelled is counted out too.
        let mut turn = Turn { locks: self, owner, guard: None };
        turn.guard = Some(mutex.lock_owned().await);
        turn
    }
}

impl Table {
    fn owners_through(&self, handle: HandleId) -> impl Iterator<Item = Owner> {
        let has_lock =
            move |owner: &Owner| self.holdings[owner].bytes.iter().any(|it| it.1.handle == handle);
        self.owners.get(&handle).into_iter().flatten().copied().filter(has_lock)
    }

    fn overlapping(&self, range: RangeInclusive<u64>) -> impl Iterator<Item = FileLock> {
        self.holdings.iter().flat_map(move |(owner, holding)| {
            holding.bytes.overlapping(range.clone()).map(|(bytes, by)| by.as_lock(*owner, bytes))
        })
    }

    fn change<T>(
        &mut self,
        owner: Owner,
        act: impl FnOnce(&mut RangeInclusiveMap<u64, Hold>) -> T,
    ) -> T {
        let bytes = &mut self.holding(owner).bytes;
        let (before, result, after) = (bytes.len(), act(bytes), bytes.len());
        self.count = self.count + after - before;
        result
    }

    /// Forgets an owner that has no lock and no turn.
    fn tidy(&mut self, owner: Owner) {
        let holding = self.holding(owner);
        if holding.users == 0 && holding.bytes.is_empty() {
            for handle in self.holdings.remove(&owner).into_iter().flat_map(|it| it.handles) {
                let owners = self.owners.get_mut(&handle).expect("the two indexes agree");
                owners.remove(&owner);
                if owners.is_empty() {
                    self.owners.remove(&handle);
                }
            }
            if self.holdings.is_empty() {
                self.in_use = None;
            } else if self.owners.is_empty() {
                self.in_use.iter_mut().for_each(|it| it.set_held(false));
            }
        }
    }

    fn holding(&mut self, owner: Owner) -> &mut Holding {
        self.holdings.get_mut(&owner).expect("a turn keeps its holding")
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut table = self.locks.table.lock();
        let holding = table.holding(self.owner);
        holding.users -= 1;
        if self.guard.is_some() {
            holding.charges.truncate(holding.bytes.len());
        }
        table.tidy(self.owner);
    }
}

impl Turn<'_> {
    pub fn overlaps(&self, range: &RangeInclusive<u64>) -> bool {
        self.with(|bytes| bytes.overlaps(range))
    }

    /// The owner's locks, if all were last taken through `handle`.
    pub fn only_through(&self, handle: HandleId) -> Option<Vec<FileLock>> {
        let own = |range, by: &Hold| (by.handle == handle).then(|| by.as_lock(self.owner, &range));
        self.with(|bytes| bytes.iter().map(|(range, by)| own(range.clone(), by)).collect())
    }

    /// What would take back all that `lock` adds to the owner's locks.
    pub fn undoing(&self, lock: FileLock) -> Vec<FileLock> {
        let range = lock.first..=lock.last;
        let part = |mode, bytes: &RangeInclusive<u64>| {
            let (first, last) = (lock.first.max(*bytes.start()), lock.last.min(*bytes.end()));
            FileLock { mode, first, last, ..lock }
        };
        let is_raised = |by: &Hold| (by.mode, lock.mode) == (LockMode::Shared, LockMode::Exclusive);
        self.with(|bytes| {
            let raised = bytes.overlapping(&range).filter(|(_, by)| is_raised(by));
            let new = bytes.gaps(&range).map(|it| part(LockMode::Unlocked, &it));
            raised.map(|(held, _)| part(LockMode::Shared, held)).chain(new).collect()
        })
    }

    /// Pays for the ranges that `lock` adds. So to end, convert, extend or join whole locks is never refused.
    pub fn reserve(&self, handle: HandleId, lock: FileLock, budget: &Budget) -> Result<(), Errno> {
        let FileLock { mode, pid, first, last, .. } = lock;
        let mut table = self.locks.table.lock();
        let Holding { bytes, charges, .. } = table.holding(self.owner);
        // One that touches three replaces the middle one, and adds none.
        let touched = bytes.overlapping(first.saturating_sub(1)..=last.saturating_add(1)).take(3);
        let mut touched =
            RangeInclusiveMap::from_iter(touched.map(|(range, by)| (range.clone(), *by)));
        let before = touched.len();
        match mode {
            LockMode::Unlocked => touched.remove(first..=last),
            _ => touched.insert(first..=last, Hold { handle, mode, pid }),
        }
        for _ in before..touched.len() {
            charges.push(budget.charge(1).ok_or(Errno::NoLocks)?);
        }
        Ok(())
    }

    pub fn insert(&self, range: RangeInclusive<u64>, hold: Hold) {
        let mut table = self.locks.table.lock();
        table.in_use.iter_mut().for_each(|it| it.set_held(true));
        table.owners.entry(hold.handle).or_default().insert(self.owner);
        table.holding(self.owner).handles.insert(hold.handle);
        table.change(self.owner, |bytes| bytes.insert(range, hold));
    }

    /// Returns what was there.
    pub fn remove(&self, range: RangeInclusive<u64>) -> Vec<(RangeInclusive<u64>, Hold)> {
        self.with(|bytes| {
            let held = bytes.overlapping(&range).map(|(held, by)| (held.clone(), *by)).collect();
            bytes.remove(range);
            held
        })
    }

    /// Before the locks in `range` are removed from a session that has ended.
    pub fn forfeit(&self, range: &RangeInclusive<u64>) {
        let Table { holdings, forfeited, .. } = &mut *self.locks.table.lock();
        forfeited.extend(holdings[&self.owner].bytes.overlapping(range).map(|(_, by)| by.handle));
    }

    /// The widest ranges in which no handle but `handle` has a lock.
    pub fn free_of_others(&self, handle: HandleId) -> Vec<RangeInclusive<u64>> {
        let others: RangeInclusiveSet<u64> = self.with(|bytes| {
            bytes
                .iter()
                .filter(|(_, by)| by.handle != handle)
                .map(|(range, _)| range.clone())
                .collect()
        });
        others.gaps(&(0..=u64::MAX)).collect()
    }

    fn with<T>(&self, act: impl FnOnce(&mut RangeInclusiveMap<u64, Hold>) -> T) -> T {
        self.locks.table.lock().change(self.owner, act)
    }
}

//! `flock` and `fcntl` locks.
//!
//! Every rank of a job may hold a lock on one file, so no call may look at all of a file's locks.
//! Each is a row of its own. The rows are read only when a replica starts: it finds an owner's
//! locks, and those that overlap a range, by two indexes in memory.
//!
//! One lock or unlock may replace more rows than a log entry can delete. It is then finished by
//! later entries, and stays atomic because nobody may look at that file's locks meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use iset::IntervalMap;
use shoal_proto::lock::{Delegation, FileLock, Generation, HeldLock, LockFamily, LockMode};
use shoal_proto::map::Fences;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::{Errno, FileId, HashMap, SessionId};
use shoal_state_machine::{Read, Store};

use crate::content::Budget;
use crate::delegations::{Delegate, Delegations};
use crate::forfeits::Forfeits;
use crate::tables::{FILE_LOCKS, REPLACING};

/// The most locks of one owner on one file. One unlock may end them all.
const OWNER_LOCKS: usize = 1 << 16;
/// A lock that replaces no more than this many is charged to no budget.
const FEW_LOCKS: usize = 8;
/// The most locks on a shard, for the sake of its memory.
const SHARD_LOCKS: usize = 1 << 22;

/// Whose locks, on what. Those of one owner never overlap, and never conflict with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Owner {
    pub session: SessionId,
    pub file: FileId,
    pub family: LockFamily,
    pub id: u64,
}

/// A shard's locks.
#[derive(Default)]
pub struct FileLocks {
    /// By owner and first byte, as the rows are.
    by_owner: BTreeMap<(Owner, u64), FileLock>,
    by_range: HashMap<(FileId, LockFamily, LockMode), IntervalMap<u128, BTreeSet<Owner>>>,
    counts: HashMap<Owner, usize>,
    /// The sessions that have settled and still have locks.
    departed: BTreeSet<SessionId>,
    /// As in [`REPLACING`].
    replacing: BTreeMap<FileId, HeldLock>,
    delegations: Delegations,
    forfeits: Forfeits,
}

impl Owner {
    fn of(file: FileId, HeldLock { session, lock }: HeldLock) -> Self {
        Self { session, file, family: lock.family, id: lock.owner }
    }

    /// The key before those of all of a session's locks.
    fn first_key(session: SessionId) -> (Self, u64) {
        (Self { session, file: FileId(0), family: LockFamily::Flock, id: 0 }, 0)
    }
}

impl FileLocks {
    pub fn load(store: &dyn Read, fences: &Fences) -> Self {
        let replacing = REPLACING.all(store, &()).into_iter().collect();
        let delegations = Delegations::load(store);
        let delegates = delegations.starting_at(Default::default()).map(|it| it.session);
        let departed = delegates.filter(|it| fences.has_settled(*it)).collect();
        let mut locks = Self { replacing, departed, delegations, ..Self::default() };
        FILE_LOCKS.scan(store, &(), &(), |_, (file, held)| {
            locks.index(Owner::of(file, held), held.lock);
            locks.departed.extend(fences.has_settled(held.session).then_some(held.session));
            ControlFlow::Continue(())
        });
        locks
    }

    /// A lock of another owner that stands in the way of `wanted`.
    pub fn conflict(&self, file: FileId, wanted: HeldLock) -> Option<HeldLock> {
        let (asker, lock) = (Owner::of(file, wanted), wanted.lock);
        let rivals: &[LockMode] = match lock.mode {
            _ if lock.first > lock.last => &[],
            LockMode::Unlocked => &[],
            LockMode::Shared => &[LockMode::Exclusive],
            LockMode::Exclusive => &[LockMode::Exclusive, LockMode::Shared],
        };
        let trees = rivals.iter().filter_map(|mode| self.by_range.get(&(file, lock.family, *mode)));
        trees.flat_map(|tree| tree.iter(span(lock))).find_map(|(range, owners)| {
            let owner = *owners.iter().find(|owner| **owner != asker)?;
            let lock = self.by_owner[&(owner, range.start as u64)];
            Some(HeldLock { session: owner.session, lock })
        })
    }

    /// Whether [`Self::set`] may follow.
    pub fn check(&self, file: FileId, wanted: HeldLock) -> Result<(), Errno> {
        if self.conflict(file, wanted).is_some() {
            return Err(Errno::WouldBlock);
        }
        let owner = Owner::of(file, wanted);
        // Unlocking the middle of a range adds a lock too. One that touches more than a few adds none.
        let before = Vec::from_iter(self.touching(owner, wanted.lock).take(FEW_LOCKS));
        let added = overlay(&before, wanted.lock).len().saturating_sub(before.len());
        let is_full = self.counts.get(&owner).is_some_and(|count| count + added > OWNER_LOCKS)
            || self.by_owner.len() + added > SHARD_LOCKS;
        if is_full { Err(Errno::NoLocks) } else { Ok(()) }
    }

    pub fn forfeits(&self) -> &Forfeits {
        &self.forfeits
    }

    pub fn delegations(&self) -> &Delegations {
        &self.delegations
    }

    /// Whether `wanted` would be granted but for delegations that must come back first.
    pub fn awaits_recall(&self, file: FileId, wanted: HeldLock) -> bool {
        self.delegations.rivals(file, wanted).next().is_some()
            && self.conflict(file, wanted).is_none()
    }

    /// Whether [`Self::delegate`] may follow. A request that comes late replaces no newer or stronger delegation.
    pub fn may_delegate(&self, new @ Delegate { file, session, delegation }: Delegate) -> bool {
        let is_locked = |family| {
            let has = |held: LockMode| self.by_range.contains_key(&(file, family, held));
            has(LockMode::Exclusive) || delegation.is_exclusive && has(LockMode::Shared)
        };
        self.is_settled(file)
            && !is_locked(LockFamily::Flock)
            && !is_locked(LockFamily::Fcntl)
            && self.delegations.admit(new)
            && self.delegations.get(file, session).is_none_or(|own| {
                own.generation < delegation.generation
                    || delegation == Delegation { is_exclusive: true, ..own }
            })
            // A creator's has a row only in the entries of release 0.4's mounts.
            && (delegation == Delegation::CREATOR
                || self.by_owner.len() + self.delegations.count() < SHARD_LOCKS)
    }

    pub fn delegate(&mut self, store: &mut dyn Store, new: Delegate) {
        self.delegations.grant(store, new);
    }

    /// Whether these locks may be set as a delegation ends.
    pub fn check_handed_back(
        &self,
        (file, session, generation): (FileId, SessionId, Generation),
        locks: &[FileLock],
    ) -> Result<(), Errno> {
        let creators = (generation == Generation::CREATOR).then_some(Delegation::CREATOR);
        let delegation = self.delegations.ended_by(file, session, generation).or(creators);
        if delegation.is_some_and(|it| locks.iter().any(|lock| !it.covers(*lock))) {
            return Err(Errno::Invalid);
        }
        let has_room = locks.is_empty() || self.by_owner.len() + locks.len() <= SHARD_LOCKS;
        has_room.then_some(()).ok_or(Errno::NoLocks)
    }

    /// Ends a delegation that has a row, and returns whether there was one.
    pub fn undelegate(
        &mut self,
        store: &mut dyn Store,
        (file, session, generation): (FileId, SessionId, Generation),
    ) -> bool {
        let is_held = self.delegations.ended_by(file, session, generation).is_some();
        if is_held {
            self.delegations.remove(store, file, session);
        }
        is_held
    }

    /// Whether this file's locks may be looked at.
    pub fn is_settled(&self, file: FileId) -> bool {
        !self.replacing.contains_key(&file)
    }

    /// Gives the owner of `wanted` that mode over that range, whatever it had there.
    pub fn set(
        &mut self,
        store: &mut dyn Store,
        file: FileId,
        wanted: HeldLock,
        budget: &mut Budget,
    ) {
        let owner = Owner::of(file, wanted);
        // Any but the first and the last lies wholly within the range.
        while self.touching(owner, wanted.lock).nth(FEW_LOCKS).is_some() {
            if !budget.spend(0) {
                self.replacing.insert(file, wanted);
                return REPLACING.put(store, &file, &(file, wanted));
            }
            let inner = self.touching(owner, wanted.lock).nth(1).expect("there are many");
            self.remove(store, owner, inner);
        }
        if self.replacing.remove(&file).is_some() {
            REPLACING.delete(store, &file);
        }
        let before = Vec::from_iter(self.touching(owner, wanted.lock));
        before.iter().for_each(|lock| self.remove(store, owner, *lock));
        for lock in overlay(&before, wanted.lock) {
            FILE_LOCKS.put(store, &(owner, lock.first), &(file, HeldLock { lock, ..wanted }));
            self.index(owner, lock);
        }
    }

    /// These sessions have settled. Their locks stand until [`Self::free_departed`] gets to them.
    pub fn depart(&mut self, mut sessions: Range<SessionId>) {
        while let Some(session) = self.next_holder(sessions.start).filter(|it| *it < sessions.end) {
            self.departed.insert(session);
            sessions.start = SessionId(session.0 + 1);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_owner.is_empty() && self.delegations.count() == 0
    }

    pub fn has_departed(&self) -> bool {
        !self.departed.is_empty()
    }

    pub fn has_backlog(&self) -> bool {
        self.has_departed() || !self.replacing.is_empty()
    }

    /// Goes on with unfinished locks and unlocks, and only then frees those of departed sessions.
    pub fn work_off(&mut self, store: &mut dyn Store, budget: &mut Budget) {
        while let Some((&file, &wanted)) = self.replacing.first_key_value() {
            self.set(store, file, wanted, budget);
            if !self.is_settled(file) || !budget.spend(FEW_LOCKS as u64) {
                return;
            }
        }
        self.free_departed(store);
    }

    /// Ends a page of the locks of sessions that have settled.
    fn free_departed(&mut self, store: &mut dyn Store) {
        for _ in 0..PAGE_ITEMS {
            let Some(&session) = self.departed.first() else { return };
            let first = self.by_owner.range(Owner::first_key(session)..).next();
            if let Some((&(owner, _), &lock)) = first.filter(|((it, _), _)| it.session == session) {
                self.forfeits.add(owner.file, HeldLock { session, lock });
                self.remove(store, owner, lock);
            } else if let Some((_, file)) =
                self.delegations.first_from(session).filter(|(it, _)| *it == session)
            {
                self.delegations.remove(store, file, session);
            }
            if self.next_holder(session) != Some(session) {
                self.departed.remove(&session);
            }
        }
    }

    /// The first session from this one on that has a lock or a delegation.
    fn next_holder(&self, from: SessionId) -> Option<SessionId> {
        let locker = self.by_owner.range(Owner::first_key(from)..).next();
        let delegate = self.delegations.first_from(from).map(|(session, _)| session);
        locker.map(|((owner, _), _)| owner.session).into_iter().chain(delegate).min()
    }

    /// The owner's locks that overlap `lock`, or adjoin it, from the last to the first.
    fn touching(&self, owner: Owner, lock: FileLock) -> impl Iterator<Item = FileLock> {
        let earlier = self.by_owner.range((owner, 0)..=(owner, lock.last.saturating_add(1)));
        let backwards = earlier.rev().map(|(_, held)| *held);
        backwards.take_while(move |held| held.last.saturating_add(1) >= lock.first)
    }

    fn index(&mut self, owner: Owner, lock: FileLock) {
        self.by_owner.insert((owner, lock.first), lock);
        *self.counts.entry(owner).or_default() += 1;
        let tree = self.by_range.entry((owner.file, lock.family, lock.mode)).or_default();
        tree.entry(span(lock)).or_default().insert(owner);
    }

    fn remove(&mut self, store: &mut dyn Store, owner: Owner, lock: FileLock) {
        const INDEXED: &str = "every lock is in every index";
        FILE_LOCKS.delete(store, &(owner, lock.first));
        self.by_owner.remove(&(owner, lock.first)).expect(INDEXED);
        let count = self.counts.get_mut(&owner).expect(INDEXED);
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&owner);
        }
        let key = (owner.file, lock.family, lock.mode);
        let tree = self.by_range.get_mut(&key).expect(INDEXED);
        let owners = tree.get_mut(span(lock)).expect(INDEXED);
        owners.remove(&owner);
        if owners.is_empty() {
            tree.remove(span(lock));
        }
        if tree.is_empty() {
            self.by_range.remove(&key);
        }
    }
}

/// A lock may cover the last byte that a `u64` can number.
fn span(lock: FileLock) -> Range<u128> {
    lock.first.into()..u128::from(lock.last) + 1
}

/// What becomes of one owner's locks that touch `new`. They are trimmed or split around it, or
/// joined with it if they have the same mode.
fn overlay(touching: &[FileLock], new: FileLock) -> Vec<FileLock> {
    let (mut after, mut joined) = (Vec::new(), new);
    for &old in touching {
        if old.mode == new.mode {
            (joined.first, joined.last) = (joined.first.min(old.first), joined.last.max(old.last));
        } else {
            after.extend((old.first < new.first).then(|| FileLock { last: new.first - 1, ..old }));
            after.extend((old.last > new.last).then(|| FileLock { first: new.last + 1, ..old }));
        }
    }
    after.extend((new.mode != LockMode::Unlocked).then_some(joined));
    after
}

#[cfg(test)]
mod tests {
    use LockMode::*;
    use shoal_proto::{NameKey, Timestamp};
    use shoal_state_machine::MemoryStore;

    use super::*;
    use crate::{Applied, Change, Namespace, Outcome, Record, Step};

    const FILE: FileId = FileId::ROOT;

    #[derive(Default)]
    struct Shard {
        locks: FileLocks,
        store: MemoryStore,
    }

    impl Shard {
        fn set(&mut self, wanted: HeldLock) -> Result<(), Errno> {
            self.locks.check(FILE, wanted)?;
            self.locks.set(&mut self.store, FILE, wanted, &mut { Budget::FULL });
            Ok(())
        }

        fn rows(&self) -> Vec<HeldLock> {
            FILE_LOCKS.all(&self.store, &()).into_iter().map(|(_, held)| held).collect()
        }
    }

    fn lock(session: u64, mode: LockMode, first: u64, last: u64) -> HeldLock {
        let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first, last };
        HeldLock { session: SessionId(session), lock }
    }

    fn change(wanted: HeldLock) -> Record {
        let steps = [Step::Lock(FILE, wanted)].into_iter().collect();
        Record::Change(Change { request: None, steps, outcome: Outcome::Done, decision: None })
    }

    #[test]
    fn unlocking_the_middle_leaves_both_ends_and_locking_it_joins_them() {
        let (mut shard, whole) = (Shard::default(), lock(1, Exclusive, 0, u64::MAX));
        shard.set(whole).and(shard.set(lock(1, Unlocked, 10, 19))).unwrap();
        assert_eq!(shard.rows(), [lock(1, Exclusive, 0, 9), lock(1, Exclusive, 20, u64::MAX)]);
        shard.set(lock(1, Exclusive, 10, 19)).unwrap();
        assert_eq!(shard.rows(), [whole]);
    }

    #[test]
    fn only_another_owners_overlapping_exclusive_lock_conflicts() {
        let (mut shard, held) = (Shard::default(), lock(1, Shared, 10, 19));
        shard.set(held).unwrap();
        let conflict = |wanted| shard.locks.conflict(FILE, wanted);
        assert_eq!(conflict(lock(2, Exclusive, 19, 30)), Some(held));
        assert_eq!(conflict(lock(2, Exclusive, 20, 30)), None);
        assert_eq!(conflict(lock(2, Shared, 10, 19)), None);
        assert_eq!(conflict(lock(1, Exclusive, 10, 19)), None);
    }

    #[test]
    fn an_owner_with_all_the_locks_it_may_have_can_lose_one_but_not_have_one_cut_in_two() {
        let mut shard = Shard::default();
        for nth in 0..OWNER_LOCKS as u64 {
            shard.set(lock(1, Shared, 4 * nth, 4 * nth + 2)).unwrap();
        }
        assert_eq!(shard.set(lock(1, Unlocked, 1, 1)), Err(Errno::NoLocks));
        assert_eq!(shard.set(lock(1, Unlocked, 0, 2)), Ok(()));
    }

    #[test]
    fn many_locks_are_replaced_over_several_entries_and_nobody_sees_that_half_done() {
        const LOCKS: u64 = 20_000;
        for mode in [Unlocked, Exclusive] {
            let mut store = MemoryStore::default();
            // Each entry is applied by a replica that has just started.
            let mut apply = |records| {
                let mut shard = Namespace::load(FILE.shard(), NameKey(0), &store);
                let applied = shard.apply(&mut store, Timestamp::default(), records).0;
                (applied, FILE_LOCKS.all(&store, &()).len(), shard.has_locks_to_free())
            };
            apply(vec![Record::Format]);
            let locks = (0..LOCKS).map(|nth| change(lock(1, Shared, 4 * nth, 4 * nth + 2)));
            let (_, mut rows, _) = apply(locks.collect());
            let rival = || change(lock(2, Exclusive, 4 * LOCKS - 8, 4 * LOCKS - 8));

            let mut first = change(lock(1, mode, 1, 4 * LOCKS - 3));
            let verdict = loop {
                let (mut applied, left, goes_on) = apply(vec![first, rival()]);
                assert!(rows - left < 3000, "one entry went from {rows} rows to {left}");
                if !goes_on {
                    rows = left;
                    break applied.remove(1);
                }
                assert_eq!(applied[1], Applied::Outdated);
                (first, rows) = (Record::FreeLocks, left);
            };
            let outcome = match mode {
                Unlocked => Outcome::Done,
                _ => Outcome::Refused(Errno::WouldBlock),
            };
            assert_eq!((verdict, rows), (Applied::Fresh(outcome), 3));
        }
    }

    /// Each unlock would fit in an entry by itself.
    #[test]
    fn the_unlocks_of_one_entry_share_its_budget() {
        const LOCKS: u64 = 2000;
        let mut store = MemoryStore::default();
        let mut shard = Namespace::load(FILE.shard(), NameKey(0), &store);
        let mut rows_after = |records| {
            shard.apply(&mut store, Timestamp::default(), records);
            FILE_LOCKS.all(&store, &()).len()
        };
        rows_after(vec![Record::Format]);
        let locks = (0..3 * LOCKS).map(|nth| change(lock(nth % 3, Shared, nth, nth)));
        let before = rows_after(locks.collect());
        let unlock = |session| change(lock(session, Unlocked, 0, u64::MAX));
        let deleted = before - rows_after((0..3).map(unlock).collect());
        assert!((2000..3000).contains(&deleted), "{deleted}");
        assert_eq!(rows_after(vec![Record::FreeLocks]), LOCKS as usize);
        assert_eq!(rows_after(vec![unlock(2)]), 0);
    }

    #[test]
    fn random_locks_agree_with_a_table_of_bytes_also_after_a_restart() {
        let (mut shard, mut random) = (Shard::default(), fastrand::Rng::with_seed(1));
        let mut model = [[Unlocked; 40]; 4];
        for turn in 0..20_000 {
            let (session, first) = (random.usize(..4), random.usize(..40));
            let last = random.usize(first..40.min(first + 12));
            let mode = [Shared, Exclusive, Unlocked][random.usize(..3)];
            let bars =
                |held| ![mode, held].contains(&Unlocked) && [mode, held].contains(&Exclusive);
            let mut others = (0..4).filter(|other| *other != session);
            let is_barred =
                others.any(|other| model[other][first..=last].iter().copied().any(bars));
            let result = shard.set(lock(session as u64, mode, first as u64, last as u64));
            assert_eq!(result, if is_barred { Err(Errno::WouldBlock) } else { Ok(()) });
            if !is_barred {
                model[session][first..=last].fill(mode);
            }
            if turn % 100 == 0 {
                shard.locks = FileLocks::load(&shard.store, &Fences::default());
            }
        }
    }

    #[test]
    fn a_whole_job_shares_one_lock_and_gives_it_up_a_page_at_a_time() {
        const RANKS: u64 = 400_000;
        let (mut shard, writer) = (Shard::default(), lock(0, Exclusive, 0, u64::MAX));
        for rank in 0..RANKS {
            let mut reader = lock(1 + rank / 20, Shared, 0, u64::MAX);
            reader.lock.owner = rank;
            shard.set(reader).unwrap();
        }
        shard.locks.depart(SessionId(1)..SessionId(RANKS));
        let mut pages = 0;
        while shard.set(writer).is_err() {
            assert!(shard.locks.has_departed());
            shard.locks.free_departed(&mut shard.store);
            pages += 1;
        }
        assert_eq!((pages, shard.rows()), (RANKS.div_ceil(PAGE_ITEMS as u64), vec![writer]));
    }
}

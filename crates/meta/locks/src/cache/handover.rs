//! What a leader that gives way tells its successor of the cache locks that are out.
//!
//! Invariant: a [`LockList`] may have every lock that a client can still trust. It may have more.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use shoal_proto::lock::LockKey;
use shoal_proto::{FileId, NameHash, SessionId, Time};

use super::{CacheLocks, Round, Scope};

/// How many directories count as busy.
const BUSY_DIRS: usize = 16;
const WATCHES: RangeInclusive<LockKey> =
    LockKey::Watch(FileId(0))..=LockKey::Watch(FileId(u64::MAX));
const ALL: RangeInclusive<LockKey> = LockKey::Name(FileId(0), NameHash(0))..=*WATCHES.end();

pub struct LockList {
    pub locks: BTreeSet<LockKey>,
    /// If all were too many: the list is complete only for watches, and for what a create in one of these
    /// directories spoils. Any other lock may be out.
    pub only_in: Option<BTreeSet<FileId>>,
}

impl LockList {
    pub(super) fn may_have(&self, scope: Scope) -> bool {
        let is_listed = self.only_in.as_ref().is_none_or(|dirs| match scope {
            Scope::NamesIn(dir) | Scope::One(LockKey::Name(dir, _) | LockKey::Inode(dir)) => {
                dirs.contains(&dir)
            }
            Scope::One(LockKey::Watch(_)) => true,
            Scope::One(LockKey::Access(_) | LockKey::Subdirs(_)) => false,
        });
        !is_listed || self.locks.range(scope.keys()).next().is_some()
    }
}

impl CacheLocks {
    pub(super) fn note_change(&mut self, scope: Scope) {
        if let Scope::One(LockKey::Name(dir, _)) = scope
            && !self.busy_dirs.contains(&dir)
        {
            self.busy_dirs.push_back(dir);
            self.busy_dirs.drain(..self.busy_dirs.len().saturating_sub(BUSY_DIRS));
        }
    }

    /// The locks that some client may trust at `now`, for a successor, in a list of at `most` so many.
    pub fn hand_over(&self, now: Time, most: usize) -> Option<LockList> {
        if self.handed_over.as_ref().is_some_and(|(list, _)| list.only_in.is_some()) {
            return None;
        }
        if let Some(locks) = self.list(now, [ALL], most) {
            return Some(LockList { locks, only_in: None });
        }
        let (mut locks, mut dirs) = (self.list(now, [WATCHES], most)?, BTreeSet::new());
        for &dir in self.busy_dirs.iter().rev() {
            let spoiled = [Scope::NamesIn(dir), Scope::One(LockKey::Inode(dir))].map(Scope::keys);
            if let Some(mut more) = self.list(now, spoiled, most - locks.len()) {
                locks.append(&mut more);
                dirs.insert(dir);
            }
        }
        Some(LockList { locks, only_in: Some(dirs) })
    }

    /// Those in the `ranges` that some client may trust. `None` if they are over `most`.
    fn list<const N: usize>(
        &self,
        now: Time,
        ranges: [RangeInclusive<LockKey>; N],
        most: usize,
    ) -> Option<BTreeSet<LockKey>> {
        let is_leased = |session| self.leases.get(session).is_some_and(|lease| now < lease.ends);
        let mut keys = Vec::new();
        for (first, last) in ranges.map(RangeInclusive::into_inner) {
            let (nobody, everybody) = (SessionId(0), SessionId(u64::MAX));
            let holders = (first, nobody)..=(last, everybody);
            let held = self.held.range(holders.clone()).filter(|(it, _)| is_leased(&it.1));
            let owed = (first, Round(0), nobody)..=(last, Round(u64::MAX), everybody);
            let earlier = self.handed_over.iter().flat_map(|it| it.0.locks.range(first..=last));
            let out = (held.map(|(it, _)| it.0))
                .chain(self.inherited.range(holders).map(|(it, _)| it.0))
                .chain(self.recalled.range(owed).map(|it| it.0))
                .chain(earlier.copied());
            for key in out {
                if keys.last() != Some(&key) {
                    keys.push(key);
                }
                if keys.len() > most {
                    return None;
                }
            }
        }
        Some(BTreeSet::from_iter(keys))
    }

    /// Takes what the last leader's [`Self::hand_over`] returned, and when its leases are over.
    pub fn take_over(&mut self, list: LockList, until: Time) {
        let may_have_any = !list.locks.is_empty() || list.only_in.is_some();
        self.handed_over = may_have_any.then_some((list, until));
        self.watch_lapsed = self.watches_handed_over_until();
    }

    /// When the last leader's locks end, if any are left.
    pub fn handed_over_until(&self) -> Option<Time> {
        self.handed_over.as_ref().map(|(_, until)| *until)
    }

    /// The same if there are watches among them. An alert of those may have been under way.
    pub fn watches_handed_over_until(&self) -> Option<Time> {
        let (list, until) = self.handed_over.as_ref()?;
        list.locks.range(WATCHES).next().map(|_| *until)
    }

    /// Whoever waits for a lock withholds its scope, unless it is a watch.
    pub(super) fn end_handover(&mut self, now: Time) {
        if let Some((list, _)) = self.handed_over.take_if(|(_, until)| *until <= now) {
            let watches = list.locks.range(WATCHES).copied().map(Scope::One);
            let scopes = BTreeSet::from_iter(self.withheld.keys().copied().chain(watches));
            self.cleared.extend(scopes);
        }
    }
}

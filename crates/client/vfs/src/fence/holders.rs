//! Which users have file locks on this mount, and which of those locks an eviction has taken.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shoal_proto::lock::LockFamily;
use shoal_proto::{FileId, SessionId};

use crate::open::OpenFile;
use crate::ports::Processes;
use crate::types::{Handle, Thread};

const ROOT: u32 = 0;

type Key = (FileId, Handle);

/// Whether a lock that `holder` has lost keeps `user` from changing anything. Root can become any user, and can
/// have been one.
pub(super) fn fences(holder: u32, user: u32) -> bool {
    holder == user || holder == ROOT || user == ROOT
}

/// Counts the calls that have shown a lock's descriptor to be open.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(u64);

/// The mount's session, and whether that has ended.
pub(super) type Epoch = (SessionId, bool);

/// What the fence needs to know of a handle.
pub(super) trait Holder {
    fn key(&self) -> Key;
    /// The thread that opened it, and its user.
    fn opened_by(&self) -> (u32, u32);
    fn session(&self) -> SessionId;
    fn holds_lock(&self) -> bool;
    fn holds_lost_lock(&self) -> bool;
}

/// Where the next daemon finds the users who have locks.
pub(super) trait Records {
    /// Returns whether that is on record now.
    fn set(&self, user: u32, has_locks: bool) -> bool;
}

pub(super) struct Holders<H = OpenFile> {
    holds: BTreeMap<Key, Hold<H>>,
    /// Those that have had an `fcntl` lock. A call looks at no other but its own, as a file may have 72,000 `flock`s.
    ranged: BTreeSet<Key>,
    all: ByUser,
    lost: ByUser,
    /// When `lost` was last made anew.
    epoch: Epoch,
    now: Moment,
    /// When each user last closed or unlocked a descriptor with a lock, and the session of that lock.
    last_seen: BTreeMap<u32, (Moment, SessionId)>,
}

/// A handle that has locks.
struct Hold<H> {
    open: Arc<H>,
    /// Its opener's, and those of all who have locked through it.
    users: BTreeSet<u32>,
    /// The thread that locked last.
    locker: u32,
    is_logged: bool,
}

#[derive(Default)]
struct ByUser(BTreeMap<u32, BTreeSet<Key>>);

impl ByUser {
    fn insert(&mut self, user: u32, key: Key) {
        self.0.entry(user).or_default().insert(key);
    }

    /// Returns whether that was the user's last.
    fn remove(&mut self, user: u32, key: Key) -> bool {
        self.0.get_mut(&user).is_some_and(|keys| keys.remove(&key) && keys.is_empty())
            && self.0.remove(&user).is_some()
    }
}

impl<H> Default for Holders<H> {
    fn default() -> Self {
        let (holds, ranged, all, lost, epoch, now, last_seen) = Default::default();
        Self { holds, ranged, all, lost, epoch, now, last_seen }
    }
}

impl<H: Holder> Holders<H> {
    pub fn now(&self) -> Moment {
        self.now
    }

    /// False if the next daemon would not know of the lock.
    pub fn grant(
        &mut self,
        open: &Arc<H>,
        locker: Thread,
        family: LockFamily,
        records: &(impl Records + ?Sized),
    ) -> bool {
        let (key, users) = (open.key(), BTreeSet::new());
        let new = || Hold { open: open.clone(), users, locker: 0, is_logged: false };
        let hold = self.holds.entry(key).or_insert_with(new);
        hold.locker = locker.id;
        self.ranged.extend((family != LockFamily::Flock).then_some(key));
        for user in [open.opened_by().1, locker.uid] {
            if !self.all.0.contains_key(&user) && !records.set(user, true) {
                return false;
            }
            hold.users.insert(user);
            self.all.insert(user, key);
            if open.holds_lost_lock() {
                self.lost.insert(user, key);
            }
        }
        true
    }

    /// After a call on `open` that may have ended locks. An `fcntl` lock ends through any handle of its file.
    pub fn review(&mut self, open: &H, records: &(impl Records + ?Sized)) {
        let (file, handle) = open.key();
        self.now.0 += 1;
        let mut ended = Vec::new();
        let ranged = self.ranged.range((file, Handle(0))..=(file, Handle(u64::MAX))).copied();
        for key in ranged.filter(|key| key.1 != handle).chain([(file, handle)]) {
            let Some(hold) = self.holds.get(&key) else { continue };
            let has_ended = !hold.open.holds_lock();
            if has_ended || key.1 == handle {
                let seen = (self.now, hold.open.session());
                self.last_seen.extend(hold.users.iter().map(|&user| (user, seen)));
            }
            ended.extend(has_ended.then_some(key));
        }
        ended.into_iter().for_each(|key| self.remove(key, records));
    }

    pub fn release(&mut self, open: &H, records: &(impl Records + ?Sized)) {
        self.remove(open.key(), records);
    }

    /// The users who have a lost lock.
    pub fn losers(&mut self, epoch: Epoch) -> impl Iterator<Item = u32> {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            for (&key, hold) in self.holds.iter().filter(|it| it.1.open.holds_lost_lock()) {
                hold.users.iter().for_each(|&user| self.lost.insert(user, key));
            }
        }
        self.lost.0.keys().copied()
    }

    /// The users who have closed or unlocked a descriptor since `moment`, whose lock was of a session that has ended.
    pub fn losers_since(&self, moment: Moment, epoch: Epoch) -> impl Iterator<Item = u32> {
        let seen = self.last_seen.iter().filter(move |_| moment < self.now);
        let is_lost = move |&(seen, session)| moment < seen && (session, true) <= epoch;
        seen.filter(move |it| is_lost(it.1)).map(|it| *it.0)
    }

    /// Names a process that has a lost lock of `user`'s, unless the log already has it.
    pub fn log(&mut self, user: u32) {
        let first = self.lost.0.get(&user).and_then(|keys| self.holds.get_mut(keys.first()?));
        if let Some(hold) = first.filter(|it| !it.is_logged) {
            hold.is_logged = true;
            let (inode, opener) = (hold.open.key().0.0, hold.open.opened_by().0);
            tracing::warn!(
                user,
                inode,
                opener,
                locker = hold.locker,
                "a lost lock fences its user: end the process that opened the file, and any that has inherited it"
            );
        }
    }

    fn remove(&mut self, key: Key, records: &(impl Records + ?Sized)) {
        self.ranged.remove(&key);
        for user in self.holds.remove(&key).into_iter().flat_map(|it| it.users) {
            self.lost.remove(user, key);
            if self.all.remove(user, key) {
                records.set(user, false);
            }
        }
    }
}

impl Holder for OpenFile {
    fn key(&self) -> Key {
        (self.file().id(), self.handle())
    }

    fn opened_by(&self) -> (u32, u32) {
        (self.opener(), self.user())
    }

    fn session(&self) -> SessionId {
        self.file().session()
    }

    fn holds_lock(&self) -> bool {
        self.file().holds_lock()
    }

    fn holds_lost_lock(&self) -> bool {
        self.file().holds_lost_lock()
    }
}

impl Records for dyn Processes {
    fn set(&self, user: u32, has_locks: bool) -> bool {
        self.record_locks(user, has_locks)
    }
}

//! What a session knows of the namespace, and for how long it may believe it.
//!
//! The rules are in `docs/design/protocol.md`, under "Cache locks and leases". Nothing here waits,
//! sends or reads a clock.

mod conflict;
mod fact;
mod habits;
mod hints;
mod lease;
mod listings;
mod passing;
mod publisher;
#[cfg(test)]
mod tests;
mod trail;

use shoal_proto::lock::{Grant, LockKey, Release, Stamp};
use shoal_proto::meta::{Answer, DirView, Found, Intent, Node, PAGE_ITEMS, Refusal};
use shoal_proto::timeouts::{RENEWAL_LEAD, SHORT_LEASE};
use shoal_proto::{
    Access, Entry, FileId, HashMap, Kind, Name, NameKey, Rights, ShardId, Time, Timestamp,
};

use fact::Fact;
pub use fact::{Inode, Topic};
use habits::Habits;
use hints::Hints;
use lease::{Held, Lease};
pub use publisher::Publisher;

/// A session keeps so many of a shard's locks however scarce they are: enough for its paths.
const FEWEST_LOCKS: usize = 256;

pub struct Cache {
    pub hints: Hints,
    pub habits: Habits,
    name_key: NameKey,
    leases: HashMap<ShardId, Lease>,
    /// Shards whose releases cannot wait for a request to ride on.
    urgent: Vec<ShardId>,
    /// The sum of [`Fact::weight`] over those.
    weight: usize,
    capacity: usize,
    next_renewal: Time,
    /// The answers to requests that were sent up to this time are not kept.
    distrusted: Option<Time>,
    /// The directory of the last file that was met in passing, and then recalled.
    last_recalled_from: Option<FileId>,
    publisher: Option<Publisher>,
}

impl Cache {
    /// A cache of at most `capacity` names and inodes.
    pub fn new(name_key: NameKey, capacity: usize) -> Self {
        Self {
            hints: Hints::default(),
            habits: Habits::default(),
            name_key,
            leases: HashMap::default(),
            urgent: Vec::new(),
            weight: 0,
            capacity,
            next_renewal: Time::default(),
            distrusted: None,
            last_recalled_from: None,
            publisher: None,
        }
    }

    /// Forgets all that it knows, and all that it has yet asked.
    pub fn distrust(&mut self, now: Time) {
        self.distrusted = Some(now);
        for shard in Vec::from_iter(self.leases.keys().copied()) {
            (0..self.leases[&shard].locks.len()).for_each(|_| self.give_up_oldest(shard));
        }
    }

    /// The shard that we take to hold `name`, and the name's lock.
    pub fn locate(&self, dir: FileId, name: &Name) -> (ShardId, LockKey) {
        let hash = self.name_key.hash(name);
        (self.hints.stripes(dir).locate(dir, hash), LockKey::Name(dir, hash))
    }

    /// What a lookup would answer to a caller who may search `dir`, less the inode.
    pub fn lookup(&mut self, now: Time, dir: FileId, name: &Name) -> Option<Found> {
        let (shard, key) = self.locate(dir, name);
        // Only a renewal, which passes the shard's queue, gets such a lease back. Without it all of the shard's
        // names would be asked for again and again, which keeps that queue long.
        let outrun =
            self.leases.get_mut(&shard).filter(|it| it.is_outrun && it.locks.contains_key(&key));
        outrun.into_iter().for_each(|lease| lease.note_use(now));
        let entry = match self.fact(now, shard, key) {
            Some(Fact::Name(known, entry)) if known == name => *entry,
            _ => Some(self.subdir(now, shard, dir, name)?),
        };
        let access = self.access_at(now, shard, dir)?;
        self.leases.get_mut(&shard)?.note_use(now);
        let dir = DirView { access, stripes: self.hints.stripes(dir), is_crowded: false };
        Some(Found::new(dir, entry))
    }

    /// Whether the name stood for anything when a shard last told of it. That may be long ago, so this is a hint.
    pub fn was_present(&self, dir: FileId, name: &Name) -> bool {
        let (shard, key) = self.locate(dir, name);
        matches!(self.held(shard, key), Some(Held { fact: Fact::Name(known, Some(_)), .. }) if known == name)
    }

    /// The shards whose leases should be renewed now: all that are in use, once one of them nears its end.
    pub fn begin_renewal(&mut self, now: Time) -> Vec<ShardId> {
        if now < self.next_renewal {
            return Vec::new();
        }
        let in_use = || self.leases.iter().filter(|(_, lease)| lease.is_in_use(now));
        let first_end = in_use().map(|(_, lease)| lease.end).filter(|end| now < *end).min();
        let left = first_end.map_or(SHORT_LEASE, |end| end - now);
        if left > RENEWAL_LEAD {
            self.next_renewal = now + (left - RENEWAL_LEAD);
            return Vec::new();
        }
        self.next_renewal = now + (SHORT_LEASE - RENEWAL_LEAD);
        in_use().filter(|(_, lease)| !lease.awaits_request(now)).map(|(shard, _)| *shard).collect()
    }

    /// Whether a lookup in `dir` should bring its subdirectories. Not if we have them and only the
    /// lease has lapsed: that happens when the shard is overloaded, and they cost it a scan.
    pub fn wants_subdirs(&self, now: Time, dir: FileId) -> bool {
        self.hints.is_roaming(now) && !self.has_lock(dir.shard(), LockKey::Subdirs(dir))
    }

    /// Whether or not its lease has lapsed.
    fn has_lock(&self, shard: ShardId, key: LockKey) -> bool {
        let held = self.leases.get(&shard).zip(self.stamp(shard, key));
        held.is_some_and(|(lease, stamp)| lease.covers(stamp))
    }

    fn subdir(&mut self, now: Time, shard: ShardId, dir: FileId, name: &Name) -> Option<Entry> {
        let Fact::Subdirs(subdirs) = self.fact(now, shard, LockKey::Subdirs(dir))? else {
            return None;
        };
        let found = subdirs.binary_search_by_key(&name, |(name, _)| name).ok()?;
        Some(Entry { file: subdirs[found].1, kind: Kind::Directory })
    }

    /// A directory's owner and mode, on the word of any stripe: a change recalls them from all.
    pub fn access(&mut self, now: Time, dir: FileId) -> Option<Access> {
        self.hints.stripes(dir).shards(dir).find_map(|shard| self.access_at(now, shard, dir))
    }

    fn access_at(&mut self, now: Time, shard: ShardId, dir: FileId) -> Option<Access> {
        match self.fact(now, shard, LockKey::Access(dir))? {
            Fact::Access(access) => Some(access.clone()),
            _ => None,
        }
    }

    /// An inode, or the stripe of a directory that is on `shard`.
    pub fn inode(&mut self, now: Time, shard: ShardId, file: FileId) -> Option<&Inode> {
        match self.fact(now, shard, LockKey::Inode(file))? {
            Fact::Inode(inode) => Some(inode),
            _ => None,
        }
    }

    pub fn open_to_write(&mut self, now: Time, file: FileId, rights: Rights) -> Option<Node> {
        self.inode(now, file.shard(), file)?;
        self.change_inode(file, |inode| inode.open_to_write(now, rights))?
    }

    /// As [`Inode::note_access`].
    pub fn note_access(&mut self, file: FileId, now: Timestamp) {
        self.change_inode(file, |inode| inode.note_access(now));
        self.withdraw(LockKey::Inode(file));
    }

    fn change_inode<T>(&mut self, file: FileId, change: impl FnOnce(&mut Inode) -> T) -> Option<T> {
        let fact =
            &mut self.leases.get_mut(&file.shard())?.locks.get_mut(&LockKey::Inode(file))?.fact;
        let before = fact.weight();
        let Fact::Inode(inode) = fact else { return None };
        let result = change(inode);
        self.weight = self.weight + fact.weight() - before;
        Some(result)
    }

    /// The attributes of a file that is being read. Its lease counts as in use.
    pub fn open_file(&mut self, now: Time, file: FileId) -> Option<Node> {
        self.leases.get_mut(&file.shard())?.note_use(now);
        self.inode(now, file.shard(), file)?.answer(Intent::Stat)
    }

    /// Whether an alert about `file` would wait for us. Its lease counts as in use.
    pub fn is_watching(&mut self, now: Time, file: FileId) -> bool {
        self.leases.entry(file.shard()).or_default().note_use(now);
        self.fact(now, file.shard(), LockKey::Watch(file)).is_some()
    }

    /// Answers a recall along with the next request to `shard`.
    pub fn answer_later(&mut self, shard: ShardId, recall: Release) {
        self.leases.entry(shard).or_default().release(recall);
    }

    fn fact(&mut self, now: Time, shard: ShardId, key: LockKey) -> Option<&Fact> {
        self.leases.get_mut(&shard)?.fact(now, key)
    }

    /// Takes in the reply to a request about `topic`. Of all that it says, only what its grant
    /// locks is kept.
    pub fn handle_reply(
        &mut self,
        now: Time,
        shard: ShardId,
        topic: &Topic,
        result: &Result<Answer, Refusal>,
        grant: Option<(Grant, Time)>,
    ) {
        let splits = self.hints.splits();
        self.hints.handle_reply(now, topic, result);
        // A new stripe takes it that whoever knows of the split has stopped trusting the home's locks.
        if self.hints.splits() > splits {
            self.withdraw_all();
        }
        let Some((mut grant, first_sent)) = grant else { return };
        self.renew(shard, &grant, first_sent);
        self.leases.entry(shard).and_modify(|lease| lease.is_outrun = lease.end <= now);
        if Some(first_sent) <= self.distrusted {
            return;
        }
        // Only now: a reply that was overtaken may just have released its own lock, at a later stamp.
        if grant.locks.is_empty() || !self.leases[&shard].accepts(&grant) {
            return;
        }
        grant.locks.sort_unstable();
        if let Ok(answer) = result {
            for (key, fact) in topic.facts(self.name_key, answer, first_sent) {
                if grant.locks.binary_search(&key).is_ok() {
                    self.keep(shard, key, &grant, fact);
                }
            }
        }
        while self.weight > self.capacity {
            let fullest = self.leases.iter().max_by_key(|(_, lease)| lease.locks.len());
            self.give_up_oldest(*fullest.expect("weight comes from locks").0);
        }
    }

    /// Takes in all of a grant but its locks.
    pub fn renew(&mut self, shard: ShardId, grant: &Grant, first_sent: Time) {
        let lease = self.leases.entry(shard).or_default();
        let voids_locks = grant.epoch > lease.epoch && !lease.locks.is_empty();
        lease.renew(first_sent, grant);
        if voids_locks {
            self.withdraw_all();
        }
        for key in &grant.outdated {
            self.give_up(shard, *key);
        }
        if grant.is_scarce {
            // The more it has, the more it gives.
            let count = self.leases[&shard].locks.len();
            let due = 2 * grant.locks.len() + count / FEWEST_LOCKS;
            (0..due.min(count.saturating_sub(FEWEST_LOCKS)))
                .for_each(|_| self.give_up_oldest(shard));
        }
        self.publish_lease(shard);
    }

    fn give_up_oldest(&mut self, shard: ShardId) {
        let key = self.leases[&shard].least_needed().expect("there is a lock to spare");
        self.give_up(shard, key);
    }

    fn keep(&mut self, shard: ShardId, key: LockKey, grant: &Grant, fact: Fact) {
        if self.held(shard, key).is_none() {
            self.note_passing(shard, key, &fact);
        }
        let mut new = Held { stamp: grant.stamp, fact };
        let locks = &mut self.leases.entry(shard).or_default().locks;
        if let Some(old) = locks.remove(&key) {
            self.weight -= old.fact.weight();
            // Within an epoch only we can end a lock, so both replies tell of the same state.
            if old.stamp >= grant.epoch {
                new.stamp = new.stamp.max(old.stamp);
                new.fact.complete_with(old.fact);
            }
        }
        self.weight += new.fact.weight();
        locks.insert(key, new);
        // Its access time moves without a recall.
        if let LockKey::Inode(_) = key {
            self.withdraw(key);
        }
    }

    /// Drops the lock that `shard` calls back, even if its grant is still on the way. After this
    /// the recall may be answered.
    pub fn handle_recall(&mut self, shard: ShardId, recall: Release) {
        self.leases.entry(shard).or_default().ignore_grants_through(recall.stamp);
        if self.stamp(shard, recall.key).is_some_and(|stamp| stamp <= recall.stamp) {
            self.remove(shard, recall.key);
            self.forestall_recalls(shard, recall.key);
        }
    }

    /// Drops a lock unasked. The shard is told along with the next request to it.
    pub fn give_up(&mut self, shard: ShardId, key: LockKey) -> bool {
        let Some(stamp) = self.stamp(shard, key) else { return false };
        self.remove(shard, key);
        let lease = self.leases.entry(shard).or_default();
        lease.release(Release { key, stamp });
        if lease.untold() == PAGE_ITEMS {
            self.urgent.push(shard);
        }
        true
    }

    /// Releases to send along with a request to `shard`.
    pub fn take_releases(&mut self, shard: ShardId) -> Vec<Release> {
        self.leases.get_mut(&shard).map_or_else(Vec::new, Lease::take_releases)
    }

    /// Releases to send at once, in a message of their own.
    pub fn poll_release(&mut self) -> Option<(ShardId, Vec<Release>)> {
        loop {
            let shard = *self.urgent.last()?;
            match self.take_releases(shard) {
                none if none.is_empty() => self.urgent.pop(),
                releases => return Some((shard, releases)),
            };
        }
    }

    fn stamp(&self, shard: ShardId, key: LockKey) -> Option<Stamp> {
        self.held(shard, key).map(|held| held.stamp)
    }

    fn held(&self, shard: ShardId, key: LockKey) -> Option<&Held> {
        self.leases.get(&shard)?.locks.get(&key)
    }

    fn remove(&mut self, shard: ShardId, key: LockKey) {
        if let Some(held) = self.leases.get_mut(&shard).and_then(|it| it.locks.remove(&key)) {
            self.weight -= held.fact.weight();
            self.withdraw(key);
        }
    }
}

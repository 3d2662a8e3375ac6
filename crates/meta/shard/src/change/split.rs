//! Starting a split in time, and keeping it from being held up.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_locks::Scope;
use shoal_namespace::plan::MAX_NAMES_TO_SPLIT;
use shoal_namespace::{Step, View};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::Change;
use shoal_proto::{FileId, Kind, NameHash, SessionId, ShardId, Stripes, mark};

use super::{ChangeOp, Task};
use crate::Config;
use crate::leader::{Blocked, Turn};
use crate::waits::{Event, OpId};

/// How long a split waits for its recalls, before it leaves the rest to the new stripes.
const RECALL_TIME: Duration = Duration::from_millis(50);
/// Creates and misses wait this long for a split. Each one answered would bring all its client's
/// other requests here.
const HEAD_START: Duration = Duration::from_secs(5);

impl Turn<'_, '_> {
    /// Splits the directory that this change adds a name to, if it is time.
    pub(super) fn watch_growth(&mut self, id: OpId, op: &mut ChangeOp) -> Result<(), Blocked> {
        let Task::Request { asker, change, .. } = &op.task else { return Ok(()) };
        let (dir, name) = match change {
            Change::Create { dir, name, .. } | Change::Link { dir, name, .. } => (*dir, name),
            Change::Rename { to_dir, .. } => {
                self.split_if_large(*to_dir);
                return Ok(());
            }
            _ => return Ok(()),
        };
        let stripes = || View(self.cx.store).attr(dir).map(|stripe| stripe.stripes.count());
        let is_widest = || stripes() == Some(self.config.shards);
        self.leader.forecast.note_adder(dir, asker.session, is_widest);
        let Some(names) = self.names_if_splittable(dir) else { return Ok(()) };
        self.leader.heat.note_adder(dir, asker.session);
        if names >= self.config.thresholds.split_names {
            self.start_split(dir);
        }
        let mut progress = self.want_new_name(id, dir, self.config.name_key.hash(name));
        if progress.is_ok() && self.leader.splitting.contains_key(&dir) {
            if names < self.config.thresholds.names_before_split() {
                mark!("a name was let in ahead of a delayed split");
            } else {
                progress = Err(self.block_on(id, Event::Split(dir)));
            }
        }
        progress.inspect_err(|_| self.unclaim(&mut op.holdings))
    }

    /// Splits the directory in which a lookup has missed, if it is time.
    pub fn watch_miss(&mut self, id: OpId, dir: FileId, name: NameHash) -> Result<(), Blocked> {
        match self.names_if_splittable(dir) {
            Some(_) => self.want_new_name(id, dir, name),
            None => Ok(()),
        }
    }

    /// Counts a name towards the directory's split, and gives a split its head start.
    fn want_new_name(&mut self, id: OpId, dir: FileId, name: NameHash) -> Result<(), Blocked> {
        if self.leader.heat.note_new_name(dir, name, self.config.shards) {
            self.start_split(dir);
        }
        match self.leader.splitting.get(&dir) {
            Some(&until) if self.cx.now < until => {
                self.leader.waits.wake_at(id, until);
                Err(self.block_on(id, Event::Split(dir)))
            }
            _ => Ok(()),
        }
    }

    pub fn split_if_large(&mut self, dir: FileId) {
        if self.names_if_splittable(dir) >= Some(self.config.thresholds.split_names) {
            self.start_split(dir);
        }
    }

    fn names_if_splittable(&self, dir: FileId) -> Option<u64> {
        let Config { id, shards, .. } = *self.config;
        let is_ours = dir.shard() == id && id.0 < shards && shards > 1;
        let attr = is_ours.then(|| self.view().attr(dir))??;
        let is_whole = attr.kind == Kind::Directory && !attr.stripes.is_split();
        (is_whole && attr.size <= MAX_NAMES_TO_SPLIT).then_some(attr.size)
    }

    fn start_split(&mut self, dir: FileId) {
        let Config { shards, ref unavailable, .. } = *self.config;
        if let Entry::Vacant(splitting) = self.leader.splitting.entry(dir)
            && Stripes::around(dir, shards, shards, unavailable).is_split()
        {
            mark!("a directory began to split by itself");
            splitting.insert(self.cx.now + HEAD_START);
            self.start(Task::Split(dir), self.cx.now);
        }
    }

    /// A client looks for a name's lock only at the stripe that it takes to hold the name, and never
    /// forgets a split. So one that brings a name here is done with its lock from the home. A mount
    /// has such a lock for every name that it creates, and must not wait a lease for itself.
    pub(super) fn note_arrival(&mut self, session: SessionId, change: &Change) {
        if let Some((dir, name)) = change.name() {
            let key = LockKey::Name(dir, self.config.name_key.hash(name));
            self.leader.cache_locks.disinherit(key, session);
        }
    }

    /// Lets a split go ahead of a slow holder of locks on names. The new stripes hold back the
    /// changes to those names, so that nobody else waits.
    pub(super) fn bequeath_locks(
        &mut self,
        id: OpId,
        op: &ChangeOp,
        (dir, stripes): (FileId, Stripes),
        elsewhere: &mut BTreeMap<ShardId, Vec<Step>>,
    ) -> Result<(), Blocked> {
        // The last leader did not say who holds its locks, so they cannot be passed on.
        if let Some(until) = self.leader.cache_locks.handed_over_until()
            && self.cx.now < until
        {
            return Err(self.block_until(id, until));
        }
        // Every create conflicts with this one. It is likely back long before its lease is over.
        let attributes = Scope::One(LockKey::Inode(dir));
        if self.leader.cache_locks.owed_in(attributes).next().is_some() {
            return Err(self.block_on(id, Event::Cleared(attributes)));
        }
        if self.cx.now < op.began + RECALL_TIME {
            return Err(self.block_until(id, op.began + RECALL_TIME));
        }
        let scopes = [Scope::NamesIn(dir), Scope::One(LockKey::Subdirs(dir))];
        let owed: BTreeSet<_> =
            scopes.into_iter().flat_map(|it| self.leader.cache_locks.owed_in(it)).collect();
        mark!("a split went ahead of a slow holder of locks");
        for (shard, steps) in elsewhere {
            let concerns = |(key, _): &(LockKey, _)| match *key {
                LockKey::Name(_, name) => stripes.locate(dir, name) == *shard,
                _ => true,
            };
            steps.push(Step::Inherit(owed.iter().copied().filter(concerns).collect()));
        }
        Ok(())
    }
}

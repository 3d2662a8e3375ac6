//! Gives back the locks on files that this node has met in passing: a few of the many in a split directory.
//!
//! A checkpoint's files are such. Whoever deletes them would have each recalled from its writer and its readers, at
//! several packets for each. A release that rides on a request costs none. Giving a lock back is always safe.

use shoal_proto::lock::LockKey;
use shoal_proto::{Entry, Kind, ShardId, Time};

use super::lease::{Lease, Passing};
use super::{Cache, Fact};

/// A node that has more such files on one shard works on them. A directory that has just split has twice as many on each.
const MOST_PASSING: usize = 32;

impl Cache {
    /// For a lock that is new to the cache.
    pub(super) fn note_passing(&mut self, shard: ShardId, key: LockKey, fact: &Fact) {
        let (LockKey::Name(dir, _), &Fact::Name(_, Some(Entry { file, kind: Kind::File }))) =
            (key, fact)
        else {
            return;
        };
        let Lease { passing, locks, .. } = self.leases.entry(shard).or_default();
        if passing.has_overflowed || !self.hints.stripes(dir).is_split() {
            return;
        }
        passing.files.retain(|(name, _)| locks.contains_key(name));
        passing.files.push((key, file));
        if passing.files.len() > MOST_PASSING {
            *passing = Passing { files: Vec::new(), has_overflowed: true };
        }
    }

    /// Call before [`Self::take_releases`] for any request. If its lease has lapsed, the shard recalls none of our
    /// locks, and the request would make them all count again.
    pub fn prepare_request(&mut self, now: Time, shard: ShardId) {
        let lapsed = self.leases.get_mut(&shard).filter(|it| it.end <= now);
        for (name, file) in
            lapsed.map(|it| std::mem::take(&mut it.passing)).unwrap_or_default().files
        {
            self.give_up(shard, name);
            self.give_up(shard, LockKey::Inode(file));
        }
    }

    /// For a recall that is about to be answered. If it is the second in a row of such a file in one directory,
    /// somebody is taken to empty that, and the rest go back to their shards in one packet.
    pub(super) fn forestall_recalls(&mut self, shard: ShardId, recalled: LockKey) {
        let LockKey::Name(dir, _) = recalled else { return };
        let files = &mut self.leases.entry(shard).or_default().passing.files;
        if files.extract_if(.., |it| it.0 == recalled).count() == 0
            || self.last_recalled_from.replace(dir) != Some(dir)
        {
            return;
        }
        let is_in_dir = |it: &mut (LockKey, _)| matches!(it.0, LockKey::Name(of, _) if of == dir);
        for shard in self.hints.stripes(dir).shards(dir) {
            let files = &mut self.leases.entry(shard).or_default().passing.files;
            for (name, file) in Vec::from_iter(files.extract_if(.., is_in_dir)) {
                self.give_up_now(shard, name);
                self.give_up_now(shard, LockKey::Inode(file));
            }
        }
    }
}

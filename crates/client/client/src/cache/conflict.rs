//! Gives up the locks that our own change would have to call back.
//!
//! This only saves a round trip. A lock that is missed here is recalled like anybody else's.

use shoal_proto::lock::LockKey;
use shoal_proto::meta::Change;
use shoal_proto::{FileId, Kind, Name, ShardId};

use super::{Cache, Fact, Held};

impl Cache {
    /// Call before [`Self::take_releases`] for the request that carries `change`. What that leaves,
    /// on the other shards of a transaction, comes out of [`Self::poll_release`].
    pub fn make_way_for(&mut self, change: &Change) {
        match change {
            Change::Create { dir, name, .. } => self.give_up_name(*dir, name),
            Change::Link { dir, name, file } => {
                self.give_up_name(*dir, name);
                self.give_up_inode(*file, false);
            }
            Change::Unlink { dir, name }
            | Change::RemoveDir { dir, name, .. }
            | Change::Expire { dir, name, .. } => {
                self.give_up_named_inode(*dir, name, true);
                self.give_up_name(*dir, name);
            }
            Change::UnlinkAll { dir, names } => {
                for name in names {
                    self.give_up_named_inode(*dir, name, true);
                    self.give_up_name(*dir, name);
                }
            }
            Change::Rename { dir, name, to_dir, to_name, .. } => {
                self.give_up_named_inode(*dir, name, false);
                self.give_up_named_inode(*to_dir, to_name, true);
                self.give_up_name(*dir, name);
                self.give_up_name(*to_dir, to_name);
            }
            Change::SetAttr { file, .. } => self.give_up_inode(*file, true),
            Change::SetXattr { file, .. } | Change::Split { dir: file, .. } => {
                self.give_up_inode(*file, false);
            }
            Change::Commit { capability, .. } => self.give_up_inode(capability.file, false),
            Change::Lock { .. }
            | Change::Delegate { .. }
            | Change::Undelegate { .. }
            | Change::Undelete { .. }
            | Change::CreateUnnamed { .. }
            | Change::LendIds
            | Change::Drain { .. }
            | Change::Feed(_)
            | Change::Swept(_)
            | Change::Order(..)
            | Change::BarCompactions { .. }
            | Change::SetLimit(_) => {}
        }
    }

    /// The name, and the times and counts of its stripe.
    fn give_up_name(&mut self, dir: FileId, name: &Name) {
        let (shard, key) = self.locate(dir, name);
        self.give_up_now(shard, key);
        self.give_up_now(shard, LockKey::Inode(dir));
    }

    fn give_up_named_inode(&mut self, dir: FileId, name: &Name, is_removed: bool) {
        self.give_up_now(dir.shard(), LockKey::Subdirs(dir));
        let (shard, key) = self.locate(dir, name);
        if let Some(&Held { fact: Fact::Name(_, Some(entry)), .. }) = self.held(shard, key) {
            self.give_up_inode(entry.file, is_removed && entry.kind == Kind::Directory);
        }
    }

    fn give_up_inode(&mut self, file: FileId, with_access: bool) {
        for shard in self.hints.stripes(file).shards(file) {
            self.give_up_now(shard, LockKey::Inode(file));
            if with_access {
                self.give_up_now(shard, LockKey::Access(file));
            }
        }
    }

    pub(super) fn give_up_now(&mut self, shard: ShardId, key: LockKey) {
        if self.give_up(shard, key) {
            self.urgent.push(shard);
        }
    }
}

//! Lends the cache's answers to other processes, by way of a [`Board`].
//!
//! Invariant: a proof holds only while the cache itself would give that answer. So the board changes
//! in the same step as the cache does, and before any release is sent.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use shoal_file_data::Withdrawal;
use shoal_proto::board::{Board, Proof};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::Intent;
use shoal_proto::{Attr, Caller, Errno, FileId, Kind, Name, Rights, ShardId, Time};

use super::Cache;

/// Every proof has this slot.
const EVERYTHING: u16 = 0;

/// A board, and the secret by which locks are spread over it. Without that, any user could watch
/// for changes to a name in a directory that they may not search.
pub struct Publisher {
    pub board: &'static Board,
    pub secret: RandomState,
}

impl Publisher {
    fn slot(&self, key: LockKey) -> u16 {
        (self.secret.hash_one(key) as u16).max(EVERYTHING + 1)
    }

    fn begin_proof(&self) -> Proof {
        Proof { leases: Vec::new(), versions: vec![(EVERYTHING, self.board.version(EVERYTHING))] }
    }

    fn extend(&self, proof: &mut Proof, shard: ShardId, keys: &[LockKey]) {
        let slots = keys.iter().map(|key| self.slot(*key));
        proof.versions.extend(slots.map(|slot| (slot, self.board.version(slot))));
        proof.leases.push(shard);
    }
}

impl Cache {
    pub fn begin_publishing(&mut self, publisher: Publisher) {
        self.publisher = Some(publisher);
        self.publish_leases();
    }

    /// Ends all proofs. Another cache may then take the board over.
    pub fn end_publishing(&mut self) -> Option<Publisher> {
        self.withdraw_all();
        let publisher = self.publisher.take()?;
        self.leases.keys().for_each(|shard| publisher.board.set_lease_end(*shard, Time::default()));
        Some(publisher)
    }

    /// What `lstat` gives for the path of `names` from `dir`, if the cache has all of it and only
    /// directories that `caller` may search are on the way. The attributes are as last committed.
    pub fn prove(
        &mut self,
        now: Time,
        caller: &Caller,
        dir: FileId,
        names: &[Name],
    ) -> Option<(Result<Attr, Errno>, Proof)> {
        let mut proof = self.publisher.as_ref()?.begin_proof();
        let (mut file, mut kind) = (dir, Kind::Directory);
        for name in names {
            let found = self.lookup(now, file, name).filter(|_| kind == Kind::Directory)?;
            // A proof of the refusal would tell that the cache has the name, and where to watch it.
            found.dir.access.check(kind, caller, Rights::EXECUTE).ok()?;
            let (shard, key) = self.locate(file, name);
            let keys = [key, LockKey::Subdirs(file), LockKey::Access(file)];
            self.publisher.as_ref()?.extend(&mut proof, shard, &keys);
            let Some(entry) = found.entry else { return Some((Err(Errno::NotFound), proof)) };
            (file, kind) = (entry.file, entry.kind);
        }
        let attr = self.inode(now, file.shard(), file)?.answer(Intent::Stat)?.attr;
        self.publisher.as_ref()?.extend(&mut proof, file.shard(), &[LockKey::Inode(file)]);
        (attr.links > 0 && !attr.stripes.is_split()).then_some((Ok(attr), proof))
    }

    /// A regular file as last committed, the proof of that, and a way to end the proof early.
    pub fn prove_file(&mut self, now: Time, file: FileId) -> Option<(Attr, Proof, Withdrawal)> {
        let (attr, key) = (self.open_file(now, file)?.attr, LockKey::Inode(file));
        let publisher = self.publisher.as_ref()?;
        let (mut proof, board, slot) =
            (publisher.begin_proof(), publisher.board, publisher.slot(key));
        publisher.extend(&mut proof, file.shard(), &[key]);
        Some((attr, proof, Arc::new(move || board.invalidate(slot))))
    }

    /// Ends the proofs that rest on this lock.
    pub fn withdraw(&self, key: LockKey) {
        self.publisher.iter().for_each(|it| it.board.invalidate(it.slot(key)));
    }

    pub(super) fn withdraw_all(&self) {
        self.publisher.iter().for_each(|it| it.board.invalidate(EVERYTHING));
    }

    pub(super) fn publish_lease(&self, shard: ShardId) {
        self.publisher.iter().for_each(|it| it.board.set_lease_end(shard, self.leases[&shard].end));
    }

    pub(super) fn publish_leases(&self) {
        self.leases.keys().for_each(|shard| self.publish_lease(*shard));
    }
}

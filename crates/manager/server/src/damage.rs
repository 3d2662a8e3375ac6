//! Whether names and inodes may disagree, because some shards have lost changes that others have kept.
//!
//! Invariant: from such a loss until a later check has found the tree sound, no shard removes an inode. Its count of
//! links may be too low, and the unlink of one name would destroy the file under another.

use serde::{Deserialize, Serialize};
use shoal_proto::level::Level;
use shoal_proto::manager::{ReplicaState, Status};
use shoal_proto::recovery::Retention;
use shoal_proto::{NodeId, ShardId};

use crate::cluster::Cluster;
use crate::shards::Seats;
use crate::survey::Survey;

const PROBLEM: &str = "names and inodes may disagree, since shards may have lost changes; no \
                           deleted file is freed until you run `shoal fsck --repair`";
const UNCOMPARED: &str =
    "programs wait until every restored shard has a leader, and has told which backup it has";

/// Its times are epochs of the map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Damage {
    /// The latest loss that no repair has followed.
    suspected_at: Option<u64>,
    repaired_at: u64,
}

impl Cluster {
    pub fn needs_repair(&self) -> bool {
        self.damage.suspected_at.is_some()
    }

    fn suspect_damage(&mut self) {
        self.damage.suspected_at = Some(self.map.epoch);
    }

    /// An operator has vouched for this server, and so for the `lost` shards that it has reported. The vouch also
    /// reaches those of which another member has said so. And with the peers that are silent or have lost their disks,
    /// the server may have been the majority that committed an entry.
    pub fn note_loss(&mut self, server: NodeId, lost: &[ShardId], survey: &Survey<'_>) {
        let is_losing = |(shard, seats): &(ShardId, &Seats)| {
            let (group, holders) = (survey.shard(*shard), || seats.holders());
            let absent =
                holders().filter(|&it| it == server || survey.may_have_forgotten(*shard, it));
            let says_so = !lost.is_empty() && group.0.values().any(|it| **it == ReplicaState::Lost);
            holders().any(|it| it == server)
                && group.leader().is_none()
                && (says_so || 2 * absent.count() > seats.members.len())
        };
        let losing = self.numbered().take(self.born()).filter(is_losing).map(|(shard, _)| shard);
        self.close(losing.chain(lost.iter().copied()).collect());
    }

    /// Calls for a repair, until which these shards serve only the operator.
    pub fn close(&mut self, shards: Vec<ShardId>) {
        if !shards.is_empty() {
            self.suspect_damage();
        }
        if self.map.has_level(Level::SIX) {
            self.closed.extend(shards);
        }
    }

    /// For managers that go on from old disks. A vouch that closed a shard may be among what they have forgotten.
    pub fn doubt_closures(&mut self) {
        if self.map.has_level(Level::SIX) {
            self.unasked =
                self.map.shard_ids().filter(|it| !self.uncompared.contains(it)).collect();
        }
    }

    /// What `shoal status` says while a repair is due.
    pub fn damage_problems(&self) -> impl Iterator<Item = String> {
        let closed = Vec::from_iter(self.closed.iter().map(ShardId::to_string)).join(", ");
        let shards = if self.closed.len() == 1 { "shard" } else { "shards" };
        let closed = (!closed.is_empty()).then(|| format!("{shards} {closed} {}", Status::CLOSED));
        let waiting = (!self.uncompared.is_empty()).then(|| UNCOMPARED.into());
        closed.into_iter().chain(waiting).chain(self.needs_repair().then(|| PROBLEM.into()))
    }

    /// One backup is a sound tree, so only a restore from several is suspect. That closes every shard: after an
    /// earlier restore, even the latest backup may lack a rename that another has.
    ///
    /// Restored shards open together, once all have told of their backups. The last may have a later one.
    pub fn note_damage(&mut self, survey: &Survey<'_>) {
        for (shard, is_closed) in survey.closures() {
            if self.unasked.remove(&shard) && is_closed {
                self.close(vec![shard]);
            }
        }
        let repaired_at = self.damage.repaired_at;
        // A restore leaps the epoch to its time.
        let restore = self.restore.filter(|restore| repaired_at < restore.at.millis());
        let is_mixed = restore.is_some_and(|restore| survey.has_several_backups_before(restore.at));
        if is_mixed && !self.uncompared.is_empty() {
            self.uncompared.clear();
            self.close(self.map.shard_ids().collect());
        } else if self.uncompared.iter().all(|it| survey.has_told_of_backup(*it)) {
            self.uncompared.clear();
        }
        if !self.needs_repair() && (is_mixed || survey.damaged_at() > Some(repaired_at)) {
            self.suspect_damage();
        }
    }

    /// The repair's check began under the map of the epoch `began`, so it says nothing of a later loss.
    pub fn note_repair(&mut self, began: u64, survey: &Survey<'_>) {
        if self.damage.suspected_at.is_some_and(|loss| loss < began) {
            self.damage = Damage { suspected_at: None, repaired_at: self.map.epoch };
            self.closed.clear();
            self.uncompared.clear();
            self.unasked.clear();
            self.await_collection();
            if survey.retentions().count() < self.born() {
                self.spoiled_backup = survey.retention().map(|backup| backup.began);
            }
        }
    }

    pub fn resume_collection(&mut self) {
        if let Some(restore) = self.restore.as_mut().filter(|restore| !restore.is_collecting) {
            restore.is_collecting = true;
            self.await_collection();
        }
    }

    fn await_collection(&mut self) {
        self.collection_resumed_at = self.map.has_level(Level::SIX).then_some(self.map.epoch + 1);
    }

    /// A server that is down does not count as full, so no file gives way for its sake.
    pub fn note_collection(&mut self, survey: &Survey<'_>) {
        let mut servers = self.map.groups.servers.keys().filter(|id| self.map.is_up(**id));
        let collected = |id| survey.objects.get(id).map_or(0, |(_, report)| report.collected_under);
        self.collection_resumed_at.take_if(|epoch| servers.all(|id| collected(id) >= *epoch));
    }

    /// How the shards stand with the last backup.
    pub fn last_backup(&self, survey: &Survey<'_>) -> Option<Retention> {
        let backup = survey.retention()?;
        let is_whole = backup.is_whole && self.spoiled_backup != Some(backup.began);
        Some(Retention { is_whole, ..backup })
    }
}

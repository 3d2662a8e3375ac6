//! Whether names and inodes may disagree, because some shards have lost changes that others have kept.
//!
//! Invariant: from such a loss until a later check has found the tree sound, no shard removes an inode. Its count of
//! links may be too low, and the unlink of one name would destroy the file under another.

use serde::{Deserialize, Serialize};
use shoal_proto::NodeId;
use shoal_proto::recovery::Retention;

use crate::cluster::Cluster;
use crate::survey::Survey;

pub const PROBLEM: &str = "names and inodes may disagree, since shards may have lost changes; no \
                           deleted file is freed until you run `shoal fsck --repair`";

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

    pub fn suspect_damage(&mut self) {
        self.damage.suspected_at = Some(self.map.epoch);
    }

    /// An operator has given this server up. With the peers that are silent or have lost their disks, it
    /// may have been the majority that committed an entry.
    pub fn note_loss(&mut self, server: NodeId, survey: &Survey<'_>) {
        let is_losing = self.numbered().take(self.born()).any(|(shard, seats)| {
            let lost =
                seats.holders().filter(|&it| it == server || survey.may_have_forgotten(shard, it));
            seats.holders().any(|it| it == server)
                && survey.shard(shard).leader().is_none()
                && 2 * lost.count() > seats.members.len()
        });
        if is_losing {
            self.suspect_damage();
        }
    }

    /// One backup is a sound tree, so only a restore from several is suspect.
    pub fn note_damage(&mut self, survey: &Survey<'_>) {
        let repaired_at = self.damage.repaired_at;
        // A restore leaps the epoch to its time.
        let restore = self.restore.filter(|restore| repaired_at < restore.at.millis());
        let is_mixed = restore.is_some_and(|restore| survey.has_several_backups_before(restore.at));
        if !self.needs_repair() && (is_mixed || survey.damaged_at() > Some(repaired_at)) {
            self.suspect_damage();
        }
    }

    /// The repair's check began under the map of the epoch `began`, so it says nothing of a later loss.
    pub fn note_repair(&mut self, began: u64, survey: &Survey<'_>) {
        if self.damage.suspected_at.is_some_and(|loss| loss < began) {
            self.damage = Damage { suspected_at: None, repaired_at: self.map.epoch };
            if survey.retentions().count() < self.born() {
                self.spoiled_backup = survey.retention().map(|backup| backup.began);
            }
        }
    }

    /// How the shards stand with the last backup.
    pub fn last_backup(&self, survey: &Survey<'_>) -> Option<Retention> {
        let backup = survey.retention()?;
        let is_whole = backup.is_whole && self.spoiled_backup != Some(backup.began);
        Some(Retention { is_whole, ..backup })
    }
}

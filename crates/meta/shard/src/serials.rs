//! The serials of new inodes, after a shard may have forgotten some that it gave out.
//!
//! Other shards and clients may still have those as inodes, names or file handles.

use shoal_namespace::Record;
use shoal_proto::map::leap_millis;
use shoal_proto::{FileId, Term};
use shoal_state_machine::VOUCH_LEAP;

use crate::leader::Turn;

/// How many serials a shard must have skipped in all its life.
///
/// Each vouch or restore leaps the term, and skips a share for that. Two restores of one backup leap it
/// alike, and a shard that came after the backup is founded anew. So the time of the last restore, which
/// the map's `epoch` shows, skips more: as many as a shard makes at 4,000 files a second. When the shares
/// have run out, each leap still skips a billion, until the shard has no serials left and refuses creates.
fn due(term: Term, epoch: u64) -> u64 {
    const SHARE: u64 = FileId::SERIALS / 128;
    let (leaps, by_time) = (term.0 / VOUCH_LEAP, leap_millis(epoch).saturating_mul(4));
    by_time.saturating_add(leaps.min(96) * SHARE).min(120 * SHARE) + (leaps << 30)
}

impl Turn<'_, '_> {
    /// Skips from the last serial on, so it does not matter how many a shard had used before.
    pub fn log_skipped_serials(&mut self) {
        let leader = &mut *self.leader;
        let skipped = due(leader.term(), self.config.epoch);
        if Some(skipped) > leader.skipped_serials {
            let earlier = leader.skipped_serials.replace(skipped).unwrap_or(skipped);
            leader.last_serial = skipped.max(leader.last_serial + (skipped - earlier));
            leader.log.note(Record::SkipSerials { skipped, last_serial: leader.last_serial });
        }
    }

    pub fn draw_serial(&mut self) {
        self.log_skipped_serials();
        let leader = &mut *self.leader;
        leader.last_serial = leader.last_serial.max(due(leader.term(), self.config.epoch)) + 1;
    }
}

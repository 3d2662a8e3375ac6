//! The serials of new inodes, after a shard may have forgotten some that it gave out.
//!
//! Other shards and clients may still have those as inodes, names or file handles.

use shoal_namespace::{Namespace, Record};
use shoal_proto::map::leap_millis;
use shoal_proto::{FileId, IdLoan, Term};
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

pub struct Serials {
    last: u64,
    /// How many the log says that the shard has skipped.
    skipped: Option<u64>,
}

impl Serials {
    pub fn new(namespace: &Namespace) -> Self {
        Self { last: namespace.last_serial(), skipped: namespace.skipped_serials() }
    }

    pub fn last(&self) -> u64 {
        self.last
    }
}

impl Turn<'_, '_> {
    /// Skips from the last serial on, so it does not matter how many a shard had used before.
    pub fn log_skipped_serials(&mut self) {
        let skipped = due(self.leader.term(), self.config.epoch);
        let serials = &mut self.leader.serials;
        if Some(skipped) > serials.skipped {
            let earlier = serials.skipped.replace(skipped).unwrap_or(skipped);
            serials.last = skipped.max(serials.last + (skipped - earlier));
            self.leader.log.note(Record::SkipSerials { skipped, last_serial: serials.last });
        }
    }

    /// Returns the last serial of a block that a session is to be lent.
    pub fn draw_block(&mut self) -> u64 {
        self.leader.serials.last = IdLoan::end_after(self.draw_serial() - 1);
        self.leader.serials.last
    }

    pub fn draw_serial(&mut self) -> u64 {
        self.log_skipped_serials();
        let skipped = due(self.leader.term(), self.config.epoch);
        self.leader.serials.last = self.leader.serials.last.max(skipped) + 1;
        self.leader.serials.last
    }
}

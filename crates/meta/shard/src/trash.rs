//! Lets deleted files expire when their project's retention time is over, and sooner while disks are full.
//!
//! The leader holds none of them in memory. It reads each project's oldest from the store, a page at a time.

use std::time::Duration;

use shoal_namespace::{Dated, Record, Step, View};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, PAGE_ITEMS};
use shoal_proto::timeouts::{READER_GRACE, TRASH_PATIENCE, TRASH_PERIOD};
use shoal_proto::undelete::{FindDeletions, Orphan};
use shoal_proto::{Errno, FileId, HashMap, Time};

use crate::leader::{Blocked, Turn};
use crate::query::{Answering, Reader};
use crate::waits::OpId;

/// By then the object servers have deleted an expired file's objects, and the map tells of the room.
const SWEEP_TIME: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Trash {
    next_look: Time,
    /// The end of the log after the last [`Record::ExpireDeletions`]. One is under way at a time.
    logged_at: u64,
    /// The last deletion of each project that has expired. A scan from there passes no deleted rows.
    cursors: HashMap<u32, Dated>,
    /// Since when a disk has been full.
    full_since: Option<Time>,
    /// Since when changes have met a full disk of the shard's own.
    short_since: Option<Time>,
    /// A writer's word that a disk is full counts until then.
    refused_until: Time,
    /// Until then expired files may still take room.
    sweeping_until: Time,
}

/// What is left of a retention time once disks have been full for so long: half after 3 s, a thousandth after 10 s.
///
/// Freed room takes some seconds to show, so the first steps are small. All shards go by the same rule, and so
/// drop files of about the same age.
fn shortened(retention: Duration, full_for: Duration) -> Duration {
    let share = (-full_for.as_secs_f64().powi(2) / 10.0).exp2();
    Duration::try_from_secs_f64(retention.as_secs_f64() * share).unwrap_or(retention)
}

impl Turn<'_, '_> {
    pub fn expire_deletions(&mut self) {
        let (now, wall, view) = (self.cx.now, self.cx.wall, View(self.cx.store));
        let (trash, log) = (&mut self.leader.trash, &mut self.leader.log);
        trash.short_since.take_if(|_| !self.cx.is_short_of_space);
        if !self.namespace.has_had_deletions()
            || now < trash.next_look
            || !log.has_applied(trash.logged_at)
        {
            return;
        }
        let is_full =
            self.config.has_full_disks || self.cx.is_short_of_space || now < trash.refused_until;
        trash.full_since = trash.full_since.or(Some(now)).filter(|_| is_full);
        let full_for = now - trash.full_since.unwrap_or(now);
        // The clock may have been set back.
        trash.cursors.retain(|_, (_, deleted_at)| *deleted_at <= wall);

        let mut due = Vec::new();
        for (project, retention) in view.retentions() {
            if due.len() == PAGE_ITEMS {
                break;
            }
            let (first, end) = (trash.cursors.get(&project), wall - shortened(retention, full_for));
            let oldest =
                view.oldest_deletions(project, first.copied(), end, PAGE_ITEMS - due.len());
            trash.cursors.extend(oldest.last().map(|last| (project, *last)));
            due.extend(oldest);
        }
        if due.len() < PAGE_ITEMS {
            trash.next_look = now + TRASH_PERIOD;
        }
        if let Some(latest) = due.iter().map(|(_, deleted_at)| *deleted_at).max() {
            // A file that expires within its grace period keeps its room until that is over.
            let grace = if wall < latest + READER_GRACE { READER_GRACE } else { Duration::ZERO };
            trash.sweeping_until = trash.sweeping_until.max(now + grace + SWEEP_TIME);
            log.note(Record::ExpireDeletions(due.into_iter().map(|(id, _)| id).collect()));
            trash.logged_at = log.end();
        }
    }

    /// Whether deleted files of this shard take room that a write could get.
    fn can_give_way(&self) -> bool {
        let (trash, view, end) = (&self.leader.trash, self.view(), self.cx.wall);
        let has_deletions = |(project, _): &(u32, Duration)| {
            !view.oldest_deletions(*project, trash.cursors.get(project).copied(), end, 1).is_empty()
        };
        self.cx.now < trash.sweeping_until || view.retentions().iter().any(has_deletions)
    }

    /// Holds back the `ENOSPC` of a change that `began` then, while deleted files give way on the shard's own disk.
    /// Other shards keep their files on that disk too, and need as long as this one would.
    pub fn await_room_from_trash(&mut self, id: OpId, began: Time) -> Result<(), Blocked> {
        if !self.cx.is_short_of_space || self.view().retentions().is_empty() {
            return Ok(());
        }
        let now = self.cx.now;
        let short_since = *self.leader.trash.short_since.get_or_insert(now);
        let may_get_room = now < short_since + TRASH_PATIENCE || self.can_give_way();
        match now < began + TRASH_PATIENCE && may_get_room {
            true => Err(self.block_until(id, now + TRASH_PERIOD)),
            false => Ok(()),
        }
    }

    /// A shelved file may go at any moment, so to a descriptor it is gone already.
    pub fn refuse_if_shelved(&self, file: FileId) -> Result<(), Errno> {
        let is_shelved = self.view().attr(file).is_some_and(|it| it.orphan == Orphan::Shelved);
        if is_shelved { Err(Errno::Stale) } else { Ok(()) }
    }

    pub fn answer_room_in_trash(&mut self, is_refused: bool) -> Result<Answer, Errno> {
        if self.view().retentions().is_empty() {
            return Err(Errno::Unsupported);
        }
        if is_refused {
            self.leader.trash.refused_until = self.cx.now + 3 * TRASH_PERIOD;
        }
        self.can_give_way().then_some(Answer::Done).ok_or(Errno::NoSpace)
    }

    /// An unlink may have been acknowledged while its step here is only prepared, so this waits for those.
    pub fn find_deletions(&mut self, id: OpId, reader: &Reader, find: &FindDeletions) -> Answering {
        if find.dirs.len() > PAGE_ITEMS {
            return Err(Errno::Invalid.into());
        }
        if !self.leader.doubts.is_empty() {
            for step in self.view().prepared().into_iter().flat_map(|it| it.steps) {
                if let Step::Keep(keep) = step
                    && find.dirs.contains(&keep.dir)
                {
                    self.await_outcome(id, LockKey::Inode(keep.entry.file), reader.horizon)?;
                }
            }
        }
        let (page, next) = self.view().deletions(find, self.cx.wall);
        Ok(Answer::Deletions { page, next })
    }
}

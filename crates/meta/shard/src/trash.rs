//! Lets deleted files expire when their project's retention time is over, and sooner while disks are full.
//!
//! The leader holds none of them in memory. It reads each project's oldest from the store, a page at a time.

mod leveller;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_namespace::{Dated, Record, Step, View};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, PAGE_ITEMS};
use shoal_proto::quota::QUOTA_MASTER;
use shoal_proto::timeouts::{READER_GRACE, TRASH_PATIENCE, TRASH_PERIOD, fit, scale};
use shoal_proto::undelete::{DeletionId, FindDeletions, Orphan};
use shoal_proto::{Errno, FileId, HashMap, Kind, ShardId, Time};

use self::leveller::{KeptBytes, KeptReport, Leveller};
use crate::leader::{Blocked, Leader, Turn};
use crate::peer::Message;
use crate::query::{Answering, Reader};
use crate::waits::OpId;

/// By then the object servers have deleted a reaped file's objects, and the map tells of the room.
const SWEEP_TIME: Duration = Duration::from_secs(15);
/// How long a refused write leaves it to the quota master whose files give way. After that all do.
const FAIR_TIME: Duration = scale(TRASH_PATIENCE, 3, 4);
/// While a disk is full, a shard is polled within this, unless no shard has anything left to give.
const POLL_SILENCE: Duration = scale(TRASH_PERIOD, 6, 1);

// Files that were deleted before the refusal then need no census, and their room shows in time.
const _: () = assert!(fit(&[READER_GRACE], FAIR_TIME));
const _: () = assert!(fit(&[FAIR_TIME, SWEEP_TIME], TRASH_PATIENCE));

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TrashMessage {
    /// To the quota master, for as long as a disk is full and the sender has kept files.
    FullDisk,
    /// From the quota master, which wants a `Report`.
    Poll,
    Report(KeptReport),
    /// From the quota master: these users may keep only so much here.
    Cut(KeptBytes),
    /// From any shard at which a write is about to fail: nobody may keep anything.
    CutAll,
}

#[derive(Default)]
pub struct Trash {
    next_look: Time,
    /// The end of the log after the last [`Record::ExpireDeletions`]. One is under way at a time.
    logged_at: u64,
    /// Deletions may be due before the next look.
    has_more: bool,
    /// The last deletion of each project that has expired. A scan from there passes no deleted rows.
    cursors: HashMap<u32, Dated>,
    /// By owner.
    cuts: BTreeMap<u32, Cut>,
    /// Files that were cut within their grace period, and that no client is known to have open.
    unreaped: Vec<FileId>,
    /// A writer's word that a disk is full counts until then.
    refused_until: Time,
    /// Until then expired files may still take room.
    sweeping_until: Time,
    /// Until then other shards' files may be giving way.
    polled_until: Time,
    next_cut_all: Time,
    leveller: Leveller,
}

#[derive(Default)]
struct Cut {
    allowed_bytes: u64,
    /// The owner's deletions before this one are gone.
    next_serial: u64,
}

impl Trash {
    fn is_cutting(&self) -> bool {
        !self.cuts.is_empty() || !self.unreaped.is_empty()
    }

    fn cut(&mut self, owner: u32, allowed_bytes: u64) {
        self.cuts.entry(owner).or_default().allowed_bytes = allowed_bytes;
        self.has_more = true;
    }
}

impl Turn<'_, '_> {
    pub fn expire_deletions(&mut self) {
        let (now, Leader { trash, log, .. }) = (self.cx.now, &mut *self.leader);
        if !self.namespace.has_had_deletions() || !log.has_applied(trash.logged_at) {
            return;
        }
        if now >= trash.next_look {
            trash.next_look = now + TRASH_PERIOD;
            self.hasten_reaping();
            self.tell_of_full_disk();
        } else if !trash.has_more {
            return;
        }
        let mut due = self.take_cut_deletions();
        self.add_expired_deletions(&mut due);
        let Leader { trash, log, .. } = &mut *self.leader;
        trash.has_more = due.len() == PAGE_ITEMS;
        if !due.is_empty() || trash.is_cutting() {
            trash.sweeping_until = now + SWEEP_TIME;
        }
        if !due.is_empty() {
            log.note(Record::ExpireDeletions(due));
            trash.logged_at = log.end();
        }
    }

    /// Up to a page of what users keep beyond their cuts.
    fn take_cut_deletions(&mut self) -> Vec<DeletionId> {
        let (view, Leader { trash, collector, .. }) = (View(self.cx.store), &mut *self.leader);
        // A census finds only the holders of regular files.
        let is_unreaped = |file: &FileId| {
            collector.is_unlinked(*file) && view.attr(*file).is_some_and(|it| it.kind == Kind::File)
        };
        let mut due = Vec::new();
        while due.len() < PAGE_ITEMS
            && let Some((owner, mut cut)) = trash.cuts.pop_first()
        {
            let room = PAGE_ITEMS - due.len();
            for (id, file) in view.excess_deletions(owner, cut.allowed_bytes, cut.next_serial, room)
            {
                trash.unreaped.extend(Some(file).filter(is_unreaped));
                cut.next_serial = id.serial + 1;
                due.push(id);
            }
            if due.len() == PAGE_ITEMS {
                trash.cuts.insert(owner, cut);
            }
        }
        due
    }

    /// Fills `due` up to a page with deletions whose retention time is over.
    fn add_expired_deletions(&mut self, due: &mut Vec<DeletionId>) {
        let (wall, view) = (self.cx.wall, View(self.cx.store));
        let cursors = &mut self.leader.trash.cursors;
        // The clock may have been set back.
        cursors.retain(|_, (_, deleted_at)| *deleted_at <= wall);
        for (project, retention) in view.retentions() {
            if due.len() == PAGE_ITEMS {
                break;
            }
            let (first, room) = (cursors.get(&project).copied(), PAGE_ITEMS - due.len());
            let oldest = view.oldest_deletions(project, first, wall - retention, room);
            cursors.extend(oldest.last().map(|last| (project, *last)));
            due.extend(oldest.into_iter().map(|(id, _)| id));
        }
    }

    /// Spares the files of a cut their grace period, and with them all other unlinked files.
    fn hasten_reaping(&mut self) {
        let Leader { trash, collector, quotas, .. } = &mut *self.leader;
        trash.unreaped.retain(|it| collector.is_unlinked(*it) && !quotas.unlinked.is_held(*it));
        if !trash.unreaped.is_empty() && self.may_begin_census() {
            self.begin_census(self.leader.quotas.unlinked.unheld_files(|_| true));
        }
    }

    fn tell_of_full_disk(&mut self) {
        let was_refused = self.cx.now < self.leader.trash.refused_until;
        let is_full = self.config.has_full_disks || self.cx.is_short_of_space || was_refused;
        if is_full && self.can_give_way() {
            self.send(QUOTA_MASTER, Message::Trash(TrashMessage::FullDisk));
        }
    }

    pub fn on_trash_message(&mut self, from: ShardId, message: TrashMessage) {
        let (now, shards, trash) = (self.cx.now, self.config.shards, &mut self.leader.trash);
        match message {
            TrashMessage::FullDisk => {
                if trash.leveller.on_full_disk(now) {
                    self.tell_all_shards(TrashMessage::Poll);
                }
            }
            TrashMessage::Poll => {
                trash.polled_until = now + POLL_SILENCE;
                let mut bytes = View(self.cx.store).keepers();
                bytes.sort_by_key(|(_, bytes)| Reverse(*bytes));
                bytes.truncate(PAGE_ITEMS);
                let report = KeptReport { bytes, is_cutting: trash.is_cutting() };
                self.send(from, Message::Trash(TrashMessage::Report(report)));
            }
            TrashMessage::Report(report) => {
                for (shard, allowed) in trash.leveller.on_report(now, shards, from, report) {
                    self.send(shard, Message::Trash(TrashMessage::Cut(allowed)));
                }
            }
            TrashMessage::Cut(allowed) => {
                allowed.into_iter().for_each(|(owner, bytes)| trash.cut(owner, bytes));
            }
            TrashMessage::CutAll => {
                View(self.cx.store)
                    .keepers()
                    .into_iter()
                    .for_each(|(owner, _)| trash.cut(owner, 0));
            }
        }
    }

    fn tell_all_shards(&mut self, message: TrashMessage) {
        (0..self.config.shards)
            .for_each(|it| self.send(ShardId(it), Message::Trash(message.clone())));
    }

    fn note_refusal(&mut self, refused_for: Duration) {
        let (now, trash) = (self.cx.now, &mut self.leader.trash);
        trash.refused_until = now + 3 * TRASH_PERIOD;
        if refused_for >= FAIR_TIME && now >= trash.next_cut_all {
            trash.next_cut_all = now + TRASH_PERIOD;
            self.tell_all_shards(TrashMessage::CutAll);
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
    /// Other shards keep their files on that disk too.
    pub fn await_room_from_trash(&mut self, id: OpId, began: Time) -> Result<(), Blocked> {
        if !self.cx.is_short_of_space || self.view().retentions().is_empty() {
            return Ok(());
        }
        let (now, trash) = (self.cx.now, &mut self.leader.trash);
        if now >= trash.refused_until {
            // The disk may have filled just now, with the first poll still to come.
            trash.polled_until = now + POLL_SILENCE;
        }
        let is_polled = now < trash.polled_until;
        self.note_refusal(now - began);
        match now < began + TRASH_PATIENCE && (is_polled || self.can_give_way()) {
            true => Err(self.block_until(id, now + TRASH_PERIOD)),
            false => Ok(()),
        }
    }

    /// A shelved file may go at any moment, so to a descriptor it is gone already.
    pub fn refuse_if_shelved(&self, file: FileId) -> Result<(), Errno> {
        let is_shelved = self.view().attr(file).is_some_and(|it| it.orphan == Orphan::Shelved);
        if is_shelved { Err(Errno::Stale) } else { Ok(()) }
    }

    pub fn answer_room_in_trash(&mut self, refused_for: Option<Duration>) -> Result<Answer, Errno> {
        if self.view().retentions().is_empty() {
            return Err(Errno::Unsupported);
        }
        if let Some(span) = refused_for {
            self.note_refusal(span);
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

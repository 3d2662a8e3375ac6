//! Lets deleted files expire when their project's retention time is over, and sooner while disks are full.
//!
//! The leader holds none of them in memory. It reads each project's oldest from the store, a page at a time.

mod clock;
mod ranks;
mod search;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_namespace::{Dated, Namespace, Record, Step, View};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, PAGE_ITEMS};
use shoal_proto::pool::PoolName;
use shoal_proto::timeouts::{READER_GRACE, TRASH_PATIENCE, TRASH_PERIOD};
use shoal_proto::undelete::{FindDeletions, Orphan};
use shoal_proto::{Errno, FileId, HashMap, ShardId, Time, Timestamp};

use self::clock::RetentionClock;
use self::ranks::Ranks;
use self::search::{Need, Search};
use crate::leader::{Blocked, Turn};
use crate::peer::Message;
use crate::query::{Answering, Reader};
use crate::waits::OpId;

/// By then the object servers have deleted an expired file's objects, and the map tells how full they are.
const SWEEP_TIME: Duration = Duration::from_secs(15);
/// For how long a writer's word that it was refused counts. A writer that waits says so again in each period.
const REFUSAL_TIME: Duration = TRASH_PERIOD.saturating_mul(6);

pub struct Trash {
    pub ranks: Ranks,
    /// Runs once a project keeps deleted files.
    clock: Option<RetentionClock>,
    next_look: Time,
    /// The end of the log after the records of the last look. The next look waits for those.
    logged_at: u64,
    /// The last deletion of each project whose time was over. A scan from there passes few deleted rows.
    cursors: HashMap<u32, Dated>,
    /// For as long as room is needed.
    search: Option<Search>,
    /// Since when changes have met a full disk of the shard's own.
    short_since: Option<Time>,
    /// A writer's word that it was refused counts until then.
    refused_until: Time,
    /// The same for each pool that the map showed full.
    refused_pools: BTreeMap<PoolName, Time>,
    /// Since when writers have said so, while the map has shown no full disk.
    unconfirmed_since: Option<Time>,
    /// Until then expired files may still take room.
    sweeping_until: Time,
    /// The end of the grace periods that this leader has begun afresh.
    inherited_until: Time,
}

impl Trash {
    /// For a new leader, which cannot tell what has just expired under the last.
    pub fn new(now: Time, namespace: &Namespace) -> Self {
        Self {
            ranks: Ranks::default(),
            clock: namespace.retention_clock().map(|it| RetentionClock::new(it, now)),
            next_look: now,
            logged_at: 0,
            cursors: HashMap::default(),
            search: None,
            short_since: None,
            refused_until: now,
            refused_pools: BTreeMap::new(),
            unconfirmed_since: None,
            sweeping_until: now + READER_GRACE + SWEEP_TIME,
            inherited_until: now,
        }
    }

    /// This leader has found files that were unlinked under an earlier one.
    pub fn inherit_graces(&mut self, now: Time) {
        self.inherited_until = now + READER_GRACE;
    }

    /// Some shard has told all that a write to this pool was refused.
    pub fn on_refusal(&mut self, now: Time, pool: PoolName) {
        self.refused_pools.insert(pool, now + REFUSAL_TIME);
    }

    /// Up to a page of the deletions whose retention time is over.
    fn take_expired(
        &mut self,
        view: View<'_>,
        time: Timestamp,
        counted: Range<Timestamp>,
    ) -> Vec<Dated> {
        // Until the retention clock runs, the time is that of a wall clock, which may have been set back.
        self.cursors.retain(|_, (_, deleted_at)| *deleted_at <= time);
        let mut due = Vec::new();
        for (project, retention) in view.expiry_times() {
            if due.len() == PAGE_ITEMS {
                break;
            }
            if counted.end < counted.start + retention {
                continue;
            }
            let (first, room) = (self.cursors.get(&project).copied(), PAGE_ITEMS - due.len());
            let oldest = view.oldest_deletions(project, first, time - retention, room);
            self.cursors.extend(oldest.last().map(|last| (project, *last)));
            due.extend(oldest);
        }
        due
    }
}

impl Turn<'_, '_> {
    pub fn expire_deletions(&mut self) {
        self.wind_clock();
        let (now, time) = (self.cx.now, self.retention_time());
        let (trash, log) = (&mut self.leader.trash, &self.leader.log);
        trash.short_since.take_if(|_| !self.cx.is_short_of_space);
        if !self.namespace.has_had_deletions()
            || now < trash.next_look
            || !log.has_applied(trash.logged_at)
        {
            return;
        }
        self.review_need();
        self.hasten_reaping();
        self.save_retention_clock();

        let counted = self.counted_time();
        let (view, trash) = (View(self.cx.store), &mut self.leader.trash);
        let mut due = trash.take_expired(view, time, counted);
        let expired = due.len();
        let has_more = due.len() == PAGE_ITEMS
            || trash.search.as_mut().is_some_and(|it| it.advance(view, (now, time), &mut due));
        if !has_more {
            trash.next_look = now + TRASH_PERIOD;
        }
        if let Some(latest) = due.iter().map(|(_, deleted_at)| *deleted_at).max() {
            // A file that expires within its grace period keeps its room until that is over.
            let grace = if time < latest + READER_GRACE { READER_GRACE } else { Duration::ZERO };
            trash.sweeping_until = trash.sweeping_until.max(now + grace + SWEEP_TIME);
            let mut ids = Vec::from_iter(due.into_iter().map(|(id, _)| id));
            // A full disk of the shard's own needs the room of the deletions too.
            let may_stay = !self.cx.is_short_of_space;
            if may_stay && ids.len() > expired {
                self.log_for_trash(Record::GiveWay(ids.split_off(expired)));
            }
            self.log_for_trash(Record::ExpireDeletions(ids));
        }
    }

    fn log_for_trash(&mut self, record: Record) {
        self.leader.log.note(record);
        self.leader.trash.logged_at = self.leader.log.end();
    }

    /// Invariant: no file gives way on a client's word alone. A writer may be refused for an outage, or by a pool
    /// that it insists on, and dropping files would then help nobody.
    fn review_need(&mut self) {
        let (now, trash, disks) = (self.cx.now, &mut self.leader.trash, &self.config.full_disks);
        trash.refused_pools.retain(|_, until| now < *until);
        let mut full = disks.rebuilt.clone();
        let refused = trash.refused_pools.keys().filter_map(|pool| disks.by_pool.get(pool));
        refused.for_each(|positions| full.add(positions));
        let need = match self.cx.is_short_of_space {
            true => Some(Need::Rows),
            false => {
                (!full.is_empty() && !disks.is_collection_behind).then_some(Need::Fragments(full))
            }
        };
        let earlier = trash.search.take();
        trash.search = need.map(|need| Search::after(earlier, need, now));
    }

    /// A new leader begins every grace period afresh, which is longer than a writer can go on waiting. So while
    /// room is needed, it asks the clients which unlinked files they have open.
    fn hasten_reaping(&mut self) {
        if self.leader.trash.search.is_some()
            && !self.await_ended_readers()
            && self.cx.now < self.leader.trash.inherited_until
            && self.may_begin_census()
        {
            self.begin_census(self.leader.quotas.unlinked.unheld_files(|_| true), true);
        }
    }

    /// Whether this shard keeps any file, or has had one expire that may still take room.
    fn has_kept_files(&self) -> bool {
        self.is_sweeping() || self.has_deletions()
    }

    fn has_deletions(&self) -> bool {
        let (trash, view, end) = (&self.leader.trash, self.view(), self.retention_time());
        let has_deletions = |(project, _): &(u32, Duration)| {
            !view.oldest_deletions(*project, trash.cursors.get(project).copied(), end, 1).is_empty()
        };
        view.expiry_times().iter().any(has_deletions)
    }

    fn is_sweeping(&self) -> bool {
        self.namespace.has_had_deletions() && self.cx.now < self.leader.trash.sweeping_until
    }

    /// A writer asks no further than the first shard that may make room, but the oldest files may lie on any.
    fn spread_refusal(&mut self, pool: PoolName) {
        let (now, trash) = (self.cx.now, &mut self.leader.trash);
        let is_recent = |until: &Time| now + REFUSAL_TIME < *until + TRASH_PERIOD;
        if trash.refused_pools.get(&pool).is_some_and(is_recent) {
            return;
        }
        trash.on_refusal(now, pool);
        (0..self.config.shards).for_each(|it| self.send(ShardId(it), Message::WriteRefused(pool)));
    }

    /// Notes that a write was refused, and tells whether deleted files of this shard may yet make room for it.
    fn may_make_room(&mut self, pool: PoolName) -> bool {
        let (now, trash) = (self.cx.now, &mut self.leader.trash);
        let is_confirmed = self.config.full_disks.by_pool.contains_key(&pool);
        trash.unconfirmed_since.take_if(|_| is_confirmed || now >= trash.refused_until);
        trash.refused_until = now + REFUSAL_TIME;
        if !is_confirmed {
            // A writer hears of a full disk before the map does, and of new room after it.
            let since = *trash.unconfirmed_since.get_or_insert(now);
            return now < since + SWEEP_TIME && self.has_kept_files();
        }
        self.spread_refusal(pool);
        self.review_need();
        let (view, is_sweeping) = (View(self.cx.store), self.is_sweeping());
        let time = self.retention_time();
        let Some(search) = &mut self.leader.trash.search else {
            return self.config.full_disks.is_collection_behind && self.has_kept_files();
        };
        if search.is_over(view, time) {
            search.repeat_if_older(now, TRASH_PATIENCE);
        }
        is_sweeping || !search.is_over(view, time)
    }

    /// Holds back the `ENOSPC` of a change that `began` then, while deleted files give way on the shard's own disk.
    /// Other shards keep their files on that disk too, and need as long as this one would.
    pub fn await_room_from_trash(&mut self, id: OpId, began: Time) -> Result<(), Blocked> {
        if !self.cx.is_short_of_space || self.view().retentions().is_empty() {
            return Ok(());
        }
        let now = self.cx.now;
        let short_since = *self.leader.trash.short_since.get_or_insert(now);
        let may_get_room = now < short_since + TRASH_PATIENCE || self.has_kept_files();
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

    pub fn answer_room_in_trash(&mut self, refused: Option<PoolName>) -> Result<Answer, Errno> {
        if self.view().retentions().is_empty() {
            return Err(Errno::Unsupported);
        }
        let may_get_room = match refused {
            Some(pool) => self.may_make_room(pool),
            None => self.has_kept_files(),
        };
        may_get_room.then_some(Answer::Done).ok_or(Errno::NoSpace)
    }

    pub fn answer_forebears(&self, dirs: &[FileId]) -> Result<Answer, Errno> {
        if dirs.len() > PAGE_ITEMS {
            return Err(Errno::Invalid);
        }
        let lines = dirs.iter().map(|dir| (*dir, self.view().forebears(*dir)));
        let (lines, others): (Vec<_>, _) = lines.partition(|(_, line)| !line.is_empty());
        let unmoved = others.iter().map(|(dir, _)| *dir).filter(|it| self.view().is_unmoved(*it));
        Ok(Answer::Forebears { lines, unmoved: unmoved.collect() })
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
        let (page, next) = self.view().deletions(find, self.retention_time(), self.cx.wall);
        Ok(Answer::Deletions { page, next })
    }
}

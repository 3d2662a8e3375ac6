//! The records that a leader logs of its own accord, in each turn in which it serves.

use shoal_namespace::{Namespace, Record, View};
use shoal_proto::FileId;
use shoal_proto::level::Level;

use crate::change::Task;
use crate::leader::Turn;

pub struct Housekeeping {
    /// Whether the log has a [`Record::FloorLinks`].
    floors_links: bool,
    /// The same for a [`Record::Fold`].
    folds: bool,
    /// The log position after the last [`Record::FreeLocks`]. One is under way at a time.
    locks_freed_at: u64,
    /// The same for a [`Record::TrimFeed`].
    feed_trimmed_at: u64,
}

impl Housekeeping {
    pub fn new(namespace: &Namespace) -> Self {
        Self {
            floors_links: namespace.floors_links(),
            folds: namespace.folds(),
            locks_freed_at: 0,
            feed_trimmed_at: 0,
        }
    }
}

impl Turn<'_, '_> {
    pub fn log_housekeeping(&mut self) {
        self.log_skipped_serials();
        let leader = &mut *self.leader;
        let Housekeeping { floors_links, folds, locks_freed_at, feed_trimmed_at } =
            &mut leader.housekeeping;
        if !std::mem::replace(floors_links, true) {
            leader.log.note(Record::FloorLinks);
        }
        if self.config.level >= Level::SIX && !std::mem::replace(folds, true) {
            leader.log.note(Record::Fold);
        }
        if let Some(atimes) = leader.atimes.take_due(self.cx.now) {
            leader.log.note(Record::Accessed(atimes));
        }
        if self.namespace.has_locks_to_free() && leader.log.has_applied(*locks_freed_at) {
            leader.log.note(Record::FreeLocks);
            *locks_freed_at = leader.log.end();
        }
        let is_cramped = self.cx.is_short_of_space;
        if self.namespace.feed().needs_trim(is_cramped) && leader.log.has_applied(*feed_trimmed_at)
        {
            leader.log.note(Record::TrimFeed { is_cramped });
            *feed_trimmed_at = leader.log.end();
        }
        let mut leftovers = leader.collector.leftovers(View(self.cx.store));
        if !leftovers.unlinked.is_empty() {
            leader.trash.inherit_graces(self.cx.now);
        }
        let charged = |file: &FileId| Some((*file, self.charge_of(*file)?));
        leftovers.recharged = leftovers.unlinked.iter().filter_map(charged).collect();
        self.discard(leftovers);
        self.reap();
        if self.config.trusts_links {
            self.expire_deletions();
        }
        if let Some(file) = self.leader.collector.begin_reclaiming() {
            self.start(Task::Reclaim(file), self.cx.now);
        }
    }
}

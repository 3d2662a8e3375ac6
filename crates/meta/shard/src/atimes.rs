//! Access times, gathered so that reading a file does not cost a sync.
//!
//! No lock is recalled for them. Unless the old one is a day old, nobody waits for them, and a failover
//! loses the last second's.
//! Clients that have the file cached hear of it with their next lease.

use std::time::Duration;

use shoal_namespace::{Atime, Record};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::{Attr, FileId, HashMap, Time, Timestamp};

use crate::leader::{Blocked, Turn};
use crate::query::Reader;
use crate::waits::{Event, OpId};

const LOG_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PendingAtimes {
    unlogged: HashMap<FileId, Atime>,
    log_at: Time,
}

/// Whether `relatime` would move the access time.
pub fn is_due(attr: &Attr, now: Timestamp) -> bool {
    attr.accessed <= attr.modified.max(attr.changed) || attr.has_old_atime(now)
}

impl PendingAtimes {
    /// The file is opened for reading. Moves its access time if `relatime` would, and says so.
    pub fn note(&mut self, attr: &mut Attr, now: Timestamp) -> bool {
        let is_due = is_due(attr, now);
        if is_due {
            attr.set_accessed(now);
            self.unlogged
                .insert(attr.file, Atime { file: attr.file, changed: attr.changed, at: now });
        }
        is_due
    }

    /// Brings stored attributes up to date.
    pub fn show(&self, attr: &mut Attr) {
        if let Some(atime) = self.unlogged.get(&attr.file) {
            atime.apply(attr);
        }
    }

    pub fn take_due(&mut self, now: Time) -> Option<Vec<Atime>> {
        if self.unlogged.is_empty() {
            self.log_at = now + LOG_PERIOD;
        }
        let is_due = self.log_at <= now || self.unlogged.len() >= PAGE_ITEMS;
        is_due.then(|| {
            self.log_at = now + LOG_PERIOD;
            self.unlogged.drain().map(|(_, atime)| atime).collect()
        })
    }
}

impl Turn<'_, '_> {
    /// A client has opened the file from its cache. Its own copy has the time by its own clock, and is outdated too.
    pub fn on_accessed(&mut self, file: FileId) {
        let Some(mut attr) = self.view().attr(file) else { return };
        self.leader.atimes.show(&mut attr);
        self.leader.atimes.note(&mut attr, self.cx.wall);
        self.leader.cache_locks.outdate(LockKey::Inode(file), None);
    }

    /// A purge trusts an access time to be at most a day behind, so this one must outlast a failover.
    /// Reading goes on without that while disks are full.
    pub fn renew_old_atime(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        attr: &Attr,
    ) -> Result<(), Blocked> {
        let (log, at) = (&mut self.leader.log, self.cx.wall);
        if reader.renewed_at.is_none() && attr.has_old_atime(at) && !self.cx.is_short_of_space {
            log.note(Record::Accessed(vec![Atime { file: attr.file, changed: attr.changed, at }]));
            reader.renewed_at = Some(log.end());
        }
        match reader.renewed_at.is_none_or(|end| log.has_applied(end)) {
            true => Ok(()),
            false => Err(self.block_on(id, Event::Applied)),
        }
    }
}

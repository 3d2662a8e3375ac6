//! Access times, gathered so that reading a file does not cost a sync.
//!
//! Nobody waits for them, no lock is recalled for them, and a failover loses the last second's.
//! Clients that have the file cached hear of it with their next lease.

use std::time::Duration;

use shoal_namespace::Atime;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::{Attr, FileId, HashMap, Time, Timestamp};

const LOG_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PendingAtimes {
    unlogged: HashMap<FileId, Atime>,
    log_at: Time,
}

impl PendingAtimes {
    /// The file is opened for reading. Moves its access time if `relatime` would, and says so.
    pub fn note(&mut self, attr: &mut Attr, now: Timestamp) -> bool {
        let is_due = attr.accessed <= attr.modified.max(attr.changed) || attr.has_old_atime(now);
        if is_due {
            attr.accessed = now;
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

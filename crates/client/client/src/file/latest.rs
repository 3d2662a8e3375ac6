//! What a session's own latest changes have made of its files.
//!
//! An answer may be overtaken by another thread's commit, and even by its close. The writes were
//! acknowledged before the question was asked, but are then neither unflushed nor in the answer.

use std::time::Duration;

use shoal_proto::{Attr, FileId, HashMap, Time};

/// Far longer than an answer takes from its shard to whoever asked.
const KEPT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Latest {
    young: HashMap<FileId, Attr>,
    /// What was `young` until `aged_at`.
    old: HashMap<FileId, Attr>,
    aged_at: Time,
}

impl Latest {
    pub fn note(&mut self, now: Time, mut attr: Attr) {
        if now >= self.aged_at + KEPT {
            (self.old, self.aged_at) = (std::mem::take(&mut self.young), now);
        }
        self.catch_up(&mut attr);
        self.young.insert(attr.file, attr);
    }

    /// The links stay, as the file may have been found by a name.
    pub fn catch_up(&self, attr: &mut Attr) {
        let latest = self.young.get(&attr.file).or_else(|| self.old.get(&attr.file));
        if let Some(latest) = latest.filter(|latest| latest.version > attr.version) {
            *attr = Attr { links: attr.links, ..latest.clone() };
        }
    }
}

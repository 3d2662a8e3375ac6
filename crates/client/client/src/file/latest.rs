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

    /// A file keeps its last link, as it may have been found by that name.
    pub fn catch_up(&self, attr: &mut Attr) {
        let latest = self.young.get(&attr.file).or_else(|| self.old.get(&attr.file));
        if let Some(latest) = latest.filter(|latest| latest.version > attr.version) {
            let links = if latest.links == 0 { attr.links } else { latest.links };
            *attr = Attr { links, ..latest.clone() };
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::{Access, Entry, Kind, Timestamp};

    use super::*;

    #[test]
    fn an_overtaken_answer_takes_the_later_count_of_links_unless_that_is_zero() {
        let entry = Entry { file: FileId(7), kind: Kind::File };
        let access = Access::new(0, 0, 0o644);
        let old = Attr { links: 1, ..Attr::new(entry, access, FileId::ROOT, Timestamp::default()) };
        for (links, told) in [(2, 2), (0, 1)] {
            let (mut latest, mut attr) = (Latest::default(), old.clone());
            latest.note(Time::default(), Attr { links, version: old.version + 1, ..old.clone() });
            latest.catch_up(&mut attr);
            assert_eq!((attr.version, attr.links), (old.version + 1, told));
        }
    }
}

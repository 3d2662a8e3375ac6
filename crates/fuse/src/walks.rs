//! What each thread has just looked up.
//!
//! The kernel makes several requests of one system call, and takes it that nothing changes between
//! them. With other clients about, that is not so. A thread's last lookups are all that ties a
//! request to the one before it.

use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use shoal_proto::{FileId, Name};

/// Above this many, the oldest trail is dropped. Its thread has presumably exited.
const MOST_TRAILS: usize = 1 << 16;
/// How many of the latest trails may be of threads that queue for a directory.
const LONGEST_QUEUE: usize = 256;

/// By thread, oldest first.
#[derive(Default)]
pub struct Walks(Mutex<LinkedHashMap<u32, Trail>>);

/// A lookup that found something.
pub struct Step {
    pub dir: FileId,
    pub name: Name,
    pub found: FileId,
}

/// The last two names that a thread has looked up since it made any other request.
#[derive(Default)]
pub struct Trail {
    last: Option<(FileId, Name, Option<FileId>)>,
    /// What the name before that stood for.
    earlier: Option<FileId>,
    /// [`Walks::notice_arrivals`] has told of `last`.
    is_noticed: bool,
}

impl Walks {
    pub fn take(&self, thread: u32) -> Trail {
        self.0.lock().remove(&thread).unwrap_or_default()
    }

    pub fn record(&self, thread: u32, trail: Trail) {
        let mut trails = self.0.lock();
        trails.insert(thread, Trail { is_noticed: false, ..trail });
        if trails.len() > MOST_TRAILS {
            trails.pop_front();
        }
    }

    /// The threads that have walked into `dir`, and done nothing since. Each is told of once.
    pub fn notice_arrivals(&self, dir: FileId) -> Vec<u32> {
        let mut trails = self.0.lock();
        let latest = trails.iter_mut().rev().take(LONGEST_QUEUE);
        let new = latest.filter_map(|(thread, trail)| {
            let has_arrived = trail.last.as_ref()?.2 == Some(dir);
            (has_arrived && !std::mem::replace(&mut trail.is_noticed, true)).then_some(*thread)
        });
        new.collect()
    }
}

impl Trail {
    /// Notes a lookup, and says whether it found the same file as the name before it did.
    ///
    /// The kernel looks a name up twice in a row if the first answer is not the one that it had.
    pub fn extend(&mut self, dir: FileId, name: &Name, found: Option<FileId>) -> bool {
        if let Some((last_dir, last_name, last_found)) =
            self.last.replace((dir, name.clone(), found))
            && (last_dir, &last_name) != (dir, name)
        {
            self.earlier = last_found;
        }
        found.is_some() && found == self.earlier
    }

    /// The last lookup, if it found `file`.
    pub fn step_to(self, file: FileId) -> Option<Step> {
        let (dir, name, found) = self.last?;
        (found? == file).then_some(Step { dir, name, found: file })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renames_source_is_remembered_while_its_target_is_looked_up_again() {
        let [source, target] = ["source", "target"].map(|name| Name::new(name).unwrap());
        let (moved, mut trail) = (Some(FileId(7)), Trail::default());
        for (name, found) in [(&source, moved), (&source, moved), (&target, None)] {
            assert!(!trail.extend(FileId::ROOT, name, found));
        }
        assert!(!trail.extend(FileId::ROOT, &target, Some(FileId(8))));
        assert!(trail.extend(FileId::ROOT, &target, moved));
    }
}

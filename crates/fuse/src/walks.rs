//! What each thread has just looked up.
//!
//! The kernel makes several requests of one system call, and takes it that nothing changes between
//! them. With other clients about, that is not so. A thread's last lookups are all that ties a
//! request to the one before it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_proto::{FileId, HashMap, Name};

/// Above this many, the trails of threads that have presumably exited are dropped.
const MANY_THREADS: usize = 16_384;
/// No request takes this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Walks(Mutex<HashMap<u32, (Trail, Instant)>>);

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
}

impl Walks {
    pub fn take(&self, thread: u32) -> Trail {
        self.0.lock().remove(&thread).map(|(trail, _)| trail).unwrap_or_default()
    }

    pub fn record(&self, thread: u32, trail: Trail) {
        let mut trails = self.0.lock();
        // Only when the table is about to grow, which keeps the cost of a lookup constant.
        if trails.len() >= MANY_THREADS && trails.len() == trails.capacity() {
            trails.retain(|_, (_, left)| left.elapsed() < ABANDONED_AFTER);
        }
        trails.insert(thread, (trail, Instant::now()));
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

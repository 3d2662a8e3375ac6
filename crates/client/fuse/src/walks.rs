//! What each thread has just looked up.
//!
//! The kernel makes several requests of one system call, and takes it that nothing changes between
//! them. With other clients about, that is not so. A thread's last lookups are all that ties a
//! request to the one before it.

use std::time::{Duration, Instant};

use hashlink::LinkedHashMap;
use parking_lot::Mutex;
use shoal_proto::{Attr, Errno, FileId, Name};

/// Above this many, the oldest trail is dropped. Its thread has presumably exited.
const MOST_TRAILS: usize = 1 << 16;
/// How many of the latest trails may be of threads that queue for a directory.
const LONGEST_QUEUE: usize = 256;
/// A thread that still queues after this long is noticed again. What was looked up for it is lost
/// when the directory splits or a lease lapses, and a checkpoint brings both.
pub const NOTICE_PERIOD: Duration = Duration::from_millis(100);

/// By thread, oldest first.
#[derive(Default)]
pub struct Walks(Mutex<LinkedHashMap<u32, Trail>>);

/// Why the kernel has been sent back to the start of a path, which it will do only once.
pub enum Retry {
    Plain,
    /// The directory of this name was not the one that the kernel was about to take for removed.
    Displace(Name),
    /// A create found this in its way, which the kernel can be told only by a lookup.
    Create(FileId, Name, Box<Attr>),
}

/// The last two names that a thread has looked up since it made any other request.
#[derive(Default)]
pub struct Trail {
    last: Option<(FileId, Name, Option<FileId>)>,
    pub is_at_directory: bool,
    /// What the name before that stood for.
    pub earlier: Option<FileId>,
    /// When [`Walks::notice_queue`] last told of it.
    noticed: Option<Instant>,
    /// The request before these lookups was answered with `ESTALE`.
    pub retry: Option<Retry>,
    /// The inode whose permissions the kernel has begun to check since the last lookup.
    checked: Option<FileId>,
}

impl Walks {
    pub fn take(&self, thread: u32) -> Trail {
        self.0.lock().remove(&thread).unwrap_or_default()
    }

    pub fn record(&self, thread: u32, trail: Trail) {
        let mut trails = self.0.lock();
        trails.insert(thread, Trail { noticed: None, ..trail });
        if trails.len() > MOST_TRAILS {
            trails.pop_front();
        }
    }

    /// Returns the error that has the kernel try the thread's call again.
    pub fn retry(&self, thread: u32, why: Retry) -> Errno {
        self.record(thread, Trail { retry: Some(why), ..Trail::default() });
        Errno::Stale
    }

    /// The threads that have walked into `dir`, and done nothing since. Each is told of once in
    /// a [`NOTICE_PERIOD`].
    pub fn notice_queue(&self, now: Instant, dir: FileId) -> Vec<u32> {
        let mut trails = self.0.lock();
        let latest = trails.iter_mut().rev().take(LONGEST_QUEUE);
        let due = latest.filter_map(|(thread, trail)| {
            let has_arrived = trail.last.as_ref()?.2 == Some(dir);
            let is_due = trail.noticed.is_none_or(|noticed| now >= noticed + NOTICE_PERIOD);
            (has_arrived && is_due).then(|| {
                trail.noticed = Some(now);
                *thread
            })
        });
        due.collect()
    }
}

impl Trail {
    pub fn is_displacing(&self, name: &Name) -> bool {
        matches!(&self.retry, Some(Retry::Displace(displaced)) if displaced == name)
    }

    pub fn checking(self, file: FileId) -> Self {
        Self { checked: Some(file), ..self }
    }

    pub fn is_checking(&self, file: FileId) -> bool {
        self.checked == Some(file)
    }

    /// Notes a lookup, and says whether it found the same file as the name before it did.
    ///
    /// The kernel looks a name up twice in a row if the first answer is not the one that it had.
    pub fn extend(&mut self, dir: FileId, name: &Name, found: Option<FileId>) -> bool {
        self.checked = None;
        if let Some((last_dir, last_name, last_found)) =
            self.last.replace((dir, name.clone(), found))
            && (last_dir, &last_name) != (dir, name)
        {
            self.earlier = last_found;
        }
        found.is_some() && found == self.earlier
    }

    /// The directory that the last lookup found, if it was of this name.
    pub fn directory_at(&self, dir: FileId, name: &Name) -> Option<FileId> {
        self.last
            .as_ref()
            .filter(|last| self.is_at_directory && (last.0, &last.1) == (dir, name))?
            .2
    }

    /// What the last lookup found.
    pub fn found(&self) -> Option<FileId> {
        self.last.as_ref()?.2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_noticed_now_and_then_for_as_long_as_it_queues() {
        let (walks, dir, now) = (Walks::default(), FileId(7), Instant::now());
        let mut trail = Trail::default();
        trail.extend(FileId::ROOT, &Name::new("run").unwrap(), Some(dir));
        walks.record(17, trail);
        assert_eq!(walks.notice_queue(now, dir), [17]);
        assert!(walks.notice_queue(now + NOTICE_PERIOD / 2, dir).is_empty());
        assert_eq!(walks.notice_queue(now + NOTICE_PERIOD, dir), [17]);
        walks.take(17);
        assert!(walks.notice_queue(now + 2 * NOTICE_PERIOD, dir).is_empty());
    }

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

//! A loss of unflushed writes belongs to the handles that were open when it happened, and to the next sync.
//!
//! Each file counts its losses, and each handle remembers the count at its open. The count is the
//! client's and not a session's: a handle may lie idle in one session while the next loses writes.
//!
//! Invariant: every loss passes through [`LossHistory::note`], and stays on record until a sync has reported it,
//! whether or not the file is still open. A mapping's stores are lost after the last `close`, and an NFS gateway
//! syncs through another descriptor than it wrote through.
//!
//! A sync covers other clients' writes too. So it fails, once for each handle, if another client has dropped writes,
//! or been evicted with a write lock on the file, while the handle was open. Writes that were dropped earlier count
//! until a call on some client has reported them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_proto::{Attr, Errno, FileId, HashMap, LostWriters, SessionId};
use tokio::sync::Notify;

/// Of how many files a loss is kept for the next sync.
const MOST_UNSYNCED: usize = 1 << 18;

/// The histories of all files that are open.
#[derive(Default)]
pub struct Losses {
    files: Mutex<HashMap<FileId, Weak<LossHistory>>>,
    unsynced: Mutex<BTreeMap<FileId, Unsynced>>,
    /// Told of each loss.
    pub noted: Notify,
}

/// A file's latest loss, of which some sync has yet to tell.
#[derive(Clone, Copy)]
struct Unsynced {
    errno: Errno,
    /// By a close.
    is_told: bool,
    is_told_by_syncfs: bool,
}

/// What a file's attributes have told of other clients' losses since its first open here.
#[derive(Default)]
pub struct ForeignLosses {
    /// The most lost writers that any attributes have counted.
    heard: u64,
    /// As of the latest that may not have been ours.
    foreign: LostWriters,
    /// That count when we last emptied the file. Nobody misses the writes from before.
    emptied: u64,
    /// The shard may still take a loss for one that no call has reported.
    is_untold: bool,
    /// In which the file has been open here. We know ourselves what those have lost.
    own_sessions: Vec<SessionId>,
}

impl ForeignLosses {
    pub fn add_own_session(&mut self, session: SessionId) {
        self.own_sessions.push(session);
        self.own_sessions.dedup();
    }

    /// Returns the count of lost writers so far.
    pub fn hear(&mut self, attr: &Attr) -> u64 {
        if attr.lost_writers.as_ref().is_some_and(|it| it.count >= self.heard) {
            self.is_untold = attr.has_untold_loss;
        }
        if let Some(lost) = attr.lost_writers.as_ref().filter(|it| it.count > self.heard) {
            if lost.count > self.heard + 1 || !self.own_sessions.contains(&lost.latest) {
                self.foreign = **lost;
            }
            self.heard = lost.count;
        }
        self.heard
    }

    /// How many lost writers a handle that is opened with `attr` need not report.
    pub fn known_at_open(&mut self, attr: &Attr) -> u64 {
        let heard = self.hear(attr);
        let is_due =
            |it: &&LostWriters| attr.has_untold_loss && !self.own_sessions.contains(&it.latest);
        attr.lost_writers.as_deref().filter(is_due).map_or(heard, |it| it.count.saturating_sub(1))
    }

    pub fn take_untold(&mut self) -> bool {
        std::mem::take(&mut self.is_untold)
    }

    pub fn note_emptied(&mut self, attr: &Attr) {
        self.emptied = self.emptied.max(attr.lost_writers.as_ref().map_or(0, |it| it.count));
    }

    /// Another client's loss, if there is just one beyond those that a handle `knows` of.
    pub fn only_one_since(&self, knows: u64) -> Option<LostWriters> {
        Some(self.foreign).filter(|it| it.count.checked_sub(1) == Some(knows.max(self.emptied)))
    }

    /// Whether a loss is to be reported to one who `knows` of that many lost writers.
    pub fn tell(&self, knows: &mut u64) -> bool {
        let knew = std::mem::replace(knows, self.heard);
        self.foreign.count > knew.max(self.emptied)
    }
}

pub struct LossHistory {
    count: Mutex<LossCount>,
    pub foreign: Mutex<ForeignLosses>,
    file: FileId,
    all: Arc<Losses>,
}

#[derive(Clone, Copy)]
pub enum Loss {
    /// The writes went with their session. Handles that only read go on.
    Eviction,
    /// The writes could not be stored.
    Failure(Errno),
}

#[derive(Clone, Copy, Default)]
pub struct LossCount {
    pub evictions: u64,
    failures: u64,
    latest_failure: Option<Errno>,
}

impl Losses {
    pub fn of(self: &Arc<Self>, file: FileId) -> Arc<LossHistory> {
        let mut files = self.files.lock();
        files.get(&file).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (count, foreign) = Default::default();
            let history = Arc::new(LossHistory { count, foreign, file, all: self.clone() });
            files.insert(file, Arc::downgrade(&history));
            history
        })
    }

    /// The files that have lost writes of which no sync or close has told.
    pub fn untold(&self) -> Vec<FileId> {
        let is_untold = |it: &Unsynced| !it.is_told && !it.is_told_by_syncfs;
        self.unsynced.lock().iter().filter(|it| is_untold(it.1)).map(|it| *it.0).collect()
    }

    /// Each file's own next `fsync` still fails.
    pub fn note_told_by_syncfs(&self, files: &[FileId]) {
        let mut unsynced = self.unsynced.lock();
        for file in files {
            unsynced.entry(*file).and_modify(|it| it.is_told_by_syncfs = true);
        }
    }

    fn keep(&self, file: FileId, errno: Errno) {
        let mut unsynced = self.unsynced.lock();
        if unsynced.len() >= MOST_UNSYNCED {
            unsynced.retain(|_, it| !it.is_told);
            while unsynced.len() > MOST_UNSYNCED / 2 {
                unsynced.pop_first().inspect(|(file, _)| {
                    tracing::error!(inode = file.0, "writes are lost, and no sync will tell");
                });
            }
        }
        unsynced.insert(file, Unsynced { errno, is_told: false, is_told_by_syncfs: false });
    }
}

impl LossHistory {
    pub fn count(&self) -> LossCount {
        *self.count.lock()
    }

    pub fn note(&self, loss: Loss) {
        let mut count = self.count.lock();
        let errno = match loss {
            Loss::Eviction => {
                count.evictions += 1;
                Errno::Io
            }
            Loss::Failure(errno) => {
                (count.failures, count.latest_failure) = (count.failures + 1, Some(errno));
                errno
            }
        };
        self.all.keep(self.file, errno);
        self.all.noted.notify_waiters();
    }

    fn record(&self) -> Option<Unsynced> {
        self.all.unsynced.lock().get(&self.file).copied()
    }

    /// A loss that no sync has reported.
    pub fn unsynced(&self) -> Option<Errno> {
        self.record().map(|it| it.errno)
    }

    /// A loss that no sync or close has reported.
    pub fn untold(&self) -> Option<Errno> {
        self.record().filter(|it| !it.is_told).map(|it| it.errno)
    }

    /// Returns whether that was the first call to tell of a loss, as does the next.
    pub fn note_told_by_sync(&self) -> bool {
        self.all.unsynced.lock().remove(&self.file).is_some_and(|it| !it.is_told)
    }

    pub fn note_told_by_close(&self) -> bool {
        let mut unsynced = self.all.unsynced.lock();
        let loss = unsynced.get_mut(&self.file);
        loss.is_some_and(|it| !std::mem::replace(&mut it.is_told, true))
    }
}

impl Drop for LossHistory {
    fn drop(&mut self) {
        let mut files = self.all.files.lock();
        if files.get(&self.file).is_some_and(|latest| latest.strong_count() == 0) {
            files.remove(&self.file);
        }
    }
}

impl LossCount {
    pub fn total(&self) -> u64 {
        self.evictions + self.failures
    }

    pub fn failure_since(&self, earlier: &Self) -> Option<Errno> {
        self.latest_failure.filter(|_| self.failures > earlier.failures)
    }
}

//! Notices a directory that one shard should not carry alone.

use std::time::Duration;

use shoal_proto::{FileId, HashMap, SessionId, Time};
use smallvec::SmallVec;

/// A directory splits when it has this many names...
pub const SPLIT_NAMES: u64 = 1024;
/// ...or when this many sessions add names to it within one window. A checkpoint is then known by
/// its first few requests, while there is next to nothing to move.
const SPLIT_SESSIONS: usize = 16;
const WINDOW: Duration = Duration::from_millis(250);

/// Who has lately added names to each directory that has not split.
#[derive(Default)]
pub struct Heat {
    sessions: HashMap<FileId, SmallVec<[SessionId; 2]>>,
    window_ends: Time,
}

impl Heat {
    /// Notes that `session` adds a name to `dir`, which has `names`. Returns whether to split it.
    pub fn note(&mut self, dir: FileId, names: u64, session: SessionId) -> bool {
        let sessions = self.sessions.entry(dir).or_default();
        if sessions.len() < SPLIT_SESSIONS && !sessions.contains(&session) {
            sessions.push(session);
        }
        sessions.len() == SPLIT_SESSIONS || names >= SPLIT_NAMES
    }

    /// Whether a lock on `dir` for `session` would likely be recalled at once.
    pub fn is_contended(&self, dir: FileId, session: SessionId) -> bool {
        self.sessions.get(&dir).is_some_and(|sessions| sessions[..] != [session])
    }

    pub fn pass_time(&mut self, now: Time) {
        if self.window_ends <= now {
            self.window_ends = now + WINDOW;
            self.sessions.clear();
        }
    }
}

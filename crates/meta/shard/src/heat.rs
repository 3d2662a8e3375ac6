//! Notices a directory that one shard should not carry alone.

use std::time::Duration;

use shoal_proto::{FileId, HashMap, SessionId, Time};

const WINDOW: Duration = Duration::from_millis(250);

/// The names lately added to each directory that has not split.
#[derive(Default)]
pub struct Heat {
    additions: HashMap<FileId, Additions>,
    window_ends: Time,
}

struct Additions {
    count: u32,
    /// `None` if several sessions made them.
    by: Option<SessionId>,
}

impl Heat {
    /// Notes that `session` adds a name to `dir`. Returns whether several sessions have lately added
    /// `enough` to split it.
    pub fn note(&mut self, dir: FileId, session: SessionId, enough: u32) -> bool {
        let Additions { count, by } =
            self.additions.entry(dir).or_insert(Additions { count: 0, by: Some(session) });
        *count += 1;
        by.take_if(|first| *first != session);
        by.is_none() && *count >= enough
    }

    /// Whether a lock on `dir` for `session` would likely be recalled at once.
    pub fn is_contended(&self, dir: FileId, session: SessionId) -> bool {
        self.additions.get(&dir).is_some_and(|additions| additions.by != Some(session))
    }

    pub fn pass_time(&mut self, now: Time) {
        if self.window_ends <= now {
            self.window_ends = now + WINDOW;
            self.additions.clear();
        }
    }
}

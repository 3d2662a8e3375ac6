//! When a writer counts as silent.
//!
//! Not when its lease lapses. That says only that it has not spoken, and a client that is closing a
//! file, or has just woken, has had no reason to. It is silent once it has been *asked*, and has then
//! said nothing at all for [`PATIENCE`]. Only after [`WRITER_SILENCE`] is there no need to ask. Without
//! that, the dead nodes of a job would be waited for one after another.

use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::time::WRITER_SILENCE;

/// What a stuck writer costs its first reader, and so the longest stop that hides no live one.
const PATIENCE: Duration = Duration::from_millis(1500);

/// A session's last word, and what has happened since.
#[derive(Clone, Copy)]
pub struct Silence {
    since: Time,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unasked,
    Asked(Time),
    /// Only its lease is waited out.
    Known,
}

impl Silence {
    pub fn after_word(now: Time, is_owing: bool) -> Self {
        Self { since: now, stage: if is_owing { Stage::Asked(now) } else { Stage::Unasked } }
    }

    /// The time for which it waited for the shard does not count against it.
    pub fn note_reply(&mut self, now: Time) {
        self.since = now;
    }

    pub fn ask(&mut self, now: Time) {
        if self.stage == Stage::Unasked {
            self.stage = if self.is_long(now) { Stage::Known } else { Stage::Asked(now) };
        }
    }

    pub fn confirm(&mut self) {
        self.stage = Stage::Known;
    }

    pub fn is_known(self) -> bool {
        self.stage == Stage::Known
    }

    pub fn is_long(self, now: Time) -> bool {
        self.since + WRITER_SILENCE <= now
    }

    /// From when it counts. That is never before the lease has ended.
    pub fn begins(self, lease_end: Time) -> Option<Time> {
        match self.stage {
            Stage::Unasked => None,
            Stage::Asked(at) => Some(lease_end.max(at + PATIENCE)),
            Stage::Known => Some(lease_end),
        }
    }
}

//! Which batch RocksDB is given next, while space is short.
//!
//! RocksDB flushes all that it holds or nothing, so with more than there is room for it could never
//! again let the log be cut, nor take a deletion. A log that has filled its disk therefore goes into
//! the table a step at a time, the oldest file first, and each file that is freed makes room for
//! the next. If not even one file fits, the groups apply the rest in memory, where deletions cancel it.

use std::time::{Duration, Instant};

use super::room::Room;

/// A group that has offered no batch for so long is through with its file.
const TURN: Duration = Duration::from_secs(1);
/// With no batch taken for so long, steps will not do it.
const STUCK: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Admission {
    /// The oldest file of the log that a batch has lately come from, and when.
    oldest: Option<(u64, Instant)>,
    /// Since when batches have waited and the log has not moved on, and when one last asked.
    waiting: Option<(Instant, Instant)>,
    stuck_at: Option<Instant>,
}

pub enum Verdict {
    Take,
    Wait,
    /// It is to be offered again together with what has been applied since.
    Return,
}

impl Admission {
    /// `file` is where the batch's entries were read from, unless they were in memory.
    pub fn judge(&mut self, now: Instant, room: &Room, bytes: u64, file: Option<u64>) -> Verdict {
        let oldest = self.oldest.filter(|(_, at)| now < *at + TURN).map(|(file, _)| file);
        let is_next = file.zip(oldest).is_none_or(|(file, oldest)| file <= oldest);
        if let Some(file) = file.filter(|_| is_next) {
            self.oldest = Some((file, now));
        }
        // Steps leave room for logging the deletions, and for what is left after those.
        let fits = room.can_flush(bytes, 16) || self.is_stuck(now) && room.can_flush(2 * bytes, 2);
        if is_next && fits {
            // The small batches of a group that keeps up bring the others no nearer.
            self.waiting.take_if(|_| file.is_some() || bytes >= room.step_bytes());
            return Verdict::Take;
        }
        let since = self.waiting.filter(|(_, asked)| now < *asked + TURN).map_or(now, |it| it.0);
        self.waiting = Some((since, now));
        if now >= since + STUCK {
            (self.stuck_at, self.waiting) = (Some(now), None);
        }
        if self.stuck_at.is_some_and(|at| now < at + TURN) {
            Verdict::Return
        } else {
            Verdict::Wait
        }
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.stuck_at.is_some_and(|at| now < at + 2 * STUCK)
    }
}

#[test]
fn a_batch_that_never_fits_is_returned_though_small_ones_pass_it() {
    let dir = tempfile::tempdir().unwrap();
    let (room, mut admission, began) =
        (Room::new(dir.path()), Admission::default(), Instant::now());
    let is_returned = |tenths| {
        let now = began + TURN * tenths / 10;
        assert!(matches!(admission.judge(now, &room, 100, None), Verdict::Take));
        matches!(admission.judge(now, &room, 1 << 60, Some(1)), Verdict::Return)
    };
    assert!((0..300).any(is_returned));
}

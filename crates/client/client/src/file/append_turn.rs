//! How long a session that is busy appending keeps a recalled write lock.
//!
//! The lock moves only after a commit, and a kernel sends a file's appends one at a time. So nodes that share a log
//! would pay a commit for each line. A short turn lets one commit carry the lines of all of a node's ranks.

use std::time::Duration;

use shoal_proto::Time;

const LONGEST_TURN: Duration = Duration::from_millis(10);
/// A turn ends once nothing has been appended for this long.
const LULL: Duration = Duration::from_millis(1);
/// After a turn that has brought no append, this many recalls are answered at once.
const RECALLS_AFTER_A_VAIN_TURN: u8 = 8;

#[derive(Default)]
pub struct AppendTurn {
    last_append: Option<Time>,
    prompt_recalls: u8,
}

impl AppendTurn {
    pub fn on_append(&mut self, now: Time) {
        self.last_append = Some(now);
    }

    /// For how long to keep the lock, before [`Self::on_wake`].
    pub fn on_recall(&mut self, now: Time) -> Option<Duration> {
        if let Some(left) = self.prompt_recalls.checked_sub(1) {
            self.prompt_recalls = left;
            return None;
        }
        self.last_append.take().filter(|last| now < *last + LULL).and(Some(LULL))
    }

    /// For how much longer to keep the lock.
    pub fn on_wake(&mut self, recalled: Time, now: Time, is_first: bool) -> Option<Duration> {
        let has_appended = self.last_append.take().is_some();
        if is_first && !has_appended {
            self.prompt_recalls = RECALLS_AFTER_A_VAIN_TURN;
        }
        (has_appended && now < recalled + LONGEST_TURN).then_some(LULL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the lock is kept after a recall that follows an append, and is followed by `more`.
    fn kept(turn: &mut AppendTurn, more: u32) -> Duration {
        let (recalled, mut wakes) = (Time::default(), 0);
        turn.on_append(recalled);
        let mut pause = turn.on_recall(recalled);
        while pause.is_some() {
            wakes += 1;
            (wakes <= more).then(|| turn.on_append(recalled + LULL * wakes));
            pause = turn.on_wake(recalled, recalled + LULL * wakes, wakes == 1);
        }
        LULL * wakes
    }

    #[test]
    fn a_turn_lasts_while_appends_come_and_a_lone_line_seldom_gets_one() {
        let turn = &mut AppendTurn::default();
        assert_eq!(turn.on_recall(Time::default()), None);
        assert_eq!([3, u32::MAX].map(|more| kept(turn, more)), [4 * LULL, LONGEST_TURN]);
        assert_eq!((0..18).map(|_| kept(turn, 0)).sum::<Duration>(), 2 * LULL);
    }
}

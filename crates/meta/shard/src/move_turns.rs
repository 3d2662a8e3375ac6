//! The line of mounts that would move or remove a directory which another mount watches.
//!
//! Such a call waits for the watchers with its kernel's locks held, and a watcher needs its own kernel's locks. Two
//! calls at once could each wait for the other, so they take turns.
//!
//! The line is only in the leader's memory, and no change is refused for want of a turn.

use std::collections::VecDeque;

use shoal_proto::timeouts::LEASE;
use shoal_proto::{SessionId, Time};

/// Whoever finds the line this long goes ahead without a turn.
const LONGEST: usize = 4096;

/// Each place, with its session, and when that last asked about it.
#[derive(Default)]
pub struct MoveTurns(VecDeque<((SessionId, u64), Time)>);

impl MoveTurns {
    /// How many are ahead of this place, which is at the end if it is new.
    pub fn keep(&mut self, now: Time, session: SessionId, place: u64) -> u32 {
        let (line, place) = (&mut self.0, (session, place));
        line.retain(|(other, asked)| *other == place || now < *asked + LEASE);
        let ahead = line.iter().position(|(other, _)| *other == place).unwrap_or(line.len());
        match line.get_mut(ahead) {
            Some((_, asked)) => *asked = now,
            None if ahead == LONGEST => return 0,
            None => line.push_back((place, now)),
        }
        ahead as u32
    }

    pub fn leave(&mut self, session: SessionId, place: u64) {
        self.0.retain(|(other, _)| *other != (session, place));
    }
}

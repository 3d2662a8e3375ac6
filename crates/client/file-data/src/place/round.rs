//! A session's way round the placement groups. Nothing here does I/O.
//!
//! A few writers fill the disks evenly only if each visits all groups. A crowd does so by its numbers, and
//! would open a connection from every client to every disk. So a session whose servers say that they are
//! crowded goes round the groups to which it is still connected.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Objects are counted in this many parts of a full one.
const PARTS: u64 = 1 << 16;
/// How long unused connections are kept.
const CONNECTED_FOR: Duration = Duration::from_secs(30);
/// In a crowd, a session takes on one more group for so many objects. So a heavy writer still spreads.
const OBJECTS_PER_GROUP: usize = 64;

/// Where one object is to go.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn {
    /// How many full objects the session has written before it.
    pub objects: usize,
    /// How many groups lie between the session's first and this object's.
    pub step: usize,
}

impl Turn {
    /// Moves on to the next group, for an attempt that failed.
    pub fn skip(&mut self) {
        self.objects += 1;
        self.step += 1;
    }
}

#[derive(Default)]
pub struct Round {
    /// What most of the servers of the last stored object have said.
    pub is_in_crowd: bool,
    turn: Turn,
    /// How much of a full object has been written in this turn.
    parts: u64,
    furthest_step: usize,
    /// The earlier steps that still have connections, and when each was left. The oldest comes first.
    connected: VecDeque<(usize, Instant)>,
}

impl Round {
    /// Gives the present turn to an object, and moves on by the object's share of a full one.
    pub fn take(&mut self, len: usize, full_len: usize, now: Instant) -> Turn {
        let turn = self.turn;
        self.parts += (len as u64 * PARTS).div_ceil(full_len as u64);
        if self.parts >= PARTS {
            self.parts %= PARTS;
            self.turn = Turn { objects: turn.objects + 1, step: self.next_step(now) };
        }
        turn
    }

    fn next_step(&mut self, now: Instant) -> usize {
        while self.connected.pop_front_if(|(_, left)| now - *left > CONNECTED_FOR).is_some() {}
        self.connected.push_back((self.turn.step, now));
        let stays = self.is_in_crowd && !(self.turn.objects + 1).is_multiple_of(OBJECTS_PER_GROUP);
        if let Some((step, _)) = self.connected.pop_front_if(|_| stays) {
            return step;
        }
        self.furthest_step += 1;
        self.furthest_step
    }
}

#[test]
fn a_session_visits_every_group_unless_it_is_in_a_crowd_and_then_more_as_it_writes_more() {
    let groups_for = |objects, in_crowd_from| {
        let (mut round, now) = (Round::default(), Instant::now());
        let step = |nth| {
            round.is_in_crowd = nth >= in_crowd_from;
            round.take(8 << 20, 8 << 20, now).step
        };
        std::collections::BTreeSet::from_iter((0..objects).map(step)).len()
    };
    assert_eq!([groups_for(250, 250), groups_for(250, 2), groups_for(2500, 2)], [250, 6, 42]);
}

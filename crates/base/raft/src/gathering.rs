//! Has a crowd's changes wait for a common beat, so that many share a turn, an entry, its packets and its syncs.
//!
//! Those cost far more than a change does. The beat follows the wall clock, so all leaders
//! log at about the same moment, and one sync serves all of a server's replicas. If clocks differ, only that is lost.

use std::time::Duration;

use shoal_proto::flow::{Class, JobId};
use shoal_proto::{Time, Timestamp};

use crate::inputs::Queue;

/// Each period divides the longer ones and a second, so servers that differ in theirs still share beats.
const SHORTEST_PERIOD: Duration = Duration::from_millis(5);
const FEWEST_SESSIONS: usize = 32;
const MOST_DOUBLINGS: u32 = 2;

/// A job of which many sessions have begun to write together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crowd {
    job: JobId,
    /// From one beat to the next.
    period: Duration,
}

impl Crowd {
    /// A job with so many `sessions` at this server, unless they are too few. The larger a crowd is,
    /// the longer its changes take anyway.
    pub fn of(job: JobId, sessions: usize) -> Option<Self> {
        let doublings = (sessions / FEWEST_SESSIONS).checked_ilog2()?.min(MOST_DOUBLINGS);
        Some(Self { job, period: SHORTEST_PERIOD * (1 << doublings) })
    }
}

#[derive(Default)]
pub struct Gathering {
    pub crowd: Option<Crowd>,
    /// Invariant: the replica has a turn by then, since those who queue an input meanwhile do not wake it.
    until: Option<Time>,
}

impl Gathering {
    /// A change that its session sent alone does not wait, since that session may have many to make in a row.
    fn is_of_crowd(&self, queue: Queue) -> bool {
        let Queue::Write(flow) = queue else { return false };
        flow.class != Class::Interactive && self.crowd.is_some_and(|it| it.job == flow.job)
    }

    pub fn holds_back(&self, queue: Queue) -> bool {
        self.until.is_some() && self.is_of_crowd(queue)
    }

    pub fn next_beat(&self) -> Option<Time> {
        self.until
    }

    pub fn pass_time(&mut self, now: Time) {
        self.until.take_if(|until| *until <= now);
    }

    /// These queues have just been emptied.
    pub fn begin(&mut self, now: Time, wall: Timestamp, mut emptied: impl Iterator<Item = Queue>) {
        if let Some(Crowd { period, .. }) = self.crowd
            && emptied.any(|queue| self.is_of_crowd(queue))
        {
            let passed = u128::from(wall.nanos) % period.as_nanos();
            self.until = Some(now + (period - Duration::from_nanos(passed as u64)));
        }
    }
}

//! Keeps a flood of changes waiting in its own queue, and out of the log, where nothing overtakes.
//!
//! A job's *surge* lasts while it keeps many changes under way. One that is both longer and larger
//! than a checkpoint is a *flood*. A group's floods share one window of changes in the log, sized as
//! LEDBAT (RFC 6817) sizes its own: it grows while the log is almost as quick as when idle, and
//! shrinks when it is slower, whatever the cause. So floods take what the others leave of the disks
//! and the cores, on the followers too.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shoal_proto::flow::JobId;
use shoal_proto::{HashMap, Time, mark};

/// A surge outlasts a pause of this long.
const LULL: Duration = Duration::from_secs(1);
/// How much floods may add to the time that an entry takes. A `mkdir` needs three, in series.
const TARGET_DELAY: Duration = Duration::from_millis(10);
/// The most by which the window changes in one round trip, as parts of itself.
const GAIN: Range<f64> = -0.5..0.25;
/// If the log is slow even with about the least window, it may be so by nature. The base delay then creeps
/// up by this part of the time that passes. Creeping at other times would let a queue become the base.
const BASE_CREEP: f64 = 0.004;

/// What tells a flood from a checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct FloodLimits {
    /// So many changes under way are a surge. It is also the least window.
    pub depth: usize,
    /// A surge that has had so many changes, and lasted so long, is a flood.
    pub changes: usize,
    pub duration: Duration,
}

impl Default for FloodLimits {
    fn default() -> Self {
        Self { depth: 64, changes: 1 << 14, duration: Duration::from_secs(1) }
    }
}

#[derive(Default)]
pub struct LogWindow {
    limits: FloodLimits,
    jobs: HashMap<JobId, Job>,
    /// Oldest first.
    flights: VecDeque<Flight>,
    /// How many of the floods' changes may be in the log, and how many are.
    size: f64,
    used: usize,
    /// What an entry takes in an idle log, or less.
    base_delay: Duration,
    /// As of the last turn.
    log_end: u64,
    now: Time,
}

#[derive(Default)]
struct Job {
    /// Its changes in flights, and those of this turn.
    in_log: usize,
    in_turn: usize,
    surge: Option<Surge>,
    /// Changes only between turns, so a flight is a flood's wholly or not at all.
    is_flood: bool,
}

struct Surge {
    began: Time,
    ends: Time,
    changes: usize,
}

/// One job's changes of one turn, on their way through the log.
struct Flight {
    job: JobId,
    changes: usize,
    is_flood: bool,
    /// They are through once all entries before this index are applied.
    log_end: u64,
    /// `None` if the turn made no entry, so that their time says nothing of the log's.
    proposed: Option<Time>,
}

impl LogWindow {
    pub fn new(limits: FloodLimits) -> Self {
        Self { limits, size: limits.depth as f64, ..Self::default() }
    }

    pub fn has_room_for(&self, job: JobId) -> bool {
        !self.is_full() || !self.jobs.get(&job).is_some_and(|job| job.is_flood)
    }

    /// Notes that one of the job's changes is taken, while so many more wait.
    pub fn admit(&mut self, job: JobId, waiting: usize) {
        let job = self.jobs.entry(job).or_default();
        job.in_turn += 1;
        self.used += usize::from(job.is_flood);
        if job.in_log + job.in_turn + waiting >= self.limits.depth {
            let (began, ends) = (self.now, self.now + LULL);
            let surge = job.surge.get_or_insert(Surge { began, ends, changes: 0 });
            (surge.ends, surge.changes) = (ends, surge.changes + 1);
        }
    }

    /// Ends a turn, after which these entries of the leader's are still to be applied. A job that has
    /// the group to itself is no flood, as the window would cost it some speed for nobody's sake.
    pub fn end_turn(&mut self, now: Time, unapplied: Range<u64>, is_contended: bool) {
        if self.used > 0 && self.size < 2.0 * self.limits.depth as f64 {
            self.base_delay += (now - self.now).mul_f64(BASE_CREEP);
        }
        let proposed = Some(now).filter(|_| unapplied.end > self.log_end && !unapplied.is_empty());
        (self.now, self.log_end) = (now, unapplied.end);
        let (limits, log_end, is_full) = (self.limits, self.log_end, self.is_full());
        self.jobs.retain(|&id, job| {
            if let changes @ 1.. = std::mem::take(&mut job.in_turn) {
                let is_flood = job.is_flood;
                self.flights.push_back(Flight { job: id, changes, is_flood, log_end, proposed });
                job.in_log += changes;
            }
            match &mut job.surge {
                // Being held back is no pause.
                Some(surge) if job.is_flood && is_full => surge.ends = now + LULL,
                surge => _ = surge.take_if(|surge| now >= surge.ends),
            }
            job.is_flood = job.surge.as_ref().is_some_and(|surge| {
                is_contended
                    && surge.changes >= limits.changes
                    && now >= surge.began + limits.duration
            });
            job.in_log > 0 || job.surge.is_some()
        });
        let is_through = |it: &mut Flight| it.log_end <= unapplied.start || unapplied.is_empty();
        while let Some(flight) = self.flights.pop_front_if(is_through) {
            self.land(flight);
        }
    }

    fn is_full(&self) -> bool {
        self.used >= self.size as usize
    }

    fn land(&mut self, Flight { job, changes, is_flood, proposed, .. }: Flight) {
        self.jobs.get_mut(&job).expect("a job outlives its flights").in_log -= changes;
        let used = self.used;
        self.used -= if is_flood { changes } else { 0 };
        let Some(delay) = proposed.map(|proposed| self.now - proposed) else { return };
        self.base_delay = self.base_delay.min(delay);
        let gain = 1.0 - (delay - self.base_delay).div_duration_f64(TARGET_DELAY);
        if is_flood && (gain < 0.0 || self.size < 2.0 * used as f64) {
            mark!("a flood's window in the log followed the log's delay");
            let size = self.size + changes as f64 * (gain * GAIN.end).max(GAIN.start);
            self.size = size.max(self.limits.depth as f64);
        }
    }
}

//! What each job has had of a group, and so what it may have next.
//!
//! A job is charged for the time that it has the group's thread, and the time that it keeps the log
//! busy. One rule then shares both: **the more a job has lately had, the higher its price.**
//!
//! - The thread goes by start-time fair queueing, with the price as the inverse of a weight. Busy
//!   jobs get equal shares, a job that has had little gets most of it, and none is shut out.
//! - In the log each job has a window, which its price divides. Nothing overtakes there, so a
//!   lasting flood must wait in its own queue instead, while a burst goes in all at once.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shoal_proto::flow::{Class, JobId};
use shoal_proto::{HashMap, Time};

use crate::Queue;

/// What a job has had counts half after this long.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// The price is one, and one more for each of these that a job has had: about a checkpoint's
/// creates. A job that never pauses comes to pay 15.
const BURST: Duration = Duration::from_millis(200);
/// How much of one job's work may be in the log at once. At the lowest price that is a checkpoint,
/// and at the highest a turn or two: just enough to keep the log busy.
const LOG_WINDOW: Duration = Duration::from_millis(50);

/// A job's reads are counted apart from its writes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Reads(JobId),
    Writes(JobId),
}

#[derive(Default)]
struct Usage {
    /// The time that it has been charged, less what has been forgotten.
    recent: Duration,
    /// The virtual time at which it has paid for all that.
    paid_until: Duration,
    /// The work of its flights.
    in_log: Duration,
}

/// One job's changes of one turn, on their way through the log.
struct Flight {
    account: Account,
    /// The time that they took on the thread.
    work: Duration,
    /// They are applied once all entries before this index are.
    log_end: u64,
}

#[derive(Default)]
pub struct Shares {
    accounts: HashMap<Account, Usage>,
    /// Virtual time: the start of the latest input served.
    clock: Duration,
    /// The work of each job's changes in this turn.
    boarding: Vec<(Account, Duration)>,
    /// Oldest first.
    flights: VecDeque<Flight>,
    /// Until when the log's time has been charged for, or it was idle.
    log_charged: Time,
    decayed: Time,
}

impl Usage {
    fn price(&self) -> u32 {
        1 + (self.recent.as_millis() / BURST.as_millis()) as u32
    }

    fn charge(&mut self, clock: Duration, time: Duration) {
        self.paid_until = self.paid_until.max(clock) + time * self.price();
        self.recent += time;
    }
}

impl Queue {
    fn account(self) -> Option<Account> {
        match self {
            Self::Control => None,
            Self::Read(flow) => Some(Account::Reads(flow.job)),
            Self::Write(flow) => Some(Account::Writes(flow.job)),
        }
    }

    /// Commits have a window of their own, in bytes, and any other change may be waiting for them.
    fn has_window(self) -> bool {
        matches!(self, Self::Write(flow) if flow.class != Class::Bulk)
    }
}

impl Shares {
    /// The virtual time at which the queue's next input is due. `None` is before all.
    pub fn start(&self, queue: Queue) -> Option<Duration> {
        let usage = self.accounts.get(&queue.account()?);
        Some(usage.map_or(self.clock, |usage| usage.paid_until.max(self.clock)))
    }

    pub fn is_window_full(&self, queue: Queue) -> bool {
        let account = queue.account().filter(|_| queue.has_window());
        let usage = account.and_then(|account| self.accounts.get(&account));
        usage.is_some_and(|usage| usage.in_log * usage.price() >= LOG_WINDOW)
    }

    /// Notes that the input which was due at `start` is being served.
    pub fn serve(&mut self, start: Option<Duration>) {
        self.clock = self.clock.max(start.unwrap_or_default());
    }

    /// Notes the time that one of this queue's inputs took.
    pub fn charge(&mut self, queue: Queue, time: Duration) {
        let Some(account) = queue.account() else { return };
        let usage = self.accounts.entry(account).or_default();
        usage.charge(self.clock, time);
        if queue.has_window() {
            usage.in_log += time;
            match self.boarding.iter_mut().rfind(|(other, _)| *other == account) {
                Some((_, work)) => *work += time,
                None => self.boarding.push((account, time)),
            }
        }
    }

    /// Ends a turn, after which these entries of the leader's are still to be applied.
    pub fn end_turn(&mut self, now: Time, unapplied: Range<u64>) {
        if self.flights.is_empty() {
            self.log_charged = now;
        }
        let (boarded, log_end) = (self.boarding.drain(..), unapplied.end);
        self.flights.extend(boarded.map(|(account, work)| Flight { account, work, log_end }));
        let has_landed = |it: &Flight| it.log_end <= unapplied.start || unapplied.is_empty();
        self.land(now, self.flights.partition_point(has_landed));
        self.decay(now);
    }

    /// The oldest flights are through. They share the charge for the time since the last were.
    fn land(&mut self, now: Time, count: usize) {
        let all_work: Duration = self.flights.range(..count).map(|it| it.work).sum();
        let busy = now - self.log_charged;
        for Flight { account, work, .. } in self.flights.drain(..count) {
            let usage = self.accounts.get_mut(&account).expect("an account outlives its flights");
            usage.in_log -= work;
            usage.charge(self.clock, busy.mul_f64(work.div_duration_f64(all_work)));
            self.log_charged = now;
        }
    }

    fn decay(&mut self, now: Time) {
        let elapsed = now - self.decayed;
        if elapsed >= HALF_LIFE / 16 {
            let kept = 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
            self.decayed = now;
            self.accounts.retain(|_, usage| {
                usage.recent = usage.recent.mul_f64(kept);
                usage.recent.as_micros() > 0 || !usage.in_log.is_zero()
            });
        }
    }
}

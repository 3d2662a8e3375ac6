//! What each job has had of a group's thread, and so whose turn is next.
//!
//! It goes by start-time fair queueing, and **the more a job has lately had, the higher its price**,
//! which is the inverse of a weight. So busy jobs get equal shares of the time, however their inputs
//! differ in cost, a job that has had little gets most of it, and none is shut out.

use std::time::Duration;

use itertools::Itertools;
use shoal_proto::flow::JobId;
use shoal_proto::{HashMap, Time};

use crate::Queue;

/// What a job has had counts half after this long.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// The price is one, and one more for each of these that a job has had: about a checkpoint's
/// creates. A job that never pauses comes to pay 15.
const PRICE_STEP: Duration = Duration::from_millis(200);
/// Scans begin at this price, and so get a fifth of the time beside a job that never pauses.
const BACKGROUND_PRICE: u32 = 48;
/// How far lookups may run ahead of their share, in virtual time. That is some 500 of a light job's, which outlasts
/// a long wait for a core, and some 50 of a flood's.
const LEAD: Duration = Duration::from_millis(20);

/// A job's reads are counted apart from its writes. The queues of one account take turns.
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
}

#[derive(Default)]
pub struct Shares {
    accounts: HashMap<Account, Usage>,
    /// Virtual time: the start of the latest input served.
    clock: Duration,
    decayed: Time,
}

impl Queue {
    fn account(self) -> Option<Account> {
        match self {
            Self::Control | Self::Renewal => None,
            Self::Read(flow) | Self::Lookup(flow) => Some(Account::Reads(flow.job)),
            Self::Write(flow) => Some(Account::Writes(flow.job)),
        }
    }
}

impl Shares {
    /// The virtual time at which the queue's next input is due. `None` is before all.
    pub fn start(&self, queue: Queue) -> Option<Duration> {
        let usage = self.accounts.get(&queue.account()?);
        Some(usage.map_or(self.clock, |usage| usage.paid_until.max(self.clock)))
    }

    /// Whether the queue's next input may go before its turn.
    pub fn may_pass(&self, queue: Queue) -> bool {
        self.start(queue) <= Some(self.clock + LEAD)
    }

    /// Notes that the input which was due at `start` is being served.
    pub fn serve(&mut self, start: Option<Duration>) {
        self.clock = self.clock.max(start.unwrap_or_default());
    }

    /// Notes the time that one of this queue's inputs took.
    pub fn charge(&mut self, queue: Queue, time: Duration) {
        let Some(account) = queue.account() else { return };
        let usage = self.accounts.entry(account).or_default();
        let least = if account == Account::Reads(JobId::BACKGROUND) { BACKGROUND_PRICE } else { 1 };
        let price = least + usage.recent.div_duration_f32(PRICE_STEP) as u32;
        usage.paid_until = usage.paid_until.max(self.clock) + time * price;
        usage.recent += time;
    }

    /// Whether it remembers more than one job. A single request is forgotten within 10 s or so.
    pub fn is_contended(&self) -> bool {
        let jobs = self.accounts.keys().map(|(Account::Reads(job) | Account::Writes(job))| *job);
        !jobs.filter(|job| ![JobId::housekeeping(), JobId::BACKGROUND].contains(job)).all_equal()
    }

    /// Forgets some of what each job has had.
    pub fn pass_time(&mut self, now: Time) {
        let elapsed = now - self.decayed;
        if elapsed >= HALF_LIFE / 16 {
            let kept = 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
            self.decayed = now;
            self.accounts.retain(|_, usage| {
                usage.recent = usage.recent.mul_f64(kept);
                usage.recent.as_micros() > 0
            });
        }
    }
}

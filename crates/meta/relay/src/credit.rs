//! Back-pressure for file data: which sessions may move some now. It does no I/O.
//!
//! Nothing overtakes in a socket or a switch, and TCP can slow connections but not make them fewer.
//! So when many sessions have data at once it waits in them, and the relay grants it *credit*:
//!
//! 1. Credit comes from one **window** of bytes. That grows while it is full and credit comes back
//!    within [`TARGET_DELAY`], and otherwise shrinks, but never so far that disks would go idle.
//! 2. **Jobs take turns**, and each job's sessions stand in line.
//! 3. A job's creates have a **head start** on that job's data, of [`HEAD_START`] for each further
//!    session that makes files. It ends as soon as the creates pause, at all relays.
//!
//! A job with neither a line nor a head start needs no credit, and its sessions ask for none.

use std::time::Duration;

use hashlink::{LinkedHashMap, LinkedHashSet};
use shoal_proto::flow::{CREDIT_QUANTUM, Demand, JobId};
use shoal_proto::load::{CreditLevel, Delay};
use shoal_proto::{HashMap, HashSet, SessionId, Time, mark};

/// Credit that is out for longer than this has mostly stood in queues.
const TARGET_DELAY: Duration = Duration::from_millis(250);
/// A relay with more object servers than this to its share has a least window for each so many. An
/// object waits for the slowest of ten disks, so each needs a queue if all are to be busy.
const DISKS_PER_WINDOW: usize = 4;
/// The credit of a session that has stopped is written off after this.
const GRANT_TIMEOUT: Duration = Duration::from_secs(10);
/// A relay's share of the largest job, 600 sessions, gets about twice the two seconds that its creates
/// should take: a mount that is still making them when the data comes ends only with the last of that
/// data, so a little late would become very late. A few sessions get next to nothing.
const HEAD_START: Duration = Duration::from_millis(6);
/// A job's creates have paused when none has come or been answered for this long. That is longer
/// than the gaps between a mount's, which the kernel makes one at a time.
const PAUSE: Duration = Duration::from_millis(75);
/// After a pause this long its sessions count afresh. So a job that makes files all the time gives
/// them a head start only once.
const LONG_PAUSE: Duration = Duration::from_secs(1);

/// Leave for a session to move so many bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub session: SessionId,
    pub bytes: u64,
}

pub struct Credit {
    least_window: u64,
    /// How many times `least_window` it takes to keep this relay's share of the disks busy.
    scale: u64,
    window: u64,
    /// The sum of `debts`.
    granted: u64,
    debts: HashMap<SessionId, Debt>,
    /// Each session here is in its job's line, and in no other.
    waiters: HashMap<SessionId, Waiter>,
    /// None is empty. The job whose turn is next comes first.
    lines: LinkedHashMap<JobId, LinkedHashSet<SessionId>>,
    creating: HashMap<JobId, Creating>,
    /// How long those who have had a grant stood in line.
    pub waited: Delay,
}

/// What a session has been granted and has not given back.
#[derive(Default)]
struct Debt {
    bytes: u64,
    last_grant: Time,
}

struct Waiter {
    job: JobId,
    bytes: u64,
    since: Time,
}

/// A job that is making files.
#[derive(Default)]
struct Creating {
    sessions: HashSet<SessionId>,
    /// Of those sessions.
    last_create: Time,
    /// Of any session, as far as this server has seen.
    last_create_anywhere: Time,
    head_start_ends: Time,
}

impl Credit {
    pub fn new(least_window: u64) -> Self {
        let (debts, waiters, lines, creating, waited) = Default::default();
        Self {
            least_window,
            scale: 1,
            window: least_window,
            granted: 0,
            debts,
            waiters,
            lines,
            creating,
            waited,
        }
    }

    pub fn set_cluster_size(&mut self, disks: usize, relays: usize) {
        self.scale = (disks / relays.max(1) / DISKS_PER_WINDOW).max(1) as u64;
        self.window = self.window.max(self.scale * self.least_window);
    }

    /// A create has come, or been answered.
    pub fn note_create(&mut self, now: Time, job: JobId, session: SessionId) {
        let job = self.creating.entry(job).or_default();
        if now - job.last_create >= LONG_PAUSE {
            *job = Creating::default();
        }
        (job.last_create, job.last_create_anywhere) = (now, now);
        if job.sessions.insert(session) && job.sessions.len() > 1 {
            job.head_start_ends = job.head_start_ends.max(now) + HEAD_START;
        }
    }

    /// A create has come to a shard here, by any relay. Each relay's data goes to all servers, and
    /// would hold up the creates of one that is behind. Those go to all servers too, so all know.
    pub fn prolong_head_start(&mut self, now: Time, job: JobId) {
        self.creating.entry(job).and_modify(|job| job.last_create_anywhere = now);
    }

    /// Whether this job's sessions must ask before they move data.
    pub fn is_needed(&self, now: Time, job: JobId) -> bool {
        self.lines.contains_key(&job) || self.has_head_start(now, job)
    }

    pub fn level(&self) -> CreditLevel {
        let wanted = self.waiters.values().map(|waiter| waiter.bytes).sum();
        CreditLevel { window: self.window, granted: self.granted, wanted }
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// A session that is in line already keeps its place.
    pub fn demand(&mut self, now: Time, session: SessionId, demand: Demand) {
        let owed = self.debts.get(&session).map_or(0, |debt| debt.bytes);
        self.repay(now, session, owed.saturating_sub(demand.in_use));
        let (job, bytes) = (demand.job, demand.wanted.min(CREDIT_QUANTUM));
        if bytes == 0 {
            self.leave_line(session);
        } else if let Some(waiter) = self.waiters.get_mut(&session) {
            waiter.bytes = bytes;
        } else {
            self.waiters.insert(session, Waiter { job, bytes, since: now });
            match self.lines.get_mut(&job) {
                Some(line) => _ = line.insert(session),
                None => _ = self.lines.insert(job, LinkedHashSet::from_iter([session])),
            }
        }
    }

    /// So many of the session's bytes are through.
    pub fn repay(&mut self, now: Time, session: SessionId, bytes: u64) {
        let Some(debt) = self.debts.get_mut(&session) else { return };
        let bytes = bytes.min(debt.bytes);
        let is_too_small = self.granted >= self.window && now - debt.last_grant < TARGET_DELAY;
        self.window = match is_too_small {
            true => self.window + bytes,
            false => self.window.saturating_sub(bytes).max(self.scale * self.least_window),
        };
        self.granted -= bytes;
        debt.bytes -= bytes;
        if debt.bytes == 0 {
            self.debts.remove(&session);
        }
    }

    /// Grants what there is room for.
    pub fn grant(&mut self, now: Time) -> Vec<Grant> {
        std::iter::from_fn(|| self.grant_next(now)).collect()
    }

    /// Whether those who have a grant should ask for the next as well.
    pub fn is_scarce(&self) -> bool {
        self.granted >= self.window
    }

    pub fn expire(&mut self, now: Time, is_connected: impl Fn(SessionId) -> bool) {
        self.creating.retain(|_, job| now - job.last_create < LONG_PAUSE);
        self.debts.retain(|it, debt| now - debt.last_grant < GRANT_TIMEOUT && is_connected(*it));
        self.granted = self.debts.values().map(|debt| debt.bytes).sum();
        let gone = Vec::from_iter(self.waiters.keys().copied().filter(|it| !is_connected(*it)));
        gone.into_iter().for_each(|session| _ = self.leave_line(session));
    }

    fn grant_next(&mut self, now: Time) -> Option<Grant> {
        if self.is_scarce() {
            mark!("the window of credit was full");
            return None;
        }
        let (&job, line) = self.lines.iter().find(|(job, _)| !self.has_head_start(now, **job))?;
        let session = *line.front().expect("no line is empty");
        self.lines.to_back(&job);
        let Waiter { bytes, since, .. } = self.leave_line(session).expect("it is in line");
        if now > since {
            mark!("file data stood in line for credit");
        }
        self.waited.note(now - since);
        let debt = self.debts.entry(session).or_default();
        (debt.bytes, debt.last_grant) = (debt.bytes + bytes, now);
        self.granted += bytes;
        Some(Grant { session, bytes })
    }

    fn has_head_start(&self, now: Time, job: JobId) -> bool {
        let ends = |job: &Creating| job.head_start_ends.min(job.last_create_anywhere + PAUSE);
        self.creating.get(&job).is_some_and(|job| now < ends(job))
    }

    fn leave_line(&mut self, session: SessionId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&session)?;
        let line = self.lines.get_mut(&waiter.job).expect("a waiter is in its job's line");
        line.remove(&session);
        if line.is_empty() {
            self.lines.remove(&waiter.job);
        }
        Some(waiter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_keeps_more_disks_busy_however_slow_they_are() {
        let granted_at_once = |disks| {
            let (mut credit, mut now) = (Credit::new(8 * CREDIT_QUANTUM), Time::default());
            credit.set_cluster_size(disks, 3);
            let demand = Demand { job: JobId::default(), in_use: 0, wanted: CREDIT_QUANTUM };
            let mut round = || {
                now = now + 4 * TARGET_DELAY;
                (0..100).for_each(|session| credit.demand(now, SessionId(session), demand));
                credit.grant(now).len()
            };
            round().min(round())
        };
        assert_eq!([3, 12, 48].map(granted_at_once), [8, 8, 32]);
    }
}

//! Back-pressure for file data: which sessions may move some now. It does no I/O.
//!
//! Nothing overtakes in a socket or a switch, and TCP can slow connections but not make them fewer.
//! So when many sessions have data at once it waits in them, and the relay grants it *credit*:
//!
//! 1. Credit comes from one **window** of bytes. That grows while it is full and credit comes back
//!    within [`TARGET_DELAY`], and otherwise shrinks, but never so far that disks would go idle.
//! 2. **Jobs take turns**, and each job's sessions stand in line. Credit cannot be taken back, so a
//!    job that has less than its **share** of a full window overdraws it. No job waits for another's.
//! 3. A **silent** session counts for nothing: its credit is written off, and its line goes past it.
//!
//! A session needs no credit, and asks for none, unless its job has a line or it is in a [crowd](crate::crowds).

use std::collections::BTreeMap;
use std::time::Duration;

use hashlink::LinkedHashMap;
use shoal_proto::flow::{CREDIT_QUANTUM, Demand, JobId};
use shoal_proto::load::{CreditLevel, Delay};
use shoal_proto::timeouts::CREDIT_SILENCE;
use shoal_proto::{HashMap, SessionId, Time, mark};

use crate::crowds::Crowds;

/// Credit that is out for longer than this has mostly stood in queues.
const TARGET_DELAY: Duration = Duration::from_millis(250);
/// A relay with more object servers than this to its share has a least window for each so many. An
/// object waits for the slowest of ten disks, so each needs a queue if all are to be busy.
const DISKS_PER_WINDOW: usize = 4;
/// The credit of a session whose transfers are stuck is written off after this.
const GRANT_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// The same by job. None is zero.
    owed: HashMap<JobId, u64>,
    /// Each session here is in its job's line unless it is silent, and in no other.
    waiters: HashMap<SessionId, Waiter>,
    /// None is empty. The job whose turn is next comes first.
    lines: LinkedHashMap<JobId, BTreeMap<Ticket, SessionId>>,
    last_ticket: Ticket,
    pub crowds: Crowds,
    /// How long those who have had a grant stood in line.
    pub waited: Delay,
}

/// What a session has been granted and has not given back.
#[derive(Default)]
struct Debt {
    job: JobId,
    bytes: u64,
    last_grant: Time,
    heard: Time,
}

/// A place in line, which its session keeps through any silence.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket(u64);

struct Waiter {
    job: JobId,
    bytes: u64,
    since: Time,
    ticket: Ticket,
    heard: Time,
}

impl Credit {
    pub fn new(least_window: u64) -> Self {
        let (debts, owed, waiters, lines, crowds, waited) = Default::default();
        Self {
            least_window,
            scale: 1,
            window: least_window,
            granted: 0,
            debts,
            owed,
            waiters,
            lines,
            last_ticket: Ticket::default(),
            crowds,
            waited,
        }
    }

    pub fn set_cluster_size(&mut self, disks: usize, relays: usize) {
        self.scale = (disks / relays.max(1) / DISKS_PER_WINDOW).max(1) as u64;
        self.window = self.window.max(self.scale * self.least_window);
    }

    /// Whether this session must ask before it moves the job's data.
    pub fn is_needed(&self, now: Time, job: JobId, session: SessionId) -> bool {
        self.lines.contains_key(&job) || self.crowds.contain(now, job, session)
    }

    /// Whether this session stands in line, and has no data under way.
    pub fn only_waits(&self, session: SessionId) -> bool {
        self.waiters.contains_key(&session) && !self.debts.contains_key(&session)
    }

    pub fn level(&self) -> CreditLevel {
        let in_line = self.lines.values().flat_map(BTreeMap::values);
        let wanted = in_line.map(|session| self.waiters[session].bytes).sum();
        CreditLevel { window: self.window, granted: self.granted, wanted }
    }

    /// Says whether it was waiting, and had been passed over.
    pub fn hear(&mut self, now: Time, session: SessionId) -> bool {
        self.debts.entry(session).and_modify(|debt| debt.heard = now);
        let Some(waiter) = self.waiters.get_mut(&session) else { return false };
        waiter.heard = now;
        if !self.lines.contains_key(&waiter.job) {
            self.lines.insert(waiter.job, BTreeMap::new());
        }
        self.lines[&waiter.job].insert(waiter.ticket, session).is_none()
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
            self.last_ticket.0 += 1;
            let ticket = self.last_ticket;
            self.waiters.insert(session, Waiter { job, bytes, since: now, ticket, heard: now });
        }
        self.hear(now, session);
    }

    /// So many of the session's bytes are through.
    pub fn repay(&mut self, now: Time, session: SessionId, bytes: u64) {
        let Some(debt) = self.debts.get(&session) else { return };
        let bytes = bytes.min(debt.bytes);
        let is_too_small = self.granted >= self.window && now - debt.last_grant < TARGET_DELAY;
        self.window = match is_too_small {
            true => self.window + bytes,
            false => self.window.saturating_sub(bytes).max(self.scale * self.least_window),
        };
        let debt = self.strike(session);
        self.enter(session, Debt { bytes: debt.bytes - bytes, ..debt });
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
        self.crowds.expire(now);
        let is_silent = |heard| now - heard > CREDIT_SILENCE;
        let is_lost = |(it, debt): &(&SessionId, &Debt)| {
            now - debt.last_grant >= GRANT_TIMEOUT || is_silent(debt.heard) || !is_connected(**it)
        };
        let lost = Vec::from_iter(self.debts.iter().filter(is_lost).map(|(&it, _)| it));
        lost.into_iter().for_each(|session| _ = self.strike(session));
        self.waiters.retain(|&session, _| is_connected(session));
        self.lines.retain(|_, line| {
            line.retain(|_, it| self.waiters.get(it).is_some_and(|it| !is_silent(it.heard)));
            !line.is_empty()
        });
    }

    fn grant_next(&mut self, now: Time) -> Option<Grant> {
        if self.is_scarce() {
            mark!("the window of credit was full");
        }
        let job = self.next_job()?;
        let session = *self.lines[&job].values().next().expect("no line is empty");
        self.lines.to_back(&job);
        let Waiter { bytes, since, heard, .. } = self.leave_line(session).expect("it is in line");
        if now > since {
            mark!("file data stood in line for credit");
        }
        self.waited.note(now - since);
        let owed = self.strike(session).bytes;
        self.enter(session, Debt { job, bytes: owed + bytes, last_grant: now, heard });
        Some(Grant { session, bytes })
    }

    /// Whose turn it is, if there is room. However many jobs there are, they overdraw only by a second window.
    fn next_job(&self) -> Option<JobId> {
        let share = self.window / self.owed.len().max(1) as u64;
        let is_short = |job: &JobId| self.owed.get(job).is_none_or(|&owed| owed < share);
        // The window may have shrunk since a job took all of it.
        let counted = || self.owed.values().map(|&owed| owed.min(self.window)).sum::<u64>();
        let has_room = self.granted < 2 * self.window || counted() < 2 * self.window;
        self.lines
            .keys()
            .copied()
            .find(|job| !self.is_scarce() || is_short(job))
            .filter(|_| has_room)
    }

    fn enter(&mut self, session: SessionId, debt: Debt) {
        if debt.bytes > 0 {
            self.granted += debt.bytes;
            *self.owed.entry(debt.job).or_default() += debt.bytes;
            self.debts.insert(session, debt);
        }
    }

    /// Undoes [`Self::enter`].
    fn strike(&mut self, session: SessionId) -> Debt {
        let debt = self.debts.remove(&session).unwrap_or_default();
        self.granted -= debt.bytes;
        if let Some(rest @ 1..) = self.owed.remove(&debt.job).map(|owed| owed - debt.bytes) {
            self.owed.insert(debt.job, rest);
        }
        debt
    }

    fn leave_line(&mut self, session: SessionId) -> Option<Waiter> {
        let waiter = self.waiters.remove(&session)?;
        if let Some(line) = self.lines.get_mut(&waiter.job)
            && line.remove(&waiter.ticket).is_some()
            && line.is_empty()
        {
            self.lines.remove(&waiter.job);
        }
        Some(waiter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Puts these sessions of a job in line, and says who is then granted credit.
    fn ask(credit: &mut Credit, now: Time, job: u16, sessions: std::ops::Range<u64>) -> Vec<u64> {
        let demand = Demand { job: JobId(job), in_use: 0, wanted: CREDIT_QUANTUM };
        sessions.for_each(|session| credit.demand(now, SessionId(session), demand));
        credit.grant(now).iter().map(|grant| grant.session.0).collect()
    }

    #[test]
    fn sessions_that_have_fallen_silent_in_line_hold_up_their_own_job_only_once() {
        let (mut credit, now) = (Credit::new(8 * CREDIT_QUANTUM), Time::default());
        assert_eq!(ask(&mut credit, now, 1, 0..100).len(), 8);
        let now = now + GRANT_TIMEOUT;
        credit.expire(now, |_| true);
        assert_eq!(ask(&mut credit, now, 1, 100..101), [100]);
    }

    #[test]
    fn a_job_has_its_share_though_another_holds_a_window_that_has_since_shrunk() {
        let (mut credit, now) = (Credit::new(8 * CREDIT_QUANTUM), Time::default());
        credit.window *= 4;
        assert_eq!(ask(&mut credit, now, 1, 0..100).len(), 32);
        credit.window /= 4;
        assert_eq!(ask(&mut credit, now, 2, 100..200).len(), 4);
    }

    #[test]
    fn any_number_of_jobs_overdraw_by_one_window_at_most() {
        let (mut credit, now) = (Credit::new(8 * CREDIT_QUANTUM), Time::default());
        let each = (0..100).map(|job| ask(&mut credit, now, job as u16, job..job + 1).len());
        assert_eq!(each.sum::<usize>(), 16);
    }

    #[test]
    fn a_window_of_silent_sessions_holds_up_their_own_job_for_about_a_second() {
        let (mut credit, now) = (Credit::new(8 * CREDIT_QUANTUM), Time::default());
        assert_eq!(ask(&mut credit, now, 1, 0..9).len(), 8);
        let now = now + shoal_proto::timeouts::STUCK_CLIENT_LIMIT;
        credit.expire(now, |_| true);
        assert_eq!(ask(&mut credit, now, 1, 8..9), [8]);
    }

    #[test]
    fn silent_sessions_of_any_number_of_jobs_hold_up_nobody_and_keep_their_places() {
        let (mut credit, now) = (Credit::new(8 * CREDIT_QUANTUM), Time::default());
        (0..8).for_each(|job| _ = ask(&mut credit, now, job as u16, job * 100..job * 100 + 100));
        let now = now + CREDIT_SILENCE + crate::router::TICK;
        credit.expire(now, |_| true);
        assert_eq!(ask(&mut credit, now, 0, 1000..1020), Vec::from_iter(1000..1008));
        assert!(credit.hear(now, SessionId(50)));
        credit.repay(now + TARGET_DELAY, SessionId(1000), CREDIT_QUANTUM);
        assert_eq!(ask(&mut credit, now + TARGET_DELAY, 0, 0..0), [50]);
    }

    #[test]
    fn nothing_is_granted_past_slow_transfers_whose_sessions_are_heard() {
        let (mut credit, now) = (Credit::new(8 * CREDIT_QUANTUM), Time::default());
        assert_eq!(ask(&mut credit, now, 1, 0..9).len(), 8);
        let now = now + GRANT_TIMEOUT / 2;
        (0..9).for_each(|session| _ = credit.hear(now, SessionId(session)));
        credit.expire(now, |_| true);
        assert_eq!(credit.grant(now), []);
    }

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

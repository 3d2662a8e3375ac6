//! The leader's books of what jobs use, and each mount's share of a limit.
//!
//! Reports are answered from memory, and the totals that they have changed are logged once a second. So a change of
//! leader may lose the last second's reports. A limit is logged before it is confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Mutex;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_proto::jobs::{
    Answer, ByMeasure, Client, Counts, Job, Limit, MOST_LIMITS, MOST_NAME_BYTES, Report, Request,
    Shares, Total, Whom,
};
use shoal_proto::manager::Refusal;
use shoal_proto::{SessionId, Time, Timestamp};

/// How long a job's totals are kept after its last use.
const KEPT: Duration = Duration::from_secs(24 * 3600);
/// How long a job counts as active on a mount. It may compute for minutes between two writes.
const LATELY: Duration = Duration::from_secs(600);
const TIDYING_PERIOD: Duration = Duration::from_secs(60);
/// Beyond so many, a user's oldest totals go. A program can take any name, and must not push out others' jobs.
const MOST_OF_A_USER: usize = 20_000;
/// Beyond so many totals, or pairs of a job and a mount, no new ones are kept.
const MOST_ROWS: usize = 1 << 20;
/// Keeps an entry of the log small. The rest wait for the next.
const MOST_LOGGED: usize = 4096;
const MOST_EXPORTED: usize = 200;
/// Dividing a limit takes a sort, so a division holds this long for each mount in it.
const DIVISION_HOLDS: Duration = Duration::from_micros(10);

static EXPORTED: Mutex<Vec<(Job, Counts)>> = Mutex::new(Vec::new());

/// The totals of the jobs that were active last, if this process is the leading manager.
pub fn active_jobs() -> Vec<(Job, Counts)> {
    EXPORTED.lock().expect("no holder panics").clone()
}

pub fn export(jobs: Vec<(Job, Counts)>) {
    *EXPORTED.lock().expect("no holder panics") = jobs;
}

/// A limit, as it is logged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rule {
    per_second: ByMeasure<Option<u64>>,
    until: Option<Timestamp>,
}

pub type Rules = BTreeMap<Whom, Rule>;

/// One entry of the log.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    /// `None` for one that goes.
    pub totals: Vec<(Job, Option<Total>)>,
    /// All of them, if any has changed.
    pub rules: Option<Rules>,
}

#[derive(Default)]
pub struct Books {
    totals: BTreeMap<Job, Total>,
    rules: Rules,
    unlogged: BTreeSet<Job>,
    has_unlogged_rules: bool,
    /// When each job was last active on each mount.
    active: BTreeMap<Job, BTreeMap<SessionId, Time>>,
    active_pairs: usize,
    /// The number of each mount's last report, and when it came.
    heard: BTreeMap<SessionId, (u64, Time)>,
    divisions: BTreeMap<Whom, Division>,
    next_tidying: Time,
}

/// How one limit is shared among the mounts.
#[derive(Default)]
struct Division {
    /// What each would use in a second, and until when that counts.
    demands: BTreeMap<SessionId, (ByMeasure<f64>, Time)>,
    /// In thousandths.
    share: ByMeasure<Option<u64>>,
    holds_until: Time,
}

impl Books {
    pub fn new(totals: BTreeMap<Job, Total>, rules: Rules) -> Self {
        Self { totals, rules, ..Self::default() }
    }

    /// `clients` is called only for their list. After a change of limits, the answer must wait for [`Self::changes`].
    pub fn answer(
        &mut self,
        (now, wall): (Time, Timestamp),
        sessions: u32,
        clients: impl FnOnce() -> Vec<Client>,
        request: Request,
    ) -> Result<Answer, Refusal> {
        let rules = self.rules.len();
        self.rules.retain(|_, rule| rule.until.is_none_or(|until| wall < until));
        self.has_unlogged_rules |= self.rules.len() < rules;
        Ok(match request {
            Request::Report(_) => return Err(Refusal::Denied),
            Request::Reports(reports) => {
                reports.into_iter().for_each(|it| self.note(now, wall, sessions, it));
                Answer::Shares(Shares { sessions, limits: self.shares(now, wall) })
            }
            Request::Totals { name, viewer } => {
                let is_wanted = |job: &Job| {
                    viewer.is_none_or(|uid| uid == job.uid)
                        && name.as_ref().map_or(self.active.contains_key(job), |it| job.name == it)
                };
                let nodes = |job| self.active.get(job).map_or(0, |it| it.len() as u32);
                let totals = self.totals.iter().filter(|(job, _)| is_wanted(job));
                Answer::Totals(totals.map(|(job, it)| (job.clone(), *it, nodes(job))).collect())
            }
            Request::Limits { viewer } => Answer::Limits(self.limits(wall, viewer)),
            Request::SetLimit(Limit { whom, per_second, lasts }) => {
                let is_full = self.rules.len() >= MOST_LIMITS && !self.rules.contains_key(&whom);
                if is_full || matches!(&whom, Whom::Job(name) if name.len() > MOST_NAME_BYTES) {
                    return Err(Refusal::NoRoomForLimit);
                }
                let until = lasts.map(|it| wall + it.min(KEPT * 36_500));
                self.divisions.remove(&whom);
                self.rules.insert(whom, Rule { per_second, until });
                self.has_unlogged_rules = true;
                Answer::Limits(self.limits(wall, None))
            }
            Request::ClearLimit(whom) => {
                self.rules.retain(|it, _| whom.as_ref().is_some_and(|whom| whom != it));
                self.has_unlogged_rules = true;
                Answer::Limits(self.limits(wall, None))
            }
            Request::Clients { job: None } => Answer::Clients(clients()),
            Request::Clients { job: Some(name) } => {
                let jobs = self.active.iter().filter(|(job, _)| job.name == name);
                let used = BTreeSet::from_iter(jobs.flat_map(|(_, sessions)| sessions.keys()));
                Answer::Clients(
                    clients().into_iter().filter(|it| used.contains(&it.session)).collect(),
                )
            }
        })
    }

    /// What is to be logged, if anything.
    pub fn changes(&mut self, now: Time, wall: Timestamp) -> Option<Changes> {
        if now >= self.next_tidying {
            self.next_tidying = now + TIDYING_PERIOD;
            self.tidy(now, wall);
        }
        let jobs = std::iter::from_fn(|| self.unlogged.pop_first()).take(MOST_LOGGED);
        let totals = Vec::from_iter(jobs.map(|job| (job.clone(), self.totals.get(&job).copied())));
        let rules = take(&mut self.has_unlogged_rules).then(|| self.rules.clone());
        (!totals.is_empty() || rules.is_some()).then_some(Changes { totals, rules })
    }

    /// For [`export`].
    pub fn latest(&self) -> Vec<(Job, Counts)> {
        let mut active =
            Vec::from_iter(self.active.keys().filter_map(|it| self.totals.get_key_value(it)));
        active.sort_by_key(|(_, total)| {
            std::cmp::Reverse((total.last.seconds / 60, total.counts.by_measure()))
        });
        active.into_iter().take(MOST_EXPORTED).map(|(job, it)| (job.clone(), it.counts)).collect()
    }

    fn note(&mut self, now: Time, wall: Timestamp, sessions: u32, report: Report) {
        let Report { session, number, span, jobs } = report;
        if self.heard.get(&session).is_some_and(|(last, _)| *last >= number) {
            return;
        }
        self.heard.insert(session, (number, now));
        for whom in self.rules.keys() {
            let mut covered = jobs.iter().filter(|(job, _)| whom.covers(job)).peekable();
            if covered.peek().is_none() {
                continue;
            }
            let demands = &mut self.divisions.entry(whom.clone()).or_default().demands;
            // A mount reports as soon as a job begins, and cannot yet tell how much that wants.
            let is_new = demands.get(&session).is_none_or(|(_, until)| *until <= now);
            let mut demand = [if is_new { f64::INFINITY } else { 0.0 }; 2];
            for (_, used) in covered {
                let measures = used.counts.by_measure().into_iter().zip(used.wants_more);
                for (sum, (count, wants_more)) in demand.iter_mut().zip(measures) {
                    let rate = count as f64 / span.as_secs_f64().max(1e-3);
                    *sum += if wants_more { f64::INFINITY } else { rate };
                }
            }
            demands.insert(session, (demand, now + Shares::period(sessions) * 3));
        }
        for (job, used) in jobs {
            if self.totals.len() < MOST_ROWS || self.totals.contains_key(&job) {
                let new = Total { counts: Counts::default(), first: wall, last: wall };
                let total = self.totals.entry(job.clone()).or_insert(new);
                total.counts += used.counts;
                total.last = wall;
                self.unlogged.insert(job.clone());
            }
            if self.active_pairs < MOST_ROWS {
                let earlier = self.active.entry(job).or_default().insert(session, now);
                self.active_pairs += usize::from(earlier.is_none());
            }
        }
    }

    fn shares(&mut self, now: Time, wall: Timestamp) -> Vec<Limit> {
        self.divisions.retain(|whom, _| self.rules.contains_key(whom));
        let mut limits = self.limits(wall, None);
        for Limit { whom, per_second, .. } in &mut limits {
            let division = self.divisions.entry(whom.clone()).or_default();
            if now >= division.holds_until {
                division.demands.retain(|_, (_, until)| now < *until);
                division.holds_until = now + DIVISION_HOLDS * division.demands.len() as u32;
                division.share = std::array::from_fn(|measure| {
                    let demands = division.demands.values().map(|(it, _)| it[measure]).collect();
                    Some(((fair_share(per_second[measure]? as f64, demands) * 1e3) as u64).max(1))
                });
            }
            *per_second = division.share;
        }
        limits
    }

    /// A user sees a job's limit if they have had a job of that name.
    fn limits(&self, wall: Timestamp, viewer: Option<u32>) -> Vec<Limit> {
        let is_own = |uid, whom: &Whom| match whom {
            Whom::User(it) => *it == uid,
            Whom::Job(name) => self.totals.contains_key(&Job { uid, name: name.clone() }),
        };
        let shown =
            self.rules.iter().filter(|(whom, _)| viewer.is_none_or(|uid| is_own(uid, whom)));
        let limit = |(whom, Rule { per_second, until }): (&Whom, &Rule)| {
            let left = |until: Timestamp| until.millis().saturating_sub(wall.millis());
            let lasts = until.map(left).map(Duration::from_millis);
            Limit { whom: whom.clone(), per_second: *per_second, lasts }
        };
        shown.map(limit).collect()
    }

    fn tidy(&mut self, now: Time, wall: Timestamp) {
        self.heard.retain(|_, (_, at)| now - *at < LATELY);
        self.active.values_mut().for_each(|it| it.retain(|_, at| now - *at < LATELY));
        self.active.retain(|_, sessions| !sessions.is_empty());
        self.active_pairs = self.active.values().map(BTreeMap::len).sum();

        let mut all = Vec::from_iter(self.totals.iter().map(|(job, total)| (job, total.last)));
        all.sort_by_key(|(job, last)| (job.uid, std::cmp::Reverse(*last)));
        let ranked = all.chunk_by(|a, b| a.0.uid == b.0.uid).flat_map(|it| it.iter().enumerate());
        let old = ranked.filter(|(rank, (_, last))| *rank >= MOST_OF_A_USER || *last + KEPT < wall);
        for job in Vec::from_iter(old.map(|(_, (job, _))| Job::clone(job))) {
            self.totals.remove(&job);
            self.unlogged.insert(job);
        }
    }
}

/// The most that any one may use, if all together are to stay within `limit`. Those who want less get what they want.
fn fair_share(limit: f64, mut demands: Vec<f64>) -> f64 {
    demands.sort_by(f64::total_cmp);
    let mut left = limit;
    for (index, demand) in demands.iter().enumerate() {
        let even = left / (demands.len() - index) as f64;
        if *demand >= even {
            return even;
        }
        left -= demand;
    }
    demands.last().map_or(limit, |most| most + left / demands.len() as f64)
}

#[cfg(test)]
mod tests {
    use shoal_proto::jobs::Use;

    use super::*;

    fn at(second: u64) -> (Time, Timestamp) {
        (Time(Duration::from_secs(second)), Timestamp { seconds: second as i64, nanos: 0 })
    }

    fn ask(books: &mut Books, second: u64, request: Request) -> Answer {
        books.answer(at(second), 3, Vec::new, request).unwrap()
    }

    /// Has each mount report so many requests of job 7, and returns the share. `None` wants more than it gets.
    fn report(books: &mut Books, second: u64, uid: u32, mounts: &[Option<u64>]) -> Option<u64> {
        let report = |(used, session): (&Option<u64>, u64)| {
            let counts = Counts { requests: used.unwrap_or(1), ..Counts::default() };
            let jobs = vec![(
                Job { uid, name: "7".into() },
                Use { counts, wants_more: [used.is_none(); 2] },
            )];
            Report {
                session: SessionId(session),
                number: second,
                span: Duration::from_secs(1),
                jobs,
            }
        };
        match ask(books, second, Request::Reports(mounts.iter().zip(1..).map(report).collect())) {
            Answer::Shares(shares) => Some(shares.limits.first()?.per_second[1]? / 1000),
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn the_mounts_that_want_more_share_what_the_others_leave_until_the_limit_ends() {
        let (mut books, lasts) = (Books::default(), Some(Duration::from_secs(20)));
        let limit = Limit { whom: Whom::Job("7".into()), per_second: [None, Some(900)], lasts };
        ask(&mut books, 0, Request::SetLimit(limit));
        assert_eq!(report(&mut books, 1, 5, &[Some(1), Some(1), Some(1)]), Some(300));
        assert_eq!(report(&mut books, 2, 5, &[None, None, Some(100)]), Some(400));
        assert_eq!(report(&mut books, 3, 5, &[Some(100), Some(200), Some(300)]), Some(400));
        assert_eq!(report(&mut books, 10, 5, &[None]), Some(900));
        let seen_by = |books: &Books, uid| books.limits(at(10).1, Some(uid)).len();
        assert_eq!([seen_by(&books, 5), seen_by(&books, 6)], [1, 0]);
        assert_eq!(report(&mut books, 20, 5, &[None]), None);
    }

    #[test]
    fn totals_count_a_repeated_report_once_and_are_their_users_to_see_for_a_day() {
        let mut books = Books::default();
        for (second, uid) in [(1, 5), (1, 5), (2, 5), (3, 6)] {
            report(&mut books, second, uid, &[Some(10), Some(1)]);
        }
        let logged = books.changes(at(4).0, at(4).1).unwrap().totals.into_iter();
        let mut next =
            Books::new(logged.map(|(job, it)| (job, it.unwrap())).collect(), Rules::new());
        let mut requests = |second, viewer| {
            next.changes(at(second).0, at(second).1);
            match ask(&mut next, second, Request::Totals { name: Some("7".into()), viewer }) {
                Answer::Totals(all) => Vec::from_iter(all.iter().map(|it| it.1.counts.requests)),
                other => panic!("{other:?}"),
            }
        };
        assert_eq!(requests(5, None), [22, 11]);
        assert_eq!(requests(KEPT.as_secs(), Some(6)), [11]);
        assert_eq!(requests(KEPT.as_secs() + 100, None), []);
    }
}

//! Counts what each job uses through a mount, tells the managers, and keeps each job to this mount's share of a limit.
//!
//! Nothing is delayed as it is counted. Use runs up a debt, and the job's next call waits until that is paid. So no
//! commit, recall or unlock ever waits for a limit.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::jobs::{
    Answer, ByMeasure, Counts, Job, Limit, MOST_REPORTED, Measure, Report, Request,
    SHORTEST_PERIOD, Shares, Use, Whom,
};
use shoal_proto::level::Level;
use shoal_proto::timeouts::{HEARTBEAT_PERIOD, INSPECTION_TIMEOUT};
use shoal_proto::{Caller, Errno, HashMap, manager};
use shoal_session::ManagerError;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Client;

/// So much is reported at once. Beside it, a report costs the servers nothing.
const HEAVY: ByMeasure<u64> = [64 << 20, 500];
/// How much of its share a job may save up.
const BURST: Duration = Duration::from_millis(100);
/// How long a mount that stops waits for the managers to take its last report.
const LAST_WORD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Meter {
    is_on: AtomicBool,
    has_limits: AtomicBool,
    tally: Mutex<Tally>,
    /// There is something to report, or has come to be something urgent.
    news: Notify,
}

#[derive(Default)]
struct Tally {
    unreported: HashMap<Job, Use>,
    sum: Counts,
    since: Option<Instant>,
    is_urgent: bool,
    /// Until it is answered.
    sent: Option<Report>,
    last_number: u64,
    brakes: Vec<Brake>,
}

/// This mount's share of one limit.
struct Brake {
    whom: Whom,
    /// It ends then, though the managers may be away.
    until: Option<Instant>,
    per_second: ByMeasure<Option<f64>>,
    debt: ByMeasure<f64>,
    settled: Instant,
}

impl Brake {
    fn settle(&mut self, now: Instant) {
        let passed = (now - std::mem::replace(&mut self.settled, now)).as_secs_f64();
        for (debt, rate) in self.debt.iter_mut().zip(self.per_second) {
            *debt = rate.map_or(0.0, |it| (*debt - it * passed).max(-it * BURST.as_secs_f64()));
        }
    }

    fn charge(&mut self, now: Instant, counts: Counts) {
        self.settle(now);
        self.debt.iter_mut().zip(counts.by_measure()).for_each(|(debt, it)| *debt += it as f64);
    }
}

impl Tally {
    fn brakes_on(&mut self, now: Instant, job: &Job) -> impl Iterator<Item = &mut Brake> {
        let is_on =
            move |it: &&mut Brake| it.whom.covers(job) && it.until.is_none_or(|it| now < it);
        self.brakes.iter_mut().filter(is_on)
    }

    /// If there are too many, each of the rest counts as its user's job without a name.
    fn row(&mut self, mut job: Job) -> Option<&mut Use> {
        let has_room =
            |job: &Job, most| self.unreported.len() < most || self.unreported.contains_key(job);
        if !has_room(&job, MOST_REPORTED * 3 / 4) {
            job.name.clear();
        }
        has_room(&job, MOST_REPORTED).then(|| self.unreported.entry(job).or_default())
    }

    /// What a job has used before the mount heard of its limit is no debt: at full speed it would take minutes to pay.
    fn adopt(&mut self, now: Instant, shares: Vec<Limit>) {
        let mut old = std::mem::take(&mut self.brakes);
        for Limit { whom, per_second, lasts } in shares {
            let per_second = per_second.map(|it| it.map(|thousandths| thousandths as f64 / 1e3));
            let until = lasts.and_then(|it| now.checked_add(it));
            let mut brake = Brake { whom, until, per_second, debt: [0.0; 2], settled: now };
            if let Some(old) = old.iter_mut().find(|it| it.whom == brake.whom) {
                old.settle(now);
                brake.debt = old.debt;
            }
            self.brakes.push(brake);
        }
    }
}

impl Meter {
    pub fn count(&self, job: Job, counts: Counts) {
        if !self.is_on.load(Relaxed) {
            return;
        }
        let (mut tally, now, mut is_limited) = (self.tally.lock(), Instant::now(), false);
        for brake in tally.brakes_on(now, &job) {
            brake.charge(now, counts);
            is_limited = true;
        }
        tally.row(job).into_iter().for_each(|row| row.counts += counts);
        tally.sum += counts;
        let is_heavy = tally.sum.by_measure().into_iter().zip(HEAVY).any(|(it, most)| it >= most);
        self.note_news(&mut tally, now, is_limited || is_heavy);
    }

    /// A request that the client makes for itself names no job.
    pub(crate) fn count_request(&self, caller: &Caller) {
        if self.is_on.load(Relaxed) && !caller.job.is_empty() {
            self.count(caller.into(), Counts { requests: 1, ..Counts::default() });
        }
    }

    pub fn has_limits(&self) -> bool {
        self.has_limits.load(Relaxed)
    }

    pub fn is_limited(&self, job: &Job, measure: Measure) -> bool {
        let mut tally = self.tally.lock();
        tally.brakes_on(Instant::now(), job).any(|it| it.per_second[measure as usize].is_some())
    }

    /// How long `job` must wait before it asks again. The share may change meanwhile, or the limit end.
    pub fn delay(&self, job: &Job, measure: Measure) -> Option<Duration> {
        let (mut tally, now, at) = (self.tally.lock(), Instant::now(), measure as usize);
        let waits = tally.brakes_on(now, job).filter_map(|brake| {
            brake.settle(now);
            Some(brake.debt[at] / brake.per_second[at]?).filter(|seconds| *seconds > 0.0)
        });
        let seconds = waits.reduce(f64::max)?;
        tally.row(job.clone()).into_iter().for_each(|row| row.wants_more[at] = true);
        self.note_news(&mut tally, now, true);
        Some(Duration::from_secs_f64(seconds.min(SHORTEST_PERIOD.as_secs_f64() / 2.0)))
    }

    fn note_news(&self, tally: &mut Tally, now: Instant, is_urgent: bool) {
        if tally.since.is_none() || is_urgent && !tally.is_urgent {
            self.news.notify_one();
        }
        tally.since.get_or_insert(now);
        tally.is_urgent |= is_urgent;
    }

    async fn until(&self, is_so: impl Fn(&Tally) -> bool) {
        while !is_so(&self.tally.lock()) {
            self.news.notified().await;
        }
    }

    /// The one that has had no answer, or else a new one.
    fn next_report(&self, session: shoal_proto::SessionId) -> Report {
        let tally = &mut *self.tally.lock();
        let new = || {
            (tally.last_number, tally.sum, tally.is_urgent) =
                (tally.last_number + 1, Counts::default(), false);
            let span = tally.since.take().map_or(Duration::ZERO, |it| it.elapsed());
            Report {
                session,
                number: tally.last_number,
                span,
                jobs: tally.unreported.drain().collect(),
            }
        };
        let report = tally.sent.take().unwrap_or_else(new);
        tally.sent.insert(report).clone()
    }
}

impl Client {
    /// It counts nothing but while [`Self::report_jobs`] runs.
    pub fn meter(&self) -> &Meter {
        &self.0.meter
    }

    /// Never ends. A mount that nobody uses sends only its first report.
    pub async fn report_jobs(&self) {
        while !self.map().has_level(Level::SIX) {
            sleep(HEARTBEAT_PERIOD).await;
        }
        let meter = self.meter();
        meter.is_on.store(true, Relaxed);
        loop {
            let Some(sessions) = self.send_report().await else {
                sleep(self.session().env().jitter(HEARTBEAT_PERIOD)).await;
                continue;
            };
            sleep(Shares::period(sessions)).await;
            meter.until(|it| it.since.is_some()).await;
            // The mounts of a checkpoint must not all report in its midst.
            let turn = self.session().env().jitter(Shares::spread(sessions));
            let _is_due = timeout(turn, meter.until(|it| it.is_urgent)).await;
        }
    }

    /// For a mount that stops.
    pub async fn report_jobs_at_last(&self) {
        let has_news = |it: &Tally| it.sent.is_some() || it.since.is_some();
        let report = async {
            while has_news(&self.meter().tally.lock()) && self.send_report().await.is_some() {}
        };
        let _or_it_is_lost = timeout(LAST_WORD, report).await;
    }

    /// Returns how many sessions the cluster has.
    async fn send_report(&self) -> Option<u32> {
        let (session, meter) = (self.session(), self.meter());
        let request = manager::Request::Jobs(Request::Report(meter.next_report(session.id())));
        let answer = session.ask_proxy(INSPECTION_TIMEOUT, &request).await.ok()?;
        let manager::Answer::Jobs(Answer::Shares(Shares { sessions, limits })) = answer else {
            return None;
        };
        let mut tally = meter.tally.lock();
        meter.has_limits.store(!limits.is_empty(), Relaxed);
        tally.sent = None;
        tally.adopt(Instant::now(), limits);
        Some(sessions)
    }

    /// Gives `ENOSPC` if there are too many limits.
    pub async fn ask_about_jobs(&self, request: Request) -> Result<Answer, Errno> {
        let session = self.session_state().await?.session.clone();
        session.map().require_level(Level::SIX)?;
        session.managers().ask_about_jobs(request).await.map_err(|error| match error {
            ManagerError::Refused(manager::Refusal::NoRoomForLimit) => Errno::NoSpace,
            _ => Errno::TimedOut,
        })
    }
}

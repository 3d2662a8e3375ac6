use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::io::{IsTerminal, stdout};
use std::time::{Duration, Instant, SystemTime};

use bytesize::ByteSize;
use serde::Serialize;
use shoal_proto::jobs::{Answer, Counts, Job, Limit, Request, Total};
use shoal_proto::level::Level;
use shoal_proto::load::{CreditLevel, Delay, WaitKind};
use shoal_proto::manager::Status;
use shoal_proto::map::Role;
use shoal_proto::meta::Report;
use shoal_proto::{ShardId, Timestamp};
use shoal_session::Session;

use crate::jobs;
use crate::output::{Output, table};
use crate::reach::{self, Reach};

/// Show, live, the load on each server and of each job, and where requests wait.
///
/// A job is one of Slurm, PBS, LSF or Flux, or else a user's program.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal top\n  shoal top --delay 10 --json")]
pub struct Args {
    /// The time between two samples. With --json there is one such interval.
    #[arg(short, long, value_name = "SECONDS", default_value_t = 2)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=u32::MAX.into()))]
    delay: u64,
    /// How many of the busiest to show in each table.
    #[arg(short = 'n', long, default_value_t = 12)]
    rows: usize,
    /// What makes a job the busiest. Unless it is given, a request weighs as much as 64 KiB.
    #[arg(long)]
    sort: Option<Sort>,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Sort {
    Bytes,
    Requests,
}

const REQUEST_WEIGHT: u64 = 64 << 10;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// The servers' counters at one moment.
struct Sample {
    at: Instant,
    wall: Timestamp,
    status: Status,
    reports: BTreeMap<ShardId, Report>,
    /// As the mounts have counted, with how many they are. Empty below level 6, as is the next.
    totals: BTreeMap<Job, (Total, u32)>,
    limits: Vec<Limit>,
}

/// The busiest first. Rates are for each second.
#[derive(Serialize)]
struct Load {
    meta: Vec<MetaLoad>,
    object: Vec<ObjectLoad>,
    jobs: Vec<JobLoad>,
    /// In the order of [`WaitKind::ALL`].
    waits: Vec<WaitLoad>,
}

#[derive(Default, Serialize)]
struct MetaLoad {
    server: String,
    requests: u64,
    creates: u64,
    recalls: u64,
    /// Not a rate: the requests that now await their answers.
    pending: u64,
    /// Nor are these.
    credit: CreditLevel,
}

/// The waits of one kind that ended in the interval, on all metadata servers.
#[derive(Serialize)]
struct WaitLoad {
    stage: &'static str,
    waits: u64,
    mean_ms: f64,
    /// The server with the longest mean, and that mean.
    slowest: String,
    slowest_mean_ms: f64,
}

impl WaitLoad {
    fn of(stage: WaitKind, servers: Vec<(&String, Delay)>, seconds: f64) -> Self {
        let mut all = Delay::default();
        servers.iter().for_each(|(_, delay)| all += *delay);
        let servers = servers.into_iter().filter(|(_, delay)| delay.count > 0);
        let slowest = servers.max_by_key(|(_, delay)| delay.mean());
        let mean_ms = |delay: Delay| delay.mean().as_micros() as f64 / 1e3;
        Self {
            stage: stage.name(),
            waits: (all.count as f64 / seconds).ceil() as u64,
            mean_ms: mean_ms(all),
            slowest: slowest.map_or_else(String::new, |(server, _)| server.clone()),
            slowest_mean_ms: slowest.map_or(0.0, |(_, delay)| mean_ms(delay)),
        }
    }
}

#[derive(Serialize)]
struct ObjectLoad {
    server: String,
    bytes: u64,
}

#[derive(Serialize)]
struct JobLoad {
    user: String,
    job: String,
    #[serde(flatten)]
    rates: Counts,
    /// The mounts that it has lately used.
    nodes: u32,
    is_limited: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    reach::block_on(async {
        let (session, _recalls) = Session::connect(&args.reach.load()?).await?;
        let result = tokio::select! {
            result = watch(&session, &args) => result,
            interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
        };
        session.close().await;
        result
    })
}

async fn watch(session: &Session, args: &Args) -> anyhow::Result<()> {
    let mut before = Sample::take(session).await?;
    loop {
        tokio::time::sleep_until((before.at + Duration::from_secs(args.delay)).into()).await;
        let now = Sample::take(session).await?;
        let load = now.load_since(&before, args);
        if args.output.json {
            return args.output.print(&load);
        }
        let start = if stdout().is_terminal() { CLEAR_SCREEN } else { "\n" };
        args.output.print(&format!("{start}{load}"))?;
        before = now;
    }
}

impl Sample {
    async fn take(session: &Session) -> anyhow::Result<Self> {
        let (at, wall) = (Instant::now(), SystemTime::now().into());
        let ask = async |request| match session.map().has_level(Level::SIX) {
            true => session.managers().ask_about_jobs(request).await.map(Some),
            false => Ok(None),
        };
        let (status, reports, totals, limits) = tokio::join!(
            session.managers().status(),
            session.reports(reach::SHARD_TIMEOUT),
            ask(Request::Totals { name: None, viewer: None }),
            ask(Request::Limits { viewer: None }),
        );
        let totals = if let Some(Answer::Totals(all)) = totals? { all } else { Vec::new() };
        let totals = totals.into_iter().map(|(job, it, nodes)| (job, (it, nodes))).collect();
        let limits = if let Some(Answer::Limits(all)) = limits? { all } else { Vec::new() };
        Ok(Self { at, wall, status: status?, reports, totals, limits })
    }

    /// A counter starts again with a new leader or a restart, and then shows no load for once.
    fn load_since(&self, before: &Self, &Args { rows, sort, .. }: &Args) -> Load {
        let seconds = (self.at - before.at).as_secs_f64();
        let rate = |now: u64, then: u64| (now.saturating_sub(then) as f64 / seconds).ceil() as u64;

        let (mut meta, mut jobs) = (BTreeMap::<_, MetaLoad>::new(), BTreeMap::<_, Counts>::new());
        let mut delays = BTreeMap::new();
        for (shard, server) in self.status.leaders() {
            let Some((now, then)) = self.reports.get(&shard).zip(before.reports.get(&shard)) else {
                continue;
            };
            delays.insert(server.clone(), (&now.server.delays, &then.server.delays));
            let load =
                meta.entry(server.clone()).or_insert(MetaLoad { server, ..Default::default() });
            load.requests += rate(now.requests.values().sum(), then.requests.values().sum());
            load.creates += rate(now.creates, then.creates);
            load.recalls += rate(now.recalls, then.recalls);
            load.pending += now.pending;
            load.credit = now.server.credit;
            let then: BTreeMap<_, _> =
                then.jobs.iter().map(|(uid, job, n)| ((uid, job), *n)).collect();
            for (uid, job, count) in &now.jobs {
                let earlier = then.get(&(uid, job)).copied().unwrap_or(0);
                jobs.entry(Job { uid: *uid, name: job.clone() }).or_default().requests +=
                    rate(*count, earlier);
            }
        }

        let object = self.status.servers.iter().filter(|server| server.node.role == Role::Object);
        let object = object.filter_map(|now| {
            let then =
                before.status.servers.iter().find(|it| it.id == now.id && it.has_answered)?;
            let bytes = rate(now.served_bytes, then.served_bytes);
            Some(ObjectLoad { server: now.node.name.clone(), bytes })
        });
        for (job, (Total { counts: now, first, .. }, _)) in &self.totals {
            // One that has woken in the interval has totals from before it, and shows its bytes from the next on.
            let unseen = if *first >= before.wall { Counts::default() } else { *now };
            let then = before.totals.get(job).map_or(unseen, |it| it.0.counts);
            let rates = jobs.entry(job.clone()).or_default();
            rates.read_bytes = rate(now.read_bytes, then.read_bytes);
            rates.written_bytes = rate(now.written_bytes, then.written_bytes);
        }
        let weight = |(_, rates): &(Job, Counts)| match (sort, rates.by_measure()) {
            (Some(Sort::Bytes), [bytes, _]) => bytes,
            (Some(Sort::Requests), [_, requests]) => requests,
            (None, [bytes, requests]) => bytes.saturating_add(requests * REQUEST_WEIGHT),
        };
        let jobs = busiest(jobs.into_iter().filter(|it| it.1 != Counts::default()), rows, weight);
        let jobs = jobs.into_iter().map(|(job, rates)| JobLoad {
            user: jobs::user(job.uid),
            job: jobs::shown(&job.name),
            rates,
            nodes: self.totals.get(&job).map_or(0, |it| it.1),
            is_limited: self.limits.iter().any(|it| it.whom.covers(&job)),
        });
        let waits = WaitKind::ALL.map(|stage| {
            let servers =
                delays.iter().map(|(server, (now, then))| (server, now[stage].since(then[stage])));
            WaitLoad::of(stage, servers.collect(), seconds)
        });
        Load {
            meta: busiest(meta.into_values(), rows, |load| load.requests),
            object: busiest(object, rows, |load| load.bytes),
            jobs: jobs.collect(),
            waits: waits.into(),
        }
    }
}

fn busiest<T>(all: impl Iterator<Item = T>, count: usize, load: impl Fn(&T) -> u64) -> Vec<T> {
    let mut all: Vec<_> = all.collect();
    all.sort_by_key(|item| Reverse(load(item)));
    all.truncate(count);
    all
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let meta = self.meta.iter().map(
            |MetaLoad { server, requests, creates, recalls, pending, credit }| {
                let [window, granted, wanted] =
                    [credit.window, credit.granted, credit.wanted].map(ByteSize);
                [
                    server as &dyn fmt::Display,
                    requests,
                    creates,
                    recalls,
                    pending,
                    &window,
                    &granted,
                    &wanted,
                ]
                .map(ToString::to_string)
            },
        );
        let waits = self.waits.iter().map(|it| {
            let [mean, longest] = [it.mean_ms, it.slowest_mean_ms].map(|ms| format!("{ms:.1}"));
            [it.stage.to_owned(), it.waits.to_string(), mean, it.slowest.clone(), longest]
        });
        let object =
            self.object.iter().map(|it| [it.server.clone(), ByteSize(it.bytes).to_string()]);
        let jobs = self.jobs.iter().map(|JobLoad { user, job, rates, nodes, is_limited }| {
            let (read, written) = (&ByteSize(rates.read_bytes), &ByteSize(rates.written_bytes));
            let limited = &if *is_limited { "yes" } else { "no" };
            [user as &dyn fmt::Display, job, nodes, read, written, &rates.requests, limited]
                .map(ToString::to_string)
        });
        let heading = [
            "METADATA SERVER",
            "REQUESTS/S",
            "CREATES/S",
            "RECALLS/S",
            "PENDING",
            "CREDIT",
            "GRANTED",
            "WANTED",
        ];
        writeln!(f, "{}\n", table(heading, meta))?;
        writeln!(
            f,
            "{}\n",
            table(["WAIT", "WAITS/S", "MEAN MS", "SLOWEST", "ITS MEAN MS"], waits)
        )?;
        writeln!(f, "{}\n", table(["OBJECT SERVER", "BYTES/S"], object))?;
        writeln!(
            f,
            "{}",
            table(["USER", "JOB", "NODES", "READ/S", "WRITTEN/S", "REQUESTS/S", "LIMITED"], jobs)
        )
    }
}

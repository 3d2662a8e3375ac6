use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fmt;
use std::io::{IsTerminal, stdout};
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use nix::unistd::User;
use serde::Serialize;
use shoal_proto::ShardId;
use shoal_proto::load::{CreditLevel, Delay, WaitKind};
use shoal_proto::manager::Status;
use shoal_proto::map::Role;
use shoal_proto::meta::Report;
use shoal_session::Session;

use crate::output::{Output, table};
use crate::reach::{self, Reach};

/// Show, live, the load on each server and of each job, and where requests wait.
///
/// A job is a SLURM_JOB_ID or, for a process without one, a user's program.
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
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// The servers' counters at one moment.
struct Sample {
    at: Instant,
    status: Status,
    reports: BTreeMap<ShardId, Report>,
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
    requests: u64,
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
        let load = now.load_since(&before, args.rows);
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
        let at = Instant::now();
        let (status, reports) =
            tokio::join!(session.managers().status(), session.reports(reach::SHARD_TIMEOUT));
        Ok(Self { at, status: status?, reports })
    }

    /// A counter starts again with a new leader or a restart, and then shows no load for once.
    fn load_since(&self, before: &Self, rows: usize) -> Load {
        let seconds = (self.at - before.at).as_secs_f64();
        let rate = |now: u64, then: u64| (now.saturating_sub(then) as f64 / seconds).ceil() as u64;

        let (mut meta, mut jobs) = (BTreeMap::<_, MetaLoad>::new(), BTreeMap::<_, u64>::new());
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
                *jobs.entry((*uid, job)).or_default() += rate(*count, earlier);
            }
        }

        let object = self.status.servers.iter().filter(|server| server.node.role == Role::Object);
        let object = object.filter_map(|now| {
            let then =
                before.status.servers.iter().find(|it| it.id == now.id && it.has_answered)?;
            let bytes = rate(now.served_bytes, then.served_bytes);
            Some(ObjectLoad { server: now.node.name.clone(), bytes })
        });
        let jobs = busiest(jobs.into_iter().filter(|(_, rate)| *rate > 0), rows, |(_, rate)| *rate);
        let jobs = jobs.into_iter().map(|((uid, job), requests)| JobLoad {
            user: User::from_uid(uid.into()).ok().flatten().map_or(uid.to_string(), |it| it.name),
            job: crate::output::escaped(OsStr::from_bytes(job).as_ref()),
            requests,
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
        let jobs =
            self.jobs.iter().map(|it| [it.user.clone(), it.job.clone(), it.requests.to_string()]);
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
        writeln!(f, "{}", table(["USER", "JOB", "REQUESTS/S"], jobs))
    }
}

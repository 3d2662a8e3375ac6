use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use shoal_proto::jobs::{Answer, Limit, Request, Whom};
use shoal_proto::quota::Account;

use super::quota::{Kind, account};
use crate::jobs;
use crate::output::{Output, table};

/// Slow a job or a user down, on all nodes together. Only root may.
///
/// A limit delays calls, and never fails one. It replaces any earlier limit of the same job or user. A program can
/// leave its job by clearing a variable, but not its user.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("whom"))]
#[command(group = clap::ArgGroup::new("rates").multiple(true).requires("whom"))]
#[command(group = clap::ArgGroup::new("verb").required(true).multiple(true))]
pub struct Args {
    /// A batch job's id or, for processes outside any job, a program's name.
    #[arg(long, group = "whom")]
    job: Option<OsString>,
    /// A name or a number.
    #[arg(short, long, group = "whom")]
    user: Option<String>,
    /// The bytes that it may read and write in a second, with k, M, G or T.
    #[arg(long, groups = ["rates", "verb"], value_name = "RATE", value_parser = rate)]
    bytes: Option<u64>,
    /// The requests that it may send the metadata servers in a second, as `shoal top` counts them.
    #[arg(long, groups = ["rates", "verb"], value_name = "RATE", value_parser = rate)]
    requests: Option<u64>,
    /// End the limit after this long, such as 2h. Without this it lasts until it is cleared.
    #[arg(long = "for", requires = "rates", value_name = "AGE", value_parser = humantime::parse_duration)]
    lasts: Option<Duration>,
    /// Show the limits. Users see those on themselves and their jobs.
    #[arg(long, group = "verb", conflicts_with_all = ["rates", "clear"])]
    list: bool,
    /// End the limit of this job or user or, if none is named, all limits.
    #[arg(long, group = "verb", conflicts_with = "rates")]
    clear: bool,
    /// Any path on a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal limit --job 4711 --bytes 1G --requests 500 --for 2h /scratch
  shoal limit -u alice --requests 2000 /scratch
  shoal limit --list /scratch
  shoal limit --clear --job 4711 /scratch";

#[derive(Serialize)]
struct Limits {
    limits: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    job: Option<String>,
    user: Option<String>,
    bytes: Option<u64>,
    requests: Option<u64>,
    seconds_left: Option<u64>,
}

fn rate(text: &str) -> anyhow::Result<u64> {
    let rate = crate::size::parse(text.strip_suffix("/s").unwrap_or(text)).ok();
    let rate = rate.context("give a number for each second, such as 500 or 100M")?;
    ensure!(
        rate > 0,
        "a limit only slows a job down, so it must be at least 1; --clear ends a limit"
    );
    Ok(rate)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let whom = match (&args.job, args.user.as_ref().map(|it| account(Kind::User, it)).transpose()?)
    {
        (Some(job), _) => Some(Whom::Job(jobs::name(job)?)),
        (_, Some(Account::User(uid))) => Some(Whom::User(uid)),
        _ => None,
    };
    let request = match whom.clone() {
        _ if args.list => Request::Limits { viewer: None },
        Some(whom) if !args.clear => Request::SetLimit(Limit {
            whom,
            per_second: [args.bytes, args.requests],
            lasts: args.lasts,
        }),
        whom => Request::ClearLimit(whom),
    };
    let Answer::Limits(mut limits) = jobs::ask_mount(&args.path, &request)? else {
        bail!(jobs::UNEXPECTED)
    };
    if !args.list {
        jobs::await_reports();
    }
    // What a `--clear` leaves shows a name that was mistyped.
    limits.retain(|it| args.clear || whom.as_ref().is_none_or(|whom| it.whom == *whom));
    args.output.print(&Limits { limits: limits.into_iter().map(Row::from).collect() })
}

impl From<Limit> for Row {
    fn from(Limit { whom, per_second: [bytes, requests], lasts }: Limit) -> Self {
        let (job, user) = match whom {
            Whom::Job(name) => (Some(jobs::shown(&name)), None),
            Whom::User(uid) => (None, Some(jobs::user(uid))),
        };
        Self { job, user, bytes, requests, seconds_left: lasts.map(|it| it.as_secs()) }
    }
}

impl fmt::Display for Limits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.limits.is_empty() {
            return f.write_str("No limit is set.");
        }
        let rows = self.limits.iter().map(|row| {
            let left = row.seconds_left.map(Duration::from_secs).map(humantime::format_duration);
            let (bytes, requests) = (
                row.bytes.map(|it| ByteSize(it).to_string()),
                row.requests.map(|it| it.to_string()),
            );
            [row.user.clone(), row.job.clone(), bytes, requests, left.map(|it| it.to_string())]
                .map(|cell| cell.unwrap_or("-".into()))
        });
        f.write_str(&table(["USER", "JOB", "BYTES/S", "REQUESTS/S", "ENDS IN"], rows))
    }
}

use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;

use anyhow::bail;
use bytesize::ByteSize;
use serde::Serialize;
use shoal_proto::jobs::{Answer, Counts, Request};

use crate::jobs;
use crate::output::{Output, table, utc};

/// Show all that a job has read, written and asked for, on all nodes. The totals are kept for a day after its last use.
///
/// Users see only their own jobs. A job that has not used the file system has totals of zero.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  shoal jobstats 4711 /scratch\n  shoal jobstats rsync /scratch --json"
)]
pub struct Args {
    /// A batch job's id or, for processes outside any job, a program's name.
    job: OsString,
    /// Any path on a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Totals {
    job: String,
    #[serde(flatten)]
    sum: Counts,
    /// A job's prolog runs as root, and a program's name may be many users'.
    users: Vec<UserTotal>,
}

#[derive(Serialize)]
struct UserTotal {
    user: String,
    #[serde(flatten)]
    counts: Counts,
    first: String,
    last: String,
}

pub fn run(Args { job, path, output }: Args) -> anyhow::Result<()> {
    let name = jobs::name(&job)?;
    jobs::await_reports();
    let request = Request::Totals { name: Some(name.clone()), viewer: None };
    let Answer::Totals(found) = jobs::ask_mount(&path, &request)? else { bail!(jobs::UNEXPECTED) };
    let mut totals = Totals { job: jobs::shown(&name), sum: Counts::default(), users: Vec::new() };
    for (job, total, _) in found {
        let (user, counts) = (jobs::user(job.uid), total.counts);
        totals.sum += counts;
        totals.users.push(UserTotal {
            user,
            counts,
            first: utc(total.first),
            last: utc(total.last),
        });
    }
    output.print(&totals)
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.users.is_empty() {
            return write!(f, "No use by job {} is known.", self.job);
        }
        let rows = self.users.iter().map(|UserTotal { user, counts, first, last }| {
            let (read, written) = (&ByteSize(counts.read_bytes), &ByteSize(counts.written_bytes));
            [user as &dyn fmt::Display, &self.job, read, written, &counts.requests, first, last]
                .map(ToString::to_string)
        });
        f.write_str(&table(["USER", "JOB", "READ", "WRITTEN", "REQUESTS", "FIRST", "LAST"], rows))
    }
}

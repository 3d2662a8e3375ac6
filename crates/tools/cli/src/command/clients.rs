use std::ffi::OsString;
use std::fmt;

use serde::Serialize;

use crate::jobs;
use crate::output::{Output, escaped, table};
use crate::reach::Reach;

/// List the clients that have a session: mounts, and commands or benchmarks that are running.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal clients\n  shoal clients --job 4711 --json")]
pub struct Args {
    /// Only the mounts that this job has used in the last ten minutes.
    #[arg(long)]
    job: Option<OsString>,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Clients {
    clients: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    session: u64,
    host: String,
    version: String,
}

pub fn run(Args { job, reach, output }: Args) -> anyhow::Result<()> {
    let job = job.as_deref().map(jobs::name).transpose()?.inspect(|_| jobs::await_reports());
    let rows = jobs::clients(&reach, job)?.into_iter().map(|it| Row {
        session: it.session.0,
        host: escaped(it.host.as_ref()),
        // Release 0.N has brought level N.
        version: format!("0.{}", it.level),
    });
    output.print(&Clients { clients: rows.collect() })
}

impl fmt::Display for Clients {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |it: &Row| [it.session.to_string(), it.host.clone(), it.version.clone()];
        f.write_str(&table(["SESSION", "HOST", "VERSION"], self.clients.iter().map(row)))
    }
}

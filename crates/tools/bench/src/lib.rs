//! The load generator behind `shoal bench`.
//!
//! Every simulated client is a real one, with its own session, cache, locks and sockets. A
//! [`Crew`] of worker processes, on any number of machines, hosts them; the benchmarks tell the
//! crew what to do between which barriers, and check every answer.

pub mod analysis;
pub mod bandwidth;
mod batch;
pub mod checkpoint;
mod cores;
pub mod crew;
pub mod door;
pub mod echo;
mod generator;
pub mod job;
pub mod op;
pub mod ops;
pub mod pattern;
pub mod program;
pub mod reads;
pub mod replay;
pub mod servers;
mod tally;

use std::path::PathBuf;

use shoal_proto::flow::JOB_VARIABLES;

pub use crate::crew::{Crew, MOST_THREADS};
pub use crate::generator::{GeneratorLoad, Side};
pub use crate::tally::Percentiles;

/// Names the job that a process's load is accounted to, whatever the other variables say.
const JOB_VARIABLE: &str = JOB_VARIABLES[0];

/// The batch job that this process is in.
fn own_job() -> Option<String> {
    JOB_VARIABLES.into_iter().find_map(|name| std::env::var(name).ok())
}

/// Why a benchmark could not be run. A wrong answer is a result, not one of these.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] shoal_config::Error),
    #[error("could not connect a client")]
    Connect(#[from] shoal_client::OpenError),
    #[error("could not make {path}: {errno}")]
    Directory { path: String, errno: nix::errno::Errno },
    #[error("{}", path.display())]
    File { path: PathBuf, source: std::io::Error },
    #[error("line {line} of the workload: {why}")]
    Workload { line: usize, why: String },
    #[error("could not meet the other parts at {address}")]
    Barrier { address: String, source: std::io::Error },
    #[error("could not reach the echo server at {address}")]
    Echo { address: String, source: std::io::Error },
    #[error(
        "part {0} joined twice, or with another number of parts, clients, ranks or analysis clients"
    )]
    Mismatch(u32),
    #[error("could not start a worker process")]
    Spawn(#[source] std::io::Error),
    #[error("lost another process of this run; its own output says why")]
    Lost(#[from] std::io::Error),
}

/// Differs from run to run, so that names and data do.
fn fresh_seed() -> u64 {
    rand::random::<u64>() >> 16
}

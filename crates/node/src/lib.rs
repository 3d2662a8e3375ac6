//! What managers and metadata servers both need to host replicas.

mod peers;
mod standing;

use std::io;
use std::path::Path;

pub use peers::Peers;
use shoal_config::NodeConfig;
use shoal_proto::manager::Space;
use shoal_replica::Native;
pub use standing::standing;
use tokio::runtime::{Handle, Runtime};

/// Why a server that hosts replicas could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] shoal_config::Error),
    #[error(transparent)]
    Listen(#[from] shoal_rpc::ListenError),
    #[error(transparent)]
    Disk(#[from] shoal_replica::OpenError),
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
}

/// Runs a server with threads for the network: one for each core, up to `most`. `serve` is given one
/// more, for its [`Peers`].
pub fn run(most: usize, serve: impl AsyncFnOnce(Handle) -> Result<(), Error>) -> Result<(), Error> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let (network, pulse) = (runtime("network", cores.min(most))?, runtime("pulse", 1)?);
    pulse.spawn(async { claim_precedence() });
    network.block_on(serve(pulse.handle().clone()))
}

/// Has the scheduler prefer this thread, but none that it starts. Without leave to, it goes on as it is.
fn claim_precedence() {
    let (policy, plain) =
        (libc::SCHED_OTHER | libc::SCHED_RESET_ON_FORK, libc::sched_param { sched_priority: 0 });
    // SAFETY: the only pointer is to a local. On Linux both calls concern just the calling thread.
    unsafe {
        if libc::sched_setscheduler(0, policy, &plain) == 0 {
            libc::setpriority(libc::PRIO_PROCESS, 0, -20);
        }
    }
}

fn runtime(name: &str, threads: usize) -> Result<Runtime, Error> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name(name).enable_all().build().map_err(Error::Threads)
}

/// Claims the server's data directory, and opens its log and its table.
pub fn open_disk(config: &NodeConfig) -> Result<Native, Error> {
    Ok(Native::open(&config.data_dir, &config.cluster.to_string(), config.id)?)
}

/// The size of the file system that `dir` is on, or zeros if it will not tell.
pub fn space(dir: &Path) -> Space {
    shoal_datadir::space(dir).unwrap_or_default()
}

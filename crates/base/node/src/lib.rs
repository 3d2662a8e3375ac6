//! What managers and metadata servers both need to host replicas.

mod peers;
mod standing;

use std::io;
use std::path::Path;

pub use peers::Peers;
use shoal_config::NodeConfig;
pub use shoal_datadir::Anchor;
use shoal_proto::manager::Space;
use shoal_raft::Native;
pub use standing::standing;

/// Why a server that hosts replicas could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Config(#[from] shoal_config::Error),
    #[error(transparent)]
    Listen(#[from] shoal_rpc::ListenError),
    #[error(transparent)]
    Disk(#[from] shoal_raft::OpenError),
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
}

/// Runs a server with threads for the network: one for each core, up to `most`.
pub fn run(most: usize, serve: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(most);
    let mut network = tokio::runtime::Builder::new_multi_thread();
    network.worker_threads(threads).thread_name("network").enable_all();
    network.build().map_err(Error::Threads)?.block_on(serve)
}

/// Claims the server's data directory, and opens its log and its table.
pub fn open_disk(config: &NodeConfig) -> Result<Native, Error> {
    let NodeConfig { data_dir, cluster, id, role, .. } = config;
    Ok(Native::open(data_dir, &config.marks_dir(), &cluster.to_string(), *id, *role)?)
}

/// The size of the file system that `dir` is on, or zeros if it will not tell.
pub fn space(dir: &Path) -> Space {
    shoal_datadir::space(dir).unwrap_or_default()
}

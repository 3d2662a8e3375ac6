//! What can go wrong, and what to do about it.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use shoal_proto::pool::PoolName;

/// Why a cluster could not be made, started or stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no cluster in {0}; make one with `shoal local up --dir {0}`")]
    NoCluster(PathBuf),
    #[error(
        "{0} is another user's, or others share it; use a new --dir, or `chmod go-w` it if you trust it"
    )]
    Foreign(PathBuf),
    #[error(
        "others may write to {0}, and so exchange the cluster's folder; `chmod go-w` it, or use another --dir"
    )]
    OpenParent(PathBuf),
    #[error("there is no node {0}; `shoal local status` lists them")]
    NoNode(String),
    #[error("{0} is already running")]
    Running(String),
    #[error("a cluster needs {0}; with three it can lose one")]
    TooFew(&'static str),
    #[error("a cluster on one machine can have at most {0} nodes of each role")]
    TooMany(usize),
    #[error("this cluster has {0} {1}, which hold its data; ask for no fewer, or use a new --dir")]
    Shrinks(usize, &'static str),
    #[error("pool {0} has {1} object servers, which hold its data; ask for no fewer")]
    PoolShrinks(PoolName, usize),
    #[error(
        "--pools takes more than {0} object servers, and none changes its pool; raise --object"
    )]
    PoolsTooLarge(usize),
    #[error(
        "pool {0} would have one object server, and needs two or more; change --pools or --object"
    )]
    AloneInPool(PoolName),
    #[error("{node} cannot listen on {address}: {cause}; `ss -ltnp` shows who has the port")]
    Listen { node: String, address: SocketAddr, cause: io::Error },
    #[error("{node} stopped by itself. The end of {log}:\n{tail}")]
    Exited { node: String, log: PathBuf, tail: String },
    #[error("{node} could not save some writes before it stopped; {log} names the files")]
    Unsaved { node: String, log: PathBuf },
    #[error("{node} could not be restored: {complaint}")]
    Unrestored { node: String, complaint: String },
    #[error("gave up after {after:?}: {obstacle}")]
    TimedOut { after: Duration, obstacle: String },
    #[error("{path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Config(#[from] shoal_config::Error),
}

/// Names the path that an I/O error is about.
pub(crate) trait At<T> {
    fn at(self, path: impl Into<PathBuf>) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: impl Into<PathBuf>) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { path: path.into(), cause: cause.into() })
    }
}

//! Checks the promises from outside, on real processes and real mounts.
//!
//! Recorded clients, the *actors*, work while a [`scenario`] hurts the cluster. Afterwards their
//! merged [`History`] is judged against each [`Promise`]. The checks know the promises and POSIX,
//! and nothing of how Shoal keeps them. `testing/README.md` tells how to run them.

mod action;
mod actor;
mod audit;
mod blocks;
mod cells;
mod clock;
mod history;
mod rig;
pub mod scenario;
mod signals;
mod syscall;
mod topic;
mod verdict;

pub use crate::actor::{Role, Way};
pub use crate::audit::{audit, set_up};
pub use crate::clock::Clock;
pub use crate::history::History;
pub use crate::rig::sandbox;
pub use crate::topic::Repertoire;
pub use crate::verdict::{Promise, Verdict};

/// Why a check could not be carried out. A broken promise is a [`Verdict`], not one of these.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Cluster(#[from] shoal_local::Error),
    #[error(transparent)]
    Config(#[from] shoal_config::Error),
    #[error(transparent)]
    Client(#[from] shoal_bench::Error),
    #[error("a call that sets the scene failed: {0}")]
    Call(#[from] nix::errno::Errno),
    #[error("`{command}` failed: {why}")]
    Tool { command: String, why: String },
    #[error("there is no program at {0}; build `shoal`, or name one in $SHOAL")]
    NoProgram(std::path::PathBuf),
    #[error("{0} is not empty; a check needs a directory of its own")]
    Occupied(std::path::PathBuf),
    #[error("could not make {0}; a file system can host one check")]
    SetUp(&'static str),
}

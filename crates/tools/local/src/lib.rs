//! A whole cluster on one machine, each node its own process with its own loopback address.
//!
//! All that is known of a cluster is in its directory, so any process may take up the controls:
//!
//! ```text
//! plan.toml      the nodes and their addresses      data/NAME   a server's disk, and nothing else
//! client.toml    for commands and programs          log/NAME.log
//! config/        keys, and a file for each node     run/NAME    which process is the node
//! mnt/N          the mounts
//! ```

mod cluster;
mod error;
mod folder;
mod loop_device;
mod plan;
mod process;

pub use cluster::Cluster;
pub use error::Error;
pub use loop_device::remove_loop_device;
pub use plan::{Node, Place, Role, Shape};

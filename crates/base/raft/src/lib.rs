//! Runs a node's replicas of many Raft groups, each carrying a [`shoal_state_machine::Machine`].
//!
//! | layer | knows |
//! |---|---|
//! | [`Replicas`] | the queues in front of each group, and the process that owns them |
//! | [`Replica`] | what a machine is promised: when it leads, and when it may answer |
//! | `consensus` | raft-rs, and what we add: a leader lease, rejoining, streamed snapshots, consistency checks |
//! | [`disk`] | a log that syncs in the background, and a table that is flushed now and then |
//!
//! None of these reads a clock or opens a file or a socket. That is left to a [`Platform`]:
//! [`Native`] on a server, and a fake one in the simulator.

mod consensus;
mod digest;
pub mod disk;
mod gathering;
mod group;
mod heartbeat_repeater;
mod host;
mod inputs;
mod log_window;
#[cfg(feature = "fakes")]
pub mod memory;
mod message;
mod native;
mod replica;
mod shares;
mod status;

pub use consensus::{Limits, Wish, Witness};
pub use gathering::Crowd;
pub use group::{GroupId, Placement, Vouch};
pub use host::{Owner, Platform, Rejected, Replicas, Work};
pub use inputs::Queue;
pub use log_window::FloodLimits;
pub use message::{Class, Message, Parcel};
pub use native::{Native, OpenError};
pub use replica::{Replica, Setup};
pub use status::{Status, Wait};

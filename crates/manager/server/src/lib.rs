//! The managers: one Raft group that keeps the cluster map and the sessions.
//!
//! No file operation waits for them. While they are down, work goes on, servers may restart and
//! nobody is evicted; only new mounts and the mending of lost copies have to wait.

mod capacity;
mod cluster;
mod damage;
mod disks;
mod domains;
mod faults;
mod health;
mod hearing;
mod jobs;
mod lead;
mod machine;
mod past;
mod reasons;
mod restore;
mod review;
mod roll;
mod server;
mod shards;
mod state;
mod survey;
#[cfg(test)]
mod tests;
mod upgrade;
mod watch;

pub use jobs::active_jobs;
pub use machine::{Call, Config, Manager};
pub use server::{run, serve};

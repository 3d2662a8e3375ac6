//! What `shoal status --json` says.

use serde::Deserialize;
use shoal_proto::level::{Release, Switch};
use shoal_proto::manager::ClientsAt;

#[derive(Debug, Default, Deserialize)]
pub struct Status {
    pub healthy: bool,
    pub problems: Vec<String>,
    pub sessions: u64,
    pub servers: Vec<Server>,
    /// By their numbers.
    pub shards: Vec<Shard>,
    pub level: Option<Switch>,
    pub clients: Vec<ClientsAt>,
}

#[derive(Debug, Deserialize)]
pub struct Server {
    pub name: String,
    pub role: String,
    state: String,
    pub leads: u64,
    /// Replicas of shards, or positions in placement groups.
    pub holds: u64,
    pub release: Option<Release>,
    pub reason: Option<String>,
}

#[derive(Debug, Deserialize)]
pub struct Shard {
    pub leader: Option<String>,
    pub members: Vec<String>,
}

impl Server {
    pub fn is_up(&self) -> bool {
        self.state == "up"
    }
}

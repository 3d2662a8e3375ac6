//! From a list of servers to each one's configuration, and their clients'.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shoal_proto::map::Role;
use shoal_proto::{NodeId, ReplicaCount};

use crate::{ClientConfig, ClusterId, DataSettings, NodeConfig, RoutePolicy};

/// A server, as the rest of the cluster knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: NodeId,
    pub name: String,
    pub role: Role,
    /// `HOST:PORT`.
    pub address: String,
    /// Servers that may fail together have the same.
    pub domain: String,
}

/// What all the configurations of one cluster must agree on. Those that it makes have the default
/// for everything else.
#[derive(Clone, Debug)]
pub struct Roster {
    pub cluster: ClusterId,
    /// The servers with which the file system starts, the managers among them.
    pub founders: Vec<Member>,
    pub replicas: ReplicaCount,
}

impl Roster {
    /// `HOST:PORT` of each manager.
    pub fn managers(&self) -> Vec<String> {
        let managers = self.founders.iter().filter(|founder| founder.role == Role::Manager);
        managers.map(|manager| manager.address.clone()).collect()
    }

    /// For a founder, or for a server that joins later.
    pub fn node(
        &self,
        Member { id, name, role, address, domain }: Member,
        listen: SocketAddr,
        data_dir: PathBuf,
        key_file: PathBuf,
    ) -> NodeConfig {
        NodeConfig {
            cluster: self.cluster,
            id,
            name,
            role,
            listen,
            advertise: (address != listen.to_string()).then_some(address),
            source: None,
            networks: Vec::new(),
            fallback_networks: Vec::new(),
            data_dir,
            marks_dir: None,
            origin: PathBuf::new(),
            domain,
            key_file,
            managers: self.managers(),
            squash_root: false,
            job_metrics: false,
            tls: false,
            shards_per_server: NodeConfig::default_shards_per_server(),
            first_level: None,
            replicas: Some(self.replicas).filter(|count| *count != ReplicaCount::default()),
            pool: Default::default(),
            capacity_bytes: None,
            scrub_pause_s: None,
            metrics: None,
            founders: if role == Role::Manager { self.founders.clone() } else { Vec::new() },
        }
    }

    pub fn client(&self, key_file: PathBuf) -> ClientConfig {
        ClientConfig {
            cluster: self.cluster,
            managers: self.managers(),
            key_file,
            source: None,
            networks: Vec::new(),
            fallback_networks: Vec::new(),
            route: RoutePolicy::default(),
            metrics: None,
            data: DataSettings::default(),
        }
    }
}

//! What a node or a client is told before it starts: a TOML file, and the key file that it names.

pub mod file;
mod keys;
mod network;
mod roster;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

pub use file::Error;
pub use keys::{ClientKeys, Fingerprint, Key, ServerKeys, SessionSecret, random_bytes};
pub use network::Network;
pub use roster::{Member, Roster};
use serde::{Deserialize, Serialize};
use shoal_proto::map::Role;
use shoal_proto::pool::PoolName;
use shoal_proto::{NameKey, NodeId, ReplicaCount};

/// Tells one file system from all others, so that neither a node nor a disk can join the wrong one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

impl ClusterId {
    pub fn generate() -> Self {
        Self(random_bytes())
    }

    pub fn name_key(self) -> NameKey {
        let key = blake3::derive_key("shoal 1 name key", &self.0);
        NameKey(u64::from_le_bytes(*key.first_chunk().expect("a key has 32 bytes")))
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        hex::encode(self.0).fmt(f)
    }
}

/// One server's configuration. Relative paths in the file are from the file's own directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub cluster: ClusterId,
    pub id: NodeId,
    pub name: String,
    pub role: Role,
    pub listen: SocketAddr,
    /// The `HOST:PORT` by which others reach this node, if it is not `listen`.
    pub advertise: Option<String>,
    /// The local address to connect from, if the kernel is not to choose.
    pub source: Option<IpAddr>,
    /// The networks over which this machine spreads its connections. With none, it uses the addresses that servers advertise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub networks: Vec<Network>,
    /// Those that it uses only while the others fail, the best first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallback_networks: Vec<Network>,
    pub data_dir: PathBuf,
    /// Where the host notes how far the disk has come, which must not go back with `data_dir`. Unless
    /// it is set, that is `marks` beside this file, or `/var/lib/shoal/marks` if this is under `/etc`.
    pub marks_dir: Option<PathBuf>,
    /// The file that this was loaded from.
    #[serde(skip)]
    pub origin: PathBuf,
    /// Servers that may fail together have the same.
    pub domain: String,
    pub key_file: PathBuf,
    /// `HOST:PORT` of each manager.
    pub managers: Vec<String>,
    /// Shards treat a client's root as nobody.
    #[serde(default)]
    pub squash_root: bool,
    /// Everyone who connects to this server must encrypt. Clients need no setting for it.
    #[serde(default)]
    pub tls: bool,
    /// How many shards the managers make for each metadata server.
    #[serde(default = "NodeConfig::default_shards_per_server")]
    pub shards_per_server: u16,
    /// Of a new cluster, if not the newest. No file can set it: it lets the simulator run the level before.
    #[serde(skip)]
    pub first_level: Option<shoal_proto::level::Level>,
    /// How many replicas the managers give each shard of a new file system, if not three.
    pub replicas: Option<ReplicaCount>,
    /// The pool that an object server is in.
    #[serde(default, skip_serializing_if = "PoolName::is_default")]
    pub pool: PoolName,
    /// The most that an object server stores, if that is less than its disk holds.
    pub capacity_bytes: Option<u64>,
    /// How long an object server rests between two scrubs of its disk, if not five minutes.
    pub scrub_pause_s: Option<u64>,
    /// Where to serve Prometheus metrics, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// A manager's metrics also name the active jobs and their users. Anyone who reaches the port can read them, so
    /// turn it on only where users cannot (`journal/jobs-and-limits.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub job_metrics: bool,
    /// The servers with which the file system starts. Only managers need them, and all the same.
    #[serde(default)]
    pub founders: Vec<Member>,
}

impl NodeConfig {
    /// `journal/sizing.md` has the measurements.
    pub fn default_shards_per_server() -> u16 {
        2
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut config: Self = file::read(path)?;
        config.check().map_err(|reason| Error::Invalid { path: path.into(), reason })?;
        config.data_dir = file::beside(path, &config.data_dir);
        config.origin = std::path::absolute(path).unwrap_or(path.into());
        config.key_file = file::beside(path, &config.key_file);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::write(path, self)
    }

    /// The `HOST:PORT` by which others reach this node.
    pub fn address(&self) -> String {
        self.advertise.clone().unwrap_or_else(|| self.listen.to_string())
    }

    pub fn marks_dir(&self) -> PathBuf {
        let default =
            if self.origin.starts_with("/etc") { "/var/lib/shoal/marks" } else { "marks" };
        file::beside(&self.origin, self.marks_dir.as_deref().unwrap_or(default.as_ref()))
    }

    pub fn keys(&self) -> Result<ServerKeys, Error> {
        ServerKeys::load(&self.key_file)
    }

    fn check(&self) -> Result<(), String> {
        check_managers(&self.managers)?;
        check_address("advertise", &self.address())?;
        if self.advertise.is_none() && self.listen.ip().is_unspecified() {
            return Err(format!("nobody can connect to {}: set `advertise`", self.listen));
        }
        let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::new());
        for Member { id, name, address, .. } in &self.founders {
            check_address("founders", address)?;
            if !ids.insert(id) || !names.insert(name) {
                return Err(format!("founder {name} (id {id}) repeats another's name or id"));
            }
        }
        if self.role != Role::Object && !self.pool.is_default() {
            return Err("only an object server is in a `pool`".into());
        }
        if self.shards_per_server == 0 {
            return Err("`shards_per_server` must be at least 1".into());
        }
        if self.id == NodeId(0) || ids.contains(&NodeId(0)) {
            return Err("ids start at 1".into());
        }
        if self.role == Role::Manager && !ids.contains(&self.id) {
            return Err(format!("a manager must be among `founders`, and id {} is not", self.id));
        }
        Ok(())
    }
}

/// A client's configuration. A relative `key_file` is from the file's own directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub cluster: ClusterId,
    /// `HOST:PORT` of each manager.
    pub managers: Vec<String>,
    pub key_file: PathBuf,
    /// The local address to connect from, if the kernel is not to choose.
    pub source: Option<IpAddr>,
    /// The networks over which this machine spreads its connections. With none, it uses the addresses that servers advertise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub networks: Vec<Network>,
    /// Those that it uses only while the others fail, the best first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallback_networks: Vec<Network>,
    #[serde(default)]
    pub route: RoutePolicy,
    /// Where a mount serves Prometheus metrics, if anywhere.
    pub metrics: Option<SocketAddr>,
    #[serde(default)]
    pub data: DataSettings,
}

/// How a client keeps file data: the `[data]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DataSettings {
    /// A commit of up to this many bytes carries them itself, and touches no object server.
    /// More than 64 KiB counts as that. Unless it is set, the client goes by the cluster's size.
    pub inline_bytes: Option<usize>,
    /// Bounds written bytes that are not yet on the object servers. Parity comes on top, as does
    /// up to `inline_bytes` for each file.
    pub write_memory_bytes: usize,
    /// Bounds the cache of file data, which includes read-ahead.
    pub read_memory_bytes: usize,
}

impl Default for DataSettings {
    fn default() -> Self {
        Self { inline_bytes: None, write_memory_bytes: 512 << 20, read_memory_bytes: 320 << 20 }
    }
}

/// How a client's requests reach the leader of a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RoutePolicy {
    /// Bursts through the relay, and steady single requests directly.
    #[default]
    Auto,
    /// Always through the relay: one connection for each client.
    Relay,
    /// Always directly: a connection to every metadata server.
    Direct,
}

impl ClientConfig {
    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut config: Self = file::read(path)?;
        check_managers(&config.managers)
            .map_err(|reason| Error::Invalid { path: path.into(), reason })?;
        config.key_file = file::beside(path, &config.key_file);
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        file::write(path, self)
    }

    pub fn keys(&self) -> Result<ClientKeys, Error> {
        ClientKeys::load(&self.key_file)
    }
}

fn check_managers(managers: &[String]) -> Result<(), String> {
    if managers.is_empty() {
        return Err("`managers` is empty: list each as \"HOST:PORT\"".into());
    }
    managers.iter().try_for_each(|address| check_address("managers", address))
}

fn check_address(field: &str, address: &str) -> Result<(), String> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
        _ => Err(format!("{address:?} in `{field}` is not of the form HOST:PORT")),
    }
}

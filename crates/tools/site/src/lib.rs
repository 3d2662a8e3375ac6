//! From one cluster file to every machine's configuration and keys.
//!
//! ```text
//! register.toml, server.key   what must stay the same from one run to the next
//! hosts/HOST/                 that server host's /etc/shoal
//! client/                     every other machine's /etc/shoal
//! prometheus-targets.json     where the metrics are
//! ```

mod description;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use description::Description;
pub use description::Server;
use serde::{Deserialize, Serialize};
use shoal_config::{ClientConfig, ClusterId, Error, Member, NodeConfig, Roster, ServerKeys, file};
use shoal_proto::map::Role;
use shoal_proto::{NodeId, ReplicaCount};

/// A cluster file to start from.
pub const EXAMPLE: &str = include_str!("../../../../packaging/cluster.toml");

const REGISTER: &str = "register.toml";
const SERVER_KEY: &str = "server.key";
const CLIENT_KEY: &str = "client.key";

/// The ids that have been given out. A name keeps its id while it is not in the cluster file: that
/// may be a slip, and its disk is of no use under another.
#[derive(Serialize, Deserialize)]
struct Register {
    cluster: ClusterId,
    last_id: NodeId,
    ids: BTreeMap<String, NodeId>,
    /// The server that has each `HOST:DISK`.
    #[serde(default)]
    owners: BTreeMap<String, String>,
}

struct Site {
    description: Description,
    servers: Vec<Server>,
    register: Register,
    roster: Roster,
    keys: ServerKeys,
}

/// With so many metadata servers, a power cut is likely enough to leave one of them dead.
const MANY_METAS: usize = 16;

/// What [`init`] has configured.
pub struct Configured {
    pub servers: Vec<Server>,
    /// Something that the site had better do otherwise.
    pub advice: Option<String>,
}

/// Writes the configuration for the cluster file at `path` into `out`.
/// If `out` is from an earlier run, the cluster keeps its identity and its keys.
pub fn init(path: &Path, out: &Path) -> Result<Configured, Error> {
    let description: Description = file::read(path)?;
    let invalid = |reason| Error::Invalid { path: path.into(), reason };
    let servers = description.servers().map_err(invalid)?;
    let (mut register, keys) = match out.join(REGISTER).exists() {
        true => (file::read(&out.join(REGISTER))?, ServerKeys::load(&out.join(SERVER_KEY))?),
        false => found(out)?,
    };
    register.enrol(&servers).map_err(invalid)?;
    file::write(&out.join(REGISTER), &register)?;

    let founders = servers.iter().map(|server| register.member(server)).collect();
    let roster = Roster { cluster: register.cluster, founders, replicas: description.replicas };
    let site = Site { description, servers, register, roster, keys };
    site.write_client(&out.join("client"))?;
    site.write_hosts(&out.join("hosts"))?;
    written(&out.join("prometheus-targets.json"), |path| fs::write(path, site.targets()))?;
    Ok(Configured { advice: advice(&site.servers, site.roster.replicas), servers: site.servers })
}

fn advice(servers: &[Server], replicas: ReplicaCount) -> Option<String> {
    let metas = servers.iter().filter(|server| server.role == Role::Meta).count();
    (replicas == ReplicaCount::Three && metas >= MANY_METAS).then(|| {
        format!(
            "With {metas} metadata servers, consider `replicas = 5` and five managers. After a power \
             cut that leaves a server dead, shards of five replicas come back by themselves, and \
             shards of three wait for an operator. Five take 1.67 times the metadata disk, and \
             slow a checkpoint by a quarter or more."
        )
    })
}

/// Gives a new cluster its identity and its keys.
fn found(out: &Path) -> Result<(Register, ServerKeys), Error> {
    if [SERVER_KEY, "hosts"].iter().any(|name| out.join(name).exists()) {
        let reason = format!(
            "it holds a cluster's keys and no {REGISTER}; put that back, or write a new cluster to \
             another directory"
        );
        return Err(Error::Invalid { path: out.into(), reason });
    }
    written(out, |out| DirBuilder::new().recursive(true).mode(0o700).create(out))?;
    let (cluster, keys) = (ClusterId::generate(), ServerKeys::generate());
    keys.save(&out.join(SERVER_KEY))?;
    let (ids, owners) = Default::default();
    Ok((Register { cluster, last_id: NodeId(0), ids, owners }, keys))
}

impl Register {
    /// Servers are named by their places in the file. Were a disk to slip to another name, its
    /// server would refuse it, and the id that it needs would be lost.
    fn enrol(&mut self, servers: &[Server]) -> Result<(), String> {
        let owned = |Server { host, disk, name, .. }: &Server| {
            (format!("{host}:{}", disk.display()), name.clone())
        };
        let owners = BTreeMap::from_iter(servers.iter().map(owned));
        for (disk, name) in &owners {
            if let Some(earlier) = self.owners.get(disk).filter(|earlier| *earlier != name) {
                return Err(format!(
                    "{disk} is {earlier}'s, and would become {name}'s; keep the order of disks and \
                     of managers, and write \"\" for a disk that is taken out"
                ));
            }
        }
        self.owners = owners;
        for server in servers {
            self.ids.entry(server.name.clone()).or_insert_with(|| {
                self.last_id.0 += 1;
                self.last_id
            });
        }
        Ok(())
    }

    fn member(&self, server: &Server) -> Member {
        let Server { name, role, domain, .. } = server.clone();
        Member { id: self.ids[&name], name, role, address: server.address(), domain }
    }
}

impl Site {
    fn write_client(&self, dir: &Path) -> Result<(), Error> {
        written(dir, |dir| fs::create_dir_all(dir))?;
        self.keys.client().save(&dir.join(CLIENT_KEY))?;
        let metrics = self.description.mount_metrics_port.map(on_all_interfaces);
        let (networks, fallback_networks) =
            (self.description.networks.clone(), self.description.fallback_networks.clone());
        let config = ClientConfig {
            metrics,
            networks,
            fallback_networks,
            ..self.roster.client(CLIENT_KEY.into())
        };
        config.save(&dir.join("client.toml"))
    }

    fn write_hosts(&self, dir: &Path) -> Result<(), Error> {
        if dir.exists() {
            written(dir, |dir| fs::remove_dir_all(dir))?;
        }
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        self.servers.iter().for_each(|server| hosts.entry(&server.host).or_default().push(server));
        for (host, servers) in hosts {
            let dir = dir.join(host);
            self.write_client(&dir)?;
            self.keys.save(&dir.join(SERVER_KEY))?;
            let mut units = String::new();
            for server @ Server { name, role, .. } in servers {
                self.config(server).save(&dir.join(format!("{name}.toml")))?;
                units += &format!("shoal-{role}@{name}.service\n");
            }
            written(&dir.join("units"), |path| fs::write(path, units))?;
        }
        Ok(())
    }

    fn config(&self, server: &Server) -> NodeConfig {
        let Description { squash_root, tls, shards_per_server, job_metrics, .. } = self.description;
        let (member, listen) = (self.register.member(server), on_all_interfaces(server.port));
        let metrics = Some(on_all_interfaces(server.metrics_port));
        let plain = self.roster.node(member, listen, server.disk.clone(), SERVER_KEY.into());
        let (networks, fallback_networks) =
            (self.description.networks.clone(), self.description.fallback_networks.clone());
        let plain = NodeConfig { networks, fallback_networks, ..plain };
        NodeConfig {
            squash_root,
            tls,
            shards_per_server,
            metrics,
            job_metrics,
            pool: server.pool,
            ..plain
        }
    }

    /// In the format of Prometheus's file-based discovery.
    fn targets(&self) -> String {
        let target = |Server { name, role, host, metrics_port, .. }: &Server| {
            let address = format!("{host}:{metrics_port}");
            serde_json::json!({"targets": [address], "labels": {"server": name, "role": role}})
        };
        format!("{:#}\n", serde_json::Value::from_iter(self.servers.iter().map(target)))
    }
}

fn on_all_interfaces(port: u16) -> SocketAddr {
    (Ipv4Addr::UNSPECIFIED, port).into()
}

fn written(path: &Path, write: impl FnOnce(&Path) -> std::io::Result<()>) -> Result<(), Error> {
    write(path).map_err(|cause| Error::Write { path: path.into(), cause })
}

//! The cluster file, as an operator writes it. `packaging/cluster.toml` is an example.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::Deserialize;
use shoal_config::{Network, NodeConfig};
use shoal_proto::ReplicaCount;
use shoal_proto::group::losses_to_survive;
use shoal_proto::map::Role;
use shoal_proto::pool::PoolName;
use shoal_proto::spread::{are_enough, can_seat, fatal_domain};

/// How far above its own port a server's metrics are.
const METRICS_OFFSET: u16 = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    #[serde(default)]
    pub squash_root: bool,
    #[serde(default)]
    pub tls: bool,
    #[serde(default = "NodeConfig::default_shards_per_server")]
    pub shards_per_server: u16,
    #[serde(default)]
    pub replicas: ReplicaCount,
    #[serde(default)]
    pub job_metrics: bool,
    pub mount_metrics_port: Option<u16>,
    #[serde(default)]
    pub networks: Vec<Network>,
    #[serde(default)]
    pub fallback_networks: Vec<Network>,
    manager: Vec<Section>,
    meta: Vec<Section>,
    object: Vec<Section>,
}

/// Hosts that are set up alike.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Section {
    hosts: String,
    /// An empty path holds the place of a disk that has been taken out.
    disks: Vec<PathBuf>,
    domain: Option<String>,
    port: Option<u16>,
    #[serde(default)]
    pool: PoolName,
}

/// One disk of one host, and the process that serves it.
#[derive(Clone, Debug)]
pub struct Server {
    pub name: String,
    pub role: Role,
    pub host: String,
    pub port: u16,
    pub metrics_port: u16,
    pub disk: PathBuf,
    pub domain: String,
    pub pool: PoolName,
}

impl Description {
    /// Every server, or what is wrong with the file.
    pub fn servers(&self) -> Result<Vec<Server>, String> {
        let roles = [
            (Role::Manager, &self.manager, 7100),
            (Role::Meta, &self.meta, 7200),
            (Role::Object, &self.object, 7400),
        ];
        let mut servers = Vec::new();
        for (role, sections, default_port) in roles {
            let of_role = servers_of(role, sections, default_port)?;
            self.check_count(role, of_role.len())?;
            servers.extend(of_role);
        }
        check_pools(&servers)?;
        self.check_domains(&servers)?;
        let (mut ports, mut disks) = (BTreeSet::new(), BTreeSet::new());
        for Server { name, host, port, metrics_port, disk, .. } in &servers {
            if !ports.insert((host, port)) || !ports.insert((host, metrics_port)) {
                return Err(format!("{name} needs a port that another server has; set `port`"));
            }
            if !disk.is_absolute() || !disks.insert((host, disk)) {
                return Err(format!("{name} needs an absolute path of its own in `disks`"));
            }
        }
        Ok(servers)
    }

    /// With metadata servers in three failure domains, the shards and the managers must survive the loss of one.
    fn check_domains(&self, servers: &[Server]) -> Result<(), String> {
        let domains = |role| servers.iter().filter(move |it| it.role == role).map(|it| &*it.domain);
        if !are_enough(domains(Role::Meta)) {
            return Ok(());
        }
        if !can_seat(domains(Role::Meta), self.replicas.get()) {
            return Err(format!(
                "{} replicas would not survive the loss of a failure domain; at most two meta \
                 servers of each `domain` count",
                self.replicas
            ));
        }
        fatal_domain(domains(Role::Manager)).map_or(Ok(()), |domain| {
            Err(format!("the managers would stop with failure domain {domain}; spread them out"))
        })
    }

    fn check_count(&self, role: Role, count: usize) -> Result<(), String> {
        let replicas = self.replicas.get();
        match (role, count) {
            (Role::Manager, 5) => Ok(()),
            (Role::Manager, _) if count != replicas => {
                Err(format!("it takes {replicas} managers, not {count}"))
            }
            (_, ..3) => Err(format!("it takes at least 3 {role} servers to survive losing one")),
            (Role::Meta, _) if count < replicas => {
                Err(format!("{replicas} replicas take at least {replicas} meta servers"))
            }
            _ => Ok(()),
        }
    }
}

/// No pool may survive less than all the object servers would as one.
fn check_pools(servers: &[Server]) -> Result<(), String> {
    let mut all = Vec::from_iter(servers.iter().filter(|server| server.role == Role::Object));
    all.sort_by_key(|server| server.pool);
    let survives = |servers: &[&Server]| {
        (losses_to_survive(servers.len()), are_enough(servers.iter().map(|it| &*it.domain)))
    };
    match all.chunk_by(|a, b| a.pool == b.pool).find(|pool| survives(pool) != survives(&all)) {
        None => Ok(()),
        Some(weak) => Err(format!(
            "pool {} would survive less than the cluster; give it 6 servers in 3 failure domains",
            weak[0].pool
        )),
    }
}

fn servers_of(role: Role, sections: &[Section], default_port: u16) -> Result<Vec<Server>, String> {
    let (mut servers, mut counts) = (Vec::new(), BTreeMap::<String, u16>::new());
    for Section { hosts, disks, domain, port, pool } in sections {
        if role != Role::Object && !pool.is_default() {
            return Err("only object servers are in a `pool`".into());
        }
        let hosts = hostlist_parser::parse(hosts)
            .map_err(|_| format!("{hosts:?} is not a host list such as \"oss[01-16],spare\""))?;
        for (host, disk) in hosts.iter().flat_map(|host| disks.iter().map(move |disk| (host, disk)))
        {
            let index = *counts.entry(host.clone()).and_modify(|index| *index += 1).or_default();
            if disk.as_os_str().is_empty() {
                continue;
            }
            let name = match role {
                // Named by its place alone, so that a lost one can come back on another host.
                Role::Manager => format!("manager{}", servers.len()),
                _ if index == 0 => format!("{role}-{host}"),
                _ => format!("{role}-{host}.{index}"),
            };
            let port = port.unwrap_or(default_port).saturating_add(index);
            let metrics_port =
                port.checked_add(METRICS_OFFSET).ok_or(format!("{name}'s port is too high"))?;
            let (host, disk) = (host.clone(), disk.clone());
            let domain = domain.as_ref().unwrap_or(&host).clone();
            servers.push(Server {
                name,
                role,
                host,
                port,
                metrics_port,
                disk,
                domain,
                pool: *pool,
            });
        }
    }
    Ok(servers)
}

impl Server {
    /// `HOST:PORT`.
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }
}

//! Which nodes a cluster has, and the files that tell them so.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shoal_config::{ClientConfig, ClusterId, Member, NodeConfig, Roster, ServerKeys, file};
use shoal_proto::pool::PoolName;
use shoal_proto::{NodeId, ReplicaCount, map};

use crate::{Error, folder};

pub const FILE: &str = "plan.toml";
const SERVER_KEY: &str = "config/server.key";
const CLIENT_KEY: &str = "config/client.key";

const MOST_OF_A_ROLE: usize = 1000;
/// Servers listen on the cluster's port, and serve their metrics on the next.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

/// How many nodes there are of each role, beside the managers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub meta: usize,
    pub object: usize,
    pub mounts: usize,
}

/// The roles of servers, and that of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Manager,
    Meta,
    Object,
    Mount,
}

/// A server or a mount.
#[derive(Clone, Debug, Serialize)]
pub struct Node {
    /// The role and a number from 0, such as `meta2`.
    pub name: String,
    pub role: Role,
    /// The node also connects from this IP address, and no other node uses it.
    pub address: SocketAddr,
    #[serde(flatten)]
    pub place: Place,
    pub config: PathBuf,
    pub log: PathBuf,
    #[serde(skip_serializing_if = "PoolName::is_default")]
    pub pool: PoolName,
    #[serde(skip)]
    id: NodeId,
}

/// Where a node does its work.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    DataDir(PathBuf),
    Mountpoint(PathBuf),
}

/// What is kept in [`FILE`], from which all else follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Plan {
    cluster: ClusterId,
    /// The first of 4,096 loopback addresses. With the port it is drawn at random, so that
    /// clusters on one machine keep out of each other's way without a register of them.
    network: Ipv4Addr,
    port: u16,
    pub shape: Shape,
    /// The servers that the file system was first formed from.
    founders: Shape,
    /// As last asked for here. `shoal replicas` may have changed it since.
    #[serde(default)]
    pub replicas: ReplicaCount,
    /// As many as there have ever been replicas, since no manager is removed.
    #[serde(default)]
    managers: ReplicaCount,
    /// Of the object servers, by number. Any further ones are in the default pool.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pools: Vec<PoolName>,
}

impl Role {
    const ALL: [Self; 4] = [Self::Manager, Self::Meta, Self::Object, Self::Mount];

    /// Also the subcommand that runs it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Manager => "manager",
            Self::Meta => "meta",
            Self::Object => "object",
            Self::Mount => "mount",
        }
    }

    fn as_server(self) -> Option<map::Role> {
        match self {
            Self::Manager => Some(map::Role::Manager),
            Self::Meta => Some(map::Role::Meta),
            Self::Object => Some(map::Role::Object),
            Self::Mount => None,
        }
    }
}

impl Node {
    /// `None` for a mount.
    fn member(&self) -> Option<Member> {
        let (name, address) = (self.name.clone(), self.address.to_string());
        Some(Member {
            id: self.id,
            role: self.role.as_server()?,
            domain: name.clone(),
            name,
            address,
        })
    }
}

impl Place {
    pub fn path(&self) -> &Path {
        let (Self::DataDir(path) | Self::Mountpoint(path)) = self;
        path
    }
}

impl Shape {
    /// The fewest servers that can do without any one of them.
    pub const SMALLEST: Self = Self { meta: 3, object: 3, mounts: 0 };

    /// Whether work goes on, with nothing lost, when any one server is.
    pub fn survives_a_loss(self) -> bool {
        self.meta >= Self::SMALLEST.meta && self.object >= Self::SMALLEST.object
    }

    /// Whether a cluster may have this shape, having had `before`.
    pub(crate) fn check(self, before: Self) -> Result<(), Error> {
        for (count, had, what) in [
            (self.meta, before.meta, "metadata servers"),
            (self.object, before.object, "object servers"),
        ] {
            if count < had {
                return Err(Error::Shrinks(had, what));
            } else if count == 0 {
                return Err(Error::TooFew(what));
            }
        }
        let fits = self.meta.max(self.object).max(self.mounts) <= MOST_OF_A_ROLE;
        fits.then_some(()).ok_or(Error::TooMany(MOST_OF_A_ROLE))
    }
}

impl Plan {
    /// Plans a new cluster in `dir`, and makes its keys.
    pub fn found(dir: &Path, shape: Shape) -> Result<Self, Error> {
        shape.check(shape)?;
        for part in ["config", "log", "run"] {
            folder::make(&dir.join(part))?;
        }
        let keys = ServerKeys::generate();
        keys.save(&dir.join(SERVER_KEY))?;
        keys.client().save(&dir.join(CLIENT_KEY))?;

        let network = Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..) & 0xf0, 0);
        let is_taken = |port| {
            TcpListener::bind((network, port)).is_err_and(|e| e.kind() == ErrorKind::AddrInUse)
        };
        let port = std::iter::repeat_with(|| fastrand::u16(PORTS))
            .find(|&port| !is_taken(port) && !is_taken(port + 1))
            .expect("the draws never end");
        let (cluster, (replicas, managers, pools)) = (ClusterId::generate(), Default::default());
        Ok(Self { cluster, network, port, shape, founders: shape, replicas, managers, pools })
    }

    pub fn set_replicas(&mut self, count: ReplicaCount) {
        (self.replicas, self.managers) = (count, self.managers.max(count));
    }

    /// Gives each of these pools so many object servers in all. The first `old` servers stay where they are.
    pub fn set_pools(&mut self, old: usize, sizes: &[(PoolName, usize)]) -> Result<(), Error> {
        for &(pool, size) in sizes {
            self.pools.resize(self.pools.len().max(old), PoolName::DEFAULT);
            let had = self.pools.iter().filter(|it| **it == pool).count();
            let added = size.checked_sub(had).ok_or(Error::PoolShrinks(pool, had))?;
            if added > self.shape.object - self.pools.len() {
                return Err(Error::PoolsTooLarge(self.shape.object));
            }
            self.pools.extend(std::iter::repeat_n(pool, added));
        }
        let all = || (0..self.shape.object).map(|number| self.pool_of(number));
        let is_alone = |pool: &PoolName| all().filter(|it| it == pool).count() == 1;
        let alone = all().find(is_alone).filter(|_| self.shape.object > 1);
        alone.map_or(Ok(()), |pool| Err(Error::AloneInPool(pool)))
    }

    fn pool_of(&self, object_server: usize) -> PoolName {
        self.pools.get(object_server).copied().unwrap_or_default()
    }

    pub fn load(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(FILE);
        if path.exists() { Ok(file::read(&path)?) } else { Err(Error::NoCluster(dir.into())) }
    }

    /// Writes the configs that are missing, leaving any that a user may have edited, and then
    /// the plan itself.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let founders = self.lay_out(dir, self.founders).filter_map(|node| node.member()).collect();
        let roster = Roster { cluster: self.cluster, founders, replicas: self.replicas };
        let client = roster.client(dir.join(CLIENT_KEY));
        if !dir.join("client.toml").exists() {
            client.save(&dir.join("client.toml"))?;
        }
        let is_added = |node: Node| node.role == Role::Manager && !node.config.exists();
        if dir.join(FILE).exists() && self.lay_out(dir, self.shape).any(is_added) {
            self.announce_managers(dir, &roster.managers())?;
        }
        for node in self.lay_out(dir, self.shape).filter(|node| !node.config.exists()) {
            let ip = node.address.ip();
            let (source, metrics) = (Some(ip), Some((ip, self.port + 1).into()));
            match node.member() {
                Some(member) => {
                    let disk = node.place.path().into();
                    let plain = roster.node(member, node.address, disk, dir.join(SERVER_KEY));
                    NodeConfig { source, metrics, pool: node.pool, ..plain }.save(&node.config)?;
                }
                None => ClientConfig { source, metrics, ..client.clone() }.save(&node.config)?,
            }
        }
        Ok(file::write(&dir.join(FILE), self)?)
    }

    /// Any of them may come to lead, and whoever has no map yet must find it.
    fn announce_managers(&self, dir: &Path, managers: &[String]) -> Result<(), Error> {
        let tell_client = |path: &Path| {
            ClientConfig { managers: managers.into(), ..file::read(path)? }.save(path)
        };
        for Node { role, config, .. } in self.nodes(dir).iter().filter(|it| it.config.exists()) {
            match role {
                Role::Mount => tell_client(config)?,
                _ => {
                    NodeConfig { managers: managers.into(), ..file::read(config)? }.save(config)?
                }
            }
        }
        Ok(tell_client(&dir.join("client.toml"))?)
    }

    /// Points the configs into `dir`, if the cluster has been moved or copied there. A copy would
    /// otherwise run on the original's data.
    pub fn relocate(&self, dir: &Path) -> Result<(), Error> {
        let client = dir.join("client.toml");
        let Ok(ClientConfig { key_file, .. }) = file::read(&client) else { return Ok(()) };
        let old = key_file.ancestors().nth(2).filter(|_| key_file.ends_with(CLIENT_KEY));
        let Some(old) = old.filter(|old| old.is_absolute() && *old != dir) else { return Ok(()) };
        let follow =
            |path: &Path| path.strip_prefix(old).map_or(path.into(), |rest| dir.join(rest));
        let follow_client = |path: &Path| {
            let config: ClientConfig = file::read(path)?;
            ClientConfig { key_file: follow(&config.key_file), ..config }.save(path)
        };
        for node in self.lay_out(dir, self.shape).filter(|node| node.config.exists()) {
            if node.role == Role::Mount {
                follow_client(&node.config)?;
            } else {
                let config: NodeConfig = file::read(&node.config)?;
                let (data_dir, key_file) = (follow(&config.data_dir), follow(&config.key_file));
                // A copy must not write the original's marks, or each would take the other's disks for later.
                let is_own = |marks: &PathBuf| {
                    marks.is_relative()
                        || marks.starts_with(dir)
                        || !old.join(FILE).exists()
                        || old.canonicalize().is_ok_and(|it| it == dir)
                };
                let marks_dir = config.marks_dir.as_deref().map(follow).filter(is_own);
                NodeConfig { data_dir, key_file, marks_dir, ..config }.save(&node.config)?;
            }
        }
        // It is last, so a crash leaves the move to be found again.
        Ok(follow_client(&client)?)
    }

    pub fn nodes(&self, dir: &Path) -> Vec<Node> {
        self.lay_out(dir, self.shape).collect()
    }

    fn lay_out(&self, dir: &Path, shape: Shape) -> impl Iterator<Item = Node> {
        let counts = [self.managers.get(), shape.meta, shape.object, shape.mounts];
        Role::ALL.into_iter().zip(counts).flat_map(move |(role, count)| {
            (0..count).map(move |number| self.node(dir, role, number))
        })
    }

    /// A node's id and address depend on nothing but its name, so a cluster can grow.
    fn node(&self, dir: &Path, role: Role, number: usize) -> Node {
        let name = format!("{}{number}", role.name());
        let host = role as usize * 1024 + number / 250 * 256 + number % 250 + 1;
        Node {
            role,
            address: (Ipv4Addr::from_bits(self.network.to_bits() + host as u32), self.port).into(),
            place: match role {
                Role::Mount => Place::Mountpoint(dir.join(format!("mnt/{number}"))),
                _ => Place::DataDir(dir.join("data").join(&name)),
            },
            config: dir.join(format!("config/{name}.toml")),
            log: dir.join(format!("log/{name}.log")),
            pool: if role == Role::Object { self.pool_of(number) } else { PoolName::DEFAULT },
            id: NodeId((role as usize * MOST_OF_A_ROLE + number + 1) as u32),
            name,
        }
    }
}

#[test]
fn a_copy_keeps_its_marks_apart_and_a_moved_cluster_keeps_those_that_it_had() {
    for (marks, is_copy, expected) in [
        ("old/marks", true, "new/marks"),
        ("host", true, "new/config/marks"),
        ("host", false, "host"),
    ] {
        let scratch = tempfile::tempdir().unwrap();
        let path = |name| scratch.path().join(name);
        let plan = Plan::found(&path("old"), Shape::SMALLEST).unwrap();
        plan.save(&path("old")).unwrap();
        let (config, marks_dir) = (path("old/config/meta0.toml"), Some(path(marks)));
        NodeConfig { marks_dir, ..file::read(&config).unwrap() }.save(&config).unwrap();
        let mut command = std::process::Command::new(if is_copy { "cp" } else { "mv" });
        command.args(is_copy.then_some("-a")).args(["old", "new"].map(path)).status().unwrap();
        plan.relocate(&path("new")).unwrap();
        let config = NodeConfig::load(&path("new/config/meta0.toml")).unwrap();
        assert_eq!(config.marks_dir(), path(expected));
    }
}

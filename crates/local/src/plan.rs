//! Which nodes a cluster has, and the files that tell them so.

use std::fs;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shoal_config::{ClientConfig, ClusterId, Founder, NodeConfig, ServerKeys};
use shoal_proto::{NodeId, map};

use crate::Error;
use crate::error::At;

const MANAGERS: usize = 3;
const MOST_OF_A_ROLE: usize = 1000;
/// Servers listen on the cluster's port, and serve their metrics on the next.
const PORTS: std::ops::Range<u16> = 10_000..32_000;

/// How many nodes there are of each role, beside the three managers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub meta: usize,
    pub object: usize,
    pub mounts: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Manager,
    Meta,
    Object,
    Mount,
}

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
    #[serde(skip)]
    id: NodeId,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    DataDir(PathBuf),
    Mountpoint(PathBuf),
}

/// The contents of `cluster.json`, from which all else follows.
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

impl Place {
    pub fn path(&self) -> &Path {
        let (Self::DataDir(path) | Self::Mountpoint(path)) = self;
        path
    }
}

impl Shape {
    fn count(self, role: Role) -> usize {
        match role {
            Role::Manager => MANAGERS,
            Role::Meta => self.meta,
            Role::Object => self.object,
            Role::Mount => self.mounts,
        }
    }

    /// Whether a cluster may have this shape, having had `before`.
    pub(crate) fn check(self, before: Self) -> Result<(), Error> {
        for (role, what) in [(Role::Meta, "metadata servers"), (Role::Object, "object servers")] {
            if self.count(role) < before.count(role) {
                return Err(Error::Shrinks(before.count(role), what));
            } else if self.count(role) < 3 {
                return Err(Error::TooFew(what));
            }
        }
        let fits = Role::ALL.iter().all(|&role| self.count(role) <= MOST_OF_A_ROLE);
        fits.then_some(()).ok_or(Error::TooMany(MOST_OF_A_ROLE))
    }
}

impl Plan {
    /// Plans a new cluster in `dir`, and makes its keys.
    pub fn found(dir: &Path, shape: Shape) -> Result<Self, Error> {
        shape.check(shape)?;
        for part in ["config", "log", "run"] {
            fs::create_dir_all(dir.join(part)).at(dir.join(part))?;
        }
        let keys = ServerKeys::generate();
        keys.save(&dir.join("config/server.key"))?;
        keys.client().save(&dir.join("config/client.key"))?;

        let network = Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..) & 0xf0, 0);
        let is_taken = |port| {
            TcpListener::bind((network, port)).is_err_and(|e| e.kind() == ErrorKind::AddrInUse)
        };
        let port = std::iter::repeat_with(|| fastrand::u16(PORTS))
            .find(|&port| !is_taken(port) && !is_taken(port + 1))
            .expect("the draws never end");
        Ok(Self { cluster: ClusterId::generate(), network, port, shape, founders: shape })
    }

    pub fn load(dir: &Path) -> Result<Self, Error> {
        let path = dir.join("cluster.json");
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Error::NoCluster(dir.into())),
            text => serde_json::from_slice(&text.at(&path)?).at(&path),
        }
    }

    /// Writes the configs that are missing, leaving any that a user may have edited, and then
    /// the plan itself.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let founders: Vec<_> = self.lay_out(dir, self.founders).filter_map(founder).collect();
        let managers: Vec<_> = founders[..MANAGERS].iter().map(|it| it.address.clone()).collect();
        let client = |source: Option<IpAddr>| ClientConfig {
            data: Default::default(),
            cluster: self.cluster,
            managers: managers.clone(),
            key_file: dir.join("config/client.key"),
            source,
            route: Default::default(),
            metrics: source.map(|address| (address, self.port + 1).into()),
        };
        if !dir.join("client.toml").exists() {
            client(None).save(&dir.join("client.toml"))?;
        }
        for node in self.nodes(dir).into_iter().filter(|node| !node.config.exists()) {
            let source = Some(node.address.ip());
            let Some(role) = node.role.as_server() else {
                client(source).save(&node.config)?;
                continue;
            };
            let config = NodeConfig {
                cluster: self.cluster,
                id: node.id,
                role,
                listen: node.address,
                advertise: None,
                source,
                data_dir: node.place.path().into(),
                domain: node.name.clone(),
                name: node.name,
                key_file: dir.join("config/server.key"),
                managers: managers.clone(),
                founders: if node.role == Role::Manager { founders.clone() } else { Vec::new() },
                squash_root: false,
                tls: false,
                shards_per_server: NodeConfig::default_shards_per_server(),
                capacity_bytes: None,
                scrub_pause_s: None,
                metrics: Some((node.address.ip(), self.port + 1).into()),
            };
            config.save(&node.config)?;
        }
        let (draft, path) = (dir.join("cluster.new"), dir.join("cluster.json"));
        fs::write(&draft, serde_json::to_vec_pretty(self).at(&draft)?).at(&draft)?;
        fs::rename(draft, &path).at(&path)
    }

    pub fn nodes(&self, dir: &Path) -> Vec<Node> {
        self.lay_out(dir, self.shape).collect()
    }

    fn lay_out(&self, dir: &Path, shape: Shape) -> impl Iterator<Item = Node> {
        Role::ALL.into_iter().flat_map(move |role| {
            (0..shape.count(role)).map(move |number| self.node(dir, role, number))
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
            id: NodeId((role as usize * MOST_OF_A_ROLE + number + 1) as u32),
            name,
        }
    }
}

fn founder(node: Node) -> Option<Founder> {
    Some(Founder {
        id: node.id,
        role: node.role.as_server()?,
        address: node.address.to_string(),
        domain: node.name.clone(),
        name: node.name,
    })
}

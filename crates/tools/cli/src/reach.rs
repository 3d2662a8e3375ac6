//! How a command reaches a cluster.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use nix::unistd::{getegid, geteuid, getgroups};
use serde::de::DeserializeOwned;
use shoal_backup::Operator;
use shoal_client::Client;
use shoal_config::{ClientConfig, ServerKeys};
use shoal_proto::manager::{Request, Status};
use shoal_proto::pool::PoolName;
use shoal_proto::timeouts::INSPECTION_TIMEOUT;
use shoal_proto::{Caller, FileId, NodeId, codec};
use shoal_rpc::{Endpoint, Env};
use shoal_session::Managers;

/// How long a shard has to report before it is left out.
pub const SHARD_TIMEOUT: Duration = Duration::from_millis(1500);
/// No server has this id.
const OPERATOR: NodeId = NodeId(0);

/// For a command about the whole cluster.
#[derive(clap::Args)]
pub struct Reach {
    /// A client's configuration.
    #[arg(long, global = true, env = "SHOAL_CONFIG", default_value = "/etc/shoal/client.toml")]
    #[arg(value_name = "FILE")]
    pub config: PathBuf,
}

/// For a command about a directory.
#[derive(clap::Args)]
pub struct Place {
    /// A mounted path or, with --config, one from the file system's root.
    pub path: PathBuf,
    /// Go to the servers with this client configuration, and not through a mount.
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
}

impl Reach {
    pub fn load(&self) -> anyhow::Result<ClientConfig> {
        Ok(ClientConfig::load(&self.config)?)
    }

    /// Gives a client's session the powers of the servers' key.
    pub fn operator(&self, client: &Client) -> anyhow::Result<Operator> {
        let config = self.load()?;
        Ok(Operator::new(config.cluster, client.session(), &as_server(&config)?))
    }

    /// Asks the managers with the servers' key.
    pub fn operate(&self, request: &Request) -> anyhow::Result<()> {
        let config = self.load()?;
        let managers = Managers::new(&as_server(&config)?, config.managers);
        block_on(async { Ok(managers.call_within(INSPECTION_TIMEOUT, request).await.map(drop)?) })
    }
}

/// The servers' key is looked for beside the clients'.
fn as_server(config: &ClientConfig) -> anyhow::Result<Endpoint> {
    let keys = ServerKeys::load(&config.key_file.with_file_name("server.key"))
        .context("this takes the servers' key, so run it as root on a server")?;
    let env = Env::on_networks(config.source, &config.networks, &config.fallback_networks);
    Ok(Endpoint::server(env, config.cluster, OPERATOR, keys))
}

/// A client's configuration, if this user may read its key.
pub fn with_key(config: &Path) -> anyhow::Result<ClientConfig> {
    let config = ClientConfig::load(config)?;
    config.keys()?;
    Ok(config)
}

pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

pub async fn status(config: &ClientConfig) -> anyhow::Result<Status> {
    Ok(Managers::new(&Endpoint::for_client(config)?, &config.managers).status().await?)
}

/// Runs `work` with a client of its own, on behalf of the user who runs this program.
pub fn with_client<T>(
    config: &Path,
    work: impl AsyncFnOnce(&Client, &Caller) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let config = ClientConfig::load(config)?;
    let groups = getgroups()?.into_iter().map(u32::from).collect();
    let caller = Caller { groups, ..Caller::new(geteuid().into(), getegid().into()) };
    block_on(async {
        let client = Client::connect(&config).await?;
        let result = work(&client, &caller).await;
        client.close().await;
        result
    })
}

/// As [`with_client`] for the cluster of a mounted path, in a command that shows all users' names.
pub fn as_root<T>(
    mounted: &Path,
    work: impl AsyncFnOnce(&Client, &Caller) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    anyhow::ensure!(geteuid().is_root(), "only root may, since this shows the names of all users");
    with_client(&locate(mounted)?, work)
}

pub async fn directory(client: &Client, caller: &Caller, path: &Path) -> anyhow::Result<FileId> {
    let found = client.paths(caller).directory(path.as_os_str().as_bytes()).await;
    found.with_context(|| path.display().to_string())
}

/// The config of the cluster that a mounted path is in.
pub fn locate(path: &Path) -> anyhow::Result<PathBuf> {
    Ok(mount_of(path)?.config)
}

pub fn mount_of(path: &Path) -> anyhow::Result<shoal_mounts::Mounted> {
    let located = shoal_mounts::mount_of(path).with_context(|| path.display().to_string())?;
    located.with_context(|| format!("{} is not on a Shoal mount", path.display()))
}

/// Has `make` make `path` unless it exists, but never outside a Shoal mount.
pub fn make_if_absent(path: &Path, make: impl FnOnce() -> io::Result<()>) -> anyhow::Result<()> {
    if path.exists() {
        return locate(path).map(drop);
    }
    locate(std::path::absolute(path)?.parent().unwrap_or(path))?;
    match make() {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        made => made.with_context(|| path.display().to_string()),
    }
}

/// Fails unless the file system of a mounted path has this pool.
pub fn check_pool(path: &Path, pool: PoolName) -> anyhow::Result<()> {
    let mut pools: Vec<PoolName> = ask_mount(path, shoal_vfs::POOLS_XATTR)?;
    // A mount that the managers do not answer hears of a new pool only with a later heartbeat.
    for _ in 0..12 {
        if !pools.contains(&pool) {
            std::thread::sleep(shoal_proto::timeouts::HEARTBEAT_PERIOD / 10);
            pools = ask_mount(path, shoal_vfs::POOLS_XATTR)?;
        }
    }
    let names = Vec::from_iter(pools.iter().map(PoolName::to_string)).join(", ");
    anyhow::ensure!(
        pools.contains(&pool),
        "there is no pool {pool}; this file system has: {names}"
    );
    Ok(())
}

/// Reads one of a mount's virtual attributes, which takes no key.
pub fn read_attribute(path: &Path, attribute: &str) -> anyhow::Result<Vec<u8>> {
    locate(path)?;
    let value = xattr::get_deref(path, attribute).with_context(|| path.display().to_string())?;
    value.context("the mount is of another release than this program")
}

/// As [`read_attribute`], for one that is encoded.
pub fn ask_mount<T: DeserializeOwned>(path: &Path, attribute: &str) -> anyhow::Result<T> {
    Ok(codec::decode(&read_attribute(path, attribute)?)?)
}

//! How a command reaches a cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use shoal_config::{ClientConfig, ServerKeys};
use shoal_proto::manager::{self, Request, Status};
use shoal_proto::meta::{Answer, Query, Report};
use shoal_proto::{Caller, NodeId, ShardId};
use shoal_rpc::{Endpoint, Env};
use shoal_session::{ManagerError, Managers, Session};
use tokio::time::timeout;

/// Time enough for the managers to elect a leader.
pub const MANAGER_PATIENCE: Duration = Duration::from_secs(6);
/// How long a shard has to report before it is left out.
const SHARD_PATIENCE: Duration = Duration::from_millis(1500);
/// No server has this id.
const OPERATOR: NodeId = NodeId(0);

#[derive(clap::Args)]
pub struct Reach {
    /// A client's configuration.
    #[arg(long, global = true, env = "SHOAL_CONFIG", default_value = "/etc/shoal/client.toml")]
    config: PathBuf,
}

impl Reach {
    pub fn load(&self) -> anyhow::Result<ClientConfig> {
        Ok(ClientConfig::load(&self.config)?)
    }

    /// Asks the managers with the servers' key, which is looked for beside the clients'.
    pub fn operate(&self, request: &Request) -> anyhow::Result<()> {
        let config = self.load()?;
        let keys = ServerKeys::load(&config.key_file.with_file_name("server.key"))
            .context("this takes the servers' key, so run it as root on a server")?;
        let endpoint = Endpoint::server(Env::system(config.source), config.cluster, OPERATOR, keys);
        let managers = Managers::new(&endpoint, config.managers);
        block_on(async { Ok(managers.call_within(MANAGER_PATIENCE, request).await.map(drop)?) })
    }
}

pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

pub async fn status(config: &ClientConfig) -> anyhow::Result<Status> {
    let managers = Managers::new(&Endpoint::for_client(config)?, &config.managers);
    match managers.call_within(MANAGER_PATIENCE, &Request::Status).await? {
        manager::Answer::Status(status) => Ok(*status),
        _ => Err(ManagerError::Unexpected.into()),
    }
}

/// The report of each shard that answers promptly.
pub async fn shard_reports(session: &Session) -> Vec<(ShardId, Report)> {
    let reports = (0..session.map().shards.len() as u16).map(ShardId).map(|shard| async move {
        let asked = session.query(shard, Caller::root(), Vec::new(), Query::Report);
        match timeout(SHARD_PATIENCE, asked).await.ok()?.result {
            Ok(Answer::Report(report)) => Some((shard, *report)),
            _ => None,
        }
    });
    join_all(reports).await.into_iter().flatten().collect()
}

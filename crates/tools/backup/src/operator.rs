//! A session whose owner has the servers' key.

use std::sync::Arc;
use std::time::Duration;

use shoal_config::ClusterId;
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::{Answer, Change, Query};
use shoal_proto::recovery::Order;
use shoal_proto::{Caller, Capability, CapabilityKey, FileId, NodeId, Rights, ShardId, manager};
use shoal_rpc::Endpoint;
use shoal_session::{ManagerError, Managers, Outcome, Session};
use tokio::time::timeout;

use crate::Error;

/// Several failovers fit into this. A server that takes longer counts as out of reach.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Operator {
    pub(crate) cluster: ClusterId,
    pub(crate) session: Session,
    /// Other servers take it for a server.
    pub endpoint: Endpoint,
    key: CapabilityKey,
    managers: Managers,
}

impl Operator {
    /// `endpoint` must be a server's.
    pub fn new(cluster: ClusterId, session: Session, endpoint: &Endpoint) -> Self {
        let keys = endpoint.server_keys().expect("the endpoint is a server's");
        let managers = Managers::new(endpoint, session.map().managers(&[]));
        Self { cluster, session, endpoint: endpoint.clone(), key: keys.capability_key(), managers }
    }

    /// What an open for writing would give, whatever the file's mode.
    pub fn capability(&self, file: FileId) -> Capability {
        self.key.issue(self.session.id(), file, Rights::WRITE)
    }

    pub async fn order(&self, shard: ShardId, order: Order) -> Result<(), Error> {
        self.change(shard, Change::Order(self.capability(FileId::NONE), order.into()))
            .await
            .map(drop)
    }

    pub async fn change(&self, shard: ShardId, change: Change) -> Result<Answer, Error> {
        answer(shard, self.session.change(shard, Caller::root(), Vec::new(), change)).await
    }

    pub async fn query(&self, shard: ShardId, query: Query) -> Result<Answer, Error> {
        answer(shard, self.session.query(shard, Caller::root(), Vec::new(), query)).await
    }

    /// The managers' own, and never an earlier one.
    pub async fn map(&self) -> Result<Arc<ClusterMap>, Error> {
        match self.ask_managers(&manager::Request::Map { known: 0 }).await? {
            manager::Answer::Map(map) => Ok(map),
            _ => Err(ManagerError::Unexpected.into()),
        }
    }

    pub async fn forgotten_servers(&self) -> Result<Vec<NodeId>, Error> {
        match self.ask_managers(&manager::Request::Forgotten).await? {
            manager::Answer::Forgotten(servers) => Ok(servers),
            _ => Err(ManagerError::Unexpected.into()),
        }
    }

    pub async fn ask_managers(&self, request: &manager::Request) -> Result<manager::Answer, Error> {
        Ok(self.managers.call_within(PATIENCE, request).await?)
    }
}

async fn answer(shard: ShardId, call: impl Future<Output = Outcome>) -> Result<Answer, Error> {
    let outcome = timeout(PATIENCE, call).await.or(Err(Error::Silent(shard)))?;
    outcome.result.map_err(|refusal| Error::Refused(shard, refusal))
}

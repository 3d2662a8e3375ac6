//! Questions that operators and benchmarks ask about the cluster as a whole.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_proto::jobs;
use shoal_proto::level::Level;
use shoal_proto::manager::{self, Request, Status};
use shoal_proto::map::{ClusterMap, leap_millis};
use shoal_proto::meta::{Answer, Query, Report};
use shoal_proto::recovery::Recovery;
use shoal_proto::timeouts::INSPECTION_TIMEOUT;
use shoal_proto::{Caller, ShardId};
use tokio::time::timeout;

use crate::{ManagerError, Managers, Session};

impl Managers {
    pub async fn status(&self) -> Result<Status, ManagerError> {
        match self.call_within(INSPECTION_TIMEOUT, &Request::Status).await? {
            manager::Answer::Status(status) => Ok(*status),
            _ => Err(ManagerError::Unexpected),
        }
    }

    pub async fn map(&self) -> Result<Arc<ClusterMap>, ManagerError> {
        match self.call_within(INSPECTION_TIMEOUT, &Request::Map { known: 0 }).await? {
            manager::Answer::Map(map) => Ok(map),
            _ => Err(ManagerError::Unexpected),
        }
    }

    /// Only from level 6 on.
    pub async fn ask_about_jobs(
        &self,
        request: jobs::Request,
    ) -> Result<jobs::Answer, ManagerError> {
        match self.call_within(INSPECTION_TIMEOUT, &Request::Jobs(request)).await? {
            manager::Answer::Jobs(answer) => Ok(answer),
            _ => Err(ManagerError::Unexpected),
        }
    }

    /// `None` if the managers do not answer.
    pub async fn recovery(&self) -> Option<Recovery> {
        match self.call_within(INSPECTION_TIMEOUT, &Request::Recovery).await {
            Ok(manager::Answer::Recovery(recovery)) => Some(recovery),
            _ => None,
        }
    }
}

impl Session {
    /// `None` if the managers do not answer.
    pub async fn recovery(&self) -> Option<Recovery> {
        self.managers().recovery().await
    }

    /// What the last restore has drawn, or zero if there has been none.
    pub async fn generation(&self) -> Result<u32, ManagerError> {
        let map = self.map();
        if !map.has_level(Level::SIX) || leap_millis(map.epoch) == 0 {
            return Ok(0);
        }
        match self.managers().call(&Request::Generation).await? {
            manager::Answer::Generation(generation) => Ok(generation),
            _ => Err(ManagerError::Unexpected),
        }
    }

    /// The report of each shard that answers in time.
    pub async fn reports(&self, patience: Duration) -> BTreeMap<ShardId, Report> {
        let ask = async |shard| {
            let asked = self.query(shard, Caller::root(), Vec::new(), Query::Report);
            match timeout(patience, asked).await.ok()?.result {
                Ok(Answer::Report(report)) => Some((shard, *report)),
                _ => None,
            }
        };
        let shards = self.map().shard_ids();
        join_all(shards.map(ask)).await.into_iter().flatten().collect()
    }
}

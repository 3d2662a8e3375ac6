//! A server's way to the managers: straight there or, if that is slow, through a proxy.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::manager::{Answer, Request};
use shoal_rpc::Endpoint;
use tokio::time::sleep;

use crate::{ManagerError, Managers};

/// How long the direct way is tried alone.
const HEAD_START: Duration = Duration::from_millis(250);

/// Clones share their connections, and so what they have learned of which way works.
#[derive(Clone)]
pub struct Uplink {
    endpoint: Endpoint,
    pub(crate) direct: Managers,
    detour: Arc<Mutex<Option<Managers>>>,
}

impl Uplink {
    pub fn new(endpoint: &Endpoint, managers: &[String]) -> Self {
        let direct = Managers::new(endpoint, managers);
        Self { endpoint: endpoint.clone(), direct, detour: Arc::default() }
    }

    /// Names the metadata servers that may pass calls on.
    pub fn set_detours(&self, addresses: Vec<&str>) {
        *self.detour.lock() = Some(Managers::by_proxies(&self.endpoint, addresses));
    }

    pub(crate) async fn call_within(
        &self,
        limit: Duration,
        request: &Request,
    ) -> Result<Answer, ManagerError> {
        let by_detour = async {
            let detour = self.detour.lock().clone()?;
            sleep(HEAD_START).await;
            detour.call_within(limit, request).await.ok()
        };
        tokio::select! {
            biased;
            answer = self.direct.call_within(limit, request) => answer,
            Some(answer) = by_detour => Ok(answer),
        }
    }
}

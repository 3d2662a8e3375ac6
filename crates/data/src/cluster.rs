//! What the data path needs of a session.

use std::sync::Arc;

use shoal_proto::SessionId;
use shoal_proto::map::ClusterMap;
use shoal_rpc::{BoxFuture, Endpoint};

pub trait Cluster: Send + Sync + 'static {
    fn session(&self) -> SessionId;

    /// Authenticates as the session.
    fn endpoint(&self) -> &Endpoint;

    fn map(&self) -> Arc<ClusterMap>;

    /// Resolves once [`map`](Self::map) is of this epoch or later, which may be never.
    fn await_map(&self, epoch: u64) -> BoxFuture<'_, ()>;
}

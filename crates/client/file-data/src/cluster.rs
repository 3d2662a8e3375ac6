//! What the data path needs of a session.

use std::sync::Arc;

use shoal_proto::SessionId;
use shoal_proto::map::ClusterMap;
use shoal_rpc::{BoxFuture, Endpoint};
use shoal_session::{Pass, Session};

/// A [`Session`], or in tests a stand-in for one.
pub trait Cluster: Send + Sync + 'static {
    fn session(&self) -> SessionId;

    /// Authenticates as the session.
    fn endpoint(&self) -> &Endpoint;

    fn map(&self) -> Arc<ClusterMap>;

    /// A session that has ended gets no more maps, and can commit nothing.
    fn has_ended(&self) -> bool;

    /// Resolves once [`map`](Self::map) is of this epoch or later, or else after about a second.
    fn await_map(&self, epoch: u64) -> BoxFuture<'_, ()>;

    /// See [`Session::await_invitation`].
    fn await_invitation(&self, inline_bytes: usize) -> BoxFuture<'_, ()>;

    /// See [`Session::await_pass`].
    fn await_pass(&self) -> BoxFuture<'_, Option<Pass>>;

    /// See [`Session::suspect_crowd`].
    fn suspect_crowd(&self);
}

impl Cluster for Session {
    fn session(&self) -> SessionId {
        self.id()
    }

    fn endpoint(&self) -> &Endpoint {
        self.endpoint()
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.map()
    }

    fn has_ended(&self) -> bool {
        self.is_ended()
    }

    fn await_map(&self, epoch: u64) -> BoxFuture<'_, ()> {
        Box::pin(async move { drop(self.refresh_map(epoch).await) })
    }

    fn await_invitation(&self, inline_bytes: usize) -> BoxFuture<'_, ()> {
        Box::pin(self.await_invitation(inline_bytes))
    }

    fn await_pass(&self) -> BoxFuture<'_, Option<Pass>> {
        Box::pin(self.await_pass())
    }

    fn suspect_crowd(&self) {
        self.suspect_crowd();
    }
}

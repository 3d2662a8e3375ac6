//! The way to the object servers.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Reply, Request};
use shoal_proto::{NodeId, SessionId};

/// No answer came, and the request may or may not have been carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unreachable;

/// The object servers as one session reaches them.
pub trait Servers: Send + Sync + 'static {
    fn session(&self) -> SessionId;

    fn random(&self) -> u64;

    fn map(&self) -> Arc<ClusterMap>;

    /// Resolves once [`map`](Self::map) is of this epoch or later, which may be never.
    fn await_map(&self, epoch: u64) -> BoxFuture<'_, ()>;

    /// One attempt. It fails when the server is gone or silent, but never for being slow.
    fn call(
        &self,
        server: NodeId,
        request: Request,
        payload: Bytes,
    ) -> BoxFuture<'_, Result<(Reply, Bytes), Unreachable>>;
}

//! What the data path needs of a session.

use std::sync::Arc;
use std::time::Duration;

use shoal_proto::SessionId;
use shoal_proto::map::ClusterMap;
use shoal_proto::pool::PoolName;
use shoal_rpc::{BoxFuture, Endpoint};
use shoal_session::{Credit, Session};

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

    /// Whether the managers say, within a second, that no map is later than that of this epoch.
    fn is_latest(&self, _epoch: u64) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    /// See [`Session::await_credit`].
    fn await_credit(&self, bytes: u64) -> BoxFuture<'_, Option<Credit>>;

    /// See [`Session::suspect_congestion`].
    fn suspect_congestion(&self);

    /// Tells the shards that full disks have refused a write. True if deleted files are giving way.
    fn ask_for_room(&self, _: PoolName) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }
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

    fn is_latest(&self, epoch: u64) -> BoxFuture<'_, bool> {
        Box::pin(async move {
            self.latest_map(Duration::from_secs(1)).await.is_some_and(|map| map.epoch == epoch)
        })
    }

    fn await_credit(&self, bytes: u64) -> BoxFuture<'_, Option<Credit>> {
        Box::pin(self.await_credit(bytes))
    }

    fn suspect_congestion(&self) {
        self.suspect_congestion();
    }

    fn ask_for_room(&self, pool: PoolName) -> BoxFuture<'_, bool> {
        Box::pin(self.ask_for_room(pool))
    }
}

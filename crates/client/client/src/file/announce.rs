//! How a writer has the clients that map its file catch up, before its call returns.

use shoal_proto::meta::Query;
use shoal_proto::{Caller, Errno, FileId, level3};
use tokio::time::Instant;

use super::handle::File;
use crate::Client;
use crate::connection::unpack;

impl Client {
    /// Returns once the other clients that [map](crate::MappingHold) the file have acknowledged this version,
    /// or have been evicted. Tells whether any are left. It ends a call that began when `called`.
    pub async fn announce(
        &self,
        file: FileId,
        version: u64,
        called: Instant,
    ) -> Result<bool, Errno> {
        if self
            .current()
            .files
            .get(file)
            .is_some_and(|it| !it.state.lock().needs_announcing(version))
        {
            return Ok(false);
        }
        let waited_ms = called.elapsed().as_millis().try_into().unwrap_or(u16::MAX);
        let query = Query::Announce { file, version, waited_ms };
        let outcome = self.query(file.shard(), &Caller::root(), query).await;
        match level3::lift_announced(outcome) {
            Err(Errno::Stale) => Ok(false),
            answer => unpack!(answer?, HasMappers(has_mappers) => has_mappers),
        }
    }
}

impl File {
    /// Whether another client's kernel would miss a write that was not committed and announced.
    pub fn is_beside_pages(&self) -> bool {
        self.latest_inode().state.lock().is_mapped_elsewhere()
    }

    /// As [`Client::announce`], for our commits so far. Calls for one version share a request.
    pub async fn announce(&self, called: Instant) -> Result<(), Errno> {
        // Also after an eviction, which may have come just after a commit.
        let inode = self.latest_inode();
        let (ours, grants) =
            (*inode.data.versions().end(), inode.state.lock().begin_announcement());
        let Some(grants) = grants.filter(|_| self.is_writable()) else { return Ok(()) };
        let (version, told) = {
            let mut latest = inode.announced.lock();
            if latest.0 < ours {
                *latest = (ours, Default::default());
            }
            latest.clone()
        };
        let tell = async || {
            if !self.client.announce(self.id(), version, called).await? {
                inode.state.lock().on_no_mappers(grants);
            }
            Ok(())
        };
        told.get_or_try_init(tell).await.copied()
    }
}

//! How a writer has the clients that map its file catch up, before its call returns.

use std::sync::atomic::Ordering::SeqCst;

use shoal_proto::meta::Query;
use shoal_proto::timeouts::RENEWAL_PERIOD;
use shoal_proto::{Caller, Errno, FileId, level3};
use tokio::time::{Instant, timeout};

use crate::request::unpack;
use crate::{Client, File};

impl Client {
    /// Tells the shard which version of a file we have caught up with, or that our pages are gone.
    /// The result ends when a later one is announced, or it is time to tell again.
    pub async fn caught_up(
        &self,
        file: FileId,
        seen: Option<u64>,
    ) -> impl Future<Output = ()> + use<> {
        let mut announced = self.current().announced.subscribe();
        let _repeated =
            self.query(file.shard(), &Caller::root(), Query::CaughtUp { file, seen }).await;
        async move {
            let next = async { while announced.recv().await.is_ok_and(|it| it != file) {} };
            let _is_time = timeout(RENEWAL_PERIOD, next).await;
        }
    }

    /// Returns once the other clients that [map](crate::MappingHold) the file have acknowledged this version,
    /// or have been evicted. Tells whether any are left. It ends a call that began when `called`.
    pub async fn announce(
        &self,
        file: FileId,
        version: u64,
        called: Instant,
    ) -> Result<bool, Errno> {
        let waited_ms = called.elapsed().as_millis().try_into().unwrap_or(u16::MAX);
        let query = Query::Announce { file, version, waited_ms };
        let outcome = self.query(file.shard(), &Caller::root(), query).await;
        unpack!(level3::lift_announced(outcome)?, HasMappers(has_mappers) => has_mappers)
    }
}

impl File {
    /// Whether another client's kernel would miss a write that was not committed and announced.
    pub fn is_beside_pages(&self) -> bool {
        !self.latest_inode().beside_pages.lock().is_empty()
    }

    /// As [`Client::announce`], for our commits so far. Calls for one version share a request.
    pub async fn announce(&self, called: Instant) {
        let Some((_, inode)) = self.present().filter(|_| self.is_writable()) else { return };
        let (ours, grants) = (*inode.data.versions().end(), inode.beside_pages.lock().end);
        if inode.is_private.load(SeqCst) {
            return;
        }
        let (version, told) = {
            let mut latest = inode.announced.lock();
            if latest.0 < ours {
                *latest = (ours, Default::default());
            }
            latest.clone()
        };
        let tell = async || {
            if !self.client.announce(self.id(), version, called).await? {
                inode.beside_pages.lock().start = grants;
            }
            Ok::<_, Errno>(())
        };
        let _left_to_the_next = told.get_or_try_init(tell).await;
    }
}

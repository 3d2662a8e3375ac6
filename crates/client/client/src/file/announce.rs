//! How a client whose kernel has pages of a file hears of the others' syncs, before those return.

use std::sync::atomic::Ordering::SeqCst;

use shoal_proto::level::Level;
use shoal_proto::meta::Query;
use shoal_proto::timeouts::RENEWAL_PERIOD;
use shoal_proto::{Caller, FileId};
use tokio::time::timeout;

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
        if self.map().level.active >= Level::SAFEGUARDS {
            let _repeated =
                self.query(file.shard(), &Caller::root(), Query::CaughtUp { file, seen }).await;
        }
        async move {
            let next = async { while announced.recv().await.is_ok_and(|it| it != file) {} };
            let _is_time = timeout(RENEWAL_PERIOD, next).await;
        }
    }
}

impl File {
    /// Returns once those who have pages of the file have [caught up](Client::caught_up) with our commits, or have had
    /// a lease's time for it.
    pub async fn announce(&self) {
        let Some((_, inode)) = self.present().filter(|_| self.is_writable()) else { return };
        let version = *inode.data.versions().end();
        if version <= inode.announced.load(SeqCst)
            || inode.is_private.load(SeqCst)
            || self.client.map().level.active < Level::SAFEGUARDS
        {
            return;
        }
        let Ok(binding) = self.binding().await else { return };
        let query = Query::Announce { capability: binding.permit.capability, version };
        if binding.permit.query(query).await.is_ok() {
            inode.announced.fetch_max(version, SeqCst);
        }
    }
}

//! How a client whose kernel has pages to store into hears of the others' writes, before those return.

use std::ops::Range;

use shoal_proto::lock::UseMode;
use shoal_proto::meta::Query;
use shoal_proto::timeouts::RENEWAL_PERIOD;
use shoal_proto::{Caller, Errno, FileId};
use tokio::time::timeout;

use super::{Hold, HoldId, Use};
use crate::Client;
use crate::request::unpack;

/// While this lives, each write to the file by another client waits until it is acknowledged, or this client
/// is evicted.
pub struct MappingHold(Hold);

/// Speaks for a [`MappingHold`], and does not keep it.
pub struct Acknowledger {
    client: Client,
    file: FileId,
    hold: HoldId,
}

impl Client {
    /// To be awaited before the first page is fetched. No page will be older than version `seen`.
    pub async fn hold_mapping(&self, file: FileId, seen: u64) -> Result<MappingHold, Errno> {
        let hold = MappingHold(Hold::new(self, (file, UseMode::Map), seen, Use::default));
        self.log_use(hold.0.key).await?;
        Ok(hold)
    }

    /// The bytes that others have changed between two versions, if the shard knows.
    pub async fn changes(&self, file: FileId, since: u64, until: u64) -> Option<Vec<Range<u64>>> {
        let query = Query::Changes { file, since, until };
        let answer = self.query(file.shard(), &Caller::root(), query).await.ok()?;
        unpack!(answer, Ranges(ranges) => ranges).ok()
    }
}

impl MappingHold {
    /// Returns once it holds in the present session. An eviction ends it until then.
    pub async fn renew(&self) -> Result<(), Errno> {
        self.0.client.log_use(self.0.key).await
    }

    pub fn acknowledger(&self) -> Acknowledger {
        let Hold { ref client, key: (file, _), id } = self.0;
        Acknowledger { client: client.clone(), file, hold: id }
    }
}

impl Acknowledger {
    /// As [`Self::report`], and returns when a later version is announced, or it is time to look for one: a writer
    /// may die between its commit and its announcement.
    pub async fn acknowledge(&self, seen: u64) {
        let Self { client, file, .. } = self;
        let mut announced = client.current().announced.subscribe();
        let _repeated = self.report(seen).await;
        let next = async { while announced.recv().await.is_ok_and(|it| it != *file) {} };
        let _is_time = timeout(RENEWAL_PERIOD, next).await;
    }

    /// Says that no page is older than version `seen`. The shard hears of the oldest version among all of the
    /// client's holds on the file. After an eviction this also has the use logged for the new session.
    pub async fn report(&self, seen: u64) -> Result<(), Errno> {
        let Self { ref client, file, hold } = *self;
        let key = (file, UseMode::Map);
        let mut version = seen;
        client.update_use(key, |Use { holds, .. }| {
            holds.send_modify(|all| _ = all.entry(hold).and_modify(|it| *it = seen.max(*it)));
            version = holds.borrow().values().copied().fold(seen, u64::min);
        });
        client.log_use(key).await?;
        let query = Query::Acknowledge { file, version };
        client.query(file.shard(), &Caller::root(), query).await.map(drop)
    }
}

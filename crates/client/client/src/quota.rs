//! Setting quotas, and adding up what the shards say of them.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use shoal_proto::meta::{Change, PAGE_ITEMS, Query};
use shoal_proto::quota::{Account, Amount, QUOTA_MASTER, SetLimit, Usage};
use shoal_proto::timeouts::{CALL_TIMEOUT, RESEND_PERIOD};
use shoal_proto::{Caller, Errno, ShardId};
use tokio::time::{sleep, timeout};

use crate::Client;
use crate::request::unpack;

impl Client {
    /// Returns once every shard keeps to the limit.
    pub async fn set_limit(&self, caller: &Caller, set: SetLimit) -> Result<(), Errno> {
        let limit = |page: &Vec<Usage>| {
            let usage = page.first().filter(|usage| usage.account == set.account);
            usage.map_or(Amount::UNLIMITED, |usage| usage.limit)
        };
        let spread = async {
            loop {
                // Each time, since a rival may have replaced the limit before we have seen it everywhere.
                self.change(QUOTA_MASTER, caller, Change::SetLimit(set)).await?;
                sleep(RESEND_PERIOD / 10).await;
                let pages = self.usage_by_shard(caller, set.account, 1).await?;
                if pages.iter().map(limit).all(|limit| set.apply(limit) == limit) {
                    return Ok(());
                }
            }
        };
        timeout(CALL_TIMEOUT, spread).await.unwrap_or(Err(Errno::TimedOut))
    }

    /// Up to `count` accounts from `first` on, of those that `caller` may see and that have a limit or have
    /// used anything. Shards are asked one by one, so changes during the call may count or not.
    pub async fn usage(
        &self,
        caller: &Caller,
        first: Account,
        count: u16,
    ) -> Result<Vec<Usage>, Errno> {
        let mut sums = BTreeMap::<_, Usage>::new();
        for usage in self.usage_by_shard(caller, first, count).await?.into_iter().flatten() {
            sums.entry(usage.account).and_modify(|sum| sum.used += usage.used).or_insert(usage);
        }
        let sums = sums.into_values().take(PAGE_ITEMS.min(count.into()));
        Ok(sums.map(|sum| Usage { used: sum.used.positive(), ..sum }).collect())
    }

    async fn usage_by_shard(
        &self,
        caller: &Caller,
        first: Account,
        count: u16,
    ) -> Result<Vec<Vec<Usage>>, Errno> {
        try_join_all((0..self.map().shards.len() as u16).map(|shard| async move {
            let answer = self.query(ShardId(shard), caller, Query::Usage { first, count }).await?;
            unpack!(answer, Usage(page) => page)
        }))
        .await
    }
}

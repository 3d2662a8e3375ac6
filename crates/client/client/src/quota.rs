//! Setting quotas, and adding up what the shards say of them.

use std::collections::BTreeMap;
use std::iter::zip;
use std::time::Duration;

use futures_util::future::try_join_all;
use shoal_proto::meta::{Change, PAGE_ITEMS, Query};
use shoal_proto::quota::{Account, Amount, Policy, QUOTA_MASTER, SetLimit, Usage, as_limit};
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
            // Without the managers it fails before it has changed anything.
            self.all_shards().await?;
            loop {
                // Each time, since a rival may have replaced the limit before we have seen it everywhere.
                self.change(QUOTA_MASTER, caller, Change::SetLimit(set)).await?;
                sleep(RESEND_PERIOD / 10).await;
                let policy = self.policies(caller, vec![set.account]).await?.pop();
                let is_new = |limit: Amount| match policy {
                    Some(policy) => limit == policy.working_limit(),
                    None => zip([set.bytes, set.inodes], limit.parts())
                        .all(|(new, limit)| new.is_none_or(|new| as_limit(new) == limit)),
                };
                if self.usage_by_shard(caller, set.account, 1).await?.iter().map(limit).all(is_new)
                {
                    return Ok(());
                }
            }
        };
        timeout(CALL_TIMEOUT, spread).await.unwrap_or(Err(Errno::TimedOut))
    }

    /// Has a project keep deleted files for `time`. Returns once every shard does.
    pub async fn set_retention(
        &self,
        caller: &Caller,
        project: u32,
        time: Duration,
    ) -> Result<(), Errno> {
        let same_limits = SetLimit::hard(Account::Project(project), None, None);
        let set = Change::SetLimit(SetLimit { retention: Some(time), ..same_limits });
        let spread = async {
            // Without the managers it fails before it has changed anything.
            self.all_shards().await?;
            loop {
                self.change(QUOTA_MASTER, caller, set.clone()).await?;
                sleep(RESEND_PERIOD / 10).await;
                let shards = self.all_shards().await?.into_iter();
                let known = try_join_all(shards.map(|at| self.retention(at, caller, project)));
                if known.await?.iter().all(|it| *it == time) {
                    return Ok(());
                }
            }
        };
        timeout(CALL_TIMEOUT, spread).await.unwrap_or(Err(Errno::TimedOut))
    }

    /// For how long a project keeps deleted files, as far as `shard` knows.
    pub async fn retention(
        &self,
        shard: ShardId,
        caller: &Caller,
        project: u32,
    ) -> Result<Duration, Errno> {
        unpack!(self.query(shard, caller, Query::Retention(project)).await?, Retention(time) => time)
    }

    /// Up to `count` accounts: `first`, and the next that `caller` may see and that have a limit or have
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
        sums.entry(first).or_insert(Usage::new(first, Amount::ZERO, Amount::UNLIMITED));
        let mut sums = Vec::from_iter(sums.into_values().take(PAGE_ITEMS.min(count.into())));
        let accounts = sums.iter().map(|sum| sum.account).collect();
        let mut policies = self.policies(caller, accounts).await?.into_iter();
        for sum in &mut sums {
            (sum.used, sum.policy) = (sum.used.positive(), policies.next());
        }
        Ok(sums)
    }

    /// What a project uses, and the limit that it can count on. `None` if it has none.
    pub(crate) async fn project_room(&self, project: u32) -> Result<Option<Usage>, Errno> {
        if project == 0 {
            return Ok(None);
        }
        // All ask in one name, so that a relay can ask once for all.
        let answer = self.query(QUOTA_MASTER, &Caller::root(), Query::ProjectRoom(project)).await?;
        unpack!(answer, Usage(mut usage) => usage.pop())
    }

    async fn policies(
        &self,
        caller: &Caller,
        accounts: Vec<Account>,
    ) -> Result<Vec<Policy>, Errno> {
        let answer = self.query(QUOTA_MASTER, caller, Query::Policies(accounts)).await?;
        unpack!(answer, Policies(policies) => policies)
    }

    async fn usage_by_shard(
        &self,
        caller: &Caller,
        first: Account,
        count: u16,
    ) -> Result<Vec<Vec<Usage>>, Errno> {
        try_join_all(self.all_shards().await?.into_iter().map(|shard| async move {
            let answer = self.query(shard, caller, Query::Usage { first, count }).await?;
            unpack!(answer, Usage(page) => page)
        }))
        .await
    }
}

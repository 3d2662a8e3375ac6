//! Brings the shards to one retention time for each project.
//!
//! The quota master tells the others its own settings. But if it has gone back to before a project's first one, the
//! others keep the project's deleted files, and it does not.

use futures_util::future::try_join_all;
use shoal_client::Client;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, QUOTA_MASTER};
use shoal_proto::{Caller, Errno};

pub async fn match_times(client: &Client) -> Result<(), Errno> {
    let (root, mut next) = (Caller::root(), Some(0));
    while let Some(first) = next {
        let page = client.usage(&root, Account::Project(first), PAGE_ITEMS as u16).await?;
        for project in page.iter().map(|usage| usage.account.id()) {
            let of = |shard| client.retention(shard, &root, project);
            if of(QUOTA_MASTER).await?.is_zero() {
                let times = try_join_all(client.map().shard_ids().map(of)).await?;
                if let Some(longest) = times.into_iter().max().filter(|it| !it.is_zero()) {
                    client.set_retention(&root, project, longest).await?;
                }
            }
        }
        next = page.get(PAGE_ITEMS - 1).and_then(|last| last.account.id().checked_add(1));
    }
    Ok(())
}

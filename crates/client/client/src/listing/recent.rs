//! Has the `stat`s that follow a listing fetch whole pages of attributes.
//!
//! A glob needs none, a rank needs its own file's, and `ls -l` and `du` need all. Only their lookups tell them
//! apart, and those may come after the directory is closed. So the client remembers where the pages began.

use std::time::Duration;

use shoal_proto::meta::Query;
use shoal_proto::{Caller, FileId, Name};
use tokio::time::timeout;

use super::{Attributes, Lister, ListingMemory, attrs_in};
use crate::{Budget, Client};

/// How long a lookup waits for its page. Some of the page's inodes may be on a shard that is away.
const PAGE_TIMEOUT: Duration = Duration::from_millis(250);

impl Client {
    /// A shard had to be asked for `name`, and had it. The names around it may be wanted next.
    pub(crate) async fn fetch_listed_page(&self, caller: &Caller, dir: FileId, name: &Name) {
        let due = self.peek(|cache, _| {
            let (shard, _) = cache.locate(dir, name);
            Some((shard, cache.hints.listings.count(dir, shard, name)?))
        });
        let Some((shard, after)) = due else { return };
        let (client, caller) = (self.clone(), caller.clone());
        let memory = ListingMemory::new(Budget::unlimited());
        let lister = Lister { client, caller, dir, attributes: Attributes::Cached, memory };
        let fetch = self.0.runtime.spawn(async move {
            let page = lister.page(shard, Query::Glance { dir, after }).await?;
            let files = page.names.iter().map(|listed| listed.entry.file).collect();
            lister.complete(files, attrs_in([page].into_iter())).await
        });
        let _or_each_name_is_looked_up = timeout(PAGE_TIMEOUT, fetch).await;
    }
}

//! Has the `stat`s that follow a listing fetch whole pages of attributes.
//!
//! A glob needs none, a rank needs its own file's, and `ls -l` and `du` need all. Only their lookups tell them
//! apart, and those may come after the directory is closed. So the client remembers where the pages began.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_proto::meta::Query;
use shoal_proto::{Caller, FileId, Name, ShardId};
use tokio::time::timeout;

use super::{Attributes, KeptPage, Lister, ListingMemory, attrs_in};
use crate::lookup::StripeAttrs;
use crate::{Budget, Client};

const MOST_DIRECTORIES: usize = 32;
/// A page is fetched once it has had a lookup for every so many of its names. It costs a shard about as
/// much as 50 lookups.
const NAMES_PER_LOOKUP: u64 = 256;
/// How long a lookup waits for its page. Some of the page's inodes may be on a shard that is away.
const PAGE_TIMEOUT: Duration = Duration::from_millis(250);

/// For each page that is yet to be fetched, how many more lookups that takes, by its stripe and the name
/// after which it begins.
type Pages = BTreeMap<(ShardId, Option<Name>), u64>;

/// What the client last saw of a few large directories, the latest first.
#[derive(Default)]
pub struct RecentListings {
    pages: VecDeque<(FileId, Pages)>,
    /// What a `stat` found.
    stripes: VecDeque<StripeAttrs>,
}

impl RecentListings {
    pub(super) fn note(&mut self, dir: FileId, pages: &[KeptPage]) {
        let mut start = 0;
        let pages = pages.iter().map(|page| {
            let names = page.end - std::mem::replace(&mut start, page.end);
            ((page.shard, page.after.clone()), names.div_ceil(NAMES_PER_LOOKUP))
        });
        self.pages.retain(|(other, _)| *other != dir);
        self.pages.truncate(MOST_DIRECTORIES - 1);
        self.pages.push_front((dir, pages.collect()));
    }

    pub(crate) fn note_stripes(&mut self, stripes: StripeAttrs) {
        self.stripes.retain(|other| other[0].1.file != stripes[0].1.file);
        self.stripes.truncate(MOST_DIRECTORIES - 1);
        self.stripes.push_front(stripes);
    }

    pub(crate) fn stripes(&self, dir: FileId) -> Option<StripeAttrs> {
        self.stripes.iter().find(|stripes| stripes[0].1.file == dir).cloned()
    }

    /// Counts a lookup. Returns the name after which its page begins, if that is now due.
    fn count(&mut self, dir: FileId, shard: ShardId, name: &Name) -> Option<Option<Name>> {
        let (_, pages) = self.pages.iter_mut().find(|(listed, _)| *listed == dir)?;
        let ((_, after), left) =
            pages.range_mut((shard, None)..(shard, Some(name.clone()))).next_back()?;
        *left = left.checked_sub(1)?;
        (*left == 0).then(|| after.clone())
    }
}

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

//! Where the pages of recent listings began, and how many lookups each has had since.

use std::collections::{BTreeMap, VecDeque};

use shoal_proto::{FileId, Name, ShardId};

use crate::lookup::StripeAttrs;

const MOST_DIRECTORIES: usize = 32;
/// A page is fetched once it has had a lookup for every so many of its names. It costs a shard about as
/// much as 50 lookups.
const NAMES_PER_LOOKUP: u64 = 256;

/// A page's stripe, and the name after which the page begins.
type PageStart = (ShardId, Option<Name>);
/// For each page that is yet to be fetched, how many more lookups that takes.
type Pages = BTreeMap<PageStart, u64>;

/// What the client last saw of a few large directories, the latest first.
#[derive(Default)]
pub struct RecentListings {
    pages: VecDeque<(FileId, Pages)>,
    /// What a `stat` found.
    stripes: VecDeque<StripeAttrs>,
}

impl RecentListings {
    /// Each page comes with the position after its last name.
    pub fn note(&mut self, dir: FileId, pages: impl Iterator<Item = (PageStart, u64)>) {
        let mut start = 0;
        let pages = pages.map(|(page, end)| {
            let names = end - std::mem::replace(&mut start, end);
            (page, names.div_ceil(NAMES_PER_LOOKUP))
        });
        self.pages.retain(|(other, _)| *other != dir);
        self.pages.truncate(MOST_DIRECTORIES - 1);
        self.pages.push_front((dir, pages.collect()));
    }

    pub fn note_stripes(&mut self, stripes: StripeAttrs) {
        self.stripes.retain(|other| other[0].1.file != stripes[0].1.file);
        self.stripes.truncate(MOST_DIRECTORIES - 1);
        self.stripes.push_front(stripes);
    }

    pub fn stripes(&self, dir: FileId) -> Option<StripeAttrs> {
        self.stripes.iter().find(|stripes| stripes[0].1.file == dir).cloned()
    }

    /// Counts a lookup. Returns the name after which its page begins, if that is now due.
    pub fn count(&mut self, dir: FileId, shard: ShardId, name: &Name) -> Option<Option<Name>> {
        let (_, pages) = self.pages.iter_mut().find(|(listed, _)| *listed == dir)?;
        let ((_, after), left) =
            pages.range_mut((shard, None)..(shard, Some(name.clone()))).next_back()?;
        *left = left.checked_sub(1)?;
        (*left == 0).then(|| after.clone())
    }
}

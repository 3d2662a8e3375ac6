//! Checks the names against the inodes, in memory that does not grow with the number of files.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use serde::Serialize;
use shoal_backup::Snapshot;
use shoal_proto::meta::Table;
use shoal_proto::{FileId, HashSet, NameKey};
use shoal_session::Session;
use tokio::time::sleep;

use crate::balance::{Balance, Bucket};
use crate::census::{Census, Flaw};
use crate::shards::Shards;
use crate::{EXAMPLES, Error, LOOKS, PAUSE, Progress};

/// About how many inodes one census takes in. Each needs up to 150 bytes.
const CENSUS_INODES: u64 = 2 << 20;
/// A bucket whose inodes are lost may still have so many names.
const LEAST_BUCKET_INODES: u64 = 64;

/// How often a flaw must be seen if its inode changes in between. Renames can fake a flaw, but not so often in a row.
const BUSY_LOOKS: usize = 12;

/// Each needs about 150 bytes.
const MOST_FOUND: usize = 4 << 20;

/// The names and the inodes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tree {
    /// Inodes that are linked and are not directories.
    pub files: u64,
    /// The root is one.
    pub directories: u64,
    /// Names whose inode or directory is not there.
    pub dangling_names: u64,
    /// Linked inodes with no name or a misplaced one, and directories that are their own ancestors.
    pub unreachable_inodes: u64,
    /// Inodes whose parent, or count of links, entries or stripes, is not what was found.
    pub miscounted_inodes: u64,
    /// Some of these, in words.
    pub flaws: Vec<String>,
    /// Up to [`MOST_FOUND`] of them, for a repair.
    #[serde(skip)]
    pub(crate) found: Vec<Flaw>,
    /// The inodes that change too often to be mended, and all files that had more names than links at every look.
    #[serde(skip)]
    pub(crate) restless: BTreeSet<FileId>,
}

/// What one reading of all inodes and names has left in doubt.
struct Look {
    /// With the number of inodes in each.
    doubtful: BTreeMap<Bucket, u64>,
    /// Those of the buckets that were in its focus.
    flaws: BTreeSet<Flaw>,
}

impl Look {
    fn of(mut balance: Balance, census: Census<'_>) -> Self {
        let cyclic = balance.take_cycles();
        Self { doubtful: balance.doubtful(&cyclic).collect(), flaws: census.flaws(&cyclic) }
    }
}

/// A tree that is sound and quiet takes one look. Work that is under way upsets other buckets at each
/// look and damage the same, so the doubtful ones soon fit into a census.
pub async fn check(session: &Session, progress: Progress<'_>) -> Result<Tree, Error> {
    let mut tree = Tree::default();
    let mut doubtful = tree.look(session, &HashSet::default(), progress).await?.doubtful;
    while !doubtful.is_empty() {
        let (focus, mut suspects) = (take_focus(&mut doubtful), Suspects::default());
        while suspects.need_a_look() {
            sleep(PAUSE).await;
            let look = tree.look(session, &focus, progress).await?;
            doubtful.retain(|bucket, _| look.doubtful.contains_key(bucket));
            suspects.narrow(look.flaws);
        }
        let busy = suspects.busy();
        tree.restless.extend(busy.iter().filter_map(Flaw::needs_rest).chain(suspects.undercounted));
        suspects.unchanged.into_iter().chain(busy).for_each(|flaw| tree.note(flaw));
    }
    Ok(tree)
}

/// As many of the buckets as fit into one census.
fn take_focus(doubtful: &mut BTreeMap<Bucket, u64>) -> HashSet<Bucket> {
    let (mut focus, mut inodes) = (HashSet::default(), 0);
    while inodes < CENSUS_INODES
        && let Some((bucket, count)) = doubtful.pop_first()
    {
        focus.insert(bucket);
        inodes += count.max(LEAST_BUCKET_INODES);
    }
    focus
}

/// An inode that has more names than links, if there is one. Renames can hide it from [`check`], but not from this.
pub(crate) async fn find_overnamed(
    snapshot: &Snapshot<'_>,
    name_key: NameKey,
    progress: Progress<'_>,
) -> Result<Option<FileId>, shoal_backup::Error> {
    let look = async |focus| {
        let counts = RefCell::new((Balance::new(name_key), Census::new(&focus, name_key)));
        for prefix in shoal_namespace::tree_prefixes() {
            let read = async |shard| {
                let count = |key: &[u8], value: &[u8]| {
                    let row = shoal_namespace::tree_row(key, value)?;
                    let (balance, census) = &mut *counts.borrow_mut();
                    balance.count(shard, &row);
                    census.count(shard, row);
                    progress(1);
                    Some(())
                };
                snapshot.read_rows(shard, &prefix, count).await
            };
            try_join_all(snapshot.shards().map(read)).await?;
        }
        let (balance, census) = counts.into_inner();
        Ok::<_, shoal_backup::Error>(Look::of(balance, census))
    };
    let mut doubtful = look(HashSet::default()).await?.doubtful;
    while !doubtful.is_empty() {
        let flaws = look(take_focus(&mut doubtful)).await?.flaws;
        let overnamed = flaws.iter().find_map(|flaw| match flaw {
            Flaw::SecondName { link, .. } => Some(link.file),
            _ => flaw.undercounted(),
        });
        if overnamed.is_some() {
            return Ok(overnamed);
        }
    }
    Ok(None)
}

/// What every look so far has seen.
#[derive(Default)]
struct Suspects {
    looks: usize,
    unchanged: BTreeSet<Flaw>,
    timeless: BTreeSet<Flaw>,
    undercounted: BTreeSet<FileId>,
}

impl Suspects {
    fn narrow(&mut self, seen: BTreeSet<Flaw>) {
        fn keep<T: Ord>(earlier: &mut BTreeSet<T>, looks: usize, seen: impl Iterator<Item = T>) {
            *earlier = seen.filter(|it| looks == 0 || earlier.contains(it)).collect();
        }
        keep(&mut self.undercounted, self.looks, seen.iter().filter_map(Flaw::undercounted));
        keep(&mut self.timeless, self.looks, seen.iter().cloned().map(Flaw::timeless));
        keep(&mut self.unchanged, self.looks, seen.into_iter());
        self.looks += 1;
    }

    /// The flaws whose inodes have changed between looks.
    fn busy(&self) -> BTreeSet<Flaw> {
        &self.timeless - &self.unchanged.iter().cloned().map(Flaw::timeless).collect()
    }

    fn need_a_look(&self) -> bool {
        match self.looks {
            0 => true,
            1..LOOKS => !self.timeless.is_empty() || !self.undercounted.is_empty(),
            looks => looks < BUSY_LOOKS && self.timeless.len() > self.unchanged.len(),
        }
    }
}

impl Tree {
    async fn look(
        &mut self,
        session: &Session,
        focus: &HashSet<Bucket>,
        progress: Progress<'_>,
    ) -> Result<Look, Error> {
        let shards = Shards::of(session, progress).await;
        let name_key = session.map().name_key;
        let (mut balance, mut census) = (Balance::new(name_key), Census::new(focus, name_key));
        for table in [Table::Inodes, Table::Names] {
            let count = |shard, row| {
                balance.count(shard, &row);
                census.count(shard, row);
            };
            shards.scan(table, count).await?;
        }
        (self.files, self.directories) = (balance.files, balance.directories);
        Ok(Look::of(balance, census))
    }

    fn note(&mut self, flaw: Flaw) {
        let count = match flaw {
            Flaw::Dangling { .. } => &mut self.dangling_names,
            Flaw::Unreachable { .. } | Flaw::Cyclic { .. } | Flaw::Misplaced { .. } => {
                &mut self.unreachable_inodes
            }
            Flaw::Miscounted { .. }
            | Flaw::SecondName { .. }
            | Flaw::WrongParent { .. }
            | Flaw::StripesDiffer { .. }
            | Flaw::LacksStripes { .. } => &mut self.miscounted_inodes,
        };
        *count += 1;
        if *count <= EXAMPLES as u64 {
            self.flaws.push(flaw.to_string());
        }
        if self.found.len() < MOST_FOUND {
            self.found.push(flaw);
        }
    }
}

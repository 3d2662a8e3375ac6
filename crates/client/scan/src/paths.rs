//! Finds the paths of inodes for root, by reading names until it has met as many as each has links.
//!
//! A directory knows its parent, so only that is read. A file knows nothing, but most of its names lie on its own
//! shard, which is read first.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use futures_util::future::try_join_all;
use shoal_client::Client;
use shoal_proto::feed::Place;
use shoal_proto::meta::{Answer, PAGE_ITEMS, Query, Row, Table};
use shoal_proto::{Attr, Caller, Errno, FileId, ShardId};

/// A rename can take a name past a search.
const ATTEMPTS: u32 = 5;

/// `ENOENT` for an inode that has no name, and `EBUSY` if its names were not all found.
type Found<T> = BTreeMap<FileId, Result<BTreeSet<T>, Errno>>;

/// Each path is from `top`, and begins with no slash. Names that lie outside `top` are left out.
pub async fn paths_of(
    client: &Client,
    caller: &Caller,
    top: FileId,
    files: &BTreeSet<FileId>,
) -> Result<Found<PathBuf>, Errno> {
    let finder = Finder { client, caller, shards: client.all_shards().await? };
    let mut places = Found::from([FileId::ROOT, top].map(|end| (end, Ok(BTreeSet::new()))));
    let mut wanted = files.clone();
    loop {
        wanted.retain(|file| !places.contains_key(file));
        if wanted.is_empty() {
            return Ok(files.iter().map(|file| (*file, paths(&places, top, *file))).collect());
        }
        let found = finder.places(wanted).await?;
        wanted = found.values().flatten().flatten().map(|place| place.dir).collect();
        places.extend(found);
    }
}

fn paths(places: &Found<Place>, top: FileId, file: FileId) -> Result<BTreeSet<PathBuf>, Errno> {
    if file == top {
        return Ok([PathBuf::new()].into());
    }
    let path = |place: &Place| {
        let (mut names, mut dir) = (vec![&place.name], place.dir);
        while dir != top && dir != FileId::ROOT {
            // Renames can show a cycle that never was.
            let above = places[&dir].iter().flatten().next().filter(|_| names.len() < places.len());
            let above = above.ok_or(Errno::Busy)?;
            names.push(&above.name);
            dir = above.dir;
        }
        let names = names.iter().rev().map(|name| OsStr::from_bytes(name.as_bytes()));
        Ok((dir == top).then(|| names.collect()))
    };
    let own = places[&file].as_ref().map_err(|errno| *errno)?;
    own.iter().map(path).filter_map(Result::transpose).collect()
}

struct Finder<'a> {
    client: &'a Client,
    caller: &'a Caller,
    shards: Vec<ShardId>,
}

/// The inodes that lack names yet, and the names that have been met.
struct Search {
    lacking: BTreeMap<FileId, Attr>,
    met: BTreeMap<FileId, BTreeSet<Place>>,
    /// It reads all names for a file with several links, so it meets each link that stays where it is.
    is_thorough: bool,
}

fn name_count(attr: &Attr) -> usize {
    if attr.parent.is_some() { 1 } else { attr.links as usize }
}

impl Finder<'_> {
    async fn places(&self, files: BTreeSet<FileId>) -> Result<Found<Place>, Errno> {
        let mut found = Found::from_iter(files.iter().map(|file| (*file, Err(Errno::NotFound))));
        let mut before = self.named(files).await?;
        for attempt in 1..=ATTEMPTS {
            let is_last = attempt == ATTEMPTS;
            let mut met = self.search(before.clone(), is_last).await?;
            let mut after = self.named(before.keys().copied().collect()).await?;
            after.retain(|file, attr| {
                let old = &before[file];
                let whole = met.remove(file).filter(|it| it.len() >= name_count(old));
                // With several links, one that is renamed may have been met twice, and another not at all.
                let is_sure =
                    old.changed == attr.changed || whole.is_some() && name_count(old) == 1;
                if is_sure || is_last {
                    found.insert(*file, whole.ok_or(Errno::Busy));
                }
                !is_sure
            });
            before = after;
        }
        Ok(found)
    }

    async fn search(
        &self,
        files: BTreeMap<FileId, Attr>,
        is_thorough: bool,
    ) -> Result<BTreeMap<FileId, BTreeSet<Place>>, Errno> {
        let parents = self.named(files.values().filter_map(|it| it.parent).collect()).await?;
        let unplaced = files.values().filter(|it| it.parent.is_none());
        let own = BTreeSet::from_iter(unplaced.map(|it| it.file.shard()));
        let search = RefCell::new(Search { lacking: files, met: BTreeMap::new(), is_thorough });

        let stripes = parents.values().flat_map(|dir| {
            dir.stripes.shards(dir.file).map(|shard| self.read(&search, shard, Some(dir.file)))
        });
        try_join_all(stripes).await?;
        try_join_all(own.iter().map(|shard| self.read(&search, *shard, None))).await?;
        let others = self.shards.iter().filter(|shard| !own.contains(shard));
        try_join_all(others.map(|shard| self.read(&search, *shard, None))).await?;
        Ok(search.into_inner().met)
    }

    /// Reads one directory's names on a shard for its subdirectories, or else all names there for the other inodes.
    async fn read(
        &self,
        search: &RefCell<Search>,
        shard: ShardId,
        only: Option<FileId>,
    ) -> Result<(), Errno> {
        // A name's key begins with its directory.
        let mut after = only.map(|dir| dir.0.to_be_bytes().to_vec().into());
        while search.borrow().lacking.values().any(|it| it.parent == only) {
            let query = Query::Scan { table: Table::Names, after };
            let Answer::Rows { rows, next } = self.client.query(shard, self.caller, query).await?
            else {
                return Err(Errno::Io);
            };
            let Search { lacking, met, is_thorough } = &mut *search.borrow_mut();
            for row in rows {
                let Row::Name { dir, name, entry } = row else { return Err(Errno::Io) };
                if only.is_some_and(|it| it != dir) {
                    return Ok(());
                }
                if let Some(attr) = lacking.get(&entry.file) {
                    let places = met.entry(entry.file).or_default();
                    places.insert(Place { dir, name });
                    if places.len() == name_count(attr) && (places.len() == 1 || !*is_thorough) {
                        lacking.remove(&entry.file);
                    }
                }
            }
            let Some(next) = next else { break };
            after = Some(next);
        }
        Ok(())
    }

    /// Those of the inodes that have a name.
    async fn named(&self, files: BTreeSet<FileId>) -> Result<BTreeMap<FileId, Attr>, Errno> {
        let ask = async |&shard: &ShardId| {
            let own = Vec::from_iter(files.iter().copied().filter(|it| it.shard() == shard));
            let mut all = Vec::new();
            for page in own.chunks(PAGE_ITEMS) {
                match self.client.query(shard, self.caller, Query::ScanInodes(page.into())).await? {
                    Answer::Attrs(attrs) => all.extend(attrs),
                    _ => return Err(Errno::Io),
                }
            }
            Ok(all)
        };
        let attrs = try_join_all(self.shards.iter().map(ask)).await?.into_iter().flatten();
        Ok(attrs.filter(|it| it.links > 0).map(|it| (it.file, it)).collect())
    }
}

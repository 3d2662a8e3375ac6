//! Finds the paths of inodes, which do not know their names.
//!
//! It reads the shards' tables of names. A walk from the root would never get past a directory whose stripes
//! disagree, nor out of a cycle.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use shoal_proto::FileId;
use shoal_proto::meta::{Row, Table};
use shoal_proto::recovery::{LOST_AND_FOUND, Link};
use shoal_session::Session;

use crate::shards::Shards;
use crate::{Error, Progress};

/// A path from the root for each name of these `files` that has one.
pub async fn paths_of(
    session: &Session,
    files: &BTreeSet<FileId>,
    progress: Progress<'_>,
) -> Result<BTreeMap<PathBuf, FileId>, Error> {
    if files.is_empty() {
        return Ok(BTreeMap::new());
    }
    let shards = Shards::of(session, progress).await;
    let links = names_of(&shards, files).await?;
    let ways = Ways::to(&shards, links.iter().map(|link| link.dir).collect()).await?;
    let reachable = links.iter().filter(|link| ways.reaches(link.dir));
    Ok(reachable.map(|link| (ways.path(link), link.file)).collect())
}

async fn names_of(shards: &Shards<'_>, files: &BTreeSet<FileId>) -> Result<BTreeSet<Link>, Error> {
    let mut links = BTreeSet::new();
    let note = |_, row| match row {
        Row::Name { dir, name, entry } if files.contains(&entry.file) => {
            links.insert(Link { dir, name, file: entry.file });
        }
        _ => {}
    };
    shards.scan(Table::Names, note).await?;
    Ok(links)
}

/// The shortest paths of some directories.
pub struct Ways {
    from_root: BTreeMap<FileId, PathBuf>,
    /// Those that begin at a directory without a name, as they will be once a repair has adopted that.
    from_lost: BTreeMap<FileId, PathBuf>,
}

impl Ways {
    /// The parents that the inodes claim tell which names to look for. So one scan does, unless a claim is wrong.
    pub async fn to(shards: &Shards<'_>, mut wanted: Vec<FileId>) -> Result<Self, Error> {
        let (mut known, mut links) = (BTreeSet::from([FileId::ROOT]), Vec::new());
        loop {
            let mut ancestors = BTreeSet::new();
            while !wanted.is_empty() {
                wanted.retain(|dir| known.insert(*dir));
                ancestors.extend(&wanted);
                wanted = shards.attrs(wanted).await?.iter().filter_map(|it| it.parent).collect();
            }
            if ancestors.is_empty() {
                break;
            }
            let found = names_of(shards, &ancestors).await?;
            wanted.extend(found.iter().map(|link| link.dir));
            links.extend(found);
        }
        let mut nameless = known;
        nameless.remove(&FileId::ROOT);
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for link in links {
            nameless.remove(&link.file);
            children.entry(link.dir).or_default().push(link);
        }
        let mut descend = |mut agenda: VecDeque<(FileId, PathBuf)>| {
            let mut paths = BTreeMap::new();
            while let Some((dir, path)) = agenda.pop_front() {
                let below = children.remove(&dir).into_iter().flatten();
                agenda.extend(below.map(|link| (link.file, join(&path, &link))));
                paths.entry(dir).or_insert(path);
            }
            paths
        };
        let from_root = descend([(FileId::ROOT, "/".into())].into());
        let from_lost = descend(nameless.into_iter().map(|dir| (dir, adopted(dir))).collect());
        Ok(Self { from_root, from_lost })
    }

    pub fn reaches(&self, dir: FileId) -> bool {
        self.from_root.contains_key(&dir)
    }

    pub fn path(&self, link: &Link) -> PathBuf {
        let known = self.from_root.get(&link.dir).or(self.from_lost.get(&link.dir));
        join(known.unwrap_or(&adopted(link.dir)), link)
    }
}

fn join(dir: &Path, link: &Link) -> PathBuf {
    dir.join(OsStr::from_bytes(link.name.as_bytes()))
}

fn adopted(dir: FileId) -> PathBuf {
    format!("/{LOST_AND_FOUND}/{dir}").into()
}

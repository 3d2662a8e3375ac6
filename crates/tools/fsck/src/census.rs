//! One look at some buckets of the tree: their inodes, then their names, and what does not add up.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::meta::Row;
use shoal_proto::recovery::Link;
use shoal_proto::{Attr, Entry, FileId, HashMap, HashSet, Kind, Name, ShardId, Stripes, Timestamp};

use crate::balance::Bucket;

/// Two looks give equal flaws only if the inode did not change in between: linking, unlinking and
/// renaming all set `changed`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Flaw {
    #[error("{link}, and one of the two is not there")]
    Dangling { link: Link, shard: ShardId },
    #[error("no path leads to inode {file}")]
    Unreachable { file: FileId, changed: Timestamp },
    #[error("inode {file} claims {claimed} {what}, and has {found}")]
    Miscounted {
        file: FileId,
        changed: Timestamp,
        what: &'static str,
        claimed: u64,
        found: u64,
        /// The shards with its stripes, if it is a directory.
        holders: BTreeSet<ShardId>,
    },
    #[error("{link}, which is a directory with another name")]
    SecondName { link: Link, changed: Timestamp, kept: (FileId, Name) },
    #[error("directory {dir} has stripes that are missing or outdated")]
    LacksStripes { dir: FileId, holder: ShardId, parent: FileId },
}

impl Flaw {
    pub fn dangling(&self) -> Option<&Link> {
        if let Self::Dangling { link, .. } = self { Some(link) } else { None }
    }
}

/// A linked inode, or a directory's home.
struct Inode {
    kind: Kind,
    changed: Timestamp,
    links: u32,
    names: u32,
}

#[derive(Default)]
struct Directory {
    claimed_subdirectories: u64,
    subdirectories: u64,
    claimed_entries: u64,
    entries: u64,
    /// The latest change time of its stripes.
    changed: Timestamp,
    /// The map that each stripe has.
    stripes: BTreeMap<ShardId, Stripes>,
    parent: Option<FileId>,
    names: Vec<(FileId, Name)>,
}

impl Directory {
    fn flaws(mut self, file: FileId, flaws: &mut BTreeSet<Flaw>) {
        let Self { changed, parent, .. } = self;
        self.names.sort_by_key(|(dir, name)| (Some(*dir) != parent, *dir, name.clone()));
        if let Some((&holder, widest)) = self.stripes.iter().max_by_key(|(_, map)| map.count())
            && widest.shards(file).any(|shard| self.stripes.get(&shard) != Some(widest))
        {
            let parent = self.names.first().map_or(FileId::ROOT, |(dir, _)| *dir);
            flaws.insert(Flaw::LacksStripes { dir: file, holder, parent });
        }
        for (dir, name) in self.names.iter().skip(1).cloned() {
            let kept = self.names[0].clone();
            flaws.insert(Flaw::SecondName { link: Link { dir, name, file }, changed, kept });
        }
        let counts = [
            ("subdirectories", self.claimed_subdirectories, self.subdirectories),
            ("entries", self.claimed_entries, self.entries),
        ];
        if let Some((what, claimed, found)) = counts.into_iter().find(|it| it.1 != it.2) {
            flaws.insert(Flaw::Miscounted {
                file,
                changed,
                what,
                claimed,
                found,
                holders: self.stripes.into_keys().collect(),
            });
        }
    }
}

pub struct Census<'a> {
    focus: &'a HashSet<Bucket>,
    inodes: HashMap<FileId, Inode>,
    directories: HashMap<FileId, Directory>,
    dangling: BTreeSet<Flaw>,
}

impl<'a> Census<'a> {
    pub fn new(focus: &'a HashSet<Bucket>) -> Self {
        let (inodes, directories, dangling) = Default::default();
        Self { focus, inodes, directories, dangling }
    }

    fn covers(&self, file: FileId) -> bool {
        !self.focus.is_empty() && self.focus.contains(&Bucket::of(file))
    }

    /// Every inode must come before any name.
    pub fn count(&mut self, shard: ShardId, row: Row) {
        match row {
            Row::Inode(attr) if attr.links > 0 && self.covers(attr.file) => {
                self.count_inode(shard, &attr)
            }
            Row::Name { dir, name, entry } => self.count_name(shard, dir, name, entry),
            Row::Inode(_) | Row::Object(_) | Row::WrittenOff(_) => {}
        }
    }

    fn count_inode(&mut self, shard: ShardId, attr: &Attr) {
        let (kind, changed) = (attr.kind, attr.changed);
        let links = if kind == Kind::Directory { 1 } else { attr.links };
        // The root has no name.
        let names = (attr.file == FileId::ROOT).into();
        let inode = self.inodes.entry(attr.file).or_insert(Inode { kind, changed, links, names });
        if kind == Kind::Directory {
            let directory = self.directories.entry(attr.file).or_default();
            directory.claimed_subdirectories += u64::from(attr.links.saturating_sub(2));
            directory.claimed_entries += attr.size;
            directory.changed = directory.changed.max(changed);
            directory.stripes.insert(shard, attr.stripes);
            if attr.parent.is_some() {
                (inode.changed, directory.parent) = (changed, attr.parent);
            }
        }
    }

    fn count_name(&mut self, shard: ShardId, dir: FileId, name: Name, Entry { file, kind }: Entry) {
        let directory = self.directories.get_mut(&dir).map(|directory| {
            directory.entries += 1;
            directory.subdirectories += u64::from(kind == Kind::Directory);
        });
        let inode = self.inodes.get_mut(&file).filter(|inode| inode.kind == kind);
        let inode = inode.map(|inode| inode.names += 1);
        if directory.is_none() && self.covers(dir) || inode.is_none() && self.covers(file) {
            self.dangling.insert(Flaw::Dangling { link: Link { dir, name, file }, shard });
        } else if let Some(named) = self.directories.get_mut(&file) {
            named.names.push((dir, name));
        }
    }

    /// The `cyclic` directories are their own ancestors.
    pub fn flaws(self, cyclic: &BTreeSet<FileId>) -> BTreeSet<Flaw> {
        let mut flaws = self.dangling;
        for (file, Inode { changed, links, names, .. }) in self.inodes {
            if names == 0 || cyclic.contains(&file) {
                flaws.insert(Flaw::Unreachable { file, changed });
            } else if links != names && !self.directories.contains_key(&file) {
                let (what, claimed, found) = ("names", links.into(), names.into());
                flaws.insert(Flaw::Miscounted {
                    file,
                    changed,
                    what,
                    claimed,
                    found,
                    holders: BTreeSet::new(),
                });
            }
        }
        self.directories.into_iter().for_each(|(file, it)| it.flaws(file, &mut flaws));
        flaws
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::Access;

    use super::*;
    use crate::balance::Balance;

    const DIRECTORIES: [u64; 4] = [1, 2, 3, 4];

    fn entry(file: u64) -> Entry {
        let kind = if DIRECTORIES.contains(&file) { Kind::Directory } else { Kind::File };
        Entry { file: FileId(file), kind }
    }

    /// Inodes are (id, links, size), and names are (directory, inode). A repeated id is a further stripe.
    fn rows(inodes: &[(u64, u32, u64)], names: &[(u64, u64)]) -> Vec<Row> {
        let mut homes = BTreeSet::new();
        let stripes =
            |file| Stripes::new(inodes.iter().filter(|it| it.0 == file).count() as u16, 8);
        let inodes = inodes.iter().map(|&(file, links, size)| {
            let access = Access::new(0, 0, 0);
            let new = Attr::new(entry(file), access, FileId::ROOT, Timestamp::default());
            Row::Inode(Attr {
                links,
                size,
                stripes: stripes(file),
                parent: new.parent.filter(|_| homes.insert(file)),
                ..new
            })
        });
        let names = names.iter().enumerate().map(|(number, &(dir, file))| {
            let name = Name::new(format!("n{number}")).unwrap();
            Row::Name { dir: FileId(dir), name, entry: entry(file) }
        });
        inodes.chain(names).collect()
    }

    fn count(census: &mut Census<'_>, rows: Vec<Row>) {
        for row in rows {
            let shard = match &row {
                Row::Inode(it) => it.stripes.shards(it.file).nth(it.parent.is_none().into()),
                _ => None,
            };
            census.count(shard.unwrap_or_default(), row);
        }
    }

    fn balance(rows: &[Row]) -> Balance {
        let mut balance = Balance::default();
        rows.iter().for_each(|row| balance.count(row));
        balance
    }

    /// Those that a census finds in the buckets that do not add up. Each of these ids has its own.
    fn flaws(inodes: &[(u64, u32, u64)], names: &[(u64, u64)]) -> Vec<String> {
        let rows = rows(inodes, names);
        let mut balance = balance(&rows);
        let cyclic = balance.take_cycles();
        let focus = balance.doubtful(&cyclic).map(|(bucket, _)| bucket).collect();
        let mut census = Census::new(&focus);
        count(&mut census, rows);
        census.flaws(&cyclic).iter().map(Flaw::to_string).collect()
    }

    #[test]
    fn stripes_hard_links_and_unlinked_files_add_up() {
        let inodes = [(1, 3, 1), (2, 2, 1), (2, 3, 2), (3, 2, 0), (10, 2, 0), (11, 0, 0)];
        let rows = rows(&inodes, &[(1, 2), (2, 3), (2, 10), (2, 10)]);
        let mut balance = balance(&rows);
        assert_eq!((balance.files, balance.directories), (1, 3));
        let cyclic = balance.take_cycles();
        assert_eq!(balance.doubtful(&cyclic).count(), 0);

        let all = (1..12).map(|file| Bucket::of(FileId(file))).collect();
        let mut census = Census::new(&all);
        count(&mut census, rows);
        assert_eq!(census.flaws(&cyclic), BTreeSet::new());
    }

    #[test]
    fn a_name_dangles_if_its_inode_is_absent_or_unlinked_or_its_directory_is() {
        let found = flaws(&[(1, 2, 2), (11, 0, 0), (12, 1, 0)], &[(1, 10), (1, 11), (2, 12)]);
        assert_eq!(found.len(), 3);
        assert!(found.iter().all(|flaw| flaw.ends_with("is not there")), "{found:?}");
    }

    #[test]
    fn nameless_inodes_and_detached_cycles_are_unreachable() {
        let inodes = [(1, 2, 0), (2, 3, 1), (3, 4, 2), (4, 2, 0), (10, 1, 0)];
        let expected = [2, 3, 10].map(|file| format!("no path leads to inode {file}"));
        assert_eq!(flaws(&inodes, &[(2, 3), (3, 2), (3, 4)]), expected);
    }

    #[test]
    fn wrong_counts_are_found() {
        let found = flaws(&[(1, 2, 2), (2, 2, 7), (10, 2, 0)], &[(1, 2), (1, 10)]);
        let expected = [
            "inode 1 claims 0 subdirectories, and has 1",
            "inode 2 claims 7 entries, and has 0",
            "inode 10 claims 2 names, and has 1",
        ];
        assert_eq!(found, expected);
    }
}

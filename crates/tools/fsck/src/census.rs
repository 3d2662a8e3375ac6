//! One look at some buckets of the tree: their inodes, then their names, and what does not add up.

use std::collections::BTreeSet;

use shoal_proto::meta::Row;
use shoal_proto::{Attr, Entry, FileId, HashMap, HashSet, Kind, Name, Timestamp};

use crate::balance::Bucket;

/// Two looks give equal flaws only if the inode did not change in between: linking, unlinking and
/// renaming all set `changed`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Flaw {
    #[error("`{name}` in directory {dir} names inode {file}, and one of the two is not there")]
    Dangling { dir: FileId, name: Name, file: FileId },
    #[error("no path leads to inode {file}")]
    Unreachable { file: FileId, changed: Timestamp },
    #[error("inode {file} claims {claimed} {what}, and has {found}")]
    Miscounted { file: FileId, changed: Timestamp, what: &'static str, claimed: u64, found: u64 },
}

/// A linked inode, with a directory's stripes summed.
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
    pub fn count(&mut self, row: Row) {
        match row {
            Row::Inode(attr) if attr.links > 0 && self.covers(attr.file) => self.count_inode(&attr),
            Row::Name { dir, name, entry } => self.count_name(dir, name, entry),
            Row::Inode(_) | Row::Object(_) => {}
        }
    }

    fn count_inode(&mut self, attr: &Attr) {
        let (kind, changed) = (attr.kind, attr.changed);
        let links = if kind == Kind::Directory { 1 } else { attr.links };
        // The root has no name.
        let names = (attr.file == FileId::ROOT).into();
        let inode = self.inodes.entry(attr.file).or_insert(Inode { kind, changed, links, names });
        inode.changed = inode.changed.max(changed);
        if kind == Kind::Directory {
            let directory = self.directories.entry(attr.file).or_default();
            directory.claimed_subdirectories += u64::from(attr.links.saturating_sub(2));
            directory.claimed_entries += attr.size;
        }
    }

    fn count_name(&mut self, dir: FileId, name: Name, Entry { file, kind }: Entry) {
        let directory = self.directories.get_mut(&dir).map(|directory| {
            directory.entries += 1;
            directory.subdirectories += u64::from(kind == Kind::Directory);
        });
        let inode = self.inodes.get_mut(&file).filter(|inode| inode.kind == kind);
        let inode = inode.map(|inode| inode.names += 1);
        if directory.is_none() && self.covers(dir) || inode.is_none() && self.covers(file) {
            self.dangling.insert(Flaw::Dangling { dir, name, file });
        }
    }

    /// The `cyclic` directories are their own ancestors.
    pub fn flaws(self, cyclic: &BTreeSet<FileId>) -> BTreeSet<Flaw> {
        let mut flaws = self.dangling;
        for (file, Inode { changed, links, names, .. }) in self.inodes {
            if names == 0 || cyclic.contains(&file) {
                flaws.insert(Flaw::Unreachable { file, changed });
                continue;
            }
            let counts = self.directories.get(&file).into_iter().flat_map(|directory| {
                let Directory { claimed_subdirectories, subdirectories, .. } = *directory;
                [
                    ("subdirectories", claimed_subdirectories, subdirectories),
                    ("entries", directory.claimed_entries, directory.entries),
                ]
            });
            let mut counts = counts.chain([("names", links.into(), names.into())]);
            if let Some((what, claimed, found)) = counts.find(|count| count.1 != count.2) {
                flaws.insert(Flaw::Miscounted { file, changed, what, claimed, found });
            }
        }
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
        let inodes = inodes.iter().map(|&(file, links, size)| {
            let access = Access::new(0, 0, 0);
            let new = Attr::new(entry(file), access, FileId::ROOT, Timestamp::default());
            Row::Inode(Attr {
                links,
                size,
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
        rows.into_iter().for_each(|row| census.count(row));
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
        rows.into_iter().for_each(|row| census.count(row));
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

//! One look at some buckets of the tree: their inodes, then their names, and what does not add up.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::meta::Row;
use shoal_proto::recovery::Link;
use shoal_proto::{
    Attr, Entry, FileId, HashMap, HashSet, Kind, Name, NameKey, ShardId, Stripes, Timestamp,
};

use crate::balance::{Bucket, Cyclic, Settings};

/// Two looks give equal flaws only if the inode did not change in between: linking, unlinking and
/// renaming all set `changed`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Flaw {
    #[error("{link}, and one of the two is not there")]
    Dangling { link: Link, shard: ShardId },
    #[error("no path leads to inode {file}")]
    Unreachable { file: FileId, changed: Timestamp },
    /// `changed` is the latest in the whole cycle, since renames can show a scan a cycle that never was.
    #[error("no path leads to inode {}", link.file)]
    Cyclic { link: Link, changed: Timestamp },
    #[error("{link}, which takes another directory for its parent")]
    WrongParent { link: Link, changed: Timestamp },
    #[error("{link}, but on a stripe where no lookup finds it")]
    Misplaced { link: Link, shard: ShardId },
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
    #[error("the stripes of directory {dir} differ in owner, mode, project or layout")]
    StripesDiffer { dir: FileId, settings: BTreeMap<ShardId, Settings>, set_at: Timestamp },
}

impl Flaw {
    /// The same at every look, however often the inode changes. No shard takes an order that rests on its time.
    pub fn timeless(mut self) -> Self {
        match &mut self {
            Self::Unreachable { changed, .. }
            | Self::Cyclic { changed, .. }
            | Self::WrongParent { changed, .. }
            | Self::Miscounted { changed, .. }
            | Self::SecondName { changed, .. }
            | Self::StripesDiffer { set_at: changed, .. } => *changed = Timestamp::default(),
            Self::Dangling { .. } | Self::Misplaced { .. } | Self::LacksStripes { .. } => {}
        }
        self
    }

    /// The inode, if this can be mended only while the inode does not change.
    pub fn needs_rest(&self) -> Option<FileId> {
        match self {
            Self::Unreachable { file, .. } => Some(*file),
            Self::Miscounted { file, holders, .. } if holders.is_empty() => Some(*file),
            _ => None,
        }
    }

    /// The file, if an unlink could destroy it under another name.
    pub fn undercounted(&self) -> Option<FileId> {
        let Self::Miscounted { file, claimed, found, holders, .. } = self else { return None };
        (holders.is_empty() && claimed < found).then_some(*file)
    }
}

/// An inode, or a directory's home.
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
    settings: BTreeMap<ShardId, Settings>,
    /// The latest change time that is not from a change of names, so that creates do not hide a flaw.
    set_at: Timestamp,
    parent: Option<FileId>,
    names: Vec<(FileId, Name)>,
}

impl Directory {
    /// The stripe whose map all should have: the widest, and of equals the home.
    fn widest(&self, file: FileId) -> Option<(&ShardId, &Stripes)> {
        self.stripes.iter().max_by_key(|(shard, map)| (map.count(), **shard == file.shard()))
    }

    fn flaws(mut self, file: FileId, cyclic: &Cyclic, flaws: &mut BTreeSet<Flaw>) {
        let Self { changed, parent, .. } = self;
        self.names.sort_by_key(|(dir, name)| (Some(*dir) != parent, *dir, name.clone()));
        if let Some((&holder, widest)) = self.widest(file)
            && widest.shards(file).any(|shard| self.stripes.get(&shard) != Some(widest))
        {
            let parent = self.names.first().map_or(FileId::ROOT, |(dir, _)| *dir);
            flaws.insert(Flaw::LacksStripes { dir: file, holder, parent });
        }
        if self.settings.values().min() != self.settings.values().max() {
            flaws.insert(Flaw::StripesDiffer {
                dir: file,
                settings: self.settings,
                set_at: self.set_at,
            });
        }
        for (dir, name) in self.names.iter().skip(1).cloned() {
            let kept = self.names[0].clone();
            flaws.insert(Flaw::SecondName { link: Link { dir, name, file }, changed, kept });
        }
        if let [(dir, name)] = &self.names[..] {
            let link = Link { dir: *dir, name: name.clone(), file };
            if parent.is_some_and(|parent| parent != *dir) {
                flaws.insert(Flaw::WrongParent { link, changed });
            } else if let Some(&changed) = cyclic.get(&file) {
                flaws.insert(Flaw::Cyclic { link, changed });
            }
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
    name_key: NameKey,
    inodes: HashMap<FileId, Inode>,
    directories: HashMap<FileId, Directory>,
    flawed_names: BTreeSet<Flaw>,
}

impl<'a> Census<'a> {
    pub fn new(focus: &'a HashSet<Bucket>, name_key: NameKey) -> Self {
        let (inodes, directories, flawed_names) = Default::default();
        Self { focus, name_key, inodes, directories, flawed_names }
    }

    fn covers(&self, file: FileId) -> bool {
        !self.focus.is_empty() && self.focus.contains(&Bucket::of(file))
    }

    /// Every inode must come before any name.
    pub fn count(&mut self, shard: ShardId, row: Row) {
        match row {
            Row::Inode(attr) if self.covers(attr.file) => self.count_inode(shard, &attr),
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
            directory.settings.insert(shard, Settings::of(attr));
            if changed != attr.modified {
                directory.set_at = directory.set_at.max(changed);
            }
            if attr.parent.is_some() {
                (inode.changed, directory.parent) = (changed, attr.parent);
            }
        }
    }

    fn count_name(&mut self, shard: ShardId, dir: FileId, name: Name, Entry { file, kind }: Entry) {
        let directory = self.directories.get_mut(&dir).map(|directory| {
            directory.entries += 1;
            directory.subdirectories += u64::from(kind == Kind::Directory);
            let hash = self.name_key.hash(&name);
            if directory.widest(dir).is_some_and(|(_, map)| map.locate(dir, hash) != shard) {
                let link = Link { dir, name: name.clone(), file };
                self.flawed_names.insert(Flaw::Misplaced { link, shard });
            }
        });
        let inode = self.inodes.get_mut(&file).filter(|inode| inode.kind == kind);
        let inode = inode.map(|inode| inode.names += 1);
        if directory.is_none() && self.covers(dir) || inode.is_none() && self.covers(file) {
            self.flawed_names.insert(Flaw::Dangling { link: Link { dir, name, file }, shard });
        } else if let Some(named) = self.directories.get_mut(&file) {
            named.names.push((dir, name));
        }
    }

    pub fn flaws(self, cyclic: &Cyclic) -> BTreeSet<Flaw> {
        let mut flaws = self.flawed_names;
        for (file, Inode { changed, links, names, .. }) in self.inodes {
            if names == 0 && links > 0 {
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
        self.directories.into_iter().for_each(|(file, it)| it.flaws(file, cyclic, &mut flaws));
        flaws
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::Access;

    use super::*;
    use crate::balance::Balance;

    const KEY: NameKey = NameKey(0);
    const DIRECTORIES: [u64; 4] = [1, 2, 3, 4];

    fn entry(file: u64) -> Entry {
        let kind = if DIRECTORIES.contains(&file) { Kind::Directory } else { Kind::File };
        Entry { file: FileId(file), kind }
    }

    /// Inodes are (id, links, size), and names are (directory, inode). A repeated id is a further stripe.
    fn rows(inodes: &[(u64, u32, u64)], names: &[(u64, u64)]) -> Vec<(ShardId, Row)> {
        let mut homes = BTreeSet::new();
        let stripes =
            |file| Stripes::new(inodes.iter().filter(|it| it.0 == file).count() as u16, 8);
        let inodes = inodes.iter().map(|&(file, links, size)| {
            let access = Access::new(0, 0, 0);
            let parent =
                names.iter().find(|it| it.1 == file).map_or(FileId::ROOT, |it| FileId(it.0));
            let new = Attr::new(entry(file), access, parent, Timestamp::default());
            let is_home = homes.insert(file);
            let parent = new.parent.filter(|_| is_home);
            let attr = Attr { links, size, stripes: stripes(file), parent, ..new };
            (attr.stripes.shards(attr.file).nth((!is_home).into()).unwrap(), Row::Inode(attr))
        });
        let names = names.iter().enumerate().map(|(number, &(dir, file))| {
            let name = Name::new(format!("n{number}")).unwrap();
            let shard = stripes(dir).locate(FileId(dir), KEY.hash(&name));
            (shard, Row::Name { dir: FileId(dir), name, entry: entry(file) })
        });
        inodes.chain(names).collect()
    }

    fn count(census: &mut Census<'_>, rows: Vec<(ShardId, Row)>) {
        rows.into_iter().for_each(|(shard, row)| census.count(shard, row));
    }

    fn balance(rows: &[(ShardId, Row)]) -> Balance {
        let mut balance = Balance::new(KEY);
        rows.iter().for_each(|(shard, row)| balance.count(*shard, row));
        balance
    }

    /// Those that a census finds in the buckets that do not add up. Each of these ids has its own.
    fn flaws_of(rows: Vec<(ShardId, Row)>) -> BTreeSet<Flaw> {
        let mut balance = balance(&rows);
        let cyclic = balance.take_cycles();
        let focus = balance.doubtful(&cyclic).map(|(bucket, _)| bucket).collect();
        let mut census = Census::new(&focus, KEY);
        count(&mut census, rows);
        census.flaws(&cyclic)
    }

    fn flaws(inodes: &[(u64, u32, u64)], names: &[(u64, u64)]) -> Vec<String> {
        flaws_of(rows(inodes, names)).iter().map(Flaw::to_string).collect()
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
        let mut census = Census::new(&all, KEY);
        count(&mut census, rows);
        assert_eq!(census.flaws(&cyclic), BTreeSet::new());
    }

    #[test]
    fn a_name_dangles_if_its_inode_or_directory_is_absent_but_not_if_the_inode_has_no_links() {
        let found = flaws(&[(1, 2, 2), (11, 0, 0), (12, 1, 0)], &[(1, 10), (1, 11), (2, 12)]);
        assert_eq!(found.len(), 3);
        assert_eq!(found[2], "inode 11 claims 0 names, and has 1");
        assert!(found[..2].iter().all(|flaw| flaw.ends_with("is not there")), "{found:?}");
    }

    #[test]
    fn nameless_inodes_and_detached_cycles_are_unreachable() {
        let inodes = [(1, 2, 0), (2, 3, 1), (3, 4, 2), (4, 2, 0), (10, 1, 0)];
        let expected = [10, 3, 2].map(|file| format!("no path leads to inode {file}"));
        assert_eq!(flaws(&inodes, &[(2, 3), (3, 2), (3, 4)]), expected);
    }

    /// The scan has met 3 below 2 before a rename, and 2 below 4 after another. Nobody has renamed 4.
    #[test]
    fn two_looks_see_the_same_cycle_only_if_no_directory_in_it_has_changed() {
        let [first, second] = [1, 2].map(|seconds| {
            let mut rows = rows(&[(2, 3, 1), (3, 3, 1), (4, 3, 1)], &[(2, 3), (3, 4), (4, 2)]);
            let Row::Inode(renamed) = &mut rows[0].1 else { unreachable!() };
            renamed.changed.seconds = seconds;
            flaws_of(rows)
        });
        assert!(first.len() == 3 && first.is_disjoint(&second));
    }

    #[test]
    fn a_directory_must_take_the_one_with_its_name_for_its_parent() {
        let mut rows = rows(&[(1, 4, 2), (2, 2, 0), (3, 2, 0)], &[(1, 2), (1, 3)]);
        let Row::Inode(moved) = &mut rows[1].1 else { unreachable!() };
        moved.parent = Some(FileId(3));
        assert!(matches!(Vec::from_iter(flaws_of(rows))[..], [Flaw::WrongParent { .. }]));
    }

    #[test]
    fn two_looks_see_the_same_difference_of_stripes_beside_creates_but_not_beside_chmods() {
        let look = |seconds, is_create: bool| {
            let mut rows = rows(&[(1, 3, 1), (2, 2, 0), (2, 2, 0)], &[(1, 2)]);
            let Row::Inode(stripe) = &mut rows[2].1 else { unreachable!() };
            (stripe.access.mode, stripe.changed.seconds) = (0o700, seconds);
            stripe.modified.seconds = if is_create { seconds } else { 0 };
            let flaws = Vec::from_iter(flaws_of(rows));
            assert!(matches!(flaws[..], [Flaw::StripesDiffer { .. }]), "{flaws:?}");
            flaws
        };
        assert_eq!(look(1, true), look(2, true));
        assert_ne!(look(1, false), look(2, false));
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

//! Finds where names and inodes disagree, without remembering either.
//!
//! Each thing that an inode claims adds a hash of that claim to the sum of the inode's *bucket*, and each
//! name takes away the hashes of the claims that it bears out. Only a bucket whose sum is not zero
//! needs a [census](crate::census). Flaws cancel out by a chance of one in 2^64.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use shoal_proto::meta::Row;
use shoal_proto::{
    Attr, Entry, FileId, HashMap, Kind, NameKey, ShardId, Stripes, Timestamp, codec,
};

const BUCKETS: u64 = 1 << 21;
/// A shard's inodes share a bucket in runs of so many, so that one job's changes upset few buckets.
const RUN: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bucket(u32);

impl Bucket {
    pub fn of(file: FileId) -> Self {
        Self((FixedState::default().hash_one((file.shard(), file.serial() / RUN)) % BUCKETS) as u32)
    }
}

/// A hash of what each stripe of a directory judges by, and passes on to new inodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Settings(u64);

impl Settings {
    pub fn of(Attr { access, layout, is_immutable, .. }: &Attr) -> Self {
        Self(FixedState::default().hash_one(codec::encode(&(access, layout, is_immutable))))
    }
}

#[derive(Hash)]
enum Claim {
    Name(Kind),
    Entry,
    Subdirectory,
    /// One of so many, with these [`Settings`].
    Stripe(u16, ShardId, Settings),
    Parent(FileId),
    /// No inode claims a name on the wrong stripe.
    Misplaced,
}

#[derive(Default)]
struct Sum {
    hashes: u64,
    inodes: u64,
}

/// The directories that are their own ancestors, each with the latest change time in its cycle.
pub type Cyclic = BTreeMap<FileId, Timestamp>;

pub struct Balance {
    name_key: NameKey,
    /// Linked inodes that are not directories.
    pub files: u64,
    pub directories: u64,
    sums: HashMap<Bucket, Sum>,
    /// Where the name was found of each directory that has subdirectories, and its change time. No other can be in a cycle.
    parents: HashMap<FileId, (FileId, Timestamp)>,
    split: HashMap<FileId, Stripes>,
}

impl Balance {
    pub fn new(name_key: NameKey) -> Self {
        let (files, directories, sums, parents, split) = Default::default();
        Self { name_key, files, directories, sums, parents, split }
    }

    /// Every inode must come before any name.
    pub fn count(&mut self, shard: ShardId, row: &Row) {
        match row {
            Row::Inode(attr) if attr.links > 0 => self.count_inode(shard, attr),
            &Row::Name { dir, ref name, entry: Entry { file, kind } } => {
                self.add(file, Claim::Name(kind), -1);
                self.add(dir, Claim::Entry, -1);
                if kind == Kind::Directory {
                    self.add(dir, Claim::Subdirectory, -1);
                    self.add(file, Claim::Parent(dir), -1);
                    self.parents.entry(file).and_modify(|(parent, _)| *parent = dir);
                }
                let stripes = self.split.get(&dir);
                if stripes.is_some_and(|it| it.locate(dir, self.name_key.hash(name)) != shard) {
                    self.add(dir, Claim::Misplaced, -1);
                }
            }
            Row::Inode(_) | Row::Object(_) | Row::WrittenOff(_) => {}
        }
    }

    fn count_inode(&mut self, shard: ShardId, attr: &Attr) {
        let &Attr { file, kind, links, size, parent, stripes, changed, .. } = attr;
        if kind != Kind::Directory {
            self.files += 1;
            self.add(file, Claim::Name(kind), links.into()).inodes += 1;
            return;
        }
        let settings = Settings::of(attr);
        // Of a directory's stripes only its home has a parent. The root has no name.
        if let Some(parent) = parent {
            self.directories += 1;
            self.add(file, Claim::Name(kind), (file != FileId::ROOT).into()).inodes += 1;
            self.add(file, Claim::Parent(parent), (file != FileId::ROOT).into());
            for shard in stripes.shards(file) {
                self.add(file, Claim::Stripe(stripes.count(), shard, settings), 1);
            }
        }
        self.add(file, Claim::Stripe(stripes.count(), shard, settings), -1);
        if stripes.is_split() {
            self.split.insert(file, stripes);
        }
        self.add(file, Claim::Entry, size as i64);
        if links > 2 {
            self.add(file, Claim::Subdirectory, (links - 2).into());
        }
        // A rename changes only the home, and the subdirectories may all be on other stripes.
        if links > 2 || stripes.is_split() {
            let (_, latest) = self.parents.entry(file).or_insert((FileId::NONE, changed));
            *latest = changed.max(*latest);
        }
    }

    fn add(&mut self, file: FileId, claim: Claim, times: i64) -> &mut Sum {
        let hash = FixedState::default().hash_one((file, claim)) | 1;
        let sum = self.sums.entry(Bucket::of(file)).or_default();
        sum.hashes = sum.hashes.wrapping_add(hash.wrapping_mul(times as u64));
        sum
    }

    /// The buckets that do not add up or have one of the `cyclic` directories, and how many inodes each has.
    pub fn doubtful(&self, cyclic: &Cyclic) -> impl Iterator<Item = (Bucket, u64)> {
        let cyclic = BTreeSet::from_iter(cyclic.keys().copied().map(Bucket::of));
        let all = self.sums.iter();
        let doubtful = all.filter(move |(bucket, sum)| sum.hashes != 0 || cyclic.contains(bucket));
        doubtful.map(|(bucket, sum)| (*bucket, sum.inodes))
    }

    /// Each directory is walked through once, and forgotten.
    pub fn take_cycles(&mut self) -> Cyclic {
        let (mut parents, mut cyclic) = (std::mem::take(&mut self.parents), Cyclic::new());
        for mut dir in Vec::from_iter(parents.keys().copied()) {
            let mut way = Vec::new();
            while let Some((parent, changed)) = parents.remove(&dir) {
                way.push((std::mem::replace(&mut dir, parent), changed));
            }
            let cycle = way.iter().skip_while(|(passed, _)| *passed != dir);
            let latest = cycle.clone().map(|(_, changed)| *changed).max().unwrap_or_default();
            cyclic.extend(cycle.map(|(dir, _)| (*dir, latest)));
        }
        cyclic
    }
}

//! Finds where names and inodes disagree, without remembering either.
//!
//! Each thing that an inode claims adds a hash of that claim to the sum of the inode's *bucket*, and each
//! name takes away the hashes of the claims that it bears out. Only a bucket whose sum is not zero
//! needs a [census](crate::census). Flaws cancel out by a chance of one in 2^64.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use shoal_proto::meta::Row;
use shoal_proto::{Attr, Entry, FileId, HashMap, Kind};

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

#[derive(Hash)]
enum Claim {
    Name(Kind),
    Entry,
    Subdirectory,
    /// One of so many.
    Stripe(u16),
}

#[derive(Default)]
struct Sum {
    hashes: u64,
    inodes: u64,
}

#[derive(Default)]
pub struct Balance {
    /// Linked inodes that are not directories.
    pub files: u64,
    pub directories: u64,
    sums: HashMap<Bucket, Sum>,
    /// Where the name was found of each directory that has subdirectories. No other can be in a cycle.
    parents: HashMap<FileId, FileId>,
}

impl Balance {
    /// Every inode must come before any name.
    pub fn count(&mut self, row: &Row) {
        match row {
            Row::Inode(attr) if attr.links > 0 => self.count_inode(attr),
            &Row::Name { dir, entry: Entry { file, kind }, .. } => {
                self.add(file, Claim::Name(kind), -1);
                self.add(dir, Claim::Entry, -1);
                if kind == Kind::Directory {
                    self.add(dir, Claim::Subdirectory, -1);
                    self.parents.entry(file).and_modify(|parent| *parent = dir);
                }
            }
            Row::Inode(_) | Row::Object(_) | Row::WrittenOff(_) => {}
        }
    }

    fn count_inode(&mut self, &Attr { file, kind, links, size, parent, stripes, .. }: &Attr) {
        if kind != Kind::Directory {
            self.files += 1;
            self.add(file, Claim::Name(kind), links.into()).inodes += 1;
            return;
        }
        // Of a directory's stripes only its home has a parent. The root has no name.
        if parent.is_some() {
            self.directories += 1;
            self.add(file, Claim::Name(kind), (file != FileId::ROOT).into()).inodes += 1;
            self.add(file, Claim::Stripe(stripes.count()), stripes.count().into());
        }
        self.add(file, Claim::Stripe(stripes.count()), -1);
        self.add(file, Claim::Entry, size as i64);
        if links > 2 {
            self.add(file, Claim::Subdirectory, (links - 2).into());
            self.parents.insert(file, FileId::NONE);
        }
    }

    fn add(&mut self, file: FileId, claim: Claim, times: i64) -> &mut Sum {
        let hash = FixedState::default().hash_one((file, claim)) | 1;
        let sum = self.sums.entry(Bucket::of(file)).or_default();
        sum.hashes = sum.hashes.wrapping_add(hash.wrapping_mul(times as u64));
        sum
    }

    /// The buckets that do not add up or have one of the `cyclic` directories, and how many inodes each has.
    pub fn doubtful(&self, cyclic: &BTreeSet<FileId>) -> impl Iterator<Item = (Bucket, u64)> {
        let cyclic = BTreeSet::from_iter(cyclic.iter().copied().map(Bucket::of));
        let all = self.sums.iter();
        let doubtful = all.filter(move |(bucket, sum)| sum.hashes != 0 || cyclic.contains(bucket));
        doubtful.map(|(bucket, sum)| (*bucket, sum.inodes))
    }

    /// The directories that are their own ancestors. Each is walked through once, and forgotten.
    pub fn take_cycles(&mut self) -> BTreeSet<FileId> {
        let (mut parents, mut cyclic) = (std::mem::take(&mut self.parents), BTreeSet::new());
        for mut dir in Vec::from_iter(parents.keys().copied()) {
            let mut way = Vec::new();
            while let Some(parent) = parents.remove(&dir) {
                way.push(std::mem::replace(&mut dir, parent));
            }
            cyclic.extend(way.into_iter().skip_while(|passed| *passed != dir));
        }
        cyclic
    }
}

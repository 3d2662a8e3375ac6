//! Writes packed end to end, with a hash table over them.
//!
//! A surge's cost is mostly the fresh memory that it touches. So a row has no allocation of its
//! own, a rewrite that fits takes no more room, and keys are sorted only once somebody scans.
//! Then only the bucket of the scan's prefix is: a lone `ls` that sorted another job's million
//! names would stop its shard for a second.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use itertools::Itertools;
use parking_lot::Mutex;
use shoal_proto::HashMap;
use shoal_state_machine::PREFIX_BYTES;
use smallvec::SmallVec;

/// Most keys fit without an allocation.
pub type Key = SmallVec<[u8; 40]>;

/// A value, or `None` for a deletion.
pub type Write<'a> = Option<&'a [u8]>;

/// Just under a round size, which leaves room for the allocator's header.
pub const CHUNK_BYTES: usize = 248 << 10;
/// So one prefix in a thousand shares a bucket with a flood's.
const BUCKETS: u32 = 1024;

#[derive(Clone, Default)]
pub struct Layer {
    /// Filled in turn, and never grown.
    chunks: Vec<Vec<u8>>,
    /// One for each key, in the order of their first writes.
    rows: Vec<Row>,
    by_key: HashTable<Slot>,
    buckets: HashMap<u32, Bucket>,
    bytes: usize,
}

/// The rows whose prefixes hash alike.
#[derive(Default)]
struct Bucket {
    rows: Vec<u32>,
    /// Invariant: it has the first so many of `rows`.
    sorted: Mutex<Arc<Sorted>>,
}

type Sorted = BTreeMap<Key, u32>;

/// Where a key is, with its value right behind it.
#[derive(Clone, Copy)]
struct Row {
    chunk: u32,
    start: u32,
    key_bytes: u32,
    value_bytes: Option<u32>,
}

/// It keeps the hash, so that the table can grow without reading a key.
#[derive(Clone, Copy)]
struct Slot {
    row: u32,
    hash: Hash,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Hash(u32);

impl Hash {
    fn of(key: &[u8]) -> Self {
        Self(FixedState::default().hash_one(key) as u32)
    }

    /// The table uses both ends of a hash.
    fn widened(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

impl Layer {
    /// The memory that it holds, that of outgrown values included.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<Write<'_>> {
        self.find(Hash::of(key), key).map(|row| self.read(row).1)
    }

    pub fn write(&mut self, key: &[u8], value: Write<'_>) {
        let (hash, value_bytes) = (Hash::of(key), value.map(|value| value.len() as u32));
        let value = value.unwrap_or_default();
        match self.find(hash, key).map(|row| row as usize) {
            Some(row) if value_bytes <= self.rows[row].value_bytes => {
                let Row { chunk, start, .. } = self.rows[row];
                let room = &mut self.chunks[chunk as usize][start as usize + key.len()..];
                room[..value.len()].copy_from_slice(value);
                self.rows[row].value_bytes = value_bytes;
            }
            Some(row) => self.rows[row] = Row { value_bytes, ..self.append(key, value) },
            None => {
                let slot = Slot { row: self.rows.len() as u32, hash };
                let row = Row { value_bytes, ..self.append(key, value) };
                self.rows.push(row);
                self.by_key.insert_unique(hash.widened(), slot, |slot| slot.hash.widened());
                self.buckets.entry(bucket_of(key)).or_default().rows.push(slot.row);
                self.bytes += size_of::<(Row, Slot, u32)>();
            }
        }
    }

    pub fn writes(&self) -> impl Iterator<Item = (&[u8], Write<'_>)> {
        (0..self.rows.len() as u32).map(|row| self.read(row))
    }

    /// In order, so that in RocksDB each lands beside the one before.
    pub fn sorted_writes(&self) -> Vec<(&[u8], Write<'_>)> {
        let mut writes = Vec::from_iter(self.writes());
        writes.sort_unstable_by_key(|(key, _)| *key);
        writes
    }

    pub fn order<'a>(&'a self, range: (&'a [u8], &'a [u8])) -> Order<'a> {
        let sort = |bucket| self.sort(bucket);
        let buckets = match common_prefix(range) {
            Some(prefix) => self.buckets.get(&bucket_of(prefix)).into_iter().map(sort).collect(),
            None => self.buckets.values().map(sort).collect(),
        };
        Order { layer: self, range, buckets }
    }

    /// Nothing is copied: whoever shares the map has it whole, as no write comes during a scan.
    fn sort(&self, bucket: &Bucket) -> Arc<Sorted> {
        let mut sorted = bucket.sorted.lock();
        if let unsorted @ [_, ..] = &bucket.rows[sorted.len()..] {
            let keyed = unsorted.iter().map(|&row| (Key::from_slice(self.read(row).0), row));
            Arc::make_mut(&mut sorted).extend(keyed);
        }
        sorted.clone()
    }

    fn find(&self, hash: Hash, key: &[u8]) -> Option<u32> {
        let is_it = |slot: &Slot| slot.hash == hash && self.read(slot.row).0 == key;
        self.by_key.find(hash.widened(), is_it).map(|slot| slot.row)
    }

    fn read(&self, row: u32) -> (&[u8], Write<'_>) {
        let Row { chunk, start, key_bytes, value_bytes } = self.rows[row as usize];
        let (key, rest) =
            self.chunks[chunk as usize][start as usize..].split_at(key_bytes as usize);
        (key, value_bytes.map(|bytes| &rest[..bytes as usize]))
    }

    fn append(&mut self, key: &[u8], value: &[u8]) -> Row {
        let bytes = key.len() + value.len();
        if self.chunks.last().is_none_or(|chunk| chunk.capacity() - chunk.len() < bytes) {
            self.chunks.push(Vec::with_capacity(bytes.max(CHUNK_BYTES)));
        }
        self.bytes += bytes;
        let last = self.chunks.len() - 1;
        let chunk = &mut self.chunks[last];
        let start = chunk.len() as u32;
        chunk.extend_from_slice(key);
        chunk.extend_from_slice(value);
        Row { chunk: last as u32, start, key_bytes: key.len() as u32, value_bytes: None }
    }
}

impl Clone for Bucket {
    fn clone(&self) -> Self {
        Self { rows: self.rows.clone(), sorted: Mutex::default() }
    }
}

fn bucket_of(key: &[u8]) -> u32 {
    Hash::of(&key[..key.len().min(PREFIX_BYTES)]).0 % BUCKETS
}

/// The prefix of all keys in the range, if they must have one.
fn common_prefix<'a>((from, until): (&'a [u8], &[u8])) -> Option<&'a [u8]> {
    let prefix = from.get(..PREFIX_BYTES)?;
    let last = prefix.iter().rposition(|byte| *byte != u8::MAX)?;
    let is_successor = until.split_last() == Some((&(prefix[last] + 1), &prefix[..last]));
    (is_successor || until.starts_with(prefix)).then_some(prefix)
}

/// Some of a layer's buckets, in the order of their keys.
pub struct Order<'a> {
    layer: &'a Layer,
    range: (&'a [u8], &'a [u8]),
    buckets: SmallVec<[Arc<Sorted>; 1]>,
}

impl Order<'_> {
    pub fn writes(&self) -> impl Iterator<Item = (&[u8], Write<'_>)> {
        let bounds = (Bound::Included(self.range.0), Bound::Excluded(self.range.1));
        let buckets = self.buckets.iter().map(|sorted| sorted.range::<[u8], _>(bounds));
        buckets.kmerge().map(|(_, row)| self.layer.read(*row))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(dir: u64, name: u32) -> Vec<u8> {
        [&b"n"[..], &dir.to_be_bytes(), &name.to_be_bytes()].concat()
    }

    fn keys(layer: &Layer, from: &[u8], until: &[u8]) -> Vec<Vec<u8>> {
        layer.order((from, until)).writes().map(|(key, _)| key.to_vec()).collect()
    }

    #[test]
    fn listing_a_small_directory_does_not_sort_a_large_one() {
        let mut layer = Layer::default();
        (0..10_000).for_each(|number| layer.write(&name(1, number), None));
        [7, 5].into_iter().for_each(|number| layer.write(&name(2, number), None));
        let listed = keys(&layer, &name(2, 0)[..PREFIX_BYTES], &name(3, 0)[..PREFIX_BYTES]);
        assert_eq!(listed, [name(2, 5), name(2, 7)]);
        assert_eq!(layer.buckets.values().map(|it| it.sorted.lock().len()).sum::<usize>(), 2);
    }

    #[test]
    fn a_range_has_all_of_its_keys_whether_or_not_they_share_a_prefix() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut key = || {
            let end = (0..rng.usize(..5)).map(|_| [0, 1, 254, 255][rng.usize(..4)]);
            Vec::from_iter([9; PREFIX_BYTES - 2].into_iter().chain(end))
        };
        let (mut layer, mut model) = (Layer::default(), std::collections::BTreeSet::new());
        for _ in 0..5000 {
            let (written, one, other) = (key(), key(), key());
            layer.write(&written, None);
            model.insert(written);
            let (from, until) = ((&one).min(&other), (&one).max(&other));
            let expected = Vec::from_iter(model.range::<Vec<u8>, _>(from..until).cloned());
            assert_eq!(keys(&layer, from, until), expected);
        }
    }
}

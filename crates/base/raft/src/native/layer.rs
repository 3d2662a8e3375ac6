//! Writes packed end to end, with a hash table over them.
//!
//! A surge's cost is mostly the fresh memory that it touches. So a row has no allocation of its
//! own, a rewrite that fits takes no more room, and keys are sorted only once somebody scans.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Bound;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard};
use smallvec::SmallVec;

/// Most keys fit without an allocation.
pub type Key = SmallVec<[u8; 40]>;

/// A value, or `None` for a deletion.
pub type Write<'a> = Option<&'a [u8]>;

/// Just under a round size, which leaves room for the allocator's header.
pub const CHUNK_BYTES: usize = 248 << 10;

#[derive(Default)]
pub struct Layer {
    /// Filled in turn, and never grown.
    chunks: Vec<Vec<u8>>,
    /// One for each key, in the order of their first writes.
    rows: Vec<Row>,
    by_key: HashTable<Slot>,
    /// Invariant: it has the first so many of `rows`.
    sorted: RwLock<BTreeMap<Key, u32>>,
    bytes: usize,
}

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
                self.bytes += size_of::<(Row, Slot)>();
            }
        }
    }

    /// In order, so that in RocksDB each lands beside the one before.
    pub fn sorted_writes(&self) -> Vec<(&[u8], Write<'_>)> {
        let mut writes: Vec<_> = (0..self.rows.len() as u32).map(|row| self.read(row)).collect();
        writes.sort_unstable_by_key(|(key, _)| *key);
        writes
    }

    pub fn order(&self) -> Order<'_> {
        if self.sorted.read_recursive().len() < self.rows.len() {
            let mut sorted = self.sorted.write();
            let unsorted = sorted.len() as u32..self.rows.len() as u32;
            sorted.extend(unsorted.map(|row| (Key::from_slice(self.read(row).0), row)));
        }
        Order { layer: self, sorted: self.sorted.read_recursive() }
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

impl Clone for Layer {
    fn clone(&self) -> Self {
        let (chunks, rows, by_key) = (self.chunks.clone(), self.rows.clone(), self.by_key.clone());
        Self { chunks, rows, by_key, sorted: RwLock::default(), bytes: self.bytes }
    }
}

/// A layer, in the order of its keys.
pub struct Order<'a> {
    layer: &'a Layer,
    sorted: RwLockReadGuard<'a, BTreeMap<Key, u32>>,
}

impl Order<'_> {
    pub fn range(&self, (from, until): (&[u8], &[u8])) -> impl Iterator<Item = (&[u8], Write<'_>)> {
        let rows = self.sorted.range::<[u8], _>((Bound::Included(from), Bound::Excluded(until)));
        rows.map(|(_, row)| self.layer.read(*row))
    }
}

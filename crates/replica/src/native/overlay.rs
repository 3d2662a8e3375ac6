//! A group's recent writes, which RocksDB has yet to be given.
//!
//! They go to it in one sorted batch. A counter that every change rewrites then costs one insertion
//! for the batch, and the others land beside the one before.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bytes::Bytes;
use shoal_machine::Visitor;
use smallvec::SmallVec;

/// Most keys fit without an allocation.
pub type Key = SmallVec<[u8; 48]>;

/// `None` for a key that has been deleted. Cloning is cheap until the next write.
#[derive(Clone, Default)]
pub struct Overlay {
    writes: Arc<BTreeMap<Key, Option<Bytes>>>,
    /// Counting what has since been overwritten.
    bytes: usize,
}

impl Overlay {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn write(&mut self, key: &[u8], value: Option<Bytes>) {
        self.bytes += size_of::<(Key, Bytes)>() + value.as_ref().map_or(0, Bytes::len);
        Arc::make_mut(&mut self.writes).insert(Key::from_slice(key), value);
    }

    pub fn get(&self, key: &[u8]) -> Option<&Option<Bytes>> {
        self.writes.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Option<Bytes>)> {
        self.writes.iter()
    }

    /// Scans these writes laid over the rows that `scan_below` shows.
    pub fn scan(
        &self,
        (from, until): (&[u8], &[u8]),
        scan_below: impl FnOnce(&mut Visitor<'_>) -> ControlFlow<()>,
        visit: &mut Visitor<'_>,
    ) -> ControlFlow<()> {
        let range = (Bound::Included(from), Bound::Excluded(until));
        let mut writes = self.writes.range::<[u8], _>(range).peekable();
        let mut show = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        scan_below(&mut |key, value| {
            while let Some((earlier, value)) = writes.next_if(|(written, _)| ***written < *key) {
                show(earlier, value.as_deref())?;
            }
            let rewritten = writes.next_if(|(written, _)| ***written == *key);
            show(key, rewritten.map_or(Some(value), |(_, value)| value.as_deref()))
        })?;
        writes.try_for_each(|(key, value)| show(key, value.as_deref()))
    }
}

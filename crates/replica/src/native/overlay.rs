//! A group's recent writes, which RocksDB has yet to be given.
//!
//! A whole checkpoint fits here. While it lasts a write is one insertion into a hash table, a
//! counter that every change rewrites costs nothing more, and RocksDB takes no CPU from it.

use std::collections::BTreeSet;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use shoal_machine::Visitor;
use shoal_proto::HashMap;
use smallvec::SmallVec;

/// Most keys fit without an allocation.
pub type Key = SmallVec<[u8; 40]>;

/// A snapshot shares a layer with more keys than this, and copies a smaller one.
const COPIED_KEYS: usize = 256;

/// Layers of writes, the oldest first. Only the top one changes.
#[derive(Default)]
pub struct Overlay {
    sealed: Vec<Arc<Layer>>,
    top: Layer,
}

#[derive(Default)]
pub struct Layer {
    /// `None` for a key that has been deleted.
    writes: HashMap<Key, Option<Bytes>>,
    order: RwLock<Order>,
    bytes: usize,
}

/// A layer's keys, sorted only once somebody scans.
#[derive(Clone, Default)]
struct Order {
    sorted: BTreeSet<Key>,
    unsorted: Vec<Key>,
}

impl Overlay {
    pub fn bytes(&self) -> usize {
        self.layers().map(|layer| layer.bytes).sum()
    }

    pub fn sealed_layers(&self) -> usize {
        self.sealed.len()
    }

    pub fn write(&mut self, key: &[u8], value: Option<Bytes>) {
        let Layer { writes, order, bytes } = &mut self.top;
        let weight = |value: &Option<Bytes>| value.as_ref().map_or(0, Bytes::len);
        *bytes += weight(&value);
        match writes.insert(Key::from_slice(key), value) {
            Some(old) => *bytes -= weight(&old),
            None => {
                *bytes += size_of::<(Key, Key, Bytes)>();
                order.get_mut().unsorted.push(Key::from_slice(key));
            }
        }
    }

    pub fn get(&self, key: &[u8]) -> Option<&Option<Bytes>> {
        self.layers().rev().find_map(|layer| layer.writes.get(key))
    }

    /// All writes so far, which stay here until they are [dropped](Self::drop_oldest).
    pub fn seal(&mut self) -> &[Arc<Layer>] {
        if !self.top.writes.is_empty() {
            self.sealed.push(Arc::new(std::mem::take(&mut self.top)));
        }
        &self.sealed
    }

    pub fn drop_oldest(&mut self, layers: usize) {
        self.sealed.drain(..layers);
    }

    /// A copy that later writes do not change.
    pub fn snapshot(&mut self) -> Self {
        if self.top.writes.len() > COPIED_KEYS {
            self.seal();
        }
        let Layer { writes, order, bytes } = &mut self.top;
        let order = RwLock::new(order.get_mut().clone());
        Self {
            sealed: self.sealed.clone(),
            top: Layer { writes: writes.clone(), order, bytes: *bytes },
        }
    }

    /// Scans these writes laid over the rows that `scan_below` shows.
    pub fn scan(
        &self,
        range: (&[u8], &[u8]),
        scan_below: &dyn Fn(&mut Visitor<'_>) -> ControlFlow<()>,
        visit: &mut Visitor<'_>,
    ) -> ControlFlow<()> {
        scan_layers(&self.layers().collect::<Vec<_>>(), range, scan_below, visit)
    }

    fn layers(&self) -> impl DoubleEndedIterator<Item = &Layer> {
        self.sealed.iter().map(|layer| &**layer).chain([&self.top])
    }
}

fn scan_layers(
    layers: &[&Layer],
    range @ (from, until): (&[u8], &[u8]),
    scan_bottom: &dyn Fn(&mut Visitor<'_>) -> ControlFlow<()>,
    visit: &mut Visitor<'_>,
) -> ControlFlow<()> {
    let Some((top, below)) = layers.split_last() else { return scan_bottom(visit) };
    if !top.order.read_recursive().unsorted.is_empty() {
        let Order { sorted, unsorted } = &mut *top.order.write();
        sorted.extend(unsorted.drain(..));
    }
    let order = top.order.read_recursive();
    let keys = order.sorted.range::<[u8], _>((Bound::Included(from), Bound::Excluded(until)));
    let mut writes = keys.map(|key| (&key[..], top.writes[key].as_deref())).peekable();
    let mut show = |key: &[u8], value: Option<&[u8]>| {
        value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
    };
    scan_layers(below, range, scan_bottom, &mut |key, value| {
        while let Some((earlier, value)) = writes.next_if(|(written, _)| *written < key) {
            show(earlier, value)?;
        }
        let rewritten = writes.next_if(|(written, _)| *written == key);
        show(key, rewritten.map_or(Some(value), |(_, value)| value))
    })?;
    writes.try_for_each(|(key, value)| show(key, value))
}

impl Layer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// In order, so that in RocksDB each lands beside the one before.
    pub fn sorted_writes(&self) -> Vec<(&Key, &Option<Bytes>)> {
        let mut writes: Vec<_> = self.writes.iter().collect();
        writes.sort_unstable_by_key(|(key, _)| *key);
        writes
    }
}

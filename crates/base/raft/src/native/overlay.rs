//! A group's recent writes, which RocksDB has yet to be given.
//!
//! A whole checkpoint fits here. While it lasts a write is one insertion into a hash table, a
//! counter that every change rewrites costs nothing more, and RocksDB takes no CPU from it.

use std::ops::ControlFlow;
use std::sync::Arc;

use shoal_state_machine::{BULK, Visitor};

use super::absent::Absent;
use super::layer::{Layer, Write};
use super::recent::Recent;

/// A snapshot shares a layer that is larger than this, and copies a smaller one.
const COPIED_BYTES: usize = 64 << 10;

/// Bulk is kept apart, so that a listing's snapshot does not hold a checkpoint's data in memory.
#[derive(Default)]
pub struct Overlay {
    plain: Stack,
    bulk: Stack,
    /// What is known of the plain rows that RocksDB has. A snapshot knows nothing.
    recent: Recent,
    pub absent: Absent,
}

/// Layers of writes, the oldest first. Only the top one changes.
#[derive(Default)]
struct Stack {
    sealed: Vec<Arc<Layer>>,
    top: Layer,
}

impl Overlay {
    pub fn bytes(&self) -> usize {
        self.plain.layers().chain(self.bulk.layers()).map(Layer::bytes).sum()
    }

    /// Over an overlay and its snapshots, this adds up to the memory that they take.
    pub fn share_of_bytes(&self) -> usize {
        let share = |layer: &Arc<Layer>| layer.bytes().div_ceil(Arc::strong_count(layer));
        let of_stack = |it: &Stack| it.top.bytes() + it.sealed.iter().map(share).sum::<usize>();
        of_stack(&self.plain) + of_stack(&self.bulk)
    }

    /// The most sealed layers that a read may have to look in.
    pub fn depth(&self) -> usize {
        self.plain.sealed.len().max(self.bulk.sealed.len())
    }

    pub fn write(&mut self, key: &[u8], value: Write<'_>) {
        let stack = if is_bulk(key) { &mut self.bulk } else { &mut self.plain };
        stack.top.write(key, value);
        if value.is_some() {
            self.absent.note_put(key);
        }
    }

    /// `None` if only RocksDB can tell.
    pub fn get(&self, key: &[u8]) -> Option<Write<'_>> {
        match is_bulk(key) {
            true => self.bulk.get(key),
            false if self.absent.has(key) => Some(None),
            false => self.plain.get(key).or_else(|| self.recent.get(key)),
        }
    }

    /// All writes so far, which stay here until they are [forgotten](Self::forget).
    pub fn seal(&mut self) -> Vec<Arc<Layer>> {
        [self.plain.seal(), self.bulk.seal()].concat()
    }

    pub fn forget(&mut self, saved: &[Arc<Layer>]) {
        let is_saved = |layer: &mut _| saved.iter().any(|saved| Arc::ptr_eq(layer, saved));
        self.plain.sealed.extract_if(.., is_saved).for_each(|layer| self.recent.keep(layer));
        self.bulk.sealed.retain_mut(|layer| !is_saved(layer));
    }

    /// A copy that later writes do not change.
    pub fn snapshot(&mut self) -> Self {
        Self { bulk: self.bulk.snapshot(), ..self.snapshot_without_bulk() }
    }

    pub fn snapshot_without_bulk(&mut self) -> Self {
        Self { plain: self.plain.snapshot(), ..Self::default() }
    }

    /// Scans these writes laid over the rows that `scan_below` shows.
    pub fn scan(
        &self,
        range @ (from, until): (&[u8], &[u8]),
        scan_below: &dyn Fn(&mut Visitor<'_>) -> ControlFlow<()>,
        visit: &mut Visitor<'_>,
    ) -> ControlFlow<()> {
        let mut layers = Vec::from_iter(self.plain.layers());
        if (from.first()..=until.first()).contains(&Some(&BULK)) {
            layers.extend(self.bulk.layers());
        }
        scan_layers(&layers, range, scan_below, visit)
    }
}

pub fn is_bulk(key: &[u8]) -> bool {
    key.first() == Some(&BULK)
}

impl Stack {
    fn get(&self, key: &[u8]) -> Option<Write<'_>> {
        self.layers().rev().find_map(|layer| layer.get(key))
    }

    fn layers(&self) -> impl DoubleEndedIterator<Item = &Layer> {
        self.sealed.iter().map(|layer| &**layer).chain([&self.top])
    }

    fn seal(&mut self) -> &[Arc<Layer>] {
        if self.top.bytes() > 0 {
            self.sealed.push(Arc::new(std::mem::take(&mut self.top)));
        }
        &self.sealed
    }

    fn snapshot(&mut self) -> Self {
        if self.top.bytes() > COPIED_BYTES {
            self.seal();
        }
        Self { sealed: self.sealed.clone(), top: self.top.clone() }
    }
}

fn scan_layers(
    layers: &[&Layer],
    range: (&[u8], &[u8]),
    scan_bottom: &dyn Fn(&mut Visitor<'_>) -> ControlFlow<()>,
    visit: &mut Visitor<'_>,
) -> ControlFlow<()> {
    let Some((top, below)) = layers.split_last() else { return scan_bottom(visit) };
    let order = top.order(range);
    let mut writes = order.writes().peekable();
    let mut show = |key: &[u8], value: Write<'_>| {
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

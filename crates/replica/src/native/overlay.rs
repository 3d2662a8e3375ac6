//! A group's recent writes, which RocksDB has yet to be given.
//!
//! A whole checkpoint fits here. While it lasts a write is one insertion into a hash table, a
//! counter that every change rewrites costs nothing more, and RocksDB takes no CPU from it.

use std::ops::ControlFlow;
use std::sync::Arc;

use shoal_machine::Visitor;

use super::layer::{Layer, Write};

/// A snapshot shares a layer that is larger than this, and copies a smaller one.
const COPIED_BYTES: usize = 64 << 10;

/// Layers of writes, the oldest first. Only the top one changes.
#[derive(Default)]
pub struct Overlay {
    sealed: Vec<Arc<Layer>>,
    top: Layer,
}

impl Overlay {
    pub fn bytes(&self) -> usize {
        self.layers().map(Layer::bytes).sum()
    }

    pub fn sealed_layers(&self) -> usize {
        self.sealed.len()
    }

    pub fn write(&mut self, key: &[u8], value: Write<'_>) {
        self.top.write(key, value);
    }

    pub fn get(&self, key: &[u8]) -> Option<Write<'_>> {
        self.layers().rev().find_map(|layer| layer.get(key))
    }

    /// All writes so far, which stay here until they are [dropped](Self::drop_oldest).
    pub fn seal(&mut self) -> &[Arc<Layer>] {
        if self.top.bytes() > 0 {
            self.sealed.push(Arc::new(std::mem::take(&mut self.top)));
        }
        &self.sealed
    }

    pub fn drop_oldest(&mut self, layers: usize) {
        self.sealed.drain(..layers);
    }

    /// A copy that later writes do not change.
    pub fn snapshot(&mut self) -> Self {
        if self.top.bytes() > COPIED_BYTES {
            self.seal();
        }
        Self { sealed: self.sealed.clone(), top: self.top.clone() }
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
    range: (&[u8], &[u8]),
    scan_bottom: &dyn Fn(&mut Visitor<'_>) -> ControlFlow<()>,
    visit: &mut Visitor<'_>,
) -> ControlFlow<()> {
    let Some((top, below)) = layers.split_last() else { return scan_bottom(visit) };
    let order = top.order();
    let mut writes = order.range(range).peekable();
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

//! Keeps the layers that a group has saved last, so that its recent rows are read without RocksDB.
//!
//! A checkpoint's files are looked at, unlinked and reaped within minutes, and every replica reads their rows for that.
//!
//! Invariant: every write since the oldest layer here is here too, or still in the overlay.

use std::collections::VecDeque;
use std::sync::Arc;

use super::layer::{Layer, Write};

/// Several times a shard's share of a checkpoint and its deletion.
const MOST_BYTES: usize = 24 << 20;
/// A read that misses looks in each.
const MOST_LAYERS: usize = 8;
/// Layers are merged up to this size, or a trickle of saves would push a checkpoint out.
const MERGED_BYTES: usize = MOST_BYTES / MOST_LAYERS;
/// Merging a larger one would hold up the group's turn.
const SMALL_BYTES: usize = MERGED_BYTES / 4;

#[derive(Default)]
pub struct Recent {
    /// The newest first.
    layers: VecDeque<Arc<Layer>>,
}

impl Recent {
    pub fn get(&self, key: &[u8]) -> Option<Write<'_>> {
        self.layers.iter().find_map(|layer| layer.get(key))
    }

    /// Layers come in the order of their writes.
    pub fn keep(&mut self, saved: Arc<Layer>) {
        // One that a snapshot shares cannot change.
        match self.layers.front_mut().and_then(Arc::get_mut) {
            Some(newest) if saved.bytes() <= SMALL_BYTES && newest.bytes() < MERGED_BYTES => {
                saved.writes().for_each(|(key, value)| newest.write(key, value))
            }
            _ => self.layers.push_front(saved),
        }
        self.layers.truncate(MOST_LAYERS);
        while self.layers.iter().map(|layer| layer.bytes()).sum::<usize>() > MOST_BYTES {
            self.layers.pop_back();
        }
    }
}

#[test]
fn a_row_is_the_last_written_or_unknown_and_a_trickle_pushes_nothing_out() {
    let (mut recent, mut rng) = (Recent::default(), fastrand::Rng::with_seed(1));
    let (mut model, mut shared) = (std::collections::BTreeMap::new(), Vec::new());
    let mut save = |recent: &mut Recent, rows, most_bytes, is_shared| {
        let mut layer = Layer::default();
        for _ in 0..rows {
            let value = (rng.u8(..4) > 0).then(|| vec![rng.u8(..); rng.usize(..most_bytes)]);
            let key = rng.u16(..2000).to_be_bytes();
            layer.write(&key, value.as_deref());
            model.insert(key, value);
        }
        let layer = Arc::new(layer);
        shared.extend(Some(layer.clone()).filter(|_| is_shared));
        recent.keep(layer);
        let known = model.iter().filter_map(|(key, value)| Some((recent.get(key)?, value)));
        let known = known.inspect(|(kept, value)| assert_eq!(*kept, value.as_deref())).count();
        known == model.len()
    };
    assert!(save(&mut recent, 1000, 10_000, false));
    assert!((0..100).all(|_| save(&mut recent, 3, 100, false)));
    let has_all = (0..40).map(|round| save(&mut recent, 100, 1 << (round % 18), round % 3 == 0));
    assert!(has_all.filter(|it| !it).count() > 0, "memory is bounded");
}

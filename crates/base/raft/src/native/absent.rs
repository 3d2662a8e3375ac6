//! Knows which keys are absent under the prefixes that are being filled.
//!
//! Every replica looks for each name that is about to be created. So once a directory has got a few names,
//! its keys are read, and their hashes are kept.
//!
//! Invariant: a prefix's set has the hash of every key under it that has a value, saved or not.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::ControlFlow;

use foldhash::fast::FixedState;
use shoal_proto::{HashMap, HashSet};
use shoal_state_machine::{BULK, PREFIX_BYTES, Read};

/// Reading a prefix costs about as much as so many looks for a key.
const PUTS: u32 = 32;
/// A prefix that has more keys by then is left to RocksDB's filters.
const MOST_SCANNED: usize = 4096;
const MOST_HASHES: usize = 1 << 19;
const MOST_PREFIXES: usize = 1024;

type Prefix = [u8; PREFIX_BYTES];

#[derive(Default)]
pub struct Absent {
    present: HashMap<Prefix, HashSet<u32>>,
    /// The keys of `present`, the oldest first.
    order: VecDeque<Prefix>,
    hashes: usize,
    puts: HashMap<Prefix, u32>,
    /// One that has had its puts.
    due: Option<Prefix>,
}

/// The hashes under the prefix that is due, unless they are too many.
pub struct Survey(Option<HashSet<u32>>);

impl Absent {
    /// If not, the key may be absent all the same.
    pub fn has(&self, key: &[u8]) -> bool {
        let present = prefix_of(key).and_then(|prefix| self.present.get(prefix));
        present.is_some_and(|present| !present.contains(&hash(key)))
    }

    pub fn note_put(&mut self, key: &[u8]) {
        let Some(prefix) = prefix_of(key) else { return };
        if let Some(present) = self.present.get_mut(prefix) {
            self.hashes += usize::from(present.insert(hash(key)));
            return self.trim();
        }
        if self.puts.len() == MOST_PREFIXES {
            self.puts.clear();
        }
        let puts = self.puts.entry(*prefix).or_default();
        *puts = puts.wrapping_add(1);
        // So one that has too many keys is tried ever more seldom.
        if *puts >= PUTS && puts.is_power_of_two() {
            self.due = Some(*prefix);
        }
    }

    /// Reads the keys of a prefix that is due, if any is. `rows` must have every write so far, and none may come
    /// before this is [learned](Self::learn).
    pub fn survey(&self, rows: &dyn Read) -> Survey {
        let scan = |prefix: Prefix| {
            let (mut present, mut scanned) = (HashSet::default(), 0);
            rows.scan(&prefix, &successor(prefix)?, &mut |key, _| {
                present.insert(hash(key));
                scanned += 1;
                if scanned > MOST_SCANNED {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            });
            (scanned <= MOST_SCANNED).then_some(present)
        };
        Survey(self.due.and_then(scan))
    }

    pub fn learn(&mut self, Survey(present): Survey) {
        if let Some((prefix, present)) = self.due.take().zip(present) {
            self.hashes += present.len();
            self.present.insert(prefix, present);
            self.order.push_back(prefix);
            self.puts.remove(&prefix);
            self.trim();
        }
    }

    fn trim(&mut self) {
        while self.hashes > MOST_HASHES || self.order.len() > MOST_PREFIXES {
            let oldest = self.order.pop_front().and_then(|it| self.present.remove(&it));
            self.hashes -= oldest.expect("hashes have a prefix").len();
        }
    }
}

/// `None` for a key that is a prefix by itself, and for bulk, which a scan would have to read.
fn prefix_of(key: &[u8]) -> Option<&Prefix> {
    key.first_chunk().filter(|_| key.len() > PREFIX_BYTES && key[0] != BULK)
}

/// `None` if the prefix ends in the last byte but for its tag, which no id does.
fn successor(prefix: Prefix) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|byte| *byte != u8::MAX).filter(|last| *last > 0)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

fn hash(key: &[u8]) -> u32 {
    FixedState::default().hash_one(&key[PREFIX_BYTES..]) as u32
}

#[cfg(test)]
mod tests {
    use shoal_state_machine::{MemoryStore, Store};

    use super::*;

    fn name(dir: u64, name: u32) -> Vec<u8> {
        [&b"n"[..], &dir.to_be_bytes(), &name.to_be_bytes()].concat()
    }

    /// Creates each name after looking for it. Returns how many looks had to ask the store.
    fn create(absent: &mut Absent, store: &mut MemoryStore, dir: u64, names: u32) -> u32 {
        let mut asked = 0;
        for key in (0..names).map(|number| name(dir, number)) {
            asked += u32::from(!absent.has(&key));
            store.put(&key, &[]);
            absent.note_put(&key);
            absent.learn(absent.survey(store));
        }
        asked
    }

    #[test]
    fn a_directory_that_fills_asks_the_store_only_at_first_and_no_name_passes_for_absent() {
        let (mut absent, mut store) = Default::default();
        for dir in [254, 255, 256] {
            assert_eq!(create(&mut absent, &mut store, dir, 1000), PUTS);
            assert!((0..1000).all(|number| !absent.has(&name(dir, number))));
        }
        assert!(!absent.has(&name(7, 0)));
    }

    #[test]
    fn a_directory_with_too_many_names_is_not_half_known() {
        let (mut absent, mut store) = (Absent::default(), MemoryStore::default());
        let old = || (1000..1001 + MOST_SCANNED as u32).map(|number| name(1, number));
        old().for_each(|key| store.put(&key, &[]));
        assert_eq!(create(&mut absent, &mut store, 1, 100), 100);
        assert!(old().all(|key| !absent.has(&key)));
    }
}

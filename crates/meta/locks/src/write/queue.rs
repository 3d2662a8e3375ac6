//! The order in which the demands for a file's bytes came. It is for fairness, not for safety.
//!
//! Each byte has a linked list of the demands that want it. A read leaves as soon as it is answered,
//! from anywhere in the list, and those behind it must stay behind those in front of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeMap;

use super::DemandId;

/// Invariant: every id in it is that of a demand with a place.
#[derive(Default)]
pub struct Queue {
    places: BTreeMap<DemandId, Place>,
    /// For each byte, the last demand to have come.
    last: RangeMap<u64, DemandId>,
}

struct Place {
    bytes: Range<u64>,
    /// For each of those bytes, the demand just before this one.
    previous: RangeMap<u64, DemandId>,
    /// The demands that have this one in their `previous`.
    next: BTreeSet<DemandId>,
}

impl Queue {
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// Gives a demand its place, unless it has one. Returns an earlier one that wants some of its bytes.
    pub fn join(&mut self, id: DemandId, bytes: &Range<u64>) -> Option<DemandId> {
        if !self.places.contains_key(&id) {
            let previous = RangeMap::from_iter(within(&self.last, bytes));
            previous.iter().for_each(|(_, earlier)| _ = self.place(*earlier).next.insert(id));
            self.last.insert(bytes.clone(), id);
            self.places.insert(id, Place { bytes: bytes.clone(), previous, next: BTreeSet::new() });
        }
        self.places[&id].previous.last_range_value().map(|(_, earlier)| *earlier)
    }

    pub fn leave(&mut self, id: DemandId) {
        let gone = self.places.remove(&id).expect("only a demand that was made is withdrawn");
        gone.previous.iter().for_each(|(_, earlier)| _ = self.place(*earlier).next.remove(&id));
        gone.unlink(id, &mut self.last);
        for &later in &gone.next {
            for earlier in gone.unlink(id, &mut self.place(later).previous) {
                self.place(earlier).next.insert(later);
            }
        }
    }

    fn place(&mut self, id: DemandId) -> &mut Place {
        self.places.get_mut(&id).expect("a demand that leaves is unlinked")
    }
}

impl Place {
    /// Has the `links` to this demand, which is `id`, lead to those before it. Returns those.
    fn unlink(&self, id: DemandId, links: &mut RangeMap<u64, DemandId>) -> Vec<DemandId> {
        let own = Vec::from_iter(within(links, &self.bytes).filter(|(_, to)| *to == id));
        let inherited = Vec::from_iter(own.iter().flat_map(|(it, _)| within(&self.previous, it)));
        own.into_iter().for_each(|(bytes, _)| links.remove(bytes));
        links.extend(inherited.iter().cloned());
        inherited.into_iter().map(|(_, earlier)| earlier).collect()
    }
}

fn within(
    links: &RangeMap<u64, DemandId>,
    bytes: &Range<u64>,
) -> impl Iterator<Item = (Range<u64>, DemandId)> {
    let clip = |found: &Range<u64>| found.start.max(bytes.start)..found.end.min(bytes.end);
    links.overlapping(bytes).map(move |(found, id)| (clip(found), *id))
}

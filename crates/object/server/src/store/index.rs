//! What the store holds and where: all in memory, and made afresh from the disk at each start.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use shoal_proto::data::GroupId;
use shoal_proto::object::{Cursor, Part};

use super::segment::{Record, SegmentId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub segment: SegmentId,
    pub record: Record,
    /// Some of it failed its last read. It is kept until it is replaced: its other blocks are
    /// still of use, and the failure may pass.
    pub is_damaged: bool,
}

/// Disk that the index has let go of.
#[derive(Default)]
#[must_use]
pub struct Freed {
    pub spans: BTreeMap<SegmentId, Vec<Range<u64>>>,
    pub segments: Vec<SegmentId>,
}

/// Invariant: every record here is synced.
#[derive(Default)]
pub struct Index {
    entries: BTreeMap<Cursor, Entry>,
    /// How many records and pins each segment has. One with none is deleted.
    uses: BTreeMap<SegmentId, u32>,
    /// How many fragments there are of each position of each group.
    positions: BTreeMap<(GroupId, u8), u64>,
    bytes: u64,
}

impl Index {
    pub fn get(&self, part: &Part) -> Option<Entry> {
        self.entries.get(&Cursor::from(*part)).filter(|entry| entry.record.part == *part).copied()
    }

    pub fn has_sound(&self, part: &Part) -> bool {
        self.get(part).is_some_and(|entry| !entry.is_damaged)
    }

    /// Whether this part's id is taken, by a fragment of an object of another shape.
    pub fn conflicts_with(&self, part: &Part) -> bool {
        self.entries.get(&Cursor::from(*part)).is_some_and(|entry| entry.record.part != *part)
    }

    pub fn parts(&self, from: Bound<Cursor>) -> impl Iterator<Item = Part> {
        self.entries.range((from, Bound::Unbounded)).map(|(_, entry)| entry.record.part)
    }

    pub fn parts_of(&self, group: GroupId, after: Option<Cursor>) -> impl Iterator<Item = Part> {
        let from = after.map_or(Bound::Included(Cursor::first_of(group)), Bound::Excluded);
        self.parts(from).take_while(move |part| part.group() == group)
    }

    pub fn positions(&self) -> &BTreeMap<(GroupId, u8), u64> {
        &self.positions
    }

    pub fn fragments(&self) -> u64 {
        self.entries.len() as u64
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn has_segment(&self, segment: SegmentId) -> bool {
        self.uses.contains_key(&segment)
    }

    /// Keeps a segment from being deleted, until [`Index::unpin`].
    pub fn pin(&mut self, segment: SegmentId) {
        *self.uses.entry(segment).or_default() += 1;
    }

    pub fn unpin(&mut self, segment: SegmentId, freed: &mut Freed) {
        let uses = self.uses.get_mut(&segment).expect("a segment is unpinned once for each pin");
        *uses -= 1;
        if *uses == 0 {
            self.uses.remove(&segment);
            freed.spans.remove(&segment);
            freed.segments.push(segment);
        }
    }

    /// Takes the place of any earlier record of the same fragment.
    pub fn insert(&mut self, segment: SegmentId, record: Record, freed: &mut Freed) {
        self.pin(segment);
        self.remove(record.part.into(), freed);
        self.entries.insert(record.part.into(), Entry { segment, record, is_damaged: false });
        *self.positions.entry((record.part.group(), record.part.position())).or_default() += 1;
        self.bytes += Record::bytes(&record.part);
    }

    pub fn remove(&mut self, cursor: Cursor, freed: &mut Freed) {
        let Some(Entry { segment, record, .. }) = self.entries.remove(&cursor) else { return };
        let position = (record.part.group(), record.part.position());
        let count = self.positions.get_mut(&position).expect("every entry is counted");
        *count -= 1;
        if *count == 0 {
            self.positions.remove(&position);
        }
        self.bytes -= Record::bytes(&record.part);
        freed.spans.entry(segment).or_default().push(record.span());
        self.unpin(segment, freed);
    }

    /// Returns false if the record has been deleted or replaced since `entry` was looked up.
    pub fn set_damaged(&mut self, entry: &Entry, is_damaged: bool) -> bool {
        let current = self.entries.get_mut(&Cursor::from(entry.record.part));
        let same = current.filter(|now| (now.segment, now.record) == (entry.segment, entry.record));
        same.map(|entry| entry.is_damaged = is_damaged).is_some()
    }
}

//! What a client knows of a file as committed: its attributes, and some segments of one version.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_proto::Attr;
use shoal_proto::data::{Extent, SEGMENT_BYTES, Segment};

/// More segments than this are not kept for one file.
const MOST_KEPT: usize = 128;

pub struct Segments {
    pub attr: Attr,
    /// Every later version, up to that of `attr`, is of this client's making.
    pub own_since: u64,
    /// By index. Invariant: all are of that version, so that no read mixes two commits.
    known: BTreeMap<u64, Vec<Extent>>,
}

/// A shard's answer to `Query::Segments`.
#[derive(Clone, Debug)]
pub struct SegmentPage {
    pub attr: Attr,
    /// Those that have extents, from the first index asked for up to `next`.
    pub segments: Vec<Segment>,
    pub next: u64,
}

/// The indexes of the segments that `range` touches.
pub fn indexes(range: &Range<u64>) -> Range<u64> {
    range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES)
}

/// What lies within `range` of extents that are in order and disjoint.
pub fn clip(extents: &[Extent], range: &Range<u64>) -> impl Iterator<Item = Extent> {
    let first = extents.partition_point(|extent| extent.end() <= range.start);
    extents[first..].iter().map_while(|extent| extent.clip(range.start, range.end))
}

impl Segments {
    pub fn new(attr: &Attr) -> Self {
        Self { attr: attr.clone(), own_since: attr.version, known: BTreeMap::new() }
    }

    /// Takes in attributes, and with them all the segments with an index in `span`. Replies
    /// overtake each other, so those of an older version are ignored.
    pub fn learn(&mut self, attr: &Attr, span: Range<u64>, segments: Vec<Segment>) {
        if attr.version < self.attr.version {
            return;
        }
        if attr.version > self.attr.version {
            *self = Self::new(attr);
        } else if self.known.len() > MOST_KEPT {
            self.forget();
        }
        self.attr.layout = attr.layout;
        self.known.extend(span.map(|index| (index, Vec::new())));
        self.known.extend(segments.into_iter().map(|segment| (segment.index, segment.extents)));
    }

    /// Compaction moves bytes to other objects, which need not show in the file's version.
    pub fn forget(&mut self) {
        self.known.clear();
    }

    /// The extents within `range`, if all are known.
    pub fn extents(&self, range: &Range<u64>) -> Option<Vec<Extent>> {
        let range = range.start..range.end.min(self.attr.size);
        let mut extents = Vec::new();
        if !range.is_empty() {
            for index in indexes(&range) {
                extents.extend(clip(self.known.get(&index)?, &range));
            }
        }
        Some(extents)
    }
}

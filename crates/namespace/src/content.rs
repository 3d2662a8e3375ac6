//! A file's extents, and the count of what each object is still needed for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use shoal_machine::Store;
use shoal_proto::data::{
    Extent, INLINE_BYTES, MAX_FILE_BYTES, Object, ObjectId, SEGMENT_BYTES, Segment, Source,
};
use shoal_proto::meta::{Commit, CommitMode, Scattered};
use shoal_proto::{Attr, Errno, SessionId};

use crate::View;
use crate::tables::{GARBAGE, OBJECTS, SEGMENTS};

/// About what an extent takes to store or send, apart from inline bytes.
const EXTENT_WEIGHT: u64 = 48;
/// A segment with more extents is due for compaction. Records of 47,008 bytes from many writers
/// stay below this, at 714.
const SCATTERED_EXTENTS: usize = 1024;
/// So is one that weighs more, since each commit rewrites the segment whole.
const SCATTERED_WEIGHT: u64 = 4 * INLINE_BYTES;
/// And one that refers to a large object of which less than one part in this many is still in use.
const THIN_SHARE: u64 = 4;
const LARGE_OBJECT_BYTES: u32 = 1 << 20;

/// About how many bytes a segment takes to store or send.
pub fn weight(segment: &Segment) -> u64 {
    segment.extents.iter().map(|extent| EXTENT_WEIGHT + inline_bytes(extent)).sum()
}

fn inline_bytes(extent: &Extent) -> u64 {
    if let Source::Inline(bytes) = &extent.source { bytes.len() as u64 } else { 0 }
}

fn due_for_compaction(segment: &Segment, thinned: &BTreeSet<ObjectId>) -> Option<Scattered> {
    let objects = segment.extents.iter().filter_map(Extent::object_id);
    let thin: BTreeSet<_> = objects.filter(|id| thinned.contains(id)).collect();
    let is_due = !thin.is_empty()
        || segment.extents.len() > SCATTERED_EXTENTS
        || weight(segment) > SCATTERED_WEIGHT;
    is_due.then(|| Scattered { segment: segment.index, thin: thin.into_iter().collect() })
}

/// Where a commit's offsets count from.
pub fn base(attr: &Attr, commit: &Commit) -> u64 {
    if commit.mode == CommitMode::Append { attr.size } else { 0 }
}

/// Whether `session` may make this commit. It came from a client, so nothing in it is trusted.
pub fn check(
    view: View<'_>,
    attr: &Attr,
    session: SessionId,
    commit: &Commit,
) -> Result<(), Errno> {
    let room = MAX_FILE_BYTES - base(attr, commit);
    let fits = |extent: &Extent| extent.offset <= room && extent.end() <= room;
    if commit.min_size > room || !commit.extents.iter().all(fits) {
        return Err(Errno::TooLarge);
    }
    if commit.extents.iter().map(inline_bytes).sum::<u64>() > INLINE_BYTES {
        return Err(Errno::Invalid);
    }
    if let CommitMode::Compact { segment, version } = commit.mode
        && SEGMENTS.get(view.0, &(attr.file, segment)).is_none_or(|now| now.version != version)
    {
        return Err(Errno::WouldBlock);
    }
    let mut objects = BTreeSet::new();
    for extent in &commit.extents {
        if let Source::Object { object, skip, len } = extent.source {
            if object.id.file != attr.file
                || skip.checked_add(len).is_none_or(|end| end > object.len)
            {
                return Err(Errno::Invalid);
            }
            objects.insert(object.id);
        }
    }
    // The collector may already have deleted an object that was given up or overwritten.
    let is_safe = |id: &ObjectId| {
        OBJECTS.get(view.0, id).is_some()
            || id.session == session && !view.is_abandoned(*id) && GARBAGE.get(view.0, id).is_none()
    };
    objects.iter().all(is_safe).then_some(()).ok_or(Errno::Stale)
}

/// Changes one file's extents. Nothing is written before [`Self::finish`].
pub struct Editor<'a> {
    store: &'a mut dyn Store,
    attr: &'a mut Attr,
    /// No segment is in the store. Saves a new file's first commit a read.
    was_empty: bool,
    segments: BTreeMap<u64, Vec<Extent>>,
    /// How many more or fewer bytes of each object are referred to.
    references: BTreeMap<ObjectId, (Object, i64)>,
}

impl<'a> Editor<'a> {
    pub fn new(store: &'a mut dyn Store, attr: &'a mut Attr) -> Self {
        let was_empty = attr.stored == 0;
        Self { store, attr, was_empty, segments: BTreeMap::new(), references: BTreeMap::new() }
    }

    pub fn punch(&mut self, hole: Range<u64>) {
        if hole.is_empty() {
            return;
        }
        let (first, last) = (hole.start / SEGMENT_BYTES, (hole.end - 1) / SEGMENT_BYTES);
        if !self.was_empty {
            SEGMENTS.scan(self.store, &self.attr.file, &first, |_, segment| {
                if segment.index > last {
                    return ControlFlow::Break(());
                }
                self.segments.entry(segment.index).or_insert(segment.extents);
                ControlFlow::Continue(())
            });
        }
        let touched: Vec<u64> =
            self.segments.range(first..=last).map(|(index, _)| *index).collect();
        for index in touched {
            self.replace(index, hole.clone(), None);
        }
    }

    pub fn lay(&mut self, extent: &Extent) {
        for index in extent.offset / SEGMENT_BYTES..extent.end().div_ceil(SEGMENT_BYTES) {
            let start = index * SEGMENT_BYTES;
            if let Some(piece) = extent.clip(start, start + SEGMENT_BYTES) {
                self.replace(index, piece.offset..piece.end(), Some(piece));
            }
        }
    }

    /// Writes the changes under the file's version, and adds the objects that are no longer
    /// needed to `garbage`. Returns the segments that are due for compaction.
    pub fn finish(self, garbage: &mut Vec<Object>) -> Vec<Scattered> {
        let mut thinned = BTreeSet::new();
        for (id, (object, change)) in self.references {
            let before = OBJECTS.get(self.store, &id).map_or(0, |(_, bytes)| bytes);
            match before.checked_add_signed(change).expect("only counted bytes are uncounted") {
                0 => {
                    OBJECTS.delete(self.store, &id);
                    GARBAGE.put(self.store, &id, &object);
                    garbage.push(object);
                }
                bytes => {
                    OBJECTS.put(self.store, &id, &(object, bytes));
                    if object.len >= LARGE_OBJECT_BYTES && bytes * THIN_SHARE < object.len.into() {
                        thinned.insert(id);
                    }
                }
            }
        }
        let mut scattered = Vec::new();
        for (index, extents) in self.segments {
            let (key, segment) =
                ((self.attr.file, index), Segment { index, version: self.attr.version, extents });
            if segment.extents.is_empty() {
                SEGMENTS.delete(self.store, &key);
            } else {
                scattered.extend(due_for_compaction(&segment, &thinned));
                SEGMENTS.put(self.store, &key, &segment);
            }
        }
        scattered
    }

    /// Takes `range` out of one segment, and puts `new` in its place.
    fn replace(&mut self, index: u64, range: Range<u64>, new: Option<Extent>) {
        new.iter().for_each(|extent| self.count(extent, 1));
        let extents = self.segments.entry(index).or_insert_with(|| {
            let stored =
                (!self.was_empty).then(|| SEGMENTS.get(self.store, &(self.attr.file, index)));
            stored.flatten().unwrap_or_default().extents
        });
        let first = extents.partition_point(|extent| extent.end() <= range.start);
        let end = extents.partition_point(|extent| extent.offset < range.end);
        let overlapped = &extents[first..end];
        let left = overlapped.first().and_then(|extent| extent.clip(0, range.start));
        let right = overlapped.last().and_then(|extent| extent.clip(range.end, u64::MAX));
        let replaced: Vec<Extent> =
            extents.splice(first..end, [left, new, right].into_iter().flatten()).collect();
        for lost in replaced.iter().filter_map(|extent| extent.clip(range.start, range.end)) {
            self.count(&lost, -1);
        }
    }

    fn count(&mut self, extent: &Extent, sign: i64) {
        let change = sign * extent.bytes() as i64;
        self.attr.stored = self.attr.stored.strict_add_signed(change);
        if let Source::Object { object, .. } = extent.source {
            self.references.entry(object.id).or_insert((object, 0)).1 += change;
        }
    }
}

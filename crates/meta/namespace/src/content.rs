//! A file's extents, and the count of what each object is still needed for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use shoal_proto::data::{
    Extent, INLINE_BYTES, MAX_FILE_BYTES, Object, ObjectId, SEGMENT_BYTES, Segment, Source,
};
use shoal_proto::meta::{Commit, CommitMode, Scattered};
use shoal_proto::{Attr, Errno, SessionId};
use shoal_state_machine::Store;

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

/// A longer row takes no more inline bytes: they are coming faster than they are compacted.
const INLINING_ROW_BYTES: usize = 2 * SCATTERED_WEIGHT as usize;
/// The most extents and holes in a commit. Clients stop well short of it.
const MOST_RANGES: usize = 1 << 17;
/// The most that a segment's row can grow by for one range: an extent of the longest encoding, and
/// another that it cuts in two.
const RANGE_BYTES: usize = 2 * 62;
/// A row has to fit in a frame, or no reader and no new replica could be sent it. Compaction may
/// use the second limit, so that a segment which has reached the first can still shrink.
const MOST_ROW_BYTES: (usize, usize) = (16 << 20, 18 << 20);
const _: () = assert!(MOST_RANGES * RANGE_BYTES + INLINE_BYTES as usize <= MOST_ROW_BYTES.0);

/// About how many bytes a segment takes to store or send.
pub fn weight(segment: &Segment) -> u64 {
    segment.extents.iter().map(|extent| EXTENT_WEIGHT + inline_bytes(extent)).sum()
}

fn inline_bytes(extent: &Extent) -> u64 {
    if let Source::Inline(bytes) = &extent.source { bytes.len() as u64 } else { 0 }
}

/// How many times over a segment is due for compaction, by its extents and by its weight.
fn scatter(segment: &Segment) -> (usize, u64) {
    (segment.extents.len() / SCATTERED_EXTENTS, weight(segment) / SCATTERED_WEIGHT)
}

/// Only the commit that takes it a step further is told. Were all, a crowd of writers would each
/// rewrite the whole segment, and all but one in vain.
fn due_for_compaction(
    segment: &Segment,
    before: (usize, u64),
    thinned: &BTreeSet<ObjectId>,
) -> Option<Scattered> {
    let objects = segment.extents.iter().filter_map(Extent::object_id);
    let thin: BTreeSet<_> = objects.filter(|id| thinned.contains(id)).collect();
    let after = scatter(segment);
    let is_due = !thin.is_empty() || after.0 > before.0 || after.1 > before.1;
    is_due.then(|| Scattered { segment: segment.index, thin: thin.into_iter().collect() })
}

/// Where a commit's offsets count from.
pub fn base(attr: &Attr, commit: &Commit) -> u64 {
    if commit.mode == CommitMode::Append { attr.size } else { 0 }
}

/// Whether a commit is fit to be logged: small enough to replicate, and cheap enough to apply.
pub fn is_well_formed(commit: &Commit) -> bool {
    let is_within_its_object = |extent: &Extent| match extent.source {
        Source::Inline(_) => true,
        Source::Object { object, skip, len } => {
            object.is_well_formed() && skip.checked_add(len).is_some_and(|end| end <= object.len)
        }
    };
    commit.extents.len() + commit.holes.len() <= MOST_RANGES
        && commit.holes.iter().flat_map(|hole| [hole.start, hole.end]).is_sorted()
        && commit.extents.iter().map(inline_bytes).sum::<u64>() <= INLINE_BYTES
        && commit.extents.iter().all(is_within_its_object)
}

/// Whether `session` may make this [well-formed](is_well_formed) commit. It came from a client, so
/// nothing else in it is trusted.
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
    if let CommitMode::Compact { segment, version } = commit.mode
        && SEGMENTS.get(view.0, &(attr.file, segment)).is_none_or(|now| now.version != version)
    {
        return Err(Errno::WouldBlock);
    }
    if attr.stored > 0 && !fits_its_segments(view, attr, commit) {
        return Err(Errno::Busy);
    }
    let objects: BTreeSet<_> = commit.extents.iter().filter_map(Extent::object_id).collect();
    if objects.iter().any(|id| id.file != attr.file) {
        return Err(Errno::Invalid);
    }
    // The collector may already have deleted an object that was given up or overwritten.
    let is_safe = |id: &ObjectId| {
        OBJECTS.get(view.0, id).is_some()
            || id.session == session && !view.is_abandoned(*id) && GARBAGE.get(view.0, id).is_none()
    };
    objects.iter().all(is_safe).then_some(()).ok_or(Errno::Stale)
}

fn fits_its_segments(view: View<'_>, attr: &Attr, commit: &Commit) -> bool {
    let index = |offset: u64| offset.saturating_add(base(attr, commit)) / SEGMENT_BYTES;
    let laid = commit.extents.iter().flat_map(|extent| index(extent.offset)..=index(extent.end()));
    let mut growth = BTreeMap::new();
    for index in laid.chain(commit.holes.iter().map(|hole| index(hole.start))) {
        *growth.entry(index).or_insert(INLINE_BYTES as usize) += RANGE_BYTES;
    }
    let is_compaction = matches!(commit.mode, CommitMode::Compact { .. });
    let limit = if is_compaction { MOST_ROW_BYTES.1 } else { MOST_ROW_BYTES.0 };
    let inline = commit.extents.iter().filter(|extent| extent.is_inline() && !is_compaction);
    let inlining: BTreeSet<_> = inline.map(|extent| index(extent.offset)).collect();
    growth.iter().all(|(index, more)| {
        let bytes = SEGMENTS.bytes(view.0, &(attr.file, *index));
        bytes + more <= limit && (bytes <= INLINING_ROW_BYTES || !inlining.contains(index))
    })
}

/// Changes one file's extents. Nothing is written before [`Self::finish`].
pub struct Editor<'a> {
    store: &'a mut dyn Store,
    attr: &'a mut Attr,
    /// No segment is in the store. Saves a new file's first commit a read.
    was_empty: bool,
    /// Those that have been touched.
    segments: BTreeMap<u64, Draft>,
    /// The first stored segment past the last hole. Until a hole reaches it, none needs a scan.
    next_stored: u64,
    /// How many more or fewer bytes of each object are referred to.
    references: BTreeMap<ObjectId, (Object, i64)>,
}

/// A segment that is being changed.
struct Draft {
    /// By offset.
    extents: BTreeMap<u64, Extent>,
    /// Its version, for as long as it has only grown at its end.
    version: Option<u64>,
    scatter: (usize, u64),
}

impl From<Segment> for Draft {
    fn from(segment: Segment) -> Self {
        let version = (!segment.extents.is_empty()).then_some(segment.version);
        let scatter = scatter(&segment);
        let extents = segment.extents.into_iter().map(|extent| (extent.offset, extent)).collect();
        Self { extents, version, scatter }
    }
}

impl<'a> Editor<'a> {
    pub fn new(store: &'a mut dyn Store, attr: &'a mut Attr) -> Self {
        let was_empty = attr.stored == 0;
        let next_stored = if was_empty { u64::MAX } else { 0 };
        let (segments, references) = Default::default();
        Self { store, attr, was_empty, segments, next_stored, references }
    }

    /// Holes must come in order.
    pub fn punch(&mut self, hole: Range<u64>) {
        if hole.is_empty() {
            return;
        }
        let (first, last) = (hole.start / SEGMENT_BYTES, (hole.end - 1) / SEGMENT_BYTES);
        if self.next_stored <= last {
            let from = first.max(std::mem::replace(&mut self.next_stored, u64::MAX));
            SEGMENTS.scan(self.store, &self.attr.file, &from, |_, segment| {
                if segment.index > last {
                    self.next_stored = segment.index;
                    return ControlFlow::Break(());
                }
                self.segments.entry(segment.index).or_insert_with(|| segment.into());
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
        for (index, Draft { extents, version, scatter }) in self.segments {
            let (extents, version) =
                (extents.into_values().collect(), version.unwrap_or(self.attr.version));
            let (key, segment) = ((self.attr.file, index), Segment { index, version, extents });
            if segment.extents.is_empty() {
                SEGMENTS.delete(self.store, &key);
            } else {
                scattered.extend(due_for_compaction(&segment, scatter, &thinned));
                SEGMENTS.put(self.store, &key, &segment);
            }
        }
        scattered
    }

    /// Takes `range` out of one segment, and puts `new` in its place.
    fn replace(&mut self, index: u64, range: Range<u64>, new: Option<Extent>) {
        if let Some(extent) = &new {
            self.count(extent, 1);
        }
        let Draft { extents, version, .. } = self.segments.entry(index).or_insert_with(|| {
            let stored =
                (!self.was_empty).then(|| SEGMENTS.get(self.store, &(self.attr.file, index)));
            stored.flatten().unwrap_or_default().into()
        });
        if extents.values().next_back().is_some_and(|last| range.start < last.end()) {
            *version = None;
        }
        let before = extents.range(..range.start).next_back();
        let first = before.filter(|(_, extent)| extent.end() > range.start);
        let overlapped = first.map_or(range.start, |(offset, _)| *offset)..range.end;
        let replaced: Vec<Extent> =
            extents.extract_if(overlapped, |_, _| true).map(|(_, extent)| extent).collect();
        let left = replaced.first().and_then(|extent| extent.clip(0, range.start));
        let right = replaced.last().and_then(|extent| extent.clip(range.end, u64::MAX));
        extents.extend([left, new, right].into_iter().flatten().map(|it| (it.offset, it)));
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

//! A file's extents, and the count of what each object is still needed for.
//!
//! An edit costs what it lays down, and the segments in which its holes begin and end. The whole
//! segments between those are only noted in the inode as *dropped*, which hides them at once.
//! Their rows are reclaimed as far as the log entry's [`Budget`] goes, and the rest in later entries.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use shoal_proto::data::{
    Extent, INLINE_BYTES, MAX_FILE_BYTES, Object, ObjectId, SEGMENT_BYTES, Source,
};
use shoal_proto::lock::FencingToken;
use shoal_proto::meta::{Commit, CommitMode, Scattered};
use shoal_proto::{Errno, SessionId, codec};
use shoal_state_machine::Store;

use crate::segment::{Draft, Root, Totals};
use crate::step::Obstacle;
use crate::tables::{COMPACTION_BAR, GARBAGE, OBJECTS, RETAINED, SEGMENTS};
use crate::{Inode, View};

/// A segment with more extents is due for compaction. Records of 47,008 bytes from many writers
/// stay below this, at 714.
const SCATTERED_EXTENTS: u64 = 1024;
/// So is one that takes more bytes, since each reader fetches it whole.
const SCATTERED_BYTES: u64 = 4 * INLINE_BYTES;
/// And one that refers to an object of which less than one part in this many is still in use.
const THIN_SHARE: u64 = 4;

/// A longer segment takes no more inline bytes: they are coming faster than they are compacted.
const INLINING_BYTES: u64 = 2 * SCATTERED_BYTES;
/// The most extents and holes in a commit. Clients stop well short of it.
const MOST_RANGES: usize = 100_000;
/// The longest encoding of an extent that is not inline. For each range a segment grows by at most its
/// extent, and by another that it cuts in two.
const EXTENT_BYTES: u64 = 80;
/// A segment has to fit in a frame, or no reader could be sent it. Compaction may use the second
/// limit, so that a segment which has reached the first can still shrink.
const MOST_BYTES: (u64, u64) = (16 << 20, 18 << 20);
const _: () = assert!(MOST_RANGES as u64 * 2 * EXTENT_BYTES + INLINE_BYTES <= MOST_BYTES.0);
/// With more dropped ranges than this in an inode, further holes wait until some are reclaimed.
const MOST_DROPPED_RANGES: usize = 1024;

/// How much more one log entry may reclaim, counted in extents. It is overdrawn by at most one
/// segment.
pub struct Budget(u64);

impl Budget {
    /// Some tens of milliseconds, if each extent is the last of an object.
    pub const FULL: Self = Self(8192);
    /// What it costs to visit a row, beside the extents in it.
    const ROW: u64 = 3;

    /// Pays for a row of so many extents, unless nothing is left.
    pub fn spend(&mut self, extents: u64) -> bool {
        let left = self.0.saturating_sub(Self::ROW + extents);
        std::mem::replace(&mut self.0, left) > 0
    }
}

/// What a file has of an object. It is stored as one number, whose top bit is the mark.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct ObjectUsage {
    /// How many of the object's bytes the file's extents refer to.
    pub bytes: u64,
    /// From level 5 on. A repair could not find the object. Its fragments are still kept, but no audit misses them.
    pub is_written_off: bool,
}

impl From<u64> for ObjectUsage {
    fn from(stored: u64) -> Self {
        Self { bytes: stored & (u64::MAX >> 1), is_written_off: stored >> 63 == 1 }
    }
}

impl From<ObjectUsage> for u64 {
    fn from(usage: ObjectUsage) -> Self {
        usage.bytes | u64::from(usage.is_written_off) << 63
    }
}

fn inline_bytes(extent: &Extent) -> u64 {
    if let Source::Inline(bytes) = &extent.source { bytes.len() as u64 } else { 0 }
}

/// Only the commit that takes it a step further is told. Were all, a crowd of writers would each
/// rewrite the whole segment, and all but one in vain.
fn is_more_scattered(before: Totals, after: Totals) -> bool {
    after.extents / SCATTERED_EXTENTS > before.extents / SCATTERED_EXTENTS
        || after.bytes / SCATTERED_BYTES > before.bytes / SCATTERED_BYTES
}

/// Whether a commit is fit to be logged: small enough to replicate, and cheap enough to apply.
pub fn is_well_formed(commit: &Commit) -> bool {
    let is_within_its_object = |extent: &Extent| match extent.source {
        Source::Inline(_) => true,
        Source::Object { object, skip, len, key } => {
            object.is_well_formed()
                && object.is_pack() == key.is_some()
                && skip.checked_add(len).is_some_and(|end| end <= object.len)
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
    inode: &Inode,
    session: SessionId,
    token: FencingToken,
    commit: &Commit,
) -> Result<(), Obstacle> {
    let attr = &inode.attr;
    // A commit that its client gave up on may come after the locks that covered it have passed to others.
    if commit.writes() && view.registration(inode, session).is_none_or(|(_, valid)| token != valid)
    {
        return Err(Errno::Stale.into());
    }
    let fits = |extent: &Extent| extent.offset <= MAX_FILE_BYTES && extent.end() <= MAX_FILE_BYTES;
    if commit.min_size > MAX_FILE_BYTES || !commit.extents.iter().all(fits) {
        return Err(Errno::TooLarge.into());
    }
    if let CommitMode::CompactSince { epoch, .. } | CommitMode::Rewrite { epoch, .. } = commit.mode
        && COMPACTION_BAR.get(view.0, &()).is_some_and(|bar| epoch < bar)
    {
        return Err(Errno::Stale.into());
    }
    if let Some((segment, version)) = commit.mode.compacted() {
        if view.root(inode, segment).is_none_or(|now| now.version != version) {
            return Err(Errno::WouldBlock.into());
        }
        // Invariant: no extent lies past the end of its file, where no truncation would look for it.
        if commit.extents.iter().any(|extent| extent.end() > attr.size) {
            return Err(Errno::Invalid.into());
        }
    }
    if !fits_its_segments(view, inode, commit) {
        return Err(Errno::Busy.into());
    }
    if !commit.holes.is_empty() && inode.dropped.len() > MOST_DROPPED_RANGES {
        return Err(Obstacle::Outdated);
    }
    let objects: BTreeSet<_> = commit.extents.iter().filter_map(Extent::object_id).collect();
    if objects.iter().any(|id| id.file != attr.file) {
        return Err(Errno::Invalid.into());
    }
    // The collector may already have deleted an object that was given up or overwritten.
    let is_live = |id| inode.has_extras && OBJECTS.get(view.0, &id).is_some();
    let was_live = |id| GARBAGE.get(view.0, &id).is_some() || RETAINED.get(view.0, &id).is_some();
    let is_spent = |id| view.is_abandoned(inode, id) || inode.has_extras && was_live(id);
    let is_safe = |&id: &ObjectId| is_live(id) || id.session == session && !is_spent(id);
    objects.iter().all(is_safe).then_some(()).ok_or(Errno::Stale.into())
}

/// Whether the segments have room for a commit. Any fits in an empty file.
pub fn fits_its_segments(view: View<'_>, inode: &Inode, commit: &Commit) -> bool {
    if inode.attr.stored == 0 {
        return true;
    }
    let index = |offset: u64| offset / SEGMENT_BYTES;
    let laid = (commit.extents.iter()).flat_map(|extent| {
        let bytes = codec::encoded_len(extent) as u64 - inline_bytes(extent);
        let indexes = index(extent.offset)..=index(extent.offset.saturating_add(extent.bytes()));
        indexes.map(move |index| (index, bytes))
    });
    let mut growth = BTreeMap::new();
    for (index, bytes) in laid.chain(commit.holes.iter().map(|hole| (index(hole.start), 0))) {
        *growth.entry(index).or_insert(INLINE_BYTES) += bytes + EXTENT_BYTES;
    }
    let is_compaction = commit.mode.compacted().is_some();
    let limit = if is_compaction { MOST_BYTES.1 } else { MOST_BYTES.0 };
    let inline = commit.extents.iter().filter(|extent| extent.is_inline() && !is_compaction);
    let inlining: BTreeSet<_> = inline.map(|extent| index(extent.offset)).collect();
    growth.iter().all(|(index, more)| {
        let bytes = view.root(inode, *index).map_or(0, |root| root.totals.bytes);
        bytes + more <= limit && (bytes <= INLINING_BYTES || !inlining.contains(index))
    })
}

/// Changes one file's extents. Nothing is written before [`Self::finish`].
///
/// The file's version must have been raised for this edit, or what it drops could not be told
/// from what it lays down.
pub struct Editor<'a> {
    store: &'a mut dyn Store,
    inode: &'a mut Inode,
    budget: &'a mut Budget,
    /// No segment is in the store. Saves a new file's first commit its reads.
    was_empty: bool,
    /// Those that have been touched, each with the objects of which it gained or lost bytes.
    segments: BTreeMap<u64, (Draft, BTreeSet<ObjectId>)>,
    /// How many more or fewer bytes of each object are referred to.
    references: BTreeMap<ObjectId, (Object, i64)>,
}

impl<'a> Editor<'a> {
    pub fn new(store: &'a mut dyn Store, inode: &'a mut Inode, budget: &'a mut Budget) -> Self {
        let (was_empty, (segments, references)) = (inode.attr.stored == 0, Default::default());
        Self { store, inode, budget, was_empty, segments, references }
    }

    pub fn punch(&mut self, hole: Range<u64>) {
        if hole.is_empty() {
            return;
        }
        let (first, last) = (hole.start / SEGMENT_BYTES, (hole.end - 1) / SEGMENT_BYTES);
        let whole = hole.start.div_ceil(SEGMENT_BYTES)..hole.end / SEGMENT_BYTES;
        let ends = [first, last].into_iter().filter(|index| !whole.contains(index));
        let drafted = self.segments.range(first..=last).map(|(index, _)| *index);
        for index in BTreeSet::from_iter(ends.chain(drafted)) {
            self.replace(index, hole.clone(), None);
        }
        if !whole.is_empty() && !self.was_empty {
            self.inode.dropped.insert(whole.clone(), self.inode.attr.version);
            self.reclaim_among(whole);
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

    /// Reclaims dropped segments while the budget lasts. No reader can tell.
    pub fn reclaim(&mut self) {
        while let Some((indexes, _)) = self.inode.dropped.first_range_value()
            && self.budget.spend(0)
        {
            self.reclaim_among(indexes.clone());
        }
    }

    /// Writes the changes under the file's version, and adds the objects that are no longer
    /// needed to `garbage`. Returns the segments that are due for compaction.
    pub fn finish(self, garbage: &mut Vec<Object>) -> Vec<Scattered> {
        let Self { store, inode, was_empty, .. } = self;
        inode.has_extras |= !self.references.is_empty() || !inode.dropped.is_empty();
        let mut thinned = BTreeSet::new();
        for (id, (object, change)) in self.references {
            let row = (!was_empty).then(|| OBJECTS.get(store, &id)).flatten();
            let before = row.map(|(_, usage)| usage).unwrap_or_default();
            match before.bytes.checked_add_signed(change).expect("only counted bytes are uncounted")
            {
                0 => {
                    OBJECTS.delete(store, &id);
                    GARBAGE.put(store, &id, &object);
                    garbage.push(object);
                }
                bytes => {
                    OBJECTS.put(store, &id, &(object, ObjectUsage { bytes, ..before }));
                    // The count includes dropped segments that are yet to be reclaimed.
                    let in_use = bytes.min(inode.attr.size);
                    // Of a pack the file had only a share, which is known no better than this.
                    let len = if object.is_pack() { before.bytes } else { object.len.into() };
                    if len > INLINE_BYTES && in_use * THIN_SHARE < len {
                        thinned.insert(id);
                    }
                }
            }
        }
        let mut scattered = Vec::new();
        for (segment, (draft, objects)) in self.segments {
            let before = draft.before;
            let Some(root) = draft.write(store, inode.attr.version) else { continue };
            inode.has_extras |= segment > 0 || root.has_pages();
            let thin = Vec::from_iter(objects.intersection(&thinned).copied());
            if !thin.is_empty() || is_more_scattered(before, root.totals) {
                scattered.push(Scattered { segment, thin });
            }
        }
        scattered
    }

    /// The range that is still noted as dropped shrinks from its start, so that the next scan does
    /// not have to pass the tombstones of this one.
    fn reclaim_among(&mut self, mut indexes: Range<u64>) {
        let (file, mut roots) = (self.inode.attr.file, Vec::new());
        SEGMENTS.scan_range(self.store, &(file, indexes.start), &(file, indexes.end), |root| {
            let is_dropped = self.inode.has_dropped(&root);
            if !self.budget.spend(if is_dropped { root.totals.extents } else { 0 }) {
                indexes.end = root.index;
                return ControlFlow::Break(());
            }
            if is_dropped && !self.segments.contains_key(&root.index) {
                roots.push(root);
            }
            ControlFlow::Continue(())
        });
        roots.into_iter().for_each(|root| self.open(root));
        if !indexes.is_empty() {
            self.inode.dropped.remove(indexes);
        }
    }

    /// Begins a segment's draft. One that was dropped is emptied first, or the version that it gets
    /// from this edit would bring its old bytes back.
    fn open(&mut self, root: Root) {
        let (index, is_dropped) = (root.index, self.inode.has_dropped(&root));
        self.segments.insert(index, (Draft::new(self.inode.attr.file, root), BTreeSet::new()));
        if is_dropped {
            self.replace(index, 0..u64::MAX, None);
        }
    }

    /// Takes `range` out of one segment, and puts `new` in its place.
    fn replace(&mut self, index: u64, range: Range<u64>, new: Option<Extent>) {
        if !self.segments.contains_key(&index) {
            let key = (self.inode.attr.file, index);
            let stored = (!self.was_empty).then(|| SEGMENTS.get(self.store, &key)).flatten();
            self.open(stored.unwrap_or_else(|| Root::empty(index)));
        }
        let (draft, objects) = self.segments.get_mut(&index).expect("it was opened");
        let mut count = |extent: &Extent, sign: i64| {
            let (change, stored) = (sign * extent.bytes() as i64, &mut self.inode.attr.stored);
            *stored = stored.strict_add_signed(change);
            if let Source::Object { object, .. } = extent.source {
                self.references.entry(object.id).or_insert((object, 0)).1 += change;
                objects.insert(object.id);
            }
        };
        new.iter().for_each(|extent| count(extent, 1));
        draft.replace(self.store, range, new).for_each(|lost| count(&lost, -1));
    }
}

#[cfg(test)]
mod tests;

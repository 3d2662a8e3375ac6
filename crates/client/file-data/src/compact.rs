//! Which bytes of a scattered segment to write again, so that it has fewer extents and keeps
//! fewer overwritten bytes on disk.
//!
//! A compacted segment has at most two extents for each [`LARGE_BYTES`] of data, and one for each
//! hole. Holes stay holes, unless the segment is riddled with tiny ones. An append-only file is
//! never rewritten as a whole: each byte moves a few times, then lies in a large extent for good.

use bytes::Bytes;
use shoal_proto::data::{Extent, INLINE_BYTES, ObjectId, Source};

/// An extent of this size is left where it is.
const LARGE_BYTES: u64 = 256 << 10;
/// With more extents than this, a segment is on its way to being more than its shard will take.
const RIDDLED_EXTENTS: usize = 1 << 16;
/// What such a segment has its holes filled with, where that is long enough.
static ZEROS: [u8; 4096] = [0; _];

/// The extents to rewrite, in order: small ones, and what is left of the `thin` objects.
pub fn worth_rewriting(extents: &[Extent], thin: &[ObjectId]) -> Vec<Extent> {
    let is_thin = |extent: &&Extent| extent.object_id().is_some_and(|id| thin.contains(&id));
    let is_riddled = extents.len() > RIDDLED_EXTENTS;
    let mut chosen =
        if is_riddled { small_runs(&without_tiny_holes(extents)) } else { small_runs(extents) };
    chosen.extend(extents.iter().filter(is_thin).cloned());
    chosen.sort_unstable_by_key(|extent| extent.offset);
    chosen.dedup();
    chosen
}

fn without_tiny_holes(extents: &[Extent]) -> Vec<Extent> {
    let mut filled: Vec<Extent> = Vec::with_capacity(2 * extents.len());
    for extent in extents {
        let offset = filled.last().map_or(extent.offset, Extent::end);
        let zeros = ZEROS.get(..(extent.offset - offset) as usize).filter(|it| !it.is_empty());
        let source = zeros.map(|zeros| Source::Inline(Bytes::from_static(zeros)));
        filled.extend(source.map(|source| Extent { offset, source }));
        filled.push(extent.clone());
    }
    filled
}

/// The runs of small neighbours among a segment's extents. Empty if rewriting them would gain
/// little: another client was quicker, or there are many holes, which other writers may yet fill.
fn small_runs(extents: &[Extent]) -> Vec<Extent> {
    let is_small = |extent: &Extent| extent.bytes() < LARGE_BYTES;
    let runs: Vec<_> = extents
        .chunk_by(|left, right| is_small(left) && is_small(right) && left.end() == right.offset)
        .filter(|run| run.len() > 1 || run[0].is_inline())
        .collect();

    let saved: usize = runs.iter().map(|run| run.len() - 1).sum();
    let inline: u64 = extents.iter().filter(|extent| extent.is_inline()).map(Extent::bytes).sum();
    let pays = saved >= (extents.len() * 4 / 5).max(64) || inline > 2 * INLINE_BYTES;
    if pays { runs.concat() } else { Vec::new() }
}

//! Which bytes of a scattered segment to write again, so that it has fewer extents and keeps
//! fewer overwritten bytes on disk.
//!
//! Holes stay holes. A compacted segment has at most two extents for each [`LARGE_BYTES`] of data,
//! and one for each hole. An append-only file is never rewritten as a whole: each byte moves a few
//! times, then lies in a large extent for good.

use shoal_proto::data::{Extent, INLINE_BYTES, ObjectId};

/// An extent of this size is left where it is.
const LARGE_BYTES: u64 = 256 << 10;

/// The extents to rewrite, in order: small ones, and what is left of the `thin` objects.
pub fn worth_rewriting(extents: &[Extent], thin: &[ObjectId]) -> Vec<Extent> {
    let is_thin = |extent: &&Extent| extent.object_id().is_some_and(|id| thin.contains(&id));
    let mut chosen = small_runs(extents);
    chosen.extend(extents.iter().filter(is_thin).cloned());
    chosen.sort_unstable_by_key(|extent| extent.offset);
    chosen.dedup();
    chosen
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

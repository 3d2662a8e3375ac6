//! Which bytes of a scattered segment to write again, so that it has fewer extents.
//!
//! Only small extents are rewritten, and holes stay holes. Afterwards a segment has at most two
//! extents for each [`LARGE_BYTES`] of data and one for each hole. An append-only file is thus
//! never rewritten as a whole: each byte moves a few times, then lies in a large extent for good.

use shoal_proto::data::{Extent, INLINE_BYTES};

/// An extent of this size is left where it is.
const LARGE_BYTES: u64 = 256 << 10;

/// The runs of small neighbours among a segment's extents. Empty if rewriting them would gain
/// little: another client was quicker, or the file really has that many holes.
pub fn worth_rewriting(extents: &[Extent]) -> Vec<Extent> {
    let is_small = |extent: &Extent| extent.bytes() < LARGE_BYTES;
    let runs: Vec<_> = extents
        .chunk_by(|left, right| is_small(left) && is_small(right) && left.end() == right.offset)
        .filter(|run| run.len() > 1 || run[0].is_inline())
        .collect();

    let saved: usize = runs.iter().map(|run| run.len() - 1).sum();
    let inline: u64 = extents.iter().filter(|extent| extent.is_inline()).map(Extent::bytes).sum();
    let pays = saved >= (extents.len() / 4).max(64) || inline > 2 * INLINE_BYTES;
    if pays { runs.concat() } else { Vec::new() }
}

//! File contents that tell where they came from: each block names the write that made it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_bench::pattern;

pub const BLOCK_BYTES: u64 = 512;
const HEADER_BYTES: u64 = 16;

/// Names one write. It is drawn at random, and never used again.
pub type Stamp = u64;

/// Blocks `first..first + count` of a write, found in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// `None` for bytes that no write produced.
    pub stamp: Option<Stamp>,
    pub first: u64,
    pub count: u64,
}

fn block(stamp: Stamp, index: u64) -> Vec<u8> {
    let offsets = index * BLOCK_BYTES + HEADER_BYTES..(index + 1) * BLOCK_BYTES;
    [&stamp.to_le_bytes(), &index.to_le_bytes(), &pattern::bytes(stamp, offsets)[..]].concat()
}

pub fn make(stamp: Stamp, indexes: std::ops::Range<u64>) -> Bytes {
    indexes.map(|index| block(stamp, index)).collect::<Vec<_>>().concat().into()
}

/// Adds what `bytes` are made of to the runs found before them.
pub fn identify(bytes: &[u8], runs: &mut Vec<Run>) {
    for found in bytes.chunks(BLOCK_BYTES as usize) {
        let word = |at| Some(u64::from_le_bytes(*found.get(at..)?.first_chunk()?));
        let header = word(0).zip(word(8));
        let known =
            header.filter(|&(stamp, index)| index < 1 << 32 && block(stamp, index) == found);
        let (stamp, first) = known.map_or((None, 0), |(stamp, index)| (Some(stamp), index));
        match runs.last_mut() {
            Some(run)
                if run.stamp == stamp && (stamp.is_none() || run.first + run.count == first) =>
            {
                run.count += 1;
            }
            _ => runs.push(Run { stamp, first, count: 1 }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_a_hole_and_a_short_block_are_no_write_s() {
        let mut bytes = [&make(7, 0..3)[..], &[0; 512], &make(9, 4..6)[..600]].concat();
        bytes[1500] ^= 1;
        let mut runs = Vec::new();
        identify(&bytes, &mut runs);
        let runs: Vec<_> = runs.iter().map(|run| (run.stamp, run.count)).collect();
        assert_eq!(runs, [(Some(7), 2), (None, 2), (Some(9), 1), (None, 1)]);
    }
}

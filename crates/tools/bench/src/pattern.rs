//! The bytes that the load writes: a function of a seed and the position in the file, so that any
//! reader can check them.

use std::ops::Range;

use bytes::Bytes;

/// The most that is written or read in one call.
pub const CHUNK_BYTES: u64 = 1 << 20;

/// Output `index` of SplitMix64 started at `seed`.
pub fn word(seed: u64, index: u64) -> u64 {
    let state = seed.wrapping_add((index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mixed = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

/// The bytes at these offsets of a file, in chunks, each with its offset.
pub fn chunks(seed: u64, offsets: Range<u64>) -> impl Iterator<Item = (u64, Bytes)> {
    let end = offsets.end;
    let starts = offsets.step_by(CHUNK_BYTES as usize);
    starts.map(move |start| (start, bytes(seed, start..end.min(start + CHUNK_BYTES))))
}

/// The bytes at these offsets of a file.
pub fn bytes(seed: u64, offsets: Range<u64>) -> Bytes {
    let words = offsets.start / 8..offsets.end.div_ceil(8);
    let words: Vec<[u8; 8]> = words.map(|index| word(seed, index).to_le_bytes()).collect();
    let skip = (offsets.start % 8) as usize;
    Bytes::from(words.into_flattened()).slice(skip..skip + (offsets.end - offsets.start) as usize)
}

/// The checksum of a file of `size` bytes.
pub fn crc32(seed: u64, size: u64) -> u32 {
    let mut checksum = crc32fast::Hasher::new();
    chunks(seed, 0..size).for_each(|(_, chunk)| checksum.update(&chunk));
    checksum.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_are_the_published_splitmix64_outputs() {
        let outputs = [6457827717110365317, 3203168211198807973, 9817491932198370423];
        assert_eq!([0, 1, 2].map(|index| word(1234567, index)), outputs);
    }

    #[test]
    fn a_byte_depends_on_its_position_and_not_on_where_the_write_began() {
        let whole = bytes(99, 0..CHUNK_BYTES + 100);
        for (offset, chunk) in chunks(99, 13..CHUNK_BYTES + 50) {
            assert_eq!(chunk, whole[offset as usize..][..chunk.len()]);
        }
    }
}

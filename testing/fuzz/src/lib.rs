//! Hostile input for everything that reads from a network or a disk.
//!
//! Each target takes any bytes at all, and panics only if it has found a bug. `fuzz/` runs them
//! under libFuzzer, and this crate's tests run a seeded slice.

mod decoders;
mod inventor;
mod servers;
mod shards;

pub use decoders::{decoders, fragments};
pub use inventor::Inventor;
pub use servers::{object_disk, port};
pub use shards::shards;

/// Bytes that follow from `seed`, up to `most` of them.
pub fn noise(seed: u64, most: usize) -> Vec<u8> {
    let mut chance = fastrand::Rng::with_seed(seed);
    let mut bytes = vec![0; chance.usize(..=most)];
    chance.fill(&mut bytes);
    bytes
}

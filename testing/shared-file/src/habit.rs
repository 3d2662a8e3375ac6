//! Draws the calls.

use fastrand::Rng;
use shoal_proto::data::SEGMENT_BYTES;

use crate::Op;

const LONGEST_WRITE: u64 = 8;
const LONGEST_READ: u64 = 24;

#[derive(Clone, Copy)]
enum Kind {
    Write,
    Append,
    Punch,
    Truncate,
    Sync,
    Size,
    Read,
}

/// How one file is used. Each leaves some kinds of call out: a stream of truncations or sizes would
/// recall every lock, and so hide what goes wrong with those that are kept.
#[derive(Clone)]
pub struct Habit {
    pub cell_bytes: u64,
    /// Whether some descriptors are open only to read. Each of their opens recalls every lock.
    pub has_readers: bool,
    /// The first cell that is written at an offset, and how many are.
    first: u64,
    len: u64,
    /// Each as many times as it should be likely.
    mix: Vec<Kind>,
}

impl Habit {
    /// All who use a file must give the same `seed`. With a multiple of three, calls seldom meet, so
    /// that a fault finds the writers with many unflushed writes.
    pub fn new(seed: u64) -> Self {
        use Kind::*;
        if seed.is_multiple_of(3) {
            let mix = vec![Write, Write, Write, Write, Write, Write, Punch, Read];
            return Self { cell_bytes: 11, has_readers: false, first: 0, len: 4000, mix };
        }
        let (rng, has_readers) = (&mut Rng::with_seed(seed), true);
        let (cell_bytes, len) =
            ([11, 11, 331, 4099][rng.usize(..4)], [12, 40, 200][rng.usize(..3)]);
        // Only in a log does the size alone show that an append is missing.
        if rng.u8(..5) == 0 {
            let mix = vec![Append, Append, Append, Read, Read, Size, Sync];
            return Self { cell_bytes, has_readers, first: 0, len, mix };
        }
        let first = if rng.u8(..4) == 0 { SEGMENT_BYTES / cell_bytes - len / 2 } else { 0 };
        let mut mix = [[Write; 6], [Read; 6]].concat();
        for kind in [Append, Punch, Truncate, Sync, Size] {
            mix.extend([kind].repeat([0, 1, 1, 3][rng.usize(..4)]));
        }
        Self { cell_bytes, has_readers, first, len, mix }
    }

    /// Small cells from the start of the file on. Those of one size lie across pages.
    pub fn dense(seed: u64) -> Self {
        Self {
            cell_bytes: [512, 4096, 3000][seed as usize % 3],
            first: 0,
            ..Self::new(3 * seed + 1)
        }
    }

    /// The next call on an open descriptor. `size` is the last that its caller has heard of, in bytes.
    pub fn draw(&self, rng: &mut Rng, writes: bool, size: u64) -> Op {
        let (first, len) = (self.first + rng.u64(..self.len), rng.u64(1..=LONGEST_WRITE));
        let stamp = rng.u64(1..1 << 48) * LONGEST_WRITE;
        let mix =
            if writes { &self.mix[..] } else { &[Kind::Read, Kind::Read, Kind::Size, Kind::Sync] };
        match mix[rng.usize(..mix.len())] {
            Kind::Write => Op::Write { first, len, stamp },
            Kind::Append => Op::Append { len, stamp },
            Kind::Punch => Op::Punch { first, len },
            Kind::Truncate => Op::Truncate { len: first },
            Kind::Sync => Op::Sync,
            Kind::Size => Op::Size,
            Kind::Read => {
                let near = if rng.u8(..3) == 0 { size / self.cell_bytes } else { first };
                let len = rng.u64(1..=LONGEST_READ);
                Op::Read { first: near.saturating_sub(rng.u64(..=len)), len }
            }
        }
    }

    /// The read that takes in what was written, at the end.
    pub fn audit(&self) -> Op {
        Op::Read { first: self.first, len: 4096 }
    }
}

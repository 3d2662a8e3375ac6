//! A file on the local disk, for what a user has no room for in memory.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};

use crate::Charge;

/// A sparse file without a name. It has a slot for each piece that is in it at once.
pub struct Overflow {
    file: File,
    /// Where the free slots begin, and where the last slot ends.
    slots: Mutex<(Vec<u64>, u64)>,
}

/// One piece. Its room is given back on drop.
pub struct Spilled {
    overflow: &'static Overflow,
    offset: u64,
    len: usize,
    _charge: Charge,
}

impl Overflow {
    /// No piece is larger.
    pub const SLOT_BYTES: usize = 1 << 20;

    /// The process's own. A daemon calls this before it mounts, so that the file cannot be on its own mount.
    pub fn get() -> Option<&'static Self> {
        static OVERFLOW: LazyLock<Option<Overflow>> = LazyLock::new(|| {
            let warn = |error: &io::Error| {
                tracing::warn!(%error, "no overflow file: long listings, and many writes at once, will fail");
            };
            Overflow::new().inspect_err(warn).ok()
        });
        OVERFLOW.as_ref()
    }

    fn new() -> io::Result<Self> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let open = |dir| rustix::fs::open(dir, flags, Mode::RUSR | Mode::WUSR);
        let file = open("/var/tmp".into()).or_else(|_| open(std::env::temp_dir()))?;
        Ok(Self { file: file.into(), slots: Mutex::default() })
    }

    /// `None` if the disk has no room.
    pub fn put(&'static self, bytes: &[u8], _charge: Charge) -> Option<Spilled> {
        assert!(bytes.len() <= Self::SLOT_BYTES, "a piece would run into the next slot");
        let offset = {
            let (free, end) = &mut *self.slots.lock();
            free.pop().unwrap_or_else(|| std::mem::replace(end, *end + Self::SLOT_BYTES as u64))
        };
        let spilled = Spilled { overflow: self, offset, len: bytes.len(), _charge };
        self.file.write_all_at(bytes, offset).ok().and(Some(spilled))
    }
}

impl Spilled {
    pub fn bytes(&self) -> usize {
        self.len
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        self.read_part(0..self.len)
    }

    pub fn read_part(&self, part: Range<usize>) -> io::Result<Vec<u8>> {
        assert!(part.end <= self.len, "a part would run into the next slot");
        let mut bytes = vec![0; part.len()];
        self.overflow.file.read_exact_at(&mut bytes, self.offset + part.start as u64).and(Ok(bytes))
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        let Overflow { file, slots } = self.overflow;
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _used_again_in_the_end =
            fallocate(file, hole, self.offset, Overflow::SLOT_BYTES as u64);
        slots.lock().0.push(self.offset);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::Budget;

    #[test]
    fn a_backlog_that_never_empties_keeps_its_bytes_in_a_file_of_its_own_length() {
        let overflow: &Overflow = Box::leak(Overflow::new().unwrap().into());
        let bytes = |number: u8| vec![number; Overflow::SLOT_BYTES >> (number % 3)];
        let mut waiting = VecDeque::new();
        for number in 0..30 {
            let charge = Budget::unlimited().charge(0).unwrap();
            waiting.push_back((number, overflow.put(&bytes(number), charge).unwrap()));
            if waiting.len() == 3 {
                let (number, oldest) = waiting.pop_front().unwrap();
                assert!(oldest.read().unwrap() == bytes(number));
            }
        }
        assert!(overflow.file.metadata().unwrap().len() <= 3 * Overflow::SLOT_BYTES as u64);
    }
}

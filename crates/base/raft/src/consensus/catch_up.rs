//! What lets a member that was away catch up cheaply: the log that is kept for it, and a snapshot that
//! any leader can go on sending.
//!
//! Nothing here is needed for safety.

use std::collections::VecDeque;

use bytes::Bytes;

use super::Consensus;
use super::log::{CachedLog, weight};
use super::snapshot::Source;
use crate::disk::Entry;

/// The context of an entry at which every member takes a snapshot. It does not decode as a
/// consistency check, so release 0.3 passes it over.
pub const TAKE_SNAPSHOT: Bytes = Bytes::from_static(&[0xff]);

/// How far back the log is kept for a member that is away: a number of bytes, as an index.
pub struct Horizon {
    bytes_per_mark: usize,
    bytes_since_mark: usize,
    marks: VecDeque<u64>,
    /// The entries up to this one were applied before the start, and have not been weighed.
    unweighed: u64,
}

impl Horizon {
    const LEAST_MARKS: usize = 16;
    /// However much room there is. A restart reads all of the log.
    const MOST_MARKS: usize = 1024;
    /// However small they are. Each takes about 50 bytes of memory, in the log's index.
    const MOST_ENTRIES: u64 = 1 << 20;

    pub fn new(least_bytes: usize, applied: u64) -> Self {
        let bytes_per_mark = (least_bytes / Self::LEAST_MARKS).max(1);
        Self { bytes_per_mark, bytes_since_mark: 0, marks: VecDeque::new(), unweighed: applied }
    }

    pub fn pass(&mut self, entry: &Entry) {
        self.bytes_since_mark += weight(entry);
        if self.bytes_since_mark >= self.bytes_per_mark {
            self.bytes_since_mark = 0;
            self.marks.push_back(entry.index);
            self.marks.drain(..self.marks.len().saturating_sub(Self::MOST_MARKS));
        }
    }

    /// Weighs one more mark's worth of the entries from before the start, until the least that is kept is known.
    pub fn look_back(&mut self, log: &CachedLog) {
        let mut bytes = 0;
        while self.marks.len() < Self::LEAST_MARKS && self.unweighed > log.base().index {
            bytes += weight(&log.read(self.unweighed..self.unweighed + 1, 0)[0]);
            self.unweighed -= 1;
            if bytes >= self.bytes_per_mark {
                return self.marks.push_front(self.unweighed);
            }
        }
    }

    /// The last entry that need not be kept, on a disk that can spare so many bytes.
    pub fn index(&self, spare_bytes: usize) -> u64 {
        let kept = (spare_bytes / self.bytes_per_mark).clamp(Self::LEAST_MARKS, Self::MOST_MARKS);
        let by_bytes = self.marks.len().checked_sub(kept).map_or(0, |at| self.marks[at]);
        let by_count = self.marks.back().map_or(0, |last| last.saturating_sub(Self::MOST_ENTRIES));
        by_bytes.max(by_count)
    }
}

impl Consensus {
    /// For [`TAKE_SNAPSHOT`], or a new learner. Members have the same rows at one position, so whichever of them
    /// leads can go on with a copy that another has begun.
    pub(super) fn take_common_snapshot(&mut self) {
        self.common_snapshot = Some(Source::new(self.applied.clone(), self.table.whole_snapshot()));
        self.review_common_snapshot();
    }

    /// A snapshot keeps deleted rows on the disk, and is of no use once the log has left it behind.
    pub(super) fn review_common_snapshot(&mut self) {
        let (base, is_short) = (self.raft.store().base().index, self.disk.is_short_of_space());
        self.common_snapshot.take_if(|it| is_short || it.applied.position.index < base);
    }
}

#[test]
fn a_large_disk_keeps_no_more_than_about_a_million_small_entries() {
    let (mut horizon, last) = (Horizon::new(64 << 20, 0), 5_000_000);
    let data = Bytes::from_static(&[0; 200]);
    (1..=last)
        .for_each(|index| horizon.pass(&Entry { index, data: data.clone(), ..Entry::default() }));
    assert!((1_000_000..1_100_000).contains(&(last - horizon.index(usize::MAX))));
}

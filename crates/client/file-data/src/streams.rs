//! Finds the sequential readers of a file, and how far to read ahead for each.

use std::ops::Range;

use rangemap::RangeSet;

/// A reader is read ahead for by this many times what it has read in a row, up to the limit.
const GROWTH: u64 = 4;
/// What a few reads in a row earn, however small: enough for the object to be fetched whole.
const SEVERAL_READS_AHEAD_BYTES: u64 = 2 << 20;
const MOST_AHEAD_BYTES: u64 = 64 << 20;
/// A long run's window is looked at again only this often.
const STEP_BYTES: u64 = 512 << 10;
const MOST_RUNS: usize = 64;

/// The runs of bytes lately read. Reads that overtake each other still join into one run, and
/// several readers of one file each have their own.
#[derive(Default)]
pub struct Streams(RangeSet<u64>);

impl Streams {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Notes a read. Returns the bytes to have on their way by now, from its start on.
    pub fn note(&mut self, read: &Range<u64>) -> Option<Range<u64>> {
        if self.0.len() > MOST_RUNS {
            self.0.clear();
        }
        // Going back over a run starts afresh, or random reads after one pass would count as it.
        if let Some(run) = self.0.get(&read.start).filter(|run| read.end <= run.end).cloned() {
            self.0.remove(run);
        }
        self.0.insert(read.clone());
        let run = self.0.get(&read.start)?;
        let in_a_row = read.end - run.start;
        let is_sequential = run.start < read.start || read.start == 0;
        let is_due = in_a_row < STEP_BYTES || read.start / STEP_BYTES != read.end / STEP_BYTES;
        let is_several = in_a_row >= GROWTH * (read.end - read.start);
        let least = if is_several { SEVERAL_READS_AHEAD_BYTES } else { 0 };
        let ahead = (GROWTH * in_a_row).clamp(least, MOST_AHEAD_BYTES);
        (is_sequential && is_due).then_some(read.start..read.end + ahead)
    }
}

//! Finds a file's sequential and strided readers, and what to read ahead for each. Nothing here does I/O.

use std::collections::VecDeque;
use std::ops::Range;

use crate::cache::StreamId;

/// A file of up to this size comes whole in less time than a second round trip takes.
const SMALL_FILE_BYTES: u64 = 256 << 10;
/// A shorter run gets no read-ahead.
const SHORT_RUN_BYTES: u64 = 32 << 10;
/// A run of this length is read ahead for in whole objects. A shorter one may be a slice that ends at
/// any moment, so it gets only half of its length.
const LONG_RUN_BYTES: u64 = 4 << 20;
/// A run from the start of the file counts as this many times its length.
const START_BONUS: u64 = 8;
/// A long run, or a stride, is read ahead for by this many times what it has read.
const GROWTH: u64 = 4;
const MOST_AHEAD_BYTES: u64 = 64 << 20;
/// A long run's window is looked at again only this often.
const STEP_BYTES: u64 = 1 << 20;
const MOST_SLICES_AHEAD: u64 = 256;
/// A stride looks no further into the file than this, since it must first fetch the extents there.
const MOST_SPAN_BYTES: u64 = 512 << 20;
const MOST_STREAMS: usize = 64;

/// What to have on its way by now, from the start of the latest read on.
#[derive(Debug, PartialEq, Eq)]
pub struct ReadAhead {
    pub stream: StreamId,
    pub ranges: Vec<Range<u64>>,
    /// Whether objects should be fetched to their ends.
    pub is_long: bool,
}

/// The latest comes first.
#[derive(Default)]
pub struct Streams(VecDeque<Stream>);

struct Stream {
    id: StreamId,
    /// The bytes that it has last read in a row.
    run: Range<u64>,
    stride: Option<Stride>,
    /// It looks ahead again once it has read past this offset.
    due: u64,
}

/// Runs, called slices, whose starts are `step` apart.
struct Stride {
    step: u64,
    slice_bytes: u64,
    /// How many slices have begun where this foretold them.
    hits: u64,
}

impl Streams {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The whole file, if it is small and this first `read` wants only its start.
    pub fn all_if_small(&self, read: &Range<u64>, size: u64) -> Option<ReadAhead> {
        let is_due =
            self.is_empty() && size <= SMALL_FILE_BYTES && read.start == 0 && read.end < size;
        is_due.then(|| ReadAhead {
            stream: 0,
            ranges: Vec::from_iter(Some(0..size)),
            is_long: false,
        })
    }

    pub fn note(&mut self, read: &Range<u64>) -> Option<ReadAhead> {
        if read.is_empty() {
            return None;
        }
        let mut stream = (self.take_strided(read))
            .or_else(|| self.take_sequential(read))
            .unwrap_or_else(|| self.begin(read));
        let ahead = if read.end > stream.due { stream.look_ahead(read) } else { None };
        self.0.truncate(MOST_STREAMS - 1);
        self.0.push_front(stream);
        ahead
    }

    fn take(&mut self, fits: impl Fn(&Stream) -> bool) -> Option<Stream> {
        self.0.remove(self.0.iter().position(fits)?)
    }

    /// The stream whose next slice `read` begins.
    fn take_strided(&mut self, read: &Range<u64>) -> Option<Stream> {
        let next = |it: &Stream| Some(it.run.start + it.stride.as_ref()?.step);
        let mut stream = self.take(|it| next(it) == Some(read.start) && it.run.end < read.start)?;
        let (last, stride) =
            (std::mem::replace(&mut stream.run, read.clone()), stream.stride.as_mut()?);
        (stride.slice_bytes, stride.hits) = (last.end - last.start, stride.hits + 1);
        Some(stream)
    }

    /// The stream whose run `read` continues.
    fn take_sequential(&mut self, read: &Range<u64>) -> Option<Stream> {
        let mut stream = (self.take(|it| it.run.end == read.start))
            .or_else(|| self.take(|it| it.run.start < read.start && read.contains(&it.run.end)))?;
        stream.run.end = read.end;
        // The kernel's reads for one reader may overtake each other.
        if let Some(early) = self.take(|it| it.run.start == read.end && it.stride.is_none()) {
            stream.run.end = early.run.end;
        }
        Some(stream)
    }

    /// A new stream. It guesses at a stride if two earlier runs began at equal steps before it.
    fn begin(&self, read: &Range<u64>) -> Stream {
        let mut starts =
            Vec::from_iter(self.0.iter().map(|it| it.run.start).filter(|&it| it < read.start));
        starts.sort_unstable();
        let has_third =
            |step: &u64| starts.binary_search(&read.start.wrapping_sub(2 * step)).is_ok();
        let step = starts.iter().rev().map(|start| read.start - start).find(has_third);
        let stride = step.map(|step| Stride { step, slice_bytes: 0, hits: 0 });
        Stream { id: read.start, run: read.clone(), stride, due: 0 }
    }
}

impl Stream {
    fn look_ahead(&mut self, read: &Range<u64>) -> Option<ReadAhead> {
        let (Range { start, end }, stream) = (self.run.clone(), self.id);
        let in_a_row = end - start;
        if let Some(Stride { step, slice_bytes, hits }) = self.stride
            && in_a_row <= slice_bytes
            && slice_bytes < LONG_RUN_BYTES
        {
            let most = (MOST_AHEAD_BYTES / slice_bytes).min(MOST_SPAN_BYTES / step);
            let count = (GROWTH * hits).min(most).clamp(1, MOST_SLICES_AHEAD);
            let slice = |nth| read.start.max(start + nth * step)..start + nth * step + slice_bytes;
            self.due = slice(count / 2).end;
            return Some(ReadAhead {
                stream,
                ranges: (0..=count).map(slice).collect(),
                is_long: false,
            });
        }
        let is_lone = start == read.start && start > 0;
        if is_lone || in_a_row < SHORT_RUN_BYTES {
            return None;
        }
        let earned = if start == 0 { in_a_row.saturating_mul(START_BONUS) } else { in_a_row };
        let is_long = earned >= LONG_RUN_BYTES;
        let ahead = if is_long { MOST_AHEAD_BYTES.min(GROWTH * in_a_row) } else { earned / 2 };
        self.due = end + if is_long { STEP_BYTES - 1 } else { in_a_row / 4 };
        Some(ReadAhead { stream, ranges: Vec::from_iter(Some(read.start..end + ahead)), is_long })
    }
}

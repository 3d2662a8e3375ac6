//! What a client has done to a file since its last commit. Nothing here does I/O.
//!
//! Written bytes go to the end of a **log**. A full log is sealed into a **chunk**, which becomes
//! one object, or a share of a pack, however scattered its bytes are in the file. The commit names
//! what is still visible of each chunk, and carries what has not been stored inline.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeMap;
use shoal_proto::data::{Extent, MAX_FILE_BYTES, Object, ShareKey, Source};
use shoal_proto::meta::{Commit, CommitMode};

#[derive(Debug, Default)]
pub struct Dirty {
    log: Vec<u8>,
    /// The ranges of the file whose newest bytes are in the log.
    logged: RangeMap<u64, Shift>,
    /// All other changed ranges. Invariant: disjoint from `logged`.
    settled: RangeMap<u64, Settled>,
    chunks: Vec<Chunk>,
    min_size: u64,
}

/// Turns a file offset into a position in a log or chunk. It is the same all along a range, so a
/// range can be cut anywhere, and neighbours that continue each other merge by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Shift(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Settled {
    Hole,
    Sealed(ChunkId, Shift),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkId(usize);

#[derive(Debug)]
enum Chunk {
    Sending(Bytes),
    Stored(Stored),
}

/// Where a chunk has gone: into `object`, from `skip` on.
#[derive(Clone, Copy, Debug)]
pub struct Stored {
    pub object: Object,
    pub skip: u32,
    pub key: Option<ShareKey>,
}

impl From<Object> for Stored {
    fn from(object: Object) -> Self {
        Self { object, skip: 0, key: None }
    }
}

impl Shift {
    fn between(offset: u64, position: usize) -> Self {
        Self((position as u64).wrapping_sub(offset))
    }

    fn apply(self, range: &Range<u64>) -> Range<usize> {
        range.start.wrapping_add(self.0) as usize..range.end.wrapping_add(self.0) as usize
    }
}

impl Dirty {
    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        let range = offset..offset + bytes.len() as u64;
        self.grow(range.end);
        match self.logged.get_key_value(&offset) {
            Some((logged, shift)) if range.end <= logged.end => {
                self.log[shift.apply(&range)].copy_from_slice(bytes);
            }
            _ => {
                self.settled.remove(range.clone());
                self.logged.insert(range, Shift::between(offset, self.log.len()));
                self.log.extend_from_slice(bytes);
            }
        }
    }

    pub fn punch(&mut self, range: Range<u64>) {
        self.logged.remove(range.clone());
        self.settled.insert(range, Settled::Hole);
    }

    pub fn grow(&mut self, size: u64) {
        self.min_size = self.min_size.max(size);
    }

    /// The size that the file will at least have after the commit.
    pub fn min_size(&self) -> u64 {
        self.min_size
    }

    /// A new size counts as a change of its last byte.
    fn last_byte(&self) -> RangeMap<u64, ()> {
        RangeMap::from_iter(self.min_size.checked_sub(1).map(|last| (last..last + 1, ())))
    }

    /// The first `most` ranges of `bytes` in which nothing has changed.
    pub fn clean_within(&self, bytes: &Range<u64>, most: usize) -> Vec<Range<u64>> {
        let (last, mut clean) = (self.last_byte(), Vec::new());
        for unlogged in self.logged.gaps(bytes) {
            for unwritten in self.settled.gaps(&unlogged) {
                clean.extend(last.gaps(&unwritten));
                if clean.len() >= most {
                    clean.truncate(most);
                    return clean;
                }
            }
        }
        clean
    }

    /// The widest range around `bytes` in which nothing has changed.
    pub fn clean_around(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        let last = self.last_byte();
        let gaps = [gap(&self.logged, bytes)?, gap(&self.settled, bytes)?, gap(&last, bytes)?];
        gaps.into_iter().reduce(|one, other| one.start.max(other.start)..one.end.min(other.end))
    }

    /// Where a hole that has been punched at `offset` ends, and where the next written byte is.
    pub fn holes_from(&self, offset: u64) -> (u64, u64) {
        let rest = offset..MAX_FILE_BYTES;
        let hole = self.settled.get_key_value(&offset).filter(|it| *it.1 == Settled::Hole);
        let sealed = self.settled.overlapping(&rest).find(|it| *it.1 != Settled::Hole);
        let logged = self.logged.overlapping(&rest).next();
        let written = sealed.map(|it| it.0).into_iter().chain(logged.map(|it| it.0));
        let written = written.map(|range| range.start.max(offset)).min();
        (hole.map_or(offset, |it| it.0.end), written.unwrap_or(rest.end))
    }

    /// The length of the log, overwritten bytes included.
    pub fn logged_bytes(&self) -> usize {
        self.log.len()
    }

    /// How many extents and holes the commit would have.
    pub fn ranges(&self) -> usize {
        self.logged.len() + self.settled.len()
    }

    pub fn has_chunks(&self) -> bool {
        !self.chunks.is_empty()
    }

    /// Makes room for a log of this length at once, so that it is not copied as it grows.
    pub fn reserve(&mut self, bytes: usize) {
        self.log.reserve_exact(bytes.saturating_sub(self.log.len()));
    }

    /// Empties the log. What was still visible of it, if anything, is to be stored as an object.
    pub fn seal(&mut self) -> Option<(ChunkId, Bytes)> {
        let (bytes, ranges) = self.take_log();
        self.add_chunk(bytes, ranges)
    }

    /// As [`Self::seal`], but the bytes from `end` on stay in the log.
    pub fn seal_before(&mut self, end: u64) -> Option<(ChunkId, Bytes)> {
        let mut before = Self::default();
        for (found, shift) in self.logged.overlapping(&(0..end)) {
            before.write(found.start, &self.log[shift.apply(&(found.start..found.end.min(end)))]);
        }
        self.logged.remove(0..end);
        let (bytes, ranges) = before.take_log();
        self.add_chunk(bytes, ranges)
    }

    /// From the first of the file's bytes that are in the log to the last.
    pub fn logged_span(&self) -> Range<u64> {
        let ends = self.logged.first_range_value().zip(self.logged.last_range_value());
        ends.map_or(0..0, |((first, _), (last, _))| first.start..last.end)
    }

    fn add_chunk(
        &mut self,
        bytes: Bytes,
        ranges: Vec<(Range<u64>, Shift)>,
    ) -> Option<(ChunkId, Bytes)> {
        let id = (!bytes.is_empty()).then_some(ChunkId(self.chunks.len()))?;
        self.settled.extend(ranges.into_iter().map(|(at, shift)| (at, Settled::Sealed(id, shift))));
        self.chunks.push(Chunk::Sending(bytes.clone()));
        Some((id, bytes))
    }

    /// Frees a chunk's bytes: from now on they are read from where they are `stored`.
    pub fn stored(&mut self, chunk: ChunkId, stored: Stored) {
        self.chunks[chunk.0] = Chunk::Stored(stored);
    }

    /// As [`Self::stored`], for a chunk that these `objects` hold one after the other.
    pub fn stored_as(&mut self, chunk: ChunkId, objects: &[Object]) {
        self.stored(chunk, objects[0].into());
        let mut rest = chunk;
        for pair in objects.windows(2) {
            rest = self.split(rest, pair[0].len as usize, pair[1].into());
        }
    }

    /// Makes another chunk of what a chunk has from `position` on.
    fn split(&mut self, chunk: ChunkId, position: usize, stored: Stored) -> ChunkId {
        let rest = ChunkId(self.chunks.len());
        self.chunks.push(Chunk::Stored(stored));
        let moved = self.settled.iter().filter_map(|(range, &settled)| match settled {
            Settled::Sealed(of, shift) if of == chunk && shift.apply(range).end > position => {
                let first = shift.apply(range).start;
                let start = range.start + position.saturating_sub(first) as u64;
                let shift = Shift::between(start, first.saturating_sub(position));
                Some((start..range.end, Settled::Sealed(rest, shift)))
            }
            _ => None,
        });
        self.settled.extend(Vec::from_iter(moved));
        rest
    }

    /// The extents within `wanted` of a file that had `committed` there.
    pub fn overlay(&self, wanted: &Range<u64>, committed: Vec<Extent>) -> Vec<Extent> {
        if wanted.is_empty() {
            return committed;
        }
        let clip = |found: &Range<u64>| found.start.max(wanted.start)..found.end.min(wanted.end);
        let logged = self.logged.overlapping(wanted).map(|(found, shift)| {
            let bytes = Bytes::copy_from_slice(&self.log[shift.apply(&clip(found))]);
            Extent { offset: clip(found).start, source: Source::Inline(bytes) }
        });
        let sealed = (self.settled.overlapping(wanted))
            .filter_map(|(found, &settled)| self.extent(&clip(found), settled));

        let mut extents: Vec<_> = logged.chain(sealed).collect();
        let unchanged = |old: &Extent| self.unchanged(old.offset..old.end());
        for old in &committed {
            extents.extend(unchanged(old).iter().filter_map(|at| old.clip(at.start, at.end)));
        }
        extents.sort_unstable_by_key(|extent| extent.offset);
        extents
    }

    /// # Panics
    /// If a chunk is not yet stored.
    pub fn into_commit(mut self, mode: CommitMode) -> Commit {
        let stored = self.chunks.iter().all(|chunk| matches!(chunk, Chunk::Stored(_)));
        assert!(stored, "a commit may name only objects that are synced");
        let (log, logged) = self.take_log();
        let inline = logged.into_iter().map(|(range, shift)| Extent {
            offset: range.start,
            source: Source::Inline(log.slice(shift.apply(&range))),
        });
        let sealed = self.settled.iter().filter_map(|(range, &what)| self.extent(range, what));
        let holes = self.settled.iter().filter(|(_, what)| **what == Settled::Hole);
        Commit {
            mode,
            holes: holes.map(|(range, _)| range.clone()).collect(),
            extents: inline.chain(sealed).collect(),
            min_size: self.min_size,
            ..Commit::default()
        }
    }

    /// The visible bytes of the log in the order of the file, so that writes which came out of
    /// order still make one extent. A log that was written in order is not copied.
    fn take_log(&mut self) -> (Bytes, Vec<(Range<u64>, Shift)>) {
        let (log, logged) = (std::mem::take(&mut self.log), std::mem::take(&mut self.logged));
        let mut ranges: Vec<(Range<u64>, Shift)> = Vec::new();
        let (mut len, mut in_order) = (0, true);
        for (range, shift) in logged.iter() {
            let tidy = Shift::between(range.start, len);
            in_order &= tidy == *shift;
            len += shift.apply(range).len();
            match ranges.last_mut() {
                Some((last, _)) if last.end == range.start => last.end = range.end,
                _ => ranges.push((range.clone(), tidy)),
            }
        }
        if in_order {
            return (Bytes::from(log).slice(..len), ranges);
        }
        let pieces: Vec<_> = logged.iter().map(|(range, shift)| &log[shift.apply(range)]).collect();
        (pieces.concat().into(), ranges)
    }

    fn extent(&self, range: &Range<u64>, settled: Settled) -> Option<Extent> {
        let Settled::Sealed(chunk, shift) = settled else { return None };
        let within = shift.apply(range);
        let source = match &self.chunks[chunk.0] {
            Chunk::Sending(bytes) => Source::Inline(bytes.slice(within)),
            &Chunk::Stored(Stored { object, skip, key }) => {
                let (skip, len) = (skip + within.start as u32, within.len() as u32);
                Source::Object { object, skip, len, key }
            }
        };
        Some(Extent { offset: range.start, source })
    }

    fn unchanged(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let unsettled = self.settled.gaps(&range);
        unsettled.flat_map(|gap| self.logged.gaps(&gap).collect::<Vec<_>>()).collect()
    }
}

/// The gap in `map` that has all of `bytes`.
fn gap<V>(map: &RangeMap<u64, V>, bytes: &Range<u64>) -> Option<Range<u64>> {
    let next = map.overlapping(bytes.start..MAX_FILE_BYTES).next();
    let end = next.map_or(MAX_FILE_BYTES, |(next, _)| next.start);
    let start = || map.overlapping(0..bytes.start).next_back().map_or(0, |(last, _)| last.end);
    (bytes.end <= end).then(|| start()..end)
}

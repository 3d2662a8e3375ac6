//! How one segment's extents are stored: a tree of two levels, read by key and never by scanning.
//!
//! A few extents lie in the segment's root, so a small file is one row. More are spread over pages
//! of bounded size, which the root lists. An edit reads and writes only the pages that it falls in.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_proto::data::{Extent, Segment, Source};
use shoal_proto::{FileId, codec};
use shoal_state_machine::{Read, Store};

use crate::tables::{PAGES, SEGMENTS};

/// Only a page of one extent is longer than this.
const PAGE_BYTES: u64 = 2 << 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Root {
    pub index: u64,
    /// As [`Segment::version`].
    pub version: u64,
    pub totals: Totals,
    /// All of the segment's extents, unless it has pages.
    extents: Vec<Extent>,
    /// The offset of each page's first extent, in order.
    pages: Vec<u64>,
}

/// How many extents there are, and the bytes of their encoding.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub extents: u64,
    pub bytes: u64,
}

impl Totals {
    fn of(extents: &[Extent]) -> Self {
        let bytes = extents.iter().map(|extent| codec::encoded_len(extent) as u64).sum();
        Self { extents: extents.len() as u64, bytes }
    }

    fn count(&mut self, extents: &[Extent], sign: i64) {
        let counted = Self::of(extents);
        self.extents = self.extents.strict_add_signed(sign * counted.extents as i64);
        self.bytes = self.bytes.strict_add_signed(sign * counted.bytes as i64);
    }
}

impl Root {
    pub fn empty(index: u64) -> Self {
        Self { index, ..Self::default() }
    }

    pub fn has_pages(&self) -> bool {
        !self.pages.is_empty()
    }

    pub fn read(self, store: &dyn Read, file: FileId) -> Segment {
        let Self { index, version, mut extents, pages, .. } = self;
        extents.extend(pages.into_iter().flat_map(|start| read_page(store, file, start)));
        Segment { index, version, extents }
    }
}

fn read_page(store: &dyn Read, file: FileId, start: u64) -> Vec<Extent> {
    PAGES.get(store, &(file, start)).expect("a root lists only pages that are stored")
}

/// A segment that is being changed.
pub struct Draft {
    file: FileId,
    index: u64,
    /// Its version, for as long as it has only grown at its end.
    version: Option<u64>,
    /// What is stored of it.
    pub before: Totals,
    /// The stored pages. Each has the offsets up to the next, and the first those before it too.
    pages: Vec<u64>,
    /// Those of `pages` whose extents are in `extents`.
    read: BTreeSet<u64>,
    /// What the other pages hold.
    unread: Totals,
    /// By offset.
    extents: BTreeMap<u64, Extent>,
}

impl Draft {
    pub fn new(file: FileId, Root { index, version, totals, extents, pages }: Root) -> Self {
        let unread = if pages.is_empty() { Totals::default() } else { totals };
        Self {
            file,
            index,
            version: (totals.extents > 0).then_some(version),
            before: totals,
            pages,
            read: BTreeSet::new(),
            unread,
            extents: extents.into_iter().map(|extent| (extent.offset, extent)).collect(),
        }
    }

    /// Takes `range` out, and puts `new` in its place. Returns what was there.
    pub fn replace(
        &mut self,
        store: &dyn Read,
        range: Range<u64>,
        new: Option<Extent>,
    ) -> impl Iterator<Item = Extent> + use<> {
        self.read_pages(store, &range);
        let extents = &mut self.extents;
        if extents.values().next_back().is_some_and(|last| range.start < last.end())
            || self.pages.last().is_some_and(|last| range.start < *last)
        {
            self.version = None;
        }
        let before = extents.range(..range.start).next_back();
        let first = before.filter(|(_, extent)| extent.end() > range.start);
        let overlapped = first.map_or(range.start, |(offset, _)| *offset)..range.end;
        let replaced: Vec<Extent> =
            extents.extract_if(overlapped, |_, _| true).map(|(_, extent)| extent).collect();
        let left = replaced.first().and_then(|extent| extent.clip(0, range.start));
        let right = replaced.last().and_then(|extent| extent.clip(range.end, u64::MAX));
        extents.extend([left, new, right].into_iter().flatten().map(|it| (it.offset, it)));
        replaced.into_iter().filter_map(move |extent| extent.clip(range.start, range.end))
    }

    fn read_pages(&mut self, store: &dyn Read, range: &Range<u64>) {
        let up_to = |offset| self.pages.partition_point(|start| *start <= offset).max(1);
        let pages = self.pages.get(up_to(range.start) - 1..up_to(range.end - 1));
        for start in pages.into_iter().flatten().filter(|start| self.read.insert(**start)) {
            let page = read_page(store, self.file, *start);
            self.unread.count(&page, -1);
            self.extents.extend(page.into_iter().map(|extent| (extent.offset, extent)));
        }
    }

    /// Stores the changes, as those of the file's `version`. Returns the root, if any extent is left.
    pub fn write(self, store: &mut dyn Store, version: u64) -> Option<Root> {
        let Self { file, index, mut pages, read, unread: mut totals, .. } = self;
        let mut extents: Vec<Extent> = self.extents.into_values().collect();
        totals.count(&extents, 1);
        pages.retain(|start| !read.contains(start));
        let mut written = BTreeSet::new();
        if !pages.is_empty() || !fits_a_page(totals) {
            let gap = |extent: &Extent| pages.partition_point(|start| *start < extent.offset);
            for run in extents.chunk_by(|left, right| gap(left) == gap(right)) {
                write_pages(store, file, run, &mut written);
            }
            extents.clear();
        }
        read.difference(&written).for_each(|start| PAGES.delete(store, &(file, *start)));
        pages.extend(written);
        pages.sort();
        if totals.extents == 0 {
            if self.before.extents > 0 {
                SEGMENTS.delete(store, &(file, index));
            }
            return None;
        }
        let version = self.version.unwrap_or(version);
        let root = Root { index, version, totals, extents, pages };
        match lone_bytes(&root.extents) {
            // Only the count of the pages follows them.
            Some(bytes) => SEGMENTS.put_quoting(store, &(file, index), &root, bytes, 1),
            None => SEGMENTS.put(store, &(file, index), &root),
        }
        Some(root)
    }
}

/// A file's bytes, if a row of these extents has little else. An extent of over [`PAGE_BYTES`] is always alone.
fn lone_bytes(extents: &[Extent]) -> Option<&[u8]> {
    if let [Extent { source: Source::Inline(bytes), .. }] = extents { Some(bytes) } else { None }
}

fn fits_a_page(totals: Totals) -> bool {
    totals.extents <= 1 || totals.bytes <= PAGE_BYTES
}

/// Halving leaves room in both pages, whichever way the writes go on.
fn write_pages(store: &mut dyn Store, file: FileId, run: &[Extent], pages: &mut BTreeSet<u64>) {
    if run.len() as u64 <= PAGE_BYTES && fits_a_page(Totals::of(run)) {
        let (key, page) = ((file, run[0].offset), run.to_vec());
        match lone_bytes(run) {
            Some(bytes) => PAGES.put_quoting(store, &key, &page, bytes, 0),
            None => PAGES.put(store, &key, &page),
        }
        pages.insert(run[0].offset);
    } else {
        let (left, right) = run.split_at(run.len() / 2);
        write_pages(store, file, left, pages);
        write_pages(store, file, right, pages);
    }
}

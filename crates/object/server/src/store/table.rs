//! The index's file: a sorted table that never changes, and behind it a journal of what has since.
//!
//! ```text
//! file: header | entries, by key | the first key of each page of entries, and totals | changes ...
//! page: checksum | count | that many items | zeros
//! ```
//!
//! It only spares a start from reading every log file. So it is never repaired, only thrown away.

use std::io;
use std::ops::{Bound, Range, RangeBounds};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use shoal_proto::object::Cursor;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::index::{Change, Entry, Keys, Snapshot, Stored, Totals};
use crate::disk::{File, PAGE_BYTES};

const PAGE: usize = PAGE_BYTES as usize;
const SUM_BYTES: usize = 8;
const HEAD_BYTES: usize = SUM_BYTES + 2;
/// How many pages are read or written at a time, when all are.
const RUN_PAGES: usize = 256;
const FIRST_ENTRY_PAGE: usize = 1;

#[derive(Serialize, Deserialize)]
struct Header {
    entry_pages: usize,
    summary_bytes: usize,
    summary_sum: u64,
}

pub struct Table {
    file: Box<dyn File>,
    /// The first key of each page of entries.
    first_keys: Vec<Cursor>,
    journal_start: usize,
}

/// How far a table's journal goes.
#[derive(Clone, Copy, Default)]
pub struct JournalEnd {
    pub pages: usize,
    pub changes: usize,
}

impl Table {
    /// Fills an empty file, and syncs it.
    pub fn write(file: Box<dyn File>, snapshot: Snapshot) -> io::Result<Self> {
        let (mut pages, mut first_keys) = (PageWriter::new(&*file, FIRST_ENTRY_PAGE), Vec::new());
        let mut push = |entry: Entry| {
            first_keys.extend(pages.push(&entry)?.then(|| entry.key()));
            io::Result::Ok(())
        };
        let mut recent = snapshot.recent.into_iter().peekable();
        for run in snapshot.table.iter().flat_map(|old| old.runs()) {
            for old in run? {
                let mut is_superseded = false;
                while let Some((key, new)) = recent.next_if(|(key, _)| *key <= old.key()) {
                    is_superseded = key == old.key();
                    new.map_or(Ok(()), &mut push)?;
                }
                if !is_superseded {
                    push(old)?;
                }
            }
        }
        recent.filter_map(|(_, new)| new).try_for_each(push)?;
        let summary_start = pages.finish()?;

        let mut summary = codec::encode(&(&first_keys, snapshot.totals));
        let (summary_bytes, summary_sum) = (summary.len(), xxh3_64(&summary));
        summary.resize(summary_bytes.next_multiple_of(PAGE), 0);
        let journal_start = summary_start + summary.len() / PAGE;
        file.write(offset(summary_start), &[summary.into()])?;

        let mut header = PageWriter::new(&*file, 0);
        header.push(&Header { entry_pages: first_keys.len(), summary_bytes, summary_sum })?;
        header.finish()?;
        file.sync()?;
        Ok(Self { file, first_keys, journal_start })
    }

    /// Reads all but the entries.
    pub fn open(file: Box<dyn File>) -> io::Result<(Self, Totals, Vec<Change>, JournalEnd)> {
        // A process that was killed may have left changes in the page cache alone.
        file.reload()?;
        let header: Header = read_items(&*file, 0..1)?.pop().ok_or_else(damage)?;
        let start = FIRST_ENTRY_PAGE + header.entry_pages;
        let summary = file.read(offset(start)..offset(start) + header.summary_bytes as u64)?;
        let intact = Some(&summary).filter(|summary| xxh3_64(summary) == header.summary_sum);
        let (first_keys, totals) =
            intact.and_then(|it| codec::decode(it).ok()).ok_or_else(damage)?;
        let journal_start = start + header.summary_bytes.div_ceil(PAGE);

        let journal = file.read(offset(journal_start)..file.size()?.max(offset(journal_start)))?;
        let mut pages = (journal_start..).zip(journal.chunks_exact(PAGE)).map(decode::<Change>);
        let (mut changes, mut good_pages) = (Vec::new(), 0);
        while let Some(Some(more)) = pages.next() {
            changes.extend(more);
            good_pages += 1;
        }
        // A bad page at the end was torn, and never acted on. One before a good page may have been.
        if pages.any(|page| page.is_some()) {
            return Err(damage());
        }
        let end = JournalEnd { pages: good_pages, changes: changes.len() };
        Ok((Self { file, first_keys, journal_start }, totals, changes, end))
    }

    pub fn bytes(&self) -> u64 {
        offset(self.journal_start)
    }

    /// Returns once the changes are synced.
    pub fn append(&self, end: JournalEnd, changes: &[Change]) -> io::Result<JournalEnd> {
        let mut pages = PageWriter::new(&*self.file, self.journal_start + end.pages);
        changes.iter().try_for_each(|change| pages.push(change).map(drop))?;
        let pages = pages.finish()? - self.journal_start;
        self.file.sync()?;
        Ok(JournalEnd { pages, changes: end.changes + changes.len() })
    }

    /// The entries under these keys.
    pub fn find(&self, keys: &[Cursor]) -> io::Result<Stored> {
        let mut keys = keys.to_vec();
        keys.sort_unstable();
        let mut stored = Stored::new();
        for keys in keys.chunk_by(|a, b| self.page_of(a) == self.page_of(b)) {
            let page = self.page_of(&keys[0]);
            let entries = self.entries(page..page + 1)?.into_iter().map(|it| (it.key(), it));
            stored.extend(entries.filter(|(key, _)| keys.binary_search(key).is_ok()));
        }
        Ok(stored)
    }

    /// The first `limit` entries among `keys`.
    pub fn list(&self, keys: Keys, limit: usize) -> io::Result<Stored> {
        const PAGES_AT_ONCE: usize = 16;
        let page_of = |bound, unbounded| match bound {
            Bound::Included(key) | Bound::Excluded(key) => self.page_of(&key),
            Bound::Unbounded => unbounded,
        };
        let end = page_of(keys.1, self.first_keys.len()) + 1;
        let mut entries = Vec::new();
        for page in (page_of(keys.0, 0)..end).step_by(PAGES_AT_ONCE) {
            let more = self.entries(page..end.min(page + PAGES_AT_ONCE))?;
            entries.extend(more.into_iter().filter(|entry| keys.contains(&entry.key())));
            if entries.len() >= limit {
                break;
            }
        }
        Ok(entries.into_iter().take(limit).map(|entry| (entry.key(), entry)).collect())
    }

    /// The only page of entries that may have this key.
    fn page_of(&self, key: &Cursor) -> usize {
        self.first_keys.partition_point(|first| first <= key).saturating_sub(1)
    }

    fn runs(&self) -> impl Iterator<Item = io::Result<Vec<Entry>>> {
        (0..self.first_keys.len()).step_by(RUN_PAGES).map(|at| self.entries(at..at + RUN_PAGES))
    }

    /// The entries of those of these pages that exist.
    fn entries(&self, pages: Range<usize>) -> io::Result<Vec<Entry>> {
        let in_file = |page: usize| FIRST_ENTRY_PAGE + page.min(self.first_keys.len());
        read_items(&*self.file, in_file(pages.start)..in_file(pages.end))
    }
}

/// Packs items into pages, and writes them in runs.
struct PageWriter<'a> {
    file: &'a dyn File,
    /// The number of the first page of `run`.
    start: usize,
    run: Vec<u8>,
    /// The items of the page that is being filled, and how many they are.
    items: Vec<u8>,
    count: u16,
}

impl<'a> PageWriter<'a> {
    fn new(file: &'a dyn File, start: usize) -> Self {
        Self { file, start, run: Vec::new(), items: Vec::new(), count: 0 }
    }

    /// Returns whether the item is the first of its page.
    fn push(&mut self, item: &impl Serialize) -> io::Result<bool> {
        let before = self.items.len();
        codec::encode_into(item, &mut self.items);
        if HEAD_BYTES + self.items.len() > PAGE {
            self.end_page(before);
        }
        if self.run.len() >= RUN_PAGES * PAGE {
            self.write_run()?;
        }
        self.count += 1;
        Ok(self.count == 1)
    }

    /// Returns the number of the page after the last.
    fn finish(mut self) -> io::Result<usize> {
        if self.count > 0 {
            self.end_page(self.items.len());
        }
        self.write_run().map(|()| self.start)
    }

    fn end_page(&mut self, item_bytes: usize) {
        let at = self.run.len();
        self.run.extend([0; SUM_BYTES]);
        self.run.extend(std::mem::take(&mut self.count).to_le_bytes());
        self.run.extend(self.items.drain(..item_bytes));
        self.run.resize(at + PAGE, 0);
        let (sum, body) = self.run[at..].split_at_mut(SUM_BYTES);
        sum.copy_from_slice(&checksum(self.start + at / PAGE, body));
    }

    fn write_run(&mut self) -> io::Result<()> {
        let (start, run) = (self.start, std::mem::take(&mut self.run));
        self.start += run.len() / PAGE;
        if run.is_empty() { Ok(()) } else { self.file.write(offset(start), &[run.into()]) }
    }
}

fn read_items<T: DeserializeOwned>(file: &dyn File, pages: Range<usize>) -> io::Result<Vec<T>> {
    let (bytes, mut items) = (file.read(offset(pages.start)..offset(pages.end))?, Vec::new());
    for page in pages.zip(bytes.chunks_exact(PAGE)) {
        items.extend(decode::<T>(page).ok_or_else(damage)?);
    }
    Ok(items)
}

fn decode<T: DeserializeOwned>((number, page): (usize, &[u8])) -> Option<Vec<T>> {
    let (sum, body) = page.split_first_chunk()?;
    let (count, mut rest) = body.split_first_chunk().filter(|_| *sum == checksum(number, body))?;
    let next = |_| {
        let item;
        (item, rest) = codec::decode_prefix(rest).ok()?;
        Some(item)
    };
    (0..u16::from_le_bytes(*count)).map(next).collect()
}

fn checksum(page: usize, body: &[u8]) -> [u8; SUM_BYTES] {
    xxh3_64_with_seed(body, page as u64).to_le_bytes()
}

fn offset(page: usize) -> u64 {
    page as u64 * PAGE_BYTES
}

fn damage() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the index does not match its checksums")
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Header, Entry, Cursor, Totals, Change)>("disk: index");
}

//! The format on disk: log files, each a run of records and then a table of contents.
//!
//! ```text
//! record:   label | a checksum for each block | zeros | the fragment, up to the end of a page
//! log file: record ... record | every record's part and offset | label
//! ```
//!
//! A fragment is written once, where it stays. Records start on pages, so deleting one is punching
//! a hole, and nothing is ever compacted. A fragment ends on a page as it does in the memory that it
//! was received into, so direct I/O need not copy it. The contents are written when all records are synced;
//! they only spare a restart from reading every label.

use std::fmt;
use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use shoal_proto::data::{Fragment, MAX_FRAGMENT_BYTES};
use shoal_proto::object::Part;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::{Disk, File, PAGE_BYTES};

const LABEL_BYTES: u64 = 64;
const SUM_BYTES: u64 = 8;
/// A log file takes no more batches once it is this long.
pub const LOG_FILE_BYTES: u64 = 64 << 20;
/// A batch takes no more records once it is this long.
pub const BATCH_BYTES: u64 = 4 << 20;
/// The same on a spinning disk, which seeks two or three times for each sync.
pub const LONG_BATCH_BYTES: u64 = 32 << 20;
/// How much of a log file's end can be unsynced: one batch.
const TAIL_BYTES: u64 = LONG_BATCH_BYTES + MAX_FRAGMENT_BYTES as u64 + 2 * PAGE_BYTES;

/// Names a log file. Later ones order after earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogFileId {
    pub number: u64,
    /// Seeds the checksums of labels. No client knows it, so no file's bytes can pass for a label
    /// when a damaged log file is searched for records.
    pub salt: u64,
}

impl LogFileId {
    pub fn parse(name: &str) -> Option<Self> {
        let (number, salt) = name.strip_suffix(".fragments")?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, salt: u64::from_str_radix(salt, 16).ok()? })
    }

    pub fn open(self, disk: &dyn Disk) -> io::Result<Box<dyn File>> {
        disk.open(&self.to_string())
    }

    fn sum(self, offset: u64, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.salt ^ offset)
    }

    fn write_label(self, offset: u64, label: &Label) -> Vec<u8> {
        let mut bytes = codec::encode(label);
        assert!(bytes.len() as u64 <= LABEL_BYTES - SUM_BYTES, "{label:?} is too long");
        bytes.resize((LABEL_BYTES - SUM_BYTES) as usize, 0);
        bytes.put_u64_le(self.sum(offset, &bytes));
        bytes
    }

    /// Fails if the disk will not say whether there is one.
    fn read_label(self, file: &dyn File, offset: u64) -> io::Result<Option<Label>> {
        let Some(mut bytes) = unless_absent(file.read(offset..offset + LABEL_BYTES))? else {
            return Ok(None);
        };
        let label = bytes.split_to((LABEL_BYTES - SUM_BYTES) as usize);
        let is_intact = bytes.get_u64_le() == self.sum(offset, &label);
        Ok(is_intact.then(|| codec::decode(&label).ok()).flatten())
    }
}

impl fmt::Display for LogFileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010}-{:016x}.fragments", self.number, self.salt)
    }
}

#[derive(Debug, Serialize, Deserialize)]
enum Label {
    Record(Part),
    Contents { start: u64, sum: u64 },
}

/// Where a fragment lies in its log file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub part: Part,
    pub offset: u64,
}

impl Record {
    /// How much disk a fragment takes.
    pub fn bytes(part: &Part) -> u64 {
        let sums = SUM_BYTES * u64::from(part.object.blocks());
        (LABEL_BYTES + sums + u64::from(part.object.fragment_bytes())).next_multiple_of(PAGE_BYTES)
    }

    pub fn span(&self) -> Range<u64> {
        self.offset..self.offset + Self::bytes(&self.part)
    }

    /// A loss of power may undo part of a deletion. What comes back is judged and deleted again, but
    /// that takes a label and, of a pack, the manifest and its checksums. None of those is all zeros.
    fn is_punched(&self, file: &dyn File) -> bool {
        let (object, span) = (self.part.object, self.span());
        let mut needed = vec![span.start];
        if object.is_pack() {
            let manifest = object.block_bytes(&shoal_erasure::manifest_blocks(&object));
            needed.push(span.start + LABEL_BYTES + SUM_BYTES * u64::from(object.blocks()) - 1);
            needed
                .extend((span.end - manifest.len() as u64..span.end).step_by(PAGE_BYTES as usize));
            needed.push(span.end - 1);
        }
        let mut pages = needed.into_iter().map(|byte| byte - byte % PAGE_BYTES);
        pages.any(|page| file.next_data(page).is_ok_and(|data| data != Some(page)))
    }

    /// Adds the record's bytes to `pieces`, without copying the fragment.
    pub fn encode(&self, log_file: LogFileId, fragment: Fragment, pieces: &mut Vec<Bytes>) {
        static ZEROS: [u8; PAGE_BYTES as usize] = [0; _];
        let mut head = log_file.write_label(self.offset, &Label::Record(self.part));
        fragment.sums.iter().for_each(|&sum| head.put_u64_le(sum));
        let padding = Self::bytes(&self.part) as usize - head.len() - fragment.bytes.len();
        pieces.extend([head.into(), Bytes::from_static(&ZEROS[..padding]), fragment.bytes]);
    }

    /// Reads some blocks, and fails unless they match their checksums.
    pub fn read(
        &self,
        read: impl FnMut(Range<u64>) -> io::Result<Bytes>,
        blocks: &Range<u32>,
    ) -> io::Result<Fragment> {
        let (Part { object, index }, fragment) = (self.part, self.read_unverified(read, blocks)?);
        shoal_erasure::verify(&object, index, blocks, &fragment).map_err(io::Error::other)?;
        Ok(fragment)
    }

    /// A loss of power leaves holes where it tears a write, and rot leaves none.
    fn examine(&self, file: &dyn File) -> Condition {
        let Part { object, index } = self.part;
        let read = self.read_unverified(|range| file.read(range), &(0..object.blocks()));
        let is_hole = |page| file.next_data(page).is_ok_and(|data| data != Some(page));
        match unless_absent(read) {
            Ok(Some(read)) if shoal_erasure::verify_remnant(&object, index, &read).is_ok() => {
                Condition::Sound
            }
            Ok(_) if self.span().step_by(PAGE_BYTES as usize).any(is_hole) => Condition::Torn,
            _ => Condition::Damaged,
        }
    }

    fn read_unverified(
        &self,
        mut read: impl FnMut(Range<u64>) -> io::Result<Bytes>,
        blocks: &Range<u32>,
    ) -> io::Result<Fragment> {
        let object = self.part.object;
        let sum_at = |block: u32| self.offset + LABEL_BYTES + SUM_BYTES * u64::from(block);
        let byte_at =
            |byte: usize| self.span().end - u64::from(object.fragment_bytes()) + byte as u64;
        let wanted = object.block_bytes(blocks);
        let (mut sums, bytes) = if blocks.start == 0 {
            let mut sums = read(sum_at(0)..byte_at(wanted.end))?;
            let bytes = sums.split_off(sums.len() - wanted.len());
            (sums, bytes)
        } else {
            let sums = read(sum_at(blocks.start)..sum_at(blocks.end))?;
            (sums, read(byte_at(wanted.start)..byte_at(wanted.end))?)
        };
        Ok(Fragment { bytes, sums: blocks.clone().map(|_| sums.get_u64_le()).collect() })
    }
}

/// Ends a log file at `start` with its contents. Every one of `records` must be synced.
pub fn seal(
    file: &dyn File,
    log_file: LogFileId,
    start: u64,
    records: &[Record],
) -> io::Result<()> {
    let mut bytes = codec::encode(records);
    let len = (bytes.len() as u64 + LABEL_BYTES).next_multiple_of(PAGE_BYTES) - LABEL_BYTES;
    bytes.resize(len as usize, 0);
    let label = Label::Contents { start, sum: log_file.sum(start, &bytes) };
    bytes.extend(log_file.write_label(start + len, &label));
    file.write(start, &[bytes.into()])
}

/// What a start has found in a log file that an earlier run left. All of it is synced.
#[derive(Default)]
pub struct Findings {
    pub records: Vec<(Record, Condition)>,
    /// Pages that the disk would not read, and at which further records may begin.
    pub unread_pages: Vec<u64>,
    /// Some pages belong to no record. They may be debris, or a record whose label was misread.
    pub has_unlabelled_pages: bool,
    /// Where the contents belong, if the log file has none.
    pub unsealed_end: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// As far as a start looks.
    Sound,
    /// It fails a checksum or a read, and may have been acknowledged.
    Damaged,
    /// It fails a checksum and has a hole: a write or a deletion that a loss of power cut short.
    Torn,
}

/// Finds the records, and changes nothing.
pub fn scan(disk: &dyn Disk, log_file: LogFileId) -> io::Result<Findings> {
    let file = &*log_file.open(disk)?;
    let size = file.size()?;
    if let Some(listed) = read_contents(file, log_file, size) {
        let left = listed.into_iter().filter(|record| !record.is_punched(file));
        let records = left.map(|record| (record, Condition::Sound)).collect();
        return Ok(Findings { records, ..Findings::default() });
    }
    // A process that was killed may have left its last batch in the page cache alone.
    file.reload()?;
    search(file, log_file, size)
}

fn read_contents(file: &dyn File, log_file: LogFileId, size: u64) -> Option<Vec<Record>> {
    let end = size.checked_sub(LABEL_BYTES)?;
    let Label::Contents { start, sum } = log_file.read_label(file, end).ok()?? else { return None };
    let bytes = file.read(start..end).ok()?;
    (log_file.sum(start, &bytes) == sum).then(|| codec::decode(&bytes).ok())?
}

/// Finds the records by their labels. Other pages stay: the index may know a record whose label has rotted.
fn search(file: &dyn File, log_file: LogFileId, size: u64) -> io::Result<Findings> {
    let unsealed_end = Some(size.next_multiple_of(PAGE_BYTES));
    let (mut found, mut next) = (Findings { unsealed_end, ..Findings::default() }, 0);
    while let Some(data) = file.next_data(next)? {
        let offset = data - data % PAGE_BYTES;
        next = offset + PAGE_BYTES;
        match log_file.read_label(file, offset) {
            Ok(Some(Label::Record(part))) => {
                let record = Record { part, offset };
                next = record.span().end;
                // A loss of power may have kept a label of the last batch and lost what follows it.
                let is_synced = offset + TAIL_BYTES < size && !record.is_punched(file);
                let condition = if is_synced { Condition::Sound } else { record.examine(file) };
                found.records.push((record, condition));
            }
            Ok(_) => found.has_unlabelled_pages = true,
            Err(_) => found.unread_pages.push(offset),
        }
    }
    Ok(found)
}

/// The checksum of each block of a record, if the block matches it.
pub fn good_sums(
    disk: &dyn Disk,
    log_file: LogFileId,
    record: Record,
) -> io::Result<Vec<Option<u64>>> {
    let Part { object, index } = record.part;
    let read = |file: Box<dyn File>| {
        record.read_unverified(|range| file.read(range), &(0..object.blocks()))
    };
    Ok(match unless_absent(log_file.open(disk).and_then(read))? {
        Some(fragment) => shoal_erasure::good_sums(&object, index, &fragment),
        None => vec![None; object.blocks() as usize],
    })
}

/// Whether an error leaves open what the disk holds. The others show that bytes are wrong, or not there.
pub fn is_unreadable(error: &io::Error) -> bool {
    error.raw_os_error().is_some() && error.kind() != io::ErrorKind::NotFound
}

fn unless_absent<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if is_unreadable(&error) => Err(error),
        read => Ok(read.ok()),
    }
}

/// The same offsets in as few spans as can be.
pub fn joined(mut spans: Vec<Range<u64>>) -> Vec<Range<u64>> {
    spans.sort_by_key(|span| span.start);
    spans.dedup_by(|next, last| {
        let touches = last.end == next.start;
        if touches {
            last.end = next.end;
        }
        touches
    });
    spans
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Label, Vec<Record>)>("disk: log file");
}

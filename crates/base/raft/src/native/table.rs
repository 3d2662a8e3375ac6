//! All groups' tables in one RocksDB, whose own write-ahead log is off: the Raft log is that.
//!
//! With one column family, a crash keeps a prefix of the batches written. Each batch says how much
//! of the log it reflects, so that is never in doubt.
//!
//! | key | value |
//! |---|---|
//! | group, 0 or 1, a machine's key | its value, on the side that is live or the one being staged |
//! | group, 2 | which side is live, and what has been applied to it |

mod bulk;
mod group;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rocksdb::{
    DB, ErrorKind, FlushOptions, IteratorMode, ReadOptions, ReadTier, WriteBatch, WriteOptions,
};
use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use shoal_proto::manager::Space;

use super::admission::{Admission, Verdict};
use super::blobs::{self, BlobCollector};
use super::folder::{Folder, OpenError, Part, files_in, is_out_of_space, is_unreadable, restart};
use super::layer::Key;
use super::overlay::is_bulk;
use super::places::Places;
use super::restore::Merged;
use super::surge::Surge;
use super::tuning::{compaction_bytes, options, property};
use super::values::Values;
use crate::GroupId;
use crate::disk::Applied;

const ADMISSION_PERIOD: Duration = Duration::from_millis(100);
/// After a full disk RocksDB looks for room every 5 s. But it wants more than it needs, and does not
/// always go on when it has that.
const RESUME_TIMEOUT: Duration = Duration::from_secs(30);
const RECORD: u8 = 2;
/// What a key has before the machine's.
const PREFIX_BYTES: usize = 5;

pub struct SharedTable {
    db: DB,
    values: Arc<Values>,
    places: Arc<Places>,
    /// Shared by the groups' writes.
    writing: RwLock<()>,
    bulk_changes: AtomicU64,
    /// Held from finding room for a batch until RocksDB counts it.
    admission: Mutex<Admission>,
    surge: Arc<Surge>,
    folder: Arc<Folder>,
}

#[derive(Default, Serialize, Deserialize)]
struct Record {
    side: bool,
    applied: Applied,
}

fn key(group: GroupId, part: u8, rest: &[u8]) -> Key {
    let mut key = Key::from_slice(&group.0.to_be_bytes());
    key.push(part);
    key.extend_from_slice(rest);
    key
}

impl SharedTable {
    pub fn open(folder: Arc<Folder>, surge: Arc<Surge>) -> Result<Self, OpenError> {
        if folder.room.is_full() {
            drop_notes(&folder.path(Part::Table));
        }
        let (db, values) = open(&folder, &folder.path(Part::Table))?;
        let values = Arc::new(values);
        let places = Arc::new(Places::new(values.clone()));
        let (writing, bulk_changes, admission) = Default::default();
        Ok(Self { db, values, places, writing, bulk_changes, admission, surge, folder })
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        groups(&self.db)
    }

    pub fn copy_to(&self, dir: &Path) -> Result<(), OpenError> {
        let _reading = self.values.begin_reading();
        rocksdb::checkpoint::Checkpoint::new(&self.db)?.create_checkpoint(dir)?;
        Ok(self.values.link_into(dir)?)
    }

    pub fn stop_writing_blobs(&self) -> bool {
        self.succeeded(blobs::stop_writing(&self.db))
    }

    pub fn start_flush(&self) {
        let mut options = FlushOptions::default();
        options.set_wait(false);
        self.succeeded(self.db.flush_opt(&options));
    }

    pub fn count_unflushed(&self) {
        let bytes = property(&self.db, "rocksdb.cur-size-all-mem-tables").unwrap_or_default();
        self.folder.room.note_unflushed(bytes);
    }

    pub fn steer(&self, collector: &mut BlobCollector) {
        self.succeeded(collector.steer(&self.db));
    }

    /// Merges small files, if they are many. Says whether they were.
    pub fn merge(&self, collector: &mut BlobCollector) -> bool {
        let outcome = collector.merge(&self.db, self.folder.room.space());
        let has_merged = outcome == Ok(true);
        self.succeeded(outcome.map(drop)) && has_merged
    }

    /// What a chore that nobody needs may take for a while, beside a compaction, without making space short.
    pub fn spare_bytes(&self) -> u64 {
        let (room, tree_bytes) =
            (&self.folder.room, property(&self.db, "rocksdb.live-sst-files-size"));
        let compacted = compaction_bytes(room.total_bytes()).min(tree_bytes.unwrap_or(u64::MAX));
        room.spare_bytes().saturating_sub(compacted)
    }

    /// Frees some of what has been deleted. Says whether there is more to free.
    pub fn reclaim(&self, collector: &mut BlobCollector) -> bool {
        let room = &self.folder.room;
        room.check();
        let free_bytes =
            if room.is_wanted() { room.space().free_bytes } else { self.spare_bytes() };
        let space = Space { free_bytes, ..room.space() };
        let outcome = collector.force(&self.db, space);
        let has_more = outcome == Ok(true);
        self.succeeded(outcome.map(drop)) && has_more
    }

    /// Reads rows from `from` on, only so that their checksums are tested, until `is_enough`.
    /// Returns the key to go on from, or `None` at the end.
    pub fn scrub(&self, from: &[u8], is_enough: impl Fn() -> bool) -> Option<Vec<u8>> {
        let _reading = self.values.begin_reading();
        let mut rows = self.db.raw_iterator_opt(bulk::uncached());
        rows.seek(from);
        while let Some((key, stored)) = rows.item() {
            self.resolve(&key[PREFIX_BYTES..], stored.into());
            rows.next();
            if is_enough() {
                break;
            }
        }
        self.trust(rows.status());
        rows.key().map(Vec::from)
    }

    fn get(&self, key: &[u8], options: &ReadOptions) -> Option<Vec<u8>> {
        let rest = &key[PREFIX_BYTES..];
        let _reading = is_bulk(rest).then(|| self.values.begin_reading());
        let stored = self.trust(self.db.get_opt(key, options))?;
        Some(self.resolve(rest, stored.into()).into_owned())
    }

    fn record(&self, group: GroupId, tier: ReadTier) -> Record {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        let bytes = self.get(&key(group, RECORD, &[]), &options);
        let record = bytes.map_or(Ok(Record::default()), |bytes| codec::decode(&bytes));
        record.unwrap_or_else(|error| self.folder.suspect(Part::Table, error))
    }

    /// RocksDB consumes a batch even if it refuses it, so `fill` may be called again.
    fn write(&self, bytes: usize, fill: impl Fn(&mut WriteBatch)) {
        let options = unlogged();
        let (room, mut had_no_room_at) = (&self.folder.room, Instant::now());
        loop {
            let mut batch = WriteBatch::with_capacity_bytes(bytes);
            fill(&mut batch);
            let writing = self.writing.read();
            let result = self.db.write_opt(batch, &options);
            drop(writing);
            self.count_unflushed();
            if let Some(error) = result.as_ref().err().filter(|error| is_lasting(error)) {
                restart(error);
            }
            if self.succeeded(result) {
                return;
            }
            if !room.can_flush(bytes as u64, 2) {
                had_no_room_at = Instant::now();
            } else if had_no_room_at.elapsed() >= RESUME_TIMEOUT {
                restart("the table takes no writes, though there is room again");
            }
            room.wait("the table is stalled");
        }
    }

    /// Says whether there was room to `write` a batch, whose entries were read from `file` of the log.
    fn save(&self, bytes: usize, file: Option<u64>, write: impl FnOnce()) -> bool {
        let room = &self.folder.room;
        while room.is_short() {
            let mut admission = self.admission.lock();
            match admission.judge(Instant::now(), room, bytes as u64, file) {
                Verdict::Take => {
                    write();
                    return true;
                }
                Verdict::Wait => drop(admission),
                Verdict::Return => return false,
            }
            std::thread::sleep(ADMISSION_PERIOD);
        }
        write();
        true
    }

    fn succeeded(&self, result: Result<(), rocksdb::Error>) -> bool {
        match result {
            Err(error) if error.kind() == ErrorKind::Corruption => {
                self.folder.suspect(Part::Table, error)
            }
            result => result.inspect_err(|error| tracing::debug!(%error, "table refused")).is_ok(),
        }
    }

    fn trust<T>(&self, read: Result<T, rocksdb::Error>) -> T {
        read.unwrap_or_else(|error| match is_damage(&error) {
            true => self.folder.suspect(Part::Table, error),
            false => restart(error),
        })
    }
}

fn open(folder: &Folder, dir: &Path) -> Result<(DB, Values), OpenError> {
    let mut options = options(folder.room.total_bytes());
    let has_blobs = files_in(dir).any(|it| it.extension() == Some("blob".as_ref()));
    blobs::configure(&mut options, folder.room.total_bytes(), has_blobs || !folder.keeps_values());
    // Without its file `CURRENT`, RocksDB would begin anew, and delete all the others.
    options.create_if_missing(files_in(dir).all(|it| it.extension() != Some("sst".as_ref())));
    let db = DB::open(&options, dir)?;
    super::exit::spare_rocksdb();
    Ok((db, Values::open(dir, super::log::file_bytes(folder))?))
}

fn unlogged() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options
}

impl From<rocksdb::Error> for OpenError {
    fn from(error: rocksdb::Error) -> Self {
        match error.kind() {
            ErrorKind::IOError if !is_damage(&error) => std::io::Error::other(error).into(),
            _ => Self::Damaged(error.into_string()),
        }
    }
}

fn groups(db: &DB) -> impl Iterator<Item = GroupId> {
    let mut rows = db.raw_iterator();
    let mut next = Some(0u32);
    std::iter::from_fn(move || {
        rows.seek(next?.to_be_bytes());
        let group = u32::from_be_bytes(*rows.key()?.first_chunk()?);
        next = group.checked_add(1);
        Some(GroupId(group))
    })
}

/// Gives one table each group of which another knows more. See [`super::restore`].
pub fn merge(folder: &Folder, from: &Path, into: &Path) -> Result<Merged, OpenError> {
    let (dir, tables) = (into, [open(folder, from)?, open(folder, into)?]);
    // All is read first, so that nothing is given up for what turns out to be damaged.
    for (db, values) in &tables {
        for row in db.iterator(IteratorMode::Start) {
            let (key, stored) = row?;
            match bulk::reference(&key[PREFIX_BYTES..], &stored).map(|it| values.read(&it)) {
                Some(Err(error)) if bulk::is_damage(&error) => {
                    return Err(OpenError::Damaged(error.to_string()));
                }
                read => drop(read.transpose()?),
            }
        }
    }
    let [(from, values), (into, _)] = tables;
    values.link_into(dir)?;
    let reach = |db: &DB, group| {
        let record = db.get(key(group, RECORD, &[]))?.map(|bytes| codec::decode::<Record>(&bytes));
        let record = record.transpose().map_err(|error| OpenError::Damaged(error.to_string()))?;
        let Applied { position, membership, .. } = record.unwrap_or_default().applied;
        Ok::<_, OpenError>(position.max(membership.since))
    };
    let (unlogged, mut merged) = (unlogged(), Merged::KeptAll);
    for group in groups(&from) {
        let (later, held) = (reach(&from, group)?, reach(&into, group)?);
        if later > held {
            merged.note_replacement(held, later);
            let (first, end) = (key(group, 0, &[]), key(group, RECORD + 1, &[]));
            let (mut batch, mut range) = (WriteBatch::default(), ReadOptions::default());
            batch.delete_range(&first, &end);
            into.write_opt(batch, &unlogged)?;
            range.set_iterate_range(first.to_vec()..end.to_vec());
            // The record comes last, so a crash leaves the group empty.
            for row in from.iterator_opt(IteratorMode::Start, range) {
                row.and_then(|(key, value)| into.put_opt(key, value, &unlogged))?;
            }
        }
    }
    into.flush()?;
    Ok(merged)
}

/// Deletes what RocksDB has written only for people to read, which is room enough to open it.
fn drop_notes(dir: &Path) {
    for path in files_in(dir) {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if ["LOG", "OPTIONS-"].iter().any(|notes| name.starts_with(notes)) {
            let _ = fs::remove_file(&path);
        }
    }
}

/// A failed checksum, a bad sector, or a file that the others name and that is not there. Other
/// errors, such as a lack of memory or of descriptors, say nothing of the disk.
fn is_damage(error: &rocksdb::Error) -> bool {
    error.kind() == ErrorKind::Corruption
        || is_unreadable(error.as_ref())
        || error.as_ref().contains("No such")
}

/// RocksDB mostly gets over a full disk by itself. After any other failure to write it refuses all writes
/// until it is opened again.
fn is_lasting(error: &rocksdb::Error) -> bool {
    error.kind() == ErrorKind::IOError && !is_out_of_space(error.as_ref())
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Record, crate::disk::LogHead)>("disk: replica");
}

//! All groups' tables in one RocksDB, whose own write-ahead log is off: the Raft log is that.
//!
//! With one column family, a crash keeps a prefix of the batches written. Each batch says how much
//! of the log it reflects, so that is never in doubt.
//!
//! | key | value |
//! |---|---|
//! | group, 0 or 1, a machine's key | its value, on the side that is live or the one being staged |
//! | group, 2 | which side is live, and what has been applied to it |

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use rocksdb::{
    DB, ErrorKind, FlushOptions, ReadOptions, ReadTier, Snapshot, WriteBatch, WriteOptions,
};
use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use shoal_state_machine::{Read, Store, Visitor};

use super::folder::{Folder, OpenError, Part, restart};
use super::layer::{Key, Layer};
use super::overlay::Overlay;
use super::surge::Surge;
use super::tuning::{BlobCollector, options};
use crate::GroupId;
use crate::disk::{Applied, Position, Row, Table};

/// The most that a group's overlay takes in before it is saved. If twice this arrives
/// meanwhile, the group stops applying.
const OVERLAY_BYTES: u64 = 48 << 20;
/// While a surge is absorbed it takes in so many times as much.
const SURGE_STRETCH: usize = 3;
/// For so many checkpoints, saving waits for a surge to end.
const SURGE_CHECKPOINTS: u32 = 6;
/// Every read that misses looks in each layer.
const MOST_LAYERS: usize = 4;
const RECORD: u8 = 2;

pub struct SharedTable {
    db: DB,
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
        match DB::open(&options(folder.space().total_bytes), folder.path(Part::Table)) {
            Ok(db) => Ok(Self { db, surge, folder }),
            // A file that the others name and that is not there is damage too.
            Err(error)
                if error.kind() == ErrorKind::IOError && !error.as_ref().contains("No such") =>
            {
                Err(std::io::Error::other(error).into())
            }
            Err(error) => Err(OpenError::Damaged(error.into_string())),
        }
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        let mut rows = self.db.raw_iterator();
        let mut next = Some(0u32);
        std::iter::from_fn(move || {
            rows.seek(next?.to_be_bytes());
            let group = u32::from_be_bytes(*rows.key()?.first_chunk()?);
            next = group.checked_add(1);
            Some(GroupId(group))
        })
    }

    pub fn group(self: &Arc<Self>, group: GroupId) -> impl Table + use<> {
        let record = self.record(group, ReadTier::All);
        let view = View {
            shared: self.clone(),
            group,
            side: record.side,
            overlay: Overlay::default(),
            reads: ReadOptions::default(),
            pin: None,
            fills_cache: true,
        };
        GroupTable {
            view,
            applied: record.applied,
            overlay_bytes: (self.folder.space().total_bytes / 128).clamp(1 << 18, OVERLAY_BYTES)
                as usize,
            unsaved: None,
            saving: None,
        }
    }

    pub fn start_flush(&self) {
        let mut options = FlushOptions::default();
        options.set_wait(false);
        self.succeeded(self.db.flush_opt(&options));
    }

    pub fn steer(&self, collector: &mut BlobCollector) {
        self.succeeded(collector.steer(&self.db));
    }

    /// Frees some of what has been deleted. Says whether there is more to free.
    pub fn reclaim(&self, collector: &mut BlobCollector) -> bool {
        let outcome = collector.force(&self.db, self.folder.space());
        let has_more = outcome == Ok(true);
        self.succeeded(outcome.map(drop)) && has_more
    }

    /// Reads rows from `from` on, only so that their checksums are tested, until `is_enough`.
    /// Returns the key to go on from, or `None` at the end.
    pub fn scrub(&self, from: &[u8], is_enough: impl Fn() -> bool) -> Option<Vec<u8>> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        let mut rows = self.db.raw_iterator_opt(options);
        rows.seek(from);
        while rows.valid() {
            rows.next();
            if is_enough() {
                break;
            }
        }
        self.trust(rows.status());
        rows.key().map(Vec::from)
    }

    fn record(&self, group: GroupId, tier: ReadTier) -> Record {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        let bytes = self.trust(self.db.get_opt(key(group, RECORD, &[]), &options));
        let record = bytes.map_or(Ok(Record::default()), |bytes| codec::decode(&bytes));
        record.unwrap_or_else(|error| self.folder.condemn(Part::Table, error))
    }

    /// RocksDB consumes a batch even if it refuses it, so `fill` may be called again.
    fn write(&self, bytes: usize, fill: impl Fn(&mut WriteBatch)) {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        loop {
            let mut batch = WriteBatch::with_capacity_bytes(bytes);
            fill(&mut batch);
            let result = self.db.write_opt(batch, &options);
            if let Some(error) = result.as_ref().err().filter(|error| is_lasting(error)) {
                restart(error);
            }
            if self.succeeded(result) {
                return;
            }
            self.folder.wait_for_space("the table is stalled");
        }
    }

    fn succeeded(&self, result: Result<(), rocksdb::Error>) -> bool {
        match result {
            Err(error) if error.kind() == ErrorKind::Corruption => {
                self.folder.condemn(Part::Table, error)
            }
            result => result.inspect_err(|error| tracing::debug!(%error, "table refused")).is_ok(),
        }
    }

    /// Only a failed checksum condemns the disk. Other errors, such as a lack of memory or of
    /// descriptors, can strike every replica at once.
    fn trust<T>(&self, read: Result<T, rocksdb::Error>) -> T {
        read.unwrap_or_else(|error| match error.kind() {
            ErrorKind::Corruption => self.folder.condemn(Part::Table, error),
            _ => restart(error),
        })
    }
}

/// RocksDB gets over a full disk by itself. After any other failure to write it refuses all writes
/// until it is opened again.
fn is_lasting(error: &rocksdb::Error) -> bool {
    error.kind() == ErrorKind::IOError && !error.as_ref().contains("No space left")
}

self_cell::self_cell! {
    /// Keeps RocksDB's rows as they were.
    struct Pin {
        owner: Arc<SharedTable>,
        #[covariant]
        dependent: Snapshot,
    }
}

/// One group's rows: as they are, or with a pin as they were.
struct View {
    shared: Arc<SharedTable>,
    group: GroupId,
    side: bool,
    overlay: Overlay,
    reads: ReadOptions,
    pin: Option<Pin>,
    fills_cache: bool,
}

impl View {
    fn key(&self, rest: &[u8]) -> Key {
        key(self.group, self.side.into(), rest)
    }

    fn pinned(&mut self, copy: fn(&mut Overlay) -> Overlay) -> Self {
        let (shared, overlay) = (self.shared.clone(), copy(&mut self.overlay));
        let pin = Some(Pin::new(shared.clone(), |shared| shared.db.snapshot()));
        let reads = Self::read_options(pin.as_ref());
        Self { shared, overlay, reads, pin, ..*self }
    }

    fn read_options(pin: Option<&Pin>) -> ReadOptions {
        let mut options = ReadOptions::default();
        pin.into_iter().for_each(|pin| options.set_snapshot(pin.borrow_dependent()));
        options
    }

    fn scan_stored(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> ControlFlow<()> {
        let mut options = Self::read_options(self.pin.as_ref());
        options.fill_cache(self.fills_cache);
        options.set_iterate_upper_bound(self.key(until).to_vec());
        let mut rows = self.shared.db.raw_iterator_opt(options);
        let prefix = self.key(&[]).len();
        rows.seek(self.key(from));
        while let Some((key, value)) = rows.item() {
            visit(&key[prefix..], value)?;
            rows.next();
        }
        self.shared.trust(rows.status());
        ControlFlow::Continue(())
    }
}

impl Read for View {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        match self.overlay.get(key) {
            Some(written) => written.map(Cow::Borrowed),
            None => {
                let stored = self.shared.db.get_pinned_opt(self.key(key), &self.reads);
                self.shared.trust(stored).map(|value| Cow::Owned(value.to_vec()))
            }
        }
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        if from < until {
            let scan_stored = |visit: &mut Visitor<'_>| self.scan_stored(from, until, visit);
            let _ = self.overlay.scan((from, until), &scan_stored, visit);
        }
    }
}

struct GroupTable {
    view: View,
    applied: Applied,
    overlay_bytes: usize,
    /// For how many checkpoints something has been applied and not saved, if anything has.
    unsaved: Option<u32>,
    /// There is one at a time, so batches arrive in order.
    saving: Option<Saving>,
}

/// A thread that gives RocksDB the overlay's oldest layers, and returns them.
struct Saving {
    thread: JoinHandle<Vec<Arc<Layer>>>,
    bytes: usize,
}

impl GroupTable {
    fn start_saving(&mut self) {
        if self.saving.is_some() || self.unsaved.take().is_none() {
            return;
        }
        let (shared, prefix) = (self.view.shared.clone(), self.view.key(&[]));
        let (bytes, layers) = (self.view.overlay.bytes(), self.view.overlay.seal());
        let (record_key, record) = self.record();
        let save = move || {
            shared.write(bytes, |batch| {
                batch.put(&record_key, &record);
                for (key, value) in layers.iter().flat_map(|layer| layer.sorted_writes()) {
                    let key = Key::from_iter(prefix.iter().chain(key).copied());
                    match value {
                        Some(value) => batch.put(key, value),
                        None => batch.delete(key),
                    }
                }
            });
            layers
        };
        self.saving = Some(Saving { thread: super::spawn("save".into(), save), bytes });
    }

    fn finish_saving(&mut self) {
        if let Some(Saving { thread, .. }) = self.saving.take() {
            self.view.overlay.forget(&thread.join().expect("saving does not panic"));
        }
    }

    fn poll_saving(&mut self) {
        if self.saving.as_ref().is_some_and(|saving| saving.thread.is_finished()) {
            self.finish_saving();
        }
    }

    fn is_full(&self) -> bool {
        let View { overlay, shared, .. } = &self.view;
        match overlay.bytes() / self.overlay_bytes {
            0 => false,
            1..SURGE_STRETCH => !shared.surge.is_absorbed(Instant::now()),
            _ => true,
        }
    }

    fn record(&self) -> (Key, Vec<u8>) {
        let record = Record { side: self.view.side, applied: self.applied.clone() };
        (key(self.view.group, RECORD, &[]), codec::encode(&record))
    }

    fn staged_key(&self, rest: &[u8]) -> Key {
        key(self.view.group, (!self.view.side).into(), rest)
    }

    /// Every read pays for a range deletion, so none is written for nothing.
    fn delete_staged(&self, batch: &mut WriteBatch) {
        let (from, until) =
            (self.staged_key(&[]), key(self.view.group, u8::from(!self.view.side) + 1, &[]));
        let mut rows = self.view.shared.db.raw_iterator();
        rows.seek(&from);
        self.view.shared.trust(rows.status());
        if rows.key().is_some_and(|first| *first < *until) {
            batch.delete_range(from, until);
        }
    }
}

/// Whoever opens the group next must find all that was on its way.
impl Drop for GroupTable {
    fn drop(&mut self) {
        self.finish_saving();
    }
}

impl Read for GroupTable {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        self.view.get(key)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        self.view.scan(from, until, visit);
    }
}

impl Store for GroupTable {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.view.overlay.write(key, Some(value));
    }

    fn delete(&mut self, key: &[u8]) {
        self.view.overlay.write(key, None);
    }

    fn snapshot(&mut self) -> Box<dyn Read + Send> {
        Box::new(self.view.pinned(Overlay::snapshot_without_bulk))
    }
}

impl Table for GroupTable {
    fn recover(&self) -> Applied {
        self.applied.clone()
    }

    fn advance(&mut self, applied: &Applied) {
        (self.applied.position, self.applied.writes) = (applied.position, applied.writes);
        if self.applied.membership.since != applied.membership.since {
            self.applied.membership = applied.membership.clone();
        }
        self.unsaved.get_or_insert_default();
        self.poll_saving();
        if self.is_full() || self.view.overlay.depth() >= MOST_LAYERS {
            self.start_saving();
        }
    }

    fn checkpoint(&mut self) -> Position {
        self.poll_saving();
        if let Some(checkpoints) = &mut self.unsaved {
            *checkpoints += 1;
            if *checkpoints >= SURGE_CHECKPOINTS || !self.view.shared.surge.is_on(Instant::now()) {
                self.start_saving();
            }
        }
        self.view.shared.record(self.view.group, ReadTier::Persisted).applied.position
    }

    fn whole_snapshot(&mut self) -> Box<dyn Read + Send> {
        Box::new(View { fills_cache: false, ..self.view.pinned(Overlay::snapshot) })
    }

    fn is_backlogged(&self) -> bool {
        let overlay = &self.view.overlay;
        // Each snapshot may add a layer, and a scan recurses through them all.
        let is_deep = overlay.depth() >= 16 * MOST_LAYERS;
        self.saving.as_ref().is_some_and(|Saving { thread, bytes }| {
            let is_large = overlay.bytes() >= bytes + 2 * OVERLAY_BYTES as usize;
            (is_deep || is_large) && !thread.is_finished()
        })
    }

    fn stage(&mut self, rows: &[Row]) {
        self.view.shared.write(0, |batch| {
            rows.iter().for_each(|(key, value)| batch.put(self.staged_key(key), value));
        });
    }

    fn unstage(&mut self) {
        self.view.shared.write(0, |batch| self.delete_staged(batch));
    }

    fn install(&mut self, applied: &Applied) {
        self.finish_saving();
        (self.view.side, self.view.overlay) = (!self.view.side, Overlay::default());
        (self.applied, self.unsaved) = (applied.clone(), None);
        let (shared, (record_key, record)) = (&self.view.shared, self.record());
        shared.write(0, |batch| {
            self.delete_staged(batch);
            batch.put(&record_key, &record);
        });
        while !shared.succeeded(shared.db.flush()) {
            shared.folder.wait_for_space("the table cannot be flushed");
            // RocksDB recovers only when no flush is under way, and one that fails takes a second.
            // So the next waits until a write, which is harmless to repeat, shows that it has.
            shared.write(0, |batch| batch.put(&record_key, &record));
        }
    }
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Record, crate::disk::LogHead)>("disk: replica");
}

//! One group's table: its rows in the shared RocksDB, under an overlay of what has been applied and not yet saved.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::Waker;
use std::thread::JoinHandle;
use std::time::Instant;

use bytes::Bytes;
use rocksdb::{ReadOptions, ReadTier, Snapshot};
use shoal_proto::codec;
use shoal_state_machine::{Read, Store, Visitor, Waiter};

use super::{PREFIX_BYTES, RECORD, Record, SharedTable, bulk, key};
use crate::GroupId;
use crate::disk::{Applied, Entry, Position, Row, Staging, Table};
use crate::native::files::LAST_READ;
use crate::native::folder::{Part, bytes_in};
use crate::native::layer::{Key, Layer};
use crate::native::overlay::{Overlay, is_bulk};
use crate::native::places::Place;
use crate::native::prefetch::Prefetcher;
use crate::native::reference::{Reference, Run};
use crate::native::spawn;
use crate::native::surge::Logged;
use crate::native::values::{Claim, LARGE_BYTES, Reading};

/// The most that a group's overlay takes in before it is saved. If twice this arrives
/// meanwhile, the group stops applying.
const OVERLAY_BYTES: u64 = 48 << 20;
/// Every read that misses looks in each layer.
const MOST_LAYERS: usize = 4;
/// What a group may hold in memory when the table has no room for it.
const STUCK_BYTES: u64 = 1 << 30;

impl SharedTable {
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
        let mut cached_reads = ReadOptions::default();
        cached_reads.set_read_tier(ReadTier::BlockCache);
        GroupTable {
            cached_reads,
            view,
            prefetcher: RefCell::default(),
            applied: record.applied,
            overlay_bytes: (self.folder.room.total_bytes() / 128).clamp(1 << 18, OVERLAY_BYTES)
                as usize,
            entered: None,
            claims: Vec::new(),
            owed_bytes: 0,
            unsaved: None,
            saving: None,
            is_wedged: false,
        }
    }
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
    /// It has no reading if it is not for bulk rows, and then keeps no value file.
    pin: Option<(Pin, Option<Reading>)>,
    fills_cache: bool,
}

impl View {
    fn key(&self, rest: &[u8]) -> Key {
        key(self.group, self.side.into(), rest)
    }

    fn pin(&self) -> Pin {
        Pin::new(self.shared.clone(), |shared| shared.db.snapshot())
    }

    fn pinned(&self, overlay: Overlay, pin: Pin, reading: Option<Reading>) -> Self {
        let (shared, pin) = (self.shared.clone(), Some((pin, reading)));
        Self { shared, overlay, reads: Self::read_options(pin.as_ref()), pin, ..*self }
    }

    /// A value file that has gone would be taken for damage.
    fn assert_has(&self, key: &[u8]) {
        assert!(!matches!(self.pin, Some((_, None))) || !is_bulk(key), "it is not for bulk rows");
    }

    fn read_options(pin: Option<&(Pin, Option<Reading>)>) -> ReadOptions {
        let mut options = ReadOptions::default();
        pin.into_iter().for_each(|(pin, _)| options.set_snapshot(pin.borrow_dependent()));
        options
    }

    fn scan_stored(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) -> ControlFlow<()> {
        let mut options = Self::read_options(self.pin.as_ref());
        options.fill_cache(self.fills_cache);
        options.set_iterate_upper_bound(self.key(until).to_vec());
        let mut rows = self.shared.db.raw_iterator_opt(options);
        rows.seek(self.key(from));
        while let Some((key, value)) = rows.item() {
            visit(&key[PREFIX_BYTES..], value)?;
            rows.next();
        }
        self.shared.trust(rows.status());
        ControlFlow::Continue(())
    }
}

impl Read for View {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        self.assert_has(key);
        match self.overlay.get(key) {
            Some(written) => written.map(|stored| self.shared.resolve(key, stored.into())),
            None => self.shared.get(&self.key(key), &self.reads).map(Cow::Owned),
        }
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        if from < until {
            let scan_stored = |visit: &mut Visitor<'_>| self.scan_stored(from, until, visit);
            let _reading = self.shared.values.begin_reading();
            let _ = self.overlay.scan((from, until), &scan_stored, &mut |key, stored| {
                self.assert_has(key);
                visit(key, &self.shared.resolve(key, stored.into()))
            });
        }
    }

    fn kept_bytes(&self) -> usize {
        self.overlay.share_of_bytes()
    }
}

struct GroupTable {
    view: View,
    prefetcher: RefCell<Prefetcher>,
    /// For a read that must not go to the disk.
    cached_reads: ReadOptions,
    applied: Applied,
    overlay_bytes: usize,
    /// The data of the entry that is being applied, if the log has said where that lies.
    entered: Option<(Bytes, Place)>,
    /// For the files that the overlay has come to refer to since the last save began.
    claims: Vec<Arc<Claim>>,
    /// What the disk has been told to keep room for.
    owed_bytes: u64,
    /// Since when something has been applied and not saved, if anything has.
    unsaved: Option<Logged>,
    /// There is one at a time, so batches arrive in order.
    saving: Option<Saving>,
    /// The last one came back for want of room.
    is_wedged: bool,
}

/// A thread that gives RocksDB the overlay's oldest layers, and returns them if there was room.
struct Saving {
    thread: JoinHandle<Option<Vec<Arc<Layer>>>>,
    bytes: usize,
    claims: Vec<Arc<Claim>>,
}

impl GroupTable {
    fn start_saving(&mut self) {
        if self.saving.is_some() || self.unsaved.take().is_none() {
            return;
        }
        let (shared, prefix) = (self.view.shared.clone(), self.view.key(&[]));
        let (bytes, layers) = (self.view.overlay.bytes(), self.view.overlay.seal());
        let (record_key, record) = self.record();
        let (file, claims) = (LAST_READ.take(), std::mem::take(&mut self.claims));
        let claimed = claims.clone();
        let save = move || {
            let (is_short, mut rows) = (shared.folder.room.is_short(), Vec::new());
            for (at, layer) in layers.iter().enumerate() {
                let later = if is_short { &layers[at + 1..] } else { &[] };
                let is_last = |key: &[u8]| later.iter().all(|layer| layer.get(key).is_none());
                rows.extend(layer.sorted_writes().into_iter().filter(|(key, _)| is_last(key)));
            }
            shared.values.sync_names(&claimed);
            let write = || shared.write_rows(&prefix, &rows, |it| it.put(&record_key, &record));
            shared.save(bulk::batch_bytes(&rows) + record.len(), file, write).then_some(layers)
        };
        self.saving = Some(Saving { thread: spawn("save".into(), save), bytes, claims });
    }

    fn finish_saving(&mut self) {
        if let Some(Saving { thread, claims, .. }) = self.saving.take() {
            let saved = thread.join().expect("saving does not panic");
            self.is_wedged = saved.is_none();
            match saved {
                Some(saved) => self.view.overlay.forget(&saved),
                None => {
                    self.unsaved.get_or_insert_default();
                    self.claims.extend(claims);
                }
            }
        }
    }

    fn poll_saving(&mut self) {
        if self.saving.as_ref().is_some_and(|saving| saving.thread.is_finished()) {
            self.finish_saving();
        }
    }

    fn is_full(&self) -> bool {
        let View { overlay, shared, .. } = &self.view;
        let room = &shared.folder.room;
        overlay.bytes() >= self.overlay_bytes
            || room.is_short() && overlay.bytes() as u64 >= room.step_bytes()
    }

    fn record(&self) -> (Key, Vec<u8>) {
        let record = Record { side: self.view.side, applied: self.applied.clone() };
        (key(self.view.group, RECORD, &[]), codec::encode(&record))
    }

    fn staged_key(&self, rest: &[u8]) -> Key {
        key(self.view.group, (!self.view.side).into(), rest)
    }

    /// The range of the staged rows, if there are any. Every read pays for a range deletion, so
    /// none is written for nothing.
    fn staged(&self) -> Option<(Key, Key)> {
        let (from, until) =
            (self.staged_key(&[]), key(self.view.group, u8::from(!self.view.side) + 1, &[]));
        let mut rows = self.view.shared.db.raw_iterator();
        rows.seek(&from);
        self.view.shared.trust(rows.status());
        rows.key().is_some_and(|first| *first < *until).then_some((from, until))
    }

    /// Where the log has `quote`, if that is a part of the entry that is being applied.
    fn locate(&self, quote: &[u8]) -> Option<(Run, Arc<Claim>)> {
        let (data, Place { claim, offset, .. }) = self.entered.as_ref()?;
        let start = quote.as_ptr().addr().checked_sub(data.as_ptr().addr())?;
        let run = Run { file: claim.file, offset: offset + start as u64, len: quote.len() };
        (start + quote.len() <= data.len()).then(|| (run, claim.clone()))
    }

    fn store(&mut self, key: &[u8], stored: Option<&[u8]>) {
        self.prefetcher.get_mut().outdate(key);
        self.view.overlay.write(key, stored);
    }

    fn owe(&mut self, bytes: u64) {
        self.view.shared.folder.room.owe(std::mem::replace(&mut self.owed_bytes, bytes), bytes);
    }
}

/// Whoever opens the group next must find all that was on its way.
impl Drop for GroupTable {
    fn drop(&mut self) {
        self.finish_saving();
        self.owe(0);
    }
}

fn is_reference(key: &[u8], stored: Option<&[u8]>) -> bool {
    stored.is_some_and(|stored| bulk::reference(key, stored).is_some())
}

impl Read for GroupTable {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        let View { overlay, shared, reads, .. } = &self.view;
        let written = overlay.get(key);
        if let Some(value) = written.filter(|it| !is_reference(key, *it)) {
            return value.map(Cow::Borrowed);
        }
        let fetched =
            self.prefetcher.borrow_mut().get(key).map(|row| row.as_deref().map(Vec::from));
        match (fetched, written.flatten()) {
            (Some(row), _) => row.map(Cow::Owned),
            (None, Some(stored)) => Some(shared.resolve(key, stored.into())),
            (None, None) => shared.get(&self.view.key(key), reads).map(Cow::Owned),
        }
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        self.view.scan(from, until, visit);
    }
}

impl Store for GroupTable {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.store(key, Some(&bulk::plain(key, value)));
    }

    fn put_quoting(&mut self, key: &[u8], value: &[u8], at: usize, quote: &[u8]) {
        let is_fit = is_bulk(key)
            && value.len() >= LARGE_BYTES
            && value.get(at..).is_some_and(|rest| rest.starts_with(quote));
        let Some((run, claim)) = self.locate(quote).filter(|_| is_fit) else {
            return self.put(key, value);
        };
        if self.claims.last().is_none_or(|last| last.file != claim.file) {
            self.claims.push(claim);
        }
        self.store(key, Some(&Reference::encode(value, at, run)));
    }

    fn delete(&mut self, key: &[u8]) {
        self.store(key, None);
    }

    fn snapshot(&mut self) -> Box<dyn Read + Send> {
        let overlay = self.view.overlay.snapshot_without_bulk();
        Box::new(self.view.pinned(overlay, self.view.pin(), None))
    }

    fn whole_snapshot(&mut self) -> Box<dyn Read + Send> {
        let (overlay, view) = (self.view.overlay.snapshot(), &self.view);
        let (pin, reading) = view.shared.values.pin(|| view.pin());
        Box::new(View { fills_cache: false, ..view.pinned(overlay, pin, Some(reading)) })
    }

    fn prefetch(&self, key: &[u8], waiter: Option<Waiter>) -> bool {
        let mut prefetcher = self.prefetcher.borrow_mut();
        let written = self.view.overlay.get(key);
        if written.is_some_and(|it| !is_reference(key, it)) || prefetcher.get(key).is_some() {
            return true;
        }
        let (shared, stored_key) = (self.view.shared.clone(), self.view.key(key));
        let reading = is_bulk(key).then(|| shared.values.begin_reading());
        let cached = || shared.db.get_opt(&stored_key, &self.cached_reads);
        match written.map_or_else(cached, |it| Ok(it.map(Vec::from))) {
            Ok(Some(stored)) if is_reference(key, Some(&stored)) => {
                let cached =
                    Reference::decode(&stored).and_then(|it| shared.values.read_if_cached(&it));
                if let Some(value) = cached {
                    prefetcher.keep(Key::from_slice(key), Some(value.into()));
                    return true;
                }
                prefetcher.fetch(key, waiter, move || {
                    let value = shared.resolve(&stored_key[PREFIX_BYTES..], stored.into());
                    drop(reading);
                    Some(value.into_owned().into())
                })
            }
            Ok(row) => {
                prefetcher.keep(Key::from_slice(key), row.map(Bytes::from));
                true
            }
            // Any error but a miss in the cache comes again from the reader.
            Err(_) => prefetcher.fetch(key, waiter, move || {
                shared.get(&stored_key, &ReadOptions::default()).map(Bytes::from)
            }),
        }
    }

    fn take_served(&mut self) -> Vec<Waiter> {
        self.prefetcher.get_mut().take_served()
    }
}

impl Table for GroupTable {
    fn recover(&self) -> Applied {
        self.applied.clone()
    }

    fn wake_with(&mut self, waker: Waker) {
        self.prefetcher.get_mut().wake_with(waker);
    }

    fn enter(&mut self, entry: &Entry) {
        let View { shared, group, .. } = &self.view;
        let place = (entry.data.len() >= LARGE_BYTES).then(|| shared.places.take(*group, entry));
        self.entered = place.flatten().map(|place| (entry.data.clone(), place));
    }

    fn advance(&mut self, applied: &Applied) {
        self.entered = None;
        (self.applied.position, self.applied.writes) = (applied.position, applied.writes);
        if self.applied.membership.since != applied.membership.since {
            self.applied.membership = applied.membership.clone();
        }
        self.unsaved.get_or_insert_with(|| self.view.shared.surge.logged());
        let survey = self.view.overlay.absent.survey(&self.view);
        self.view.overlay.absent.learn(survey);
        self.poll_saving();
        if self.is_full() || self.view.overlay.depth() >= MOST_LAYERS {
            self.start_saving();
        }
    }

    fn checkpoint(&mut self) -> Position {
        self.poll_saving();
        let SharedTable { surge, folder, .. } = &*self.view.shared;
        let may_wait = |since| !folder.room.is_short() && surge.puts_off(Instant::now(), since);
        if !self.unsaved.is_none_or(may_wait) {
            self.start_saving();
        }
        self.view.shared.record(self.view.group, ReadTier::Persisted).applied.position
    }

    fn is_backlogged(&self) -> bool {
        let View { overlay, shared, .. } = &self.view;
        let Some(Saving { bytes, .. }) = self.saving.as_ref().filter(|it| !it.thread.is_finished())
        else {
            return false;
        };
        let is_stuck = || shared.admission.try_lock().is_some_and(|it| it.is_stuck(Instant::now()));
        // Each snapshot may add a layer, and a scan recurses through them all.
        let (most_bytes, most_layers) = match &shared.folder.room {
            room if !room.is_short() => (2 * OVERLAY_BYTES, 16 * MOST_LAYERS),
            _ if is_stuck() => (STUCK_BYTES, 256 * MOST_LAYERS),
            room => (room.step_bytes(), 16 * MOST_LAYERS),
        };
        overlay.depth() >= most_layers || overlay.bytes() >= bytes + most_bytes as usize
    }

    fn is_wedged(&self) -> bool {
        self.is_wedged
    }

    fn expect(&mut self, bytes: usize) {
        self.poll_saving();
        self.owe((self.view.overlay.bytes() + bytes) as u64);
    }

    fn ask_to_stage(&mut self, is_due: bool) -> Staging {
        let folder = &self.view.shared.folder;
        let table_bytes = || bytes_in(&folder.path(Part::Table));
        folder.room.ask_to_stage(Instant::now(), self.view.group, is_due, table_bytes)
    }

    fn stage(&mut self, rows: &[Row]) {
        let stored = Vec::from_iter(rows.iter().map(|(key, value)| (key, bulk::plain(key, value))));
        let rows = Vec::from_iter(stored.iter().map(|(key, stored)| (&key[..], Some(&**stored))));
        self.view.shared.write_rows(&self.staged_key(&[]), &rows, |_| {});
    }

    fn unstage(&mut self) {
        if let Some((from, until)) = self.staged() {
            self.view.shared.write(0, |batch| batch.delete_range(&from, &until));
            self.view.shared.note_dropped_side();
        }
    }

    fn install(&mut self, applied: &Applied) {
        self.finish_saving();
        (self.view.side, self.view.overlay) = (!self.view.side, Overlay::default());
        self.prefetcher.get_mut().forget();
        self.claims.clear();
        (self.applied, self.unsaved, self.is_wedged) = (applied.clone(), None, false);
        let (shared, (record_key, record)) = (&self.view.shared, self.record());
        let replaced = self.staged();
        shared.write(0, |batch| {
            replaced.iter().for_each(|(from, until)| batch.delete_range(from, until));
            batch.put(&record_key, &record);
        });
        shared.note_dropped_side();
        while !shared.succeeded(shared.db.flush()) {
            shared.folder.room.wait("the table cannot be flushed");
            // RocksDB recovers only when no flush is under way, and one that fails takes a second.
            // So the next waits until a write, which is harmless to repeat, shows that it has.
            shared.write(0, |batch| batch.put(&record_key, &record));
        }
        shared.folder.room.end_turn(self.view.group);
    }
}

//! A disk for tests and simulations, which syncs when it is told to and can lose the rest.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use fastrand::Rng;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use shoal_datadir::mark::{Mark, MarkStore, Progress, Verdict};
use shoal_state_machine::{MemoryStore, Read, Store, Visitor, Waiter};

use crate::GroupId;
use crate::disk::{
    Applied, Discard, Disk, Entry, Log, LogHead, LogWrite, Need, Position, Row, Staging, Table,
};

/// Clones share their contents; [`Self::after_power_loss`] makes a copy.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    groups: BTreeMap<GroupId, Group>,
    is_short_of_space: bool,
    is_full: bool,
    has_replaced_damage: bool,
    is_wedged: bool,
    is_backlogged: bool,
    snapshots: Snapshots,
    is_in_surge: bool,
    is_in_burst: bool,
    spare_log_bytes: usize,
    syncer: Option<Waker>,
    progress: Progress,
    mark: Option<Mark>,
    needs: BTreeMap<GroupId, Need>,
    kept_copies: BTreeMap<(GroupId, Position), Group>,
}

impl Contents {
    fn count_sync(&mut self) {
        if let Some(mark) = &self.mark {
            self.progress = mark.next();
            mark.note(self.progress);
        }
    }
}

/// Which snapshots a disk has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Snapshots {
    #[default]
    Any,
    /// None beside a table that it would replace.
    OneCopy,
    None,
}

#[derive(Clone, Default)]
struct Group {
    head: LogHead,
    entries: BTreeMap<u64, Entry>,
    unsynced: VecDeque<LogWrite>,
    synced: u64,
    waker: Option<Waker>,
    /// The table at the last checkpoint but one, and at the last.
    durable: (Applied, MemoryStore),
    saving: (Applied, MemoryStore),
}

impl Group {
    fn sync(&mut self, writes: usize) {
        for write in self.unsynced.drain(..writes) {
            self.head = write.head;
            match write.discard {
                Discard::Nothing => {}
                Discard::ThroughBase => self.entries.retain(|&at, _| at > write.head.base.index),
                Discard::Everything => self.entries.clear(),
            }
            if let Some(first) = write.entries.first() {
                self.entries.split_off(&first.index);
            }
            self.entries.extend(write.entries.into_iter().map(|entry| (entry.index, entry)));
            self.synced += 1;
        }
    }
}

impl MemoryDisk {
    /// Has the host judge the disk, as at a real server's start, and note its syncs from now on.
    pub fn open_mark(&self, store: Arc<dyn MarkStore>) {
        let contents = &mut *self.0.lock();
        let mark = contents.mark.insert(Mark::open(store, Some(contents.progress), |_| true));
        if mark.next().lineage != contents.progress.lineage {
            if mark.verdict() != Verdict::Trusted {
                contents.groups.values_mut().for_each(|it| it.head.vote = LogHead::INCOMPLETE);
            }
            contents.count_sync();
        }
    }

    /// Syncs every log write so far.
    pub fn sync(&self) {
        self.begin_sync().1();
    }

    /// Returns the size of the entries that wait, and a way to sync just those.
    pub fn begin_sync(&self) -> (usize, impl FnOnce() + use<>) {
        let (disk, groups) = (self.clone(), &self.0.lock().groups);
        let writes = groups.values().flat_map(|group| &group.unsynced);
        let bytes = writes.flat_map(|write| &write.entries).map(|entry| entry.data.len()).sum();
        let counts = Vec::from_iter(groups.iter().map(|(id, group)| (*id, group.unsynced.len())));
        let finish = move || {
            disk.0.lock().count_sync();
            for (id, writes) in counts {
                let mut group = disk.group(id);
                group.sync(writes);
                // The waker may look at the log.
                let waker = group.waker.clone().filter(|_| writes > 0);
                drop(group);
                waker.into_iter().for_each(Waker::wake);
            }
        };
        (bytes, finish)
    }

    /// Ready when there is something to sync.
    pub fn poll_unsynced(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut contents = self.0.lock();
        if contents.groups.values().any(|group| !group.unsynced.is_empty()) {
            return Poll::Ready(());
        }
        contents.syncer = Some(cx.waker().clone());
        Poll::Pending
    }

    /// What might be found if the power failed now. Kept for later, it is an old disk.
    pub fn after_power_loss(&self, rng: &mut Rng) -> Self {
        let mut groups = self.0.lock().groups.clone();
        for group in groups.values_mut() {
            group.sync(rng.usize(..=group.unsynced.len()));
            group.unsynced.clear();
            if rng.bool() {
                group.durable = group.saving.clone();
            }
            group.saving = group.durable.clone();
        }
        let Contents { is_full, snapshots, progress, .. } = *self.0.lock();
        Self(Arc::new(Mutex::new(Contents {
            groups,
            is_full,
            snapshots,
            progress,
            ..Contents::default()
        })))
    }

    /// A disk with the latest of each group's [kept copies](Disk::keep_copy).
    pub fn kept_copies(&self) -> Self {
        let copies = self.0.lock().kept_copies.clone().into_iter();
        let groups = copies.map(|((group, _), copy)| (group, copy)).collect();
        Self(Arc::new(Mutex::new(Contents { groups, ..Contents::default() })))
    }

    /// Empties every table and keeps the logs, as a server does when its table is damaged.
    pub fn lose_tables(&self) {
        for group in self.0.lock().groups.values_mut() {
            (group.durable, group.saving) = Default::default();
        }
    }

    /// Empties every log and keeps the tables, as a server does when its only log file is damaged at its start.
    pub fn cut_logs(&self) {
        let contents = &mut *self.0.lock();
        contents.has_replaced_damage = true;
        contents.groups.values_mut().for_each(|it| (it.head, it.entries) = Default::default());
    }

    pub fn set_short_of_space(&self, is_short: bool) {
        self.0.lock().is_short_of_space = is_short;
    }

    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// It is full and saves nothing, until a table is replaced.
    pub fn wedge(&self) {
        self.0.lock().is_wedged = true;
    }

    pub fn set_backlogged(&self, is_backlogged: bool) {
        self.0.lock().is_backlogged = is_backlogged;
    }

    pub fn set_room_for(&self, snapshots: Snapshots) {
        self.0.lock().snapshots = snapshots;
    }

    pub fn set_spare_log_bytes(&self, bytes: usize) {
        self.0.lock().spare_log_bytes = bytes;
    }

    pub fn set_in_surge(&self, is_in_surge: bool) {
        self.0.lock().is_in_surge = is_in_surge;
    }

    /// A group's table as of its last checkpoint.
    pub fn saved(&self, group: GroupId) -> (Applied, MemoryStore) {
        self.group(group).saving.clone()
    }

    /// The indexes of the base of a group's synced log, and of its end.
    pub fn logged(&self, group: GroupId) -> (u64, u64) {
        let Group { head, entries, .. } = &*self.group(group);
        (head.base.index, entries.keys().last().map_or(head.base.index, |last| *last))
    }

    /// The entry that a group's synced log begins after.
    pub fn base(&self, group: GroupId) -> Position {
        self.group(group).head.base
    }

    /// Whether a group's synced log has a committed entry, or has had it.
    pub fn has_logged(&self, group: GroupId, Position { term, index }: Position) -> bool {
        let Group { head, entries, .. } = &*self.group(group);
        index <= head.base.index || entries.get(&index).is_some_and(|entry| entry.term == term)
    }

    fn group(&self, group: GroupId) -> MappedMutexGuard<'_, Group> {
        MutexGuard::map(self.0.lock(), |contents| contents.groups.entry(group).or_default())
    }
}

impl Disk for MemoryDisk {
    fn groups(&self) -> Vec<GroupId> {
        self.0.lock().groups.keys().copied().collect()
    }

    fn log(&self, group: GroupId, waker: Waker) -> Box<dyn Log> {
        let mut state = self.group(group);
        (state.synced, state.waker) = (0, Some(waker));
        Box::new(MemoryLog { disk: self.clone(), group })
    }

    fn table(&self, group: GroupId) -> Box<dyn Table> {
        let (applied, rows) = self.saved(group);
        let staged = MemoryStore::default();
        let (waker, (prefetches, waiters, served)) = (Waker::noop().clone(), Default::default());
        let disk = self.clone();
        Box::new(MemoryTable {
            disk,
            group,
            applied,
            rows,
            staged,
            waker,
            prefetches,
            waiters,
            served,
        })
    }

    fn keep_copy(&self, group: GroupId, last: Position) -> bool {
        let copy = self.group(group).clone();
        let has_room = !self.is_full();
        if has_room {
            self.0.lock().kept_copies.entry((group, last)).or_insert(copy);
        }
        has_room
    }

    fn has_replaced_damage(&self) -> bool {
        self.0.lock().has_replaced_damage
    }

    fn run_in_background(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn spare_log_bytes(&self) -> usize {
        self.0.lock().spare_log_bytes
    }

    fn is_in_surge(&self) -> bool {
        let contents = self.0.lock();
        contents.is_in_surge || contents.is_in_burst && !contents.is_short_of_space
    }

    fn set_in_burst(&self, is_so: bool) {
        self.0.lock().is_in_burst = is_so;
    }

    fn is_short_of_space(&self) -> bool {
        self.is_full() || self.0.lock().is_short_of_space
    }

    fn is_full(&self) -> bool {
        let contents = self.0.lock();
        contents.is_full || contents.is_wedged
    }

    fn note_need(&self, group: GroupId, need: Need) {
        let mut contents = self.0.lock();
        contents.needs.insert(group, need);
        if contents.needs.values().all(|need| *need == Need::Nothing) {
            contents.mark.iter().for_each(Mark::note_caught_up);
        }
    }
}

struct MemoryLog {
    disk: MemoryDisk,
    group: GroupId,
}

impl Log for MemoryLog {
    fn recover(&self) -> (LogHead, Range<u64>) {
        let group = self.disk.group(self.group);
        let first = group.entries.keys().next().copied().unwrap_or_default();
        (group.head, first..first + group.entries.len() as u64)
    }

    fn read(&self, range: Range<u64>, bytes: usize) -> Vec<Entry> {
        let group = self.disk.group(self.group);
        let mut entries = range.map(|index| group.entries[&index].clone()).collect();
        raft::util::limit_size(&mut entries, Some(bytes as u64));
        entries
    }

    fn write(&mut self, write: LogWrite) {
        self.disk.group(self.group).unsynced.push_back(write);
        if let Some(syncer) = self.disk.0.lock().syncer.take() {
            syncer.wake();
        }
    }

    fn synced(&self) -> u64 {
        self.disk.group(self.group).synced
    }
}

/// One in so many prefetched rows is cold.
const COLD_PERIOD: u32 = 7;

struct MemoryTable {
    disk: MemoryDisk,
    group: GroupId,
    applied: Applied,
    rows: MemoryStore,
    staged: MemoryStore,
    waker: Waker,
    /// How many rows have been asked for, of which some are made to wait for a later turn.
    prefetches: Cell<u32>,
    waiters: RefCell<Vec<Waiter>>,
    served: Vec<Waiter>,
}

impl Read for MemoryTable {
    fn get(&self, key: &[u8]) -> Option<Cow<'_, [u8]>> {
        self.rows.get(key)
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut Visitor<'_>) {
        self.rows.scan(from, until, visit);
    }
}

impl Store for MemoryTable {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.rows.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.rows.delete(key);
    }

    fn snapshot(&mut self) -> Box<dyn Read + Send> {
        self.rows.snapshot()
    }

    fn whole_snapshot(&mut self) -> Box<dyn Read + Send> {
        self.rows.snapshot()
    }

    fn prefetch(&self, _key: &[u8], waiter: Option<Waiter>) -> bool {
        self.prefetches.update(|count| count.wrapping_add(1));
        let is_cold = self.prefetches.get().is_multiple_of(COLD_PERIOD);
        self.waiters.borrow_mut().extend(waiter.filter(|it| is_cold && *it != Waiter::IMPATIENT));
        !is_cold
    }

    fn take_served(&mut self) -> Vec<Waiter> {
        if !self.waiters.get_mut().is_empty() {
            self.waker.wake_by_ref();
        }
        std::mem::replace(&mut self.served, self.waiters.take())
    }
}

impl Table for MemoryTable {
    fn wake_with(&mut self, waker: Waker) {
        self.waker = waker;
    }

    fn recover(&self) -> Applied {
        self.applied.clone()
    }

    fn advance(&mut self, applied: &Applied) {
        self.applied.clone_from(applied);
    }

    fn checkpoint(&mut self) -> Position {
        if self.is_wedged() {
            return self.disk.group(self.group).durable.0.position;
        }
        let mut group = self.disk.group(self.group);
        let current = (self.applied.clone(), self.rows.clone());
        group.durable = std::mem::replace(&mut group.saving, current);
        group.durable.0.position
    }

    fn is_backlogged(&self) -> bool {
        self.disk.0.lock().is_backlogged
    }

    fn is_wedged(&self) -> bool {
        self.disk.0.lock().is_wedged
    }

    fn ask_to_stage(&mut self, _: bool) -> Staging {
        match self.disk.0.lock().snapshots {
            Snapshots::Any => Staging::Now,
            Snapshots::OneCopy if self.applied.is_empty() => Staging::Now,
            Snapshots::OneCopy => Staging::InPlace,
            Snapshots::None => Staging::NoRoom,
        }
    }

    fn stage(&mut self, rows: &[Row]) {
        rows.iter().for_each(|(key, value)| self.staged.put(key, value));
    }

    fn unstage(&mut self) {
        self.staged = MemoryStore::default();
    }

    fn install(&mut self, applied: &Applied) {
        self.disk.0.lock().is_wedged = false;
        self.rows = std::mem::take(&mut self.staged);
        self.advance(applied);
        let mut group = self.disk.group(self.group);
        group.saving = (self.applied.clone(), self.rows.clone());
        group.durable = group.saving.clone();
    }
}

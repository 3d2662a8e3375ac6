//! What the store holds and where: a sorted [`Table`] on the disk, and in memory what has changed
//! since that was written. Nothing here does I/O: callers bring what they have read of the table.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_proto::data::PlacementGroupId;
use shoal_proto::object::{Cursor, Part};

use super::log_file::{LogFileId, Record};
use super::table::Table;

/// Where a fragment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub log_file: LogFileId,
    pub record: Record,
}

impl Entry {
    pub fn key(&self) -> Cursor {
        self.record.part.into()
    }
}

/// One step of the index's history.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    Add(Entry),
    Remove(Entry),
    /// All the log file's records have been added, so a start need not look into it.
    Close(LogFileId),
}

/// Disk that the index has let go of.
#[derive(Default)]
#[must_use]
pub struct Freed {
    pub spans: BTreeMap<LogFileId, Vec<Range<u64>>>,
    pub log_files: Vec<LogFileId>,
}

impl Freed {
    pub fn add(&mut self, entry: Entry) {
        self.spans.entry(entry.log_file).or_default().push(entry.record.span());
    }
}

/// Sums over all entries, which a start must not have to read them for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    log_files: BTreeMap<LogFileId, Usage>,
    /// How many fragments there are of each position of each group.
    positions: BTreeMap<(PlacementGroupId, u8), u64>,
    fragments: u64,
    bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Usage {
    records: u32,
    is_closed: bool,
}

/// What the next table is made of. `None` in `recent` strikes an entry of `table`.
pub struct Snapshot {
    pub table: Option<Arc<Table>>,
    pub recent: Vec<(Cursor, Option<Entry>)>,
    pub totals: Totals,
    /// How much of the log it covers.
    pub changes: usize,
}

/// What the present table has for some keys.
pub type Stored = BTreeMap<Cursor, Entry>;
/// Some keys, in the order of a listing.
pub type Keys = (Bound<Cursor>, Bound<Cursor>);

/// A part of a listing, and where to go on after if there may be more.
pub struct Page {
    pub parts: Vec<Part>,
    pub next: Option<Cursor>,
}

/// Invariant: every record here is synced.
#[derive(Default)]
pub struct Index {
    table: Option<Arc<Table>>,
    /// All that has changed since the table, in order.
    log: Vec<Change>,
    /// The outcome of `log` for each key.
    recent: BTreeMap<Cursor, Option<Entry>>,
    totals: Totals,
    /// Log files that are being written to. Any other is deleted with its last record.
    pinned: BTreeSet<LogFileId>,
    /// Fragments that failed their last read. Each is kept until it is replaced: its other blocks
    /// are still of use, and the failure may pass.
    damaged: BTreeSet<Cursor>,
}

impl Index {
    /// The index that an earlier run left, and the spans that it may not have got to punch.
    pub fn restore(table: Table, totals: Totals, log: Vec<Change>) -> (Self, Freed) {
        let mut index = Self { table: Some(table.into()), totals, ..Self::default() };
        log.into_iter().for_each(|change| index.apply(change));
        let mut freed = Freed::default();
        for change in &index.log {
            // A start may find a record of an open log file again, and add it once more.
            if let &Change::Remove(entry) = change
                && index.is_closed(entry.log_file)
                && index.recent[&entry.key()] != Some(entry)
            {
                freed.add(entry);
            }
        }
        (index, freed)
    }

    pub fn table(&self) -> Option<&Arc<Table>> {
        self.table.as_ref()
    }

    pub fn log(&self) -> &[Change] {
        &self.log
    }

    pub fn positions(&self) -> &BTreeMap<(PlacementGroupId, u8), u64> {
        &self.totals.positions
    }

    pub fn fragments(&self) -> u64 {
        self.totals.fragments
    }

    pub fn bytes(&self) -> u64 {
        self.totals.bytes
    }

    pub fn log_files(&self) -> impl Iterator<Item = LogFileId> {
        self.totals.log_files.keys().copied()
    }

    pub fn has_log_file(&self, log_file: LogFileId) -> bool {
        self.totals.log_files.contains_key(&log_file)
    }

    pub fn is_closed(&self, log_file: LogFileId) -> bool {
        self.totals.log_files.get(&log_file).is_some_and(|usage| usage.is_closed)
    }

    /// The entry under this key, which may be of an object of another shape than was meant.
    pub fn get(&self, stored: &Stored, key: Cursor) -> Option<Entry> {
        self.recent.get(&key).copied().unwrap_or_else(|| stored.get(&key).copied())
    }

    pub fn find(&self, stored: &Stored, part: Part) -> Option<Entry> {
        self.get(stored, part.into()).filter(|entry| entry.record.part == part)
    }

    pub fn has_sound(&self, stored: &Stored, part: Part) -> bool {
        self.find(stored, part).is_some() && !self.damaged.contains(&part.into())
    }

    /// Lists up to `limit` parts. `stored` must be the table's first `limit` entries among `keys`.
    pub fn page(&self, mut stored: Stored, (from, to): Keys, limit: usize) -> Page {
        let known_until = stored.keys().nth(limit - 1).copied();
        let mut added = 0;
        for (&key, entry) in self.recent.range((from, known_until.map_or(to, Bound::Included))) {
            match entry {
                Some(_) if added == limit => break,
                Some(entry) => {
                    stored.insert(key, *entry);
                    added += 1;
                }
                None => _ = stored.remove(&key),
            }
        }
        let parts: Vec<_> = stored.values().take(limit).map(|entry| entry.record.part).collect();
        Page { next: parts.get(limit - 1).map(|&last| last.into()).or(known_until), parts }
    }

    /// Takes the place of any earlier record of the same fragment. Its log file must be pinned.
    pub fn insert(&mut self, stored: &Stored, entry: Entry, freed: &mut Freed) {
        assert!(self.pinned.contains(&entry.log_file), "{entry:?} may have been deleted");
        self.remove(stored, entry.key(), freed);
        self.apply(Change::Add(entry));
    }

    pub fn remove(&mut self, stored: &Stored, key: Cursor, freed: &mut Freed) {
        if let Some(entry) = self.get(stored, key) {
            self.apply(Change::Remove(entry));
            self.damaged.remove(&key);
            freed.add(entry);
            self.free_if_unused(entry.log_file, freed);
        }
    }

    pub fn damaged(&self) -> &BTreeSet<Cursor> {
        &self.damaged
    }

    /// Returns whether that is news.
    pub fn set_damaged(&mut self, key: Cursor, is_damaged: bool) -> bool {
        if is_damaged { self.damaged.insert(key) } else { self.damaged.remove(&key) }
    }

    pub fn pin(&mut self, log_file: LogFileId) {
        self.pinned.insert(log_file);
    }

    pub fn unpin(&mut self, log_file: LogFileId, freed: &mut Freed) {
        self.pinned.remove(&log_file);
        self.free_if_unused(log_file, freed);
    }

    pub fn close(&mut self, log_file: LogFileId) {
        self.apply(Change::Close(log_file));
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot {
            table: self.table.clone(),
            recent: self.recent.iter().map(|(&key, &entry)| (key, entry)).collect(),
            totals: self.totals.clone(),
            changes: self.log.len(),
        }
    }

    /// Goes on from a table that has the first `changes` of the log in it.
    pub fn rebase(&mut self, table: Arc<Table>, changes: usize) {
        self.table = Some(table);
        self.log = self.log.split_off(changes);
        self.recent.clear();
        self.recent.extend(self.log.iter().filter_map(Change::outcome));
    }

    fn free_if_unused(&self, log_file: LogFileId, freed: &mut Freed) {
        if !self.has_log_file(log_file) && !self.pinned.contains(&log_file) {
            freed.spans.remove(&log_file);
            freed.log_files.push(log_file);
        }
    }

    fn apply(&mut self, change: Change) {
        self.totals.apply(change);
        self.recent.extend(change.outcome());
        self.log.push(change);
    }
}

impl Change {
    fn outcome(&self) -> Option<(Cursor, Option<Entry>)> {
        match *self {
            Self::Add(entry) => Some((entry.key(), Some(entry))),
            Self::Remove(entry) => Some((entry.key(), None)),
            Self::Close(_) => None,
        }
    }
}

impl Totals {
    fn apply(&mut self, change: Change) {
        match change {
            Change::Add(Entry { log_file, record: Record { part, .. } }) => {
                self.log_files.entry(log_file).or_default().records += 1;
                *self.positions.entry((part.group(), part.position())).or_default() += 1;
                self.fragments += 1;
                self.bytes += Record::bytes(&part);
            }
            Change::Remove(Entry { log_file, record: Record { part, .. } }) => {
                count_down(&mut self.log_files, log_file, |usage| {
                    usage.records -= 1;
                    usage.records.into()
                });
                count_down(&mut self.positions, (part.group(), part.position()), |count| {
                    *count -= 1;
                    *count
                });
                self.fragments -= 1;
                self.bytes -= Record::bytes(&part);
            }
            Change::Close(log_file) => {
                self.log_files.entry(log_file).and_modify(|usage| usage.is_closed = true);
            }
        }
    }
}

/// Drops the key once `step` returns zero.
fn count_down<K: Ord, V>(counts: &mut BTreeMap<K, V>, key: K, step: impl FnOnce(&mut V) -> u64) {
    if step(counts.get_mut(&key).expect("every entry is counted")) == 0 {
        counts.remove(&key);
    }
}

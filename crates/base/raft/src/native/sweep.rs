//! Frees the room of dead values, by mark and sweep.
//!
//! Nothing is counted when a row is deleted, so deleting reads nothing, and no count can be wrong after a crash.
//! Instead a *census* reads all references, and adds up what is live of each [value file](super::values). A file of
//! which nothing is live is deleted. Of a thin one the live values first move to a spill, and so do large values that
//! RocksDB holds, such as those from before level 6. No reader can tell, so Raft has no part in it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};
use std::{io, thread};

use super::NativeDisk;
use super::folder::{Part, files_in};
use super::reference::{Reference, ValueFile};
use super::surge::Logged;
use super::values::{Keepers, LARGE_BYTES};

/// A file is thin if a smaller share of it is live than the files have used of the room that they can have, within these
/// bounds. So they take at most 1.7 times what is live, and little that is dead is left by the time that the disk is full.
const THIN_PERCENT: RangeInclusive<u64> = 60..=98;
/// So many files may be under a quarter of the usual size, before they are moved together.
const SMALL_FILES: usize = 16;
const LEAST_PERIOD: Duration = Duration::from_secs(5);
/// A file that has left the log counts as one changed row for so many bytes.
const ROW_BYTES: u64 = 4 << 10;
/// A pass goes in slices, between which it gives way to a surge.
const SLICE_ROWS: usize = 4096;
const SLICE_BYTES: usize = 4 << 20;
const SURGE_PAUSE: Duration = Duration::from_millis(250);

/// So many bytes of each file.
type Lengths = BTreeMap<ValueFile, u64>;

#[derive(Default)]
pub struct Sweeper {
    /// Absent if another sweep is due whatever changes.
    last: Option<Census>,
    /// The snapshots for whose sake the last sweep left thin files alone.
    awaited: Option<Keepers>,
    /// RocksDB's sequence number after values last moved out of it, until their old copies are compacted away.
    moved_at: Option<u64>,
}

struct Census {
    ended: Instant,
    /// When it was last asked whether another is worthwhile, which takes a listing of the files.
    reviewed: Instant,
    took: Duration,
    rows: u64,
    /// [`super::table::SharedTable::bulk_changes`] at its start.
    changes: u64,
    /// The length of each [`sweepable`] file.
    files: Lengths,
    /// Of the files of which anything is.
    live: Lengths,
    /// The bytes of the large values that RocksDB holds.
    unmoved: u64,
}

/// What a sweep has left to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Left {
    Nothing,
    /// Files that the next can free, with the room that this one has made.
    Files,
    /// Large values in RocksDB, or their old copies.
    Values,
}

impl Sweeper {
    /// A census costs in proportion to the table, and finds in proportion to the changes. So it comes sooner the more
    /// of the table has changed: after 8 times its own time if half has, and after 400 times if a hundredth has.
    /// It also comes before what may be dead can take a quarter of the free space.
    pub fn is_worthwhile(&mut self, disk: &NativeDisk) -> bool {
        let Some(last) = &mut self.last else { return true };
        if last.reviewed.elapsed() < LEAST_PERIOD.max(8 * last.took) {
            return false;
        }
        last.reviewed = Instant::now();
        if self.awaited.as_ref().is_some_and(Keepers::have_ended) {
            return true;
        }
        let files = sweepable(disk).unwrap_or_default();
        let new = files.iter().filter(|(file, _)| !last.files.contains_key(file));
        let new_rows: u64 = new.map(|(_, len)| len.div_ceil(ROW_BYTES)).sum();
        let changes = disk.table.bulk_changes() - last.changes + new_rows;
        // Room for the values that are left may come without any change.
        let changes = changes + if last.unmoved > 0 { last.rows.div_ceil(100) } else { 0 };
        let cost = last.rows as f64 * last.took.as_secs_f64();
        changes as f64 * last.ended.elapsed().as_secs_f64() > 4.0 * cost
            || changes > disk.folder.room.space().free_bytes / 4 / ROW_BYTES
    }

    /// Says once that no snapshot keeps the old copies of the values that last moved out of RocksDB. No more move until then.
    pub fn is_compaction_due(&mut self, disk: &NativeDisk) -> bool {
        let is_due = self.moved_at.take_if(|it| !disk.table.has_snapshot_before(*it)).is_some();
        self.last.take_if(|_| is_due);
        is_due
    }

    pub fn sweep(&mut self, disk: &NativeDisk) -> io::Result<Left> {
        self.last = None;
        let values = disk.table.values();
        let keepers = values.keepers();
        let census = Census::take(disk)?;
        // This takes no room, and makes some for the rest.
        free(
            disk,
            census.files.keys().filter(|it| !census.live.contains_key(it)).copied().collect(),
        )?;

        let (room, file_bytes) = (&disk.folder.room, values.file_bytes());
        let is_scarce = room.is_wanted();
        let used: u64 = census.files.values().sum();
        let spare = if is_scarce { 0 } else { room.space().free_bytes };
        let used_percent = 100 * used / (used + spare).max(1);
        let least_percent = used_percent.clamp(*THIN_PERCENT.start(), *THIN_PERCENT.end());
        // A move that nobody needs must not make space short.
        let fits = |bytes: u64| room.can_flush(if is_scarce { 2 } else { 4 } * bytes, 2);
        let (mut thin, mut bytes) = (census.thin(file_bytes, least_percent), 0);
        // A snapshot that has outlasted one sweep may last for hours, and a move would only take room until then.
        let kept = thin.extract_if(.., |file| values.is_kept_by(&keepers, *file)).count();
        self.awaited = (kept > 0).then_some(keepers);
        let chosen = BTreeSet::from_iter(thin.iter().copied().take_while(|file| {
            bytes += census.live[file];
            fits(bytes)
        }));
        let most = (disk.table.spare_bytes() / 2).saturating_sub(bytes);
        let is_worth_a_step =
            !is_scarce && self.moved_at.is_none() && most >= census.unmoved.min(file_bytes);
        let quota = if is_worth_a_step { most.min(census.unmoved) } else { 0 };
        let left = if (1..thin.len()).contains(&chosen.len()) {
            Left::Files
        } else if census.unmoved > 0 || self.moved_at.is_some() {
            Left::Values
        } else {
            Left::Nothing
        };
        let has_work = !chosen.is_empty() || quota > 0;
        if has_work {
            let outcome = evacuate(disk, &chosen, quota);
            if quota > 0 {
                self.moved_at = Some(disk.table.sequence());
            }
            outcome?;
            free(disk, chosen)?;
        }
        self.last = (left == Left::Nothing || !has_work).then_some(census);
        Ok(left)
    }
}

impl Census {
    fn take(disk: &NativeDisk) -> io::Result<Self> {
        disk.table.values().close_spill();
        // The files come first, so RocksDB has every reference to them before the rows are read.
        let (files, changes) = (sweepable(disk)?, disk.table.bulk_changes());
        let (mut live, mut rows, mut unmoved) = (Lengths::new(), 0, 0);
        let mut count = |_: &[u8], stored: &[u8]| {
            rows += 1;
            match Reference::decode(stored) {
                Some(it) => *live.entry(it.run.file).or_default() += it.run.len as u64,
                None if stored.len() >= LARGE_BYTES => unmoved += stored.len() as u64,
                None => {}
            }
            stored.len()
        };
        let mut pass = Pass::begin(disk);
        let took = std::iter::from_fn(|| pass.slice(&mut count)).sum();
        let ended = Instant::now();
        Ok(Self { ended, reviewed: ended, took, rows, changes, files, live, unmoved })
    }

    /// The files whose values should move, beginning with those that free the most for each byte moved.
    fn thin(&self, file_bytes: u64, least_percent: u64) -> Vec<ValueFile> {
        let used = || self.files.keys().copied().filter(|it| self.live.contains_key(it));
        let percent = |file: &ValueFile| 100 * self.live[file] / self.files[file].max(1);
        let is_small = |file: &ValueFile| self.files[file] < file_bytes / 4;
        let has_many_small = used().filter(is_small).count() > SMALL_FILES;
        let is_thin =
            |file: &ValueFile| percent(file) < least_percent || has_many_small && is_small(file);
        let mut thin = Vec::from_iter(used().filter(is_thin));
        thin.sort_by_key(percent);
        thin
    }
}

/// The files that gain no more references. One that the log still has would take its room in any case.
fn sweepable(disk: &NativeDisk) -> io::Result<Lengths> {
    let log = files_in(&disk.folder.path(Part::Log));
    let log = BTreeSet::from_iter(log.filter_map(|path| Some(path.metadata().ok()?.ino())));
    let files = disk.table.values().unclaimed()?.into_iter();
    Ok(files.filter(|(_, it)| !log.contains(&it.ino())).map(|(id, it)| (id, it.len())).collect())
}

/// Moves every value out of `files`, and about `quota` bytes of large values out of RocksDB.
fn evacuate(disk: &NativeDisk, files: &BTreeSet<ValueFile>, mut quota: u64) -> io::Result<()> {
    let mut pass = Pass::begin(disk);
    loop {
        let mut rows = Vec::new();
        let slice = pass.slice(&mut |key, stored| {
            let bytes = match Reference::decode(stored) {
                Some(it) if files.contains(&it.run.file) => it.run.len,
                None if stored.len() >= LARGE_BYTES && quota > 0 => {
                    quota = quota.saturating_sub(stored.len() as u64);
                    stored.len()
                }
                _ => return 0,
            };
            rows.push((key.to_vec(), stored.to_vec()));
            bytes
        });
        match slice {
            None => return Ok(()),
            Some(_) if rows.is_empty() => {}
            Some(_) => disk.table.move_values(&rows)?,
        }
    }
}

/// No row refers to `files`.
fn free(disk: &NativeDisk, files: BTreeSet<ValueFile>) -> io::Result<()> {
    if !files.is_empty() {
        // Else a crash could bring back rows that do.
        disk.table.flush()?;
        disk.table.values().retire(files);
        disk.table.values().delete_retired();
        disk.folder.room.check();
    }
    Ok(())
}

/// A walk over all groups' bulk rows. It meets every row that is not written meanwhile.
struct Pass<'a> {
    disk: &'a NativeDisk,
    began: Logged,
    next: Option<Vec<u8>>,
}

impl<'a> Pass<'a> {
    fn begin(disk: &'a NativeDisk) -> Self {
        Self { disk, began: disk.surge.logged(), next: Some(Vec::new()) }
    }

    /// Visits the next rows, and says how long that took. `visit` says how many bytes a row costs.
    fn slice(&mut self, visit: &mut dyn FnMut(&[u8], &[u8]) -> usize) -> Option<Duration> {
        let from = self.next.take()?;
        while self.disk.puts_off(self.began) {
            thread::sleep(SURGE_PAUSE);
        }
        let (began, mut rows, mut bytes) = (Instant::now(), 0, 0);
        self.next = self.disk.table.visit_bulk(&from, |key, stored| {
            (rows, bytes) = (rows + 1, bytes + visit(key, stored));
            rows >= SLICE_ROWS || bytes >= SLICE_BYTES
        });
        Some(began.elapsed())
    }
}

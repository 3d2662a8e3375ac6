//! A real disk at level 6, where large values stay in the log's files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::ControlFlow;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Waker;
use std::thread::sleep;
use std::time::Duration;

use shoal_proto::level::Level;
use shoal_raft::GroupId;
use shoal_raft::disk::{
    Applied, Discard, Disk, Entry, Log, LogHead, LogWrite, Need, Position, Table,
};
use shoal_state_machine::{BULK, Read};

use crate::full::{SmallDisk, fill, noise};
use crate::native::{eventually, wait_until_closed};
use crate::reading::{disk, files, spare_the_second_reading, tell};

const GROUP: GroupId = GroupId(1);
const FILE_BYTES: usize = 4096;

/// A replica whose entries each write some files, by their numbers.
pub struct Replica {
    pub disk: Arc<dyn Disk>,
    log: Box<dyn Log>,
    pub table: Box<dyn Table>,
    head: LogHead,
    last: Position,
    writes: u64,
}

fn key(file: u64) -> Vec<u8> {
    [&[BULK][..], &file.to_be_bytes()].concat()
}

/// It has the file's bytes between a few others.
pub fn row(file: u64) -> Vec<u8> {
    [&b"before"[..], &noise(file, FILE_BYTES), b"after"].concat()
}

pub fn switch(root: &Path, level: Level) {
    fs::create_dir_all(root.join("data")).unwrap();
    shoal_datadir::pledge(&root.join("data"), level).unwrap();
}

/// The numbers of the files that a table has, each of which must be right.
pub fn stored(rows: &dyn Read) -> BTreeSet<u64> {
    let mut files = BTreeSet::new();
    rows.scan(&[BULK], &[BULK + 1], &mut |key, value| {
        let file = u64::from_be_bytes(key[1..].try_into().unwrap());
        assert!(value == row(file) && rows.get(key).is_some_and(|it| it == value), "file {file}");
        files.insert(file);
        ControlFlow::Continue(())
    });
    files
}

/// What the log and the table take together. A file with two names counts once.
fn used_bytes(root: &Path) -> u64 {
    let entries =
        ["data/log", "data/table"].into_iter().flat_map(|it| root.join(it).read_dir().unwrap());
    let files = entries.filter_map(|it| it.unwrap().metadata().ok());
    BTreeMap::from_iter(files.map(|it| (it.ino(), it.len()))).values().sum()
}

/// The value files that were never files of the log, which begin with its header.
pub fn spills(root: &Path) -> Vec<PathBuf> {
    let is_spill = |path: &PathBuf| fs::read(path).is_ok_and(|it| !it.starts_with(b"RAFT-LOG"));
    files(root, "table", "values").into_iter().filter(is_spill).collect()
}

impl Replica {
    pub fn open(root: &Path, level: Level) -> Self {
        switch(root, level);
        let disk = disk(root);
        let (log, table) = (disk.log(GROUP, Waker::noop().clone()), disk.table(GROUP));
        let (head, entries) = log.recover();
        let last = Position { term: 1, index: head.base.index.max(entries.end.max(1) - 1) };
        Self { disk, log, table, head: LogHead { term: 1, ..head }, last, writes: 0 }
    }

    fn restart(mut self, root: &Path, level: Level) -> Self {
        self.save();
        drop(self);
        wait_until_closed(&root.join("data"));
        Self::open(root, level)
    }

    /// The entry just before the log's first.
    pub fn base(&self) -> u64 {
        self.head.base.index
    }

    fn entry(&mut self, files: impl IntoIterator<Item = u64>) -> Entry {
        self.last.index += 1;
        let parts =
            files.into_iter().map(|it| [it.to_be_bytes().into(), noise(it, FILE_BYTES)].concat());
        let Position { term, index } = self.last;
        Entry { term, index, data: Vec::from_iter(parts).concat().into(), ..Entry::default() }
    }

    fn sync(&mut self, discard: Discard, entries: Vec<Entry>) {
        self.log.write(LogWrite { head: self.head, discard, entries });
        self.writes += 1;
        while self.log.synced() < self.writes {
            sleep(Duration::from_micros(50));
        }
    }

    fn apply(&mut self, entry: &Entry) {
        self.table.enter(entry);
        for (file, bytes) in entry.data.chunks(8 + FILE_BYTES).flat_map(<[u8]>::split_first_chunk) {
            let value = [b"before", bytes, b"after"].concat();
            self.table.put_quoting(&key(u64::from_be_bytes(*file)), &value, 6, bytes);
        }
        let position = Position { term: entry.term, index: entry.index };
        self.table.advance(&Applied { position, ..Applied::default() });
    }

    /// Logs and applies them, in batches of two entries. Returns the last index.
    pub fn write(&mut self, files: impl IntoIterator<Item = u64>) -> u64 {
        for files in Vec::from_iter(files).chunks(20) {
            let entries = Vec::from_iter(files.chunks(10).map(|it| self.entry(it.to_vec())));
            self.sync(Discard::Nothing, entries.clone());
            entries.iter().for_each(|entry| self.apply(entry));
        }
        self.last.index
    }

    pub fn delete(&mut self, files: impl IntoIterator<Item = u64>) -> u64 {
        files.into_iter().for_each(|file| self.table.delete(&key(file)));
        let entry = self.entry([]);
        self.sync(Discard::Nothing, vec![entry.clone()]);
        self.apply(&entry);
        self.last.index
    }

    /// Has the table saved, and drops the entries that a crash would not need. Says whether that was all of them.
    pub fn cut(&mut self) -> bool {
        let base = self.table.checkpoint();
        if base > self.head.base {
            self.head.base = base;
            self.sync(Discard::ThroughBase, Vec::new());
        }
        base.index == self.last.index
    }

    pub fn save(&mut self) {
        while !self.cut() {
            sleep(Duration::from_millis(100));
            // Installing a snapshot of any group flushes them all.
            self.disk.table(GroupId(2)).install(&Applied::default());
        }
    }

    /// Makes the log so large that it gives up all the files that it has now.
    pub fn outgrow_log(&mut self, root: &Path) {
        let newest = files(root, "log", "raftlog").pop().unwrap();
        while newest.exists() {
            let entry = self.entry([]);
            self.sync(
                Discard::Nothing,
                vec![Entry { context: vec![0; 1 << 20].into(), ..entry.clone() }],
            );
            self.apply(&entry);
            self.save();
        }
    }
}

#[test]
fn a_files_bytes_are_written_once_and_outlast_the_log_and_a_restart() {
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::SIX);
    replica.write(0..4000);
    assert_eq!(stored(&*replica.table), (0..4000).collect());
    replica.save();
    assert!(used_bytes(root) < 4000 * FILE_BYTES as u64 * 12 / 10, "{}", used_bytes(root));
    assert!(spills(root).is_empty() && files(root, "table", "blob").is_empty());
    replica.outgrow_log(root);
    let replica = replica.restart(root, Level::SIX);
    assert_eq!(stored(&*replica.table), (0..4000).collect());
}

#[test]
fn an_entry_that_replaces_another_or_is_not_synced_or_is_from_before_a_start_is_read_right() {
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::SIX);
    let replaced = vec![replica.entry(100..110), replica.entry(110..120)];
    replica.sync(Discard::Nothing, replaced);
    // A leader applies the first before its own disk has it, which has another in that place.
    replica.last = Position { term: 2, index: 0 };
    let [unsynced, synced, unapplied] = [0..10, 10..20, 20..30].map(|it| replica.entry(it));
    replica.apply(&unsynced);
    replica.sync(Discard::Nothing, vec![unsynced, synced.clone(), unapplied.clone()]);
    replica.apply(&synced);
    replica.last.index -= 1;

    let mut replica = replica.restart(root, Level::SIX);
    replica.apply(&unapplied);
    let replica = replica.restart(root, Level::SIX);
    assert_eq!(stored(&*replica.table), (0..30).collect());
    let spilled: u64 = spills(root).iter().map(|it| it.metadata().unwrap().len()).sum();
    assert_eq!(spilled, 20 * row(0).len() as u64);
}

#[test]
fn a_file_of_the_log_that_no_row_has_referred_to_goes_with_the_log() {
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::SIX);
    let entry = replica.entry(0..10);
    replica.sync(Discard::Nothing, vec![entry.clone()]);
    replica.apply(&Entry { data: Default::default(), ..entry });
    assert_eq!(files(root, "table", "values").len(), 1);
    replica.outgrow_log(root);
    eventually(|| files(root, "table", "values").is_empty().then_some(()));
}

#[test]
fn values_that_are_not_saved_outlast_a_log_that_moves_their_entries() {
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::SIX);
    let (mut other, mut index) = (replica.disk.log(GroupId(3), Waker::noop().clone()), 0);
    let mut move_entries = || {
        let newest = files(root, "log", "raftlog").pop().unwrap();
        while newest.exists() {
            let head = LogHead { term: 1, base: Position { term: 1, index }, ..LogHead::default() };
            index += 1;
            let entries =
                vec![Entry { term: 1, index, data: vec![0; 1 << 20].into(), ..Entry::default() }];
            other.write(LogWrite { head, discard: Discard::ThroughBase, entries });
            sleep(Duration::from_millis(100));
        }
        // The disk looks for files to delete once a second.
        sleep(Duration::from_secs(2));
    };
    let entry = replica.entry(0..10);
    replica.sync(Discard::Nothing, vec![entry.clone()]);
    let linked = files(root, "table", "values").remove(0);
    move_entries();
    replica.apply(&entry);
    move_entries();
    assert!(linked.exists() && spills(root).is_empty());
    drop(other);
    assert_eq!(stored(&*replica.restart(root, Level::SIX).table), (0..10).collect());
}

#[test]
fn a_wrong_quote_or_a_value_that_looks_like_a_reference_is_stored_as_it_is() {
    let small = SmallDisk::mount();
    let mut replica = Replica::open(small.path(), Level::SIX);
    let entry = replica.entry(0..2);
    replica.sync(Discard::Nothing, vec![entry.clone()]);
    replica.table.enter(&entry);
    let mimic = |len| [&[0x81, 0, 1, 0, 9, 0, 0][..], &noise(0, len)].concat();
    let values = [row(1), row(1), mimic(9), mimic(FILE_BYTES)];
    replica.table.put_quoting(&key(0), &values[0], 6, &entry.data[8..][..FILE_BYTES]);
    replica.table.put_quoting(&key(1), &values[1], 6, &noise(1, FILE_BYTES));
    [2, 3].into_iter().for_each(|nth| replica.table.put(&key(nth as u64), &values[nth]));
    replica.delete([]);
    for _ in 0..2 {
        assert!(
            (0..).zip(&values).all(|(nth, it)| replica.table.get(&key(nth)).unwrap() == &it[..])
        );
        replica = replica.restart(small.path(), Level::SIX);
    }
    replica.table.stage(&Vec::from_iter(
        (0..).zip(&values).map(|(nth, it)| (key(nth).into(), it.clone().into())),
    ));
    replica.table.install(&Applied::default());
    assert!((0..).zip(&values).all(|(nth, it)| replica.table.get(&key(nth)).unwrap() == &it[..]));
}

#[test]
fn a_checkpoint_that_dies_whole_is_freed_with_no_copy_but_not_under_a_snapshot() {
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::SIX);
    replica.write(0..3000);
    let snapshot = replica.table.whole_snapshot();
    replica.delete(0..3000);
    replica.outgrow_log(root);
    let seen = files(root, "table", "values");
    // It keeps nothing of a later checkpoint, whose end shows that a sweep has run.
    replica.write(3000..6000);
    replica.delete(3000..6000);
    replica.outgrow_log(root);
    eventually(|| (files(root, "table", "values") == seen).then_some(()));
    assert_eq!(stored(&*snapshot), (0..3000).collect());
    drop(snapshot);
    eventually(|| {
        assert!(spills(root).is_empty());
        files(root, "table", "values").is_empty().then_some(())
    });
}

/// Over half of the disk has files, and every other one is deleted under a snapshot.
fn thin_out<T>(root: &Path, take: impl FnOnce(&mut dyn Table) -> T) -> (Replica, T) {
    let mut replica = Replica::open(root, Level::SIX);
    for files in (0..8).map(|nth| nth * 1000..(nth + 1) * 1000) {
        replica.write(files);
        replica.save();
    }
    replica.outgrow_log(root);
    let snapshot = take(&mut *replica.table);
    replica.delete((0..8000).step_by(2));
    replica.save();
    (replica, snapshot)
}

fn await_room_of_the_deleted(root: &Path) {
    eventually(|| (used_bytes(root) < 7000 * FILE_BYTES as u64).then_some(()));
}

#[test]
fn a_listing_keeps_no_value_file() {
    let small = SmallDisk::mount();
    let _held = thin_out(small.path(), |table| table.snapshot());
    await_room_of_the_deleted(small.path());
}

#[test]
fn sweeps_do_not_fill_the_disk_with_copies_of_what_a_backup_keeps() {
    let small = SmallDisk::mount();
    let root = small.path();
    let copied = || spills(root).iter().filter_map(|it| Some(it.metadata().ok()?.len())).sum();
    // The first sweep may be over by the time that the deletion is saved.
    let (replica, (free, before, snapshot)) = thin_out(root, |table| {
        (shoal_datadir::space(root).unwrap().free_bytes, copied(), table.whole_snapshot())
    });
    let copies = || u64::saturating_sub(copied(), before);
    eventually(|| (copies() > 0).then_some(()));
    // A sweep that has files left goes on after a second.
    sleep(Duration::from_secs(5));
    assert!(!replica.disk.is_short_of_space() && copies() < free / 3, "{} of {free}", copies());
    drop(snapshot);
    await_room_of_the_deleted(root);
    assert_eq!(stored(&*replica.table), (1..8000).step_by(2).collect());
}

/// The disk would hold under half of what is written.
#[test]
fn after_a_hundred_checkpoints_that_leave_every_tenth_file_the_values_take_under_twice_their_bytes()
{
    const FILES: u64 = 400;
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::SIX);
    for round in (0..100).map(|round| round * FILES..(round + 1) * FILES) {
        eventually(|| {
            replica.cut();
            (!replica.disk.is_short_of_space()).then_some(())
        });
        replica.write(round.clone());
        replica.delete(round.filter(|file| file % 10 != 0));
    }
    replica.outgrow_log(root);
    let live = 10 * FILES * FILE_BYTES as u64;
    eventually(|| {
        let lengths =
            files(root, "table", "values").into_iter().filter_map(|it| it.metadata().ok());
        (lengths.map(|it| it.len()).sum::<u64>() < 2 * live).then_some(())
    });
    let replica = replica.restart(root, Level::SIX);
    assert_eq!(stored(&*replica.table), (0..100 * FILES).step_by(10).collect());
}

#[test]
fn rows_that_are_written_while_their_values_move_keep_their_last_values() {
    const FILES: u64 = 2000;
    let small = SmallDisk::mount();
    let root = small.path();
    let (mut replica, mut rng) = (Replica::open(root, Level::SIX), fastrand::Rng::with_seed(1));
    let mut live = BTreeSet::from_iter(0..FILES);
    replica.write(0..FILES);
    // With little room a sweep runs every second, and moves out of any file that has lost a few values.
    fs::write(root.join("ballast"), vec![0; 38 << 20]).unwrap();
    let mut seen = BTreeSet::new();
    while seen.len() < 20 {
        let [gone, back] = [(); 2].map(|()| Vec::from_iter((0..5).map(|_| rng.u64(..FILES))));
        replica.delete(gone.clone());
        replica.write(back.clone());
        live.retain(|file| !gone.contains(file));
        live.extend(back);
        replica.cut();
        let file = rng.u64(..FILES);
        assert_eq!(
            replica.table.get(&key(file)).map(Vec::from),
            live.get(&file).map(|it| row(*it))
        );
        seen.extend(spills(root));
    }
    assert_eq!(stored(&*replica.table), live);
}

#[test]
fn deleting_some_files_of_every_entry_on_a_full_disk_makes_room() {
    let small = SmallDisk::mount();
    let (mut replica, mut files) = (Replica::open(small.path(), Level::SIX), 0);
    while !replica.disk.is_short_of_space() {
        replica.write(files..files + 100);
        replica.cut();
        files += 100;
    }
    assert!(files as usize * FILE_BYTES > 40 << 20, "only {files} fit");
    replica.delete((0..files).step_by(4));
    eventually(|| (replica.cut() && !replica.disk.is_short_of_space()).then_some(()));
    assert_eq!(stored(&*replica.table), (0..files).filter(|it| it % 4 != 0).collect());
}

#[test]
fn dead_files_are_freed_where_there_is_no_room_to_copy_any() {
    let small = SmallDisk::mount();
    let (root, ballast) = (small.path(), small.path().join("ballast"));
    let mut replica = Replica::open(root, Level::SIX);
    replica.write(0..6000);
    replica.save();
    fill(&*replica.disk, &ballast);
    let ballast = fs::File::options().write(true).open(ballast).unwrap();
    ballast.set_len(ballast.metadata().unwrap().len() - (1400 << 10)).unwrap();
    replica.delete(500..6000);
    eventually(|| (replica.cut() && !replica.disk.is_short_of_space()).then_some(()));
    assert_eq!(stored(&*replica.table), (0..500).collect());
}

#[test]
fn level_5_keeps_blobs_which_the_switch_converts_across_restarts_and_in_little_room() {
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::FIVE);
    replica.table.put(b"not bulk", &row(0));
    for files in (0..8).map(|nth| nth * 1000..(nth + 1) * 1000) {
        replica.write(files);
        replica.save();
    }
    let mut replica = replica.restart(root, Level::FIVE);
    sleep(Duration::from_secs(2));
    assert!(files(root, "table", "values").is_empty() && !files(root, "table", "blob").is_empty());

    switch(root, Level::SIX);
    eventually(|| (!spills(root).is_empty()).then_some(()));
    replica.delete(0..100);
    let replica = replica.restart(root, Level::SIX);
    let bytes = |extension| {
        files(root, "table", extension)
            .iter()
            .filter_map(|it| Some(it.metadata().ok()?.len()))
            .sum::<u64>()
    };
    eventually(|| {
        (bytes("blob") == 0 && bytes("values") >= 7900 * FILE_BYTES as u64).then_some(())
    });
    assert_eq!(stored(&*replica.table), (100..8000).collect());
    assert_eq!(replica.table.get(b"not bulk").unwrap(), row(0));
}

#[test]
fn the_conversion_leaves_the_disk_room_under_a_backup_and_ends_after_it() {
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::FIVE);
    for files in (0..8).map(|nth| nth * 1000..(nth + 1) * 1000) {
        replica.write(files.map(|it| it * 7 % 8000));
        replica.save();
    }
    let reserve = root.join("data/reserve");
    eventually(|| (!replica.disk.is_short_of_space() && reserve.exists()).then_some(()));
    // A disk that is short of room, for however brief a moment, deletes this file.
    let reserve = fs::File::open(reserve).unwrap();
    let backup = replica.table.whole_snapshot();
    switch(root, Level::SIX);
    eventually(|| (!spills(root).is_empty()).then_some(()));
    sleep(Duration::from_secs(10));
    assert_eq!(stored(&*backup), (0..8000).collect());
    drop(backup);
    eventually(|| files(root, "table", "blob").is_empty().then_some(()));
    assert_eq!(reserve.metadata().unwrap().nlink(), 1);
    assert_eq!(stored(&*replica.table), (0..8000).collect());
}

/// A table whose values are in one file, which the log has given up.
fn save_some(root: &Path) -> PathBuf {
    let mut replica = Replica::open(root, Level::SIX);
    replica.write(0..100);
    replica.outgrow_log(root);
    drop(replica);
    wait_until_closed(&root.join("data"));
    files(root, "table", "values").remove(0)
}

#[test]
fn a_value_file_that_is_rotten_or_short_or_missing_costs_the_table_and_not_the_log() {
    let harms: [fn(&Path); 3] = [
        |path| shoal_testkit::open(path).write_all_at(b"rot", 50_000).unwrap(),
        |path| shoal_testkit::open(path).set_len(50_000).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for harm in harms {
        // Nobody reads the rows but the scrub.
        let story = |root: &Path, _| {
            let disk = disk(root);
            eventually(|| disk.has_replaced_damage().then_some(()));
            assert!(!root.join("data/damaged/log").exists());
        };
        assert_eq!(tell("a_value_file_that_is_rotten", |root| harm(&save_some(root)), story), 3);
    }
}

#[test]
fn value_files_that_can_be_read_again_are_put_back_with_those_of_a_later_table() {
    const OTHER: GroupId = GroupId(3);
    let prepare = |root: &Path| {
        save_some(root);
        fs::write(root.join("bad"), "values").unwrap();
    };
    let story = |root: &Path, start| {
        if start == 2 {
            spare_the_second_reading(root);
            fs::remove_file(root.join("bad")).unwrap();
        }
        let disk = disk(root);
        let mut other = disk.table(OTHER);
        if start == 2 {
            other.stage(&[(key(7).into(), row(7).into())]);
            other.install(&Applied {
                position: Position { term: 1, index: 1 },
                ..Applied::default()
            });
            disk.note_need(GROUP, Need::Unmet);
        }
        if start < 3 {
            eventually(|| None::<()>);
        }
        assert_eq!(
            (stored(&*disk.table(GROUP)), stored(&*other)),
            ((0..100).collect(), [7].into())
        );
    };
    assert_eq!(tell("value_files_that_can_be_read_again", prepare, story), 3);
}

#[test]
fn the_copy_that_a_vouch_keeps_has_its_values() {
    let small = SmallDisk::mount();
    let (root, data) = (small.path(), small.path().join("data"));
    save_some(root);
    assert!(disk(root).keep_copy(GROUP, Position { term: 1, index: 40 }));
    wait_until_closed(&data);
    for part in ["log", "table"] {
        fs::remove_dir_all(data.join(part)).unwrap();
        fs::rename(data.join("discarded/1-1-40").join(part), data.join(part)).unwrap();
    }
    assert_eq!(stored(&*disk(root).table(GROUP)), (0..100).collect());
}

#[test]
fn a_start_that_cuts_the_log_at_a_zeroed_header_cuts_no_values() {
    const FIRST_BATCH: u64 = 69;
    let small = SmallDisk::mount();
    let root = small.path();
    let mut replica = Replica::open(root, Level::SIX);
    replica.write(0..100);
    replica.save();
    drop(replica);
    wait_until_closed(&root.join("data"));
    let log = shoal_testkit::open(files(root, "log", "raftlog").pop().unwrap());
    log.write_all_at(&[0; 16], FIRST_BATCH).unwrap();
    assert_eq!(stored(&*disk(root).table(GROUP)), (0..100).collect());
}

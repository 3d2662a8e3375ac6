//! A real log and table on a small disk that fills up. Mounting one takes root.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::task::Waker;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::signal::{Signal, raise};
use shoal_proto::level::Level;
use shoal_raft::disk::{
    Applied, Discard, Disk, Entry, Log, LogHead, LogWrite, Position, Staging, Table,
};
use shoal_raft::{GroupId, Platform};
use shoal_state_machine::BULK;
use tempfile::TempDir;

use crate::native::{eventually, open, wait_until_closed};

/// Makes two tests of each story. Level 5 keeps large values in RocksDB's blobs, and level 6 in files of its own.
macro_rules! at_both_levels {
    ($($story:ident),* $(,)?) => {
        mod level_5 {
            $(#[test] fn $story() { super::$story(super::Level::FIVE) })*
        }
        mod level_6 {
            $(#[test] fn $story() { super::$story(super::Level::SIX) })*
        }
    };
}

at_both_levels!(
    a_snapshot_that_met_a_full_disk_is_installed_once_there_is_room,
    a_log_whose_files_are_used_again_and_that_meets_a_full_disk_reads_back_whole,
    deleting_half_of_the_small_files_on_a_full_disk_makes_room,
    files_that_are_wholly_dead_are_freed_where_there_is_no_room_to_copy_another,
    a_log_survives_a_kill_and_a_start_on_a_full_disk,
    a_log_survives_a_kill_after_its_disk_has_been_full,
    a_full_disks_log_takes_no_more_room_than_it_writes,
    a_member_with_less_than_a_step_free_comes_to_replace_its_table,
    a_surge_is_stopped_while_the_table_still_has_room_for_it,
    a_log_that_has_filled_its_disk_goes_into_the_table_a_step_at_a_time,
    snapshots_are_staged_in_turn_and_only_a_voters_only_copy_may_make_space_short,
    a_log_that_has_left_no_room_for_a_step_is_freed_by_deleting_its_rows,
    a_log_that_is_given_room_for_a_step_is_freed_by_deleting_older_rows,
    deleting_half_of_the_names_on_a_full_disk_makes_room,
);

fn open_at(folder: &Path, level: Level) -> Arc<dyn Disk> {
    if level >= Level::SIX {
        fs::create_dir_all(folder).unwrap();
        shoal_datadir::pledge(folder, level).unwrap();
    }
    open(folder, "ours", 1).unwrap().disk()
}

/// Only a bulk row's value leaves RocksDB.
fn key(level: Level, row: u64) -> Vec<u8> {
    (level >= Level::SIX).then_some(BULK).into_iter().chain(row.to_be_bytes()).collect()
}

pub struct SmallDisk(TempDir);

impl SmallDisk {
    const MIB: u64 = 64;

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    fn free_bytes(&self) -> u64 {
        shoal_datadir::space(self.path()).unwrap().free_bytes
    }

    pub fn mount() -> Self {
        let disk = Self(TempDir::new().unwrap());
        disk.resize(MsFlags::empty(), Self::MIB);
        disk
    }

    fn resize(&self, flags: MsFlags, mib: u64) {
        let size = format!("size={mib}m");
        mount(Some("disk"), self.path(), Some("tmpfs"), flags, Some(&*size)).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        umount2(self.0.path(), MntFlags::MNT_DETACH).unwrap();
    }
}

fn a_snapshot_that_met_a_full_disk_is_installed_once_there_is_room(level: Level) {
    let small = SmallDisk::mount();
    let (folder, ballast) = (small.path().join("data"), small.path().join("ballast"));
    let disk = open_at(&folder, level);
    let mut file = File::create(&ballast).unwrap();
    let mut fill = || io::copy(&mut io::repeat(0), &mut file).unwrap_err();
    fill();
    eventually(|| disk.is_short_of_space().then_some(()));
    // The reserve has been given up, and must go too.
    fill();
    drop(file);

    let mut table = disk.table(GroupId(1));
    let installing = thread::spawn(move || table.install(&Applied::default()));
    sleep(Duration::from_secs(2));
    assert!(!installing.is_finished());
    fs::remove_file(ballast).unwrap();
    eventually(|| installing.is_finished().then_some(()));
}

fn a_log_whose_files_are_used_again_and_that_meets_a_full_disk_reads_back_whole(level: Level) {
    const KEPT: u64 = 10;
    let small = SmallDisk::mount();
    let (folder, ballast) = (small.path().join("data"), small.path().join("ballast"));
    let text = |index: u64| vec![index as u8; [3, 4096, 70_001, 700_001][index as usize % 4]];
    for indexes in [1..101, 101..201, 201..301] {
        let disk = open_at(&folder, level);
        let mut log = disk.log(GroupId(1), Waker::noop().clone());
        for (count, index) in (1..).zip(indexes.clone()) {
            let base = Position { term: 1, index: u64::saturating_sub(index, KEPT) };
            let entries =
                vec![Entry { term: 1, index, data: text(index).into(), ..Entry::default() }];
            let head = LogHead { term: 1, base, ..LogHead::default() };
            log.write(LogWrite { head, discard: Discard::ThroughBase, entries });
            if index == 10 {
                io::copy(&mut io::repeat(0), &mut File::create(&ballast).unwrap()).unwrap_err();
            } else if index == 100 {
                sleep(Duration::from_secs(1));
                assert!(log.synced() < count);
                fs::remove_file(&ballast).unwrap();
            }
            if !ballast.exists() {
                eventually(|| (log.synced() == count).then_some(()));
            }
        }
        drop((log, disk));
        wait_until_closed(&folder);

        let log = open_at(&folder, level).log(GroupId(1), Waker::noop().clone());
        assert_eq!(log.recover().1, indexes.end - KEPT..indexes.end);
        assert!(log.recover().1.all(|index| log.read(index..index + 1, 0)[0].data == text(index)));
    }
}

/// Fills a table with rows of `bytes` until space is short, and deletes some from every file.
fn deleting_makes_room(level: Level, bytes: usize) {
    let small = SmallDisk::mount();
    let disk = open_at(small.path(), level);
    let mut table = disk.table(GroupId(1));
    let row = |number: u64| (key(level, number), noise(number, bytes));
    let save = |table: &mut dyn Table| {
        table.advance(&Applied::default());
        table.checkpoint();
        sleep(Duration::from_millis(50));
    };
    let mut rows = 0;
    while !disk.is_short_of_space() {
        for _ in 0..(200 << 10) / bytes {
            let (key, value) = row(rows);
            table.put(&key, &value);
            rows += 1;
        }
        save(&mut *table);
    }

    let (kept, doomed): (Vec<_>, Vec<_>) = (0..rows).partition(|it| *it < rows / 4 || it % 3 == 0);
    doomed.into_iter().for_each(|number| table.delete(&key(level, number)));
    // A save waits for the one before. After these nothing is written, as in a shard that is full.
    (0..10).for_each(|_| save(&mut *table));
    eventually(|| (!disk.is_short_of_space()).then_some(()));
    assert!(kept.into_iter().map(row).all(|(key, value)| table.get(&key) == Some(value.into())));
}

fn deleting_half_of_the_small_files_on_a_full_disk_makes_room(level: Level) {
    deleting_makes_room(level, 60_000);
}

fn deleting_half_of_the_names_on_a_full_disk_makes_room(level: Level) {
    deleting_makes_room(level, 500);
}

fn files_that_are_wholly_dead_are_freed_where_there_is_no_room_to_copy_another(level: Level) {
    let small = SmallDisk::mount();
    let (folder, ballast) = (small.path().join("data"), small.path().join("ballast"));
    let disk = open_at(&folder, level);
    let mut table = disk.table(GroupId(1));
    let key = |row| key(level, row);
    (0..400).for_each(|row| table.stage(&[(key(row).into(), noise(row, 60_000).into())]));
    table.install(&Applied::default());
    fill(&*disk, &ballast);
    let ballast = File::options().write(true).open(ballast).unwrap();
    ballast.set_len(ballast.metadata().unwrap().len() - (1400 << 10)).unwrap();
    for step in [10, 1] {
        (100..400).step_by(step).for_each(|row| table.delete(&key(row)));
        table.advance(&Applied::default());
        (0..4).for_each(|_| _ = (table.checkpoint(), sleep(Duration::from_secs(1))));
    }
    eventually(|| {
        table.checkpoint();
        (small.free_bytes() > 6 << 20).then_some(())
    });
}

/// Fills the disk, until its reserve has been given up and is gone too.
pub fn fill(disk: &dyn Disk, ballast: &Path) {
    let mut file = File::create(ballast).unwrap();
    io::copy(&mut io::repeat(0), &mut file).unwrap_err();
    eventually(|| disk.is_short_of_space().then_some(()));
    sleep(Duration::from_millis(300));
    io::copy(&mut io::repeat(0), &mut file).unwrap_err();
}

/// Logs until the disk is full, goes on if it is to be freed, prints the last synced index, and dies.
fn be_killed(level: Level, root: &Path, is_freed: bool) {
    let (disk, ballast) = (open_at(&root.join("data"), level), root.join("ballast"));
    let mut log = disk.log(GroupId(1), Waker::noop().clone());
    let mut is_logged = |index: u64, len| {
        let entries = vec![Entry { term: 1, index, data: vec![7; len].into(), ..Entry::default() }];
        let head = LogHead { term: 1, ..LogHead::default() };
        log.write(LogWrite { head, discard: Discard::Nothing, entries });
        (0..200).inspect(|_| sleep(Duration::from_millis(10))).any(|_| log.synced() == index)
    };
    assert!((1..=10).all(|index| is_logged(index, 100)));
    fill(&*disk, &ballast);
    let stuck = (11..).find(|&index| !is_logged(index, 100_000)).unwrap();
    if is_freed {
        fs::remove_file(&ballast).unwrap();
        sleep(Duration::from_secs(1));
        assert!(is_logged(stuck + 1, 100));
    }
    eprint!("{}", log.synced());
    raise(Signal::SIGKILL).unwrap();
}

/// The calling test is run again as the process that dies.
fn survives_a_kill(level: Level, is_freed: bool) {
    const ROOT: &str = "SHOAL_SMALL_DISK";
    if let Some(root) = std::env::var_os(ROOT) {
        return be_killed(level, root.as_ref(), is_freed);
    }
    let small = SmallDisk::mount();
    let mut server = Command::new(std::env::current_exe().unwrap());
    server.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
    let output = server.env(ROOT, small.path()).output().unwrap();
    let synced: u64 = String::from_utf8_lossy(&output.stderr).parse().expect("it was killed");

    let folder = small.path().join("data");
    let ballast = small.path().join("ballast");
    let opening = thread::spawn(move || open_at(&folder, level));
    if !is_freed {
        sleep(Duration::from_secs(2));
        fs::remove_file(ballast).unwrap();
    }
    let disk = opening.join().unwrap();
    assert!(disk.log(GroupId(1), Waker::noop().clone()).recover().1.contains(&synced));
    assert!(!disk.has_replaced_damage());
}

fn a_log_survives_a_kill_and_a_start_on_a_full_disk(level: Level) {
    survives_a_kill(level, false);
}

fn a_log_survives_a_kill_after_its_disk_has_been_full(level: Level) {
    survives_a_kill(level, true);
}

#[test]
fn a_start_on_a_disk_with_nothing_free_waits_for_room() {
    let small = SmallDisk::mount();
    let (folder, ballast) = (small.path().join("data"), small.path().join("ballast"));
    io::copy(&mut io::repeat(0), &mut File::create(&ballast).unwrap()).unwrap_err();
    let opening = thread::spawn(move || open(&folder, "ours", 1).unwrap().disk());
    sleep(Duration::from_secs(2));
    fs::remove_file(ballast).unwrap();
    assert!(!opening.join().unwrap().has_replaced_damage());
}

/// Hard to compress.
pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

/// One group's log and table, with a row of 60 KB for each entry.
struct Rows {
    log: Box<dyn Log>,
    table: Box<dyn Table>,
    last: u64,
    level: Level,
}

impl Rows {
    fn open(disk: &dyn Disk, level: Level) -> Self {
        let log = disk.log(GroupId(1), Waker::noop().clone());
        Self { last: log.recover().1.end.max(1) - 1, log, table: disk.table(GroupId(1)), level }
    }

    /// Says whether the write was synced within `patience`.
    fn write(&mut self, base: Position, entries: Vec<Entry>, patience: Duration) -> bool {
        let (head, synced) = (LogHead { term: 1, base, ..LogHead::default() }, self.log.synced());
        self.log.write(LogWrite { head, discard: Discard::ThroughBase, entries });
        let deadline = Instant::now() + patience;
        while self.log.synced() == synced && Instant::now() < deadline {
            sleep(Duration::from_micros(50));
        }
        self.log.synced() > synced
    }

    fn append(&mut self) {
        self.last += 1;
        let (index, data) = (self.last, noise(self.last, 60_000).into());
        let entries = vec![Entry { term: 1, index, data, ..Entry::default() }];
        let base = self.log.recover().0.base;
        assert!(self.write(base, entries, Duration::from_secs(60)));
    }

    fn apply(&mut self, index: u64) {
        let entry = self.log.read(index..index + 1, 0).remove(0);
        self.table.enter(&entry);
        self.table.put_quoting(&key(self.level, index), &entry.data, 0, &entry.data);
        let position = Position { term: 1, index };
        self.table.advance(&Applied { position, ..Applied::default() });
    }

    /// Cuts the log behind the table, if the disk takes that. Says whether nothing is left of it.
    fn cut(&mut self) -> bool {
        let base = self.table.checkpoint();
        if base.index >= self.log.recover().1.start {
            self.write(base, Vec::new(), Duration::from_secs(1));
        }
        base.index == self.last
    }
}

/// Dropping a table takes a write too, and the log would have taken the room for that ahead of need.
fn a_full_disks_log_takes_no_more_room_than_it_writes(level: Level) {
    let small = SmallDisk::mount();
    let ballast = vec![1; small.free_bytes() as usize - (1200 << 10)];
    fs::write(small.path().join("ballast"), ballast).unwrap();
    let disk = open_at(&small.path().join("data"), level);
    Rows::open(&*disk, level).append();
    assert!(small.free_bytes() > 600 << 10, "{} free", small.free_bytes());
}

/// A step is 64 KiB here, and 1 MiB on a large disk.
fn a_member_with_less_than_a_step_free_comes_to_replace_its_table(level: Level) {
    let small = SmallDisk::mount();
    let disk = open_at(&small.path().join("data"), level);
    let mut table = disk.table(GroupId(1));
    let mut ballast =
        File::options().create(true).append(true).open(small.path().join("ballast")).unwrap();
    eventually(|| {
        io::copy(&mut io::repeat(0), &mut ballast).unwrap_err();
        ballast.set_len(ballast.metadata().unwrap().len() - (56 << 10)).unwrap();
        sleep(Duration::from_millis(100));
        let is_left = small.free_bytes() < 64 << 10;
        (is_left && disk.is_full() && table.ask_to_stage(false) != Staging::Later).then_some(())
    });
}

/// Only another program takes a disk's last pages. Dropping a table needs a few, and would hang without.
#[test]
fn a_member_with_nothing_free_waits_for_a_few_pages_and_then_replaces_its_table() {
    let small = SmallDisk::mount();
    let disk = open(&small.path().join("data"), "ours", 1).unwrap().disk();
    let (mut table, ballast) = (disk.table(GroupId(1)), small.path().join("ballast"));
    fill(&*disk, &ballast);
    let mut ballast = File::options().append(true).open(ballast).unwrap();
    let without_room = eventually(|| {
        io::copy(&mut io::repeat(0), &mut ballast).unwrap_err();
        let staging = disk.is_full().then(|| table.ask_to_stage(false));
        staging.filter(|_| small.free_bytes() == 0)
    });
    shoal_testkit::known_bug::always("log-takes-the-last-room", || {
        (without_room != Staging::Later).then_some(()).ok_or("it waits for an operator".into())
    });
    ballast.set_len(ballast.metadata().unwrap().len() - (56 << 10)).unwrap();
    eventually(|| (table.ask_to_stage(false) != Staging::Later).then_some(()));
}

fn a_surge_is_stopped_while_the_table_still_has_room_for_it(level: Level) {
    let small = SmallDisk::mount();
    let disk = open_at(small.path(), level);
    let mut rows = Rows::open(&*disk, level);
    while !disk.is_short_of_space() {
        rows.append();
        rows.table.expect(rows.last as usize * 60_000);
    }
    let free = small.free_bytes();
    assert!(rows.last > 300 && free > rows.last * 60_000, "{} rows, {free} free", rows.last);
}

fn a_log_that_has_filled_its_disk_goes_into_the_table_a_step_at_a_time(level: Level) {
    let small = SmallDisk::mount();
    let disk = open_at(small.path(), level);
    let mut rows = Rows::open(&*disk, level);
    while !disk.is_short_of_space() || small.free_bytes() > 5 << 20 {
        rows.append();
    }
    for index in 1..=rows.last {
        eventually(|| (!rows.table.is_backlogged() || rows.cut()).then_some(()));
        rows.apply(index);
        rows.table.expect(0);
    }
    eventually(|| rows.cut().then_some(()));

    (1..=rows.last).for_each(|index| rows.table.delete(&key(level, index)));
    rows.table.advance(&rows.table.recover());
    eventually(|| (rows.cut() && !disk.is_short_of_space()).then_some(()));
}

fn snapshots_are_staged_in_turn_and_only_a_voters_only_copy_may_make_space_short(level: Level) {
    let small = SmallDisk::mount();
    let disk = open_at(small.path(), level);
    let (mut table, mut rival) = (disk.table(GroupId(1)), disk.table(GroupId(2)));
    let mut rows = 0u64;
    let mut stage_all = |table: &mut dyn Table, is_due| {
        while eventually(|| Some(table.ask_to_stage(is_due)).filter(|it| *it != Staging::Later))
            == Staging::Now
        {
            rows += 1;
            table.stage(&[(key(level, rows).into(), noise(rows, 200_000).into())]);
        }
        rows
    };
    assert!(stage_all(&mut *table, false) > 150);
    assert!(!disk.is_short_of_space());
    assert_eq!(table.ask_to_stage(true), Staging::Now);
    assert_eq!(rival.ask_to_stage(true), Staging::Later);
    stage_all(&mut *table, true);
    assert!(disk.is_short_of_space());
    table.unstage();
    eventually(|| (rival.ask_to_stage(false) == Staging::Now).then_some(()));
}

/// A table of 500 rows, and a log of the later ones that leaves less room than one of its files takes.
fn wedge(small: &SmallDisk, level: Level) -> (Arc<dyn Disk>, Rows) {
    let disk = open_at(small.path(), level);
    let mut rows = Rows::open(&*disk, level);
    for index in 1..=500 {
        rows.append();
        rows.apply(index);
    }
    eventually(|| rows.cut().then_some(()));
    // The second time for the room of the dead log, which is freed once space is short.
    for _ in 0..2 {
        while !disk.is_short_of_space() || small.free_bytes() > 1 << 20 {
            rows.append();
        }
        sleep(Duration::from_secs(3));
    }
    (disk, rows)
}

/// Applies the rest of the log, deletes the rows that `is_doomed` picks, and waits until space is back.
fn recover_by_deleting(disk: &dyn Disk, mut rows: Rows, is_doomed: fn(u64) -> bool) {
    let level = rows.level;
    for index in 501..=rows.last {
        eventually(|| (!rows.table.is_backlogged() || rows.cut()).then_some(()));
        rows.apply(index);
    }
    (1..=rows.last).filter(|it| is_doomed(*it)).for_each(|it| rows.table.delete(&key(level, it)));
    rows.table.advance(&rows.table.recover());
    eventually(|| (rows.cut() && !disk.is_short_of_space()).then_some(()));
    let mut kept = (1..=rows.last).filter(|row| !is_doomed(*row));
    assert!(kept.all(|row| rows.table.get(&key(level, row)) == Some(noise(row, 60_000).into())));
}

fn a_log_that_has_left_no_room_for_a_step_is_freed_by_deleting_its_rows(level: Level) {
    let small = SmallDisk::mount();
    let (disk, rows) = wedge(&small, level);
    recover_by_deleting(&*disk, rows, |row| row > 500);
}

/// Those deletions can only be saved after the log. So a group that cannot borrow a table needs room
/// for a step, and a restart to drop what it has applied in memory.
fn a_log_that_is_given_room_for_a_step_is_freed_by_deleting_older_rows(level: Level) {
    let small = SmallDisk::mount();
    drop(wedge(&small, level));
    small.resize(MsFlags::MS_REMOUNT, SmallDisk::MIB + 4);
    let disk = open_at(small.path(), level);
    recover_by_deleting(&*disk, Rows::open(&*disk, level), |row| row <= 500);
}

/// The same without that room. Whatever comes free before the deletions is taken, so the log has none for a step.
#[test]
fn a_log_that_has_no_room_for_a_step_is_freed_by_deleting_older_rows() {
    let small = SmallDisk::mount();
    let level = Level::FIVE;
    let mut ballast = File::create(small.path().join("ballast")).unwrap();
    let (disk, mut rows) = wedge(&small, level);
    for index in 501..=rows.last {
        let spare = small.free_bytes().saturating_sub(256 << 10);
        // The disk's own threads may take a part of it first.
        _ = io::copy(&mut io::repeat(0).take(spare), &mut ballast);
        rows.apply(index);
    }
    (1..=500u64).for_each(|row| rows.table.delete(&key(level, row)));
    rows.table.advance(&rows.table.recover());
    shoal_testkit::known_bug::always("wedged-log-needs-its-files-deleted", || {
        let mut looks = (0..10).inspect(|_| sleep(Duration::from_millis(500)));
        let is_freed = looks.any(|_| rows.cut() && !disk.is_short_of_space());
        is_freed.then_some(()).ok_or("the disk stays full".into())
    });
    small.resize(MsFlags::MS_REMOUNT, 4 * SmallDisk::MIB);
}

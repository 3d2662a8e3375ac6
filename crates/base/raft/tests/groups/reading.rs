//! Reads of a real log and table that fail, for a while or for good, and what is given up for them.
//!
//! A server restarts itself for such a read, so each story runs in a process of its own.

use std::ffi::c_void;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Waker;
use std::thread::{self, sleep};
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::resource::{Resource, setrlimit};
use shoal_raft::disk::{
    Applied, Discard, Disk, Entry, Log, LogHead, LogWrite, Need, Position, Table,
};
use shoal_raft::{GroupId, Platform};

use crate::full::{SmallDisk, fill};
use crate::native::{eventually, open, wait_until_closed};

const GROUP: GroupId = GroupId(1);
/// The folder of a story's process. Beside `data` it has `starts`, with a byte for each, and may
/// have `bad`, with the extension of the files that cannot be read, or `garbled`, with the path of
/// one whose longer reads come out wrong. While it has `slow`, the thread of that name waits in its reads.
const ROOT: &str = "SHOAL_STORY_ROOT";

/// Stands in for the C library's, for RocksDB too.
#[unsafe(no_mangle)]
extern "C" fn pread(file: i32, bytes: *mut c_void, count: usize, offset: i64) -> isize {
    let note = |name| fs::read_to_string(Path::new(&std::env::var_os(ROOT)?).join(name)).ok();
    let path = || fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    if note("bad").is_some_and(|bad| path().extension() == Some(bad.as_ref())) {
        note("errno").map_or(Errno::EIO, |it| Errno::from_raw(it.parse().unwrap())).set();
        return -1;
    }
    while note("slow").is_some() && thread::current().name() == Some("slow") {
        sleep(Duration::from_millis(10));
    }
    let is_garbled = note("garbled").is_some_and(|garbled| path() == Path::new(&garbled));
    // SAFETY: the arguments are the caller's, for the same call, which has filled the first byte.
    unsafe {
        let read = libc::syscall(libc::SYS_pread64, file, bytes, count, offset) as isize;
        if is_garbled && read > 100 {
            *bytes.cast::<u8>() ^= 1;
        }
        read
    }
}

#[unsafe(no_mangle)]
extern "C" fn pread64(file: i32, bytes: *mut c_void, count: usize, offset: i64) -> isize {
    pread(file, bytes, count, offset)
}

/// Prepares a small disk, and runs `story` on it at each start, which it is told the number of.
/// `test` is the caller's name. Returns how many starts there were.
pub fn tell(test: &str, prepare: impl FnOnce(&Path), story: impl FnOnce(&Path, u64)) -> u64 {
    let starts = |root: &Path| fs::metadata(root.join("starts")).map_or(0, |it| it.len());
    if let Some(root) = std::env::var_os(ROOT).map(PathBuf::from) {
        let start = starts(&root) + 1;
        assert!(start < 10, "it restarts for ever");
        fs::write(root.join("starts"), vec![0; start as usize]).unwrap();
        story(&root, start);
        // SAFETY: it only ends the process, without the destructors that RocksDB's threads would race.
        unsafe { libc::_exit(0) };
    }
    let small = SmallDisk::mount();
    prepare(small.path());
    let mut server = Command::new(std::env::current_exe().unwrap());
    let output = server.args([test, "--nocapture"]).env(ROOT, small.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    starts(small.path())
}

pub fn disk(root: &Path) -> Arc<dyn Disk> {
    open(&root.join("data"), "ours", 1).unwrap().disk()
}

fn log(disk: &dyn Disk, group: GroupId) -> Box<dyn Log> {
    disk.log(group, Waker::noop().clone())
}

/// Logs one entry in a batch of its own, and drops all but the last `kept`.
fn append(log: &mut dyn Log, index: u64, len: usize, kept: u64) {
    let entries = vec![Entry { term: 1, index, data: vec![7; len].into(), ..Entry::default() }];
    let base = Position { term: 1, index: index.saturating_sub(kept) };
    let (head, synced) = (LogHead { term: 1, base, ..LogHead::default() }, log.synced());
    log.write(LogWrite { head, discard: Discard::ThroughBase, entries });
    while log.synced() == synced {
        sleep(Duration::from_micros(50));
    }
}

/// Forty entries in four files, and a table with one large row.
fn save(root: &Path) {
    let disk = disk(root);
    let (mut log, mut table) = (log(&*disk, GROUP), disk.table(GROUP));
    (1..=40).for_each(|index| append(&mut *log, index, 100_000, u64::MAX));
    table.stage(&[("row".into(), vec![7; 4096].into())]);
    table.install(&Applied::default());
    drop((log, table, disk));
    wait_until_closed(&root.join("data"));
}

fn assert_whole(disk: &dyn Disk) {
    assert!(!disk.has_replaced_damage());
    assert_eq!(log(disk, GROUP).recover().1, 1..41);
    assert!(disk.table(GROUP).get(b"row").is_some());
}

pub fn files(root: &Path, part: &str, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(root.join("data").join(part)).unwrap().map(|it| it.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|it| it.extension() == Some(extension.as_ref())));
    paths.sort();
    paths
}

#[test]
fn entries_that_are_moved_under_a_reader_are_no_damage() {
    let story = |root: &Path, start| {
        assert_eq!(start, 1);
        let disk = disk(root);
        let (mut read, mut other) = (log(&*disk, GROUP), log(&*disk, GroupId(2)));
        (1..=4000).for_each(|index| append(&mut *read, index, 10, u64::MAX));
        let oldest = files(root, "log", "raftlog").remove(0);
        let reader = thread::spawn(move || {
            while oldest.exists() {
                assert_eq!(read.read(1..4001, usize::MAX).len(), 4000);
            }
        });
        for index in (1..).take_while(|_| !reader.is_finished()) {
            append(&mut *other, index, 100_000, 1);
            sleep(Duration::from_millis(20));
        }
        reader.join().unwrap();
    };
    tell("entries_that_are_moved_under", |_| {}, story);
}

#[test]
fn a_read_error_that_passes_costs_a_restart_and_neither_log_nor_table() {
    for extension in ["raftlog", "blob"] {
        let prepare = |root: &Path| {
            save(root);
            fs::write(root.join("bad"), extension).unwrap();
        };
        let story = |root: &Path, start| {
            let bad = root.join("bad");
            if start > 1 {
                thread::spawn(move || (sleep(Duration::from_secs(2)), fs::remove_file(bad)));
            }
            assert_whole(&*disk(root));
        };
        assert_eq!(tell("a_read_error_that_passes", prepare, story), 2, "{extension}");
    }
}

#[test]
fn a_log_is_not_cut_where_it_was_only_misread() {
    let prepare = |root: &Path| {
        save(root);
        let newest = files(root, "log", "raftlog").pop().unwrap();
        fs::write(root.join("garbled"), newest.to_str().unwrap()).unwrap();
    };
    let story = |root: &Path, _| {
        let garbled = root.join("garbled");
        thread::spawn(move || (sleep(Duration::from_secs(2)), fs::remove_file(garbled)));
        assert_whole(&*disk(root));
    };
    tell("a_log_is_not_cut_where", prepare, story);
}

#[test]
fn a_log_that_is_misread_for_long_is_kept_whole_and_can_be_put_back() {
    let prepare = |root: &Path| {
        save(root);
        let newest = files(root, "log", "raftlog").pop().unwrap();
        fs::write(root.join("garbled"), newest.to_str().unwrap()).unwrap();
    };
    let story = |root: &Path, _| {
        assert!(log(&*disk(root), GROUP).recover().1.end < 41);
        wait_until_closed(&root.join("data"));
        fs::remove_file(root.join("garbled")).unwrap();
        fs::write(root.join("data/damaged/restore"), []).unwrap();
        let disk = disk(root);
        assert_whole(&*disk);
        assert_eq!(log(&*disk, GROUP).recover().0.vote, 0, "the disk counts as old");
    };
    tell("a_log_that_is_misread_for_long", prepare, story);
}

fn restart_to_put_back(root: &Path) -> Arc<dyn Disk> {
    wait_until_closed(&root.join("data"));
    fs::write(root.join("data/damaged/restore"), []).expect("something is still aside");
    disk(root)
}

#[test]
fn a_log_that_is_put_back_while_it_is_misread_can_be_put_back_again() {
    use std::os::unix::fs::FileExt;

    let small = SmallDisk::mount();
    save(small.path());
    // The descriptor follows the file wherever it is moved.
    let newest = shoal_testkit::open(files(small.path(), "log", "raftlog").pop().unwrap());
    let (offset, mut byte) = (newest.metadata().unwrap().len() - 20_000, [0]);
    newest.read_exact_at(&mut byte, offset).unwrap();
    newest.write_all_at(&[!byte[0]], offset).unwrap();
    assert_eq!(log(&*disk(small.path()), GROUP).recover().1, 1..40);
    assert_eq!(log(&*restart_to_put_back(small.path()), GROUP).recover().1, 1..40);

    newest.write_all_at(&byte, offset).unwrap();
    assert_eq!(log(&*restart_to_put_back(small.path()), GROUP).recover().1, 1..41);
}

#[test]
fn a_log_that_is_put_back_stays_aside_if_its_group_has_gone_on_without_its_entries() {
    let small = SmallDisk::mount();
    let data = small.path().join("data");
    save(small.path());
    fs::write(data.join("log.condemned"), "a checksum has failed").unwrap();
    // As after a vouch.
    let base = Position { term: 1000, index: 2 };
    let head = LogHead { term: base.term, base, ..LogHead::default() };
    let mut later = log(&*disk(small.path()), GROUP);
    later.write(LogWrite { head, discard: Discard::Everything, entries: Vec::new() });
    eventually(|| (later.synced() > 0).then_some(()));
    drop(later);
    assert_eq!(log(&*restart_to_put_back(small.path()), GROUP).recover().0.base, base);

    wait_until_closed(&data);
    fs::remove_dir_all(data.join("log")).unwrap();
    assert_whole(&*restart_to_put_back(small.path()));
}

/// Members that have all lost a disk found no new group.
#[test]
fn damage_no_longer_counts_once_every_group_is_whole_again() {
    let small = SmallDisk::mount();
    let data = small.path().join("data");
    save(small.path());
    fs::write(data.join("table.condemned"), "a checksum has failed").unwrap();
    let disk = disk(small.path());
    assert!(disk.has_replaced_damage());
    disk.note_need(GROUP, Need::Nothing);
    eventually(|| data.join("damaged/replaced").exists().then_some(()));
    assert!(!disk.has_replaced_damage());
}

/// Starts on a log whose last batch fails its checksum, and says whether the uncut log is kept.
fn keeps_the_uncut_log(prepare: impl FnOnce(&Path)) -> bool {
    let small = SmallDisk::mount();
    save(small.path());
    let newest = files(small.path(), "log", "raftlog").pop().unwrap();
    let mut bytes = fs::read(&newest).unwrap();
    *bytes.iter_mut().nth_back(20_000).unwrap() ^= 1;
    fs::write(newest, bytes).unwrap();
    prepare(small.path());
    assert_eq!(log(&*disk(small.path()), GROUP).recover().1, 1..40);
    small.path().join("data/damaged/log").exists()
}

#[test]
fn a_server_without_its_mark_keeps_the_uncut_log() {
    assert!(keeps_the_uncut_log(|root| fs::remove_dir_all(root.join("data/marks")).unwrap()));
}

/// Too little for a copy of the newest file.
fn leave_little_room(root: &Path) {
    fs::remove_file(root.join("data/reserve")).unwrap();
    let free_bytes = shoal_datadir::space(root).unwrap().free_bytes as usize;
    fs::write(root.join("ballast"), vec![0; free_bytes - 500_000]).unwrap();
}

#[test]
fn a_server_on_a_full_disk_keeps_the_uncut_log() {
    /// Makes room once the server logs that it waits for some.
    struct Operator(PathBuf);

    impl std::io::Write for Operator {
        fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
            if String::from_utf8_lossy(line).contains("waiting for room") {
                fs::remove_file(&self.0)?;
            }
            Ok(line.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    // In a process of its own, since other tests' threads could turn that line of the log off.
    let story = |_: &Path, _| {
        assert!(keeps_the_uncut_log(|root| {
            leave_little_room(root);
            let operator = std::sync::Mutex::new(Operator(root.join("ballast")));
            tracing_subscriber::fmt().with_writer(operator).init();
        }));
    };
    assert_eq!(tell("a_server_on_a_full_disk_keeps", |_| {}, story), 1);
}

#[test]
fn a_torn_end_that_was_never_synced_leaves_nothing_aside_and_takes_no_room() {
    for prepare in [|_: &Path| {}, leave_little_room] {
        let small = SmallDisk::mount();
        save(small.path());
        let newest = files(small.path(), "log", "raftlog").pop().unwrap();
        fs::write(&newest, [fs::read(&newest).unwrap(), vec![9; 5000]].concat()).unwrap();
        prepare(small.path());
        assert_whole(&*disk(small.path()));
        assert!(!small.path().join("data/log.uncut").exists());
    }
}

#[test]
fn a_kept_copy_outlasts_the_replica_and_a_server_starts_on_it() {
    let small = SmallDisk::mount();
    let data = small.path().join("data");
    save(small.path());
    {
        let disk = disk(small.path());
        assert!(disk.keep_copy(GROUP, Position { term: 1, index: 40 }));
        disk.table(GROUP).install(&Applied::default());
        append(&mut *log(&*disk, GROUP), 41, 10, 1);
    }
    wait_until_closed(&data);
    for part in ["log", "table"] {
        fs::remove_dir_all(data.join(part)).unwrap();
        fs::rename(data.join("discarded/1-1-40").join(part), data.join(part)).unwrap();
    }
    assert_whole(&*disk(small.path()));
}

#[test]
fn damage_that_the_file_system_reports_ends_in_no_loop_of_restarts() {
    for (extension, errno) in [("raftlog", libc::EUCLEAN), ("blob", libc::EBADMSG)] {
        let prepare = |root: &Path| {
            save(root);
            fs::write(root.join("bad"), extension).unwrap();
            fs::write(root.join("errno"), errno.to_string()).unwrap();
        };
        let story = |root: &Path, _| {
            spare_the_second_reading(root);
            let disk = disk(root);
            eventually(|| disk.has_replaced_damage().then_some(()));
        };
        tell("damage_that_the_file_system", prepare, story);
    }
}

pub fn spare_the_second_reading(root: &Path) {
    for part in ["data/log", "data/table"].map(|part| root.join(part)) {
        let _ = fs::rename(part.with_extension("suspected"), part.with_extension("condemned"));
    }
}

/// The disk fails to read these files until they have been set aside, and nobody offers others.
fn is_set_aside_and_put_back(test: &str, extension: &str) {
    let prepare = |root: &Path| {
        save(root);
        fs::write(root.join("bad"), extension).unwrap();
    };
    let story = |root: &Path, start| {
        if start == 3 {
            fs::remove_file(root.join("bad")).unwrap();
        }
        let disk = disk(root);
        if start == 3 {
            assert!(disk.has_replaced_damage());
            disk.note_need(GROUP, Need::Unmet);
            eventually(|| None::<()>);
        }
        assert_whole(&*disk);
    };
    assert_eq!(tell(test, prepare, story), 4);
}

#[test]
fn a_table_on_a_bad_sector_is_set_aside_and_put_back_if_that_passes() {
    is_set_aside_and_put_back("a_table_on_a_bad_sector", "blob");
}

#[test]
fn a_log_on_a_bad_sector_is_set_aside_and_put_back_if_that_passes() {
    is_set_aside_and_put_back("a_log_on_a_bad_sector", "raftlog");
}

#[test]
fn a_table_that_lacks_a_file_is_set_aside_and_kept_on_a_full_disk_until_another_is_offered() {
    let prepare = |root: &Path| {
        save(root);
        fs::remove_file(&files(root, "table", "blob")[0]).unwrap();
    };
    let story = |root: &Path, _| {
        let (disk, aside) = (disk(root), root.join("data/damaged/table"));
        disk.note_need(GROUP, Need::Unmet);
        disk.note_need(GroupId(2), Need::Nothing);
        eventually(|| disk.has_replaced_damage().then_some(()));
        fill(&*disk, &root.join("ballast"));
        sleep(Duration::from_secs(1));
        assert!(aside.exists());
        disk.note_need(GROUP, Need::Offered);
        eventually(|| (!aside.exists()).then_some(()));
    };
    assert!(tell("a_table_that_lacks_a_file", prepare, story) <= 3);
}

#[test]
fn a_log_with_a_flipped_bit_at_the_end_of_an_older_file_is_set_aside() {
    let small = SmallDisk::mount();
    save(small.path());
    let oldest = files(small.path(), "log", "raftlog").remove(0);
    let mut bytes = fs::read(&oldest).unwrap();
    let at = bytes.len() - 20_000;
    bytes[at] ^= 1;
    fs::write(oldest, bytes).unwrap();
    assert!(disk(small.path()).has_replaced_damage());
}

#[test]
fn dead_log_files_before_a_gap_are_deleted_once_the_replicas_are_whole() {
    let small = SmallDisk::mount();
    save(small.path());
    append(&mut *log(&*disk(small.path()), GROUP), 41, 10, 1);
    wait_until_closed(&small.path().join("data"));
    let before = files(small.path(), "log", "raftlog");
    fs::remove_file(&before[1]).unwrap();
    let disk = disk(small.path());
    assert!(before[0].exists() && !disk.has_replaced_damage());
    disk.note_need(GROUP, Need::Nothing);
    eventually(|| (files(small.path(), "log", "raftlog") == before[2..]).then_some(()));
}

/// Takes a file away for one start, and then puts it back as the guide says.
fn survives_the_absence_of(root: &Path, file: &Path) {
    let (data, hidden) = (root.join("data"), root.join("hidden"));
    fs::rename(file, &hidden).unwrap();
    assert!(disk(root).has_replaced_damage(), "{file:?}");
    wait_until_closed(&data);
    fs::rename(hidden, data.join("damaged").join(file.strip_prefix(&data).unwrap())).unwrap();
    fs::write(data.join("damaged/restore"), []).unwrap();
    assert_whole(&*disk(root));
    wait_until_closed(&data);
}

#[test]
fn nothing_is_deleted_for_a_missing_file_so_it_can_be_put_back() {
    let small = SmallDisk::mount();
    save(small.path());
    let logs = files(small.path(), "log", "raftlog");
    for file in [&small.path().join("data/table/CURRENT"), &logs[1], &logs[0]] {
        survives_the_absence_of(small.path(), file);
    }
}

#[test]
fn a_group_that_is_logged_only_before_a_missing_file_is_not_forgotten() {
    let small = SmallDisk::mount();
    save(small.path());
    let mut busy = log(&*disk(small.path()), GroupId(2));
    (1..=30).for_each(|index| append(&mut *busy, index, 100_000, 1));
    drop(busy);
    wait_until_closed(&small.path().join("data"));
    survives_the_absence_of(small.path(), &files(small.path(), "log", "raftlog")[4]);
}

#[test]
fn what_one_group_has_gained_is_kept_when_a_part_is_put_back_for_another() {
    const OTHER: GroupId = GroupId(2);
    let advance = |disk: &dyn Disk, index: u64| {
        append(&mut *log(disk, OTHER), index, 10, 1);
        let mut table = disk.table(OTHER);
        table.stage(&[(index.to_string().into(), "".into())]);
        table.install(&Applied { position: Position { term: 1, index }, ..Applied::default() });
    };
    for extension in ["raftlog", "blob"] {
        let prepare = |root: &Path| {
            save(root);
            advance(&*disk(root), 1);
            wait_until_closed(&root.join("data"));
            fs::write(root.join("bad"), extension).unwrap();
        };
        let story = |root: &Path, start| {
            if start == 2 {
                spare_the_second_reading(root);
                fs::remove_file(root.join("bad")).unwrap();
            }
            let disk = disk(root);
            if start == 2 {
                advance(&*disk, 2);
                disk.note_need(GROUP, Need::Unmet);
            }
            if start < 3 {
                eventually(|| None::<()>);
            }
            assert_whole(&*disk);
            let table = disk.table(OTHER);
            assert!(table.get(b"2").is_some() && table.get(b"1").is_none());
            assert_eq!(log(&*disk, OTHER).recover().1, 2..3);
        };
        assert_eq!(tell("what_one_group_has_gained", prepare, story), 3);
    }
}

#[test]
fn a_table_that_stays_stopped_after_a_full_disk_is_opened_again() {
    let story = |root: &Path, start| {
        let (disk, ballast) = (disk(root), root.join("ballast"));
        if start == 1 {
            fill(&*disk, &ballast);
        }
        let mut table = disk.table(GROUP);
        let installing = thread::spawn(move || table.install(&Applied::default()));
        if start == 1 {
            sleep(Duration::from_secs(2));
            // Less than a memtable, and far more than this one holds.
            let file = fs::File::options().write(true).open(ballast).unwrap();
            file.set_len(file.metadata().unwrap().len() - (1 << 20)).unwrap();
        }
        eventually(|| installing.is_finished().then_some(()));
    };
    let starts = tell("a_table_that_stays_stopped", |_| {}, story);
    shoal_testkit::known_bug::always("table-stays-stopped", || {
        (starts == 1).then_some(()).ok_or("the table went on only after a restart".into())
    });
}

#[test]
fn files_that_a_reader_held_through_their_compaction_are_freed_after_it() {
    let story = |root: &Path, _| {
        let disk = disk(root);
        let (mut table, mut other) = (disk.table(GROUP), disk.table(GroupId(2)));
        for table in [&mut table, &mut other] {
            table.stage(&[("row".into(), vec![7; 4096].into())]);
            table.install(&Applied::default());
        }
        fs::write(root.join("slow"), []).unwrap();
        let read = move || other.get(b"row").is_some();
        let reader = thread::Builder::new().name("slow".into()).spawn(read).unwrap();
        sleep(Duration::from_millis(500));
        table.install(&Applied::default());
        fs::write(root.join("ballast"), vec![0; 52 << 20]).unwrap();
        sleep(Duration::from_secs(4));
        fs::remove_file(root.join("slow")).unwrap();
        assert!(reader.join().unwrap());
        eventually(|| (files(root, "table", "blob").len() == 1).then_some(()));
    };
    tell("files_that_a_reader_held", |_| {}, story);
}

#[test]
fn a_log_that_lacks_the_descriptors_for_a_new_file_waits_for_them() {
    let story = |root: &Path, _| {
        let disk = disk(root);
        let mut log = log(&*disk, GROUP);
        setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
        let mut taken = Vec::from_iter(std::iter::from_fn(|| fs::File::open(root).ok()));
        taken.pop();
        let writer =
            thread::spawn(move || (1..=20).for_each(|it| append(&mut *log, it, 100_000, 20)));
        sleep(Duration::from_secs(2));
        drop(taken);
        eventually(|| writer.is_finished().then_some(()));
        assert!(!disk.has_replaced_damage());
    };
    assert_eq!(tell("a_log_that_lacks_the_descriptors", |_| {}, story), 1);
}

/// While this is set, the first sync of the log's second file takes all descriptors, as another thread might.
static IS_GREEDY: AtomicBool = AtomicBool::new(false);
/// Also those that the log is about to close for the engine.
static TAKES_THE_SPARES: AtomicBool = AtomicBool::new(false);

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: i32) -> i32 {
    crate::power_cuts::note_sync(file);
    let path = || fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    if IS_GREEDY.load(Relaxed) && path().to_string_lossy().ends_with("2.raftlog") {
        if TAKES_THE_SPARES.load(Relaxed) {
            setrlimit(Resource::RLIMIT_NOFILE, 0, 256).unwrap();
        } else {
            std::iter::from_fn(|| fs::File::open("/").ok()).for_each(std::mem::forget);
        }
        IS_GREEDY.store(false, Relaxed);
    }
    // SAFETY: the argument is the caller's, for the same call.
    unsafe { libc::syscall(libc::SYS_fdatasync, file) as i32 }
}

#[test]
fn a_log_outlasts_the_loss_of_the_last_descriptor_as_it_begins_a_file() {
    let story = |root: &Path, start| {
        if start > 1 {
            return;
        }
        let (disk, starts) = (disk(root), root.join("starts"));
        let mut log = log(&*disk, GROUP);
        // A server would abort, and be started again.
        std::panic::set_hook(Box::new(move |_| _ = nix::unistd::truncate(&starts, 2)));
        setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
        IS_GREEDY.store(true, Relaxed);
        thread::spawn(move || (1..=20).for_each(|it| append(&mut *log, it, 100_000, 20)));
        eventually(|| (!IS_GREEDY.load(Relaxed)).then_some(()));
        sleep(Duration::from_secs(1));
        std::mem::forget(disk);
    };
    assert_eq!(tell("a_log_outlasts_the_loss", |_| {}, story), 1, "the server has ended");
}

#[test]
fn a_log_that_loses_even_its_spare_descriptors_restarts_its_server() {
    let story = |root: &Path, start| {
        // As in a release build.
        std::panic::set_hook(Box::new(|panic| {
            eprintln!("{panic}");
            std::process::abort()
        }));
        let disk = disk(root);
        let mut log = log(&*disk, GROUP);
        let next = log.recover().1.end.max(1);
        assert_eq!(next > 1, start > 1);
        if start == 1 {
            // A restart closes what other threads have taken.
            let servers_hook = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
                servers_hook(panic);
            }));
            [&TAKES_THE_SPARES, &IS_GREEDY].iter().for_each(|it| it.store(true, Relaxed));
        }
        (next..=20).for_each(|it| append(&mut *log, it, 100_000, 20));
        assert_eq!(log.read(1..21, usize::MAX).len(), 20);
        assert!(!disk.has_replaced_damage());
    };
    assert_eq!(tell("a_log_that_loses_even", |_| {}, story), 2);
}

/// Ext4 in a sparse file, whose writes fail while the file system beneath it is full.
struct SparseDisk<'a>(&'a Path);

impl SparseDisk<'_> {
    fn shell(&self, line: &str) {
        shoal_testkit::run(Command::new("sh").args(["-c", line]).current_dir(self.0));
    }

    fn make(&self) {
        self.shell("mkfs.ext4 -q -b 4096 -N 256 -J size=4 -E packed_meta_blocks=1 image 512M");
        // Its journal lies at the start, and must not fail.
        self.shell("fallocate -l 8M image && mkdir data && mount -o loop image data");
    }

    fn fail_writes(&self) {
        self.shell("sync -f data && fallocate --dig-holes -o 8M image && ! cat /dev/zero >ballast");
    }

    fn mend(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }

    fn reboot(&self) {
        wait_until_closed(&self.0.join("data"));
        // The mark's thread closes its file up to a second later.
        eventually(|| nix::mount::umount(&self.0.join("data")).ok());
        self.shell("mount -o loop image data");
    }
}

#[test]
fn a_table_whose_sync_has_failed_claims_nothing_that_a_reboot_takes_away() {
    let story = |root: &Path, start| {
        let install = |table: &mut dyn Table, index: u64| {
            table.stage(&[("row".into(), vec![index as u8; 100_000].into())]);
            table.install(&Applied { position: Position { term: 1, index }, ..Applied::default() });
        };
        let row = || disk(root).table(GROUP).get(b"row").unwrap()[0];
        let sparse = SparseDisk(root);
        if start == 1 {
            sparse.make();
            let mut table = disk(root).table(GROUP);
            install(&mut *table, 1);
            sparse.fail_writes();
            install(&mut *table, 2);
            unreachable!("the sync has not failed");
        }
        sparse.mend();
        let before = row();
        sparse.reboot();
        assert_eq!(row(), before);
        install(&mut *disk(root).table(GROUP), 3);
        sparse.reboot();
        assert_eq!(row(), 3);
        assert!(!disk(root).has_replaced_damage());
    };
    assert_eq!(tell("a_table_whose_sync_has_failed", |_| {}, story), 2);
}

#[test]
fn entries_that_are_logged_after_a_failed_sync_survive_a_reboot() {
    let story = |root: &Path, start| {
        let sparse = SparseDisk(root);
        if start == 1 {
            sparse.make();
            let mut log = log(&*disk(root), GROUP);
            append(&mut *log, 1, 100, u64::MAX);
            sparse.fail_writes();
            append(&mut *log, 2, 100_000, u64::MAX);
            unreachable!("the sync has not failed");
        }
        sparse.mend();
        let mut before = log(&*disk(root), GROUP);
        let next = before.recover().1.end;
        append(&mut *before, next, 100, u64::MAX);
        drop(before);
        sparse.reboot();
        let after = log(&*disk(root), GROUP);
        assert_eq!(after.recover().1, 1..next + 1);
        assert_eq!(after.read(1..next + 1, usize::MAX).len() as u64, next);
    };
    assert_eq!(tell("entries_that_are_logged_after_a_failed", |_| {}, story), 2);
}

#[test]
fn a_table_keeps_few_files_open_and_merges_the_small_ones() {
    let prepare = |root: &Path| {
        let db = root.join("data/table");
        drop(disk(root));
        wait_until_closed(&root.join("data"));
        let mut options = rocksdb::Options::default();
        options.set_enable_blob_files(true);
        let db = rocksdb::DB::open(&options, db).unwrap();
        for row in 0..400u32 {
            let key = [&GROUP.0.to_be_bytes()[..], &[0], &row.to_be_bytes()].concat();
            db.put(key, [7; 2000]).and_then(|()| db.flush()).unwrap();
        }
    };
    let story = |root: &Path, _| {
        setrlimit(Resource::RLIMIT_NOFILE, 256, 256).unwrap();
        let table = disk(root).table(GROUP);
        assert!((0..400u32).all(|row| table.get(&row.to_be_bytes()).is_some()));
        drop(table);
        let _disk = disk(root);
        eventually(|| (files(root, "table", "blob").len() < 100).then_some(()));
    };
    assert_eq!(tell("a_table_keeps_few_files_open", prepare, story), 1);
}

/// The handler stands for RocksDB's static objects, under which a thread may still be closing the table.
#[test]
fn a_process_that_has_opened_a_table_exits_without_the_destructors_that_are_older() {
    extern "C" fn destroy() {
        std::process::abort();
    }
    let story = |root: &Path, _| {
        // SAFETY: it only notes the handler.
        assert_eq!(unsafe { libc::atexit(destroy) }, 0);
        drop(disk(root));
        std::process::exit(0);
    };
    assert_eq!(tell("a_process_that_has_opened_a_table", |_| {}, story), 1);
}

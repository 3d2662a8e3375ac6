//! A descriptor that only reads finds no old bytes, half writes or zeros, and nor does its mapping.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, SystemTime};

use memmap2::{Mmap, MmapOptions};
use nix::fcntl::FcntlArg::F_SETLK;
use nix::fcntl::{OFlag, fcntl, openat};
use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use shoal_testkit::{TestCluster, cluster, hold, known_bug, run, signal};

use super::locks::range;
use super::page_cache::{beside, number_at};
use super::{Launcher, PAGE, errno, on_both, remount, with_own_descriptors};

/// A descriptor that only reads, and a mapping that shows the kernel's pages of its file.
pub struct Reader {
    pub file: File,
    pages: Mmap,
}

impl Reader {
    pub fn open(path: &Path) -> Self {
        let file = File::open(path).unwrap();
        Self { pages: map(&file), file }
    }

    /// What the file begins with, which a read and the mapping must agree on.
    #[track_caller]
    pub fn number(&self) -> u64 {
        let (mapped, read) = (self.mapped_number(), number_at(&self.file, 0));
        assert_eq!(mapped, read, "the mapping and a read differ");
        read
    }

    pub fn mapped_number(&self) -> u64 {
        // SAFETY: a mapping is aligned, and the file has these bytes.
        u64::from_le(unsafe { self.pages.as_ptr().cast::<u64>().read_volatile() })
    }
}

/// A private mapping, which every kernel allows. Until it is stored into, it has the file's own pages.
fn map(file: &File) -> Mmap {
    // SAFETY: no test touches a page beyond the file's end, or keeps a reference across a change.
    unsafe { MmapOptions::new().map_copy_read_only(file) }.unwrap()
}

/// Leaves the size and the time of modification, so the kernel can see no change.
pub fn overwrite(path: &Path, number: u64) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&number.to_le_bytes(), 0).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
}

fn resident_pages(mapping: &Mmap) -> usize {
    let mut pages = vec![0; mapping.len().div_ceil(PAGE)];
    let start = mapping.as_ptr().cast_mut().cast();
    // SAFETY: the range is mapped, and there is room for a byte about each page.
    assert_eq!(unsafe { libc::mincore(start, mapping.len(), pages.as_mut_ptr()) }, 0);
    pages.iter().filter(|page| *page & 1 == 1).count()
}

/// The kernel would put a read together from pages of different ages, and zero them under a read or a write.
#[test]
fn reads_and_writes_never_go_through_the_page_cache() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [7; 100 * PAGE - 1]).unwrap();
    let reader = Reader::open(&here);
    fs::read(&here).unwrap();
    assert_eq!(resident_pages(&reader.pages), 0);
    let writer = File::options().read(true).write(true).open(&here).unwrap();
    writer.write_all_at(&[8; PAGE], 0).unwrap();
    number_at(&writer, PAGE as u64);
    assert_eq!(resident_pages(&reader.pages), 0);
}

#[test]
fn an_unchanged_files_pages_outlast_closes_opens_stats_and_locks() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [7; 100 * PAGE - 1]).unwrap();
    let Reader { file, pages } = Reader::open(&here);
    assert!(pages.iter().all(|byte| *byte == 7));
    assert_eq!(resident_pages(&pages), 100);
    File::options().write(true).open(&here).unwrap().metadata().unwrap();
    file.lock_shared().and_then(|()| file.sync_all()).unwrap();
    assert_eq!(resident_pages(&pages), 100);
}

#[test]
fn a_kernel_that_may_cache_changes_nothing_even_after_a_remount() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount(&cluster, "rw,kernel_cache=600");
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "kept").unwrap();
    let change = || [errno(File::options().write(true).open(&here)), errno(fs::remove_file(&here))];
    assert_eq!(change(), [libc::EROFS; 2]);
    run(Command::new("mount").args(["-i", "-o", "remount,rw"]).arg(cluster.mount(0)));
    assert_eq!(change(), [libc::EPERM; 2]);
}

#[test]
fn a_kernel_that_may_cache_reads_its_pages_with_no_daemon() {
    let cluster = cluster!(mounts: 2);
    let daemon = remount(&cluster, "kernel_cache=600");
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [7; 100 * PAGE]).unwrap();
    fs::read(&here).unwrap();
    let (file, (tell, told)) = (File::open(&here).unwrap(), mpsc::channel());
    // The first read has the kernel ask for the access time.
    number_at(&file, 0);
    signal(&daemon.0, Signal::SIGSTOP);
    thread::spawn(move || tell.send(number_at(&file, 50 * PAGE as u64)));
    let found = told.recv_timeout(Duration::from_secs(10));
    signal(&daemon.0, Signal::SIGCONT);
    assert_eq!(found, Ok(u64::from_le_bytes([7; 8])));
}

#[test]
fn a_reader_that_opens_beside_another_mounts_writer_never_reads_half_of_a_write() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        let mut writer = File::create(&there).unwrap();
        writer.write_all(&[1; 200 * PAGE]).and_then(|()| writer.sync_all()).unwrap();
        let (reader, mut found) = (File::open(&here).unwrap(), [0; 2]);
        number_at(&reader, 100 * PAGE as u64);
        writer
            .write_all_at(&[2; 2], 101 * PAGE as u64 - 1)
            .and_then(|()| writer.sync_all())
            .unwrap();
        // The daemon hears of the new version, and drops no page for that.
        hold(&here);
        reader.read_exact_at(&mut found, 101 * PAGE as u64 - 1).unwrap();
        assert_eq!(found[0], found[1]);
    });
}

#[test]
fn a_reader_that_opens_an_empty_file_never_reads_half_of_a_write() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        File::create(&there).unwrap();
        let (reader, mut found) = (File::open(&here).unwrap(), [0; 2]);
        let mut writer = File::options().write(true).open(&there).unwrap();
        writer.write_all(&[1; 200 * PAGE]).and_then(|()| writer.sync_all()).unwrap();
        reader.metadata().unwrap();
        number_at(&reader, 100 * PAGE as u64);
        writer.write_all_at(&[2; 2], 101 * PAGE as u64 - 1).unwrap();
        writer.sync_all().unwrap();
        hold(&here);
        reader.read_exact_at(&mut found, 101 * PAGE as u64 - 1).unwrap();
        assert_eq!(found[0], found[1]);
    });
}

#[test]
fn a_reader_that_opens_before_any_writer_never_reads_half_of_a_write() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        fs::write(&there, [1; 200 * PAGE]).unwrap();
        let (reader, mut found) = (File::open(&here).unwrap(), [0; 2]);
        number_at(&reader, 100 * PAGE as u64);
        let writer = File::options().write(true).open(&there).unwrap();
        writer.write_all_at(&[2; 2], 101 * PAGE as u64 - 1).unwrap();
        writer.sync_all().unwrap();
        hold(&here);
        reader.read_exact_at(&mut found, 101 * PAGE as u64 - 1).unwrap();
        assert_eq!(found[0], found[1]);
    });
}

pub fn stat_drops_old_pages(launcher: &Launcher) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [0; 2 * PAGE]).unwrap();
    let reader = Reader::open(&here);
    for round in 0..10 {
        overwrite(&there, round);
        // A listing may bring the new attributes first.
        if round % 2 == 0 {
            fs::read_dir(cluster.mount(0)).unwrap().for_each(drop);
        }
        run(launcher.command("sh").args(["-c", r#"test -s "$0""#]).arg(&here));
        assert_eq!(reader.number(), round);
    }
}

#[test]
fn a_stat_by_another_process_drops_a_readers_old_pages() {
    stat_drops_old_pages(&Launcher::default());
}

#[test]
fn an_open_stat_sync_or_lock_drops_a_readers_old_pages() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [0; 2 * PAGE]).unwrap();
    for round in 0..10 {
        overwrite(&there, round);
        assert_eq!(number_at(&File::open(&here).unwrap(), 0), round);
    }
    let reader = Reader::open(&here);
    let calls: [&(dyn Fn() + Sync); 5] = [
        &|| drop(File::open(&here).unwrap()),
        &|| _ = reader.file.metadata().unwrap(),
        &|| reader.file.sync_all().unwrap(),
        &|| reader.file.lock_shared().unwrap(),
        &|| _ = fcntl(&reader.file, F_SETLK(&range(libc::F_RDLCK, 0, 1))).unwrap(),
    ];
    // The neighbour keeps reading pages in, and has the kernel discard replies.
    let neighbour = || _ = (hold(&here), reader.mapped_number(), number_at(&reader.file, 0));
    beside(neighbour, || {
        for (round, call) in (10..200).zip(calls.iter().cycle()) {
            overwrite(&there, round);
            call();
            assert_eq!(reader.number(), round);
        }
    });
}

#[test]
fn a_reader_sees_its_mounts_changes_by_a_name_that_the_kernel_takes_for_another_file() {
    let cluster = cluster!(mounts: 1);
    let dir = File::open(cluster.mount(0)).unwrap();
    let [first, second] = ["first", "second"].map(|name| cluster.mount(0).join(name));
    fs::write(&first, [0; 2 * PAGE]).and_then(|()| fs::hard_link(&first, &second)).unwrap();
    dir.sync_all().unwrap();
    let reader = Reader::open(&first);
    for round in 1..10_u64 {
        assert_eq!(reader.number(), round - 1);
        // A thread that finds one file under two names in a row is shown two inodes.
        let open = |name, flags| openat(&dir, name, flags, Mode::empty());
        open("first", OFlag::O_PATH).unwrap();
        let writer = File::from(open("second", OFlag::O_WRONLY).unwrap());
        writer.write_all_at(&round.to_le_bytes(), 0).unwrap();
        assert_eq!(reader.number(), round);
    }
}

/// Each of the `calls` must make the reader see what has just been written to the file `there`.
fn assert_each_refreshes(reader: &Reader, there: &Path, calls: &[&dyn Fn()]) {
    assert_eq!(reader.number(), 0);
    for (round, call) in (1..).zip(calls) {
        overwrite(there, round);
        call();
        assert_eq!(reader.number(), round);
    }
}

#[test]
fn a_sync_or_lock_through_a_writers_descriptor_drops_a_readers_old_pages() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [0; 2 * PAGE]).unwrap();
    let reader = Reader::open(&here);
    let writer = File::options().write(true).open(&here).unwrap();
    let calls: [&dyn Fn(); 3] = [
        &|| _ = fcntl(&writer, F_SETLK(&range(libc::F_WRLCK, 0, 1))).unwrap(),
        &|| writer.lock().unwrap(),
        &|| writer.sync_all().unwrap(),
    ];
    assert_each_refreshes(&reader, &there, &calls);
}

#[test]
fn calls_by_a_name_that_the_kernel_takes_for_another_file_drop_a_readers_old_pages() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "first");
    fs::write(&there, [0; 2 * PAGE]).unwrap();
    fs::hard_link(&there, there.with_file_name("second")).unwrap();
    let (dir, reader) = (File::open(cluster.mount(0)).unwrap(), Reader::open(&here));
    let twin = |flags| {
        openat(&dir, "first", OFlag::O_PATH, Mode::empty()).unwrap();
        File::from(openat(&dir, "second", flags, Mode::empty()).unwrap())
    };
    let old = twin(OFlag::O_RDONLY);
    let calls: [&dyn Fn(); 3] =
        [&|| drop(twin(OFlag::O_RDONLY)), &|| _ = old.metadata().unwrap(), &|| {
            old.lock_shared().unwrap()
        }];
    assert_each_refreshes(&reader, &there, &calls);
}

#[test]
fn sendfile_and_mappings_reach_the_end_that_another_mount_has_made() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [1]).unwrap();
    let (follower, copy) = (File::open(&here).unwrap(), cluster.scratch("copy"));
    for round in 1..50 {
        follower.read_at(&mut [0; 50 * PAGE], 0).unwrap();
        let (writer, end) = (File::options().write(true).open(&there).unwrap(), round * PAGE + 9);
        writer.write_all_at(&[round as u8], end as u64 - 1).unwrap();
        if round % 2 == 0 {
            let (source, sink) = (File::open(&here).unwrap(), File::create(&copy).unwrap());
            assert_eq!(rustix::fs::sendfile(&sink, &source, None, 1 << 20), Ok(end));
        } else {
            // This makes an `fstat`.
            assert_eq!(map(&follower).last(), Some(&(round as u8)));
        }
    }
}

/// All that `sendfile` gives of `source`.
pub fn sent(cluster: &TestCluster, source: &File) -> Vec<u8> {
    let (copy, mut offset) = (cluster.scratch("copy"), 0);
    let sink = File::create(&copy).unwrap();
    while rustix::fs::sendfile(&sink, source, Some(&mut offset), 1 << 20).unwrap() > 0 {}
    fs::read(copy).unwrap()
}

/// Whether the kernel passes `sendfile` on as a read.
pub fn splices_directly(cluster: &TestCluster) -> bool {
    const SYS_CACHESTAT: libc::c_long = 451;
    let file = shoal_testkit::open(cluster.mount(0).join("spliced"));
    file.set_len(1).unwrap();
    sent(cluster, &file);
    let (whole_file, mut counts) = ([0u64; 2], [0u64; 5]);
    // SAFETY: these are as long as a `cachestat_range` and a `cachestat`.
    let answer =
        unsafe { libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &whole_file, &raw mut counts, 0) };
    // Linux 6.5 brought both `cachestat` and the splicing out of the page cache.
    matches!((answer, counts[0]), (0, 0) | (-1, _))
}

/// `check` must show `bug`, but on kernels that pass `sendfile` on as a read. There it must hold.
pub fn unless_splice_is_direct(
    bug: &str,
    cluster: &TestCluster,
    check: impl FnOnce() -> Result<(), String>,
) {
    if splices_directly(cluster) { check().unwrap() } else { known_bug::always(bug, check) }
}

#[test]
fn sendfile_reaches_the_bytes_that_its_open_had_a_writer_commit() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    with_own_descriptors(|| {
        fs::write(&there, "old").unwrap();
        let mut log = File::options().append(true).open(&there).unwrap();
        log.write_all(b", new").unwrap();
        assert_eq!(sent(&cluster, &File::open(&here).unwrap()), b"old, new");
    });
}

#[test]
fn sendfile_reaches_the_end_of_a_file_that_only_a_mapping_has_kept_open() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount(&cluster, "single_user");
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        fs::write(&there, "old").unwrap();
        let mapping = map(&File::open(&here).unwrap());
        assert_eq!(&mapping[..], b"old");
        fs::write(&there, [7; 5000]).unwrap();
        assert_eq!(sent(&cluster, &File::open(&here).unwrap()).len(), 5000);
    });
}

/// Another mount's `change` waits one lease for that of `file`. On a machine that is too busy for that, it takes a `stat`.
pub fn unless_late(file: &File, change: impl FnOnce()) -> bool {
    let began = std::time::Instant::now();
    change();
    let is_late = began.elapsed() >= shoal_proto::timeouts::LEASE;
    if is_late {
        file.metadata().unwrap();
        // A mount that was passed over is not waited for until it has spoken again, as it does twice in a lease.
        thread::sleep(2 * shoal_proto::timeouts::LEASE);
    }
    is_late
}

#[test]
fn sendfile_through_a_writers_descriptor_gives_what_a_read_would() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "old").unwrap();
    with_own_descriptors(|| {
        let source = File::options().read(true).write(true).open(&here).unwrap();
        let mut writer = File::options().append(true).open(&there).unwrap();
        writer.write_all(b"!").unwrap();
        // At the end that it knows the kernel asks nothing, and nobody knew that it would look.
        let sink = File::create(cluster.scratch("copy")).unwrap();
        let count = rustix::fs::sendfile(&sink, &source, Some(&mut 3), 1).unwrap();
        unless_splice_is_direct("sendfile-misses-writes", &cluster, || {
            (count == 1).then_some(()).ok_or("it did not give the byte that was appended".into())
        });
        source.metadata().unwrap();
        assert_eq!(sent(&cluster, &source), b"old!");
        for bytes in [&b"newer"[..], &[7; 3 * PAGE], b"last"] {
            unless_late(&source, || nix::unistd::truncate(&there, 0).unwrap());
            assert_eq!(sent(&cluster, &source), b"");
            unless_late(&source, || writer.write_all(bytes).unwrap());
            assert_eq!(sent(&cluster, &source), bytes);
        }
    });
}

#[test]
fn the_first_sendfile_through_a_writers_descriptor_reaches_the_end_that_another_mount_has_made() {
    let cluster = cluster!(mounts: 2);
    with_own_descriptors(|| {
        for (name, size) in [("byte", 4), ("pages", 3 * PAGE), ("cut", 1), ("emptied", 0)] {
            let [here, there] = on_both(&cluster, name);
            fs::write(&there, [7; 3]).unwrap();
            let source = File::options().read(true).write(true).open(&here).unwrap();
            let mut writer = File::options().append(true).open(&there).unwrap();
            match size.checked_sub(3) {
                Some(more) => writer.write_all(&vec![7; more]).unwrap(),
                None => writer.set_len(size as u64).unwrap(),
            }
            // Its fetch waits one lease for the kernel to take the size.
            let mut first = Vec::new();
            let is_late = unless_late(&source, || first = sent(&cluster, &source));
            assert!(is_late || first == vec![7; size], "{name}: {} bytes", first.len());
            assert_eq!(sent(&cluster, &source), vec![7; size], "{name}");
        }
    });
}

/// The write waits for the page that is being fetched, and the fetch at most a lease for the other mount's size.
#[test]
fn a_first_fetch_and_a_write_to_its_page_do_not_wait_for_each_other() {
    let cluster = cluster!(mounts: 2);
    let mut names = (0..).map(|it: u32| it.to_string());
    let mut is_prompt = || {
        let [here, there] = on_both(&cluster, &names.next().unwrap());
        let [ours, theirs] = [here, there].map(shoal_testkit::open);
        ours.write_all_at(&[7; 10], 0).and_then(|()| ours.sync_all()).unwrap();
        theirs.write_all_at(&[7; 3 * PAGE], 0).unwrap();
        cluster.pause("mount1");
        let resumed = thread::scope(|threads| {
            threads.spawn(|| ours.write_all_at(&[7; 20], 0).unwrap());
            thread::sleep(Duration::from_millis(100));
            threads.spawn(|| sent(&cluster, &ours));
            thread::sleep(Duration::from_millis(100));
            let now = std::time::Instant::now();
            cluster.resume("mount1");
            now
        });
        resumed.elapsed() < shoal_proto::timeouts::LEASE
    };
    with_own_descriptors(|| {
        // Now and then the fetch is first to take its turn, and a busy machine can make any try slow.
        let are_prompt = || (0..3).all(|_| is_prompt());
        shoal_testkit::eventually("neither waits", Duration::from_secs(120), are_prompt);
    });
}

#[test]
fn a_first_sendfile_beside_its_own_mounts_truncation_gives_no_zeros() {
    let cluster = cluster!(mounts: 2);
    let gives_zeros = |turn: u32| {
        let [here, there] = on_both(&cluster, &turn.to_string());
        fs::write(&here, [7; 20_000]).unwrap();
        let [ours, theirs] = [here, there].map(shoal_testkit::open);
        theirs.set_len(70_000).and_then(|()| theirs.write_all_at(&[7; 70_000], 0)).unwrap();
        let copy = cluster.scratch(&format!("copy{turn}"));
        let (sink, mut offset) = (File::create(&copy).unwrap(), 0);
        thread::scope(|threads| {
            threads.spawn(|| ours.set_len(70_000).unwrap());
            thread::sleep(Duration::from_micros(u64::from(turn / 8 % 4) * 20));
            while rustix::fs::sendfile(&sink, &ours, Some(&mut offset), 1 << 20).unwrap() > 0 {}
        });
        fs::read(copy).unwrap().contains(&0)
    };
    with_own_descriptors(|| {
        let (began, has_shown) = (std::time::Instant::now(), AtomicBool::new(false));
        let race = |first: u32| {
            let goes_on = |_: &u32| began.elapsed().as_secs() < 20 && !has_shown.load(SeqCst);
            has_shown.fetch_or((first..).step_by(8).take_while(goes_on).any(gives_zeros), SeqCst);
        };
        thread::scope(|threads| (0..8).for_each(|it| _ = threads.spawn(move || race(it))));
        assert!(!has_shown.into_inner(), "it gave zeros that nobody wrote");
    });
}

#[test]
fn a_cut_by_a_mount_that_has_pages_too_shows_in_sendfile_when_it_returns() {
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "file");
    with_own_descriptors(|| {
        fs::write(&paths[1], [7; 20]).unwrap();
        let [source, cutter] =
            paths.each_ref().map(|it| File::options().read(true).write(true).open(it).unwrap());
        assert_eq!(sent(&cluster, &cutter), sent(&cluster, &source));
        for size in (10..20).rev() {
            unless_late(&source, || cutter.set_len(size).unwrap());
            assert_eq!(sent(&cluster, &source).len() as u64, size);
        }
    });
}

/// Has threads read `path` through descriptors that they opened before `change` began, and that they
/// `stat` now and then. No byte of the file is ever zero.
fn assert_no_zeros(path: &Path, change: impl FnOnce(&AtomicU64) + Send) {
    let (readers, least_size) = ([(); 3].map(|()| File::open(path).unwrap()), AtomicU64::new(0));
    let follow = |reader: &File, stats: bool| {
        let (mut found, least) = ([0; 1000], least_size.load(SeqCst));
        let size = if stats { reader.metadata().unwrap().len() } else { least };
        assert!(size >= least, "{size} bytes after {least}");
        for start in [size.saturating_sub(10), size / 2, 9000] {
            let count = reader.read_at(&mut found, start).unwrap();
            assert!(!found[..count].contains(&0), "zeros after {start}");
            assert!(!stats || count > 0 || start >= least, "the end at {start} after {least}");
        }
        // One that ends within the kernel's size does not ask.
        let count = reader.read_at(&mut found[..1], size).unwrap();
        assert!(count == 0 || found[0] != 0, "a zero at {size}");
    };
    let [first, second, third] = &readers;
    let looker = || drop(hold(path));
    beside(looker, || {
        beside(
            || follow(first, true),
            || {
                beside(
                    || follow(second, false),
                    || beside(|| follow(third, false), || change(&least_size)),
                )
            },
        );
    });
}

#[test]
fn followers_of_a_growing_file_find_no_zeros_at_its_end() {
    let cluster = cluster!(mounts: 2);
    for mount in 0..2 {
        let name = mount.to_string();
        fs::write(cluster.mount(1).join(&name), "!").unwrap();
        assert_no_zeros(&cluster.mount(0).join(&name), |least_size| {
            let mut log =
                File::options().append(true).open(cluster.mount(mount).join(&name)).unwrap();
            for round in 1..=1000 {
                log.write_all(b"a record").unwrap();
                least_size.store(1 + 8 * round, SeqCst);
                thread::sleep(Duration::from_micros(500));
            }
        });
    }
}

#[test]
fn readers_of_a_file_that_is_cut_and_written_again_find_no_zeros() {
    let cluster = cluster!(mounts: 2);
    for mount in 0..2 {
        let name = mount.to_string();
        fs::write(cluster.mount(1).join(&name), "!").unwrap();
        assert_no_zeros(&cluster.mount(0).join(&name), |_| {
            for round in 0..300 {
                let mut file = File::options();
                let file = file.write(true).open(cluster.mount(mount).join(&name)).unwrap();
                file.set_len(0).unwrap();
                file.write_all_at(&vec![1; round * 7919 % 20_000], 0).unwrap();
            }
        });
    }
}

/// The kernel takes each append to have gone to the end that it last knew, which is then too far.
#[test]
fn readers_of_a_log_that_another_mount_cuts_find_no_zeros_after_their_own_mounts_appends() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    fs::write(&there, "!").unwrap();
    let reader = File::open(&here).unwrap();
    let read = || {
        let mut found = [1; 40];
        // It ends within the kernel's size, and so does not ask.
        reader.read_at(&mut found, 0).unwrap();
        assert!(!found.contains(&0), "{found:?}");
    };
    let mut log = File::options().append(true).open(&here).unwrap();
    let rotator = File::options().write(true).open(&there).unwrap();
    beside(read, || {
        beside(read, || {
            for _ in 0..1000 {
                log.write_all(&[1; 100]).unwrap();
                rotator.set_len(1).unwrap();
                log.write_all(b"a record").unwrap();
                read();
            }
        });
    });
}

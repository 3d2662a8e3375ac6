//! `sendfile` gives the file's bytes and no others, also while the kernel takes no size from a reply.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use memmap2::{Advice, Mmap, MmapOptions};
use rustix::fs::{FallocateFlags, fallocate, sendfile};
use rustix::io::Errno;
use shoal_local::Role;
use shoal_testkit::{TestCluster, cluster, eventually, open};

use super::mappings::map;
use super::page_cache::beside;
use super::readers::{sent, splices_directly, unless_splice_is_direct};
use super::{
    Daemon, PAGE, can_map_shared, errno, on_both, remount_by, spawn_until_in, with_own_descriptors,
};

const PATIENCE: Duration = Duration::from_secs(60);

/// Sends a file of sevens until its end or an error, and returns how many there were.
#[track_caller]
fn send_sevens(cluster: &TestCluster, source: &File) -> Result<usize, Errno> {
    let (copy, mut offset) = (cluster.scratch("copy"), 0);
    let sink = File::create(&copy).unwrap();
    let mut counts = std::iter::repeat_with(|| sendfile(&sink, source, Some(&mut offset), 1 << 20));
    let end = counts.find(|it| !matches!(it, Ok(1..))).unwrap();
    let bytes = fs::read(copy).unwrap();
    assert_eq!(bytes.iter().position(|it| *it != 7), None, "of {} bytes", bytes.len());
    end.and(Ok(bytes.len()))
}

/// A fetch that waits for a call which waits for its pages ends only by giving up. No program need see that, since
/// the kernel tries again.
#[track_caller]
fn assert_no_fetch_has_stalled(cluster: &TestCluster) {
    let log = fs::read_to_string(&cluster.node("mount0").log).unwrap();
    assert_eq!(log.matches(GIVING_UP).count(), 0);
}

const GIVING_UP: &str = "a splice has waited in vain";

/// What a call gives that meets a cut to `size` beside its own mount's change.
fn refusal(cluster: &TestCluster, size: usize) -> Result<usize, Errno> {
    if splices_directly(cluster) { Ok(size) } else { Err(Errno::INVAL) }
}

#[test]
fn sendfile_that_follows_two_mounts_records_sends_no_zeros_for_an_earlier_one() {
    const RECORD: [u8; 8] = [7; 8];
    const RECORDS: u64 = 500;
    let cluster = cluster!(mounts: 3);
    let follow = |name: String| {
        let [first, second, third] = [0, 1, 2].map(|it| cluster.mount(it).join(&name));
        let early = File::create(first).unwrap();
        let late = File::options().write(true).custom_flags(libc::O_DSYNC).open(second).unwrap();
        let (source, copy) = (File::open(third).unwrap(), cluster.scratch(&name));
        let (sink, len) = (File::create(&copy).unwrap(), RECORDS * RECORD.len() as u64);
        thread::scope(|scope| {
            let writer = scope.spawn(|| {
                let places = (0..len).step_by(RECORD.len());
                let turns = places.zip([&early, &late].into_iter().cycle());
                turns.for_each(|(at, file)| file.write_all_at(&RECORD, at).unwrap());
            });
            let mut is_last = false;
            while !is_last {
                is_last = writer.is_finished();
                source.metadata().unwrap();
                sendfile(&sink, &source, None, PAGE).unwrap();
            }
        });
        let bytes = fs::read(copy).unwrap();
        assert_eq!((bytes.iter().position(|it| *it != 7), bytes.len() as u64), (None, len));
    };
    thread::scope(|scope| {
        for job in 0..8 {
            scope.spawn(move || (0..3).for_each(|round| follow(format!("{job}.{round}"))));
        }
    });
}

/// A write that ends during a fetch has the kernel disregard that the fetch was short.
fn sendfile_stops_at_a_cut_beside_writes(is_writable: bool, rounds: u32) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let send = |round: u32| {
        let ([here, there], copy) =
            (on_both(&cluster, &round.to_string()), cluster.scratch("copy"));
        fs::write(&there, [7; 70_000]).unwrap();
        let source = File::options().read(true).write(is_writable).open(&here).unwrap();
        let writer = File::options().write(true).open(&here).unwrap();
        open(&there).set_len(20_000).unwrap();
        let has_written = OnceLock::new();
        let write = || _ = has_written.set(writer.write_at(&[7], 0).unwrap());
        beside(write, || {
            // From then on the daemon knows of the cut, and the kernel does not.
            has_written.wait();
            let sink = File::create(&copy).unwrap();
            assert_eq!(sendfile(&sink, &source, None, 1 << 20), Ok(20_000), "round {round}");
            assert!(fs::read(&copy).unwrap() == [7; 20_000]);
        });
    };
    with_own_descriptors(|| (0..rounds).for_each(send));
    assert_no_fetch_has_stalled(&cluster);
}

#[test]
fn a_fetch_that_finds_a_cut_and_a_write_to_its_page_do_not_wait_for_each_other() {
    sendfile_stops_at_a_cut_beside_writes(false, 60);
}

#[test]
fn a_writers_first_sendfile_beside_its_own_mounts_writes_gives_nothing_past_another_mounts_cut() {
    sendfile_stops_at_a_cut_beside_writes(true, 15);
}

/// The append drops only the last page. So the earlier ones are in the call's pipe when a fetch finds the cut.
#[test]
fn sendfile_gives_no_zeros_after_an_append_and_another_mounts_cut() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    with_own_descriptors(|| {
        for round in 0..10 {
            let [here, there] = on_both(&cluster, &round.to_string());
            fs::write(&there, [7; 30_000]).unwrap();
            let source = File::open(&here).unwrap();
            let mut appender = File::options().append(true).open(&here).unwrap();
            assert!(sent(&cluster, &source) == [7; 30_000]);
            appender.write_all(&[7; 5000]).unwrap();
            open(&there).set_len(11_666).unwrap();
            // Until its next `stat`, a reader may be given old pages.
            let copy = sent(&cluster, &source);
            assert!(copy.len() >= 11_666 && !copy.contains(&0), "round {round}");
        }
    });
}

#[test]
fn sendfile_gives_no_zeros_beside_stats_of_a_file_that_another_mount_makes_longer() {
    let (cluster, mut names) = (cluster!(mounts: 2), (0..).map(|it: u32| it.to_string()));
    let is_right = |name: String| {
        let [here, there] = on_both(&cluster, &name);
        fs::write(&there, [7; 10]).unwrap();
        let (source, writer) = (File::open(&here).unwrap(), open(&there));
        let mut has_zeros = false;
        let send = || has_zeros |= sent(&cluster, &source).contains(&0);
        beside(send, || {
            for end in (10..2000).step_by(10) {
                writer.write_all_at(&[7; 10], end).unwrap();
                source.metadata().unwrap();
            }
        });
        !has_zeros
    };
    // A call that loses its core with the last page in hand may still give zeros.
    let are_right = || is_right(names.next().unwrap());
    with_own_descriptors(|| eventually("no call gives zeros", 2 * PATIENCE, are_right));
}

/// Runs `during` while `call` waits for a paused mapper, once it has given `path` this `size`.
fn while_held_up<T>(
    cluster: &TestCluster,
    call: impl FnOnce() + Send,
    (path, size): (&Path, u64),
    during: impl FnOnce() -> T,
) -> T {
    cluster.pause("mount2");
    thread::scope(|threads| {
        threads.spawn(call);
        eventually("it has its size", PATIENCE, || fs::metadata(path).unwrap().len() == size);
        let outcome = during();
        cluster.resume("mount2");
        outcome
    })
}

/// Has a third mount map a new file of 30,000 sevens, and gives `story` that file as the other two see it.
fn beside_a_mapper(story: impl FnOnce(&TestCluster, &Path, &Path) + Send) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 3);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        fs::write(&there, [7; 30_000]).unwrap();
        let mapping = map(&open(cluster.mount(2).join("file")));
        assert_eq!(mapping[0], 7);
        story(&cluster, &here, &there);
    });
}

/// The kernel sends the append at its old size, and takes that for right when the append returns.
#[test]
fn sendfile_gives_no_zeros_after_one_that_met_an_append_to_a_cut_file() {
    beside_a_mapper(|cluster, here, there| {
        let (source, refusal) = (File::open(here).unwrap(), refusal(cluster, 20_100));
        let mut appender = File::options().append(true).open(here).unwrap();
        open(there).set_len(20_000).unwrap();
        let append = || appender.write_all(&[7; 100]).unwrap();
        let outcomes = while_held_up(cluster, append, (there, 20_100), || {
            let first = send_sevens(cluster, &source);
            // The kernel has the right size now, but will not keep it.
            assert_eq!(source.metadata().unwrap().len(), 20_100);
            [first, send_sevens(cluster, &source)]
        });
        assert_eq!(send_sevens(cluster, &source), Ok(20_100));
        assert_eq!(outcomes, [refusal; 2]);
        assert_no_fetch_has_stalled(cluster);
    });
}

/// The daemon finds no FUSE passthrough, as before Linux 6.9.
fn remount_without_twins(cluster: &TestCluster) -> Daemon {
    const FUSE_DEV_IOC_BACKING_OPEN: u32 = 0x4010_e501;
    let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let load = |offset| step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, offset, 0);
    let skip_unless = |value, count| step(libc::BPF_JMP | libc::BPF_JEQ, value, count);
    let mut steps = [
        load(0),
        skip_unless(libc::SYS_ioctl as u32, 3),
        load(24),
        skip_unless(FUSE_DEV_IOC_BACKING_OPEN, 1),
        step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOTTY as u32, 0),
        step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let confine = move || {
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        // SAFETY: the kernel copies the filter.
        let set = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &filter) };
        Ok(nix::Error::result(set).map(drop)?)
    };
    // SAFETY: the closure makes one system call.
    remount_by(cluster, "rw", |mount| unsafe { mount.pre_exec(confine) }.spawn())
}

#[test]
fn without_twins_a_splice_that_would_give_zeros_is_refused_and_a_page_fault_is_not() {
    beside_a_mapper(|cluster, here, there| {
        let _daemon = remount_without_twins(cluster);
        let (source, refusal) = (File::open(here).unwrap(), refusal(cluster, 20_100));
        // SAFETY: no page is touched.
        assert_eq!(errno(unsafe { Mmap::map(&source) }), libc::ENODEV);
        let mut appender = File::options().append(true).open(here).unwrap();
        open(there).set_len(20_000).unwrap();
        let append = || appender.write_all(&[7; 100]).unwrap();
        let (outcome, fault) = while_held_up(cluster, append, (there, 20_100), || {
            // SAFETY: the fault's error is the call's.
            let pages = unsafe { MmapOptions::new().len(20_000).map_copy_read_only(&source) };
            (send_sevens(cluster, &source), pages.unwrap().advise(Advice::PopulateRead))
        });
        assert_eq!((outcome, fault.is_ok()), (refusal, true));
    });
}

/// No other mount has cut the file, so nothing is refused.
#[test]
fn sendfile_gives_all_of_a_file_during_its_own_mounts_append_and_allocation() {
    beside_a_mapper(|cluster, here, there| {
        let source = File::open(here).unwrap();
        let mut writer = File::options().append(true).open(here).unwrap();
        let send = || send_sevens(cluster, &source).unwrap();
        let append = || writer.write_all(&[7; 100]).unwrap();
        assert!(while_held_up(cluster, append, (there, 30_100), send) >= 30_000);
        let allocate = || fallocate(&writer, FallocateFlags::empty(), 0, 40_000).unwrap();
        let copy = while_held_up(cluster, allocate, (there, 40_000), || sent(cluster, &source));
        assert!(copy.starts_with(&[7; 30_100]));
    });
}

/// The kernel takes no smaller size during `resize`, which leaves the file 40,000 bytes long.
fn sendfile_is_refused_after_a_cut_during(resize: impl Fn(&File) + Sync) {
    beside_a_mapper(|cluster, here, there| {
        let (source, refusal) = (File::open(here).unwrap(), refusal(cluster, 100));
        let (ours, theirs) = (File::options().write(true).open(here).unwrap(), open(there));
        let outcome = thread::scope(|threads| {
            while_held_up(
                cluster,
                || resize(&ours),
                (there, 40_000),
                || {
                    threads.spawn(|| theirs.set_len(100).unwrap());
                    eventually("it is cut", PATIENCE, || {
                        source.read_at(&mut [0], 100).unwrap() == 0
                    });
                    send_sevens(cluster, &source)
                },
            )
        });
        assert_eq!([outcome, send_sevens(cluster, &source)], [refusal, Ok(100)]);
        assert_no_fetch_has_stalled(cluster);
    });
}

#[test]
fn sendfile_is_not_interrupted_after_a_cut_during_its_own_mounts_allocation() {
    sendfile_is_refused_after_a_cut_during(|it| {
        fallocate(it, FallocateFlags::empty(), 0, 40_000).unwrap();
    });
}

#[test]
fn sendfile_is_not_interrupted_after_a_cut_during_its_own_mounts_truncation() {
    sendfile_is_refused_after_a_cut_during(|it| it.set_len(40_000).unwrap());
}

#[test]
fn sendfile_is_not_interrupted_while_its_own_mounts_cut_waits_for_a_paused_mapper() {
    beside_a_mapper(|cluster, here, there| {
        let source = File::open(here).unwrap();
        let cutter = File::options().write(true).open(here).unwrap();
        let cut = || cutter.set_len(100).unwrap();
        let outcome = while_held_up(cluster, cut, (there, 100), || send_sevens(cluster, &source));
        assert!(matches!(outcome, Ok(100) | Err(Errno::INTR)), "{outcome:?}");
        unless_splice_is_direct("own-cut-stalls-sendfile", cluster, || {
            let log = fs::read_to_string(&cluster.node("mount0").log).unwrap();
            assert_eq!(log.contains(GIVING_UP), outcome.is_err());
            outcome.map(drop).map_err(|error| format!("it gives {error}"))
        });
    });
}

/// Cuts a file through mount `cutter` while its pages are in a pipe, and returns whether they still hold only sevens.
fn outlasts_a_cut(cluster: &TestCluster, cutter: usize) -> bool {
    let paths = on_both(cluster, "file");
    fs::write(&paths[1], [7; 30_000]).unwrap();
    let (source, (mut output, input)) = (File::open(&paths[0]).unwrap(), io::pipe().unwrap());
    assert_eq!(sendfile(&input, &source, None, 30_000), Ok(30_000));
    File::options().write(true).open(&paths[cutter]).unwrap().set_len(20_000).unwrap();
    assert_eq!(source.metadata().unwrap().len(), 20_000);
    let mut bytes = [0; 30_000];
    output.read_exact(&mut bytes).unwrap();
    bytes == [7; 30_000]
}

#[test]
fn a_cut_puts_no_zeros_into_what_has_been_spliced() {
    let cluster = cluster!(mounts: 2);
    assert!(outlasts_a_cut(&cluster, 0));
    unless_splice_is_direct("sendfile-gives-zeros-after-a-cut", &cluster, || {
        outlasts_a_cut(&cluster, 1).then_some(()).ok_or("another mount's cut has".into())
    });
}

/// Too long for a shard to hold, and short enough for one fetch.
const STORED: usize = 100_000;

/// Paused object servers keep a `sendfile` of `source` in its fetch, while `meet` runs. Returns its outcome.
fn send_slowly<'env>(
    cluster: &'env TestCluster,
    source: &'env File,
    meet: impl for<'scope> FnOnce(&'scope thread::Scope<'scope, 'env>),
) -> Result<usize, Errno> {
    let servers = cluster.names(Role::Object);
    servers.iter().for_each(|it| cluster.pause(it));
    thread::scope(|threads| {
        let sender = spawn_until_in(threads, "folio_wait_bit", || send_sevens(cluster, source));
        let met = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| meet(threads)));
        servers.iter().for_each(|it| cluster.resume(it));
        met.unwrap();
        sender.join().unwrap()
    })
}

/// Waits until the daemon waits for a fetch, to drop its pages.
fn await_drop(cluster: &TestCluster) {
    let tasks = format!("/proc/{}/task", cluster.local().pid(cluster.node("mount0")).unwrap());
    eventually("the daemon waits for a page", PATIENCE, || {
        let tasks = fs::read_dir(&tasks).unwrap().flatten();
        let mut stacks = tasks.flat_map(|it| fs::read_to_string(it.path().join("stack")));
        stacks.any(|it| it.contains("fuse_reverse_inval_inode"))
    });
}

/// Each append would give the kernel its old size back, and waits for the page that the fetch holds.
#[test]
fn a_fetch_that_finds_a_cut_and_the_appends_of_its_mount_do_not_wait_for_each_other() {
    let cluster = cluster!(mounts: 2);
    if !can_map_shared() || splices_directly(&cluster) {
        return;
    }
    let [here, there] = on_both(&cluster, "log");
    with_own_descriptors(|| {
        fs::write(&there, [7; STORED]).unwrap();
        // The kernel itself waits for the page at its own end, so that is far beyond the fetch.
        open(&there).set_len(1 << 30).unwrap();
        let source = File::open(&here).unwrap();
        let appender = File::options().append(true).open(&here).unwrap();
        let append = || (&appender).write_all(&[7; 10]).unwrap();
        open(&there).set_len(90_000).unwrap();
        append();
        let outcome = send_slowly(&cluster, &source, |threads| {
            threads.spawn(|| (0..100).for_each(|_| append()));
            await_drop(&cluster);
        });
        assert!(matches!(outcome, Ok(90_010..=91_010) | Err(Errno::INVAL)), "{outcome:?}");
        assert_eq!(source.metadata().unwrap().len(), 91_010);
        assert_eq!(send_sevens(&cluster, &source), Ok(91_010));
    });
    assert_no_fetch_has_stalled(&cluster);
}

/// A `stat` gives the kernel the smaller size, and waits for the fetch's pages. An append that ends meanwhile gives
/// the old size back, so the fetch needs another `stat`.
#[test]
fn no_fetch_stalls_beside_stats_and_appends_of_a_log_that_another_mount_keeps_cutting() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    with_own_descriptors(|| {
        fs::write(&there, [7; 20_000]).unwrap();
        let (source, sink) = (File::open(&here).unwrap(), File::create(cluster.scratch("sink")));
        let (mut appender, sink) =
            (File::options().append(true).open(&here).unwrap(), sink.unwrap());
        let cutter = File::options().write(true).open(&there).unwrap();
        let send = || {
            let outcome = sendfile(&sink, &source, Some(&mut 19_999), 1 << 20);
            assert!(matches!(outcome, Ok(_) | Err(Errno::INVAL)), "{outcome:?}");
        };
        let cut = || (0..100).for_each(|_| cutter.set_len(20_000).unwrap());
        let stat = || _ = source.metadata().unwrap();
        beside(|| appender.write_all(&[7; 100]).unwrap(), || beside(stat, || beside(send, cut)));
    });
    assert_no_fetch_has_stalled(&cluster);
}

/// The `stat` must drop the fetch's last page before the kernel may grow, and a fetch may wait for the cut's reply.
#[test]
fn a_mounts_own_cut_is_answered_while_its_sendfile_holds_up_another_mounts_append() {
    const CUT: usize = 22 * PAGE;
    let cluster = cluster!(mounts: 2);
    if !can_map_shared() || splices_directly(&cluster) {
        return;
    }
    let [here, there] = on_both(&cluster, "log");
    with_own_descriptors(|| {
        fs::write(&there, [7; STORED]).unwrap();
        let source = File::open(&here).unwrap();
        let cutter = File::options().write(true).open(&here).unwrap();
        File::options().append(true).open(&there).unwrap().write_all(&[7; 100]).unwrap();
        let outcome = send_slowly(&cluster, &source, |threads| {
            threads.spawn(|| source.metadata().unwrap());
            await_drop(&cluster);
            spawn_until_in(threads, "truncate_inode_pages", || cutter.set_len(CUT as u64).unwrap());
        });
        assert_eq!([outcome, send_sevens(&cluster, &source)], [Ok(CUT); 2]);
    });
    assert_no_fetch_has_stalled(&cluster);
}

/// A paused third mapper keeps `resize` from returning, while another mount writes beyond the new end.
fn sendfile_follows_a_write_during(resize: impl Fn(&File, u64) + Sync) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 3);
    with_own_descriptors(|| {
        fs::write(cluster.mount(0).join("file"), [7; PAGE]).unwrap();
        let [ours, theirs, third] = [0, 1, 2].map(|it| open(cluster.mount(it).join("file")));
        let (mapping, middle) = (map(&third), 2 * PAGE as u64);
        assert_eq!(sent(&cluster, &ours), mapping[..]);
        let is_whole = || sent(&cluster, &ours) == [[7; PAGE], [0; PAGE], [8; PAGE]].concat();
        cluster.pause("mount2");
        thread::scope(|threads| {
            let resizer = threads.spawn(|| resize(&ours, middle));
            eventually("it is resized", PATIENCE, || theirs.metadata().unwrap().len() == middle);
            threads.spawn(|| theirs.write_all_at(&[8; PAGE], middle).unwrap());
            eventually("the write shows", PATIENCE, is_whole);
            let has_returned = resizer.is_finished();
            cluster.resume("mount2");
            assert!(!has_returned, "it showed only after the call");
        });
        assert!(is_whole(), "the call's reply has hidden the write");
    });
}

#[test]
fn sendfile_reaches_what_another_mount_writes_during_an_allocation() {
    sendfile_follows_a_write_during(|file, size| {
        fallocate(file, FallocateFlags::empty(), 0, size).unwrap();
    });
}

#[test]
fn sendfile_reaches_what_another_mount_writes_during_a_truncation() {
    sendfile_follows_a_write_during(|file, size| file.set_len(size).unwrap());
}

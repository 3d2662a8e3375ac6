//! `sendfile` gives the file's bytes and no others, also while the kernel takes no size from a reply.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate, sendfile};
use rustix::io::Errno;
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{TestCluster, cluster, eventually, open};

use super::mappings::map;
use super::page_cache::beside;
use super::readers::{sent, unless_splice_is_direct};
use super::{PAGE, can_map_shared, on_both, with_own_descriptors};

const PATIENCE: Duration = Duration::from_secs(60);

/// A write that ends during a fetch has the kernel disregard that the fetch was short. Returns how long the call took.
fn send_after_a_cut_beside_writes(
    cluster: &TestCluster,
    round: u32,
    is_writable: bool,
) -> Duration {
    let ([here, there], copy) = (on_both(cluster, &round.to_string()), cluster.scratch("copy"));
    fs::write(&there, [7; 70_000]).unwrap();
    let source = File::options().read(true).write(is_writable).open(&here).unwrap();
    let writer = File::options().write(true).open(&here).unwrap();
    open(&there).set_len(20_000).unwrap();
    let (has_written, mut time) = (OnceLock::new(), Duration::ZERO);
    let write = || _ = has_written.set(writer.write_at(&[7], 0).unwrap());
    beside(write, || {
        // From then on the daemon knows of the cut, and the kernel does not.
        has_written.wait();
        let (sink, began) = (File::create(&copy).unwrap(), Instant::now());
        assert_eq!(sendfile(&sink, &source, None, 1 << 20), Ok(20_000), "round {round}");
        time = began.elapsed();
        assert!(fs::read(&copy).unwrap() == [7; 20_000]);
    });
    time
}

fn sendfile_stops_at_a_cut_beside_writes(is_writable: bool) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    with_own_descriptors(|| {
        for round in 0..15 {
            send_after_a_cut_beside_writes(&cluster, round, is_writable);
        }
    });
}

/// A fetch that waits for a write which waits for its pages gives up only after a lease.
#[test]
fn a_fetch_that_finds_a_cut_and_a_write_to_its_page_do_not_wait_for_each_other() {
    if !can_map_shared() {
        return;
    }
    let (cluster, mut rounds) = (cluster!(mounts: 2), 0..);
    let is_prompt = |round| send_after_a_cut_beside_writes(&cluster, round, false) < LEASE;
    // A busy machine can make any round slow.
    let are_prompt = || rounds.by_ref().take(60).all(is_prompt);
    with_own_descriptors(|| eventually("neither waits", 2 * PATIENCE, are_prompt));
}

#[test]
fn a_readers_sendfile_beside_its_own_mounts_writes_gives_nothing_past_another_mounts_cut() {
    sendfile_stops_at_a_cut_beside_writes(false);
}

#[test]
fn a_writers_first_sendfile_beside_its_own_mounts_writes_gives_nothing_past_another_mounts_cut() {
    sendfile_stops_at_a_cut_beside_writes(true);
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

/// The kernel takes no smaller size during the allocation.
#[test]
fn sendfile_is_not_interrupted_after_a_cut_during_its_own_mounts_allocation() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 3);
    with_own_descriptors(|| {
        let [here, there] = on_both(&cluster, "file");
        fs::write(&there, [7; 30_000]).unwrap();
        let mapping = map(&open(cluster.mount(2).join("file")));
        assert_eq!(mapping[0], 7);
        let (source, sink) = (File::open(&here).unwrap(), File::create(cluster.scratch("sink")));
        let (ours, theirs) = (File::options().write(true).open(&here).unwrap(), open(&there));
        let allocate = || fallocate(&ours, FallocateFlags::empty(), 0, 40_000).unwrap();
        let count = thread::scope(|threads| {
            while_held_up(&cluster, allocate, (&there, 40_000), || {
                threads.spawn(|| theirs.set_len(100).unwrap());
                eventually("it is cut", PATIENCE, || source.read_at(&mut [0], 100).unwrap() == 0);
                sendfile(sink.unwrap(), &source, None, 1 << 20)
            })
        });
        assert!(matches!(count, Ok(100) | Err(Errno::INTR)), "{count:?}");
        unless_splice_is_direct("sendfile-stalls-a-rotated-log", &cluster, || {
            count.map(drop).map_err(|error| format!("it gives {error}"))
        });
    });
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

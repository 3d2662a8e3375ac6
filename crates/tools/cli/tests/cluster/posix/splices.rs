//! `sendfile` gives the file's bytes and no others, also while the kernel takes no size from a reply.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate, sendfile};
use rustix::io::retry_on_intr;
use shoal_testkit::{cluster, eventually, open};

use super::mappings::map;
use super::page_cache::beside;
use super::readers::sent;
use super::{PAGE, can_map_shared, on_both, with_own_descriptors};

/// A write that ends during a fetch has the kernel disregard that the fetch was short.
fn sendfile_stops_at_a_cut_beside_writes(is_writable: bool) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let copy = cluster.scratch("copy");
    with_own_descriptors(|| {
        for round in 0..15 {
            let [here, there] = on_both(&cluster, &round.to_string());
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
                // A daemon that gets no core for seconds refuses with `EINTR`.
                let count = retry_on_intr(|| sendfile(&sink, &source, None, 1 << 20));
                assert_eq!(count, Ok(20_000), "round {round}");
                assert!(fs::read(&copy).unwrap() == [7; 20_000]);
            });
        }
    });
}

#[test]
fn a_readers_sendfile_beside_its_own_mounts_writes_gives_nothing_past_another_mounts_cut() {
    sendfile_stops_at_a_cut_beside_writes(false);
}

#[test]
fn a_writers_first_sendfile_beside_its_own_mounts_writes_gives_nothing_past_another_mounts_cut() {
    sendfile_stops_at_a_cut_beside_writes(true);
}

/// A paused third mapper keeps `resize` from returning, while another mount writes beyond the new end.
fn sendfile_follows_a_write_during(resize: impl Fn(&File, u64) + Sync) {
    const PATIENCE: Duration = Duration::from_secs(60);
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

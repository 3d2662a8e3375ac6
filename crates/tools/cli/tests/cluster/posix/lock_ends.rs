//! The end of a lock waits for its node's stores. No other close does, and nobody is refused for that wait.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use memmap2::MmapMut;
use shoal_testkit::{TestCluster, cluster, known_bug, open};

use super::mappings::map;
use super::{PAGE, can_map_shared, on_both, with_own_descriptors};

/// A `flock` that only the result keeps, of which no page is touched.
fn lock_by_mapping(path: &Path) -> MmapMut {
    let lock = open(path);
    lock.lock().unwrap();
    map(&lock)
}

/// One page, which each of these mounts has fetched.
fn shared_page(cluster: &TestCluster, mounts: [usize; 2]) -> [MmapMut; 2] {
    for name in ["data", "lock"] {
        fs::write(cluster.mount(0).join(name), [0; PAGE]).unwrap();
    }
    let mappings = mounts.map(|it| map(&open(cluster.mount(it).join("data"))));
    assert!(mappings.iter().all(|it| it[0] == 0));
    mappings
}

#[test]
fn a_lock_that_an_untouched_mapping_has_kept_passes_on_the_stores_of_another_file() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "lock");
    with_own_descriptors(|| {
        let [mut stored, loaded] = shared_page(&cluster, [0, 1]);
        for round in 1..=20 {
            let keeper = lock_by_mapping(&here);
            stored[0] = round;
            drop(keeper);
            let next = open(&there);
            next.lock().unwrap();
            assert_eq!(loaded[0], round);
        }
    });
}

#[test]
fn a_lock_whose_end_waits_for_a_paused_mapper_is_not_refused_to_the_next() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 3);
    let [here, there] = on_both(&cluster, "lock");
    with_own_descriptors(|| {
        let [mut stored, loaded] = shared_page(&cluster, [0, 2]);
        let (keeper, next) = (lock_by_mapping(&here), open(&there));
        stored[0] = keeper[0] + 1;
        cluster.pause("mount2");
        drop(keeper);
        thread::sleep(Duration::from_secs(4));
        let has_returned = AtomicBool::new(false);
        let is_prompt = thread::scope(|threads| {
            threads.spawn(|| {
                next.try_lock().unwrap();
                has_returned.store(true, Relaxed);
                assert_eq!(loaded[0], 1);
            });
            thread::sleep(Duration::from_secs(2));
            let is_prompt = has_returned.load(Relaxed);
            cluster.resume("mount2");
            is_prompt
        });
        known_bug::always("nonblocking-flock-waits-30-s", || {
            is_prompt.then_some(()).ok_or("it waits for as long as the mapper is paused".into())
        });
    });
}

#[test]
fn a_call_that_ends_no_lock_does_not_wait_for_the_mappers_of_another_file() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let input = cluster.mount(0).join("lock");
    with_own_descriptors(|| {
        let [mut stored, _theirs] = shared_page(&cluster, [0, 1]);
        let [holder, sharer, reader] = [(); 3].map(|()| File::open(&input).unwrap());
        holder.lock_shared().unwrap();
        let witness = open(cluster.mount(1).join("witness"));
        witness.lock().unwrap();
        stored[0] = 1;
        cluster.pause("mount1");
        drop(reader);
        let shared = sharer.lock_shared();
        cluster.resume("mount1");
        shared.unwrap();
        let saved = witness.write_all_at(b"!", 0).and_then(|()| witness.sync_all());
        saved.expect("a call has waited until the mapper's eviction");
    });
}

#[test]
fn a_signal_ends_a_non_blocking_calls_wait_for_a_lock_that_is_ending() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 3);
    let [here, there] = on_both(&cluster, "lock");
    with_own_descriptors(|| {
        // First, since a child that inherits the paused mount's file would wait for its flush.
        let mut rival = Command::new("sh");
        rival.args(["-c", "read go; timeout --foreground -sKILL 2 flock -n $0 true"]);
        let mut rival = rival.arg(&there).stdin(Stdio::piped()).spawn().unwrap();
        let [mut stored, _theirs] = shared_page(&cluster, [0, 2]);
        let witness = open(cluster.mount(2).join("witness"));
        witness.lock().unwrap();
        let keeper = lock_by_mapping(&here);
        stored[0] = 1;
        cluster.pause("mount2");
        drop(keeper);
        thread::sleep(Duration::from_secs(2));
        drop(rival.stdin.take());
        let is_refused = !rival.wait().unwrap().success();
        cluster.resume("mount2");
        let saved = witness.write_all_at(b"!", 0).and_then(|()| witness.sync_all());
        saved.expect("the killed call has waited until the mapper's eviction");
        assert!(is_refused);
    });
}

#[test]
fn a_closed_files_lock_is_not_refused_while_a_bystanders_stores_are_saved() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let ([here, there], is_done) = (on_both(&cluster, "lock"), AtomicBool::new(false));
    with_own_descriptors(|| {
        let large = open(cluster.mount(0).join("large"));
        large.set_len(64 << 20).unwrap();
        let mut stored = map(&large);
        let mut store = || stored.chunks_mut(PAGE).for_each(|it| it.fill(it[0].wrapping_add(1)));
        store();
        let pass_on = |_| {
            let (first, next) = (File::create(&here)?, File::open(&there)?);
            first.lock()?;
            drop(first);
            Ok(next.try_lock()?)
        };
        let passed: std::io::Result<()> = thread::scope(|threads| {
            threads.spawn(|| {
                while !is_done.load(Relaxed) {
                    store();
                }
            });
            let passed = (0..3).try_for_each(pass_on);
            is_done.store(true, Relaxed);
            passed
        });
        passed.unwrap();
    });
}

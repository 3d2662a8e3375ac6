//! The end of a lock waits for its node's stores. No other close does, and nobody is refused for that wait.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use memmap2::MmapMut;
use shoal_testkit::{TestCluster, cluster, open};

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
        thread::scope(|threads| {
            threads.spawn(|| {
                next.try_lock().unwrap();
                assert_eq!(loaded[0], 1);
            });
            thread::sleep(Duration::from_secs(2));
            cluster.resume("mount2");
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

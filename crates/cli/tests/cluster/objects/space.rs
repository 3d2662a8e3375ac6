//! Space is given back, and only when nothing needs it.

use shoal_proto::time::EVICTION_TIMEOUT;
use shoal_testkit::cluster;

use super::*;

/// What 8 MiB take on three servers, labels and tables of contents included.
const KEPT_BYTES: u64 = 12 * MIB + MIB / 4;

#[test]
fn space_comes_back_from_unlinks_overwrites_and_dead_writers_but_not_from_slow_ones() {
    let cluster = cluster!(object: 3);
    let user = User::of(&cluster);
    write_files(&cluster, 1..13);
    user.write(0, 1, 8 * MIB).unwrap();
    let before = all_used_bytes(&cluster);
    let (dead, slow) = (User::of(&cluster), User::of(&cluster));
    let (lost, open) =
        (dead.begin(20, 20, 32 * MIB).unwrap(), slow.begin(21, 21, 8 * MIB).unwrap());
    eventually("uploads", PATIENCE, || all_used_bytes(&cluster) > before + 40 * MIB);
    std::mem::forget(lost);
    drop(dead);

    (1..13).for_each(|number| user.unlink(number));
    let found = cluster.json("fsck");
    assert!(found["orphan_objects"] != 0 && found["missing_objects"] == 0, "{found}");
    user.write(0, 2, 8 * MIB).unwrap();

    let limit = EVICTION_TIMEOUT + Duration::from_secs(120);
    eventually("collected", limit, || all_used_bytes(&cluster) <= 2 * KEPT_BYTES);
    slow.runtime.block_on(open.close()).unwrap();
    assert_whole_once_healthy(&cluster);
    assert_eq!(cluster.json("fsck")["orphan_objects"], 0);
    User::of(&cluster).check(0, 2, 8 * MIB).unwrap();
    User::of(&cluster).check(21, 21, 8 * MIB).unwrap();
}

#[test]
fn a_server_that_was_down_for_a_sweep_deletes_its_share_when_it_returns() {
    let cluster = cluster!(object: 3);
    write_files(&cluster, 0..6);
    // By now its fragments have been judged live, and it has no reason to ask again.
    std::thread::sleep(Duration::from_secs(10));
    cluster.pause("object2");
    let user = User::of(&cluster);
    (0..6).for_each(|number| user.unlink(number));
    let is_empty = |server| used_bytes(&cluster, server) == 0;
    eventually("swept", PATIENCE, || is_empty("object0") && is_empty("object1"));
    assert!(!is_empty("object2"));
    cluster.resume("object2");
    eventually("judged", PATIENCE, || is_empty("object2"));
}

#[test]
fn full_disks_give_enospc_lose_nothing_and_take_writes_again_after_an_unlink() {
    let cluster = cluster!(object: 3);
    reconfigure(&cluster, |config| config.capacity_bytes = Some(64 * MIB));
    let user = User::of(&cluster);
    let is_refused = |&number: &u64| match user.write(number, number, 8 * MIB) {
        Ok(()) => false,
        Err(errno) => errno == Errno::NoSpace || panic!("{errno}"),
    };
    let stored = (0..40).find(is_refused).expect("320 MiB went into 192");
    assert!(stored >= 12, "full after {stored} files");
    assert!(cluster.names(Role::Object).iter().all(|it| used_bytes(&cluster, it) <= 65 * MIB));
    let reader = User::of(&cluster);
    (0..stored).for_each(|number| reader.check(number, number, 8 * MIB).unwrap());

    (1..=stored).for_each(|number| user.unlink(number));
    eventually("room", PATIENCE, || all_used_bytes(&cluster) <= KEPT_BYTES);
    eventually("a write", PATIENCE, || user.write(50, 50, 32 * MIB).is_ok());
    User::of(&cluster).check(0, 0, 8 * MIB).unwrap();
    assert_whole_once_healthy(&cluster);
}

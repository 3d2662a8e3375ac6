//! Members whose disks have little room.

use std::time::Duration;

use shoal_raft::Wait;
use shoal_raft::disk::Disk;
use shoal_raft::memory::{MemoryDisk, Snapshots};

use crate::cluster::Cluster;
use crate::stories::three;

#[test]
fn a_member_with_no_room_for_two_tables_drops_the_old_and_catches_up() {
    let mut cluster = three();
    let old = cluster.copy_disk(2);
    cluster.run(5000);
    cluster.crash(2);
    old.set_room_for(Snapshots::OneCopy);
    cluster.restart_on(2, old);
    cluster.settle();
}

#[test]
fn a_member_keeps_its_old_table_while_dropping_it_would_make_no_room() {
    let mut cluster = three();
    cluster.run(5000);
    let (lines, old) = (cluster.saved_lines(2), cluster.copy_disk(2));
    cluster.run(5000);
    cluster.crash(2);
    old.set_room_for(Snapshots::None);
    cluster.restart_on(2, old.clone());
    cluster.run(20_000);
    assert!((lines / 2..=lines * 3 / 2).contains(&cluster.saved_lines(2)));
    old.set_room_for(Snapshots::OneCopy);
    cluster.settle();
}

#[test]
fn wedged_tables_are_replaced_one_at_a_time() {
    for wedged in [&[2][..], &[1, 2], &[0, 1], &[0, 1, 2]] {
        let mut cluster = three();
        cluster.run(3000);
        wedged.iter().for_each(|&node| cluster.nodes[node].disk.wedge());
        for left in (0..wedged.len()).rev() {
            cluster.run_until(|it| {
                assert!((0..3).filter(|&node| it.saved_lines(node) == 0).count() <= 1);
                it.nodes.iter().filter(|node| node.disk.is_full()).count() <= left
            });
        }
        cluster.settle();
    }
}

#[test]
fn the_last_of_three_wedged_members_goes_first_whoever_leads() {
    for placement in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
        let mut cluster = Cluster::found(1, 3, &placement);
        cluster.run(1000);
        cluster.nodes.iter().for_each(|node| node.disk.wedge());
        cluster.run_until(|it| it.nodes.iter().any(|node| !node.disk.is_full()));
        assert!(!cluster.nodes[2].disk.is_full(), "{placement:?}");
    }
}

/// It may drop its table all the same, but the survivor has all that it gives up.
#[test]
fn nothing_is_lost_if_a_disk_dies_while_a_wedged_table_is_replaced() {
    for (seed, alive_for) in (0..).zip((26_000..34_000).step_by(500)) {
        let mut cluster = Cluster::found_with(seed, 3, &[0, 1, 2], 64 << 20);
        let (victim, wedged) = (seed as usize % 2, if seed % 4 < 2 { 0..3 } else { 2..3 });
        cluster.run(3000);
        cluster.nodes[2].disk.set_room_for(Snapshots::OneCopy);
        cluster.nodes[wedged].iter().for_each(|node| node.disk.wedge());
        cluster.run(alive_for);
        cluster.crash(victim);
        cluster.run(40_000);
        cluster.restart_on(victim, MemoryDisk::default());
        cluster.run(60_000);
        cluster.settle();
    }
}

#[test]
fn a_table_that_is_dropped_for_room_takes_the_committed_log_along() {
    let mut cluster = three();
    cluster.run(1000);
    cluster.nodes[2].disk.wedge();
    cluster.nodes[2].disk.set_room_for(Snapshots::OneCopy);
    let (_, end) = cluster.logged(2);
    cluster.latency = Duration::from_millis(100);
    cluster.run_until(|it| it.saved_lines(2) == 0);
    cluster.run(50);
    assert!(cluster.saved_lines(2) == 0 && cluster.logged(2).0 + 20 >= end);
}

#[test]
fn a_newcomer_with_no_room_says_so_and_holds_up_nothing() {
    let (mut cluster, disk) = (Cluster::found(1, 4, &[0, 1, 2]), MemoryDisk::default());
    disk.set_room_for(Snapshots::None);
    cluster.restart_on(3, disk.clone());
    cluster.place(&[0, 1, 3]);
    assert!(cluster.run(40_000) > 1000);
    assert!(cluster.saved_lines(3) == 0 && cluster.saved_lines(2) > 1000);
    cluster.run_until(|it| it.status(3).is_some_and(|status| status.wait == Some(Wait::Disk)));
    disk.set_room_for(Snapshots::Any);
    cluster.settle();
}

#[test]
fn a_full_member_takes_no_entries_that_a_quorum_has_room_for_and_no_log_is_kept_for_it() {
    let mut cluster = three();
    cluster.nodes[2].disk.set_full(true);
    cluster.run(200);
    let (_, end) = cluster.logged(2);
    cluster.run(500);
    cluster.nodes[0].is_idle = true;
    cluster.run(10_000);
    assert_eq!(cluster.logged(2).1, end);
    assert!(cluster.logged(0).0 <= end);
    cluster.run_until(|it| it.logged(0).0 > end);
    cluster.nodes[2].disk.set_full(false);
    cluster.nodes[0].is_idle = false;
    cluster.settle();
}

#[test]
fn a_member_that_stays_full_is_sent_a_snapshot_which_is_without_what_was_deleted() {
    let mut cluster = three();
    cluster.nodes[2].disk.set_full(true);
    cluster.run(3000);
    let lines = cluster.saved_lines(2);
    cluster.run_until(|it| it.saved_lines(2) > lines);
}

#[test]
fn space_is_short_when_a_quorum_needs_a_full_member_which_still_takes_what_is_logged() {
    let mut cluster = three();
    cluster.nodes[2].disk.set_full(true);
    cluster.run(1000);
    cluster.crash(1);
    cluster.run(5000);
    assert_eq!(cluster.run(5000), 0);
    assert_eq!(cluster.status(0).unwrap().committed, cluster.logged(0).1);
}

#[test]
fn a_table_that_is_borrowed_slowly_from_a_busy_group_is_not_dropped_again() {
    let mut cluster = three();
    let old = cluster.copy_disk(2);
    cluster.run(60_000);
    cluster.crash(2);
    old.set_room_for(Snapshots::OneCopy);
    cluster.latency = Duration::from_millis(100);
    cluster.restart_on(2, old);
    cluster.run_until(|it| it.has_recovered(2));
}

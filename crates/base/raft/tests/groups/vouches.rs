//! A vouch gives up only what the missing disks held. The cluster reports any other line that is lost.

use shoal_raft::disk::{Applied, Disk, Membership, Position};
use shoal_raft::memory::MemoryDisk;
use shoal_raft::{Vouch, Wait};
use shoal_testkit::known_bug;

use crate::cluster::{Cluster, GROUP, ids};
use crate::ledger::lines;

/// A group of `size` after a power cut. The first `empty` members have started on empty disks.
fn emptied(seed: u64, size: usize, empty: usize) -> Cluster {
    let mut cluster = Cluster::found(seed, size, &Vec::from_iter(0..size));
    assert!(cluster.run(2000) > 0);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
    cluster.run(1000);
    (0..size).for_each(|node| cluster.crash(node));
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
    (0..empty).for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    cluster
}

/// Passes the vouch on at every heartbeat, as a server does. Returns how many lines were acknowledged.
fn keep_vouching(cluster: &mut Cluster, nodes: &[usize], vouch: &Vouch, millis: u64) -> u64 {
    let beat = |_| {
        nodes.iter().for_each(|&node| cluster.vouch_with(node, vouch));
        cluster.run(250)
    };
    (0..millis / 250).map(beat).sum()
}

#[test]
fn empty_members_wait_for_the_current_one_however_often_they_are_vouched_for() {
    for (size, empty, current) in [(3, 2, 2), (5, 3, 3), (5, 3, 4)] {
        for seed in 0..4 {
            let (mut cluster, vouch) = (emptied(seed, size, empty), Vouch::default());
            cluster.run(9000);
            cluster.start(current);
            cluster.run(500);
            cluster.nodes[current].is_paused = true;
            let mut nodes = Vec::from_iter(0..empty);
            let acknowledged = keep_vouching(&mut cluster, &nodes, &vouch, 15_000);
            assert_eq!((acknowledged, &cluster.breach), (0, &None));

            cluster.nodes[current].is_paused = false;
            nodes.push(current);
            assert!(keep_vouching(&mut cluster, &nodes, &vouch, 15_000) > 0);
            assert_eq!(cluster.breach, None);
        }
    }
}

#[test]
fn a_vouch_waits_for_the_answer_of_a_member_that_runs() {
    let mut cluster = emptied(1, 5, 4);
    let vouch = Vouch { running: ids(&[0, 1, 2, 3, 4]).into_iter().collect(), ..Vouch::default() };
    cluster.isolate(4);
    cluster.start(4);
    // Without it the others know of no membership.
    cluster.place_as_new(&[0, 1, 2, 3, 4]);
    cluster.run(9000);
    let acknowledged = keep_vouching(&mut cluster, &[0, 1, 2, 3], &vouch, 10_000);
    assert_eq!((acknowledged, &cluster.breach), (0, &None));

    cluster.cuts.clear();
    assert!(keep_vouching(&mut cluster, &[0, 1, 2, 3, 4], &vouch, 15_000) > 0);
    assert_eq!(cluster.breach, None);
}

#[test]
fn the_log_of_a_member_that_has_answered_is_given_up_once_that_member_is_called_lost() {
    let mut cluster = emptied(1, 3, 2);
    cluster.start(2);
    cluster.run(5000);
    cluster.crash(2);
    assert_eq!(keep_vouching(&mut cluster, &[0, 1], &Vouch::default(), 10_000), 0);

    cluster.write_off();
    let vouch = Vouch { lost: ids(&[2]).into_iter().collect(), ..Vouch::default() };
    assert!(keep_vouching(&mut cluster, &[0, 1], &vouch, 10_000) > 0);
}

#[test]
fn vouches_at_random_moments_lose_nothing_that_a_present_disk_holds() {
    for seed in 0..40 {
        let (size, empty) = [(3, 2), (5, 3), (5, 4)][seed as usize % 3];
        let (mut cluster, all) = (emptied(seed, size, empty), Vec::from_iter(0..size));
        let vouch = Vouch { running: ids(&all).into_iter().collect(), ..Vouch::default() };
        (empty..size).for_each(|node| cluster.start(node));
        for _ in 0..60 {
            let (node, span) = (cluster.rng.usize(..size), cluster.rng.u64(..1000));
            match cluster.rng.u8(..12) {
                0 => {
                    cluster.crash(node);
                    cluster.start(node);
                }
                1 | 2 => cluster.nodes[node].is_paused ^= true,
                _ => cluster.vouch_with(node, &vouch),
            }
            cluster.run(span);
        }
        cluster.nodes.iter_mut().for_each(|node| node.is_paused = false);
        let acknowledged = keep_vouching(&mut cluster, &all, &vouch, 20_000);
        assert_eq!((acknowledged > 0, &cluster.breach), (true, &None), "seed {seed}");
    }
}

/// By then the group's log is shorter than its own, or so much longer that it is sent a snapshot.
#[test]
fn a_member_that_was_written_off_keeps_a_copy_before_it_follows_and_waits_for_room_for_that() {
    for millis in [100, 20_000] {
        let mut cluster = emptied(1, 3, 2);
        cluster.start(2);
        cluster.run(5000);
        cluster.crash(2);
        cluster.write_off();
        let vouch = Vouch { lost: ids(&[2]).into_iter().collect(), ..Vouch::default() };
        assert!((0..80).any(|_| keep_vouching(&mut cluster, &[0, 1], &vouch, 250) > 0));
        cluster.run(millis);
        cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);

        let held = |disk: &MemoryDisk| (disk.logged(GROUP).1, lines(&disk.saved(GROUP).1));
        let before = held(&cluster.nodes[2].disk);
        assert!(!before.1.is_empty());
        cluster.nodes[2].disk.set_full(true);
        cluster.start(2);
        cluster.run(5000);
        assert!(held(&cluster.nodes[2].disk) == before);
        cluster.nodes[2].disk.set_full(false);
        cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
        cluster.settle();
        assert!(held(&cluster.nodes[2].disk.kept_copies()) == before);
    }
}

#[test]
fn a_member_that_was_written_off_and_has_lost_its_seat_keeps_a_copy_before_it_frees_its_space() {
    for moves_first in [false, true] {
        let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
        let unseat = |cluster: &mut Cluster| {
            cluster.place(&[0, 1, 3]);
            cluster.run_until(|it| it.has_seated(&[0, 1, 3]));
        };
        cluster.run(2000);
        let mut old_disks = [0, 1].map(|node| (node, cluster.copy_disk(node)));
        cluster.run(5000);
        cluster.crash(2);
        if moves_first {
            unseat(&mut cluster);
            cluster.run(5000);
            old_disks = [0, 1].map(|node| (node, cluster.copy_disk(node)));
            cluster.crash(3);
        }
        old_disks.into_iter().for_each(|(node, disk)| cluster.restart_on(node, disk));
        cluster.write_off();
        let lost = ids(&[if moves_first { 3 } else { 2 }]).into_iter().collect();
        let vouch = Vouch { lost, ..Vouch::default() };
        assert!((0..80).any(|_| keep_vouching(&mut cluster, &[0, 1], &vouch, 250) > 0));
        if !moves_first {
            unseat(&mut cluster);
        }

        let held = |disk: &MemoryDisk| (disk.logged(GROUP).1, lines(&disk.saved(GROUP).1));
        let (log, table) = held(&cluster.nodes[2].disk);
        assert!(!table.is_empty());
        cluster.start(2);
        cluster.run(10_000);
        assert_eq!((cluster.status(2), cluster.saved_lines(2)), (None, 0));
        let (kept_log, kept_table) = held(&cluster.nodes[2].disk.kept_copies());
        assert!(kept_log == log && kept_table.len() >= table.len(), "{moves_first}");
    }
}

#[test]
fn a_group_goes_on_from_a_last_copy_that_has_missed_the_move_of_both_other_members() {
    let mut cluster = Cluster::found(1, 5, &[0, 1, 2]);
    cluster.run(3000);
    cluster.isolate(2);
    for members in [[0, 3, 2], [4, 3, 2]] {
        cluster.place(&members);
        cluster.run_until(|it| it.has_seated(&members));
    }
    cluster.run(3000);
    [3, 4].into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    cluster.cuts.clear();
    cluster.write_off();
    cluster.crash(2);
    let saved = cluster.saved_lines(2);
    cluster.start(2);
    cluster.run_until(|it| it.status(2).unwrap().wait == Some(Wait::Forgotten));
    let acknowledged = keep_vouching(&mut cluster, &[2, 3, 4], &Vouch::default(), 20_000);
    let statuses = [0, 1, 2, 3, 4].map(|node| cluster.status(node));
    assert_eq!((acknowledged > 0, &cluster.breach), (true, &None), "{statuses:?}");
    cluster.settle();
    assert!(saved > 0 && cluster.nodes[2].disk.kept_copies().logged(GROUP) == (0, 0));
    (0..5).for_each(|node| cluster.crash(node));
    (0..5).for_each(|node| cluster.start(node));
    cluster.settle();
}

#[test]
fn a_lost_table_beside_an_old_disk_takes_no_vouch_however_far_the_third_member_is_behind() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    let old = cluster.copy_disk(1);
    cluster.crash(2);
    cluster.run(20_000);
    cluster.lose_table(0);
    cluster.restart_on(1, old);
    cluster.start(2);
    let acknowledged = cluster.run(60_000);
    assert_eq!(cluster.breach, None);
    known_bug::always("lost-table-beside-old-disk", || {
        (acknowledged > 0).then_some(()).ok_or("no disk has all entries".into())
    });
}

/// The managers' group is always placed as new.
#[test]
fn a_group_whose_logs_were_all_cut_before_a_table_was_saved_does_not_pass_for_unused() {
    let mut cluster = emptied(1, 3, 0);
    cluster.place_as_new(&[0, 1, 2]);
    let membership = Membership::founded_by(&ids(&[0, 1, 2]));
    let founding = Applied { position: Position::FOUNDING, membership, ..Applied::default() };
    for node in 0..3 {
        let disk = MemoryDisk::default();
        disk.table(GROUP).install(&founding);
        disk.cut_logs();
        cluster.restart_on(node, disk);
    }
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Forgotten));
}

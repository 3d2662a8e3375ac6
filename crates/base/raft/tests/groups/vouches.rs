//! A vouch gives up only what the missing disks held. The cluster reports any other line that is lost.

use shoal_raft::Vouch;
use shoal_raft::memory::MemoryDisk;

use crate::cluster::{Cluster, ids};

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

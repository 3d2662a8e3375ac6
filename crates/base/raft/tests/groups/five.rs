//! Groups of five, and groups that go from three members to five and back.

use std::time::Duration;

use shoal_raft::Wait;
use shoal_raft::disk::Disk;
use shoal_raft::memory::MemoryDisk;

use crate::cluster::{Cluster, ids};
use crate::ledger::Input;
use crate::seeded::{heal, roll_back, seeds};

const FIVE: [usize; 5] = [0, 1, 2, 3, 4];
const NODES: usize = 7;

fn five(seed: u64) -> Cluster {
    Cluster::found(seed, NODES, &FIVE)
}

fn cut_power(cluster: &mut Cluster, dead: &[usize]) {
    FIVE.into_iter().for_each(|node| cluster.crash(node));
    FIVE.into_iter().filter(|node| !dead.contains(node)).for_each(|node| cluster.start(node));
}

#[test]
fn two_that_are_lost_for_good_are_replaced() {
    let mut cluster = five(1);
    [0, 1].into_iter().for_each(|node| cluster.crash(node));
    assert!(cluster.run(5000) > 0);
    cluster.place(&[2, 3, 4, 5, 6]);
    cluster.settle();
}

#[test]
fn four_come_back_from_a_power_cut_but_three_wait() {
    for dead in FIVE {
        let mut cluster = five(dead as u64);
        cut_power(&mut cluster, &[dead]);
        assert_eq!((cluster.run(13_000) > 0, &cluster.breach), (true, &None));
    }
    let mut cluster = five(1);
    cut_power(&mut cluster, &[0, 1]);
    assert_eq!(cluster.run(20_000), 0);
    assert_eq!(cluster.status(2).unwrap().wait, Some(Wait::Answers(ids(&[0, 1]))));
}

#[test]
fn two_empty_members_wait_for_the_only_one_that_has_what_they_acknowledged() {
    let mut cluster = five(1);
    cluster.part(&[0, 1, 2]);
    assert!(cluster.run(1000) > 0);
    cluster.part(&[0]);
    [1, 2].into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
    assert_eq!(cluster.status(1).unwrap().wait, Some(Wait::Answers(ids(&[0]))));
    heal(&mut cluster);
    cluster.settle();
}

#[test]
fn a_leader_that_is_cut_off_from_an_emptied_member_does_not_count_its_old_acknowledgments() {
    let mut cluster = five(1);
    cluster.part(&[0, 1]);
    cluster.run(500);
    // Now 1 forgets, and asks 2, 3 and 4, which lack those entries. Only then does 2 get them.
    (0..NODES).for_each(|node| cluster.nodes[node].is_idle = true);
    cluster.part(&[0]);
    cluster.restart_on(1, MemoryDisk::default());
    cluster.run(100);
    cluster.part(&[0, 2]);
    cluster.run(300);
    cluster.part(&[1, 3, 4]);
    (0..NODES).for_each(|node| cluster.nodes[node].is_idle = false);
    cluster.run(15_000);
    heal(&mut cluster);
    cluster.settle();
}

#[test]
fn nor_does_a_leader_whose_clock_has_stood_still_meanwhile() {
    let mut cluster = five(1);
    cluster.part(&[0, 1]);
    cluster.run(200);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
    cluster.nodes[0].is_paused = true;
    // The witnesses reach only the emptied member, so they elect nobody.
    FIVE.into_iter().for_each(|node| cluster.isolate(node));
    cluster.cuts.retain(|&(from, to)| from.min(to) != 1);
    cluster.restart_on(1, MemoryDisk::default());
    cluster.run(10_000);
    assert_eq!(cluster.status(1).unwrap().wait, Some(Wait::CatchingUp));

    cluster.part(&[0, 2]);
    [1, 3, 4].into_iter().for_each(|node| cluster.isolate(node));
    (cluster.nodes[0].is_paused, cluster.nodes[0].lost_time) = (false, Duration::from_secs(10));
    cluster.run(300);
    cluster.crash(0);
    cluster.part(&[1, 3, 4]);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
    assert_eq!((cluster.run(15_000) > 0, &cluster.breach), (true, &None));
}

#[test]
fn three_empty_members_stop_the_group() {
    let mut cluster = five(1);
    [0, 1, 2].into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    assert_eq!(cluster.run(20_000), 0);
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Forgotten));
}

#[test]
fn wedged_tables_are_replaced_until_a_quorum_has_room() {
    let mut cluster = five(1);
    cluster.run(3000);
    FIVE.into_iter().for_each(|node| cluster.nodes[node].disk.wedge());
    for left in (0..5).rev() {
        cluster.run_until(|it| {
            assert!(
                left < 2 || FIVE.iter().filter(|&&node| it.saved_lines(node) == 0).count() <= 2
            );
            it.nodes.iter().filter(|node| node.disk.is_full()).count() <= left
        });
    }
    cluster.settle();
}

#[test]
fn two_tables_and_their_copies_outvote_the_third_but_one_and_its_copies_outvote_nobody() {
    // The leader's table is the one that the newcomers copy.
    for (odd, is_rebuilt) in [(2, true), (0, false)] {
        let mut cluster = Cluster::found(1, NODES, &[0, 1, 2]);
        cluster.run_until(|it| it.acknowledged > 2000);
        cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
        let line = if is_rebuilt { 1999 } else { 1000 };
        cluster.nodes[odd].planted = Some(Input::Rot(line));
        cluster.place(&FIVE);
        let mut rebuilt = std::collections::BTreeSet::new();
        for _ in 0..40_000 {
            cluster.run(5);
            let is_borrowing = |node: &usize| {
                cluster.status(*node).is_some_and(|it| matches!(it.wait, Some(Wait::Table(_))))
            };
            rebuilt.extend(FIVE.into_iter().filter(is_borrowing));
        }
        assert_eq!(Vec::from_iter(rebuilt), Vec::from_iter(is_rebuilt.then_some(odd)));
    }
}

/// Crashes, pauses, cuts and moves at will, to groups of any of the `sizes`. `damage` comes once
/// between two moments at which the group is whole.
fn torment(cluster: &mut Cluster, sizes: &[usize], damage: fn(&mut Cluster, usize, &[MemoryDisk])) {
    let mut old_disks = vec![vec![MemoryDisk::default()]; NODES];
    let mut may_damage = true;
    cluster.are_managers_away = cluster.rng.bool();
    cluster.mischief = cluster.rng.f64() / 20.0;
    for _ in 0..40 {
        let leader = cluster.leader().map(|(leader, _)| leader);
        let node =
            leader.filter(|_| cluster.rng.u8(..3) == 0).unwrap_or(cluster.rng.usize(..NODES));
        let mut nodes = Vec::from_iter(0..NODES);
        cluster.rng.shuffle(&mut nodes);
        match cluster.rng.u8(..14) {
            0 => cluster.crash(node),
            1 => {
                (0..NODES).for_each(|node| cluster.crash(node));
                nodes[1..].iter().for_each(|&node| cluster.start(node));
            }
            2 | 3 if std::mem::take(&mut may_damage) => damage(cluster, node, &old_disks[node]),
            4 => old_disks[node].push(cluster.copy_disk(node)),
            5 => cluster.isolate(node),
            6 | 7 => cluster.part(&nodes[..3]),
            8 => cluster.nodes[node].is_paused ^= true,
            9 => cluster.nodes[node].is_disk_stalled ^= true,
            10 => {
                let size = *cluster.rng.choice(sizes).unwrap();
                cluster.place(&nodes[..size]);
            }
            11 => {
                heal(cluster);
                cluster.run(1500);
                cluster.settle();
                may_damage = true;
            }
            _ => heal(cluster),
        }
        let longest = if cluster.rng.bool() { 100 } else { 3000 };
        let millis = cluster.rng.u64(..longest);
        cluster.run(millis);
    }
    heal(cluster);
    cluster.settle();
}

#[test]
fn nothing_is_lost_or_stale_while_the_count_changes_and_a_disk_is_old() {
    for seed in seeds().step_by(2) {
        println!("seed {seed}");
        torment(&mut five(seed), &[3, 5], roll_back);
    }
}

#[test]
fn nothing_is_lost_or_stale_when_two_of_five_disks_are_emptied() {
    for seed in seeds().step_by(2) {
        println!("seed {seed}");
        torment(&mut five(seed), &[5], |cluster, node, _| {
            // Two lag, and the third that has the latest entries is cut off.
            let members = cluster.leader().map(|(_, status)| status.membership.voters);
            let members = members.into_iter().flatten().map(|it| it.0 as usize);
            let mut ahead = cluster.rng.choose_multiple(members.filter(|it| *it != node), 2);
            cluster.part(&[&ahead[..], &[node]].concat());
            let millis = cluster.rng.u64(..2000);
            cluster.run(millis);
            ahead.push(node);
            cluster.rng.shuffle(&mut ahead);
            cluster.part(&ahead[..1]);
            ahead[1..].iter().for_each(|&node| cluster.restart_on(node, MemoryDisk::default()));
        });
    }
}

//! Random faults. `SHOAL_SEEDS=0..10000` tries more schedules.

use shoal_raft::memory::MemoryDisk;
use shoal_raft::{Limits, Wait};

use crate::cluster::{Cluster, TIGHT};

pub const NODES: usize = 5;

pub fn seeds() -> std::ops::Range<u64> {
    let range = std::env::var("SHOAL_SEEDS").unwrap_or("0..150".into());
    let (first, end) = range.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Crashes, pauses, cuts and moves at will. Only one disk at a time suffers `damage`, since that is
/// what three copies can survive. No map tells of the moves.
fn torment(cluster: &mut Cluster, damage: fn(&mut Cluster, usize, &[MemoryDisk])) {
    let mut old_disks: Vec<Vec<MemoryDisk>> = vec![vec![MemoryDisk::default()]; NODES];
    let mut may_damage = true;
    cluster.are_managers_away = true;
    cluster.mischief = cluster.rng.f64() / 20.0;
    for _ in 0..40 {
        let leader = cluster.leader().map(|(leader, _)| leader);
        let node =
            leader.filter(|_| cluster.rng.u8(..3) == 0).unwrap_or(cluster.rng.usize(..NODES));
        match cluster.rng.u8(..13) {
            0 => cluster.crash(node),
            1 => {
                (0..NODES).filter(|_| node.is_multiple_of(2)).for_each(|node| cluster.crash(node));
                cluster.crash(node);
                start_all(cluster);
            }
            2 | 3 if std::mem::take(&mut may_damage) => damage(cluster, node, &old_disks[node]),
            4 => old_disks[node].push(cluster.copy_disk(node)),
            5 => cluster.isolate(node),
            6 => _ = cluster.cuts.insert((node, cluster.rng.usize(..NODES))),
            7 => cluster.nodes[node].is_paused ^= true,
            8 => cluster.nodes[node].is_disk_stalled ^= true,
            9 => {
                let mut members = Vec::from_iter(0..NODES);
                cluster.rng.shuffle(&mut members);
                cluster.place(&members[..3]);
            }
            10 => {
                heal(cluster);
                cluster.run(1500);
                cluster.settle();
                may_damage = true;
            }
            11 => cluster.cuts.clear(),
            _ => heal(cluster),
        }
        let millis =
            if cluster.rng.bool() { cluster.rng.u64(..100) } else { cluster.rng.u64(..3000) };
        cluster.run(millis);
    }
    heal(cluster);
}

pub fn roll_back(cluster: &mut Cluster, node: usize, old_disks: &[MemoryDisk]) {
    let disk = cluster.rng.choice(old_disks).unwrap().after_power_loss(&mut cluster.rng);
    cluster.restart_on(node, disk);
}

fn start_all(cluster: &mut Cluster) {
    for node in 0..cluster.nodes.len() {
        if !cluster.is_up(node) {
            cluster.start(node);
        }
    }
}

pub fn heal(cluster: &mut Cluster) {
    cluster.cuts.clear();
    for node in &mut cluster.nodes {
        (node.is_paused, node.is_disk_stalled) = (false, false);
    }
    start_all(cluster);
}

#[test]
fn nothing_is_lost_or_stale_and_the_group_always_recovers() {
    // Seed 2487 once elected a member that was being removed. `moves` tells that story.
    for seed in seeds().chain([2487]) {
        println!("seed {seed}");
        let mut cluster = Cluster::found(seed, NODES, &[0, 1, 2]);
        torment(&mut cluster, roll_back);
        cluster.settle();
    }
}

#[test]
fn nothing_is_lost_or_stale_while_followers_put_off_applying() {
    // In seed 3057 the surge's pauses once kept an emptied voter from its table for over a minute.
    for seed in seeds().chain([3057]) {
        println!("seed {seed}");
        let mut cluster = Cluster::found(seed, NODES, &[0, 1, 2]);
        cluster.is_in_surge = |now| now.as_millis() % 3500 > 200;
        torment(&mut cluster, roll_back);
        cluster.settle();
    }
}

#[test]
fn a_table_may_be_lost_amid_moves_and_snapshots_and_again_while_one_is_borrowed() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::found(seed, NODES, &[0, 1, 2]);
        torment(&mut cluster, |cluster, node, _| {
            cluster.lose_table(node);
            while cluster.rng.bool() {
                let millis = cluster.rng.u64(..200);
                cluster.run(millis);
                if cluster.rng.bool() { cluster.lose_table(node) } else { cluster.crash(node) }
            }
        });
        cluster.settle();
    }
}

/// A member misses up to three moves. Those who have left are emptied or put back on old disks, as
/// spare machines are, and one more disk is damaged as it returns, with the managers away or not.
#[test]
fn one_who_has_missed_moves_is_never_elected_by_those_who_have_forgotten_them() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::found(seed, NODES, &[0, 1, 2]);
        let old_disks = (0..NODES).map(|node| vec![MemoryDisk::default(), cluster.copy_disk(node)]);
        let mut old_disks: Vec<_> = old_disks.collect();
        let mut others = Vec::from_iter(0..NODES);
        let laggard = others.remove(cluster.rng.usize(..3));
        cluster.isolate(laggard);
        for _ in 0..cluster.rng.u8(1..=3) {
            cluster.rng.shuffle(&mut others);
            let members = [others[0], others[1], laggard];
            cluster.place(&members);
            let node = cluster.rng.usize(..NODES);
            let millis = cluster.rng.u64(..1500);
            cluster.run(millis);
            old_disks[node].push(cluster.copy_disk(node));
            cluster.run_until(|it| it.has_seated(&members));
            for &spare in &others[2..] {
                if cluster.rng.bool() {
                    cluster.run(1000);
                    roll_back(&mut cluster, spare, &old_disks[spare]);
                }
            }
            cluster.run(1000);
        }

        cluster.are_managers_away = cluster.rng.bool();
        if cluster.rng.bool() {
            cluster.place(&[0, 1, 2]);
        }
        let damaged = cluster.rng.choice(&others).copied().unwrap();
        for round in 0..6 {
            cluster.rng.shuffle(&mut others);
            let side = [&[laggard], &others[..cluster.rng.usize(1..=3)]].concat();
            cluster.part(&side);
            if round == 0 {
                roll_back(&mut cluster, damaged, &old_disks[damaged]);
            }
            cluster.crash(others[0]);
            cluster.start(others[0]);
            cluster.run(2500);
        }
        heal(&mut cluster);
        cluster.settle();
    }
}

/// A log that is kept is a copy that is kept, so a lost table may coincide with an old disk.
#[test]
fn nothing_is_lost_with_a_table_while_another_disk_is_old() {
    let has_waited = lose_tables_beside_old_disks(Limits::default().spare_log_bytes);
    assert!(!has_waited, "every group must recover by itself");
}

/// If the third member is further behind than logs are kept, the two disks had the only copies of
/// some entries. The group then says so, and loses nothing if the latest disk comes back.
#[test]
fn a_group_waits_for_a_lost_table_only_if_that_had_the_last_copy_of_some_entries() {
    assert!(lose_tables_beside_old_disks(TIGHT), "no seed has lost the last copy");
}

/// Returns whether any group has had to wait.
fn lose_tables_beside_old_disks(spare_log_bytes: usize) -> bool {
    let mut has_waited = false;
    // Few seeds keep a member away for long enough, and which they are changes with every timeout.
    let drawn = seeds().chain([150, 599, 2670]).map(|seed| (seed, 0));
    for (seed, longer) in drawn.chain((0..4).map(|seed| (seed, 4000))) {
        println!("seed {seed}");
        let mut cluster = Cluster::found_with(seed, NODES, &[0, 1, 2], spare_log_bytes);
        cluster.mischief = cluster.rng.f64() / 20.0;
        for _ in 0..5 {
            let mut nodes = [0, 1, 2];
            cluster.rng.shuffle(&mut nodes);
            let [tableless, forgetful, absent] = nodes;
            let disk = cluster.copy_disk(forgetful);
            let [before, apart, after] = [3000, 2000, 3000].map(|most| cluster.rng.u64(..most));
            cluster.run(before);
            let apart = apart + longer;
            cluster.isolate(absent);
            cluster.run(apart);
            cluster.lose_table(tableless);
            let latest = cluster.nodes[forgetful].disk.clone();
            cluster.restart_on(forgetful, disk);
            // An absent leader logs on, so the end of its log would not show what it lacks.
            let is_last_copy =
                ![forgetful, absent].iter().any(|&it| cluster.has_base_of(it, tableless));
            cluster.run(after);
            let node = cluster.rng.usize(..3);
            cluster.crash(node);
            heal(&mut cluster);
            if is_last_copy {
                assert!(apart > 1700, "the log is kept for a member that is away no longer");
                assert_eq!((cluster.run(60_000), &cluster.breach), (0, &None));
                assert_eq!(cluster.status(tableless).unwrap().wait, Some(Wait::Forgotten));
                has_waited = true;
                let latest = latest.after_power_loss(&mut cluster.rng);
                cluster.restart_on(forgetful, latest);
            }
            cluster.settle();
        }
    }
    has_waited
}

/// Only a server can send them, and it could do worse, so answers may be wrong here. But one that
/// is faulty must not bring the others down.
#[test]
fn garbled_messages_panic_nobody() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::found(seed, NODES, &[0, 1, 2]);
        cluster.garbling = 0.05;
        cluster.place(&[3, 1, 0]);
        for _ in 0..8 {
            cluster.run(1500);
            let node = cluster.rng.usize(..NODES);
            cluster.crash(node);
            cluster.start(node);
        }
    }
}

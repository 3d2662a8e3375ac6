//! Replicas that differ are found and named, and one that is outvoted is rebuilt.

use std::task::Waker;

use shoal_proto::NodeId;
use shoal_raft::Wait;
use shoal_raft::disk::{Discard, Disk, LogWrite};

use crate::cluster::{Cluster, GROUP, ids};
use crate::ledger::{self, Input};
use crate::seeded::seeds;

/// Its table takes several checks to go through.
fn group(seed: u64) -> Cluster {
    let mut cluster = Cluster::found(seed, 3, &[0, 1, 2]);
    cluster.run_until(|it| it.acknowledged > 200);
    cluster
}

fn go_idle(cluster: &mut Cluster) {
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
}

fn named(cluster: &Cluster) -> Vec<NodeId> {
    cluster.leader().map_or(Vec::new(), |(_, status)| status.differing)
}

fn is_borrowing(cluster: &Cluster, node: usize) -> bool {
    matches!(cluster.status(node).unwrap().wait, Some(Wait::Table(_)))
}

/// Sees `odd` named and rebuilt, with no other table given up, and all end with the same lines.
#[track_caller]
fn expect_rebuilt(cluster: &mut Cluster, odd: usize) {
    cluster.run_until(|it| (0..3).any(|node| is_borrowing(it, node)));
    assert_eq!([0, 1, 2].map(|node| is_borrowing(cluster, node)), [0, 1, 2].map(|it| it == odd));
    let differing = |it: &Cluster| it.status((odd + 1) % 3).unwrap().differing;
    cluster.run_until(|it| differing(it) == ids(&[odd]));
    cluster.run_until(|it| differing(it).is_empty());
    expect_the_same_lines(cluster);
}

#[track_caller]
fn expect_the_same_lines(cluster: &mut Cluster) {
    cluster.nodes.iter_mut().for_each(|node| (node.is_idle, node.is_faulty) = (false, false));
    cluster.settle();
    go_idle(cluster);
    cluster.run(3000);
    let lines = [0, 1, 2].map(|node| ledger::lines(&cluster.nodes[node].disk.saved(GROUP).1));
    assert!(lines[0] == lines[1] && lines[1] == lines[2]);
}

#[test]
fn a_replica_that_applies_an_entry_wrongly_is_found_by_the_next_check_even_if_it_leads() {
    for odd in [0, 2] {
        let mut cluster = group(1);
        cluster.nodes[odd].planted = Some(Input::Misapply(b"slip".into()));
        let planted = cluster.now;
        cluster.run_until(|it| !it.status(1).unwrap().differing.is_empty());
        assert!((cluster.now - planted).as_millis() < 2500);
        expect_rebuilt(&mut cluster, odd);
    }
}

#[test]
fn a_row_that_rots_in_memory_is_found_in_an_idle_group_wherever_it_is() {
    for (odd, line) in [(0, 0), (1, 100), (2, 199)] {
        let mut cluster = group(2);
        go_idle(&mut cluster);
        cluster.nodes[odd].planted = Some(Input::Rot(line));
        expect_rebuilt(&mut cluster, odd);
    }
}

#[test]
fn a_row_that_changed_on_the_disk_of_a_stopped_server_is_found() {
    let mut cluster = group(3);
    go_idle(&mut cluster);
    cluster.crash(1);
    let mut table = cluster.nodes[1].disk.table(GROUP);
    table.put(&7_u64.to_be_bytes(), b"rot");
    table.checkpoint();
    cluster.start(1);
    expect_rebuilt(&mut cluster, 1);
}

#[test]
fn a_log_with_a_different_entry_is_found_and_that_entry_is_not_kept() {
    let mut cluster = group(4);
    cluster.run_until(|it| it.logged(1).1 > it.nodes[1].disk.saved(GROUP).0.position.index + 5);
    cluster.crash(1);
    let (disk, end) = (cluster.nodes[1].disk.clone(), cluster.logged(1).1);
    let (mut log, index) = (disk.log(GROUP, Waker::noop().clone()), end - 2);
    let mut entries = log.read(index..end + 1, usize::MAX);
    entries[0].data = "forgery".into();
    log.write(LogWrite { head: log.recover().0, discard: Discard::Nothing, entries });
    disk.sync();
    cluster.nodes[1].is_faulty = true;
    cluster.start(1);
    cluster.run_until(|it| is_borrowing(it, 1));
    assert!(cluster.logged(1).0 >= index);
    expect_rebuilt(&mut cluster, 1);
}

#[test]
fn one_that_differs_stays_named_and_keeps_its_table_until_it_hears_a_quorum() {
    let mut cluster = group(5);
    go_idle(&mut cluster);
    cluster.cuts.insert((2, 1));
    cluster.nodes[1].planted = Some(Input::Rot(50));
    cluster.run_until(|it| named(it) == ids(&[1]));
    for _ in 0..300 {
        cluster.run(100);
        assert!(named(&cluster) == ids(&[1]) && !is_borrowing(&cluster, 1));
    }
    cluster.cuts.clear();
    expect_rebuilt(&mut cluster, 1);
}

#[test]
fn a_bad_table_and_its_copy_do_not_outvote_the_sound_third_even_after_a_restart() {
    for lose in
        [Cluster::lose_table, |it: &mut Cluster, node| it.restart_on(node, Default::default())]
    {
        let mut cluster = group(7);
        cluster.crash(1);
        cluster.nodes[0].planted = Some(Input::Rot(150));
        cluster.run(500);
        go_idle(&mut cluster);
        // So the leader's is the only table that can be had.
        cluster.cuts.extend([(1, 2), (2, 1)]);
        lose(&mut cluster, 1);
        cluster.run(1000);
        cluster.cuts.clear();
        cluster.run_until(|it| named(it) == ids(&[2]));
        for round in 0..300 {
            if round == 100 {
                cluster.crash(1);
                cluster.start(1);
            }
            cluster.run(100);
            assert!(!is_borrowing(&cluster, 2) && named(&cluster) == ids(&[2]));
        }
    }
}

#[test]
fn a_copy_that_all_have_agreed_with_helps_to_outvote_the_third() {
    let mut cluster = group(8);
    go_idle(&mut cluster);
    cluster.restart_on(1, Default::default());
    cluster.run(60_000);
    cluster.nodes[2].planted = Some(Input::Rot(50));
    expect_rebuilt(&mut cluster, 2);
}

#[test]
fn three_that_all_differ_are_named_and_none_gives_up_its_table() {
    let mut cluster = group(6);
    (0..3).for_each(|node| cluster.nodes[node].planted = Some(Input::Misapply(vec![node as u8])));
    cluster.run_until(|it| named(it) == ids(&[1, 2]));
    for _ in 0..100 {
        assert!(cluster.run(300) > 0 && named(&cluster) == ids(&[1, 2]));
    }
}

#[test]
fn nothing_is_lost_if_anybody_crashes_while_a_replica_is_rebuilt() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::found(seed, 3, &[0, 1, 2]);
        cluster.mischief = cluster.rng.f64() / 20.0;
        let odd = cluster.rng.usize(..3);
        cluster.nodes[odd].planted = Some(Input::Misapply(b"slip".into()));
        cluster.run_until(|it| !it.status(odd).unwrap().differing.is_empty());
        for _ in 0..3 {
            let (millis, node) = (cluster.rng.u64(..50), cluster.rng.usize(..3));
            cluster.run(millis);
            cluster.crash(node);
            cluster.start(node);
        }
        cluster.run(20_000);
        cluster.mischief = 0.0;
        expect_the_same_lines(&mut cluster);
    }
}

//! One fault at a time.

use std::time::Duration;

use shoal_raft::Wait;
use shoal_raft::memory::MemoryDisk;
use shoal_testkit::known_bug;

use crate::cluster::{Cluster, ids};

pub fn three() -> Cluster {
    Cluster::found(1, 3, &[0, 1, 2])
}

#[test]
fn the_preferred_founder_leads_without_waiting_for_a_timeout() {
    let cluster = three();
    assert_eq!(cluster.terms.len(), 1);
    assert!(cluster.now.as_millis() < 1000, "{:?}", cluster.now);
}

#[test]
fn groups_of_one_and_two_survive_a_restart_and_can_grow() {
    for founders in [&[0][..], &[0, 1]] {
        let mut cluster = Cluster::found(1, 3, founders);
        for &node in founders {
            cluster.crash(node);
            cluster.start(node);
        }
        cluster.settle();
        cluster.place(&[2, 1, 0]);
        cluster.settle();
    }
}

#[test]
fn a_dead_leader_is_replaced_and_leads_again_when_it_returns() {
    let mut cluster = three();
    cluster.crash(0);
    assert!(cluster.run(2000) > 0);
    cluster.start(0);
    cluster.settle();
    assert_eq!(cluster.terms.len(), 3);
}

#[test]
fn a_dead_leaders_office_counts_as_vacant_from_the_end_of_its_lease_and_a_tie_costs_little() {
    let mut ties = 0;
    for seed in 0..100 {
        let mut cluster = Cluster::found(seed, 3, &[0, 1, 2]);
        // As on a busy server. It makes ties common.
        cluster.latency = Duration::from_millis(30);
        cluster.run(500);
        let (first, died) = (cluster.leader().unwrap().1.term, cluster.now);
        cluster.crash(0);
        // The longest timeout, a pause between two elections, and seven round trips.
        cluster.run(2250);

        let (_, status) = cluster.leader().unwrap_or_else(|| panic!("seed {seed} has no leader"));
        let vacancy = cluster.terms[&status.term] - died;
        assert!(vacancy < Duration::from_millis(1150), "seed {seed}: {vacancy:?}");
        ties += u32::from(status.term.0 > first.0 + 1);
    }
    assert!(ties >= 5, "{ties}");
}

#[test]
fn one_who_has_long_been_cut_off_learns_from_its_voter_how_long_the_last_leader_lasted() {
    for voter in [0, 1] {
        let mut cluster = three();
        cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
        cluster.nodes[0].planted = Some(crate::ledger::Input::GrantWholeLeases);
        cluster.run(500);
        cluster.isolate(2);
        cluster.run(5000);

        // The voter is the leader itself once it has stepped down, or else its last follower.
        cluster.crash(1 - voter);
        cluster.run(if voter == 0 { 2200 } else { 700 });
        cluster.cuts.clear();
        cluster.run(2000);
        assert_eq!((cluster.leader().unwrap().0, cluster.breach), (2, None));
    }
}

#[test]
fn a_leader_that_cannot_hear_makes_way() {
    let mut cluster = three();
    cluster.cuts.extend([(1, 0), (2, 0)]);
    cluster.run(4500);
    assert!(cluster.run(500) > 0);
}

#[test]
fn a_follower_that_was_cut_off_does_not_depose_the_leader() {
    let mut cluster = three();
    cluster.cuts.insert((0, 2));
    cluster.run(10_000);
    cluster.cuts.clear();
    cluster.settle();
    assert_eq!(cluster.terms.len(), 1);
}

#[test]
fn stalled_disks_stop_neither_reads_nor_heartbeats() {
    let mut cluster = three();
    cluster.nodes.iter_mut().for_each(|node| node.is_disk_stalled = true);
    cluster.run(5000);
    let reads = cluster.reads;
    assert_eq!(cluster.run(1000), 0);
    assert_eq!(cluster.reads - reads, 200);
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Disk));
    assert_eq!(cluster.terms.len(), 1);
}

#[test]
fn a_leader_whose_own_disk_has_stalled_hands_over() {
    let mut cluster = three();
    cluster.nodes[0].is_disk_stalled = true;
    cluster.run(5000);
    assert!(cluster.run(500) > 0);
}

/// It proposes no more, and with a voter dead no check either. So the last commit stays the long one.
#[test]
fn a_leader_whose_disk_stays_stuck_after_all_have_stalled_hands_over() {
    for (stalled_for, is_table) in [(10_000, true), (40_000, true), (40_000, false)] {
        let mut cluster = Cluster::found(1, 5, &[0, 1, 2, 3, 4]);
        cluster.crash(4);
        cluster.nodes.iter_mut().for_each(|node| node.is_disk_stalled = true);
        cluster.nodes[0].disk.set_backlogged(is_table);
        cluster.run(500);
        cluster.nodes[0].is_idle = true;
        cluster.run(stalled_for);
        cluster.nodes.iter_mut().for_each(|node| node.is_disk_stalled = false);
        cluster.nodes[0].is_disk_stalled = !is_table;
        cluster.run(3000);
        assert!(cluster.run(500) > 0, "{stalled_for} ms, {is_table}");
    }
}

#[test]
fn a_commit_needs_only_the_followers_disks_and_outlives_the_leaders_crash() {
    let mut cluster = three();
    cluster.run(1000);
    cluster.nodes[0].is_disk_stalled = true;
    cluster.run(2000);
    assert!(cluster.run(500) > 0);
    assert_eq!(cluster.terms.len(), 1);
    assert!(cluster.status(0).unwrap().applied > cluster.logged(0).1);

    cluster.crash(0);
    cluster.nodes[0].is_disk_stalled = false;
    cluster.start(0);
    cluster.settle();
}

#[test]
fn space_is_short_only_when_a_majority_lacks_it() {
    let mut cluster = three();
    cluster.nodes[0].disk.set_short_of_space(true);
    cluster.run(5000);
    assert!(cluster.run(500) > 0);
    assert_eq!(cluster.leader().unwrap().0, 1);

    cluster.nodes[2].disk.set_short_of_space(true);
    cluster.run(500);
    assert_eq!(cluster.run(2000), 0);
    assert_eq!(cluster.terms.len(), 2);
}

/// Nodes 0 and 1 acknowledge lines that 2 never sees. Then 1 goes back to before them, and 0 dies.
fn with_the_only_copy_down() -> Cluster {
    let mut cluster = three();
    cluster.isolate(2);
    cluster.run(200);
    let old = cluster.copy_disk(1);
    assert!(cluster.run(2000) > 0);
    cluster.crash(0);
    cluster.cuts.clear();
    cluster.restart_on(1, old);
    cluster
}

#[test]
fn a_member_with_an_old_disk_waits_for_the_one_that_knows_better() {
    let mut cluster = with_the_only_copy_down();
    assert_eq!(cluster.run(20_000), 0);
    assert_eq!(cluster.status(1).unwrap().wait, Some(Wait::Answers(ids(&[0]))));
    cluster.start(0);
    cluster.settle();
}

#[test]
fn a_member_with_an_old_disk_does_not_go_back_to_a_deposed_leader() {
    let mut cluster = three();
    cluster.isolate(0);
    let mut old = [1, 2].map(|node| Some(cluster.copy_disk(node)));
    while cluster.run(5) == 0 || cluster.terms.len() == 1 {}
    let successor = cluster.leader().unwrap().0;
    let forgetful = 3 - successor;
    cluster.restart_on(forgetful, old[forgetful - 1].take().unwrap());
    // It hears the successor's answer, and from then on only the leader of the old term.
    cluster.run(60);
    cluster.pair(forgetful, 0);
    cluster.run(1000);
    cluster.cuts.clear();
    cluster.settle();
}

#[test]
fn a_restart_does_not_free_a_member_from_its_promise_to_the_leader() {
    let mut cluster = three();
    cluster.nodes[0].is_idle = true;
    cluster.pair(2, 1);
    cluster.run(2000);
    cluster.place(&[1, 0, 2]);
    cluster.crash(1);
    cluster.start(1);
    // It hears the leader's answer, and then could win with the third while the lease still runs.
    cluster.pair(1, 0);
    cluster.run(60);
    cluster.pair(1, 2);
    assert!(cluster.run(2000) > 0);
    assert_eq!(cluster.breach, None);
}

/// A vouch skips the rule, so this is what Raft alone would do.
#[test]
fn without_the_rule_an_old_disk_loses_acknowledged_lines() {
    let mut cluster = with_the_only_copy_down();
    cluster.vouch(1);
    cluster.run(5000);
    assert!(cluster.breach.is_some());
}

#[test]
fn a_member_that_returns_after_a_mistaken_vouch_gives_up_its_copy() {
    let mut cluster = with_the_only_copy_down();
    cluster.write_off();
    cluster.vouch(1);
    assert!(cluster.run(5000) > 0);
    // It first applies its own log, which only it ever shows.
    cluster.isolate(0);
    cluster.start(0);
    cluster.run(100);
    cluster.write_off();
    cluster.run(100);
    cluster.cuts.clear();
    cluster.run(3000);
    cluster.settle();
}

#[test]
fn a_vouch_lets_two_go_on_and_replace_the_third() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.crash(2);
    cluster.crash(1);
    cluster.start(1);
    cluster.run(100);
    assert_eq!(cluster.run(5000), 0);
    cluster.vouch(1);
    cluster.place(&[0, 1, 3]);
    cluster.settle();
}

#[test]
fn a_group_that_has_lost_every_disk_is_not_founded_again() {
    let mut cluster = three();
    (0..3).for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    assert_eq!(cluster.run(10_000), 0);
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Lost));
}

#[test]
fn a_member_that_loses_its_table_keeps_the_lines_that_only_its_log_has() {
    let mut cluster = three();
    cluster.run(5000);
    let old_disk = cluster.copy_disk(1);
    cluster.isolate(2);
    assert!(cluster.run(1000) > 0);
    cluster.lose_table(0);
    cluster.restart_on(1, old_disk);
    cluster.cuts.clear();
    cluster.settle();
}

#[test]
fn a_log_for_which_nobody_has_a_table_waits_for_an_operator() {
    let mut cluster = three();
    let old_disk = cluster.copy_disk(1);
    cluster.run(10_000);
    cluster.crash(2);
    cluster.lose_table(0);
    cluster.restart_on(1, old_disk);
    assert_eq!(cluster.run(15_000), 0);
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Table(ids(&[2]))));

    cluster.write_off();
    for _ in 0..3 {
        (0..2).for_each(|node| cluster.vouch(node));
        cluster.run(5000);
    }
    assert!(cluster.run(500) > 0);
}

#[test]
fn a_group_that_has_gone_back_is_stopped_by_its_witness_though_it_has_gone_as_far_again() {
    let mut cluster = three();
    let old_disks = [1, 2].map(|node| cluster.copy_disk(node));
    cluster.crash(0);
    cluster.run_until(|it| it.leader().is_some());
    cluster.run(300);
    let (_, status) = cluster.leader().unwrap();
    let seen = shoal_proto::Position { term: status.term.0, index: status.applied };

    cluster.witness = shoal_raft::Witness::Silent;
    [1, 2].into_iter().zip(old_disks).for_each(|(node, disk)| cluster.restart_on(node, disk));
    cluster.start(0);
    cluster.write_off();
    cluster.terms.clear();
    cluster.run_until(|it| it.leader().is_some_and(|(_, status)| status.applied > seen.index));
    cluster.witness = shoal_raft::Witness::Saw(seen);
    cluster.run(100);
    assert_eq!((cluster.run(15_000), &cluster.breach), (0, &None));
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Forgotten));
}

#[test]
fn a_table_is_borrowed_from_a_busy_lender_even_if_the_request_is_repeated_on_the_way() {
    let mut cluster = three();
    cluster.run(3000);
    cluster.latency = std::time::Duration::from_millis(150);
    cluster.lose_table(2);
    assert!(cluster.run(3000) > 0);
    assert!(!matches!(cluster.status(2).unwrap().wait, Some(Wait::Table(_))));
}

#[test]
fn in_a_long_surge_a_follower_counts_as_caught_up_and_its_backlog_never_falls_due_at_once() {
    let mut cluster = three();
    cluster.is_in_surge = |_| true;
    let before = cluster.status(1).unwrap().applied;
    assert!(cluster.run(1000) > 0);
    assert_eq!(cluster.status(1).unwrap().applied, before);

    cluster.run(10_000);
    for _ in 0..100 {
        cluster.run(200);
        let (follower, (_, leader)) = (cluster.status(1).unwrap(), cluster.leader().unwrap());
        let backlog = follower.committed - follower.applied;
        assert!((130..=170).contains(&backlog), "{backlog} entries wait");
        assert_eq!(leader.caught_up.len(), 3);
    }

    cluster.is_in_surge = |_| false;
    let committed = cluster.status(1).unwrap().committed;
    cluster.run(300);
    assert!(cluster.status(1).unwrap().applied >= committed);
}

#[test]
fn a_follower_whose_leader_dies_in_a_surge_has_applied_all_before_the_election() {
    let mut cluster = three();
    cluster.is_in_surge = |_| true;
    cluster.run(1000);
    cluster.crash(0);
    let before = cluster.status(1).unwrap();
    assert!(before.applied < before.committed);

    cluster.run(500);
    let after = cluster.status(1).unwrap();
    assert_eq!((after.term, after.applied), (before.term, after.committed));
}

#[test]
fn two_empty_members_do_not_elect_the_third_without_an_operator() {
    let mut cluster = three();
    cluster.crash(2);
    assert!(cluster.run(3000) > 0);
    (0..2).for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    cluster.start(2);
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Forgotten));

    cluster.write_off();
    (0..3).for_each(|node| cluster.vouch(node));
    cluster.settle();
}

#[test]
fn a_member_that_started_empty_counts_so_until_it_has_caught_up_however_often_it_restarts() {
    let mut cluster = three();
    cluster.isolate(2);
    assert!(cluster.run(1000) > 0);
    cluster.restart_on(1, MemoryDisk::default());
    // The third answers it, and from then on is sent nothing.
    cluster.cuts.retain(|&(from, to)| from == 0 || to == 0);
    cluster.run_until(|cluster| cluster.status(1).unwrap().applied > 0);
    cluster.crash(1);
    cluster.restart_on(0, MemoryDisk::default());
    cluster.start(1);
    cluster.cuts.clear();
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
}

#[test]
fn a_member_without_its_table_is_no_witness_to_the_moves_in_its_log() {
    let mut cluster = Cluster::found(1, 5, &[0, 1, 2]);
    cluster.are_managers_away = true;
    let old = cluster.copy_disk(0);
    for (dead, members) in [(2, [0, 1, 3]), (1, [0, 3, 4])] {
        cluster.crash(dead);
        cluster.place(&members);
        cluster.settle();
        // The log is cut beyond all that the old tables have.
        cluster.run(5000);
    }
    cluster.isolate(4);
    assert!(cluster.run(1000) > 0);
    cluster.crash(3);
    cluster.restart_on(0, old);
    cluster.lose_table(1);
    cluster.start(2);
    cluster.run(3000);
    cluster.cuts.clear();
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
}

#[test]
fn a_member_whose_disk_hangs_holds_up_no_restart_of_another() {
    let mut cluster = three();
    cluster.nodes[2].is_disk_stalled = true;
    assert!(cluster.run(5000) > 0);
    cluster.crash(1);
    cluster.start(1);
    cluster.run(5000);
    assert_eq!((cluster.run(1000) > 0, &cluster.breach), (true, &None));
}

#[test]
fn two_of_three_come_back_from_a_power_cut() {
    let mut cluster = three();
    assert!(cluster.run(1000) > 0);
    (0..3).for_each(|node| cluster.crash(node));
    (0..2).for_each(|node| cluster.start(node));
    known_bug::always("power-cut-waits-for-one-server", || match cluster.run(60_000) {
        0 => Err(format!("after a minute it has {:?}", cluster.status(0).unwrap().wait)),
        _ => Ok(()),
    });
}

#[test]
fn two_members_that_go_back_unseen_lose_nothing_in_silence() {
    let mut cluster = three();
    assert!(cluster.run(1000) > 0);
    cluster.crash(2);
    let old = [0, 1].map(|node| cluster.copy_disk(node));
    assert!(cluster.run(2000) > 0);
    (0..2).for_each(|node| cluster.crash(node));
    old.into_iter().enumerate().for_each(|(node, disk)| cluster.restart_on(node, disk));
    cluster.start(2);
    cluster.run(15_000);
    known_bug::always("two-servers-rolled-back", || {
        cluster.breach.as_ref().map_or(Ok(()), |breach| Err(format!("{breach:?}")))
    });
}

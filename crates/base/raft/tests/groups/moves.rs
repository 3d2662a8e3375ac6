//! A group changes its members, and one of them misses it.

use std::time::Duration;

use shoal_raft::Wait;
use shoal_raft::memory::MemoryDisk;

use crate::cluster::{Cluster, ids};

/// Enough to cut a link between an entry and the word that it is committed.
const LATENCY: Duration = Duration::from_millis(30);

#[test]
fn a_member_that_is_gone_is_replaced_without_an_operator() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.crash(0);
    cluster.place(&[3, 1, 2]);
    cluster.settle();
}

#[test]
fn a_group_moves_to_new_nodes_and_the_old_free_their_space() {
    let mut cluster = Cluster::found(1, 6, &[0, 1, 2]);
    cluster.run(5000);
    assert!(cluster.saved_lines(0) > 100);
    cluster.place(&[3, 4, 5]);
    cluster.settle();
    cluster.run(3000);
    for node in 0..3 {
        assert_eq!((cluster.status(node), cluster.saved_lines(node)), (None, 0));
    }
}

/// Node 3 has taken the place of 2, unknown to 1, which is still cut off.
fn moved_without_the_laggard() -> Cluster {
    let mut cluster = Cluster::found(1, 5, &[0, 1, 2]);
    cluster.isolate(1);
    cluster.place(&[0, 1, 3]);
    cluster.run(10_000);
    assert_eq!(cluster.status(2), None);
    cluster
}

#[test]
fn a_removed_member_does_not_elect_one_who_missed_the_move() {
    let mut cluster = moved_without_the_laggard();
    cluster.crash(0);
    cluster.restart_on(3, MemoryDisk::default());
    cluster.crash(2);
    cluster.start(2);
    cluster.cuts.clear();
    assert_eq!(cluster.run(20_000), 0);
    cluster.start(0);
    cluster.settle();
}

#[test]
fn a_removed_member_that_is_wanted_again_does_not_elect_the_laggard_on_a_vouch() {
    let mut cluster = moved_without_the_laggard();
    cluster.isolate(0);
    cluster.crash(3);
    cluster.place(&[0, 1, 2]);
    cluster.cuts.retain(|cut| ![(1, 2), (2, 1)].contains(cut));
    let terms = cluster.terms.len();
    for _ in 0..4 {
        cluster.run(5000);
        assert_eq!((cluster.terms.len(), &cluster.breach), (terms, &None));
        cluster.vouch(2);
    }
    cluster.cuts.clear();
    cluster.settle();
}

#[test]
fn former_members_on_empty_disks_do_not_elect_one_who_missed_both_moves() {
    let mut cluster = moved_without_the_laggard();
    cluster.restart_on(2, MemoryDisk::default());
    cluster.place(&[3, 1, 4]);
    cluster.run(60_000);
    assert_eq!(cluster.status(0), None);

    cluster.cuts = (0..3).flat_map(|old| [(old, 3), (3, old), (old, 4), (4, old)]).collect();
    cluster.restart_on(0, MemoryDisk::default());
    cluster.crash(2);
    cluster.start(2);
    cluster.run(20_000);
    cluster.cuts.clear();
    cluster.settle();
}

/// The group is now on 3, 1 and 4. Node 1 has missed both moves, and 2 has been emptied since.
/// Returns a copy of the disk of 0 from before them.
fn moved_twice_without_the_laggard() -> (Cluster, MemoryDisk) {
    let mut cluster = Cluster::found(1, 5, &[0, 1, 2]);
    let old_disk = cluster.copy_disk(0);
    cluster.isolate(1);
    for members in [[0, 1, 3], [3, 1, 4]] {
        cluster.place(&members);
        cluster.run(10_000);
    }
    assert_eq!((cluster.status(0), cluster.status(2)), (None, None));
    cluster.restart_on(2, MemoryDisk::default());
    assert!(cluster.run(2000) > 0);
    (cluster, old_disk)
}

#[test]
fn emptied_former_members_that_are_wanted_again_do_not_elect_the_laggard() {
    let (mut cluster, _) = moved_twice_without_the_laggard();
    cluster.part(&[0, 1, 2]);
    cluster.crash(3);
    cluster.place(&[0, 1, 2]);
    cluster.restart_on(0, MemoryDisk::default());
    cluster.crash(2);
    cluster.start(2);
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
    cluster.start(3);
    cluster.cuts.clear();
    cluster.settle();
}

#[test]
fn an_emptied_former_member_is_no_witness_that_an_old_disk_is_current() {
    let (mut cluster, old_disk) = moved_twice_without_the_laggard();
    cluster.are_managers_away = true;
    cluster.part(&[0, 1, 2]);
    cluster.restart_on(0, old_disk);
    cluster.crash(2);
    cluster.start(2);
    cluster.run(20_000);
    cluster.cuts.clear();
    cluster.settle();
}

/// The laggard's log then ends in a later term than the entry that removed its voter.
#[test]
fn a_removed_member_does_not_elect_one_who_led_for_a_moment_in_the_middle_of_the_move() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
    cluster.nodes[0].planted = Some(crate::ledger::Input::GrantWholeLeases);
    cluster.run(500);
    let (term, start) = (cluster.status(0).unwrap().term, cluster.logged(0).1);
    let (promotion, removal) = (start + 2, start + 3);

    // Node 1 gets the promotion of 3, but not word that it is committed. Only 0 gets the removal.
    cluster.place(&[0, 1, 3]);
    cluster.latency = LATENCY;
    cluster.run_until(|it| it.logged(1).1 == promotion);
    cluster.cuts.insert((0, 1));
    cluster.run_until(|it| it.status(3).unwrap().applied == promotion);
    cluster.nodes[3].is_paused = true;
    cluster.run(150);
    cluster.cuts.extend([(0, 2), (0, 3)]);
    cluster.nodes[3].is_paused = false;
    cluster.run_until(|it| it.logged(0).1 == removal);
    assert_eq!((cluster.logged(1).1, cluster.status(1).unwrap().applied), (promotion, start + 1));

    // So two of the old three elect it, and it is cut off before it has told anyone.
    cluster.part(&[1, 2]);
    cluster.run_until(|it| it.status(2).unwrap().term > term);
    cluster.cuts.insert((1, 2));
    cluster.run_until(|it| it.logged(1).1 == removal);

    cluster.part(&[1]);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
    assert!(cluster.run(10_000) > 0);
    assert_eq!(cluster.status(2), None);
    cluster.crash(0);
    cluster.restart_on(3, MemoryDisk::default());
    cluster.crash(2);
    cluster.start(2);
    cluster.cuts.clear();
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
    cluster.start(0);
    cluster.settle();
}

#[test]
fn a_leaver_tells_the_others_that_it_is_out_if_the_leader_dies_before_it_can() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
    cluster.run(500);
    let removal = cluster.logged(0).1 + 3;
    cluster.latency = LATENCY;
    cluster.place(&[0, 1, 3]);
    let voters = |cluster: &Cluster, node| cluster.status(node).unwrap().membership.voters.len();
    cluster.run_until(|it| it.logged(1).1 == removal);
    cluster.cuts.extend([(0, 1), (0, 3), (2, 1), (2, 3)]);
    cluster.run_until(|it| it.status(2).is_none());
    assert_eq!((voters(&cluster, 1), voters(&cluster, 3)), (4, 4));

    cluster.crash(0);
    cluster.cuts.clear();
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
    assert!(cluster.run(5000) > 0);
}

#[test]
fn a_leaver_that_is_elected_with_its_removal_in_its_log_steps_down() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
    cluster.run(500);
    let removal = cluster.logged(0).1 + 3;
    cluster.latency = LATENCY;
    cluster.place(&[0, 1, 3]);
    cluster.run_until(|it| it.status(3).unwrap().applied == removal - 1);
    cluster.cuts.extend([(0, 1), (0, 3)]);
    cluster.run_until(|it| it.logged(2).1 == removal);

    cluster.crash(0);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
    assert!(cluster.run(10_000) > 0);
    assert!(cluster.has_seated(&[0, 1, 3]));
}

#[test]
fn a_group_of_two_moves_on_though_its_leaver_is_emptied() {
    let mut cluster = Cluster::found(1, 3, &[0, 1]);
    cluster.crash(0);
    cluster.run(3000);
    cluster.place(&[1, 2]);
    cluster.restart_on(0, MemoryDisk::default());
    cluster.settle();
}

#[test]
fn a_group_that_has_moved_and_then_lost_every_disk_says_so() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.place(&[0, 1, 3]);
    cluster.settle();
    cluster.run(3000);
    [0, 1, 3].into_iter().for_each(|node| cluster.restart_on(node, MemoryDisk::default()));
    assert_eq!(cluster.run(10_000), 0);
    assert_eq!(cluster.status(0).unwrap().wait, Some(Wait::Lost));
}

#[test]
fn a_leaver_keeps_its_table_until_it_has_lent_all_of_it() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2, 3]);
    cluster.run(30_000);
    cluster.latency = 5 * LATENCY;
    cluster.pair(1, 2);
    cluster.lose_table(1);
    cluster.run(1000);
    cluster.place(&[0, 1, 3]);
    cluster.run(5000);
    assert!(cluster.has_seated(&[0, 1, 3]));
    assert!(matches!(cluster.status(1).unwrap().wait, Some(Wait::Table(_))));

    cluster.run_until(|it| !matches!(it.status(1).unwrap().wait, Some(Wait::Table(_))));
    cluster.run_until(|it| it.status(2).is_none());
}

/// The operator's word is true: node 0 is gone, and no disk is old.
#[test]
fn a_removed_member_that_is_a_learner_again_does_not_elect_the_laggard_on_a_vouch() {
    let mut cluster = moved_without_the_laggard();
    cluster.cuts.insert((0, 2));
    cluster.place(&[0, 2, 3]);
    cluster.run(2000);
    assert_eq!(cluster.status(3).unwrap().membership.learners, ids(&[2]).into_iter().collect());

    cluster.crash(0);
    cluster.part(&[1, 2]);
    for _ in 0..4 {
        assert_eq!((cluster.run(5000), &cluster.breach), (0, &None));
        cluster.vouch(2);
    }
    cluster.cuts.clear();
    cluster.start(0);
    cluster.settle();
}

/// The vote waits for the candidate, which is elected as it wakes, in a term that is long over.
fn wake_a_candidate_beside_its_emptied_voter(is_voter_wanted_again: bool) {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    let term = cluster.status(0).unwrap().term;
    let has_voted = |cluster: &Cluster, node| cluster.status(node).unwrap().term > term;
    cluster.latency = LATENCY;
    cluster.isolate(0);
    cluster.run_until(|it| has_voted(it, 1) || has_voted(it, 2));
    let (sleeper, voter) = if has_voted(&cluster, 1) { (1, 2) } else { (2, 1) };
    cluster.run_until(|it| has_voted(it, voter));
    cluster.nodes[sleeper].is_paused = true;
    cluster.run(100);

    cluster.part(&[sleeper]);
    cluster.place(&[0, sleeper, 3]);
    cluster.run(15_000);
    assert_eq!(cluster.status(voter), None);
    // It gets the map, and has no cause to ask anybody about a group that it does not hold.
    cluster.cuts.extend([(voter, 0), (voter, 3)]);
    cluster.restart_on(voter, MemoryDisk::default());
    assert!(cluster.run(2000) > 0);
    if is_voter_wanted_again {
        cluster.place(&[0, voter, 3]);
        cluster.run(2000);
    }

    cluster.part(&[0]);
    cluster.run(50);
    cluster.restart_on(3, MemoryDisk::default());
    cluster.nodes[sleeper].is_paused = false;
    assert_eq!((cluster.run(20_000), &cluster.breach), (0, &None));
    cluster.cuts.clear();
    cluster.settle();
}

#[test]
fn an_emptied_former_member_does_not_follow_one_who_slept_through_its_own_election() {
    wake_a_candidate_beside_its_emptied_voter(false);
}

#[test]
fn an_emptied_former_member_that_is_a_learner_again_does_not_follow_the_sleeper_either() {
    wake_a_candidate_beside_its_emptied_voter(true);
}

/// Nothing that only the leader and the learner had can have been committed.
#[test]
fn a_learner_sets_no_floor_that_a_group_of_two_cannot_reach_without_its_leaders_disk() {
    let mut cluster = Cluster::found(1, 3, &[0, 1]);
    cluster.place(&[0, 1, 2]);
    cluster.run_until(|it| it.status(0).unwrap().membership.contains(ids(&[2])[0]));
    cluster.cuts.insert((0, 1));
    cluster.run(1500);
    assert!(cluster.logged(0).1 > cluster.logged(1).1);
    cluster.restart_on(0, MemoryDisk::default());
    cluster.cuts.clear();
    cluster.settle();
}

/// The newcomer may then be ahead of the other voter, so it has to know that it can stand.
#[test]
fn a_group_of_two_goes_on_if_its_leader_is_emptied_just_as_the_third_is_promoted() {
    for delay in (0..500).step_by(10) {
        let mut cluster = Cluster::found(1, 3, &[0, 1]);
        cluster.latency = LATENCY;
        cluster.place(&[0, 1, 2]);
        cluster.run_until(|it| it.status(2).unwrap().wait.is_none());
        let start = cluster.now;
        let is_over = |it: &Cluster, millis| {
            it.has_seated(&[0, 1, 2]) || it.now >= start + Duration::from_millis(millis)
        };
        cluster.run_until(|it| is_over(it, delay));
        cluster.cuts.insert((0, 1));
        cluster.run_until(|it| is_over(it, delay + 500));
        cluster.run(10);
        cluster.restart_on(0, MemoryDisk::default());
        cluster.cuts.clear();
        cluster.settle();
    }
}

#[test]
fn a_leader_finishes_sending_a_table_before_it_hands_over_to_the_preferred_member() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.run(30_000);
    cluster.latency = 5 * LATENCY;
    cluster.place(&[1, 0, 3]);
    cluster.run_until(|it| it.saved_lines(3) > 0);
    assert_eq!(cluster.terms.len(), 1);
    cluster.settle();
}

/// The map then tells of a membership that the group has gone on without.
#[test]
fn a_move_that_a_mistaken_vouch_has_undone_holds_up_no_restart() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    let old_disks = [1, 2].map(|node| (node, cluster.copy_disk(node)));
    cluster.place(&[0, 1, 2, 3]);
    cluster.settle();
    cluster.run(1000);
    [0, 3].into_iter().for_each(|node| cluster.crash(node));
    cluster.place(&[1, 2, 0]);
    old_disks.into_iter().for_each(|(node, disk)| cluster.restart_on(node, disk));
    cluster.write_off();
    cluster.run(2000);
    [1, 2].into_iter().for_each(|node| cluster.vouch(node));
    assert!(cluster.run(5000) > 0);

    cluster.restart_on(0, MemoryDisk::default());
    cluster.settle();
}

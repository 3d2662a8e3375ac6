//! A candidate holds a vote that its giver has forgotten, and gets another that the giver's witness
//! had not yet cast.

use std::time::Duration;

use shoal_raft::Wait;
use shoal_raft::memory::MemoryDisk;

use crate::cluster::{Cluster, ids};
use crate::seeded::heal;

const FORGETFUL: usize = 0;
const LATE: usize = 1;
const RIVAL: usize = 2;
const CANDIDATE: usize = 3;

/// Leaves only these pairs in touch.
fn link(cluster: &mut Cluster, pairs: &[(usize, usize)]) {
    (0..cluster.nodes.len()).for_each(|node| cluster.isolate(node));
    cluster.cuts.retain(|&(a, b)| !pairs.contains(&(a, b)) && !pairs.contains(&(b, a)));
}

fn idle(seed: u64, nodes: usize, members: &[usize]) -> Cluster {
    let mut cluster = Cluster::found(seed, nodes, members);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = true);
    (cluster.are_managers_away, cluster.latency) = (true, Duration::from_millis(20));
    cluster.run(500);
    cluster
}

/// Has [`FORGETFUL`] vote for [`CANDIDATE`], and with a new disk for [`RIVAL`].
/// The `others` are on the rival's side.
fn vote_twice(cluster: &mut Cluster, others: &[usize]) {
    let term = |cluster: &Cluster, node| cluster.status(node).unwrap().term;
    let before = term(cluster, CANDIDATE);
    link(cluster, &[]);
    cluster.run(3000);
    link(cluster, &[(CANDIDATE, FORGETFUL), (CANDIDATE, LATE)]);
    cluster.run_until(|it| term(it, CANDIDATE) > before);
    cluster.jams.insert((CANDIDATE, LATE));
    cluster.run(200);
    let contested = term(cluster, CANDIDATE);
    assert!(term(cluster, FORGETFUL) == contested && term(cluster, LATE) < contested);

    cluster.nodes[CANDIDATE].is_paused = true;
    let witnesses = [LATE, RIVAL].iter().chain(others);
    link(cluster, &Vec::from_iter(witnesses.map(|&witness| (FORGETFUL, witness))));
    cluster.restart_on(FORGETFUL, MemoryDisk::default());
    cluster.run_until(|it| it.status(FORGETFUL).unwrap().wait == Some(Wait::CatchingUp));

    let mut side = vec![(RIVAL, FORGETFUL), (CANDIDATE, LATE)];
    side.extend(others.iter().map(|&other| (RIVAL, other)));
    link(cluster, &side);
    cluster.jams.clear();
    cluster.run_until(|it| it.terms.range(contested..).next().is_some());
    assert_eq!(term(cluster, LATE), contested);
    let logged = cluster.logged(CANDIDATE).1;
    cluster.nodes[CANDIDATE].is_paused = false;
    cluster.run(500);
    assert_eq!(cluster.logged(CANDIDATE).1, logged, "it has won by the forgotten vote");

    side.push((CANDIDATE, FORGETFUL));
    link(cluster, &side);
    cluster.run(500);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
    cluster.run(2000);
    heal(cluster);
    cluster.settle();
}

#[test]
fn a_candidate_among_five_does_not_count_the_vote_of_a_member_that_has_since_been_emptied() {
    vote_twice(&mut idle(1, 5, &[0, 1, 2, 3, 4]), &[4]);
}

#[test]
fn nor_does_a_learner_of_whose_promotion_only_the_emptied_member_knew() {
    let mut cluster = idle(1, 4, &[0, 1, 2]);
    cluster.place(&[0, 1, 2, 3]);
    cluster.run_until(|it| it.status(FORGETFUL).unwrap().membership.voters.len() == 4);
    [LATE, RIVAL].into_iter().for_each(|node| cluster.lose_in_flight(FORGETFUL, node));
    link(&mut cluster, &[(FORGETFUL, CANDIDATE)]);
    cluster.run_until(|it| it.status(CANDIDATE).unwrap().membership.voters.len() == 4);
    vote_twice(&mut cluster, &[]);
}

#[test]
fn a_learner_joins_at_once_beside_a_dead_voter() {
    let mut cluster = Cluster::found(1, 4, &[0, 1, 2]);
    cluster.crash(2);
    cluster.crash(3);
    cluster.place(&[0, 1, 3]);
    cluster.run(1000);
    cluster.start(3);
    cluster.settle_by(cluster.now + Duration::from_secs(7));
}

/// [`RIVAL`] leads, and removes [`CANDIDATE`]. That one logs its removal, and the `unaware` do not.
/// Nobody hears that it is committed. Returns the entry's index too.
fn remove_in_silence(voters: usize, unaware: &[usize]) -> (Cluster, u64) {
    let mut members = [RIVAL, FORGETFUL, CANDIDATE, LATE, 4, 5][..voters].to_vec();
    let mut cluster = idle(1, 6, &members);
    let removal = cluster.logged(RIVAL).1 + 1;
    let aware = Vec::from_iter(members.iter().copied().filter(|node| !unaware.contains(node)));
    members.retain(|node| *node != CANDIDATE);
    cluster.cuts.extend(unaware.iter().map(|&node| (RIVAL, node)));
    cluster.place(&members);
    cluster.run_until(|it| aware.iter().all(|&node| it.logged(node).1 == removal));
    cluster.cuts.extend((0..6).map(|node| (RIVAL, node)));
    cluster.run_until(|it| it.status(RIVAL).unwrap().membership.voters.len() < voters);
    (cluster, removal)
}

/// The removed member has the vote of [`FORGETFUL`], which is then emptied, and commits for the old
/// leader. Only then do the `late` voters get the removed member's request.
fn elect_the_leaver((mut cluster, removal): (Cluster, u64), late: &[usize]) {
    let term = |cluster: &Cluster, node| cluster.status(node).unwrap().term;
    let before = term(&cluster, CANDIDATE);
    let canvassed = Vec::from_iter(late.iter().chain([&FORGETFUL]).map(|&it| (CANDIDATE, it)));
    let loyal = Vec::from_iter((4..6).filter(|it| !late.contains(it)).map(|it| (RIVAL, it)));
    link(&mut cluster, &[&canvassed[..], &loyal].concat());
    cluster.run_until(|it| term(it, CANDIDATE) > before);
    cluster.jams.extend(late.iter().map(|&voter| (CANDIDATE, voter)));
    cluster.run_until(|it| term(it, FORGETFUL) > before);
    cluster.nodes[CANDIDATE].is_paused = true;
    cluster.run(50);

    link(&mut cluster, &[&[RIVAL, LATE, 4, 5].map(|it| (FORGETFUL, it))[..], &loyal].concat());
    cluster.restart_on(FORGETFUL, MemoryDisk::default());
    cluster.nodes[RIVAL].is_idle = false;
    let acknowledged = cluster.acknowledged;
    cluster.run_until(|it| it.acknowledged > acknowledged);

    link(&mut cluster, &canvassed);
    cluster.lose_in_flight(RIVAL, FORGETFUL);
    cluster.jams.clear();
    cluster.nodes[CANDIDATE].is_paused = false;
    let mut has_won = false;
    for _ in 0..100 {
        cluster.run(5);
        has_won |= cluster.logged(CANDIDATE).1 > removal;
    }
    cluster.part(&[RIVAL]);
    cluster.nodes.iter_mut().for_each(|node| node.is_idle = false);
    cluster.run(5000);
    assert_eq!((&cluster.breach, has_won), (&None, false));
    heal(&mut cluster);
    cluster.settle();
}

#[test]
fn a_member_that_has_left_a_group_of_three_does_not_win_by_a_forgotten_vote() {
    elect_the_leaver(remove_in_silence(4, &[LATE]), &[LATE]);
}

#[test]
fn a_member_that_has_left_a_group_of_five_does_not_win_by_a_forgotten_vote() {
    elect_the_leaver(remove_in_silence(6, &[LATE, 4]), &[LATE, 4]);
}

#[test]
fn the_first_of_five_to_leave_does_not_win_by_a_forgotten_vote() {
    elect_the_leaver(remove_in_silence(5, &[LATE]), &[LATE]);
}

#[test]
fn a_member_that_has_left_a_group_of_two_does_not_win_by_a_forgotten_vote() {
    elect_the_leaver(remove_in_silence(3, &[FORGETFUL]), &[]);
}

/// This and the next story would hold up even a removed member that counted any vote.
#[test]
fn voters_that_know_of_a_removal_tell_the_leaver_and_give_it_no_vote() {
    let (mut cluster, _) = remove_in_silence(4, &[]);
    cluster.part(&[CANDIDATE]);
    cluster.run(500);
    let terms = |it: &Cluster| [FORGETFUL, LATE].map(|node| it.status(node).unwrap().term);
    let before = terms(&cluster);
    // With no news from the managers, it has no cause to ask whether it has been removed.
    cluster.misplace(CANDIDATE, &[RIVAL, FORGETFUL, CANDIDATE]);
    link(&mut cluster, &[(CANDIDATE, FORGETFUL), (CANDIDATE, LATE)]);
    cluster.run(5000);
    assert_eq!(terms(&cluster), before);
    assert_eq!(cluster.status(CANDIDATE).unwrap().membership.voters.len(), 3);
}

#[test]
fn an_emptied_member_waits_for_the_leaver_while_a_witness_could_still_vote_for_that() {
    let (mut cluster, _) = remove_in_silence(4, &[LATE]);
    link(&mut cluster, &[(FORGETFUL, RIVAL), (FORGETFUL, LATE)]);
    cluster.restart_on(FORGETFUL, MemoryDisk::default());
    cluster.run(7000);
    assert_eq!(cluster.status(FORGETFUL).unwrap().wait, Some(Wait::Answers(ids(&[CANDIDATE]))));
    cluster.run_until(|it| it.status(FORGETFUL).unwrap().wait.is_none());
}

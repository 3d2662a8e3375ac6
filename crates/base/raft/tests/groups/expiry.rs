//! A candidate holds a vote that its giver has forgotten, and gets another that the giver's witness
//! had not yet cast.

use std::time::Duration;

use shoal_raft::Wait;
use shoal_raft::memory::MemoryDisk;

use crate::cluster::Cluster;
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

/// Has [`FORGETFUL`] vote for [`CANDIDATE`], and with a new disk for [`RIVAL`], in the same term.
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
    cluster.run_until(|it| it.terms.contains_key(&contested));
    assert_eq!([LATE, RIVAL].map(|node| term(cluster, node)), [contested; 2]);

    side.push((CANDIDATE, FORGETFUL));
    link(cluster, &side);
    cluster.nodes[CANDIDATE].is_paused = false;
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

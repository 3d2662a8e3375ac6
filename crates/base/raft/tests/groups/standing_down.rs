//! A member that is stood down leads only while no other can.

use std::time::Duration;

use crate::cluster::Cluster;

fn leader(cluster: &Cluster) -> Option<usize> {
    cluster.leader().map(|(node, _)| node)
}

#[test]
fn a_leader_hands_over_on_its_own_word_or_a_quorums_and_leads_again_when_restored() {
    for informed in [&[0][..], &[1, 2]] {
        let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
        cluster.stand_down(0, informed);
        cluster.run(500);
        assert!(matches!(leader(&cluster), Some(1 | 2)));
        cluster.run(10_000);
        assert_eq!(cluster.terms.len(), 2, "it was handed the group back");

        cluster.place(&[0, 1, 2]);
        cluster.settle();
    }
}

#[test]
fn one_followers_word_deposes_nobody() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    cluster.stand_down(0, &[1]);
    cluster.run(10_000);
    assert_eq!(cluster.terms.len(), 1);
}

#[test]
fn a_member_that_is_stood_down_leaves_the_first_try_at_an_election_to_others() {
    for seed in 0..10 {
        let mut cluster = Cluster::found(seed, 3, &[0, 1, 2]);
        cluster.stand_down(1, &[0, 2]);
        cluster.crash(0);
        cluster.run(2000);
        assert_ne!(leader(&cluster), Some(1), "seed {seed}");
        cluster.run(4000);
        assert!(cluster.run(1000) > 0, "seed {seed}");
    }
}

#[test]
fn a_member_that_is_stood_down_is_elected_if_it_alone_has_the_whole_log() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    cluster.stand_down(1, &[0, 1, 2]);
    cluster.isolate(2);
    assert!(cluster.run(500) > 0);
    cluster.isolate(0);
    cluster.cuts.retain(|&(from, to)| from == 0 || to == 0);
    cluster.run(6000);
    assert!(cluster.run(1000) > 0);
    assert_eq!(leader(&cluster), Some(2));
}

#[test]
fn a_handover_that_fails_costs_its_own_time_and_no_election_timeout_or_lease_besides() {
    for (seed, unanswered) in (0..20).flat_map(|seed| [(seed, 200), (seed, 1000)]) {
        let mut cluster = Cluster::found(seed, 3, &[0, 1, 2]);
        cluster.run(1000);
        // It never learns that a successor has every entry, and its heartbeats renew the promises.
        cluster.cuts.extend([(1, 0), (2, 0)]);
        cluster.run(unanswered);
        cluster.stand_down(0, &[0]);
        let stood_down = cluster.now;
        cluster.run(1500);

        let (successor, status) = cluster.leader().unwrap_or_else(|| panic!("seed {seed}"));
        assert_ne!(successor, 0);
        let vacancy = cluster.terms[&status.term] - stood_down;
        assert!(vacancy < Duration::from_millis(400), "seed {seed}: {vacancy:?}");
        assert_eq!(cluster.breach, None);
    }
}

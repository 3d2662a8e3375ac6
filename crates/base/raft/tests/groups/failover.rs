//! How soon a group goes on after its leader's death, and with whom.

use std::time::Duration;

use crate::cluster::Cluster;

#[test]
fn a_dead_leader_is_replaced_in_about_a_second_by_one_that_waits_for_no_lease() {
    for (seed, members) in
        (0..20).flat_map(|seed| [(seed, &[0, 1, 2][..]), (seed, &[0, 1, 2, 3, 4])])
    {
        let mut cluster = Cluster::found(seed, members.len(), members);
        cluster.run(3000 + 7 * seed);
        cluster.crash(0);
        cluster.run(1200);
        assert!(cluster.leader().is_some(), "seed {seed} of {members:?}");
        assert_eq!(cluster.terms.len(), 2, "seed {seed} of {members:?}");
        assert!(cluster.lease_wait < Duration::from_millis(20), "{:?}", cluster.lease_wait);
    }
}

#[test]
fn a_group_whose_messages_have_been_late_bears_a_longer_silence() {
    let is_deposed_by_a_pause = |latency| {
        let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
        cluster.run(3000);
        for latency in [latency, 0] {
            cluster.latency = Duration::from_millis(latency);
            cluster.run(2000);
        }
        cluster.nodes[0].is_paused = true;
        cluster.run(1080);
        cluster.nodes[0].is_paused = false;
        cluster.run(1000);
        cluster.terms.len() > 1
    };
    assert_eq!([0, 250].map(is_deposed_by_a_pause), [true, false]);
}

//! A follower asks for the lead of a slow leader.

use crate::cluster::Cluster;

fn leader(cluster: &Cluster) -> Option<usize> {
    cluster.leader().map(|(node, _)| node)
}

/// Runs a surge of 4 s and a lull of as long. In the surge `bidder` wants the lead. Returns who leads after each.
fn surge(cluster: &mut Cluster, bidder: Option<usize>) -> [Option<usize>; 2] {
    [true, false].map(|is_on| {
        cluster.is_in_surge = if is_on { |_| true } else { |_| false };
        for _ in 0..160 {
            bidder.into_iter().filter(|_| is_on).for_each(|node| cluster.bid(node));
            cluster.run(25);
        }
        assert_eq!(cluster.breach, None);
        leader(cluster)
    })
}

#[test]
fn a_winner_hands_back_after_the_surge_unless_the_same_leader_was_slow_in_the_last() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    let bidders = [Some(1), None, Some(1), Some(1), None, None, None];
    let leaders = bidders.map(|bidder| surge(&mut cluster, bidder).map(Option::unwrap));
    assert_eq!(leaders, [[1, 0], [0, 0], [1, 0], [1, 1], [1, 1], [1, 1], [1, 0]]);
}

#[test]
fn members_that_bid_without_end_still_leave_a_leader_its_grace_periods() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    let mut terms_after = |seconds: u32| {
        for _ in 0..seconds * 10 {
            (0..3).for_each(|node| cluster.bid(node));
            cluster.run(100);
        }
        assert_eq!(cluster.breach, None);
        cluster.terms.len()
    };
    let [spent, rested, later] = [20, 45, 25].map(&mut terms_after);
    assert!(
        (4..=9).contains(&spent) && rested == spent && later > spent,
        "{spent}, {rested}, {later}"
    );
}

#[test]
fn no_read_is_stale_and_no_lease_outlives_its_wait_when_bids_meet_faults() {
    let mut changes = 0;
    for seed in 0..40 {
        let members = Vec::from_iter(0..if seed % 2 == 0 { 3 } else { 5 });
        let mut cluster = Cluster::found(seed, members.len(), &members);
        cluster.mischief = 0.05;
        for _ in 0..150 {
            let node = cluster.rng.usize(..members.len());
            match cluster.rng.u8(..40) {
                0 => cluster.isolate(node),
                1 => cluster.nodes[node].is_paused = true,
                2..6 => {
                    cluster.cuts.clear();
                    cluster.nodes.iter_mut().for_each(|it| it.is_paused = false);
                }
                _ => cluster.bid(node),
            }
            cluster.run(100);
        }
        assert_eq!(cluster.breach, None, "seed {seed}");
        changes += cluster.terms.len() - 1;
    }
    assert!(changes > 100, "it did too little: {changes}");
}

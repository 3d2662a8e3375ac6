//! A follower asks for the lead of a slow leader.

use shoal_raft::Wish::{AsPlaced, Follow, Lead};

use crate::cluster::Cluster;

fn leader(cluster: &Cluster) -> Option<usize> {
    cluster.leader().map(|(node, _)| node)
}

/// Has the leader grant bids, and these others make them.
fn bid(cluster: &mut Cluster, bidders: &[usize]) {
    let leader = leader(cluster);
    for node in 0..cluster.nodes.len() {
        let is_bidder = bidders.contains(&node) && Some(node) != leader;
        cluster.wish(node, if is_bidder { Lead } else { Follow });
    }
}

#[test]
fn a_lead_moves_only_if_both_wish_that_and_goes_back_once_the_winner_does_not() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    let wishes =
        [[AsPlaced, Lead], [Follow, AsPlaced], [Follow, Lead], [AsPlaced, Lead], [AsPlaced; 2]];
    let leaders = wishes.map(|wishes| {
        (0..2).for_each(|node| cluster.wish(node, wishes[node]));
        cluster.run(8000);
        assert_eq!(cluster.breach, None);
        leader(&cluster).unwrap()
    });
    assert_eq!(leaders, [0, 0, 1, 1, 0]);
}

#[test]
fn members_that_bid_without_end_still_leave_a_leader_its_grace_periods() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    let mut terms_after = |seconds: u32| {
        for _ in 0..seconds * 10 {
            bid(&mut cluster, &[0, 1, 2]);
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
                _ => bid(&mut cluster, &[node]),
            }
            cluster.run(100);
        }
        assert_eq!(cluster.breach, None, "seed {seed}");
        changes += cluster.terms.len() - 1;
    }
    assert!(changes > 100, "it did too little: {changes}");
}

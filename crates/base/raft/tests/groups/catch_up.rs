//! A member that was away, or is new, catches up with little work.

use std::time::Duration;

use shoal_raft::memory::MemoryDisk;

use crate::cluster::Cluster;

/// A group whose table takes hundreds of pieces, and that keeps its log for minutes.
fn large_group() -> Cluster {
    let mut cluster = Cluster::found_with(1, 4, &[0, 1, 2], 1 << 20);
    cluster.run_until(|it| it.acknowledged > 1500);
    cluster.latency = Duration::from_millis(100);
    cluster
}

/// How long it takes until `node` has a table, with `meanwhile` done after `delay`.
fn time_copy(
    mut cluster: Cluster,
    node: usize,
    delay: u64,
    meanwhile: fn(&mut Cluster),
) -> Duration {
    let began = cluster.now;
    cluster.run(delay);
    assert_eq!(cluster.saved_lines(node), 0);
    meanwhile(&mut cluster);
    cluster.run_until(|it| it.saved_lines(node) > 0);
    cluster.now - began
}

#[test]
fn a_new_leader_goes_on_with_the_copy_that_the_last_one_began() {
    let moving = || {
        let mut cluster = large_group();
        cluster.run(5000);
        cluster.place(&[0, 1, 3]);
        cluster
    };
    let whole = time_copy(moving(), 3, 0, |_| ());
    let late = whole.as_millis() as u64 * 4 / 5;
    let interrupted = time_copy(moving(), 3, late, |cluster| cluster.isolate(0));
    assert!(interrupted < whole * 3 / 2, "{interrupted:?}, and {whole:?} with one leader");
}

#[test]
fn a_surge_holds_up_a_member_that_has_returned_but_not_for_good() {
    let [held, free] = [|_| true, |_| false].map(|is_in_surge: fn(Duration) -> bool| {
        let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
        cluster.run(10_000);
        (cluster.is_in_surge, cluster.latency) = (is_in_surge, Duration::from_millis(100));
        cluster.restart_on(2, MemoryDisk::default());
        time_copy(cluster, 2, 0, |_| ())
    });
    assert!(free * 2 < held && held < free * 5, "{held:?} in a surge, and {free:?} without");
}

#[test]
fn the_log_is_kept_for_a_member_that_is_away_as_far_as_the_disk_has_room() {
    for (spare_bytes, is_kept) in [(0, false), (1 << 20, true)] {
        let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
        cluster.nodes.iter().for_each(|node| node.disk.set_spare_log_bytes(spare_bytes));
        cluster.crash(2);
        cluster.run(30_000);
        let (_, end) = cluster.logged(2);
        assert_eq!([0, 1].map(|node| cluster.logged(node).0 <= end), [is_kept; 2]);

        cluster.start(2);
        cluster.settle();
        cluster.run(5000);
        assert!(cluster.logged(0).0 > end + 500, "the log is freed once it has caught up");
    }
}

#[test]
fn a_member_that_is_short_of_space_frees_the_log_that_it_kept_before_a_restart() {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    cluster.nodes[1].disk.set_spare_log_bytes(1 << 20);
    cluster.crash(2);
    cluster.run(30_000);
    cluster.crash(1);
    cluster.nodes[1].disk.set_short_of_space(true);
    let kept = |cluster: &Cluster| cluster.logged(1).1 - cluster.logged(1).0;
    assert!(kept(&cluster) > 800);
    cluster.start(1);
    cluster.run(30_000);
    assert!((50..200).contains(&kept(&cluster)), "{} entries are kept", kept(&cluster));
}

/// How many entries each follower lacks, after a second of a surge.
fn lacking_in_a_surge(before: fn(&mut Cluster)) -> (Cluster, [u64; 2]) {
    let mut cluster = Cluster::found(1, 3, &[0, 1, 2]);
    cluster.run(10_000);
    before(&mut cluster);
    cluster.is_in_surge = |_| true;
    assert!(cluster.run(1500) > 0);
    let lacking = [1, 2].map(|node| cluster.logged(0).1 - cluster.logged(node).1);
    (cluster, lacking)
}

#[test]
fn a_surge_of_data_feeds_only_a_quorum_and_the_spare_follower_is_not_blamed() {
    let (mut cluster, [first, second]) = lacking_in_a_surge(|_| ());
    assert!(first < 5 && second > 20, "they lack {first} and {second}");
    assert_eq!(cluster.leader().unwrap().1.caught_up.len(), 3);
    assert_eq!(cluster.status(2).unwrap().lag, Duration::ZERO);

    let (_, logged) = cluster.logged(0);
    cluster.is_in_surge = |_| false;
    cluster.run(300);
    assert!(cluster.logged(2).1 >= logged);
}

#[test]
fn replaced_objects_are_held_while_the_spare_follower_lags_and_no_longer() {
    let (mut cluster, _) = lacking_in_a_surge(|cluster| assert!(cluster.do_all_keep_up));
    cluster.run(1000);
    assert!(cluster.logged(0).1 - cluster.logged(2).1 > 20);
    assert!(!cluster.do_all_keep_up && cluster.leader().unwrap().1.caught_up.len() == 3);
    // The surge goes on, and the follower's excuse outlasts its rest.
    cluster.run_until(|it| it.logged(0).1 - it.logged(2).1 < 5);
    cluster.run(300);
    assert!(cluster.do_all_keep_up);
}

#[test]
fn the_spare_follower_is_fed_as_soon_as_the_other_stops() {
    let (mut cluster, _) = lacking_in_a_surge(|_| ());
    cluster.nodes[1].is_disk_stalled = true;
    cluster.run(100);
    assert!(cluster.run(300) > 0);
    assert!(cluster.run(1000) > 20);
}

#[test]
fn a_leader_that_dies_in_a_surge_is_followed_by_the_member_that_it_fed() {
    let (mut cluster, _) = lacking_in_a_surge(|_| ());
    cluster.crash(0);
    assert!(cluster.run(1500) > 0);
    assert_eq!(cluster.leader().unwrap().0, 1);
}

use std::collections::BTreeSet;

use shoal_proto::NameKey;
use shoal_proto::data::PlacementGroupId;
use shoal_proto::group::{Group, Incarnation};

use super::*;

const DISK: u64 = 1 << 40;

struct Cluster {
    map: ClusterMap,
    reports: Reports,
}

impl Cluster {
    /// Server `n` is in domain `n % domains`.
    fn new(servers: u32, domains: u32) -> Self {
        let map = ClusterMap::blank(1, NameKey(0));
        let mut cluster = Self { map, reports: Reports::new() };
        (0..servers).for_each(|id| cluster.add(id, id % domains, DISK));
        cluster.settle();
        cluster
    }

    fn add(&mut self, id: u32, domain: u32, total_bytes: u64) {
        let node = Node {
            name: format!("object{id}"),
            role: Role::Object,
            address: String::new(),
            domain: domain.to_string(),
            up: true,
            gone: false,
            draining: false,
            in_maintenance: false,
        };
        self.map.nodes.insert(NodeId(id), node);
        let space = Space { total_bytes, free_bytes: total_bytes };
        self.reports.insert(NodeId(id), (space, ObjectReport::default()));
    }

    fn node(&mut self, id: u32) -> &mut Node {
        self.map.nodes.get_mut(&NodeId(id)).unwrap()
    }

    fn report(&mut self, id: u32) -> &mut (Space, ObjectReport) {
        self.reports.get_mut(&NodeId(id)).unwrap()
    }

    /// Has each server store so much of [`DISK`].
    fn fill(&mut self, percent: u64) {
        for (space, report) in self.reports.values_mut() {
            report.stored_bytes = DISK / 100 * percent;
            space.free_bytes = space.total_bytes - report.stored_bytes;
        }
    }

    fn step(&mut self) -> bool {
        let Some(groups) = plan(&self.map, &self.reports) else { return false };
        (self.map.groups, self.map.epoch) = (groups, self.map.epoch + 1);
        true
    }

    /// Plans until nothing changes, with servers that catch up at once.
    fn settle(&mut self) {
        for _ in 0..100 {
            self.reports.values_mut().for_each(|(_, report)| report.epoch = self.map.epoch);
            if !self.step() {
                return;
            }
        }
        panic!("the plan keeps changing");
    }

    fn holds(&self, id: u32) -> u64 {
        holdings(&self.map).get(&NodeId(id)).copied().unwrap_or(0)
    }

    fn problems(&self) -> Vec<String> {
        problems(&self.map, &self.reports)
    }

    fn most_in_one_domain(&self) -> usize {
        let most = |group: &Group| {
            let domains: Vec<_> =
                group.owners.iter().map(|id| &self.map.nodes[id].domain).collect();
            domains.iter().map(|a| domains.iter().filter(|b| a == *b).count()).max()
        };
        self.map.groups.list.iter().filter_map(most).max().unwrap()
    }

    /// How many positions that `before` had have another owner now.
    fn moved_since(&self, before: &Groups) -> u64 {
        let groups = before.list.iter().zip(&self.map.groups.list);
        let owners = groups.flat_map(|(old, new)| old.owners.iter().zip(&new.owners));
        owners.filter(|(old, new)| old != new).count() as u64
    }
}

#[test]
fn groups_are_as_wide_as_leaves_a_spare_and_survives_a_domain() {
    let cases = [(1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 3), (6, 6, 5), (12, 12, 11), (40, 1, 12)];
    for (servers, domains, width) in cases.into_iter().chain([(12, 3, 6), (5, 3, 3)]) {
        let cluster = Cluster::new(servers, domains);
        for group in &cluster.map.groups.list {
            assert_eq!(group.owners.len(), width, "{servers} servers in {domains} domains");
            assert_eq!(BTreeSet::from_iter(&group.owners).len(), width);
        }
        assert_eq!(cluster.problems(), [""; 0]);
    }
    assert_eq!(Cluster::new(12, 3).most_in_one_domain(), 2);
}

#[test]
fn three_hundred_servers_own_even_shares_in_a_small_map() {
    for domains in [300, 30, 15] {
        let cluster = Cluster::new(300, domains);
        assert!((0..300).all(|id| (23..=25).contains(&cluster.holds(id))));
        assert_eq!(cluster.most_in_one_domain(), 1);
        assert!(shoal_proto::codec::encode(&cluster.map.groups).len() < 20_000);
    }
}

#[test]
fn a_lost_server_is_rebuilt_on_many_and_nothing_else_moves() {
    let mut cluster = Cluster::new(60, 60);
    let (before, held) = (cluster.map.groups.clone(), cluster.holds(7));
    cluster.node(7).up = false;
    cluster.settle();
    assert_eq!(cluster.moved_since(&before), 0, "it may only be restarting");

    cluster.node(7).gone = true;
    cluster.step();
    assert_eq!(cluster.holds(7), held, "it stays a source until the heirs have caught up");
    assert!(cluster.problems().len() >= 20, "{:?}", cluster.problems());
    cluster.settle();
    assert_eq!(cluster.holds(7), 0);
    assert!(cluster.moved_since(&before) <= held + 2);
    assert_eq!(cluster.problems(), [""; 0]);
}

#[test]
fn a_restarted_server_is_a_problem_until_it_has_caught_up_under_a_new_epoch() {
    let mut cluster = Cluster::new(6, 6);
    cluster.report(2).1.incarnation = Incarnation(1);
    assert_eq!(cluster.problems(), ["object2 has yet to find out which objects it lacks"]);

    cluster.step();
    assert!(!cluster.step(), "a report on an older map proves nothing");
    let owned = cluster.map.groups.iter().filter(|(_, group)| group.owners.contains(&NodeId(2)));
    let owned: Vec<PlacementGroupId> = owned.map(|(id, _)| id).collect();
    assert!(owned.iter().all(|&id| cluster.map.groups.get(id).unwrap().epoch == cluster.map.epoch));

    cluster.report(2).1.unsettled = vec![owned[0]];
    cluster.settle();
    assert_eq!(cluster.problems(), ["object2 is catching up in 1 placement groups"]);
    cluster.report(2).1.unsettled.clear();
    cluster.settle();
    assert_eq!(cluster.problems(), [""; 0]);
}

#[test]
fn added_servers_take_shares_by_size_and_drained_ones_give_theirs_up() {
    let mut cluster = Cluster::new(40, 40);
    cluster.add(40, 40, DISK);
    cluster.add(41, 41, 2 * DISK);
    cluster.node(0).draining = true;
    cluster.settle();
    assert_eq!(cluster.holds(0), 0);
    assert!((1..=40).all(|id| (22..=25).contains(&cluster.holds(id))));
    assert!((46..=49).contains(&cluster.holds(41)), "{}", cluster.holds(41));
}

#[test]
fn a_full_server_is_given_nothing_and_a_drain_with_nowhere_to_go_says_so() {
    let mut cluster = Cluster::new(20, 20);
    let held = cluster.holds(3);
    cluster.report(3).0.free_bytes = 1 << 20;
    cluster.node(0).draining = true;
    cluster.settle();
    assert!(cluster.map.groups.servers[&NodeId(3)].is_full);
    assert_eq!((cluster.holds(0), cluster.holds(3)), (0, held));

    let mut cluster = Cluster::new(3, 3);
    cluster.node(0).draining = true;
    cluster.settle();
    assert!(cluster.problems()[0].starts_with("object0 still owns"));
}

#[test]
fn servers_that_are_added_in_place_of_dead_ones_do_not_widen_the_groups() {
    let mut cluster = Cluster::new(3, 3);
    [3, 4].into_iter().for_each(|id| cluster.add(id, id, DISK));
    // Nobody has noticed yet, but nobody can catch up without them either.
    cluster.step();
    cluster.step();
    [0, 1].into_iter().for_each(|id| cluster.node(id).up = false);
    cluster.settle();
    [0, 1].into_iter().for_each(|id| cluster.node(id).gone = true);
    cluster.settle();
    assert_eq!((cluster.holds(0), cluster.holds(1)), (0, 0));

    [0, 1].into_iter().for_each(|id| (cluster.node(id).up, cluster.node(id).gone) = (true, false));
    cluster.settle();
    assert!(cluster.map.groups.list.iter().all(|group| group.owners.len() == 4));
}

#[test]
fn a_domain_that_returns_relieves_the_crowded_ones() {
    let mut cluster = Cluster::new(24, 6);
    let rack = [0, 6, 12, 18];
    rack.into_iter().for_each(|id| cluster.node(id).gone = true);
    cluster.settle();
    assert_eq!(cluster.most_in_one_domain(), 3);
    rack.into_iter().for_each(|id| cluster.node(id).gone = false);
    cluster.settle();
    assert_eq!(cluster.most_in_one_domain(), 2);
}

#[test]
fn a_host_that_returns_gets_its_own_positions_back_and_nothing_else_moves() {
    let mut cluster = Cluster::new(120, 20);
    let before = cluster.map.groups.clone();
    for is_gone in [true, false] {
        for id in (7..120).step_by(20) {
            (cluster.node(id).up, cluster.node(id).gone) = (!is_gone, is_gone);
        }
        cluster.settle();
        assert_eq!(cluster.holds(7) == 0, is_gone);
    }
    assert_eq!(cluster.moved_since(&before), 0);
}

#[test]
fn thousands_of_servers_own_even_shares_and_each_shares_its_groups_with_many() {
    let cluster = Cluster::new(7200, 300);
    let holdings = holdings(&cluster.map);
    assert!(holdings.len() == 7200 && holdings.values().all(|held| (23..=25).contains(held)));
    assert_eq!(cluster.most_in_one_domain(), 1);
    let shared = cluster.map.groups.list.iter().filter(|group| group.owners.contains(&NodeId(0)));
    assert!(BTreeSet::from_iter(shared.flat_map(|group| &group.owners)).len() > 200);
}

#[test]
fn what_a_lone_server_held_is_given_up_only_after_an_audit() {
    let mut cluster = Cluster::new(1, 1);
    (1..5).for_each(|id| cluster.add(id, id, DISK));
    cluster.settle();
    // No server reports an audit of this shard.
    cluster.map.shards = vec![Vec::new()];
    let before = cluster.map.clone();
    (cluster.node(0).up, cluster.node(0).draining) = (false, true);
    cluster.settle();
    assert!(cluster.holds(0) > 0 && !cluster.problems().is_empty());

    cluster.map = before;
    cluster.report(0).1.incarnation = Incarnation(1);
    cluster.settle();
    assert!(!cluster.problems().is_empty(), "its disk may have been emptied");
}

#[test]
fn heads_that_an_earlier_release_has_crowded_are_a_problem_until_they_are_apart() {
    let mut cluster = Cluster::new(8, 4);
    for group in &mut cluster.map.groups.list {
        group.owners.sort_by_key(|owner| owner.0 % 4);
    }
    assert!(cluster.problems()[0].contains("yet to be spread"));
    cluster.settle();
    assert_eq!(cluster.problems(), [""; 0]);
    for group in &cluster.map.groups.list {
        assert_eq!(BTreeSet::from_iter(group.owners[..4].iter().map(|it| it.0 % 4)).len(), 4);
    }
}

#[test]
fn a_pool_has_groups_of_its_own_and_a_server_changes_pools_only_when_drained() {
    let (mut cluster, flash) = (Cluster::new(14, 14), "flash".parse().unwrap());
    let before = cluster.map.groups.clone();
    for id in 14..18 {
        cluster.add(id, id, DISK / 10);
        cluster.report(id).1.pool = flash;
        cluster.settle();
        assert_eq!(cluster.problems().concat().contains("is alone in pool flash"), id == 14);
    }
    assert_eq!(cluster.moved_since(&before), 0);

    cluster.report(0).1.pool = flash;
    cluster.settle();
    assert!(cluster.problems()[0].contains("stays in pool default until it is drained"));
    for is_draining in [true, false] {
        cluster.node(0).draining = is_draining;
        for _ in 0..2 {
            cluster.settle();
            cluster.map.groups.list.iter_mut().for_each(|group| group.unaudited_since = None);
        }
    }
    let groups = &cluster.map.groups;
    assert!(groups.pool_of_server(NodeId(0)) == flash && cluster.holds(0) > 0);
    for group in &groups.list {
        assert!(group.owners.iter().all(|it| groups.pool_of_server(*it) == groups.pool_of(group)));
    }
}

#[test]
fn groups_narrow_for_a_drain_and_give_up_no_position_that_has_fragments() {
    let mut cluster = Cluster::new(9, 9);
    let before = cluster.map.groups.clone();
    let unsettled = Vec::from_iter(before.iter().map(|(id, _)| id));
    (0..3).for_each(|id| cluster.node(id).draining = true);
    while !cluster.map.groups.list[0].is_narrowing() {
        cluster.reports.values_mut().for_each(|(_, report)| report.epoch = cluster.map.epoch);
        assert!(cluster.step());
    }
    (0..9).for_each(|id| cluster.report(id).1.unsettled.clone_from(&unsettled));
    cluster.settle();
    for group in &cluster.map.groups.list[..before.list.len()] {
        let holders = BTreeSet::from_iter((0..8).flat_map(|position| group.holders(position)));
        assert_eq!((group.owners.len(), holders.len()), (5, 8));
    }
    assert!(cluster.problems().concat().contains("are narrowing"));

    let narrowing = cluster.map.clone();
    (0..3).for_each(|id| cluster.node(id).draining = false);
    cluster.settle();
    for (old, new) in narrowing.groups.list.iter().zip(&cluster.map.groups.list) {
        assert!(old.retired().all(|(at, it)| new.owner(at) == Some(it) && new.is_catching_up(at)));
    }

    cluster.map = narrowing;
    (0..9).for_each(|id| cluster.report(id).1.unsettled.clear());
    cluster.settle();
    assert_eq!(([0, 1, 2].map(|id| cluster.holds(id)), cluster.problems()), ([0; 3], vec![]));
}

#[test]
fn a_former_owner_inherits_a_retired_position_only_if_no_server_is_free_of_the_group() {
    const LOST: u32 = 99;
    for has_free_servers in [true, false] {
        let mut cluster = Cluster::new(if has_free_servers { 14 } else { 4 }, 14);
        cluster.add(LOST, LOST, DISK);
        cluster.reports.remove(&NodeId(LOST));
        (cluster.node(LOST).up, cluster.node(LOST).gone) = (false, true);
        let (epoch, servers) = (cluster.map.epoch, Vec::from_iter(cluster.reports.keys().copied()));
        for group in &mut cluster.map.groups.list {
            let former = group.owners.pop().unwrap();
            let free = servers.iter().filter(|it| **it != former && !group.owners.contains(it));
            let earlier = free.filter(|_| !has_free_servers).map(|it| (1, *it));
            group.former = [(0, former)].into_iter().chain(earlier).collect();
            group.former.push((group.owners.len() as u8, NodeId(LOST)));
            group.unaudited_since = Some(epoch);
        }
        let mut arranged = cluster.map.groups.clone();
        pools::arrange(&cluster.map, &mut arranged, &cluster.reports);
        for (old, new) in cluster.map.groups.list.iter().zip(&arranged.list) {
            let heir = new.rebuilder(old.owners.len() as u8).unwrap();
            assert!(heir != NodeId(LOST) && !old.owners.contains(&heir), "{new:?}");
            assert_eq!(old.former.iter().any(|it| it.1 == heir), !has_free_servers, "{new:?}");
        }
    }
}

#[test]
fn a_drain_waits_until_the_other_disks_have_room_but_a_rebuild_does_not() {
    for frees_room in [true, false] {
        let mut cluster = Cluster::new(6, 6);
        cluster.fill(88);
        cluster.settle();
        let before = cluster.map.groups.clone();
        cluster.node(5).draining = true;
        cluster.settle();
        assert_eq!(cluster.map.groups, before);
        assert!(is_draining(&cluster.map));
        assert!(cluster.problems()[0].starts_with("object5 is not being drained"));

        if frees_room {
            cluster.fill(80);
        } else {
            (cluster.node(5).up, cluster.node(5).gone) = (false, true);
        }
        cluster.settle();
        assert_eq!((cluster.holds(5), cluster.problems()), (0, vec![]));
    }
}

#[test]
fn an_heir_whose_disk_fills_is_replaced_and_read_from_meanwhile() {
    let mut cluster = Cluster::new(14, 14);
    (cluster.node(13).up, cluster.node(13).gone) = (false, true);
    cluster.step();
    let inherited = |cluster: &Cluster| {
        let groups = cluster.map.groups.iter().filter(|(_, group)| {
            group.position_of(NodeId(0)).is_some_and(|position| group.is_catching_up(position))
        });
        Vec::from_iter(groups.map(|(id, _)| id))
    };
    let stuck = inherited(&cluster);
    assert_ne!(stuck, []);

    cluster.report(0).0.free_bytes = 0;
    cluster.step();
    assert_eq!(inherited(&cluster), []);
    for group in stuck.iter().map(|&id| cluster.map.groups.get(id).unwrap()) {
        assert!(group.former.iter().any(|&(_, holder)| holder == NodeId(0)));
    }
    cluster.settle();
    assert_eq!((cluster.holds(13), cluster.problems()), (0, vec![]));
}

#[test]
fn a_drain_waits_for_the_room_that_narrower_codes_take() {
    for (percent, fits) in [(50, false), (30, true)] {
        let mut cluster = Cluster::new(6, 6);
        cluster.fill(percent);
        (0..2).for_each(|id| cluster.node(id).draining = true);
        cluster.settle();
        assert_eq!(cluster.map.groups.list[0].owners.len(), if fits { 3 } else { 5 });
        assert_eq!(cluster.problems().concat().contains("object0 is not being drained"), !fits);
    }
}

/// Drains the first servers, until the groups have begun to narrow. No rewrite ends.
fn begin_narrowing(cluster: &mut Cluster, leaving: u32) {
    (0..leaving).for_each(|id| cluster.node(id).draining = true);
    // No server reports an audit of this shard.
    cluster.map.shards = vec![Vec::new()];
    cluster.settle();
}

#[test]
fn drains_in_a_row_narrow_no_further_than_the_data_fits() {
    let mut cluster = Cluster::new(10, 10);
    cluster.fill(40);
    let widths = [1, 2, 3, 4, 5].map(|leaving| {
        begin_narrowing(&mut cluster, leaving);
        cluster.map.groups.list[0].owners.len()
    });
    // Four disks' worth of 7+2 is 5.2 of 3+2, on six servers, and would be 6.2 of 2+2, on five.
    assert_eq!(widths, [9, 7, 6, 5, 5]);
    assert!(cluster.problems().concat().contains("object4 is not being drained"));
}

#[test]
fn a_drain_that_waits_for_a_silent_server_does_not_ask_to_delete_files() {
    let mut cluster = Cluster::new(6, 6);
    cluster.fill(1);
    cluster.reports.remove(&NodeId(3));
    cluster.node(0).draining = true;
    let problems = cluster.problems().concat();
    assert!(problems.contains("until object3 has") && !problems.contains("delete"), "{problems}");
}

#[test]
fn a_drain_does_not_count_on_more_of_a_large_disk_than_one_fragment_of_each_object() {
    let mut cluster = Cluster::new(5, 5);
    cluster.add(5, 5, 10 * DISK);
    cluster.settle();
    cluster.fill(88);
    let before = cluster.map.groups.clone();
    cluster.node(0).draining = true;
    cluster.settle();
    assert_eq!(cluster.moved_since(&before), 0);
    assert!(cluster.problems()[0].starts_with("object0 is not being drained"));
}

/// Small files fill only a few groups, and any of them.
#[test]
fn every_group_gives_newcomers_their_share_at_whatever_pace_those_report() {
    for (together, steps) in (1..=8).flat_map(|it| [1, 2, 4, 100].map(|steps| (it, steps))) {
        let mut cluster = Cluster::new(6, 6);
        let before = cluster.map.groups.clone();
        for newcomers in Vec::from_iter(6..14).chunks(together) {
            newcomers.iter().for_each(|&id| cluster.add(id, id, DISK));
            for _ in 0..steps {
                cluster.step();
                cluster.reports.values_mut().for_each(|(_, it)| it.epoch = cluster.map.epoch);
            }
        }
        cluster.settle();
        let kept =
            before.list.iter().zip(&cluster.map.groups.list).map(|(old, new)| {
                new.owners[..old.owners.len()].iter().filter(|it| it.0 < 6).count()
            });
        // Six servers of fourteen are due just over two of a group's five positions.
        let kept = Vec::from_iter(kept);
        let is_fair = kept.iter().all(|it| *it <= 3) && kept.windows(6).all(|it| it != [3; 6]);
        assert!(is_fair, "{together} at a time, {steps} steps apart: {kept:?}");
    }
}

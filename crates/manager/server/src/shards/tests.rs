use std::collections::BTreeSet;

use super::*;

struct Site {
    nodes: BTreeMap<NodeId, Node>,
    shards: Vec<Seats>,
    disks: BTreeMap<NodeId, Space>,
    moves: BTreeMap<ShardId, Membership>,
    replicas: ReplicaCount,
}

impl Site {
    fn new(servers: u32, domains: u32) -> Self {
        Self::with(ReplicaCount::Three, servers, domains)
    }

    fn with(replicas: ReplicaCount, servers: u32, domains: u32) -> Self {
        let mut site = Self::empty(replicas);
        (0..servers).for_each(|id| site.add(id, id % domains));
        assert_eq!(site.settle(), 0, "a new layout needs no mending");
        site
    }

    fn empty(replicas: ReplicaCount) -> Self {
        let (nodes, shards, disks, moves) = Default::default();
        Self { nodes, shards, disks, moves, replicas }
    }

    fn add(&mut self, id: u32, domain: u32) {
        let node = Node {
            name: id.to_string(),
            role: Role::Meta,
            address: String::new(),
            domain: domain.to_string(),
            up: true,
            gone: false,
            draining: false,
            in_maintenance: false,
        };
        self.nodes.insert(NodeId(id), node);
    }

    fn set(&mut self, id: u32, up: bool, gone: bool) {
        let node = self.nodes.get_mut(&NodeId(id)).unwrap();
        (node.up, node.gone) = (up, gone);
    }

    fn planner(&mut self) -> Planner<'_> {
        Planner {
            has_domains: spread::are_enough(self.nodes.values().map(|node| &*node.domain)),
            nodes: &self.nodes,
            shards: &mut self.shards,
            moves: &self.moves,
            disks: &self.disks,
            replicas: self.replicas,
            epoch: 1,
        }
    }

    fn plan(&mut self) {
        let mut planner = self.planner();
        planner.grow(2);
        planner.mend(planner.shards.len());
    }

    /// Plans, and lets each move finish, until there is none. Returns how many there were.
    fn settle(&mut self) -> usize {
        self.plan();
        match self.shards.iter_mut().filter_map(|seats| seats.moving.take()).count() {
            0 => 0,
            moves => moves + self.settle(),
        }
    }

    /// The different numbers of seats, among the first `seats` of each group, that servers have.
    fn loads(&self, seats: usize) -> BTreeSet<usize> {
        let seated = || self.shards.iter().flat_map(|shard| shard.members.iter().take(seats));
        let staying = self.nodes.iter().filter(|(_, node)| node.stays());
        staying.map(|(id, _)| seated().filter(|member| *member == id).count()).collect()
    }

    /// How many pairs of servers share a shard.
    fn pairs(&self) -> usize {
        let groups = self.shards.iter().map(|seats| &seats.members);
        let pairs =
            groups.flat_map(|it| it.iter().flat_map(move |a| it.iter().map(move |b| (a, b))));
        BTreeSet::from_iter(pairs.filter(|(a, b)| a < b)).len()
    }

    /// The most replicas that one shard loses with one domain.
    fn worst_loss(&self) -> usize {
        let domain = |member| &self.nodes[member].domain;
        let groups = self.shards.iter().map(|seats| &seats.members);
        let losses = groups.flat_map(|it| {
            it.iter().map(move |lost| it.iter().filter(|id| domain(id) == domain(lost)).count())
        });
        losses.max().unwrap()
    }

    fn spans_three_domains(&self) -> bool {
        self.shards.iter().all(|seats| {
            let domains = seats.members.iter().map(|member| &self.nodes[member].domain);
            domains.collect::<BTreeSet<_>>().len() == 3
        })
    }
}

#[test]
fn a_new_layout_is_exactly_even() {
    for (servers, domains) in (1..=33).map(|n| (n, n)).chain([(6, 3), (8, 4), (32, 4)]) {
        let site = Site::new(servers, domains);
        assert_eq!(site.loads(1), [2].into(), "{servers} servers");
        assert_eq!(site.loads(3), [2 * servers.min(3) as usize].into(), "{servers} servers");
        assert!(servers < 3 || site.spans_three_domains());
    }
}

#[test]
fn consecutive_shards_have_different_leaders() {
    for (servers, domains) in (1..=16).map(|n| (n, n)).chain([(6, 3), (8, 4), (32, 4)]) {
        for replicas in [ReplicaCount::Three, ReplicaCount::Five] {
            let site = Site::with(replicas, servers, domains);
            let leaders = Vec::from_iter(site.shards.iter().map(|it| it.members[0])).repeat(2);
            for run in leaders.windows(servers as usize) {
                assert_eq!(BTreeSet::from_iter(run).len(), run.len(), "{servers} in {domains}");
            }
        }
    }
}

#[test]
fn no_server_inherits_two_leads_from_one_that_dies() {
    for servers in [8, 16, 32] {
        let site = Site::new(servers, servers);
        for dead in site.nodes.keys() {
            let orphaned = site.shards.iter().filter(|seats| seats.members[0] == *dead);
            let heirs: BTreeSet<_> = orphaned.flat_map(|seats| &seats.members[1..]).collect();
            assert_eq!(heirs.len(), 4, "server {dead} of {servers}");
        }
    }
}

#[test]
fn only_a_server_that_is_gone_is_replaced_and_it_gets_its_share_back() {
    let mut site = Site::new(8, 8);
    site.set(5, false, false);
    assert_eq!(site.settle(), 0);

    site.set(5, false, true);
    assert_eq!(site.settle(), 6);
    assert_eq!((site.loads(1), site.loads(3)), ([2, 3].into(), [6, 7].into()));

    site.set(5, true, false);
    assert_eq!(site.settle(), 6);
    assert_eq!((site.loads(1), site.loads(3)), ([2].into(), [6].into()));
}

#[test]
fn the_seats_of_a_server_that_is_gone_go_to_those_that_have_room() {
    let mut site = Site::new(8, 8);
    for id in 0..8 {
        let free_bytes = if id == 2 { 10 } else { 880 };
        site.disks.insert(NodeId(id), Space { total_bytes: 1000, free_bytes });
    }
    site.set(5, false, true);
    site.set(6, false, true);
    site.settle();
    assert_eq!(site.shards.iter().filter(|it| it.members.contains(&NodeId(2))).count(), 6);
    assert!(site.shards.iter().all(|it| it.members.iter().all(|id| site.nodes[id].up)));
}

#[test]
fn a_spare_takes_over_shards_and_a_further_server_brings_new_ones() {
    let mut site = Site::new(3, 3);
    site.set(0, false, true);
    assert_eq!(site.settle(), 0, "there is nowhere to go");
    site.add(3, 3);
    assert_eq!((site.settle(), site.shards.len()), (6, 6));
    site.add(4, 4);
    site.settle();
    assert_eq!((site.shards.len(), site.loads(1), site.loads(3)), (8, [2].into(), [6].into()));
}

#[test]
fn groups_span_three_domains_again_when_a_lost_one_returns() {
    let mut site = Site::new(6, 3);
    [0, 3].into_iter().for_each(|id| site.set(id, false, true));
    assert_eq!(site.settle(), 12);
    [0, 3].into_iter().for_each(|id| site.set(id, true, false));
    site.settle();
    assert!(site.spans_three_domains());
}

#[test]
fn few_pairs_of_servers_share_a_shard() {
    for (servers, domains) in [(12, 12), (32, 32), (32, 8), (32, 4), (64, 8)] {
        let pairs = Site::new(servers, domains).pairs();
        println!("{pairs} pairs of {servers} servers in {domains} domains");
        assert!(pairs <= 2 * servers as usize + 8, "{pairs} of {servers} in {domains}");
    }
}

#[test]
fn five_replicas_are_laid_out_evenly_and_keep_a_quorum_without_any_domain() {
    for (servers, domains) in (5..=33).map(|n| (n, n)).chain([(6, 3), (9, 3), (8, 4), (32, 4)]) {
        let site = Site::with(ReplicaCount::Five, servers, domains);
        // A copyset of six cannot give every shard all of four domains, so some seats are moved.
        let even = if servers % 5 == 0 || domains != 4 { 10..=10 } else { 9..=11 };
        assert!(site.loads(5).iter().all(|load| even.contains(load)), "{servers} servers");
        assert_eq!(site.loads(1), [2].into(), "{servers} servers");
        assert_eq!(site.worst_loss(), 5usize.div_ceil(domains as usize), "{servers} servers");
    }
}

#[test]
fn shards_have_three_replicas_until_there_are_servers_for_five() {
    let mut site = Site::with(ReplicaCount::Five, 4, 4);
    assert_eq!(site.loads(5), [6].into());
    site.add(4, 4);
    site.settle();
    assert_eq!(site.loads(5), [10].into());
    site.set(0, false, true);
    assert_eq!(site.settle(), 0, "a server that may come back keeps its seats");
}

#[test]
fn the_count_of_replicas_changes_both_ways_and_the_dead_go_first() {
    let mut site = Site::new(12, 4);
    site.replicas = ReplicaCount::Five;
    site.settle();
    assert_eq!((site.loads(1), site.loads(5), site.worst_loss()), ([2].into(), [10].into(), 2));

    site.replicas = ReplicaCount::Three;
    [0, 5].into_iter().for_each(|id| site.set(id, false, true));
    site.settle();
    assert!(site.spans_three_domains() && site.shards.iter().all(|it| it.members.len() == 3));
    assert!(site.shards.iter().flat_map(|it| &it.members).all(|id| site.nodes[id].up));
}

#[test]
fn a_server_that_returns_while_it_is_being_replaced_keeps_its_replicas() {
    let mut site = Site::new(8, 8);
    let groups = |site: &Site| {
        Vec::from_iter(site.shards.iter().map(|it| Membership::founded_by(&it.members)))
    };
    let before = groups(&site);
    site.moves = (0..).map(ShardId).zip(before.clone()).collect();
    site.set(5, false, true);
    site.plan();
    assert_ne!(groups(&site), before);

    site.set(5, true, false);
    site.plan();
    assert_eq!((groups(&site), site.loads(1)), (before, [2].into()));
}

#[test]
fn drains_and_five_replicas_never_give_one_of_three_domains_a_quorum() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut site = Site::new(3, 3);
        for next in 3..15 {
            let someone = *random.choice(site.nodes.keys()).unwrap();
            match random.u8(..6) {
                0..3 => site.add(next, random.u32(..4).saturating_sub(random.u32(..2))),
                3 => site.replicas = [ReplicaCount::Three, ReplicaCount::Five][random.usize(..2)],
                _ => site.nodes.get_mut(&someone).unwrap().draining ^= true,
            }
            site.settle();
            for seats in &site.shards {
                let domains = seats.members.iter().map(|member| &*site.nodes[member].domain);
                assert_eq!(spread::fatal_domain(domains), None, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_new_cluster_whose_domains_cannot_seat_five_replicas_has_three() {
    let mut site = Site::empty(ReplicaCount::Five);
    (0..).zip([0, 0, 0, 1, 2]).for_each(|(id, domain)| site.add(id, domain));
    site.settle();
    assert_eq!(site.worst_loss(), 1);
    site.add(5, 1);
    site.settle();
    assert!(site.shards.iter().all(|seats| seats.members.len() == 5) && site.worst_loss() == 2);
}

#[test]
fn a_seat_passes_from_one_full_newcomer_to_the_next_server_and_never_back() {
    let mut site = Site::new(6, 6);
    let before = site.shards[0].members.clone();
    site.moves.insert(ShardId(0), Membership::founded_by(&before));
    site.set(before[2].0, false, true);
    site.plan();
    let newcomer =
        |site: &Site| *site.shards[0].members.iter().find(|it| !before.contains(it)).unwrap();
    let tried = [(); 5].map(|()| {
        let full = newcomer(&site);
        site.planner().replace_full_newcomer(ShardId(0), full);
        site.planner().replace_full_newcomer(ShardId(0), before[0]);
        site.plan();
        full
    });
    assert_eq!((BTreeSet::from_iter(&tried[..3]).len(), &tried[3..]), (3, &[tried[2]; 2][..]));
    assert!(site.shards[0].members.contains(&before[0]), "a voter keeps its seat");
}

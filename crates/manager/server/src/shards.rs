//! Which metadata servers hold which shards, and which of them should lead.
//!
//! Placement is a local search: a replica moves only if that strictly lowers its [`Cost`], so the
//! search ends, and a layout that is already good is left alone.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use shoal_proto::manager::Space;
use shoal_proto::map::{Node, Role};
use shoal_proto::{NodeId, ShardId};

/// The size of a shard's Raft group, given as many servers.
const REPLICAS: usize = 3;

/// Where one shard should be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// The first should lead.
    pub members: Vec<NodeId>,
    /// Present until the group's own log has these members and no others.
    pub moving: Option<Move>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The epoch of the first map with the new members. An earlier report says nothing of them.
    pub since: u64,
    /// Former members. They may still vote, so they keep their replicas until the move is over.
    pub leaving: Vec<NodeId>,
}

impl Seats {
    /// Every server that should have a replica now.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().chain(self.moving.iter().flat_map(|moving| &moving.leaving)).copied()
    }

    fn reseat(&mut self, members: Vec<NodeId>, since: u64) {
        let leaving = self.holders().filter(|holder| !members.contains(holder)).collect();
        *self = Self { members, moving: Some(Move { since, leaving }) };
    }
}

/// What speaks against a server for a seat, worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    is_leaving: bool,
    /// Other members of the group in its failure domain.
    neighbours: usize,
    /// Its seats in other groups.
    load: usize,
}

pub struct Planner<'a> {
    pub nodes: &'a BTreeMap<NodeId, Node>,
    pub shards: &'a mut Vec<Seats>,
    /// Of the servers that have told of theirs.
    pub disks: &'a BTreeMap<NodeId, Space>,
    /// The epoch at which the plan will be published.
    pub epoch: u64,
}

impl Planner<'_> {
    /// Adds shards until there are `per_server` for each server. Shards are never taken away.
    pub fn grow(&mut self, per_server: u16) {
        let first_new = self.shards.len();
        if first_new == 0 {
            self.lay_out_ring(per_server);
        }
        let wanted = self.staying().count() * usize::from(per_server);
        while self.is_calm() && self.shards.len() < wanted.min(ShardId::LIMIT.into()) {
            let led = self.led();
            let leader =
                self.staying().min_by_key(|server| led[server]).expect("`wanted` is not 0");
            self.shards.push(Seats { members: vec![leader], moving: None });
        }
        // Nobody has heard of these shards yet, so their followers can be shuffled for free.
        let mut is_improving = true;
        while std::mem::take(&mut is_improving) {
            for shard in first_new..self.shards.len() {
                if let Some(members) = self.improved(shard, 1) {
                    self.shards[shard].members = members;
                    is_improving = true;
                }
            }
        }
    }

    /// The first layout. In each lap of the ring every server leads one shard, whose followers are
    /// the same distances ahead for all. So it is exactly even, and as each lap takes new
    /// distances, a server's shards have different followers.
    fn lay_out_ring(&mut self, laps: u16) {
        let domain = |server: NodeId| &self.nodes[&server].domain;
        let mut ring: Vec<_> = self.staying().collect();
        ring.sort_by_cached_key(|&server| {
            let earlier = self.staying().filter(|&id| id < server && domain(id) == domain(server));
            (earlier.count(), domain(server))
        });
        let ahead = |from: usize, distance: usize| ring[(from + distance) % ring.len()];
        let clashes = |a, b| {
            (0..ring.len()).filter(|&at| domain(ahead(at, a)) == domain(ahead(at, b))).count()
        };
        let mut uses = vec![0; ring.len()];
        for _ in 0..laps {
            let mut distances = vec![0];
            while distances.len() < REPLICAS.min(ring.len()) {
                let free = (1..ring.len()).filter(|distance| !distances.contains(distance));
                let cost = |&new: &usize| {
                    (distances.iter().map(|&old| clashes(old, new)).sum::<usize>(), uses[new])
                };
                let distance = free.min_by_key(cost).expect("the ring is longer than `distances`");
                uses[distance] += 1;
                distances.push(distance);
            }
            self.shards.extend((0..ring.len()).map(|leader| Seats {
                members: distances.iter().map(|&distance| ahead(leader, distance)).collect(),
                moving: None,
            }));
        }
    }

    /// Changes at most one member of each of the first `born` shards, then evens out the leaders.
    pub fn mend(&mut self, born: usize) {
        for shard in 0..born {
            let seats = &self.shards[shard];
            let has_lost_member = seats.members.iter().any(|member| self.nodes[member].gone);
            let is_steady = seats.moving.is_none() && seats.holders().all(|id| self.nodes[&id].up);
            if (has_lost_member || is_steady)
                && let Some(members) = self.improved(shard, 0)
            {
                self.shards[shard].reseat(members, self.epoch);
            }
        }
        while self.pass_on_a_lead() {}
    }

    /// The shard's members with one more, or with one exchanged for a cheaper, if that can be.
    /// The first `pinned` stay.
    fn improved(&self, shard: usize, pinned: usize) -> Option<Vec<NodeId>> {
        let mut members = self.shards[shard].members.clone();
        if members.len() < REPLICAS {
            members.push(self.cheapest_newcomer(shard, &members)?);
            return Some(members);
        }
        let exchanges = (pinned..members.len()).filter_map(|seat| {
            let mut others = members.clone();
            let member = others.remove(seat);
            let newcomer = self.cheapest_newcomer(shard, &others)?;
            let cost = self.cost(shard, member, &others);
            let is_short = self.disks.get(&newcomer).is_some_and(|disk| disk.free_bytes == 0);
            let is_due = cost.is_leaving || self.is_calm() && !is_short;
            (is_due && self.cost(shard, newcomer, &others) < cost).then_some((cost, seat, newcomer))
        });
        let (_, seat, newcomer) = exchanges.max()?;
        members[seat] = newcomer;
        Some(members)
    }

    /// One that seems to have room, if any does. Among equals, the one that shares the fewest groups with `others`: the more partners a
    /// server has, the wider its load scatters when it dies.
    fn cheapest_newcomer(&self, shard: usize, others: &[NodeId]) -> Option<NodeId> {
        let shared = |server: NodeId| {
            let partners = self.groups_of(server).flat_map(|(_, seats)| &seats.members);
            partners.filter(|partner| others.contains(partner)).count()
        };
        self.staying()
            .filter(|server| self.nodes[server].up && !self.shards[shard].members.contains(server))
            .min_by_key(|&server| {
                (self.lacks_room(server, others), self.cost(shard, server, others), shared(server))
            })
    }

    /// A guess, from what a seat takes on the `members`. A replica that does not fit only waits.
    fn lacks_room(&self, server: NodeId, members: &[NodeId]) -> bool {
        let seat_bytes = |member: &NodeId| {
            let Space { total_bytes, free_bytes } = self.disks.get(member)?;
            total_bytes
                .saturating_sub(*free_bytes)
                .checked_div(self.groups_of(*member).count() as u64)
        };
        let bytes = members.iter().filter_map(seat_bytes).min().unwrap_or(0);
        let arriving = self.groups_of(server).filter(|(_, seats)| {
            seats.moving.as_ref().is_some_and(|moving| moving.since == self.epoch)
        });
        let wanted = bytes.saturating_mul(1 + arriving.count() as u64);
        self.disks.get(&server).is_some_and(|disk| disk.free_bytes <= wanted)
    }

    fn cost(&self, shard: usize, server: NodeId, others: &[NodeId]) -> Cost {
        let node = &self.nodes[&server];
        Cost {
            is_leaving: !node.stays(),
            neighbours: others.iter().filter(|id| self.nodes[id].domain == node.domain).count(),
            load: self.groups_of(server).filter(|&(other, _)| other != shard).count(),
        }
    }

    /// Takes one lead from a server that is leaving or has two more than another, if it can.
    fn pass_on_a_lead(&mut self) -> bool {
        let led = self.led();
        let Some(chain) = led.keys().find_map(|&from| self.chain_of_handovers(from, &led)) else {
            return false;
        };
        for (shard, seat) in chain {
            self.shards[shard].members.swap(0, seat);
        }
        true
    }

    /// The shortest series of handovers, each a shard and a follower's seat in it, that leaves
    /// `from` with one lead less, a less loaded server with one more, and the rest as they were.
    fn chain_of_handovers(
        &self,
        from: NodeId,
        led: &BTreeMap<NodeId, usize>,
    ) -> Option<Vec<(usize, usize)>> {
        let mut reached = vec![from];
        let mut chains = VecDeque::from([(from, Vec::new())]);
        let mut relieving = Vec::new();
        while let Some((server, chain)) = chains.pop_front() {
            for (shard, seats) in self.groups_of(server).filter(|(_, s)| s.members[0] == server) {
                for (seat, &heir) in seats.members.iter().enumerate() {
                    if self.nodes[&heir].stays() && !reached.contains(&heir) {
                        let longer = [&chain[..], &[(shard, seat)]].concat();
                        if !self.nodes[&from].stays() || led[&heir] + 1 < led[&from] {
                            relieving.push((led[&heir], longer.clone()));
                        }
                        reached.push(heir);
                        chains.push_back((heir, longer));
                    }
                }
            }
        }
        relieving.into_iter().min_by_key(|(load, _)| *load).map(|(_, chain)| chain)
    }

    /// How many shards each metadata server should lead.
    fn led(&self) -> BTreeMap<NodeId, usize> {
        let mut led: BTreeMap<_, _> = self.staying().map(|server| (server, 0)).collect();
        for seats in self.shards.iter() {
            *led.entry(seats.members[0]).or_default() += 1;
        }
        led
    }

    fn groups_of(&self, server: NodeId) -> impl Iterator<Item = (usize, &Seats)> {
        self.shards.iter().enumerate().filter(move |(_, seats)| seats.members.contains(&server))
    }

    fn staying(&self) -> impl Iterator<Item = NodeId> {
        let stays = |node: &Node| node.role == Role::Meta && node.stays();
        self.nodes.iter().filter(move |(_, node)| stays(node)).map(|(&id, _)| id)
    }

    /// Whether it is clear which servers there are. While one may or may not come back, a move
    /// for the sake of evenness would likely have to be undone.
    fn is_calm(&self) -> bool {
        self.staying().all(|server| self.nodes[&server].up)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    struct Site {
        nodes: BTreeMap<NodeId, Node>,
        shards: Vec<Seats>,
        disks: BTreeMap<NodeId, Space>,
    }

    impl Site {
        fn new(servers: u32, domains: u32) -> Self {
            let mut site =
                Self { nodes: BTreeMap::new(), shards: Vec::new(), disks: BTreeMap::new() };
            (0..servers).for_each(|id| site.add(id, id % domains));
            assert_eq!(site.settle(), 0, "a new layout needs no mending");
            site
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

        /// Plans, and lets each move finish, until there is none. Returns how many there were.
        fn settle(&mut self) -> usize {
            let mut planner = Planner {
                nodes: &self.nodes,
                shards: &mut self.shards,
                disks: &self.disks,
                epoch: 1,
            };
            planner.grow(2);
            planner.mend(planner.shards.len());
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
}

//! Gives every position of every group an owner: apart by failure domain first, then evenly.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::group::{Group, Groups, MAX_WIDTH, losses_to_survive};
use shoal_proto::map::ClusterMap;
use shoal_proto::{HashMap, NodeId};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Enough that one position more or less is 4% of a server's load, and that as many servers share
/// the rebuilding of a lost one. Every client holds the map, so more is not free.
const POSITIONS_PER_SERVER: usize = 24;

/// A failure domain, by number.
type Domain = usize;

/// A server that may own positions.
struct Server {
    domain: Domain,
    weight: f64,
    is_up: bool,
    /// Up, and not full.
    is_inviting: bool,
    positions: u32,
}

/// A server's place in the queue for the next position. The least comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unwilling: bool,
    /// Positive floats order as their bits do.
    fill_bits: u64,
    /// Breaks ties, afresh after each position. So a server shares its groups with many others,
    /// and all of them can help to rebuild it.
    lot: u64,
    server: NodeId,
}

impl Server {
    /// How loaded it would be with `change` more positions.
    fn fill(&self, change: i32) -> f64 {
        (f64::from(self.positions) + f64::from(change)) / self.weight
    }

    fn rank(&self, server: NodeId) -> Rank {
        let lot = xxh3_64_with_seed(&server.0.to_le_bytes(), self.positions.into());
        Rank { is_unwilling: !self.is_inviting, fill_bits: self.fill(1).to_bits(), lot, server }
    }
}

/// What one position asks of its owner.
struct Seat<'a> {
    owners: &'a [NodeId],
    /// The domains of the owners of the group's other positions.
    company: SmallVec<[Domain; MAX_WIDTH]>,
    /// The most owners that the group need have in one domain.
    crowd: usize,
}

impl Seat<'_> {
    fn admits_domain(&self, domain: Domain) -> bool {
        self.company.iter().filter(|&&other| other == domain).count() < self.crowd
    }

    fn admits(&self, server: NodeId, domain: Domain) -> bool {
        self.admits_domain(domain) && !self.owners.contains(&server)
    }
}

pub struct Seating<'a> {
    map: &'a ClusterMap,
    groups: &'a mut Vec<Group>,
    servers: HashMap<NodeId, Server>,
    /// Each domain's servers, and the first of each domain. A seat bars only a dozen servers and
    /// domains, so its best owner is found near the front, however large the cluster.
    queues: Vec<BTreeSet<Rank>>,
    fronts: BTreeSet<(Rank, Domain)>,
    /// How wide a group can be with so many owners in each domain.
    room: [usize; MAX_WIDTH + 1],
}

impl<'a> Seating<'a> {
    pub fn new(map: &'a ClusterMap, groups: &'a mut Groups) -> Self {
        let (mut servers, mut domains) = (HashMap::default(), BTreeMap::new());
        for (&id, standing) in &groups.servers {
            let node = &map.nodes[&id];
            if node.stays() {
                let next = domains.len();
                let domain = *domains.entry(&node.domain).or_insert(next);
                let (weight, is_inviting) = (standing.weight.into(), node.up && !standing.is_full);
                servers.insert(
                    id,
                    Server { domain, weight, is_up: node.up, is_inviting, positions: 0 },
                );
            }
        }
        for owner in groups.list.iter().flat_map(|group| &group.owners) {
            servers.entry(*owner).and_modify(|server| server.positions += 1);
        }
        let mut queues = vec![BTreeSet::new(); domains.len()];
        for (&id, server) in &servers {
            queues[server.domain].insert(server.rank(id));
        }
        let fronts = queues.iter().filter_map(BTreeSet::first).copied().zip(0..).collect();
        let room = std::array::from_fn(|most| queues.iter().map(|it| it.len().min(most)).sum());
        Self { map, groups: &mut groups.list, servers, queues, fronts, room }
    }

    pub fn arrange(mut self) {
        if !self.servers.is_empty() {
            self.reinstate();
            self.replace_leavers();
            self.balance();
            if self.groups.is_empty() || self.is_at_rest() {
                self.grow();
            }
        }
    }

    /// Groups never narrow, so they widen only on servers that have all just shown that they work
    /// together. A newcomer may well be there to replace one that has died.
    fn is_at_rest(&self) -> bool {
        self.servers.values().all(|server| server.is_up)
            && self.groups.iter().all(|group| group.catching_up == 0)
    }

    /// As wide as can be, while a server is left over to rebuild a lost one's fragments on, and
    /// while an object can lose a whole domain. Two domains are too few to be worth that price.
    fn width(&self) -> usize {
        let count = self.servers.len();
        let mut width = if count <= 3 { count } else { MAX_WIDTH.min(count - 1) };
        if self.queues.len() >= 3 {
            width = width.min(self.room[losses_to_survive(count)]);
        }
        width
    }

    /// Gives a server that returns the positions whose fragments it has. It acts on no map before
    /// this one, so it has dropped none, and fetches only what was written meanwhile.
    fn reinstate(&mut self) {
        for id in 0..self.groups.len() {
            let is_away = |server| self.map.nodes.get(&server).is_some_and(|node| node.gone);
            let displaced = &mut self.groups[id].displaced;
            let returned: Vec<_> = displaced.extract_if(.., |(_, it)| !is_away(*it)).collect();
            for (position, server) in returned {
                let domain = self.servers.get(&server).map(|server| server.domain);
                if domain.is_some_and(|domain| self.seat(id, position).admits(server, domain)) {
                    self.hand_over(id, position, server);
                }
            }
        }
    }

    fn replace_leavers(&mut self) {
        for id in 0..self.groups.len() {
            for position in self.groups[id].positions() {
                let owner = self.groups[id].owners[usize::from(position)];
                if !self.servers.contains_key(&owner)
                    && let Some(heir) = self.choose(id, position)
                {
                    self.hand_over(id, position, heir);
                    let displaced = &mut self.groups[id].displaced;
                    let is_gone = self.map.nodes.get(&owner).is_some_and(|node| node.gone);
                    if is_gone && displaced.iter().all(|&(held, _)| held != position) {
                        displaced.push((position, owner));
                    }
                }
            }
        }
    }

    /// Adds groups and widens them, one position of all groups at a time. New positions are in no
    /// object yet, so there is nothing to catch up on.
    fn grow(&mut self) {
        let width = self.width();
        let count = POSITIONS_PER_SERVER.div_ceil(width) * self.servers.len();
        self.groups.resize(count.max(self.groups.len()), Group::default());
        for position in 0..width {
            for id in 0..self.groups.len() {
                if self.groups[id].owners.len() == position
                    && let Some(owner) = self.choose(id, position as u8)
                {
                    self.groups[id].owners.push(owner);
                    self.count(owner, 1);
                }
            }
        }
    }

    /// Moves at most one position of each group that is whole and at rest. Every move eases a
    /// crowded domain or narrows the gap between two servers, so the moves come to an end.
    fn balance(&mut self) {
        let inviting = self.servers.values().filter(|server| server.is_inviting);
        let least = inviting.map(|server| server.fill(1)).fold(f64::INFINITY, f64::min);
        for id in 0..self.groups.len() {
            let group = &self.groups[id];
            let present = |owner| self.servers.get(owner).filter(|server| server.is_up);
            let owners: Option<SmallVec<[_; MAX_WIDTH]>> =
                group.owners.iter().map(present).collect();
            let Some(owners) = owners.filter(|_| group.catching_up == 0) else { continue };
            let crowd = self.crowd(owners.len());
            let mut seated: SmallVec<[_; MAX_WIDTH]> = group.positions().zip(&owners).collect();
            seated.sort_by(|(_, a), (_, b)| b.fill(0).total_cmp(&a.fill(0)));
            let improvement = seated.into_iter().find_map(|(position, owner)| {
                let is_crowded =
                    owners.iter().filter(|it| it.domain == owner.domain).count() > crowd;
                let gains = |fill: f64| is_crowded || fill < owner.fill(0);
                let heir = gains(least).then(|| self.choose(id, position))??;
                let server = &self.servers[&heir];
                (server.is_inviting && gains(server.fill(1))).then_some((position, heir))
            });
            drop(owners);
            if let Some((position, heir)) = improvement {
                self.hand_over(id, position, heir);
            }
        }
    }

    /// The most owners that a group of this width need have in one domain.
    fn crowd(&self, width: usize) -> usize {
        (1..width).find(|&per_domain| self.room[per_domain] >= width).unwrap_or(width)
    }

    /// A position, or the one after the last.
    fn seat(&self, id: usize, position: u8) -> Seat<'_> {
        let group = &self.groups[id];
        let others = group.positions().zip(&group.owners).filter(|(other, _)| *other != position);
        Seat {
            owners: &group.owners,
            company: others.filter_map(|(_, it)| Some(self.servers.get(it)?.domain)).collect(),
            crowd: self.crowd(group.owners.len().max(usize::from(position) + 1)),
        }
    }

    /// The best new owner for a seat.
    fn choose(&self, id: usize, position: u8) -> Option<NodeId> {
        let (seat, mut best) = (self.seat(id, position), None::<Rank>);
        for &(front, domain) in self.fronts.iter().filter(|(_, it)| seat.admits_domain(*it)) {
            if best.is_some_and(|best| best < front) {
                break;
            }
            let first = self.queues[domain].iter().find(|it| seat.admits(it.server, domain));
            best = best.into_iter().chain(first.copied()).min();
        }
        best.map(|best| best.server)
    }

    /// Notes that a server has gained or lost a position.
    fn count(&mut self, id: NodeId, change: i32) {
        let Some(server) = self.servers.get_mut(&id) else { return };
        let (domain, queue) = (server.domain, &mut self.queues[server.domain]);
        let front = |queue: &BTreeSet<Rank>| (*queue.first().expect("the server is in it"), domain);
        self.fronts.remove(&front(queue));
        queue.remove(&server.rank(id));
        server.positions = server.positions.strict_add_signed(change);
        queue.insert(server.rank(id));
        self.fronts.insert(front(queue));
    }

    fn hand_over(&mut self, id: usize, position: u8, heir: NodeId) {
        let group = &mut self.groups[id];
        let former = std::mem::replace(&mut group.owners[usize::from(position)], heir);
        group.former.retain(|&held| held != (position, heir));
        group.former.push((position, former));
        group.catching_up |= 1 << position;
        group.epoch = self.map.epoch + 1;
        self.count(former, -1);
        self.count(heir, 1);
    }
}

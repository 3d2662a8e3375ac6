//! Gives every position of every group an owner: apart by failure domain first, then evenly.

use std::collections::BTreeMap;

use shoal_proto::NodeId;
use shoal_proto::group::{Group, Groups, MAX_WIDTH, losses_to_survive};
use shoal_proto::map::ClusterMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Enough that one position more or less is 4% of a server's load, and that as many servers share
/// the rebuilding of a lost one. Every client holds the map, so more is not free.
const POSITIONS_PER_SERVER: usize = 24;

/// A server that may own positions.
struct Server {
    domain: usize,
    weight: f64,
    /// Up, and not full.
    is_inviting: bool,
    positions: u32,
}

impl Server {
    /// How loaded it would be with `change` more positions.
    fn fill(&self, change: i32) -> f64 {
        (f64::from(self.positions) + f64::from(change)) / self.weight
    }
}

pub struct Seating<'a> {
    map: &'a ClusterMap,
    groups: &'a mut Vec<Group>,
    servers: BTreeMap<NodeId, Server>,
    /// How many of `servers` each failure domain has.
    domains: Vec<usize>,
}

impl<'a> Seating<'a> {
    pub fn new(map: &'a ClusterMap, groups: &'a mut Groups) -> Self {
        let (mut servers, mut domains, mut names) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        for (&id, standing) in &groups.servers {
            let node = &map.nodes[&id];
            if node.stays() {
                let domain = *names.entry(&node.domain).or_insert(domains.len());
                domains.resize(names.len(), 0);
                domains[domain] += 1;
                let (weight, is_inviting) = (standing.weight.into(), node.up && !standing.is_full);
                servers.insert(id, Server { domain, weight, is_inviting, positions: 0 });
            }
        }
        for owner in groups.list.iter().flat_map(|group| &group.owners) {
            servers.entry(*owner).and_modify(|server| server.positions += 1);
        }
        Self { map, groups: &mut groups.list, servers, domains }
    }

    pub fn arrange(mut self) {
        if !self.servers.is_empty() {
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
        self.servers.keys().all(|&server| self.map.is_up(server))
            && self.groups.iter().all(|group| group.catching_up == 0)
    }

    /// As wide as can be, while a server is left over to rebuild a lost one's fragments on, and
    /// while an object can lose a whole domain. Two domains are too few to be worth that price.
    fn width(&self) -> usize {
        let count = self.servers.len();
        let mut width = if count <= 3 { count } else { MAX_WIDTH.min(count - 1) };
        if self.domains.len() >= 3 {
            width = width.min(self.room(losses_to_survive(count)));
        }
        width
    }

    /// How wide a group can be with this many owners in each domain.
    fn room(&self, per_domain: usize) -> usize {
        self.domains.iter().map(|&servers| servers.min(per_domain)).sum()
    }

    /// The most owners that a group of this width need have in one domain.
    fn crowd(&self, width: usize) -> usize {
        (1..width).find(|&per_domain| self.room(per_domain) >= width).unwrap_or(width)
    }

    fn replace_leavers(&mut self) {
        for id in 0..self.groups.len() {
            for position in self.groups[id].positions() {
                if !self.servers.contains_key(&self.groups[id].owners[usize::from(position)])
                    && let Some(heir) = self.choose(id, position)
                {
                    self.hand_over(id, position, heir);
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
                    self.servers.entry(owner).and_modify(|server| server.positions += 1);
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
            let is_present = |owner| self.servers.contains_key(owner) && self.map.nodes[owner].up;
            if group.catching_up != 0 || !group.owners.iter().all(is_present) {
                continue;
            }
            let owner = |position: u8| &self.servers[&group.owners[usize::from(position)]];
            let crowd = self.crowd(group.owners.len());
            let mut positions: Vec<_> = group.positions().collect();
            positions.sort_by(|&a, &b| owner(b).fill(0).total_cmp(&owner(a).fill(0)));
            let improvement = positions.into_iter().find_map(|position| {
                let is_crowded = self.company(group, position)[owner(position).domain] >= crowd;
                let gains = |fill: f64| is_crowded || fill < owner(position).fill(0);
                let heir = gains(least).then(|| self.choose(id, position))??;
                let server = &self.servers[&heir];
                (server.is_inviting && gains(server.fill(1))).then_some((position, heir))
            });
            if let Some((position, heir)) = improvement {
                self.hand_over(id, position, heir);
            }
        }
    }

    /// How many owners of the group's other positions each domain has.
    fn company(&self, group: &Group, position: u8) -> Vec<usize> {
        let mut company = vec![0; self.domains.len()];
        let others = group.positions().zip(&group.owners).filter(|(other, _)| *other != position);
        for server in others.filter_map(|(_, owner)| self.servers.get(owner)) {
            company[server.domain] += 1;
        }
        company
    }

    /// The best new owner for a position, or for the one after the last.
    fn choose(&self, id: usize, position: u8) -> Option<NodeId> {
        let group = &self.groups[id];
        let company = self.company(group, position);
        let crowd = self.crowd(group.owners.len().max(usize::from(position) + 1));
        let eligible = (self.servers.iter()).filter(|(node, server)| {
            company[server.domain] < crowd && !group.owners.contains(node)
        });
        // Ties are broken differently in each group, so that a server shares its groups with many
        // others, and all of them can help to rebuild it. Positive floats order as their bits do.
        let best = eligible.min_by_key(|(node, server)| {
            let lot = xxh3_64_with_seed(&node.0.to_le_bytes(), id as u64);
            (!server.is_inviting, server.fill(1).to_bits(), lot)
        });
        best.map(|(&node, _)| node)
    }

    fn hand_over(&mut self, id: usize, position: u8, heir: NodeId) {
        let group = &mut self.groups[id];
        let former = std::mem::replace(&mut group.owners[usize::from(position)], heir);
        group.former.retain(|&held| held != (position, heir));
        group.former.push((position, former));
        group.catching_up |= 1 << position;
        group.epoch = self.map.epoch + 1;
        self.servers.entry(former).and_modify(|server| server.positions -= 1);
        self.servers.entry(heir).and_modify(|server| server.positions += 1);
    }
}

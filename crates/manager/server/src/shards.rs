//! Which metadata servers hold which shards, and which of them should lead.
//!
//! Placement is a local search: a replica moves only if that strictly lowers its [`Cost`], so the
//! search ends, and a layout that is already good is left alone.

mod copysets;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use shoal_proto::manager::Space;
use shoal_proto::map::{Node, Role};
use shoal_proto::{Membership, NodeId, ReplicaCount, ShardId, spread};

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
    /// Who is in each group now, as far as the map tells.
    pub moves: &'a BTreeMap<ShardId, Membership>,
    /// Of the servers that have told of theirs.
    pub disks: &'a BTreeMap<NodeId, Space>,
    pub replicas: ReplicaCount,
    /// Whether each shard must survive the loss of a failure domain.
    pub has_domains: bool,
    /// The epoch at which the plan will be published.
    pub epoch: u64,
}

impl Planner<'_> {
    /// Adds shards until there are `per_server` for each server. Shards are never taken away.
    pub fn grow(&mut self, per_server: u16) {
        let first_new = self.shards.len();
        if first_new == 0 {
            let servers = Vec::from_iter(self.staying().map(|id| (id, &*self.nodes[&id].domain)));
            let groups = copysets::lay_out(&servers, self.size(), per_server);
            self.shards.extend(groups.into_iter().map(|members| Seats { members, moving: None }));
        }
        let wanted = self.staying().count() * usize::from(per_server);
        let keeps_promise = !self.has_domains || self.can_seat(ReplicaCount::Three);
        while self.is_calm()
            && keeps_promise
            && self.shards.len() < wanted.min(ShardId::LIMIT.into())
        {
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

    /// How many members a group is brought up to, as far as there are servers. Four would survive no
    /// more than three do.
    fn size(&self) -> usize {
        if self.can_seat(self.replicas) { self.replicas } else { ReplicaCount::Three }.get()
    }

    /// Whether the servers that stay can give a shard so many replicas, and keep the promise.
    pub fn can_seat(&self, count: ReplicaCount) -> bool {
        let domains = self.staying().map(|server| &*self.nodes[&server].domain);
        match self.has_domains {
            true => spread::can_seat(domains, count.get()),
            false => domains.count() >= count.get(),
        }
    }

    /// Changes at most one member of each of the first `born` shards, then evens out the leaders.
    pub fn mend(&mut self, born: usize) {
        // These come first, or a server that has returned would seem to have room for other shards.
        for shard in 0..born {
            if let Some(members) = self.called_off(shard) {
                self.shards[shard].reseat(members, self.epoch);
            }
        }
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

    /// Passes on the seat of a newcomer that has no room for the shard. It stays a holder until the move is
    /// over, so the seat never comes back to it. A move that only evens out waits, or it would be made without end.
    pub fn replace_full_newcomer(&mut self, shard: ShardId, full: NodeId) {
        let is_voter = self.moves.get(&shard).is_none_or(|it| it.voters.contains(&full));
        let (shard, seats) = (usize::from(shard.0), &self.shards[usize::from(shard.0)]);
        let mut others = seats.members.clone();
        let seat = others.iter().position(|member| *member == full);
        let is_needed =
            seats.moving.iter().flat_map(|it| &it.leaving).any(|id| !self.nodes[id].stays());
        let Some(seat) = seat.filter(|_| !is_voter && is_needed) else { return };
        others.remove(seat);
        let suits = |&server: &NodeId| {
            self.nodes[&server].up
                && seats.holders().all(|holder| holder != server)
                && self.neighbours(server, &others) <= self.neighbours(full, &others)
                && !self.lacks_room(server, &others)
        };
        let next = self.staying().filter(suits).min_by_key(|&it| self.cost(shard, it, &others));
        if let Some(next) = next {
            others.insert(seat, next);
            self.shards[shard].reseat(others, self.epoch);
        }
    }

    /// The shard's members without its move, if the server that was being replaced has come back. That
    /// one catches up from the log, where the newcomer needs the whole table.
    fn called_off(&self, shard: usize) -> Option<Vec<NodeId>> {
        let Seats { members, moving } = &self.shards[shard];
        let voters = &self.moves.get(&ShardId(shard as u16))?.voters;
        let is_back = |id: &&NodeId| voters.contains(id) && self.nodes[id].up;
        let &returned = moving.as_ref()?.leaving.iter().find(is_back)?;
        let seat = members.iter().position(|member| !voters.contains(member))?;
        let mut others = members.clone();
        let newcomer = others.remove(seat);
        let [ours, theirs] = [returned, newcomer].map(|server| self.cost(shard, server, &others));
        others.insert(seat, returned);
        (!ours.is_leaving && ours < theirs).then_some(others)
    }

    /// The shard's members with one more or one less, or with one exchanged for a cheaper, if that can be.
    /// The first `pinned` stay.
    fn improved(&self, shard: usize, pinned: usize) -> Option<Vec<NodeId>> {
        let mut members = self.shards[shard].members.clone();
        if members.len() < self.size() {
            // Below three, a replica anywhere is better than none.
            let is_few = members.len() < ReplicaCount::Three.get();
            let most = if is_few { usize::MAX } else { self.most_neighbours(self.size()) };
            members.push(self.cheapest_newcomer(shard, &members, most)?);
            return Some(members);
        }
        // A group that stops on its way to five goes back: half of four may be in one domain.
        if members.len() > self.size() && members.len() != self.replicas.get() {
            members.remove(self.spare_seat(shard));
            return Some(members);
        }
        let exchanges = (pinned..members.len()).filter_map(|seat| {
            let mut others = members.clone();
            let member = others.remove(seat);
            let cost = self.cost(shard, member, &others);
            // A drain waits rather than crowd a domain. A lost replica is rebuilt wherever it can be.
            let most = match self.nodes[&member].gone {
                true => usize::MAX,
                false => self.most_neighbours(members.len()).max(cost.neighbours),
            };
            let newcomer = self.cheapest_newcomer(shard, &others, most)?;
            let is_short = self.disks.get(&newcomer).is_some_and(|disk| disk.free_bytes == 0);
            let is_due = cost.is_leaving || self.is_calm() && !is_short;
            (is_due && self.cost(shard, newcomer, &others) < cost).then_some((cost, seat, newcomer))
        });
        let (_, seat, newcomer) = exchanges.max()?;
        members[seat] = newcomer;
        Some(members)
    }

    /// With how many others a member of a group of this size may share its failure domain.
    fn most_neighbours(&self, size: usize) -> usize {
        if self.has_domains { spread::may_lose(size).saturating_sub(1) } else { usize::MAX }
    }

    /// The seat that a group can best do without. Its leader's goes only if it must.
    fn spare_seat(&self, shard: usize) -> usize {
        let members = &self.shards[shard].members;
        let burden = |&seat: &usize| {
            let mut others = members.clone();
            let member = others.remove(seat);
            let cost = self.cost(shard, member, &others);
            let keeps_domains = spread::are_enough(others.iter().map(|it| &*self.nodes[it].domain));
            (!self.nodes[&member].up, keeps_domains, cost.is_leaving, seat > 0, cost)
        };
        (0..members.len()).max_by_key(burden).expect("a group has members")
    }

    /// One that seems to have room, if any does. Among equals, the one that makes the fewest new
    /// pairs of servers that share a shard: see [`copysets`].
    fn cheapest_newcomer(
        &self,
        shard: usize,
        others: &[NodeId],
        most_neighbours: usize,
    ) -> Option<NodeId> {
        let strangers = |server: NodeId| {
            let is_partner = |id| self.groups_of(server).any(|(_, it)| it.members.contains(id));
            others.iter().filter(|id| !is_partner(id)).count()
        };
        self.staying()
            .filter(|server| self.nodes[server].up && !self.shards[shard].members.contains(server))
            .filter(|&server| self.neighbours(server, others) <= most_neighbours)
            .min_by_key(|&server| {
                (
                    self.lacks_room(server, others),
                    self.cost(shard, server, others),
                    strangers(server),
                )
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
        Cost {
            is_leaving: !self.nodes[&server].stays(),
            neighbours: self.neighbours(server, others),
            load: self.groups_of(server).filter(|&(other, _)| other != shard).count(),
        }
    }

    fn neighbours(&self, server: NodeId, others: &[NodeId]) -> usize {
        others.iter().filter(|id| self.nodes[id].domain == self.nodes[&server].domain).count()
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

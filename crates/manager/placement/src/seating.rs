//! Gives every position of every group an owner: apart by failure domain first, then evenly.
//!
//! No move lowers what an object survives, by the rule of [`spread`]. Only a server that is gone has
//! its positions rebuilt wherever there is room, as a fragment there is better than none.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::group::{Group, Groups, MAX_WIDTH, losses_to_survive};
use shoal_proto::map::ClusterMap;
use shoal_proto::pool::PoolName;
use shoal_proto::spread::{self, ENOUGH_DOMAINS, HEAD, LONGEST_HEAD, MOST_PARITY, Promise, Spread};
use shoal_proto::{HashMap, NodeId};
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Enough that one position more or less is 4% of a server's load, and that as many servers share
/// the rebuilding of a lost one. Every client holds the map, so more is not free.
pub const POSITIONS_PER_SERVER: usize = 24;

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

/// Positions of one group, and their new owners.
type Moves = SmallVec<[(u8, NodeId); 2]>;

pub struct Seating<'a> {
    map: &'a ClusterMap,
    groups: &'a mut Vec<Group>,
    servers: HashMap<NodeId, Server>,
    /// All of the pool, leavers too. A [recalled](crate::recall()) position may have a holder in another.
    members: BTreeSet<NodeId>,
    /// By domain.
    names: Vec<&'a str>,
    /// Each domain's servers, and the first of each domain. A seat bars only a dozen servers and
    /// domains, so its best owner is found near the front, however large the cluster.
    queues: Vec<BTreeSet<Rank>>,
    fronts: BTreeSet<(Rank, Domain)>,
    /// How wide a group can be with so many owners in each domain.
    room: [usize; MAX_WIDTH + 1],
    /// Whether objects must survive the loss of a domain.
    is_spread: bool,
}

impl<'a> Seating<'a> {
    /// `groups` is a copy of those that `pool` has in `all`.
    pub fn new(
        map: &'a ClusterMap,
        all: &Groups,
        pool: PoolName,
        groups: &'a mut Vec<Group>,
    ) -> Self {
        let (mut servers, mut domains, mut names) = (HashMap::default(), BTreeMap::new(), vec![]);
        for (&id, standing) in &all.servers {
            let node = &map.nodes[&id];
            if node.stays() && standing.pool == pool {
                let domain = *domains.entry(&node.domain).or_insert_with(|| {
                    names.push(&*node.domain);
                    names.len() - 1
                });
                let (weight, is_inviting) = (standing.weight.into(), node.up && !standing.is_full);
                servers.insert(
                    id,
                    Server { domain, weight, is_up: node.up, is_inviting, positions: 0 },
                );
            }
        }
        for owner in groups.iter().flat_map(|group| &group.owners) {
            servers.entry(*owner).and_modify(|server| server.positions += 1);
        }
        let mut queues = vec![BTreeSet::new(); domains.len()];
        for (&id, server) in &servers {
            queues[server.domain].insert(server.rank(id));
        }
        let fronts = queues.iter().filter_map(BTreeSet::first).copied().zip(0..).collect();
        let room = std::array::from_fn(|most| queues.iter().map(|it| it.len().min(most)).sum());
        let is_spread = Promise::of(&map.nodes, all, pool).has_domains;
        let members = all.servers.iter().filter(|it| it.1.pool == pool).map(|it| *it.0).collect();
        Self { map, groups, servers, members, names, queues, fronts, room, is_spread }
    }

    /// Unless it `may_drain`, only servers that are gone are replaced.
    pub fn arrange(mut self, may_drain: bool) {
        if !self.servers.is_empty() {
            self.reinstate();
            self.replace_leavers(may_drain);
            self.replace_full_heirs();
            self.replace_retired_holders();
            if self.is_spread {
                self.end_crowded_claims();
            }
            self.balance();
            if self.groups.is_empty() || self.is_at_rest() {
                let width = self.width();
                if may_drain && self.must_narrow(width) {
                    self.narrow(width);
                }
                let count = POSITIONS_PER_SERVER.div_ceil(width) * self.servers.len();
                self.groups.resize(count.max(self.groups.len()), Group::default());
                self.widen(width);
            }
            // These cannot wait. An object with too little parity must be written again, and a third
            // domain that held nothing could leave again, and take the promise with it.
            self.widen(losses_to_survive(self.servers.len()) + 1);
            if self.names.len() >= HEAD && self.servers.values().all(|server| server.is_up) {
                self.widen(HEAD);
            }
        }
    }

    /// Narrowing is costly, so groups widen only on servers that have all just shown that they work
    /// together. A newcomer may well be there to replace one that has died.
    ///
    /// A server that is gone and drains will never catch up, and may have no heir until the groups narrow.
    fn is_at_rest(&self) -> bool {
        let has_left = |owner| self.is_gone(owner) && self.map.nodes[&owner].draining;
        let has_caught_up = |group: &Group| {
            let mut seats = group.positions().zip(&group.owners);
            seats.all(|(position, &owner)| !group.is_catching_up(position) || has_left(owner))
        };
        self.servers.values().all(|server| server.is_up)
            && self.groups.iter().all(has_caught_up)
            && !(0..self.groups.len()).any(|id| self.has_an_exile(id))
    }

    /// As wide as can be, while a server is left over to rebuild a lost one's fragments on, and
    /// while an object can lose a whole domain. Two domains are too few to be worth that price.
    fn width(&self) -> usize {
        let count = self.servers.len();
        let mut width = if count <= 3 { count } else { MAX_WIDTH.min(count - 1) };
        if self.is_spread {
            width = width.min(self.room[spread::parity_of(count, self.widest().max(width)).max(1)]);
        }
        width
    }

    /// Whether a drain has found no heirs, though the servers that stay can keep every object as safe as it is.
    fn must_narrow(&self, width: usize) -> bool {
        let owners = || self.groups.iter().flat_map(|it| &it.owners).map(|id| &self.map.nodes[id]);
        (MOST_PARITY + 1..self.widest()).contains(&width)
            && (!self.is_spread || self.names.len() >= ENOUGH_DOMAINS)
            && owners().any(|owner| owner.draining)
            && owners().all(|owner| owner.up || owner.draining)
    }

    /// [Retires](Group::retired) the positions from `width` on.
    fn narrow(&mut self, width: usize) {
        let epoch = self.map.epoch + 1;
        for group in self.groups.iter_mut().filter(|group| group.owners.len() > width) {
            group.former.extend((width as u8..).zip(group.owners.drain(width..)));
            group.catching_up &= !(u16::MAX << width);
            group.displaced.retain(|&(position, _)| usize::from(position) < width);
            (group.epoch, group.unaudited_since) = (epoch, Some(epoch));
        }
    }

    fn widest(&self) -> usize {
        self.groups.iter().map(|group| group.owners.len()).max().unwrap_or(0)
    }

    /// Gives a server that returns the positions whose fragments it has. It acts on no map before
    /// this one, so it has dropped none, and fetches only what was written meanwhile.
    fn reinstate(&mut self) {
        for id in 0..self.groups.len() {
            for (position, server) in self.groups[id].displaced.clone() {
                if self.is_gone(server) {
                    continue;
                }
                let is_exiled = self.is_spread && self.spread(id).is_exiled(position);
                let is_even = self.evenness(id, position);
                let returns = !self.groups[id].owners.contains(&server)
                    && self.servers.get(&server).is_some_and(|it| is_exiled || is_even(it.domain));
                if returns {
                    self.hand_over(id, position, server);
                }
                if returns || !is_exiled {
                    self.groups[id].displaced.retain(|&(held, _)| held != position);
                }
            }
        }
    }

    fn replace_leavers(&mut self, may_drain: bool) {
        // Where one of two domains takes the place of another, the groups must never be in three.
        // That would be taken for a promise, and what is left could not follow.
        let in_use = self.groups.iter().flat_map(|it| Spread::of(&self.map.nodes, it).domains());
        let is_changing = !self.is_spread && spread::are_enough(in_use.chain(self.names.clone()));
        if is_changing && self.servers.len() < self.widest() {
            return;
        }
        for id in 0..self.groups.len() {
            for position in self.groups[id].positions() {
                let owner = self.groups[id].owners[usize::from(position)];
                let is_gone = self.is_gone(owner);
                // The heir, or its domain, may have a fragment of the same object in a retired position.
                let must_wait = !may_drain || self.groups[id].is_narrowing();
                if self.servers.contains_key(&owner) || (must_wait && !is_gone) {
                    continue;
                }
                let anywhere = || {
                    let heir = self.choose(&self.groups[id].owners, self.evenness(id, position));
                    Some(smallvec![(position, heir.filter(|_| is_gone)?)])
                };
                let Some(moves) = self.way_out(id, position, None).or_else(anywhere) else {
                    continue;
                };
                moves.into_iter().for_each(|(position, heir)| self.hand_over(id, position, heir));
                let displaced = &mut self.groups[id].displaced;
                if is_gone && displaced.iter().all(|&(held, _)| held != position) {
                    displaced.push((position, owner));
                }
            }
            if is_changing {
                self.groups[id].displaced.clear();
            }
        }
    }

    /// An heir whose disk has filled would never catch up. It is read from until the next one has.
    fn replace_full_heirs(&mut self) {
        for id in 0..self.groups.len() {
            for position in self.groups[id].positions() {
                let group = &self.groups[id];
                let heir = self.servers.get(&group.owners[usize::from(position)]);
                let is_stuck = group.is_catching_up(position)
                    && group.holders(position).count() > 1
                    && !group.is_narrowing()
                    && heir.is_some_and(|heir| heir.is_up && !heir.is_inviting);
                let moves = is_stuck.then(|| self.way_out(id, position, None)).flatten();
                let has_room = |it: &Moves| it.iter().all(|(_, it)| self.servers[it].is_inviting);
                for (position, heir) in moves.filter(has_room).unwrap_or_default() {
                    self.hand_over(id, position, heir);
                }
            }
        }
    }

    /// A narrowing may wait for long, so a retired position whose holder is gone is rebuilt too. A server that
    /// drains will do, unless it is empty already. One with another position of the group would add no safety,
    /// so a holder that has inherited a lost server's position is replaced as well.
    fn replace_retired_holders(&mut self) {
        let holders = |group: &Group| {
            Vec::from_iter((0..MAX_WIDTH as u8).flat_map(|position| group.holders(position)))
        };
        for id in 0..self.groups.len() {
            for position in BTreeSet::from_iter(self.groups[id].retired().map(|(at, _)| at)) {
                let group = &self.groups[id];
                let is_unfit = |it: NodeId| self.is_gone(it) || group.owners.contains(&it);
                if !group.rebuilder(position).is_some_and(is_unfit) {
                    continue;
                }
                // A former owner whose heir has caught up holds only spare copies.
                let holders_of = |at: u8| {
                    let is_settled =
                        usize::from(at) < group.owners.len() && !group.is_catching_up(at);
                    let owner = group.owners.get(usize::from(at));
                    group.holders(at).filter(move |it| !is_settled || Some(it) == owner)
                };
                let taken = Vec::from_iter((0..MAX_WIDTH as u8).flat_map(holders_of));
                // But only the group's audit proves them spare, so a server that has none comes first.
                let (listed, nodes) = (holders(group), &self.map.nodes);
                let in_use =
                    self.groups.iter().flat_map(holders).chain(self.servers.keys().copied());
                let has_room = |id| self.map.groups.servers.get(&id).is_some_and(|it| !it.is_full);
                let others = in_use.filter(|it| !taken.contains(it) && has_room(*it));
                let company = |server: &NodeId| {
                    let fellows = taken.iter().filter(|it| *it != server).map(|it| &nodes[it]);
                    fellows.filter(|it| !it.gone && it.domain == nodes[server].domain).count()
                };
                let able = others.chain(group.holders(position)).filter(|it| self.map.is_up(*it));
                let heir = able.filter(|it| !is_unfit(*it)).min_by_key(|it| {
                    let lot = xxh3_64_with_seed(&it.0.to_le_bytes(), id as u64);
                    (!taken.contains(it), listed.contains(it), company(it), nodes[it].draining, lot)
                });
                let Some(heir) = heir else { continue };
                let group = &mut self.groups[id];
                group.former.retain(|&held| held != (position, heir));
                group.former.push((position, heir));
                group.epoch = self.map.epoch + 1;
            }
        }
    }

    /// A position that is safe where it is does not go back to a crowded domain. Writers would
    /// otherwise have to count it there.
    fn end_crowded_claims(&mut self) {
        for id in 0..self.groups.len() {
            for (position, server) in self.groups[id].displaced.clone() {
                let home = self.map.nodes.get(&server).map(|node| &*node.domain);
                if home.is_some_and(|home| !self.spread(id).allows(&[(position, home)], HEAD)) {
                    self.groups[id].displaced.retain(|&(held, _)| held != position);
                }
            }
        }
    }

    /// Adds one position to all groups at a time. New positions are in no object yet, so there is
    /// nothing to catch up on. A retired one goes back to its holder, who must catch up.
    fn widen(&mut self, width: usize) {
        for position in 0..width as u8 {
            for id in 0..self.groups.len() {
                let group = &self.groups[id];
                if group.positions().end != position {
                    continue;
                }
                let is_free = |it: &NodeId| self.members.contains(it) && !group.owners.contains(it);
                let holder = group.holders(position).filter(is_free).last();
                let newcomer = || self.choose(&group.owners, self.evenness(id, position));
                let Some(owner) = holder.or_else(newcomer) else { continue };
                let group = &mut self.groups[id];
                if group.retires(1 << position) {
                    group.former.retain(|&held| held != (position, owner));
                    group.catching_up |= 1 << position;
                    group.epoch = self.map.epoch + 1;
                }
                group.owners.push(owner);
                self.count(owner, 1);
            }
        }
    }

    /// Makes at most one improvement to each group that is whole and at rest. Every one eases a
    /// crowded domain or narrows the gap between two servers, so the moves come to an end.
    fn balance(&mut self) {
        let inviting = self.servers.values().filter(|server| server.is_inviting);
        let least = inviting.map(|server| server.fill(1)).fold(f64::INFINITY, f64::min);
        // Those that have rested longest go first, and equals by lot. Or the same groups would serve every newcomer,
        // and a run of neighbours none, though a session's files may all lie in that run.
        let mut ids = Vec::from_iter(0..self.groups.len());
        ids.sort_by_cached_key(|&id| {
            (self.groups[id].epoch, xxh3_64_with_seed(&(id as u64).to_le_bytes(), self.map.epoch))
        });
        for id in ids {
            let group = &self.groups[id];
            let present = |owner| self.servers.get(owner).filter(|server| server.is_up);
            let owners: Option<SmallVec<[_; MAX_WIDTH]>> =
                group.owners.iter().map(present).collect();
            let is_at_rest = group.catching_up == 0 && !group.is_narrowing();
            let Some(owners) = owners.filter(|_| is_at_rest) else { continue };
            let (crowd, spread) = (self.crowd(owners.len()), self.spread(id));
            let mut seated: SmallVec<[_; MAX_WIDTH]> = group.positions().zip(&owners).collect();
            seated.sort_by(|(_, a), (_, b)| b.fill(0).total_cmp(&a.fill(0)));

            let head = self.head(&spread);
            // Exiles come first: the only server that one can go to must get no other position.
            let exiled = seated.iter().filter(|&&(at, _)| spread.is_exiled(at));
            let in_head = seated.iter().filter(|&&(at, _)| usize::from(at) < head);
            let exposed = exiled.chain(in_head.filter(|&&(at, _)| spread.is_crowded(at, head)));
            let rescue = exposed.filter(|_| self.is_spread).find_map(|&(position, owner)| {
                let moves = self.way_out(id, position, Some(owner.domain))?;
                moves.iter().all(|(_, heir)| self.servers[heir].is_inviting).then_some(moves)
            });
            let evening = |&(position, owner): &(u8, &&Server)| {
                let is_crowded =
                    owners.iter().filter(|it| it.domain == owner.domain).count() > crowd;
                let gains = |fill: f64| is_crowded || fill < owner.fill(0);
                let is_even = gains(least).then(|| self.evenness(id, position))?;
                let suits = |domain| is_even(domain) && self.allows(&spread, &[(position, domain)]);
                let heir = self.choose(&group.owners, suits)?;
                let server = &self.servers[&heir];
                (server.is_inviting && gains(server.fill(1))).then(|| smallvec![(position, heir)])
            };
            let moves = rescue.or_else(|| seated.iter().find_map(evening)).unwrap_or_default();
            drop(seated);
            drop(owners);
            moves.into_iter().for_each(|(position, heir)| self.hand_over(id, position, heir));
        }
    }

    /// How a position can leave its owner, for any domain `but` one, and no object be less safe. If
    /// no outsider may take one of the head, a later position's owner does, and is replaced in turn.
    fn way_out(&self, id: usize, position: u8, but: Option<Domain>) -> Option<Moves> {
        let (group, spread) = (&self.groups[id], self.spread(id));
        let is_even = self.evenness(id, position);
        let suits = |domain| Some(domain) != but && self.allows(&spread, &[(position, domain)]);
        let heir = self.choose(&group.owners, |domain| is_even(domain) && suits(domain));
        if let Some(heir) = heir.or_else(|| self.choose(&group.owners, suits)) {
            return Some(smallvec![(position, heir)]);
        }
        let head = self.head(&spread);
        let tail = group.positions().zip(&group.owners).skip(head);
        tail.filter(|_| self.is_spread && usize::from(position) < head).find_map(|(at, &fellow)| {
            let domain = self.servers.get(&fellow).filter(|it| it.is_up)?.domain;
            let mut taken = group.owners.clone();
            taken[usize::from(position)] = fellow;
            let suits = |other| {
                Some(domain) != but && self.allows(&spread, &[(position, domain), (at, other)])
            };
            Some(smallvec![(position, fellow), (at, self.choose(&taken, suits)?)])
        })
    }

    fn has_an_exile(&self, id: usize) -> bool {
        let mut displaced = self.groups[id].displaced.iter();
        self.is_spread && displaced.any(|&(position, _)| self.spread(id).is_exiled(position))
    }

    fn is_gone(&self, server: NodeId) -> bool {
        self.map.nodes.get(&server).is_some_and(|node| node.gone)
    }

    fn spread(&self, id: usize) -> Spread<'a> {
        Spread::of(&self.map.nodes, &self.groups[id])
    }

    /// How many of a group's first positions are to be in different domains.
    fn head(&self, spread: &Spread<'_>) -> usize {
        spread.head().max(self.names.len().min(LONGEST_HEAD))
    }

    fn allows(&self, spread: &Spread<'a>, moves: &[(u8, Domain)]) -> bool {
        let named = moves.iter().map(|&(position, domain)| (position, self.names[domain]));
        !self.is_spread || spread.allows(&SmallVec::<[_; 2]>::from_iter(named), self.head(spread))
    }

    /// The most owners that a group of this width need have in one domain.
    fn crowd(&self, width: usize) -> usize {
        (1..width).find(|&per_domain| self.room[per_domain] >= width).unwrap_or(width)
    }

    /// Tells whether a domain can take a position, or the one after the last, and have no more than
    /// it need.
    fn evenness(&self, id: usize, position: u8) -> impl Fn(Domain) -> bool + use<> {
        let group = &self.groups[id];
        let others = group.positions().zip(&group.owners).filter(|(other, _)| *other != position);
        let company: SmallVec<[_; MAX_WIDTH]> =
            others.filter_map(|(_, it)| Some(self.servers.get(it)?.domain)).collect();
        let crowd = self.crowd(group.owners.len().max(usize::from(position) + 1));
        move |domain| company.iter().filter(|&&other| other == domain).count() < crowd
    }

    /// The best server that is not `taken`, of the domains that suit.
    fn choose(&self, taken: &[NodeId], suits: impl Fn(Domain) -> bool) -> Option<NodeId> {
        let mut best = None::<Rank>;
        for &(front, domain) in self.fronts.iter().filter(|(_, it)| suits(*it)) {
            if best.is_some_and(|best| best < front) {
                break;
            }
            let first = self.queues[domain].iter().find(|it| !taken.contains(&it.server));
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

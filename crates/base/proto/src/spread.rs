//! The one rule for what an object or a Raft group survives, by which writers, managers and `fsck` all go.
//!
//! An object outlasts as many lost servers as it has parity fragments, and the loss of a failure
//! domain if none has more of its positions than that. Writers see to both. The managers do not know
//! which objects a group has, so they keep every object that it *may* have as safe as it was:
//!
//! - One with two parity fragments may be at any positions. So no move makes a third in a domain.
//! - One with a single parity fragment is in the group's **head**, its first three positions.
//!   So no move makes a second of those in a domain.
//!
//! What was written for a smaller cluster, or by a release before level 3, may lie otherwise. The
//! object servers hold what they store against the [`Promise`], and write again what falls short.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use crate::NodeId;
use crate::data::Placement;
use crate::group::{Group, Groups, MAX_WIDTH, losses_to_survive};
use crate::map::{Node, Role};
use crate::pool::PoolName;

/// From this many failure domains on, an object must survive the loss of one.
pub const ENOUGH_DOMAINS: usize = 3;
/// As many positions as can always be kept apart.
pub const HEAD: usize = ENOUGH_DOMAINS;
/// The widest that groups get while objects have a single parity fragment. Writers before level 3
/// take all of these, so they too are kept apart while there are domains enough.
pub const LONGEST_HEAD: usize = 4;
/// The most parity fragments of an object.
pub const MOST_PARITY: usize = losses_to_survive(usize::MAX);

type Nodes = BTreeMap<NodeId, Node>;

/// How many parity fragments a new object gets, in a pool with so many servers and groups so wide.
/// It never falls back to one in groups that are wider than any head.
pub fn parity_of(servers: usize, width: usize) -> usize {
    match width > LONGEST_HEAD {
        true => MOST_PARITY,
        false => losses_to_survive(servers).min(width.saturating_sub(1)),
    }
}

/// What the objects of a pool must survive.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Promise {
    /// What new objects get.
    pub parity: usize,
    /// Whether they must survive the loss of a failure domain. That begins with enough domains of
    /// servers that stay, and does not end when one of them is drained or lost.
    pub has_domains: bool,
    /// What older objects are brought up to. It goes by the servers that stay, so a newcomer that only
    /// replaces a server has nothing written again.
    pub least_parity: usize,
}

impl Promise {
    pub fn of(nodes: &Nodes, groups: &Groups, pool: PoolName) -> Self {
        let own_groups = || groups.in_pool(pool).map(|(_, group)| group);
        let is_member = |(id, node): &(&NodeId, &Node)| {
            node.role == Role::Object && groups.pool_of_server(**id) == pool
        };
        let servers = || nodes.iter().filter(is_member).map(|(_, node)| node);
        let has_domains = are_enough(servers().map(|node| &*node.domain))
            && (are_enough(servers().filter(|node| node.stays()).map(|node| &*node.domain))
                || are_enough(own_groups().flat_map(|group| Spread::of(nodes, group).domains())));
        let count = groups.servers.values().filter(|standing| standing.pool == pool).count();
        let width = own_groups().next().map_or(0, |group| group.owners.len());
        // The objects that are being written again must survive as much as they did.
        let is_narrowing = own_groups().any(Group::is_narrowing);
        let parity = if is_narrowing { MOST_PARITY } else { parity_of(count, width) };
        let staying = servers().filter(|node| node.stays()).count();
        Self { parity, has_domains, least_parity: parity.min(losses_to_survive(staying)) }
    }

    /// Whether an object that keeps this promise keeps the `other` too.
    pub fn covers(self, other: Self) -> bool {
        self.parity >= other.parity && self.has_domains >= other.has_domains
    }

    /// Whether an object survives less, in a group that is so spread.
    pub fn exposes(self, placement: Placement, spread: &Spread<'_>) -> bool {
        parity(placement) < self.least_parity || self.crowds(placement, spread)
    }

    /// Whether an object would be lost with a failure domain, though it should not.
    pub fn crowds(self, placement: Placement, spread: &Spread<'_>) -> bool {
        self.has_domains && parity(placement) < spread.worst_loss(placement.positions)
    }
}

fn parity(placement: Placement) -> usize {
    placement.fragments().saturating_sub(placement.needed).into()
}

/// Whether there are [`ENOUGH_DOMAINS`] different ones among these.
pub fn are_enough<'a>(mut domains: impl Iterator<Item = &'a str>) -> bool {
    let mut seen = SmallVec::<[_; ENOUGH_DOMAINS]>::new();
    domains.any(|domain| {
        seen.extend(Some(domain).filter(|it| !seen.contains(it)));
        seen.len() == ENOUGH_DOMAINS
    })
}

/// The failure domain whose loss would leave a Raft group without a quorum, if its members are in these.
/// `status`, the managers' plans, `shoal replicas` and `shoal init` all go by this.
pub fn fatal_domain<'a>(members: impl Iterator<Item = &'a str> + Clone) -> Option<&'a str> {
    let size = members.clone().count();
    members.clone().find(|&lost| members.clone().filter(|&it| it == lost).count() > may_lose(size))
}

/// Whether servers in these failure domains can make a Raft group of `size` that has no [`fatal_domain`].
pub fn can_seat<'a>(servers: impl Iterator<Item = &'a str>, size: usize) -> bool {
    let mut counts = BTreeMap::<_, usize>::new();
    servers.for_each(|domain| *counts.entry(domain).or_default() += 1);
    counts.into_values().map(|count| count.min(may_lose(size))).sum::<usize>() >= size
}

/// How many members a Raft group of this size can do without.
pub const fn may_lose(size: usize) -> usize {
    size.saturating_sub(1) / 2
}

/// The failure domains of a group's positions. Sets of positions are bit masks.
#[derive(Clone)]
pub struct Spread<'a>(SmallVec<[Site<'a>; MAX_WIDTH]>);

/// A position counts in both domains, since it goes back if the server that it was taken from does.
#[derive(Clone, Copy)]
struct Site<'a> {
    /// Of its owner.
    now: &'a str,
    /// Of the server that is [displaced](Group::displaced) from it.
    home: Option<&'a str>,
}

impl<'a> Site<'a> {
    fn domains(self) -> impl Iterator<Item = &'a str> {
        self.home.into_iter().chain([self.now])
    }
}

impl<'a> Spread<'a> {
    pub fn of(nodes: &'a Nodes, group: &Group) -> Self {
        let domain = |server| nodes.get(server).map(|node| &*node.domain);
        let site = |(position, owner)| {
            let now = domain(owner).unwrap_or_default();
            let displaced = group.displaced.iter().find(|(held, _)| *held == position);
            Site { now, home: displaced.and_then(|(_, it)| domain(it)) }
        };
        Self(group.positions().zip(&group.owners).map(site).collect())
    }

    /// With repeats.
    pub fn domains(self) -> impl Iterator<Item = &'a str> {
        self.0.into_iter().flat_map(Site::domains)
    }

    /// How many of `positions` are lost with the domain that has most of them now.
    pub fn worst_loss(&self, positions: u16) -> usize {
        let lost = |with: &Site<'_>| self.among(positions).filter(|it| it.now == with.now).count();
        self.among(positions).map(lost).max().unwrap_or(0)
    }

    /// How many of its first positions may have an object with a single parity fragment.
    pub fn head(&self) -> usize {
        let home = |at: usize| self.0[at].home.unwrap_or(self.0[at].now);
        let is_apart = |at| (0..at).all(|other| home(other) != home(at));
        let is_long = self.0.len() == LONGEST_HEAD && (0..LONGEST_HEAD).all(is_apart);
        if is_long { LONGEST_HEAD } else { HEAD }
    }

    /// Of the `candidates`, in their order, those that an object with so much parity may take. If
    /// too few domains are left for a code, exiled positions count only at home: the object is then
    /// safe once the exile has ended, and the cluster is not healthy before.
    pub fn pick(&self, parity: usize, candidates: impl Iterator<Item = u8> + Clone) -> u16 {
        let apart = self.pick_apart(parity, candidates.clone());
        if apart.count_ones() as usize > parity + 1 {
            return apart;
        }
        self.after_exile().pick_apart(parity, candidates)
    }

    /// With each exiled position back at home.
    pub fn after_exile(&self) -> Self {
        let mut returned = self.clone();
        for (position, site) in (0..).zip(&mut returned.0) {
            site.now = site.home.filter(|_| self.is_exiled(position)).unwrap_or(site.now);
        }
        returned
    }

    fn pick_apart(&self, parity: usize, candidates: impl Iterator<Item = u8>) -> u16 {
        let reach = if parity < MOST_PARITY { HEAD } else { MAX_WIDTH };
        candidates.map(usize::from).filter(|&at| at < reach).fold(0, |taken, at| {
            let fits = self.0[at].domains().all(|it| self.count(taken, it) < parity.max(1));
            taken | u16::from(fits) << at
        })
    }

    /// Whether every object still survives a domain once these positions have gone to these domains.
    pub fn allows(&self, moves: &[(u8, &'a str)], head: usize) -> bool {
        let mut after = self.clone();
        moves.iter().for_each(|&(position, domain)| after.0[usize::from(position)].now = domain);
        moves.iter().all(|&(position, domain)| {
            let Site { now, home } = self.0[usize::from(position)];
            let returns = Some(domain) == home && self.is_exiled(position);
            domain == now || returns || !after.is_crowded(position, head)
        })
    }

    /// Whether some object might have too many fragments in the domain of this position's owner.
    pub fn is_crowded(&self, position: u8, head: usize) -> bool {
        let (at, domain) = (usize::from(position), self.0[usize::from(position)].now);
        self.count(u16::MAX, domain) > MOST_PARITY
            || (at < head && self.count((1 << head) - 1, domain) > 1)
    }

    /// Whether a lost server's position was rebuilt where it is crowded, for want of a better place.
    pub fn is_exiled(&self, position: u8) -> bool {
        let Site { now, home } = self.0[usize::from(position)];
        home.is_some_and(|home| home != now) && self.is_crowded(position, self.head())
    }

    fn count(&self, positions: u16, domain: &str) -> usize {
        self.among(positions).filter(|site| site.now == domain || site.home == Some(domain)).count()
    }

    fn among(&self, positions: u16) -> impl Iterator<Item = &Site<'a>> {
        self.0.iter().enumerate().filter(move |(at, _)| positions >> at & 1 == 1).map(|it| it.1)
    }
}

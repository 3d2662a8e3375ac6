//! The first layout of the shards, by copysets (Cidon et al., 2013).
//!
//! A shard of three stops if two of its servers are lost, so few pairs of servers should share one.
//! In each *round* the servers are dealt into copysets of about a group's size, and each leads one
//! shard within its copyset. So the layout is exactly even. Each round deals them differently, so
//! the shards of a server that dies go to different heirs.

use std::collections::BTreeSet;
use std::ops::Range;

use shoal_proto::NodeId;

/// A server, and its failure domain.
type Server<'a> = (NodeId, &'a str);

/// The members of `rounds` shards for each server, with the leader first.
///
/// The servers lead in the same order in every round. A directory's stripes are on consecutive
/// shards, so they get as many different leaders as there can be.
pub fn lay_out(servers: &[Server<'_>], size: usize, rounds: u16) -> Vec<Vec<NodeId>> {
    let mut order = servers.to_vec();
    order.sort_by_cached_key(|&(id, domain)| {
        (servers.iter().filter(|it| it.0 < id && it.1 == domain).count(), domain)
    });
    let count = (order.len() / size).max(1);
    let bound = |copyset: usize| copyset * servers.len() / count;
    let copysets = (0..count).map(|copyset| bound(copyset)..bound(copyset + 1)).collect();
    let size = size.min(order.len());
    let mut deal = Deal { order, copysets, size, heirs: BTreeSet::new() };
    let mut shards = Vec::new();
    for _ in 0..rounds {
        while deal.improve() {}
        let groups = deal.copysets.iter().flat_map(|copyset| deal.groups(copyset));
        let mut groups = Vec::from_iter(groups.map(|it| Vec::from_iter(it.iter().map(|it| it.0))));
        groups.sort();
        deal.heirs.extend(groups.iter().flat_map(|it| it[1..].iter().map(|&heir| (it[0], heir))));
        shards.extend(groups);
    }
    shards
}

struct Deal<'a> {
    order: Vec<Server<'a>>,
    /// Places in `order`.
    copysets: Vec<Range<usize>>,
    size: usize,
    /// Each leader of the earlier rounds, with each of its followers.
    heirs: BTreeSet<(NodeId, NodeId)>,
}

impl<'a> Deal<'a> {
    /// Each server of a copyset leads, and the next ones follow.
    fn groups(&self, copyset: &Range<usize>) -> impl Iterator<Item = Vec<Server<'a>>> {
        let ring = &self.order[copyset.clone()];
        (0..ring.len()).map(|at| ring.iter().cycle().skip(at).take(self.size).copied().collect())
    }

    /// The pairs of members that share a domain, and then the followers that their leader has had.
    fn flaws(&self, copysets: [&Range<usize>; 2]) -> (usize, usize) {
        let (mut neighbours, mut repeats) = (0, 0);
        for group in copysets.into_iter().flat_map(|copyset| self.groups(copyset)) {
            for (seat, &(member, domain)) in group.iter().enumerate() {
                neighbours += group[..seat].iter().filter(|it| it.1 == domain).count();
                repeats += usize::from(self.heirs.contains(&(group[0].0, member)));
            }
        }
        (neighbours, repeats)
    }

    /// Swaps any two servers if that leaves fewer flaws, and says whether some were swapped.
    fn improve(&mut self) -> bool {
        let (copysets, mut is_better) = (self.copysets.clone(), false);
        for pair in copysets.iter().flat_map(|one| copysets.iter().map(move |other| [one, other])) {
            let mut flaws = self.flaws(pair);
            for (a, b) in pair[0].clone().flat_map(|a| pair[1].clone().map(move |b| (a, b))) {
                if a < b && flaws > (0, 0) {
                    self.order.swap(a, b);
                    match self.flaws(pair) {
                        fewer if fewer < flaws => (flaws, is_better) = (fewer, true),
                        _ => self.order.swap(a, b),
                    }
                }
            }
        }
        is_better
    }
}

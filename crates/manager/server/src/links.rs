//! Whom to blame for the links that servers report as bad, and whom to stand down.
//!
//! Only leaders and relays need to reach all other metadata servers. So once one end of each bad
//! link does neither, no request crosses one, and nothing has to be routed around it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use shoal_proto::NodeId;
use shoal_proto::manager::{Heartbeat, Resource, Symptom};
use shoal_proto::map::{ClusterMap, Role};

/// At most one metadata server in so many is stood down. If it would take more, the trouble is
/// everyone's, and moving work would only add to it.
const ONE_IN: usize = 3;

/// Pairs of a server and a peer that it suspects. Both are up.
pub struct BadLinks(BTreeSet<(NodeId, NodeId)>);

/// A server, and the other ends of the bad links that it is blamed for.
pub type Culprit = (NodeId, BTreeSet<NodeId>);

impl BadLinks {
    pub fn reported<'a>(map: &ClusterMap, reports: impl Iterator<Item = &'a Heartbeat>) -> Self {
        let pairs = reports.flat_map(|it| it.suspects.keys().map(|&peer| (it.id, peer)));
        Self(pairs.filter(|&(a, b)| a != b && map.is_up(a) && map.is_up(b)).collect())
    }

    /// Few servers that between them have an end of every link: a greedy vertex cover. Of two with
    /// as many links, one that is stood down stays so, and then the more suspected is blamed.
    pub fn culprits(self, map: &ClusterMap) -> Vec<Culprit> {
        let mut ends = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for (end, other) in self.0.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            ends.entry(end).or_default().insert(other);
        }
        let blame = |server: NodeId, peers: &BTreeSet<NodeId>| {
            let accusers = peers.iter().filter(|&&peer| self.0.contains(&(peer, server)));
            (peers.len(), map.stood_down.contains(&server), accusers.count(), Reverse(server))
        };
        // Blame only falls as links are covered, so it is reckoned again only at the top.
        let mut queue: BinaryHeap<_> = ends.iter().map(|(&id, peers)| blame(id, peers)).collect();
        let mut culprits = Vec::new();
        while let Some(queued @ (1.., .., Reverse(server))) = queue.pop() {
            let present = blame(server, &ends[&server]);
            if present < queued {
                queue.push(present);
                continue;
            }
            let peers = ends.remove(&server).expect("each server is queued once");
            for peer in &peers {
                ends.entry(*peer).and_modify(|others| _ = others.remove(&server));
            }
            culprits.push((server, peers));
        }
        culprits
    }

    /// Who should be stood down from now on. One that is down stays as it is, or a server that the
    /// managers hear only now and then would get its leads back in between.
    pub fn stood_down(mut self, map: &ClusterMap) -> BTreeSet<NodeId> {
        let is_meta = |id: &NodeId| map.nodes.get(id).is_some_and(|node| node.role == Role::Meta);
        self.0.retain(|(a, b)| is_meta(a) && is_meta(b));
        let mut chosen: BTreeSet<_> = self.culprits(map).into_iter().map(|(id, _)| id).collect();
        if chosen.len() * ONE_IN > map.nodes.keys().filter(|id| is_meta(id)).count() {
            chosen.retain(|id| map.stood_down.contains(id));
        }
        chosen.extend(map.stood_down.iter().filter(|id| is_meta(id) && !map.is_up(**id)));
        chosen
    }
}

/// The servers that are up and called slow, each with what most of its peers say is slow.
pub fn slow_servers<'a>(
    map: &ClusterMap,
    reports: impl Iterator<Item = &'a Heartbeat>,
) -> BTreeMap<NodeId, Resource> {
    let mut votes = BTreeMap::<(NodeId, Resource), usize>::new();
    for (&server, symptom) in reports.flat_map(|it| &it.suspects) {
        if let (&Symptom::Slow(resource), true) = (symptom, map.is_up(server)) {
            *votes.entry((server, resource)).or_default() += 1;
        }
    }
    let mut votes = Vec::from_iter(votes);
    votes.sort_by_key(|&(_, count)| count);
    votes.into_iter().map(|(verdict, _)| verdict).collect()
}

#[cfg(test)]
mod tests {
    use shoal_proto::NameKey;
    use shoal_proto::map::Node;

    use super::*;

    /// Of six metadata servers.
    fn stood_down(so_far: &[u32], suspicions: impl IntoIterator<Item = (u32, u32)>) -> Vec<u32> {
        let mut map = ClusterMap::blank(1, NameKey(0));
        let (name, address, domain) = Default::default();
        let node = Node::up(name, Role::Meta, address, domain);
        map.nodes.extend((0..6).map(|id| (NodeId(id), node.clone())));
        map.stood_down.extend(so_far.iter().copied().map(NodeId));
        let links = BadLinks(suspicions.into_iter().map(|(a, b)| (NodeId(a), NodeId(b))).collect());
        links.stood_down(&map).into_iter().map(|id| id.0).collect()
    }

    #[test]
    fn one_end_of_a_bad_link_is_stood_down_for_as_long_as_either_reports_it() {
        assert_eq!(stood_down(&[], [(1, 4)]), [4]);
        assert_eq!(stood_down(&[4], [(1, 4), (4, 1)]), [4]);
        assert_eq!(stood_down(&[4], [(4, 1)]), [4]);
        assert_eq!(stood_down(&[4], []), []);
    }

    #[test]
    fn a_server_that_suspects_many_is_blamed_itself() {
        assert_eq!(stood_down(&[4], [(1, 4), (1, 2), (1, 3)]), [1]);
    }

    #[test]
    fn trouble_everywhere_stands_nobody_else_down() {
        let all = || (0..6).flat_map(|a| (0..a).map(move |b| (a, b)));
        assert_eq!(stood_down(&[], [(0, 1), (2, 3)]), [1, 3]);
        assert_eq!(stood_down(&[], all()), []);
        assert_eq!(stood_down(&[2], all()), [2]);
    }
}

//! Which servers are slow, whom to blame for the links that are reported as bad, and whom to stand
//! down. It follows from the latest heartbeats, so a new leader has nothing to relearn.
//!
//! Only leaders and relays need to reach all other metadata servers. So once one end of each bad
//! link does neither, no request crosses one, and nothing has to be routed around it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use shoal_proto::NodeId;
use shoal_proto::manager::{Heartbeat, Report, Resource, Wait, Waits};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::timeouts::{RECOVERED_WAIT, SLOW_LINK_WAIT, SLOW_WAIT, scale};

use crate::watch::Watch;

/// At most one metadata server in so many is stood down, or as many as a shard may lose. If it would
/// take more, the trouble is everyone's, and moving work would only add to it.
const ONE_IN: usize = 3;
/// A slow server waits so many times as long as the median one. So load on all alike makes none.
const SLOW_FACTOR: u32 = 4;
/// A server that has waited so long for its CPU may have made probes late by that alone.
const STARVED_WAIT: Duration = scale(SLOW_WAIT, 1, 4);

/// What is wrong among the servers that are up.
pub struct Faults {
    pub slow: BTreeMap<NodeId, Resource>,
    /// Without those of the slow servers, whose probes are late for that reason.
    pub bad_links: BadLinks,
}

/// Pairs of a server and a peer that it suspects. Both are up.
pub struct BadLinks(BTreeSet<(NodeId, NodeId)>);

/// A server, and the other ends of the bad links that it is blamed for.
pub type Culprit = (NodeId, BTreeSet<NodeId>);

impl Faults {
    pub fn reported<'a>(
        map: &ClusterMap,
        watch: &Watch,
        reports: impl Iterator<Item = &'a Heartbeat>,
    ) -> Self {
        let reports = Vec::from_iter(reports.filter(|it| map.is_up(it.id)));
        let waits = reports.iter().filter_map(|it| match &it.report {
            Report::Meta(report) => Some((it.id, report.waits)),
            _ => None,
        });
        let waits = Vec::from_iter(waits);
        let slow = slow_servers(map, &waits);
        let is_sound = |id| map.is_up(id) && !slow.contains_key(&id);
        let pairs = reports.iter().flat_map(|it| it.suspects.iter().map(|&peer| (it.id, peer)));
        // A restart mends no link, so it frees nobody who is stood down.
        let is_excused = |id| watch.has_just_restarted(id) && !map.stood_down.contains(&id);
        let is_bad = |&(a, b): &_| a != b && is_sound(a) && is_sound(b) && !is_excused(b);
        let mut bad_links = BadLinks(pairs.filter(is_bad).collect());
        bad_links.excuse_starved(map, &waits);
        Self { slow, bad_links }
    }

    /// Who should be stood down from now on. One that is down stays as it is, or a server that the
    /// managers hear only now and then would get its leads back in between.
    pub fn stood_down(mut self, map: &ClusterMap) -> BTreeSet<NodeId> {
        let is_meta = |id: &NodeId| map.nodes.get(id).is_some_and(|node| node.role == Role::Meta);
        self.bad_links.0.retain(|(a, b)| is_meta(a) && is_meta(b));
        let culprits = self.bad_links.culprits(map).into_iter().map(|(id, _)| id);
        let mut chosen: BTreeSet<_> = self.slow.into_keys().chain(culprits).collect();
        let servers = map.nodes.keys().filter(|id| is_meta(id)).count();
        let replicas = map.shards.iter().map(|replicas| replicas.len()).min().unwrap_or(0);
        if chosen.len() > (servers / ONE_IN).max(replicas.saturating_sub(1) / 2) {
            chosen.retain(|id| map.stood_down.contains(id));
        }
        chosen.extend(map.stood_down.iter().filter(|id| is_meta(id) && !map.is_up(**id)));
        chosen
    }
}

impl BadLinks {
    /// A starved server answers probes late over sound links. Its own probes are all late alike, so it suspects
    /// nobody. A link that is bad delays the probes of both its ends, and a bad port those of most peers.
    fn excuse_starved(&mut self, map: &ClusterMap, servers: &[(NodeId, Waits)]) {
        for &(server, waits) in servers {
            let accusers = self.0.iter().filter(|(_, suspect)| *suspect == server).count();
            if waits[Resource::Cpu as usize].peak >= STARVED_WAIT
                && 2 * accusers < servers.len()
                && !map.stood_down.contains(&server)
            {
                let accused =
                    BTreeSet::from_iter(self.0.iter().filter(|it| it.0 == server).map(|it| it.1));
                self.0.retain(|(accuser, suspect)| *suspect != server || accused.contains(accuser));
            }
        }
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
}

/// Each with the first resource that it waits too long for. It is held against the others' peaks, since
/// they do not all meet a burst at the same moment. Once it is stood down its own peak counts, or it
/// would be well as soon as its work was taken away.
fn slow_servers(map: &ClusterMap, servers: &[(NodeId, Waits)]) -> BTreeMap<NodeId, Resource> {
    let medians = Resource::ALL.map(|resource| {
        let mut waits =
            Vec::from_iter(servers.iter().map(|(_, waits)| waits[resource as usize].peak));
        waits.sort_unstable();
        waits.get(waits.len() / 2).copied().unwrap_or_default()
    });
    let judge = |&(server, waits): &(NodeId, Waits)| {
        let is_slow = |&resource: &Resource| {
            let Wait { present, peak } = waits[resource as usize];
            let (wait, least) = match map.stood_down.contains(&server) {
                true => (peak, RECOVERED_WAIT),
                false if resource == Resource::Link => (present, SLOW_LINK_WAIT),
                false => (present, SLOW_WAIT),
            };
            wait > least.max(SLOW_FACTOR * medians[resource as usize])
        };
        Some((server, Resource::ALL.into_iter().find(is_slow)?))
    };
    servers.iter().filter_map(judge).collect()
}

#[cfg(test)]
mod tests {
    use shoal_proto::NameKey;
    use shoal_proto::map::Node;

    use super::*;

    /// Of six metadata servers.
    fn map(stood_down: &[u32]) -> ClusterMap {
        let mut map = ClusterMap::blank(1, NameKey(0));
        let (name, address, domain) = Default::default();
        let node = Node::up(name, Role::Meta, address, domain);
        map.nodes.extend((0..6).map(|id| (NodeId(id), node.clone())));
        map.stood_down.extend(stood_down.iter().copied().map(NodeId));
        map
    }

    fn stood_down(so_far: &[u32], suspicions: impl IntoIterator<Item = (u32, u32)>) -> Vec<u32> {
        let links = suspicions.into_iter().map(|(a, b)| (NodeId(a), NodeId(b))).collect();
        let faults = Faults { slow: BTreeMap::new(), bad_links: BadLinks(links) };
        faults.stood_down(&map(so_far)).into_iter().map(|id| id.0).collect()
    }

    /// Of servers whose waits have long been these, in milliseconds.
    fn slow(stood_down: &[u32], waits: &[[u64; 3]]) -> Vec<(u32, Resource)> {
        let steady = |wait| Wait { present: wait, peak: wait };
        let waits = waits.iter().map(|it| it.map(Duration::from_millis).map(steady));
        let servers = Vec::from_iter((0..).map(NodeId).zip(waits));
        slow_servers(&map(stood_down), &servers).into_iter().map(|(id, it)| (id.0, it)).collect()
    }

    #[test]
    fn a_server_that_waits_far_longer_than_most_is_slow_for_the_first_cause() {
        let [cpu, disk, link] = Resource::ALL;
        assert_eq!(slow(&[], &[[0; 3], [0; 3], [1100; 3]]), [(2, cpu)]);
        assert_eq!(slow(&[], &[[0; 3], [0, 1100, 2000], [0; 3]]), [(1, disk)]);
        assert_eq!(slow(&[], &[[0, 1000, 0], [0, 1100, 2000], [0, 900, 0]]), [(1, link)]);
        assert_eq!(slow(&[], &[[0; 3], [0; 3], [600; 3]]), [(2, link)]);
    }

    #[test]
    fn waits_that_are_short_or_that_half_of_all_have_make_no_server_slow() {
        assert_eq!(slow(&[], &[[0; 3], [0; 3], [1000, 1000, 500]]), []);
        assert_eq!(slow(&[], &[[3000; 3], [0; 3], [9000; 3]]), []);
        assert_eq!(slow(&[], &[[0; 3], [0; 3], [1100; 3], [3000; 3]]), []);
    }

    #[test]
    fn a_server_that_is_stood_down_must_do_better_to_be_well_again() {
        assert_eq!(slow(&[2], &[[0; 3], [0; 3], [900; 3]]), [(2, Resource::Cpu)]);
        assert_eq!(slow(&[2], &[[0; 3], [0; 3], [500; 3]]), []);
    }

    #[test]
    fn one_end_of_a_bad_link_is_stood_down_for_as_long_as_either_reports_it() {
        assert_eq!(stood_down(&[], [(1, 4)]), [4]);
        assert_eq!(stood_down(&[4], [(1, 4), (4, 1)]), [4]);
        assert_eq!(stood_down(&[4], [(4, 1)]), [4]);
        assert_eq!(stood_down(&[4], []), []);
    }

    #[test]
    fn a_starved_server_is_blamed_for_a_link_only_if_it_agrees_or_half_of_all_suspect_it() {
        let left = |so_far: &[u32], stalled_ms, suspicions: &[(u32, u32)]| {
            let peak = |id| Duration::from_millis(if id == 4 { stalled_ms } else { 0 });
            let waits = |id| [Wait { peak: peak(id), ..Wait::default() }; 3];
            let servers = Vec::from_iter((0..6).map(|id| (NodeId(id), waits(id))));
            let mut links =
                BadLinks(suspicions.iter().map(|&(a, b)| (NodeId(a), NodeId(b))).collect());
            links.excuse_starved(&map(so_far), &servers);
            links.0.len()
        };
        assert_eq!(left(&[], 400, &[(1, 4), (2, 4)]), 0);
        assert_eq!(left(&[], 100, &[(1, 4)]), 1);
        assert_eq!(left(&[], 400, &[(1, 4), (4, 1), (2, 4)]), 2);
        assert_eq!(left(&[], 400, &[(1, 4), (2, 4), (3, 4)]), 3);
        assert_eq!(left(&[4], 400, &[(1, 4)]), 1);
    }

    #[test]
    fn a_server_that_suspects_many_is_blamed_itself() {
        assert_eq!(stood_down(&[4], [(1, 4), (1, 2), (1, 3)]), [1]);
    }

    #[test]
    fn two_of_five_servers_are_stood_down_if_the_shards_have_five_replicas() {
        for (replicas, expected) in [(5, &[3, 4][..]), (3, &[])] {
            let mut map = map(&[]);
            map.nodes.remove(&NodeId(5));
            map.shards = vec![(0..replicas).map(NodeId).collect()];
            let links = (0..3).flat_map(|a| [3, 4].map(|b| (NodeId(a), NodeId(b)))).collect();
            let faults = Faults { slow: BTreeMap::new(), bad_links: BadLinks(links) };
            assert_eq!(Vec::from_iter(faults.stood_down(&map).iter().map(|id| id.0)), expected);
        }
    }

    #[test]
    fn trouble_everywhere_stands_nobody_else_down() {
        let all = || (0..6).flat_map(|a| (0..a).map(move |b| (a, b)));
        assert_eq!(stood_down(&[], [(0, 1), (2, 3)]), [1, 3]);
        assert_eq!(stood_down(&[], all()), []);
        assert_eq!(stood_down(&[2], all()), [2]);
    }
}

//! Plans each pool as if it were a cluster of its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use shoal_proto::NodeId;
use shoal_proto::group::Groups;
use shoal_proto::map::ClusterMap;
use shoal_proto::pool::PoolName;
use shoal_proto::spread::{self, Promise};

use crate::seating::Seating;
use crate::{Reports, holdings, room};

/// A pool beside others gets groups once it has so many servers. Groups are never removed, so one
/// misspelt name would otherwise make a pool for good, and one that survives no loss.
const FEWEST_SERVERS: usize = 2;

/// The pool that a server is in, if its configuration names `wished`. It leaves a pool only once it
/// holds nothing there.
pub fn admit(map: &ClusterMap, server: NodeId, wished: PoolName) -> PoolName {
    let present = map.groups.servers.get(&server).map(|standing| standing.pool);
    present.filter(|it| *it != wished && holdings(map).contains_key(&server)).unwrap_or(wished)
}

pub fn arrange(map: &ClusterMap, groups: &mut Groups, reports: &Reports) {
    let mut sizes = BTreeMap::<PoolName, usize>::new();
    for (_, standing) in groups.servers.iter().filter(|(id, _)| map.nodes[id].stays()) {
        *sizes.entry(standing.pool).or_default() += 1;
    }
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_by_key(|&(_, servers)| Reverse(servers));

    for (pool, servers) in sizes {
        let (ids, mut list): (Vec<_>, Vec<_>) =
            groups.in_pool(pool).map(|(id, group)| (id.0 as usize, group.clone())).unzip();
        if ids.is_empty() && servers < FEWEST_SERVERS && !groups.list.is_empty() {
            continue;
        }
        let may_drain = room::drain_shortfall(map, groups, pool, reports) == 0;
        Seating::new(map, groups, pool, &mut list).arrange(may_drain);
        groups.list.extend(list.split_off(ids.len()));
        ids.iter().zip(list).for_each(|(&id, group)| groups.list[id] = group);

        // A writer with an earlier map would store less than is now promised.
        if promise(map, groups, pool) != promise(map, &map.groups, pool) {
            ids.iter().for_each(|&id| groups.list[id].epoch = map.epoch + 1);
        }
    }
}

/// The parity of new objects, and whether the servers are in enough domains to lose one.
fn promise(map: &ClusterMap, groups: &Groups, pool: PoolName) -> (usize, bool) {
    let servers = groups.servers.iter().filter(|(_, standing)| standing.pool == pool);
    let nodes = servers.filter_map(|(id, _)| map.nodes.get(id));
    let domains = nodes.filter(|node| node.stays()).map(|node| &*node.domain);
    (Promise::of(&map.nodes, groups, pool).parity, spread::are_enough(domains))
}

//! Plans each pool as if it were a cluster of its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use shoal_proto::NodeId;
use shoal_proto::group::Groups;
use shoal_proto::level::Level;
use shoal_proto::map::ClusterMap;
use shoal_proto::pool::PoolName;
use shoal_proto::spread::{self, Promise};

use crate::holdings;
use crate::seating::Seating;

/// A pool beside others gets groups once it has so many servers. Groups are never removed, so one
/// misspelt name would otherwise make a pool for good, and one that survives no loss.
const FEWEST_SERVERS: usize = 2;

/// The pool that a server is in, if its configuration names `wished`. It leaves a pool only once it
/// holds nothing there, and it is left out until the cluster's level has pools.
pub fn admit(map: &ClusterMap, server: NodeId, wished: PoolName) -> Option<PoolName> {
    let present = map.groups.servers.get(&server).map(|standing| standing.pool);
    let is_bound = present.is_some_and(|it| it != wished && holdings(map).contains_key(&server));
    let is_allowed = wished.is_default() || map.has_level(Level::FOUR);
    if is_allowed && !is_bound { Some(wished) } else { present }
}

pub fn arrange(map: &ClusterMap, groups: &mut Groups) {
    let mut sizes = BTreeMap::<PoolName, usize>::new();
    for (_, standing) in groups.servers.iter().filter(|(id, _)| map.nodes[id].stays()) {
        *sizes.entry(standing.pool).or_default() += 1;
    }
    // The first pool of all may have a single server.
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_by_key(|&(_, servers)| Reverse(servers));

    for (pool, servers) in sizes {
        let (ids, mut list): (Vec<_>, Vec<_>) =
            groups.in_pool(pool).map(|(id, group)| (id.0 as usize, group.clone())).unzip();
        if ids.is_empty() && servers < FEWEST_SERVERS && !groups.list.is_empty() {
            continue;
        }
        Seating::new(map, groups, pool, &mut list).arrange();
        groups.list.extend(list.split_off(ids.len()));
        ids.iter().zip(list).for_each(|(&id, group)| groups.list[id] = group);

        // A writer with an earlier map would store less than is now promised.
        if promise(map, groups, pool) != promise(map, &map.groups, pool) {
            ids.iter().for_each(|&id| groups.list[id].epoch = map.epoch + 1);
        }
    }
    steer_old_clients(map, groups);
}

/// A client of release 0.3 cannot tell which pool a file is meant for, so it writes as for the safest.
fn steer_old_clients(map: &ClusterMap, groups: &mut Groups) {
    let widths = groups.list.iter().map(|group| (groups.pool_of(group), group.owners.len() as u8));
    let with_promise = |(pool, width)| (pool, (Promise::of(&map.nodes, groups, pool), width));
    let pools = BTreeMap::from_iter(BTreeMap::from_iter(widths).into_iter().map(with_promise));
    let Some(&(safest, width)) = pools.values().max() else { return };
    let is_weak = |pool| pools.get(&pool).is_some_and(|(promise, _)| !promise.covers(safest));
    for standing in groups.servers.values_mut() {
        standing.is_in_weak_pool = is_weak(standing.pool);
    }
    let is_first_weak = is_weak(groups.pool_of(&groups.list[0]));
    groups.list[0].width_at_level_3 = if is_first_weak { width } else { 0 };
}

/// The parity of new objects, and whether the servers are in enough domains to lose one.
fn promise(map: &ClusterMap, groups: &Groups, pool: PoolName) -> (usize, bool) {
    let servers = groups.servers.iter().filter(|(_, standing)| standing.pool == pool);
    let nodes = servers.filter_map(|(id, _)| map.nodes.get(id));
    let domains = nodes.filter(|node| node.stays()).map(|node| &*node.domain);
    (Promise::of(&map.nodes, groups, pool).parity, spread::are_enough(domains))
}

//! What `shoal status` says of the objects.

use std::collections::BTreeSet;

use shoal_proto::group::Group;
use shoal_proto::map::{ClusterMap, Node};
use shoal_proto::pool::{PoolName, Pools};
use shoal_proto::spread::{ENOUGH_DOMAINS, LONGEST_HEAD, MOST_PARITY, Spread};
use shoal_proto::{HashMap, NodeId};

use crate::{Reports, object_servers, room};

const WHERE_TO_ADD: &str = ", in its failure domain or a new one, or else some files would not survive the loss of a domain";

/// Why some object may lack a copy or be less safe than it was, in words that name the server. If there is nothing here, and
/// every server that has [`holdings`] is up and has just reported, none does.
pub fn problems(map: &ClusterMap, reports: &Reports) -> Vec<String> {
    let mut behind = HashMap::<NodeId, usize>::default();
    for group in &map.groups.list {
        for (position, &owner) in group.positions().zip(&group.owners) {
            *behind.entry(owner).or_default() += usize::from(group.is_catching_up(position));
        }
    }
    let (mut problems, pools) = (Vec::new(), Pools::of(map));
    let mut exiled = HashMap::<NodeId, usize>::default();
    for server in map.groups.list.iter().flat_map(|it| exiles(map, &pools, it)) {
        *exiled.entry(server).or_default() += 1;
    }
    for (id, node) in object_servers(map) {
        let mut say = |problem: &str| problems.push(format!("{} {problem}", node.name));
        let pool = map.groups.pool_of_server(id);
        let is_owner = behind.contains_key(&id);
        let shortfall = match is_owner && node.draining && !node.gone {
            true => room::drain_shortfall(map, &map.groups, pool, reports),
            false => 0,
        };
        let is_silent = |&(id, node): &(NodeId, &Node)| {
            node.stays() && map.groups.pool_of_server(id) == pool && !reports.contains_key(&id)
        };
        let stays_in =
            |(id, node): (NodeId, &Node)| node.stays().then(|| map.groups.pool_of_server(id));
        let mut staying = object_servers(map).filter_map(stays_in).peekable();
        if is_owner && !node.stays() && staying.peek().is_some() && staying.all(|it| it != pool) {
            say(&format!(
                "still owns placement groups, since pool {pool} cannot be removed; bring its \
                 servers back and resume them, or add others to it"
            ));
        } else if shortfall > 0
            && let Some((_, silent)) = object_servers(map).find(is_silent)
        {
            say(&format!("is not being drained until {} has reported its room", silent.name));
        } else if shortfall > 0 {
            say(&format!(
                "is not being drained, as the other disks lack {} MiB for that; delete files, or \
                 add an object server",
                shortfall.div_ceil(1 << 20)
            ));
        } else if !node.stays() && is_owner {
            let is_spread = pools.resolve(pool).promise.has_domains;
            let owns =
                "still owns placement groups; if this lasts, add an object server to take them";
            let place = if is_spread { WHERE_TO_ADD } else { "" };
            say(&format!("{owns}{place}"));
        }
        if let Some(count) = exiled.get(&id) {
            say(&format!(
                "has had {count} placement groups rebuilt in crowded failure domains; bring it \
                 back, or add an object server{WHERE_TO_ADD}"
            ));
        }
        let Some((_, report)) = reports.get(&id).filter(|_| node.up) else { continue };
        let known = map.groups.servers.get(&id).and_then(|standing| standing.incarnation);
        let groups = behind.get(&id).copied().unwrap_or(0).max(report.unsettled.len());
        let wished = report.pool;
        if wished != pool && known.is_some() {
            say(&format!("is set to pool {wished}, but stays in pool {pool} until it is drained"));
        } else if known.is_some() && node.stays() && pools.named(pool).is_none() {
            say(&format!(
                "is alone in pool {pool}, which takes no data until it has another server"
            ));
        }
        if known != Some(report.incarnation) {
            say("has yet to find out which objects it lacks");
        } else if groups > 0 {
            say(&format!("is catching up in {groups} placement groups"));
        }
        if report.stuck > 0 {
            say(&format!(
                "cannot rebuild {} fragments; bring back the servers that are down, or run \
                 `shoal fsck` to find the damaged files",
                report.stuck
            ));
        }
        if report.lacking > report.stuck {
            say(&format!(
                "is rebuilding {} fragments, or making their objects as safe as is promised; if \
                 this lasts, make room on the disks",
                report.lacking - report.stuck
            ));
        }
        if report.strays > 0 {
            say(&format!("is handing over {} fragments", report.strays));
        }
    }
    let count = |is: fn(&Group) -> bool| map.groups.list.iter().filter(|it| is(it)).count();
    if let narrowing @ 1.. = count(Group::is_narrowing) {
        problems.push(format!(
            "{narrowing} placement groups are narrowing for a drain, and their widest objects are \
             being written again; if this lasts, make room on the disks, make a new backup, or \
             delete the files that `shoal fsck` lists as written off"
        ));
    }
    if let unaudited @ 1.. = count(|it| it.unaudited_since.is_some() && !it.is_narrowing()) {
        problems.push(format!(
            "{unaudited} placement groups had object servers out, and are not yet known to have \
             every object that files refer to; if this lasts, bring back those that are down"
        ));
    }
    if let crowded @ 1.. = pools.iter().map(|pool| count_crowded(map, pool.name)).sum::<usize>() {
        problems.push(format!(
            "{crowded} placement groups are yet to be spread over the failure domains, and some \
             files may not survive the loss of one; if this lasts, make room on the full disks"
        ));
    }
    problems
}

/// The servers whose positions in this group are exiled.
fn exiles(map: &ClusterMap, pools: &Pools, group: &Group) -> impl Iterator<Item = NodeId> {
    let is_exiled = |(position, _): &&(u8, _)| {
        pools.resolve(map.groups.pool_of(group)).promise.has_domains
            && Spread::of(&map.nodes, group).is_exiled(*position)
    };
    group.displaced.iter().filter(is_exiled).map(|&(_, server)| server)
}

/// The groups that are crowded, though the domains have room for them. One that has grown wider than
/// that, while there were under three domains, stays crowded, and writers take only a part of it.
fn count_crowded(map: &ClusterMap, pool: PoolName) -> usize {
    let staying = object_servers(map)
        .filter(|(id, node)| node.stays() && map.groups.pool_of_server(*id) == pool);
    let staying = Vec::from_iter(staying.map(|(_, node)| &*node.domain));
    let (room, domains) = (room::widest_in(&staying), BTreeSet::from_iter(staying).len());
    let head = (1 << domains.min(LONGEST_HEAD)) - 1;
    let is_crowded = |group: &&Group| {
        let spread = Spread::of(&map.nodes, group);
        spread.worst_loss(head) > 1 || spread.worst_loss(u16::MAX) > MOST_PARITY
    };
    let fits = |group: &&Group| domains >= ENOUGH_DOMAINS && group.owners.len() <= room;
    map.groups.in_pool(pool).map(|(_, group)| group).filter(fits).filter(is_crowded).count()
}

/// How many groups each server owns a position of, is a former owner in, or has one exiled in.
pub fn holdings(map: &ClusterMap) -> HashMap<NodeId, u64> {
    let (mut holdings, pools) = (HashMap::default(), Pools::of(map));
    for group in &map.groups.list {
        let mut holders = Vec::from(&group.owners[..]);
        holders.extend(group.former.iter().map(|&(_, former)| former));
        holders.extend(exiles(map, &pools, group));
        holders.sort_unstable();
        holders.dedup();
        holders.into_iter().for_each(|holder| *holdings.entry(holder).or_default() += 1);
    }
    holdings
}

//! Whether disks are full, and whether a drain would fill them.

use shoal_proto::NodeId;
use shoal_proto::group::Groups;
use shoal_proto::level::Level;
use shoal_proto::manager::Space;
use shoal_proto::map::ClusterMap;
use shoal_proto::pool::PoolName;
use shoal_proto::spread::MOST_PARITY;

use crate::Reports;

/// It takes twice the room to stop being full, lest every write and unlink change the map.
pub fn is_full(space: Space, was_full: bool) -> bool {
    space.free_bytes < if was_full { 2 * margin(space) } else { margin(space) }
}

fn margin(space: Space) -> u64 {
    (space.total_bytes / 50).clamp(8 << 20, 256 << 20)
}

/// By how many bytes the servers that stay in a pool are short of taking what its draining servers still own.
/// A drain waits for that room, or it would turn the jobs' writes into `ENOSPC`. A rebuild never waits.
pub fn drain_shortfall(
    map: &ClusterMap,
    groups: &Groups,
    pool: PoolName,
    reports: &Reports,
) -> u64 {
    let (mut wanted, mut room) = (growth_by_narrowing(map, groups, pool, reports), 0u64);
    for (&id, (space, report)) in reports.iter().filter(|it| groups.pool_of_server(*it.0) == pool) {
        match map.nodes.get(&id) {
            Some(node) if node.stays() => {
                room = room.saturating_add(space.free_bytes.saturating_sub(2 * margin(*space)));
            }
            Some(node) if !node.gone => {
                wanted = wanted.saturating_add(still_owned(groups, id, report.stored_bytes));
            }
            _ => {}
        }
    }
    wanted.saturating_sub(room)
}

/// About how much more room a pool's objects will take, if its drains leave too few servers for its groups.
fn growth_by_narrowing(
    map: &ClusterMap,
    groups: &Groups,
    pool: PoolName,
    reports: &Reports,
) -> u64 {
    let servers = || groups.servers.iter().filter(|(_, it)| it.pool == pool).map(|(id, _)| id);
    let staying = servers().filter(|id| map.nodes.get(id).is_some_and(|it| it.stays())).count();
    let wide = groups.in_pool(pool).map(|(_, group)| group.owners.len()).max().unwrap_or(0);
    if !map.has_level(Level::FIVE) || !(MOST_PARITY + 1..wide).contains(&staying) {
        return 0;
    }
    let narrow = (staying - 1).max(MOST_PARITY + 1);
    let overhead = |width: usize| width as f64 / (width - MOST_PARITY) as f64;
    let stored = servers().filter_map(|id| reports.get(id)).map(|(_, it)| it.stored_bytes as f64);
    (stored.sum::<f64>() * (overhead(narrow) / overhead(wide) - 1.0)) as u64
}

/// The part of a server's bytes that has no heir yet.
fn still_owned(groups: &Groups, server: NodeId, stored_bytes: u64) -> u64 {
    let owned = groups.list.iter().filter(|group| group.owners.contains(&server)).count() as u64;
    let former = groups.list.iter().flat_map(|group| &group.former);
    let held = owned + former.filter(|(_, holder)| *holder == server).count() as u64;
    stored_bytes.checked_div(held).unwrap_or(0) * owned
}

//! Whether disks are full, and whether a drain would fill them.

use std::collections::BTreeMap;

use shoal_proto::group::{Group, Groups};
use shoal_proto::manager::Space;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::left_free_by_rewrites;
use shoal_proto::pool::PoolName;
use shoal_proto::spread::{MOST_PARITY, Promise};

use crate::Reports;

/// It takes twice the room to stop being full, lest every write and unlink change the map.
pub fn is_full(space: Space, was_full: bool) -> bool {
    space.free_bytes < if was_full { 2 * margin(space) } else { margin(space) }
}

/// It takes a sixth of the disk to stop being tight.
pub fn is_tight(space: Space, was_tight: bool) -> bool {
    space.free_bytes < (space.total_bytes / if was_tight { 6 } else { 8 }).max(2 * margin(space))
}

fn margin(space: Space) -> u64 {
    (space.total_bytes / 50).clamp(8 << 20, 256 << 20)
}

/// By how many bytes the servers that stay in a pool are short of holding all that the pool stores.
/// A drain waits for that room, or it would turn the jobs' writes into `ENOSPC`. A rebuild never waits.
///
/// Bytes that are on the move count twice, and those of a narrowing all count as yet to grow. So a drain that
/// follows another may wait for the end of that, but never counts on room that the other will take.
pub fn drain_shortfall(
    map: &ClusterMap,
    groups: &Groups,
    pool: PoolName,
    reports: &Reports,
) -> u64 {
    let members = groups.servers.iter().filter(|(_, it)| it.pool == pool);
    let members = members.filter_map(|(id, _)| Some((map.nodes.get(id)?, reports.get(id))));
    let staying = members.clone().filter(|(node, _)| node.stays());
    let (wide, narrow) =
        widths(map, groups, pool, &Vec::from_iter(staying.clone().map(|(node, _)| &*node.domain)));

    let present = members.filter(|(node, _)| !node.gone).filter_map(|(_, report)| report);
    let stored: f64 = present.map(|(_, report)| report.stored_bytes as f64).sum();
    let overhead = |width: usize| width as f64 / (width - MOST_PARITY) as f64;
    let narrows = (MOST_PARITY + 1..wide).contains(&narrow);
    let wanted = (stored * if narrows { overhead(narrow) / overhead(wide) } else { 1.0 }) as u64;

    let room = staying.filter_map(|(_, report)| report).map(|(space, report)| {
        let left_free = left_free_by_rewrites(space.free_bytes, report.stored_bytes);
        let reserve = if narrows { left_free } else { 0 };
        let free = space.free_bytes.saturating_sub(reserve.max(2 * margin(*space)));
        // However large a disk is, it takes one fragment of each object.
        free.saturating_add(report.stored_bytes).min(wanted.div_ceil(narrow.max(1) as u64))
    });
    wanted.saturating_sub(room.fold(0, u64::saturating_add))
}

/// How many positions a pool's objects may have now, and how many once only servers in these domains are left.
fn widths(map: &ClusterMap, groups: &Groups, pool: PoolName, staying: &[&str]) -> (usize, usize) {
    let all = || groups.in_pool(pool).map(|(_, group)| group);
    let owned = all().map(|group| group.owners.len()).max().unwrap_or(0);
    let retired = all().flat_map(Group::retired).map(|(position, _)| usize::from(position) + 1);
    let wide = retired.fold(owned, usize::max);
    let has_domains = Promise::of(&map.nodes, groups, pool).has_domains;
    let most = if has_domains { widest_in(staying) } else { staying.len() };
    let narrow = most.min(staying.len().saturating_sub(1).max(MOST_PARITY + 1));
    if most >= owned && wide == owned {
        (wide, owned)
    } else if narrow > MOST_PARITY {
        // A group that narrows takes no heirs, so each further drain narrows it again.
        (wide, narrow.min(owned))
    } else {
        // The drain waits for more servers, and no object changes.
        (most, most)
    }
}

/// How wide a group of servers in these domains can be, if it must survive the loss of one.
pub fn widest_in(domains: &[&str]) -> usize {
    let mut sizes = BTreeMap::<_, usize>::new();
    domains.iter().for_each(|domain| *sizes.entry(domain).or_default() += 1);
    sizes.values().map(|&size| size.min(MOST_PARITY)).sum()
}

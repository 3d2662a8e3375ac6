//! Puts back the groups and positions that managers on old disks have forgotten, from what the servers hold.
//!
//! Files name groups by number. A number that was given out afresh might be another pool's, or lack positions.

use std::collections::BTreeMap;

use shoal_proto::NodeId;
use shoal_proto::group::{Group, Groups, MAX_WIDTH};
use shoal_proto::map::ClusterMap;

use crate::{Reports, pools};

/// No cluster has had so many groups.
const MOST_GROUPS: u32 = 1 << 16;

/// The groups for the next map, if some server has fragments in a position that this one lacks.
pub fn recall(map: &ClusterMap, reports: &Reports) -> Option<Groups> {
    let members = || reports.iter().filter(|(id, _)| map.nodes.contains_key(id));
    let mut unplaced = BTreeMap::<usize, Vec<(u8, NodeId)>>::new();
    for (&server, (_, report)) in members() {
        for &(id, position) in &report.held {
            let is_placed = map.groups.get(id).is_some_and(|group| {
                group.owner(position).is_some() || group.former.contains(&(position, server))
            });
            if !is_placed && id.0 < MOST_GROUPS && usize::from(position) < MAX_WIDTH {
                unplaced.entry(id.0 as usize).or_default().push((position, server));
            }
        }
    }
    let (mut groups, epoch) = ((!unplaced.is_empty()).then(|| map.groups.clone())?, map.epoch + 1);
    let pool_of = |server: NodeId| pools::admit(map, server, reports[&server].1.pool);
    for (&id, held) in &unplaced {
        let pool = pool_of(held[0].1);
        let fellows = members().filter(|(server, _)| pool_of(**server) == pool);
        let positions = fellows.clone().flat_map(|(_, (_, report))| &report.held);
        let width = positions.map(|&(_, at)| usize::from(at) + 1).max().unwrap_or(1).min(MAX_WIDTH);
        let servers = Vec::from_iter(fellows.map(|(server, _)| *server));
        // The numbers in between have no known fragments, so any pool will do for them.
        for next in groups.list.len()..=id {
            let holders = if next == id { &held[..] } else { &[] };
            groups.list.push(found(holders, &servers, width, next, epoch));
        }
        // What no owner covers is retired, and so read from until it is owned again or rewritten.
        let group = &mut groups.list[id];
        group.former.extend(held.iter().filter(|(at, _)| usize::from(*at) >= group.owners.len()));
        (group.epoch, group.unaudited_since) = (epoch, Some(epoch));
    }
    Some(groups)
}

/// The groups for the next map, if a server that has just started holds positions that this one gives to others.
///
/// Such a server becomes a former owner, so readers ask it until the owner has caught up, which a full disk never does.
pub fn recall_holders(map: &ClusterMap, reports: &Reports) -> Option<Groups> {
    let mut next = None;
    for (&server, (_, report)) in reports.iter().filter(|(id, _)| map.is_up(**id)) {
        let known = map.groups.servers.get(&server).and_then(|standing| standing.incarnation);
        // Later it would be entered again whenever it has been released, and never drop its fragments.
        if known == Some(report.incarnation) {
            continue;
        }
        for &(id, position) in &report.held {
            if map.groups.get(id).is_some_and(|group| group.is_stray(position, server)) {
                let group = &mut next.get_or_insert_with(|| map.groups.clone()).list[id.0 as usize];
                group.former.push((position, server));
                group.catching_up |= 1 << position;
                group.epoch = map.epoch + 1;
            }
        }
    }
    next
}

/// A group that the `holders` own where they can. The other `servers` fill the gaps, by `turn`.
fn found(
    holders: &[(u8, NodeId)],
    servers: &[NodeId],
    width: usize,
    turn: usize,
    epoch: u64,
) -> Group {
    let mut group = Group { epoch, unaudited_since: Some(epoch), ..Group::default() };
    for position in 0..width.min(servers.len()) as u8 {
        let in_turn = servers.iter().cycle().skip(turn % servers.len()).take(servers.len());
        let owner =
            in_turn.copied().filter(|it| !group.owners.contains(it)).min_by_key(|&server| {
                (!holders.contains(&(position, server)), holders.iter().any(|it| it.1 == server))
            });
        group.owners.extend(owner);
        group.catching_up |= 1 << position;
    }
    group
}

//! Which object servers own which placement groups: pure functions for the managers' leader.
//!
//! The plan only says who should hold what. Each owner fetches its own fragments, and reports when
//! it has them; nothing is dropped until its new owner has it. So a bad plan costs time, never data.

mod health;
mod pools;
mod recall;
mod room;
mod seating;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use health::{holdings, problems};
pub use recall::{recall, recall_holders};
use seating::POSITIONS_PER_SERVER;
use shoal_proto::data::PlacementGroupId;
use shoal_proto::group::{Group, Groups, Standing};
use shoal_proto::level::Level;
use shoal_proto::manager::Space;
use shoal_proto::map::{ClusterMap, Node, Role};
use shoal_proto::object::{Audit, ObjectReport};
use shoal_proto::{HashSet, NodeId};

/// The last word from each object server that has been heard from.
pub type Reports = BTreeMap<NodeId, (Space, ObjectReport)>;

/// The groups for the map of the next epoch, if they should differ from this one's.
pub fn plan(map: &ClusterMap, reports: &Reports) -> Option<Groups> {
    // Groups made of the first few to report would leave the first objects too narrow for good.
    let is_awaited = |(id, node): (NodeId, &Node)| node.stays() && !reports.contains_key(&id);
    if map.groups.list.is_empty() && object_servers(map).any(is_awaited) {
        return None;
    }
    let mut groups = as_reported(map, reports);
    pools::arrange(map, &mut groups, reports);
    (groups != map.groups).then_some(groups)
}

/// Whether the reports tell anything that the map lacks. If not, and [`plan`] has left this map as
/// it is before, it would again; and asking this costs far less.
pub fn has_news(map: &ClusterMap, reports: &Reports) -> bool {
    as_reported(map, reports) != map.groups
}

/// Whether [`plan`] may come to another result without news: room for a drain shows in no map.
pub fn is_draining(map: &ClusterMap) -> bool {
    let is_draining = |owner| map.nodes.get(owner).is_some_and(|node| node.draining);
    map.groups.list.iter().flat_map(|group| &group.owners).any(is_draining)
}

fn as_reported(map: &ClusterMap, reports: &Reports) -> Groups {
    let mut groups = map.groups.clone();
    note_standings(map, reports, &mut groups);
    note_caught_up(map, reports, &mut groups);
    note_audits(map, reports, &mut groups);
    release_former_owners(map, reports, &mut groups);
    groups
}

fn object_servers(map: &ClusterMap) -> impl Iterator<Item = (NodeId, &Node)> {
    map.nodes.iter().filter(|(_, node)| node.role == Role::Object).map(|(&id, node)| (id, node))
}

/// A server that has restarted, or has been out of touch, must catch up in all its groups.
fn note_standings(map: &ClusterMap, reports: &Reports, groups: &mut Groups) {
    groups.servers.retain(|id, _| map.nodes.contains_key(id));
    let mut returned = HashSet::default();
    for (id, node) in object_servers(map) {
        let before = groups.servers.get(&id).copied();
        let reported = reports.get(&id).map(|(space, report)| Standing {
            incarnation: Some(report.incarnation),
            weight: weight(*space, before.map(|standing| standing.weight)),
            is_full: room::is_full(*space, before.is_some_and(|standing| standing.is_full)),
            is_tight: map.has_level(Level::SIX)
                && room::is_tight(*space, before.is_some_and(|standing| standing.is_tight)),
            pool: pools::admit(map, id, report.pool),
        });
        let Some(mut standing) = reported.or(before) else { continue };
        standing.incarnation = standing.incarnation.filter(|_| node.up);
        groups.servers.insert(id, standing);

        let known = before.and_then(|standing| standing.incarnation);
        if standing.incarnation.is_some() && standing.incarnation != known {
            returned.insert(id);
        }
    }
    for group in groups.list.iter_mut().filter(|_| !returned.is_empty()) {
        for (position, owner) in group.positions().zip(&group.owners) {
            if returned.contains(owner) {
                group.catching_up |= 1 << position;
                group.epoch = map.epoch + 1;
            }
        }
    }
}

/// Some file systems' sizes waver, which must not change the map.
fn weight(space: Space, before: Option<u32>) -> u32 {
    let weight = (space.total_bytes >> 20).clamp(1, u32::MAX.into()) as u32;
    before.filter(|before| before.abs_diff(weight) < before / 20).unwrap_or(weight)
}

/// An owner catches up from the group's other owners. That makes it whole if all of them were whole
/// and it could rebuild all that they listed. In any other case, only an audit can tell.
fn note_caught_up(map: &ClusterMap, reports: &Reports, groups: &mut Groups) {
    for (id, group) in (0..).map(PlacementGroupId).zip(&mut groups.list) {
        for position in group.positions() {
            let report = || reports.get(&group.owners[usize::from(position)]).map(|(_, it)| it);
            if group.is_catching_up(position)
                && let Some(report) = report()
                && is_settled(report, id, group)
            {
                group.catching_up &= !(1 << position);
                if report.stuck > 0 || may_be_alone(id, position) || !has_witnesses(map, group) {
                    group.unaudited_since = Some(map.epoch + 1);
                }
            }
        }
    }
}

/// Whether an object may have its only fragment here, so that no other owner knows of it. These are
/// the positions that a lone server owns, and nothing records whether the cluster began with one.
fn may_be_alone(group: PlacementGroupId, position: u8) -> bool {
    position == 0 && (group.0 as usize) < POSITIONS_PER_SERVER
}

fn has_witnesses(map: &ClusterMap, group: &Group) -> bool {
    group.catching_up == 0 && group.owners.iter().all(|&owner| map.is_up(owner))
}

fn note_audits(map: &ClusterMap, reports: &Reports, groups: &mut Groups) {
    let mut by_shard = vec![Vec::<&Audit>::new(); map.shards.len()];
    for audit in reports.values().flat_map(|(_, report)| &report.audits) {
        by_shard.get_mut(usize::from(audit.shard.0)).into_iter().for_each(|all| all.push(audit));
    }
    for (id, group) in (0..).map(PlacementGroupId).zip(&mut groups.list) {
        let is_cleared = |audits: &Vec<&Audit>| audits.iter().any(|it| it.clears(id, group));
        if group.unaudited_since.is_some() && by_shard.iter().all(is_cleared) {
            group.unaudited_since = None;
        }
    }
}

/// An audit shows that no file refers to a retired position. Readers and the backup may still, so the
/// position also stays until its fragments have been collected.
fn release_former_owners(map: &ClusterMap, reports: &Reports, groups: &mut Groups) {
    let all = (0..).map(PlacementGroupId).zip(&mut groups.list);
    for (id, group) in all.filter(|(_, group)| group.unaudited_since.is_none()) {
        let is_done = |(_, holder)| {
            map.nodes[&holder].gone
                || reports.get(&holder).is_some_and(|(_, report)| is_settled(report, id, group))
        };
        let retired = if group.retired().all(is_done) { 0 } else { u16::MAX << group.owners.len() };
        let needed = group.catching_up | retired;
        group.former.retain(|&(position, _)| needed & (1 << position) != 0);
    }
}

fn is_settled(report: &ObjectReport, id: PlacementGroupId, group: &Group) -> bool {
    report.epoch >= group.epoch && !report.unsettled.contains(&id)
}

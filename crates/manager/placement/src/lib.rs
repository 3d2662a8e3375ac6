//! Which object servers own which placement groups: pure functions for the managers' leader.
//!
//! The plan only says who should hold what. Each owner fetches its own fragments, and reports when
//! it has them; nothing is dropped until its new owner has it. So a bad plan costs time, never data.

mod health;
mod seating;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use health::{holds, problems};
use seating::Seating;
use shoal_proto::NodeId;
use shoal_proto::group::{Groups, Standing};
use shoal_proto::manager::Space;
use shoal_proto::map::{ClusterMap, Node, Role};
use shoal_proto::object::ObjectReport;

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
    Seating::new(map, &mut groups).arrange();
    (groups != map.groups).then_some(groups)
}

/// Whether the reports tell anything that the map lacks. If not, and [`plan`] has left this map as
/// it is before, it would again; and asking this costs far less.
pub fn has_news(map: &ClusterMap, reports: &Reports) -> bool {
    as_reported(map, reports) != map.groups
}

fn as_reported(map: &ClusterMap, reports: &Reports) -> Groups {
    let mut groups = map.groups.clone();
    note_standings(map, reports, &mut groups);
    note_caught_up(reports, &mut groups);
    groups
}

fn object_servers(map: &ClusterMap) -> impl Iterator<Item = (NodeId, &Node)> {
    map.nodes.iter().filter(|(_, node)| node.role == Role::Object).map(|(&id, node)| (id, node))
}

/// A server that has restarted, or has been out of touch, must catch up in all its groups.
fn note_standings(map: &ClusterMap, reports: &Reports, groups: &mut Groups) {
    groups.servers.retain(|id, _| map.nodes.contains_key(id));
    for (id, node) in object_servers(map) {
        let before = groups.servers.get(&id).copied();
        let reported = reports.get(&id).map(|(space, report)| Standing {
            incarnation: Some(report.incarnation),
            weight: weight(*space, before.map(|standing| standing.weight)),
            is_full: is_full(*space, before.is_some_and(|standing| standing.is_full)),
        });
        let Some(mut standing) = reported.or(before) else { continue };
        standing.incarnation = standing.incarnation.filter(|_| node.up);
        groups.servers.insert(id, standing);

        let known = before.and_then(|standing| standing.incarnation);
        if standing.incarnation.is_some() && standing.incarnation != known {
            for group in &mut groups.list {
                if let Some(position) = group.position_of(id) {
                    group.catching_up |= 1 << position;
                    group.epoch = map.epoch + 1;
                }
            }
        }
    }
}

/// Some file systems' sizes waver, which must not change the map.
fn weight(space: Space, before: Option<u32>) -> u32 {
    let weight = (space.total_bytes >> 20).clamp(1, u32::MAX.into()) as u32;
    before.filter(|before| before.abs_diff(weight) < before / 20).unwrap_or(weight)
}

/// It takes twice the room to stop being full, lest every write and unlink change the map.
fn is_full(space: Space, was_full: bool) -> bool {
    let margin = (space.total_bytes / 50).clamp(8 << 20, 256 << 20);
    space.free_bytes < if was_full { 2 * margin } else { margin }
}

fn note_caught_up(reports: &Reports, groups: &mut Groups) {
    for (id, group) in groups.list.iter_mut().enumerate() {
        for position in group.positions() {
            let has_caught_up = |(_, report): &(Space, ObjectReport)| {
                report.epoch >= group.epoch
                    && report.unsettled.iter().all(|unsettled| unsettled.0 as usize != id)
            };
            let owner = group.owners[usize::from(position)];
            if group.is_catching_up(position) && reports.get(&owner).is_some_and(has_caught_up) {
                group.catching_up &= !(1 << position);
                group.former.retain(|&(held, _)| held != position);
            }
        }
    }
}

//! What `shoal status` says of the objects.

use shoal_proto::map::ClusterMap;
use shoal_proto::{HashMap, NodeId};

use crate::{Reports, object_servers};

/// Why some object may lack a copy, in words that name the server. If there is nothing here, and
/// every server that has [`holdings`] is up and has just reported, none does.
pub fn problems(map: &ClusterMap, reports: &Reports) -> Vec<String> {
    let mut behind = HashMap::<NodeId, usize>::default();
    for group in &map.groups.list {
        for (position, &owner) in group.positions().zip(&group.owners) {
            *behind.entry(owner).or_default() += usize::from(group.is_catching_up(position));
        }
    }
    let mut problems = Vec::new();
    for (id, node) in object_servers(map) {
        let mut say = |problem: &str| problems.push(format!("{} {problem}", node.name));
        if !node.stays() && behind.contains_key(&id) {
            say("still owns placement groups; if this lasts, add an object server to take them");
        }
        let Some((_, report)) = reports.get(&id).filter(|_| node.up) else { continue };
        let known = map.groups.servers.get(&id).and_then(|standing| standing.incarnation);
        let groups = behind.get(&id).copied().unwrap_or(0).max(report.unsettled.len());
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
            say(&format!("is rebuilding {} fragments", report.lacking - report.stuck));
        }
        if report.strays > 0 {
            say(&format!("is handing over {} fragments", report.strays));
        }
    }
    let unaudited = map.groups.list.iter().filter(|group| group.unaudited_since.is_some()).count();
    if unaudited > 0 {
        problems.push(format!(
            "{unaudited} placement groups had several object servers out at once, and are not yet \
             known to have every object that files refer to"
        ));
    }
    problems
}

/// How many groups each server owns a position of, or is a former owner in.
pub fn holdings(map: &ClusterMap) -> HashMap<NodeId, u64> {
    let mut holdings = HashMap::default();
    for group in &map.groups.list {
        let mut holders = Vec::from(&group.owners[..]);
        holders.extend(group.former.iter().map(|&(_, former)| former));
        holders.sort_unstable();
        holders.dedup();
        holders.into_iter().for_each(|holder| *holdings.entry(holder).or_default() += 1);
    }
    holdings
}

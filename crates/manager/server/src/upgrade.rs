//! Raising the cluster's level, in the two steps of a [`Switch`](shoal_proto::level::Switch).

use std::collections::BTreeMap;

use shoal_proto::level::Level;
use shoal_proto::manager::{ClientsAt, Heartbeat, NextLevel, Refusal};
use shoal_proto::map::{ClusterMap, Node};

use crate::cluster::Cluster;
use crate::state::OpenSession;
use crate::watch::Watch;

/// The most servers that are named. At the start of an upgrade thousands may hold it back.
const MOST_NAMED: usize = 5;

/// The first step: has the servers pledge their disks, if all of them can.
pub fn begin(cluster: &mut Cluster, watch: &Watch, level: Level) -> Result<(), Refusal> {
    if level < cluster.map.level.target {
        return Err(Refusal::NoWayBack(cluster.map.level.target));
    }
    if level > cluster.map.level.target {
        let obstacles = obstacles(&cluster.map, watch, level);
        if !obstacles.is_empty() {
            return Err(Refusal::HeldBack(obstacles));
        }
        cluster.map_mut().level.target = level;
    }
    Ok(())
}

/// The second step, once all have.
pub fn finish(cluster: &mut Cluster, watch: &Watch) {
    let level = cluster.map.level;
    if level.active < level.target && obstacles(&cluster.map, watch, level.target).is_empty() {
        tracing::info!(level = %level.target, "switching a level on");
        cluster.map_mut().level.active = level.target;
    }
}

/// The level that is being switched on, or else the highest that some server could work at.
pub fn next_level(map: &ClusterMap, watch: &Watch) -> Option<NextLevel> {
    let heartbeats = map.nodes.keys().filter_map(|&id| watch.last_heartbeat(id));
    let offered = heartbeats.map(|heartbeat| heartbeat.release.levels.newest).max();
    let mut levels = [map.level.target].into_iter().chain(offered);
    let level = levels.find(|&level| level > map.level.active)?;
    Some(NextLevel { level, obstacles: obstacles(map, watch, level) })
}

pub fn count_clients<'a>(sessions: impl Iterator<Item = &'a OpenSession>) -> Vec<ClientsAt> {
    let mut counts = BTreeMap::new();
    for OpenSession { level, host, .. } in sessions {
        let first = || ClientsAt { level: *level, count: 0, first_host: host.clone() };
        counts.entry(*level).or_insert_with(first).count += 1;
    }
    counts.into_values().collect()
}

/// What keeps the next step towards `level` from being taken. Even a server that is gone counts,
/// until it is forgotten: it may return with its disk.
fn obstacles(map: &ClusterMap, watch: &Watch, level: Level) -> Vec<String> {
    let is_begun = map.level.target == level;
    let obstacle = |Node { name, up, .. }: &Node, heartbeat: Option<&Heartbeat>| match heartbeat {
        Some(Heartbeat { pledged, .. }) if *pledged >= Some(level) => None,
        _ if !up => Some(format!("{name} is down")),
        None => Some(format!("{name} has not been heard")),
        Some(Heartbeat { release, .. }) if !release.levels.contains(level) => {
            Some(format!("{name} runs {}, for {}", release.version, release.levels))
        }
        Some(_) => is_begun.then(|| format!("{name} has not marked its disk")),
    };
    let mut all =
        map.nodes.iter().filter_map(|(&id, node)| obstacle(node, watch.last_heartbeat(id)));
    let mut named = Vec::from_iter(all.by_ref().take(MOST_NAMED));
    if let more @ 1.. = all.count() {
        named.push(format!("and {more} more"));
    }
    named
}

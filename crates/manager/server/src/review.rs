//! How the leader brings the cluster's record into line with what it hears.

use shoal_proto::manager::{Heartbeat, MetaReport, ReplicaState, Report};
use shoal_proto::map::{Node, Role};
use shoal_proto::{NodeId, Position, ShardId, Time};

use crate::cluster::Cluster;
use crate::faults::Faults;
use crate::survey::Survey;
use crate::watch::{Presence, Watch};

/// Admits the servers that are heard, and marks those that are not.
///
/// A vouch for a server that is up accepts other servers' losses, and one for a server that is down gives
/// up its own disk. So a vouch lapses when its server comes or goes, lest it pass for the other kind.
pub fn mark_servers(cluster: &mut Cluster, watch: &Watch, now: Time) {
    let were_up = Vec::from_iter(cluster.vouched.iter().map(|&id| (id, cluster.map.is_up(id))));
    for heartbeat @ Heartbeat { id, profile, .. } in watch.heartbeats(now) {
        // It was vetted on arrival, but may have been forgotten or lost its name to another since.
        if cluster.vet(heartbeat).is_ok() {
            cluster.admit(*id, profile);
        }
    }
    // They are entered as down, so that a status and a vouch can name them.
    for heartbeat @ Heartbeat { id, profile, .. } in watch.barred_newcomers.values() {
        if cluster.vet(heartbeat).is_ok() {
            cluster.admit(*id, profile);
            cluster.map_mut().nodes.entry(*id).and_modify(|node| node.up = false);
        }
    }
    let map = cluster.map_mut();
    for (&id, node) in &mut map.nodes {
        match watch.presence(now, id, node.role, map.groups.pool_of_server(id)) {
            Presence::Up | Presence::Unknown => {}
            Presence::Down => node.up = false,
            Presence::Gone if node.in_maintenance => node.up = false,
            Presence::Gone => (node.up, node.gone) = (false, true),
        }
    }
    cluster.vouched.retain(|&id| were_up.contains(&(id, cluster.map.is_up(id))));
}

/// Stands down the servers that work badly, and restores those that are well again.
pub fn stand_down(cluster: &mut Cluster, watch: &Watch) {
    let map = &cluster.map;
    let metas = map.nodes.iter().filter(|(_, node)| node.role == Role::Meta && node.up);
    // A new leader must hear them all first, or it would restore a server for want of reports.
    let reports: Option<Vec<_>> = metas.map(|(&id, _)| watch.last_heartbeat(id)).collect();
    let Some(reports) = reports else { return };
    let stood_down = Faults::reported(map, watch, reports.iter().copied()).stood_down(map);
    for Heartbeat { id, suspects, report, .. } in &reports {
        if let Report::Meta(MetaReport { waits, .. }) = report
            && stood_down.contains(id)
            && !map.stood_down.contains(id)
        {
            let accusers = reports.iter().filter(|it| it.suspects.contains(id)).count();
            let (server, suspects) = (cluster.names(&[*id]), suspects.len());
            tracing::warn!(server, ?waits, accusers, suspects, "standing a server down");
        }
    }
    cluster.map_mut().stood_down = stood_down;
}

/// Puts each change of a shard's members on the map, where it outlasts the members' own disks.
pub fn note_moves(cluster: &mut Cluster, survey: &Survey<'_>) {
    for shard in (0..cluster.born() as u16).map(ShardId) {
        let known = cluster.map.moves.get(&shard).map_or(Position::FOUNDING, |it| it.since);
        if let Some(leader) = survey.shard(shard).leader()
            && leader.membership.since > known
        {
            cluster.map_mut().moves.insert(shard, leader.membership.clone());
        }
    }
}

/// The members of moving shards that say that their disks are full.
pub fn full_replicas_in_moves(cluster: &Cluster, survey: &Survey<'_>) -> Vec<(ShardId, NodeId)> {
    let moving = cluster.numbered().filter(|(_, seats)| seats.moving.is_some());
    let members =
        moving.flat_map(|(shard, seats)| seats.members.iter().map(move |id| (shard, *id)));
    let is_full = |(shard, id): &(ShardId, NodeId)| {
        matches!(survey.shard(*shard).0.get(id), Some(ReplicaState::DiskFull))
    };
    members.filter(is_full).collect()
}

/// Before the planner can give their numbers out again. What a restore has left behind is no file's.
pub fn recall_groups(cluster: &mut Cluster, survey: &Survey<'_>) {
    let is_just_restored = cluster.restore.is_some_and(|restore| !restore.is_collecting);
    if (is_just_restored || cluster.has_lost_maps)
        && let Some(groups) = shoal_placement::recall_holders(&cluster.map, &survey.objects)
    {
        cluster.map_mut().groups = groups;
    }
    if cluster.has_lost_maps
        && !is_just_restored
        && let Some(groups) = shoal_placement::recall(&cluster.map, &survey.objects)
    {
        cluster.map_mut().groups = groups;
    }
}

/// Ends the moves that are complete, and the vouchers that have been used.
pub fn note_progress(cluster: &mut Cluster, survey: &Survey<'_>) {
    let is_moved = cluster.numbered().map(|(shard, seats)| {
        (seats.moving.as_ref().zip(survey.shard(shard).leader())).is_some_and(|(moving, leader)| {
            survey.servers[&leader.id].seen.epoch >= moving.since
                && leader.membership.has_seated(&seats.members)
        })
    });
    for (is_moved, seats) in is_moved.collect::<Vec<_>>().into_iter().zip(&mut cluster.shards) {
        seats.moving.take_if(|_| is_moved);
    }
    // An operator vouches for the disks as they are now, not for every restart to come.
    let stalled = cluster.numbered().filter(|(shard, _)| survey.shard(*shard).leader().is_none());
    let missed: Vec<_> = stalled.flat_map(|(_, seats)| seats.holders()).collect();
    cluster.vouched.retain(|server| missed.contains(server) || survey.is_awaited(*server));
}

/// Whether every metadata server that should stay has been heard since the map last changed. One
/// that is only *up* may have just died, and the newest server be its spare.
pub fn is_roll_called(cluster: &Cluster, survey: &Survey<'_>) -> bool {
    let map = &cluster.map;
    let mut staying = map.nodes.iter().filter(|(_, node)| node.role == Role::Meta && node.stays());
    staying.all(|(id, _)| survey.servers.get(id).is_some_and(|beat| beat.seen.epoch == map.epoch))
}

/// How many shards clients may know of. New ones are born together, once each has a leader, has
/// reached all its members that are not gone, and has logged the fences that count as logged
/// everywhere. From then on a member that is empty has lost a disk.
///
/// The first also wait for every server that is not gone: any may hold an earlier file system.
pub fn count_born(cluster: &Cluster, survey: &Survey<'_>, settled_version: u64) -> usize {
    let is_gone = |server: &NodeId| cluster.map.nodes.get(server).is_none_or(|node| node.gone);
    let is_ready = cluster.numbered().skip(cluster.born()).all(|(shard, _)| {
        survey.shard(shard).leader().is_some_and(|leader| leader.lagging.iter().all(is_gone))
            && survey.fences(shard) >= settled_version
    });
    let is_accounted_for = |(id, node): (&NodeId, &Node)| {
        node.role == Role::Manager || node.gone || survey.servers.contains_key(id)
    };
    if is_ready && (cluster.born() > 0 || cluster.map.nodes.iter().all(is_accounted_for)) {
        cluster.shards.len()
    } else {
        cluster.born()
    }
}

/// The latest version of the fences after which no shard takes a change of an ended session.
///
/// A shard without a leader can log nothing, and must not hold up the others. It is enough that its
/// servers have the fences, as its next leader logs them first. One that is down gets them with its
/// first heartbeat.
pub fn fences_in_force(cluster: &Cluster, survey: &Survey<'_>) -> u64 {
    let is_up = |server: &NodeId| cluster.map.nodes.get(server).is_some_and(|node| node.up);
    let seen = |server| survey.servers.get(&server).map_or(0, |beat| beat.seen.fences);
    let in_force = cluster.numbered().take(cluster.born()).flat_map(|(shard, seats)| match survey
        .shard(shard)
        .leader()
    {
        Some(_) => Some(survey.fences(shard)),
        None => seats.holders().filter(is_up).map(seen).min(),
    });
    in_force.min().unwrap_or(u64::MAX)
}

/// Logs what an operator would want to find later.
pub fn narrate(before: &Cluster, after: &Cluster) {
    for (id, node) in &after.map.nodes {
        let was = before.map.nodes.get(id).map(|was| (was.up, was.gone, was.draining));
        if was != Some((node.up, node.gone, node.draining)) {
            let (up, gone, draining) = (node.up, node.gone, node.draining);
            tracing::info!(server = node.name, up, gone, draining, "server changed");
        }
    }
    if before.map.stood_down != after.map.stood_down {
        let servers = after.names(&Vec::from_iter(after.map.stood_down.clone()));
        tracing::warn!(servers, "the servers that are stood down have changed");
    }
    for (shard, seats) in after.numbered() {
        if before.shards.get(usize::from(shard.0)).is_none_or(|was| was.members != seats.members) {
            tracing::info!(%shard, members = after.names(&seats.members), "shard placed");
        }
    }
}

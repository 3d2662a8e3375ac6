//! Turns the servers' reports into a verdict that names the culprits.

use std::collections::BTreeSet;

use metrics::gauge;
use shoal_proto::NodeId;
use shoal_proto::jobs::Client;
use shoal_proto::level::{Levels, Switch};
use shoal_proto::manager::{Profile, ReplicaState, Resource, ServerStatus, ShardStatus, Status};
use shoal_proto::map::Role;
use shoal_proto::object::PLENTY_FREE;

use crate::cluster::Cluster;
use crate::disks::stand_ins;
use crate::faults::Faults;
use crate::review::full_replicas_in_moves;
use crate::state::State;
use crate::survey::{Group, Leader, Survey};
use crate::watch::{Objection, Watch};
use crate::{domains, upgrade};

/// `fresh` has only reports made after the question was asked: whoever is not in it counts as
/// missing, however lately they were heard.
pub fn status(cluster: &Cluster, watch: &Watch, fresh: &Survey<'_>, state: &State) -> Status {
    let (map, holdings) = (&cluster.map, cluster.holdings());
    let faults = Faults::reported(map, watch, fresh.servers.values().copied());
    let servers: Vec<_> = (map.nodes.iter())
        .map(|(&id, node)| ServerStatus {
            id,
            node: node.clone(),
            has_answered: fresh.servers.contains_key(&id),
            release: watch.last_heartbeat(id).map(|heartbeat| heartbeat.release.clone()),
            space: watch.last_heartbeat(id).map(|heartbeat| heartbeat.space).unwrap_or_default(),
            disk_fault: watch.last_heartbeat(id).and_then(|it| it.disk_fault()).map(String::from),
            slow: faults.slow.get(&id).copied(),
            holds: holdings.get(&id).copied().unwrap_or(0),
            inodes: watch.last_heartbeat(id).map_or(0, |heartbeat| heartbeat.inodes()),
            served_bytes: fresh.objects.get(&id).map_or(0, |(_, report)| report.served_bytes),
        })
        .collect();

    let barred = watch.disks.barred();
    // A server that holds nothing any more is missed by nobody.
    let is_missed = |server: &&ServerStatus| {
        let is_out = !server.has_answered || server.disk_fault.is_some();
        is_out && (server.holds > 0 || server.node.stays()) && !barred.contains(&server.id)
    };
    let mut problems: Vec<_> = (servers.iter().filter(is_missed))
        .map(|ServerStatus { id, node, disk_fault, .. }| {
            let trouble = match disk_fault {
                _ if watch.objections.get(id) == Some(&Objection::OtherFormation) => {
                    "has the disk of another file system than the managers have; one of them \
                     has been started without its own disk"
                }
                Some(fault) => &format!("has a failed disk: {fault}"),
                None if node.up => "does not answer",
                None if node.in_maintenance => "is down for maintenance",
                None => "is down",
            };
            format!("{} ({}) {trouble}", node.name, node.address)
        })
        .collect();
    for (_, Profile { name, address, .. }) in watch.left_over.values() {
        problems.push(format!(
            "{name} ({address}) is refused, as its disk is from before the restore; stop it, move \
             the contents of its data directory away, and start it again"
        ));
    }
    if let Some(&first) = barred.first() {
        let (names, first) = (cluster.names(&barred), cluster.names(&[first]));
        problems.push(format!(
            "objects: too many servers are silent or on other disks than their latest, so those \
             of {names} take nothing; their groups {}",
            lost_changes(&first)
        ));
    }
    if watch.forgotten(state, cluster).is_some() {
        let manager = map.nodes.values().find(|node| node.role == Role::Manager);
        let remedy = lost_changes(manager.map_or("MANAGER", |node| &node.name));
        // No server is sent orders, so none would seem to answer.
        problems = vec![format!(
            "managers: they know less than the servers have seen, so their group {remedy}"
        )];
        let (epoch, level, shards, clients) = (map.epoch, map.level, Vec::new(), Vec::new());
        return Status {
            epoch,
            sessions: 0,
            servers,
            shards,
            problems,
            level,
            next_level: None,
            clients,
        };
    }
    for (&server, resource) in &faults.slow {
        let name = cluster.names(&[server]);
        problems.push(format!("the {} of {name} is slower than its peers'", resource.name()));
    }
    for (culprit, peers) in faults.bad_links.culprits(map) {
        let (name, peers) = (cluster.names(&[culprit]), cluster.names(&Vec::from_iter(peers)));
        problems.push(format!("packets are lost or slow between {name} and {peers}"));
    }
    for &server in map.stood_down.iter().filter(|&&server| map.is_up(server)) {
        let name = cluster.names(&[server]);
        problems.push(format!("{name} is stood down: others take its leads and its clients"));
    }
    if cluster.born() == 0 {
        problems.push("the file system is still forming".to_owned());
    }

    let doctor = Doctor { cluster, fresh };
    let managers = map.nodes.iter().filter(|(_, node)| node.role == Role::Manager);
    let managers: Vec<_> = managers.map(|(&id, _)| id).collect();
    let troubles = doctor.examine(&fresh.managers, &managers, None);
    problems.extend(troubles.iter().map(|trouble| format!("managers: {trouble}")));

    let mut shards = Vec::new();
    for (shard, seats) in cluster.numbered() {
        let group = fresh.shard(shard);
        let heir = Some(seats.members[0])
            .filter(|heir| !map.stood_down.contains(heir) && !fresh.is_lead_kept(shard));
        let mut troubles = doctor.examine(&group, &seats.members, heir);
        if troubles.is_empty() && (seats.moving.is_some() || shards.len() >= cluster.born()) {
            troubles.push("is being placed".to_owned());
        }
        problems.extend(troubles.iter().map(|trouble| format!("shard {shard}: {trouble}")));
        let leader = group.leader().map(|leader| leader.id);
        shards.push(ShardStatus { leader, members: seats.members.clone() });
    }

    problems.extend(cluster.damage_problems());
    problems.extend(domains::problems(cluster, &managers));
    problems.extend(drains_without_room(cluster, fresh));
    problems.extend(shoal_placement::problems(map, &fresh.objects));
    problems.extend(wait_for_backup(fresh));
    // By the log, or a next leader would count it against the next disk that is changed.
    for server in stand_ins(&state.disks).filter(|server| !barred.contains(server)) {
        problems.push(format!("{} is catching up on another disk", cluster.names(&[server])));
    }
    let is_client = cluster.is_client();
    let clients = upgrade::count_clients(state.sessions.values().filter(|it| is_client(&it.host)));
    let sessions = clients.iter().map(|clients| clients.count).sum();
    let (level, next_level) = (map.level, upgrade::next_level(map, watch));
    Status { epoch: map.epoch, sessions, servers, shards, problems, level, next_level, clients }
}

pub fn clients(cluster: &Cluster, state: &State) -> Vec<Client> {
    let is_client = cluster.is_client();
    let sessions = state.sessions.iter().filter(|(_, it)| is_client(&it.host));
    sessions
        .map(|(&session, it)| Client { session, host: it.host.clone(), level: it.level })
        .collect()
}

/// The drains whose shards move to servers that cannot store them. `shoal server drain --wait` knows these words.
fn drains_without_room(cluster: &Cluster, fresh: &Survey<'_>) -> BTreeSet<String> {
    let mut problems = BTreeSet::new();
    for (shard, full) in full_replicas_in_moves(cluster, fresh) {
        let is_voter = cluster.map.moves.get(&shard).is_none_or(|it| it.voters.contains(&full));
        let leaving = cluster.shards[usize::from(shard.0)].moving.iter().flat_map(|it| &it.leaving);
        let leaving = leaving.filter_map(|id| cluster.map.nodes.get(id));
        problems.extend(leaving.filter(|node| node.draining && !is_voter).map(|node| {
            format!(
                "the drain of {} waits for room on {}; make room there, or add a metadata server",
                node.name,
                cluster.names(&[full])
            )
        }));
    }
    problems
}

/// The reports do not tell a rewrite from a rebuild, so this may be said during a mere rebuild too.
fn wait_for_backup(fresh: &Survey<'_>) -> Option<String> {
    let mut busy = fresh.objects.values().filter(|(_, it)| it.lacking > it.stuck);
    let is_held = busy.any(|(it, _)| it.free_bytes <= it.total_bytes / PLENTY_FREE)
        && fresh.retentions().any(|it| it.holds_up_rewrites());
    is_held.then(|| {
        "objects are written again only as far as the last backup may retain the old ones; if \
             this lasts, take a new backup, best with a larger `--retain`"
            .into()
    })
}

/// What is said of a member whose group has stopped for lost disks.
fn lost_changes(member: &str) -> String {
    format!(
        "may have lost saved changes with empty, old or copied disks; bring the latest disks back, \
         or accept the loss with `shoal server vouch {member}`"
    )
}

/// All that a manager can say while its own group has stopped so.
pub fn status_of_lost(member: &str, unheard: Option<&str>) -> Status {
    let mut problems =
        vec![format!("managers: {member} {}", lost_changes(unheard.unwrap_or(member)))];
    problems.extend(unheard.map(|name| {
        format!("managers: {name} has not answered; start it first, or the vouch gives up its disk")
    }));
    let (epoch, sessions, servers, shards, next_level, clients) = Default::default();
    let level = Switch::at(Levels::OURS.oldest);
    Status { epoch, sessions, servers, shards, problems, level, next_level, clients }
}

/// Gauges keep their last values when a manager stops leading, so readers must heed this one.
pub fn publish_lead(is_leading: bool) {
    gauge!("shoal_manager_leading").set(u8::from(is_leading));
}

pub fn publish(status: &Status) {
    let leaderless = status.shards.iter().filter(|shard| shard.leader.is_none()).count();
    gauge!("shoal_problems").set(status.problems.len() as f64);
    gauge!("shoal_shards_without_leader").set(leaderless as f64);
    gauge!("shoal_sessions").set(status.sessions as f64);
    let metas = status.servers.iter().filter(|server| server.node.role == Role::Meta);
    for ServerStatus { node, slow, .. } in metas {
        for resource in Resource::ALL {
            let labels = [("suspect", node.name.clone()), ("resource", resource.name().into())];
            gauge!("shoal_server_slow", &labels).set(u8::from(*slow == Some(resource)));
        }
    }
    publish_lead(true);
}

struct Doctor<'a> {
    cluster: &'a Cluster,
    fresh: &'a Survey<'a>,
}

impl Doctor<'_> {
    /// What is wrong with a Raft group, beyond members whose servers did not answer.
    fn examine(&self, group: &Group<'_>, members: &[NodeId], heir: Option<NodeId>) -> Vec<String> {
        let leader = group.leader();
        let mut troubles = Vec::new();
        let answered = members.iter().filter(|id| self.fresh.servers.contains_key(id));
        for member in answered.clone() {
            let lags = leader.as_ref().is_some_and(|leader| leader.lagging.contains(member));
            let trouble = match group.0.get(member) {
                Some(ReplicaState::Following | ReplicaState::Leading { .. }) if !lags => continue,
                Some(ReplicaState::Rejoining { awaited }) => format!(
                    "has restarted, and waits for {}; if that is lost for good, see `shoal server vouch`",
                    self.cluster.names(awaited)
                ),
                Some(ReplicaState::Lost) => lost_changes(&self.cluster.names(&[*member])),
                Some(ReplicaState::Borrowing) => {
                    "has lost its table to damage or divergence, and is borrowing another member's"
                        .into()
                }
                Some(ReplicaState::DiskFull) => "cannot write to its disk".into(),
                _ if leader.is_none() => continue,
                _ => "is catching up".into(),
            };
            troubles.push(format!("{} {trouble}", self.cluster.names(&[*member])));
        }
        if let Some(Leader { id, differing: differing @ [_, ..], .. }) = &leader {
            let (odd, leader) = (self.cluster.names(differing), self.cluster.names(&[*id]));
            troubles.push(format!("the state of {odd} has diverged from that of {leader}"));
        }
        match (leader, heir) {
            (None, _) => troubles.insert(0, "has no leader".to_owned()),
            (Some(leader), _) if !leader.membership.has_seated(members) => troubles.push(format!(
                "is moving from {} to {}",
                self.cluster.names(&Vec::from_iter(leader.membership.voters.clone())),
                self.cluster.names(members)
            )),
            // A handover stalls changes for a lease, so a cluster is not at rest before it.
            (Some(leader), Some(heir))
                if leader.id != heir && answered.count() == members.len() =>
            {
                troubles.push(format!("{} is about to take the lead", self.cluster.names(&[heir])));
            }
            _ => {}
        }
        troubles
    }
}

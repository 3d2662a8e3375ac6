//! Object servers that come back without their latest disks.
//!
//! A bare mount point looks like a new disk, and what it takes is hidden once the real one is
//! mounted. So no more such servers are let in at a time than an object can lose. The rest are
//! *barred*: they count as down until they have their own disks, or an operator vouches.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_proto::group::{Group, Incarnation};
use shoal_proto::manager::Ages;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::ObjectReport;
use shoal_proto::spread::Promise;
use shoal_proto::timeouts::GONE_AFTER;
use shoal_proto::{NodeId, Time};

/// The disk that an object server was last let in with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Disk {
    /// The managers' clock as the disk has it, and one more unless it is empty.
    age: u64,
    /// It has taken the place of a later one, and has yet to catch up.
    is_stand_in: bool,
}

pub type Records = BTreeMap<NodeId, Disk>;

pub struct Disks {
    records: Records,
    /// From when to when each has been refused.
    barred: BTreeMap<NodeId, Range<Time>>,
}

impl Disks {
    pub fn new(logged: &Records) -> Self {
        Self { records: logged.clone(), barred: BTreeMap::new() }
    }

    pub fn barred(&self) -> Vec<NodeId> {
        self.barred.keys().copied().collect()
    }

    /// Whether a server may take part on a disk of this age.
    pub fn admit(
        &mut self,
        now: Time,
        map: &ClusterMap,
        (server, report): (NodeId, &ObjectReport),
        age: u64,
        heard_at: impl Fn(NodeId) -> Option<Time>,
    ) -> bool {
        let standing = map.groups.servers.get(&server);
        let is_in =
            standing.is_some_and(|standing| standing.incarnation == Some(report.incarnation));
        let known =
            self.records.get(&server).copied().unwrap_or(Disk { age: 0, is_stand_in: false });
        // Heartbeats of one run may overtake each other.
        let age = if is_in { age.max(known.age) } else { age };
        let is_stand_in = known.is_stand_in || (age < known.age && !map.shards.is_empty());

        let is_in_doubt = |other| {
            let is_stand_in = self.records.get(&other).is_some_and(|disk| disk.is_stand_in);
            other == server || is_stand_in || self.barred.contains_key(&other)
        };
        // Those that are silent may come back bare too, and until then it would have only copies.
        let since = self.barred.get(&server).map_or(now, |refused| refused.start);
        let is_out = |other| !is_in && heard_at(other) <= Some(since);
        let loses_objects = |group: &Group| {
            let owners = group.owners.iter().copied().filter(|&it| is_in_doubt(it) || is_out(it));
            let displaced = group.displaced.iter().map(|it| it.1).filter(|&it| is_in_doubt(it));
            let lost = BTreeSet::from_iter(owners.chain(displaced));
            lost.contains(&server) && !can_be_lost(map, group, &lost)
        };
        // Managers that have gone back cannot tell what its disk holds, nor how many such disks an object can lose.
        let is_forgotten =
            report.has_later_disk && !self.records.contains_key(&server) && !map.shards.is_empty();
        if is_forgotten || is_stand_in && map.groups.list.iter().any(loses_objects) {
            self.barred.insert(server, since..now);
            return false;
        }
        self.barred.remove(&server);
        self.records.insert(server, Disk { age, is_stand_in });
        true
    }

    /// Takes the disks that the barred servers have for their latest.
    pub fn vouch(&mut self) {
        let barred = std::mem::take(&mut self.barred);
        self.records.extend(barred.into_keys().map(|server| (server, Disk::default())));
    }

    /// A stand-in counts as its server's own disk once it has all that there is to be had.
    pub fn note_caught_up(
        &mut self,
        now: Time,
        map: &ClusterMap,
        run: impl Fn(NodeId) -> Option<Incarnation>,
    ) {
        self.barred.retain(|server, refused| {
            map.nodes.contains_key(server) && now - refused.end < GONE_AFTER
        });
        let stand_ins = self.records.iter_mut().filter(|(_, disk)| disk.is_stand_in);
        for (&server, disk) in stand_ins.filter(|(server, _)| !self.barred.contains_key(server)) {
            let mapped = map.groups.servers.get(&server).and_then(|it| it.incarnation);
            let is_pending = |group: &Group| {
                let Some(position) = group.position_of(server) else { return false };
                let is_away = |it: &NodeId| !map.is_up(*it) || self.barred.contains_key(it);
                let may_get_more = group.catching_up != 0 || group.owners.iter().any(is_away);
                mapped.is_none()
                    || group.is_catching_up(position)
                    || (group.unaudited_since.is_some() && may_get_more)
            };
            disk.is_stand_in = mapped != run(server) || map.groups.list.iter().any(is_pending);
        }
    }

    pub fn ages(&self) -> Ages {
        self.records.iter().map(|(&server, disk)| (server, disk.age.saturating_sub(1))).collect()
    }

    pub fn records(&self) -> &Records {
        &self.records
    }
}

pub fn stand_ins(records: &Records) -> impl Iterator<Item = NodeId> {
    records.iter().filter(|(_, disk)| disk.is_stand_in).map(|(&server, _)| server)
}

/// Whether every new object of a group survives the loss of these of its servers.
fn can_be_lost(map: &ClusterMap, group: &Group, servers: &BTreeSet<NodeId>) -> bool {
    let domains = servers.iter().filter_map(|server| Some(&map.nodes.get(server)?.domain));
    let promise = Promise::of(&map.nodes, &map.groups, map.groups.pool_of(group));
    servers.len() <= promise.parity
        || (BTreeSet::from_iter(domains).len() == 1 && promise.has_domains)
}

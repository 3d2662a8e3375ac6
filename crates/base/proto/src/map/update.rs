//! Incremental maps: what has changed since the epoch that somebody has.
//!
//! A map says when each of its servers and groups last changed. So whoever has one can bring any
//! earlier map up to date in one step, and nobody keeps a history.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, Node};
use crate::data::PlacementGroupId;
use crate::group::{Group, Standing};
use crate::level::Switch;
use crate::{Membership, NameKey, NodeId, ShardId};

/// The epochs at which the parts of a map last changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    /// Also of servers that have been forgotten.
    servers: BTreeMap<NodeId, u64>,
    groups: Vec<u64>,
}

/// Turns any map from epoch `since` on into that of `epoch`. It repeats all that does not grow with
/// the number of object servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    since: u64,
    epoch: u64,
    name_key: NameKey,
    level: Switch,
    shards: Vec<Vec<NodeId>>,
    moves: BTreeMap<ShardId, Membership>,
    stood_down: BTreeSet<NodeId>,
    servers: Vec<ServerUpdate>,
    /// In order, each with its revision.
    groups: Vec<(PlacementGroupId, u64, Group)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ServerUpdate {
    id: NodeId,
    revision: u64,
    node: Option<Node>,
    standing: Option<Standing>,
}

impl ClusterMap {
    /// Makes this the next map after `before`, of which it is a changed copy.
    pub fn succeed(&mut self, before: &Self) {
        self.epoch = before.epoch + 1;
        let ids: BTreeSet<_> = self.nodes.keys().chain(before.nodes.keys()).collect();
        for id in ids {
            if self.nodes.get(id) != before.nodes.get(id)
                || self.groups.servers.get(id) != before.groups.servers.get(id)
            {
                self.revisions.servers.insert(*id, self.epoch);
            }
        }
        self.revisions.groups.resize(self.groups.list.len(), 0);
        for ((id, group), revision) in self.groups.iter().zip(&mut self.revisions.groups) {
            if before.groups.get(id) != Some(group) {
                *revision = self.epoch;
            }
        }
    }

    /// Makes this later than a map of `epoch` whose contents are not known, and all of it news.
    pub fn supersede(&mut self, epoch: u64) {
        self.epoch = self.epoch.max(epoch) + 1;
        let Revisions { servers, groups } = &mut self.revisions;
        servers.values_mut().chain(groups).for_each(|revision| *revision = self.epoch);
    }

    /// From epoch 0, that is all of the map.
    pub fn update_since(&self, since: u64) -> MapUpdate {
        let Self { epoch, name_key, level, nodes, shards, moves, groups, stood_down, revisions } =
            self;
        let server = |(&id, &revision): (&NodeId, &u64)| {
            let (node, standing) = (nodes.get(&id).cloned(), groups.servers.get(&id).copied());
            ServerUpdate { id, revision, node, standing }
        };
        let changed = groups.iter().zip(&revisions.groups).filter(|(_, at)| **at > since);
        MapUpdate {
            since,
            epoch: *epoch,
            name_key: *name_key,
            level: *level,
            shards: shards.clone(),
            moves: moves.clone(),
            stood_down: stood_down.clone(),
            servers: revisions.servers.iter().filter(|(_, at)| **at > since).map(server).collect(),
            groups: changed.map(|((id, group), &revision)| (id, revision, group.clone())).collect(),
        }
    }
}

impl MapUpdate {
    /// The later map, unless `known` is as late, or too early for this update.
    pub fn apply(&self, known: Option<&ClusterMap>) -> Option<ClusterMap> {
        let blank = ClusterMap::blank(0, self.name_key);
        let known = Some(known.unwrap_or(&blank));
        let mut map = known.filter(|it| (self.since..self.epoch).contains(&it.epoch))?.clone();
        (map.epoch, map.shards, map.moves) = (self.epoch, self.shards.clone(), self.moves.clone());
        map.stood_down.clone_from(&self.stood_down);
        map.level = self.level;
        for ServerUpdate { id, revision, node, standing } in self.servers.iter().cloned() {
            set(&mut map.nodes, id, node);
            set(&mut map.groups.servers, id, standing);
            map.revisions.servers.insert(id, revision);
        }
        for (PlacementGroupId(id), revision, group) in self.groups.iter().cloned() {
            put(&mut map.groups.list, id as usize, group)?;
            put(&mut map.revisions.groups, id as usize, revision)?;
        }
        Some(map)
    }
}

fn set<T>(servers: &mut BTreeMap<NodeId, T>, id: NodeId, value: Option<T>) {
    match value {
        Some(value) => servers.insert(id, value),
        None => servers.remove(&id),
    };
}

/// Replaces an item, or adds the next. Fails if that would leave a gap.
fn put<T>(list: &mut Vec<T>, index: usize, item: T) -> Option<()> {
    if index == list.len() {
        list.push(item);
    } else {
        *list.get_mut(index)? = item;
    }
    Some(())
}

/// A map, and the updates to it that have been asked for. Thousands ask for the same few.
pub struct Updates {
    map: Arc<ClusterMap>,
    by_since: BTreeMap<u64, Arc<MapUpdate>>,
}

impl Updates {
    const MOST_KEPT: usize = 64;

    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { map, by_since: BTreeMap::new() }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// `None` if the map of that epoch is no older.
    pub fn since(&mut self, epoch: u64) -> Option<Arc<MapUpdate>> {
        if self.by_since.len() >= Self::MOST_KEPT {
            self.by_since.clear();
        }
        let make = || self.map.update_since(epoch).into();
        (epoch < self.map.epoch).then(|| self.by_since.entry(epoch).or_insert_with(make).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use crate::map::Role;

    fn add_server(map: &mut ClusterMap, id: u32) {
        let (name, role) = (format!("object{id}"), Role::Object);
        map.nodes.insert(NodeId(id), Node::up(name.clone(), role, name.clone(), name));
        map.groups
            .servers
            .insert(NodeId(id), Standing { incarnation: None, weight: 1, ..Default::default() });
        map.groups
            .list
            .push(Group { owners: [NodeId(id)].into_iter().collect(), ..Group::default() });
    }

    /// A large map, and one more after each kind of change.
    fn history() -> Vec<ClusterMap> {
        let changes: [fn(&mut ClusterMap); 8] = [
            |map| (0..7200).for_each(|id| add_server(map, id)),
            |map| map.nodes.get_mut(&NodeId(5)).unwrap().up = false,
            |map| map.groups.servers.get_mut(&NodeId(6)).unwrap().is_full = true,
            |map| map.groups.list[7].catching_up = 1,
            |map| _ = (map.nodes.remove(&NodeId(5)), map.groups.servers.remove(&NodeId(5))),
            |map| add_server(map, 7200),
            |map| map.level.target.0 += 1,
            |map| (map.shards, map.stood_down) = (vec![vec![NodeId(1)]], [NodeId(1)].into()),
        ];
        let mut maps = vec![ClusterMap::blank(0, NameKey(1))];
        for change in changes {
            let before = maps.last().unwrap();
            let mut next = before.clone();
            change(&mut next);
            next.succeed(before);
            maps.push(next);
        }
        maps
    }

    #[test]
    fn an_update_brings_just_the_maps_that_it_covers_up_to_date() {
        let maps = history();
        let latest = maps.last().unwrap();
        for since in 0..latest.epoch {
            let update = latest.update_since(since);
            for known in &maps {
                let is_covered = (since..latest.epoch).contains(&known.epoch);
                assert!(update.apply(Some(known)).as_ref() == is_covered.then_some(latest));
            }
        }
        assert!(latest.update_since(0).apply(None).as_ref() == Some(latest));
    }

    #[test]
    fn an_update_is_as_small_as_the_change() {
        assert!(codec::encode(&history().last().unwrap().update_since(1)).len() < 200);
    }
}

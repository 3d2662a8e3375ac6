//! Which object servers lack room that writes need, by the map. Kept files give way only on those.

use std::collections::{BTreeMap, BTreeSet};

use crate::data::{Placement, PlacementGroupId};
use crate::group::{Group, MAX_WIDTH};
use crate::map::ClusterMap;
use crate::pool::{Pool, PoolName, Pools};

/// Some positions of placement groups, as a bit mask for each group that has any.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Positions(BTreeMap<PlacementGroupId, u16>);

/// The positions of full servers, in the pools whose writes have no pool with room to spill into.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FullDisks {
    /// For each such pool, those that its writes could use. They lack room only once one of those is refused.
    pub by_pool: BTreeMap<PoolName, Positions>,
    /// Those that a rebuild or a drain must fill.
    pub rebuilt: Positions,
    /// Those of all servers that are [tight](crate::group::Standing::is_tight), in any pool.
    pub tight: Positions,
    /// See [`Duties::is_collection_behind`](crate::manager::Duties::is_collection_behind).
    pub is_collection_behind: bool,
}

impl Positions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether an object has a fragment on one of them.
    pub fn hold_part_of(&self, placement: Placement) -> bool {
        self.mask(placement.group) & placement.positions != 0
    }

    pub fn include(&self, others: &Self) -> bool {
        others.0.iter().all(|(group, mask)| mask & !self.mask(*group) == 0)
    }

    pub fn add(&mut self, others: &Self) {
        others.0.iter().for_each(|(group, mask)| *self.0.entry(*group).or_default() |= mask);
    }

    fn mask(&self, group: PlacementGroupId) -> u16 {
        self.0.get(&group).copied().unwrap_or(0)
    }
}

impl Extend<(PlacementGroupId, u8)> for Positions {
    fn extend<I: IntoIterator<Item = (PlacementGroupId, u8)>>(&mut self, positions: I) {
        for (group, position) in positions {
            *self.0.entry(group).or_default() |= 1 << position;
        }
    }
}

impl FullDisks {
    /// A server that is down does not count as full: an outage ends without any file giving way.
    pub fn of(map: &ClusterMap) -> Self {
        let takes_writes = |id: &_| map.nodes.get(id).is_some_and(|node| node.up && node.stays());
        let servers = map.groups.servers.iter().filter(|(id, it)| it.is_full && takes_writes(id));
        let servers = BTreeSet::from_iter(servers.map(|(id, _)| *id));
        let mut found = Self::default();
        let is_tight = |id| map.groups.servers.get(&id).is_some_and(|it| it.is_tight);
        if map.groups.servers.values().any(|it| it.is_tight) {
            for (id, group) in map.groups.iter() {
                let tight = (0..MAX_WIDTH as u8).filter(|at| group.holders(*at).any(is_tight));
                found.tight.extend(tight.map(|at| (id, at)));
            }
        }
        if servers.is_empty() {
            return found;
        }
        let full_in = |group: &Group| {
            let is_full = |at: &u8| group.owner(*at).is_some_and(|it| servers.contains(&it));
            Vec::from_iter(group.positions().filter(is_full))
        };
        let groups = |pool: &Pool| map.groups.in_pool(pool.name);
        let has_full_server = |pool: &Pool| groups(pool).any(|(_, it)| !full_in(it).is_empty());
        let pools = Pools::of(map);
        for pool in pools.iter().filter(|pool| pools.overflow_of(pool).all(has_full_server)) {
            for (id, group) in groups(pool) {
                // A move that only evens out the disks can wait, as the former owner has the fragments.
                let is_left = |at| group.former.iter().any(|it| it.0 == at && !takes_writes(&it.1));
                let is_rebuilt = |at| group.is_catching_up(at) && is_left(at);
                let full = full_in(group).into_iter().map(|at| (id, at));
                found.rebuilt.extend(full.clone().filter(|it| is_rebuilt(it.1)));
                found.by_pool.entry(pool.name).or_default().extend(full);
            }
        }
        found.by_pool.retain(|_, full| !full.is_empty());
        let own = found.by_pool.clone();
        for (&name, full) in &mut found.by_pool {
            let others = pools.overflow_of(pools.resolve(name));
            others.filter_map(|other| own.get(&other.name)).for_each(|it| full.add(it));
        }
        found
    }
}

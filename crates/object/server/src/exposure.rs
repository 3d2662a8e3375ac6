//! Which of a server's fragments may be of objects that survive less than is promised, or that use a
//! retired position. No I/O.
//!
//! That depends only on an object's placement and on the map. A server has few different placements,
//! however many fragments, so it knows at once what each new map does to them.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::data::{Object, ObjectId, Placement, PlacementGroupId};
use shoal_proto::map::ClusterMap;
use shoal_proto::pool::Pools;
use shoal_proto::spread::Spread;

/// Beyond this many, an object that is committed is missed until the next look.
const MOST_NEW: usize = 1 << 16;

/// So many fragments of each placement, or fewer. One with none is looked at again all the same.
pub type Counts = BTreeMap<Placement, u64>;

/// Invariant: a fragment is counted before its put is answered, or its group's survey ends. Only a
/// look at the store takes it out again. Otherwise the cluster could be healthy with it.
#[derive(Default)]
pub struct Exposure {
    pools: Pools,
    safe: Counts,
    exposed: Counts,
    /// Those that were exposed when a writer put them, and that no file has been seen to refer to.
    new: BTreeSet<(Placement, ObjectId)>,
}

impl Exposure {
    pub fn learn(&mut self, map: &ClusterMap) {
        self.pools = Pools::of(map);
        let all = [&mut self.safe, &mut self.exposed].map(std::mem::take).into_iter().flatten();
        (self.exposed, self.safe) = all.partition(|&(placement, _)| self.exposes(map, placement));
    }

    /// `map` is the last that was learnt.
    pub fn count(&mut self, map: Option<&ClusterMap>, placement: Placement) {
        let is_exposed = !self.safe.contains_key(&placement)
            && map.is_some_and(|map| self.exposes(map, placement));
        let counts = if is_exposed { &mut self.exposed } else { &mut self.safe };
        *counts.entry(placement).or_default() += 1;
    }

    pub fn note_new(&mut self, Object { placement, id, .. }: Object) {
        if self.exposed.contains_key(&placement) && self.new.len() < MOST_NEW {
            self.new.insert((placement, id));
        }
    }

    pub fn is_new(&self, object: Object) -> bool {
        self.new.contains(&(object.placement, object.id))
    }

    pub fn note_live(&mut self, object: Object) {
        self.new.remove(&(object.placement, object.id));
    }

    /// Of the fragments that were `counted` when a look at the store began, it has found these `left`.
    pub fn recount(&mut self, counted: Counts, left: &Counts) {
        for (placement, before) in counted {
            let Some(now) = self.exposed.remove(&placement) else { continue };
            match (now.saturating_sub(before), left.get(&placement)) {
                (0, None) => {}
                (more, left) => _ = self.exposed.insert(placement, more + left.unwrap_or(&0)),
            }
        }
        self.new.retain(|(placement, _)| self.exposed.contains_key(placement));
    }

    pub fn exposed(&self) -> &Counts {
        &self.exposed
    }

    pub fn exposed_in(&self, group: PlacementGroupId) -> impl Iterator<Item = (Placement, u64)> {
        let rest = self.exposed.range(Placement { group, positions: 0, needed: 0 }..);
        rest.map(|(&it, &count)| (it, count)).take_while(move |(it, _)| it.group == group)
    }

    /// Whether such an object survives the loss of a domain only with the former owners that are still there.
    pub fn was_safe(&self, map: &ClusterMap, placement: Placement) -> bool {
        let group = map.groups.get(placement.group).filter(|group| !group.is_narrowing());
        let Some(group) = group else { return false };
        let mut before = group.clone();
        for &(position, former) in group.former.iter().rev().filter(|(_, it)| map.is_up(*it)) {
            before.owners[usize::from(position)] = former;
        }
        let promise = self.pools.resolve(map.groups.pool_of(group)).promise;
        let crowds = |it| promise.crowds(placement, &Spread::of(&map.nodes, it).after_exile());
        crowds(group) && !crowds(&before)
    }

    /// An exile is the managers' to report, and a new object would be no safer.
    fn exposes(&self, map: &ClusterMap, placement: Placement) -> bool {
        let Some(group) = map.groups.get(placement.group) else { return false };
        let promise = self.pools.resolve(map.groups.pool_of(group)).promise;
        group.retires(placement.positions)
            || promise.exposes(placement, &Spread::of(&map.nodes, group).after_exile())
    }
}

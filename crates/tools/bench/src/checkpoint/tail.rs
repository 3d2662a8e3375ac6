//! Who was last in a checkpoint: the ranks' times by their machine, their relay and their shard.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_proto::{NodeId, ShardId};

/// One rank in so many is among the slowest.
const SLOWEST_ONE_IN: usize = 100;
/// How many of the groups with the most of those a person is shown.
const GROUPS_SHOWN: usize = 3;

/// One rank's times from the barrier, and who served the rank.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trace {
    pub client: u32,
    /// At the close. A real mount does not tell.
    pub relay: Option<NodeId>,
    pub shard: ShardId,
    pub created: Duration,
    pub closed: Duration,
}

/// The ranks that have a part, a relay or a shard in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub ranks: u64,
    /// How many are among the slowest hundredth of all ranks.
    pub slowest_ranks: u64,
    /// To their last create.
    pub create_s: f64,
    pub close_p50_s: f64,
    /// To their last close.
    pub total_s: f64,
}

/// A round's traces, the quickest close first.
pub struct Traces(Vec<Trace>);

impl Traces {
    pub fn new(mut traces: Vec<Trace>) -> Self {
        traces.sort_unstable_by_key(|trace| trace.closed);
        Self(traces)
    }

    /// Leaves out the ranks that have no key.
    pub fn group_by<K: Ord>(&self, key: impl Fn(&Trace) -> Option<K>) -> BTreeMap<K, Group> {
        let first_slow = self.0.len() - self.0.len().div_ceil(SLOWEST_ONE_IN);
        let mut places = BTreeMap::<K, Vec<usize>>::new();
        for (place, trace) in self.0.iter().enumerate() {
            key(trace).into_iter().for_each(|key| places.entry(key).or_default().push(place));
        }
        let group = |places: Vec<usize>| Group {
            ranks: places.len() as u64,
            slowest_ranks: places.iter().filter(|&&place| place >= first_slow).count() as u64,
            create_s: places.iter().map(|&it| self.0[it].created.as_secs_f64()).fold(0.0, f64::max),
            close_p50_s: self.0[places[places.len() / 2]].closed.as_secs_f64(),
            total_s: self.0[places[places.len() - 1]].closed.as_secs_f64(),
        };
        places.into_iter().map(|(key, places)| (key, group(places))).collect()
    }
}

/// Names the groups that have the most of the slowest ranks, each with how many.
pub fn culprits<'a>(groups: impl Iterator<Item = (impl fmt::Display, &'a Group)>) -> String {
    let slow = groups.filter(|(_, group)| group.slowest_ranks > 0);
    let most = slow.k_largest_by_key(GROUPS_SHOWN, |(_, group)| group.slowest_ranks);
    most.map(|(name, group)| format!("{name}: {}", group.slowest_ranks)).join(", ")
}

#[test]
fn the_slowest_ranks_are_laid_at_the_slow_shard_and_spread_over_its_relays() {
    let trace = |rank: u16| {
        let shard = ShardId(rank % 5);
        let created = Duration::from_millis(u64::from(rank));
        let closed = created + Duration::from_secs(if shard == ShardId(3) { 2 } else { 1 });
        Trace { client: 0, relay: Some(NodeId((rank % 2).into())), shard, created, closed }
    };
    let traces = Traces::new((0..1000).rev().map(trace).collect());

    let shards = traces.group_by(|trace| Some(trace.shard.0));
    let slow = Group {
        ranks: 200,
        slowest_ranks: 10,
        create_s: 0.998,
        close_p50_s: 2.503,
        total_s: 2.998,
    };
    assert_eq!(shards[&3], slow);
    assert_eq!(culprits(shards.iter()), "3: 10");
    let relays = traces.group_by(|trace| trace.relay);
    assert_eq!(Vec::from_iter(relays.values().map(|relay| relay.slowest_ranks)), [5, 5]);
    assert!(Traces::new(Vec::new()).group_by(|trace| trace.relay).is_empty());
}

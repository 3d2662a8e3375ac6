//! Whether a leader hears enough servers to hold the others' silence against them.
//!
//! When it hears too few, the fault is more likely its own than theirs.

use std::collections::BTreeMap;

use shoal_proto::Time;
use shoal_proto::map::Node;

/// The latest time since which half of the `servers` have been heard, or half of those of most
/// failure domains: one large rack's loss is no fault of the leader's. Each comes with when it was last heard.
///
/// A server that is down does not count if an operator has drained it or expects it to be away.
pub fn enough_heard<'a>(servers: impl Iterator<Item = (&'a Node, Option<Time>)>) -> Option<Time> {
    let mut domains = BTreeMap::<&str, Vec<_>>::new();
    for (node, at) in servers.filter(|(it, _)| it.up || (it.stays() && !it.in_maintenance)) {
        domains.entry(&node.domain).or_default().push(at);
    }
    let of_all = half_heard(domains.values().flatten().copied().collect());
    let mut of_each = Vec::from_iter(domains.into_values().map(half_heard));
    of_each.sort_unstable();
    of_all.max(of_each[of_each.len().checked_sub(1)? / 2])
}

/// The latest time that at least half of `times` have reached.
pub fn half_heard(mut times: Vec<Option<Time>>) -> Option<Time> {
    times.sort_unstable();
    *times.get(times.len() / 2)?
}

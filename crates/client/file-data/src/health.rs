//! What one client makes of the object servers, from how they answer it. Nothing here does I/O.
//!
//! The hard part is to tell one slow server from a cluster that is merely busy: going around a
//! server costs extra work, and in a busy cluster extra work makes more servers look slow. Three
//! rules keep that from feeding itself. A server is slow only compared with the others of its pool;
//! only a few may count as slow at once; and objects are written again only out of a budget that
//! stored objects refill.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_proto::group::{Incarnation, losses_to_survive};
use shoal_proto::map::ClusterMap;
use shoal_proto::pool::PoolName;
use shoal_proto::{HashMap, NodeId};
use tokio::time::Instant;

use crate::window::Slack;

/// No server is slow for taking less than this. It leaves time to go around it within a second.
pub const SHORTEST_TIMEOUT: Duration = Duration::from_millis(600);
/// A server is slow if it takes this many times what the others took for nine in ten of their recent
/// answers. Not their median: among busy servers that are all well, one wait in eight is thrice that.
const SLOW_FACTOR: u32 = 3;
const RECENT_ANSWERS: usize = 32;
/// How long a server that failed is not asked for anything.
const REST: Duration = Duration::from_millis(500);
/// How long a server that refused a fragment counts as short of space.
const FULL_FOR: Duration = Duration::from_secs(5);
/// How long a server is avoided: the first time, and at most if it keeps giving cause.
const FIRST_AVOIDANCE: Duration = Duration::from_secs(2);
const LONGEST_AVOIDANCE: Duration = Duration::from_secs(64);
/// How many stored objects pay for writing one again.
const REWRITE_PRICE: u32 = 10;
/// Enough to write again all that is on its way when a server stops.
const FULL_BUDGET: u32 = 64 * REWRITE_PRICE;

/// How good a choice a server is. Better ones sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// `load` is the bytes that this client has on their way to or from it.
    Fit {
        load: u64,
    },
    /// To be used only for want of others.
    Doubtful,
    Full,
    Down,
}

#[derive(Default)]
pub struct Health {
    servers: HashMap<NodeId, Record>,
    recent: BTreeMap<PoolName, VecDeque<(NodeId, Duration)>>,
    /// When any server last answered well.
    pub served_at: Option<Instant>,
    pub slack: Slack,
    spent: u32,
}

#[derive(Default)]
struct Record {
    load: u64,
    avoided: Option<Avoidance>,
    full_since: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Avoidance {
    cause: Cause,
    since: Instant,
    span: Duration,
    /// Once the map knows of a later run of the server, that starts with a clean record.
    run: Option<Incarnation>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    Slow,
    Failed,
}

impl Record {
    fn avoidance(&self, run: Option<Incarnation>, now: Instant) -> Option<Avoidance> {
        self.avoided.filter(|avoided| avoided.run == run && now < avoided.since + avoided.span)
    }

    fn avoid(&mut self, cause: Cause, run: Option<Incarnation>, now: Instant) {
        let span = match self.avoided.filter(|last| last.run == run) {
            Some(last) if now < last.since + last.span => last.span,
            Some(last) if now < last.since + 4 * last.span => LONGEST_AVOIDANCE.min(2 * last.span),
            _ => FIRST_AVOIDANCE,
        };
        self.avoided = Some(Avoidance { cause, since: now, span, run });
    }
}

fn run_of(map: &ClusterMap, server: NodeId) -> Option<Incarnation> {
    map.groups.servers.get(&server)?.incarnation
}

impl Health {
    pub fn condition(&self, map: &ClusterMap, server: NodeId, now: Instant) -> Condition {
        if !map.is_up(server) {
            return Condition::Down;
        }
        let Some(record) = self.servers.get(&server) else { return Condition::Fit { load: 0 } };
        match record.avoidance(run_of(map, server), now) {
            Some(Avoidance { cause: Cause::Failed, since, .. }) if now < since + REST => {
                Condition::Down
            }
            Some(_) => Condition::Doubtful,
            None => Condition::Fit { load: record.load },
        }
    }

    /// Whether a server is full or nearly so, by the map or by its own recent word.
    pub fn is_short_of_space(&self, map: &ClusterMap, server: NodeId, now: Instant) -> bool {
        let refused = self.servers.get(&server).and_then(|record| record.full_since);
        refused.is_some_and(|since| now < since + FULL_FOR)
            || map.groups.servers.get(&server).is_some_and(|standing| standing.is_full)
    }

    pub fn asked(&mut self, server: NodeId, bytes: u64) {
        self.servers.entry(server).or_default().load += bytes;
    }

    /// Undoes [`asked`](Self::asked), whatever became of the request.
    pub fn finished(&mut self, server: NodeId, bytes: u64) {
        self.servers.entry(server).or_default().load -= bytes;
    }

    pub fn served_in(&mut self, map: &ClusterMap, server: NodeId, took: Duration) {
        let recent = self.recent.entry(map.groups.pool_of_server(server)).or_default();
        recent.truncate(RECENT_ANSWERS - 1);
        recent.push_front((server, took));
    }

    pub fn failed(&mut self, map: &ClusterMap, server: NodeId, now: Instant) {
        self.servers.entry(server).or_default().avoid(Cause::Failed, run_of(map, server), now);
    }

    /// Whether more servers have failed lately than an object could lose.
    pub fn has_seen_an_outage(&self, map: &ClusterMap, now: Instant) -> bool {
        self.avoided_for(Cause::Failed, map, now) > losses_to_survive(map.groups.servers.len())
    }

    fn avoided_for(&self, cause: Cause, map: &ClusterMap, now: Instant) -> usize {
        let records = self.servers.iter();
        let avoided = records.filter_map(|(&id, record)| record.avoidance(run_of(map, id), now));
        avoided.filter(|avoided| avoided.cause == cause).count()
    }

    pub fn was_full(&mut self, server: NodeId, now: Instant) {
        self.servers.entry(server).or_default().full_since = Some(now);
    }

    /// Whether to go around a server that was asked at `asked` and has not answered.
    pub fn finds_slow(
        &mut self,
        map: &ClusterMap,
        server: NodeId,
        asked: Instant,
        now: Instant,
    ) -> bool {
        let of_its_pool = self.recent.get(&map.groups.pool_of_server(server)).into_iter().flatten();
        let others = of_its_pool.filter(|(answerer, _)| *answerer != server);
        let mut recent = Vec::from_iter(others.map(|&(_, took)| took));
        recent.sort_unstable();
        let usual = recent.get(recent.len() * 9 / 10).copied().unwrap_or_default();
        if now - asked < SHORTEST_TIMEOUT.max(SLOW_FACTOR * usual) {
            return false;
        }
        let (slow, run) = (self.avoided_for(Cause::Slow, map, now), run_of(map, server));
        let record = self.servers.entry(server).or_default();
        if record.avoidance(run, now).is_none() && slow < (map.groups.servers.len() / 8).max(2) {
            record.avoid(Cause::Slow, run, now);
        }
        record.avoidance(run, now).is_some()
    }

    pub fn stored_an_object(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }

    /// Pays for writing an object again because a server is slow, if the budget allows.
    pub fn afford_rewrite(&mut self) -> bool {
        let affordable = self.spent + REWRITE_PRICE <= FULL_BUDGET;
        self.spent += if affordable { REWRITE_PRICE } else { 0 };
        affordable
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::NameKey;

    use super::*;

    #[test]
    fn a_disk_is_slow_only_beside_other_disks() {
        let (mut map, asked) = (ClusterMap::blank(1, NameKey(0)), Instant::now());
        for (server, pool) in (0..).zip(["disk", "disk", "flash", "flash"]) {
            map.groups.servers.entry(NodeId(server)).or_default().pool = pool.parse().unwrap();
        }
        let (mut health, second) = (Health::default(), Duration::from_secs(1));
        health.served_in(&map, NodeId(1), second);
        (0..100).for_each(|_| health.served_in(&map, NodeId(3), second / 1000));
        let is_slow = |(server, took)| health.finds_slow(&map, NodeId(server), asked, asked + took);
        assert_eq!([(0, second), (2, second), (0, 4 * second)].map(is_slow), [false, true, true]);
    }

    #[test]
    fn a_long_queue_among_busy_servers_is_seldom_taken_for_a_slow_one() {
        let (map, asked) = (ClusterMap::blank(1, NameKey(0)), Instant::now());
        let mut random = fastrand::Rng::with_seed(1);
        let mut wait = || Duration::from_secs_f64(-(1.0 - random.f64()).ln());
        let mut is_slow = |took: Option<Duration>| {
            let mut health = Health::default();
            (1..=RECENT_ANSWERS as u32)
                .for_each(|other| health.served_in(&map, NodeId(other), wait()));
            health.finds_slow(&map, NodeId(0), asked, asked + took.unwrap_or_else(&mut wait))
        };
        // An object has ten fragments, so this many would have one object in fourteen written again.
        assert!((0..10_000).filter(|_| is_slow(None)).count() < 70);
        assert!(is_slow(Some(Duration::from_secs(15))));
    }
}

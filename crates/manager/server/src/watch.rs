//! What a leader has heard, and what it may conclude from silence.
//!
//! Silence counts against others only while the leader has reason to think that it would have
//! heard them. A server's begins anew after a break. A session's adds up, and is logged for the
//! next leader, because other clients may be waiting for its locks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_proto::group::Incarnation;
use shoal_proto::manager::{Heartbeat, Profile, Refusal, Report, Space};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::pool::PoolName;
use shoal_proto::timeouts::{
    DOWN_AFTER, EVICTION_DEADLINE, EVICTION_TIMEOUT, GONE_AFTER, UNRELAYED_TIMEOUT,
};
use shoal_proto::{HashMap, NodeId, SessionId, Time};

use crate::cluster::Cluster;
use crate::disks::{Disks, Records};
use crate::hearing::{enough_heard, half_heard};
use crate::past::Reach;
use crate::state::State;

/// A gap this long between two looks means that the leader itself was away.
const ABSENCE: Duration = Duration::from_secs(1);
/// While its own last heartbeat is of this age, the leader is behind with everyone's: they come the
/// same way. Beyond it, that way must be barred to the leader alone.
const DEAFNESS: Range<Duration> = Duration::from_millis(1500)..EVICTION_TIMEOUT;
/// For so long after a server's restart, its peers may still suspect it for the time that it was dead.
const OLD_SUSPICIONS: Duration = Duration::from_secs(8);

pub struct Watch {
    me: NodeId,
    last_look: Time,
    /// Since when the leader has been running, hearing itself and sure of its lead, without a break.
    awake_since: Time,
    /// Since when it has also heard, without a break, [enough](enough_heard) metadata servers.
    hears_meta_since: Time,
    /// The same for the object servers of each pool, or of all pools together.
    hears_pool_since: BTreeMap<PoolName, Time>,
    /// The sessions' silences include all up to this time.
    counted_until: Time,
    servers: BTreeMap<NodeId, (Time, Heartbeat)>,
    /// Since when each server has been heard without a break.
    steady_since: BTreeMap<NodeId, Time>,
    /// When each server was last heard to have started again.
    restarted: BTreeMap<NodeId, Time>,
    sessions: HashMap<SessionId, Heard>,
    /// The servers whose last heartbeat showed that the managers' disks are not the ones they knew.
    pub objections: BTreeMap<NodeId, Objection>,
    pub disks: Disks,
    /// The servers that have lately been refused for a disk from before the last restore, and when.
    pub left_over: BTreeMap<NodeId, (Time, Profile)>,
    /// The object servers that are barred for their disks, and that the map has yet to name.
    pub barred_newcomers: BTreeMap<NodeId, Heartbeat>,
}

/// What a server has seen, and the managers have no record of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    OtherFormation,
    Later(Reach),
}

/// When a session last showed this leader that it lives.
#[derive(Clone, Copy, Default)]
struct Heard {
    /// Through a metadata server.
    relayed: Option<Time>,
    /// The same, by a heartbeat that cannot have waited out a break at that server.
    relayed_promptly: Option<Time>,
    /// That way or, for want of one, directly.
    at_all: Time,
    silence: Silence,
}

/// For how long this leader and earlier ones have listened for a session in vain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Silence {
    pub unrelayed: Duration,
    total: Duration,
}

impl Silence {
    /// Whether the session is due for eviction, if it stays silent for so much `more`.
    pub fn is_overdue_in(self, more: Duration) -> bool {
        self.total + more >= EVICTION_TIMEOUT || self.unrelayed + more >= UNRELAYED_TIMEOUT
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Up,
    /// Not heard from, but not listened for long enough either.
    Unknown,
    Down,
    Gone,
}

impl Watch {
    /// `sessions` are all that are open.
    pub fn new(
        now: Time,
        me: NodeId,
        sessions: impl Iterator<Item = (SessionId, Silence)>,
        disks: &Records,
    ) -> Self {
        let inherit = |(session, silence)| (session, Heard { silence, ..Heard::default() });
        Self {
            me,
            last_look: now,
            awake_since: now,
            hears_meta_since: now,
            hears_pool_since: BTreeMap::new(),
            counted_until: now,
            servers: BTreeMap::new(),
            steady_since: BTreeMap::new(),
            restarted: BTreeMap::new(),
            sessions: sessions.map(inherit).collect(),
            objections: BTreeMap::new(),
            disks: Disks::new(disks),
            left_over: BTreeMap::new(),
            barred_newcomers: BTreeMap::new(),
        }
    }

    /// Called many times a second while the leader is confirmed, and before it judges anyone.
    pub fn look(&mut self, now: Time, map: &ClusterMap) {
        let is_deaf =
            self.servers.get(&self.me).is_some_and(|(at, _)| DEAFNESS.contains(&(now - *at)));
        if is_deaf || now - self.last_look > ABSENCE {
            self.awake_since = now;
        }
        self.last_look = now;
        self.servers.retain(|id, (at, _)| map.nodes.contains_key(id) || now - *at < DOWN_AFTER);
        self.steady_since.retain(|id, _| self.servers.contains_key(id));
        self.restarted.retain(|_, at| now - *at < OLD_SUSPICIONS);
        self.left_over.retain(|_, (at, _)| now - *at < DOWN_AFTER);
        self.barred_newcomers.retain(|id, _| !map.nodes.contains_key(id));
        self.disks.note_caught_up(now, map, |id| Some(last_run(&self.servers, now, id)?.1));
        let heard = |role, pool: Option<PoolName>| {
            let is_in_pool = |id| pool.is_none_or(|pool| map.groups.pool_of_server(id) == pool);
            let peers = map.nodes.iter().filter(|&(&id, node)| node.role == role && is_in_pool(id));
            enough_heard(peers.map(|(&id, node)| (node, self.heard_at(id))))
        };
        let (metas, objects) = (heard(Role::Meta, None), heard(Role::Object, None));
        let since = |heard: Option<Time>, so_far: Time| match heard {
            Some(at) if now - at < DOWN_AFTER => so_far.max(self.awake_since),
            _ => now,
        };
        let pools = BTreeSet::from_iter(map.nodes.keys().map(|&id| map.groups.pool_of_server(id)));
        let pools = pools.into_iter().map(|pool| {
            let so_far = self.hears_pool_since.get(&pool).copied().unwrap_or(now);
            (pool, since(objects.max(heard(Role::Object, Some(pool))), so_far))
        });
        self.hears_pool_since = pools.collect();
        self.hears_meta_since = since(metas, self.hears_meta_since);

        // Sessions' heartbeats come through the metadata servers, so their silence is known only
        // as far as those have reported.
        let from = self.counted_until.max(self.hears_meta_since);
        self.counted_until = from.max(metas.unwrap_or_default());
        for Heard { relayed, at_all, silence, .. } in self.sessions.values_mut() {
            silence.unrelayed += self.counted_until - from.max(relayed.unwrap_or_default());
            silence.total += self.counted_until - from.max(*at_all);
        }
    }

    pub fn is_look_overdue(&self, now: Time) -> bool {
        now - self.last_look > ABSENCE / 2
    }

    fn heard_at(&self, server: NodeId) -> Option<Time> {
        self.servers.get(&server).map(|(at, _)| *at)
    }

    fn has_heard_half(&self, map: &ClusterMap, role: Role) -> bool {
        let expected = map.nodes.iter().filter(|(_, node)| node.role == role && !node.gone);
        let heard = Vec::from_iter(expected.map(|(&id, _)| self.heard_at(id)));
        heard.is_empty() || half_heard(heard).is_some()
    }

    /// The heartbeat of a server whose disk has failed is no sign of life: it can do no work.
    pub fn hear_server(&mut self, now: Time, heartbeat: Heartbeat) {
        let last_sign = self.servers.get(&heartbeat.id).map(|(at, _)| *at).unwrap_or_default();
        let at = if heartbeat.disk_fault().is_some() { last_sign } else { now };
        self.steady_since.insert(heartbeat.id, self.steady_since(now, heartbeat.id));
        let has_had_orders = |it: &Heartbeat| it.seen.round != Default::default();
        if !has_had_orders(&heartbeat)
            && self.last_heartbeat(heartbeat.id).is_some_and(has_had_orders)
        {
            self.restarted.insert(heartbeat.id, now);
        }
        self.objections.remove(&heartbeat.id);
        self.left_over.remove(&heartbeat.id);
        self.servers.insert(heartbeat.id, (at, heartbeat));
    }

    /// Whether a server may take part on the disk that it has. One that is empty has no pledge.
    pub fn admits_disk(&mut self, now: Time, map: &ClusterMap, beat: &Heartbeat, age: u64) -> bool {
        let Report::Object(report) = &beat.report else { return true };
        let age = age + u64::from(beat.pledged.is_some());
        let heard_at = |id| Some(last_run(&self.servers, now, id)?.0);
        let is_admitted = self.disks.admit(now, map, (beat.id, report), age, heard_at);
        if !is_admitted && !map.nodes.contains_key(&beat.id) {
            self.barred_newcomers.insert(beat.id, beat.clone());
        }
        is_admitted
    }

    /// How far the managers have been, if they have gone back.
    pub fn forgotten(&self, state: &State, cluster: &Cluster) -> Option<Reach> {
        let ours = Reach::of(cluster, state);
        let seen = self.objections.values().fold(ours.join(state.shown), |seen, it| match *it {
            Objection::Later(theirs) => seen.join(theirs),
            Objection::OtherFormation => seen,
        });
        Some(seen).filter(|seen| *seen != ours)
    }

    /// Whether it has heard enough metadata servers to have learnt if the managers have gone back.
    pub fn has_called_roll(&self, now: Time, map: &ClusterMap) -> bool {
        let is_any_heard = self.servers.values().any(|(_, beat)| beat.profile.role == Role::Meta);
        self.has_heard_half(map, Role::Meta) || (is_any_heard && self.awake(now) >= DOWN_AFTER)
    }

    /// Whether it would have learnt so from the object servers. They alone know if the metadata
    /// servers have gone back too.
    pub fn has_heard_objects(&self, now: Time, map: &ClusterMap) -> bool {
        self.awake(now) >= DOWN_AFTER || self.has_heard_half(map, Role::Object)
    }

    /// Whether a server's last heartbeat was taken.
    pub fn is_member(&self, server: NodeId) -> bool {
        self.servers.contains_key(&server) && !self.objections.contains_key(&server)
    }

    fn steady_since(&self, now: Time, server: NodeId) -> Time {
        let is_unbroken = self.servers.get(&server).is_some_and(|(at, _)| now - *at <= ABSENCE);
        self.steady_since.get(&server).copied().filter(|_| is_unbroken).unwrap_or(now)
    }

    /// What a `relay` reports just after a break may be as old as the break. That puts the session's eviction off,
    /// though the shards may have heard nothing of its open files.
    pub fn hear_session_through(&mut self, now: Time, relay: NodeId, session: SessionId) {
        if now - self.steady_since(now, relay) >= DOWN_AFTER {
            self.sessions.entry(session).or_default().relayed_promptly = Some(now);
        }
        self.hear_session(now, session);
    }

    pub fn hear_session(&mut self, now: Time, session: SessionId) {
        let relayed_promptly =
            self.sessions.get(&session).map_or(Some(now), |it| it.relayed_promptly);
        let heard = Heard {
            relayed: Some(now),
            relayed_promptly,
            at_all: now,
            silence: Silence::default(),
        };
        self.sessions.insert(session, heard);
    }

    pub fn hear_session_directly(&mut self, now: Time, session: SessionId) {
        let heard = self.sessions.entry(session).or_default();
        (heard.at_all, heard.silence.total) = (now, Duration::ZERO);
    }

    pub fn forget_session(&mut self, session: SessionId) {
        self.sessions.remove(&session);
    }

    /// Not once its end has been proposed.
    pub fn watches(&self, session: SessionId) -> bool {
        self.sessions.contains_key(&session)
    }

    pub fn presence(&self, now: Time, server: NodeId, role: Role, pool: PoolName) -> Presence {
        let heard = self.heard_at(server).unwrap_or_default();
        let hears_peers_since = match role {
            Role::Meta => self.hears_meta_since,
            Role::Object => self.hears_pool_since.get(&pool).copied().unwrap_or(now),
            Role::Manager => now,
        };
        if self.is_heard(now, server) {
            Presence::Up
        } else if now - heard.max(hears_peers_since) >= GONE_AFTER {
            Presence::Gone
        } else if now - self.awake_since >= DOWN_AFTER {
            Presence::Down
        } else {
            Presence::Unknown
        }
    }

    pub fn silence(&self, session: SessionId) -> Silence {
        self.sessions.get(&session).map(|heard| heard.silence).unwrap_or_default()
    }

    /// For how long it has listened for servers without a break.
    pub fn awake(&self, now: Time) -> Duration {
        now - self.awake_since
    }

    /// For how long it has listened for sessions without a break.
    pub fn listened(&self, now: Time) -> Duration {
        now - self.hears_meta_since
    }

    /// Whether a session is known to have reached a metadata server so lately that its eviction is not late.
    pub fn is_session_heard(&self, now: Time, session: SessionId) -> bool {
        let relayed = self.sessions.get(&session).and_then(|heard| heard.relayed_promptly);
        relayed.is_some_and(|at| now - at < EVICTION_DEADLINE)
    }

    /// Whether its peers' suspicions may be of its last process.
    pub fn has_just_restarted(&self, server: NodeId) -> bool {
        self.restarted.contains_key(&server)
    }

    /// A server's last heartbeat, however old.
    pub fn last_heartbeat(&self, server: NodeId) -> Option<&Heartbeat> {
        self.servers.get(&server).map(|(_, heartbeat)| heartbeat)
    }

    /// Where a server was last heard from.
    pub fn address<'a>(&'a self, server: NodeId, map: &'a ClusterMap) -> Option<&'a str> {
        let heard = self.last_heartbeat(server).map(|heartbeat| &*heartbeat.profile.address);
        heard.or_else(|| Some(&map.nodes.get(&server)?.address))
    }

    /// The last heartbeat of each server that is up.
    pub fn heartbeats(&self, now: Time) -> impl Iterator<Item = &Heartbeat> {
        let recent = self.servers.values().filter(move |(at, _)| now - *at < DOWN_AFTER);
        recent.map(|(_, heartbeat)| heartbeat)
    }

    /// The object servers' disks together. A new leader must hear from them first.
    pub fn space(&self, map: &ClusterMap) -> Result<Space, Refusal> {
        let servers = map.nodes.iter().filter(|(_, node)| node.role == Role::Object && node.up);
        servers.map(|(&id, _)| Ok(self.last_heartbeat(id).ok_or(Refusal::NotReady)?.space)).sum()
    }

    fn is_heard(&self, now: Time, server: NodeId) -> bool {
        self.servers.get(&server).is_some_and(|(at, _)| now - *at < DOWN_AFTER)
    }
}

/// When an object server was heard, if that was lately, and from which run.
fn last_run(
    servers: &BTreeMap<NodeId, (Time, Heartbeat)>,
    now: Time,
    server: NodeId,
) -> Option<(Time, Incarnation)> {
    match servers.get(&server)? {
        (at, Heartbeat { report: Report::Object(report), .. }) if now - *at < DOWN_AFTER => {
            Some((*at, report.incarnation))
        }
        _ => None,
    }
}

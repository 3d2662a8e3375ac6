//! Managers that have gone back: a majority of them runs on old disks.
//!
//! Nothing in their group shows it, but the servers have seen what they have forgotten. They would
//! use epochs again for other maps, and undo moves of data. So they stop until their disks are back,
//! or an operator accepts the loss.

use serde::{Deserialize, Serialize};
use shoal_proto::SessionId;
use shoal_proto::manager::{Heartbeat, KnownPool, Report};
use shoal_proto::pool::PoolName;

use crate::cluster::Cluster;
use crate::state::State;
use crate::survey::Survey;

/// No count of the managers gets so far. A heartbeat that says more is not believed.
pub const FAR: u64 = u64::MAX / 2;

/// How far the managers have come, in all that only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub epoch: u64,
    pub fences: u64,
    pub session: SessionId,
    pub shards: u32,
    pub clock: u64,
}

impl Reach {
    pub fn of(cluster: &Cluster, State { ledger, clock, .. }: &State) -> Self {
        let (epoch, fences) = (cluster.map.epoch, ledger.fences.version);
        let (session, shards) = (ledger.last_opened, cluster.shards.len() as u32);
        Self { epoch, fences, session, shards, clock: *clock }
    }

    /// How far a heartbeat shows that they have been.
    pub fn shown_by(Heartbeat { seen, report, .. }: &Heartbeat, clock: u64) -> Self {
        let mut reach = Self { epoch: seen.epoch, fences: seen.fences, clock, ..Self::default() };
        if let Report::Meta(report) = report {
            reach.session = report.sessions.iter().copied().max().unwrap_or_default();
            for replica in &report.replicas {
                reach.fences = reach.fences.max(replica.fences);
                reach.shards = reach.shards.max(u32::from(replica.shard.0) + 1);
            }
        }
        reach
    }

    pub fn join(self, other: Self) -> Self {
        Self {
            epoch: self.epoch.max(other.epoch),
            fences: self.fences.max(other.fences),
            session: self.session.max(other.session),
            shards: self.shards.max(other.shards),
            clock: self.clock.max(other.clock),
        }
    }

    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }
}

/// The pools that have placement groups which the managers have forgotten, and of whose servers at most half are heard.
///
/// Files name groups by number. Only the servers' reports can [recall](shoal_placement::recall()) a forgotten group
/// before its number goes to another pool.
pub fn unheard_pools<'a>(
    cluster: &'a Cluster,
    survey: &'a Survey<'_>,
) -> impl Iterator<Item = PoolName> {
    let known = survey.servers.values().flat_map(|beat| match &beat.report {
        Report::Meta(report) => &report.pools[..],
        _ => &[],
    });
    let is_unheard = |KnownPool { last_group, servers, .. }: &&KnownPool| {
        let heard = servers.iter().filter(|id| survey.objects.contains_key(id));
        cluster.map.groups.get(*last_group).is_none() && 2 * heard.count() <= servers.len()
    };
    known.filter(is_unheard).map(|pool| pool.name)
}

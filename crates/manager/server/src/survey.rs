//! Some servers' heartbeats, sorted by what they are about.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::manager::{Heartbeat, ReplicaReport, ReplicaState, Report};
use shoal_proto::recovery::Retention;
use shoal_proto::{Membership, NodeId, ShardId, Timestamp};

#[derive(Default)]
pub struct Survey<'a> {
    pub servers: BTreeMap<NodeId, &'a Heartbeat>,
    pub managers: Group<'a>,
    pub objects: shoal_placement::Reports,
    shards: BTreeMap<ShardId, Vec<(NodeId, &'a ReplicaReport)>>,
}

/// How the members of one Raft group say that they stand.
#[derive(Default)]
pub struct Group<'a>(pub BTreeMap<NodeId, &'a ReplicaState>);

pub struct Leader<'a> {
    pub id: NodeId,
    pub membership: &'a Membership,
    pub lagging: &'a [NodeId],
    pub differing: &'a [NodeId],
}

impl<'a> FromIterator<&'a Heartbeat> for Survey<'a> {
    fn from_iter<I: IntoIterator<Item = &'a Heartbeat>>(heartbeats: I) -> Self {
        let mut survey = Self::default();
        for heartbeat @ Heartbeat { id, space, report, .. } in heartbeats {
            survey.servers.insert(*id, heartbeat);
            match report {
                Report::Manager(state) => survey.managers.0.extend([(*id, state)]),
                Report::Object(report) => survey.objects.extend([(*id, (*space, report.clone()))]),
                Report::Meta(report) => {
                    for replica in &report.replicas {
                        survey.shards.entry(replica.shard).or_default().push((*id, replica));
                    }
                }
            }
        }
        survey
    }
}

impl<'a> Survey<'a> {
    pub fn shard(&self, shard: ShardId) -> Group<'a> {
        Group(self.replicas(shard).map(|(id, replica)| (id, &replica.state)).collect())
    }

    /// The latest version of the fences that a shard is known to have logged.
    pub fn fences(&self, shard: ShardId) -> u64 {
        self.replicas(shard).map(|(_, replica)| replica.fences).max().unwrap_or(0)
    }

    /// What the shards' leaders retain for the last backup.
    pub fn retention(&self) -> Option<Retention> {
        self.retentions().reduce(Retention::join)
    }

    pub fn retentions(&self) -> impl Iterator<Item = Retention> {
        self.leaders().filter_map(|leader| leader.retention)
    }

    /// Whether a member has taken the shard's lead from a slow server, and keeps it for now.
    pub fn is_lead_kept(&self, shard: ShardId) -> bool {
        self.replicas(shard).any(|(_, replica)| replica.keeps_lead)
    }

    pub fn has_told_of_backup(&self, shard: ShardId) -> bool {
        self.replicas(shard).any(|(_, replica)| replica.retention.is_some())
    }

    /// Whether each shard serves only the operator, if its leader has said.
    pub fn closures(&self) -> impl Iterator<Item = (ShardId, bool)> {
        let told = |(&shard, replicas): (_, &Vec<(NodeId, &ReplicaReport)>)| {
            let leader = self.shard(shard).leader()?.id;
            Some((shard, replicas.iter().find(|it| it.0 == leader)?.1.is_closed?))
        };
        self.shards.iter().filter_map(told)
    }

    /// Whether the shards take different backups from before this time for their last.
    ///
    /// A backup is dated by another host's clock. But a restore also puts that date into the index of a shard's
    /// membership, which tells the restored backup whatever the clocks say.
    pub fn has_several_backups_before(&self, time: Timestamp) -> bool {
        let backups = self.shards.values().flatten().filter_map(|(_, replica)| {
            let began = replica.retention?.began;
            let is_restored = matches!(
                &replica.state,
                ReplicaState::Leading { membership, .. } if membership.since.index == began.millis()
            );
            (is_restored || began < time).then_some(began)
        });
        BTreeSet::from_iter(backups).len() > 1
    }

    /// Whether this server is silent, or its replica may lack what it has acknowledged.
    pub fn may_have_forgotten(&self, shard: ShardId, server: NodeId) -> bool {
        !self.servers.contains_key(&server)
            || self.replicas(shard).any(|(id, it)| id == server && it.is_forgetful)
    }

    /// The latest epoch under which a shard has met damage.
    pub fn damaged_at(&self) -> Option<u64> {
        self.shards.values().flatten().filter_map(|(_, replica)| replica.damaged_at).max()
    }

    /// Whether some replica cannot rejoin until it hears from this server.
    pub fn is_awaited(&self, server: NodeId) -> bool {
        self.shards.values().flatten().any(|(_, replica)| {
            matches!(&replica.state, ReplicaState::Rejoining { awaited } if awaited.contains(&server))
        })
    }

    fn leaders(&self) -> impl Iterator<Item = &'a ReplicaReport> {
        let reports = self.shards.values().flatten().map(|(_, replica)| *replica);
        reports.filter(|it| matches!(it.state, ReplicaState::Leading { .. }))
    }

    fn replicas(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, &'a ReplicaReport)> {
        self.shards.get(&shard).into_iter().flatten().copied()
    }
}

impl<'a> Group<'a> {
    /// Of those who claim to lead, the one with the latest term.
    pub fn leader(&self) -> Option<Leader<'a>> {
        let claims = self.0.iter().filter_map(|(&id, state)| match state {
            ReplicaState::Leading { term, membership, lagging, differing } => {
                Some((term, Leader { id, membership, lagging, differing }))
            }
            _ => None,
        });
        claims.max_by_key(|(term, _)| **term).map(|(_, leader)| leader)
    }
}

//! A server's heartbeats to the managers.

use std::sync::Arc;
use std::time::Duration;

use metrics::gauge;
use shoal_config::NodeConfig;
use shoal_proto::NodeId;
use shoal_proto::level::Release;
use shoal_proto::manager::{
    Ages, Answer, Commits, Heartbeat, Orders, Profile, Refusal, Report, Request, Resource, Seen,
    Space,
};
use shoal_proto::map::{ClusterMap, MapUpdate, Role};
use shoal_proto::timeouts::{REPORT_PERIOD, REPORT_TIMEOUT, SLOW_LINK_WAIT};
use shoal_rpc::{Endpoint, Listener, Pledge};
use tokio::time::{Instant, sleep};

use crate::{ManagerError, Prober, Uplink};

/// How long after its start a server waits for managers that run, and have no leader. After a loss
/// of power they are electing one, who knows whether this server's disk is its latest.
const ELECTION_LIMIT: Duration = Duration::from_secs(10);

/// How far the managers know things to have come, if the heartbeat has asked.
#[derive(Default)]
pub struct Progress {
    pub commits: Option<Commits>,
    pub ages: Option<Ages>,
    pub clock: u64,
}

/// Why a heartbeat has brought no orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unanswered {
    /// The managers are away, and work goes on without them.
    Away,
    /// They are there, and cannot yet say whether the server's disk is its latest.
    Undecided,
    /// See [`Refusal::Barred`].
    Barred,
}

/// Each heartbeat tells the managers that the orders before it were acted on. So its owner must
/// act on one's orders *before* it looks at its state for the next.
pub struct Reporter {
    uplink: Uplink,
    prober: Arc<Prober>,
    id: NodeId,
    profile: Profile,
    pledge: Arc<Pledge>,
    seen: Seen,
    /// The map of `seen`, which the managers send updates to.
    map: Option<Arc<ClusterMap>>,
    /// The last complaint in the log, so that a lasting trouble is logged once.
    complaint: Option<String>,
    is_displaced: bool,
    /// The last heartbeat told of a link that may be about to be judged slow.
    is_link_lagging: bool,
    started: Instant,
}

impl Reporter {
    pub fn new(endpoint: &Endpoint, listener: &Listener, config: &NodeConfig) -> Self {
        let (name, domain) = (config.name.clone(), config.domain.clone());
        Self {
            uplink: Uplink::new(endpoint, &config.managers),
            prober: Prober::start(endpoint, listener, config.id, config.role).into(),
            id: config.id,
            profile: Profile { name, role: config.role, address: config.address(), domain },
            pledge: endpoint.pledge().clone(),
            seen: Seen { formation: endpoint.pledge().formation(), ..Seen::default() },
            map: None,
            complaint: None,
            is_displaced: false,
            is_link_lagging: false,
            started: Instant::now(),
        }
    }

    /// Has the first heartbeats tell of the map on the server's disk. Managers that have no map so
    /// late have gone back.
    pub fn recall(&mut self, kept: &ClusterMap) {
        self.seen.epoch = kept.epoch;
    }

    pub fn uplink(&self) -> &Uplink {
        &self.uplink
    }

    pub fn prober(&self) -> &Arc<Prober> {
        &self.prober
    }

    /// Learns whom to probe, where the managers are, and who may pass heartbeats on. It does so itself from its orders.
    pub fn set_map(&self, map: &ClusterMap) {
        self.prober.set_map(map);
        self.uplink.direct.follow(map);
        let others = map.nodes.iter().filter(|&(&id, _)| id != self.id && map.is_fit(id));
        let proxies = others.filter(|(_, node)| node.role == Role::Meta);
        self.uplink.set_detours(proxies.map(|(_, node)| &*node.address).collect());
    }

    /// Whether a later process at another address has taken this server's place.
    pub fn is_displaced(&self) -> bool {
        self.is_displaced
    }

    /// Waits until the next heartbeat is due.
    pub async fn pause(&self) {
        sleep(if self.is_link_lagging { REPORT_PERIOD / 5 } else { REPORT_PERIOD }).await;
    }

    /// Sends a heartbeat in the request that `wrap` makes of it.
    pub async fn report(
        &mut self,
        space: Space,
        report: Report,
        wrap: impl FnOnce(Box<Heartbeat>) -> Request,
    ) -> Result<(Orders, Progress), Unanswered> {
        gauge!("shoal_disk_total_bytes").set(space.total_bytes as f64);
        gauge!("shoal_disk_free_bytes").set(space.free_bytes as f64);
        let (id, profile, seen) = (self.id, self.profile.clone(), self.seen);
        let suspects = self.prober.suspects();
        if let (Report::Meta(report), Some(map)) = (&report, &self.map) {
            let lag = report.waits[Resource::Link as usize].present;
            self.is_link_lagging = lag > SLOW_LINK_WAIT / 3 && map.is_fit(id);
        }
        let (release, pledged) = (Release::ours(), self.pledge.level());
        let heartbeat = Heartbeat { id, profile, release, pledged, seen, space, suspects, report };
        let answer = self.uplink.call_within(REPORT_TIMEOUT, &wrap(heartbeat.into())).await;
        let error = match answer.and_then(orders_in) {
            Ok((orders, progress)) => {
                if self.complaint.take().is_some() {
                    tracing::info!("in touch with the managers");
                }
                return Ok((self.complete(orders).await.ok_or(Unanswered::Away)?, progress));
            }
            Err(error) => error,
        };
        if matches!(error, ManagerError::Refused(Refusal::Impostor)) {
            let mapped = self.map.as_ref().and_then(|map| map.nodes.get(&self.id));
            self.is_displaced = mapped.is_some_and(|node| node.address == self.profile.address);
            // Or it is the later one, and a new leader has yet to hear so.
            if !self.is_displaced {
                self.seen.round = Default::default();
            }
        }
        // Ordinary failures take turns during an outage. One that will not pass is always news.
        let is_lasting = matches!(error, ManagerError::Refused(_)) || !error.may_pass();
        let before = self.complaint.replace(error.to_string());
        if before.is_none() || (is_lasting && before != self.complaint) {
            tracing::warn!(%error, "out of touch with the managers");
        }
        Err(match error {
            ManagerError::Refused(Refusal::Barred) => Unanswered::Barred,
            ManagerError::Refused(Refusal::NotReady) => Unanswered::Undecided,
            ManagerError::NoLeader if self.started.elapsed() < ELECTION_LIMIT => {
                Unanswered::Undecided
            }
            _ => Unanswered::Away,
        })
    }

    /// Applies the orders' update. If that gives no map to act on, the next are asked for all of it.
    async fn complete(&mut self, orders: Orders<MapUpdate>) -> Option<Orders> {
        let Orders { seen, map: update, fences, duties, is_every_session_heard } = orders;
        if let Err(error) = self.pledge.join(seen.formation?).await {
            tracing::warn!(%error, "cannot mark the disk with its file system");
            return None;
        }
        self.seen.formation = self.pledge.formation();
        let map = update.and_then(|update| update.apply(self.map.as_deref())).map(Arc::new);
        self.map = map.clone().or(self.map.take()).filter(|map| map.epoch == seen.epoch);
        if let Some(level) = self.map.as_ref().map(|map| map.level)
            && let Err(error) = self.pledge.raise(level.target).await
        {
            tracing::warn!(%error, level = %level.target, "cannot mark the disk with its level");
            // Its orders would bring it what an earlier build must not find there.
            self.map.take_if(|_| self.pledge.level() < Some(level.active));
        }
        if self.map.is_none() {
            self.seen.epoch = 0;
            return None;
        }
        self.seen = seen;
        map.iter().for_each(|map| self.set_map(map));
        Some(Orders { seen, map, fences, duties, is_every_session_heard })
    }
}

fn orders_in(answer: Answer) -> Result<(Orders<MapUpdate>, Progress), ManagerError> {
    match answer {
        Answer::Orders(orders) => Ok((*orders, Progress::default())),
        Answer::WitnessedOrders(orders, commits, ages) => {
            Ok((*orders, Progress { commits: Some(commits), ages: Some(ages), clock: 0 }))
        }
        Answer::AgedOrders(orders, clock) => {
            Ok((*orders, Progress { clock, ..Progress::default() }))
        }
        _ => Err(ManagerError::Unexpected),
    }
}

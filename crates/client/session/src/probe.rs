//! Tries a server's links to its peers with something like work.
//!
//! A heartbeat is small, so it gets through where nothing else does. Some probes are larger than a
//! packet both ways. Both ends use their heartbeat threads, or a busy server would seem to have bad links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::{NodeId, Time};
use shoal_rpc::{Endpoint, Env, Lane, Listener, Remote, Target};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::suspicion::Suspicion;

const PERIOD: Duration = Duration::from_millis(500);
/// More than a jumbo frame holds.
static LOAD: [u8; 16 << 10] = [0; _];
/// One round in so many carries the load, and every round while a peer is in question. It is all of a
/// role's probes or none, since they are compared with each other.
const LOADED_EVERY: u64 = 4;
/// While all is clear, a server with many peers leaves out rounds, so as to send about [`SAMPLE`] probes
/// in each. But it probes them all once in so many.
const LONGEST_STRIDE: usize = 8;
/// How many servers of a role are probed, unless any two of them have work together.
const SAMPLE: usize = 8;
/// Each samples its own role and those after it, so that no manager is probed by hundreds.
const ROLES: [Role; 3] = [Role::Manager, Role::Meta, Role::Object];

/// Probes peers, and answers their probes, until it is dropped.
pub struct Prober {
    endpoint: Endpoint,
    me: NodeId,
    role: Role,
    peers: Arc<Mutex<[Peers; ROLES.len()]>>,
    _tasks: JoinSet<()>,
}

type Echo = Remote<(), ()>;

/// Those of one role.
#[derive(Default)]
struct Peers {
    probes: BTreeMap<NodeId, Probe>,
    suspicion: Suspicion,
}

struct Probe {
    target: Target,
    exchange: Arc<Mutex<Exchange>>,
    due: Arc<Notify>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Exchange {
    is_load_due: bool,
    last_delay: Duration,
    /// A probe that fails is sent again, and counts as one that is still on its way.
    unanswered_since: Option<Time>,
}

impl Prober {
    pub(crate) fn start(endpoint: &Endpoint, listener: &Listener, me: NodeId, role: Role) -> Self {
        let (peers, mut tasks) = (Arc::default(), JoinSet::new());
        let echoes = listener.open(Lane::Probe).moved();
        let echoes = echoes.serve(|_, (), load| std::future::ready(((), load)));
        tasks.spawn_on(echoes, &endpoint.env().heartbeat_thread());
        tasks.spawn(judge(endpoint.env().clone(), Arc::clone(&peers)));
        Self { endpoint: endpoint.clone(), me, role, peers, _tasks: tasks }
    }

    pub(crate) fn set_map(&self, map: &ClusterMap) {
        let mut peers = self.peers.lock();
        for (role, Peers { probes, .. }) in ROLES.into_iter().zip(&mut *peers) {
            let wanted = self.choose(map, role);
            probes.retain(|peer, probe| wanted.get(peer) == Some(&probe.target));
            for (peer, target) in wanted {
                probes.entry(peer).or_insert_with(|| Probe::start(&self.endpoint, target));
            }
        }
    }

    /// Sends `load` to the peer of its role that answers soonest, and has it sent back. It has a
    /// connection of its own, so that no probe waits behind it. Returns when that is done, or has failed.
    pub async fn echo(&self, load: Bytes) {
        let now = self.endpoint.env().now();
        let target = ROLES.into_iter().zip(&*self.peers.lock()).find_map(|(role, peers)| {
            let probes = peers.probes.values().filter(|_| role == self.role);
            Some(probes.min_by_key(|probe| probe.delay(now))?.target.clone())
        });
        if let Some(target) = target {
            let _ = Echo::new(&self.endpoint, target, Lane::Probe).call(&(), load).await;
        }
    }

    /// The peers whose probes have been late for seconds.
    pub fn suspects(&self) -> BTreeSet<NodeId> {
        self.peers.lock().iter().flat_map(|peers| peers.suspicion.suspects()).collect()
    }

    /// Whether it suspects all that it probes of some role.
    pub fn is_cut_off(&self) -> bool {
        self.peers.lock().iter().any(|peers| peers.suspicion.suspects_all())
    }

    /// Both ends probe a link between roles: a server that is slow to all of one role finds none of
    /// them slower than the rest, but each of them can tell.
    fn choose(&self, map: &ClusterMap, role: Role) -> BTreeMap<NodeId, Target> {
        let is_earlier = ROLES.iter().take_while(|it| **it != self.role).any(|it| *it == role);
        let samples_me = |&id: &NodeId| sample(map, id, self.role, SAMPLE).contains(&self.me);
        let chosen = match [self.role, role] {
            [Role::Meta, Role::Meta] => sample(map, self.me, role, usize::MAX),
            _ if is_earlier => others(map, self.me, role).filter(samples_me).collect(),
            _ => sample(map, self.me, role, SAMPLE),
        };
        chosen.into_iter().map(|id| (id, Target::node(id, &map.nodes[&id].address))).collect()
    }
}

fn others(map: &ClusterMap, me: NodeId, role: Role) -> impl Iterator<Item = NodeId> + Clone {
    let nodes = map.nodes.iter().filter(move |(_, node)| node.role == role && !node.gone);
    nodes.map(|(&id, _)| id).filter(move |&id| id != me)
}

/// Successive servers take successive samples, so that together they cover the role.
fn sample(map: &ClusterMap, prober: NodeId, role: Role, most: usize) -> Vec<NodeId> {
    let count = others(map, prober, role).count();
    let first = (prober.0 as usize * SAMPLE).checked_rem(count).unwrap_or(0);
    others(map, prober, role).cycle().skip(first).take(count.min(most)).collect()
}

async fn judge(env: Env, peers: Arc<Mutex<[Peers; ROLES.len()]>>) {
    for round in 0_u64.. {
        sleep(PERIOD).await;
        for Peers { probes, suspicion } in &mut *peers.lock() {
            let delays = probes.iter().map(|(&peer, probe)| (peer, probe.delay(env.now())));
            suspicion.note_round(&delays.collect());
            if round.is_multiple_of(LOADED_EVERY) || !suspicion.is_all_clear() {
                probes.values().for_each(|probe| probe.exchange.lock().is_load_due = true);
            }
            let stride = (probes.len() / SAMPLE).clamp(1, LONGEST_STRIDE);
            if round.is_multiple_of(stride as u64) || !suspicion.is_all_clear() {
                probes.values().for_each(|probe| probe.due.notify_one());
            }
        }
    }
}

impl Probe {
    fn start(endpoint: &Endpoint, target: Target) -> Self {
        let remote = Echo::new(endpoint, target.clone(), Lane::Probe);
        let (env, exchange) = (endpoint.env().clone(), Arc::<Mutex<Exchange>>::default());
        let due = Arc::new(Notify::new());
        let (shared, next) = (exchange.clone(), due.clone());
        let task = endpoint.env().heartbeat_thread().spawn(async move {
            loop {
                let since = *shared.lock().unanswered_since.get_or_insert(env.now());
                let load = if shared.lock().is_load_due { &LOAD[..] } else { &[] };
                if remote.call(&(), Bytes::from_static(load)).await.is_ok() {
                    let mut exchange = shared.lock();
                    (exchange.last_delay, exchange.unanswered_since) = (env.now() - since, None);
                    exchange.is_load_due &= load.is_empty();
                }
                next.notified().await;
            }
        });
        Self { target, exchange, due, _task: AbortOnDropHandle::new(task) }
    }

    /// How long the latest probe took, or has taken so far.
    fn delay(&self, now: Time) -> Duration {
        let Exchange { last_delay, unanswered_since, .. } = *self.exchange.lock();
        last_delay.max(now - unanswered_since.unwrap_or(now))
    }
}

//! Tries a server's links to its peers with something like work.
//!
//! A heartbeat is small and has a thread of its own, so it gets through where nothing else does. A
//! probe is larger than a packet in both directions, and waits for the threads that serve requests.
//! It tells the peer what it is suspected of, and the answer says how long the peer's work waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::manager::{Resource, Symptom};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::{NodeId, Time};
use shoal_rpc::{Endpoint, Env, Identity, Lane, Listener, Remote, Target};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::suspicion::{Reading, Suspicion, Waits};

const PERIOD: Duration = Duration::from_millis(500);
/// More than a jumbo frame holds.
static LOAD: [u8; 16 << 10] = [0; _];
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
    own: Arc<Mutex<Own>>,
    _tasks: JoinSet<()>,
}

/// What this server says of itself, and what is said of it.
#[derive(Default)]
struct Own {
    waits: Waits,
    /// The latest word from a peer that a resource of this server's is slow.
    complaint: Option<(NodeId, Resource)>,
}

type Echo = Remote<Option<Symptom>, Waits>;

/// Those of one role.
#[derive(Default)]
struct Peers {
    probes: BTreeMap<NodeId, Probe>,
    suspicion: Suspicion,
}

struct Probe {
    target: Target,
    exchange: Arc<Mutex<Exchange>>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Exchange {
    /// What the peer is suspected of.
    symptom: Option<Symptom>,
    last: Reading,
    /// A probe that fails is sent again, and counts as one that is still on its way.
    unanswered_since: Option<Time>,
}

impl Prober {
    pub(crate) fn start(endpoint: &Endpoint, listener: &Listener, me: NodeId, role: Role) -> Self {
        let (peers, own, mut tasks) =
            (Arc::default(), Arc::<Mutex<Own>>::default(), JoinSet::new());
        let shared = own.clone();
        let echo = move |prober, symptom, load| {
            let mut own = shared.lock();
            if let (Identity::Server(peer), Some(Symptom::Slow(resource))) = (prober, symptom) {
                own.complaint = Some((peer, resource));
            }
            std::future::ready((own.waits, load))
        };
        tasks.spawn(listener.open(Lane::Probe).serve(echo));
        tasks.spawn(judge(endpoint.env().clone(), role, own.clone(), Arc::clone(&peers)));
        Self { endpoint: endpoint.clone(), me, role, peers, own, _tasks: tasks }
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

    /// Says how long this server's work waits, for its peers to compare with their own.
    pub fn set_waits(&self, waits: Waits) {
        self.own.lock().waits = waits;
    }

    /// Which resource of this server's a peer has called slow since the last call, and which peer.
    pub fn take_complaint(&self) -> Option<(NodeId, Resource)> {
        self.own.lock().complaint.take()
    }

    /// Sends a peer `load` and has it sent back, on a connection of its own, so that no probe waits
    /// behind it. Returns when that is done, or has failed.
    pub async fn echo(&self, peer: NodeId, load: Bytes) {
        let target =
            self.peers.lock().iter().find_map(|it| Some(it.probes.get(&peer)?.target.clone()));
        if let Some(target) = target {
            let _ = Echo::new(&self.endpoint, target, Lane::Probe).call(&None, load).await;
        }
    }

    /// The peers that have worked badly for seconds.
    pub fn suspects(&self) -> BTreeMap<NodeId, Symptom> {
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

async fn judge(
    env: Env,
    own_role: Role,
    own: Arc<Mutex<Own>>,
    peers: Arc<Mutex<[Peers; ROLES.len()]>>,
) {
    loop {
        sleep(PERIOD).await;
        let waits = own.lock().waits;
        for (role, Peers { probes, suspicion }) in ROLES.into_iter().zip(&mut *peers.lock()) {
            let readings = probes.iter().map(|(&peer, probe)| (peer, probe.reading(env.now())));
            suspicion.note_round(&readings.collect(), (role == own_role).then_some(waits));
            let suspects = BTreeMap::from_iter(suspicion.suspects());
            for (peer, probe) in probes {
                probe.exchange.lock().symptom = suspects.get(peer).copied();
            }
        }
    }
}

impl Probe {
    fn start(endpoint: &Endpoint, target: Target) -> Self {
        let remote = Echo::new(endpoint, target.clone(), Lane::Probe);
        let (env, exchange) = (endpoint.env().clone(), Arc::<Mutex<Exchange>>::default());
        let shared = exchange.clone();
        let task = tokio::spawn(async move {
            loop {
                let since = *shared.lock().unanswered_since.get_or_insert(env.now());
                let symptom = shared.lock().symptom;
                if let Ok((waits, _)) = remote.call(&symptom, Bytes::from_static(&LOAD)).await {
                    let mut exchange = shared.lock();
                    exchange.last = Reading { delay: env.now() - since, waits };
                    exchange.unanswered_since = None;
                }
                sleep(PERIOD).await;
            }
        });
        Self { target, exchange, _task: AbortOnDropHandle::new(task) }
    }

    fn reading(&self, now: Time) -> Reading {
        let Exchange { last, unanswered_since, .. } = *self.exchange.lock();
        Reading { delay: last.delay.max(now - unanswered_since.unwrap_or(now)), ..last }
    }
}

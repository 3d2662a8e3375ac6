//! A manager's process: one replica of the [`Manager`], and the calls that come for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::vec::Drain;

use bytes::Bytes;
use metrics::histogram;
use shoal_config::{Member, NodeConfig};
use shoal_node::{Error, Peers};
use shoal_proto::NodeId;
use shoal_proto::flow::Flow;
use shoal_proto::manager::{Profile, Refusal, ReplicaState, Reply, Report, Request, Space};
use shoal_proto::map::Role;
use shoal_raft::{GroupId, Message, Owner, Placement, Platform, Queue, Replicas};
use shoal_rpc::{Endpoint, Identity, Lane};
use shoal_session::Reporter;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Call, Config, Manager};

const GROUP: GroupId = GroupId(0);
const NETWORK_THREADS: usize = 4;

type Ticket = oneshot::Sender<Reply>;

/// Runs a manager on this machine's disk and network, until the process ends.
pub fn run(config: &NodeConfig) -> Result<(), Error> {
    let (endpoint, disk) = (Endpoint::for_node(config)?, shoal_node::open_disk(config)?);
    let space = || shoal_node::space(&config.data_dir);
    shoal_node::run(NETWORK_THREADS, serve(endpoint, config, Arc::new(disk), space))
}

/// Runs a manager in any world. Dropping the future is a crash.
pub async fn serve(
    endpoint: Endpoint,
    config: &NodeConfig,
    platform: Arc<dyn Platform>,
    space: impl Fn() -> Space,
) -> Result<(), Error> {
    let listener = endpoint.listen(config.listen)?;
    let managers = config.founders.iter().filter(|founder| founder.role == Role::Manager);
    let peers = Arc::new(Peers::new(&endpoint));
    peers.set(managers.clone().map(|manager| (manager.id, manager.address.as_str())));
    let host = Host { config: machine_config(&endpoint, config), peers: peers.clone() };
    let replicas = Arc::new(Replicas::start(config.id, platform, host));
    // Nobody can tell the managers whether they are new. If they only seem so, the servers find
    // out: see `Seen::formation`.
    let members: Vec<_> = managers.map(|manager| manager.id).collect();
    let place = |stood_down| {
        replicas.place(GROUP, Placement { members: members.clone(), stood_down, is_new: true });
    };
    place(BTreeSet::new());
    tracing::info!(address = config.address(), "serving");

    let called = replicas.clone();
    let [prompt, held] =
        ["manager", "status"].map(|kind| histogram!("shoal_request_seconds", "kind" => kind));
    let calls = listener.open(Lane::Manager).serve(move |asker, request, _| {
        let latency = if request == Request::Status { held.clone() } else { prompt.clone() };
        let (began, reply) = (Instant::now(), ask(&called, asker, request));
        async move {
            let reply = reply.await.unwrap_or(Err(Refusal::NotLeader));
            latency.record(began.elapsed());
            (reply, Bytes::new())
        }
    });
    let mut reporter = Reporter::new(&endpoint, &listener, config, None);
    let heartbeats = async {
        loop {
            // A leader that works badly could not log its own standing down, so each manager goes
            // by its own probes.
            let prober = reporter.prober();
            place(if prober.is_cut_off() { [config.id].into() } else { prober.suspects() });
            let state =
                replicas.statuses().pop().map_or(ReplicaState::Behind, shoal_node::standing);
            reporter.report(space(), Report::Manager(state)).await;
            reporter.pause().await;
        }
    };
    tokio::join!(biased; peers.serve(&listener, &replicas), calls, heartbeats).2
}

/// A call that the queue has no room for is dropped, and its caller tries again.
fn ask(
    replicas: &Replicas<Manager<Ticket>>,
    asker: Identity,
    request: Request,
) -> oneshot::Receiver<Reply> {
    let queue = match request {
        Request::Heartbeat(_) | Request::KeepAlive => Queue::Control,
        _ => Queue::Write(Flow::default()),
    };
    let (ticket, reply) = oneshot::channel();
    let _ = replicas.submit(GROUP, queue, Call { ticket, asker, request });
    reply
}

fn machine_config(endpoint: &Endpoint, config: &NodeConfig) -> Config {
    let founder =
        |Member { id, name, role, address, domain }| (id, Profile { name, role, address, domain });
    Config {
        me: config.id,
        name_key: config.cluster.name_key(),
        founders: config.founders.iter().cloned().map(founder).collect(),
        shards_per_server: config.shards_per_server,
        seed: endpoint.env().random(),
    }
}

struct Host {
    config: Config,
    peers: Arc<Peers>,
}

impl Owner for Host {
    type Machine = Manager<Ticket>;

    fn machine(&self, _: GroupId) -> Self::Machine {
        Manager::new(self.config.clone())
    }

    fn send(&self, to: NodeId, message: Message) {
        self.peers.send(to, message);
    }

    fn emit(&self, _: GroupId, replies: Drain<'_, (Ticket, Reply)>) {
        for (ticket, reply) in replies {
            let _ = ticket.send(reply);
        }
    }
}

//! The way into the shards, and the way out. Every request takes both, so neither waits or locks
//! for more than a moment.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock, Weak};
use std::vec::Drain;

use parking_lot::Mutex;
use shoal_config::NodeConfig;
use shoal_node::Peers;
use shoal_proto::flow::Flow;
use shoal_proto::load::Delays;
use shoal_proto::manager::Commits;
use shoal_proto::meta::{Answer, Body, FromShard, Query, Refusal, Reply, ToShard};
use shoal_proto::recovery::Retention;
use shoal_proto::{Errno, NodeId, ShardId, Term, codec};
use shoal_raft::{GroupId, Message, Owner, Queue, Rejected, Replicas, Witness};
use shoal_relay::{Inbound, Outbound, Relay, Shards};
use shoal_rpc::{Endpoint, Env};
use shoal_shard::{Config, Input, Output, Shard, Thresholds};

use crate::meter::Meter;

pub fn group_of(shard: ShardId) -> GroupId {
    GroupId(shard.0.into())
}

pub fn shard_of(group: GroupId) -> ShardId {
    ShardId(group.0 as u16)
}

/// Takes from the relay. The replicas own the relay, so it must not own them.
pub struct Intake {
    replicas: OnceLock<Weak<Replicas<Shard>>>,
    /// Whether the managers have just said how far the shards have come. Without that a shard may
    /// be serving its past, and would call the objects of all later files dead.
    pub may_condemn: AtomicBool,
    room: shoal_shard::Room,
    squashes_root: bool,
}

impl Intake {
    pub fn new(squashes_root: bool) -> Self {
        let (replicas, may_condemn, room) = Default::default();
        Self { replicas, may_condemn, room, squashes_root }
    }

    pub fn connect(&self, replicas: &Arc<Replicas<Shard>>) {
        self.replicas.get_or_init(|| Arc::downgrade(replicas));
    }
}

impl Shards for Intake {
    fn deliver(&self, shard: ShardId, inbound: Inbound) -> Result<(), Refusal> {
        if let Inbound::Request(_, request, _) | Inbound::Shared(_, request, ..) = &inbound
            && matches!(request.body, Body::Query(Query::Judge(_) | Query::Garbage))
            && !self.may_condemn.load(SeqCst)
        {
            return Err(Refusal::Overloaded);
        }
        // Requests that are already taken wait for releases and for peers, so those go first. So do
        // renewals, or a long queue would let leases lapse, and so grow.
        let (queue, input) = match inbound {
            Inbound::Request(session, request, flow) => {
                (queue_for(&request.body, flow), Input::Client(session, ToShard::Request(request)))
            }
            Inbound::Shared(session, request, flow, riders) => {
                (queue_for(&request.body, flow), Input::Shared(session, request, riders))
            }
            Inbound::Release(session, locks) => {
                (Queue::Control, Input::Client(session, ToShard::Release(locks)))
            }
            Inbound::Renew(relay, renewals) => (Queue::Renewal, Input::Renew(relay, renewals)),
            Inbound::OutOfReach(session) => (Queue::Control, Input::OutOfReach(session)),
            Inbound::RelayMissing => (Queue::Control, Input::RelayMissing),
            Inbound::Peer(from, bytes) => {
                let message = codec::decode(&bytes).map_err(|_| Errno::Invalid)?;
                (Queue::Control, Input::Peer(from, message))
            }
        };
        let Some(input) = self.room.admit(input)? else { return Ok(()) };
        let replicas = self.replicas.get().and_then(Weak::upgrade).ok_or(Refusal::NotLeader)?;
        replicas.submit(group_of(shard), queue, input).map_err(|rejected| match rejected {
            Rejected::Absent(_) => Refusal::NotLeader,
            Rejected::Full(_) => Refusal::Overloaded,
        })
    }

    fn squashes_root(&self) -> bool {
        self.squashes_root
    }

    fn note_new_leader(&self, shard: ShardId) {
        let Some(replicas) = self.replicas.get().and_then(Weak::upgrade) else { return };
        for status in replicas.statuses().into_iter().filter(|it| it.is_leading) {
            let _only_a_hint =
                replicas.submit(status.group, Queue::Control, Input::NewLeader(shard));
        }
    }

    fn stand_down(&self) {
        self.replicas
            .get()
            .and_then(Weak::upgrade)
            .iter()
            .for_each(|replicas| replicas.stand_down());
    }
}

fn queue_for(body: &Body, flow: Flow) -> Queue {
    match body {
        Body::Query(query) if query.is_lookup() => Queue::Lookup(flow),
        Body::Query(_) => Queue::Read(flow),
        Body::Change(..) => Queue::Write(flow),
    }
}

/// Makes the shards, and takes what they put out.
#[derive(Clone)]
pub struct Host {
    pub me: NodeId,
    pub relay: Relay,
    pub peers: Arc<Peers>,
    pub meter: Meter,
    told: Arc<Mutex<BTreeMap<ShardId, Told>>>,
    pub testimony: Arc<Mutex<Testimony>>,
    /// How many shards it takes Raft messages for. A server that has kept its disk through a restore has
    /// shards and memberships of the lost future, and must not spread them.
    pub heeded_shards: Arc<AtomicU32>,
    pub env: Env,
    template: Config,
}

/// What the managers have said of how far the shards have come.
pub enum Testimony {
    Awaited,
    Silent,
    Given(Commits),
}

/// What a shard has last said of itself, for the managers.
#[derive(Clone, Copy, Default)]
pub struct Told {
    /// The version of the fences that is in its log.
    pub fences: u64,
    pub inodes: u64,
    pub retention: Option<Retention>,
    pub damaged_at: Option<u64>,
    /// Whether it served only the operator, when this replica led it in that term.
    pub closure: Option<(Term, bool)>,
}

impl Host {
    pub fn new(
        endpoint: &Endpoint,
        config: &NodeConfig,
        relay: Relay,
        peers: Peers,
        thresholds: Thresholds,
    ) -> Self {
        let keys = endpoint.server_keys().expect("the endpoint is a server's");
        Self {
            relay,
            peers: Arc::new(peers),
            meter: Meter::default(),
            told: Arc::default(),
            testimony: Arc::new(Testimony::Awaited.into()),
            heeded_shards: Arc::default(),
            me: config.id,
            env: endpoint.env().clone(),
            template: Config {
                id: ShardId::default(),
                name_key: config.cluster.name_key(),
                // The manager agent tells each replica of both, perhaps only after it has begun to lead.
                shards: 0,
                unavailable: Vec::new(),
                level: Default::default(),
                trusts_links: false,
                full_disks: Default::default(),
                epoch: 0,
                fenced_until: Default::default(),
                capability_key: keys.capability_key(),
                squash_root: config.squash_root,
                thresholds,
                seed: 0,
            },
        }
    }

    pub fn told(&self, shard: ShardId) -> Told {
        self.told.lock().get(&shard).copied().unwrap_or_default()
    }
}

impl Owner for Host {
    type Machine = Shard;

    fn machine(&self, group: GroupId) -> Shard {
        Shard::new(Config { id: shard_of(group), seed: self.env.random(), ..self.template.clone() })
    }

    fn witness(&self, group: GroupId) -> Witness {
        match &*self.testimony.lock() {
            Testimony::Awaited => Witness::Awaited,
            Testimony::Silent => Witness::Silent,
            Testimony::Given(commits) => {
                Witness::Saw(commits.get(&shard_of(group)).copied().unwrap_or_default())
            }
        }
    }

    fn heeds(&self, group: GroupId) -> bool {
        group.0 < self.heeded_shards.load(SeqCst)
    }

    fn send(&self, to: NodeId, message: Message) {
        self.peers.send(to, message);
    }

    fn emit(&self, group: GroupId, outputs: Drain<'_, Output>) {
        let shard = shard_of(group);
        let outbound = outputs.filter_map(|output| match output {
            Output::Client(session, mut message) => {
                if let FromShard::Reply(Reply { result: Ok(Answer::Report(report)), .. }) =
                    &mut message
                {
                    report.server = self.meter.read(&self.relay);
                }
                Some(Outbound::Client(session, message))
            }
            Output::Shared(session, reply, shares) => {
                Some(Outbound::Shared(session, reply, shares))
            }
            Output::Waited(delays) => {
                self.meter.add(&delays);
                None
            }
            Output::Peer(to, message) => Some(Outbound::Peer(to, codec::encode(&message).into())),
            Output::Renewed(relay, renewed) => Some(Outbound::Renewed(relay, renewed)),
            Output::CheckRelays => Some(Outbound::CheckRelays),
            Output::Leading(term) => Some(Outbound::Leading(term)),
            Output::Broadcast(session, recall) => Some(Outbound::Broadcast(session, recall)),
            Output::Evicting(session) => {
                tracing::warn!(%shard, %session, "evicting a silent writer");
                None
            }
            Output::Fenced(version) => {
                self.told.lock().entry(shard).or_default().fences = version;
                None
            }
            Output::Retaining(retention) => {
                self.told.lock().entry(shard).or_default().retention = Some(retention);
                None
            }
            Output::Closed(term, is_so) => {
                self.told.lock().entry(shard).or_default().closure = Some((term, is_so));
                None
            }
            Output::Damaged(epoch) => {
                if self.told.lock().entry(shard).or_default().damaged_at.replace(epoch)
                    != Some(epoch)
                {
                    tracing::warn!(%shard, "names and inodes disagree; run `shoal fsck --repair`");
                }
                None
            }
            Output::Inodes(count) => {
                self.told.lock().entry(shard).or_default().inodes = count;
                None
            }
        });
        self.relay.dispatch(shard, outbound);
    }

    fn dequeued(&self, delays: &Delays) {
        self.meter.add(delays);
    }

    fn leader_changed(&self, group: GroupId, leader: Option<NodeId>) {
        if leader != Some(self.me) {
            self.relay.dispatch(shard_of(group), [Outbound::Following]);
        }
    }
}

//! Real sessions and real relays, with the test playing the shards and the manager.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_config::{ClusterId, RoutePolicy, ServerKeys};
use shoal_proto::flow::CREDIT_QUANTUM;
use shoal_proto::manager;
use shoal_proto::map::{ClusterMap, Fences, Node, Role};
use shoal_proto::meta::{Answer, FromShard, Refusal, Reply, Request};
use shoal_proto::timeouts::REPORT_PERIOD;
use shoal_proto::{HashMap, NameKey, NodeId, SessionId, ShardId, Term};
use shoal_relay::{Inbound, Outbound, Relay, Shards};
use shoal_rpc::{Endpoint, Identity, Lane, Listener, MemoryNet};
use shoal_session::{Edition, Gossip, ManagerProxy, Notices, Options, Session, Uplink};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

/// Server `n` is meant to lead shard `n`, and is the relay of every session `n` modulo this.
pub const SERVERS: u8 = 4;
pub const MANAGER: u8 = 100;
const LINE: u8 = 101;
pub const CLIENTS: u8 = 200;
/// Each relay's least window of credit.
pub const WINDOW: u64 = 8 * CREDIT_QUANTUM;
pub const LONE_ASKERS: usize = 8;
const CLUSTER: ClusterId = ClusterId([1; 16]);

pub fn ip(host: u8) -> IpAddr {
    [10, 0, 0, host].into()
}

fn address(host: u8) -> SocketAddr {
    (ip(host), 7000).into()
}

pub struct Delivery {
    pub server: u8,
    pub shard: ShardId,
    pub input: Inbound,
}

impl Delivery {
    pub fn request(&self) -> (SessionId, &Request) {
        let Inbound::Request(session, request, _) = &self.input else {
            panic!("{:?} is not a request", self.input)
        };
        (*session, request)
    }
}

struct Recorder(u8, mpsc::UnboundedSender<Delivery>);

impl Shards for Recorder {
    fn deliver(&self, shard: ShardId, input: Inbound) -> Result<(), Refusal> {
        self.1.send(Delivery { server: self.0, shard, input }).or(Err(Refusal::NotLeader))
    }
}

pub struct Manager {
    pub map: Arc<ClusterMap>,
    pub fences: Arc<Fences>,
    pub heard: HashMap<SessionId, Instant>,
    /// A server whose heartbeats do not arrive.
    pub deaf_to: Option<u8>,
    /// Those that clients have made themselves.
    pub requests: u64,
    sessions: u64,
}

pub struct World {
    pub net: MemoryNet,
    pub manager: Arc<Mutex<Manager>>,
    pub deliveries: mpsc::UnboundedReceiver<Delivery>,
    pub relays: Vec<Relay>,
    clients: Endpoint,
    _listeners: Vec<Listener>,
}

impl World {
    pub async fn start() -> Self {
        let (net, keys) = (MemoryNet::default(), ServerKeys::from_seed(1));
        let env = |host| net.host(ip(host), 10_000, host.into());
        let server = |host| Endpoint::server(env(host), CLUSTER, NodeId(host.into()), keys.clone());
        let manager = Arc::new(Mutex::new(Manager::new()));
        let mut listeners = vec![server(MANAGER).listen(address(MANAGER)).unwrap()];
        let state = manager.clone();
        tokio::spawn(listeners[0].open(Lane::Manager).serve(move |caller, request, _| {
            std::future::ready((state.lock().answer(caller, request), Bytes::new()))
        }));

        let ((delivered, deliveries), mut relays) = (mpsc::unbounded_channel(), Vec::new());
        for host in 0..SERVERS {
            let (endpoint, shards) = (server(host), Arc::new(Recorder(host, delivered.clone())));
            let listener = endpoint.listen(address(host)).unwrap();
            let relay = Relay::start(&endpoint, &listener, shards, WINDOW, LONE_ASKERS);
            relay.dispatch(ShardId(host.into()), [Outbound::Leading(Term(1))]);
            let maps = Gossip::new(&endpoint);
            let uplink = Uplink::new(&endpoint, &[address(MANAGER).to_string()]);
            let proxy = ManagerProxy::new(&endpoint, uplink, maps.clone());
            tokio::spawn(proxy.serve(listener.open(Lane::ManagerProxy)));
            tokio::spawn(report(host, relay.clone(), maps, manager.clone()));
            listeners.push(listener);
            relays.push(relay);
        }
        sleep(Duration::from_secs(1)).await;
        let clients = Endpoint::guest(env(CLIENTS), CLUSTER, keys.client());
        Self { net, manager, deliveries, relays, clients, _listeners: listeners }
    }

    /// Sessions are numbered from 0.
    pub async fn open(&self, route: RoutePolicy) -> (Session, Notices) {
        self.open_at(MANAGER, route).await
    }

    /// Each connection that this session makes to the manager stands in line for `wait`.
    pub async fn open_behind_a_crowd(&self, wait: Duration) -> (Session, Notices) {
        let env = self.net.host(ip(LINE), 100, 0);
        let mut line = env.net().listen(address(LINE)).unwrap();
        tokio::spawn(async move {
            while let Ok(mut client) = line.accept().await {
                let mut manager = env.net().connect(&address(MANAGER).to_string()).await.unwrap();
                tokio::spawn(async move {
                    sleep(wait).await;
                    tokio::io::copy_bidirectional(&mut client, &mut manager).await
                });
            }
        });
        self.open_at(LINE, RoutePolicy::Relay).await
    }

    async fn open_at(&self, manager: u8, route: RoutePolicy) -> (Session, Notices) {
        let managers = vec![address(manager).to_string()];
        Session::open(&self.clients, Options { managers, route, name: "test".into() })
            .await
            .unwrap()
    }

    pub fn emit(&self, server: u8, shard: ShardId, output: Outbound) {
        self.relays[usize::from(server)].dispatch(shard, [output]);
    }

    pub async fn next(&mut self) -> Delivery {
        let delivery = tokio::time::timeout(Duration::from_secs(60), self.deliveries.recv());
        delivery.await.expect("nothing reached a shard").unwrap()
    }

    pub fn reply(&self, to: &Delivery, result: Result<Answer, Refusal>) {
        let (session, request) = to.request();
        let reply = FromShard::Reply(Reply { seq: request.seq, result, grant: None });
        self.emit(to.server, to.shard, Outbound::Client(session, reply));
    }

    pub async fn answer_next(&mut self) -> Delivery {
        let delivery = self.next().await;
        self.reply(&delivery, Ok(Answer::Done));
        delivery
    }

    pub fn clients_of(&self, server: u8) -> usize {
        self.relays[usize::from(server)].clients()
    }

    pub fn packets_from_servers(&self) -> u64 {
        (0..SERVERS).map(|host| self.net.packets_from(ip(host))).sum()
    }
}

async fn report(host: u8, relay: Relay, maps: Gossip, manager: Arc<Mutex<Manager>>) {
    loop {
        if manager.lock().deaf_to != Some(host) {
            let mut manager = manager.lock();
            manager
                .heard
                .extend(relay.take_heartbeats().into_iter().map(|id| (id, Instant::now())));
            relay.set_map(manager.map.clone());
            maps.hold(Edition { formation: None, map: manager.map.clone() });
            relay.manager_answered(manager.fences.clone());
        }
        sleep(REPORT_PERIOD).await;
    }
}

impl Manager {
    fn new() -> Self {
        let node = |host: u8| Node {
            name: host.to_string(),
            role: Role::Meta,
            address: address(host).to_string(),
            domain: host.to_string(),
            up: true,
            gone: false,
            draining: false,
            in_maintenance: false,
        };
        let map = Arc::new(ClusterMap {
            nodes: (0..SERVERS).map(|host| (NodeId(host.into()), node(host))).collect(),
            shards: (0..SERVERS).map(|host| vec![NodeId(host.into())]).collect(),
            ..ClusterMap::blank(1, NameKey(0))
        });
        let (fences, heard) = Default::default();
        Self { map, fences, heard, deaf_to: None, requests: 0, sessions: 0 }
    }

    pub fn change_map(&mut self, change: impl FnOnce(&mut ClusterMap)) {
        let before = self.map.clone();
        let map = Arc::make_mut(&mut self.map);
        change(map);
        map.succeed(&before);
    }

    fn answer(&mut self, caller: Identity, request: manager::Request) -> manager::Reply {
        self.requests += u64::from(!matches!(caller, Identity::Server(_)));
        match (request, caller) {
            (manager::Request::Proxies, _) => Ok(manager::Answer::Proxies(self.map.proxies())),
            (manager::Request::Enrol { opening, .. }, _) => {
                let first = self.sessions;
                self.sessions += opening.len() as u64;
                Ok(manager::Answer::Enrolled((first..self.sessions).map(SessionId).collect()))
            }
            (manager::Request::KeepAlive, Identity::Session(id)) => {
                self.heard.insert(id, Instant::now());
                Ok(manager::Answer::Done)
            }
            (manager::Request::Map { known }, _) => {
                Ok(manager::Answer::Update(self.map.update_since(known).into()))
            }
            (manager::Request::Space, _) => Err(manager::Refusal::NotReady),
            other => panic!("the manager was asked {other:?}"),
        }
    }
}

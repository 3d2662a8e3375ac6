//! Object servers that keep fragments in memory, take time over it, and misbehave on request.

use std::cell::Cell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use shoal_config::{ClusterId, ServerKeys};
use shoal_file_data::{Cluster, Data, Settings};
use shoal_proto::data::{Fragment, Object};
use shoal_proto::group::Incarnation;
use shoal_proto::manager::Space;
use shoal_proto::map::{ClusterMap, Node, Role};
use shoal_proto::object::{Answer, ObjectReport, Part, Refusal, Reply, Request};
use shoal_proto::{HashMap, NameKey, NodeId, SessionId};
use shoal_rpc::{BoxFuture, Endpoint, Env, Lane};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

pub struct Servers {
    guest: Endpoint,
    keys: ServerKeys,
    sessions: Cell<u64>,
    /// How long the clients that start from now on stand in line for credit.
    pub line: Duration,
    pub map: watch::Sender<Arc<ClusterMap>>,
    servers: Vec<(Arc<Server>, JoinHandle<()>)>,
}

#[derive(Default)]
struct Server {
    /// Held while a request is served, so that they queue.
    arm: tokio::sync::Mutex<()>,
    disk: Mutex<Disk>,
}

#[derive(Default)]
pub struct Disk {
    pub time_per_mib: Duration,
    pub is_full: bool,
    /// Every request fails at once.
    pub is_broken: bool,
    pub requests: u64,
    /// Puts under an older map are refused.
    pub epoch: u64,
    pub fragments: HashMap<Part, Fragment>,
    pub bytes_written: usize,
    pub bytes_read: usize,
    pub to_mend: Vec<Part>,
}

struct Session {
    id: SessionId,
    line: Duration,
    endpoint: Endpoint,
    map: watch::Receiver<Arc<ClusterMap>>,
}

impl Servers {
    pub fn start(count: u32) -> Self {
        let (env, cluster, keys) =
            (Env::in_memory(1), ClusterId::generate(), ServerKeys::from_seed(1));
        let mut map = ClusterMap::blank(1, NameKey(0));
        let (mut reports, mut servers) = (shoal_placement::Reports::new(), Vec::new());
        for id in (0..count).map(NodeId) {
            let address = SocketAddr::from(([127, 0, 0, 1], 1000 + id.0 as u16));
            let endpoint = Endpoint::server(env.clone(), cluster, id, keys.clone());
            let (listener, server) = (endpoint.listen(address).unwrap(), Arc::<Server>::default());
            let (incoming, served) = (listener.open(Lane::Object), server.clone());
            let task = tokio::spawn(async move {
                let _listener = listener;
                incoming.serve(move |_, request, bytes| served.clone().serve(request, bytes)).await
            });
            servers.push((server, task));

            let (name, address, domain) = (id.to_string(), address.to_string(), id.to_string());
            let role = Role::Object;
            let node = Node::up(name, role, address, domain);
            map.nodes.insert(id, node);
            let space = Space { total_bytes: 1 << 40, free_bytes: 1 << 40 };
            reports.insert(id, (space, ObjectReport::default()));
        }
        map.groups = shoal_placement::plan(&map, &reports).unwrap();
        let guest = Endpoint::guest(env, cluster, keys.client());
        Self {
            guest,
            keys,
            sessions: Cell::new(1),
            line: Duration::ZERO,
            map: watch::Sender::new(Arc::new(map)),
            servers,
        }
    }

    pub fn client(&self, settings: Settings) -> Data {
        let id = SessionId(self.sessions.replace(self.sessions.get() + 1));
        let endpoint = self.guest.with_session(id, self.keys.session_secret(id));
        Data::new(
            Session { id, line: self.line, endpoint, map: self.map.subscribe() },
            settings,
            tokio::runtime::Handle::current(),
        )
    }

    pub fn disk(&self, server: usize) -> MutexGuard<'_, Disk> {
        self.servers[server].0.disk.lock()
    }

    pub fn disks(&self) -> impl Iterator<Item = MutexGuard<'_, Disk>> {
        (0..self.servers.len()).map(|server| self.disk(server))
    }

    pub fn bytes_written(&self) -> usize {
        self.disks().map(|disk| disk.bytes_written).sum()
    }

    pub fn bytes_read(&self) -> usize {
        self.disks().map(|disk| disk.bytes_read).sum()
    }

    pub fn set_speed(&self, mib_per_second: u32) {
        self.disks()
            .for_each(|mut disk| disk.time_per_mib = Duration::from_secs(1) / mib_per_second);
    }

    /// The server lives, but its disk never finishes anything.
    pub fn stall(&self, server: usize) {
        self.disk(server).time_per_mib = Duration::from_secs(1 << 24);
    }

    /// The map does not tell.
    pub fn kill(&self, server: usize) {
        self.servers[server].1.abort();
    }

    pub fn mark_down(&self, server: u32) {
        self.map.send_modify(|map| {
            let map = Arc::make_mut(map);
            map.epoch += 1;
            map.nodes.get_mut(&NodeId(server)).unwrap().up = false;
        });
    }

    /// Mends the disks, and has the map tell of a new run of each server.
    pub fn restart_all(&self) {
        self.disks().for_each(|mut disk| disk.is_broken = false);
        self.map.send_modify(|map| {
            let map = Arc::make_mut(map);
            map.epoch += 1;
            let run = Some(Incarnation(map.epoch as u32));
            map.groups.servers.values_mut().for_each(|standing| standing.incarnation = run);
        });
    }

    pub fn owner(&self, object: Object, index: u8) -> usize {
        let (map, part) = (self.map.borrow(), Part { object, index });
        map.groups.get(part.group()).unwrap().owner(part.position()).unwrap().0 as usize
    }

    pub fn flip_a_bit(&self, object: Object, index: u8) {
        let mut disk = self.disk(self.owner(object, index));
        let fragment = disk.fragments.get_mut(&Part { object, index }).unwrap();
        let mut bytes = fragment.bytes.to_vec();
        bytes[100] ^= 1;
        fragment.bytes = bytes.into();
    }
}

impl Server {
    async fn serve(self: Arc<Self>, request: Request, payload: Bytes) -> (Reply, Bytes) {
        self.disk.lock().requests += 1;
        let _arm = self.arm.lock().await;
        let (answer, bytes) = match self.disk.lock().apply(request, &payload) {
            Ok(served) => served,
            Err(refusal) => return (Err(refusal), Bytes::new()),
        };
        let mib = (payload.len() + bytes.len()) as f64 / crate::MIB as f64;
        let time = self.disk.lock().time_per_mib.mul_f64(mib);
        sleep(time).await;
        (Ok(answer), bytes)
    }
}

impl Disk {
    fn apply(&mut self, request: Request, payload: &Bytes) -> Result<(Answer, Bytes), Refusal> {
        match request {
            _ if self.is_broken => return Err(Refusal::Io),
            Request::Put { .. } | Request::Write { .. } if self.is_full => {
                return Err(Refusal::NoSpace);
            }
            Request::Put { epoch, .. } | Request::Write { epoch, .. } if epoch < self.epoch => {
                return Err(Refusal::Stale { epoch: self.epoch });
            }
            Request::Put { part, sums, .. } | Request::Write { part, sums, .. } => {
                self.bytes_written += payload.len();
                self.fragments.insert(part, Fragment { bytes: payload.clone(), sums });
            }
            Request::Get { part, blocks, .. } | Request::Read { part, blocks, .. } => {
                let fragment = self.fragments.get(&part).ok_or(Refusal::Missing)?;
                let sums = fragment.sums[blocks.start as usize..blocks.end as usize].to_vec();
                let bytes = fragment.bytes.slice(part.object.block_bytes(&blocks));
                self.bytes_read += bytes.len();
                return Ok((Answer::Blocks { sums }, bytes));
            }
            Request::Mend { parts, .. } => self.to_mend.extend(parts),
            other => panic!("a client has no business with {other:?}"),
        }
        Ok((Answer::Done, Bytes::new()))
    }
}

impl Cluster for Session {
    fn has_ended(&self) -> bool {
        false
    }

    fn session(&self) -> SessionId {
        self.id
    }

    fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    fn await_credit(&self, _: u64) -> BoxFuture<'_, Option<shoal_session::Credit>> {
        Box::pin(async {
            if !self.line.is_zero() {
                sleep(self.line).await;
            }
            None
        })
    }

    fn suspect_congestion(&self) {}

    fn await_map(&self, epoch: u64) -> BoxFuture<'_, ()> {
        let mut map = self.map.clone();
        Box::pin(async move {
            drop(timeout(Duration::from_secs(1), map.wait_for(|map| map.epoch >= epoch)).await)
        })
    }
}

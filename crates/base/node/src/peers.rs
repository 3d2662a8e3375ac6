//! The links that carry Raft's messages between servers of one role.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use shoal_proto::NodeId;
use shoal_raft::{Class, Message, Parcel, Replicas};
use shoal_rpc::{Endpoint, Identity, Incoming, Lane, Link, Listener, Target};
use shoal_state_machine::Machine;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

/// What may wait on one link. Raft sends again what does not fit.
const LINK_BYTES: usize = 64 << 20;

/// A server's links to the others that host replicas of its groups.
pub struct Peers {
    endpoint: Endpoint,
    /// Written only when a peer comes or goes. A writer waits for every reader that has lost its
    /// core, and heartbeats would wait behind it.
    peers: RwLock<BTreeMap<NodeId, Peer>>,
}

/// A link for each [`Class`]. The heartbeat thread has the prompt one, and so does no more under load.
struct Peer {
    address: String,
    prompt: Link,
    receipts: Link,
    bulk: Link,
}

impl Peers {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), peers: RwLock::default() }
    }

    /// Keeps links to these servers, and to no others.
    pub fn set<'a>(&self, servers: impl Iterator<Item = (NodeId, &'a str)>) {
        let others = servers.filter(|&(id, _)| Identity::Server(id) != self.endpoint.identity());
        let wanted: BTreeMap<_, _> = others.collect();
        let peers = self.peers.upgradable_read();
        if peers.iter().map(|(id, peer)| (*id, peer.address.as_str())).eq(wanted.clone()) {
            return;
        }
        let (mut peers, heartbeat_thread) =
            (RwLockUpgradableReadGuard::upgrade(peers), self.endpoint.env().heartbeat_thread());
        peers.retain(|id, peer| wanted.get(id) == Some(&peer.address.as_str()));
        for (id, address) in wanted {
            let link = |lane| self.link(id, address, lane);
            peers.entry(id).or_insert_with(|| Peer {
                address: address.to_owned(),
                prompt: {
                    let _runtime = heartbeat_thread.enter();
                    link(Lane::Consensus)
                },
                receipts: link(Lane::Receipt),
                bulk: link(Lane::RaftEntries),
            });
        }
    }

    /// Sends entries to the servers that are `chosen` over new connections.
    pub fn redial(&self, chosen: impl Fn(NodeId) -> bool) {
        if self.peers.read().keys().any(|id| chosen(*id)) {
            for (&id, peer) in self.peers.write().iter_mut().filter(|(id, _)| chosen(**id)) {
                peer.bulk = self.link(id, &peer.address, Lane::RaftEntries);
            }
        }
    }

    fn link(&self, id: NodeId, address: &str, lane: Lane) -> Link {
        Link::new(&self.endpoint, Target::node(id, address), lane, LINK_BYTES)
    }

    /// Drops the message if it cannot be queued.
    pub fn send(&self, to: NodeId, message: Message) {
        if let Some(peer) = self.peers.read().get(&to) {
            let link = match message.class() {
                Class::Prompt => &peer.prompt,
                Class::Receipt => &peer.receipts,
                Class::Bulk => &peer.bulk,
            };
            let (parcel, payload) = Parcel::pack(message);
            let _ = link.outbox().send_parts(&parcel, &payload);
        }
    }

    /// Passes on what peers send, and speaks for late replicas, until the future is dropped.
    pub async fn serve<M: Machine>(&self, listener: &Listener, replicas: &Arc<Replicas<M>>) {
        let (prompt, late) = (receive(listener.open(Lane::Consensus), replicas), replicas.clone());
        let stand_in = async move {
            loop {
                sleep(late.stand_in()).await;
            }
        };
        let heartbeat_thread = self.endpoint.env().heartbeat_thread();
        let _tasks = [heartbeat_thread.spawn(prompt), heartbeat_thread.spawn(stand_in)]
            .map(AbortOnDropHandle::new);
        let [receipts, bulk] =
            [Lane::Receipt, Lane::RaftEntries].map(|lane| receive(listener.open(lane), replicas));
        tokio::join!(biased; receipts, bulk);
    }
}

fn receive<M: Machine>(
    incoming: Incoming,
    replicas: &Arc<Replicas<M>>,
) -> impl Future<Output = ()> + use<M> {
    let replicas = replicas.clone();
    incoming.receive(move |from, parcel: Parcel, payload| {
        if let (Identity::Server(from), Some(message)) = (from, parcel.unpack(payload)) {
            replicas.deliver(from, message);
        }
        std::future::ready(())
    })
}

//! The links that carry Raft's messages between servers of one role.
//!
//! While a link is broken, its messages also go through another manager or metadata server. Two
//! members that cannot hear each other may be all that is left of a group, or wait for each other
//! after a restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::timeouts::CONNECTION_TIMEOUT;
use shoal_proto::{NodeId, Time, codec};
use shoal_raft::{Class, Message, Parcel, Replicas};
use shoal_rpc::{Endpoint, Identity, Lane, Link, Listener, Target};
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
    /// Who last passed on one of its messages, and when.
    heard_by: Mutex<Option<(NodeId, Time)>>,
    tries: AtomicUsize,
}

impl Peers {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), peers: RwLock::default() }
    }

    /// Keeps links to these servers and to all who can be a detour.
    pub fn set<'a>(&self, map: &'a ClusterMap, servers: impl Iterator<Item = (NodeId, &'a str)>) {
        let ways = map.nodes.iter().filter(|(_, node)| node.role != Role::Object);
        self.link_to(ways.map(|(&id, node)| (id, node.address.as_str())).chain(servers));
    }

    /// Keeps links to these servers, and to no others. Of two addresses for one, the later counts.
    pub fn link_to<'a>(&self, servers: impl Iterator<Item = (NodeId, &'a str)>) {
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
                heard_by: Mutex::default(),
                tries: AtomicUsize::default(),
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
        let (peers, class) = (self.peers.read(), message.class());
        let Some(peer) = peers.get(&to) else { return };
        let (parcel, payload) = Parcel::pack(message);
        let _ = peer.link(class).outbox().send_parts(&parcel, &payload);

        let now = self.endpoint.env().now();
        if peer.link(class).is_sound(now) {
            return;
        }
        let links = peers.iter().map(|(&id, peer)| (id, peer.link(class)));
        let ways = Vec::from_iter(links.filter(|(_, link)| link.is_sound(now)));
        // The way by which it has lately been heard, or else each in turn.
        let heard = peer.heard_by.lock().filter(|&(_, at)| now < at + CONNECTION_TIMEOUT);
        let known = heard.and_then(|(via, _)| ways.iter().find(|(id, _)| *id == via));
        let next = || ways.get(peer.tries.fetch_add(1, Relaxed).checked_rem(ways.len())?);
        if let (Some((_, way)), Identity::Server(me)) =
            (known.or_else(next), self.endpoint.identity())
        {
            let contents = [&[codec::encode(&parcel).into()], &payload[..]].concat();
            let envelope = Parcel::envelope(me, to, self.endpoint.pledge().formation());
            let _ = way.outbox().send_parts(&envelope, &contents);
        }
    }

    /// Passes on what peers send, and speaks for late replicas, until the future is dropped.
    pub async fn serve<M: Machine>(
        self: &Arc<Self>,
        listener: &Listener,
        replicas: &Arc<Replicas<M>>,
    ) {
        let [prompt, receipts, bulk] = [Class::Prompt, Class::Receipt, Class::Bulk].map(|class| {
            let (peers, replicas) = (self.clone(), replicas.clone());
            listener.open(lane(class)).receive(move |sender, parcel, payload| {
                if let Identity::Server(sender) = sender
                    && let Some((from, message)) = peers.take(class, sender, parcel, payload)
                {
                    replicas.deliver(from, message);
                }
                std::future::ready(())
            })
        });
        let late = replicas.clone();
        let stand_in = async move {
            loop {
                sleep(late.stand_in()).await;
            }
        };
        let heartbeat_thread = self.endpoint.env().heartbeat_thread();
        let _tasks = [heartbeat_thread.spawn(prompt), heartbeat_thread.spawn(stand_in)]
            .map(AbortOnDropHandle::new);
        tokio::join!(biased; receipts, bulk);
    }

    /// Returns a message for this server, and whom it is from. One for another is passed on, once.
    fn take(
        &self,
        class: Class,
        sender: NodeId,
        parcel: Parcel,
        payload: Bytes,
    ) -> Option<(NodeId, Message)> {
        let Some((from, to, formation)) = parcel.route() else {
            return Some((sender, parcel.unpack(payload)?));
        };
        // An empty manager has links to both file systems, if there are two.
        if formation.zip(self.endpoint.pledge().formation()).is_some_and(|(of, ours)| of != ours) {
            return None;
        }
        let peers = self.peers.read();
        if Identity::Server(to) != self.endpoint.identity() {
            let _ = peers.get(&to).filter(|_| from == sender)?.link(class).send(&parcel, payload);
            return None;
        }
        *peers.get(&from)?.heard_by.lock() = Some((sender, self.endpoint.env().now()));
        let (parcel, rest) = codec::decode_prefix::<Parcel>(&payload).ok()?;
        Some((from, parcel.unpack(payload.slice_ref(rest))?))
    }
}

impl Peer {
    fn link(&self, class: Class) -> &Link {
        match class {
            Class::Prompt => &self.prompt,
            Class::Receipt => &self.receipts,
            Class::Bulk => &self.bulk,
        }
    }
}

fn lane(class: Class) -> Lane {
    match class {
        Class::Prompt => Lane::Consensus,
        Class::Receipt => Lane::Receipt,
        Class::Bulk => Lane::RaftEntries,
    }
}

//! The links that carry Raft's messages between servers of one role.
//!
//! While a link is broken, its messages also go through another manager or metadata server. Two
//! members that cannot hear each other may be all that is left of a group, or wait for each other
//! after a restart.
//!
//! A server keeps links open to the managers and to the members of its own groups. It dials any other
//! when it has a message for it, so its links do not grow with the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::timeouts::CONNECTION_TIMEOUT;
use shoal_proto::{NodeId, Time, codec};
use shoal_raft::{Class, Message, Parcel, Replicas};
use shoal_rpc::{Endpoint, Identity, Lane, Link, Listener, Target};
use shoal_state_machine::Machine;
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

const CLASSES: [Class; 3] = [Class::Prompt, Class::Receipt, Class::Bulk];
/// What may wait on one link. Raft sends again what does not fit.
const LINK_BYTES: usize = 64 << 20;
/// Links to a server that is no partner are closed once they have been unused for so long.
const UNUSED: Duration = Duration::from_secs(10);

/// A server's links to the others that host replicas of its groups.
pub struct Peers {
    endpoint: Endpoint,
    runtime: Handle,
    /// Written only when a peer comes or goes. A writer waits for every reader that has lost its
    /// core, and heartbeats would wait behind it.
    peers: RwLock<BTreeMap<NodeId, Peer>>,
}

struct Peer {
    target: Target,
    /// It is a manager, or shares a group with this server. An election must not wait for a handshake.
    is_partner: AtomicBool,
    /// One for each of [`CLASSES`], while they are open.
    links: OnceLock<[Link; CLASSES.len()]>,
    was_used: AtomicBool,
    /// Who last passed on one of its messages, and when.
    heard_by: Mutex<Option<(NodeId, Time)>>,
    tries: AtomicUsize,
}

impl Peers {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self { endpoint: endpoint.clone(), runtime: Handle::current(), peers: RwLock::default() }
    }

    /// Learns the addresses of these servers and of all who can be a detour, and who its partners are.
    pub fn set<'a>(&self, map: &'a ClusterMap, servers: impl Iterator<Item = (NodeId, &'a str)>) {
        let ways = map.nodes.iter().filter(|(_, node)| node.role != Role::Object);
        let is_mine = |members: &&Vec<NodeId>| members.iter().any(|id| self.is_me(*id));
        let members = BTreeSet::from_iter(map.shards.iter().filter(is_mine).flatten());
        let is_meta = |id| map.nodes.get(&id).is_some_and(|node| node.role == Role::Meta);
        let servers = ways.map(|(&id, node)| (id, node.address.as_str())).chain(servers);
        self.learn(servers, |id| members.contains(&id) || !is_meta(id));
    }

    /// Keeps links to these servers, and to no others.
    pub fn link_to<'a>(&self, servers: impl Iterator<Item = (NodeId, &'a str)>) {
        self.learn(servers, |_| true);
    }

    /// Of two addresses for one server, the later counts.
    fn learn<'a>(
        &self,
        servers: impl Iterator<Item = (NodeId, &'a str)>,
        is_partner: impl Fn(NodeId) -> bool,
    ) {
        let wanted: BTreeMap<_, _> = servers.filter(|&(id, _)| !self.is_me(id)).collect();
        let mut peers = self.peers.upgradable_read();
        if peers.iter().map(|(id, peer)| (*id, peer.target.address.as_str())).ne(wanted.clone()) {
            peers.with_upgraded(|peers| {
                peers.retain(|id, peer| wanted.get(id) == Some(&peer.target.address.as_str()));
                for (id, address) in wanted {
                    peers.entry(id).or_insert_with(|| Peer::new(Target::node(id, address)));
                }
            });
        }
        for (&id, peer) in &*peers {
            peer.is_partner.store(is_partner(id), Relaxed);
            if is_partner(id) {
                self.link(peer, Class::Prompt);
            }
        }
    }

    fn is_me(&self, id: NodeId) -> bool {
        Identity::Server(id) == self.endpoint.identity()
    }

    /// Sends entries to the servers that are `chosen` over new connections.
    pub fn redial(&self, chosen: impl Fn(NodeId) -> bool) {
        if self.peers.read().keys().any(|id| chosen(*id)) {
            for (_, peer) in self.peers.write().iter_mut().filter(|(id, _)| chosen(**id)) {
                if let Some(links) = peer.links.get_mut() {
                    links[Class::Bulk as usize] = self.dial(&peer.target, Class::Bulk);
                }
            }
        }
    }

    /// Opens the peer's links if need be.
    fn link<'a>(&self, peer: &'a Peer, class: Class) -> &'a Link {
        peer.was_used.store(true, Relaxed);
        let links = peer.links.get_or_init(|| CLASSES.map(|class| self.dial(&peer.target, class)));
        &links[class as usize]
    }

    /// The heartbeat thread has the prompt link, and so does no more under load.
    fn dial(&self, target: &Target, class: Class) -> Link {
        let heartbeat_thread = self.endpoint.env().heartbeat_thread();
        let runtime = if class == Class::Prompt { &heartbeat_thread } else { &self.runtime };
        let _entered = runtime.enter();
        Link::new(&self.endpoint, target.clone(), lane(class), LINK_BYTES)
    }

    async fn close_unused_links(&self) {
        loop {
            sleep(UNUSED).await;
            let is_unused = |peer: &Peer| {
                let is_wanted = peer.was_used.load(Relaxed) || peer.is_partner.load(Relaxed);
                peer.links.get().is_some() && !is_wanted
            };
            if self.peers.read().values().any(is_unused) {
                for peer in self.peers.write().values_mut().filter(|peer| is_unused(peer)) {
                    peer.links.take();
                }
            }
            self.peers.read().values().for_each(|peer| peer.was_used.store(false, Relaxed));
        }
    }

    /// Drops the message if it cannot be queued.
    pub fn send(&self, to: NodeId, message: Message) {
        let (peers, class) = (self.peers.read(), message.class());
        let Some(peer) = peers.get(&to) else { return };
        let (parcel, payload) = Parcel::pack(message);
        let (link, now) = (self.link(peer, class), self.endpoint.env().now());
        let _ = link.outbox().send_parts(&parcel, &payload);
        if link.is_sound(now) {
            return;
        }

        let may_work =
            |way: &Peer| way.links.get().is_none_or(|it| it[class as usize].is_sound(now));
        let ways = Vec::from_iter(peers.iter().filter(|(_, way)| may_work(way)));
        // The way by which it has lately been heard, or else each in turn.
        let heard = peer.heard_by.lock().filter(|&(_, at)| now < at + CONNECTION_TIMEOUT);
        let known = heard.and_then(|(via, _)| ways.iter().find(|(id, _)| **id == via));
        let next = || ways.get(peer.tries.fetch_add(1, Relaxed).checked_rem(ways.len())?);
        if let (Some((_, way)), Identity::Server(me)) =
            (known.or_else(next), self.endpoint.identity())
        {
            let contents = [&[codec::encode(&parcel).into()], &payload[..]].concat();
            let envelope = Parcel::envelope(me, to, self.endpoint.pledge().formation());
            let _ = self.link(way, class).outbox().send_parts(&envelope, &contents);
        }
    }

    /// Passes on what peers send, and speaks for late replicas, until the future is dropped.
    pub async fn serve<M: Machine>(
        self: &Arc<Self>,
        listener: &Listener,
        replicas: &Arc<Replicas<M>>,
    ) {
        let [prompt, receipts, bulk] = CLASSES.map(|class| {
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
        tokio::join!(biased; receipts, bulk, self.close_unused_links());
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
            // A server that the map lacks may have a disk from before a restore, with shards and
            // memberships of the lost future.
            let is_known = self.peers.read().contains_key(&sender);
            return Some((sender, parcel.unpack(payload).filter(|_| is_known)?));
        };
        // An empty manager has links to both file systems, if there are two.
        if formation.zip(self.endpoint.pledge().formation()).is_some_and(|(of, ours)| of != ours) {
            return None;
        }
        let peers = self.peers.read();
        if !self.is_me(to) {
            let _ =
                self.link(peers.get(&to).filter(|_| from == sender)?, class).send(&parcel, payload);
            return None;
        }
        *peers.get(&from)?.heard_by.lock() = Some((sender, self.endpoint.env().now()));
        let (parcel, rest) = codec::decode_prefix::<Parcel>(&payload).ok()?;
        Some((from, parcel.unpack(payload.slice_ref(rest))?))
    }
}

impl Peer {
    fn new(target: Target) -> Self {
        let (is_partner, links, was_used, heard_by, tries) = Default::default();
        Self { target, is_partner, links, was_used, heard_by, tries }
    }
}

fn lane(class: Class) -> Lane {
    match class {
        Class::Prompt => Lane::Consensus,
        Class::Receipt => Lane::Receipt,
        Class::Bulk => Lane::RaftEntries,
    }
}

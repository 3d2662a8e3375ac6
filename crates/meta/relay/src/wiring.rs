//! A router's real connections: the queues that it fills, and which of them are due to be sent.

use std::collections::BTreeMap;
use std::mem;

use bytes::Bytes;
use serde::Serialize;
use shoal_proto::relay::FromRelay;
use shoal_proto::{HashMap, HashSet, NodeId, SessionId, ShardId, Term};
use shoal_rpc::{Lane, Link, Outbox};

use crate::hop::Hop;
use crate::linger::Linger;
use crate::router::{Sender, Wire, Wires};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Port {
    Client(SessionId),
    Server(Wire),
}

#[derive(Default)]
pub struct Wiring {
    outboxes: HashMap<Port, Outbox>,
    /// The links to the other metadata servers, each with its address.
    peers: BTreeMap<(NodeId, Lane), (String, Link)>,
    /// To be sent when the turn ends.
    due: HashSet<Port>,
    lingering: [HashSet<Port>; Linger::ALL.len()],
    leftovers: Leftovers,
    /// The last that each shard was announced with.
    terms: HashMap<ShardId, Term>,
}

/// What a turn leaves to be done once the router is unlocked.
#[derive(Default)]
pub struct Leftovers {
    pub flushes: Vec<Outbox>,
    pub datagrams: Vec<(Outbox, FromRelay, Bytes)>,
    pub deliveries: Vec<(ShardId, Sender, Bytes)>,
    /// The kinds of linger whose first message has been queued.
    pub begun: Vec<Linger>,
    pub wants_reminder: bool,
    pub is_stood_down: bool,
    pub newly_led: Vec<ShardId>,
}

impl Wiring {
    /// A peer that dials again has given up its earlier connection.
    pub fn attach(&mut self, port: Port, outbox: Outbox) {
        if let Some(earlier) = self.outboxes.insert(port, outbox) {
            earlier.close();
        }
    }

    pub fn detach(&mut self, port: Port, outbox: &Outbox) {
        if self.outboxes.get(&port).is_some_and(|current| current.is(outbox)) {
            self.outboxes.remove(&port);
        }
    }

    pub fn clients(&self) -> usize {
        self.outboxes.keys().filter(|port| matches!(port, Port::Client(_))).count()
    }

    /// Keeps links to just these servers, at these addresses.
    pub fn set_peers(
        &mut self,
        wanted: &BTreeMap<NodeId, &str>,
        lanes: &[Lane],
        mut dial: impl FnMut(NodeId, &str, Lane) -> Link,
    ) {
        self.peers
            .retain(|(server, _), (address, _)| wanted.get(server) == Some(&address.as_str()));
        self.outboxes.retain(|port, _| match port {
            Port::Server(Wire::Dialled(server, lane)) => self.peers.contains_key(&(*server, *lane)),
            _ => true,
        });
        for (&server, &address) in wanted {
            for &lane in lanes {
                self.peers.entry((server, lane)).or_insert_with(|| {
                    let (link, port) = (dial(server, address, lane), Wire::Dialled(server, lane));
                    self.outboxes.insert(Port::Server(port), link.outbox().clone());
                    (address.to_owned(), link)
                });
            }
        }
    }

    /// Has this server's shards told of any new leader that `hop` announces.
    pub fn overhear(&mut self, hop: &Hop) {
        let Hop::Leading(shards) = hop else { return };
        let news =
            shards.iter().filter(|&&(shard, term)| self.terms.insert(shard, term) != Some(term));
        self.leftovers.newly_led.extend(news.map(|(shard, _)| shard));
    }

    pub fn end_linger(&mut self, linger: Linger) {
        self.due.extend(self.lingering[linger as usize].drain());
    }

    pub fn end_turn(&mut self) -> Leftovers {
        let due = mem::take(&mut self.due).into_iter();
        self.leftovers.flushes.extend(due.filter_map(|port| self.outboxes.get(&port).cloned()));
        mem::take(&mut self.leftovers)
    }

    fn queue(
        &mut self,
        port: Port,
        head: &impl Serialize,
        payload: &Bytes,
        linger: Option<Linger>,
    ) {
        let Some(outbox) = self.outboxes.get(&port) else { return };
        // A peer so far behind is as good as gone. Whoever waits for the message will ask again.
        if outbox.hold(head, payload).is_err() {
            return;
        }
        let ports = match linger {
            None => &mut self.due,
            Some(linger) => {
                if self.lingering[linger as usize].is_empty() {
                    self.leftovers.begun.push(linger);
                }
                &mut self.lingering[linger as usize]
            }
        };
        ports.insert(port);
    }

    fn queue_all(&mut self, chosen: impl Fn(Port) -> bool, head: &impl Serialize, payload: &Bytes) {
        let ports: Vec<_> = self.outboxes.keys().copied().filter(|port| chosen(*port)).collect();
        ports.into_iter().for_each(|port| self.queue(port, head, payload, None));
    }
}

impl Wires for Wiring {
    fn is_connected(&self, session: SessionId) -> bool {
        self.outboxes.contains_key(&Port::Client(session))
    }

    fn send_client(
        &mut self,
        session: SessionId,
        head: FromRelay,
        payload: &Bytes,
        linger: Option<Linger>,
    ) {
        self.queue(Port::Client(session), &head, payload, linger);
    }

    fn answer_datagram(&mut self, session: SessionId, head: FromRelay, payload: &Bytes) {
        let outbox = self.outboxes.get(&Port::Client(session));
        self.leftovers.datagrams.extend(outbox.map(|it| (it.clone(), head, payload.clone())));
    }

    fn tell_clients(&mut self, chosen: impl Fn(SessionId) -> bool, head: FromRelay) {
        self.queue_all(
            |port| matches!(port, Port::Client(session) if chosen(session)),
            &head,
            &Bytes::new(),
        );
    }

    fn send_server(&mut self, wire: Wire, head: &Hop, payload: &Bytes, linger: Option<Linger>) {
        self.queue(Port::Server(wire), head, payload, linger);
    }

    fn tell_servers(&mut self, head: &Hop, payload: &Bytes) {
        self.overhear(head);
        self.queue_all(
            |port| matches!(port, Port::Server(Wire::Dialled(_, Lane::Control))),
            head,
            payload,
        );
    }

    fn hang_up(&mut self, chosen: impl Fn(NodeId) -> bool) {
        self.peers.retain(|(server, _), _| !chosen(*server));
    }

    fn stand_down(&mut self) {
        self.leftovers.is_stood_down = true;
    }

    fn remind(&mut self) {
        self.leftovers.wants_reminder = true;
    }

    fn deliver(&mut self, shard: ShardId, sender: Sender, payload: Bytes) {
        self.leftovers.deliveries.push((shard, sender, payload));
    }
}

//! Addresses a replica's messages, and holds back those that speak for its disk.

use std::collections::{BTreeMap, VecDeque};

use shoal_proto::NodeId;

use crate::GroupId;
use crate::message::{Body, Incarnation, Message};

pub struct Outbox {
    group: GroupId,
    me: Incarnation,
    /// The incarnation that each peer last showed.
    peers: BTreeMap<NodeId, Incarnation>,
    /// Each with the count of log writes that must be synced before it leaves.
    held: VecDeque<(u64, NodeId, Message)>,
    ready: Vec<(NodeId, Message)>,
}

impl Outbox {
    pub fn new(group: GroupId, me: Incarnation) -> Self {
        Self { group, me, peers: BTreeMap::new(), held: VecDeque::new(), ready: Vec::new() }
    }

    /// Notes a message's sender, and says whether it is another incarnation than the last.
    pub fn meet(&mut self, from: NodeId, message: &Message) -> bool {
        self.peers.insert(from, message.sender) != Some(message.sender)
    }

    pub fn reincarnate(&mut self, me: Incarnation) {
        self.me = me;
    }

    pub fn is_for_me(&self, message: &Message) -> bool {
        message.receiver == Some(self.me)
    }

    /// Whether it has passed between the incarnations that know each other.
    pub fn is_familiar(&self, from: NodeId, message: &Message) -> bool {
        self.is_for_me(message) && self.peers.get(&from) == Some(&message.sender)
    }

    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    pub fn send(&mut self, to: NodeId, body: Body) {
        self.ready.push((to, self.address(to, body)));
    }

    pub fn send_after(&mut self, writes: u64, to: NodeId, body: Body) {
        self.held.push_back((writes, to, self.address(to, body)));
    }

    pub fn drain(&mut self, synced: u64) -> impl Iterator<Item = (NodeId, Message)> {
        while let Some((_, to, message)) = self.held.pop_front_if(|held| held.0 <= synced) {
            self.ready.push((to, message));
        }
        self.ready.drain(..)
    }

    fn address(&self, to: NodeId, body: Body) -> Message {
        let receiver = self.peers.get(&to).copied();
        Message { group: self.group, sender: self.me, receiver, body }
    }
}

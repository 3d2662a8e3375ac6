//! Keeps requests off the link of a server that has just been stood down.
//!
//! That server's successors must first get its last log entries, and its link may be full. The requests that
//! fill it are of no use: its clients are about to repeat theirs elsewhere, and its shards take no more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_proto::timeouts::ELECTION_TIMEOUT;
use shoal_proto::{HashMap, NodeId, Time};
use shoal_rpc::Lane;

use crate::front::{Front, Place};

/// By then a handover has succeeded or failed.
const SPAN: Duration = ELECTION_TIMEOUT;
/// A connection with less under way is sooner drained than dialled again.
const BACKLOG_BYTES: usize = 32 << 10;

/// Until when each server that is stood down has the right of way.
#[derive(Default)]
pub struct RightOfWay(BTreeMap<NodeId, Time>);

impl RightOfWay {
    /// Returns false if `server` has had it since it was stood down.
    pub fn grant(&mut self, now: Time, server: NodeId) -> bool {
        let is_new = !self.0.contains_key(&server);
        self.0.entry(server).or_insert(now + SPAN);
        is_new
    }

    pub fn forget_all_but(&mut self, stood_down: &BTreeSet<NodeId>) {
        self.0.retain(|server, _| stood_down.contains(server));
    }

    pub fn bars(&self, now: Time, link: [NodeId; 2]) -> bool {
        link[0] != link[1] && link.iter().any(|end| self.0.get(end).is_some_and(|it| now < *it))
    }

    /// The barred connections of the relay `me` that have a backlog of requests.
    pub fn obstacles(&self, now: Time, me: NodeId, front: &Front) -> Vec<(NodeId, Lane)> {
        let mut bytes = HashMap::<_, usize>::default();
        for held in front.select(|_, _| true).into_iter().filter_map(|key| front.get(key)) {
            if let Place::With(leader) = held.place
                && self.bars(now, [me, leader])
            {
                *bytes.entry((leader, held.lane)).or_default() += held.request.len();
            }
        }
        bytes.into_iter().filter(|(_, bytes)| *bytes >= BACKLOG_BYTES).map(|it| it.0).collect()
    }
}

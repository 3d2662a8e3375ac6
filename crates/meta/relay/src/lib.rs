//! The routing inside a metadata server.
//!
//! Every metadata server plays two parts. As the **relay** of the sessions connected to it, it
//! holds their requests, passes them to the shards' leaders in batches, and passes them again when
//! a leader changes (`front`). As a **leader** it remembers the way back for each reply and recall
//! (`back`). The `router` joins the two, and the `driver` gives it connections and time.
//! The driver serves datagrams, and a session that keeps `reading`, on threads that no burst uses.
//! A relay also grants its sessions `credit` for their file data, batches their `renewals`, and has a
//! crowd that asks one question `sharing` one request.
//!
//! Only which requests share is needed for safety: any message may be lost, repeated or sent to the wrong server.

mod accusers;
mod back;
mod backlogs;
mod credit;
mod crowds;
mod driver;
mod front;
mod hop;
mod leaders;
mod linger;
mod manager_contact;
mod reading;
mod renewals;
mod router;
mod sharing;
mod wiring;

use std::sync::Arc;

use bytes::Bytes;
use shoal_proto::flow::{Flow, JobId};
use shoal_proto::load::{CreditLevel, Delay};
use shoal_proto::lock::{Recall, Releases, Renewal, Renewed};
use shoal_proto::map::{ClusterMap, Fences};
use shoal_proto::meta::{FromShard, Refusal, Reply, Request, Rider, Share};
use shoal_proto::{NodeId, SessionId, ShardId, Term};
use shoal_rpc::{Endpoint, Listener};
use tokio_util::task::AbortOnDropHandle;

pub use crate::accusers::ACCUSATION_PERIOD;
pub use crate::backlogs::Backlog;
use crate::driver::Driver;
use crate::router::Emitted;

/// The replicas on this server.
pub trait Shards: Send + Sync + 'static {
    /// Must not wait. Refuses with `NotLeader` if the shard is not here, and with `Overloaded` if
    /// its queue is full.
    fn deliver(&self, shard: ShardId, input: Inbound) -> Result<(), Refusal>;

    /// This server is stood down, though its own map may not say so yet. Must not wait.
    fn stand_down(&self) {}

    /// What was sent to this shard before now may be lost, and what is sent next will not. Must not wait.
    fn note_new_leader(&self, _shard: ShardId) {}

    /// Whether they take root for nobody.
    fn squashes_root(&self) -> bool {
        false
    }
}

/// What a relay has for a shard on this server.
#[derive(Debug)]
pub enum Inbound {
    Request(SessionId, Request, Flow),
    /// A request that the riders have made too.
    Shared(SessionId, Request, Flow, Vec<Rider>),
    Release(SessionId, Releases),
    /// From the sessions of this relay.
    Renew(NodeId, Vec<Renewal>),
    /// A recall may not have reached this session, for no fault of its own.
    OutOfReach(SessionId),
    /// A server has fallen silent, and its sessions may not have found another relay yet.
    RelayMissing,
    /// From this other shard.
    Peer(ShardId, Bytes),
}

/// What a shard on this server has for its relay.
#[derive(Debug)]
pub enum Outbound {
    Client(SessionId, FromShard),
    /// A reply that also answers riders.
    Shared(SessionId, Reply, Vec<Share>),
    /// To a session that may be anywhere, and so by way of every relay.
    Broadcast(SessionId, Recall),
    /// To the relay that asked.
    Renewed(NodeId, Vec<Renewed>),
    /// To the leader of this other shard.
    Peer(ShardId, Bytes),
    /// Asks for [`Inbound::RelayMissing`], if that holds.
    CheckRelays,
    /// This server's replica is ready for requests.
    Leading(Term),
    /// It no longer is.
    Following,
}

/// Runs until the last clone is dropped. Its methods may be called from any thread.
#[derive(Clone)]
pub struct Relay {
    driver: Arc<Driver>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl Relay {
    /// The window of credit for file data never shrinks below `credit_window` bytes. When more than
    /// `lone_askers` sessions ask one question at once, the rest share a request.
    ///
    /// # Panics
    ///
    /// If `endpoint` is not a server's.
    pub fn start(
        endpoint: &Endpoint,
        listener: &Listener,
        shards: Arc<dyn Shards>,
        credit_window: u64,
        lone_askers: usize,
    ) -> Self {
        let driver = Driver::new(endpoint, listener, shards, credit_window, lone_askers);
        let task = AbortOnDropHandle::new(tokio::spawn(driver.clone().run(listener)));
        Self { driver, _task: Arc::new(task) }
    }

    /// Sends on what `shard` has put out in one turn.
    pub fn dispatch(&self, shard: ShardId, outputs: impl IntoIterator<Item = Outbound>) {
        // Encoded here, so that the router is not locked meanwhile.
        let outputs: Vec<_> = outputs.into_iter().map(Emitted::from).collect();
        if !outputs.is_empty() {
            self.driver.turn(|router, now| {
                outputs.into_iter().for_each(|output| router.emit(now, shard, output))
            });
        }
    }

    pub fn set_map(&self, map: Arc<ClusterMap>) {
        self.driver.set_map(&map);
    }

    /// Those of the shards for which no leader has lately announced itself.
    pub fn unled(&self, shards: impl Iterator<Item = ShardId>) -> Vec<ShardId> {
        self.driver.turn(|router, now| shards.filter(|&it| !router.hears_leader(now, it)).collect())
    }

    /// Each shard's leader, and how far it has come with this relay's creates and commits. In no order.
    pub fn backlogs(&self) -> Vec<(ShardId, NodeId, Backlog)> {
        self.driver.turn(|router, _| router.backlogs().collect())
    }

    /// The job of which most sessions here have begun to write together, and how many they are.
    pub fn largest_crowd(&self) -> Option<(JobId, usize)> {
        self.driver.turn(|router, now| router.credit().crowds.largest(now))
    }

    /// How many commits wait at this server's shards, up to `most`.
    pub fn commits_at_shards(&self, most: usize) -> usize {
        self.driver.turn(|router, _| router.commits_at_shards(most))
    }

    /// Tells a server that it is behind. This needs level 6, and is to be repeated in each [`ACCUSATION_PERIOD`].
    pub fn accuse(&self, server: NodeId) {
        self.driver.turn(|router, now| router.accuse(now, server));
    }

    /// The share of the other relays that say that this server is behind. While most do, sessions whose data has yet
    /// to come are sent to them.
    pub fn accused_by(&self) -> f64 {
        self.driver.turn(|router, now| router.accused_by(now))
    }

    /// How many sessions are connected.
    pub fn clients(&self) -> usize {
        self.driver.turn(|router, _| router.wires.clients())
    }

    /// How its credit stands, and how long sessions have waited for it.
    pub fn credit(&self) -> (CreditLevel, Delay) {
        self.driver.turn(|router, _| (router.credit().level(), router.credit().waited))
    }

    /// The sessions that have sent anything since this was last called.
    pub fn take_heartbeats(&self) -> Vec<SessionId> {
        self.driver.turn(|router, _| router.take_heard())
    }

    /// To be called after every heartbeat that the managers answer. Without, sessions soon turn
    /// to other relays, unless most of those go unanswered too.
    pub fn manager_answered(&self, fences: Arc<Fences>) {
        self.driver.turn(|router, now| router.manager_answered(now, fences));
    }
}

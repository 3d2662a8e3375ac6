//! Gives a [`Retrier`] real connections, and tells it what they bring.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_config::RoutePolicy;
use shoal_proto::codec::{self, Malformed};
use shoal_proto::manager::Request;
use shoal_proto::map::{ClusterMap, MapUpdate};
use shoal_proto::meta::{Refusal, Reply};
use shoal_proto::relay::{FromRelay, ToRelay};
use shoal_proto::timeouts::{CONNECTION_TIMEOUT, EVICTION_TIMEOUT};
use shoal_proto::{NodeId, SessionId, Time};
use shoal_rpc::{
    Closed, Connection, DialError, Endpoint, Exchange, Frame, Identity, Lane, Outbox, Target,
};
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::credit::Account;
use crate::lease::SessionLease;
use crate::links::SETTLED;
use crate::retrier::{Retrier, Wires};
use crate::{Managers, Notice, Notices};

/// Notices beyond this are dropped. Shards repeat their recalls, and a lease may always lapse.
const QUEUED_NOTICES: usize = 1024;
/// Requests beyond this wait and are offered again.
const OUTBOX_BYTES: usize = 32 << 20;

/// What a session's callers, connections and keeper share.
pub struct Shared {
    pub id: SessionId,
    pub endpoint: Endpoint,
    pub managers: Managers,
    pub map: Mutex<Arc<ClusterMap>>,
    pub ended: CancellationToken,
    /// Told when a call becomes due sooner than the keeper thinks.
    pub rescheduled: Notify,
    /// Set when a relay answers that a heartbeat keeps the session from eviction.
    pub is_vouched_for: AtomicBool,
    /// Whether a server that we are connected to, or last were, takes root for nobody.
    pub is_root_squashed: AtomicBool,
    pub lease: Mutex<SessionLease>,
    pub sent: AtomicU64,
    /// Told of a new connection, map or lease. It wakes its waiters in order, where a `watch` would
    /// draw lots, and a simulation would then not replay.
    changed: Notify,
    /// Dropped when the session ends, and with it every connection, waiter and recall to come.
    retrier: Mutex<Option<Retrier<Connections>>>,
}

pub struct Connections {
    shared: Weak<Shared>,
    notices: mpsc::Sender<Notice>,
    lines: SmallVec<[Line; 1]>,
    /// With the task that reads it, from the first datagram on.
    exchange: Option<(Arc<Exchange>, AbortOnDropHandle<()>)>,
    runtime: Handle,
    unreported: u64,
}

struct Line {
    server: NodeId,
    outbox: Outbox,
    /// `None` until it has said.
    squashes_root: Option<bool>,
    _task: AbortOnDropHandle<()>,
}

impl Shared {
    /// `None` if the map has no metadata server.
    pub fn start(
        id: SessionId,
        endpoint: Endpoint,
        managers: Managers,
        policy: RoutePolicy,
        map: Arc<ClusterMap>,
    ) -> Option<(Arc<Self>, Notices)> {
        let (now, seed) = (endpoint.env().now(), endpoint.env().random());
        let shared = Arc::new(Self {
            id,
            endpoint,
            managers,
            map: Mutex::new(map.clone()),
            ended: CancellationToken::new(),
            rescheduled: Notify::new(),
            is_vouched_for: false.into(),
            is_root_squashed: false.into(),
            lease: Mutex::new(SessionLease::new(now)),
            sent: 0.into(),
            changed: Notify::new(),
            retrier: Mutex::new(None),
        });
        let (notices, noticed) = mpsc::channel(QUEUED_NOTICES);
        let wires = Connections {
            shared: Arc::downgrade(&shared),
            notices,
            lines: SmallVec::new(),
            exchange: None,
            runtime: Handle::current(),
            unreported: 0,
        };
        // Locked first, since the retrier's connections start to report at once.
        let mut retrier = shared.retrier.lock();
        *retrier = Some(Retrier::new(now, id, map, policy, seed, wires)?);
        drop(retrier);
        Some((shared, Notices(noticed)))
    }

    /// Does nothing once the session has ended. The time is read before anything is sent.
    pub fn with<T>(&self, act: impl FnOnce(&mut Retrier<Connections>, Time) -> T) -> Option<T> {
        let mut retrier = self.retrier.lock();
        let retrier = retrier.as_mut()?;
        let result = act(retrier, self.endpoint.env().now());
        self.sent.fetch_add(std::mem::take(&mut retrier.wires.unreported), Relaxed);
        Some(result)
    }

    pub fn with_account<T>(&self, act: impl FnOnce(&mut Account, Time) -> T) -> Option<T> {
        self.with(|retrier, now| retrier.with_account(now, |account| act(account, now)))
    }

    pub fn end(&self) {
        self.ended.cancel();
        self.retrier.lock().take();
    }

    /// A shard may have evicted us by itself. The others would keep our file locks until the managers have.
    fn end_everywhere(&self) {
        if self.ended.is_cancelled() {
            return;
        }
        self.end();
        let proxies = Managers::by_proxies(&self.endpoint, self.map.lock().proxies());
        let request = Request::EndSession(self.id);
        // If this fails, they evict the session for its silence.
        tokio::spawn(async move { drop(proxies.call_within(EVICTION_TIMEOUT, &request).await) });
    }

    pub async fn connected(&self) {
        self.until(|| self.with(|retrier, _| retrier.is_connected()) != Some(false)).await;
    }

    /// Waits for something to hold of the connections, the map or the lease.
    pub async fn until(&self, holds: impl Fn() -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds() {
                return;
            }
            changed.await;
        }
    }

    pub fn hear_heartbeat(&self, sent: Time, is_vouched_for: bool) {
        self.lease.lock().hear(sent.min(self.endpoint.env().now()), is_vouched_for);
        self.changed.notify_waiters();
    }

    pub fn update_map(&self, update: &MapUpdate) {
        let known = self.map.lock().clone();
        let Some(map) = update.apply(Some(&known)).map(Arc::new) else { return };
        self.with(|retrier, _| {
            if retrier.learn_map(&map) {
                *self.map.lock() = map;
            }
        });
        self.changed.notify_waiters();
    }

    /// Tells the retrier of a connection, unless it has hung up on it and perhaps dialled again.
    fn report(&self, outbox: &Outbox, tell: impl FnOnce(&mut Retrier<Connections>, Time)) {
        self.with(|retrier, now| {
            if retrier.wires.lines.iter().any(|line| line.outbox.is(outbox)) {
                tell(retrier, now);
            }
        });
        self.changed.notify_waiters();
    }

    async fn attend(
        &self,
        server: NodeId,
        mut connection: Connection,
    ) -> Result<Infallible, Closed> {
        let settled = self.endpoint.env().now() + SETTLED;
        let mut was_in_doubt = false;
        loop {
            connection.receive().await?.try_for_each(|frame| self.take(server, frame))?;
            let is_in_doubt = connection.is_in_doubt();
            if std::mem::replace(&mut was_in_doubt, is_in_doubt) || is_in_doubt {
                self.report(connection.outbox(), |retrier, now| {
                    retrier.set_doubt(now, server, is_in_doubt)
                });
            }
            // Extra patience is for a storm. Kept for life, it would lengthen every later stall.
            if self.endpoint.env().now() >= settled {
                connection.set_patience(CONNECTION_TIMEOUT);
            }
        }
    }

    fn hear_relay(&self, server: NodeId, is_safe: bool) {
        self.with(|retrier, now| {
            retrier.hear_answer(now, server);
            if !is_safe {
                retrier.flee(now, server);
            }
        });
    }

    fn take(&self, server: NodeId, frame: Frame) -> Result<(), Malformed> {
        let (head, payload) = frame.open()?;
        match head {
            FromRelay::Reply { leader, needs_credit } => match codec::decode(&payload)? {
                Reply { result: Err(Refusal::Evicted), .. } => self.end_everywhere(),
                reply => {
                    let may_dial = self.endpoint.env().has_spare_connections();
                    self.with(|retrier, now| {
                        retrier.hear_answer(now, server);
                        retrier.heed(reply.seq, needs_credit);
                        retrier.answered(now, leader, reply, may_dial)
                    });
                }
            },
            FromRelay::Credit { bytes, needs_credit } => {
                self.with_account(|account, _| account.receive(bytes, needs_credit));
            }
            FromRelay::Overloaded { seq } => {
                self.with(|retrier, now| retrier.refused(now, seq));
            }
            FromRelay::Recall { shard } => {
                let recall = codec::decode(&payload)?;
                self.with(|retrier, now| {
                    retrier.hear_recall(now, server);
                    retrier.wires.notices.try_send(Notice::Recall(shard, recall))
                });
            }
            FromRelay::Renewed => {
                let renewed = Notice::Renewed(codec::decode(&payload)?);
                self.with(|retrier, _| retrier.wires.notices.try_send(renewed));
            }
            FromRelay::Map => self.update_map(&codec::decode(&payload)?),
            FromRelay::Heartbeat { is_safe, sent } => {
                self.is_vouched_for.fetch_or(is_safe, Relaxed);
                self.hear_relay(server, is_safe);
                self.hear_heartbeat(Time(sent), is_safe);
            }
            FromRelay::StoodDown => self.hear_relay(server, false),
            FromRelay::Stranded => {
                self.with(|retrier, now| retrier.leave(now, server));
            }
            FromRelay::SquashesRoot(squashes) => {
                self.with(|Retrier { wires, .. }, _| {
                    let line = wires.lines.iter_mut().find(|line| line.server == server);
                    line.into_iter().for_each(|line| line.squashes_root = Some(squashes));
                    wires.note_squash();
                });
            }
            FromRelay::Ended => self.end(),
        }
        Ok(())
    }
}

impl Connections {
    fn note_squash(&self) {
        let said = self.lines.iter().filter_map(|line| line.squashes_root).max();
        if let Some((shared, squashes)) = self.shared.upgrade().zip(said) {
            shared.is_root_squashed.store(squashes, Relaxed);
        }
    }

    fn open_exchange(&self, outbox: &Outbox) -> Option<(Arc<Exchange>, AbortOnDropHandle<()>)> {
        let (shared, _entered) = (self.shared.upgrade()?, self.runtime.enter());
        let env = shared.endpoint.env();
        let exchange =
            env.has_spare_connections().then(|| Exchange::beside(env, outbox).ok())??;
        let read = exchange.clone();
        let task = tokio::spawn(async move {
            read.receive(|peer, frame| {
                let Identity::Server(server) = peer else { return };
                let _as_if_lost = shared.take(server, frame);
            })
            .await;
        });
        Some((exchange, AbortOnDropHandle::new(task)))
    }

    fn outbox(&self, server: NodeId) -> Option<&Outbox> {
        self.lines.iter().find(|line| line.server == server).map(|line| &line.outbox)
    }
}

impl Wires for Connections {
    fn dial(&mut self, server: NodeId, target: Target, after: Duration, patience: Duration) {
        let Some(shared) = self.shared.upgrade() else { return };
        let outbox = Outbox::new(OUTBOX_BYTES);
        // It goes ahead of all requests, so the answer is known before anything is cached.
        let _asked_again_on_the_next_connection = outbox.send(&ToRelay::AskSquash, &Bytes::new());
        let queued = outbox.clone();
        let task = tokio::spawn(async move {
            if !after.is_zero() {
                tokio::time::sleep(after).await;
            }
            let fell_silent = match shared
                .endpoint
                .dial(&target, Lane::Session, &queued, patience)
                .await
            {
                Ok(connection) => {
                    shared.report(&queued, |retrier, now| retrier.connected(now, server));
                    let Err(error) = shared.attend(server, connection).await;
                    tracing::debug!(session = %shared.id, %target, %error, "lost a metadata server");
                    matches!(error, Closed::Silent)
                }
                Err(error) => {
                    if error.is_misconfiguration() {
                        tracing::error!(%target, %error, "cannot connect to a metadata server");
                    }
                    matches!(error, DialError::Silent)
                }
            };
            shared.report(&queued, |retrier, now| retrier.lost(now, server, fell_silent));
        });
        self.lines.push(Line {
            server,
            outbox,
            squashes_root: None,
            _task: AbortOnDropHandle::new(task),
        });
    }

    fn hang_up(&mut self, server: NodeId) {
        self.lines.retain(|line| line.server != server);
        self.note_squash();
    }

    fn send(&mut self, server: NodeId, head: ToRelay, payload: &Bytes) -> bool {
        let is_sent = self.outbox(server).is_some_and(|outbox| outbox.send(&head, payload).is_ok());
        self.unreported += u64::from(is_sent);
        is_sent
    }

    fn send_datagram(&mut self, server: NodeId, head: ToRelay, payload: &Bytes) -> bool {
        let Some(outbox) = self.outbox(server).cloned() else { return false };
        self.exchange = self.exchange.take().or_else(|| self.open_exchange(&outbox));
        self.exchange.iter().for_each(|(exchange, _)| exchange.adopt(&outbox));
        let is_sent = outbox.send_datagram(&head, payload);
        self.unreported += u64::from(is_sent);
        is_sent
    }

    fn distrust_datagrams(&mut self, server: NodeId) {
        self.outbox(server).into_iter().for_each(Outbox::distrust_datagrams);
    }

    fn set_expecting(&mut self, server: NodeId, is_expecting: bool) {
        if let Some(outbox) = self.outbox(server) {
            outbox.set_expecting(is_expecting);
        }
    }

    fn reschedule(&mut self) {
        if let Some(shared) = self.shared.upgrade() {
            shared.rescheduled.notify_one();
        }
    }
}

//! A standing connection from one server to another, which is dialled again whenever it breaks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use shoal_proto::Time;
use shoal_proto::codec::Malformed;
use shoal_proto::timeouts::{CONNECTION_TIMEOUT, LINK_PROBE_PERIOD, scale};
use tokio_util::task::AbortOnDropHandle;

use crate::{Backoff, Closed, Connection, Endpoint, Frames, Lane, Outbox, Target, Unsent};

const REDIAL: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
/// Long enough for a new connection to fall silent in its turn.
const PROBATION: Duration = scale(CONNECTION_TIMEOUT, 3, 1);
/// How often an idle link is tried if nobody asks whether it is up. That keeps firewalls from forgetting it.
const KEEPALIVE: Duration = Duration::from_secs(60);

/// Messages arrive in order, but any may be lost. Dropping the link ends it.
pub struct Link {
    outbox: Outbox,
    health: Arc<Health>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Health {
    is_up: AtomicBool,
    /// When a connection last fell silent.
    stalled: Mutex<Option<Time>>,
}

/// What the owner of a two-way [`Link`] is told.
pub enum LinkEvent {
    /// Whatever was sent before now may have been lost, and so may the answers.
    Connected,
    Received(Frames),
}

impl Link {
    /// Holds up to `queue_bytes` of messages that wait to be written.
    pub fn new(endpoint: &Endpoint, target: Target, lane: Lane, queue_bytes: usize) -> Self {
        Self::start(endpoint, target, lane, queue_bytes, LINK_PROBE_PERIOD, |_| Ok(()))
    }

    /// A link whose peer answers. Its owner sends again after a break, so an idle one is rarely tried.
    pub fn two_way(
        endpoint: &Endpoint,
        target: Target,
        lane: Lane,
        queue_bytes: usize,
        handle: impl FnMut(LinkEvent) -> Result<(), Malformed> + Send + 'static,
    ) -> Self {
        Self::start(endpoint, target, lane, queue_bytes, KEEPALIVE, handle)
    }

    fn start(
        endpoint: &Endpoint,
        target: Target,
        lane: Lane,
        queue_bytes: usize,
        ping_period: Duration,
        handle: impl FnMut(LinkEvent) -> Result<(), Malformed> + Send + 'static,
    ) -> Self {
        let (outbox, health) = (Outbox::new(queue_bytes), Arc::<Health>::default());
        let work = maintain(
            endpoint.clone(),
            target,
            lane,
            outbox.clone(),
            health.clone(),
            ping_period,
            handle,
        );
        Self { outbox, health, _task: AbortOnDropHandle::new(tokio::spawn(work)) }
    }

    pub fn send(&self, message: &impl Serialize, payload: Bytes) -> Result<(), Unsent> {
        self.outbox.send(message, &payload)
    }

    pub fn is_up(&self) -> bool {
        self.health.is_up.load(Relaxed)
    }

    /// Whether it is up, and has not fallen silent lately. One that drops large packets is up most
    /// of the time, and carries nothing.
    pub fn is_sound(&self, now: Time) -> bool {
        self.is_up() && self.health.stalled.lock().is_none_or(|at| now >= at + PROBATION)
    }

    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }
}

async fn maintain(
    endpoint: Endpoint,
    target: Target,
    lane: Lane,
    outbox: Outbox,
    health: Arc<Health>,
    ping_period: Duration,
    mut handle: impl FnMut(LinkEvent) -> Result<(), Malformed>,
) {
    let (mut redial, mut has_complained) = (REDIAL, false);
    loop {
        match endpoint.dial(&target, lane, &outbox, CONNECTION_TIMEOUT).await {
            Ok(connection) => {
                health.is_up.store(true, Relaxed);
                let Err(error) = attend(connection, ping_period, &mut handle).await;
                health.is_up.store(false, Relaxed);
                if matches!(error, Closed::Silent) {
                    *health.stalled.lock() = Some(endpoint.env().now());
                }
                tracing::info!(%target, ?lane, %error, "lost a link");
                (redial, has_complained) = (REDIAL, false);
            }
            Err(error) if error.is_news() && !has_complained => {
                tracing::error!(%target, ?lane, %error, "cannot connect");
                has_complained = true;
            }
            Err(error) => tracing::debug!(%target, ?lane, %error, "cannot connect"),
        }
        // Old messages would only hold up new ones.
        outbox.clear();
        tokio::time::sleep(redial.next(endpoint.env())).await;
    }
}

async fn attend(
    mut connection: Connection,
    ping_period: Duration,
    handle: &mut impl FnMut(LinkEvent) -> Result<(), Malformed>,
) -> Result<std::convert::Infallible, Closed> {
    handle(LinkEvent::Connected)?;
    loop {
        match tokio::time::timeout(ping_period, connection.receive()).await {
            Ok(frames) => handle(LinkEvent::Received(frames?))?,
            Err(_) => connection.ping(),
        }
    }
}

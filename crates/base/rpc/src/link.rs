//! A standing connection from one server to another, which is dialled again whenever it breaks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use shoal_proto::codec::Malformed;
use shoal_proto::timeouts::{CONNECTION_TIMEOUT, LINK_PROBE_PERIOD};
use tokio_util::task::AbortOnDropHandle;

use crate::{Backoff, Closed, Connection, Endpoint, Frames, Lane, Outbox, Target, Unsent};

const REDIAL: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));

/// Messages arrive in order, but any may be lost. Dropping the link ends it.
pub struct Link {
    outbox: Outbox,
    is_up: Arc<AtomicBool>,
    _task: AbortOnDropHandle<()>,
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
        Self::two_way(endpoint, target, lane, queue_bytes, |_| Ok(()))
    }

    /// A link whose peer answers.
    pub fn two_way(
        endpoint: &Endpoint,
        target: Target,
        lane: Lane,
        queue_bytes: usize,
        handle: impl FnMut(LinkEvent) -> Result<(), Malformed> + Send + 'static,
    ) -> Self {
        let (outbox, is_up) = (Outbox::new(queue_bytes), Arc::new(AtomicBool::new(false)));
        let work = maintain(endpoint.clone(), target, lane, outbox.clone(), is_up.clone(), handle);
        Self { outbox, is_up, _task: AbortOnDropHandle::new(tokio::spawn(work)) }
    }

    pub fn send(&self, message: &impl Serialize, payload: Bytes) -> Result<(), Unsent> {
        self.outbox.send(message, &payload)
    }

    /// Waits until the queue has room.
    pub async fn ready(&self) {
        self.outbox.ready().await;
    }

    pub fn is_up(&self) -> bool {
        self.is_up.load(Relaxed)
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
    is_up: Arc<AtomicBool>,
    mut handle: impl FnMut(LinkEvent) -> Result<(), Malformed>,
) {
    let (mut redial, mut has_complained) = (REDIAL, false);
    loop {
        match endpoint.dial(&target, lane, &outbox, CONNECTION_TIMEOUT).await {
            Ok(connection) => {
                is_up.store(true, Relaxed);
                let Err(error) = attend(connection, &mut handle).await;
                is_up.store(false, Relaxed);
                tracing::info!(%target, ?lane, %error, "lost a link");
                (redial, has_complained) = (REDIAL, false);
            }
            Err(error) if error.is_misconfiguration() && !has_complained => {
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
    handle: &mut impl FnMut(LinkEvent) -> Result<(), Malformed>,
) -> Result<std::convert::Infallible, Closed> {
    handle(LinkEvent::Connected)?;
    loop {
        match tokio::time::timeout(LINK_PROBE_PERIOD, connection.receive()).await {
            Ok(frames) => handle(LinkEvent::Received(frames?))?,
            Err(_) => connection.ping(),
        }
    }
}

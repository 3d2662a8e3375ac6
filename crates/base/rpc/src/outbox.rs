//! The bounded queue of frames that wait for a connection.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};
use std::task::Waker;
use std::{mem, slice};

use bytes::Bytes;
use crc32fast::Hasher;
use parking_lot::Mutex;
use serde::Serialize;
use shoal_proto::codec;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::connection::Wire;
use crate::datagrams::Track;
use crate::frame::{HEADER_BYTES, Header, MAX_FRAME_BYTES};

/// A payload up to this long is cheaper to copy than to pass to the kernel apart.
const COPIED_BYTES: usize = 2048;
/// A payload up to this long is cheaper to sum after its head than to sum apart and combine.
const SUMMED_IN_PLACE_BYTES: usize = 8 << 10;
/// More than this is a batch, whose sender is busy and has better things to do than write it.
const AT_ONCE_BYTES: usize = 6 << 10;

/// Why a frame was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsent {
    #[error("the queue to the peer is full")]
    Full,
    #[error("the connection is closed")]
    Closed,
    #[error("the message is longer than a frame")]
    TooLarge,
}

/// The sending side of a connection, for any thread to use. It may be filled before the connection
/// is made, and outlive it to serve the next.
#[derive(Clone)]
pub struct Outbox(Arc<Shared>);

struct Shared {
    queue: Mutex<Queue>,
    /// Told when the queue is emptied or closed.
    changed: Notify,
    track: OnceLock<Arc<Track>>,
}

#[derive(Default)]
struct Queue {
    chunks: VecDeque<Bytes>,
    /// Follows `chunks`.
    tail: Vec<u8>,
    bytes: usize,
    limit: usize,
    is_due: bool,
    is_expecting: bool,
    is_closed: bool,
    connection: Option<Waker>,
    wire: Weak<Mutex<Wire>>,
}

/// A payload, and its checksum if that is too much work to do under the queue's lock.
struct Payload<'a> {
    parts: &'a [Bytes],
    checksum: Option<Hasher>,
}

impl<'a> Payload<'a> {
    fn new(parts: &'a [Bytes]) -> Self {
        let mut payload = Self { parts, checksum: None };
        if payload.len() > SUMMED_IN_PLACE_BYTES {
            payload.checksum = Some(payload.add_to(Hasher::new()));
        }
        payload
    }

    fn len(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    fn add_to(&self, mut checksum: Hasher) -> Hasher {
        match &self.checksum {
            Some(own) => checksum.combine(own),
            None => self.parts.iter().for_each(|part| checksum.update(part)),
        }
        checksum
    }
}

impl Queue {
    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push_back(mem::take(&mut self.tail).into());
        }
    }

    fn append(&mut self, head: &impl Serialize, payload: &Payload<'_>) -> Result<(), Unsent> {
        if self.is_closed {
            return Err(Unsent::Closed);
        }
        if self.bytes >= self.limit {
            return Err(Unsent::Full);
        }
        let start = self.tail.len();
        self.tail.reserve(128);
        self.tail.extend([0; HEADER_BYTES]);
        codec::encode_into(head, &mut self.tail);
        let length = self.tail.len() - start - HEADER_BYTES + payload.len();
        assert!(length > 0, "an empty frame would be taken for a sign of life");
        if length > MAX_FRAME_BYTES {
            self.tail.truncate(start);
            return Err(Unsent::TooLarge);
        }
        let (room, head) = self.tail[start..].split_at_mut(HEADER_BYTES);
        let mut checksum = Hasher::new();
        checksum.update(head);
        let header =
            Header { length: length as u32, checksum: payload.add_to(checksum).finalize() };
        room.copy_from_slice(&header.encode());
        self.bytes += HEADER_BYTES + length;
        for part in payload.parts {
            if part.len() <= COPIED_BYTES {
                self.tail.extend_from_slice(part);
            } else {
                self.seal_tail();
                self.chunks.push_back(part.clone());
            }
        }
        Ok(())
    }
}

/// What a connection finds when it looks at its outbox.
pub(crate) struct Orders {
    pub is_due: bool,
    pub is_expecting: bool,
    pub is_closed: bool,
}

impl Outbox {
    /// Takes frames while it holds less than `limit` bytes, so any one frame fits. The connection
    /// may hold as much again while it writes.
    pub fn new(limit: usize) -> Self {
        let queue = Mutex::new(Queue { limit, ..Queue::default() });
        Self(Arc::new(Shared { queue, changed: Notify::new(), track: OnceLock::new() }))
    }

    pub fn set_limit(&self, limit: usize) {
        self.0.queue.lock().limit = limit;
    }

    pub fn send(&self, head: &impl Serialize, payload: &Bytes) -> Result<(), Unsent> {
        self.send_parts(head, slice::from_ref(payload))
    }

    /// As [`Self::send`], for a payload that is in several places. It arrives as one.
    pub fn send_parts(&self, head: &impl Serialize, payload: &[Bytes]) -> Result<(), Unsent> {
        self.send_payload(head, &Payload::new(payload))
    }

    fn send_payload(&self, head: &impl Serialize, payload: &Payload<'_>) -> Result<(), Unsent> {
        self.0.queue.lock().append(head, payload)?;
        self.flush();
        Ok(())
    }

    /// As [`Self::send`], but waits for room.
    pub async fn send_when_ready(
        &self,
        head: &impl Serialize,
        payload: &Bytes,
    ) -> Result<(), Unsent> {
        let payload = Payload::new(slice::from_ref(payload));
        loop {
            match self.send_payload(head, &payload) {
                Err(Unsent::Full) => self.ready().await,
                done => return done,
            }
        }
    }

    /// Queues a frame that stays until the next [`Self::flush`] or [`Self::send`].
    pub fn hold(&self, head: &impl Serialize, payload: &Bytes) -> Result<(), Unsent> {
        let payload = Payload::new(slice::from_ref(payload));
        self.0.queue.lock().append(head, &payload)
    }

    /// Sends a message that may be lost, if an [`Exchange`](crate::Exchange) has adopted this outbox. Returns false
    /// if it is too long, or datagrams are not known to arrive.
    pub fn send_datagram(&self, head: &impl Serialize, payload: &[u8]) -> bool {
        self.track().is_some_and(|track| track.send(head, payload))
    }

    /// An answer is missing, so a dialer sends no more datagrams until one has come.
    pub fn distrust_datagrams(&self) {
        self.track().into_iter().for_each(|track| track.distrust());
    }

    pub(crate) fn track(&self) -> Option<&Arc<Track>> {
        self.0.track.get()
    }

    /// Only for a queue that serves a single connection.
    pub(crate) fn lay(&self, track: Arc<Track>) {
        self.0.track.get_or_init(|| track);
    }

    pub fn flush(&self) {
        if !self.write_at_once() {
            self.tell_connection(|queue| queue.is_due = queue.bytes > 0);
        }
    }

    /// For a thread outside the runtime, such as a replica's, waking the connection's task costs
    /// about as much as a small write, and delays it by more.
    fn write_at_once(&self) -> bool {
        if Handle::try_current().is_ok() {
            return false;
        }
        let queue = self.0.queue.lock();
        let is_small = (1..=AT_ONCE_BYTES).contains(&queue.bytes) && !queue.is_due;
        let Some(wire) = is_small.then(|| queue.wire.upgrade()).flatten() else { return false };
        drop(queue);
        wire.try_lock().is_some_and(|mut wire| wire.write_at_once())
    }

    pub(crate) fn attach(&self, wire: Weak<Mutex<Wire>>) {
        self.0.queue.lock().wire = wire;
    }

    /// Says whether the peer owes us something. While it does, its silence is probed.
    pub fn set_expecting(&self, is_expecting: bool) {
        let was_expecting = mem::replace(&mut self.0.queue.lock().is_expecting, is_expecting);
        if is_expecting && !was_expecting {
            self.tell_connection(|_| ());
        }
    }

    /// Whether both are handles on one queue.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Ends the connection, and refuses all further frames.
    pub fn close(&self) {
        self.tell_connection(|queue| queue.is_closed = true);
        self.clear();
    }

    /// Drops what is queued.
    pub fn clear(&self) {
        self.take();
    }

    /// Waits until there is room, or never will be.
    pub async fn ready(&self) {
        self.wait_until(|queue| queue.is_closed || queue.bytes < queue.limit).await;
    }

    pub async fn closed(&self) {
        self.wait_until(|queue| queue.is_closed).await;
    }

    /// `connection` is woken when the orders next change.
    pub(crate) fn orders(&self, connection: &Waker) -> Orders {
        let mut queue = self.0.queue.lock();
        if !queue.connection.as_ref().is_some_and(|known| known.will_wake(connection)) {
            queue.connection = Some(connection.clone());
        }
        let Queue { is_due, is_expecting, is_closed, .. } = *queue;
        Orders { is_due, is_expecting, is_closed }
    }

    /// Unless there are orders, the connection is not woken for any until it has asked again. Returns whether so.
    pub(crate) fn look_away(&self) -> bool {
        let mut queue = self.0.queue.lock();
        let is_idle = queue.bytes == 0 && !queue.is_closed;
        queue.connection.take_if(|_| is_idle);
        is_idle
    }

    pub(crate) fn take(&self) -> VecDeque<Bytes> {
        let mut queue = self.0.queue.lock();
        let was_full = queue.bytes >= queue.limit || queue.is_closed;
        queue.seal_tail();
        (queue.bytes, queue.is_due) = (0, false);
        let chunks = mem::take(&mut queue.chunks);
        drop(queue);
        if was_full {
            self.0.changed.notify_waiters();
        }
        chunks
    }

    fn tell_connection(&self, change: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.queue.lock();
        change(&mut queue);
        let connection = queue.connection.take();
        drop(queue);
        if let Some(connection) = connection {
            connection.wake();
        }
    }

    async fn wait_until(&self, holds: impl Fn(&Queue) -> bool) {
        loop {
            let changed = self.0.changed.notified();
            if holds(&self.0.queue.lock()) {
                return;
            }
            changed.await;
        }
    }
}

//! A second way between the two ends of a session's connection, for a question and its answer.
//!
//! On a connection that is seldom used, TCP acknowledges each answer in a packet of its own. Datagrams spare that
//! third packet. Any may be lost or repeated, and the network may pass none, so the dialer first sends a *probe* of the
//! greatest length, and uses them once it has been echoed. An encrypted connection has no datagrams.
//!
//! A datagram is its connection's id, a count, a [`Kind`], a body, and a tag under a key from the handshake.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use serde::Serialize;
use shoal_proto::{HashMap, codec};
use tokio::io::ReadBuf;
use tokio::time::Instant;

use crate::{Datagrams, Env, Frame, Identity, Outbox, Path, Sender, Thread};

/// Fits a jumbo frame.
const MOST_BYTES: usize = 8900;
const TAG_BYTES: usize = 16;
/// The pause after a first probe, and the longest that it grows to while none is echoed.
const PROBE_PAUSE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(30));

#[derive(Clone, Copy)]
enum Kind {
    Probe,
    Echo,
    Question,
    Answer,
}

/// A server's or a session's socket, and the connections whose datagrams it carries.
pub struct Exchange {
    socket: Box<dyn Datagrams>,
    tracks: Mutex<HashMap<u64, Weak<Track>>>,
}

/// One connection's datagrams.
pub(crate) struct Track {
    id: u64,
    key: [u8; 32],
    peer: Identity,
    is_dialer: bool,
    exchange: OnceLock<Arc<Exchange>>,
    state: Mutex<State>,
}

struct State {
    /// At the acceptor, where the newest datagram came from. So nobody can draw answers elsewhere by a replay.
    to: Sender,
    /// The length of a probe. The acceptor sends nothing before it has had one.
    most_bytes: usize,
    sent: u64,
    newest: u64,
    /// The dialer has been answered since it last missed an answer.
    is_trusted: bool,
    next_probe: (Instant, Duration),
    was_heard: bool,
}

impl Exchange {
    /// A server's, on the port of its listener, for the gathering thread to read. Its sessions can do without.
    pub fn listen(env: &Env, address: SocketAddr) -> Option<Arc<Self>> {
        let gathering = env.thread(Thread::Gathering);
        let _watched_there = gathering.enter();
        let warn = |error: &_| tracing::warn!(%address, %error, "cannot take datagrams");
        env.net().bind(address).inspect_err(warn).ok().map(Self::new)
    }

    /// A session's, of the kind that reaches the other end of `outbox`.
    pub fn beside(env: &Env, outbox: &Outbox) -> io::Result<Arc<Self>> {
        let track = outbox.track().ok_or(io::ErrorKind::Unsupported)?;
        let peer = track.state.lock().to.address;
        env.net().bind_for(peer).map(Self::new)
    }

    fn new(socket: Box<dyn Datagrams>) -> Arc<Self> {
        Arc::new(Self { socket, tracks: Mutex::default() })
    }

    /// From now on it carries that connection's datagrams, if it has any.
    pub fn adopt(self: &Arc<Self>, outbox: &Outbox) {
        let Some(track) = outbox.track() else { return };
        track.exchange.get_or_init(|| {
            self.tracks.lock().insert(track.id, Arc::downgrade(track));
            self.clone()
        });
    }

    /// Passes on each message that is proved to be from an adopted connection's peer, and drops all else.
    pub async fn receive(&self, mut take: impl FnMut(Identity, Frame)) {
        let mut buffer = vec![0; MOST_BYTES];
        loop {
            let mut buffer = ReadBuf::new(&mut buffer);
            let from = poll_fn(|cx| self.socket.poll_receive(cx, &mut buffer)).await;
            let id = buffer.filled().try_get_u64_le().unwrap_or_default();
            let track = self.tracks.lock().get(&id).and_then(Weak::upgrade);
            if let Some(track) = track
                && let Some(body) = track.open(buffer.filled(), from)
            {
                take(track.peer, Frame::new(Bytes::copy_from_slice(body)));
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}

impl Track {
    pub fn new(key: [u8; 32], peer: Identity, path: Path, is_dialer: bool) -> Arc<Self> {
        let id = (&blake3::keyed_hash(&key, &[]).as_bytes()[..]).get_u64_le();
        let state = State {
            to: Sender { address: path.peer, socket: 0 },
            most_bytes: if is_dialer { path.packet_bytes.min(MOST_BYTES) } else { 0 },
            sent: 0,
            newest: 0,
            is_trusted: !is_dialer,
            next_probe: (Instant::now(), PROBE_PAUSE.0),
            was_heard: false,
        };
        Arc::new(Self { id, key, peer, is_dialer, exchange: OnceLock::new(), state: state.into() })
    }

    /// Returns false if the message must go by the connection instead.
    pub fn send(&self, head: &impl Serialize, payload: &[u8]) -> bool {
        let state = &mut *self.state.lock();
        if !state.is_trusted {
            let (now, (due, pause)) = (Instant::now(), state.next_probe);
            if now >= due {
                state.next_probe = (now + pause, PROBE_PAUSE.1.min(pause * 2));
                self.send_longest(state, Kind::Probe);
            }
            return false;
        }
        let kind = if self.is_dialer { Kind::Question } else { Kind::Answer };
        payload.len() < state.most_bytes
            && self.send_body(state, kind, |datagram| {
                codec::encode_into(head, datagram);
                datagram.put_slice(payload);
            })
    }

    pub fn distrust(&self) {
        self.state.lock().is_trusted = false;
    }

    /// Whether a datagram has come since this was last asked.
    pub fn take_heard(&self) -> bool {
        std::mem::take(&mut self.state.lock().was_heard)
    }

    /// Returns where they went until now.
    #[cfg(test)]
    pub fn redirect(&self, to: SocketAddr) -> SocketAddr {
        std::mem::replace(&mut self.state.lock().to.address, to)
    }

    fn send_longest(&self, state: &mut State, kind: Kind) {
        let length = state.most_bytes.saturating_sub(TAG_BYTES);
        self.send_body(state, kind, |datagram| datagram.resize(length, 0));
    }

    fn send_body(&self, state: &mut State, kind: Kind, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let Some(exchange) = self.exchange.get() else { return false };
        state.sent += 1;
        let mut datagram = Vec::with_capacity(1500);
        datagram.put_u64_le(self.id);
        datagram.put_u64_le(state.sent);
        datagram.put_u8(kind as u8);
        write(&mut datagram);
        datagram.extend(self.tag(&datagram).to_le_bytes());
        datagram.len() <= state.most_bytes && exchange.socket.send(&datagram, state.to).is_ok()
    }

    /// The message in a datagram, if it is genuine and has one.
    fn open<'a>(&self, datagram: &'a [u8], from: Sender) -> Option<&'a [u8]> {
        let (mut body, tag) = datagram.split_last_chunk()?;
        if self.tag(body) != u128::from_le_bytes(*tag) {
            return None;
        }
        let (_id, count) = (body.try_get_u64_le().ok()?, body.try_get_u64_le().ok()?);
        let kinds = [Kind::Probe, Kind::Echo, Kind::Question, Kind::Answer];
        let kind = *kinds.get(usize::from(body.try_get_u8().ok()?))?;
        if self.is_dialer != matches!(kind, Kind::Echo | Kind::Answer) {
            return None;
        }
        let state = &mut *self.state.lock();
        if self.is_dialer {
            (state.is_trusted, state.next_probe.1) = (true, PROBE_PAUSE.0);
        } else if count > state.newest {
            (state.newest, state.to, state.was_heard) = (count, from, true);
        }
        if let Kind::Probe = kind {
            state.most_bytes = datagram.len();
            self.send_longest(state, Kind::Echo);
        }
        matches!(kind, Kind::Question | Kind::Answer).then_some(body)
    }

    /// A number, so that comparing two takes constant time.
    fn tag(&self, bytes: &[u8]) -> u128 {
        (&blake3::keyed_hash(&self.key, bytes).as_bytes()[..]).get_u128_le()
    }
}

impl Drop for Track {
    fn drop(&mut self) {
        if let Some(exchange) = self.exchange.get() {
            exchange.tracks.lock().remove(&self.id);
        }
    }
}

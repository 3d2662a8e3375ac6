//! Connections that behave as TCP's do: each keeps its order, and a cut only holds its bytes up.
//! Each has delays of its own, so messages on different ones overtake each other.

mod datagrams;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use fastrand::Rng;
use parking_lot::Mutex;
use shoal_rpc::{Accept, BoxFuture, Datagrams, Net, Path, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::datagrams::Post;
use super::{Host, Millis};

/// The most that one packet carries, where that matters.
const PACKET_BYTES: usize = 9000;
/// The most that one connection sends through a capped link before the next has its turn.
const TURN_BYTES: usize = 32 << 10;
/// Linux's least retransmission timeout, which doubles with each loss in a row.
const LEAST_RTO: Millis = 200;

/// What is wrong with a link that is not cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Impairment {
    /// Packets of more bytes are dropped, as with a wrong MTU.
    LargerThan(usize),
    /// So many packets in a hundred are dropped.
    Loss(u8),
    /// Only connections pass, as through a firewall.
    #[cfg(test)]
    NoDatagrams,
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

/// The two directions of a connection differ in the lowest bit.
type PipeId = u64;

/// A write that was held up.
#[derive(Clone)]
pub struct Hiccup {
    pub from: Host,
    pub during: Range<Millis>,
    /// It then came to a cut, and did not arrive.
    pub met_cut: bool,
    to: Host,
}

struct State {
    rng: Rng,
    now: Arc<AtomicU64>,
    /// One write in this many is held up for a long time.
    hiccup_odds: u32,
    /// When each such write was sent, by when and where it is due.
    hiccups: BTreeMap<(Millis, PipeId), Millis>,
    /// Those that are over.
    held_up: Vec<Hiccup>,
    pipes: BTreeMap<PipeId, Pipe>,
    next_pipe: PipeId,
    arrivals: BTreeSet<(Millis, PipeId)>,
    listeners: BTreeMap<String, Backlog>,
    post: Post,
    /// Senders and receivers between which nothing passes.
    cuts: BTreeSet<(Host, Host)>,
    impairments: BTreeMap<(Host, Host), Impairment>,
    caps: BTreeMap<Host, Cap>,
    dark: BTreeSet<Host>,
    digest: u64,
    /// How often each host has been connected to by each other.
    #[cfg(test)]
    connections: BTreeMap<(Host, Host), usize>,
}

/// A host's link of limited bandwidth. Its connections share it fairly, so a small message is prompt
/// however much else waits.
struct Cap {
    bytes_per_milli: u64,
    /// Until when it is taken, outward and inward, counted in bytes since the world began.
    taken: [u64; 2],
}

struct Pipe {
    from: Host,
    to: Host,
    /// An empty segment ends the stream.
    in_flight: VecDeque<(Millis, Bytes)>,
    arrived: VecDeque<Bytes>,
    reader: Option<Waker>,
    is_closed: bool,
    /// How often the first of `in_flight` has been lost.
    losses: u32,
    /// So much has had its turn on a capped link, and arrives next.
    booked: Option<usize>,
}

impl Pipe {
    fn new(from: Host, to: Host) -> Self {
        let (in_flight, arrived) = Default::default();
        Self {
            from,
            to,
            in_flight,
            arrived,
            reader: None,
            is_closed: false,
            losses: 0,
            booked: None,
        }
    }

    /// Takes what is due, as far as it fits in `room`.
    fn pop_due(&mut self, now: Millis, room: &mut usize) -> Option<Bytes> {
        let (_, first) = self.in_flight.front_mut().filter(|(due, _)| *due <= now && *room > 0)?;
        let segment = match first.len() > *room {
            true => first.split_to(*room),
            false => self.in_flight.pop_front()?.1,
        };
        *room -= segment.len();
        Some(segment)
    }
}

struct Backlog {
    host: Host,
    waiting: VecDeque<PipeId>,
    acceptor: Option<Waker>,
}

impl State {
    fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts.contains(&(from, to)) || self.dark.contains(&from) || self.dark.contains(&to)
    }

    /// Whether an impairment takes a packet of this size.
    fn drops(&mut self, from: Host, to: Host, bytes: usize) -> bool {
        match self.impairments.get(&(from, to)) {
            Some(Impairment::LargerThan(most)) => bytes > *most,
            Some(Impairment::Loss(percent)) => self.rng.u8(..100) < *percent,
            _ => false,
        }
    }

    /// Takes the next turn on the capped links of both ends, and says when it is over.
    fn book(&mut self, now: Millis, (from, to): (Host, Host), bytes: usize) -> Option<Millis> {
        let ends = [from, to].into_iter().enumerate().filter_map(|(way, host)| {
            let Cap { bytes_per_milli, taken } = self.caps.get_mut(&host)?;
            taken[way] = taken[way].max(now * *bytes_per_milli) + bytes as u64;
            Some(taken[way] / *bytes_per_milli)
        });
        ends.max()
    }

    fn send(&mut self, id: PipeId, segment: Bytes) {
        let Some(pipe) = self.pipes.get_mut(&id).filter(|pipe| !pipe.is_closed) else { return };
        pipe.is_closed = segment.is_empty();
        let (now, is_hiccup) = (self.now.load(Relaxed), self.rng.u32(..self.hiccup_odds) == 0);
        let due = now + self.rng.u64(1..=if is_hiccup { 400 } else { 2 });
        self.hiccups.extend(is_hiccup.then_some(((due, id), now)));
        if pipe.in_flight.is_empty() {
            self.arrivals.insert((due, id));
        }
        pipe.in_flight.push_back((due, segment));
    }

    /// Closes the end that reads from `incoming`.
    fn close(&mut self, incoming: PipeId) {
        if self.pipes.remove(&incoming).is_some() {
            self.send(incoming ^ 1, Bytes::new());
        }
    }

    fn pipes_to(&self, host: Host) -> Vec<PipeId> {
        self.pipes.iter().filter(|(_, pipe)| pipe.to == host).map(|(id, _)| *id).collect()
    }
}

impl Network {
    pub(super) fn new(rng: Rng, now: Arc<AtomicU64>) -> Self {
        Self(Arc::new(Mutex::new(State {
            rng,
            now,
            hiccup_odds: u32::MAX,
            hiccups: BTreeMap::new(),
            held_up: Vec::new(),
            pipes: BTreeMap::new(),
            next_pipe: 0,
            arrivals: BTreeSet::new(),
            listeners: BTreeMap::new(),
            post: Post::default(),
            cuts: BTreeSet::new(),
            impairments: BTreeMap::new(),
            caps: BTreeMap::new(),
            dark: BTreeSet::new(),
            digest: 0,
            #[cfg(test)]
            connections: BTreeMap::new(),
        })))
    }

    pub(super) fn port(&self, host: Host) -> Arc<dyn Net> {
        Arc::new(Port { network: self.clone(), host })
    }

    pub fn set_hiccup_odds(&self, odds: u32) {
        self.0.lock().hiccup_odds = odds;
    }

    /// The writes between these two that were being held up at `time`.
    pub fn held_up_at(&self, [one, other]: [Host; 2], time: Millis) -> Vec<Hiccup> {
        let held_up = &self.0.lock().held_up;
        let between =
            held_up.iter().filter(|it| [[one, other], [other, one]].contains(&[it.from, it.to]));
        between.filter(|it| it.during.contains(&time)).cloned().collect()
    }

    pub fn set_cut(&self, from: Host, to: Host, is_cut: bool) {
        let cuts = &mut self.0.lock().cuts;
        _ = if is_cut { cuts.insert((from, to)) } else { cuts.remove(&(from, to)) };
    }

    pub fn set_impairment(&self, from: Host, to: Host, impairment: Option<Impairment>) {
        let impairments = &mut self.0.lock().impairments;
        match impairment {
            Some(impairment) => impairments.insert((from, to), impairment),
            None => impairments.remove(&(from, to)),
        };
    }

    /// Caps what a host sends, and what it receives.
    #[cfg(test)]
    pub fn set_bandwidth(&self, host: Host, bytes_per_second: Option<u64>) {
        let caps = &mut self.0.lock().caps;
        match bytes_per_second {
            Some(rate) => caps.insert(host, Cap { bytes_per_milli: rate / 1000, taken: [0; 2] }),
            None => caps.remove(&host),
        };
    }

    /// A dark host neither sends nor receives, as when it has no power.
    pub fn set_dark(&self, host: Host, is_dark: bool) {
        let dark = &mut self.0.lock().dark;
        _ = if is_dark { dark.insert(host) } else { dark.remove(&host) };
    }

    /// Breaks a host's connections, losing what is on its way to it.
    pub fn reset(&self, host: Host) {
        let mut state = self.0.lock();
        for id in state.pipes_to(host) {
            state.pipes[&id].reader.iter().for_each(Waker::wake_by_ref);
            state.close(id);
        }
    }

    pub(super) fn close_all(&self, host: Host) {
        self.0.lock().listeners.remove(&host.address());
        self.reset(host);
    }

    /// A hash of every byte that has arrived anywhere, and when.
    pub fn digest(&self) -> u64 {
        self.0.lock().digest
    }

    #[cfg(test)]
    pub fn connections(&self, from: Host, to: Host) -> usize {
        self.0.lock().connections.get(&(from, to)).copied().unwrap_or(0)
    }

    /// Delivers what is due, and says to whom.
    pub(super) fn deliver(&self) -> Vec<Host> {
        /// How often a sender tries again across a cut.
        const RETRANSMISSION: Millis = 100;
        let state = &mut *self.0.lock();
        let now = state.now.load(Relaxed);
        let mut receivers = state.deliver_datagrams(now);
        while let Some(&(turn_at, id)) = state.arrivals.first().filter(|(due, _)| *due <= now) {
            state.arrivals.pop_first();
            let Some(pipe) = state.pipes.get(&id) else { continue };
            let held_since = state.hiccups.remove(&(turn_at, id));
            let (from, to, met_cut) = (pipe.from, pipe.to, state.is_cut(pipe.from, pipe.to));
            let hiccup = held_since.map(|it| Hiccup { from, to, during: it..turn_at, met_cut });
            state.held_up.extend(hiccup);
            if met_cut {
                state.arrivals.insert((now + state.rng.u64(1..2 * RETRANSMISSION), id));
                continue;
            }
            let (link, due) = ((pipe.from, pipe.to), |it: &&(Millis, Bytes)| it.0 <= now);
            let bytes: usize = pipe.in_flight.iter().take_while(due).map(|(_, it)| it.len()).sum();
            let (booked, turn) = (pipe.booked, TURN_BYTES.min(bytes).max(1));
            let turn_ends = if booked.is_none() { state.book(now, link, turn) } else { None };
            let is_lost = state.drops(link.0, link.1, bytes);
            let pipe = state.pipes.get_mut(&id).expect("it was there just now");
            pipe.booked = turn_ends.map(|_| turn);
            if let Some(end) = turn_ends {
                state.arrivals.insert((end, id));
                continue;
            }
            if is_lost {
                state.arrivals.insert((now + (LEAST_RTO << pipe.losses.min(6)), id));
                pipe.losses += 1;
                continue;
            }
            pipe.losses = 0;
            let is_impaired = state.impairments.contains_key(&link);
            let mut room = if is_impaired { PACKET_BYTES } else { booked.unwrap_or(usize::MAX) };
            while let Some(segment) = pipe.pop_due(now, &mut room) {
                state.digest = xxh3_64_with_seed(&segment, state.digest ^ now);
                pipe.arrived.push_back(segment);
            }
            state
                .arrivals
                .extend(pipe.in_flight.front().map(|(due, _)| (*due.max(&(now + 1)), id)));
            pipe.reader.take().into_iter().for_each(Waker::wake);
            receivers.push(pipe.to);
        }
        receivers
    }
}

/// One host's way into the network.
struct Port {
    network: Network,
    host: Host,
}

impl Port {
    /// `None` while the way there or back is cut.
    fn try_connect(&self, address: &str) -> Option<io::Result<Box<dyn Stream>>> {
        let state = &mut *self.network.0.lock();
        if state.dark.iter().any(|host| host.address() == address) {
            return None;
        }
        let Some(peer) = state.listeners.get(address).map(|backlog| backlog.host) else {
            return Some(Err(ErrorKind::ConnectionRefused.into()));
        };
        if state.is_cut(self.host, peer) || state.is_cut(peer, self.host) {
            return None;
        }
        if state.drops(self.host, peer, 0) || state.drops(peer, self.host, 0) {
            return None;
        }
        #[cfg(test)]
        state.connections.entry((self.host, peer)).and_modify(|count| *count += 1).or_insert(1);
        let incoming = state.next_pipe;
        state.next_pipe += 2;
        for (id, from, to) in [(incoming, peer, self.host), (incoming ^ 1, self.host, peer)] {
            state.pipes.insert(id, Pipe::new(from, to));
        }
        let backlog = state.listeners.get_mut(address).expect("it was there just now");
        backlog.waiting.push_back(incoming ^ 1);
        backlog.acceptor.take().into_iter().for_each(Waker::wake);
        Some(Ok(Box::new(Socket { network: self.network.clone(), incoming })))
    }
}

impl Net for Port {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Accept>> {
        let backlog = Backlog { host: self.host, waiting: VecDeque::new(), acceptor: None };
        self.network.0.lock().listeners.insert(address.to_string(), backlog);
        Ok(Box::new(Self { network: self.network.clone(), host: self.host }))
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let mut pause = Duration::from_millis(1);
            loop {
                tokio::time::sleep(pause).await;
                if let Some(outcome) = self.try_connect(address) {
                    return outcome;
                }
                pause = Duration::from_secs(1);
            }
        })
    }

    fn bind(&self, address: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
        Ok(datagrams::Socket::bind(&self.network, self.host, Some(address)))
    }

    fn bind_for(&self, _: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
        Ok(datagrams::Socket::bind(&self.network, self.host, None))
    }

    fn connection_limit(&self) -> usize {
        20_000
    }
}

impl Accept for Port {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(std::future::poll_fn(|cx| {
            let mut state = self.network.0.lock();
            let backlog = state.listeners.get_mut(&self.host.address()).expect("it is listening");
            backlog.acceptor = Some(cx.waker().clone());
            backlog.waiting.pop_front().map_or(Poll::Pending, |incoming| {
                Poll::Ready(Ok(Box::new(Socket { network: self.network.clone(), incoming }) as _))
            })
        }))
    }
}

struct Socket {
    network: Network,
    incoming: PipeId,
}

impl Stream for Socket {
    fn path(&self) -> Option<Path> {
        let peer = self.network.0.lock().pipes.get(&self.incoming)?.from;
        Some(Path { peer: peer.address().parse().ok()?, packet_bytes: PACKET_BYTES })
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut state = self.network.0.lock();
        let pipe = state.pipes.get_mut(&self.incoming).ok_or(ErrorKind::ConnectionReset)?;
        let Some(segment) = pipe.arrived.front_mut() else {
            pipe.reader = Some(cx.waker().clone());
            return Poll::Pending;
        };
        let count = segment.len().min(buffer.remaining());
        buffer.put_slice(&segment[..count]);
        segment.advance(count);
        pipe.arrived.pop_front_if(|segment| segment.is_empty() && count > 0);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            self.network.0.lock().send(self.incoming ^ 1, Bytes::copy_from_slice(bytes));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.network.0.lock().send(self.incoming ^ 1, Bytes::new());
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.network.0.lock().close(self.incoming);
    }
}

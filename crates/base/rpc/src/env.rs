//! The seams between a node and the world: time, the network and chance.
//!
//! Timers are tokio's, which a simulator pauses and advances.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::{Context, Poll};
use std::time::Duration;

use shoal_proto::{Time, Timestamp};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::Handle;

use crate::threads::Thread;

/// What a method of a trait object returns in place of being `async`.
pub type BoxFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// The kernel's clocks, or a simulator's.
pub trait Clock: Send + Sync {
    /// Never goes back, and counts suspension.
    fn now(&self) -> Time;

    fn wall(&self) -> Timestamp;
}

/// Reliable, ordered bytes in both directions, until it breaks.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    /// From now on the caller's runtime watches it, and not the one that made it.
    fn move_here(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// `None` if no datagram may go beside it.
    fn path(&self) -> Option<Path> {
        None
    }
}

/// The way that a stream takes.
#[derive(Clone, Copy)]
pub struct Path {
    pub peer: SocketAddr,
    /// The most that one packet carries on it.
    pub packet_bytes: usize,
}

/// UDP sockets, or a simulator's.
pub trait Datagrams: Send + Sync {
    /// Never waits, and may be called from any thread.
    fn send(&self, datagram: &[u8], to: Sender) -> io::Result<()>;

    fn poll_receive(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<Sender>;
}

/// The way back for a datagram's answer.
#[derive(Clone, Copy)]
pub struct Sender {
    pub address: SocketAddr,
    /// Which of our sockets it came to.
    pub socket: usize,
}

/// TCP, or a simulator's network.
pub trait Net: Send + Sync {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Accept>>;

    /// Connects to `HOST:PORT`. May never return: the caller sets the limit.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>>;

    /// For the datagrams of a server that listens at `address`.
    fn bind(&self, _address: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// For those of a client, which asks `server` and its like.
    fn bind_for(&self, _server: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// How many connections this process can afford.
    fn connection_limit(&self) -> usize;
}

/// A socket that listens.
pub trait Accept: Send {
    /// Dropping the future loses no connection.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>>;
}

/// One process's world. Clients that share a process should share one, since they share its files.
#[derive(Clone)]
pub struct Env(Arc<World>);

struct World {
    clock: Arc<dyn Clock>,
    net: Arc<dyn Net>,
    threads: fn(Thread) -> Handle,
    seed: [u8; 32],
    draws: AtomicU64,
    connections: AtomicUsize,
}

impl Env {
    /// A world whose chance follows from `seed`, for simulations. It has no threads of its own.
    pub fn new(clock: Arc<dyn Clock>, net: Arc<dyn Net>, seed: u64) -> Self {
        Self::with_secret_seed(
            clock,
            net,
            |_| Handle::current(),
            blake3::hash(&seed.to_le_bytes()).into(),
        )
    }

    pub(crate) fn with_secret_seed(
        clock: Arc<dyn Clock>,
        net: Arc<dyn Net>,
        threads: fn(Thread) -> Handle,
        seed: [u8; 32],
    ) -> Self {
        Self(Arc::new(World { clock, net, threads, seed, draws: 0.into(), connections: 0.into() }))
    }

    pub fn now(&self) -> Time {
        self.0.clock.now()
    }

    pub fn wall(&self) -> Timestamp {
        self.0.clock.wall()
    }

    pub fn random(&self) -> u64 {
        u64::from_le_bytes(self.draw())
    }

    /// Between a half and one and a half times `span`, so that a crowd does not act as one.
    pub fn jitter(&self, span: Duration) -> Duration {
        span / 2 + span.mul_f64(self.random() as f64 / u64::MAX as f64)
    }

    /// Whether there is room for connections that are merely nice to have.
    pub fn has_spare_connections(&self) -> bool {
        self.0.connections.load(Relaxed) < self.0.net.connection_limit() / 2
    }

    pub(crate) fn is_out_of_connections(&self) -> bool {
        self.0.connections.load(Relaxed) >= self.0.net.connection_limit()
    }

    pub fn net(&self) -> &dyn Net {
        &*self.0.net
    }

    /// Runs heartbeats and nothing else, so that a busy process is not taken for a dead one.
    pub fn heartbeat_thread(&self) -> Handle {
        self.thread(Thread::Heartbeats)
    }

    pub fn thread(&self, thread: Thread) -> Handle {
        (self.0.threads)(thread)
    }

    /// Bytes that nobody without the seed can foresee.
    pub fn draw<const N: usize>(&self) -> [u8; N] {
        let draw = self.0.draws.fetch_add(1, Relaxed);
        let hash = blake3::keyed_hash(&self.0.seed, &draw.to_le_bytes());
        *hash.as_bytes().first_chunk().expect("no more than a hash is drawn at once")
    }

    pub(crate) fn count_connection(&self) -> Counted {
        self.0.connections.fetch_add(1, Relaxed);
        Counted(self.clone())
    }
}

/// Counts one connection against the process's limit, until it is dropped.
pub(crate) struct Counted(Env);

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.0.connections.fetch_sub(1, Relaxed);
    }
}

/// Pauses between attempts that double up to a limit, with jitter.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    longest: Duration,
    next: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { longest, next: first }
    }

    pub fn next(&mut self, env: &Env) -> Duration {
        let pause = env.jitter(self.next);
        self.next = self.longest.min(self.next * 2);
        pause
    }
}

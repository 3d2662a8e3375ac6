//! Spreads a process's connections over its networks, and moves them off one that has gone silent.
//!
//! Each server has a home network, in turn, so a client's stripes use all of its links. A connection whose bytes are
//! not acknowledged races a new one on its own network against the others. If another wins, the fault is the
//! network's and not the server's, and the connection is ended long before its timeout. Its owner then dials again.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use nix::libc;
use nix::sys::socket::{Shutdown, shutdown};
use parking_lot::Mutex;
use shoal_config::Network;
use shoal_proto::HashMap;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::system::{HEAD_START, connect_on, first_of};
use crate::{Path, Stream};

/// How often a connection with unacknowledged bytes is looked at.
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// After so many looks without progress it races. One lost packet, or a late acknowledgement, takes less.
const STALLED_LOOKS: u32 = 3;
/// How long a race may take, and how long a connection that has not lost it runs none.
const RACE_LIMIT: Duration = Duration::from_secs(1);
/// How long a network that has lost a race is tried last.
const SHUNNED: Duration = Duration::from_secs(5);
/// About how often a connection that is away from its home network tries to go back.
const RETURN_PERIOD: Duration = Duration::from_secs(10);

pub(crate) struct Rails {
    source: Option<IpAddr>,
    /// Those that share the load come first.
    networks: Vec<Network>,
    sharing: usize,
    state: Mutex<State>,
}

struct State {
    /// It has an entry for each address of a server that has been dialled.
    homes: HashMap<String, usize>,
    /// Processes begin at different networks.
    first_home: usize,
    shunned_until: Vec<Instant>,
}

impl Rails {
    pub fn new(source: Option<IpAddr>, sharing: &[Network], fallbacks: &[Network]) -> Self {
        let sharing = if sharing.is_empty() { &[Network::Advertised] } else { sharing };
        let (networks, [first_home]) =
            ([sharing, fallbacks].concat(), shoal_config::random_bytes());
        let shunned_until = vec![Instant::now(); networks.len()];
        let state =
            State { homes: HashMap::default(), first_home: first_home.into(), shunned_until };
        Self { source, networks, sharing: sharing.len(), state: state.into() }
    }

    pub fn networks(&self) -> &[Network] {
        &self.networks
    }

    pub async fn connect(self: &Arc<Self>, address: &str) -> io::Result<Box<dyn Stream>> {
        if let [only] = &self.networks[..] {
            return Ok(Box::new(connect_on(only, self.source, address).await?));
        }
        let (network, stream) = self.race(&self.order(self.home(address)), address).await?;
        let socket = Arc::new(Mutex::new(Socket { stream, written: 0 }));
        let wrote = Arc::new(Notify::new());
        let (rails, address) = (self.clone(), address.into());
        let watch = Watch {
            rails,
            address,
            network,
            socket: Arc::downgrade(&socket),
            wrote: wrote.clone(),
        };
        tokio::spawn(watch.run());
        Ok(Box::new(Watched { socket, wrote }))
    }

    fn home(&self, address: &str) -> usize {
        let state = &mut *self.state.lock();
        let next = (state.first_home + state.homes.len()) % self.sharing;
        *state.homes.entry(address.into()).or_insert(next)
    }

    /// All networks, the best for a server of this `home` first.
    fn order(&self, home: usize) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.networks.len());
        order[..self.sharing].rotate_left(home);
        order.sort_by_cached_key(|it| self.is_shunned(*it));
        order
    }

    fn is_shunned(&self, network: usize) -> bool {
        Instant::now() < self.state.lock().shunned_until[network]
    }

    fn shun(&self, network: usize) {
        self.state.lock().shunned_until[network] = Instant::now() + SHUNNED;
    }

    /// Prefers the earlier of `order`.
    async fn race(&self, order: &[usize], address: &str) -> io::Result<(usize, TcpStream)> {
        let attempt = |network: usize| {
            let connection = connect_on(&self.networks[network], self.source, address);
            async move { Ok((network, connection.await?)) }
        };
        let attempts = Vec::from_iter(order.iter().copied().map(attempt));
        first_of(attempts.into_iter()).await
    }
}

struct Socket {
    stream: TcpStream,
    written: u64,
}

impl Socket {
    /// How many bytes the peer's kernel has acknowledged, unless that is all of them.
    fn progress(&self) -> Option<u64> {
        let mut waiting: libc::c_int = 0;
        // SAFETY: this request writes one `int`.
        unsafe { libc::ioctl(self.stream.as_raw_fd(), libc::TIOCOUTQ, &mut waiting) };
        (waiting > 0).then(|| self.written.saturating_sub(waiting as u64))
    }
}

/// Judges one connection, for as long as that lives.
struct Watch {
    rails: Arc<Rails>,
    address: String,
    network: usize,
    socket: Weak<Mutex<Socket>>,
    wrote: Arc<Notify>,
}

impl Watch {
    async fn run(self) {
        let must_move = tokio::select! {
            biased;
            is_silent = self.until_silent() => is_silent.is_some(),
            () = self.until_home_is_back() => true,
        };
        if let Some(socket) = self.socket.upgrade().filter(|_| must_move) {
            let _or_it_has_ended = shutdown(socket.lock().stream.as_raw_fd(), Shutdown::Both);
        }
    }

    /// `None` once the connection has ended by itself.
    async fn until_silent(&self) -> Option<()> {
        let (rails, mut last, mut stalled) = (&self.rails, None, 0);
        loop {
            if last.is_none() {
                self.wrote.notified().await;
            }
            let Some(now) = self.socket.upgrade().map(|it| it.lock().progress()) else {
                // The network may pass the small packets of a race, and no others.
                if stalled >= STALLED_LOOKS {
                    rails.shun(self.network);
                }
                return None;
            };
            stalled = if now.is_some() && now == last { stalled + 1 } else { 0 };
            last = now;
            if stalled >= if rails.is_shunned(self.network) { 1 } else { STALLED_LOOKS } {
                if self.loses_race().await {
                    return Some(());
                }
                sleep(RACE_LIMIT).await;
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    async fn loses_race(&self) -> bool {
        let (rails, address) = (&self.rails, &self.address);
        let mut order = rails.order(rails.home(address));
        order.sort_by_key(|it| *it != self.network);
        let Ok(Ok((winner, _))) = timeout(RACE_LIMIT, rails.race(&order, address)).await else {
            return false;
        };
        if winner != self.network {
            if !rails.is_shunned(self.network) {
                let network = String::from(rails.networks[self.network].clone());
                tracing::warn!(
                    network,
                    address,
                    "a network is silent, so its connections move to another"
                );
            }
            rails.shun(self.network);
        }
        winner != self.network
    }

    async fn until_home_is_back(&self) {
        let (rails, address) = (&self.rails, &self.address);
        let home = rails.home(address);
        if home == self.network {
            return std::future::pending().await;
        }
        loop {
            // A cluster's connections must not all move at once.
            let [chance] = shoal_config::random_bytes();
            sleep(RETURN_PERIOD / 2 + RETURN_PERIOD * chance.into() / 256).await;
            let reached =
                timeout(HEAD_START, rails.race(std::slice::from_ref(&home), address)).await;
            if matches!(reached, Ok(Ok(_))) && !rails.is_shunned(home) {
                return;
            }
        }
    }
}

struct Watched {
    socket: Arc<Mutex<Socket>>,
    wrote: Arc<Notify>,
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.wrote.notify_one();
    }
}

impl Stream for Watched {
    fn path(&self) -> Option<Path> {
        self.socket.lock().stream.path()
    }
}

impl AsyncRead for Watched {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket.lock().stream).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let socket = &mut *self.socket.lock();
        let count = ready!(Pin::new(&mut socket.stream).poll_write_vectored(cx, pieces))?;
        socket.written += count as u64;
        self.wrote.notify_one();
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket.lock().stream).poll_shutdown(cx)
    }
}

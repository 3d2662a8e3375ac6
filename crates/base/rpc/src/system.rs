//! The real world: the kernel's clocks, and TCP.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use std::vec::IntoIter;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use nix::time::ClockId;
use shoal_config::Network;
use shoal_proto::{Time, Timestamp};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::rails::Rails;
use crate::{Accept, BoxFuture, Clock, Datagrams, Env, Net, Path, Sender, Stream, threads};

/// The fewest files left for a store, a log and the like, out of what the process may open.
const RESERVED_FILES: u64 = 700;
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
/// Datagrams that find no room are lost. The kernel lowers this to `net.core.rmem_max`.
const DATAGRAM_BUFFER_BYTES: usize = 4 << 20;
/// How long an address has to itself, before a connection is also tried at the next.
pub(crate) const HEAD_START: Duration = Duration::from_millis(100);

impl Env {
    /// Connections are made from `source`, if there is one.
    pub fn system(source: Option<IpAddr>) -> Self {
        Self::on_networks(source, &[], &[])
    }

    /// The same, with connections that are spread over `networks`, and on the `fallbacks` while those fail.
    pub fn on_networks(
        source: Option<IpAddr>,
        networks: &[Network],
        fallbacks: &[Network],
    ) -> Self {
        let rails = Arc::new(Rails::new(source, networks, fallbacks));
        let files = allowed_files();
        let connection_limit = (files - reserved_files()) as usize;
        let (net, seed) = (Tcp { source, rails, connection_limit }, shoal_config::random_bytes());
        Self::with_secret_seed(Arc::new(KernelClock), Arc::new(net), threads::handle, seed)
    }
}

/// How many of the files that the process may open are kept from the connections that it accepts.
pub fn reserved_files() -> u64 {
    let files = allowed_files();
    RESERVED_FILES.min(files / 2).max(files / 32)
}

/// The usual soft limit of 1,024 is there for the sake of `select`, so take up the hard one.
fn allowed_files() -> u64 {
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE).expect("Linux has this limit");
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard).map_or(soft, |()| hard)
}

struct KernelClock;

impl Clock for KernelClock {
    fn now(&self) -> Time {
        Time(ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock").into())
    }

    fn wall(&self) -> Timestamp {
        let now = ClockId::CLOCK_REALTIME.now().expect("Linux has this clock");
        Timestamp { seconds: now.tv_sec(), nanos: now.tv_nsec() as u32 }
    }
}

struct Tcp {
    source: Option<IpAddr>,
    rails: Arc<Rails>,
    connection_limit: usize,
}

/// To the server that advertises `address`. Both ends have their addresses on `network`.
pub(crate) async fn connect_on(
    network: &Network,
    source: Option<IpAddr>,
    address: &str,
) -> io::Result<TcpStream> {
    let source = source.map(|it| network.ip(it));
    let addresses = tokio::net::lookup_host(network.address(address)).await?;
    let attempts = Vec::from_iter(addresses.map(|address| connect_from(source, address)));
    first_of(attempts.into_iter()).await
}

/// Begins each attempt once the one before has failed, or has had its head start.
pub(crate) async fn first_of<T>(
    mut attempts: IntoIter<impl Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let mut first =
        pin!(attempts.next().ok_or_else(|| io::Error::other("the name has no address"))?);
    if attempts.len() == 0 {
        return first.await;
    }
    let others = Box::pin(first_of(attempts));
    match timeout(HEAD_START, &mut first).await {
        Ok(Ok(won)) => Ok(won),
        Ok(Err(_)) => others.await,
        Err(_) => tokio::select! {
            biased;
            Ok(won) = first => Ok(won),
            Ok(won) = others => Ok(won),
            else => Err(io::Error::other("none of its addresses can be reached")),
        },
    }
}

async fn connect_from(source: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = socket_for(address)?;
    // What is unsent when we give a connection up would only crowd the one that replaces it.
    socket.set_zero_linger()?;
    if let Some(source) = source {
        // Else each connection takes a port for itself, whatever its destination, and a
        // process with thousands of clients runs out.
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::new(source, 0))?;
    }
    undelayed(socket.connect(address).await?)
}

impl Tcp {
    /// Opens a socket at `address`, and one at its counterpart on each other network.
    fn on_each_network<T>(
        &self,
        address: SocketAddr,
        open: impl Fn(SocketAddr) -> io::Result<T>,
    ) -> io::Result<Vec<T>> {
        let mut sockets = vec![open(address)?];
        let others = self.rails.networks().iter().map(|it| it.socket(address));
        for other in BTreeSet::from_iter(others.filter(|it| *it != address)) {
            let name =
                |cause| io::Error::other(format!("{other}, its address by `networks`: {cause}"));
            sockets.push(open(other).map_err(name)?);
        }
        Ok(sockets)
    }
}

impl Net for Tcp {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Accept>> {
        let listen = |address| {
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        Ok(Box::new(self.on_each_network(address, listen)?))
    }

    fn bind(&self, address: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
        Ok(Box::new(self.on_each_network(address, bind_datagrams)?))
    }

    fn bind_for(&self, server: SocketAddr) -> io::Result<Box<dyn Datagrams>> {
        let any = if server.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        Ok(Box::new(vec![bind_datagrams((self.source.unwrap_or(any), 0).into())?]))
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(self.rails.connect(address))
    }

    fn connection_limit(&self) -> usize {
        self.connection_limit
    }
}

impl Accept for Vec<TcpListener> {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        // A crowd on one network must not shut out the others.
        self.rotate_left(1);
        Box::pin(poll_fn(|cx| {
            let ready = self.iter().map(|it| it.poll_accept(cx)).find(Poll::is_ready);
            ready
                .unwrap_or(Poll::Pending)
                .map(|it| Ok(Box::new(undelayed(it?.0)?) as Box<dyn Stream>))
        }))
    }
}

impl Stream for TcpStream {
    fn move_here(&mut self) -> io::Result<()> {
        *self = Self::from_std(self.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    fn path(&self) -> Option<Path> {
        let packet_bytes = getsockopt(self, sockopt::TcpMaxSeg).ok()? as usize;
        Some(Path { peer: self.peer_addr().ok()?, packet_bytes })
    }
}

/// Watched only for what comes. Else each datagram that leaves would wake the runtime.
fn bind_datagrams(address: SocketAddr) -> io::Result<AsyncFd<UdpSocket>> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    setsockopt(&socket, sockopt::RcvBuf, &DATAGRAM_BUFFER_BYTES)?;
    // SAFETY: the socket owns its descriptor, and nothing takes that from it.
    Ok(unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?)
}

impl Datagrams for Vec<AsyncFd<UdpSocket>> {
    fn send(&self, datagram: &[u8], to: Sender) -> io::Result<()> {
        self[to.socket].get_ref().send_to(datagram, to.address).map(drop)
    }

    fn poll_receive(&self, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<Sender> {
        for (number, socket) in self.iter().enumerate() {
            while let Poll::Ready(Ok(mut ready)) = socket.poll_read_ready(cx) {
                match socket.get_ref().recv_from(buffer.initialize_unfilled()) {
                    Ok((length, address)) => {
                        buffer.advance(length);
                        return Poll::Ready(Sender { address, socket: number });
                    }
                    Err(_) => ready.clear_ready(),
                }
            }
        }
        Poll::Pending
    }
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// We gather messages ourselves, and know better than the kernel when more will follow.
fn undelayed(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    Ok(stream)
}

//! The real world: the kernel's clocks, and TCP.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use std::vec::IntoIter;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::{setsockopt, sockopt};
use nix::time::ClockId;
use shoal_config::Network;
use shoal_proto::{Time, Timestamp};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::rails::Rails;
use crate::{Accept, BoxFuture, Clock, Env, Net, Stream, threads};

/// The fewest files left for a store, a log and the like, out of what the process may open.
const RESERVED_FILES: u64 = 700;
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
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
        let (net, seed) = (Tcp { rails, connection_limit }, shoal_config::random_bytes());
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

impl Net for Tcp {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Accept>> {
        let listen = |address| {
            let socket = socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        let mut listeners = vec![listen(address)?];
        let others = self.rails.networks().iter().map(|it| it.socket(address));
        for other in BTreeSet::from_iter(others.filter(|it| *it != address)) {
            let name =
                |cause| io::Error::other(format!("{other}, its address by `networks`: {cause}"));
            listeners.push(listen(other).map_err(name)?);
        }
        Ok(Box::new(listeners))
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
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// We gather messages ourselves, and know better than the kernel when more will follow.
fn undelayed(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    Ok(stream)
}

//! The real world: the kernel's clocks, and TCP.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::{setsockopt, sockopt};
use nix::time::ClockId;
use shoal_proto::{Time, Timestamp};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{Accept, BoxFuture, Clock, Env, Net, Stream, threads};

/// The fewest files left for a store, a log and the like, out of what the process may open.
const RESERVED_FILES: u64 = 700;
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

impl Env {
    /// Connections are made from `source`, if there is one.
    pub fn system(source: Option<IpAddr>) -> Self {
        let files = allowed_files();
        let connection_limit = (files - reserved_files()) as usize;
        let (net, seed) = (Tcp { source, connection_limit }, shoal_config::random_bytes());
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
    connection_limit: usize,
}

impl Tcp {
    async fn connect_to(&self, address: SocketAddr) -> io::Result<Box<dyn Stream>> {
        let socket = socket_for(address)?;
        // What is unsent when we give a connection up would only crowd the one that replaces it.
        socket.set_zero_linger()?;
        if let Some(source) = self.source {
            // Else each connection takes a port for itself, whatever its destination, and a
            // process with thousands of clients runs out.
            setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
            socket.bind(SocketAddr::new(source, 0))?;
        }
        undelayed(socket.connect(address).await?)
    }
}

impl Net for Tcp {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Accept>> {
        let socket = socket_for(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(BACKLOG)?))
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let mut failure = io::Error::other("the name has no address");
            for address in tokio::net::lookup_host(address).await? {
                match self.connect_to(address).await {
                    Ok(stream) => return Ok(stream),
                    Err(error) => failure = error,
                }
            }
            Err(failure)
        })
    }

    fn connection_limit(&self) -> usize {
        self.connection_limit
    }
}

impl Accept for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { undelayed(TcpListener::accept(self).await?.0) })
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
fn undelayed(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

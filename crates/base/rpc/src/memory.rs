//! A world inside one process, for tests: a network whose hosts can be cut off, and tokio's clock,
//! which a test may pause.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use shoal_proto::{Time, Timestamp};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::{Accept, BoxFuture, Clock, Env, Net, Stream};

const SOCKET_BUFFER_BYTES: usize = 256 << 10;
const BACKLOG: usize = 1024;

/// Clones are the same network.
#[derive(Clone, Default)]
pub struct MemoryNet(Arc<Mutex<Fabric>>);

#[derive(Default)]
struct Fabric {
    listeners: BTreeMap<SocketAddr, mpsc::Sender<Socket>>,
    /// A host, and the one that it is cut off from, or `None` for all.
    cuts: Vec<(IpAddr, Option<IpAddr>)>,
    stalled: Vec<Waker>,
    packets: BTreeMap<IpAddr, u64>,
}

struct Started(Instant);

struct Host {
    net: MemoryNet,
    address: IpAddr,
    connection_limit: usize,
}

struct Socket {
    net: MemoryNet,
    near: IpAddr,
    far: IpAddr,
    pipe: DuplexStream,
}

impl Env {
    /// Endpoints that share this world reach each other, and nobody else.
    pub fn in_memory(seed: u64) -> Self {
        MemoryNet::default().host(Ipv4Addr::LOCALHOST.into(), 1 << 20, seed)
    }
}

impl MemoryNet {
    /// The world of one process on this network.
    pub fn host(&self, address: IpAddr, connection_limit: usize, seed: u64) -> Env {
        let host = Host { net: self.clone(), address, connection_limit };
        Env::new(Arc::new(Started(Instant::now())), Arc::new(host), seed)
    }

    /// Holds up all that passes between `host` and `other`, or all others. Neither side is told.
    pub fn cut(&self, host: IpAddr, other: Option<IpAddr>) {
        self.0.lock().cuts.push((host, other));
    }

    pub fn heal(&self) {
        let mut fabric = self.0.lock();
        fabric.cuts.clear();
        fabric.stalled.drain(..).for_each(Waker::wake);
    }

    /// How many writes `host` has made.
    pub fn packets_from(&self, host: IpAddr) -> u64 {
        self.0.lock().packets.get(&host).copied().unwrap_or(0)
    }

    fn poll_path(&self, cx: &mut Context<'_>, one: IpAddr, other: IpAddr) -> Poll<()> {
        let mut fabric = self.0.lock();
        let cuts = [(one, None), (other, None), (one, Some(other)), (other, Some(one))];
        if cuts.iter().any(|cut| fabric.cuts.contains(cut)) {
            fabric.stalled.push(cx.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }
}

impl Clock for Started {
    fn now(&self) -> Time {
        Time(self.0.elapsed())
    }

    fn wall(&self) -> Timestamp {
        let elapsed = self.0.elapsed();
        Timestamp { seconds: elapsed.as_secs() as i64, nanos: elapsed.subsec_nanos() }
    }
}

impl Net for Host {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Accept>> {
        let listeners = &mut self.net.0.lock().listeners;
        if listeners.get(&address).is_some_and(|other| !other.is_closed()) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let (sender, receiver) = mpsc::channel(BACKLOG);
        listeners.insert(address, sender);
        Ok(Box::new(receiver))
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let refused = io::ErrorKind::ConnectionRefused;
            let address: SocketAddr = address.parse().or(Err(refused))?;
            let (us, them) = (self.address, address.ip());
            poll_fn(|cx| self.net.poll_path(cx, us, them)).await;
            let listener = self.net.0.lock().listeners.get(&address).cloned().ok_or(refused)?;
            let (ours, theirs) = tokio::io::duplex(SOCKET_BUFFER_BYTES);
            let socket = |near, far, pipe| Socket { net: self.net.clone(), near, far, pipe };
            listener.send(socket(them, us, theirs)).await.or(Err(refused))?;
            Ok(Box::new(socket(us, them, ours)) as _)
        })
    }

    fn connection_limit(&self) -> usize {
        self.connection_limit
    }
}

impl Accept for mpsc::Receiver<Socket> {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { Ok(Box::new(self.recv().await.ok_or(io::ErrorKind::NotConnected)?) as _) })
    }
}

impl Stream for Socket {}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.net.poll_path(cx, self.near, self.far));
        Pin::new(&mut self.pipe).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.pipe).poll_write_vectored(cx, slices));
        *self.net.0.lock().packets.entry(self.near).or_default() += 1;
        // The other end's close is no news either, while the path is cut.
        if written.is_err() {
            ready!(self.net.poll_path(cx, self.near, self.far));
        }
        Poll::Ready(written)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.pipe).poll_shutdown(cx)
    }
}

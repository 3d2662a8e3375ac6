//! A world inside one process, for tests: a network that loses nothing, and tokio's clock, which
//! a test may pause.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::{HashMap, Time, Timestamp};
use tokio::io::DuplexStream;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::{Accept, BoxFuture, Clock, Env, Net, Stream};

const SOCKET_BUFFER_BYTES: usize = 256 << 10;
const BACKLOG: usize = 1024;

struct Started(Instant);

#[derive(Default)]
struct Listeners(Mutex<HashMap<String, mpsc::Sender<DuplexStream>>>);

impl Env {
    /// Endpoints that share this world reach each other, and nobody else.
    pub fn in_memory(seed: u64) -> Self {
        Self::new(Arc::new(Started(Instant::now())), Arc::<Listeners>::default(), seed)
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

impl Net for Listeners {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Accept>> {
        let mut listeners = self.0.lock();
        if listeners.get(&address.to_string()).is_some_and(|other| !other.is_closed()) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let (sender, receiver) = mpsc::channel(BACKLOG);
        listeners.insert(address.to_string(), sender);
        Ok(Box::new(receiver))
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        let listener = self.0.lock().get(address).cloned();
        Box::pin(async move {
            let refused = io::ErrorKind::ConnectionRefused;
            let (near, far) = tokio::io::duplex(SOCKET_BUFFER_BYTES);
            listener.ok_or(refused)?.send(far).await.or(Err(refused))?;
            Ok(Box::new(near) as _)
        })
    }

    fn connection_limit(&self) -> usize {
        1 << 20
    }
}

impl Accept for mpsc::Receiver<DuplexStream> {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Box<dyn Stream>>> {
        Box::pin(async { Ok(Box::new(self.recv().await.ok_or(io::ErrorKind::NotConnected)?) as _) })
    }
}

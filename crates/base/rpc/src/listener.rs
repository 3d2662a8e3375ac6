//! Accepting connections on a server's one port, and handing each to its lane.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use shoal_proto::timeouts::HANDSHAKE_TIMEOUT;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::env::Counted;
use crate::frame::{Corrupt, Inbox};
use crate::handshake::Admitted;
use crate::seats::{SWEEP_PERIOD, Seat, Seats};
use crate::turnstile::Turnstile;
use crate::{Accept, Closed, Connection, Endpoint, Identity, Lane, Stream, handshake, liveness};

/// How much a lane holds of large frames that are being read or served.
const LANE_MEMORY_BYTES: usize = 512 << 20;
/// Time for connections that were told to close to do so.
const SHED_PAUSE: Duration = Duration::from_millis(5);

/// A server's port could not be had.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {cause}")]
pub struct ListenError {
    address: SocketAddr,
    cause: io::Error,
}

/// Accepts connections until it is dropped.
pub struct Listener {
    address: SocketAddr,
    lanes: Lanes,
    _task: AbortOnDropHandle<()>,
}

type Lanes = Arc<Mutex<BTreeMap<Lane, Door>>>;

#[derive(Clone)]
struct Door {
    connections: mpsc::Sender<Connection>,
    memory: Arc<Semaphore>,
}

impl Endpoint {
    pub fn listen(&self, address: SocketAddr) -> Result<Listener, ListenError> {
        let socket = self.env().net().listen(address);
        let socket = socket.map_err(|cause| ListenError { address, cause })?;
        // A series that begins with its first event shows no increase to alert on.
        Corrupt::counter().increment(0);
        let lanes = Lanes::default();
        let task = tokio::spawn(accept(self.clone(), socket, lanes.clone()));
        Ok(Listener { address, lanes, _task: AbortOnDropHandle::new(task) })
    }
}

impl Listener {
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Until a lane is opened, those who dial it are turned away.
    pub fn open(&self, lane: Lane) -> Incoming {
        let (connections, incoming) = mpsc::channel(64);
        let door = Door { connections, memory: Arc::new(Semaphore::new(LANE_MEMORY_BYTES)) };
        let earlier = self.lanes.lock().insert(lane, door);
        assert!(earlier.is_none(), "the {lane:?} lane was opened twice");
        Incoming { connections: incoming, is_moved: false }
    }
}

async fn accept(endpoint: Endpoint, mut socket: Box<dyn Accept>, lanes: Lanes) {
    let (seats, mut handshakes) = (Arc::new(Seats::default()), JoinSet::new());
    let turnstile = Arc::new(Turnstile::default());
    let mut sweeps = interval(SWEEP_PERIOD);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let accepted = tokio::select! {
            biased;
            _ = sweeps.tick() => {
                endpoint.party.keyring.reload();
                seats.sweep(&endpoint.party.keyring.current().fingerprints());
                continue;
            }
            Some(_) = handshakes.join_next() => continue,
            accepted = socket.accept() => accepted,
        };
        let is_short_of_files = match accepted {
            Ok(stream) => {
                let (seat, counted) = (seats.take(), endpoint.env().count_connection());
                let (lanes, turnstile) = (lanes.clone(), turnstile.clone());
                handshakes.spawn(greet(endpoint.clone(), lanes, turnstile, stream, seat, counted));
                endpoint.env().is_out_of_connections()
            }
            Err(error) => {
                tracing::debug!(%error, "cannot accept a connection");
                matches!(error.raw_os_error(), Some(nix::libc::EMFILE | nix::libc::ENFILE))
            }
        };
        if is_short_of_files {
            seats.shed();
            sleep(SHED_PAUSE).await;
        }
    }
}

async fn greet(
    endpoint: Endpoint,
    lanes: Lanes,
    turnstile: Arc<Turnstile>,
    stream: Box<dyn Stream>,
    seat: Seat,
    counted: Counted,
) {
    let is_served = |lane| lanes.lock().contains_key(&lane);
    let handshake = Box::pin(handshake::admit(stream, &endpoint, &turnstile, is_served));
    let outcome = tokio::select! {
        biased;
        () = seat.outbox().closed() => None,
        outcome = liveness::within(HANDSHAKE_TIMEOUT, handshake) => outcome,
    };
    let Admitted { stream, lane, identity, key, track } = match outcome {
        Some(Ok(admitted)) => admitted,
        // Strangers must not be able to fill the log. An honest dialer is told, and reports it.
        Some(Err(error)) => return tracing::debug!(%error, "turned a connection away"),
        None => return,
    };
    seat.note_proven(identity, key);
    track.into_iter().for_each(|track| seat.outbox().lay(track));
    let door = lanes.lock()[&lane].clone();
    let inbox = Inbox::new(Some(door.memory));
    let connection = Connection::accepted(stream, identity, inbox, seat, counted);
    // If the lane's owner has gone, closing the connection is all there is to do.
    let _ = door.connections.send(connection).await;
}

/// The connections that come to one lane.
pub struct Incoming {
    connections: mpsc::Receiver<Connection>,
    is_moved: bool,
}

impl Incoming {
    /// For a lane that is served in another runtime than the listener, and must wait for nothing in that one.
    pub fn moved(self) -> Self {
        Self { is_moved: true, ..self }
    }

    /// Runs a task for each connection. Dropping the future ends them all.
    pub async fn each<F>(mut self, mut attend: impl FnMut(Connection) -> F)
    where
        F: Future<Output = Result<(), Closed>> + Send + 'static,
    {
        let mut tasks = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = tasks.join_next() => {}
                connection = self.connections.recv() => {
                    let Some(mut connection) = connection else { return };
                    if self.is_moved && connection.move_here().is_err() {
                        continue;
                    }
                    let (peer, work) = (connection.peer(), Box::pin(attend(connection)));
                    tasks.spawn(async move {
                        use Closed::{Corrupt, Malformed, Oversized};
                        if let Err(error @ (Corrupt(_) | Malformed(_) | Oversized(_))) = work.await {
                            tracing::warn!(?peer, %error, "closed a connection");
                        }
                    });
                }
            }
        }
    }

    /// Takes what [`Link`](crate::Link)s send. Each connection's messages are handled in order, and
    /// no more is read from it until `handle` is done. The lane is [moved](Self::moved).
    pub async fn receive<Message, F>(
        self,
        handle: impl Fn(Identity, Message, Bytes) -> F + Send + Sync + 'static,
    ) where
        Message: DeserializeOwned + Send,
        F: Future<Output = ()> + Send,
    {
        let handle = Arc::new(handle);
        self.moved()
            .each(|mut connection| {
                let handle = handle.clone();
                async move {
                    loop {
                        for frame in connection.receive().await? {
                            let (message, payload) = frame.open()?;
                            connection
                                .meanwhile(handle(connection.peer(), message, payload))
                                .await?;
                        }
                    }
                }
            })
            .await;
    }
}

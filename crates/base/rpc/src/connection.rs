//! One authenticated connection, driven by the task that owns it.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use shoal_proto::codec::Malformed;
use tokio::io::AsyncWrite;
use tokio::time::{Instant, Sleep, sleep};

use crate::env::Counted;
use crate::frame::{ALIVE, Corrupt, Header, Inbox, PING};
use crate::handshake::Introduced;
use crate::liveness::{self, Activity, Liveness, TICK, Verdict};
use crate::seats::Seat;
use crate::{
    DialError, Endpoint, Frames, Identity, Lane, Outbox, Rejection, Stream, Target, handshake, tls,
};

/// The most pieces handed to one write.
const WRITE_CHUNKS: usize = 128;

/// Why a connection has ended.
#[derive(Debug, thiserror::Error)]
pub enum Closed {
    #[error("the connection broke: {0}")]
    Io(#[source] io::Error),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
    #[error("the peer has fallen silent")]
    Silent,
    #[error("the peer announced a frame of {0} bytes")]
    Oversized(usize),
    #[error("the peer sent a {0}")]
    Malformed(#[from] Malformed),
    #[error("the connection was no longer needed")]
    Dismissed,
}

impl From<io::Error> for Closed {
    fn from(error: io::Error) -> Self {
        if tls::is_corruption(&error) { Corrupt::found().into() } else { Self::Io(error) }
    }
}

/// Nothing is written, and no sign of life given, except while [`Self::receive`] or
/// [`Self::meanwhile`] is awaited. Both may be cancelled.
pub struct Connection {
    peer: Identity,
    outbox: Outbox,
    wire: Arc<Mutex<Wire>>,
}

/// A connection's state. It is its task's, but for [`Self::write_at_once`].
pub(crate) struct Wire {
    stream: Box<dyn Stream>,
    inbox: Inbox,
    outbox: Outbox,
    /// Taken from the outbox, and not yet written.
    writing: VecDeque<Bytes>,
    gathering: Gathering,
    liveness: Liveness,
    tick: Pin<Box<Sleep>>,
    is_ticking: bool,
    has_put_off_duties: bool,
    seat: Option<Seat>,
    _counted: Counted,
}

/// Tokio runs a task right after the one that woke it. A client's connection steps back once
/// before it writes, so that tasks that were woken together share a packet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Gathering {
    Never,
    Next,
    Done,
}

impl Endpoint {
    /// Connects, to send what is in `outbox`. A peer that is silent for `patience` is given up, now
    /// or later.
    pub async fn dial(
        &self,
        target: &Target,
        lane: Lane,
        outbox: &Outbox,
        patience: Duration,
    ) -> Result<Connection, DialError> {
        let counted = self.env().count_connection();
        let attempt = || async {
            let stream = self.env().net().connect(&target.address).await?;
            handshake::introduce(stream, self, lane, target.node).await
        };
        // Boxed, or every connection's task would keep room for it for life.
        let attempts = Box::pin(async {
            match attempt().await {
                Err(DialError::Rejected(Rejection::UnknownKey)) => {
                    self.party.keyring.reload();
                    attempt().await
                }
                settled => settled,
            }
        });
        let Introduced { stream, server, track } =
            liveness::within(patience, attempts).await.ok_or(DialError::Silent)??;
        track.into_iter().for_each(|track| outbox.lay(track));
        let peer = Identity::Server(server);
        let gathering = if lane == Lane::Session { Gathering::Next } else { Gathering::Never };
        let liveness = Liveness::dialer(patience, lane == Lane::Session);
        let wire = Wire { liveness, gathering, ..Wire::new(stream, outbox.clone(), counted) };
        let connection = Connection::new(peer, wire);
        if lane.lets_senders_write() {
            connection.let_senders_write();
        }
        Ok(connection)
    }
}

impl Connection {
    fn new(peer: Identity, wire: Wire) -> Self {
        Self { peer, outbox: wire.outbox.clone(), wire: Arc::new(Mutex::new(wire)) }
    }

    fn let_senders_write(&self) {
        self.outbox.attach(Arc::downgrade(&self.wire));
    }

    pub(crate) fn accepted(
        stream: Box<dyn Stream>,
        peer: Identity,
        inbox: Inbox,
        seat: Seat,
        counted: Counted,
    ) -> Self {
        let outbox = seat.outbox().clone();
        let wire = Wire { inbox, seat: Some(seat), ..Wire::new(stream, outbox, counted) };
        let connection = Self::new(peer, wire);
        connection.let_senders_write();
        connection
    }

    pub fn peer(&self) -> Identity {
        self.peer
    }

    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// Changes how much silence a dialer bears from now on.
    pub fn set_patience(&mut self, patience: Duration) {
        self.wire.lock().liveness.set_patience(patience);
    }

    /// Whether a session's server has been silent for about 0.7 s, and left a ping unanswered.
    pub fn is_in_doubt(&self) -> bool {
        self.wire.lock().liveness.is_in_doubt()
    }

    /// Waits for frames. There may turn out to be none, if the peer only showed that it lives, or
    /// [is in doubt](Self::is_in_doubt).
    pub async fn receive(&mut self) -> Result<Frames, Closed> {
        poll_fn(|cx| {
            let mut wire = self.wire.lock();
            // Reading comes first: what has already arrived must count before silence is judged.
            let frames = wire.poll_frames(cx)?;
            let is_blocked = wire.inbox.is_awaiting_memory();
            if frames.is_ready() && wire.can_put_off_duties() {
                return frames.map(Ok);
            }
            let has_new_doubt = wire.poll_duties(cx, is_blocked)?;
            if has_new_doubt && frames.is_pending() {
                return Poll::Ready(Ok(Frames::default()));
            }
            frames.map(Ok)
        })
        .await
    }

    /// Waits for `work` without reading, which holds the dialer back, but not in doubt.
    pub async fn meanwhile<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Closed> {
        let mut work = pin!(work);
        poll_fn(|cx| {
            let done = work.as_mut().poll(cx);
            if done.is_pending() {
                self.wire.lock().poll_duties(cx, true)?;
            }
            done.map(Ok)
        })
        .await
    }

    /// Has the caller's runtime wake its task, however busy the one that accepted it is.
    pub fn move_here(&mut self) -> io::Result<()> {
        let mut wire = self.wire.lock();
        (wire.tick, wire.is_ticking) = (Box::pin(sleep(TICK)), false);
        wire.stream.move_here()
    }

    /// Has the next [`Self::receive`] find out whether the acceptor is still there.
    pub(crate) fn ping(&mut self) {
        self.wire.lock().signal(PING);
    }
}

impl Wire {
    fn new(stream: Box<dyn Stream>, outbox: Outbox, counted: Counted) -> Self {
        Self {
            stream,
            inbox: Inbox::new(None),
            outbox,
            writing: VecDeque::new(),
            gathering: Gathering::Never,
            liveness: Liveness::acceptor(),
            tick: Box::pin(sleep(TICK)),
            is_ticking: false,
            has_put_off_duties: false,
            seat: None,
            _counted: counted,
        }
    }

    /// Writes the outbox on the caller's thread. Unless this returns true, the task must be woken:
    /// it then goes on where this stopped, or meets the same error.
    ///
    /// Only while a tick is due, since that is what has the task judge the silence that follows.
    pub(crate) fn write_at_once(&mut self) -> bool {
        if !self.is_ticking || !self.writing.is_empty() {
            return false;
        }
        self.writing = self.outbox.take();
        matches!(self.poll_write(&mut Context::from_waker(Waker::noop())), Poll::Ready(Ok(())))
    }

    /// An acceptor that answers at once then needs no timer, and its task is not woken for its own answer. It comes
    /// back to its duties before it sleeps.
    fn can_put_off_duties(&mut self) -> bool {
        self.has_put_off_duties = self.seat.is_some()
            && !self.has_put_off_duties
            && self.writing.is_empty()
            && self.outbox.look_away();
        self.has_put_off_duties
    }

    fn poll_frames(&mut self, cx: &mut Context<'_>) -> Poll<Result<Frames, Closed>> {
        loop {
            let frames = ready!(self.inbox.poll_read(cx, &mut *self.stream))?;
            self.liveness.heard();
            self.note_use();
            if let Some(frames) = frames {
                if frames.has_ping {
                    self.signal(ALIVE);
                }
                return Poll::Ready(Ok(frames));
            }
        }
    }

    /// Writes what it can and keeps time. The task is woken when there is more of either to do.
    /// Returns whether a tick has found the peer in doubt.
    fn poll_duties(&mut self, cx: &mut Context<'_>, is_blocked: bool) -> Result<bool, Closed> {
        let mut has_new_doubt = false;
        self.has_put_off_duties = false;
        loop {
            let orders = self.outbox.orders(cx.waker());
            if orders.is_closed {
                return Err(Closed::Dismissed);
            }
            if orders.is_due && self.writing.is_empty() && self.has_gathered(cx) {
                self.writing = self.outbox.take();
            }
            let had_work = !self.writing.is_empty();
            if self.poll_write(cx)?.is_ready() && had_work {
                continue;
            }
            let is_expecting = orders.is_expecting || !self.writing.is_empty();
            let holds_memory = self.inbox.holds_memory();
            let activity = Activity { is_expecting, is_blocked, holds_memory };
            if self.poll_tick(cx, activity).is_pending() {
                return Ok(has_new_doubt);
            }
            match self.liveness.tick(activity) {
                Verdict::Wait => {}
                Verdict::Ping => self.signal(PING),
                Verdict::ShowLife => self.signal(ALIVE),
                Verdict::Doubt => has_new_doubt = true,
                Verdict::Dead => return Err(Closed::Silent),
            }
        }
    }

    fn has_gathered(&mut self, cx: &mut Context<'_>) -> bool {
        self.gathering = match self.gathering {
            Gathering::Never => return true,
            Gathering::Next => {
                cx.waker().wake_by_ref();
                Gathering::Done
            }
            Gathering::Done => Gathering::Next,
        };
        self.gathering == Gathering::Next
    }

    fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.writing.is_empty() {
            let stream = Pin::new(&mut self.stream);
            // `send` goes straight to the socket, where `writev` passes the checks of a file first.
            let mut written = ready!(if self.writing.len() == 1 {
                stream.poll_write(cx, &self.writing[0])
            } else {
                let chunks = self.writing.iter().take(WRITE_CHUNKS);
                stream.poll_write_vectored(cx, &Vec::from_iter(chunks.map(|it| IoSlice::new(it))))
            })?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.liveness.spoke();
            self.note_use();
            while let Some(done) = self.writing.pop_front_if(|chunk| chunk.len() <= written) {
                written -= done.len();
            }
            if let Some(chunk) = self.writing.front_mut() {
                chunk.advance(written);
            }
        }
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_tick(&mut self, cx: &mut Context<'_>, activity: Activity) -> Poll<()> {
        if !self.is_ticking {
            if !self.liveness.needs_ticks(activity) {
                return Poll::Pending;
            }
            self.tick.as_mut().reset(Instant::now() + self.liveness.period());
            self.is_ticking = true;
        }
        ready!(self.tick.as_mut().poll(cx));
        self.is_ticking = false;
        Poll::Ready(())
    }

    /// Bytes that are already on their way say as much as any signal.
    fn signal(&mut self, signal: u32) {
        if self.writing.is_empty() {
            let header = Header { length: signal, checksum: 0 };
            self.writing.push_back(Bytes::copy_from_slice(&header.encode()));
        }
    }

    fn note_use(&self) {
        if let Some(seat) = &self.seat {
            seat.note_use();
        }
    }
}

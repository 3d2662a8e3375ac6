//! Cutting a stream of bytes into frames.
//!
//! A frame is its length, as four little-endian bytes, then a head and a payload. Two lengths are
//! signals with nothing behind them: [`ALIVE`] and [`PING`].

use std::cell::RefCell;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use serde::de::DeserializeOwned;
use shoal_proto::codec::{self, Malformed};
use tokio::io::{AsyncReadExt, ReadBuf};
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};

use crate::{BoxFuture, Closed, Stream};

/// Room for a payload of 16 MiB, with plenty to spare for what describes it.
pub const MAX_FRAME_BYTES: usize = 20 << 20;
pub(crate) const LENGTH_BYTES: usize = 4;
/// Says only that its sender is there.
pub(crate) const ALIVE: u32 = 0;
/// Asks for an [`ALIVE`].
pub(crate) const PING: u32 = u32::MAX;
/// A frame longer than this is *large*: it is read straight into a buffer of its own.
const SCRATCH_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by all the connections of a thread, so that an idle one holds no buffer.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SCRATCH_BYTES]);
}

/// One message, not yet decoded.
pub struct Frame(Bytes);

impl Frame {
    /// The head, and the payload behind it.
    pub fn open<Head: DeserializeOwned>(mut self) -> Result<(Head, Bytes), Malformed> {
        let (head, payload) = codec::decode_prefix(&self.0)?;
        self.0.advance(self.0.len() - payload.len());
        Ok((head, self.0))
    }
}

/// The whole frames that one read brought.
pub struct Frames {
    bytes: Bytes,
    pub(crate) has_ping: bool,
    /// Counts a large frame against its lane's memory, until it is dropped.
    pub(crate) permit: Option<OwnedSemaphorePermit>,
}

impl Iterator for Frames {
    type Item = Frame;

    fn next(&mut self) -> Option<Frame> {
        loop {
            match self.bytes.try_get_u32_le().ok()? {
                ALIVE | PING => {}
                length => return Some(Frame(self.bytes.split_to(length as usize))),
            }
        }
    }
}

/// What has been read of a frame that is not yet whole.
pub(crate) struct Inbox {
    partial: Vec<u8>,
    state: State,
    /// Shared by a lane's connections, so that thousands of senders cannot each make us hold a
    /// large frame at once.
    memory: Option<Arc<Semaphore>>,
}

enum State {
    Small,
    AwaitingMemory(usize, BoxFuture<'static, Result<OwnedSemaphorePermit, AcquireError>>),
    Large(usize, Option<OwnedSemaphorePermit>),
}

impl Inbox {
    pub fn new(memory: Option<Arc<Semaphore>>) -> Self {
        Self { partial: Vec::new(), state: State::Small, memory }
    }

    pub fn is_awaiting_memory(&self) -> bool {
        matches!(self.state, State::AwaitingMemory(..))
    }

    pub fn holds_memory(&self) -> bool {
        matches!(self.state, State::Large(_, Some(_)))
    }

    /// Reads once. `None` means that bytes came, but completed no frame.
    pub fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        mut stream: &mut dyn Stream,
    ) -> Poll<Result<Option<Frames>, Closed>> {
        if let State::AwaitingMemory(end, permit) = &mut self.state {
            let permit = ready!(permit.as_mut().poll(cx)).ok();
            self.state = State::Large(*end, permit);
        }
        if let State::Large(end, permit) = &mut self.state {
            let missing = *end - self.partial.len();
            self.partial.reserve_exact(missing);
            let mut rest = (&mut self.partial).limit(missing);
            let read = ready!(pin!((&mut stream).read_buf(&mut rest)).poll(cx))?;
            check_open(read)?;
            if read < missing {
                return Poll::Ready(Ok(None));
            }
            let (bytes, permit) = (std::mem::take(&mut self.partial).into(), permit.take());
            self.state = State::Small;
            return Poll::Ready(Ok(Some(Frames { bytes, has_ping: false, permit })));
        }
        SCRATCH.with_borrow_mut(|scratch| {
            let mut scratch = ReadBuf::new(scratch);
            ready!(Pin::new(stream).poll_read(cx, &mut scratch))?;
            check_open(scratch.filled().len())?;
            Poll::Ready(self.cut(scratch.filled()))
        })
    }

    /// Takes in bytes, and gives the frames that they complete.
    fn cut(&mut self, read: &[u8]) -> Result<Option<Frames>, Closed> {
        self.partial.extend_from_slice(read);
        let (mut whole, mut has_ping) = (0, false);
        while let Some(length) = self.partial[whole..].first_chunk() {
            let length = u32::from_le_bytes(*length);
            has_ping |= length == PING;
            let length = if length == PING { 0 } else { length as usize };
            if length > MAX_FRAME_BYTES {
                return Err(Closed::Oversized(length));
            }
            let end = LENGTH_BYTES + length;
            if whole + end > self.partial.len() {
                if length > SCRATCH_BYTES {
                    self.expect_large(end);
                }
                break;
            }
            whole += end;
        }
        if whole == 0 {
            return Ok(None);
        }
        let rest = self.partial.split_off(whole);
        let bytes = std::mem::replace(&mut self.partial, rest).into();
        Ok(Some(Frames { bytes, has_ping, permit: None }))
    }

    fn expect_large(&mut self, end: usize) {
        self.state = match self.memory.clone() {
            Some(memory) => {
                State::AwaitingMemory(end, Box::pin(memory.acquire_many_owned(end as u32)))
            }
            None => State::Large(end, None),
        };
    }
}

fn check_open(read: usize) -> io::Result<()> {
    if read == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

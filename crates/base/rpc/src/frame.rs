//! Cutting a stream of bytes into frames.
//!
//! A frame is a [`Header`], then a head and a payload. Two lengths in a header are signals with
//! nothing behind them: [`ALIVE`] and [`PING`].
//!
//! No byte is acted on before its CRC-32 is checked. A mismatch ends the connection, which every
//! sender must be ready for anyway, so corruption needs no recovery of its own.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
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
pub(crate) const HEADER_BYTES: usize = 12;
/// Says only that its sender is there.
pub(crate) const ALIVE: u32 = 0;
/// Asks for an [`ALIVE`].
pub(crate) const PING: u32 = u32::MAX;
/// A frame longer than this is *large*: it is read straight into a buffer of its own.
const SCRATCH_BYTES: usize = 64 << 10;
/// A large frame, and so its payload, ends on a multiple of this in memory. Its receiver can then
/// write it with direct I/O from where it lies.
const PAGE_BYTES: usize = 4096;

thread_local! {
    /// Shared by all the connections of a thread, so that an idle one holds no buffer.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SCRATCH_BYTES]);
}

/// Three little-endian words: these two, and their own checksum. With only one checksum, at the end,
/// a corrupt length would have the reader wait for bytes that never come.
pub(crate) struct Header {
    pub length: u32,
    /// Of the head and the payload.
    pub checksum: u32,
}

impl Header {
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let fields = [self.length, self.checksum].map(u32::to_le_bytes);
        let words = [fields[0], fields[1], crc32fast::hash(fields.as_flattened()).to_le_bytes()];
        words.as_flattened().try_into().expect("a header is three words")
    }

    fn decode(bytes: &[u8; HEADER_BYTES]) -> Result<Self, Corrupt> {
        let mut words = &bytes[..];
        let header = Self { length: words.get_u32_le(), checksum: words.get_u32_le() };
        if header.encode() == *bytes { Ok(header) } else { Err(Corrupt::found()) }
    }

    fn verify(&self, body: &[u8]) -> Result<(), Corrupt> {
        if crc32fast::hash(body) == self.checksum { Ok(()) } else { Err(Corrupt::found()) }
    }
}

/// Bytes have changed between their sender and here. Trying again is all that it takes.
#[derive(Debug, thiserror::Error)]
#[error("a message was corrupted on its way")]
pub struct Corrupt(());

impl Corrupt {
    /// The only way to make one, so that each is counted.
    pub(crate) fn found() -> Self {
        Self::counter().increment(1);
        Self(())
    }

    pub(crate) fn counter() -> metrics::Counter {
        metrics::counter!("shoal_corrupt_frames_total")
    }
}

/// `body` as it travels, for tests that write to a socket themselves.
pub fn framed(body: &[u8]) -> Vec<u8> {
    let header = Header { length: body.len() as u32, checksum: crc32fast::hash(body) };
    [&header.encode(), body].concat()
}

/// One message, not yet decoded.
pub struct Frame(Bytes);

impl Frame {
    pub(crate) fn new(verified: Bytes) -> Self {
        Self(verified)
    }

    /// The head, and the payload behind it.
    pub fn open<Head: DeserializeOwned>(mut self) -> Result<(Head, Bytes), Malformed> {
        let (head, payload) = codec::decode_prefix(&self.0)?;
        self.0.advance(self.0.len() - payload.len());
        Ok((head, self.0))
    }
}

/// The whole frames that one read brought, all verified.
#[derive(Default)]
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
            let length = self.bytes.try_get_u32_le().ok()?;
            self.bytes.advance(HEADER_BYTES - size_of_val(&length));
            match length {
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
    /// Where the frame is to lie in `partial`.
    Large(Range<usize>, Option<OwnedSemaphorePermit>),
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
            self.state = State::Large(make_room(&mut self.partial, *end), permit);
        }
        if let State::Large(place, permit) = &mut self.state {
            let missing = place.end - self.partial.len();
            let mut rest = (&mut self.partial).limit(missing);
            let read = ready!(pin!((&mut stream).read_buf(&mut rest)).poll(cx))?;
            check_open(read)?;
            if read < missing {
                return Poll::Ready(Ok(None));
            }
            let bytes = Bytes::from(std::mem::take(&mut self.partial)).slice(place.clone());
            let permit = permit.take();
            self.state = State::Small;
            let (header, body) = bytes.split_first_chunk().expect("its header came first");
            Header::decode(header)?.verify(body)?;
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
        let (mut whole, mut has_ping, mut large) = (0, false, None);
        while let Some((header, rest)) = self.partial[whole..].split_first_chunk() {
            let header = Header::decode(header)?;
            has_ping |= header.length == PING;
            let length = if header.length == PING { 0 } else { header.length as usize };
            if length > MAX_FRAME_BYTES {
                return Err(Closed::Oversized(length));
            }
            let end = HEADER_BYTES + length;
            let Some(body) = rest.get(..length) else {
                large = (length > SCRATCH_BYTES).then_some(end);
                break;
            };
            header.verify(body)?;
            whole += end;
        }
        let frames = (whole > 0).then(|| {
            let rest = self.partial.split_off(whole);
            let bytes = std::mem::replace(&mut self.partial, rest).into();
            Frames { bytes, has_ping, permit: None }
        });
        if let Some(end) = large {
            self.expect_large(end);
        }
        Ok(frames)
    }

    fn expect_large(&mut self, end: usize) {
        self.state = match self.memory.clone() {
            Some(memory) => {
                State::AwaitingMemory(end, Box::pin(memory.acquire_many_owned(end as u32)))
            }
            None => State::Large(make_room(&mut self.partial, end), None),
        };
    }
}

/// Moves the beginning of a large frame to a buffer that holds all its `len` bytes, and says where.
fn make_room(partial: &mut Vec<u8>, len: usize) -> Range<usize> {
    let mut buffer = Vec::<u8>::with_capacity(len + PAGE_BYTES);
    let start = buffer.as_ptr().wrapping_add(len).align_offset(PAGE_BYTES);
    buffer.resize(start, 0);
    buffer.extend_from_slice(partial);
    *partial = buffer;
    start..start + len
}

fn check_open(read: usize) -> io::Result<()> {
    if read == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

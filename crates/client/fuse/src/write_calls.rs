//! What the kernel leaves out of a write's request: that more of its call is to come, and the call's own
//! `RWF_APPEND` or `RWF_NOAPPEND`.
//!
//! The thread's registers tell both. We spare ourselves most of the look where neither can matter: for a request
//! that is not full, in a file that no other client has changed. Where we cannot look, each request is a write.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use procfs::process::{LimitValue, Process, StatFlags};
use shoal_client::{LongWrite, Manner};
use shoal_proto::{Errno, HashMap};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::convert::IO_BYTES;
use crate::files::OpenFile;
use crate::originals::PAGE_BYTES;
use crate::threads::{
    Registers, Submitted, blocked_call, pieces, registers, submitted, writes_one_buffer,
};
use crate::users::User;

/// A request of more bytes is as large as one can be.
const FULL_BEYOND: usize = IO_BYTES as usize - PAGE_BYTES;
/// The most pieces of a vector in one request.
const MOST_PIECES: usize = IO_BYTES as usize / PAGE_BYTES;
/// Linux cuts a longer call short.
const MOST_CALL_BYTES: u64 = 0x7fff_f000;
/// A process's memory cannot be read while a page fault of its waits, perhaps for this very write.
const LOOK_TIMEOUT: Duration = Duration::from_secs(10);
/// How often we make sure that a thread is still in its call.
const WATCH_PERIOD: Duration = Duration::from_millis(100);
/// The two kinds of write in an `io_submit`.
const AIO_WRITE: u16 = 1;
const AIO_WRITE_VECTOR: u16 = 8;

/// Those through one descriptor of which requests are yet to come, by thread.
#[derive(Default)]
pub struct WriteCalls(Arc<Mutex<HashMap<u32, Call>>>);

struct Call {
    /// When its first request came.
    called: Instant,
    /// The offsets that the kernel has yet to send.
    rest: Range<u64>,
    /// The descriptor's, as the call has changed them.
    flags: i32,
    /// It writes one buffer, so every request but its last is full.
    is_plain: bool,
    whole: Option<(LongWrite, AbortOnDropHandle<()>)>,
}

/// What a look at a thread has shown.
struct Seen {
    registers: Registers,
    len: u64,
    /// As for `pwritev2`.
    flags: i32,
}

impl OpenFile {
    /// When the call began of which a request has just come.
    pub fn called(&self, thread: u32, offset: u64) -> Instant {
        let calls = self.calls.0.lock();
        let earlier = calls.get(&thread).filter(|it| it.rest.start == offset);
        earlier.map_or_else(Instant::now, |it| it.called)
    }

    /// As [`Self::write`], for one request of a call that `thread` is in.
    pub async fn write_for(
        &self,
        (user, thread): (Arc<User>, u32),
        called: Instant,
        offset: u64,
        bytes: &[u8],
        flags: i32,
    ) -> Result<(), Errno> {
        let earlier = self.calls.0.lock().remove(&thread).filter(|it| it.rest.start == offset);
        // A vector's request is also full when it has the most pieces, however short they are.
        let is_all =
            || bytes.len() < MOST_PIECES || bytes.len() <= FULL_BEYOND && writes_one_buffer(thread);
        if earlier.is_none() && self.is_well_placed(offset, flags) && is_all() {
            match self.write(Manner::IfAlone, offset, bytes, flags).await {
                Err(Errno::WouldBlock) => {}
                written => return self.end_write(called, written.and(Ok(flags))?).await,
            }
        }
        let request = offset..offset + bytes.len() as u64;
        let mut call = match earlier {
            Some(call) => call,
            None => Box::pin(self.begin_call(user, thread, called, request.clone(), flags)).await?,
        };
        let manner = call.whole.as_ref().map_or(Manner::Plain, |it| Manner::PieceOf(&it.0));
        self.write(manner, offset, bytes, call.flags).await?;
        call.rest.start = request.end;
        if call.rest.is_empty() || call.is_plain && bytes.len() <= FULL_BEYOND {
            drop(call);
            return self.end_write(called, flags).await;
        }
        // Whatever then cuts the call short, the kernel tells its caller that these bytes are written.
        if flags & libc::O_DSYNC != 0 {
            self.file.save_pieces().await?;
        }
        self.calls.0.lock().insert(thread, call);
        Ok(())
    }

    /// Whether a request goes to the same bytes whatever its call's flags are. The kernel gives an append
    /// the offset at which it takes the file to end.
    fn is_well_placed(&self, offset: u64, flags: i32) -> bool {
        let may_append = || flags & libc::O_APPEND != 0 || self.kernel_size() == Some(offset);
        self.file.own_end().is_some_and(|end| end == offset || !may_append())
    }

    async fn begin_call(
        &self,
        user: Arc<User>,
        thread: u32,
        called: Instant,
        request: Range<u64>,
        mut flags: i32,
    ) -> Result<Call, Errno> {
        let (offset, first) = (request.start, request.clone());
        let look = user.run_blocking(move || write_call(thread, first));
        let Ok(Some(seen)) = timeout(LOOK_TIMEOUT, look).await else {
            return Ok(Call { called, rest: request, flags, is_plain: true, whole: None });
        };
        if seen.flags & libc::RWF_APPEND != 0 {
            flags |= libc::O_APPEND;
        } else if seen.flags & libc::RWF_NOAPPEND != 0 {
            flags &= !libc::O_APPEND;
        }
        let is_plain = matches!(seen.registers.0, libc::SYS_write | libc::SYS_pwrite64);
        let mut call =
            Call { called, rest: offset..offset + seen.len, flags, is_plain, whole: None };
        if call.rest.end > request.end {
            let place = (flags & libc::O_APPEND == 0).then_some(offset);
            let whole = self.file.begin_long_write(place, seen.len).await?;
            let watch = watch(Arc::downgrade(&self.calls.0), user, thread, seen.registers);
            call.whole = Some((whole, AbortOnDropHandle::new(tokio::spawn(watch))));
        }
        Ok(call)
    }
}

/// Ends a call that a fatal signal or a bad address has cut short, so that nobody waits for its rest.
async fn watch(
    calls: Weak<Mutex<HashMap<u32, Call>>>,
    user: Arc<User>,
    thread: u32,
    call: Registers,
) {
    let is_in_call = move || {
        let process = Process::new(thread as i32).ok()?;
        let is_exiting = process.stat().ok()?.flags & StatFlags::PF_EXITING.bits() != 0;
        let is_elsewhere = registers(&process).ok()?.is_some_and(|it| it != call);
        (!is_exiting && !is_elsewhere).then_some(())
    };
    loop {
        sleep(WATCH_PERIOD).await;
        if user.run_blocking(is_in_call).await.is_none() {
            calls.upgrade().inspect(|calls| drop(calls.lock().remove(&thread)));
        }
    }
}

/// The write that `thread` is in, whose `first` request has come.
fn write_call(thread: u32, first: Range<u64>) -> Option<Seen> {
    let registers @ (number, arguments @ [_, address, count, _, _, flags]) = blocked_call(thread)?;
    let process = Process::new(thread as i32).ok()?;
    let total = |address, count| {
        let lengths = pieces(thread, address, count).into_iter().flatten();
        lengths.map(|it| it.end - it.start).fold(0, u64::saturating_add)
    };
    let (len, flags) = match number {
        libc::SYS_write | libc::SYS_pwrite64 => (count, 0),
        libc::SYS_writev | libc::SYS_pwritev => (total(address, count), 0),
        libc::SYS_pwritev2 => (total(address, count), flags as i32),
        libc::SYS_io_submit => {
            // Nothing tells which of the batch it is, so only what they all have in common counts.
            let mut writes = Vec::new();
            for Submitted { kind, arguments } in submitted(thread, arguments)? {
                let [_, buffer, count, _, _, flags] = arguments;
                match kind {
                    AIO_WRITE => writes.push((count, flags as i32)),
                    AIO_WRITE_VECTOR => writes.push((total(buffer, count), flags as i32)),
                    _ => {}
                }
            }
            writes
                .into_iter()
                .reduce(|one, other| (if one.0 == other.0 { one.0 } else { 0 }, one.1 & other.1))?
        }
        _ => return None,
    };
    let mut len = len.min(MOST_CALL_BYTES);
    if len > first.end - first.start
        && let Ok(LimitValue::Value(limit)) = process.limits().map(|it| it.max_file_size.soft_limit)
    {
        len = len.min(limit.saturating_sub(first.start));
    }
    Some(Seen { registers, len, flags })
}

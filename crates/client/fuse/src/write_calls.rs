//! What the kernel leaves out of a write's request: that more of its call is to come, and `RWF_APPEND`.
//!
//! The thread's registers tell both. We look only at a request that is as large as one can be, or that goes
//! to the end of a file which other clients may be writing. Where we cannot look, each request is a write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_client::LongWrite;
use shoal_proto::{Errno, HashMap};
use tokio::time::timeout;

use crate::convert::IO_BYTES;
use crate::files::OpenFile;
use crate::originals::PAGE_BYTES;
use crate::threads::{blocked_call, pieces};
use crate::users::User;

/// The most pages, or pieces of them, in one request.
const MOST_PIECES: usize = IO_BYTES as usize / PAGE_BYTES;
/// Linux cuts a longer call short.
const MOST_CALL_BYTES: u64 = 0x7fff_f000;
/// A process's memory cannot be read while a page fault of its waits, perhaps for this very write.
const LOOK_TIMEOUT: Duration = Duration::from_secs(10);

/// Those through one descriptor.
#[derive(Default)]
pub struct WriteCalls {
    /// The calls of which requests are yet to come, by thread.
    unfinished: Mutex<HashMap<u32, Call>>,
    /// One has had `RWF_APPEND`. We then look at each, as we are never sure of the kernel's size.
    has_appended: AtomicBool,
}

struct Call {
    /// The offsets that the kernel has yet to send.
    rest: std::ops::Range<u64>,
    /// `O_APPEND`, if the call has asked for that.
    flags: i32,
    _whole: Option<LongWrite>,
}

impl OpenFile {
    /// As [`Self::write`], for one request of a call that `thread` is in.
    pub async fn write_for(
        &self,
        (user, thread): (Arc<User>, u32),
        offset: u64,
        bytes: &[u8],
        flags: i32,
    ) -> Result<u32, Errno> {
        let earlier =
            self.calls.unfinished.lock().remove(&thread).filter(|it| it.rest.start == offset);
        let mut call = match earlier {
            Some(call) => call,
            None if self.may_hide_something(offset, bytes.len(), flags) => {
                Box::pin(self.begin_call(user, thread, offset, bytes.len() as u64)).await?
            }
            None => return self.write(offset, bytes, flags).await,
        };
        let written = self.write(offset, bytes, flags | call.flags).await?;
        call.rest.start += u64::from(written);
        if !call.rest.is_empty() {
            self.calls.unfinished.lock().insert(thread, call);
        }
        Ok(written)
    }

    fn may_hide_something(&self, offset: u64, len: usize, flags: i32) -> bool {
        let may_be_misplaced = || match flags & libc::O_APPEND {
            0 if self.calls.has_appended.load(Relaxed) => true,
            0 => self.kernel_size() == Some(offset) && self.file.own_end() != Some(offset),
            _ => len >= MOST_PIECES && self.file.own_end().is_none(),
        };
        len > IO_BYTES as usize - PAGE_BYTES || may_be_misplaced()
    }

    async fn begin_call(
        &self,
        user: Arc<User>,
        thread: u32,
        offset: u64,
        len: u64,
    ) -> Result<Call, Errno> {
        let seen = timeout(LOOK_TIMEOUT, user.run_blocking(move || write_call(thread))).await;
        let (total, flags) = seen.ok().flatten().unwrap_or((len, 0));
        self.calls.has_appended.fetch_or(flags != 0, Relaxed);
        let rest = offset..offset.saturating_add(total.min(MOST_CALL_BYTES));
        let _whole = match total > len {
            true => Some(self.file.begin_long_write(rest.clone()).await?),
            false => None,
        };
        Ok(Call { rest, flags, _whole })
    }
}

/// The length of the write that `thread` is in, and `O_APPEND` if the call asks for that.
fn write_call(thread: u32) -> Option<(u64, i32)> {
    let (number, [_, address, count, _, _, flags]) = blocked_call(thread)?;
    let total = || {
        let lengths = pieces(thread, address, count)?.into_iter().map(|it| it.end - it.start);
        Some(lengths.fold(0, u64::saturating_add))
    };
    let appends = flags as i32 & libc::RWF_APPEND != 0;
    match number {
        libc::SYS_write | libc::SYS_pwrite64 => Some((count, 0)),
        libc::SYS_writev | libc::SYS_pwritev => Some((total()?, 0)),
        libc::SYS_pwritev2 => {
            Some((total().unwrap_or(0), if appends { libc::O_APPEND } else { 0 }))
        }
        _ => None,
    }
}

//! Reads that the kernel cuts into several requests.
//!
//! A write may come between two of them. So the first takes a snapshot of all of the call's bytes, and the
//! others are answered from that. No writer waits. Only the thread's registers tell how long the call is,
//! so each request of a call that does not show there, such as one of io_uring, is a read of its own.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use procfs::process::Process;
use shoal_client::{File, Snapshot};
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Errno, FileId, HashMap};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::calls::{LOOK_TIMEOUT, MOST_CALL_BYTES, REQUEST_LIMITS, vector_bytes};
use crate::fence::proc_number;
use crate::files::OpenFile;
use crate::threads::{Registers, Submitted, blocked_call, registers, submitted};
use crate::users::User;

/// The two kinds of read in an `io_submit`.
const AIO_READ: u16 = 0;
const AIO_READ_VECTOR: u16 = 7;

/// The mount's calls that are between two of their requests, by thread.
#[derive(Default)]
pub struct LongReads(Arc<Mutex<HashMap<u32, LongRead>>>);

struct LongRead {
    file: FileId,
    /// What the kernel has yet to ask for.
    rest: Range<u64>,
    snapshot: Snapshot,
    /// Frees the snapshot of a call that a fatal signal or a bad address has cut short.
    _expiry: AbortOnDropHandle<()>,
}

impl LongReads {
    /// Answers one request of the call that `thread` is in.
    pub async fn read(
        &self,
        (user, thread): (impl FnOnce() -> Arc<User>, u32),
        open: &OpenFile,
        offset: u64,
        len: usize,
    ) -> Result<Bytes, Errno> {
        let (file, earlier) = (&open.file, self.0.lock().remove(&thread));
        if earlier.is_none() && !is_worth_a_look(file, offset, len) {
            let bytes = file.read_whole(offset, len).await?;
            // The read may have brought a later version.
            if !is_worth_a_look(file, offset, len) {
                return Ok(bytes);
            }
        }
        let end = offset + len as u64;
        let Some(call) = Box::pin(longer_call(user(), thread, offset..end)).await else {
            return Box::pin(file.read_whole(offset, len)).await;
        };
        let is_same_call = |it: &LongRead| {
            call.start < offset && it.file == file.id() && it.rest == (offset..call.end)
        };
        let mut snapshot = match earlier.filter(is_same_call) {
            Some(earlier) => earlier.snapshot,
            None => {
                let snapshot = Box::pin(file.snapshot(offset, (call.end - offset) as usize));
                // Mappings may have stores anywhere in the call's bytes, and not only in this request's.
                Box::pin(open.around_read(offset..call.end, snapshot)).await?
            }
        };
        let bytes = Box::pin(file.read_snapshot(&mut snapshot, len)).await?;
        // A short answer ends the call.
        if bytes.len() == len && end < call.end {
            let (file, rest, _expiry) = (file.id(), end..call.end, self.expiry(thread));
            self.0.lock().insert(thread, LongRead { file, rest, snapshot, _expiry });
        }
        Ok(bytes)
    }

    fn expiry(&self, thread: u32) -> AbortOnDropHandle<()> {
        let calls = self.0.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            sleep(READER_GRACE).await;
            calls.lock().remove(&thread);
        }))
    }
}

/// Whether more of a request's call may follow. Only a vector of many small pieces is cut into small
/// requests, and a look would slow every small read. So we look for those only in a file that is changing.
fn is_worth_a_look(file: &File, offset: u64, len: usize) -> bool {
    let has_changed = || file.version() != Some(file.attr().version);
    REQUEST_LIMITS.may_cut_vector(len)
        && offset + len as u64 <= file.size()
        && (REQUEST_LIMITS.may_cut_vector_of_pages(len) || has_changed())
}

/// The bytes of the call that `request` is a part of, unless it is all of that call.
async fn longer_call(user: Arc<User>, thread: u32, request: Range<u64>) -> Option<Range<u64>> {
    let call = match registers(&Process::new(thread as i32).ok()?).ok()? {
        Some(call @ (libc::SYS_read | libc::SYS_pread64, _)) => bytes_of(thread, call, &request),
        _ => {
            let request = request.clone();
            let look = move || bytes_of(thread, blocked_call(thread)?, &request);
            timeout(LOOK_TIMEOUT, user.run_blocking(look)).await.ok()?
        }
    };
    call.filter(|call| call.start <= request.start && request.end <= call.end)
}

/// The bytes of `call`, if it is a read that is longer than `request`. This may block, unless it has one buffer.
fn bytes_of(thread: u32, call: Registers, request: &Range<u64>) -> Option<Range<u64>> {
    let (number, arguments @ [descriptor, address, count, offset, ..]) = call;
    let len = match number {
        libc::SYS_read | libc::SYS_pread64 => count,
        libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => {
            vector_bytes(thread, address, count)?
        }
        libc::SYS_io_submit => return submitted_bytes(thread, arguments, request),
        _ => return None,
    };
    if len <= request.end - request.start {
        return None;
    }
    // A descriptor's position moves only as the call ends.
    let start = match matches!(number, libc::SYS_read | libc::SYS_readv) || offset == u64::MAX {
        true => proc_number(format!("/proc/{thread}/fdinfo/{}", descriptor as u32), "pos:")?,
        false => offset,
    };
    Some(start..start.checked_add(len.min(MOST_CALL_BYTES))?)
}

/// The bytes of the read that has `request`, if all of a batch that may have it agree.
fn submitted_bytes(thread: u32, arguments: [u64; 6], request: &Range<u64>) -> Option<Range<u64>> {
    let bytes = |Submitted { kind, arguments }| match kind {
        AIO_READ => bytes_of(thread, (libc::SYS_pread64, arguments), request),
        AIO_READ_VECTOR => bytes_of(thread, (libc::SYS_preadv, arguments), request),
        _ => None,
    };
    let reads = submitted(thread, arguments)?.into_iter().filter_map(bytes);
    let mut reads = reads.filter(|it| it.contains(&request.start));
    reads.next().filter(|first| reads.all(|it| it == *first))
}

//! Keeps io_uring from joining two versions of a file in one read.
//!
//! The ring follows a short read with a request for the rest, which the kernel sends if a `stat` has made the file
//! longer in between. That request looks just like a program's own next read. So it gets its bytes only if those
//! before them are still the same. Otherwise it gets `EINTR`: the ring then ends its read with the first part, and
//! a program reads again.

use std::ops::Range;

use bytes::Bytes;
use hashlink::LruCache;
use parking_lot::Mutex;
use shoal_proto::Errno;
use xxhash_rust::xxh3::xxh3_128;

use crate::open::OpenFile;
use crate::ports::Activity;
use crate::superblock::Superblock;
use crate::types::{Handle, IO_BYTES};

/// A request of more may be the first of several.
const LONG_REQUEST_BYTES: u64 = IO_BYTES as u64 / 2;

/// Each thread's last read, if that has met the end of its file.
pub struct ShortReads(Mutex<LruCache<u32, ShortRead>>);

struct ShortRead {
    handle: Handle,
    start: u64,
    /// What the request has not got.
    rest: Range<u64>,
    /// Of what it has got.
    digest: u128,
}

impl ShortReads {
    pub fn new(most_threads: usize) -> Self {
        Self(Mutex::new(LruCache::new(most_threads)))
    }

    /// Returns the answer to a request for `wanted`, for which a read has found `bytes`.
    pub async fn check(
        &self,
        sb: &Superblock,
        (thread, open): (u32, &OpenFile),
        wanted: Range<u64>,
        bytes: Bytes,
    ) -> Result<Bytes, Errno> {
        let (handle, earlier) = (open.handle(), self.0.lock().remove(&thread));
        // The kernel may cut the rest of a longer read in another place than it did the first request.
        let follows = |it: &ShortRead| {
            let is_cut = it.rest.end < wanted.end && it.rest.end - it.start > LONG_REQUEST_BYTES;
            (it.handle, it.rest.start) == (handle, wanted.start) && (it.rest == wanted || is_cut)
        };
        let earlier = earlier.filter(|it| follows(it) && !bytes.is_empty());
        let (start, all) = match earlier {
            Some(earlier)
                if sb.processes.waits_in(thread, Activity::PlainRead).await != Some(true) =>
            {
                (earlier.start, Box::pin(earlier.read_again(open, wanted.end)).await?)
            }
            _ => (wanted.start, bytes),
        };
        let rest = start + all.len() as u64..wanted.end;
        if !all.is_empty() && !rest.is_empty() {
            let short = ShortRead { handle, start, rest, digest: xxh3_128(&all) };
            self.0.lock().insert(thread, short);
        }
        Ok(all.slice((wanted.start - start) as usize..))
    }
}

impl ShortRead {
    /// The bytes from its start to `end`, unless the part that it got has changed.
    async fn read_again(&self, open: &OpenFile, end: u64) -> Result<Bytes, Errno> {
        let [got, len] = [self.rest.start, end].map(|it| (it - self.start) as usize);
        let all = open.file().read_whole(self.start, len).await?;
        let is_same = all.get(..got).is_some_and(|it| xxh3_128(it) == self.digest);
        is_same.then_some(all).ok_or(Errno::Interrupted)
    }
}

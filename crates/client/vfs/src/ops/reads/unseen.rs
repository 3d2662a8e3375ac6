//! Keeps a long read whose length cannot be seen from joining two versions of a file.
//!
//! A request that follows a full one may be the rest of its call, or a call of its own. So it gets its bytes only if
//! all that its thread has read in a row are still the same. Otherwise it gets `EINTR`, twice, since io_uring asks once
//! more for the rest. One long read then ends short, and a program with a read of its own repeats that.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use hashlink::LruCache;
use parking_lot::Mutex;
use shoal_client::{Edition, File, Snapshot};
use shoal_proto::{Errno, codec};
use xxhash_rust::xxh3::xxh3_128;

use crate::open::OpenFile;
use crate::request_limits::RequestLimits;
use crate::types::Handle;

/// By thread.
pub struct UnseenReads(Mutex<LruCache<u32, Row>>);

/// Requests of which each has begun where the last had ended, as far back as one call can reach.
pub struct Row {
    handle: Handle,
    end: u64,
    /// None once the row has been refused.
    pieces: VecDeque<Piece>,
    /// All pieces are as in this one.
    edition: Edition,
}

struct Piece {
    bytes: Range<u64>,
    digest: u128,
    /// Of its extents, which may also change when its bytes only move.
    layout: u128,
}

impl UnseenReads {
    pub fn new(most_threads: usize) -> Self {
        Self(Mutex::new(LruCache::new(most_threads)))
    }

    /// The row that a request of `thread` goes on with. Any other has ended.
    pub fn resume(&self, thread: u32, open: &OpenFile, offset: u64) -> Option<Row> {
        self.0.lock().remove(&thread).filter(|it| (it.handle, it.end) == (open.handle(), offset))
    }

    pub async fn read(
        &self,
        (thread, open): (u32, &OpenFile),
        earlier: Option<Row>,
        offset: u64,
        len: usize,
    ) -> Result<Bytes, Errno> {
        let is_long = RequestLimits::of_this_machine().may_cut_vector_of_pages(len);
        let file = open.file();
        match &earlier {
            Some(refused) if refused.pieces.is_empty() => return Err(Errno::Interrupted),
            None if !is_long => return file.read_whole(offset, len).await,
            _ => {}
        }
        let mut snapshot = file.snapshot(offset, len).await?;
        let ([edition, latest], mut pieces) = (snapshot.editions(), VecDeque::new());
        let bytes = file.read_snapshot(&mut snapshot, len).await?;
        if let Some(mut row) = earlier {
            if row.edition != latest && !row.is_unchanged(file).await? {
                row.pieces.clear();
                self.0.lock().insert(thread, row);
                return Err(Errno::Interrupted);
            }
            pieces = row.pieces;
        }
        // After a short answer io_uring may ask for the rest.
        if is_long || bytes.len() < len {
            let end = offset + bytes.len() as u64;
            let (digest, layout) = (xxh3_128(&bytes), layout(&snapshot, &(offset..end)));
            pieces.extend((offset < end).then_some(Piece { bytes: offset..end, digest, layout }));
            let is_far = |it: &Piece| it.bytes.start + RequestLimits::MOST_CALL_BYTES <= end;
            pieces.drain(..pieces.partition_point(is_far));
            if !pieces.is_empty() {
                self.0.lock().insert(thread, Row { handle: open.handle(), end, pieces, edition });
            }
        }
        Ok(bytes)
    }
}

impl Row {
    /// It reads only those pieces again whose extents differ.
    async fn is_unchanged(&mut self, file: &File) -> Result<bool, Errno> {
        let start = self.pieces[0].bytes.start;
        let now = file.snapshot(start, (self.end - start) as usize).await?;
        for Piece { bytes, digest, layout: known } in &mut self.pieces {
            let (new, len) = (layout(&now, bytes), (bytes.end - bytes.start) as usize);
            if std::mem::replace(known, new) != new
                && xxh3_128(&file.read_whole(bytes.start, len).await?) != *digest
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn layout(snapshot: &Snapshot, bytes: &Range<u64>) -> u128 {
    xxh3_128(&codec::encode(&snapshot.extents(bytes)))
}

//! Writes that come in several pieces, as the kernel cuts up a large call.
//!
//! Such a write has the lock on all its bytes before its first piece, and keeps it. So no piece waits for
//! another client, and everybody can wait for its end: commits, recalls, and this client's other writes and
//! reads of those bytes. No wait is for good, as the rest of a call may never come.
//!
//! An *open-ended* one, whose length nobody knows, has the lock on the rest of the file. On this client it
//! stands in the way only of those who want the bytes that it has come to.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_file_data::Sought;
use shoal_proto::Errno;
use shoal_proto::data::MAX_FILE_BYTES;
use shoal_proto::lock::Ahead;

use super::driver::{ALONE, OpenInode, Span};
use super::handle::File;
use super::state::Activity;

/// Lasts until it is dropped.
pub struct LongWrite(Arc<OpenInode>, u64);

impl LongWrite {
    /// After a wait of this length with no piece, the long writes that stand in the way count as ended.
    pub const PIECE_TIMEOUT: Duration = Duration::from_secs(10);

    /// Before each piece of an open-ended write. It waits only for writes further on in the file, so no two
    /// wait for each other.
    pub async fn extend_to(&self, end: u64) {
        let Self(inode, number) = self;
        loop {
            let gate = inode.enter(ALONE).await;
            let Err(taken) = inode.state.lock().long_writes.extend(*number, end) else { return };
            drop(gate);
            drop(inode.lull(&taken).await);
        }
    }

    /// Is ready once somebody waits for a long write in its file to end.
    pub fn awaited(&self) -> impl Future<Output = ()> + use<> {
        let inode = self.0.clone();
        async move { inode.until(|it| it.long_writes.is_awaited()).await }
    }
}

impl Drop for LongWrite {
    fn drop(&mut self) {
        self.0.end(Activity::LongWrite(self.1));
    }
}

impl File {
    /// Says that a write of `len` bytes follows in pieces: at `offset`, or else at the end of the file.
    pub async fn begin_long_write(
        &self,
        offset: Option<u64>,
        len: u64,
    ) -> Result<LongWrite, Errno> {
        let span = offset.map_or(Span::Tail, |offset| {
            let bytes = within_file(offset, len);
            Span::Bytes(bytes.clone(), self.pattern.lock().note(bytes))
        });
        self.begin_pieces(&span, &span).await
    }

    /// The same for a write of which only the first piece's length is known. See [`LongWrite::extend_to`].
    pub async fn begin_open_ended_write(
        &self,
        offset: Option<u64>,
        first_len: u64,
    ) -> Result<LongWrite, Errno> {
        let span = |len| {
            offset.map_or(Span::Tail, |it| Span::Bytes(within_file(it, len), Ahead::default()))
        };
        self.begin_pieces(&span(u64::MAX), &span(first_len)).await
    }

    /// Other clients are kept out of `locked`, and this one's other calls out of `claimed`.
    async fn begin_pieces(&self, locked: &Span, claimed: &Span) -> Result<LongWrite, Errno> {
        loop {
            let binding = self.binding().await?;
            let inode = &binding.inode;
            inode.commit_if_scattered(None).await?;
            inode.until(|it| !it.long_writes.is_awaited()).await;
            let gate = match inode.hold(binding.link(), locked, ALONE, false).await {
                Err(_) if binding.has_ended() => continue,
                gate => gate?,
            };
            let bytes = inode.bytes_of(claimed);
            if let Some(number) = inode.state.lock().long_writes.begin(&bytes) {
                return Ok(LongWrite(inode.clone(), number));
            }
            drop(gate);
            if inode.state.lock().long_writes.overlaps(&bytes) {
                drop(inode.lull(&bytes).await);
            }
        }
    }

    /// Whether any of `bytes`, on which a long write has the lock, is neither in a hole nor past the end.
    pub async fn has_data(&self, bytes: Range<u64>) -> Result<bool, Errno> {
        let binding = self.binding().await?;
        let first = binding.inode.data.seek(&binding.link(), bytes.start, Sought::Data).await?;
        Ok(first.is_some_and(|it| it < bytes.end))
    }
}

fn within_file(offset: u64, len: u64) -> Range<u64> {
    let start = offset.min(MAX_FILE_BYTES - 1);
    start..start.saturating_add(len).min(MAX_FILE_BYTES)
}

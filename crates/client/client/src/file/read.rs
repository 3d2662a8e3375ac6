//! Reading an open file, and what a read must first learn of other clients' writes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::TryFutureExt;
use shoal_file_data::{Snapshot, Sought};
use shoal_proto::data::MAX_FILE_BYTES;
use shoal_proto::meta::Intent;
use shoal_proto::{Attr, Errno, Rights};

use super::driver::AtRest;
use super::handle::File;
use super::table::Binding;

/// Which of other clients' writes a read must show.
#[derive(Clone, Copy)]
enum Due {
    /// Those that this client has heard of.
    Known,
    /// All that were committed before the read began. It waits for no writer.
    Committed,
    /// Also those that had returned on clients that are not silent, which are made to commit them.
    Live,
    /// Also those of silent clients, until their eviction.
    Written,
}

impl File {
    pub async fn stat(&self) -> Result<Attr, Errno> {
        self.client.stat(&self.caller(), self.id()).await
    }

    /// Up to `len` bytes, fewer only at the end of the file.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Bytes, Errno> {
        self.read_as(self.due(), offset, len).await
    }

    /// As [`Self::read`], for a client that tells when it has [caught up](crate::Client::caught_up). Others commit
    /// each write before it returns then, so none is waited for: it may be coming out of pages that wait for ours.
    pub async fn read_beside_writers(&self, offset: u64, len: usize) -> Result<Bytes, Errno> {
        let due = if self.is_writable() { Due::Committed } else { Due::Known };
        self.read_as(due, offset, len).await
    }

    /// As [`Self::read`], and shows a long write whole or not at all. It is not for the pages of a mapping,
    /// out of which the next piece may come.
    pub async fn read_whole(&self, offset: u64, len: usize) -> Result<Bytes, Errno> {
        self.look_in_a_lull(self.readable(offset, len)?, || self.read(offset, len)).await
    }

    /// What [`Self::read_whole`] would give now, for a caller who takes it in pieces.
    pub async fn snapshot(&self, offset: u64, len: usize) -> Result<Snapshot, Errno> {
        let bytes = &self.readable(offset, len)?;
        let take = |binding: Arc<Binding>, at_rest| async move {
            binding.inode.data.snapshot(&binding.link().showing(at_rest), bytes.clone()).await
        };
        self.look_in_a_lull(bytes.clone(), || self.look_at(self.due(), bytes.clone(), take)).await
    }

    /// The next `len` bytes of a snapshot of this file, fewer only at its end.
    pub async fn read_snapshot(&self, snapshot: &mut Snapshot, len: usize) -> Result<Bytes, Errno> {
        loop {
            let binding = self.binding().await.map_err(|_| Errno::Io)?;
            let bytes = binding
                .inode
                .data
                .read_snapshot(&binding.link(), self.flags.caching, snapshot, len)
                .await;
            if bytes.is_ok() || !binding.has_ended() {
                return self.check_read(&binding).and(bytes);
            }
        }
    }

    /// As `lseek` with `SEEK_DATA` or `SEEK_HOLE`, in the file that a read would see.
    pub async fn seek(&self, from: u64, sought: Sought) -> Result<Option<u64>, Errno> {
        let from = from.min(MAX_FILE_BYTES);
        self.look_at(self.due(), from..MAX_FILE_BYTES, |binding, at_rest| async move {
            binding.inode.data.seek(&binding.link().showing(at_rest), from, sought).await
        })
        .await
    }

    /// Has later reads see what others have written so far. Those of a writer do so anyway.
    pub(super) async fn catch_up(&self) -> Result<(), Errno> {
        if self.is_writable() { Ok(()) } else { self.ask_writers().await }
    }

    pub(super) async fn ask_writers(&self) -> Result<(), Errno> {
        match Box::pin(self.stat()).await {
            Ok(_) | Err(Errno::Stale) => Ok(()),
            Err(errno) => Err(errno),
        }
    }

    /// The last step of a read. If `fsck` has salvaged the file since the open, its holes may be lost bytes.
    pub(super) fn check_read(&self, binding: &Binding) -> Result<(), Errno> {
        let is_salvaged = binding.inode.data.salvages() > self.attr.salvages;
        if is_salvaged || self.is_lost() { Err(Errno::Io) } else { Ok(()) }
    }

    fn due(&self) -> Due {
        if self.is_writable() { Due::Written } else { Due::Live }
    }

    fn readable(&self, offset: u64, len: usize) -> Result<Range<u64>, Errno> {
        let bytes = offset..offset.saturating_add(len as u64).min(MAX_FILE_BYTES);
        (self.flags.rights != Rights::WRITE).then_some(bytes).ok_or(Errno::BadHandle)
    }

    async fn read_as(&self, due: Due, offset: u64, len: usize) -> Result<Bytes, Errno> {
        self.look_at(due, self.readable(offset, len)?, |binding, at_rest| async move {
            binding
                .inode
                .data
                .read(&binding.link().showing(at_rest), self.flags.caching, offset, len)
                .await
        })
        .await
    }

    /// Runs `look` while no long write is under way in `bytes`.
    async fn look_in_a_lull<T, F: Future<Output = T>>(
        &self,
        bytes: Range<u64>,
        look: impl Fn() -> F,
    ) -> T {
        let inode = self.latest_inode();
        let calm = || inode.state.lock().long_writes.calm(&bytes);
        if let before @ Some(_) = calm() {
            let found = look().await;
            if calm() == before {
                return found;
            }
        }
        let _lull = Box::pin(inode.lull(&bytes)).await;
        Box::pin(look()).await
    }

    /// Runs `look` once the file's data has the writes to `bytes` that are `due`.
    async fn look_at<T, F: Future<Output = Result<T, Errno>>>(
        &self,
        due: Due,
        bytes: Range<u64>,
        look: impl Fn(Arc<Binding>, Option<AtRest>) -> F,
    ) -> Result<T, Errno> {
        let due = if bytes.is_empty() { Due::Known } else { due };
        loop {
            let binding = self.binding().await.map_err(|_| Errno::Io)?;
            let (inode, link) = (&binding.inode, binding.link());
            let look = |at_rest| look(binding.clone(), at_rest);
            let flush = async {
                let intent = match due {
                    Due::Known => return Ok(0),
                    Due::Committed => Intent::Walk,
                    Due::Live => Intent::Read { start: bytes.start, end: bytes.end },
                    Due::Written => {
                        let flushed = link.flushed(bytes.clone()).await?.attr;
                        inode.data.refresh(&flushed, None);
                        return Ok(flushed.version);
                    }
                };
                self.learn(&binding, intent).await
            };
            let found = match due {
                Due::Known | Due::Committed => flush.and_then(|_| look(None)).await,
                Due::Live | Due::Written => {
                    inode.look_past_writers(link, bytes.clone(), flush, look).await
                }
            };
            // A session that has ended may not have heard of its last commit.
            if !binding.has_ended() {
                return self.check_read(&binding).and(found);
            }
        }
    }

    /// Brings the file's data up to the shard's answer to `intent`, and gives its version. Every commit and every grant of
    /// a write lock first recalls the inode's cache lock, so a file that nobody writes takes no request.
    pub(super) async fn learn(&self, binding: &Binding, intent: Intent) -> Result<u64, Errno> {
        let Binding { inode, permit, .. } = binding;
        let node = match binding.link().cached() {
            Some(node) => Ok(node),
            None => Box::pin(self.client.node(&permit.caller, self.id(), intent)).await,
        };
        match node {
            // A file that has been reaped takes no more commits.
            Err(Errno::Stale) => Ok(u64::MAX),
            node => node.inspect(|it| inode.data.refresh(&it.attr, None)).map(|it| it.attr.version),
        }
    }
}

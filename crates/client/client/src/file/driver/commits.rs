//! Commits an open file's writes, at a time when no long write is half done.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use shoal_file_data::Link;
use shoal_proto::Errno;
use shoal_proto::lock::WHOLE_FILE;
use shoal_proto::meta::Query;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout};

use super::link::Closing;
use super::{ALONE, OpenInode, ShardLink, UnderWay};
use crate::connection::unpack;
use crate::file::held::HandleId;
use crate::file::long_write::LongWrite;

/// After so many waits of [`LongWrite::PIECE_TIMEOUT`], long writes count as ended, however their pieces trickle in.
const MOST_PIECE_WAITS: usize = 5;

/// Commits. Every open handle learns of a failure, so a caller that has nobody to tell may drop it.
impl OpenInode {
    /// Makes the session's writes durable and visible, for a call that `began` then or now.
    pub async fn commit(&self, began: Option<Instant>) -> Result<(), Errno> {
        match self.commit_with(began, None, || self.has_long_writes()).await {
            Err(Errno::WouldBlock) => {
                let _lull = Box::pin(self.lull(&WHOLE_FILE)).await;
                Box::pin(self.commit_now(began)).await
            }
            committed => committed.map(drop),
        }
    }

    /// For one who has the gate or is in a long write, and so must not wait for one.
    pub async fn commit_now(&self, began: Option<Instant>) -> Result<(), Errno> {
        self.commit_with(began, None, || false).await.map(drop)
    }

    /// Does nothing during a long write, which may be waiting for the caller.
    pub async fn commit_unless_midway(self: Arc<Self>) -> Result<(), Errno> {
        self.commit_with(None, None, || self.has_long_writes()).await.map(drop)
    }

    /// Commits while that can still wait for long writes. Writes so scattered would soon force a commit.
    pub async fn commit_if_scattered(&self, began: Option<Instant>) -> Result<(), Errno> {
        if self.data.is_scattered() { Box::pin(self.commit(began)).await } else { Ok(()) }
    }

    /// A commit that deregisters the session too, if it is likely the last. That also returns the delegation, unless
    /// a lock is held under it through another handle than the one that is `ending`.
    pub async fn commit_last(&self, ending: Option<HandleId>) -> Result<(), Errno> {
        if !self.state.lock().begin_closing(self.data.is_dirty()) {
            return self.commit(None).await;
        }
        let _gate = self.enter_in_a_lull(ALONE).await;
        let mut returned = self.locks.begin_return(ending);
        let returns = returned.as_ref().map(|it| it.generation);
        let closing = Closing { returns, has_landed: false.into() };
        if !self.commit_with(None, Some(&closing), || false).await? {
            self.leave();
        }
        returned.iter_mut().for_each(|it| it.is_carried = closing.has_landed.load(Relaxed));
        Ok(())
    }

    /// Commits once the writes under way are done, and says whether none was lost meanwhile. A task does
    /// it, since a commit that is dropped loses its writes.
    pub async fn save(self: Arc<Self>) -> bool {
        let before = self.losses.count().total();
        let saved = self.connection().runtime.clone().spawn(async move {
            drop(self.enter(ALONE).await);
            self.commit(None).await.is_ok() && self.losses.count().total() == before
        });
        saved.await.unwrap_or(false)
    }

    /// Returns whether other commits had left it anything to send.
    async fn commit_with(
        &self,
        began: Option<Instant>,
        closing: Option<&Closing>,
        is_midway: impl FnOnce() -> bool,
    ) -> Result<bool, Errno> {
        let (permit, _commit) = {
            let mut state = self.state.lock();
            let permit = state.permit().filter(|_| state.is_committing() || self.data.is_dirty());
            let Some(permit) = permit.cloned() else { return Ok(false) };
            (permit, UnderWay(self, state.begin_commit()))
        };
        let link = ShardLink { began, closing, ..self.link(&permit) };
        // Boxed, or every close would carry its 2 KiB.
        Box::pin(self.data.commit_unless(&link, is_midway)).await.map(|attr| attr.is_some())
    }

    /// Whether a writer must [`commit`](Self::commit) before it leaves. It must also wait for
    /// another's commit, which goes on to compact and then gives up all earlier objects of the
    /// file: were the file opened afresh meanwhile, those of its new writes would be among them.
    pub fn is_unsettled(&self) -> bool {
        let state = self.state.lock();
        state.is_committing() || self.data.is_dirty()
    }

    /// Group commit: lets the writes that are ready, or that only wait for their lock, get into the
    /// next commit, so that they need no other.
    pub async fn gather_writes(&self) {
        tokio::task::yield_now().await;
        let begun = self.state.lock().requests().end;
        self.briefly_until(|it| it.requests().start >= begun).await;
    }
}

/// Writes under a quota.
impl OpenInode {
    pub fn take_allowance(&self, bytes: u64) -> Option<UnderWay<'_>> {
        self.state.lock().take_allowance(bytes).map(|it| UnderWay(self, it))
    }

    /// What the quotas leave after the unflushed bytes and `len` more up to `end`, or else `EDQUOT`.
    pub async fn left_after(
        &self,
        by: ShardLink<'_>,
        len: u64,
        end: u64,
    ) -> Result<Option<u64>, Errno> {
        let (end, bytes) = (self.data.size().max(end), self.state.lock().allowance.taken() + len);
        let answer = by.query(Query::Room { capability: by.capability(), bytes, end }).await?;
        unpack!(answer, Room(left) => left)
    }

    pub async fn renew_allowance(&self, by: ShardLink<'_>) -> Result<(), Errno> {
        let known = self.state.lock().allowance.settled_and_own(0);
        let left = match self.left_after(by, 0, 0).await {
            Err(Errno::OverQuota) => Some(0),
            left => left?,
        };
        self.state.lock().allowance.renew(left, known);
        Ok(())
    }

    /// A quota may refuse a write beyond the allowance. So it gets a commit of its own, whose refusal comes from
    /// that very call and takes no earlier write along. For that the caller has the gate alone.
    /// Those commits would cut a long write in two, so they come only where it meets the limit.
    pub async fn write_beyond_allowance(
        &self,
        by: ShardLink<'_>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Errno> {
        let len = bytes.len() as u64;
        if self.has_long_writes() {
            let known = self.state.lock().allowance.settled_and_own(len);
            match self.left_after(by, len, offset + len).await {
                Err(Errno::OverQuota) => {}
                Err(errno) => return Err(errno),
                Ok(left) => {
                    let _write = UnderWay(self, self.state.lock().on_allowance(len, left, known));
                    return self.data.write(&by, offset, bytes).await;
                }
            }
        }
        self.commit_now(by.began).await?;
        let _commit = UnderWay(self, self.state.lock().begin_commit());
        self.state.lock().allowance.take(len);
        let written = self.data.write_through(&by, offset, bytes).await;
        self.state.lock().allowance.settle(0);
        written
    }
}

/// Waiting for long writes.
impl OpenInode {
    pub fn has_long_writes(&self) -> bool {
        self.state.lock().long_writes.overlaps(&WHOLE_FILE)
    }

    /// Waits until no long write is under way in `bytes`. None begins while the result lives. The caller must
    /// have no share of the gate.
    pub async fn lull(&self, bytes: &Range<u64>) -> UnderWay<'_> {
        let lull = UnderWay(self, self.state.lock().long_writes.begin_lull());
        self.changed.notify_waiters();
        for _ in 0..MOST_PIECE_WAITS {
            let pieces = self.state.lock().long_writes.pieces;
            let ended = self.until(|it| !it.long_writes.overlaps(bytes));
            if timeout(LongWrite::PIECE_TIMEOUT, ended).await.is_ok() {
                return lull;
            }
            // A piece may be waiting for the object servers.
            drop(self.enter(ALONE).await);
            if self.state.lock().long_writes.pieces == pieces {
                break;
            }
        }
        tracing::warn!(file = %self.file, "a long write has stalled, and may be committed in part");
        self.state.lock().long_writes.abandon_all();
        self.changed.notify_waiters();
        lull
    }

    /// No long write is under way while the result lives.
    pub(super) async fn enter_in_a_lull(&self, shares: u32) -> SemaphorePermit<'_> {
        let gate = self.enter(shares).await;
        if !self.has_long_writes() {
            return gate;
        }
        drop(gate);
        let _lull = Box::pin(self.lull(&WHOLE_FILE)).await;
        self.enter(shares).await
    }
}

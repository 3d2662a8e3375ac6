//! Gets the write lock on an open file, and gives the lock up.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::FutureExt;
use shoal_file_data::Link;
use shoal_proto::Errno;
use shoal_proto::lock::{Ahead, Generation, Releases, WHOLE_FILE, WriteLock};
use shoal_proto::meta::{Answer, Node, Query, Rewrite};
use tokio::sync::SemaphorePermit;

use super::{ALONE, OpenInode, ShardLink, UnderWay};
use crate::file::state::Grant;

/// Which bytes a write needs the lock on.
#[derive(Clone)]
pub enum Span {
    Bytes(Range<u64>, Ahead),
    /// From the end of the file on. Whoever has those knows where the end is.
    Tail,
}

impl OpenInode {
    pub fn bytes_of(&self, span: &Span) -> Range<u64> {
        match span {
            Span::Bytes(bytes, _) => bytes.clone(),
            Span::Tail => self.data.size().min(WHOLE_FILE.end - 1)..WHOLE_FILE.end,
        }
    }

    /// Waits until the session has the write lock on `span`, and keeps it while the result lives.
    pub async fn hold(
        &self,
        by: ShardLink<'_>,
        span: &Span,
        shares: u32,
        awaits_long_writes: bool,
    ) -> Result<SemaphorePermit<'_>, Errno> {
        let mut gate = self.enter(shares).await;
        loop {
            let bytes = self.bytes_of(span);
            if awaits_long_writes && self.state.lock().long_writes.overlaps(&bytes) {
                drop(gate);
                gate = Box::pin(self.enter_in_a_lull(shares)).await;
                continue;
            }
            if self.state.lock().write_lock.covers(&bytes) {
                return Ok(gate);
            }
            drop(gate);
            let ahead = if let Span::Bytes(_, ahead) = span { *ahead } else { Ahead::default() };
            gate = Box::pin(self.request_lock(by, bytes, ahead, shares)).await?;
        }
    }

    /// As [`Self::hold`], for a write.
    pub async fn begin_write(
        &self,
        by: ShardLink<'_>,
        span: &Span,
        is_alone: bool,
        awaits_long_writes: bool,
    ) -> Result<SemaphorePermit<'_>, Errno> {
        let shares = if is_alone || matches!(span, Span::Tail) { ALONE } else { 1 };
        let gate = self.hold(by, span, shares, awaits_long_writes).await?;
        // Only now, since the wait may have been as long as an eviction.
        let mut state = self.state.lock();
        let is_first = self.gate.available_permits() + gate.num_permits() == ALONE as usize
            && !state.is_committing()
            && !self.data.is_dirty();
        let now = self.connection().now();
        state.on_write(now, self.common.writes.fetch_add(1, SeqCst) + 1, by.permit, is_first);
        if let Span::Tail = span {
            state.append_turn.on_append(now);
        }
        Ok(gate)
    }

    /// Passes the gate before it counts the grant, so that no recall comes before its use.
    async fn request_lock(
        &self,
        by: ShardLink<'_>,
        bytes: Range<u64>,
        ahead: Ahead,
        shares: u32,
    ) -> Result<SemaphorePermit<'_>, Errno> {
        self.common.unlogged_losses.await_logging(self.file).await?;
        self.locks.disclose();
        let (ended, _request) = {
            let mut state = self.state.lock();
            (state.requests().start, UnderWay(self, state.want(bytes.clone())))
        };
        tokio::task::yield_now().await;
        let Some((run, generation)) = self.state.lock().take_wanted(&bytes) else {
            self.briefly_until(|it| it.requests().start != ended).await;
            return Ok(self.enter(shares).await);
        };
        // The generation may be one that a loss has begun just now.
        if self.common.unlogged_losses.has(self.file) {
            return Ok(self.enter(shares).await);
        }
        let (ahead, bytes) = (if run == bytes { ahead } else { Ahead::default() }, run);
        let query = Query::Write { capability: by.capability(), generation, bytes, ahead };
        let answer = by.query(query).await;
        let gate = self.enter(shares).await;
        if answer != Err(Errno::WouldBlock) {
            let Answer::Locked { attr, token, lock, ahead, has_mappers } = answer? else {
                return Err(Errno::Io);
            };
            self.data.follow(&attr).await;
            self.losses.foreign.lock().hear(&attr);
            let grant = Grant { version: attr.version, token, lock, ahead, has_mappers };
            self.state.lock().on_grant(generation, grant);
        }
        Ok(gate)
    }

    /// Has `send` empty the file, and ask for what the creator of a new one gets. Its answer is passed on as a
    /// plain truncation's. Ranks that share the file on this node would share one of those, and so ask for nothing.
    pub async fn rewrite<F: Future<Output = Result<Answer, Errno>>>(
        &self,
        send: impl FnOnce(Option<Rewrite>) -> F,
    ) -> Result<Answer, Errno> {
        let generation = {
            let mut state = self.state.lock();
            (state.has_lone_writer() && !self.common.unlogged_losses.has(self.file)).then(|| {
                state.write_lock.expect_registration();
                state.write_lock.generation()
            })
        };
        let Some(generation) = generation else { return send(None).await };
        let answer = send(Some(Rewrite { generation, delegation: None })).await;
        let Ok(Answer::Emptied { attr, lock, has_mappers, .. }) = answer else { return answer };
        if let Some((token, lock)) = lock {
            let _gate = self.enter(ALONE).await;
            self.data.follow(&attr).await;
            let grant =
                Grant { version: attr.version, token, lock, ahead: Ahead::default(), has_mappers };
            self.state.lock().on_grant(generation, grant);
        }
        Ok(Answer::Node(Node::new(attr, Default::default())))
    }

    /// Answers a recall of the write lock in the background. Until then it acknowledges the recall and
    /// each repeat at once, or the shard would count the time that it works as silence.
    pub fn answer(self: Arc<Self>, recall: WriteLock) {
        self.connection().session.hurry();
        if !self.state.lock().on_recall() {
            shoal_proto::mark!("a recall was repeated while its writer committed");
            return self.release(Releases::Pending);
        }
        self.connection().runtime.clone().spawn(async move {
            let mut answer = pin!(self.give_way(recall));
            let releases = match answer.as_mut().now_or_never() {
                Some(releases) => releases,
                None => {
                    self.release(Releases::Pending);
                    answer.await
                }
            };
            releases.into_iter().for_each(|it| self.release(it));
        });
    }

    /// Commits only if some of the recalled bytes are unflushed, and then commits all of the file.
    async fn give_way(&self, WriteLock { file, bytes, stamp }: WriteLock) -> Vec<Releases> {
        // Were the recall answered first, clients that contend for some bytes could pass the lock round for
        // ever without using it.
        if self.state.lock().expects_grant(stamp) {
            shoal_proto::mark!("a recall overtook the grant that it was to end");
            self.briefly_until(|it| !it.expects_grant(stamp)).await;
        }
        self.finish_append_turn().await;
        let _gate = self.enter_in_a_lull(ALONE).await;
        let free = match self.data.clean_around(&bytes) {
            Some(clean) => Some(clean),
            None => self.commit_now(None).await.ok().map(|()| WHOLE_FILE),
        };
        if free.is_none() {
            self.leave_after_loss();
        }
        let gaps = |rest: &Range<u64>| self.data.clean_within(rest, u8::MAX.into());
        self.state.lock().give_way((file, stamp), free, gaps, self.connection().new_generation())
    }

    async fn finish_append_turn(&self) {
        let (recalled, mut is_first) = (self.connection().now(), true);
        let mut pause = self.state.lock().append_turn.on_recall(recalled);
        while let Some(span) = pause {
            tokio::time::sleep(span).await;
            let (now, is_first) = (self.connection().now(), std::mem::take(&mut is_first));
            pause = self.state.lock().append_turn.on_wake(recalled, now, is_first);
        }
    }

    /// Gives up the pieces of a shared file once they are committed, so that they do not pile up.
    pub fn release_committed(&self) {
        let is_at_rest = |_: &_| !self.data.is_dirty() && !self.has_long_writes();
        if let Some(_gate) = self.gate.try_acquire_many(ALONE).ok().filter(is_at_rest)
            && let Some(stamp) = self.state.lock().write_lock.release_parts()
        {
            self.release(Releases::WriteLock(WriteLock {
                file: self.file,
                bytes: WHOLE_FILE,
                stamp,
            }));
        }
    }

    /// Gives up the write lock, and tells the shard.
    pub(super) fn leave(&self) {
        self.release(Releases::Files(vec![(self.file, self.deregister())]));
    }

    /// Gives up the write lock, and returns the generation that ends.
    pub(super) fn deregister(&self) -> Generation {
        self.state.lock().write_lock.deregister(self.connection().new_generation())
    }

    /// Returns the generation that the shard is to hear the end of, if that was the last handle open to write.
    pub fn close_writer(&self) -> Option<Generation> {
        if self.state.lock().writers() == 1 && self.data.is_dirty() {
            self.leave_after_loss();
        }
        self.state.lock().close_writer().then(|| self.drop_writes())?;
        let is_registered = self.state.lock().write_lock.may_be_registered();
        is_registered.then(|| self.deregister())
    }

    /// The same for a session that is about to end, unless it has writes to lose.
    pub fn leave_if_saved(&self) -> Option<Generation> {
        let is_registered = self.state.lock().write_lock.may_be_registered();
        (is_registered && !self.is_unsettled()).then(|| self.deregister())
    }
}

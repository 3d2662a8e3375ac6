//! Sends what an open file's state asks for, and has calls wait for that state. All of a session's handles on
//! the file share one [`OpenInode`].
//!
//! Locks are taken in this order: the `gate`, the turn of `data`, the table of open files, `state`, and the
//! state of `data`. Nothing that waits for another client is done with any of them held.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use shoal_file_data::{FileData, Link, SegmentPage};
use shoal_proto::lock::{Ahead, Generation, Releases, WHOLE_FILE, WriteLock};
use shoal_proto::meta::{Answer, Change, Commit, Committed, Node, Query, Rewrite};
use shoal_proto::quota::BytesLeft;
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Attr, Capability, Errno, FileId, level3};
use tokio::sync::{Notify, OnceCell, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use super::allowance::Tallies;
use super::held::HandleId;
use super::latest::Latest;
use super::locker::{Asking, Locker};
use super::loss::{Loss, LossHistory};
use super::permit::Permit;
use super::state::{Activity, FileState, Grant};
use super::write_lock::HeldBytes;
use crate::connection::{Connection, errno, unpack};

/// All the shares that a gate has.
pub const ALONE: u32 = u32::MAX >> 3;
/// After a wait of this length with no piece, the long writes that stand in the way count as ended.
const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
/// So they do after this many such waits, however their pieces trickle in.
const MOST_PIECE_WAITS: usize = 5;

/// What all of a session's open files share.
pub struct Common {
    pub connection: Arc<Connection>,
    pub latest: Mutex<Latest>,
    tallies: Tallies,
}

impl Common {
    pub fn new(connection: Arc<Connection>) -> Arc<Self> {
        let (latest, tallies) = Default::default();
        Arc::new(Self { connection, latest, tallies })
    }
}

pub struct OpenInode {
    pub file: FileId,
    pub data: FileData,
    pub state: Mutex<FileState>,
    pub locks: Arc<Locker>,
    pub losses: Arc<LossHistory>,
    /// The latest version that mappers are being told of, and whether they have been.
    pub announced: Mutex<(u64, Arc<OnceCell<()>>)>,
    common: Arc<Common>,
    /// The version at the first open.
    first_version: u64,
    /// Counts the writes that the end of the session has taken.
    ending: Once,
    /// A write has a share of this from its look at the write lock until its bytes are in `data`.
    /// Whoever gives up any of the lock has it alone, or a write could slip in after the commit. So
    /// has an append, lest the end of the file move under it.
    gate: Semaphore,
    /// Told when `state` has changed in a way that somebody may wait for.
    changed: Notify,
}

/// Which bytes a write needs the lock on.
#[derive(Clone)]
pub enum Span {
    Bytes(Range<u64>, Ahead),
    /// From the end of the file on. Whoever has those knows where the end is.
    Tail,
}

/// Ends an activity when it is dropped.
pub struct UnderWay<'a>(&'a OpenInode, Activity);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.end(self.1);
    }
}

/// The way from one call to a file's shard.
#[derive(Clone, Copy)]
pub struct ShardLink<'a> {
    common: &'a Common,
    /// `None` for the compaction of a file that is not open.
    inode: Option<&'a OpenInode>,
    permit: &'a Permit,
    /// When the call began, if that was before it came to this client.
    pub began: Option<Instant>,
    closing: Option<&'a Closing>,
}

/// Has a commit deregister the session as well.
struct Closing {
    /// The delegation that it also returns.
    returns: Option<Generation>,
    has_landed: AtomicBool,
}

impl<'a> ShardLink<'a> {
    pub fn new(common: &'a Common, inode: Option<&'a OpenInode>, permit: &'a Permit) -> Self {
        Self { common, inode, permit, began: None, closing: None }
    }

    pub async fn query(self, query: Query) -> Result<Answer, Errno> {
        let Permit { capability, caller, .. } = self.permit;
        self.common.connection.query(capability.file.shard(), caller, query).await.map_err(errno)
    }

    /// The file as last committed, if the cache has it. A shard lets us cache an inode only while
    /// nobody else has a write lock on it.
    pub fn cached(self) -> Option<Node> {
        self.common.connection.use_cache(|cache, now| cache.open_file(now, self.capability().file))
    }

    /// The file, with all that other sessions have written and a read of `bytes` would show.
    pub async fn flushed(self, bytes: Range<u64>) -> Result<Node, Errno> {
        if let Some(node) = self.cached() {
            return Ok(node);
        }
        let query = Query::Flush { capability: self.capability(), bytes };
        unpack!(Box::pin(self.query(query)).await?, Node(node) => node)
    }
}

impl Link for ShardLink<'_> {
    fn capability(&self) -> Capability {
        self.permit.capability
    }

    fn called(&self) -> Instant {
        self.began.unwrap_or_else(Instant::now)
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        let query = Query::Segments { capability: self.capability(), first, count };
        unpack!(self.query(query).await?, Segments { attr, segments, next } => {
            SegmentPage { attr, segments, next }
        })
    }

    async fn commit(&self, mut commit: Commit) -> Result<Committed, Errno> {
        let (connection, capability) = (&self.common.connection, self.capability());
        let (token, settled, author) = self.inode.map_or_else(Default::default, |inode| {
            let state = inode.state.lock();
            // Root's commit leaves a setuid bit, so it must not carry another user's bytes.
            let author = state.permit().filter(|it| it.clearing > self.permit.clearing);
            (state.write_lock.token(), state.allowance.settled(), author.cloned())
        });
        // A compaction may come before the writes, to make room for them.
        let (writes, closing) = (commit.writes(), self.closing.filter(|_| commit.writes()));
        commit.returns = closing.and_then(|it| it.returns);
        let change = Change::Commit { capability, commit, token, is_last: closing.is_some() };
        let caller = &author.as_ref().unwrap_or(self.permit).caller;
        let answer = connection.change(capability.file.shard(), caller, &change).await;
        let (left, committed) = match answer.map_err(errno)? {
            Answer::CommittedUnderQuota(committed, left) => (left, committed),
            Answer::Committed(committed) => (BytesLeft::of_owner(committed.room), committed),
            _ => return Err(Errno::Io),
        };
        self.common.latest.lock().note(connection.now(), committed.attr.clone());
        if let Some(inode) = self.inode.filter(|_| writes) {
            inode.state.lock().on_committed(committed.attr.version, left, settled);
            // At once, since the close may be cancelled while it compacts.
            if let Some(closing) = closing {
                closing.has_landed.store(true, Relaxed);
                inode.deregister();
            }
        }
        Ok(committed)
    }
}

/// What every kind of call needs.
impl OpenInode {
    pub fn new(
        common: &Arc<Common>,
        attr: &Attr,
        held: HeldBytes,
        losses: Arc<LossHistory>,
    ) -> Self {
        Self {
            file: attr.file,
            data: FileData::new(&common.connection.data, attr, None),
            state: Mutex::new(FileState::new(held, common.tallies.new_allowance(&attr.access))),
            locks: Locker::new(common.connection.clone(), attr.file),
            losses,
            announced: Mutex::new((attr.version, Arc::new(().into()))),
            common: common.clone(),
            first_version: attr.version,
            ending: Once::new(),
            gate: Semaphore::new(ALONE as usize),
            changed: Notify::new(),
        }
    }

    pub fn connection(&self) -> &Connection {
        &self.common.connection
    }

    pub fn link<'a>(&'a self, permit: &'a Permit) -> ShardLink<'a> {
        ShardLink::new(&self.common, Some(self), permit)
    }

    /// That of a handle that is open to write, if there is one.
    pub fn writer(&self) -> Option<Permit> {
        self.state.lock().permit().cloned()
    }

    pub fn is_sole_writer(&self) -> bool {
        self.state.lock().write_lock.covers(&WHOLE_FILE)
    }

    pub fn own_end(&self) -> Option<u64> {
        let is_own = self.is_sole_writer() && *self.data.versions().start() <= self.first_version;
        is_own.then(|| self.data.size())
    }

    pub async fn enter(&self, shares: u32) -> SemaphorePermit<'_> {
        self.gate.acquire_many(shares).await.expect("a gate is never closed")
    }

    pub fn end(&self, activity: Activity) {
        self.state.lock().end(activity);
        self.changed.notify_waiters();
    }

    pub async fn until(&self, holds: impl Fn(&FileState) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }

    /// Not for long: a reply may have been lost, or its request be waiting for what we do next.
    async fn briefly_until(&self, holds: impl Fn(&FileState) -> bool) {
        let _ = timeout(RESEND_PERIOD, self.until(holds)).await;
    }

    fn release(&self, releases: Releases) {
        self.connection().session.release(self.file.shard(), releases);
    }
}

/// The write lock.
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
        state.on_write(now, by.permit, is_first);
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
        let (ended, _request) = {
            let mut state = self.state.lock();
            (state.requests().start, UnderWay(self, state.want(bytes.clone())))
        };
        tokio::task::yield_now().await;
        let Some((run, generation)) = self.state.lock().take_wanted(&bytes) else {
            self.briefly_until(|it| it.requests().start != ended).await;
            return Ok(self.enter(shares).await);
        };
        let (ahead, bytes) = (if run == bytes { ahead } else { Ahead::default() }, run);
        let query = Query::Write { capability: by.capability(), generation, bytes, ahead };
        let answer = by.query(query).await;
        let gate = self.enter(shares).await;
        if answer != Err(Errno::WouldBlock) {
            let Answer::Locked { attr, token, lock, ahead, has_mappers } =
                level3::lift_locked(answer?)
            else {
                return Err(Errno::Io);
            };
            self.data.follow(&attr).await;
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
            state.has_lone_writer().then(|| {
                state.write_lock.expect_registration();
                state.write_lock.generation()
            })
        };
        let Some(generation) = generation else { return send(None).await };
        let will_lock = self.connection().with_cache(|cache, _| cache.habits.locks_new_files);
        let asking = will_lock.filter(|it| *it).and_then(|_| self.locks.begin_asking());
        self.locks.note_new();
        let delegation = asking.as_ref().map(|it| it.generation);
        let answer = send(Some(Rewrite { generation, delegation })).await;
        let Ok(Answer::Emptied { attr, lock, has_mappers, delegated }) = answer else {
            // The answer to a repeat does not tell whether the first copy got the delegation.
            delegation.inspect(|it| self.release(Releases::Delegations(vec![(self.file, *it)])));
            return answer;
        };
        asking.filter(|_| delegated.is_some()).into_iter().for_each(Asking::grant);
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
    fn leave(&self) {
        self.release(Releases::Files(vec![(self.file, self.deregister())]));
    }

    /// Gives up the write lock, and returns the generation that ends.
    fn deregister(&self) -> Generation {
        self.state.lock().write_lock.deregister(self.connection().new_generation())
    }

    /// Returns the generation that the shard is to hear the end of, if that was the last handle open to write.
    pub fn close_writer(&self) -> Option<Generation> {
        self.state.lock().close_writer().then(|| self.drop_writes())?;
        let is_registered = self.state.lock().write_lock.may_be_registered();
        is_registered.then(|| self.deregister())
    }

    /// Has `look` see `bytes` as of one instant, with every write that has returned on any client.
    ///
    /// Others commit what they have written there. But a write of ours or another's commit that comes
    /// after that may follow another's next write, and must not show without it. Then we take the lock on them.
    pub async fn look_past_writers<T, F: Future<Output = Result<T, Errno>>>(
        &self,
        by: ShardLink<'_>,
        bytes: Range<u64>,
        look: impl Fn() -> F,
    ) -> Result<T, Errno> {
        let progress = |bytes: &Range<u64>| {
            let state = self.state.lock();
            (state.writes(), state.write_lock.tenure(bytes))
        };
        // Past the end, any later write decides whether these bytes are a hole or not there at all.
        let end = if bytes.end > self.data.size() { WHOLE_FILE.end } else { bytes.end };
        let shown = bytes.start..end;
        let ((writes, tenure), known) = (progress(&shown), *self.data.versions().end());
        let flushed = by.flushed(bytes).await?.attr;
        self.data.refresh(&flushed, None);
        let found = look().await?;
        let (writes_now, tenure_now) = progress(&shown);
        let was_ours = tenure.is_some() && tenure == tenure_now;
        if was_ours
            || (writes_now == writes && *self.data.versions().start() <= known.max(flushed.version))
        {
            return Ok(found);
        }
        shoal_proto::mark!("a read that writes had overtaken took the write lock");
        let again = async {
            let _gate = self.hold(by, &Span::Bytes(shown, Ahead::default()), 1, false).await?;
            look().await
        };
        Box::pin(again).await
    }
}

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

/// Lost writes.
impl OpenInode {
    /// Whether the session has ended. If so, the writes that went with it are counted by now.
    pub fn note_if_ended(&self) -> bool {
        let has_ended = self.connection().session.is_ended();
        if has_ended {
            self.ending.call_once(|| {
                if self.data.is_dirty() {
                    self.losses.note(Loss::Eviction);
                }
            });
        }
        has_ended
    }

    /// Why the unflushed writes can never be committed, if it is not for the end of the session.
    pub fn failure(&self) -> Option<Errno> {
        self.data.failure().filter(|_| !self.note_if_ended())
    }

    /// Leaves any such failure to the handles that are open now, so that the file takes writes again.
    pub async fn write_off(&self) {
        if self.failure().is_none() {
            return;
        }
        let _gate = self.enter(ALONE).await;
        // This commit only gives up the objects.
        if self.failure().is_some() && self.commit_now(None).await.is_err() {
            // One whose outcome is unknown must not land over what is written from now on.
            self.leave();
            self.drop_writes();
            self.state.lock().allowance.settle(0);
        }
    }

    fn drop_writes(&self) {
        if self.data.is_dirty() && !self.note_if_ended() {
            self.losses.note(Loss::Failure(self.data.failure().unwrap_or(Errno::Io)));
        }
        self.data.discard();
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
            if timeout(PIECE_TIMEOUT, ended).await.is_ok() {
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
    async fn enter_in_a_lull(&self, shares: u32) -> SemaphorePermit<'_> {
        let gate = self.enter(shares).await;
        if !self.has_long_writes() {
            return gate;
        }
        drop(gate);
        let _lull = Box::pin(self.lull(&WHOLE_FILE)).await;
        self.enter(shares).await
    }
}

//! What all of a session's handles on one file share: its bytes, and its write lock.
//!
//! Locks are taken in this order: the `gate`, the turn of `data`, the table of open files, `writing`,
//! the state of `data`, and `long_writes`. Nothing that waits for another client is done with any of them held.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shoal_file_data::FileData;
use shoal_proto::lock::{Ahead, FencingToken, Generation, Releases, Stamp, WHOLE_FILE, WriteLock};
use shoal_proto::meta::{Answer, Query};
use shoal_proto::quota::BytesLeft;
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Attr, Caller, Errno, FileId, Time, Timestamp, level3};
use shoal_session::Session;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::held::HeldLocks;
use super::long_write::LongWrites;
use super::loss::{Loss, LossHistory};
use super::permit::Permit;
use super::room::{Known, Room};
use super::write_lock::HeldBytes;
use crate::request::unpack;
use crate::session_state::SessionState;

/// All the shares that a gate has.
pub const ALONE: u32 = u32::MAX >> 3;

pub struct OpenInode {
    pub file: FileId,
    pub data: FileData,
    pub locks: HeldLocks,
    pub losses: Arc<LossHistory>,
    pub long_writes: LongWrites,
    /// The latest version that mappers are being told of, and whether they have been.
    pub announced: Mutex<(u64, Arc<tokio::sync::OnceCell<()>>)>,
    /// The grants that have told of another client's pages: from how many are outdated, to how many have come.
    pub beside_pages: Mutex<Range<u64>>,
    /// We have created it, and have had its write lock ever since. So nobody else has read it.
    pub is_private: AtomicBool,
    /// The version at the first open.
    first_version: u64,
    session: Session,
    /// Counts the writes that the end of the session has taken.
    ending: Once,
    /// A write has a share of this from its look at the write lock until its bytes are in `data`.
    /// Whoever gives up any of the lock has it alone, or a write could slip in after the commit. So
    /// has an append, lest the end of the file move under it.
    gate: Semaphore,
    writing: Mutex<Writing>,
    /// Told whenever a request for the write lock has ended.
    answered: Notify,
}

struct Writing {
    held: HeldBytes,
    /// That of any handle that is open to write, or of the author of an unflushed write that clears more.
    permit: Option<Permit>,
    /// How many writes have begun.
    writes: u64,
    /// When the first write since the last commit began.
    dirty_since: Option<Time>,
    /// From how many requests for the write lock have ended, to how many have begun.
    requests: Range<u64>,
    /// The bytes whose writes are about to ask for the lock.
    wanted: RangeSet<u64>,
    /// How many commits are under way. Nobody has been told that those writes are visible.
    commits: usize,
    room: Room,
    /// How many of the bytes that have taken room may not be in the file's data yet.
    coming: u64,
    /// Whether some of their room was asked for since. Nothing sets that aside.
    has_asked_room: bool,
    is_recalled: bool,
    has_closed: bool,
}

impl Writing {
    /// The run of wanted bytes around `bytes`, unless a neighbour has asked for it already.
    fn begin_request(&mut self, bytes: &Range<u64>) -> Option<(Range<u64>, Generation)> {
        let run = self.wanted.get(&bytes.start).filter(|run| bytes.end <= run.end)?.clone();
        self.wanted.remove(run.clone());
        self.held.expect_registration();
        Some((run, self.held.generation()))
    }
}

/// Which bytes a write needs the lock on.
#[derive(Clone)]
pub enum Span {
    Bytes(Range<u64>, Ahead),
    /// From the end of the file on. Whoever has those knows where the end is.
    Tail,
}

/// Counts as one of [`Writing::requests`], even if it is cancelled.
struct Requesting<'a>(&'a OpenInode);

impl Drop for Requesting<'_> {
    fn drop(&mut self) {
        self.0.writing.lock().requests.start += 1;
        self.0.answered.notify_waiters();
    }
}

/// Bytes that count as [`Writing::coming`] until their write has ended.
pub(super) struct Coming<'a>(&'a Mutex<Writing>, u64);

impl Drop for Coming<'_> {
    fn drop(&mut self) {
        self.0.lock().coming -= self.1;
    }
}

/// Counts as one of [`Writing::commits`], even if it is cancelled.
struct Committing<'a>(&'a Mutex<Writing>);

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        let mut writing = self.0.lock();
        writing.commits -= 1;
        writing.dirty_since = None;
    }
}

impl OpenInode {
    pub(super) fn new(
        session_state: &SessionState,
        attr: &Attr,
        held: HeldBytes,
        losses: Arc<LossHistory>,
    ) -> Self {
        let is_private = held.covers(&WHOLE_FILE).into();
        let writing = Writing {
            held,
            permit: None,
            writes: 0,
            dirty_since: None,
            requests: 0..0,
            wanted: RangeSet::new(),
            commits: 0,
            room: session_state.files.tallies.new_room(&attr.access),
            coming: 0,
            has_asked_room: false,
            is_recalled: false,
            has_closed: false,
        };
        Self {
            file: attr.file,
            data: FileData::new(&session_state.data, attr, None),
            locks: HeldLocks::default(),
            losses,
            long_writes: LongWrites::default(),
            announced: Mutex::new((attr.version, Arc::new(().into()))),
            beside_pages: Mutex::default(),
            is_private,
            first_version: attr.version,
            session: session_state.session.clone(),
            ending: Once::new(),
            gate: Semaphore::new(ALONE as usize),
            writing: Mutex::new(writing),
            answered: Notify::new(),
        }
    }

    /// That of a handle that is open to write, if there is one.
    pub fn writer(&self) -> Option<Permit> {
        self.writing.lock().permit.clone()
    }

    pub(super) fn is_sole_writer(&self) -> bool {
        self.writing.lock().held.covers(&WHOLE_FILE)
    }

    pub(super) fn own_end(&self) -> Option<u64> {
        let is_own = self.is_sole_writer() && *self.data.versions().start() <= self.first_version;
        is_own.then(|| self.data.size())
    }

    pub(super) fn token(&self) -> FencingToken {
        self.writing.lock().held.token()
    }

    pub(super) fn admit_writer(&self, permit: &Permit, is_creator: bool, left: BytesLeft) {
        let mut writing = self.writing.lock();
        if writing.permit.is_none() || !writing.room.is_limited() {
            let known = writing.room.settled();
            writing.room.tell(left, known);
        }
        writing.permit.get_or_insert_with(|| permit.clone());
        if is_creator {
            writing.held.expect_registration();
        }
    }

    /// What is still unflushed was lost. Returns the generation that the shard is to hear the end of.
    pub(super) fn dismiss_writers(&self, next: Generation) -> Option<Generation> {
        let mut writing = self.writing.lock();
        writing.permit = None;
        writing.room.settle(0);
        self.drop_writes();
        writing.held.may_be_registered().then(|| writing.held.deregister(next))
    }

    /// Whether the session has ended. If so, the writes that went with it are counted by now.
    pub fn note_if_ended(&self) -> bool {
        let has_ended = self.session.is_ended();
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
    pub(super) fn failure(&self) -> Option<Errno> {
        self.data.failure().filter(|_| !self.note_if_ended())
    }

    /// Leaves any such failure to the handles that are open now, so that the file takes writes again.
    pub async fn write_off(&self, session_state: &SessionState) {
        if self.failure().is_none() {
            return;
        }
        let _gate = self.enter(ALONE).await;
        // This commit only gives up the objects.
        if self.failure().is_some() && self.commit_now().await.is_err() {
            // One whose outcome is unknown must not land over what is written from now on.
            self.leave(session_state);
            self.drop_writes();
            self.writing.lock().room.settle(0);
        }
    }

    fn drop_writes(&self) {
        if self.data.is_dirty() && !self.note_if_ended() {
            self.losses.note(Loss::Failure(self.data.failure().unwrap_or(Errno::Io)));
        }
        self.data.discard();
    }

    /// For [`Self::set_room`], before a commit is sent. Another file's may cross it.
    pub(super) fn settled(&self) -> Known {
        self.writing.lock().room.settled()
    }

    /// Takes what a commit's answer says. Writes that wait behind that commit are not counted in it.
    pub(super) fn set_room(&self, left: BytesLeft, settled: Known) {
        let Writing { room, coming, has_asked_room, .. } = &mut *self.writing.lock();
        room.settle_commit(*coming, left, settled);
        *has_asked_room = false;
    }

    pub(super) fn has_asked_room(&self) -> bool {
        self.writing.lock().has_asked_room
    }

    pub(super) fn has_room(&self, bytes: u64) -> bool {
        self.writing.lock().room.fits(bytes)
    }

    /// Counts so many more bytes, if they may be left unflushed.
    pub(super) fn take_room(&self, bytes: u64) -> Option<Coming<'_>> {
        let Writing { room, coming, .. } = &mut *self.writing.lock();
        room.fits(bytes).then(|| {
            room.take(bytes);
            *coming += bytes;
            Coming(&self.writing, bytes)
        })
    }

    /// Commits the other files that draw on an account in which `len` bytes would take their room. Not one
    /// in a long write, which may be waiting for ours. Tasks do it, since a commit that is dropped loses its writes.
    async fn commit_sharers(&self, session_state: &SessionState, len: u64) {
        let short = self.writing.lock().room.short_of(len);
        let shares = |other: &Arc<Self>| {
            // A commit that only gives up would still put off the file's periodic one.
            other.file != self.file
                && !other.has_long_writes()
                && other.writing.lock().room.draws_on(&short)
        };
        let commit = |other: Arc<Self>| {
            let commit = async move { other.commit_with(false, || other.has_long_writes()).await };
            session_state.runtime.spawn(commit)
        };
        for commit in
            Vec::from_iter(session_state.files.all().into_iter().filter(shares).map(commit))
        {
            let _its_handles_are_told = commit.await;
        }
    }

    /// What the quotas leave after the unflushed bytes and `len` more up to `end`, or else `EDQUOT`.
    pub(super) async fn room_after(
        &self,
        by: &Permit,
        len: u64,
        end: u64,
    ) -> Result<Option<u64>, Errno> {
        let end = self.data.size().max(end);
        let bytes = self.writing.lock().room.taken() + len;
        let answer = by.query(Query::Room { capability: by.capability, bytes, end }).await?;
        unpack!(answer, Room(room) => room)
    }

    /// As [`Self::take_room`] for a write up to `end`, but the shard gets the room if the quotas have it.
    async fn ask_room(&self, by: &Permit, len: u64, end: u64) -> Result<Option<Coming<'_>>, Errno> {
        let known = self.writing.lock().room.settled_and_own(len);
        match self.room_after(by, len, end).await {
            Err(Errno::OverQuota) => Ok(None),
            answer => {
                let left = answer?;
                let Writing { room, coming, has_asked_room, .. } = &mut *self.writing.lock();
                room.take(len);
                room.raise(left, known);
                (*coming, *has_asked_room) = (*coming + len, true);
                Ok(Some(Coming(&self.writing, len)))
            }
        }
    }

    /// Without room, a quota may refuse the write. It then gets a commit of its own, so that the refusal
    /// comes from that very call and takes no earlier write along. For that the caller has the gate alone.
    /// Those commits would cut a long write in two, so they come only where it meets the limit.
    pub(super) async fn write(
        &self,
        by: &Permit,
        offset: u64,
        bytes: &[u8],
        has_room: bool,
    ) -> Result<(), Errno> {
        let len = bytes.len() as u64;
        if !has_room {
            // With the gate, or a long write that waits here would be taken for abandoned.
            Box::pin(self.commit_sharers(&by.session_state, len)).await;
        }
        let asked = match !has_room && self.has_long_writes() {
            true => Box::pin(self.ask_room(by, len, offset + len)).await?,
            false => None,
        };
        if has_room || asked.is_some() {
            return self.data.write(by, offset, bytes).await;
        }
        self.commit_now().await?;
        self.writing.lock().commits += 1;
        let _committing = Committing(&self.writing);
        self.writing.lock().room.take(len);
        let written = Box::pin(self.data.write_through(by, offset, bytes)).await;
        self.writing.lock().room.settle(0);
        written
    }

    /// Waits until the session has the write lock on `span`, and keeps it while the result lives.
    pub(super) async fn lock(
        &self,
        by: &Permit,
        span: Span,
        is_alone: bool,
        awaits_long_writes: bool,
    ) -> Result<SemaphorePermit<'_>, Errno> {
        let shares = if is_alone || matches!(span, Span::Tail) { ALONE } else { 1 };
        let gate = self.hold(by, &span, shares, awaits_long_writes).await?;
        // Only now, since the wait may have been as long as an eviction.
        self.note_write(by, &gate);
        Ok(gate)
    }

    /// Has `look` see `bytes` as of one instant, with every write that has returned on any client.
    ///
    /// Others commit what they have written there. But a write of ours or another's commit that comes
    /// after that may follow another's next write, and must not show without it. Then we take the lock on them.
    pub(super) async fn look_past_writers<T, F: Future<Output = Result<T, Errno>>>(
        &self,
        by: &Permit,
        bytes: Range<u64>,
        look: impl Fn() -> F,
    ) -> Result<T, Errno> {
        let progress = |bytes: &Range<u64>| {
            let writing = self.writing.lock();
            (writing.writes, writing.held.tenure(bytes))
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

    pub(super) fn bytes_of(&self, span: &Span) -> Range<u64> {
        match span {
            Span::Bytes(bytes, _) => bytes.clone(),
            Span::Tail => self.data.size().min(WHOLE_FILE.end - 1)..WHOLE_FILE.end,
        }
    }

    pub(super) async fn hold(
        &self,
        by: &Permit,
        span: &Span,
        shares: u32,
        awaits_long_writes: bool,
    ) -> Result<SemaphorePermit<'_>, Errno> {
        let mut gate = self.enter(shares).await;
        loop {
            let bytes = self.bytes_of(span);
            if awaits_long_writes && self.long_writes.overlaps(&bytes) {
                drop(gate);
                gate = Box::pin(self.enter_between_long_writes(shares)).await;
                continue;
            }
            if self.writing.lock().held.covers(&bytes) {
                return Ok(gate);
            }
            drop(gate);
            let ahead = if let Span::Bytes(_, ahead) = span { *ahead } else { Ahead::default() };
            gate = Box::pin(self.request_lock(by, bytes, ahead, shares)).await?;
        }
    }

    /// Passes the gate before it counts the grant, so that no recall comes before its use.
    ///
    /// Neighbouring writes that are ready together, as those of a node's ranks are, share one request.
    async fn request_lock(
        &self,
        by: &Permit,
        bytes: Range<u64>,
        ahead: Ahead,
        shares: u32,
    ) -> Result<SemaphorePermit<'_>, Errno> {
        let ended = {
            let mut writing = self.writing.lock();
            writing.requests.end += 1;
            writing.wanted.insert(bytes.clone());
            writing.requests.start
        };
        let _requesting = Requesting(self);
        self.is_private.store(false, SeqCst);
        tokio::task::yield_now().await;
        let Some((run, generation)) = self.writing.lock().begin_request(&bytes) else {
            self.await_answers(|it| it.requests.start == ended).await;
            return Ok(self.enter(shares).await);
        };
        let (ahead, bytes) = (if run == bytes { ahead } else { Ahead::default() }, run);
        let query = Query::Write { capability: by.capability, generation, bytes, ahead };
        let answer = by.query(query).await;
        let gate = self.enter(shares).await;
        if answer != Err(Errno::WouldBlock) {
            let Answer::Locked { attr, token, lock, ahead, has_mappers } =
                level3::lift_locked(answer?)
            else {
                return Err(Errno::Io);
            };
            self.beside_pages.lock().end += u64::from(has_mappers);
            self.data.follow(&attr).await;
            let held = &mut self.writing.lock().held;
            for bytes in ahead.records(&lock.bytes).chain([lock.bytes.clone()]) {
                held.accept(generation, token, WriteLock { bytes, ..lock });
            }
        }
        Ok(gate)
    }

    pub(super) async fn enter(&self, shares: u32) -> SemaphorePermit<'_> {
        self.gate.acquire_many(shares).await.expect("a gate is never closed")
    }

    /// No long write is under way while the result lives.
    async fn enter_between_long_writes(&self, shares: u32) -> SemaphorePermit<'_> {
        let gate = self.enter(shares).await;
        if !self.has_long_writes() {
            return gate;
        }
        drop(gate);
        let _between = Box::pin(self.between_long_writes(&WHOLE_FILE)).await;
        self.enter(shares).await
    }

    fn has_long_writes(&self) -> bool {
        self.long_writes.overlaps(&WHOLE_FILE)
    }

    fn note_write(&self, by: &Permit, gate: &SemaphorePermit<'_>) {
        let mut writing = self.writing.lock();
        writing.writes += 1;
        writing.dirty_since.get_or_insert(by.session_state.now());
        let is_first = || {
            self.gate.available_permits() + gate.num_permits() == ALONE as usize
                && !self.is_unsettled_by(&writing)
        };
        let so_far = writing.permit.as_ref().map(|it| it.clearing);
        if so_far.is_some_and(|it| it < by.clearing || it > by.clearing && is_first()) {
            writing.permit = Some(by.clone());
        }
    }

    /// Makes the session's writes durable and visible. Every open handle learns of a failure, so a
    /// caller that has nobody to tell may drop it.
    pub async fn commit(&self) -> Result<(), Errno> {
        match self.commit_with(false, || self.has_long_writes()).await {
            Err(Errno::WouldBlock) => {
                let _between = Box::pin(self.between_long_writes(&WHOLE_FILE)).await;
                Box::pin(self.commit_now()).await
            }
            committed => committed.map(drop),
        }
    }

    /// Commits while that can still wait for long writes. Writes so scattered would soon force a commit.
    pub(super) async fn commit_if_scattered(&self) -> Result<(), Errno> {
        if self.data.is_scattered() { Box::pin(self.commit()).await } else { Ok(()) }
    }

    /// For one who has the gate or is in a long write, and so must not wait for one.
    pub(super) async fn commit_now(&self) -> Result<(), Errno> {
        self.commit_with(false, || false).await.map(drop)
    }

    /// Commits once the writes under way are done, and says whether none was lost meanwhile. A task does
    /// it, since a commit that is dropped loses its writes.
    pub async fn save(self: Arc<Self>, runtime: &Handle) -> bool {
        let before = self.losses.count().total();
        let saved = runtime.spawn(async move {
            drop(self.enter(ALONE).await);
            self.commit().await.is_ok() && self.losses.count().total() == before
        });
        saved.await.unwrap_or(false)
    }

    /// A commit that is likely the last, and so deregisters the session too. But a program that has
    /// written on after one such has more descriptors, and would have to register again each time.
    pub async fn commit_last(&self, session_state: &SessionState) -> Result<(), Errno> {
        let is_last = self.data.is_dirty()
            && session_state.files.writers(self.file) == 1
            && !std::mem::replace(&mut self.writing.lock().has_closed, true);
        if !is_last {
            return self.commit().await;
        }
        let _gate = self.enter_between_long_writes(ALONE).await;
        if !self.commit_with(true, || false).await? {
            self.leave(session_state);
        }
        Ok(())
    }

    /// Gives up the write lock, and tells the shard.
    fn leave(&self, session_state: &SessionState) {
        let ended = self.deregister(session_state);
        self.session.release(self.file.shard(), Releases::Files(vec![(self.file, ended)]));
    }

    /// Gives up the write lock, and returns the generation that ends.
    pub(super) fn deregister(&self, session_state: &SessionState) -> Generation {
        self.writing.lock().held.deregister(session_state.files.new_generation())
    }

    /// Returns whether other commits had left it anything to send.
    async fn commit_with(
        &self,
        is_closing: bool,
        is_midway: impl FnOnce() -> bool,
    ) -> Result<bool, Errno> {
        let permit = {
            let mut writing = self.writing.lock();
            let permit = writing.permit.as_ref().filter(|_| self.is_unsettled_by(&writing));
            let Some(permit) = permit.cloned() else { return Ok(false) };
            writing.commits += 1;
            Permit { is_closing, ..permit }
        };
        let _committing = Committing(&self.writing);
        // Boxed, or every close would carry its 2 KiB.
        Box::pin(self.data.commit_unless(&permit, is_midway)).await.map(|attr| attr.is_some())
    }

    /// Whether a writer must [`commit`](Self::commit) before it leaves. It must also wait for
    /// another's commit, which goes on to compact and then gives up all earlier objects of the
    /// file: were the file opened afresh meanwhile, those of its new writes would be among them.
    pub(super) fn is_unsettled(&self) -> bool {
        self.is_unsettled_by(&self.writing.lock())
    }

    fn is_unsettled_by(&self, writing: &Writing) -> bool {
        writing.commits > 0 || self.data.is_dirty()
    }

    /// Answers a recall of the write lock in the background. Until then it acknowledges the recall and
    /// each repeat at once, or the shard would count the time that it works as silence.
    pub(super) fn answer(self: Arc<Self>, session_state: &Arc<SessionState>, recall: WriteLock) {
        let shard = self.file.shard();
        session_state.session.hurry();
        self.is_private.store(false, SeqCst);
        if std::mem::replace(&mut self.writing.lock().is_recalled, true) {
            shoal_proto::mark!("a recall was repeated while its writer committed");
            return session_state.session.release(shard, Releases::Pending);
        }
        let session_state = session_state.clone();
        session_state.runtime.clone().spawn(async move {
            let mut answer = pin!(async {
                self.await_grant(recall.stamp).await;
                self.give_way(&session_state, recall).await
            });
            let releases = match answer.as_mut().now_or_never() {
                Some(releases) => releases,
                None => {
                    session_state.session.release(shard, Releases::Pending);
                    answer.await
                }
            };
            for releases in releases {
                session_state.session.release(shard, releases);
            }
        });
    }

    /// A recall may overtake the grant that it is to end. Were it answered first, clients that contend
    /// for some bytes could pass the lock round for ever without using it.
    async fn await_grant(&self, stamp: Stamp) {
        let is_coming = |it: &Writing| !it.requests.is_empty() && !it.held.has_seen(stamp);
        if stamp.serial > 0 && is_coming(&self.writing.lock()) {
            shoal_proto::mark!("a recall overtook the grant that it was to end");
            self.await_answers(is_coming).await;
        }
    }

    /// Group commit: lets the writes that are ready, or that only wait for their lock, get into the
    /// next commit, so that they need no other.
    pub(super) async fn gather_writes(&self) {
        tokio::task::yield_now().await;
        let begun = self.writing.lock().requests.end;
        self.await_answers(|it| it.requests.start < begun).await;
    }

    /// Not for long: a reply may have been lost, or its request be waiting for what we do next.
    async fn await_answers(&self, is_awaited: impl Fn(&Writing) -> bool) {
        let answers = async {
            loop {
                let answered = self.answered.notified();
                if !is_awaited(&self.writing.lock()) {
                    return;
                }
                answered.await;
            }
        };
        let _ = timeout(RESEND_PERIOD, answers).await;
    }

    /// Commits only if some of the recalled bytes are unflushed, and then commits all of the file.
    async fn give_way(
        &self,
        session_state: &SessionState,
        WriteLock { file, bytes, stamp }: WriteLock,
    ) -> Vec<Releases> {
        let _gate = self.enter_between_long_writes(ALONE).await;
        let free = match self.data.clean_around(&bytes) {
            Some(clean) => Some(clean),
            None => self.commit_now().await.ok().map(|()| WHOLE_FILE),
        };
        let mut writing = self.writing.lock();
        writing.is_recalled = false;
        match free {
            Some(bytes) if writing.held.release(bytes.clone(), stamp) => {
                // Whoever wants one gap between our records will want the next ones, as far as it can
                // lock ahead, and each would take a recall of its own.
                let rest = writing.held.run_from(bytes.end);
                let next = self.data.clean_within(&rest, u8::MAX.into());
                for gap in &next {
                    writing.held.release(gap.clone(), stamp);
                }
                let release = |bytes| Releases::WriteLock(WriteLock { file, bytes, stamp });
                std::iter::once(bytes).chain(next).map(release).collect()
            }
            // A commit that has failed may yet arrive. Only the log can rule that out.
            _ => {
                let ended = writing.held.deregister(session_state.files.new_generation());
                vec![Releases::Files(vec![(file, ended)])]
            }
        }
    }

    /// Gives up the pieces of a shared file once they are committed, so that they do not pile up.
    pub(super) fn release_committed(&self) -> Option<WriteLock> {
        let is_at_rest = |_: &_| !self.data.is_dirty() && !self.has_long_writes();
        let _gate = self.gate.try_acquire_many(ALONE).ok().filter(is_at_rest)?;
        let stamp = self.writing.lock().held.release_parts()?;
        Some(WriteLock { file: self.file, bytes: WHOLE_FILE, stamp })
    }

    /// Whether a recall could come while the session has nothing to say to its shard.
    pub(super) fn is_held_at_rest(&self) -> bool {
        let writing = self.writing.lock();
        !writing.held.is_empty() && writing.commits == 0
    }

    /// The time of the latest write, if the shard does not know of it yet.
    pub(super) fn unflushed_write(&self) -> Option<(Timestamp, Option<Caller>)> {
        let written = self.data.unflushed_at()?;
        Some((written, self.writing.lock().permit.as_ref().map(|it| it.caller.clone())))
    }

    /// For how long there have been writes that no commit has taken up.
    pub(super) fn dirty_for(&self, now: Time) -> Option<Duration> {
        let mut writing = self.writing.lock();
        let is_waiting = self.data.is_dirty() && writing.commits == 0;
        is_waiting.then(|| now - *writing.dirty_since.get_or_insert(now))
    }
}

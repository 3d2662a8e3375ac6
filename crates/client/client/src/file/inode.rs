//! What all of a session's handles on one file share: its bytes, and its `Write` lock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_file_data::{Data, FileData, Link, SegmentPage};
use shoal_proto::lock::Release;
use shoal_proto::meta::{Answer, Change, Commit, CommitMode, Committed, Query};
use shoal_proto::{Attr, Caller, Capability, Errno, FileId, Rights, Time, Timestamp};
use tokio::sync::{RwLock, RwLockReadGuard};

use super::held::HeldLocks;
use super::keeper::TICK;
use crate::request::{errno, unpack};
use crate::tenure::Tenure;

/// What one open was allowed, and the session in which that holds.
#[derive(Clone)]
pub struct Permit {
    pub tenure: Arc<Tenure>,
    pub caller: Caller,
    pub capability: Capability,
    /// The `Write` lock, in the copy with which a close commits.
    pub parting: Option<Release>,
}

impl Permit {
    pub fn may_write(&self) -> bool {
        self.capability.rights.contains(Rights::WRITE)
    }

    pub async fn query(&self, query: Query) -> Result<Answer, Errno> {
        self.tenure.query(self.capability.file.shard(), &self.caller, query).await.map_err(errno)
    }

    pub async fn change(&self, change: Change) -> Result<Answer, Errno> {
        self.tenure.change(self.capability.file.shard(), &self.caller, change).await.map_err(errno)
    }
}

impl Link for Permit {
    fn capability(&self) -> Capability {
        self.capability
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        let query = Query::Segments { capability: self.capability, first, count };
        unpack!(self.query(query).await?, Segments { attr, segments, next } => {
            SegmentPage { attr, segments, next }
        })
    }

    async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
        // A compaction may come before the writes, to make room for them.
        let parting = self.parting.filter(|_| !matches!(commit.mode, CommitMode::Compact { .. }));
        let change = Change::Commit { capability: self.capability, commit, parting };
        // Root's commit leaves a setuid bit, so it must not carry another user's bytes.
        let open = self.caller.is_root().then(|| self.tenure.files.get(self.capability.file));
        let writer = open.flatten().and_then(|open| open.writing.lock().permit.clone());
        let author = writer.as_ref().unwrap_or(self);
        let committed = unpack!(author.change(change).await?, Committed(committed) => committed)?;
        self.tenure.files.note(self.tenure.now(), &committed.attr);
        Ok(committed)
    }
}

pub struct OpenInode {
    pub file: FileId,
    pub data: FileData,
    pub locks: HeldLocks,
    /// A truncation holds this alone, and each write shares it. Or a write could be seen before the
    /// cut, and be committed after it.
    pub length: RwLock<()>,
    /// A write shares this from its look at the `Write` lock until its bytes are in `data`, and a
    /// recall holds it alone. Or a write could slip in between the commit and the release, and
    /// stay hidden from the next reader.
    gate: RwLock<()>,
    writing: Mutex<Writing>,
}

#[derive(Default)]
struct Writing {
    /// That of any handle that is open to write, but not root's once another user has written.
    permit: Option<Permit>,
    /// When a reply last gave us the `Write` lock.
    locked_at: Time,
    /// When the latest write began, by our wall clock.
    written_at: Timestamp,
    /// When the keeper first saw the writes that are now unflushed.
    dirty_since: Option<Time>,
    /// How many commits are under way. Nobody has been told that those writes are visible.
    commits: usize,
    is_recalled: bool,
    has_parted: bool,
}

impl Writing {
    fn note_write(&mut self, by: &Permit) {
        self.written_at = by.tenure.session.env().wall();
        if !by.caller.is_root() && self.permit.as_ref().is_some_and(|it| it.caller.is_root()) {
            self.permit = Some(by.clone());
        }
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
    pub(super) fn new(data: &Data, attr: &Attr) -> Self {
        Self {
            file: attr.file,
            data: FileData::new(data, attr, None),
            locks: HeldLocks::default(),
            length: RwLock::new(()),
            gate: RwLock::new(()),
            writing: Mutex::default(),
        }
    }

    pub(super) fn admit_writer(&self, permit: &Permit) {
        let mut writing = self.writing.lock();
        writing.locked_at = permit.tenure.now();
        writing.permit.get_or_insert_with(|| permit.clone());
    }

    /// What is still unflushed was lost, and each writer has been told so.
    pub(super) fn dismiss_writers(&self) {
        self.writing.lock().permit = None;
        self.data.discard();
    }

    /// Waits until a write made now would be called for by the next reader.
    ///
    /// Readers may take the lock back faster than it can be used. The write then gets no gate, and
    /// must be committed before it is acknowledged.
    pub(super) async fn enter(
        &self,
        permit: &Permit,
    ) -> Result<Option<RwLockReadGuard<'_, ()>>, Errno> {
        self.writing.lock().note_write(permit);
        let try_gate =
            async || Some(self.gate.read().await).filter(|_| self.is_locked(&permit.tenure));
        for _ in 0..2 {
            if let Some(gate) = try_gate().await {
                return Ok(Some(gate));
            }
            Box::pin(self.take_write_lock()).await?;
        }
        Ok(try_gate().await)
    }

    /// The lease has to last until the keeper can renew it. Only a reply that has just come is
    /// taken at its word, however slow it was: asking again would add to the load that slowed it.
    fn is_locked(&self, tenure: &Tenure) -> bool {
        let locked_at = self.writing.lock().locked_at;
        tenure.with_cache(|cache, now| {
            let is_fresh = now + 2 * TICK < cache.lease_end(self.file.shard());
            cache.holds_write_lock(self.file) && (is_fresh || now < locked_at + TICK)
        })
    }

    pub(super) async fn take_write_lock(&self) -> Result<(), Errno> {
        let Some(permit) = self.writing.lock().permit.clone() else { return Ok(()) };
        permit.query(Query::Write(permit.capability)).await?;
        self.writing.lock().locked_at = permit.tenure.now();
        Ok(())
    }

    /// Makes the session's writes durable and visible. A failure repeats itself to every writer
    /// until all have closed, so a caller that has nobody to tell may drop it.
    pub async fn commit(&self) -> Result<(), Errno> {
        self.commit_with(None).await.map(drop)
    }

    /// The commit of a `close`, which takes the `Write` lock back with it. But a program that has
    /// written on after one close has more descriptors, and would ask for the lock again each time.
    pub(super) async fn commit_and_part(&self, tenure: &Tenure) -> Result<(), Errno> {
        let is_first =
            self.data.is_dirty() && !std::mem::replace(&mut self.writing.lock().has_parted, true);
        let gate = if is_first { Some(self.gate.write().await) } else { None };
        let drop_lock = |_| tenure.with_cache(|cache, _| cache.drop_write_lock(self.file));
        let parting = gate.as_ref().and_then(drop_lock);
        if !self.commit_with(parting).await?
            && let Some(lock) = parting
        {
            tenure.session.release(self.file.shard(), vec![lock]);
        }
        Ok(())
    }

    /// Returns whether other commits had left it anything to send.
    async fn commit_with(&self, parting: Option<Release>) -> Result<bool, Errno> {
        let permit = {
            let mut writing = self.writing.lock();
            let permit = writing.permit.as_ref().filter(|_| self.is_unsettled_by(&writing));
            let Some(permit) = permit.cloned() else { return Ok(false) };
            writing.commits += 1;
            Permit { parting, ..permit }
        };
        let _committing = Committing(&self.writing);
        self.data.commit(&permit).await.map(|attr| attr.is_some())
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

    /// Answers a recall of the `Write` lock, in the background.
    pub fn commit_and_release(self: Arc<Self>, tenure: &Arc<Tenure>, recall: Release) {
        tenure.session.hurry();
        if std::mem::replace(&mut self.writing.lock().is_recalled, true) {
            return;
        }
        let session = tenure.session.clone();
        tenure.runtime.spawn(async move {
            let _gate = self.gate.write().await;
            let _told_to_writers = self.commit().await;
            self.writing.lock().is_recalled = false;
            session.release(self.file.shard(), vec![recall]);
        });
    }

    /// Whether our unflushed writes may follow a change that another client made after `time`. Such a
    /// change would have called the lock back.
    pub fn has_relocked_since(&self, time: Time) -> bool {
        let locked_at = self.writing.lock().locked_at;
        locked_at > time && self.data.is_dirty()
    }

    pub(super) fn is_committing(&self) -> bool {
        self.writing.lock().commits > 0
    }

    /// Whether a reader is waiting for our commit.
    pub(super) fn is_recalled(&self) -> bool {
        self.writing.lock().is_recalled
    }

    /// The time of the latest write, if the shard does not know of it yet.
    pub(super) fn unflushed_write(&self) -> Option<Timestamp> {
        self.data.is_dirty().then(|| self.writing.lock().written_at)
    }

    /// For how long there have been writes that the shard lacks, as the keeper reckons it.
    pub(super) fn dirty_for(&self, now: Time) -> Option<Duration> {
        let mut writing = self.writing.lock();
        self.data.is_dirty().then(|| now - *writing.dirty_since.get_or_insert(now))
    }
}

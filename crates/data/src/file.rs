//! One client's view of one file's bytes: what is committed, under what it has written since.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::data::{Extent, Layout, MAX_FILE_BYTES, Segment};
use shoal_proto::meta::{Commit, CommitMode, Committed, Scattered};
use shoal_proto::{Attr, Capability, Errno, FileId};
use tokio::sync::{RwLock, RwLockReadGuard};
use tokio::time::sleep;

use crate::batch::Batch;
use crate::segments::{self, SegmentPage, Segments};
use crate::streams::Streams;
use crate::{Data, compact};

/// The most extents and holes in a commit, which has to fit in one frame and one log record.
/// Writes more scattered than this are the only ones that commit before they are asked to.
const MOST_RANGES: usize = 90_000;
/// How many segments are fetched beyond those that a read needs.
const SEGMENTS_AHEAD: u64 = 4;
/// How long a read waits before it asks whether the bytes have moved. Each further wait doubles.
const SECOND_LOOK: Duration = Duration::from_secs(3);

/// The part of a range that is within the file, and the extents there.
type View = (Range<u64>, Vec<Extent>);

/// The way to a file's shard, for one open handle. The caller keeps the locks and leases.
pub trait Link: Sync {
    fn capability(&self) -> Capability;

    /// Sends `Query::Segments`.
    fn segments(
        &self,
        first: u64,
        count: u32,
    ) -> impl Future<Output = Result<SegmentPage, Errno>> + Send;

    /// Sends `Change::Commit`.
    fn commit(&self, commit: Commit) -> impl Future<Output = Result<Committed, Errno>> + Send;
}

/// The bytes of a file, shared by all of one client's handles on it.
///
/// Once a write is lost, so are all others since the last commit, and every later write and commit
/// fails with the same error until [`discard`](Self::discard).
pub struct FileData {
    data: Data,
    file: FileId,
    /// A commit holds this alone. So it covers whole writes, commits follow one another, and no
    /// read meets bytes that are neither unflushed nor known to be committed.
    turn: RwLock<()>,
    /// Taken after `turn`, and before a batch's own lock.
    state: Mutex<State>,
}

struct State {
    committed: Segments,
    unflushed: Unflushed,
    streams: Streams,
}

enum Unflushed {
    None,
    Open(Batch),
    /// The commit is on its way, and will make the file at least this long.
    Sent {
        size: u64,
    },
    Lost(Errno),
}

impl State {
    /// For one who has the turn: a commit that is still `Sent` was dropped, its outcome unknown.
    fn batch(&self) -> Result<Option<Batch>, Errno> {
        match &self.unflushed {
            Unflushed::None => Ok(None),
            Unflushed::Open(batch) => Ok(Some(batch.clone())),
            Unflushed::Sent { .. } => Err(Errno::Io),
            Unflushed::Lost(errno) => Err(*errno),
        }
    }

    /// The batch that reads should see.
    fn visible(&self) -> Option<Batch> {
        self.batch().ok().flatten().filter(|batch| batch.check().is_ok())
    }

    fn size(&self) -> u64 {
        let committed = self.committed.size;
        match self.unflushed {
            Unflushed::Sent { size } => committed.max(size),
            _ => self.visible().map_or(committed, |batch| batch.size(committed)),
        }
    }
}

impl FileData {
    /// `head` is segment 0, if it came with `attr`.
    pub fn new(data: &Data, attr: &Attr, head: Option<Segment>) -> Self {
        let (committed, streams) = (Segments::new(attr), Streams::default());
        let state = Mutex::new(State { committed, unflushed: Unflushed::None, streams });
        let file = Self { data: data.clone(), file: attr.file, turn: RwLock::new(()), state };
        file.refresh(attr, head);
        file
    }

    /// Reads from now on see at least the version of `attr`. Unflushed writes stay.
    pub fn refresh(&self, attr: &Attr, head: Option<Segment>) {
        let span = 0..u64::from(head.is_some());
        self.state.lock().committed.learn(attr, span, head.into_iter().collect());
    }

    /// The size, with this client's unflushed writes.
    pub fn size(&self) -> u64 {
        self.state.lock().size()
    }

    /// Whether [`commit`](Self::commit) has anything to do, or an error to report.
    pub fn is_dirty(&self) -> bool {
        !matches!(self.state.lock().unflushed, Unflushed::None)
    }

    /// Whether there are appends that no commit has placed yet. Reads do not see them: another
    /// client's may land first, and the reader would meet ours twice and those never.
    pub fn is_appending(&self) -> bool {
        self.state.lock().visible().is_some_and(|batch| batch.mode() == CommitMode::Append)
    }

    /// Forgets unflushed writes, and the error if they were lost.
    pub fn discard(&self) {
        self.state.lock().unflushed = Unflushed::None;
    }

    /// Up to `len` bytes, fewer only at the end of the file.
    pub async fn read(&self, link: &impl Link, offset: u64, len: usize) -> Result<Bytes, Errno> {
        let wanted = offset..offset.saturating_add(len as u64).min(MAX_FILE_BYTES);
        let (range, extents) = self.view(link, wanted.clone()).await?;
        if extents.iter().all(Extent::is_inline) {
            return self.data.0.reader.gather(link.capability(), &range, &extents).await;
        }
        Box::pin(self.read_objects(link, wanted, (range, extents))).await
    }

    /// Reads what is `wanted` by this view of it. But the bytes may have moved to other objects and
    /// these been collected, so a read that fails, or waits for a dead server, takes another look.
    async fn read_objects(
        &self,
        link: &impl Link,
        wanted: Range<u64>,
        (mut range, mut extents): View,
    ) -> Result<Bytes, Errno> {
        self.read_ahead(link, &range).await;
        let mut pause = SECOND_LOOK;
        loop {
            let moved = async {
                loop {
                    sleep(pause).await;
                    pause *= 2;
                    if let Ok(Some(view)) = self.other_view(link, &wanted, &extents).await {
                        return view;
                    }
                }
            };
            (range, extents) = tokio::select! {
                biased;
                read = self.data.0.reader.gather(link.capability(), &range, &extents) => match read {
                    Ok(bytes) => return Ok(bytes),
                    Err(errno) => self.other_view(link, &wanted, &extents).await?.ok_or(errno)?,
                },
                view = moved => view,
            };
        }
    }

    pub async fn write(&self, link: &impl Link, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        end_of(offset, bytes.len() as u64)?;
        if bytes.is_empty() {
            return Ok(());
        }
        let (_turn, batch) = self.batch(link, CommitMode::Write).await?;
        batch.write(offset, bytes).await
    }

    /// Writes at what will be the end of the file when the commit is applied, so appends of
    /// different clients never overlap. Returns where that is if no other client appends first.
    pub async fn append(&self, link: &impl Link, bytes: &[u8]) -> Result<u64, Errno> {
        end_of(self.size(), bytes.len() as u64)?;
        if bytes.is_empty() {
            return Ok(self.size());
        }
        let (_turn, batch) = self.batch(link, CommitMode::Append).await?;
        let offset = batch.claim_tail(bytes.len() as u64);
        batch.write(offset, bytes).await?;
        Ok(self.state.lock().committed.size + offset)
    }

    /// Makes a hole. The size stays.
    pub async fn punch(&self, link: &impl Link, offset: u64, len: u64) -> Result<(), Errno> {
        let end = end_of(offset, len)?;
        if len > 0 {
            self.batch(link, CommitMode::Write).await?.1.punch(offset..end);
        }
        Ok(())
    }

    /// Makes the file at least `size` bytes long. No space is set aside: writes go to new objects.
    pub async fn allocate(&self, link: &impl Link, size: u64) -> Result<(), Errno> {
        end_of(0, size)?;
        self.batch(link, CommitMode::Write).await?.1.grow(size);
        Ok(())
    }

    /// Makes all earlier writes durable and visible, together. Returns the new attributes, if there
    /// were any writes. Dropping the future may count as losing them.
    pub async fn commit(&self, link: &impl Link) -> Result<Option<Attr>, Errno> {
        let _turn = self.turn.write().await;
        let batch = {
            let mut state = self.state.lock();
            let Some(batch) = state.batch()? else { return Ok(None) };
            state.unflushed = Unflushed::Sent { size: state.size() };
            batch
        };
        let result = self.send(link, &batch).await;
        self.state.lock().unflushed = match result {
            Ok(_) => Unflushed::None,
            Err(errno) => Unflushed::Lost(errno),
        };
        let Committed { attr, mut scattered, .. } = result?;

        // Whoever scatters a segment waits while it is compacted. Writers that scatter the same ones
        // start at different places, lest they keep spoiling each other's attempts.
        if !scattered.is_empty() {
            let first = self.data.0.objects.env().random() as usize % scattered.len();
            scattered.rotate_left(first);
        }
        for due in scattered {
            if let Err(errno) = Box::pin(self.compact(link, &due)).await {
                tracing::debug!(file = %self.file, due.segment, %errno, "compaction gave way");
            }
        }
        Ok(Some(attr))
    }

    /// The open batch, with a share of the turn. One commit has one mode, so a switch between
    /// appending and writing commits first.
    async fn batch(
        &self,
        link: &impl Link,
        mode: CommitMode,
    ) -> Result<(RwLockReadGuard<'_, ()>, Batch), Errno> {
        loop {
            let turn = self.turn.read().await;
            let batch = {
                let mut state = self.state.lock();
                state.batch()?.unwrap_or_else(|| {
                    let layout = state.committed.layout;
                    let batch = Batch::new(&self.data, link.capability(), layout, mode);
                    state.unflushed = Unflushed::Open(batch.clone());
                    batch
                })
            };
            batch.check()?;
            if batch.mode() == mode && batch.ranges() < MOST_RANGES {
                return Ok((turn, batch));
            }
            drop(turn);
            Box::pin(self.commit(link)).await?;
        }
    }

    /// Commits a batch, or else gives up its objects so that their space comes back.
    async fn send(&self, link: &impl Link, batch: &Batch) -> Result<Committed, Errno> {
        let (has_objects, result) = match batch.finish().await {
            Ok(mut commit) => {
                let result = self.insist(link, &mut commit).await;
                (commit.abandon_below > 0, result)
            }
            Err(errno) => (true, Err(errno)),
        };
        match &result {
            Ok(committed) => self.refresh(&committed.attr, None),
            // After a timeout the shard is out of reach, and the session's end will free them.
            Err(errno) if has_objects && *errno != Errno::TimedOut => self.abandon(link).await,
            Err(_) => {}
        }
        result
    }

    async fn abandon(&self, link: &impl Link) {
        let abandon_below = self.data.0.objects.next_serial();
        let (holes, extents) = (Vec::new(), Vec::new());
        let nothing =
            Commit { mode: CommitMode::Write, holes, extents, min_size: 0, abandon_below };
        if let Err(errno) = Box::pin(link.commit(nothing)).await {
            tracing::debug!(file = %self.file, %errno, "could not give up objects");
        }
    }

    /// Commits, making room for as long as other writers crowd the same segments.
    async fn insist(&self, link: &impl Link, commit: &mut Commit) -> Result<Committed, Errno> {
        let mut crowded_version = None;
        loop {
            match link.commit(commit.clone()).await {
                Err(Errno::Busy) => {}
                result => return result,
            }
            if commit.extents.iter().any(Extent::is_inline) {
                Box::pin(self.spill(link, commit)).await?;
                continue;
            }
            // Compacted segments have room for any commit. So each round is lost to another writer,
            // or there is nothing that we can do.
            let version = Box::pin(self.make_room(link, commit)).await?;
            if crowded_version.replace(version) == Some(version) {
                return Err(Errno::NoSpace);
            }
        }
    }

    /// Moves a commit's inline bytes into an object.
    async fn spill(&self, link: &impl Link, commit: &mut Commit) -> Result<(), Errno> {
        let inline: Vec<_> = commit.extents.extract_if(.., |extent| extent.is_inline()).collect();
        let layout = self.state.lock().committed.layout;
        let batch = self.copy(link, layout, commit.mode, &inline).await?;
        batch.send().await;
        let spilled = batch.finish().await;
        commit.abandon_below = self.data.0.objects.next_serial();
        commit.extents.extend(spilled?.extents);
        Ok(())
    }

    /// Compacts the segments that `commit` alters. Returns the file's version before that.
    async fn make_room(&self, link: &impl Link, commit: &Commit) -> Result<u64, Errno> {
        let Attr { size, version, .. } = link.segments(0, 0).await?.attr;
        let base = if commit.mode == CommitMode::Append { size } else { 0 };
        let laid =
            commit.extents.iter().map(|extent| base + extent.offset..base + extent.end() + 1);
        let punched = commit.holes.iter().map(|hole| hole.start..hole.start + 1);
        let altered = laid.chain(punched).flat_map(|range| segments::indexes(&range));
        for segment in BTreeSet::from_iter(altered) {
            let due = Scattered { segment, thin: Vec::new() };
            let Some(batch) = self.rewrite(link, &due).await? else { continue };
            // Giving up earlier objects would give up those of `commit`, which will see to ours.
            match link.commit(Commit { abandon_below: 0, ..batch.finish().await? }).await {
                Ok(_) | Err(Errno::WouldBlock) => {}
                Err(errno) => return Err(errno),
            }
        }
        Ok(version)
    }

    async fn compact(&self, link: &impl Link, due: &Scattered) -> Result<(), Errno> {
        if let Some(batch) = self.rewrite(link, due).await? {
            self.send(link, &batch).await?;
            self.state.lock().committed.forget();
        }
        Ok(())
    }

    /// The writes that would compact a segment, if that is worth it.
    async fn rewrite(&self, link: &impl Link, due: &Scattered) -> Result<Option<Batch>, Errno> {
        let index = due.segment;
        let page = link.segments(index, 1).await?;
        let Some(segment) = page.segments.first().filter(|found| found.index == index) else {
            return Ok(None);
        };
        let chosen = compact::worth_rewriting(&segment.extents, &due.thin);
        if chosen.is_empty() {
            return Ok(None);
        }
        let mode = CommitMode::Compact { segment: index, version: segment.version };
        self.copy(link, page.attr.layout, mode, &chosen).await.map(Some)
    }

    /// A new batch with the bytes of these extents.
    async fn copy(
        &self,
        link: &impl Link,
        layout: Layout,
        mode: CommitMode,
        extents: &[Extent],
    ) -> Result<Batch, Errno> {
        let batch = Batch::new(&self.data, link.capability(), layout, mode);
        for (offset, bytes) in self.data.0.reader.fetch(link.capability(), extents).await? {
            // The batch keeps a failure, and `finish` reports it.
            let _ = batch.write(offset, &bytes).await;
        }
        Ok(batch)
    }

    /// Asks the shard afresh, and returns the view unless it has the `known` extents.
    async fn other_view(
        &self,
        link: &impl Link,
        wanted: &Range<u64>,
        known: &[Extent],
    ) -> Result<Option<View>, Errno> {
        self.state.lock().committed.forget();
        let view = self.view(link, wanted.clone()).await?;
        Ok((view.1 != known).then_some(view))
    }

    async fn view(&self, link: &impl Link, wanted: Range<u64>) -> Result<View, Errno> {
        let _turn = self.turn.read().await;
        let (mut size, mut extents) = self.committed(link, &wanted).await?;
        if let Some(batch) = self.state.lock().visible().filter(|it| it.mode() == CommitMode::Write)
        {
            extents = batch.overlay(&wanted, extents);
            size = batch.size(size);
        }
        Ok((wanted.start..wanted.end.min(size).max(wanted.start), extents))
    }

    /// The committed extents within `range`, and the size of the same version of the file.
    async fn committed(
        &self,
        link: &impl Link,
        range: &Range<u64>,
    ) -> Result<(u64, Vec<Extent>), Errno> {
        {
            let known = &self.state.lock().committed;
            if let Some(extents) = known.extents(range) {
                return Ok((known.size, extents));
            }
        }
        let Range { start: mut first, end } = segments::indexes(range);
        let (mut size, mut extents) = (u64::MAX, Vec::new());
        while first < end {
            let beyond = (end + SEGMENTS_AHEAD).min(first + u64::from(u8::MAX));
            let page = link.segments(first, (beyond - first) as u32).await?;
            let span = first..page.next.min(beyond);
            if span.is_empty() {
                return Err(Errno::Io);
            }
            size = size.min(page.attr.size);
            for segment in &page.segments {
                extents.extend(segments::clip(&segment.extents, range));
            }
            first = span.end;
            self.state.lock().committed.learn(&page.attr, span, page.segments);
        }
        Ok((size, extents))
    }

    /// Notes a read, and if it continues earlier ones starts to fetch what comes next.
    async fn read_ahead(&self, link: &impl Link, read: &Range<u64>) {
        let Some(window) = self.state.lock().streams.note(read) else { return };
        if let Ok((_, extents)) = self.view(link, window).await {
            self.data.0.reader.prefetch(link.capability(), &extents);
        }
    }
}

impl Drop for FileData {
    fn drop(&mut self) {
        if !self.state.get_mut().streams.is_empty() {
            self.data.0.reader.forget(self.file);
        }
    }
}

fn end_of(offset: u64, len: u64) -> Result<u64, Errno> {
    offset.checked_add(len).filter(|&end| end <= MAX_FILE_BYTES).ok_or(Errno::TooLarge)
}

//! Writes that come in several pieces, as the kernel cuts up a large call.
//!
//! Such a write has the lock on all its bytes before its first piece, and keeps it. So no piece waits for
//! another client, and everybody can wait for its end: commits, recalls, and this client's other writes and
//! reads of those bytes. No wait is for good, as the rest of a call may never come.
//!
//! An *open-ended* one, whose length nobody knows, has the lock on the rest of the file. On this client it
//! stands in the way only of those who want the bytes that it has come to.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_file_data::Sought;
use shoal_proto::Errno;
use shoal_proto::data::MAX_FILE_BYTES;
use shoal_proto::lock::Ahead;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::File;
use super::inode::{ALONE, OpenInode, Span};

/// After a wait of this length with no piece, those that stand in the way count as ended.
const PATIENCE: Duration = Duration::from_secs(10);
/// So they do after this many such waits, however their pieces trickle in.
const MOST_WAITS: usize = 5;

/// Those under way in one file.
#[derive(Default)]
pub struct LongWrites {
    state: Mutex<State>,
    /// Told when one ends, and when a [`Between`] begins or ends.
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// By their numbers. Invariant: disjoint, and added to only with the gate alone.
    ranges: BTreeMap<u64, Range<u64>>,
    /// How often one has begun or grown.
    claims: u64,
    pieces: u64,
    betweens: usize,
}

/// Lasts until it is dropped.
pub struct LongWrite(Arc<OpenInode>, u64);

impl LongWrite {
    /// Before each piece of an open-ended write. It waits only for writes further on in the file, so no two
    /// wait for each other.
    pub async fn extend_to(&self, end: u64) {
        let Self(inode, number) = self;
        loop {
            let gate = inode.enter(ALONE).await;
            let Err(taken) = inode.long_writes.state.lock().extend(*number, end) else { return };
            drop(gate);
            drop(inode.between_long_writes(&taken).await);
        }
    }

    /// Is ready once somebody waits for a long write in its file to end.
    pub fn awaited(&self) -> impl Future<Output = ()> + use<> {
        let inode = self.0.clone();
        async move { inode.long_writes.until(|it| it.betweens > 0).await }
    }
}

impl Drop for LongWrite {
    fn drop(&mut self) {
        self.0.long_writes.state.lock().ranges.remove(&self.1);
        self.0.long_writes.changed.notify_waiters();
    }
}

/// While it lives no long write begins. Or a stream of them could keep its owner waiting for ever.
pub struct Between<'a>(&'a LongWrites);

impl Drop for Between<'_> {
    fn drop(&mut self) {
        self.0.state.lock().betweens -= 1;
        self.0.changed.notify_waiters();
    }
}

impl State {
    fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.ranges.values().any(|other| other.start < bytes.end && bytes.start < other.end)
    }

    /// The number of a new write, unless it must wait.
    fn begin(&mut self, bytes: &Range<u64>) -> Option<u64> {
        (self.betweens == 0 && !self.overlaps(bytes)).then(|| {
            self.claims += 1;
            self.ranges.insert(self.claims, bytes.clone());
            self.claims
        })
    }

    /// Fails with the bytes that the write `number` lacks, if another has any of them.
    fn extend(&mut self, number: u64, end: u64) -> Result<(), Range<u64>> {
        let Some(own) = self.ranges.get(&number).filter(|it| it.end < end).cloned() else {
            return Ok(());
        };
        if self.overlaps(&(own.end..end)) {
            return Err(own.end..end);
        }
        self.claims += 1;
        self.ranges.insert(number, own.start..end);
        Ok(())
    }
}

impl LongWrites {
    pub fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.state.lock().overlaps(bytes)
    }

    pub fn note_piece(&self) {
        self.state.lock().pieces += 1;
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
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
            let (inode, all) = (&binding.inode, &binding.inode.long_writes);
            inode.commit_if_scattered().await?;
            all.until(|it| it.betweens == 0).await;
            let gate = match inode.hold(&binding.permit, locked, ALONE, false).await {
                Err(_) if binding.has_ended() => continue,
                gate => gate?,
            };
            let bytes = inode.bytes_of(claimed);
            if let Some(number) = all.state.lock().begin(&bytes) {
                return Ok(LongWrite(inode.clone(), number));
            }
            drop(gate);
            if all.overlaps(&bytes) {
                drop(inode.between_long_writes(&bytes).await);
            }
        }
    }

    /// Whether any of `bytes`, on which a long write has the lock, is neither in a hole nor past the end.
    pub async fn has_data(&self, bytes: Range<u64>) -> Result<bool, Errno> {
        let binding = self.binding().await?;
        let first = binding.inode.data.seek(&binding.permit, bytes.start, Sought::Data).await?;
        Ok(first.is_some_and(|it| it < bytes.end))
    }

    /// Whether a long write has come so near a quota that it must be saved before it returns. Or the next
    /// write to any other file could take its room.
    pub fn is_near_quota(&self) -> bool {
        self.latest_inode().has_asked_room()
    }

    /// As [`Self::save`], between two pieces. It waits for no long write, as two such would wait for each other.
    pub async fn save_pieces(&self) -> Result<(), Errno> {
        let committed = match self.present() {
            Some((_, inode)) => inode.commit_now().await,
            None => Ok(()),
        };
        self.check_synced().and(committed)
    }

    /// Runs `look` while no long write is under way in `bytes`.
    pub(super) async fn look_in_a_lull<T, F: Future<Output = T>>(
        &self,
        bytes: Range<u64>,
        look: impl Fn() -> F,
    ) -> T {
        let inode = self.latest_inode();
        let lull = || {
            let state = inode.long_writes.state.lock();
            (!state.overlaps(&bytes)).then_some(state.claims)
        };
        if let before @ Some(_) = lull() {
            let found = look().await;
            if lull() == before {
                return found;
            }
        }
        let _between = Box::pin(inode.between_long_writes(&bytes)).await;
        Box::pin(look()).await
    }
}

fn within_file(offset: u64, len: u64) -> Range<u64> {
    let start = offset.min(MAX_FILE_BYTES - 1);
    start..start.saturating_add(len).min(MAX_FILE_BYTES)
}

impl OpenInode {
    /// Waits until none is under way in `bytes`. The caller must have no share of the gate.
    pub(super) async fn between_long_writes(&self, bytes: &Range<u64>) -> Between<'_> {
        let all = &self.long_writes;
        all.state.lock().betweens += 1;
        all.changed.notify_waiters();
        let between = Between(all);
        for _ in 0..MOST_WAITS {
            let pieces = all.state.lock().pieces;
            if timeout(PATIENCE, all.until(|it| !it.overlaps(bytes))).await.is_ok() {
                return between;
            }
            // A piece may be waiting for the object servers.
            drop(self.enter(ALONE).await);
            if all.state.lock().pieces == pieces {
                break;
            }
        }
        tracing::warn!(file = %self.file, "a long write has stalled, and may be committed in part");
        all.state.lock().ranges.clear();
        all.changed.notify_waiters();
        between
    }
}

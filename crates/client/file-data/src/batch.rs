//! The writes that one commit will make visible, and the uploads that carry them off meanwhile.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::data::{Extent, Layout, SEGMENT_BYTES};
use shoal_proto::meta::{Commit, CommitMode};
use shoal_proto::{Capability, Errno};
use shoal_session::Credit;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::Data;
use crate::dirty::{ChunkId, Dirty};
use crate::memory::Charge;
use crate::objects::wait_in_line;
use crate::pack::MOST_SHARE_BYTES;
use crate::place::Target;
use crate::window::Room;

/// A commit may linger at its shard for one part in this many of the time that it has waited for its
/// objects. So the commits of a checkpoint share entries of the log, and a prompt one waits for none.
const LINGER_SHARE: u128 = 16;
const LONGEST_LINGER_MS: u8 = 100;

/// Clones share one batch.
#[derive(Clone)]
pub struct Batch(Arc<Shared>);

struct Shared {
    data: Data,
    capability: Capability,
    layout: Layout,
    /// Overrides the layout's pools.
    target: Option<Target>,
    mode: CommitMode,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    dirty: Dirty,
    /// Counts the log toward what all of the client's files hold unsent.
    charge: Option<Charge>,
    sealed: VecDeque<Sealed>,
    uploads: Vec<JoinHandle<()>>,
    /// Once one chunk is lost, the rest must never be committed.
    failed: Option<Errno>,
}

/// A chunk that waits for room to be sent.
struct Sealed {
    chunk: ChunkId,
    bytes: Bytes,
    target: Target,
    _charge: Option<Charge>,
}

impl Shared {
    fn target_at(&self, offset: u64) -> Target {
        self.target.unwrap_or(Target::Prefer(self.layout.pool_at(offset)))
    }

    /// `None` if the log has bytes for two pools.
    fn target_of_log(&self, dirty: &Dirty) -> Option<Target> {
        let Range { start, end } = dirty.logged_span();
        Some(self.target_at(start)).filter(|first| *first == self.target_at(end.saturating_sub(1)))
    }

    /// Makes a chunk of what the log has for each pool.
    fn seal(&self, State { dirty, charge, sealed, .. }: &mut State) {
        let mut queue = |target, chunk: Option<_>, _charge| {
            sealed.extend(chunk.map(|(chunk, bytes)| Sealed { chunk, bytes, target, _charge }));
        };
        if self.target_of_log(dirty).is_none() {
            queue(self.target_at(0), dirty.seal_before(self.layout.first_bytes), None);
        }
        queue(self.target_at(dirty.logged_span().start), dirty.seal(), charge.take());
    }
}

impl Batch {
    pub fn new(
        data: &Data,
        capability: Capability,
        layout: Layout,
        target: Option<Target>,
        mode: CommitMode,
    ) -> Self {
        let state = Mutex::default();
        Self(Arc::new(Shared { data: data.clone(), capability, layout, target, mode, state }))
    }

    pub fn check(&self) -> Result<(), Errno> {
        self.0.state.lock().failed.map_or(Ok(()), Err)
    }

    pub fn ranges(&self) -> usize {
        self.0.state.lock().dirty.ranges()
    }

    /// The size of a file of `committed` bytes, once this is laid over it.
    pub fn size(&self, committed: u64) -> u64 {
        committed.max(self.0.state.lock().dirty.min_size())
    }

    /// The size that these writes need, and their [`Dirty::overlay`], as of one moment. With a write
    /// between the two, its bytes would read as a hole.
    pub fn overlay(&self, range: &Range<u64>, committed: Vec<Extent>) -> (u64, Vec<Extent>) {
        let dirty = &self.0.state.lock().dirty;
        (dirty.min_size(), dirty.overlay(range, committed))
    }

    pub fn punch(&self, range: Range<u64>) {
        self.0.state.lock().dirty.punch(range);
    }

    pub fn grow(&self, size: u64) {
        self.0.state.lock().dirty.grow(size);
    }

    pub fn clean_within(&self, bytes: &Range<u64>, most: usize) -> Vec<Range<u64>> {
        self.0.state.lock().dirty.clean_within(bytes, most)
    }

    pub fn clean_around(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        self.0.state.lock().dirty.clean_around(bytes)
    }

    pub fn holes_from(&self, offset: u64) -> (u64, u64) {
        self.0.state.lock().dirty.holes_from(offset)
    }

    /// Waits only while the client has as much on its way to the object servers as it may.
    pub async fn write(&self, offset: u64, bytes: &[u8], called: Instant) -> Result<(), Errno> {
        self.send_sealed(called).await;
        self.log(offset, bytes)?;
        self.send_sealed(called).await;
        Ok(())
    }

    /// Waits until every object is synced, and leaves the batch empty. No write may run beside it.
    pub async fn finish(&self, called: Instant) -> Result<Commit, Errno> {
        let (data, began) = (&self.0.data, Instant::now());
        self.send_sealed(called).await;
        let logged = self.0.state.lock().dirty.logged_bytes();
        if logged > data.inline_bytes() {
            match self.target_of_share() {
                Some(target) => Box::pin(self.offer_to_a_pack(target, logged, called)).await,
                None => self.send(called).await,
            }
        }
        self.settle().await;
        let mut state = self.0.state.lock();
        state.failed.map_or(Ok(()), Err)?;
        let has_objects = state.dirty.has_chunks();
        let mut commit = std::mem::take(&mut state.dirty).into_commit(self.0.mode);
        if has_objects {
            commit.abandon_below = data.next_serial();
            let linger_ms = began.elapsed().as_millis() / LINGER_SHARE;
            commit.linger_ms = linger_ms.min(LONGEST_LINGER_MS.into()) as u8;
        }
        Ok(commit)
    }

    /// The pool of the packs that the log may join. Only one run in a file's first segment may join
    /// one, so that whoever empties the pack finds it there.
    fn target_of_share(&self) -> Option<Target> {
        let dirty = &self.0.state.lock().dirty;
        let may_join = dirty.logged_bytes() <= MOST_SHARE_BYTES
            && self.0.layout.without_pools() == Layout::default()
            && dirty.ranges() == 1
            && dirty.min_size() <= SEGMENT_BYTES;
        self.0.target_of_log(dirty).filter(|_| may_join)
    }

    /// The pool and the size of its share, if it could have one in a pack.
    pub fn share(&self) -> Option<(Target, usize)> {
        let logged = self.0.state.lock().dirty.logged_bytes();
        (logged > self.0.data.inline_bytes()).then_some((self.target_of_share()?, logged))
    }

    /// Stores the logs, which must fit in a pack, as one. If that fails, so do the batches.
    pub async fn pack_together(data: &Data, target: Target, batches: &[&Self]) {
        let seal = |Self(batch): &Self| {
            let (chunk, bytes) = batch.state.lock().dirty.seal()?;
            Some(((batch.clone(), chunk), (batch.capability, bytes)))
        };
        let (chunks, files): (Vec<_>, _) = batches.iter().copied().filter_map(seal).unzip();
        for ((batch, chunk), stored) in
            chunks.into_iter().zip(data.0.packer.pack(target, files).await)
        {
            let state = &mut *batch.state.lock();
            match stored {
                Some(stored) => state.dirty.stored(chunk, stored),
                None => state.failed = Some(Errno::Io),
            }
        }
    }

    /// Stores the log in a pack if one forms, and otherwise starts to upload it by itself.
    async fn offer_to_a_pack(&self, target: Target, logged: usize, called: Instant) {
        let Shared { data, capability, state, .. } = &*self.0;
        let Some(room) = self.room_to_send(target, logged, called).await else { return };
        let Some((chunk, bytes)) = state.lock().dirty.seal() else { return };
        let (stored, credit) =
            data.0.packer.offer(target, *capability, bytes.clone(), called).await;
        let state = &mut *state.lock();
        let Some(stored) = stored else {
            return self.upload(
                state,
                Sealed { chunk, bytes, target, _charge: None },
                room,
                credit,
            );
        };
        state.dirty.stored(chunk, stored);
        room.finish(false);
    }

    /// Waits for the uploads under way, however they end.
    async fn settle(&self) {
        let uploads = std::mem::take(&mut self.0.state.lock().uploads);
        for upload in uploads {
            if upload.await.is_err() {
                self.0.state.lock().failed = Some(Errno::Io);
            }
        }
    }

    /// Logs all of a write in one step, so that no read and no other write meets a part of it. Each log
    /// that it fills is sealed.
    fn log(&self, mut offset: u64, mut bytes: &[u8]) -> Result<(), Errno> {
        let data = &self.0.data.0;
        let state = &mut *self.0.state.lock();
        state.failed.map_or(Ok(()), Err)?;

        while !bytes.is_empty() {
            let logged = state.dirty.logged_bytes();
            let may_stay_inline = logged + bytes.len() <= self.0.data.inline_bytes();
            let limit = if may_stay_inline {
                usize::MAX
            } else {
                data.objects.object_bytes(self.0.target_at(offset), self.0.layout)
            };
            let is_large = state.dirty.has_chunks() || logged + bytes.len() > MOST_SHARE_BYTES;
            if is_large && !may_stay_inline {
                state.dirty.reserve(limit);
            }
            let taken = bytes.len().min(limit.saturating_sub(logged));
            if taken > 0 {
                state.dirty.write(offset, &bytes[..taken]);
            }
            (offset, bytes) = (offset + taken as u64, &bytes[taken..]);
            let logged = state.dirty.logged_bytes();
            state.charge.get_or_insert_with(|| data.memory.charge()).set(logged);
            if !may_stay_inline && (logged >= limit || data.memory.is_short()) {
                self.0.seal(state);
            }
        }
        Ok(())
    }

    /// Seals the log, and starts to upload it.
    pub async fn send(&self, called: Instant) {
        self.0.seal(&mut self.0.state.lock());
        self.send_sealed(called).await;
    }

    /// The time of all chunks counts from the call, lest each take as long again.
    async fn send_sealed(&self, called: Instant) {
        let next =
            || self.0.state.lock().sealed.front().map(|it| (it.chunk, it.target, it.bytes.len()));
        while let Some((chunk, target, len)) = next() {
            let Some(room) = self.room_to_send(target, len, called).await else {
                return self.0.state.lock().sealed.clear();
            };
            let state = &mut *self.0.state.lock();
            // Another writer, which waited for room as well, may have sent it.
            if let Some(sealed) = state.sealed.pop_front_if(|it| it.chunk == chunk) {
                self.upload(state, sealed, room, None);
            }
        }
    }

    /// `None` once the batch has failed, as it does when the call's time is up. Later calls may hold the
    /// room for all of their own limit.
    async fn room_to_send(&self, target: Target, len: usize, called: Instant) -> Option<Room> {
        let crate::Shared { objects, memory, .. } = &*self.0.data.0;
        let window = memory.window(&objects.pools(&objects.map()), target.pool());
        let room = window.room_for(len, called);
        let room = wait_in_line(room, || self.check().is_err());
        self.0.data.unless_hopeless(called, room).await.unwrap_or_else(|errno| {
            self.0.state.lock().failed.get_or_insert(errno);
            None
        })
    }

    fn upload(
        &self,
        state: &mut State,
        Sealed { chunk, bytes, target, _charge }: Sealed,
        room: Room,
        credit: Option<Credit>,
    ) {
        let Self(batch) = self.clone();
        state.uploads.retain(|upload| !upload.is_finished());
        state.uploads.push(self.0.data.0.pool.spawn(async move {
            let objects = &batch.data.0.objects;
            let stored = objects
                .put(batch.capability, batch.layout, target, bytes, credit, room.called)
                .await;
            let mut state = batch.state.lock();
            match stored {
                Ok(objects) => state.dirty.stored_as(chunk, &objects),
                Err(errno) => state.failed = Some(errno),
            }
            room.finish(objects.have_slack());
        }));
    }
}

//! Which files a session has open, and through how many handles.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use shoal_proto::lock::{Generation, LockKey, Releases, WriteLock};
use shoal_proto::meta::Opened;
use shoal_proto::quota::BytesLeft;
use shoal_proto::{Access, Attr, Caller, FileId, HashMap, ShardId, Time};

use super::closed::Closed;
use super::held::HandleId;
use super::inode::OpenInode;
use super::keeper;
use super::latest::Latest;
use super::loss::Losses;
use super::permit::Permit;
use super::room::Tallies;
use super::sightings::Sightings;
use super::write_lock::HeldBytes;
use crate::session_state::SessionState;

pub struct OpenFiles {
    pub(super) sightings: Sightings,
    pub(super) tallies: Tallies,
    losses: Arc<Losses>,
    table: Mutex<Table>,
    last_generation: AtomicU64,
}

#[derive(Default)]
struct Table {
    rows: HashMap<FileId, Row>,
    /// Invariant: true while there are rows, or closed files.
    has_keeper: bool,
    last_handle: HandleId,
    latest: Latest,
    closed: Closed,
    /// For each shard, the newest file that we have opened or been asked for, other than by creating it.
    /// Up to that one, we may have given away a create's write lock before its reply came.
    met: HashMap<ShardId, FileId>,
}

impl Table {
    fn meet(&mut self, file: FileId) {
        let newest = self.met.entry(file.shard()).or_insert(file);
        *newest = file.max(*newest);
    }
}

/// What the keeper has to look after at one tick.
pub struct Duties {
    pub open: Vec<Arc<OpenInode>>,
    pub closed: HashMap<FileId, Generation>,
}

struct Row {
    inode: Arc<OpenInode>,
    handles: usize,
    writers: usize,
}

/// A handle's place in one session's table, which it leaves when dropped.
pub struct Binding {
    pub inode: Arc<OpenInode>,
    pub permit: Permit,
    pub handle: HandleId,
}

impl OpenFiles {
    pub fn new(losses: Arc<Losses>) -> Self {
        let (sightings, tallies, table, last_generation) = Default::default();
        Self { sightings, tallies, losses, table, last_generation }
    }

    pub fn all(&self) -> Vec<Arc<OpenInode>> {
        self.table.lock().rows.values().map(|row| row.inode.clone()).collect()
    }

    pub fn get(&self, file: FileId) -> Option<Arc<OpenInode>> {
        self.table.lock().rows.get(&file).map(|row| row.inode.clone())
    }

    /// Whether the session may hold a `flock` or `fcntl` lock.
    pub fn has_locks(&self) -> bool {
        self.table.lock().rows.values().any(|row| !row.inode.locks.is_empty())
    }

    /// Also those where a lock is being asked for.
    pub fn shards_with_locks(&self) -> BTreeSet<ShardId> {
        let table = self.table.lock();
        let locked = table.rows.values().filter(|row| row.inode.locks.is_in_use());
        locked.map(|row| row.inode.file.shard()).collect()
    }

    /// Takes in the outcome of our own change to a file's bytes or size.
    pub fn note(&self, now: Time, attr: &Attr) {
        self.table.lock().latest.note(now, attr.clone());
    }

    /// Adds our own writes to size, times and mode, and if the file is open tells it what its shard said.
    pub fn reconcile(&self, attr: &mut Attr) {
        self.sightings.note(attr);
        // In this order, as a commit is noted before its writes stop being unflushed.
        let inode = self.get(attr.file);
        let written = inode.as_ref().and_then(|inode| inode.unflushed_write());
        self.table.lock().latest.catch_up(attr);
        if let Some(inode) = inode {
            inode.data.reconcile(attr);
            if let Some((written, author)) = written {
                if let Some(author) = author.filter(|it| !it.is_root()) {
                    attr.access.mode =
                        Access::after_write(attr.access.mode, author.is_in(attr.access.gid));
                }
                let was_set_ahead = attr.modified > attr.changed;
                attr.modified = if was_set_ahead { written } else { attr.modified.max(written) };
                attr.changed = attr.changed.max(written);
            }
        }
    }

    /// Whether we have nothing to add to `attr`, and no handle that could change that.
    pub fn is_at_rest(&self, attr: &Attr) -> bool {
        let (has_writers, mut reconciled) = (self.writers(attr.file) > 0, attr.clone());
        self.reconcile(&mut reconciled);
        !has_writers && reconciled == *attr
    }

    /// How many handles have the file open for writing.
    pub fn writers(&self, file: FileId) -> usize {
        self.table.lock().rows.get(&file).map_or(0, |row| row.writers)
    }

    /// Later than every generation that any file has had.
    pub(super) fn new_generation(&self) -> Generation {
        Generation(self.last_generation.fetch_add(1, Relaxed) + 1)
    }

    /// Answers a shard's recall of write locks. One of none only asks for a sign of life.
    pub fn answer(
        &self,
        session_state: &Arc<SessionState>,
        shard: ShardId,
        recalls: Vec<WriteLock>,
    ) {
        if recalls.is_empty() {
            return session_state.session.release(shard, Releases::Pending);
        }
        let (mut table, mut closed) = (self.table.lock(), Vec::new());
        for recall @ WriteLock { file, .. } in recalls {
            table.meet(file);
            match table.rows.get(&file) {
                Some(row) => row.inode.clone().answer(session_state, recall),
                None => {
                    shoal_proto::mark!(
                        "a write lock was recalled from a client that had closed the file"
                    );
                    table.closed.forget(file);
                    closed.push((file, self.new_generation()));
                }
            }
        }
        if !closed.is_empty() {
            session_state.session.release(shard, Releases::Files(closed));
        }
    }

    /// `None` dismisses the keeper, so that an idle client has no timer running.
    pub(super) fn duties(&self) -> Option<Duties> {
        let mut table = self.table.lock();
        table.has_keeper = !table.rows.is_empty() || !table.closed.is_empty();
        let closed = table.closed.tick();
        let open = table.rows.values().map(|row| row.inode.clone()).collect();
        table.has_keeper.then_some(Duties { open, closed })
    }
}

impl Binding {
    pub fn new(
        session_state: Arc<SessionState>,
        caller: Caller,
        attr: &Attr,
        opened: Opened,
        is_new: bool,
    ) -> Self {
        let permit = Permit::new(session_state, caller, opened.capability);
        let session_state = &permit.session_state;
        let mut table = session_state.files.table.lock();
        let mut latest = attr.clone();
        table.latest.catch_up(&mut latest);
        let is_locked =
            is_new && permit.may_write() && table.met.get(&attr.file.shard()) < Some(&attr.file);
        if !is_locked {
            table.meet(attr.file);
        }
        let held = || match is_locked {
            true => HeldBytes::of_creator(),
            false => HeldBytes::none(session_state.files.new_generation()),
        };
        let losses = || session_state.files.losses.of(attr.file);
        let row = table.rows.entry(attr.file).or_insert_with(|| Row {
            inode: Arc::new(OpenInode::new(session_state, attr, held(), losses())),
            handles: 0,
            writers: 0,
        });
        row.inode.data.refresh(attr, opened.head);
        row.inode.data.refresh(&latest, None);
        row.handles += 1;
        if permit.may_write() {
            row.writers += 1;
            let left = opened.bytes_left.map_or(BytesLeft::of_owner(opened.room), |it| *it);
            row.inode.admit_writer(&permit, is_new, left);
        }
        let inode = row.inode.clone();
        if !std::mem::replace(&mut table.has_keeper, true) {
            session_state.runtime.spawn(keeper::keep(session_state.clone()));
        }
        table.last_handle.0 += 1;
        let handle = table.last_handle;
        drop(table);
        if permit.may_write() {
            // Unflushed writes change its attributes, and end no lock.
            session_state.with_cache(|cache, _| cache.withdraw(LockKey::Inode(attr.file)));
        }
        Self { inode, permit, handle }
    }

    pub fn has_ended(&self) -> bool {
        self.permit.session_state.session.is_ended()
    }
}

impl Drop for Binding {
    fn drop(&mut self) {
        let (session_state, file) = (&self.permit.session_state, self.inode.file);
        let mut table = session_state.files.table.lock();
        let row = table.rows.get_mut(&file).expect("a row outlasts its handles");
        row.handles -= 1;
        row.writers -= usize::from(self.permit.may_write());
        let Row { handles, writers, .. } = *row;
        if self.permit.may_write()
            && writers == 0
            && let Some(ended) = self.inode.dismiss_writers(session_state.files.new_generation())
        {
            table.closed.insert(file, ended);
        }
        if handles == 0 {
            table.rows.remove(&file);
        }
    }
}

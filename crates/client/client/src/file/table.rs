//! Which files a session has open, and what it has to do for them by the clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use shoal_proto::lock::{Delegation, Generation, LockKey, Releases, WriteLock};
use shoal_proto::meta::{Opened, PAGE_ITEMS, Query};
use shoal_proto::timeouts::{COMMIT_PERIOD, LEASE};
use shoal_proto::{Access, Attr, Caller, FileId, HashMap, HashSet, ShardId, Time};
use tokio::time::{sleep, timeout};

use super::closed::{Closed, Ended};
use super::driver::{Common, OpenInode, ShardLink};
use super::held::HandleId;
use super::loss::Losses;
use super::permit::Permit;
use super::sightings::Sightings;
use super::write_lock::HeldBytes;
use crate::connection::Connection;

const TICK: Duration = Duration::from_secs(1);

pub struct OpenFiles {
    pub(super) sightings: Sightings,
    common: Arc<Common>,
    losses: Arc<Losses>,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    rows: HashMap<FileId, Row>,
    /// The rows that a handle has open to write. Only they need the clock.
    written: BTreeMap<FileId, Arc<OpenInode>>,
    /// Invariant: true while any file is `written` or `closed`.
    is_ticking: bool,
    last_handle: HandleId,
    closed: Closed,
    /// For each shard, the serial of the newest file that we have opened or been asked for, other than by creating it.
    /// Up to that one, we may have given away a create's write lock before its reply came.
    met: HashMap<ShardId, u64>,
    /// The files that are being made under lent ids, whose serials tell no age, and that have not been met.
    unmet: HashSet<FileId>,
}

impl Table {
    fn meet(&mut self, file: FileId) {
        let newest = self.met.entry(file.shard()).or_default();
        *newest = file.serial_at_home().max(*newest);
        self.unmet.remove(&file);
    }

    /// For a file that we have just made.
    fn may_have_met(&self, file: FileId) -> bool {
        !self.unmet.contains(&file) && self.met.get(&file.shard()) >= Some(&file.serial_at_home())
    }
}

/// From [`OpenFiles::expect`].
pub struct Expected<'a>(&'a OpenFiles, FileId);

impl Drop for Expected<'_> {
    fn drop(&mut self) {
        self.0.table.lock().unmet.remove(&self.1);
    }
}

struct Row {
    inode: Arc<OpenInode>,
    handles: usize,
}

/// How a handle has come by its file.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Opened,
    Created,
    /// By a create that has brought [`Delegation::CREATOR`], which its shard keeps until then whatever happens.
    Delegated(Time),
}

/// A handle's place in one session's table, which it leaves when dropped.
pub struct Binding {
    pub files: Arc<OpenFiles>,
    pub inode: Arc<OpenInode>,
    pub permit: Permit,
    pub handle: HandleId,
    first_close: Once,
}

impl OpenFiles {
    pub fn new(connection: Arc<Connection>, losses: Arc<Losses>) -> Arc<Self> {
        let (sightings, table) = Default::default();
        Arc::new(Self { sightings, common: Common::new(connection), losses, table })
    }

    pub fn all(&self) -> Vec<Arc<OpenInode>> {
        self.table.lock().rows.values().map(|row| row.inode.clone()).collect()
    }

    pub fn get(&self, file: FileId) -> Option<Arc<OpenInode>> {
        self.table.lock().rows.get(&file).map(|row| row.inode.clone())
    }

    /// Those that a handle has open to write.
    pub fn written(&self) -> Vec<Arc<OpenInode>> {
        self.table.lock().written.values().cloned().collect()
    }

    pub fn is_written(&self, file: FileId) -> bool {
        self.table.lock().written.contains_key(&file)
    }

    pub(super) fn settled_bytes(&self) -> u64 {
        self.common.tallies.all_settled()
    }

    /// For requests about a file that need not be open.
    pub fn link<'a>(&'a self, permit: &'a Permit) -> ShardLink<'a> {
        ShardLink::new(&self.common, None, permit)
    }

    /// Takes in the outcome of our own change to a file's bytes or size.
    pub fn note(&self, attr: &Attr) {
        self.common.latest.lock().note(self.common.connection.now(), attr.clone());
    }

    /// Adds our own writes to size, times and mode, and if the file is open tells it what its shard said.
    pub fn reconcile(&self, attr: &mut Attr) {
        self.sightings.note(attr);
        // In this order, as a commit is noted before its writes stop being unflushed.
        let inode = self.get(attr.file);
        let written = inode.as_ref().and_then(|it| Some((it.data.unflushed_at()?, it.writer())));
        self.common.latest.lock().catch_up(attr);
        if let Some(inode) = inode {
            inode.data.reconcile(attr);
            if let Some((written, author)) = written {
                if let Some(author) = author.map(|it| it.caller).filter(|it| !it.is_root()) {
                    attr.access.mode =
                        Access::after_write(attr.access.mode, author.is_in(attr.access.gid));
                }
                let was_set_ahead = attr.modified > attr.changed;
                attr.modified = if was_set_ahead { written } else { attr.modified.max(written) };
                attr.changed = attr.changed.max(written);
            }
        }
    }

    /// How many writes the session has begun.
    pub fn writes(&self) -> u64 {
        self.common.writes.load(SeqCst)
    }

    /// Whether `attr` lacks any change of ours to the file's bytes.
    pub fn is_ahead_of(&self, attr: &Attr) -> bool {
        // In this order, as in `reconcile`.
        let is_dirty = self.get(attr.file).is_some_and(|it| it.data.is_dirty());
        let mut latest = attr.clone();
        self.common.latest.lock().catch_up(&mut latest);
        is_dirty || latest.version > attr.version
    }

    /// Whether we have nothing to add to `attr`, and no handle that could change that.
    pub fn is_at_rest(&self, attr: &Attr) -> bool {
        let (has_writers, mut reconciled) = (self.is_written(attr.file), attr.clone());
        self.reconcile(&mut reconciled);
        !has_writers && reconciled == *attr
    }

    /// Answers a shard's recall of write locks. One of none only asks for a sign of life.
    pub fn answer(&self, shard: ShardId, recalls: Vec<WriteLock>) {
        let session = &self.common.connection.session;
        if recalls.is_empty() {
            return session.release(shard, Releases::Pending);
        }
        let (mut table, mut closed) = (self.table.lock(), Vec::new());
        for recall @ WriteLock { file, .. } in recalls {
            table.meet(file);
            match table.rows.get(&file) {
                Some(row) => row.inode.clone().answer(recall),
                None if self.common.unlogged_losses.has(file) => {
                    session.release(shard, Releases::Pending)
                }
                None => {
                    shoal_proto::mark!(
                        "a write lock was recalled from a client that had closed the file"
                    );
                    table.closed.forget(file);
                    closed.push((file, self.common.connection.new_generation()));
                }
            }
        }
        if !closed.is_empty() {
            session.release(shard, Releases::Files(closed));
        }
    }

    /// Before the create of a file under a lent id is sent.
    pub fn expect(&self, file: FileId) -> Expected<'_> {
        self.table.lock().unmet.insert(file);
        Expected(self, file)
    }

    pub fn answer_delegation_recall(&self, file: FileId, generation: Generation, is_wanted: bool) {
        let mut table = self.table.lock();
        if !table.rows.get(&file).is_some_and(|it| it.inode.locks.on_recall(generation, is_wanted))
        {
            table.meet(file);
            self.return_delegation(file, generation);
        }
    }

    fn return_delegation(&self, file: FileId, generation: Generation) {
        let returned = Releases::Delegations(vec![(file, generation)]);
        self.common.connection.session.release(file.shard(), returned);
    }

    /// Commits the other files that draw on an account in which `len` more bytes of `inode` do not fit. Tasks do
    /// it, since a commit that is dropped loses its writes.
    pub(super) async fn commit_sharers(&self, inode: &OpenInode, len: u64) {
        let short = inode.state.lock().allowance.short_of(len);
        let shares = |other: &Arc<OpenInode>| {
            // A commit that only gives up would still put off the file's periodic one.
            other.file != inode.file
                && !other.has_long_writes()
                && other.state.lock().allowance.draws_on(&short)
        };
        let commit =
            |it: Arc<OpenInode>| inode.connection().runtime.spawn(it.commit_unless_midway());
        for commit in Vec::from_iter(self.written().into_iter().filter(shares).map(commit)) {
            let _its_handles_are_told = commit.await;
        }
    }

    /// Runs until the last writer has closed its file and the shard has been told, so that a client which
    /// only reads has no timer running.
    async fn tick(self: Arc<Self>) {
        let session = &self.common.connection.session;
        loop {
            sleep(TICK).await;
            let closed = {
                let mut table = self.table.lock();
                table.is_ticking = !table.written.is_empty() || !table.closed.is_empty();
                if !table.is_ticking || session.is_ended() {
                    return;
                }
                table.closed.tick()
            };
            self.deregister(closed);
            let written = self.written();
            // A recall could come while the session has nothing to say to its shard.
            let is_held_at_rest = |inode: &Arc<OpenInode>| {
                let state = inode.state.lock();
                !state.write_lock.is_empty() && !state.is_committing()
            };
            if written.iter().any(is_held_at_rest) {
                session.check_relay();
            }
            written.into_iter().for_each(|inode| self.tidy(inode));
        }
    }

    /// Before the session is ended on purpose. Or the shards would take its saved files for ones that have lost writes.
    pub async fn deregister_saved(&self) {
        let mut saved = self.table.lock().closed.take();
        for open in self.written() {
            saved.writers.extend(open.leave_if_saved().map(|it| (open.file, it)));
            saved.delegations.extend(open.locks.end_unused().map(|it| (open.file, it)));
        }
        let shards = BTreeSet::from_iter(saved.writers.keys().map(|it| it.shard()));
        self.deregister(saved);
        // A release has no answer, so a question follows it.
        let (connection, root) = (&self.common.connection, Caller::root());
        let ask = |shard| connection.query(shard, &root, Query::IsSilent(connection.session.id()));
        let _else_taken_for_lost = timeout(LEASE, join_all(shards.into_iter().map(ask))).await;
    }

    /// If this is lost, the next to want one of the files has the shard ask.
    fn deregister(&self, Ended { writers, delegations }: Ended) {
        self.release_all(writers, Releases::Files);
        self.release_all(delegations, Releases::Delegations);
    }

    fn release_all(
        &self,
        ended: HashMap<FileId, Generation>,
        message: fn(Vec<(FileId, Generation)>) -> Releases,
    ) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        ended.into_iter().for_each(|it| by_shard.entry(it.0.shard()).or_default().push(it));
        for (shard, files) in by_shard {
            for files in files.chunks(PAGE_ITEMS) {
                self.common.connection.session.release(shard, message(files.to_vec()));
            }
        }
    }

    /// Commits are tasks of their own, so that a shard without a leader holds up no other.
    fn tidy(&self, inode: Arc<OpenInode>) {
        let connection = &self.common.connection;
        let is_due = |span| span + TICK / 2 >= COMMIT_PERIOD;
        inode.state.lock().allowance.pass(TICK);
        if inode.failure().is_some() {
            connection.runtime.spawn(async move { inode.write_off().await });
        } else if !inode.data.is_dirty() {
            inode.release_committed();
        } else if inode.state.lock().dirty_for(connection.now()).is_some_and(is_due) {
            connection.runtime.spawn(async move { inode.commit(None).await });
        }
    }
}

impl Binding {
    pub fn new(
        files: Arc<OpenFiles>,
        caller: Caller,
        attr: &Attr,
        opened: Opened,
        origin: Origin,
    ) -> Self {
        let is_new = origin != Origin::Opened;
        let (common, file) = (&files.common, attr.file);
        let permit = Permit::new(common.connection.session.id(), caller, opened.capability);
        let mut table = files.table.lock();
        let mut latest = attr.clone();
        common.latest.lock().catch_up(&mut latest);
        let is_locked = is_new && permit.may_write() && !table.may_have_met(file);
        if !is_locked {
            table.meet(file);
        }
        let row = table.rows.entry(file).or_insert_with(|| {
            let held = match is_locked {
                true => HeldBytes::of_creator(),
                false => HeldBytes::none(common.connection.new_generation()),
            };
            let inode = OpenInode::new(common, attr, held, files.losses.of(file));
            Row { inode: Arc::new(inode), handles: 0 }
        });
        row.handles += 1;
        let inode = row.inode.clone();
        match origin {
            Origin::Delegated(until) if is_locked => {
                inode.locks.on_granted(Delegation::CREATOR, until)
            }
            // A recall may have overtaken the reply.
            Origin::Delegated(_) => files.return_delegation(file, Generation::CREATOR),
            Origin::Opened | Origin::Created => {}
        }
        inode.data.refresh(attr, opened.head);
        inode.data.refresh(&latest, None);
        if permit.may_write() {
            let left = opened.bytes_left.map(|it| *it).unwrap_or_default();
            inode.state.lock().open_writer(&permit, is_new, left);
            table.written.insert(file, inode.clone());
            if !std::mem::replace(&mut table.is_ticking, true) {
                common.connection.runtime.spawn(files.clone().tick());
            }
        }
        table.last_handle.0 += 1;
        let handle = table.last_handle;
        drop(table);
        if permit.may_write() {
            // Unflushed writes change its attributes, and end no lock.
            common.connection.with_cache(|cache, _| cache.withdraw(LockKey::Inode(file)));
        }
        Self { files, inode, permit, handle, first_close: Once::new() }
    }

    /// One of the handle's descriptors is being closed, and likely the last.
    pub fn note_close(&self) {
        if self.permit.may_write() {
            self.first_close.call_once(|| self.inode.state.lock().on_first_close());
        }
    }

    pub fn link(&self) -> ShardLink<'_> {
        self.inode.link(&self.permit)
    }

    pub fn has_ended(&self) -> bool {
        self.inode.connection().session.is_ended()
    }
}

impl Drop for Binding {
    fn drop(&mut self) {
        self.note_close();
        let (mut table, file) = (self.files.table.lock(), self.inode.file);
        if self.permit.may_write() {
            if let Some(ended) = self.inode.close_writer() {
                table.closed.insert(file, ended);
            }
            if self.inode.state.lock().writers() == 0 {
                table.written.remove(&file);
            }
        }
        let row = table.rows.get_mut(&file).expect("a row outlasts its handles");
        row.handles -= 1;
        if row.handles == 0 {
            table.rows.remove(&file);
            // Only while a tick is sure to come.
            if !table.closed.is_empty()
                && let Some(unused) = self.inode.locks.end_unused()
            {
                table.closed.insert_delegation(file, unused);
            }
            self.inode.locks.end_delegation(true);
        }
    }
}

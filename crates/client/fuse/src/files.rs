//! Open files.
//!
//! Reads and writes come to us as they are, and never go through the kernel's pages. Those are only for
//! `splice`, and for mappings and programs that run, which use the file's `twin` where the kernel allows one.
//! The exception is a mount with `kernel_cache`, which is read-only.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use fuser::{FileHandle, FopenFlags, INodeNo};
use rustix::thread::CapabilitySet;
use shoal_client::{Charge, Create, File, Manner, OpenFlags, Sought};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Errno, FileId, Rights};
use tokio::time::{Instant, sleep, timeout};

use crate::cached::{Cached, Freshness};
use crate::caller::{Thread, is_confined_root};
use crate::dispatch::{Inode, Opened};
use crate::inodes::Place;
use crate::mappings::{Mapping, Opener, Stage};
use crate::notify::WHOLE_FILE;
use crate::page_cache::PageCache;
use crate::removed::Walker;
use crate::volume::Volume;
use crate::walks::Retry;
use crate::write_calls::{AppendGuard, Changer};
use crate::{convert, inodes};

/// How long `splice` may have its own copy of a page that a mapping can store into, of which we hear nothing.
/// Were it dropped before its reader has woken, that one would ask for it again.
const COPY_LIFETIME: Duration = Duration::from_millis(2);

pub struct OpenFile {
    pub file: File,
    /// The thread that opened it.
    pub opener: u32,
    /// The process that last locked through it, or zero.
    pub locker: AtomicU32,
    /// A `close` of it has reported that writes are lost.
    pub has_told: AtomicBool,
    pub appends: AppendGuard,
    mapping: Arc<Mapping>,
    page_cache: Arc<PageCache>,
    is_writable: bool,
    _charge: Charge,
}

impl Volume {
    pub async fn open(
        &self,
        caller: &Caller,
        thread: u32,
        inode: INodeNo,
        flags: i32,
    ) -> Result<Opened, Errno> {
        // An alias would have pages of its own. This has the kernel walk the path again.
        let file = inodes::plain(inode).ok_or(Errno::Stale)?;
        let open = convert::open_flags(flags);
        if open.rights.contains(Rights::WRITE) {
            self.check_writable()?;
        }
        let user = self.users.get(caller.uid);
        let (charge, mut file) = match self.handoffs.take(thread, caller, file, open.rights) {
            Some(handoff) => (handoff.charge, handoff.file),
            None => (user.charge_handle()?, self.client().open(caller, file, open).await?),
        };
        file.limit_locks(user.locks.clone());
        self.keep(thread, inode, file, flags, charge).await
    }

    /// The kernel found the name absent, but another client may have made it since.
    pub async fn create(
        &self,
        Walker { caller, thread, .. }: &Walker,
        place: Place,
        (mode, umask): (u16, u16),
        flags: i32,
    ) -> Result<(Inode, Opened), Errno> {
        let create = Some(Create { mode, umask, exclusive: flags & libc::O_EXCL != 0 });
        let open = OpenFlags { create, ..convert::open_flags(flags) };
        let user = self.users.get(caller.uid);
        let charge = user.charge_handle()?;
        let (dir, name) = (self.file(place.0), &place.1);
        self.look_ahead(caller, dir);
        let mut file = loop {
            let met = match self.client().open_at(caller, dir, name, open).await {
                // The kernel takes it for new, and so would not apply `fs.protected_regular`.
                Ok(file) if is_anothers(&file, caller) && self.is_sticky(caller, dir).await => {
                    Some(file.attr().clone())
                }
                // It is a symlink or a special file by now, unless that has gone again.
                Err(Errno::Loop | Errno::Unsupported) => {
                    match self.client().walk(caller, dir, name, false).await {
                        Err(Errno::NotFound) => None,
                        found => found?.1,
                    }
                }
                opened => break opened?,
            };
            if let Some(met) = met {
                return Err(self.walks.retry(*thread, Retry::Create(dir, place.1, met.into())));
            }
        };
        file.limit_locks(user.locks.clone());
        let inode = self.placed(file.attr(), place);
        let opened = self.keep(*thread, inode.attr.ino, file, flags, charge).await?;
        Ok((inode, opened))
    }

    /// Each `close` of a descriptor waits for this, so it is where a failed write is reported.
    pub async fn flush(&self, handle: FileHandle, process: u64) -> Result<(), Errno> {
        let (open, called) = (self.files.get(handle)?, Instant::now());
        // Also for a reader, whose `close` may end a lock under which another descriptor's mapping has stored.
        let stores = open.flush_stores().await;
        let flushed = stores.and(open.file.flush().await).and(open.drop_lost_pages().await);
        let announced = Box::pin(open.file.announce(called)).await;
        open.has_told.fetch_or(flushed.is_err(), Relaxed);
        let unlocked = open.end_locks_of(process).await;
        self.lock_records.update(handle, Some(&open));
        flushed.and(announced).and(unlocked)
    }

    /// Comes after the last `close`, and from the twin after the last `munmap` too. Nobody waits for it.
    pub async fn release(&self, handle: FileHandle) -> Result<(), Errno> {
        if !self.files.get(handle)?.mapping.release(handle) {
            return Ok(());
        }
        let open = self.files.remove(handle)?;
        self.lock_records.update(handle, None);
        let flushed = open.file.flush().await;
        self.unsaved.check(&open);
        flushed.and(open.drop_lost_pages().await)
    }

    async fn is_sticky(&self, caller: &Caller, dir: FileId) -> bool {
        let access = self.client().directory_access(caller, dir).await;
        access.is_ok_and(|access| u32::from(access.mode) & libc::S_ISVTX != 0)
    }

    /// As `fsync`. It brings other clients' writes, and so does a lock.
    pub async fn sync(&self, thread: u32, handle: FileHandle) -> Result<(), Errno> {
        let open = self.files.get(handle)?;
        open.flush_stores().await?;
        self.sync_written(thread, &open).await
    }

    /// The same, but for stores that have not been written back.
    pub async fn sync_written(&self, thread: u32, open: &OpenFile) -> Result<(), Errno> {
        let called = Instant::now();
        open.file.sync().await.and(open.drop_lost_pages().await)?;
        Box::pin(open.file.announce(called)).await?;
        self.refresh(thread, open).await
    }

    /// Before a lock is taken or tested. A lock ends with its handle, of which the twin may have yet to tell.
    pub async fn await_closed_locks(&self, open: &OpenFile) {
        if open.mapping.half_released().iter().any(|it| it.file.holds_lock()) {
            self.mappings.await_releases().await;
        }
    }

    pub async fn allocate(
        &self,
        thread: Thread,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: i32,
    ) -> Result<(), Errno> {
        let open = self.files.get(handle)?;
        // This request does not say whether its caller may keep the setuid and setgid bits.
        let is_unprivileged =
            thread.uid != 0 || is_confined_root(&Caller::root(), thread.id, CapabilitySet::FSETID);
        let allocate = self.unless_fenced(thread.id, async {
            if mode == 0 {
                Box::pin(open.file.check_room(offset..offset + length)).await?;
            }
            open.allocate(offset, length, mode).await
        });
        Changer { thread, is_unprivileged }.change(self, open.file.id(), allocate).await.map(drop)
    }

    pub async fn seek(
        &self,
        handle: FileHandle,
        from: u64,
        sought: Sought,
    ) -> Result<Option<u64>, Errno> {
        let open = self.files.get(handle)?;
        // What a mapping has stored is no hole, and we hear of it only when it is written back.
        open.flush_stores().await?;
        open.file.seek(from, sought).await
    }

    /// After a call in which the client has caught up with the file's writers.
    pub async fn refresh(&self, thread: u32, open: &OpenFile) -> Result<(), Errno> {
        match self.committed(open.mapping.inode).await {
            Ok(attr) => self.catch_up(thread, attr).await.map(drop),
            Err(Errno::Stale) => Ok(()),
            Err(errno) => Err(errno),
        }
    }

    /// The kernel asks us only for pages that are not there. So a loss takes those that may show dropped
    /// writes, and an eviction those of a reader that has lost a lock and must fail. A writer that has lost
    /// only its lock keeps them, or its next store would kill it before `msync` could tell it why.
    pub async fn drop_pages_at_losses(self: Arc<Self>) {
        let drop_pages = |is_eviction| {
            for (_, open) in self.files.all().into_iter().filter(|it| it.1.has_pages()) {
                if is_eviction && !open.is_writable && open.file.is_lost() {
                    open.void_pages();
                }
                tokio::spawn(async move { open.drop_lost_pages().await });
            }
        };
        let at_evictions = async {
            let mut session = self.client().session();
            loop {
                session.ended().await;
                drop_pages(true);
                session = self.client().session_after(&session).await;
            }
        };
        let at_losses = async {
            loop {
                let next = self.client().next_loss();
                drop_pages(false);
                next.await;
            }
        };
        tokio::join!(at_evictions, at_losses, self.bound_digests());
    }

    /// Before a fetch. A descriptor that is open for writing is owed more than the pages of its last `stat`.
    pub async fn expect_stores(self: &Arc<Self>, open: &OpenFile) -> Result<(), Errno> {
        if !open.mapping.has_had_storer.load(SeqCst) {
            return Ok(());
        }
        let begin = async || {
            let seen = open.file.attr().version;
            let hold = self.client().hold_mapping(open.file.id(), seen).await?;
            // The shard notes where changes are from now on, so no page should be older. No fetch asks the
            // writers, so this waits for one that is silent and has yet to commit.
            if let Ok(attr) = open.file.stat().await
                && self.client().own_since(&attr).await > seen
            {
                let _is_left_to_come =
                    timeout(LEASE, self.await_size(&open.mapping, attr.size)).await;
            }
            open.mapping.known.store(seen, SeqCst);
            let (volume, mapping) = (self.clone(), Arc::downgrade(&open.mapping));
            tokio::spawn(volume.keep_up(open.mapping.inode, mapping, seen, hold.acknowledger()));
            Ok(hold)
        };
        open.mapping.hold.get_or_try_init(|| Box::pin(begin())).await.map(drop)
    }

    /// The kernel asks for attributes through a descriptor for `SEEK_END`, and before a cached read.
    pub async fn revalidate(&self, walker: &Walker, handle: FileHandle) -> Result<Inode, Errno> {
        let open = self.files.get(handle)?;
        let attr = self.client().stat(&walker.caller, open.file.id()).await?;
        // Otherwise all that is left is this reply, which a drop would have the kernel discard.
        if self.correct_size(walker.thread, &open.mapping, attr.size).await.is_some() {
            self.drop_older_pages(&open.mapping, &attr).await?;
        } else if let Some(twin) = open.mapping.twin() {
            twin.catch_up(self.client(), &open.mapping, &attr).await?;
        }
        self.note_size(walker.thread, open.mapping.inode, attr.size).await;
        Ok(self.inode(&attr))
    }

    async fn keep(
        &self,
        opener: u32,
        inode: INodeNo,
        file: File,
        flags: i32,
        _charge: Charge,
    ) -> Result<Opened, Errno> {
        let (rights, page_cache) = (convert::open_flags(flags).rights, self.page_cache().clone());
        let is_first = self.mappings.get(inode).is_none();
        let mapping = self.mappings.open(inode).await?;
        // `sendfile` and mappings go by the kernel's size without asking. If the file was not open,
        // nothing of ours had the answer to this call's lookup discarded.
        if !is_first || page_cache.with(inode, |it| it.last_size()) != Some(file.attr().size) {
            self.correct_size(opener, &mapping, file.attr().size).await;
        }
        let may_store = rights.contains(Rights::READ | Rights::WRITE);
        if may_store {
            let _one_at_a_time = mapping.openers.lock();
            if !mapping.has_had_storer.swap(true, SeqCst) {
                // Other clients do not know of the pages so far.
                page_cache.with(inode, |cached| cached.pages.void());
                mapping.twin().inspect(|twin| twin.expect_stores(&self.copies));
            }
        }
        self.drop_older_pages(&mapping, file.attr()).await?;
        let (session, is_fenced) = (file.session(), may_store && self.is_fenced(opener).await);
        let stores_since = may_store.then_some(session);
        let handle = self.files.insert(OpenFile {
            file,
            opener,
            locker: AtomicU32::new(0),
            has_told: AtomicBool::new(false),
            appends: AppendGuard::default(),
            mapping: mapping.clone(),
            page_cache,
            is_writable: rights.contains(Rights::WRITE),
            _charge,
        });
        let opener = Opener {
            open: Arc::downgrade(&self.files.get(handle)?),
            thread: opener,
            mode: flags & libc::O_ACCMODE,
            stage: Stage::AwaitsTwin,
            stores_since,
            is_fenced,
            judged_in: session,
        };
        mapping.openers.lock().insert(handle, opener);
        let is_direct = flags & libc::O_DIRECT != 0 || self.kernel_cache.is_zero();
        let (backing_id, mut flags) =
            (mapping.twin().map(|it| it.backing_id()), FopenFlags::empty());
        // The kernel refuses it beside passthrough.
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, backing_id.is_none());
        flags
            .set(FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES, is_direct);
        Ok(Opened { handle, flags, backing_id })
    }
}

/// Whether an open that may create has found a file of another user's.
pub fn is_anothers(file: &File, caller: &Caller) -> bool {
    !file.is_new() && file.attr().access.uid != caller.uid
}

impl OpenFile {
    /// Makes a `read` of these bytes, which agrees with the file's mappings.
    pub async fn around_read<T>(
        &self,
        range: Range<u64>,
        read: impl Future<Output = Result<T, Errno>>,
    ) -> Result<T, Errno> {
        match self.mapping.twin() {
            Some(twin) => twin.around_read(range, read).await,
            None => read.await,
        }
    }

    /// `flags` are the descriptor's at this moment, which `fcntl` may have changed since the open.
    pub async fn write(
        &self,
        manner: Manner<'_>,
        offset: u64,
        bytes: &[u8],
        flags: i32,
    ) -> Result<(), Errno> {
        let write = async {
            let place = (flags & libc::O_APPEND == 0).then_some(offset);
            let start = self.file.write_as(manner, place, bytes).await?;
            Ok(start..start + bytes.len() as u64)
        };
        let end = offset + bytes.len() as u64;
        self.edit((offset..end, end), Some(bytes), write).await
    }

    /// During a write, has the kernel hold at least the size that the client knows, whatever replies it discards.
    pub async fn show_size(&self) -> Result<(), Errno> {
        let end = self.file.size();
        if let Some(held) = self.cached(|it| *it.sizes().start()).filter(|held| *held < end) {
            self.pass_pages_by(held..end, end).await?;
        }
        self.page_cache.lengthen(self.mapping.inode, end).await;
        Ok(())
    }

    /// Whether [`Self::end_write`] has anything to do.
    pub fn must_save(&self, flags: i32) -> bool {
        flags & libc::O_DSYNC != 0 || self.file.is_beside_pages() || self.file.is_near_quota()
    }

    /// Ends a call that has written with these flags.
    pub async fn end_write(&self, called: Instant, flags: i32) -> Result<(), Errno> {
        if flags & libc::O_DSYNC != 0 || self.file.is_beside_pages() {
            self.file.save().await?;
            Box::pin(self.file.announce(called)).await?;
        } else if self.file.is_near_quota() {
            self.file.save().await?;
        }
        Ok(())
    }

    /// Makes a change of which the kernel's pages know nothing. The arguments are those of `Twin::around_edit`.
    async fn edit(
        &self,
        (expected, end): (Range<u64>, u64),
        bytes: Option<&[u8]>,
        change: impl Future<Output = Result<Range<u64>, Errno>>,
    ) -> Result<(), Errno> {
        let change = pin!(async {
            let _turn = self.mapping.turn.read().await;
            change.await
        });
        let changed = match self.mapping.twin() {
            Some(twin) => twin.around_edit(&self.mapping, (expected, end), bytes, change).await,
            None => change.await,
        };
        self.pass_pages_by(changed?, end).await
    }

    /// Has the kernel drop the inode's own pages of `changed`. It will take the file to be at least `end` long.
    async fn pass_pages_by(&self, mut changed: Range<u64>, end: u64) -> Result<(), Errno> {
        let Some(old_end) = self.cached(|it| it.extend(end)) else { return Ok(()) };
        // The zeros that fill up the last page would pass for the file's, where another client has written.
        if old_end < end {
            changed = changed.start.min(old_end)..changed.end.max(end);
        }
        if changed.is_empty() || !self.mapping.has_pages.load(SeqCst) {
            return Ok(());
        }
        // A kernel that is still taking an earlier size would zero these bytes in their page.
        let _resizing = self.mapping.resizing.lock().await;
        self.page_cache.invalidate(self.mapping.inode, changed).await
    }

    /// Drops the pages if they may show writes that have been lost.
    async fn drop_lost_pages(&self) -> Result<(), Errno> {
        let losses = self.file.losses();
        {
            let mut voided_for = self.mapping.losses.lock();
            if *voided_for < losses {
                *voided_for = losses;
                self.void_pages();
            }
        }
        if let Some(twin) = self.mapping.twin().filter(|it| it.has_pages()) {
            Box::pin(twin.drop_stale(Freshness::Version(0))).await?;
        }
        self.page_cache.drop_stale(&self.mapping, Freshness::Version(0)).await
    }

    fn void_pages(&self) {
        self.cached(|cached| cached.pages.void());
        self.mapping.twin().inspect(|twin| twin.void());
    }

    fn has_pages(&self) -> bool {
        self.mapping.has_pages.load(SeqCst) || self.mapping.twin().is_some_and(|it| it.has_pages())
    }

    /// Has the kernel write back what has been stored through mappings. It drops no page.
    pub async fn flush_stores(&self) -> Result<(), Errno> {
        let Some(twin) = self.mapping.twin() else { return Ok(()) };
        twin.flush(WHOLE_FILE).await
    }

    /// The size that the kernel most likely holds.
    pub fn kernel_size(&self) -> Option<u64> {
        self.cached(|cached| cached.last_size())
    }

    pub fn may_have_stores(&self) -> bool {
        self.mapping.twin().is_some_and(|twin| twin.may_have_stores(&WHOLE_FILE))
    }

    /// Reads into the inode's own pages. The kernel holds those meanwhile, so this never waits for them.
    pub async fn fetch_pages(&self, offset: u64, len: usize) -> Result<Bytes, Errno> {
        let (range, version) = (offset..offset + len as u64, self.file.committed_version());
        self.mapping.has_pages.store(true, SeqCst);
        self.cached(|cached| cached.pages.fill(Freshness::Version(version)));
        let mapped = self.mapping.twin().filter(|twin| twin.may_have_stores(&range));
        if let Some(twin) = mapped {
            self.cached(|cached| cached.pages.void());
            twin.flush(range.clone()).await?;
        }
        let bytes = self.file.read_beside_writers(offset, len).await?;
        if bytes.len() < len {
            self.cached(|cached| cached.shorten(offset + bytes.len() as u64));
        }
        if mapped.is_some() {
            let (page_cache, inode) = (self.page_cache.clone(), self.mapping.inode);
            tokio::spawn(async move {
                sleep(COPY_LIFETIME).await;
                page_cache.invalidate(inode, range).await
            });
        }
        Ok(bytes)
    }

    /// Before the twin is given these pages. The inode's own would miss what is stored into them.
    pub async fn drop_copies_of_twin(&self, range: Range<u64>) -> Result<(), Errno> {
        let inode = self.mapping.inode;
        if self.may_have_stores() && self.page_cache.is_stale(inode, Freshness::Current) {
            self.page_cache.invalidate(inode, range).await?;
        }
        Ok(())
    }

    fn cached<T>(&self, act: impl FnOnce(&mut Cached) -> T) -> Option<T> {
        self.page_cache.with(self.mapping.inode, act)
    }

    /// Writes what a mapping has stored. It comes through any handle, whose flags are not about it.
    pub async fn merge_stores(
        &self,
        offset: u64,
        len: usize,
        merge: &(impl Fn(&[u8], u64) -> Result<Vec<u8>, Errno> + Sync),
    ) -> Result<(), Errno> {
        self.file.write_back(self.mapping.stored_since(), offset, len, merge).await
    }

    async fn allocate(&self, offset: u64, length: u64, mode: i32) -> Result<(), Errno> {
        const PUNCH: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let (end, called) = (offset + length, Instant::now());
        match mode {
            0 => {
                let allocate = async { self.file.allocate(end).await.and(Ok(end..end)) };
                self.edit((end..end, end), None, allocate).await
            }
            PUNCH => {
                let punch = async { self.file.punch(offset, length).await.and(Ok(offset..end)) };
                self.edit((offset..end, 0), None, punch).await
            }
            _ => Err(Errno::Unsupported),
        }?;
        if !self.file.is_beside_pages() {
            return Ok(());
        }
        self.file.save().await?;
        self.mapping.with_size_frozen(Box::pin(self.file.announce(called))).await
    }
}

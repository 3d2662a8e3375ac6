//! Open files.
//!
//! Reads and writes come to us as they are, and never go through the kernel's pages. Those are only for
//! mappings, programs that run, and `splice`. The exception is a mount with `kernel_cache`, which is read-only.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use fuser::{FileHandle, FopenFlags, INodeNo};
use shoal_client::{Charge, Create, File, Manner, OpenFlags, Sought};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Caller, Errno, FileId, Rights};
use tokio::time::{Instant, timeout};

use crate::cached::{Cached, Freshness};
use crate::dispatch::{Inode, Opened};
use crate::inodes::Place;
use crate::mappings::{Mapping, Opener};
use crate::originals::PAGE_BYTES;
use crate::page_cache::PageCache;
use crate::removed::Walker;
use crate::volume::Volume;
use crate::walks::Retry;
use crate::write_calls::AppendGuard;
use crate::{convert, descriptors, inodes};

/// How often a change of size that waits for other mounts looks what they have done to the file.
pub const GROWTH_PERIOD: Duration = Duration::from_millis(50);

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
        let flushed = open.file.flush().await.and(open.drop_lost_pages().await);
        Box::pin(open.file.announce(called)).await;
        open.has_told.fetch_or(flushed.is_err(), Relaxed);
        let unlocked = open.end_locks_of(process).await;
        self.lock_records.update(handle, Some(&open));
        flushed.and(unlocked)
    }

    /// Comes after the last `close` and `munmap`, and nobody waits for it.
    pub async fn release(&self, handle: FileHandle) -> Result<(), Errno> {
        let open = self.files.remove(handle)?;
        open.mapping.openers.lock().remove(&handle);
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
        let (open, called) = (self.files.get(handle)?, Instant::now());
        open.file.sync().await.and(open.drop_lost_pages().await)?;
        Box::pin(open.file.announce(called)).await;
        self.refresh(thread, &open).await
    }

    /// Drops no page if it can. Whoever an unlock lets in must find what was stored under the lock.
    pub async fn flush_stores(&self, thread: u32, open: &OpenFile) -> Result<(), Errno> {
        if open.may_have_stores()
            && let Some(descriptor) = self.descriptor(thread, open.mapping.inode).await
            && descriptors::flush(thread, descriptor).await.is_ok()
        {
            return Ok(());
        }
        open.collect_stores().await
    }

    pub async fn seek(
        &self,
        thread: u32,
        handle: FileHandle,
        from: u64,
        sought: Sought,
    ) -> Result<Option<u64>, Errno> {
        let open = self.files.get(handle)?;
        // What a mapping has stored is no hole, and we hear of it only when it is written back.
        // The caller has the inode locked.
        match descriptors::flush_takes_lock() {
            true => open.collect_stores().await,
            false => Box::pin(self.flush_stores(thread, &open)).await,
        }?;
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
            for (_, open) in self.files.all().into_iter().filter(|it| it.1.mapping.has_pages()) {
                if is_eviction && !open.is_writable && open.file.is_lost() {
                    open.cached(Cached::void);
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
        let (Some(board), Some(_)) = (&open.page_cache.board, open.mapping.originals.get()) else {
            return Ok(());
        };
        let begin = async || {
            let (notice, seen) = (board.post().map_err(|_| Errno::Io)?, open.file.attr().version);
            let called = self.client().caught_up(open.file.id(), Some(seen)).await;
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
            tokio::spawn(volume.keep_up(open.mapping.inode, mapping, seen, called));
            Ok(notice)
        };
        open.mapping.notice.get_or_try_init(|| Box::pin(begin())).await.map(drop)
    }

    /// The kernel asks for attributes through a descriptor for `SEEK_END`, and before a cached read.
    pub async fn revalidate(&self, walker: &Walker, handle: FileHandle) -> Result<Inode, Errno> {
        let open = self.files.get(handle)?;
        let attr = self.client().stat(&walker.caller, open.file.id()).await?;
        // Otherwise all that is left is this reply, which a drop would have the kernel discard.
        if self.correct_size(walker.thread, &open.mapping, attr.size).await.is_some() {
            self.drop_older_pages(&open.mapping, &attr).await?;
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
        let (is_first, mapping) = (self.mappings.get(inode).is_none(), self.mappings.of(inode));
        // `sendfile` and mappings go by the kernel's size without asking. If the file was not open,
        // nothing of ours had the answer to this call's lookup discarded.
        if !is_first || page_cache.with(inode, |it| it.last_size()) != Some(file.attr().size) {
            self.correct_size(opener, &mapping, file.attr().size).await;
        }
        let may_store = rights.contains(Rights::READ | Rights::WRITE);
        if may_store {
            let _one_at_a_time = mapping.openers.lock();
            if mapping.originals.set(self.copies.new_originals()).is_ok() {
                // The pages so far have none. A fetch marks its pages before it looks for the originals.
                page_cache.with(inode, Cached::void);
            }
        }
        // A write that has just missed the originals must not have the kernel grow under a store.
        let promised = page_cache.with(inode, |it| it.last_size());
        if let Some(size) = promised.filter(|it| may_store && *it > file.attr().size) {
            self.correct_size(opener, &mapping, size).await;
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
        let opener = Opener { thread: opener, stores_since, is_fenced, judged_in: session };
        mapping.openers.lock().insert(handle, opener);
        let is_direct = flags & libc::O_DIRECT != 0 || self.kernel_cache.is_zero();
        let mut flags = FopenFlags::FOPEN_KEEP_CACHE;
        flags
            .set(FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES, is_direct);
        Ok(Opened { handle, flags })
    }
}

/// Whether an open that may create has found a file of another user's.
pub fn is_anothers(file: &File, caller: &Caller) -> bool {
    !file.is_new() && file.attr().access.uid != caller.uid
}

impl OpenFile {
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
        self.pass_pages_by(offset + bytes.len() as u64, write).await
    }

    /// During a write, has the kernel hold at least the size that the client knows, whatever replies it discards.
    pub async fn show_size(&self) -> Result<(), Errno> {
        let end = self.file.size();
        if let Some(held) = self.kernel_size().filter(|held| *held < end) {
            self.pass_pages_by(end, async { Ok(held..end) }).await?;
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
            Box::pin(self.file.announce(called)).await;
        } else if self.file.is_near_quota() {
            self.file.save().await?;
        }
        Ok(())
    }

    /// Makes a change of which the kernel's pages know nothing, and has it drop those that it covers.
    /// The kernel will take the file to be at least `end` long.
    async fn pass_pages_by(
        &self,
        end: u64,
        change: impl Future<Output = Result<Range<u64>, Errno>>,
    ) -> Result<(), Errno> {
        let turn = self.mapping.turn.read().await;
        let written = change.await?;
        drop(turn);
        let (inode, mut changed) = (self.mapping.inode, written.clone());
        let Some((sizes, old_end)) = self.cached(|it| (it.sizes(), it.extend(end))) else {
            return Ok(());
        };
        // The zeros that fill up the last page would pass for the file's, where another client has written.
        if old_end < end {
            changed = changed.start.min(old_end)..changed.end.max(end);
        }
        let has_pages =
            || self.mapping.has_pages() || self.page_cache.is_stale(inode, Freshness::Current);
        if changed.is_empty() {
            return Ok(());
        }
        // The kernel would grow after our answer, when we could no longer drop a page that it had zeroed.
        let grow = async || {
            let originals = self.mapping.originals.get().filter(|_| *sizes.start() < end)?;
            let growth = originals.grow(written.start.min(*sizes.end())..written.end.max(end));
            self.page_cache.lengthen(inode, end).await;
            Some(growth)
        };
        // That may be the first that it fetches. This waits for such a fetch, which may need `resizing`.
        let had_pages = has_pages();
        let _growth = if had_pages { None } else { grow().await };
        if !had_pages && !has_pages() {
            return Ok(());
        }
        // A kernel that is still taking an earlier size would zero these bytes in their page.
        let _resizing = self.mapping.resizing.lock().await;
        self.page_cache.invalidate(inode, changed.clone()).await?;
        if let Some(_growth) = grow().await {
            self.page_cache.invalidate(inode, changed).await?;
        }
        Ok(())
    }

    /// Drops the pages if they may show writes that have been lost.
    async fn drop_lost_pages(&self) -> Result<(), Errno> {
        let losses = self.file.losses();
        self.cached(|cached| {
            if self.mapping.losses.fetch_max(losses, Relaxed) < losses {
                cached.void();
            }
        });
        self.page_cache.drop_stale(&self.mapping, Freshness::Version(0)).await
    }

    /// Has the kernel write back what has been stored through mappings, by a drop. That works under any
    /// lock of the inode's.
    pub async fn collect_stores(&self) -> Result<(), Errno> {
        if self.mapping.originals.get().is_some() {
            self.page_cache.drop_stale(&self.mapping, Freshness::Current).await?;
            // Some kernels do not wait for a write-back that they had begun by themselves.
            drop(self.mapping.turn.write().await);
        }
        Ok(())
    }

    /// The size that the kernel most likely holds.
    pub fn kernel_size(&self) -> Option<u64> {
        self.cached(|cached| cached.last_size())
    }

    pub fn may_have_stores(&self) -> bool {
        self.mapping.originals.get().is_some()
            && self.page_cache.is_stale(self.mapping.inode, Freshness::Current)
    }

    /// Reads into the page cache. The kernel holds those pages meanwhile, so this never waits for it.
    pub async fn fetch_pages(&self, offset: u64, len: usize) -> Result<Bytes, Errno> {
        let _comparing = self.mapping.comparing.read().await;
        let version = self.file.committed_version();
        self.cached(|cached| cached.fill(Freshness::Version(version)));
        let bytes = self.file.read_beside_writers(offset, len).await?;
        self.mapping.first_fetch.get_or_init(|| self.file.session());
        if bytes.len() < len {
            self.cached(|cached| cached.shorten(offset + bytes.len() as u64));
        }
        if let Some(originals) = self.mapping.originals.get() {
            originals.fetch(offset, len, &bytes);
        }
        Ok(bytes)
    }

    fn cached<T>(&self, act: impl FnOnce(&mut Cached) -> T) -> Option<T> {
        self.page_cache.with(self.mapping.inode, act)
    }

    /// A mapping's pages are written back through any handle, whose flags are not about them. The kernel
    /// holds them meanwhile, so this never waits for it.
    pub async fn write_back(&self, offset: u64, pages: &[u8]) -> Result<u32, Errno> {
        let _turn = self.mapping.turn.read().await;
        let _comparing = self.mapping.comparing.read().await;
        let stores = self.mapping.originals.get().ok_or(Errno::Io)?.write_back(offset, pages);
        let merge = |file: &[u8], own_since| {
            let wanted = Freshness::Version(own_since);
            stores.merge(file, self.page_cache.is_stale(self.mapping.inode, wanted))
        };
        let (since, len) = (self.mapping.stored_since(), pages.len().next_multiple_of(PAGE_BYTES));
        self.file.write_back(since, offset, len, &merge).await.and(Ok(pages.len() as u32))
    }

    pub async fn allocate(&self, offset: u64, length: u64, mode: i32) -> Result<(), Errno> {
        const PUNCH: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let (end, called) = (offset + length, Instant::now());
        match mode {
            0 => {
                let allocate = async { self.file.allocate(end).await.and(Ok(end..end)) };
                self.pass_pages_by(end, allocate).await
            }
            PUNCH => {
                let punch = async { self.file.punch(offset, length).await.and(Ok(offset..end)) };
                self.pass_pages_by(0, punch).await
            }
            _ => Err(Errno::Unsupported),
        }?;
        if !self.file.is_beside_pages() {
            return Ok(());
        }
        self.file.save().await?;
        // Our kernel takes no size from a `stat` until this is answered, and those that we wait for may be
        // waiting for it to grow. It has the inode locked, so no cut of ours comes between.
        let mut announced = Box::pin(self.file.announce(called));
        while timeout(GROWTH_PERIOD, &mut announced).await.is_err() {
            let (held, end) = (self.cached(|it| *it.sizes().start()), self.file.size());
            if let Some(held) = held.filter(|it| *it < end) {
                self.pass_pages_by(end, async { Ok(held..end) }).await?;
            }
        }
        Ok(())
    }
}

//! Open files.
//!
//! A *direct* descriptor's reads and writes come to us as they are. A *cached* one's go through the
//! kernel's pages, which stay across opens.
//!
//! From Linux 6.6 only a reader is cached, and only if no client seems to be writing. Its reads ask us
//! nothing until they come to the end of the file. Before 6.6 only a cached descriptor can be mapped
//! shared, and an open does not tell whether it will be. So writers are cached too, and the kernel asks
//! before every read.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use fuser::{FileHandle, FopenFlags, INodeNo};
use shoal_client::{Charge, Create, File, OpenFlags, Sought};
use shoal_proto::{Caller, Errno, FileId, Name, Rights};

use crate::cached::{Cached, Freshness};
use crate::dispatch::{Inode, Opened};
use crate::mappings::Mapping;
use crate::page_cache::{PageCache, WHOLE_FILE};
use crate::removed::Walker;
use crate::volume::Volume;
use crate::{convert, inodes};

pub struct OpenFile {
    pub file: File,
    /// The thread that opened it.
    pub opener: u32,
    /// The process that last locked through it, or zero.
    pub locker: AtomicU32,
    mapping: Arc<Mapping>,
    page_cache: Arc<PageCache>,
    is_direct: bool,
    /// Those of any descriptor on the mount may be.
    are_writes_cached: bool,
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
        let (file, open) = (self.file(inode), convert::open_flags(flags));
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
        dir: FileId,
        name: &Name,
        (mode, umask): (u16, u16),
        flags: i32,
    ) -> Result<(Inode, Opened), Errno> {
        let create = Some(Create { mode, umask, exclusive: flags & libc::O_EXCL != 0 });
        let open = OpenFlags { create, ..convert::open_flags(flags) };
        let user = self.users.get(caller.uid);
        let charge = user.charge_handle()?;
        self.look_ahead(caller, dir);
        match self.client().open_at(caller, dir, name, open).await {
            // The kernel takes it for new, and so would not apply `fs.protected_regular`.
            Ok(file) if is_anothers(&file, caller) && self.is_sticky(caller, dir).await => {
                Err(Errno::Stale)
            }
            Ok(mut file) => {
                file.limit_locks(user.locks.clone());
                let inode = self.inode(file.attr());
                let opened = self.keep(*thread, inode.attr.ino, file, flags, charge).await?;
                Ok((inode, opened))
            }
            // It is a symlink or a special file by now. This has the kernel walk the path again.
            Err(Errno::Loop | Errno::Unsupported) => Err(Errno::Stale),
            Err(errno) => Err(errno),
        }
    }

    /// Each `close` of a descriptor waits for this, so it is where a failed write is reported.
    pub async fn flush(&self, handle: FileHandle, process: u64) -> Result<(), Errno> {
        let open = self.files.get(handle)?;
        open.file.flush().await.and(open.end_locks_of(process).await)
    }

    /// Comes after the last `close` and `munmap`, and nobody waits for it.
    pub async fn release(&self, handle: FileHandle) -> Result<(), Errno> {
        let open = self.files.remove(handle)?;
        open.mapping.openers.lock().remove(&handle);
        open.file.flush().await
    }

    async fn is_sticky(&self, caller: &Caller, dir: FileId) -> bool {
        let access = self.client().directory_access(caller, dir).await;
        access.is_ok_and(|access| u32::from(access.mode) & libc::S_ISVTX != 0)
    }

    /// As `fsync`. It brings readers other clients' writes, and so does a lock.
    pub async fn sync(&self, thread: u32, handle: FileHandle) -> Result<(), Errno> {
        let open = self.files.get(handle)?;
        open.file.sync().await?;
        self.catch_up_readers(thread, &open).await
    }

    pub async fn after_lock(&self, thread: u32, handle: FileHandle) -> Result<(), Errno> {
        let open = self.files.get(handle)?;
        // An eviction that overtook the grant has left the pages.
        if open.is_cached_reader() && open.file.is_lost() {
            return Err(Errno::Io);
        }
        self.catch_up_readers(thread, &open).await
    }

    /// A cached reader asks us only for pages that are not there. So an eviction takes those that show
    /// dropped writes, and all of a file whose reader has lost a lock and must fail.
    pub async fn drop_pages_at_evictions(self: Arc<Self>) {
        let mut session = self.client().session();
        loop {
            session.ended().await;
            for (_, open) in self.files.all().into_iter().filter(|it| it.1.is_cached_reader()) {
                let is_lost = open.file.is_lost();
                open.mapping.has_lost_reader.fetch_or(is_lost, Ordering::Relaxed);
                let wanted = if is_lost { Freshness::Current } else { Freshness::Version(0) };
                tokio::spawn(
                    async move { open.page_cache.drop_stale(&open.mapping, wanted).await },
                );
            }
            session = self.client().session_after(&session).await;
        }
    }

    fn has_cached_reader(&self, file: FileId) -> bool {
        let is_one = |it: &FileHandle| self.files.get(*it).is_ok_and(|it| it.is_cached_reader());
        let mapping = self.mappings.get(INodeNo(file.0)).filter(|it| it.has_pages());
        mapping.is_some_and(|mapping| mapping.openers.lock().keys().any(is_one))
    }

    /// After a call in which the client has caught up with the file's writers, through any descriptor.
    /// Pages that only writers have mapped stay, or each `msync` would cost them all.
    async fn catch_up_readers(&self, thread: u32, open: &OpenFile) -> Result<(), Errno> {
        let may_read_pages = !open.is_writable && open.mapping.has_pages();
        if !may_read_pages && !self.has_cached_reader(open.file.id()) {
            return Ok(());
        }
        match self.committed(open.mapping.inode).await {
            Ok(attr) => self.catch_up(thread, open.mapping.inode, attr).await.map(drop),
            Err(Errno::Stale) => Ok(()),
            Err(errno) => Err(errno),
        }
    }

    /// The kernel asks for attributes through a descriptor before a cached read, and for `SEEK_END`.
    pub async fn revalidate(&self, walker: &Walker, handle: FileHandle) -> Result<Inode, Errno> {
        let open = self.files.get(handle)?;
        let attr = self.client().stat(&walker.caller, open.file.id()).await?;
        if !open.is_direct && open.file.is_lost() {
            return Err(Errno::Io);
        }
        // A writer must see other clients' writes also before their commit changes the version.
        let wanted = match open.is_writable && !open.is_direct {
            true => Freshness::Current,
            false => Freshness::Version(attr.version),
        };
        // Otherwise all that is left is this reply, which a drop would have the kernel discard.
        if self.correct_size(walker.thread, &open.mapping, attr.size).await.is_some() {
            open.page_cache.drop_stale(&open.mapping, wanted).await?;
        }
        open.cached(|cached| cached.send_size(attr.size));
        Ok(self.inode(&attr))
    }

    /// An alias has pages of its own, so a change through one passes those of the file's number by.
    pub async fn after_change(&self, inode: INodeNo) -> Result<(), Errno> {
        match inodes::plain(inode) {
            Some(_) => Ok(()),
            None => self.page_cache().invalidate(INodeNo(self.file(inode).0), WHOLE_FILE).await,
        }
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
        let is_sized = match is_first {
            true => page_cache.with(inode, |it| it.last_size()) == Some(file.attr().size),
            false => self.correct_size(opener, &mapping, file.attr().size).await.is_some(),
        };
        let is_direct = flags & libc::O_DIRECT != 0
            || match self.can_map_direct.get() {
                Some(true) => {
                    // A cached read is put together from pages, which a write may leave of different ages.
                    file.has_writers()
                        || file.had_other_writers()
                        // Writers are yet to come, and the shard may know of none, not even the creator.
                        || file.attr().size == 0
                        || !is_sized
                        // Without a thread we could never correct a size.
                        || opener == 0
                        || inodes::plain(inode).is_none()
                        || mapping.has_lost_reader.load(Ordering::Relaxed)
                }
                // A descriptor that cannot read cannot be mapped. Only we know where an append lands.
                _ => rights == Rights::WRITE || flags & libc::O_APPEND != 0,
            };
        if !is_direct {
            mapping.overtaken.lock().expect_pages();
        }
        page_cache.drop_stale(&mapping, Freshness::Version(file.attr().version)).await?;
        self.catch_up_past_alias(inode, file.attr()).await?;
        let handle = self.files.insert(OpenFile {
            file,
            opener,
            locker: AtomicU32::new(0),
            mapping: mapping.clone(),
            page_cache,
            is_direct,
            are_writes_cached: self.can_map_direct.get() != Some(&true),
            is_writable: rights.contains(Rights::WRITE),
            _charge,
        });
        mapping.openers.lock().insert(handle, opener);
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
    pub fn is_cached_reader(&self) -> bool {
        !self.is_direct && !self.is_writable
    }

    /// `flags` are the descriptor's at this moment, which `fcntl` may have changed since the open.
    pub async fn write(
        &self,
        offset: u64,
        bytes: &[u8],
        flags: i32,
        is_direct: bool,
    ) -> Result<u32, Errno> {
        let mut start = offset;
        let write = async {
            start = match flags & libc::O_APPEND {
                0 => self.file.write(offset, bytes).await.and(Ok(offset))?,
                _ => self.file.append(bytes).await?,
            };
            Ok(start..start + bytes.len() as u64)
        };
        let end = offset + bytes.len() as u64;
        if is_direct {
            self.pass_pages_by(end, write).await?;
        } else {
            let _turn = self.mapping.turn.read().await;
            let written = write.await?;
            self.mapping.overtaken.lock().fetch(written);
            self.cached(|cached| (cached.fill(Freshness::Uncommitted), cached.extend(end)));
            self.mapping.first_fetch.get_or_init(|| self.file.session());
        }
        if flags & libc::O_DSYNC != 0 {
            self.file.sync().await?;
        }
        // Another client has cut the file. This comes last: readers now wait for the kernel to get our reply.
        if is_direct && start < offset && self.mapping.has_pages() {
            while self.cached(|cached| cached.try_overshoot(end)) == Some(false) {
                self.page_cache.drop_padding(&self.mapping).await?;
            }
        }
        Ok(bytes.len() as u32)
    }

    /// Makes a change of which the kernel's pages know nothing, and has it drop those that it covers.
    /// The kernel will take the file to be at least `end` long.
    async fn pass_pages_by(
        &self,
        end: u64,
        change: impl Future<Output = Result<Range<u64>, Errno>>,
    ) -> Result<(), Errno> {
        let turn = self.mapping.turn.read().await;
        let changed = change.await?;
        // First, for an open that is about to expect pages.
        self.cached(|cached| (cached.outdate(), cached.extend(end)));
        let is_cached = self.mapping.overtaken.lock().write(changed.clone());
        drop(turn);
        if is_cached {
            // A kernel that is still taking an earlier size would zero these bytes in their page.
            self.mapping.await_probes().await;
            self.page_cache.invalidate(self.mapping.inode, changed).await?;
        }
        self.page_cache.drop_padding(&self.mapping).await
    }

    /// Reads into the page cache, for `thread`. If the file has become shorter than the kernel may
    /// think, that is put right first.
    pub async fn fetch_pages(&self, thread: u32, offset: u64, len: u32) -> Result<Bytes, Errno> {
        let mut probe = None;
        loop {
            match self.are_writes_cached {
                // One may have been copied into a page that was dropped since.
                true => drop(self.mapping.turn.write().await),
                false => drop(self.mapping.turn.read().await),
            }
            self.mapping.overtaken.lock().fetch(offset..offset + u64::from(len));
            let freshness = self.file.version().map_or(Freshness::Uncommitted, Freshness::Version);
            self.cached(|cached| cached.fill(freshness));
            let bytes = self.file.read(offset, len as usize).await?;
            self.mapping.first_fetch.get_or_init(|| self.file.session());
            let end = offset + bytes.len() as u64;
            if bytes.len() == len as usize || self.cached(|it| it.try_pad(end)) != Some(false) {
                return Ok(bytes);
            }
            if probe.is_none() {
                probe = self.page_cache.probe(thread, &self.mapping, self.file.id()).await;
            }
            let size = if let Some(probe) = &mut probe { probe.ask(None).await } else { None };
            if size.is_none() {
                // The kernel takes a short read for a new size too, unless it is overtaken.
                self.cached(|cached| (cached.send_size(end), cached.fill(Freshness::Uncommitted)));
                return Ok(bytes);
            }
        }
    }

    fn cached<T>(&self, act: impl FnOnce(&mut Cached) -> T) -> Option<T> {
        self.page_cache.with(self.mapping.inode, act)
    }

    /// A mapping's pages are written back through any handle, whose flags are not about them.
    pub async fn write_back(&self, offset: u64, bytes: &[u8]) -> Result<u32, Errno> {
        let _turn = self.mapping.turn.write().await;
        let current = self.mapping.overtaken.lock().current(offset..offset + bytes.len() as u64);
        self.cached(Cached::outdate);
        let cached_since = self.mapping.first_fetch.get().copied().unwrap_or_default();
        for range in current {
            let within = (range.start - offset) as usize..(range.end - offset) as usize;
            self.file.write_back(cached_since, range.start, &bytes[within]).await?;
        }
        Ok(bytes.len() as u32)
    }

    pub async fn seek(&self, from: u64, sought: Sought) -> Result<Option<u64>, Errno> {
        // What a mapping has stored is no hole, and we hear of it only when it is written back.
        if self.file.has_writers() {
            self.page_cache.drop_stale(&self.mapping, Freshness::Current).await?;
        }
        self.file.seek(from, sought).await
    }

    pub async fn allocate(&self, offset: u64, length: u64, mode: i32) -> Result<(), Errno> {
        const PUNCH: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let end = offset + length;
        match mode {
            0 => {
                self.file.allocate(end).await?;
                let size = self.file.size();
                self.cached(|cached| cached.send_size(size));
                self.page_cache.drop_padding(&self.mapping).await
            }
            PUNCH => {
                let punch = async { self.file.punch(offset, length).await.and(Ok(offset..end)) };
                self.pass_pages_by(0, punch).await
            }
            _ => Err(Errno::Unsupported),
        }
    }
}

//! Open files.
//!
//! A *direct* descriptor's reads and writes come to us as they are. A *cached* one's go through the
//! kernel's pages, which we check before each read. Before Linux 6.6 only a cached one can be mapped
//! shared, and an open does not tell whether it will be.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use fuser::{FileHandle, FopenFlags, INodeNo};
use shoal_client::{Charge, Create, File, OpenFlags};
use shoal_proto::{Attr, Caller, Errno, FileId, Name, Rights};

use crate::convert;
use crate::dispatch::{Inode, Opened};
use crate::mappings::{Contents, Mapping};
use crate::page_cache::{PageCache, WHOLE_FILE, is_own_thread};
use crate::removed::Walker;
use crate::volume::Volume;

pub struct OpenFile {
    pub file: File,
    /// The thread that opened it.
    pub opener: u32,
    /// The process that last locked through it, or zero.
    pub locker: AtomicU32,
    mapping: Arc<Mapping>,
    page_cache: PageCache,
    is_direct: bool,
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
        let charge = user.charge_handle()?;
        let mut file = match self.handoffs.take(thread, caller, file, open.rights) {
            Some(file) => file,
            None => self.client().open(caller, file, open).await?,
        };
        file.limit_locks(user.locks.clone());
        Ok(self.keep(thread, inode, file, flags, charge))
    }

    /// The kernel found the name absent, but another client may have made it since.
    pub async fn create(
        &self,
        Walker { caller, thread, .. }: &Walker,
        dir: FileId,
        name: &Name,
        mode: u16,
        flags: i32,
    ) -> Result<(Inode, Opened), Errno> {
        let create = Some(Create { mode, exclusive: flags & libc::O_EXCL != 0 });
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
                let opened = self.keep(*thread, inode.attr.ino, file, flags, charge);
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
        self.files.remove(handle)?.file.flush().await
    }

    async fn is_sticky(&self, caller: &Caller, dir: FileId) -> bool {
        let access = self.client().directory_access(caller, dir).await;
        access.is_ok_and(|access| u32::from(access.mode) & libc::S_ISVTX != 0)
    }

    /// The kernel asks for attributes through a descriptor before a cached read, and for `SEEK_END`.
    pub async fn revalidate(&self, walker: &Walker, handle: FileHandle) -> Result<Inode, Errno> {
        let open = self.files.get(handle)?;
        let writes = open.mapping.overtaken.lock().writes();
        let stat = || self.client().stat(&walker.caller, open.file.id());
        let attr = stat().await?;
        if open.is_direct && !open.is_writable {
            return Ok(self.inode(&attr));
        }
        // Held to the end, so that no reader goes on while another is still correcting the kernel.
        let mut validated = open.mapping.validated.lock().await;
        let has_pages = open.mapping.overtaken.lock().has_pages();
        let current = Some(Contents { version: attr.version, size: attr.size, writes });
        let is_first_look = validated.is_none() && !has_pages && !open.is_writable;
        let is_changed = *validated != current && !is_first_look;
        let refresh_size =
            open.page_cache.refresh_size(vec![walker.thread], &attr, &open.mapping.turn, stat);
        if is_changed && refresh_size.await.is_err() {
            // All that is left is this reply, which an invalidation would have the kernel discard.
            return Ok(self.inode(&attr));
        }
        // A writer must see other clients' writes also before their commit changes the version.
        if has_pages && (is_changed || (open.is_writable && !open.is_direct)) {
            open.page_cache.invalidate(open.mapping.inode, WHOLE_FILE).await?;
        }
        *validated = current;
        Ok(self.inode(&attr))
    }

    /// The attributes for a `stat`. While a truncation or an allocation is making a file longer, Linux 7.3
    /// caps their size at the one that it holds, which other clients' writes have left behind. Such a
    /// call may begin after our reply is sent. So if the inode has a writer here, the kernel is corrected first.
    pub async fn uncapped(&self, walker: &Walker, inode: INodeNo, attr: Attr) -> Attr {
        let Some(mapping) = self.mappings.get(inode) else { return attr };
        let writer = mapping.last_writer.load(Ordering::Relaxed);
        // Older kernels cap nothing, and one that may keep attributes is not held to others' writes.
        let may_be_capped = writer != 0 && attr.size > 0 && self.is_all_direct.get() == Some(&true);
        if !may_be_capped || is_own_thread(walker.thread) {
            return attr;
        }
        let stat = || self.client().stat(&walker.caller, attr.file);
        let threads = vec![walker.thread, writer];
        self.page_cache().refresh_size(threads, &attr, &mapping.turn, stat).await.unwrap_or(attr)
    }

    fn keep(&self, opener: u32, inode: INodeNo, file: File, flags: i32, _charge: Charge) -> Opened {
        let rights = convert::open_flags(flags).rights;
        // A descriptor that cannot read cannot be mapped. Only we know where an append lands.
        let is_direct = self.is_all_direct.get() == Some(&true)
            || rights == Rights::WRITE
            || flags & (libc::O_APPEND | libc::O_DIRECT) != 0;
        let (mapping, is_writable) = (self.mappings.of(inode), rights.contains(Rights::WRITE));
        if is_writable {
            mapping.last_writer.store(opener, Ordering::Relaxed);
        }
        let handle = self.files.insert(OpenFile {
            file,
            opener,
            locker: AtomicU32::new(0),
            mapping,
            page_cache: self.page_cache().clone(),
            is_direct,
            is_writable,
            _charge,
        });
        let direct = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        Opened { handle, flags: if is_direct { direct } else { FopenFlags::empty() } }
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
        offset: u64,
        bytes: &[u8],
        flags: i32,
        is_direct: bool,
    ) -> Result<u32, Errno> {
        let write = async {
            let start = match flags & libc::O_APPEND {
                0 => self.file.write(offset, bytes).await.and(Ok(offset))?,
                _ => self.file.append(bytes).await?,
            };
            Ok(start..start + bytes.len() as u64)
        };
        if is_direct {
            self.pass_pages_by(write).await?;
        } else {
            let _turn = self.mapping.turn.read().await;
            let written = write.await?;
            self.mapping.overtaken.lock().write_through(written);
            self.mapping.first_fetch.get_or_init(|| self.file.session());
        }
        if flags & libc::O_DSYNC != 0 {
            self.file.sync().await?;
        }
        Ok(bytes.len() as u32)
    }

    /// Makes a change of which the kernel's pages know nothing, and has it drop those that it covers.
    async fn pass_pages_by(
        &self,
        change: impl Future<Output = Result<Range<u64>, Errno>>,
    ) -> Result<(), Errno> {
        let turn = self.mapping.turn.read().await;
        let changed = change.await?;
        let is_cached = self.mapping.overtaken.lock().write(changed.clone());
        drop(turn);
        if is_cached {
            self.page_cache.invalidate(self.mapping.inode, changed).await?;
        }
        Ok(())
    }

    /// Reads into the page cache.
    pub async fn fetch_pages(&self, offset: u64, len: u32) -> Result<Bytes, Errno> {
        // A cached write may have been copied into a page that was dropped since.
        drop(self.mapping.turn.write().await);
        self.mapping.overtaken.lock().fetch(offset..offset + u64::from(len));
        let bytes = self.file.read(offset, len as usize).await?;
        self.mapping.first_fetch.get_or_init(|| self.file.session());
        Ok(bytes)
    }

    /// A mapping's pages are written back through any handle, whose flags are not about them.
    pub async fn write_back(&self, offset: u64, bytes: &[u8]) -> Result<u32, Errno> {
        let _turn = self.mapping.turn.write().await;
        let current = self.mapping.overtaken.lock().current(offset..offset + bytes.len() as u64);
        let cached_since = self.mapping.first_fetch.get().copied().unwrap_or_default();
        for range in current {
            let within = (range.start - offset) as usize..(range.end - offset) as usize;
            self.file.write_back(cached_since, range.start, &bytes[within]).await?;
        }
        Ok(bytes.len() as u32)
    }

    pub async fn allocate(&self, offset: u64, length: u64, mode: i32) -> Result<(), Errno> {
        const PUNCH: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        match mode {
            0 => self.file.allocate(offset + length).await,
            PUNCH => {
                let hole = offset..offset + length;
                self.pass_pages_by(async { self.file.punch(offset, length).await.and(Ok(hole)) })
                    .await
            }
            _ => Err(Errno::Unsupported),
        }
    }
}

//! Open files.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use bytes::Bytes;
use fuser::{FileHandle, FopenFlags, INodeNo};
use shoal_client::{Charge, Create, File, OpenFlags};
use shoal_proto::{Caller, Errno, FileId, Name};

use crate::convert;
use crate::dispatch::{Inode, Opened};
use crate::mappings::Mapping;
use crate::removed::Walker;
use crate::volume::Volume;

/// How the kernel's page cache is kept from giving old bytes to a `read`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pages {
    /// Reads and writes pass it by, and only mappings use it. Needs Linux 6.6.
    Bypassed,
    /// Before each read the kernel asks for the attributes, unless it may cache those, and drops
    /// its pages if they have changed.
    Revalidated,
}

pub struct OpenFile {
    pub file: File,
    /// The thread that opened it.
    pub opener: u32,
    /// The process that last locked through it, or zero.
    pub locker: AtomicU32,
    mapping: Arc<Mapping>,
    /// Whether only a mapping has the kernel fetch pages. If not, a write may fill one.
    is_bypassed: bool,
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
        let charge = self.users.get(caller.uid).charge_handle()?;
        let file = match self.handoffs.take(thread, caller, file, open.rights) {
            Some(file) => file,
            None => self.client().open(caller, file, open).await?,
        };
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
        let charge = self.users.get(caller.uid).charge_handle()?;
        self.look_ahead(caller, dir);
        match self.client().open_at(caller, dir, name, open).await {
            // The kernel takes it for new, and so would not apply `fs.protected_regular`.
            Ok(file) if is_anothers(&file, caller) && self.is_sticky(caller, dir).await => {
                Err(Errno::Stale)
            }
            Ok(file) => {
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

    fn keep(&self, opener: u32, inode: INodeNo, file: File, flags: i32, _charge: Charge) -> Opened {
        let (mapping, is_bypassed) =
            (self.mappings.of(inode), self.pages.get() == Some(&Pages::Bypassed));
        // Only we know where an append lands, so the kernel must not put it in a page.
        let is_direct = is_bypassed || flags & libc::O_APPEND != 0;
        let direct = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        let flags = if is_direct { direct } else { FopenFlags::empty() };
        let open =
            OpenFile { file, opener, locker: AtomicU32::new(0), mapping, is_bypassed, _charge };
        Opened { handle: self.files.insert(open), flags }
    }
}

/// Whether an open that may create has found a file of another user's.
pub fn is_anothers(file: &File, caller: &Caller) -> bool {
    !file.is_new() && file.attr().access.uid != caller.uid
}

impl OpenFile {
    /// `flags` are the descriptor's at this moment, which `fcntl` may have changed since the open.
    pub async fn write(&self, offset: u64, bytes: &[u8], flags: i32) -> Result<u32, Errno> {
        let turn = self.mapping.turn.read().await;
        if flags & libc::O_APPEND != 0 {
            self.file.append(bytes).await?;
        } else {
            self.file.write(offset, bytes).await?;
        }
        self.mapping.overtaken.lock().write(offset..offset + bytes.len() as u64);
        drop(turn);
        if flags & libc::O_DSYNC != 0 {
            self.file.sync().await?;
        }
        Ok(bytes.len() as u32)
    }

    /// Reads into the page cache.
    pub async fn fetch_pages(&self, offset: u64, len: u32) -> Result<Bytes, Errno> {
        if self.is_bypassed {
            self.mapping.overtaken.lock().fetch(offset..offset + u64::from(len));
        }
        let bytes = self.file.read(offset, len as usize).await?;
        if self.is_bypassed {
            self.mapping.first_fetch.get_or_init(|| self.file.session());
        }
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
            PUNCH => self.file.punch(offset, length).await,
            _ => Err(Errno::Unsupported),
        }
    }
}

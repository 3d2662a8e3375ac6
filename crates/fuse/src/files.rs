//! Open files.

use fuser::{FileHandle, FopenFlags};
use shoal_client::{Create, File, OpenFlags};
use shoal_proto::meta::SetAttr;
use shoal_proto::{Caller, Errno, FileId, Name};

use crate::convert;
use crate::dispatch::{Inode, Opened};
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
}

impl Volume {
    pub async fn open(
        &self,
        caller: &Caller,
        thread: u32,
        file: FileId,
        flags: i32,
    ) -> Result<Opened, Errno> {
        let open = convert::open_flags(flags);
        let file = match self.handoffs.take(thread, caller, file, open.rights) {
            Some(file) if open.truncate && !file.is_new() => {
                file.set_attr(SetAttr { size: Some(0), ..SetAttr::default() }).await?;
                file
            }
            Some(file) => file,
            None => self.client().open(caller, file, open).await?,
        };
        Ok(self.keep(file, flags))
    }

    /// The kernel found the name absent, but another client may have made it since.
    pub async fn create(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        mode: u16,
        flags: i32,
    ) -> Result<(Inode, Opened), Errno> {
        let create = Some(Create { mode, exclusive: flags & libc::O_EXCL != 0 });
        let open = OpenFlags { create, ..convert::open_flags(flags) };
        self.look_ahead(caller, dir);
        match self.client().open_at(caller, dir, name, open).await {
            Ok(file) => Ok((self.inode(file.attr()), self.keep(file, flags))),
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

    fn keep(&self, file: File, flags: i32) -> Opened {
        // Only we know where an append lands, so the kernel must not put it in a page.
        let is_direct = self.pages.get() == Some(&Pages::Bypassed) || flags & libc::O_APPEND != 0;
        let direct = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES;
        let flags = if is_direct { direct } else { FopenFlags::empty() };
        Opened { handle: self.files.insert(OpenFile { file }), flags }
    }
}

impl OpenFile {
    /// `flags` are the descriptor's at this moment, which `fcntl` may have changed since the open.
    pub async fn write(&self, offset: u64, bytes: &[u8], flags: i32) -> Result<u32, Errno> {
        if flags & libc::O_APPEND != 0 {
            self.file.append(bytes).await?;
        } else {
            self.file.write(offset, bytes).await?;
        }
        if flags & libc::O_DSYNC != 0 {
            self.file.sync().await?;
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

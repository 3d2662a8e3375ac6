//! What requests and replies are made of.

use std::ops::Range;
use std::time::Duration;

use shoal_bypass::message::ALIAS;
use shoal_client::{Caching, OpenFlags};
use shoal_proto::{Attr, Errno, FileId, Kind, Name, Rights, Timestamp};

/// What `st_blksize` says. Python reads this much for each record, however small, and writes as
/// much at a time. `journal/object-cache.md` has the measurements.
pub const ADVISED_IO_BYTES: u32 = 128 << 10;
/// The largest request.
pub const IO_BYTES: u32 = 1 << 20;
pub const WHOLE_FILE: Range<u64> = 0..i64::MAX as u64;

/// The number by which the kernel knows an inode. It is the file's id, unless it is an alias.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ino(pub u64);

impl Ino {
    pub const ROOT: Self = Self(FileId::ROOT.0);

    /// `None` for an alias, whose file only the table of inodes knows.
    pub(crate) fn own_file(self) -> Option<FileId> {
        (self.0 & ALIAS == 0).then_some(FileId(self.0))
    }
}

impl From<FileId> for Ino {
    fn from(file: FileId) -> Self {
        Self(file.0)
    }
}

/// The number of an open file or directory. None has zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

/// A name in one of the kernel's directories.
pub type Dentry = (Ino, Name);

/// What the kernel says of the thread behind a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Thread {
    /// Zero outside the daemon's namespace of process ids. Such a thread may only look at the root, sync and close.
    pub id: u32,
    pub uid: u32,
    pub gid: u32,
}

/// Attributes, as the kernel is given them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stat {
    pub ino: Ino,
    pub kind: Kind,
    pub mode: u16,
    pub links: u32,
    pub uid: u32,
    pub gid: u32,
    pub device: u32,
    pub size: u64,
    /// Of 512 bytes.
    pub blocks: u64,
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    pub born: Option<Timestamp>,
}

impl Stat {
    /// Enough for the kernel to walk through. The kernel must not be allowed to keep it for a `stat`.
    pub fn bare(ino: Ino, kind: Kind) -> Self {
        let (uid, gid, device, size, blocks, accessed, modified, changed) = Default::default();
        let (mode, links) = (0o755, 1);
        Self {
            born: None,
            ino,
            kind,
            mode,
            links,
            uid,
            gid,
            device,
            size,
            blocks,
            accessed,
            modified,
            changed,
        }
    }
}

impl From<&Attr> for Stat {
    fn from(attr: &Attr) -> Self {
        let (device, born) = (attr.device_number(), attr.birth_time());
        let &Attr { kind, links, size, accessed, modified, changed, .. } = attr;
        let (ino, blocks) = (attr.file.into(), attr.stored.div_ceil(512));
        let (mode, uid, gid) = (attr.access.mode, attr.access.uid, attr.access.gid);
        Self {
            born,
            ino,
            kind,
            mode,
            links,
            uid,
            gid,
            device,
            size,
            blocks,
            accessed,
            modified,
            changed,
        }
    }
}

/// The reply to a lookup or to a request for attributes, with how long the kernel may keep each part.
#[derive(Clone, Copy, Debug)]
pub struct InodeReply {
    pub stat: Stat,
    pub name_for: Duration,
    pub stat_for: Duration,
}

impl InodeReply {
    pub fn uncached(stat: Stat) -> Self {
        Self { stat, name_for: Duration::ZERO, stat_for: Duration::ZERO }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct OpenReply {
    pub handle: Handle,
    /// Reads and writes must pass the kernel's pages by.
    pub is_direct: bool,
    /// The kernel's number for the file's twin, which is to have the pages of mappings.
    pub twin: Option<u32>,
}

/// From the flags of `open(2)`.
pub(crate) fn open_flags(flags: i32) -> OpenFlags {
    /// Marks the open that `execve` makes. It is in no header of user space.
    const OPEN_TO_EXECUTE: i32 = 0o40;
    let rights = match flags & libc::O_ACCMODE {
        _ if flags & OPEN_TO_EXECUTE != 0 => Rights::EXECUTE,
        libc::O_RDONLY => Rights::READ,
        libc::O_WRONLY => Rights::WRITE,
        _ => Rights::READ | Rights::WRITE,
    };
    let caching = if flags & libc::O_DIRECT != 0 { Caching::Direct } else { Caching::Cached };
    OpenFlags { truncate: flags & libc::O_TRUNC != 0, caching, ..OpenFlags::new(rights) }
}

/// `None` if the shard no longer has the inode.
pub(crate) fn unless_gone<T>(result: Result<T, Errno>) -> Result<Option<T>, Errno> {
    match result {
        Err(Errno::Stale) => Ok(None),
        result => result.map(Some),
    }
}

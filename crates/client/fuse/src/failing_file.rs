//! Makes every `syncfs` fail that is under way, on a kernel that does not pass that call on.
//!
//! From Linux 6.6 on, a failed write of the mount's block device is told only to the first who looks, who may be
//! the daemon itself. A failed write-back of one of the mount's own pages is told to each caller. So the mount has
//! a file without a name, which no server knows, and whose write-backs fail.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use fuser::{FileAttr, INodeNo};
use memmap2::{Advice, MmapOptions};
use rustix::param::page_size;
use shoal_process::Device;
use shoal_proto::Kind;
use shoal_vfs::{Ino, Stat};

use crate::{convert, own_mount};

/// It would be an alias of the id zero, which no file has.
pub const INODE: INodeNo = INodeNo(3 << 62);

pub fn attributes() -> FileAttr {
    let stat = Stat { size: page_size() as u64, ..Stat::bare(Ino(INODE.0), Kind::File) };
    FileAttr { perm: 0o600, ..convert::attributes(stat) }
}

/// Returns once the kernel has noted the error for the mount of `device`.
pub fn fail_write_back(device: Device) -> io::Result<()> {
    let open = |(top, _)| own_mount::open_by_number(&top, Ino(INODE.0), libc::O_RDWR).ok();
    let file = File::from(
        own_mount::tops(device).flatten().find_map(open).ok_or(io::ErrorKind::NotFound)?,
    );
    // Or the fault would wait for another thread of the daemon, with the lock on its memory held.
    file.read_exact_at(&mut [0], 0)?;
    let page = MmapOptions::new().len(page_size()).map_raw(&file)?;
    // Unlike a store, this cannot give `SIGBUS`.
    page.advise(Advice::PopulateWrite)?;
    page.flush().err().map(drop).ok_or_else(|| io::Error::other("a write-back has not failed"))
}

//! What the mount asks of the kernel in their handshake.

use std::io;

use fuser::{InitFlags, KernelConfig};

use crate::connection::{FUSE_HAS_SYNCFS, agree};

/// What is used if the kernel has it. Without any one of them the mount still works.
///
/// `FUSE_ATOMIC_O_TRUNC` is not wanted. The kernel would zero its own size and drop its pages some time
/// after the daemon's truncation, over what other threads have written since. Nor is `FUSE_ASYNC_DIO`: the pieces
/// of one long append would come side by side, and land in any order.
const WANTED: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_POSIX_ACL)
    .union(InitFlags::FUSE_EXPORT_SUPPORT)
    // Or a new size would drop every page.
    .union(InitFlags::FUSE_EXPLICIT_INVAL_DATA)
    // A symlink never changes, and its id is never another's.
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    // Only a shard knows whether a default ACL takes the umask's place.
    .union(InitFlags::FUSE_DONT_MASK)
    // Shards clear the setuid and setgid bits, in the same record as the write or the chown.
    .union(InitFlags::FUSE_HANDLE_KILLPRIV)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(FUSE_HAS_SYNCFS);

pub fn agree_on(config: &mut KernelConfig, is_cached: bool) -> io::Result<()> {
    // The first has a cached read ask, once the attributes have run out. Only on a read-only mount
    // may a shared mapping use the pages of the file's own inode.
    let cached = InitFlags::FUSE_AUTO_INVAL_DATA | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
    // That leaves room for an overlay on top of this mount.
    config.set_max_stack_depth(1).expect("the kernel allows two");
    agree(config, WANTED | if is_cached { cached } else { InitFlags::FUSE_PASSTHROUGH })
}

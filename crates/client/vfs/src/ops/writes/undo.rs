//! Tells a program's truncation from the one by which the kernel undoes a failed write.
//!
//! When an asynchronous write past the kernel's size fails, `fuse_direct_IO` truncates the file to that size, which
//! other clients may have outdated. Its request is that of an `ftruncate`. The thread's stack tells the two apart,
//! but a thread outside the daemon's namespace of process ids shows none. For such a thread, earlier requests must.

use shoal_proto::Errno;

use crate::cached::{Origin, PrivilegeChecks};
use crate::open::OpenFile;
use crate::ports::Activity;
use crate::superblock::Superblock;

/// Whether to carry out `thread`'s truncation through `open`. If that may be the kernel's own, it succeeds only by
/// changing nothing, and else gives `EAGAIN`.
pub async fn should_truncate(
    sb: &Superblock,
    thread: u32,
    open: &OpenFile,
    size: u64,
) -> Result<bool, Errno> {
    if thread != 0 {
        let is_writing = sb.processes.waits_in(thread, Activity::Write).await;
        return if is_writing { Err(Errno::WouldBlock) } else { Ok(true) };
    }
    Box::pin(should_truncate_blindly(sb, open, size)).await
}

async fn should_truncate_blindly(
    sb: &Superblock,
    open: &OpenFile,
    size: u64,
) -> Result<bool, Errno> {
    let (inode, held) = (open.inode(), open.appends().size_at_failure.take());
    let follows_failure = held.is_some_and(|it| it <= size || inode.kernel_size() == Some(size));
    let origin = if follows_failure { Origin::Kernel } else { inode.origin_of_truncation() };
    if origin != Origin::Kernel
        && (open.file().own_end() == Some(size) || !inode.kernel_has_size(size).await)
    {
        return Ok(true);
    }
    let end = open.file().stat().await?.size;
    // A `getxattr` can feign a program's truncation, so even that one cuts nothing off at its first try.
    if end == size || end < size && origin == Origin::Program {
        return Ok(origin != Origin::Kernel);
    }
    if origin == Origin::Program {
        sb.inodes().note_privileges(open.file().id().into(), PrivilegeChecks::on_change);
    }
    // A program's second try passes, as the kernel then holds another size.
    inode.replace_size(size, end).await.and(Err(Errno::WouldBlock))
}

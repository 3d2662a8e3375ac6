//! Keeps the kernel from counting one removed name twice.
//!
//! After the reply to an `unlink` or a `rename` the kernel counts the file's links down by itself. If
//! another reply has brought it the lower count before that, it ends at none for a file that has a name,
//! and refuses a `link` without asking. So it is given no lower count until it has counted down.

use crate::ports::Activity;
use crate::superblock::Superblock;
use crate::types::{Ino, Stat};

/// For the reply to a lookup or a check, whose count of links no program is shown.
pub(crate) async fn as_kernel_counts(sb: &Superblock, ino: Ino, stat: Stat) -> Stat {
    Stat { links: before_removal(sb, ino, stat.links).await.unwrap_or(stat.links), ..stat }
}

/// Before the reply to a `stat`, which must tell the true count. The kernel passes on to the program
/// even what it is told not to keep.
pub(crate) async fn keep_from_kernel(sb: &Superblock, ino: Ino, links: u32) {
    if before_removal(sb, ino, links).await.is_some() {
        sb.kernel.invalidate_attributes(ino);
    }
}

/// The count that the kernel has yet to lower, if that is above `links`. No request tells when it has.
async fn before_removal(sb: &Superblock, ino: Ino, links: u32) -> Option<u32> {
    let file = sb.file(ino);
    let removal = sb.inodes().removal(file).filter(|it| it.links > links)?;
    if sb.processes.is_in(removal.thread, Activity::Removal).await != Some(false) {
        return Some(removal.links);
    }
    sb.inodes().end_removal(file, removal);
    None
}

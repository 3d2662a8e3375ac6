//! Keeps the kernel from counting one removed name twice.
//!
//! After our answer to an `unlink` or a `rename` the kernel counts the file's links down by itself. If
//! another reply has brought it the lower count before that, it ends at none for a file that has a name,
//! and refuses a `link` without asking us. So it is given no lower count until it has counted down.

use fuser::{FileAttr, INodeNo};

use crate::inodes::Place;
use crate::removed::Walker;
use crate::threads::Activity;
use crate::volume::Volume;

impl Volume {
    /// Before a change that removes or replaces the name which `walker` has found in `place`.
    pub(super) fn begin_removal(&self, walker: &Walker, (dir, name): &Place) {
        if let Some(found) = walker.trail.found_at(self.file(*dir), name) {
            self.inodes.lock().begin_removal(found.entry.file, walker.thread);
        }
    }

    /// For the reply to a lookup or a check, whose count of links no program is shown.
    pub async fn with_kernels_links(&self, inode: INodeNo, attr: FileAttr) -> FileAttr {
        let links = self.links_before_removal(inode, attr.nlink).await;
        FileAttr { nlink: links.unwrap_or(attr.nlink), ..attr }
    }

    /// Before the reply to a `stat`, which must tell the true count. The kernel passes on to the program
    /// even what it is told not to keep.
    pub(super) async fn tell_links(&self, inode: INodeNo, links: u32) {
        if self.links_before_removal(inode, links).await.is_some() {
            self.page_cache().forget_acls(inode);
        }
    }

    /// The count that the kernel has yet to lower, if that is above `links`. No request tells when it has.
    async fn links_before_removal(&self, inode: INodeNo, links: u32) -> Option<u32> {
        let file = self.file(inode);
        let removal = self.inodes.lock().removal(file).filter(|it| it.links > links)?;
        if Box::pin(self.is_in(removal.thread, Activity::Removal)).await {
            return Some(removal.links);
        }
        self.inodes.lock().end_removal(file, removal);
        None
    }
}

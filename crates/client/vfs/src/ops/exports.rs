//! Finds inodes by number, for `open_by_handle_at` and NFS servers.
//!
//! A file handle holds an inode's number, which means the same file to every daemon and is never used twice.

use std::sync::Arc;

use shoal_proto::{Errno, FileId};

use crate::inodes::alias::file_named_by;
use crate::replies;
use crate::request::Request;
use crate::superblock::Superblock;
use crate::types::{Ino, InodeReply, Stat, Thread};

pub struct Exports {
    sb: Arc<Superblock>,
}

impl Exports {
    pub(crate) fn new(sb: Arc<Superblock>) -> Self {
        Self { sb }
    }

    /// Answers a lookup of `.`. The number is a program's word, and may be anything.
    pub async fn find(&self, thread: Thread, ino: Ino) -> Result<InodeReply, Errno> {
        let (sb, Request { caller, own, .. }) =
            (&*self.sb, Request::begin(&self.sb, thread).await?);
        // The daemon wants only inodes that the kernel holds. A reply could wait for the very look that asks.
        if own.is_some() {
            return Err(Errno::Stale);
        }
        let file = file_named_by(ino).or_else(|| Ino::from(sb.file(ino)).own_file());
        let file = file.ok_or(Errno::Stale)?;
        let is_known = usize::from(file.shard().0) < sb.client.map().shards.len();
        if !is_known && !sb.client.all_shards().await?.contains(&file.shard()) {
            return Err(Errno::Stale);
        }
        let attr = sb.client.committed(&caller, file).await?;
        if attr.links == 0 {
            return Err(Errno::Stale);
        }
        let may_renumber = sb.processes.is_in_our_user_namespace(thread.id);
        self.show(ino, attr.file, may_renumber)?;
        let reply = InodeReply::uncached(Stat { ino, ..sb.reply(&attr).stat });
        Ok(replies::entry(sb, thread.id, reply).await)
    }

    /// A directory's second number takes the place of its first. The kernel then detaches the mounts below it, and
    /// fails `getcwd` there. Anybody may open handles in a user namespace, so such a caller may not renumber.
    fn show(&self, ino: Ino, file: FileId, may_renumber: bool) -> Result<(), Errno> {
        let mut inodes = self.sb.inodes();
        let numbers = inodes.numbers_of(file);
        let is_usual = if numbers.is_empty() { ino == file.into() } else { numbers.contains(&ino) };
        (is_usual || may_renumber).then(|| inodes.show_unplaced(ino, file)).ok_or(Errno::Stale)
    }

    /// Answers a lookup of `..`, by which the kernel finds the place of a directory that it has by number.
    pub async fn find_parent(&self, thread: Thread, dir: Ino) -> Result<InodeReply, Errno> {
        let (sb, caller) = (&*self.sb, Request::begin(&self.sb, thread).await?.caller);
        let parent = sb.client.parent(&caller, sb.file(dir)).await?;
        let ino = sb.inodes().numbers_of(parent).pop().unwrap_or(parent.into());
        self.find(thread, ino).await
    }
}

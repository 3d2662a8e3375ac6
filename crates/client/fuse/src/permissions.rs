//! The kernel's own checks of permissions.
//!
//! Some calls never reach us: a watch, the opening of a FIFO or a socket, a step through `.` or `..`.
//! Only the kernel can refuse those, and before each check it asks for the inode's attributes, by
//! the very request that a `stat` makes. A `stat` costs a request for each stripe of a directory,
//! and has a file's writers commit. A check needs only the owner and the mode, which are nearly
//! always cached. The request does not say which it is for, but the asking thread's kernel stack does.

use std::time::Duration;

use fuser::{FileAttr, FileType, INodeNo};
use shoal_proto::{Access, Acl, AclKind, Caller, Errno, FileId, Kind};

use crate::convert;
use crate::dispatch::Inode;
use crate::removed::Walker;
use crate::threads::Purpose;
use crate::volume::Volume;

impl Volume {
    /// Answers the kernel's request for attributes, whatever they are for.
    pub async fn attributes(&self, walker: Walker, inode: INodeNo) -> Result<Inode, Errno> {
        let file = self.file(inode);
        // A kernel that may keep attributes is better off with all of them, if they come cheap.
        let is_worth_asking =
            self.is_kernel_guard && (self.kernel_cache.is_zero() || self.client().has_split(file));
        let purpose =
            if is_worth_asking { self.purpose(walker.thread).await } else { Purpose::Stat };
        let is_directory = inode == INodeNo::ROOT || self.inodes.lock().is_directory(inode);
        let ask = |file| self.owner_and_mode(&walker, file, is_directory);
        let attr = match purpose {
            Purpose::Stat | Purpose::Read | Purpose::ExclusiveCreate => {
                return Box::pin(self.stat(&walker, inode)).await;
            }
            Purpose::Access => Box::pin(self.inquire(&walker, inode, ask)).await?,
            Purpose::Step => self.unless_removed(inode, ask(file).await)?,
        };
        let attr = attr.unwrap_or_else(|| unguarded(file, &walker.caller));
        if purpose == Purpose::Step {
            // It comes between the requests of one call, and must not hide them from each other.
            self.walks.record(walker.thread, walker.trail.checking(file));
        }
        Ok(Inode { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO })
    }

    /// The kernel asks for this too in each check, unless the caller is the owner.
    pub async fn acl(
        &self,
        walker: Walker,
        inode: INodeNo,
        kind: AclKind,
    ) -> Result<Option<Acl>, Errno> {
        let (client, caller) = (self.client(), &walker.caller);
        let is_directory = inode == INodeNo::ROOT || self.inodes.lock().is_directory(inode);
        let ask = |file| async move {
            match is_directory {
                true => client.directory_access(caller, file).await,
                false => Ok(client.committed(caller, file).await?.access),
            }
        };
        let access = if walker.trail.is_checking(self.file(inode)) {
            let access = self.unless_removed(inode, ask(self.file(inode)).await)?;
            self.walks.record(walker.thread, walker.trail);
            access
        } else {
            self.inquire(&walker, inode, ask).await?
        };
        Ok(access.and_then(|access| access.acl(kind)))
    }

    /// What to tell of a directory that was looked up.
    pub async fn owned(&self, caller: &Caller, attr: FileAttr) -> Result<FileAttr, Errno> {
        let dir = FileId(attr.ino.0);
        if attr.kind != FileType::Directory {
            return Ok(attr);
        }
        if !self.is_kernel_guard {
            return Ok(unguarded(dir, caller));
        }
        // It asks again before it checks, but goes by this if another thread's lookup overtakes that.
        match self.guarded(dir, caller).await {
            Err(Errno::Stale) => Ok(unguarded(dir, caller)),
            attr => attr,
        }
    }

    /// As much as a lookup tells.
    async fn owner_and_mode(
        &self,
        Walker { caller, thread, .. }: &Walker,
        file: FileId,
        is_directory: bool,
    ) -> Result<FileAttr, Errno> {
        match self.handoffs.attributes(*thread, caller, file) {
            Some(attr) => Ok(attr),
            None if is_directory => self.guarded(file, caller).await,
            None => Ok(convert::attributes(&self.client().committed(caller, file).await?)),
        }
    }

    async fn guarded(&self, dir: FileId, caller: &Caller) -> Result<FileAttr, Errno> {
        let Access { uid, gid, mode, .. } = self.client().directory_access(caller, dir).await?;
        Ok(FileAttr { uid, gid, perm: mode, ..convert::bare_attributes(dir, Kind::Directory) })
    }
}

/// A directory in which the kernel will refuse `caller` nothing, not even `O_NOATIME`. If it has
/// been removed, the next request finds that out.
fn unguarded(dir: FileId, caller: &Caller) -> FileAttr {
    FileAttr { uid: caller.uid, perm: 0o777, ..convert::bare_attributes(dir, Kind::Directory) }
}

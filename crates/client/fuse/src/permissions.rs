//! The kernel's own checks of permissions.
//!
//! Some calls never reach us: a watch, the opening of a FIFO or a socket, a step through `.` or `..`.
//! Only the kernel can refuse those, and before each check it asks for the inode's attributes, by
//! the very request that a `stat` makes. A `stat` costs a request for each stripe of a directory,
//! and has a file's writers commit. A check needs only the owner and the mode, which are nearly
//! always cached. The request does not say which it is for, but the asking thread's kernel stack does.

use std::time::Duration;

use fuser::{FileAttr, INodeNo};
use shoal_proto::{Access, Acl, AclKind, Caller, Errno, FileId, Kind};

use crate::convert;
use crate::dispatch::Inode;
use crate::removed::{Walker, unless_gone};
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
        match purpose {
            Purpose::Walk if self.kernel_cache.is_zero() => self.follow(&walker, inode).await?,
            Purpose::Access => self.enter_directory(&walker, inode).await?,
            Purpose::Walk | Purpose::Step => {}
            _ => return Box::pin(self.stat(&walker, inode)).await,
        }
        let attr = self.owner_and_mode(&walker, inode).await;
        let attr = match purpose {
            Purpose::Access => Box::pin(self.unless_removed(&walker, inode, attr)).await?,
            _ => unless_gone(attr)?,
        };
        let attr = attr.unwrap_or_else(|| match self.inodes.lock().last(file) {
            Some(last) => convert::attributes(&last),
            None => guarded(file, None, &walker.caller),
        });
        if purpose != Purpose::Access {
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
        let (client, caller, file) = (self.client(), &walker.caller, self.file(inode));
        let is_directory = self.inodes.lock().is_directory(inode);
        let access = match is_directory {
            true => client.directory_access(caller, file).await,
            false => client.committed(caller, file).await.map(|attr| attr.access),
        };
        let access = if walker.trail.is_checking(file) {
            self.walks.record(walker.thread, walker.trail);
            unless_gone(access)?
        } else {
            self.unless_removed(&walker, inode, access).await?
        };
        let access = access.or_else(|| Some(self.inodes.lock().last(file)?.access));
        Ok(access.and_then(|access| access.acl(kind)))
    }

    /// As much as a lookup tells.
    async fn owner_and_mode(
        &self,
        Walker { caller, thread, .. }: &Walker,
        inode: INodeNo,
    ) -> Result<FileAttr, Errno> {
        let (file, is_directory) = (self.file(inode), self.inodes.lock().is_directory(inode));
        match self.handoffs.attributes(*thread, caller, file) {
            Some(attr) => Ok(attr),
            None if is_directory => {
                let access = self.client().directory_access(caller, file).await?;
                self.inodes.lock().remember_access(file, &access);
                Ok(guarded(file, Some(&access), caller))
            }
            None => Ok(self.inode(&self.client().committed(caller, file).await?).attr),
        }
    }
}

/// What the kernel needs to check a directory. Without `access` it will refuse `caller` nothing, not
/// even `O_NOATIME`. If the directory has been removed, the next request finds that out.
pub fn guarded(dir: FileId, access: Option<&Access>, caller: &Caller) -> FileAttr {
    let bare = convert::bare_attributes(dir, Kind::Directory);
    match access {
        Some(&Access { uid, gid, mode, .. }) => FileAttr { uid, gid, perm: mode, ..bare },
        None => FileAttr { uid: caller.uid, perm: 0o777, ..bare },
    }
}

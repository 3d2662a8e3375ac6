//! The kernel's own checks of permissions.
//!
//! Some calls never reach us: a watch, the opening of a FIFO or a socket, a step through `.` or `..`.
//! Only the kernel can refuse those, and before each check it asks for the inode's attributes, by
//! the very request that a `stat` makes. A `stat` costs a request for each stripe of a directory,
//! and has a file's writers commit. A check needs only the owner and the mode, which are nearly
//! always cached. The request does not say which it is for, but the asking thread's kernel stack does.

use fuser::{FileAttr, INodeNo};
use rustix::fs::{AtFlags, StatxFlags, statx};
use shoal_proto::{Access, Acl, AclKind, Caller, Errno, FileId, Kind};

use crate::convert;
use crate::dispatch::Inode;
use crate::inodes::Guard;
use crate::moved::{by_number, own_mounts};
use crate::removed::{Walker, unless_gone};
use crate::threads::Purpose;
use crate::volume::Volume;

/// A try fails only if another thread's request for the inode is answered in its midst.
const MOST_IMPRESSIONS: usize = 10_000;

impl Volume {
    /// Answers the kernel's request for attributes, whatever they are for.
    pub async fn attributes(&self, mut walker: Walker, inode: INodeNo) -> Result<Inode, Errno> {
        let file = self.file(inode);
        let (is_ours, is_cached) =
            (self.moves.caller(walker.thread).is_some(), !self.kernel_cache.is_zero());
        // A kernel that may keep attributes is better off with all of them, if they come cheap. It
        // will use those of a `stat` for steps too.
        let purpose = match is_cached && !self.client().has_split(file) {
            true => Purpose::Unknown,
            false => self.purpose(walker.thread).await,
        };
        let purpose = match purpose {
            _ if is_ours => Purpose::Step,
            Purpose::Stat if is_cached => Purpose::Unknown,
            purpose => purpose,
        };
        if purpose == Purpose::Walk {
            walker.trail.walk_on();
        }
        match purpose {
            Purpose::Walk | Purpose::Unknown => {
                self.step_out(&walker, inode, purpose).await?;
                // A kernel that may keep attributes need not ask for a `chdir` at all.
                if purpose == Purpose::Unknown && !is_cached {
                    Box::pin(self.watch_if_chdir(&walker, inode)).await;
                }
            }
            Purpose::Access => self.enter_directory(&walker, inode).await?,
            Purpose::Chdir => {
                self.enter_directory(&walker, inode).await?;
                Box::pin(self.watch_directory(&walker.caller, inode)).await;
            }
            Purpose::Step => {}
            _ => return Box::pin(self.stat(&walker, inode)).await,
        }
        let found = match self.handoffs.attributes(walker.thread, &walker.caller, file) {
            Some(attr) => Inode::fleeting(attr),
            None if purpose == Purpose::Unknown => Box::pin(self.stat(&walker, inode)).await?,
            None => Inode::fleeting(self.guard(&walker.caller, inode).await?),
        };
        // A file that is being fetched is checked as it was when it was opened.
        let is_fetched = || self.handoffs.attributes(walker.thread, &walker.caller, file).is_some();
        let is_outdated = self.inodes.lock().is_outdated(inode);
        if is_outdated && !is_ours && !is_fetched() {
            Box::pin(self.impress(&walker.caller, inode)).await?;
        }
        if !matches!(purpose, Purpose::Access | Purpose::Chdir) {
            // It comes between the requests of one call, and must not hide them from each other.
            self.walks.record(walker.thread, walker.trail);
        }
        Ok(found)
    }

    /// What a check goes by, also if the inode has been removed.
    async fn guard(&self, caller: &Caller, inode: INodeNo) -> Result<FileAttr, Errno> {
        let file = self.file(inode);
        let attr = match unless_gone(self.owner_and_mode(caller, inode).await)? {
            Some(attr) => self.with_kernels_links(inode, attr).await,
            None => match self.last_of(file).await? {
                Some(last) => convert::attributes(&last),
                None => guarded(file, None, caller),
            },
        };
        // Or the kernel would refuse a `link` by itself, and not look for its source again.
        Ok(FileAttr { nlink: attr.nlink.max(1), ..attr })
    }

    /// For calls on a descriptor, which the kernel checks by the owner that it holds.
    pub async fn update_owner(&self, caller: &Caller, inode: INodeNo) -> Result<(), Errno> {
        self.owner_and_mode(caller, inode).await?;
        let is_outdated = self.inodes.lock().is_outdated(inode);
        if is_outdated { self.impress(caller, inode).await } else { Ok(()) }
    }

    /// Returns once the kernel holds the inode's latest owner and mode. It silently discards those in our
    /// reply if it takes an older reply first, and checks by that. So we make a `stat` of our own until we
    /// see them there, after which it is the older replies that are discarded.
    async fn impress(&self, caller: &Caller, inode: INodeNo) -> Result<(), Errno> {
        let (device, user) = (self.page_cache().device, self.users.get(caller.uid));
        for _ in 0..MOST_IMPRESSIONS {
            let seen = user.run_blocking(self.moves.as_ours(move || refresh(device, inode))).await;
            if self.inodes.lock().observe(inode, seen) {
                return Ok(());
            }
        }
        Err(Errno::Io)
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
        let access = match unless_gone(access)? {
            None => self.last_of(file).await?.map(|last| last.access),
            access => access,
        };
        self.walks.record(walker.thread, walker.trail);
        let mut list = access.as_ref().and_then(|access| access.acl(kind));
        if !self.kernel_cache.is_zero() {
            return Ok(list);
        }
        // Without a list a check goes by the mode that it has read before, which may have had one to narrow it.
        // So it is given the present mode as a list.
        if list.is_none()
            && kind == AclKind::Access
            && self.inodes.lock().has_had_list(file)
            && let Purpose::Walk | Purpose::Access | Purpose::Chdir | Purpose::Step =
                self.purpose(walker.thread).await
        {
            list = access.map(|access| Acl { mode: access.mode & 0o777, masked: None });
        }
        // Or it would answer `fgetxattr` by itself from now on.
        self.page_cache().forget_acls(inode);
        Ok(list)
    }

    /// As much as a lookup tells.
    async fn owner_and_mode(&self, caller: &Caller, inode: INodeNo) -> Result<FileAttr, Errno> {
        let (file, is_directory) = (self.file(inode), self.inodes.lock().is_directory(inode));
        if !is_directory {
            return Ok(self.inode(&self.client().committed(caller, file).await?).attr);
        }
        let access = self.client().directory_access(caller, file).await?;
        self.inodes.lock().remember_access(file, &access);
        Ok(guarded(file, Some(&access), caller))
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

/// Has the kernel ask us about `inode`, and returns what it holds then. May block. `None` if we cannot
/// reach the mount, or lack `CAP_DAC_READ_SEARCH`.
fn refresh(device: (u32, u32), inode: INodeNo) -> Option<Guard> {
    let held = by_number(&own_mounts(device).next()?.0, inode)?;
    let look = |how| statx(&held, "", how | AtFlags::EMPTY_PATH, StatxFlags::MODE).ok();
    let seen = look(AtFlags::STATX_FORCE_SYNC).and_then(|_| look(AtFlags::STATX_DONT_SYNC))?;
    Some((seen.stx_uid, seen.stx_gid, convert::permissions(seen.stx_mode.into())))
}

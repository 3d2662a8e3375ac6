//! The kernel's own checks of permissions.
//!
//! Some calls never reach us: a watch, the opening of a FIFO or a socket, a step through `.` or `..`.
//! Only the kernel can refuse those, and before each check it asks for the inode's attributes, by
//! the very request that a `stat` makes. A `stat` costs a request for each stripe of a directory,
//! and has a file's writers commit. A check needs only the owner and the mode, which are nearly
//! always cached. The request does not say which it is for, but the asking thread's kernel stack does.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::Duration;

use fuser::{FileAttr, INodeNo};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, openat, statx};
use shoal_proto::{Access, Acl, AclKind, Caller, Errno, FileId, Kind};

use crate::convert;
use crate::dispatch::Inode;
use crate::inodes::Guard;
use crate::moved::own_mounts;
use crate::removed::{Walker, unless_gone};
use crate::threads::Purpose;
use crate::volume::Volume;

/// A try fails only if another thread's request for the inode is answered in its midst.
const MOST_IMPRESSIONS: usize = 10_000;
/// The kind of file handle that has a FUSE inode's number, and its generation.
const FILEID_INO64_GEN: u32 = 0x81;

impl Volume {
    /// Answers the kernel's request for attributes, whatever they are for.
    pub async fn attributes(&self, walker: Walker, inode: INodeNo) -> Result<Inode, Errno> {
        let file = self.file(inode);
        // A kernel that may keep attributes is better off with all of them, if they come cheap.
        let is_worth_asking =
            self.is_kernel_guard && (self.kernel_cache.is_zero() || self.client().has_split(file));
        let purpose =
            if is_worth_asking { self.purpose(walker.thread).await } else { Purpose::Stat };
        let is_ours = self.moves.caller(walker.thread).is_some();
        match purpose {
            _ if is_ours => {}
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
        // A file that is being fetched is checked as it was when it was opened.
        let is_fetched = || self.handoffs.attributes(walker.thread, &walker.caller, file).is_some();
        let is_outdated = self.inodes.lock().is_outdated(inode);
        if is_outdated && !is_ours && !is_fetched() {
            Box::pin(self.impress(&walker, inode)).await?;
        }
        if purpose != Purpose::Access {
            // It comes between the requests of one call, and must not hide them from each other.
            self.walks.record(walker.thread, walker.trail.checking(file));
        }
        Ok(Inode { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO })
    }

    /// Returns once the kernel holds the inode's latest owner and mode. It silently discards those in our
    /// reply if it takes an older reply first, and checks by that. So we make a `stat` of our own until we
    /// see them there, after which it is the older replies that are discarded.
    async fn impress(&self, walker: &Walker, inode: INodeNo) -> Result<(), Errno> {
        let (device, user) = (self.page_cache().device, self.users.get(walker.caller.uid));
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
        let access = if walker.trail.is_checking(file) {
            self.walks.record(walker.thread, walker.trail);
            unless_gone(access)?
        } else {
            self.unless_removed(&walker, inode, access).await?
        };
        let access = access.or_else(|| Some(self.inodes.lock().last(file)?.access));
        // Or it would answer `fgetxattr` by itself from now on.
        if self.kernel_cache.is_zero() {
            self.page_cache().forget_acls(inode);
        }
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

/// Has the kernel ask us about `inode`, and returns what it holds then. May block. `None` if we cannot
/// reach the mount, or lack `CAP_DAC_READ_SEARCH`.
fn refresh(device: (u32, u32), inode: INodeNo) -> Option<Guard> {
    let (top, _) = own_mounts(device).next()?;
    let top = openat(top, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let handle = [12, FILEID_INO64_GEN, (inode.0 >> 32) as u32, inode.0 as u32, 0];
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // SAFETY: `handle` is a `struct file_handle` with the 12 bytes that it says, and the descriptor is new.
    let held = unsafe {
        let held = libc::syscall(libc::SYS_open_by_handle_at, top.as_raw_fd(), &handle, flags);
        OwnedFd::from_raw_fd((held >= 0).then_some(held as i32)?)
    };
    let look = |how| statx(&held, "", how | AtFlags::EMPTY_PATH, StatxFlags::MODE).ok();
    let seen = look(AtFlags::STATX_FORCE_SYNC).and_then(|_| look(AtFlags::STATX_DONT_SYNC))?;
    Some((seen.stx_uid, seen.stx_gid, convert::permissions(seen.stx_mode.into())))
}

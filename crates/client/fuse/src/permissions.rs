//! The kernel's own checks of permissions.
//!
//! Some calls never reach us: a watch, the opening of a FIFO or a socket, a step through `.` or `..`.
//! Only the kernel can refuse those, and before each check it asks for the inode's attributes, by
//! the very request that a `stat` makes. A `stat` costs a request for each stripe of a directory,
//! and has a file's writers commit. A check needs only the owner and the mode, which are nearly
//! always cached. The request does not say which it is for, but the asking thread's kernel stack does.

use std::fs::File;
use std::io::{self, Read};
use std::time::Duration;

use fuser::{FileAttr, FileType, INodeNo};
use shoal_proto::{Access, Caller, Errno, FileId, Kind};

use crate::convert;
use crate::dispatch::Inode;
use crate::removed::Walker;
use crate::volume::Volume;

/// A thread has no stack to show until it has left its processor. That takes it microseconds after
/// it has sent its request, unless its processor is virtual and has been taken away.
const QUICK_LOOKS: usize = 4;
const SLOW_LOOKS: usize = 50;
const SLOW_PERIOD: Duration = Duration::from_millis(1);

/// What a thread wants attributes for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    /// Or for anything that we cannot tell. To be wrong with this costs only requests.
    Stat,
    /// A check that is all of its call, as in `access` and `chdir`.
    Access,
    /// A check on the way to other requests.
    Step,
}

impl Volume {
    /// Answers the kernel's request for attributes, whatever they are for.
    pub async fn attributes(&self, walker: Walker, inode: INodeNo) -> Result<Inode, Errno> {
        let file = self.file(inode);
        // A kernel that may keep attributes is better off with all of them, if they come cheap.
        let is_worth_asking =
            self.is_kernel_guard && (self.kernel_cache.is_zero() || self.client().has_split(file));
        let purpose =
            if is_worth_asking { Purpose::of(walker.thread).await } else { Purpose::Stat };
        let is_directory = inode == INodeNo::ROOT || self.inodes.lock().is_directory(inode);
        let ask = |file| self.owner_and_mode(&walker, file, is_directory);
        let attr = match purpose {
            Purpose::Stat => return self.stat(&walker, inode).await,
            Purpose::Access => self.inquire(&walker, inode, ask).await?,
            Purpose::Step => self.unless_removed(inode, ask(file).await)?,
        };
        let attr = attr.unwrap_or_else(|| unguarded(file, &walker.caller));
        if purpose == Purpose::Step {
            // It comes between the requests of one call, and must not hide them from each other.
            self.walks.record(walker.thread, walker.trail);
        }
        Ok(Inode { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO })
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
        let Access { uid, gid, mode } = self.client().directory_access(caller, dir).await?;
        Ok(FileAttr { uid, gid, perm: mode, ..convert::bare_attributes(dir, Kind::Directory) })
    }
}

/// A directory in which the kernel will refuse `caller` nothing, not even `O_NOATIME`. If it has
/// been removed, the next request finds that out.
fn unguarded(dir: FileId, caller: &Caller) -> FileAttr {
    FileAttr { uid: caller.uid, perm: 0o777, ..convert::bare_attributes(dir, Kind::Directory) }
}

impl Purpose {
    /// `thread` must be waiting for us.
    async fn of(thread: u32) -> Self {
        for look in 0..QUICK_LOOKS + SLOW_LOOKS {
            match kernel_stack(thread).map(|stack| Self::shown_by(&stack)) {
                Ok(Some(purpose)) => return purpose,
                Ok(None) if look < QUICK_LOOKS => std::thread::yield_now(),
                Ok(None) => tokio::time::sleep(SLOW_PERIOD).await,
                Err(_) => break,
            }
        }
        Self::Stat
    }

    /// The kernel calls `fuse_permission` through a pointer, so no compiler can inline it.
    fn shown_by(stack: &str) -> Option<Self> {
        let shows = |function| stack.contains(function);
        match shows(" fuse_permission") {
            false => shows(" fuse_").then_some(Self::Stat),
            true if shows("path_walk") || shows("path_lookupat") => Some(Self::Step),
            true if shows("faccessat") || shows("chdir") => Some(Self::Access),
            true => Some(Self::Step),
        }
    }
}

/// Reading stacks takes `CAP_SYS_ADMIN`, which a daemon in a container may lack.
pub fn warn_if_blind() {
    if let Err(error) = kernel_stack(std::process::id()) {
        tracing::warn!(
            %error,
            "cannot read kernel stacks: each check of a permission will cost as much as a `stat`, \
             unless this is mounted with `single_user`"
        );
    }
}

/// One line for each frame, innermost first. Nothing in it is of a program's choosing.
fn kernel_stack(thread: u32) -> io::Result<String> {
    let mut frames = [0; 1024];
    let length = File::open(format!("/proc/{thread}/stack"))?.read(&mut frames)?;
    Ok(String::from_utf8_lossy(&frames[..length]).into())
}

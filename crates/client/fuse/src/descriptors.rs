//! Gets us a reference of our own to one of the kernel's inodes, through which we see and refresh what it holds.
//!
//! It is an `O_PATH` descriptor. So it takes no open, works also if the file has no name, and stays good if
//! the program closes its own.

use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::{fs, io};

use fuser::INodeNo;
use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags, open, statx};
use shoal_proto::FileId;
use tokio::task::spawn_blocking;

use crate::moved::{by_number, own_mounts};
use crate::threads::first_argument;
use crate::volume::Volume;

/// How many of a file's oldest openers may lend us their descriptor.
const OPENERS_SEARCHED: usize = 4;

/// A file as `stat` tells it from others.
#[derive(Clone, Copy)]
struct Identity {
    device: (u32, u32),
    file: FileId,
}

impl Volume {
    /// `thread` must be waiting for us, or be zero.
    pub async fn descriptor(&self, thread: u32, inode: INodeNo) -> Option<OwnedFd> {
        let wanted = Identity { device: self.page_cache().device, file: self.file(inode) };
        // Only this thread is asked for its call. Another may be in `execve`, and that waiting for us.
        let of_caller = spawn_blocking(move || wanted.borrow(thread, first_argument(thread)));
        if let Some(descriptor) = of_caller.await.ok()? {
            return Some(descriptor);
        }
        let openers = self.mappings.get(inode).map_or_else(Vec::new, |mapping| {
            mapping.openers.lock().values().take(OPENERS_SEARCHED).map(|it| it.thread).collect()
        });
        let of_others = move || {
            let of_openers = || openers.into_iter().find_map(|it| wanted.borrow(it, None));
            wanted.open_by_number(inode).or_else(of_openers)
        };
        spawn_blocking(self.moves.as_ours(of_others)).await.ok()?
    }
}

impl Identity {
    fn is(self, descriptor: &OwnedFd) -> bool {
        let identity = |it: Statx| ((it.stx_dev_major, it.stx_dev_minor), it.stx_ino);
        held(descriptor).is_ok_and(|it| identity(it) == (self.device, self.file.0))
    }

    fn borrow(self, thread: u32, likeliest: Option<u64>) -> Option<OwnedFd> {
        let folder = PathBuf::from(format!("/proc/{thread}/fd"));
        let likeliest = likeliest.map(|it| folder.join(it.to_string()));
        let all = fs::read_dir(folder).ok()?.flatten().map(|it| it.path());
        let ours = |path| open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
        likeliest.into_iter().chain(all).filter_map(ours).find(|it| self.is(it))
    }

    /// Needs nobody's descriptor. We keep no directory open: the mount would be busy.
    fn open_by_number(self, inode: INodeNo) -> Option<OwnedFd> {
        by_number(&own_mounts(self.device).next()?.0, inode).filter(|it| self.is(it))
    }
}

/// The attributes that the kernel holds. It does not ask us.
pub fn held(descriptor: &impl AsFd) -> io::Result<Statx> {
    stat(descriptor, AtFlags::STATX_DONT_SYNC)
}

/// Has the kernel ask us, and returns once it is done with the answer.
pub fn refresh(descriptor: &impl AsFd) -> io::Result<Statx> {
    stat(descriptor, AtFlags::STATX_FORCE_SYNC)
}

fn stat(descriptor: &impl AsFd, sync: AtFlags) -> io::Result<Statx> {
    let wanted = StatxFlags::INO | StatxFlags::SIZE | StatxFlags::CTIME;
    Ok(statx(descriptor, "", sync | AtFlags::EMPTY_PATH, wanted)?)
}

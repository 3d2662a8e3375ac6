//! Directories that another client has moved.
//!
//! The kernel takes `..` from its own tree, and moves a directory there only when a lookup finds it
//! elsewhere. So a thread of ours makes that lookup. It needs locks that a program's call may hold, so
//! only a call that holds none waits for it: one that is walking a path, or has come to its end.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, openat, statx};
use shoal_client::Attributes;
use shoal_proto::{Caller, Errno, FileId, HashMap, Name};
use tokio::time::{Instant, sleep, timeout_at};

use crate::inodes::Place;
use crate::removed::{Walker, unless_gone};
use crate::volume::Volume;
use crate::walks::Retry;

/// How long the kernel may go on refusing a move. It does while the old parent is locked, and during
/// any rename between two directories.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(1);
const STEP: OFlags =
    OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

#[derive(Default)]
pub struct Moves {
    /// Those who wait for this mostly find that the one before has done their work.
    turn: tokio::sync::Mutex<()>,
    /// By our thread.
    under_way: Arc<Mutex<HashMap<u32, Move>>>,
}

struct Move {
    /// In whose name the thread looks names up.
    caller: Caller,
    /// What it is to move, once it has come to the last name.
    inode: Option<INodeNo>,
    /// Where its latest lookup has shown that, if it has.
    shown: Option<Place>,
}

impl Moves {
    /// In whose name `thread` asks, if it is one of ours.
    pub fn caller(&self, thread: u32) -> Option<Caller> {
        Some(self.under_way.lock().get(&thread)?.caller.clone())
    }

    /// Makes `calls` on our own mount, which then wait for no other calls of ours. They move nothing.
    pub fn as_ours<T, F: FnOnce() -> T>(&self, calls: F) -> impl FnOnce() -> T + use<T, F> {
        let all = self.under_way.clone();
        move || run_as_ours(&all, Caller::root(), |_| calls()).0
    }
}

impl Volume {
    /// Before a step out of the directory `inode`, which may be to `..`. Returns once the kernel has it
    /// in the right parent, or fails.
    pub async fn follow(&self, walker: &Walker, inode: INodeNo) -> Result<(), Errno> {
        if self.is_in_place(walker, inode).await? {
            return Ok(());
        }
        if Box::pin(self.bring(walker, inode, || self.is_in_place(walker, inode))).await? {
            return Ok(());
        }
        let parent = unless_gone(self.client().parent(&walker.caller, self.file(inode)).await)?;
        let shown = self.inodes.lock().whereabouts(inode);
        let is_right = parent.is_none() || parent == shown.map(|it| it.0);
        is_right.then_some(()).ok_or(Errno::Stale)
    }

    /// Before a directory is opened, or becomes a working directory. The kernel keeps a `flock` with its
    /// inode, so if the directory has been entered under another number, that takes this one's place.
    pub async fn enter_directory(&self, walker: &Walker, inode: INodeNo) -> Result<(), Errno> {
        let Some(entered) = self.inodes.lock().enter(inode) else { return Ok(()) };
        if !walker.trail.is_second_try()
            && self.is_by_name(walker, inode).await
            && Box::pin(self.bring(walker, entered, async || Ok(false))).await?
        {
            return Err(self.walks.retry(walker.thread, Retry::Plain));
        }
        Ok(())
    }

    /// The number for a lookup of ours that has found the directory which it is to move.
    pub fn moving(&self, thread: u32, found: FileId, place: &Place) -> Option<INodeNo> {
        let (mut all, mut inodes) = (self.moves.under_way.lock(), self.inodes.lock());
        let Move { inode, shown, .. } = all.get_mut(&thread)?;
        let inode = (*inode)?;
        let is_found = inodes.file(inode) == found && inodes.offer(inode, place);
        *shown = is_found.then(|| place.clone());
        is_found.then_some(inode)
    }

    /// A removed directory stays where it is.
    async fn is_in_place(&self, walker: &Walker, inode: INodeNo) -> Result<bool, Errno> {
        let Some((parent, name)) = self.inodes.lock().whereabouts(inode) else {
            return Ok(true);
        };
        let dir = self.file(inode);
        let is_hidden = match self.client().lookup(&Caller::root(), parent, &name).await {
            Ok(found) if found.file == dir => return Ok(true),
            Ok(_) | Err(Errno::NotFound | Errno::Stale) => false,
            // The servers may squash root.
            Err(Errno::Denied) => true,
            Err(errno) => return Err(errno),
        };
        let now = unless_gone(self.client().parent(&walker.caller, dir).await)?;
        Ok(now.is_none() || (is_hidden && now == Some(parent)))
    }

    /// False if the kernel cannot be led to the directory's place, or keeps refusing the move.
    async fn bring<F: Future<Output = Result<bool, Errno>>>(
        &self,
        walker: &Walker,
        inode: INodeNo,
        is_done: impl Fn() -> F,
    ) -> Result<bool, Errno> {
        let (end, mut caller) = (Instant::now() + PATIENCE, Caller::root());
        while Instant::now() < end {
            let turn = self.moves.turn.lock().await;
            if is_done().await? {
                return Ok(true);
            }
            // The kernel may have forgotten the inode by now, and the shard the directory.
            let dir = self.file(inode);
            if !self.inodes.lock().is_directory(inode) {
                break;
            }
            let Some(parent) = unless_gone(self.client().parent(&caller, dir).await)? else {
                break;
            };
            match self.try_move(walker, &caller, inode, (dir, parent), end).await {
                Ok(()) => return Ok(true),
                Err(Errno::Denied) if caller.uid != walker.caller.uid => {
                    caller = walker.caller.clone();
                }
                // The locks were taken, or something has moved again.
                Err(Errno::Stale | Errno::NotFound) => {}
                Err(_) => break,
            }
            drop(turn);
            sleep(PAUSE).await;
        }
        Ok(false)
    }

    async fn try_move(
        &self,
        walker: &Walker,
        caller: &Caller,
        inode: INodeNo,
        (mut dir, mut parent): (FileId, FileId),
        end: Instant,
    ) -> Result<(), Errno> {
        let mut names = Vec::new();
        while dir != FileId::ROOT {
            names.push(self.name_of(walker, caller, parent, dir).await?);
            (dir, parent) = (parent, self.client().parent(caller, parent).await?);
        }
        let path =
            PathBuf::from_iter(names.iter().rev().map(|it| OsStr::from_bytes(it.as_bytes())));
        let (all, inodes) = (self.moves.under_way.clone(), self.inodes.clone());
        let (device, caller) = (self.page_cache().device, caller.clone());
        let walk = move || {
            let (walked, shown) = run_as_ours(&all, caller, |thread| {
                let aim = || _ = all.lock().get_mut(&thread).map(|it| it.inode = Some(inode));
                walk_to(device, &Path::new("/").join(path), aim)
            });
            let shown = shown.filter(|_| walked.is_ok());
            inodes.lock().settle(inode, shown.clone());
            Some(walked.and(shown.map(drop).ok_or(Errno::Stale)))
        };
        // It may wait for the kernel's locks.
        let user = self.users.get(walker.caller.uid);
        timeout_at(end, user.run_blocking(walk)).await.ok().flatten().ok_or(Errno::Io)?
    }

    /// No shard keeps it with the directory. It is mostly one that the kernel knows.
    async fn name_of(
        &self,
        walker: &Walker,
        caller: &Caller,
        parent: FileId,
        dir: FileId,
    ) -> Result<Name, Errno> {
        let known = self.inodes.lock().names(dir);
        for name in known {
            if self.client().lookup(caller, parent, &name).await.is_ok_and(|it| it.file == dir) {
                return Ok(name);
            }
        }
        let memory = &self.users.get(walker.caller.uid).listings;
        let mut listing =
            self.client().list_within(memory, caller, parent, Attributes::Ignored).await?;
        while let Some(listed) = listing.next().await? {
            if listed.entry.file == dir {
                return Ok(listed.name);
            }
        }
        Err(Errno::NotFound)
    }
}

/// Also returns where the thread's last lookup has shown what it was to move.
fn run_as_ours<T>(
    all: &Mutex<HashMap<u32, Move>>,
    caller: Caller,
    calls: impl FnOnce(u32) -> T,
) -> (T, Option<Place>) {
    let thread = rustix::thread::gettid().as_raw_pid() as u32;
    all.lock().insert(thread, Move { caller, inode: None, shown: None });
    let result = calls(thread);
    (result, all.lock().remove(&thread).and_then(|it| it.shown))
}

/// Has the kernel look up `path`, which is from the file system's root. May block.
fn walk_to(device: (u32, u32), path: &Path, before_last: impl FnOnce()) -> Result<(), Errno> {
    let way = own_mounts(device).find_map(|(top, root)| Some((top, path.strip_prefix(root).ok()?)));
    let (mut dir, mut names) =
        way.map(|(top, rest)| (top, rest.iter())).ok_or(Errno::Unsupported)?;
    let last = names.next_back().ok_or(Errno::Unsupported)?;
    let step = |dir: &OwnedFd, name| {
        openat(dir, name, STEP, Mode::empty()).map_err(|errno| match errno {
            rustix::io::Errno::ACCESS => Errno::Denied,
            _ => Errno::Stale,
        })
    };
    for name in names {
        // Something else may be mounted on the way.
        dir = Some(step(&dir, name)?).filter(|it| is_on(device, it)).ok_or(Errno::Unsupported)?;
    }
    before_last();
    step(&dir, last).map(drop)
}

/// The top of each mount of ours that we can reach, and its path from the file system's root. May block.
pub fn own_mounts(device: (u32, u32)) -> impl Iterator<Item = (OwnedFd, PathBuf)> {
    let mounts = shoal_mounts::mounts().unwrap_or_default().into_iter();
    mounts.filter(move |mount| mount.device == device).filter_map(move |mount| {
        let top = open(&mount.mountpoint, STEP, Mode::empty()).ok()?;
        is_on(device, &top).then_some((top, mount.root))
    })
}

fn is_on(device: (u32, u32), dir: &OwnedFd) -> bool {
    let found = statx(dir, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO);
    found.is_ok_and(|it| (it.stx_dev_major, it.stx_dev_minor) == device)
}

//! Directories that another client has moved.
//!
//! The kernel takes `..` from its own tree, and moves a directory there only when a lookup finds it
//! elsewhere. So a thread of ours makes that lookup. It needs locks that a program's call may hold, so
//! only a call that holds none waits for it: one that is walking a path, or has come to its end.

mod gates;
mod patience;

use std::ffi::OsStr;
use std::future::ready;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, openat, statx};
use shoal_client::Attributes;
use shoal_proto::{Caller, Errno, FileId, HashMap, Name};
use tokio::time::{sleep, timeout};

use self::gates::Gates;
use self::patience::{Headway, Holds, Patience, TICK, Verdict};
use crate::inodes::Place;
use crate::removed::{Walker, unless_gone};
use crate::threads::{Activity, Purpose};
use crate::users::User;
use crate::volume::Volume;
use crate::walks::Retry;

/// The kind of file handle that has a FUSE inode's number, and its generation.
const FILEID_INO64_GEN: u32 = 0x81;
const PAUSE: Duration = Duration::from_millis(1);
const STEP: OFlags =
    OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

#[derive(Default)]
pub struct Moves {
    /// By our thread.
    under_way: Arc<Mutex<HashMap<u32, Move>>>,
    gates: Gates,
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
        move || run_as_ours(&all, Caller::root(), |_| calls())
    }
}

impl Volume {
    /// Before what may be a step out of `inode`, and so to its `..`.
    pub async fn step_out(
        &self,
        walker: &Walker,
        inode: INodeNo,
        why: Purpose,
    ) -> Result<(), Errno> {
        if why == Purpose::Walk {
            let is_rename = self.is_in(walker.thread, Activity::Rename);
            self.moves.gates.pass(self.client(), inode, is_rename).await;
        }
        let may_hold_locks = why == Purpose::Unknown && !walker.trail.is_second_try();
        let holds = if may_hold_locks { Holds::MaybeLocks } else { Holds::Nothing };
        match self.follow(&walker.caller, inode, holds).await {
            Err(Errno::Stale) if may_hold_locks => {
                Err(self.walks.retry(walker.thread, Retry::Moved))
            }
            followed => followed,
        }
    }

    /// Has `getcwd` in the directory `inode` tell where it is, or fail.
    pub async fn keep_in_place(&self, caller: &Caller, inode: INodeNo) {
        let is_lost = match self.follow(caller, inode, Holds::Nothing).await {
            Ok(()) => self.is_removed(caller, inode).await,
            Err(errno) => errno == Errno::Stale,
        };
        if is_lost {
            let _asked_again = self.last_of(self.file(inode)).await;
            let (inodes, kernel) = (self.inodes.clone(), self.page_cache().clone());
            let drop_name = move || {
                let place = inodes.lock().evict(inode);
                place.map(|place| kernel.drop_name(&place))
            };
            self.users.get(caller.uid).run_blocking(drop_name).await;
        }
    }

    /// `getcwd` fails in a directory whose name the kernel has for another number of it. Below such a one
    /// it would miss the kernel's own renames.
    pub async fn give_name_to(&self, caller: &Caller, inode: INodeNo) {
        let has_name = || self.inodes.lock().is_reachable(inode);
        if !has_name() {
            let bring = self.bring(caller, inode, Holds::Nothing, || ready(Ok(has_name())));
            let _or_getcwd_fails = bring.await;
        }
    }

    /// Which of a directory's numbers its path leads to.
    pub async fn number_with_name(&self, caller: &Caller, numbers: &[INodeNo]) -> Option<INodeNo> {
        for &inode in numbers.iter().rev() {
            let is_reachable = self.inodes.lock().is_reachable(inode);
            if is_reachable && self.is_in_place(caller, inode).await == Ok(true) {
                return Some(inode);
            }
        }
        None
    }

    async fn is_removed(&self, caller: &Caller, inode: INodeNo) -> bool {
        let is_directory = self.inodes.lock().is_directory(inode);
        is_directory
            && self.client().directory_access(caller, self.file(inode)).await == Err(Errno::Stale)
    }

    /// Returns once the kernel has the directory `inode` in the right parent, or fails.
    async fn follow(&self, caller: &Caller, inode: INodeNo, holds: Holds) -> Result<(), Errno> {
        let (dir, is_done) = (self.file(inode), || self.is_in_place(caller, inode));
        if is_done().await? || Box::pin(self.bring(caller, inode, holds, is_done)).await? {
            return Ok(());
        }
        let parent = unless_gone(self.client().parent(caller, dir).await)?;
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
            && Box::pin(self.bring(&walker.caller, entered, Holds::Nothing, async || Ok(false)))
                .await?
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
    async fn is_in_place(&self, caller: &Caller, inode: INodeNo) -> Result<bool, Errno> {
        let Some((parent, name)) = self.inodes.lock().whereabouts(inode) else {
            return Ok(true);
        };
        let dir = self.file(inode);
        let asker =
            if self.client().session().is_root_squashed() { caller } else { &Caller::root() };
        let is_hidden = match self.client().lookup(asker, parent, &name).await {
            Ok(found) if found.file == dir => return Ok(true),
            Ok(_) | Err(Errno::NotFound | Errno::Stale) => false,
            Err(Errno::Denied) => true,
            Err(errno) => return Err(errno),
        };
        let now = unless_gone(self.client().parent(caller, dir).await)?;
        Ok(now.is_none() || (is_hidden && now == Some(parent)))
    }

    /// False if the kernel cannot be led to the directory's place, or keeps refusing the move.
    async fn bring<F: Future<Output = Result<bool, Errno>>>(
        &self,
        waiter: &Caller,
        inode: INodeNo,
        holds: Holds,
        is_done: impl Fn() -> F,
    ) -> Result<bool, Errno> {
        let mut tries = pin!(self.keep_trying(waiter, inode, is_done));
        let mut patience = Patience::new(holds, Headway::of(self.client()));
        loop {
            if let Ok(outcome) = timeout(TICK, &mut tries).await {
                return outcome;
            }
            match patience.tick(Headway::of(self.client())) {
                Verdict::Wait => {}
                Verdict::Refused => return Ok(false),
                Verdict::Overdue => return Err(Errno::TimedOut),
            }
        }
    }

    /// False if the kernel cannot be led to the directory's place.
    async fn keep_trying<F: Future<Output = Result<bool, Errno>>>(
        &self,
        waiter: &Caller,
        inode: INodeNo,
        is_done: impl Fn() -> F,
    ) -> Result<bool, Errno> {
        let (user, mut caller, mut _gate) = (self.users.get(waiter.uid), Caller::root(), None);
        loop {
            let turn = user.moving.lock().await;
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
            match self.try_move(&user, &caller, inode, (dir, parent)).await {
                Ok(()) => return Ok(true),
                Err(Errno::Denied) if caller.uid != waiter.uid => caller = waiter.clone(),
                Err(Errno::Busy) => {
                    let old_parent = self.inodes.lock().parent(inode);
                    _gate = old_parent.map(|dir| self.moves.gates.close(dir));
                }
                // Something has moved again.
                Err(Errno::Stale | Errno::NotFound) => {}
                Err(Errno::TimedOut) => return Err(Errno::TimedOut),
                Err(_) => break,
            }
            drop(turn);
            sleep(PAUSE).await;
        }
        Ok(false)
    }

    /// `EBUSY` if the kernel found its locks taken.
    async fn try_move(
        &self,
        user: &User,
        caller: &Caller,
        inode: INodeNo,
        (mut dir, mut parent): (FileId, FileId),
    ) -> Result<(), Errno> {
        let (mut names, mut stale) = (Vec::new(), Vec::new());
        while dir != FileId::ROOT {
            let name = self.name_of(user, caller, parent, dir).await?;
            // A kernel that keeps names would not ask for these.
            if !self.kernel_cache.is_zero() {
                let is_right =
                    |shown, file| if names.is_empty() { shown == inode } else { file == dir };
                stale.extend(self.inodes.lock().places_unless(parent, &name, is_right));
            }
            names.push(name);
            (dir, parent) = (parent, self.client().parent(caller, parent).await?);
        }
        let path =
            PathBuf::from_iter(names.iter().rev().map(|it| OsStr::from_bytes(it.as_bytes())));
        let (all, inodes) = (self.moves.under_way.clone(), self.inodes.clone());
        let (kernel, caller) = (self.page_cache().clone(), caller.clone());
        let walk = move || {
            stale.iter().for_each(|place| kernel.drop_name(place));
            let walk = |thread| {
                let (parent, name) = walk_to(kernel.device, &path)?;
                aim(&mut all.lock(), thread, inode)?;
                // A rename of the kernel's own may have picked the inode, and be yet to move it. Its old
                // place would then pass for right. So none may pick it now, and we wait for its lock.
                inodes.lock().withhold(inode);
                let _too_long = step(&parent, OsStr::from_bytes(&[b'x'; Name::MAX_LEN + 1]));
                let found = step(&parent, name);
                let shown = all.lock()[&thread].shown.clone().filter(|_| found.is_ok());
                inodes.lock().settle(inode, shown.clone());
                found.and(shown.map(drop).ok_or(Errno::Stale))
            };
            Some(run_as_ours(&all, caller, walk))
        };
        // It may wait for the kernel's locks.
        user.run_blocking(walk).await.ok_or(Errno::Io)?
    }

    /// No shard keeps it with the directory. It is mostly one that the kernel knows.
    async fn name_of(
        &self,
        user: &User,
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
        let mut listing =
            self.client().list_within(&user.listings, caller, parent, Attributes::Ignored).await?;
        while let Some(listed) = listing.next().await? {
            if listed.entry.file == dir {
                return Ok(listed.name);
            }
        }
        Err(Errno::NotFound)
    }
}

fn run_as_ours<T>(
    all: &Mutex<HashMap<u32, Move>>,
    caller: Caller,
    calls: impl FnOnce(u32) -> T,
) -> T {
    let thread = rustix::thread::gettid().as_raw_pid() as u32;
    all.lock().insert(thread, Move { caller, inode: None, shown: None });
    let result = calls(thread);
    all.lock().remove(&thread);
    result
}

/// One thread at a time may move an inode.
fn aim(all: &mut HashMap<u32, Move>, thread: u32, inode: INodeNo) -> Result<(), Errno> {
    let is_free = all.values().all(|it| it.inode != Some(inode));
    all.get_mut(&thread).filter(|_| is_free).map(|it| it.inode = Some(inode)).ok_or(Errno::Stale)
}

/// Has the kernel look up all but the last name of `path`, which is from the file system's root. May block.
fn walk_to(device: (u32, u32), path: &Path) -> Result<(OwnedFd, &OsStr), Errno> {
    let from_root = |(top, _): (OwnedFd, _)| {
        let flags = libc::OPEN_TREE_CLONE | libc::OPEN_TREE_CLOEXEC | libc::AT_EMPTY_PATH as u32;
        // A copy of the mount, which nothing covers, and whose root we can pass.
        // SAFETY: the path is a C string, and the descriptor is new.
        let copy = unsafe {
            own(libc::syscall(libc::SYS_open_tree, top.as_raw_fd(), c"".as_ptr(), flags))
        };
        Some((by_number(&copy.unwrap_or(top), INodeNo::ROOT)?, path))
    };
    let from_top = |(top, root): (_, PathBuf)| {
        Some((top, path.strip_prefix(root.strip_prefix("/").ok()?).ok()?))
    };
    let way =
        own_mounts(device).find_map(from_root).or_else(|| own_mounts(device).find_map(from_top));
    let (mut dir, mut names) =
        way.map(|(top, rest)| (top, rest.iter())).ok_or(Errno::Unsupported)?;
    let last = names.next_back().ok_or(Errno::Unsupported)?;
    for name in names {
        // Something else may be mounted on the way.
        dir = Some(step(&dir, name)?).filter(|it| is_on(device, it)).ok_or(Errno::Unsupported)?;
    }
    Ok((dir, last))
}

fn step(dir: &OwnedFd, name: &OsStr) -> Result<OwnedFd, Errno> {
    openat(dir, name, STEP, Mode::empty()).map_err(|errno| match errno {
        rustix::io::Errno::ACCESS => Errno::Denied,
        rustix::io::Errno::STALE => Errno::Busy,
        _ => Errno::Stale,
    })
}

/// Any inode that the kernel holds of the mount of `top`, by `O_PATH`. It takes `CAP_DAC_READ_SEARCH`, and a
/// thread that runs [`Moves::as_ours`].
pub fn by_number(top: &OwnedFd, inode: INodeNo) -> Option<OwnedFd> {
    let top = openat(top, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let handle = [12, FILEID_INO64_GEN, (inode.0 >> 32) as u32, inode.0 as u32, 0];
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // SAFETY: `handle` is a `struct file_handle` with the 12 bytes that it says, and the descriptor is new.
    unsafe { own(libc::syscall(libc::SYS_open_by_handle_at, top.as_raw_fd(), &handle, flags)) }
}

/// # Safety
/// `returned` must be an error, or a descriptor that nobody else has.
unsafe fn own(returned: libc::c_long) -> Option<OwnedFd> {
    // SAFETY: promised by the caller.
    (returned >= 0).then(|| unsafe { OwnedFd::from_raw_fd(returned as i32) })
}

/// The top of each mount of ours that we can reach, and its path from the file system's root. May block.
pub fn own_mounts(device: (u32, u32)) -> impl Iterator<Item = (OwnedFd, PathBuf)> {
    let mounts = shoal_mounts::mounts().unwrap_or_default().into_iter();
    mounts.filter(move |mount| mount.device == device).filter_map(move |mount| {
        let top = open(&mount.mountpoint, STEP, Mode::empty()).ok()?;
        is_on(device, &top).then_some((top, mount.root))
    })
}

pub fn is_on(device: (u32, u32), dir: &OwnedFd) -> bool {
    let found = statx(dir, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO);
    found.is_ok_and(|it| (it.stx_dev_major, it.stx_dev_minor) == device)
}

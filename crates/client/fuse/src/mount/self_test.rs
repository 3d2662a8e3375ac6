//! Tries all that a writable mount needs of its daemon's rights and of the kernel, before any program
//! depends on it.
//!
//! The daemon goes by the names of kernel functions, and by effects that no kernel promises. Were one
//! missing, calls would get wrong answers without a word. So it makes such calls on a small private mount.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, SystemTime};

use fuser::{
    BsdFileFlags, FileAttr, FileHandle, Filesystem, Generation, INodeNo, InitFlags, KernelConfig,
    ReplyAttr, ReplyEmpty, ReplyEntry, Request, TimeOrNow,
};
use parking_lot::Mutex;
use rustix::fs::{Access, AtFlags, Mode, OFlags, accessat, chownat, openat, renameat, unlinkat};
use rustix::process::fchdir;
use rustix::thread::{CapabilitySet, capabilities};
use shoal_process::machine::{check_procfs, require};
use shoal_process::{stack, syscall};
use shoal_proto::Kind;
use shoal_vfs::ports::{Activity, Purpose};
use shoal_vfs::{Ino, Stat};

use super::block::with_own_directories;
use super::loop_device;
use crate::connection::{self, FUSE_HAS_SYNCFS};
use crate::notify::Channel;
use crate::own_mount::{by_number, cached};
use crate::{convert, watchdog};

/// Mounting and kernel stacks take the first. The next three are for other users' threads and for inodes
/// by number, two more for the loop device, and the last for this test.
const NEEDED: CapabilitySet = CapabilitySet::SYS_ADMIN
    .union(CapabilitySet::SYS_PTRACE)
    .union(CapabilitySet::DAC_OVERRIDE)
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::MKNOD)
    .union(CapabilitySet::SYS_CHROOT)
    .union(CapabilitySet::SETUID);

/// Every name in the [`Specimen`] leads to this file.
const FILE: Ino = Ino(2);

/// What a kernel that has passed may still differ in.
pub struct Passed {
    /// Whether it passes `sync` and `syncfs` on only to a mount of the type `fuseblk`.
    pub needs_block_device: bool,
}

/// The error names what is lacking.
pub fn run() -> io::Result<Passed> {
    let lacking = NEEDED - capabilities(None)?.effective;
    let names = Vec::from_iter(lacking.iter_names().map(|(name, _)| format!("CAP_{name}")));
    require(lacking.is_empty(), &format!("this daemon lacks {}", names.join(", ")))?;
    check_procfs()?;
    let needs_block_device = !try_mount()?.contains(FUSE_HAS_SYNCFS);
    if needs_block_device {
        loop_device::Control::open()
            .map_err(|error| io::Error::other(format!("`sync` takes a loop device: {error}")))?;
    }
    Ok(Passed { needs_block_device })
}

/// Returns all that the kernel has offered the mount.
fn try_mount() -> io::Result<InitFlags> {
    let record = Arc::<Record>::default();
    let (session, root, device) =
        connection::private(Specimen(record.clone()), &["default_permissions"])?;
    let (channel, mut watchdog) = (Channel::of(&session)?, watchdog::start(device)?);
    thread::Builder::new().name("self-test".into()).spawn(|| session.run())?;
    let tried = with_own_directories(|| {
        try_stacks(&root, &record).and_then(|()| try_inodes(&root, &channel))
    });
    watchdog.wait().and(tried)?;
    Ok(record.offered.get().copied().unwrap_or(InitFlags::empty()))
}

fn try_stacks(root: &OwnedFd, record: &Record) -> io::Result<()> {
    let shows = |name: &str, sign: Sign, call: &dyn Fn() -> rustix::io::Result<()>| {
        record.signs.lock().clear();
        call()?;
        let or_else =
            format!("this kernel's stacks do not show {name} by the names that Shoal knows");
        require(record.signs.lock().contains(&sign), &or_else)
    };
    let (plain, mode) = (AtFlags::empty(), Mode::empty());
    shows("a path's walk", Sign::For(Purpose::Walk), &|| {
        openat(root, "..", OFlags::PATH | OFlags::CLOEXEC, mode).map(drop)
    })?;
    shows("`stat`", Sign::For(Purpose::Stat), &|| rustix::fs::fstat(root).map(drop))?;
    let access = || accessat(root, "a", Access::EXISTS, plain);
    shows("the walk of `access`", Sign::For(Purpose::Walk), &access)?;
    shows("`access`", Sign::For(Purpose::Access), &access)?;
    shows("`chdir`", Sign::For(Purpose::Chdir), &|| fchdir(root))?;
    shows("`rename`", Sign::In(Activity::Rename), &|| renameat(root, "a", root, "b"))?;
    shows("`unlink`", Sign::In(Activity::Removal), &|| unlinkat(root, "b", plain))?;
    shows("`chown`", Sign::In(Activity::Chown), &|| {
        chownat(root, "", None, None, AtFlags::EMPTY_PATH)
    })
}

fn try_inodes(root: &OwnedFd, channel: &Channel) -> io::Result<()> {
    const SIZE: u64 = 5000;
    let file = openat(root, "a", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    require(by_number(root, FILE).is_some(), "this daemon cannot use `open_by_handle_at`")?;
    channel.extend_size(FILE, SIZE);
    require(cached(&file)?.stx_size == SIZE, "this kernel lengthens no file at `FUSE_NOTIFY_STORE`")
}

/// What the daemon would conclude from a thread's stack.
#[derive(PartialEq)]
enum Sign {
    For(Purpose),
    In(Activity),
}

#[derive(Default)]
struct Record {
    offered: OnceLock<InitFlags>,
    signs: Mutex<Vec<Sign>>,
}

/// A file system of one empty file, which looks at the thread behind each request.
struct Specimen(Arc<Record>);

impl Specimen {
    fn examine(&self, request: &Request, inode: Ino) -> FileAttr {
        let thread = request.pid();
        let _asleep_by_now = syscall::awaited(thread);
        let is_in = |it: &Activity| stack::is_in(thread, *it) == Some(true);
        let mut signs = self.0.signs.lock();
        signs.extend(stack::purpose(thread).map(Sign::For));
        signs.extend(
            [Activity::Rename, Activity::Removal, Activity::Chown]
                .into_iter()
                .filter(is_in)
                .map(Sign::In),
        );
        let kind = if inode == FILE { Kind::File } else { Kind::Directory };
        convert::attributes(Stat { mode: 0o777, ..Stat::bare(inode, kind) })
    }
}

impl Filesystem for Specimen {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.0.offered.get_or_init(|| config.capabilities());
        Ok(())
    }

    fn lookup(&self, request: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.entry(&Duration::ZERO, &self.examine(request, FILE), Generation(0));
    }

    fn unlink(&self, request: &Request, _: INodeNo, _: &OsStr, reply: ReplyEmpty) {
        self.examine(request, FILE);
        reply.ok();
    }

    fn getattr(&self, request: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &self.examine(request, Ino(inode.0)));
    }

    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        _: Option<u32>,
        _: Option<u32>,
        _: Option<u32>,
        _: Option<u64>,
        _: Option<TimeOrNow>,
        _: Option<TimeOrNow>,
        _: Option<SystemTime>,
        _: Option<FileHandle>,
        _: Option<SystemTime>,
        _: Option<SystemTime>,
        _: Option<SystemTime>,
        _: Option<BsdFileFlags>,
        _: bool,
        reply: ReplyAttr,
    ) {
        self.getattr(request, inode, None, reply);
    }
}

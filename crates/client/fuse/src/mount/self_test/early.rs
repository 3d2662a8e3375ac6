//! Tries what it takes to answer a create before its shard has. On a kernel that fails this, the creates in one
//! directory go one by one.

use std::ffi::OsStr;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use fuser::{
    FileHandle, Filesystem, FopenFlags, Generation, INodeNo, Owner, ReplyAttr, ReplyCreate,
    ReplyEntry, Request,
};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, inotify, openat};
use shoal_process::machine::require;
use shoal_process::{descriptors, stack, syscall};
use shoal_proto::Kind;
use shoal_vfs::ports::Purpose;
use shoal_vfs::{Ino, Stat};

use crate::{connection, convert, watchdog};

const NEW_FILE: Ino = Ino(2);

pub fn run() {
    match try_mount() {
        Ok(tries) => {
            stack::TRIES.get_or_init(|| tries);
            tracing::info!("on this kernel the creates in a directory go side by side");
        }
        Err(reason) => {
            tracing::warn!(%reason, "on this kernel the creates in a directory go one by one")
        }
    }
}

fn try_mount() -> io::Result<(Vec<String>, String)> {
    let record = Arc::<Mutex<Record>>::default();
    let (session, root, device) =
        connection::private(Specimen(record.clone()), &["default_permissions"])?;
    let mut watchdog = watchdog::start(device)?;
    thread::Builder::new().name("self-test".into()).spawn(|| session.run())?;
    let tried = try_calls(&root, &record);
    watchdog.wait().and(tried)
}

fn try_calls(root: &OwnedFd, record: &Mutex<Record>) -> io::Result<(Vec<String>, String)> {
    let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::CLOEXEC;
    let refusal = openat(root, "new", flags, Mode::empty()).err();
    require(
        refusal == Some(rustix::io::Errno::DQUOT),
        "an `open` skips the check of its new file",
    )?;
    let tries = record.lock().tries.iter().cloned().collect::<Option<Vec<_>>>();
    let tries = tries.and_then(|mut first| first.pop().map(|last| (first, last)));

    let watcher = inotify::init(inotify::CreateFlags::CLOEXEC)?;
    inotify::add_watch(&watcher, descriptors::path_of(root.as_fd()), inotify::WatchFlags::CREATE)?;
    require(record.lock().has_seen_watch, "its stacks do not show `inotify_add_watch`")?;
    tries
        .filter(|(first, last)| !first.contains(last))
        .ok_or_else(|| io::Error::other("its stacks do not show which try an `open` is on"))
}

#[derive(Default)]
struct Record {
    /// For each create, the place from which the kernel has tried it.
    tries: Vec<Option<String>>,
    has_seen_watch: bool,
}

/// An empty directory. It has the kernel make all three tries at a create, and fails the new file's check.
struct Specimen(Arc<Mutex<Record>>);

fn purpose(request: &Request) -> Option<Purpose> {
    let _asleep_by_now = syscall::awaited(request.pid());
    stack::purpose(request.pid())
}

impl Filesystem for Specimen {
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.error(fuser::Errno::ENOENT);
    }

    fn getattr(&self, request: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if inode.0 == NEW_FILE.0 {
            return reply.error(fuser::Errno::EDQUOT);
        }
        self.0.lock().has_seen_watch |= purpose(request) == Some(Purpose::Watch);
        let root = Stat { mode: 0o777, ..Stat::bare(Ino::ROOT, Kind::Directory) };
        reply.attr(&Duration::ZERO, &convert::attributes(root));
    }

    fn create(
        &self,
        request: &Request,
        _: INodeNo,
        _: &OsStr,
        _: u32,
        _: u32,
        _: i32,
        _: bool,
        _: Owner,
        reply: ReplyCreate,
    ) {
        let is_create = matches!(purpose(request), Some(Purpose::Create { .. }));
        let frames = stack::read(request.pid()).unwrap_or_default();
        let tries = &mut self.0.lock().tries;
        tries.push(stack::try_at_open(&frames).filter(|_| is_create).map(String::from));
        let attr = convert::attributes(Stat::bare(NEW_FILE, Kind::File));
        let flags = FopenFlags::FOPEN_NOFLUSH;
        match tries.len() {
            1 => reply.error(fuser::Errno::ECHILD),
            2 => reply.error(fuser::Errno::ESTALE),
            _ => reply.created(&Duration::ZERO, &attr, Generation(0), FileHandle(1), flags),
        }
    }
}

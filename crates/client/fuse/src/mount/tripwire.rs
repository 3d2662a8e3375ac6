//! Hears of `sync` and `syncfs` before Linux 6.18, which passes them on to no FUSE daemon.
//!
//! Both calls write the dirty pages of a mount's block device back, and wait for that. So the daemon keeps
//! the one page of its loop device dirty, and serves the file behind that device itself. It answers each write
//! to that file only when it has saved all files. The kernel's own write-back does the same every 30 s.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use fuser::{
    FileAttr, FileHandle, Filesystem, FopenFlags, Generation, INodeNo, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite, Request, WriteFlags,
};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, major, minor, openat};
use rustix::param::page_size;
use shoal_process::machine::kernel_is_at_least;
use shoal_proto::Kind;
use shoal_vfs::{Ino, Stat};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::dispatch::Slot;
use crate::{connection, convert, failing_file};

const FILE: INodeNo = INodeNo(2);

pub struct Tripwire(Arc<Wire>);

/// Invariant: while it is armed, the page is dirty, or a write of it has come for which no saving has begun.
/// Otherwise a `sync` could return on the strength of a saving that began before its program's last write.
struct Wire {
    /// The loop device, while the wire is armed.
    device: Mutex<Option<File>>,
    disarmed: CancellationToken,
    vfs: Slot,
    runtime: Handle,
}

impl Tripwire {
    pub fn is_needed() -> bool {
        !kernel_is_at_least(6, 18)
    }

    /// Also returns the file that is to be behind the loop device.
    pub fn new(vfs: Slot, runtime: Handle, config: PathBuf) -> io::Result<(Self, OwnedFd)> {
        let (device, disarmed) = Default::default();
        let wire = Arc::new(Wire { device, disarmed, vfs, runtime });
        let (session, root, device) = connection::private(Backing(wire.clone()), &[])?;
        // The daemon waits for this thread too, in its remounts.
        let serve = move || connection::serve_private(session, device, &config);
        thread::Builder::new().name("tripwire".into()).spawn(serve)?;
        let file = openat(root, "shoal", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
        Ok((Self(wire), file))
    }

    /// `device` must be mounted by now, as that drops its pages.
    pub fn arm(&self, device: File) -> io::Result<()> {
        *self.0.device.lock() = Some(device);
        self.0.dirty_the_page()
    }
}

impl Drop for Tripwire {
    fn drop(&mut self) {
        let device = self.0.device.lock().take();
        self.0.disarmed.cancel();
        // A page that the daemon left dirty would show as a failed write in the kernel's log.
        let _only_for_that_log = device.map(|device| device.sync_data());
    }
}

impl Wire {
    fn dirty_the_page(&self) -> io::Result<()> {
        self.device
            .lock()
            .iter()
            .try_for_each(|device| device.write_all_at(&vec![0; page_size()], 0))
    }

    /// Returns whether all that was written before is saved.
    fn trip(&self) -> bool {
        let is_armed_again = self.dirty_the_page().is_ok();
        let Some(vfs) = self.vfs.get().filter(|_| !self.disarmed.is_cancelled()) else {
            return is_armed_again;
        };
        let saved =
            self.runtime.block_on(self.disarmed.run_until_cancelled(vfs.files.sync_all(None)));
        if matches!(saved, Some(Err(_)))
            && let Err(error) = self.fail_all_callers()
        {
            tracing::warn!(%error, "only one caller of `syncfs` will hear of lost writes");
        }
        is_armed_again && saved == Some(Ok(()))
    }

    /// The way to the failing file leads through the mount's root, and so may wait for a metadata server.
    fn fail_all_callers(&self) -> io::Result<()> {
        let Some(metadata) = self.device.lock().as_ref().map(File::metadata) else { return Ok(()) };
        let number = metadata?.rdev();
        let fail = move || failing_file::fail_write_back((major(number), minor(number)));
        let failed = self.disarmed.run_until_cancelled(self.runtime.spawn_blocking(fail));
        self.runtime.block_on(failed).unwrap_or(Ok(Ok(())))?
    }
}

/// A file system whose one file is a page of zeros.
struct Backing(Arc<Wire>);

fn attributes(inode: INodeNo) -> FileAttr {
    let kind = if inode == FILE { Kind::File } else { Kind::Directory };
    convert::attributes(Stat { size: page_size() as u64, ..Stat::bare(Ino(inode.0), kind) })
}

impl Filesystem for Backing {
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.entry(&Duration::ZERO, &attributes(FILE), Generation(0));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        // `losetup` asks, and must not wait for a paused daemon.
        reply.attr(&Duration::from_secs(u32::MAX.into()), &attributes(inode));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        reply.data(&vec![0; size as usize]);
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.0.trip() {
            true => reply.written(bytes.len() as u32),
            false => reply.error(fuser::Errno::EIO),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }
}

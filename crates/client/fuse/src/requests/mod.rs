//! One method for each request of the kernel's, which takes its arguments and hands it on.
//!
//! A request that needs more than one call on the mount has a file of its own.

mod admission;
mod features;
mod ioctls;
mod locks;
mod writes;
mod xattrs;

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use fuser::{
    BsdFileFlags, CopyFileRangeFlags, FileHandle, Filesystem, FopenFlags, INodeNo, IoctlFlags,
    KernelConfig, LockOwner, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs,
    ReplyWrite, ReplyXattr, Request, RequestId, TimeOrNow, WriteFlags,
};
use shoal_bypass_server::Server;
use shoal_client::Sought;
use shoal_proto::lock::{FileLock, LockFamily};
use shoal_proto::meta::{NewNode, SetAttr};
use shoal_proto::{Entry, Errno, Kind};
use shoal_vfs::{Dentry, Handle, Ino, InodeReply, LOCK_END, Through, WriteRequest};

use self::admission::{admit, serve};
use self::ioctls::Ioctl;
use self::locks::{Locks, range_lock};
pub use self::xattrs::UNLISTED_XATTR;
use self::xattrs::Xattrs;
use crate::convert::{self, dentry, permissions, thread};
use crate::dispatch::Dispatcher;
use crate::failing_file;
use crate::replies::{OpenedDirectory, Page, Reply, errno};

pub struct Requests {
    names: Dispatcher,
    bytes: Dispatcher,
    /// Set with the mount's client, if the mount has a socket.
    bypass: Arc<OnceLock<Arc<Server>>>,
    /// Whether the kernel may keep what it has read.
    is_cached: bool,
    locks: Locks,
    xattrs: Xattrs,
}

impl Requests {
    /// Call it before mounting, so that the file for waiting writes cannot be on this very mount.
    pub fn new(
        names: Dispatcher,
        bytes: Dispatcher,
        bypass: Arc<OnceLock<Arc<Server>>>,
        is_cached: bool,
        unlisted_options: Bytes,
    ) -> Self {
        let _made_before_the_mount = shoal_client::Overflow::get();
        let locks = Locks::new(names.clone());
        let xattrs = Xattrs { names: names.clone(), bypass: bypass.clone(), unlisted_options };
        Self { names, bytes, bypass, is_cached, locks, xattrs }
    }

    fn make(
        &self,
        request: &Request,
        at: Result<Dentry, Errno>,
        node: Result<NewNode, Errno>,
        reply: ReplyEntry,
    ) {
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.names.make(thread, vfs.claim_name(at?).await?, node?).await
        });
    }

    fn stat(&self, request: &Request, inode: INodeNo, reply: impl Reply<Answer = InodeReply>) {
        let asker = thread(request);
        serve!(self.names => Some(asker.id), request, reply, |vfs| {
            if inode != INodeNo::ROOT {
                admit(asker.id)?;
            }
            vfs.attributes.get(asker, Ino(inode.0)).await
        });
    }
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        features::agree_on(config, self.is_cached)
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), fuser::Errno> {
        self.locks.interrupt(request);
        Ok(())
    }

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if dir == failing_file::INODE {
            return reply.entry(
                &Duration::ZERO,
                &failing_file::attributes(),
                crate::generation::of(dir),
            );
        }
        // Only a file handle leads to these two.
        if let dots @ (b"." | b"..") = name.as_bytes() {
            let is_parent = dots == b"..";
            return serve!(self.names, request, reply, |vfs, thread| match is_parent {
                true => vfs.exports.find_parent(thread, Ino(dir.0)).await,
                false => vfs.exports.find(thread, Ino(dir.0)).await,
            });
        }
        let at = dentry(dir, name);
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.names.lookup(thread, vfs.claim_name(at?).await?).await
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, replies: u64) {
        self.names.vfs().names.forget(Ino(inode.0), replies);
    }

    fn getattr(
        &self,
        request: &Request,
        inode: INodeNo,
        open: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        if inode == failing_file::INODE {
            return reply.attr(&Duration::ZERO, &failing_file::attributes());
        }
        let Some(handle) = open else { return self.stat(request, inode, reply) };
        serve!(self.names, request, reply, |vfs, thread| {
            Box::pin(vfs.attributes.get_through(thread, Handle(handle.0))).await
        });
    }

    /// Comes in place of `getattr` when a program asks for the birth time too.
    fn statx(
        &self,
        request: &Request,
        inode: INodeNo,
        _: Option<FileHandle>,
        _flags: u32,
        _: fuser::StatxMask,
        reply: fuser::ReplyStatx,
    ) {
        self.stat(request, inode, reply);
    }

    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        mode: Option<u32>,
        uid: Option<u32>,
        gid: Option<u32>,
        size: Option<u64>,
        accessed: Option<TimeOrNow>,
        modified: Option<TimeOrNow>,
        _changed: Option<SystemTime>,
        handle: Option<FileHandle>,
        _born: Option<SystemTime>,
        _: Option<SystemTime>,
        _: Option<SystemTime>,
        _: Option<BsdFileFlags>,
        kill_setuid: bool,
        reply: ReplyAttr,
    ) {
        let [accessed, modified] = [accessed, modified].map(|time| time.map(convert::set_time));
        let mode = mode.map(permissions);
        let set = SetAttr { mode, uid, gid, size, accessed, modified, ..SetAttr::default() };
        let through =
            handle.map(|it| Through { handle: Handle(it.0), is_unprivileged: kill_setuid });
        serve!(self.names, request, reply, |vfs, thread| {
            let ino = vfs.claim_inode(Ino(inode.0)).await?;
            let set = || vfs.attributes.set(thread, ino, through, set.clone());
            vfs.with_new_powers(thread, set).await
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.names.read_link(thread, Ino(inode.0)).await
        });
    }

    fn mknod(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        mode: u32,
        umask: u32,
        device: u32,
        _: Owner,
        reply: ReplyEntry,
    ) {
        let umask = permissions(umask);
        let node = |kind| NewNode { device, umask, ..NewNode::new(kind, permissions(mode)) };
        self.make(request, dentry(dir, name), convert::kind(mode).map(node), reply);
    }

    fn mkdir(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        mode: u32,
        umask: u32,
        _: Owner,
        reply: ReplyEntry,
    ) {
        let (mode, umask) = (permissions(mode), permissions(umask));
        let node = NewNode { umask, ..NewNode::new(Kind::Directory, mode) };
        self.make(request, dentry(dir, name), Ok(node), reply);
    }

    fn symlink(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        reply: ReplyEntry,
    ) {
        let target = Bytes::copy_from_slice(target.as_os_str().as_bytes());
        let node = NewNode { target, ..NewNode::new(Kind::Symlink, 0o777) };
        self.make(request, dentry(dir, name), Ok(node), reply);
    }

    fn link(
        &self,
        request: &Request,
        inode: INodeNo,
        dir: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let at = dentry(dir, name);
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.names.link(thread, Ino(inode.0), vfs.claim_name(at?).await?).await
        });
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let at = dentry(dir, name);
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.names.unlink(thread, vfs.claim_name(at?).await?).await
        });
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let at = dentry(dir, name);
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.names.remove_dir(thread, vfs.claim_name(at?).await?).await
        });
    }

    fn rename(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        to_dir: INodeNo,
        to_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let (from, to) = (dentry(dir, name), dentry(to_dir, to_name));
        serve!(self.names, request, reply, |vfs, thread| {
            let (from, to) = (vfs.claim_name(from?).await?, vfs.claim_name(to?).await?);
            vfs.names.rename(thread, from, to, convert::rename_mode(flags)?).await
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if inode == failing_file::INODE {
            // No other file has this handle, so its release does nothing.
            return reply.opened(FileHandle(u64::MAX), FopenFlags::FOPEN_NOFLUSH);
        }
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.files.open(thread, vfs.claim_inode(Ino(inode.0)).await?, flags.0).await
        });
    }

    fn create(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        mode: u32,
        umask: u32,
        flags: i32,
        _kill_setuid: bool,
        _: Owner,
        reply: ReplyCreate,
    ) {
        let (at, modes) = (dentry(dir, name), (permissions(mode), permissions(umask)));
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.files.create(thread, vfs.claim_name(at?).await?, modes, flags).await
        });
    }

    fn tmpfile(
        &self,
        request: &Request,
        dir: INodeNo,
        mode: u32,
        umask: u32,
        flags: i32,
        _kill_setuid: bool,
        _: Owner,
        reply: ReplyCreate,
    ) {
        let modes = (permissions(mode), permissions(umask));
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.files.create_unnamed(thread, Ino(dir.0), modes, flags).await
        });
    }

    fn read(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        reader: Option<LockOwner>,
        reply: ReplyData,
    ) {
        if inode == failing_file::INODE {
            return reply.data(&vec![0; size as usize]);
        }
        let (handle, len) = (Handle(handle.0), size as usize);
        match reader {
            Some(_) => serve!(self.bytes, request, reply, |vfs, thread| {
                vfs.reads.read(thread, handle, offset, len).await
            }),
            // The page cache reads in nobody's name, and others may be waiting for the same page.
            None => {
                let thread = request.pid();
                serve!(self.bytes, reply, |vfs| {
                    Box::pin(vfs.reads.fetch_pages(thread, handle, offset, len)).await
                })
            }
        }
    }

    fn write(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        origin: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        if inode == failing_file::INODE {
            return reply.error(fuser::Errno::EIO);
        }
        let (thread, handle, flags) = (thread(request), Handle(handle.0), flags.0);
        let is_unprivileged = origin.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let write = WriteRequest { thread, handle, offset, flags, is_unprivileged };
        writes::serve(&self.bytes, Ino(inode.0), write, bytes, reply);
    }

    fn copy_file_range(
        &self,
        request: &Request,
        _: INodeNo,
        source: FileHandle,
        from: u64,
        inode: INodeNo,
        target: FileHandle,
        to: u64,
        len: u64,
        _: CopyFileRangeFlags,
        reply: ReplyWrite,
    ) {
        let (source, target) = ((Handle(source.0), from), (Handle(target.0), to));
        serve!(self.bytes, request, reply, |vfs, thread| {
            vfs.claim_inode(Ino(inode.0)).await?;
            vfs.writes.copy(thread, source, target, len).await
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: i32,
        reply: ReplyEmpty,
    ) {
        serve!(self.names, request, reply, |vfs, thread| {
            vfs.claim_inode(Ino(inode.0)).await?;
            vfs.writes.allocate(thread, Handle(handle.0), offset..offset + length, mode).await
        });
    }

    fn lseek(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        from: i64,
        whence: i32,
        reply: ReplyLseek,
    ) {
        // The kernel does the other kinds itself.
        let sought = if whence == libc::SEEK_HOLE { Sought::Hole } else { Sought::Data };
        serve!(self.names => None, request, reply, |vfs| match u64::try_from(from) {
            Ok(from) => vfs.files.seek(Handle(handle.0), from, sought).await,
            Err(_) => Ok(None),
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, it: FileHandle, _: bool, reply: ReplyEmpty) {
        // That of an `io_submit` comes from a thread of the kernel's, which is outside every container.
        let id = request.pid();
        serve!(self.names => Some(id), request, reply, |vfs| vfs.files.sync(id, Handle(it.0)).await);
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        let id = request.pid();
        serve!(self.names => None, request, reply, |vfs| vfs.files.sync_all(Some(id)).await);
    }

    fn flush(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        by: LockOwner,
        reply: ReplyEmpty,
    ) {
        let closer = (request.pid(), request.uid().unwrap_or(u32::MAX));
        serve!(self.names => None, request, reply, |vfs| {
            vfs.files.flush(closer, Handle(handle.0), by.0).await
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _flush: bool,
        reply: ReplyEmpty,
    ) {
        serve!(self.names, reply, |vfs| vfs.files.release(Handle(handle.0)).await);
    }

    fn opendir(&self, request: &Request, dir: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        if let Err(refusal) = admit(request.pid()) {
            return reply.error(errno(refusal));
        }
        let thread = thread(request);
        self.names.serve_thread(thread, OpenedDirectory(reply), move |vfs| async move {
            vfs.directories.open(thread, Ino(dir.0)).await
        });
    }

    fn ioctl(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        flags: IoctlFlags,
        command: u32,
        argument: &[u8],
        _buffer: u32,
        reply: fuser::ReplyIoctl,
    ) {
        let (ino, handle) = (Ino(inode.0), Handle(handle.0));
        let is_directory = flags.contains(IoctlFlags::FUSE_IOCTL_DIR);
        let ioctl = Ioctl { ino, handle, is_directory, command, argument };
        ioctl.serve(&self.names, &self.bytes, request, reply);
    }

    fn readdir(
        &self,
        request: &Request,
        dir: INodeNo,
        handle: FileHandle,
        position: u64,
        page: ReplyDirectory,
    ) {
        if let Err(refusal) = admit(request.pid()) {
            return page.error(errno(refusal));
        }
        let (bypass, thread, page) = (self.bypass.get().cloned(), thread(request), Page::new(page));
        self.names.serve_thread(thread, page.clone(), move |vfs| async move {
            let add = |name: &[u8], Entry { file, kind }, next| {
                bypass.iter().for_each(|it| it.note_listed(thread, Ino(dir.0), name));
                page.add(INodeNo(file.0), next, convert::file_type(kind), OsStr::from_bytes(name))
            };
            vfs.directories.read(thread, Handle(handle.0), position, add).await
        });
    }

    /// Every change to a directory was synced before it was acknowledged.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, it: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        reply.send(self.names.vfs().directories.release(Handle(it.0)));
    }

    fn statfs(&self, request: &Request, inode: INodeNo, reply: ReplyStatfs) {
        let asker = thread(request);
        serve!(self.names => Some(asker.id), request, reply, |vfs| {
            vfs.statistics(asker, Ino(inode.0)).await
        });
    }

    fn getxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        buffer: u32,
        reply: ReplyXattr,
    ) {
        self.xattrs.get(request, Ino(inode.0), name, buffer, reply);
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, buffer: u32, reply: ReplyXattr) {
        serve!(self.names, request, reply, |vfs, thread| {
            Ok((vfs.xattrs.list(thread, Ino(inode.0)).await?, buffer))
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: i32,
        _position: u32,
        reply: ReplyEmpty,
    ) {
        self.xattrs.set(request, Ino(inode.0), name, value, flags, reply);
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.xattrs.remove(request, Ino(inode.0), name, reply);
    }

    fn getlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: i32,
        pid: u32,
        reply: ReplyLock,
    ) {
        let lock = range_lock(owner, first, last, lock_type, pid);
        self.locks.test(request, Handle(handle.0), lock, reply);
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: i32,
        pid: u32,
        blocks: bool,
        reply: ReplyEmpty,
    ) {
        self.locks.set(
            request,
            Handle(handle.0),
            range_lock(owner, first, last, lock_type, pid),
            blocks,
            reply,
        );
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: i32,
        pid: u32,
        blocks: bool,
        reply: ReplyEmpty,
    ) {
        let whole = range_lock(owner, 0, LOCK_END, lock_type, pid);
        self.locks.set(
            request,
            Handle(handle.0),
            FileLock { family: LockFamily::Flock, ..whole },
            blocks,
            reply,
        );
    }
}

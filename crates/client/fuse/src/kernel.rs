//! One method for each request of the kernel's, which takes its arguments and hands it on.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use fuser::{
    BsdFileFlags, FileHandle, Filesystem, FopenFlags, INodeNo, InitFlags, KernelConfig, LockOwner,
    OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty,
    ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request,
    RequestId, TimeOrNow, WriteFlags,
};
use shoal_client::{Sought, for_call};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::meta::{NewNode, SetAttr};
use shoal_proto::{Caller, Entry, Errno, Kind};
use tokio::time::Instant;

use crate::backlog::Payload;
use crate::caller::Thread;
use crate::convert::{self, permissions};
use crate::dispatch::{Dispatcher, Opened, Reply, errno};
use crate::listing::OpenDirectory;
use crate::removed::{Walker, unless_gone};
use crate::volume::Volume;
use crate::write_calls::{Call, Changer, Sequel, WriteRequest, is_barrier};
use crate::{Runtimes, acl, inodes, locks, xattrs};

/// What we use if the kernel has it. Without any one of them the mount still works.
///
/// `FUSE_ATOMIC_O_TRUNC` is not wanted. The kernel would zero its own size and drop its pages some time
/// after our truncation, over what other threads have written since. Nor is `FUSE_ASYNC_DIO`: the pieces
/// of one long append would come side by side, and land in any order.
const WANTED: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_POSIX_LOCKS)
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_POSIX_ACL)
    // Or a new size would drop every page.
    .union(InitFlags::FUSE_EXPLICIT_INVAL_DATA)
    // A symlink never changes, and its id is never another's.
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    // Only a shard knows whether a default ACL takes the umask's place.
    .union(InitFlags::FUSE_DONT_MASK)
    // Shards clear the setuid and setgid bits, in the same record as the write or the chown.
    .union(InitFlags::FUSE_HANDLE_KILLPRIV)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    // `FUSE_HAS_SYNCFS`, for which fuser has no name. Without it the kernel keeps `syncfs` to itself.
    .union(InitFlags::from_bits_retain(1 << 44));

/// How many requests that no thread waits for, such as releases, may be unanswered at once.
const BACKGROUND_REQUESTS: u16 = 1024;

pub struct Kernel {
    names: Dispatcher,
    bytes: Dispatcher,
}

impl Kernel {
    pub fn new(volume: Arc<Volume>, runtimes: Runtimes) -> Self {
        let dispatcher = |runtime| Dispatcher { volume: volume.clone(), runtime };
        Self { names: dispatcher(runtimes.names), bytes: dispatcher(runtimes.bytes) }
    }

    fn make(
        &self,
        request: &Request,
        dir: INodeNo,
        name: &OsStr,
        node: Result<NewNode, Errno>,
        reply: ReplyEntry,
    ) {
        let name = convert::name(name);
        self.names.serve_change(request, reply, move |volume, walker| async move {
            volume
                .enter(walker.thread, volume.make(&walker.caller, (dir, name?), node?).await?)
                .await
        });
    }

    fn change_xattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        value: Option<Bytes>,
        flags: i32,
        reply: ReplyEmpty,
    ) {
        let (name, mode) = (xattrs::name(name), convert::xattr_mode(flags));
        let thread = request.pid();
        self.names.serve_change(request, reply, move |volume, Walker { caller, .. }| async move {
            let set = volume.set_xattr(&caller, thread, volume.file(inode), name?, value, mode?);
            unless_gone(set.await).map(drop)
        });
    }

    fn lock(
        &self,
        request: &Request,
        handle: FileHandle,
        lock: FileLock,
        blocks: bool,
        reply: ReplyEmpty,
    ) {
        let wait = blocks.then(|| self.names.volume.waits.begin(request.request_id()));
        let thread = request.pid();
        self.names.serve(reply, |volume| async move {
            let open = volume.files.get(handle)?;
            if lock.mode != LockMode::Exclusive && open.file.has_locks() {
                // Whoever this lets in must find what was stored under the lock.
                open.flush_stores().await?;
            }
            volume.await_closed_locks(&open).await;
            let locked = match lock.mode {
                LockMode::Unlocked => open.file.try_lock(lock).await,
                _ => volume.unless_fenced(thread, open.lock(thread, lock, wait)).await,
            };
            volume.lock_records.update(handle, Some(&open));
            match lock.mode {
                LockMode::Shared | LockMode::Exclusive if locked.is_ok() => {
                    volume.refresh(thread, &open).await
                }
                _ => locked,
            }
        });
    }
}

/// Settles a connection's limits, and those of `wanted` that the kernel has.
pub fn agree(config: &mut KernelConfig, wanted: InitFlags) -> io::Result<()> {
    let refused = |what| io::Error::other(format!("the kernel refused {what}"));
    config
        .add_capabilities(wanted & config.capabilities())
        .map_err(|_| refused("its own capabilities"))?;
    config.set_max_write(convert::IO_BYTES).map_err(|_| refused("large writes"))?;
    config.set_max_background(BACKGROUND_REQUESTS).map_err(|_| refused("a long queue"))?;
    Ok(())
}

fn range_lock(owner: LockOwner, first: u64, last: u64, lock_type: i32, pid: u32) -> FileLock {
    let mode = convert::lock_mode(lock_type);
    FileLock { family: LockFamily::Fcntl, mode, owner: owner.0, pid, first, last }
}

impl Filesystem for Kernel {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let mut agreed = WANTED & config.capabilities();
        let is_cached = !self.names.volume.kernel_cache.is_zero();
        // This has a cached read ask, once the attributes have run out.
        agreed.set(InitFlags::FUSE_AUTO_INVAL_DATA, is_cached);
        // Only on a read-only mount may a shared mapping use the pages of the file's own inode.
        agreed |= config.capabilities()
            & if is_cached {
                InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
            } else {
                InitFlags::FUSE_PASSTHROUGH
            };
        // That leaves room for an overlay on top of us.
        config.set_max_stack_depth(1).expect("the kernel allows two");
        agree(config, agreed)
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), fuser::Errno> {
        self.names.volume.waits.interrupt(request);
        Ok(())
    }

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = convert::name(name);
        self.names.serve_walker(request, reply, move |volume, walker| async move {
            volume.enter(walker.thread, volume.lookup(walker, (dir, name?)).await?).await
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, replies: u64) {
        self.names.volume.inodes.lock().forget(inode, replies);
        self.names.volume.page_cache().forget(inode, replies);
    }

    fn getattr(
        &self,
        request: &Request,
        inode: INodeNo,
        open: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        self.names.serve_walker(request, reply, move |volume, walker| async move {
            match open {
                Some(handle) => volume.revalidate(&walker, handle).await,
                None if volume.page_cache().is_probing(walker.thread) => {
                    volume.answer_probe(walker.thread, inode).await
                }
                None => {
                    let thread = walker.thread;
                    let found = volume.attributes(walker, inode).await?;
                    volume.send_size(thread, inode, found.attr.size).await;
                    Ok(found)
                }
            }
        });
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
        self.names.serve_change(request, reply, move |volume, mut walker| async move {
            // A root that lacks `CAP_FSETID` is as any other who has the descriptor.
            if kill_setuid && size.is_some() && handle.is_some() {
                walker.caller = walker.caller.squashed();
            }
            if size.is_some() {
                // It would pass the file's pages by, as an open would.
                inodes::plain(inode).ok_or(Errno::Stale)?;
            }
            let mut changed = volume.set_attr(&walker, inode, handle, set).await?;
            volume.send_change(walker.thread, inode, &mut changed.attr, size.is_some()).await;
            Ok(changed)
        });
    }

    fn readlink(&self, request: &Request, inode: INodeNo, reply: ReplyData) {
        self.names.serve_walker(request, reply, move |volume, walker| async move {
            // It may come in the midst of a call's second try, which must not be taken for a first.
            volume.walks.record(walker.thread, walker.trail);
            volume.client().read_link(&walker.caller, volume.file(inode)).await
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
        self.make(request, dir, name, convert::kind(mode).map(node), reply);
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
        self.make(request, dir, name, Ok(node), reply);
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
        self.make(request, dir, name, Ok(node), reply);
    }

    fn link(
        &self,
        request: &Request,
        inode: INodeNo,
        dir: INodeNo,
        name: &OsStr,
        reply: ReplyEntry,
    ) {
        let name = convert::name(name);
        self.names.serve_change(request, reply, move |volume, walker| async move {
            let linked = volume.link(&walker, volume.file(inode), (dir, name?)).await?;
            volume.enter(walker.thread, linked).await
        });
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = convert::name(name);
        self.names.serve_change(request, reply, move |volume, walker| async move {
            volume.unlink(&walker, &(dir, name?)).await
        });
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = convert::name(name);
        self.names.serve_change(request, reply, move |volume, walker| async move {
            volume.remove_dir(&walker, (dir, name?)).await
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
        let (name, to_name) = (convert::name(name), convert::name(to_name));
        self.names.serve_change(request, reply, move |volume, walker| async move {
            let mode = convert::rename_mode(flags)?;
            volume.rename(&walker, (dir, name?), (to_dir, to_name?), mode).await
        });
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let thread = request.pid();
        self.names.serve_caller(request, reply, move |volume, caller| async move {
            let open = volume.open(&caller, thread, inode, flags.0);
            volume.running.around_open(volume.client(), volume.file(inode), flags.0, open).await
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
        let name = convert::name(name);
        self.names.serve_change(request, reply, move |volume, walker| async move {
            let modes = (permissions(mode), permissions(umask));
            let (entry, opened) = volume.create(&walker, (dir, name?), modes, flags).await?;
            Ok((volume.enter(walker.thread, entry).await?, opened))
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        reader: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (uid, thread) = (request.uid().unwrap_or(Caller::NOBODY), request.pid());
        self.bytes.serve(reply, |volume| async move {
            let open = volume.files.get(handle)?;
            match reader {
                Some(_) => {
                    let asker = (|| volume.users.get(uid), thread);
                    let read = volume.long_reads.read(asker, &open, offset, size as usize);
                    open.around_read(offset..offset + u64::from(size), pin!(read)).await
                }
                // The page cache reads in nobody's name.
                None => {
                    volume.expect_stores(&open).await?;
                    open.fetch_pages(offset, size as usize).await
                }
            }
        });
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        origin: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let is_unprivileged = origin.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        let changer = Changer { thread: Thread::of(request), is_unprivileged };
        let (volume, thread) = (&self.bytes.volume, request.pid());
        let user = volume.users.get(request.uid().unwrap_or(Caller::NOBODY));
        let flags = flags.0;
        let earlier = volume.write_calls.resume(thread, Sequel { handle, offset, flags });
        let payload = Payload::take(&user, earlier.is_some(), volume.overflow.get(), bytes);
        self.bytes.serve(reply, |volume| async move {
            let open = volume.files.get(handle)?;
            let called = earlier.as_ref().and_then(Call::called).unwrap_or_else(Instant::now);
            let (bytes, _room) =
                volume.client().data().unless_hopeless(called, payload?.load()).await??;
            let (volume, open, bytes) = (&volume, &*open, &*bytes);
            let request =
                WriteRequest { volume, handle, open, user, thread, called, offset, bytes, flags };
            // An `async fn` holds a future that it is given twice over, so each wrapper would double this large one.
            let serve = pin!(request.serve(earlier));
            let write = volume.unless_fenced(thread, for_call(called, serve));
            changer.write(volume, open.file.id(), write).await.and(Ok(bytes.len() as u32))
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: i32,
        reply: ReplyEmpty,
    ) {
        let thread = Thread::of(request);
        self.names.serve(reply, |volume| async move {
            volume.allocate(thread, handle, offset, length, mode).await
        });
    }

    fn lseek(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        from: i64,
        whence: i32,
        reply: ReplyLseek,
    ) {
        // The kernel does the other kinds itself.
        let sought = if whence == libc::SEEK_HOLE { Sought::Hole } else { Sought::Data };
        self.names.serve(reply, |volume| async move {
            let Ok(from) = u64::try_from(from) else { return Ok(None) };
            volume.seek(handle, from, sought).await
        });
    }

    fn fsync(&self, request: &Request, _: INodeNo, it: FileHandle, _: bool, reply: ReplyEmpty) {
        let thread = request.pid();
        self.names.serve(reply, |volume| async move { volume.sync(thread, it).await });
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.names.serve(reply, |volume| async move { volume.sync_all().await });
    }

    fn flush(&self, _: &Request, _: INodeNo, handle: FileHandle, by: LockOwner, reply: ReplyEmpty) {
        self.names.serve(reply, |volume| async move { volume.flush(handle, by.0).await });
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
        self.names.serve(reply, |volume| async move {
            volume.running.release(handle);
            volume.release(handle).await
        });
    }

    fn opendir(&self, request: &Request, dir: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.names.serve_walker(request, reply, move |volume, walker| async move {
            volume.enter_directory(&walker, dir).await?;
            // We read nothing, and must get in though root is squashed.
            let opener =
                volume.moves.caller(walker.thread).map_or(walker.caller, |_| Caller::root());
            let directory = OpenDirectory::open(&volume, opener, volume.file(dir)).await?;
            let handle = volume.directories.insert(directory.into());
            Ok(Opened { handle, flags: FopenFlags::empty(), backing_id: None })
        });
    }

    fn ioctl(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        flags: fuser::IoctlFlags,
        command: u32,
        argument: &[u8],
        _room: u32,
        reply: fuser::ReplyIoctl,
    ) {
        let is_scan = matches!(command, shoal_scan::ioctl::BEGIN | shoal_scan::ioctl::READ);
        if !is_scan || !flags.contains(fuser::IoctlFlags::FUSE_IOCTL_DIR) {
            return reply.error(fuser::Errno::ENOTTY);
        }
        let (thread, argument) = (request.pid(), argument.to_vec());
        self.names.serve_caller(request, reply, move |volume, caller| async move {
            volume.scan((&caller, thread), handle, command, &argument).await
        });
    }

    fn readdir(
        &self,
        request: &Request,
        dir: INodeNo,
        handle: FileHandle,
        position: u64,
        mut page: ReplyDirectory,
    ) {
        let volume = self.names.volume.clone();
        let (thread, uid) = (request.pid(), request.uid().unwrap_or(Caller::NOBODY));
        self.names.run(async move {
            let filled = async {
                let directory = volume.directories.get(handle)?;
                let add = |name: &[u8], Entry { file, kind }, next| {
                    volume.listed.note(thread, uid, volume.file(dir), name);
                    page.add(
                        INodeNo(file.0),
                        next,
                        convert::file_type(kind),
                        OsStr::from_bytes(name),
                    )
                };
                directory.lock().await.read(volume.client(), position, add).await
            };
            match filled.await {
                Ok(()) => page.ok(),
                Err(error) => page.error(errno(error)),
            }
        });
    }

    /// Every change to a directory was synced before it was acknowledged.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, it: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        reply.send(self.names.volume.directories.remove(it).map(drop));
    }

    fn statfs(&self, request: &Request, inode: INodeNo, reply: ReplyStatfs) {
        self.names.serve_walker(request, reply, move |volume, walker| async move {
            volume.client().statistics(&walker.caller, volume.file(inode)).await
        });
    }

    fn getxattr(
        &self,
        request: &Request,
        inode: INodeNo,
        name: &OsStr,
        room: u32,
        reply: ReplyXattr,
    ) {
        if let Some(kind) = acl::kind(name.as_bytes()) {
            return self.names.serve_walker(request, reply, move |volume, walker| async move {
                let list = volume.acl(walker, inode, kind).await?;
                xattrs::fit(acl::encode(&list.ok_or(Errno::NoAttribute)?), room)
            });
        }
        match xattrs::name(name) {
            Ok(name) => self.names.serve_walker(request, reply, move |volume, walker| async move {
                volume.xattr(&walker, inode, &name, room).await
            }),
            Err(error) => reply.send(Err(error)),
        }
    }

    fn listxattr(&self, request: &Request, inode: INodeNo, room: u32, reply: ReplyXattr) {
        self.names.serve_walker(request, reply, move |volume, walker| async move {
            xattrs::fit(volume.xattr_names(&walker, inode).await?, room)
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
        self.change_xattr(request, inode, name, Some(Bytes::copy_from_slice(value)), flags, reply);
    }

    fn removexattr(&self, request: &Request, inode: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        if is_barrier(name) {
            let volume = &self.names.volume;
            volume.write_calls.end_all_in(volume.file(inode));
            return reply.send(Err(Errno::Unsupported));
        }
        self.change_xattr(request, inode, name, None, libc::XATTR_REPLACE, reply);
    }

    fn getlk(
        &self,
        _: &Request,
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
        self.names.serve(reply, |volume| async move {
            let open = volume.files.get(handle)?;
            volume.await_closed_locks(&open).await;
            let conflict = open.test_lock(lock).await?;
            Ok(conflict.map_or(FileLock { mode: LockMode::Unlocked, ..lock }, |held| held.lock))
        });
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
        self.lock(request, handle, range_lock(owner, first, last, lock_type, pid), blocks, reply);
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
        let whole = range_lock(owner, 0, locks::END, lock_type, pid);
        self.lock(request, handle, FileLock { family: LockFamily::Flock, ..whole }, blocks, reply);
    }
}

//! A mount without a kernel, so that one machine can carry thousands of them.
//!
//! The daemon's own code answers, and only the kernel's part is modelled: which requests it makes of
//! a system call, and under which of its locks. That is a Linux of 6.12 or later, and a mount with
//! the default options. The daemon checks all permissions anyway, and symlinks are not followed.
//!
//! Most of a kernel's requests are steps along a path that the client has cached, and the servers
//! never hear of those. The model leaves them out, as one thread stands in for hundreds of nodes.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use fuser::{FileAttr, FileHandle, FileType, INodeNo};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use parking_lot::Mutex;
use shoal_client::{Client, Manner};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::meta::{NewNode, RenameMode, SetAttr, SetTime};
use shoal_proto::{Caller, Errno, HashMap, Kind, Name};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, RwLockWriteGuard};

use crate::inodes::Place;
use crate::listing::OpenDirectory;
use crate::removed::Walker;
use crate::threads::{Activity, Aim, PathCall, Purpose, Threads};
use crate::users::User;
use crate::volume::Volume;
use crate::{Options, convert, locks};

/// System calls by one job, with paths from the file system's root. Any number may be under way.
pub struct ModelMount {
    node: Arc<Node>,
    caller: Caller,
}

/// The daemon and the kernel, which all jobs on a node share.
struct Node {
    volume: Volume,
    threads: Arc<ModelThreads>,
    last_thread: AtomicU32,
    /// The names that the kernel has an inode for. It asks about them again, but without a lock.
    /// Each has the inode that its last lookup found.
    dentries: Mutex<HashMap<Place, Option<INodeNo>>>,
    /// The kernel's `i_rwsem` of each inode.
    locks: Mutex<HashMap<INodeNo, Arc<RwLock<()>>>>,
    /// Held by a rename from one directory to another.
    renaming: tokio::sync::Mutex<()>,
    convoy: Convoy,
}

/// Threads that walk one path for one aim wait for the same requests, which the client sends only
/// once. So one walks ahead, and the others follow through the cache.
#[derive(Default)]
struct Convoy {
    route: Mutex<(String, Option<Aim>)>,
    leader: RwLock<()>,
}

impl Convoy {
    /// Waits for a thread that is ahead on this route. If none is on any, the caller gets the lead.
    async fn join(&self, path: &str, aim: Option<Aim>) -> Option<RwLockWriteGuard<'_, ()>> {
        if let Ok(lead) = self.leader.try_write() {
            let mut route = self.route.lock();
            path.clone_into(&mut route.0);
            route.1 = aim;
            return Some(lead);
        }
        if matches!(&*self.route.lock(), route if route.0 == path && route.1 == aim) {
            drop(self.leader.read().await);
        }
        None
    }
}

/// An open file of a [`ModelMount`].
pub struct Descriptor {
    inode: INodeNo,
    handle: FileHandle,
    flags: i32,
}

/// What `/proc` would tell of each system call that is under way.
#[derive(Default)]
pub(crate) struct ModelThreads(Mutex<HashMap<u32, (Purpose, Option<PathCall>)>>);

impl Threads for ModelThreads {
    fn purpose(&self, thread: u32) -> Option<Purpose> {
        Some(self.0.lock()[&thread].0)
    }

    fn has_path(&self, thread: u32) -> Option<bool> {
        Some(self.0.lock().get(&thread).is_none_or(|shown| shown.1.is_some()))
    }

    fn is_in(&self, _: u32, _: Activity) -> Option<bool> {
        Some(false)
    }

    fn may_write(&self, _: Arc<User>, _: u32, _: (u32, u32)) -> BoxFuture<'static, bool> {
        Box::pin(ready(true))
    }

    fn path_calls(&self, _: Arc<User>, threads: Vec<u32>) -> BoxFuture<'static, Vec<PathCall>> {
        let calls = self.0.lock();
        Box::pin(ready(threads.iter().filter_map(|it| calls.get(it)?.1.clone()).collect()))
    }
}

impl ModelMount {
    pub fn new(client: Client, caller: Caller) -> Self {
        let threads = Arc::new(ModelThreads::default());
        let volume = Volume::new(&Options::default(), threads.clone());
        volume.client.get_or_init(|| client);
        volume.page_cache.get_or_init(Arc::default);
        let (last_thread, dentries, locks, renaming, convoy) = Default::default();
        Self {
            node: Arc::new(Node {
                volume,
                threads,
                last_thread,
                dentries,
                locks,
                renaming,
                convoy,
            }),
            caller,
        }
    }

    /// The same mount, as another caller uses it.
    pub fn for_caller(&self, caller: Caller) -> Self {
        Self { node: self.node.clone(), caller }
    }

    pub async fn mkdir(&self, path: &str, mode: u16) -> Result<(), Errno> {
        self.call(async |call| {
            let (place, _lock) = call.lock_parent(path).await?;
            call.expect_vacant(&place).await?;
            call.check(place.0).await?;
            let node = NewNode::new(Kind::Directory, mode);
            self.node.volume.make(&call.walker().caller, place.clone(), node).await?;
            self.node.dentries.lock().insert(place, None);
            Ok(())
        })
        .await
    }

    pub async fn rmdir(&self, path: &str) -> Result<(), Errno> {
        self.call(async |call| {
            let (place, _lock) = call.lock_parent(path).await?;
            call.ask(&place).await?;
            call.check(place.0).await?;
            self.node.volume.remove_dir(&call.walker(), place.clone()).await?;
            self.node.dentries.lock().remove(&place);
            Ok(())
        })
        .await
    }

    pub async fn unlink(&self, path: &str) -> Result<(), Errno> {
        self.call(async |call| {
            let (place, _lock) = call.lock_parent(path).await?;
            let found = call.ask(&place).await?;
            call.check(place.0).await?;
            self.node.volume.unlink(&call.walker(), &place).await?;
            self.node.volume.inodes.lock().forget(found.ino, u64::MAX);
            self.node.dentries.lock().remove(&place);
            Ok(())
        })
        .await
    }

    pub async fn rename(&self, path: &str, to: &str) -> Result<(), Errno> {
        self.call(async |call| {
            let (from, to) = (call.walk_to_parent(path).await?, call.walk_to_parent(to).await?);
            let _across = match from.0 == to.0 {
                true => None,
                false => Some((
                    self.node.renaming.lock().await,
                    self.node.lock(to.0).write_owned().await,
                )),
            };
            let _lock = self.node.lock(from.0).write_owned().await;
            call.ask(&from).await?;
            let replaced = call.find(&to).await?.filter(|it| it.kind != FileType::Directory);
            call.check(from.0).await?;
            call.check(to.0).await?;
            let walker = call.walker();
            self.node.volume.rename(&walker, from.clone(), to.clone(), RenameMode::Replace).await?;
            replaced.inspect(|it| self.node.volume.inodes.lock().forget(it.ino, u64::MAX));
            self.node.dentries.lock().remove(&from);
            self.node.dentries.lock().insert(to, None);
            Ok(())
        })
        .await
    }

    pub async fn link(&self, path: &str, to: &str) -> Result<(), Errno> {
        self.call(async |call| {
            let source = call.walk(path).await?;
            let place = call.walk_to_parent(to).await?;
            let _lock = self.node.lock(place.0).write_owned().await;
            call.expect_vacant(&place).await?;
            call.check(place.0).await?;
            if source.kind == FileType::Directory {
                return Err(Errno::NotPermitted);
            }
            let _source_lock = self.node.lock(source.ino).write_owned().await;
            let file = self.node.volume.file(source.ino);
            self.node.volume.link(&call.walker(), file, place.clone()).await?;
            self.node.dentries.lock().insert(place, None);
            Ok(())
        })
        .await
    }

    /// As `chmod`, `truncate` and their like.
    pub async fn set_attr(&self, path: &str, set: SetAttr) -> Result<(), Errno> {
        self.call(async |call| {
            let inode = call.walk(path).await?.ino;
            if set.size.is_some() {
                call.check(inode).await?;
            }
            let _lock = self.node.lock(inode).write_owned().await;
            self.node.volume.set_attr(&call.walker(), inode, None, set.clone()).await.map(drop)
        })
        .await
    }

    pub async fn lstat(&self, path: &str) -> Result<FileAttr, Errno> {
        self.call(async |call| {
            call.show_path(path, Aim::Look);
            call.attributes(call.walk(path).await?.ino, Purpose::Stat).await
        })
        .await
    }

    pub async fn fstat(&self, file: &Descriptor) -> Result<FileAttr, Errno> {
        self.call(async |call| call.attributes(file.inode, Purpose::Stat).await).await
    }

    /// As `opendir`, which includes an `fstat`, and `readdir` to the end. Leaves out `.` and `..`.
    pub async fn list(&self, path: &str) -> Result<Vec<Name>, Errno> {
        self.call(async |call| {
            call.show_path(path, Aim::Look);
            let dir = call.walk(path).await.and_then(directory)?;
            call.check(dir).await?;
            let (opener, file) = (call.walker().caller, self.node.volume.file(dir));
            let mut open = OpenDirectory::open(&self.node.volume, opener, file).await?;
            call.attributes(dir, Purpose::Stat).await?;
            let (_lock, mut names) = (self.node.lock(dir).read_owned().await, Vec::new());
            let take = |name: &[u8], _, _| {
                names.extend(Name::new(name).ok());
                false
            };
            open.read(self.node.volume.client(), 0, take).await.and(Ok(names))
        })
        .await
    }

    /// As `open(2)`. `mode` is after the umask.
    pub async fn open(&self, path: &str, flags: i32, mode: u16) -> Result<Descriptor, Errno> {
        self.call(async |call| {
            call.show_path(path, Aim::of_open(flags));
            if flags & libc::O_CREAT == 0 {
                return call.open_existing(call.walk(path).await?, flags).await;
            }
            let (place, is_exclusive) =
                (call.walk_to_parent(path).await?, flags & libc::O_EXCL != 0);
            if !is_exclusive && self.node.dentries.lock().contains_key(&place) {
                call.show(|shown| shown.0 = Purpose::Recheck);
                if let Some(found) = call.find(&place).await? {
                    return call.open_existing(found, flags).await;
                }
            }
            let lock = self.node.lock(place.0).write_owned().await;
            call.check(place.0).await?;
            if !self.node.dentries.lock().contains_key(&place) {
                let purpose = if is_exclusive { Purpose::ExclusiveCreate } else { Purpose::Create };
                call.show(|shown| shown.0 = purpose);
            }
            if let Some(found) = call.find(&place).await? {
                drop(lock);
                return call.open_existing(found, flags).await;
            }
            let (inode, opened) =
                self.node.volume.create(&call.walker(), place.clone(), (mode, 0), flags).await?;
            self.node.dentries.lock().insert(place, None);
            drop(lock);
            let file = Descriptor { inode: inode.attr.ino, handle: opened.handle, flags };
            let checked = call.check(file.inode).await;
            call.end_open(file, checked).await
        })
        .await
    }

    /// One request's worth, as a `pread` that comes back short.
    pub async fn read(&self, file: &Descriptor, offset: u64, len: u32) -> Result<Bytes, Errno> {
        let open = self.node.volume.files.get(file.handle)?;
        open.file.read(offset, len.min(convert::IO_BYTES) as usize).await
    }

    pub async fn write(&self, file: &Descriptor, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        let (open, step) = (self.node.volume.files.get(file.handle)?, convert::IO_BYTES as usize);
        let called = tokio::time::Instant::now();
        for (offset, piece) in (offset..).step_by(step).zip(bytes.chunks(step)) {
            open.write(Manner::Plain, offset, piece, file.flags).await?;
        }
        open.end_write(called, file.flags).await
    }

    pub async fn ftruncate(&self, file: &Descriptor, size: u64) -> Result<(), Errno> {
        self.call(async |call| call.truncate(file.inode, Some(file.handle), size).await).await
    }

    /// As `flock` with `LOCK_EX | LOCK_NB`.
    pub async fn try_flock(&self, file: &Descriptor) -> Result<(), Errno> {
        self.call(async |call| {
            let (family, mode, owner) = (LockFamily::Flock, LockMode::Exclusive, file.handle.0);
            let lock = FileLock { family, mode, owner, pid: 0, first: 0, last: locks::END };
            let open = self.node.volume.files.get(file.handle)?;
            open.lock(call.thread, lock, None).await?;
            self.node.volume.refresh(call.thread, &open).await
        })
        .await
    }

    pub async fn close(&self, file: Descriptor) -> Result<(), Errno> {
        let flushed = self.node.volume.flush(file.handle, 0).await;
        let _unheard = self.node.volume.release(file.handle).await;
        flushed
    }

    /// Runs a system call on a thread of its own. The kernel tries once more after `ESTALE`.
    async fn call<T>(&self, body: impl AsyncFn(&Call) -> Result<T, Errno>) -> Result<T, Errno> {
        let thread = self.node.last_thread.fetch_add(1, Ordering::Relaxed);
        let call = Call { node: &self.node, caller: &self.caller, thread };
        self.node.threads.0.lock().insert(call.thread, (Purpose::Stat, None));
        let mut is_second_try = false;
        loop {
            match body(&call).await {
                Err(Errno::Stale) if !is_second_try => is_second_try = true,
                result => return result,
            }
        }
    }
}

impl Node {
    fn lock(&self, inode: INodeNo) -> Arc<RwLock<()>> {
        self.locks.lock().entry(inode).or_default().clone()
    }
}

/// A system call that is under way.
struct Call<'a> {
    node: &'a Node,
    caller: &'a Caller,
    thread: u32,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.node.threads.0.lock().remove(&self.thread);
        self.node.volume.walks.take(self.thread);
    }
}

impl Call<'_> {
    /// Begins a request, as `dispatch` does.
    fn walker(&self) -> Walker {
        let Self { node, caller, thread } = *self;
        Walker { caller: caller.clone(), thread, trail: node.volume.walks.take(thread) }
    }

    fn show(&self, change: impl FnOnce(&mut (Purpose, Option<PathCall>))) {
        change(self.node.threads.0.lock().get_mut(&self.thread).expect("it is under way"));
    }

    fn show_path(&self, path: &str, aim: Aim) {
        self.show(|shown| shown.1 = Some(PathCall { path: path.into(), aim }));
    }

    /// A `GETATTR`.
    async fn attributes(&self, inode: INodeNo, purpose: Purpose) -> Result<FileAttr, Errno> {
        self.show(|shown| shown.0 = purpose);
        Ok(Box::pin(self.node.volume.attributes(self.walker(), inode)).await?.attr)
    }

    /// The kernel's check of a permission.
    async fn check(&self, inode: INodeNo) -> Result<(), Errno> {
        if self.node.volume.client().has_access_cached(self.node.volume.file(inode)) {
            return Ok(());
        }
        self.attributes(inode, Purpose::Step).await.map(drop)
    }

    /// A `LOOKUP`.
    async fn ask(&self, place: &Place) -> Result<FileAttr, Errno> {
        let found = Box::pin(self.node.volume.lookup(self.walker(), place.clone())).await;
        let mut dentries = self.node.dentries.lock();
        match &found {
            Ok(found) => dentries.insert(place.clone(), Some(found.attr.ino)),
            Err(_) => dentries.remove(place),
        };
        Ok(found?.attr)
    }

    async fn find(&self, place: &Place) -> Result<Option<FileAttr>, Errno> {
        match self.ask(place).await {
            Err(Errno::NotFound) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn expect_vacant(&self, place: &Place) -> Result<(), Errno> {
        self.find(place).await?.map_or(Ok(()), |_| Err(Errno::Exists))
    }

    /// One step of a path. A name that is new to the kernel waits for its directory's changes.
    async fn step(&self, place: &Place) -> Result<FileAttr, Errno> {
        let is_new = !self.node.dentries.lock().contains_key(place);
        let _lock = if is_new { Some(self.node.lock(place.0).read_owned().await) } else { None };
        self.show(|(purpose, call)| {
            let is_read = call.as_ref().is_some_and(|call| call.aim == Aim::Read);
            *purpose = if is_read { Purpose::Read } else { Purpose::Stat };
        });
        self.ask(place).await
    }

    async fn walk_to_parent(&self, path: &str) -> Result<Place, Errno> {
        let (above, last) = split_last(path).ok_or(Errno::Exists)?;
        let aim = self.node.threads.0.lock()[&self.thread].1.as_ref().map(|call| call.aim);
        // From the step into the parent the daemon prefetches each thread's own name, if that is to be looked up.
        let dir = match split_last(above).filter(|_| aim != Some(Aim::CreateNew)) {
            None => self.walk_in_convoy(above, aim).await?,
            Some((above, parent)) => {
                let place = (self.walk_in_convoy(above, aim).await?, Name::new(parent)?);
                // The daemon must see where a thread is going to queue.
                let may_queue = !matches!(aim, Some(Aim::Look | Aim::Read));
                match self.cached_directory(&place).filter(|_| !may_queue) {
                    Some(dir) => dir,
                    None => self.enter(&place).await?,
                }
            }
        };
        Ok((dir, Name::new(last)?))
    }

    async fn walk_in_convoy(&self, path: &str, aim: Option<Aim>) -> Result<INodeNo, Errno> {
        let (_lead, mut dir) = (self.node.convoy.join(path, aim).await, INodeNo::ROOT);
        self.check(dir).await?;
        for name in path.split('/').filter(|name| !name.is_empty()) {
            let place = (dir, Name::new(name)?);
            dir = match self.cached_directory(&place) {
                Some(dir) => dir,
                None => self.enter(&place).await?,
            };
        }
        Ok(dir)
    }

    /// Steps into a directory, and checks that it may be searched.
    async fn enter(&self, place: &Place) -> Result<INodeNo, Errno> {
        let dir = self.step(place).await.and_then(directory)?;
        self.check(dir).await.and(Ok(dir))
    }

    /// What [`Self::enter`] would give, if it would send nothing and find what it found last time.
    fn cached_directory(&self, place: &Place) -> Option<INodeNo> {
        let (volume, known) = (&self.node.volume, (*self.node.dentries.lock().get(place)?)?);
        let (client, parent, dir) = (volume.client(), volume.file(place.0), volume.file(known));
        if !(client.has_access_cached(dir) && client.is_cached(parent, &place.1)) {
            return None;
        }
        let entry = pin!(client.lookup(self.caller, parent, &place.1)).now_or_never()?.ok()?;
        ((entry.file, entry.kind) == (dir, Kind::Directory)).then_some(known)
    }

    async fn walk(&self, path: &str) -> Result<FileAttr, Errno> {
        if path.bytes().all(|byte| byte == b'/') {
            return Ok(convert::bare_attributes(
                self.node.volume.file(INodeNo::ROOT),
                Kind::Directory,
            ));
        }
        self.step(&self.walk_to_parent(path).await?).await
    }

    /// Queues for the directory in which `path` is to be made or removed.
    async fn lock_parent(&self, path: &str) -> Result<(Place, OwnedRwLockWriteGuard<()>), Errno> {
        self.show_path(path, Aim::Change);
        let place = self.walk_to_parent(path).await?;
        let lock = self.node.lock(place.0).write_owned().await;
        Ok((place, lock))
    }

    async fn open_existing(&self, found: FileAttr, flags: i32) -> Result<Descriptor, Errno> {
        if flags & libc::O_EXCL != 0 {
            return Err(Errno::Exists);
        }
        self.check(found.ino).await?;
        let (caller, sent) = (self.walker().caller, flags & !(libc::O_CREAT | libc::O_TRUNC));
        let opened = Box::pin(self.node.volume.open(&caller, self.thread, found.ino, sent)).await?;
        let file = Descriptor { inode: found.ino, handle: opened.handle, flags };
        if flags & libc::O_TRUNC == 0 {
            return Ok(file);
        }
        self.end_open(file, self.truncate(found.ino, None, 0).await).await
    }

    /// An open whose last step has failed releases its handle.
    async fn end_open(
        &self,
        file: Descriptor,
        last_step: Result<(), Errno>,
    ) -> Result<Descriptor, Errno> {
        match last_step {
            Ok(()) => Ok(file),
            Err(errno) => self.node.volume.release(file.handle).await.and(Err(errno)),
        }
    }

    /// The `SETATTR` of an `ftruncate`, or without a handle that of `O_TRUNC`.
    async fn truncate(
        &self,
        inode: INodeNo,
        handle: Option<FileHandle>,
        size: u64,
    ) -> Result<(), Errno> {
        let set = SetAttr { size: Some(size), modified: Some(SetTime::Now), ..SetAttr::default() };
        let _lock = self.node.lock(inode).write_owned().await;
        Box::pin(self.node.volume.set_attr(&self.walker(), inode, handle, set)).await.map(drop)
    }
}

/// The path of the parent, and the last name. `None` for the root.
fn split_last(path: &str) -> Option<(&str, &str)> {
    let path = path.trim_end_matches('/');
    (!path.is_empty()).then(|| path.rsplit_once('/').unwrap_or(("", path)))
}

fn directory(found: FileAttr) -> Result<INodeNo, Errno> {
    (found.kind == FileType::Directory).then_some(found.ino).ok_or(Errno::NotDirectory)
}

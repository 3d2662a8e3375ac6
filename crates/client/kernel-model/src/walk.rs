//! How a system call walks its path, and under which of the kernel's locks.

use std::pin::pin;
use std::sync::Arc;

use futures_util::FutureExt;
use parking_lot::Mutex;
use shoal_proto::{Caller, Errno, Kind, Name, Rights};
use shoal_vfs::Vfs;
use shoal_vfs::ports::{Intent, PathCall, Purpose};
use tokio::sync::{RwLock, RwLockWriteGuard};

use crate::inode::Inode;
use crate::requests::KernelThread;

/// Most of a kernel's requests are steps along a path that the client has cached, and the servers never hear of
/// those. A load generator leaves them out, as one thread stands in for hundreds of nodes.
///
/// Threads that walk one path for one intent wait for the same requests, which the client sends only once. So one
/// walks ahead, and the others follow through the cache.
#[derive(Default)]
pub struct Shortcuts {
    route: Mutex<(String, Option<Intent>)>,
    leader: RwLock<()>,
}

impl Shortcuts {
    /// Waits for a thread that is ahead on this route. If none is on any, the caller gets the lead.
    async fn join(&self, path: &str, intent: Option<Intent>) -> Option<RwLockWriteGuard<'_, ()>> {
        if let Ok(lead) = self.leader.try_write() {
            let mut route = self.route.lock();
            path.clone_into(&mut route.0);
            route.1 = intent;
            return Some(lead);
        }
        if matches!(&*self.route.lock(), route if route.0 == path && route.1 == intent) {
            drop(self.leader.read().await);
        }
        None
    }
}

/// A system call that is under way.
pub struct Call<'a> {
    pub kernel: KernelThread<'a>,
    pub vfs: &'a Vfs,
    pub caller: &'a Caller,
    /// Where its paths start.
    pub start: &'a Arc<Inode>,
    pub shortcuts: Option<&'a Shortcuts>,
}

impl Call<'_> {
    pub fn show_path(&self, path: &str, intent: Intent) {
        self.kernel.task(|it| it.path = Some(PathCall { path: path.into(), intent }));
    }

    /// The kernel's check of a permission. The daemon makes all checks anyway, so the model refuses nothing.
    pub async fn check(&self, inode: &Inode) -> Result<(), Errno> {
        self.check_for(inode, Purpose::Step).await
    }

    pub async fn find(&self, dir: &Inode, name: &Name) -> Result<Option<Arc<Inode>>, Errno> {
        match self.kernel.lookup(dir, name).await {
            Err(Errno::NotFound) => dir.check_alive().and(Ok(None)),
            found => found.map(Some),
        }
    }

    /// Takes the lock of a directory that the call has walked into. No shortcut leaves that walk's last check out, by
    /// which the daemon sees the queue. Threads that were woken together all get that far, as they do on their cores.
    pub async fn queue_for<'d>(&self, dir: &'d Inode) -> Result<RwLockWriteGuard<'d, ()>, Errno> {
        if self.shortcuts.is_some() {
            self.kernel.getattr(dir, Purpose::Walk).await?;
        }
        tokio::task::yield_now().await;
        Ok(dir.lock.write().await)
    }

    /// Before a name is made. The caller has the directory's lock.
    pub async fn expect_vacant(&self, dir: &Inode, name: &Name) -> Result<(), Errno> {
        self.find(dir, name).await?.map_or(Ok(()), |_| Err(Errno::Exists))?;
        self.check(dir).await
    }

    pub async fn walk(&self, path: &str) -> Result<Arc<Inode>, Errno> {
        if split_last(path).is_none() {
            return Ok(self.start.clone());
        }
        let (dir, name) = self.walk_to_parent(path).await?;
        self.step(&dir, &name).await
    }

    pub async fn walk_to_parent(&self, path: &str) -> Result<(Arc<Inode>, Name), Errno> {
        let (above, last) = split_last(path).ok_or(Errno::Exists)?;
        let intent = self.intent();
        // From the step into the parent the daemon prefetches each thread's own name, if that is to be looked up.
        // Those that are about to write would wait for the first one's answer, which tells whether the parent has split.
        let is_writer = !matches!(
            intent,
            None | Some(Intent::Look | Intent::Open(Rights::READ) | Intent::Change)
        );
        let dir = match split_last(above).filter(|_| !is_writer) {
            None => self.walk_together(above).await?,
            Some((above, parent)) => {
                let (above, parent) = (self.walk_together(above).await?, Name::new(parent)?);
                // The daemon must see where a thread is going to queue.
                let may_queue = !matches!(intent, Some(Intent::Look | Intent::Open(_)));
                match self.cached_directory(&above, &parent).filter(|_| !may_queue) {
                    Some(dir) => dir,
                    None => self.enter(&above, &parent).await?,
                }
            }
        };
        Ok((dir, Name::new(last)?))
    }

    async fn walk_together(&self, path: &str) -> Result<Arc<Inode>, Errno> {
        let _lead = match self.shortcuts {
            Some(shortcuts) => shortcuts.join(path, self.intent()).await,
            None => None,
        };
        let mut dir = self.start.clone();
        self.check_for(&dir, Purpose::Walk).await?;
        for name in path.split('/').filter(|name| !name.is_empty()) {
            let name = Name::new(name)?;
            dir = match self.cached_directory(&dir, &name) {
                Some(dir) => dir,
                None => self.enter(&dir, &name).await?,
            };
        }
        Ok(dir)
    }

    /// Steps into a directory, and checks that it may be searched.
    async fn enter(&self, parent: &Inode, name: &Name) -> Result<Arc<Inode>, Errno> {
        let dir = self.step(parent, name).await.and_then(directory)?;
        self.check_for(&dir, Purpose::Walk).await.and(Ok(dir))
    }

    /// One step of a path. A name that is new to the kernel waits for its directory's changes.
    async fn step(&self, dir: &Inode, name: &Name) -> Result<Arc<Inode>, Errno> {
        let _lock = if dir.child(name).is_none() { Some(dir.lock.read().await) } else { None };
        let purpose = if let Some(Intent::Open(it)) = self.intent() {
            Purpose::Open(it)
        } else {
            Purpose::Stat
        };
        self.kernel.task(|it| it.purpose = purpose);
        self.kernel.lookup(dir, name).await
    }

    async fn check_for(&self, inode: &Inode, mut purpose: Purpose) -> Result<(), Errno> {
        if self.shortcuts.is_some() {
            if self.vfs.client().has_access_cached(self.vfs.file(inode.ino)) {
                return Ok(());
            }
            // The daemon would only make sure that the name which it has just given is still right.
            purpose = Purpose::Step;
        }
        self.kernel.getattr(inode, purpose).await.map(drop)
    }

    /// What [`Self::enter`] would give, if it would send nothing and find what it found last time.
    fn cached_directory(&self, parent: &Inode, name: &Name) -> Option<Arc<Inode>> {
        let (client, known) = (self.vfs.client(), self.shortcuts.and_then(|_| parent.child(name))?);
        let (parent, dir) = (self.vfs.file(parent.ino), self.vfs.file(known.ino));
        if !(client.has_access_cached(dir) && client.is_cached(parent, name)) {
            return None;
        }
        let entry = pin!(client.lookup(self.caller, parent, name)).now_or_never()?.ok()?;
        ((entry.file, entry.kind) == (dir, Kind::Directory)).then_some(known)
    }

    fn intent(&self) -> Option<Intent> {
        self.kernel.task(|it| it.path.as_ref().map(|call| call.intent))
    }
}

pub fn directory(found: Arc<Inode>) -> Result<Arc<Inode>, Errno> {
    (found.kind == Kind::Directory).then_some(found).ok_or(Errno::NotDirectory)
}

/// The path of the parent, and the last name. `None` for the start itself.
fn split_last(path: &str) -> Option<(&str, &str)> {
    let path = path.trim_end_matches('/');
    (!path.is_empty()).then(|| path.rsplit_once('/').unwrap_or(("", path)))
}

//! The kernel's inodes, with their names, sizes and pages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use shoal_proto::{Errno, HashMap, Kind, Name, Timestamp};
use shoal_vfs::ports::{CachedStat, Owner};
use shoal_vfs::{Ino, Stat, Vfs, WHOLE_FILE};
use tokio::sync::RwLock;

const PAGE_BYTES: u64 = 4096;

/// Locked while it is being fetched.
type Page = Arc<tokio::sync::Mutex<Option<Vec<u8>>>>;

#[derive(Default)]
pub struct InodeCache {
    vfs: OnceLock<Weak<Vfs>>,
    all: Mutex<HashMap<Ino, Weak<Inode>>>,
    /// Orders requests and changes of attributes, as `attr_version` does.
    clock: AtomicU64,
}

/// When a request was made, by [`InodeCache::now`].
#[derive(Clone, Copy)]
pub struct Asked(u64);

/// Its name, its descriptors and the calls that have found it keep it. Then the daemon is told to forget it.
pub struct Inode {
    pub ino: Ino,
    pub kind: Kind,
    /// `i_rwsem`
    pub lock: RwLock<()>,
    cache: Arc<InodeCache>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    lookups: u64,
    /// A reply to a request from before this is discarded.
    changed_at: u64,
    size: u64,
    links: u32,
    owner: Owner,
    changed: Timestamp,
    /// During a truncation no other reply's attributes are taken.
    is_size_unstable: bool,
    /// A directory that the kernel takes for removed.
    is_dead: bool,
    /// The kernel asks about these again, but without a lock.
    children: HashMap<Name, Arc<Inode>>,
    pages: BTreeMap<u64, Page>,
}

impl InodeCache {
    pub fn attach(&self, vfs: &Arc<Vfs>) {
        self.vfs.get_or_init(|| Arc::downgrade(vfs));
    }

    pub fn vfs(&self) -> Result<Arc<Vfs>, Errno> {
        self.vfs.get().and_then(Weak::upgrade).ok_or(Errno::Io)
    }

    pub fn now(&self) -> Asked {
        Asked(self.clock.load(Relaxed))
    }

    pub fn get(&self, ino: Ino) -> Option<Arc<Inode>> {
        self.all.lock().get(&ino)?.upgrade()
    }

    /// Counts a reply that names an inode. One that is new to the kernel takes `stat` whatever its age.
    pub fn enter(self: &Arc<Self>, stat: &Stat) -> Arc<Inode> {
        let mut all = self.all.lock();
        let inode = all.get(&stat.ino).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (ino, kind, (lock, state)) = (stat.ino, stat.kind, Default::default());
            let inode = Arc::new(Inode { ino, kind, lock, cache: self.clone(), state });
            inode.state.lock().take(stat, 0);
            all.insert(ino, Arc::downgrade(&inode));
            inode
        });
        inode.state.lock().lookups += 1;
        inode
    }

    fn tick(&self) -> u64 {
        self.clock.fetch_add(1, Relaxed) + 1
    }
}

impl State {
    /// Returns whether the size has changed.
    fn take(&mut self, stat: &Stat, now: u64) -> bool {
        (self.changed_at, self.links, self.changed) = (now, stat.links, stat.changed);
        self.owner = (stat.uid, stat.gid, stat.mode);
        std::mem::replace(&mut self.size, stat.size) != stat.size
    }
}

impl Inode {
    pub fn child(&self, name: &Name) -> Option<Arc<Self>> {
        self.state.lock().children.get(name).cloned()
    }

    /// Returns what had the name.
    pub fn set_child(&self, name: &Name, child: Option<Arc<Self>>) -> Option<Arc<Self>> {
        let children = &mut self.state.lock().children;
        match child {
            Some(child) => children.insert(name.clone(), child),
            None => children.remove(name),
        }
    }

    /// Drops the names of those of `unwanted`, at any depth, that nothing else holds.
    pub fn prune(&self, unwanted: &impl Fn(Ino) -> bool) {
        let mut children = Vec::from_iter(self.state.lock().children.clone());
        children.sort_by(|one, other| one.0.cmp(&other.0));
        for (name, child) in children {
            child.prune(unwanted);
            if unwanted(child.ino)
                && Arc::strong_count(&child) == 2
                && child.state.lock().children.is_empty()
            {
                self.set_child(&name, None);
            }
        }
    }

    /// The kernel refuses by itself to look or to make anything in a directory that it takes for removed.
    pub fn check_alive(&self) -> Result<(), Errno> {
        if self.state.lock().is_dead { Err(Errno::NotFound) } else { Ok(()) }
    }

    /// After the reply to a request that has removed one of its names.
    pub fn lose_name(&self) {
        let state = &mut *self.state.lock();
        (state.changed_at, state.links) = (self.cache.tick(), state.links.saturating_sub(1));
        state.is_dead = self.kind == Kind::Directory;
    }

    pub fn links(&self) -> u32 {
        self.state.lock().links
    }

    pub fn owner(&self) -> Owner {
        self.state.lock().owner
    }

    pub fn cached(&self) -> CachedStat {
        let state = self.state.lock();
        CachedStat { size: state.size, changed: state.changed }
    }

    pub fn discard_replies(&self) {
        self.state.lock().changed_at = self.cache.tick();
    }

    /// Takes the attributes in a reply, unless something has overtaken its request.
    pub async fn update(&self, stat: &Stat, asked: Asked) {
        let is_resized = {
            let mut state = self.state.lock();
            state.changed_at <= asked.0
                && !state.is_size_unstable
                && state.take(stat, self.cache.tick())
        };
        if is_resized && self.has_pages() {
            Box::pin(self.truncate_pages(stat.size)).await;
        }
    }

    /// Makes a change of attributes, whose reply is never discarded. The caller has the inode's lock.
    pub async fn change(
        &self,
        is_truncation: bool,
        request: impl Future<Output = Result<Stat, Errno>>,
    ) -> Result<(), Errno> {
        self.state.lock().is_size_unstable = is_truncation;
        let reply = request.await;
        let is_resized = reply.is_ok_and(|stat| self.state.lock().take(&stat, self.cache.tick()));
        if is_resized {
            self.drop_pages(WHOLE_FILE).await;
        }
        self.state.lock().is_size_unstable = false;
        reply.map(drop)
    }

    /// As after a write that ends at `size`.
    pub fn extend(&self, size: u64) {
        let state = &mut *self.state.lock();
        (state.changed_at, state.size) = (self.cache.tick(), state.size.max(size));
    }

    /// Waits for those that are being fetched.
    pub async fn drop_pages(&self, range: Range<u64>) {
        for page in self.pages(range) {
            page.lock().await.take();
        }
    }

    /// Reads through the pages, as `sendfile` does. That goes by the kernel's size, and asks only for absent pages.
    pub async fn read_pages<F: Future<Output = Result<bytes::Bytes, Errno>>>(
        &self,
        fetch: impl Fn(u64, usize) -> F,
    ) -> Result<Vec<u8>, Errno> {
        let mut all = Vec::new();
        while let offset = all.len() as u64
            && offset < self.cached().size
        {
            let page = self.state.lock().pages.entry(offset).or_default().clone();
            let mut page = page.lock().await;
            if page.is_none() {
                let asked = self.cache.now();
                let mut bytes = Vec::from(fetch(offset, PAGE_BYTES as usize).await?);
                if bytes.len() < PAGE_BYTES as usize {
                    self.note_end(offset + bytes.len() as u64, asked);
                }
                bytes.resize(PAGE_BYTES as usize, 0);
                *page = Some(bytes);
            }
            let len = self.cached().size.saturating_sub(offset).min(PAGE_BYTES);
            all.extend(page.iter().flatten().take(len as usize));
            if len < PAGE_BYTES {
                break;
            }
        }
        Ok(all)
    }

    /// A fetch has been answered short.
    fn note_end(&self, end: u64, asked: Asked) {
        let state = &mut *self.state.lock();
        if state.changed_at <= asked.0 && !state.is_size_unstable && end < state.size {
            (state.changed_at, state.size) = (self.cache.tick(), end);
        }
    }

    async fn truncate_pages(&self, size: u64) {
        let boundary = size.next_multiple_of(PAGE_BYTES);
        for last in self.pages(size..boundary) {
            last.lock().await.iter_mut().for_each(|it| it[(size % PAGE_BYTES) as usize..].fill(0));
        }
        self.drop_pages(boundary..WHOLE_FILE.end).await;
    }

    fn has_pages(&self) -> bool {
        !self.state.lock().pages.is_empty()
    }

    fn pages(&self, range: Range<u64>) -> Vec<Page> {
        let starts =
            if range.is_empty() { 0..0 } else { range.start - range.start % PAGE_BYTES..range.end };
        self.state.lock().pages.range(starts).map(|(_, page)| page.clone()).collect()
    }
}

impl Drop for Inode {
    fn drop(&mut self) {
        let mut all = self.cache.all.lock();
        if all.get(&self.ino).is_some_and(|latest| latest.strong_count() == 0) {
            all.remove(&self.ino);
        }
        drop(all);
        if let Ok(vfs) = self.cache.vfs() {
            vfs.names.forget(self.ino, self.state.get_mut().lookups);
        }
    }
}

//! What the descriptors of one of the kernel's inodes share, whether or not any is mapped.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use fuser::{FileAttr, FileHandle, INodeNo};
use parking_lot::Mutex;
use shoal_client::MappingHold;
use shoal_proto::{Attr, Errno, HashMap, SessionId};
use tokio::sync::{OnceCell, RwLock, watch};

use crate::convert;
use crate::files::OpenFile;
use crate::notify::WHOLE_FILE;
use crate::twin::{Nodes, Twin};

/// The kernel's inodes that are open. None is an alias, so a file has one twin.
#[derive(Default)]
pub struct Mappings {
    open: Arc<Mutex<HashMap<INodeNo, Weak<Mapping>>>>,
    /// Set before the first open, if the kernel passes mappings through.
    nodes: OnceLock<Arc<Nodes>>,
}

pub struct Mapping {
    /// The kernel wants the same one for every open of an inode, also for one that cannot be mapped.
    twin: OnceCell<Arc<Twin>>,
    /// Each write shares this, so that a probe of the size can pause them.
    pub turn: RwLock<()>,
    /// Set by the first descriptor that can be mapped to store into.
    pub has_had_storer: AtomicBool,
    /// Set before the first fetch after that. From then on others' syncs wait for us.
    pub hold: OnceCell<MappingHold>,
    /// With a hold, the version up to which we have caught up with others' changes.
    pub known: AtomicU64,
    /// Whether the inode itself, and not its twin, has been given a page.
    pub has_pages: AtomicBool,
    /// How many losses of the file's writes the pages have been voided for.
    pub losses: Mutex<u64>,
    /// Held for a drop of the inode's stale pages.
    pub dropping: tokio::sync::Mutex<()>,
    /// Held while the kernel takes a new size from us. It comes before `turn`.
    pub resizing: Arc<tokio::sync::Mutex<()>>,
    is_size_frozen: watch::Sender<bool>,
    pub openers: Mutex<BTreeMap<FileHandle, Opener>>,
    /// Those of the openers at [`Stage::HalfReleased`], which each lock looks through.
    half_released: Mutex<BTreeMap<FileHandle, Weak<OpenFile>>>,
    pub inode: INodeNo,
    all: Arc<Mutex<HashMap<INodeNo, Weak<Mapping>>>>,
}

pub struct Opener {
    pub open: Weak<OpenFile>,
    pub thread: u32,
    /// The `O_ACCMODE` of its flags.
    pub mode: i32,
    pub stage: Stage,
    /// The session of the open, if its descriptor can be mapped to store into.
    pub stores_since: Option<SessionId>,
    /// A process that has lost a lock has had the descriptor, and may have stored through it.
    pub is_fenced: bool,
    /// That is known of the locks that were lost before this session.
    pub judged_in: SessionId,
}

/// Which of the kernel's files have a handle: the program's, and the one on the twin that its mappings keep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    AwaitsTwin,
    Both,
    /// One of the two has been released. They come by different connections, in any order.
    HalfReleased,
}

impl Mappings {
    pub fn lend_twins_from(&self, nodes: Arc<Nodes>) {
        self.nodes.get_or_init(|| nodes);
    }

    pub fn get(&self, inode: INodeNo) -> Option<Arc<Mapping>> {
        self.open.lock().get(&inode)?.upgrade()
    }

    pub fn of_twin(&self, node: INodeNo) -> Option<Arc<Mapping>> {
        self.get(self.nodes.get()?.borrower(node)?)
    }

    /// The file's twin, if that may have stores of which we have not heard.
    pub fn twin_with_stores(&self, inode: INodeNo) -> Option<Arc<Twin>> {
        self.get(inode)?.twin().filter(|it| it.may_have_stores(&WHOLE_FILE)).cloned()
    }

    /// As programs see them. Stores count as a block, since `tar --sparse` does not read a file that has none.
    pub fn attributes(&self, attr: &Attr) -> FileAttr {
        let mut shown = convert::attributes(attr);
        if shown.blocks == 0 && self.twin_with_stores(shown.ino).is_some() {
            shown.blocks = 1;
        }
        shown
    }

    pub fn all(&self) -> Vec<Arc<Mapping>> {
        self.open.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub async fn open(&self, inode: INodeNo) -> Result<Arc<Mapping>, Errno> {
        let mapping = self.of(inode);
        if let Some(nodes) = self.nodes.get() {
            let lend = async || nodes.lend(inode).await.map(|it| Twin::new(it).into());
            mapping.twin.get_or_try_init(lend).await?;
        }
        Ok(mapping)
    }

    /// Returns once we have heard of the end of every handle whose last `close` has returned.
    pub async fn await_releases(&self) {
        if let Some(nodes) = self.nodes.get() {
            let _none_can_come = nodes.barrier().await;
        }
    }

    fn of(&self, inode: INodeNo) -> Arc<Mapping> {
        let mut all = self.open.lock();
        all.get(&inode).and_then(Weak::upgrade).unwrap_or_else(|| {
            let mapping = Arc::new(Mapping {
                twin: OnceCell::new(),
                turn: RwLock::default(),
                has_had_storer: AtomicBool::new(false),
                hold: OnceCell::new(),
                known: AtomicU64::new(0),
                has_pages: AtomicBool::new(false),
                losses: Mutex::new(0),
                dropping: tokio::sync::Mutex::default(),
                resizing: Arc::default(),
                is_size_frozen: watch::Sender::default(),
                openers: Mutex::default(),
                half_released: Mutex::default(),
                inode,
                all: self.open.clone(),
            });
            all.insert(inode, Arc::downgrade(&mapping));
            mapping
        })
    }
}

impl Mapping {
    /// Waits for other mounts within a truncation or an allocation, of which the kernel makes one at a time.
    /// It takes no size from a `stat` meanwhile.
    pub async fn with_size_frozen<T>(&self, wait: impl Future<Output = T>) -> T {
        self.is_size_frozen.send_replace(true);
        let outcome = wait.await;
        self.is_size_frozen.send_replace(false);
        outcome
    }

    /// Returns during such a wait.
    pub async fn size_frozen(&self) {
        let _has_a_sender = self.is_size_frozen.subscribe().wait_for(|it| *it).await.is_ok();
    }

    /// Whether a descriptor that can store has lost only a lock. It can fetch no page, so without its pages its
    /// next store would kill it before `msync` could tell it why.
    pub fn has_lost_lock(&self) -> bool {
        self.storers().iter().any(|it| it.file.is_lost() && !it.file.has_lost_writes())
    }

    pub fn twin(&self) -> Option<&Arc<Twin>> {
        self.twin.get()
    }

    /// The handle of the open in whose midst `thread` opens the twin. `None` for an open of our own.
    pub fn open_twin(&self, thread: u32, flags: i32) -> Option<FileHandle> {
        let (mut openers, wanted) =
            (self.openers.lock(), (thread, flags & libc::O_ACCMODE, Stage::AwaitsTwin));
        let (handle, opener) =
            openers.iter_mut().rfind(|(_, it)| (it.thread, it.mode, it.stage) == wanted)?;
        opener.stage = Stage::Both;
        Some(*handle)
    }

    /// Returns whether that was the handle's last release.
    pub fn release(&self, handle: FileHandle) -> bool {
        let mut openers = self.openers.lock();
        let Some(opener) = openers.get_mut(&handle).filter(|it| it.stage == Stage::Both) else {
            openers.remove(&handle);
            self.half_released.lock().remove(&handle);
            return true;
        };
        opener.stage = Stage::HalfReleased;
        self.half_released.lock().insert(handle, opener.open.clone());
        false
    }

    /// The handles that only mappings keep, or whose second release is on its way.
    pub fn half_released(&self) -> Vec<Arc<OpenFile>> {
        self.half_released.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// The handles that can be mapped to store into, oldest first.
    pub fn storers(&self) -> Vec<Arc<OpenFile>> {
        self.openers.lock().values().filter_map(Opener::storer).collect()
    }

    /// The newest of those.
    pub fn storer(&self) -> Option<Arc<OpenFile>> {
        self.openers.lock().values().rev().find_map(Opener::storer)
    }

    /// The session before which no store that is now in a page was made. The kernel writes a page back
    /// through any descriptor, and does not say whose the stores are.
    pub fn stored_since(&self) -> SessionId {
        let oldest = self.openers.lock().values().filter_map(|it| it.stores_since).min();
        oldest.max(self.twin().and_then(|it| it.first_fetch())).unwrap_or_default()
    }
}

impl Opener {
    fn storer(&self) -> Option<Arc<OpenFile>> {
        self.stores_since.and_then(|_| self.open.upgrade())
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let mut all = self.all.lock();
        if all.get(&self.inode).is_some_and(|latest| latest.strong_count() == 0) {
            all.remove(&self.inode);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// Every reader of an HDF5 file holds a `flock`.
    #[test]
    fn a_lock_looks_only_through_the_handles_that_are_half_released() {
        let mapping = Mappings::default().of(INodeNo(2));
        let opener = || Opener {
            open: Weak::new(),
            thread: 0,
            mode: libc::O_RDONLY,
            stage: Stage::Both,
            stores_since: None,
            is_fenced: false,
            judged_in: SessionId::default(),
        };
        mapping.openers.lock().extend((0..72_000).map(|it| (FileHandle(it), opener())));
        let were_last = [1, 2, 3, 2].map(|it| mapping.release(FileHandle(it)));
        assert_eq!(were_last, [false, false, false, true]);
        let openers = mapping.openers.lock();
        assert_eq!((openers.len(), mapping.half_released.lock().len()), (71_999, 2));
        // It cannot look at the other handles while we have them locked.
        let (looker, (sender, looked)) = (mapping.clone(), mpsc::channel());
        thread::spawn(move || sender.send(looker.half_released().len()));
        assert_eq!(looked.recv_timeout(Duration::from_secs(60)), Ok(0));
    }
}

//! What the descriptors of one of the kernel's inodes share, whether or not any is mapped.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock, Weak};

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use shoal_proto::{HashMap, SessionId};
use tokio::sync::{OnceCell, RwLock};

use crate::originals::Originals;
use crate::read_calls::Notice;

/// The kernel's inodes that are open. None is an alias, so a file has one set of pages.
#[derive(Default)]
pub struct Mappings(Arc<Mutex<HashMap<INodeNo, Weak<Mapping>>>>);

pub struct Mapping {
    /// Each write shares this, so that a probe of the size can pause them.
    pub turn: RwLock<()>,
    /// Set by the first descriptor that can be mapped to store into.
    pub originals: OnceLock<Originals>,
    /// Set before the kernel has a page to store into. From then on others' syncs wait for us.
    pub notice: OnceCell<Notice>,
    /// With a notice, the version up to which we have caught up with others' changes.
    pub known: AtomicU64,
    /// The session before which the kernel had no page to store into.
    pub first_fetch: OnceLock<SessionId>,
    /// How many losses of the file's writes the pages have been voided for.
    pub losses: AtomicU64,
    /// Each fetch and write-back shares this. So without it, an original that is not the file's is old.
    pub comparing: RwLock<()>,
    /// Held for a drop of the stale pages.
    pub dropping: tokio::sync::Mutex<()>,
    /// Held while the kernel takes a new size from us. It comes before `turn`.
    pub resizing: Arc<tokio::sync::Mutex<()>>,
    pub openers: Mutex<BTreeMap<FileHandle, Opener>>,
    pub inode: INodeNo,
    all: Arc<Mutex<HashMap<INodeNo, Weak<Mapping>>>>,
}

pub struct Opener {
    pub thread: u32,
    /// The session of the open, if its descriptor can be mapped to store into.
    pub stores_since: Option<SessionId>,
    /// A process that has lost a lock has had the descriptor, and may have stored through it.
    pub is_fenced: bool,
    /// That is known of the locks that were lost before this session.
    pub judged_in: SessionId,
}

impl Mappings {
    pub fn get(&self, inode: INodeNo) -> Option<Arc<Mapping>> {
        self.0.lock().get(&inode)?.upgrade()
    }

    pub fn all(&self) -> Vec<Arc<Mapping>> {
        self.0.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub fn of(&self, inode: INodeNo) -> Arc<Mapping> {
        let mut all = self.0.lock();
        all.get(&inode).and_then(Weak::upgrade).unwrap_or_else(|| {
            let mapping = Arc::new(Mapping {
                turn: RwLock::default(),
                originals: OnceLock::new(),
                notice: OnceCell::new(),
                known: AtomicU64::new(0),
                first_fetch: OnceLock::new(),
                losses: AtomicU64::new(0),
                comparing: RwLock::default(),
                dropping: tokio::sync::Mutex::default(),
                resizing: Arc::default(),
                openers: Mutex::default(),
                inode,
                all: self.0.clone(),
            });
            all.insert(inode, Arc::downgrade(&mapping));
            mapping
        })
    }
}

impl Mapping {
    /// Whether any descriptor has used pages.
    pub fn has_pages(&self) -> bool {
        self.first_fetch.get().is_some()
    }

    /// The session before which no store that is now in a page was made. The kernel writes a page back
    /// through any descriptor, and does not say whose the stores are.
    pub fn stored_since(&self) -> SessionId {
        let oldest = self.openers.lock().values().filter_map(|it| it.stores_since).min();
        oldest.max(self.first_fetch.get().copied()).unwrap_or_default()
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

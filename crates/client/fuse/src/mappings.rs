//! What we know of the kernel's pages of an inode, so that none undoes a change that passed it by.
//!
//! The pages under a direct write or a punch are dropped before the call returns. One that a mapping
//! has dirtied is first written back, whole and without the change. So bytes that were changed since
//! their page was last fetched are left out of its writing back. A store into those very bytes came
//! before the call returned, and counts as overwritten.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use rangemap::RangeSet;
use shoal_proto::{HashMap, SessionId};
use tokio::sync::{OwnedMutexGuard, RwLock};

/// A write matters only until its call returns, which we are not told of. It is forgotten after at
/// least this many more.
const REMEMBERED_WRITES: usize = 1 << 14;

/// The kernel's inodes that are open. Each has pages of its own, even if two are one file.
#[derive(Default)]
pub struct Mappings(Arc<Mutex<HashMap<INodeNo, Weak<Mapping>>>>);

/// What all descriptors of one inode share, whether or not any is mapped.
pub struct Mapping {
    /// Writing back holds this alone, and a write shares it until it is in `overtaken`.
    pub turn: RwLock<()>,
    pub overtaken: Mutex<Overtaken>,
    /// The session before which the kernel had no page to store into.
    pub first_fetch: OnceLock<SessionId>,
    /// Held for a drop of all pages.
    pub dropping: tokio::sync::Mutex<()>,
    /// Held while the kernel takes a new size from us. It comes before `dropping` and `turn`.
    pub resizing: Arc<tokio::sync::Mutex<()>>,
    /// One for each `stat` of ours that the kernel may not be done with. It is locked until then.
    probes: Mutex<Vec<Arc<tokio::sync::Mutex<()>>>>,
    /// The thread that opened each descriptor.
    pub openers: Mutex<BTreeMap<FileHandle, u32>>,
    /// A cached descriptor has lost its lock to an eviction, and must find no page.
    pub has_lost_reader: AtomicBool,
    pub inode: INodeNo,
    all: Arc<Mutex<HashMap<INodeNo, Weak<Mapping>>>>,
}

impl Mappings {
    pub fn get(&self, inode: INodeNo) -> Option<Arc<Mapping>> {
        self.0.lock().get(&inode)?.upgrade()
    }

    pub fn of(&self, inode: INodeNo) -> Arc<Mapping> {
        let mut all = self.0.lock();
        all.get(&inode).and_then(Weak::upgrade).unwrap_or_else(|| {
            let mapping = Arc::new(Mapping {
                turn: RwLock::default(),
                overtaken: Mutex::default(),
                first_fetch: OnceLock::new(),
                dropping: tokio::sync::Mutex::default(),
                resizing: Arc::default(),
                probes: Mutex::default(),
                openers: Mutex::default(),
                has_lost_reader: AtomicBool::default(),
                inode,
                all: self.0.clone(),
            });
            all.insert(inode, Arc::downgrade(&mapping));
            mapping
        })
    }
}

impl Mapping {
    /// Never waits, since a request that holds a page may need it.
    pub fn begin_probe(&self) -> OwnedMutexGuard<()> {
        let (probe, mut probes) = (Arc::new(tokio::sync::Mutex::new(())), self.probes.lock());
        probes.retain(|it| Arc::strong_count(it) > 1);
        probes.push(probe.clone());
        probe.try_lock_owned().expect("it is new")
    }

    /// Waits for those that have begun by now.
    pub async fn await_probes(&self) {
        let probes = self.probes.lock().clone();
        for probe in probes {
            drop(probe.lock().await);
        }
    }

    /// Whether any descriptor may be using pages.
    pub fn has_pages(&self) -> bool {
        self.overtaken.lock().has_pages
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

/// The bytes of which the kernel's pages, if it still has them, are out of date.
#[derive(Default)]
pub struct Overtaken {
    has_pages: bool,
    young: RangeSet<u64>,
    old: RangeSet<u64>,
}

impl Overtaken {
    /// For a descriptor that can reach the pages which earlier ones have left.
    pub fn expect_pages(&mut self) {
        self.has_pages = true;
    }

    /// Before pages are read, or once a write that the kernel has put in them can be read.
    pub fn fetch(&mut self, range: Range<u64>) {
        self.has_pages = true;
        if !range.is_empty() {
            self.young.remove(range.clone());
            self.old.remove(range);
        }
    }

    /// Once a write can be read, and before it is answered. True if the kernel may have pages of it.
    pub fn write(&mut self, range: Range<u64>) -> bool {
        if self.young.len() >= REMEMBERED_WRITES {
            self.old = std::mem::take(&mut self.young);
        }
        let is_cached = self.has_pages && !range.is_empty();
        if is_cached {
            self.young.insert(range);
        }
        is_cached
    }

    /// What of these pages may be written back.
    pub fn current(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.old.gaps(&range).flat_map(|gap| Vec::from_iter(self.young.gaps(&gap))).collect()
    }
}

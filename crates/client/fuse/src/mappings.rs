//! Keeps a mapping's page from undoing a `write` that passed the page cache by.
//!
//! The kernel drops its pages before such a write and again after it. In between, a store may fetch
//! a page that lacks the write, and dirty it. The second drop then writes that page back whole. So
//! bytes that were written since their page was last fetched are left out of its writing back. A
//! store into those very bytes came before the `write` returned, and counts as overwritten.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use fuser::INodeNo;
use parking_lot::Mutex;
use rangemap::RangeSet;
use shoal_proto::{HashMap, SessionId};
use tokio::sync::RwLock;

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
    /// The session before which the kernel had no page to store into, if that is known.
    pub first_fetch: OnceLock<SessionId>,
    inode: INodeNo,
    all: Arc<Mutex<HashMap<INodeNo, Weak<Mapping>>>>,
}

impl Mappings {
    pub fn of(&self, inode: INodeNo) -> Arc<Mapping> {
        let mut all = self.0.lock();
        all.get(&inode).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (turn, overtaken, first_fetch) = Default::default();
            let mapping =
                Arc::new(Mapping { turn, overtaken, first_fetch, inode, all: self.0.clone() });
            all.insert(inode, Arc::downgrade(&mapping));
            mapping
        })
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
    /// Before pages are read.
    pub fn fetch(&mut self, range: Range<u64>) {
        self.has_pages = true;
        if !range.is_empty() {
            self.young.remove(range.clone());
            self.old.remove(range);
        }
    }

    /// Once a write can be read, and before it is answered.
    pub fn write(&mut self, range: Range<u64>) {
        if self.young.len() >= REMEMBERED_WRITES {
            self.old = std::mem::take(&mut self.young);
        }
        if self.has_pages && !range.is_empty() {
            self.young.insert(range);
        }
    }

    /// What of these pages may be written back.
    pub fn current(&self, range: Range<u64>) -> Vec<Range<u64>> {
        self.old.gaps(&range).flat_map(|gap| Vec::from_iter(self.young.gaps(&gap))).collect()
    }
}

//! Where the bytes of a mount's clean copies are: the latest in memory, and older ones on the local disk.
//!
//! A copy lives for as long as a page has it. If the disk has no room for it, only its digest is left.

use std::sync::{Arc, LazyLock, Weak};

use bytes::Bytes;
use hashlink::LruCache;
use parking_lot::Mutex;
use rustix::param::page_size;
use shoal_client::{Budget, Overflow, Spilled};

const MEMORY_BYTES: usize = 128 << 20;
const DISK_BYTES: usize = 4 << 30;

pub static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; page_size()].into());
static COPY_OF_ZEROS: LazyLock<Arc<PageCopy>> =
    LazyLock::new(|| PageCopy::new(hash(&ZEROS), ZEROS.clone()));

pub type Digest = [u8; 20];

/// Equal pages of any files may share one.
pub struct PageCopy {
    pub digest: Digest,
    storage: Mutex<Storage>,
}

enum Storage {
    Memory(Bytes),
    /// With where in the piece it begins.
    Disk(Arc<Spilled>, usize),
    Gone,
}

#[derive(Clone)]
pub struct CopyCache {
    in_memory: Arc<Mutex<LruCache<Digest, Weak<PageCopy>>>>,
    memory_pages: usize,
    disk: Budget,
}

impl Default for CopyCache {
    fn default() -> Self {
        Self::new(MEMORY_BYTES / page_size(), DISK_BYTES)
    }
}

impl CopyCache {
    pub fn new(memory_pages: usize, disk_bytes: usize) -> Self {
        let in_memory = Arc::new(LruCache::new_unbounded().into());
        Self { in_memory, memory_pages, disk: Budget::new(disk_bytes) }
    }

    pub fn keep(&self, page: Vec<u8>) -> Arc<PageCopy> {
        if page == *ZEROS {
            return PageCopy::of_zeros();
        }
        let (digest, mut in_memory) = (hash(&page), self.in_memory.lock());
        let equal = in_memory.get(&digest).and_then(Weak::upgrade);
        let copy = equal.unwrap_or_else(|| PageCopy::new(digest, page.into()));
        in_memory.insert(digest, Arc::downgrade(&copy));
        if in_memory.len() > self.memory_pages {
            let oldest = (0..Overflow::SLOT_BYTES / page_size()).map(|_| in_memory.remove_lru());
            let oldest = Vec::from_iter(oldest.filter_map(|it| it?.1.upgrade()));
            drop(in_memory);
            self.spill(&oldest);
        }
        copy
    }

    fn spill(&self, copies: &[Arc<PageCopy>]) {
        let piece = Vec::from_iter(copies.iter().filter_map(|it| it.bytes())).concat();
        let put = |charge| Overflow::get()?.put(&piece, charge).map(Arc::new);
        let spilled = self.disk.charge(piece.len()).and_then(put);
        for (copy, start) in copies.iter().zip((0..).step_by(page_size())) {
            *copy.storage.lock() =
                spilled.clone().map_or(Storage::Gone, |it| Storage::Disk(it, start));
        }
    }
}

impl PageCopy {
    fn new(digest: Digest, page: Bytes) -> Arc<Self> {
        Arc::new(Self { digest, storage: Storage::Memory(page).into() })
    }

    pub fn of_zeros() -> Arc<Self> {
        COPY_OF_ZEROS.clone()
    }

    /// Wrong bytes from the disk would pass for stores, so they are checked.
    pub fn bytes(&self) -> Option<Bytes> {
        match &*self.storage.lock() {
            Storage::Memory(page) => Some(page.clone()),
            Storage::Disk(piece, start) => {
                let page = piece.read_part(*start..start + page_size()).ok()?;
                (hash(&page) == self.digest).then(|| page.into())
            }
            Storage::Gone => None,
        }
    }
}

/// Copies are shared between files, so no user must be able to make two pages with one digest.
pub fn hash(page: &[u8]) -> Digest {
    *blake3::hash(page).as_bytes().first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_copies_are_on_the_disk_while_that_has_room_and_give_it_back_with_their_pages() {
        let cache = CopyCache::new(1, 4 * page_size());
        let page = |byte| vec![byte; page_size()];
        let keep = |first| Vec::from_iter((first..first + 6).map(|it| (it, cache.keep(page(it)))));
        for first in [1, 7] {
            let copies = keep(first);
            let are_kept = copies.iter().map(|(byte, it)| it.bytes().map(|it| it == page(*byte)));
            assert_eq!(Vec::from_iter(are_kept), [[Some(true); 4].as_slice(), &[None; 2]].concat());
        }
    }
}

//! The daemon's side. A page is present for as long as any [`Bytes`] holds it.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, Mode, SealFlags, fchmod, fcntl_add_seals, memfd_create};
use rustix::mm::{Advice, ProtFlags, madvise};

use crate::layout::{Mapping, PAGE_BYTES};

/// Linux allows a process 65,530 mappings.
const MOST_MAPPED: usize = 16 << 10;
static MAPPED: AtomicUsize = AtomicUsize::new(0);

/// A secret name, for which the daemon hands a mirror out.
pub type Ticket = [u8; 16];

/// Its pages outlive it, and then take up no descriptor.
pub struct Mirror {
    file: File,
    ticket: Ticket,
    pages: Arc<Pages>,
}

struct Pages {
    mapping: Mapping,
    /// How many holds each present page has.
    holds: Mutex<HashMap<u64, u32>>,
}

struct Hold {
    pages: Arc<Pages>,
    bytes: Range<u64>,
}

impl Mirror {
    /// No seal forbids writes, as that would forbid evictions too, and let any program keep the daemon's memory.
    /// Programs get a read-only descriptor, and the mode keeps them from opening another.
    pub fn new(region: Range<u64>) -> Option<Self> {
        // With larger pages, an eviction would take bytes that are still held.
        let has_our_pages = rustix::param::page_size() as u64 == PAGE_BYTES;
        (has_our_pages && MAPPED.load(Relaxed) < MOST_MAPPED).then_some(())?;
        let mut ticket = Ticket::default();
        getrandom::fill(&mut ticket).ok()?;
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("shoal-mirror", flags).ok()?);
        file.set_len(Mapping::len_for(&region) as u64).ok()?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL).ok()?;
        fchmod(&file, Mode::RUSR).ok()?;
        let mapping = Mapping::new(file.as_fd(), region, ProtFlags::READ | ProtFlags::WRITE)?;
        MAPPED.fetch_add(1, Relaxed);
        Some(Self { file, ticket, pages: Arc::new(Pages { mapping, holds: Mutex::default() }) })
    }

    pub fn ticket(&self) -> Ticket {
        self.ticket
    }

    /// It is open to write, and so not for programs.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    /// Holds the file's `bytes` at `offset`, and adds the pages that are absent. The bytes must be whole pages,
    /// but at the region's end.
    pub fn fill(&self, offset: u64, bytes: &[u8]) -> Option<Bytes> {
        let (mapping, range) = (&self.pages.mapping, offset..offset + bytes.len() as u64);
        let is_edge = |at: u64| at.is_multiple_of(PAGE_BYTES) || at == mapping.region.end;
        assert!(is_edge(range.start) && is_edge(range.end), "{range:?} has a part of a page");
        let (pages, mut holds) = (mapping.pages(&range)?, self.pages.holds.lock());
        for run in self.pages.runs(pages.clone().filter(|page| !holds.contains_key(page))) {
            let absent =
                &bytes[(run.start - offset) as usize..(run.end.min(range.end) - offset) as usize];
            self.file.write_all_at(absent, mapping.position(run.start)).ok()?;
        }
        Some(self.count_hold(&mut holds, pages, range))
    }

    /// These bytes of the file, if they are present.
    pub fn hold(&self, bytes: Range<u64>) -> Option<Bytes> {
        let (pages, mut holds) = (self.pages.mapping.pages(&bytes)?, self.pages.holds.lock());
        let is_present = pages.clone().all(|page| holds.contains_key(&page));
        is_present.then(|| self.count_hold(&mut holds, pages, bytes))
    }

    fn count_hold(
        &self,
        holds: &mut HashMap<u64, u32>,
        pages: Range<u64>,
        bytes: Range<u64>,
    ) -> Bytes {
        for page in pages {
            *holds.entry(page).or_default() += 1;
            let (word, bit) = self.pages.mapping.header().mark(page);
            word.fetch_or(bit, SeqCst);
        }
        Bytes::from_owner(Hold { pages: self.pages.clone(), bytes })
    }
}

impl Pages {
    /// The file's offsets that each run of neighbours among ascending `pages` covers.
    fn runs(&self, pages: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
        let offset = |page| self.mapping.region.start + page * PAGE_BYTES;
        let pages = Vec::from_iter(pages);
        let runs = pages.chunk_by(|page, next| page + 1 == *next);
        runs.map(|run| offset(run[0])..offset(run[0] + run.len() as u64)).collect()
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        MAPPED.fetch_sub(1, Relaxed);
    }
}

impl AsRef<[u8]> for Hold {
    fn as_ref(&self) -> &[u8] {
        let Range { start, end } = self.bytes;
        // SAFETY: pages that are held neither change nor go.
        unsafe { slice::from_raw_parts(self.pages.mapping.address(start), (end - start) as usize) }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let (mapping, mut holds) = (&self.pages.mapping, self.pages.holds.lock());
        let mut evicted = Vec::new();
        for page in mapping.pages(&self.bytes).expect("they were held") {
            match holds.get_mut(&page).expect("it is held") {
                1 => evicted.push(page),
                count => *count -= 1,
            }
        }
        for page in &evicted {
            holds.remove(page);
            let (word, bit) = mapping.header().mark(*page);
            word.fetch_and(!bit, SeqCst);
        }
        for Range { start, end } in self.pages.runs(evicted.into_iter()) {
            mapping.header().evictions.fetch_add(1, SeqCst);
            // SAFETY: nobody holds these pages.
            let _stay_resident = unsafe {
                madvise(mapping.address(start).cast(), (end - start) as usize, Advice::LinuxRemove)
            };
        }
        if holds.len() < holds.capacity() / 4 {
            holds.shrink_to_fit();
        }
    }
}

//! A program's side. It takes no lock and makes no system call, so a signal's handler may read.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::fence;

use rustix::mm::{Advice, ProtFlags, madvise};

use crate::layout::Mapping;

pub struct View(Mapping);

impl View {
    /// `file` must be a mirror of just this `region`.
    pub fn new(file: BorrowedFd, region: Range<u64>) -> Option<Self> {
        let mapping = Mapping::new(file, region, ProtFlags::READ)?;
        let start = ptr::from_ref(mapping.header()).cast_mut().cast();
        // SAFETY: it only keeps the mapping out of core dumps.
        unsafe { madvise(start, Mapping::len_for(&mapping.region), Advice::LinuxDontDump) }.ok()?;
        Some(Self(mapping))
    }

    pub fn region(&self) -> &Range<u64> {
        &self.0.region
    }

    /// Whether these bytes of the file are present at the moment.
    pub fn has(&self, bytes: &Range<u64>) -> bool {
        let is_present = |page| {
            let (word, bit) = self.0.header().mark(page);
            word.load(Relaxed) & bit != 0
        };
        self.0.pages(bytes).is_some_and(|mut pages| pages.all(is_present))
    }

    /// Fills `to` from `offset` of the file on. If it returns false, `to` may hold anything.
    pub fn copy(&self, offset: u64, to: &mut [u8]) -> bool {
        // Only a relaxed load is sure to work on read-only memory.
        let before = self.0.header().evictions.load(Relaxed);
        fence(Acquire);
        if !self.has(&(offset..offset.saturating_add(to.len() as u64))) {
            return false;
        }
        fence(Acquire);
        // SAFETY: the bytes lie in the mapping. A page that is freed meanwhile reads as zeros.
        unsafe { ptr::copy_nonoverlapping(self.0.address(offset), to.as_mut_ptr(), to.len()) };
        fence(Acquire);
        self.0.header().evictions.load(Relaxed) == before
    }
}

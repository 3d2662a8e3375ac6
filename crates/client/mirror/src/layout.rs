//! What both sides map: a page with a [`Header`], and then the region's bytes.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::ptr;
use std::sync::atomic::AtomicU64;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

pub const PAGE_BYTES: u64 = 4096;
const REGION_BYTES: u64 = 64 << 20;

#[repr(C)]
pub struct Header {
    pub evictions: AtomicU64,
    /// A bit for each page.
    present: [AtomicU64; (REGION_BYTES / PAGE_BYTES / 64) as usize],
}

const _: () = assert!(size_of::<Header>() as u64 <= PAGE_BYTES);

pub struct Mapping {
    start: *mut u8,
    pub region: Range<u64>,
}

// SAFETY: it is only an address. Its users keep to the crate's invariant.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

/// The bytes of a file of this `size` that share a mirror with `offset`. Past the end, those of the last mirror.
pub fn region_around(offset: u64, size: u64) -> Range<u64> {
    let start = offset.min(size.saturating_sub(1)) / REGION_BYTES * REGION_BYTES;
    start..size.min(start.saturating_add(REGION_BYTES))
}

impl Header {
    /// The word that has a page's bit, and the bit.
    pub fn mark(&self, page: u64) -> (&AtomicU64, u64) {
        (&self.present[page as usize / 64], 1 << (page % 64))
    }
}

impl Mapping {
    pub fn new(file: BorrowedFd, region: Range<u64>, rights: ProtFlags) -> Option<Self> {
        let len = Self::len_for(&region);
        // SAFETY: the kernel chooses the address.
        let start = unsafe { mmap(ptr::null_mut(), len, rights, MapFlags::SHARED, file, 0) };
        Some(Self { start: start.ok()?.cast(), region })
    }

    pub fn len_for(region: &Range<u64>) -> usize {
        (PAGE_BYTES + region.end - region.start) as usize
    }

    pub fn header(&self) -> &Header {
        // SAFETY: it is mapped for as long as we live, cannot shrink, and is a header whatever it holds.
        unsafe { &*self.start.cast() }
    }

    /// The pages that these bytes of the file touch, if all lie in the region.
    pub fn pages(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        let Range { start, end } = self.region;
        (start <= bytes.start && bytes.start < bytes.end && bytes.end <= end)
            .then(|| (bytes.start - start) / PAGE_BYTES..(bytes.end - start).div_ceil(PAGE_BYTES))
    }

    /// Where the shared memory has the file's byte at `offset`.
    pub fn position(&self, offset: u64) -> u64 {
        PAGE_BYTES + offset - self.region.start
    }

    pub fn address(&self, offset: u64) -> *mut u8 {
        self.start.wrapping_add(self.position(offset) as usize)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is its last use.
        let _cannot_fail = unsafe { munmap(self.start.cast(), Self::len_for(&self.region)) };
    }
}

//! The memory in which the cache keeps its small pieces.
//!
//! The heap will not do. It sorts buffers by size, so a few small pieces that stay hot keep the pages of
//! many evicted ones from the large pieces that follow.
//!
//! Invariant: only the pages of live pieces are resident, and at most `most_warm_bytes` more.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{ptr, slice};

use bytes::Bytes;
use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use rangemap::RangeSet;

/// Addresses cost nothing, and with this many for each byte a large piece finds a gap among small ones.
const SPARSENESS: usize = 4;
/// The share of the limit that stays resident when it is freed, so that a stream takes no page faults.
const WARM_SHARE: usize = 16;
/// Of so many warm gaps, the shortest is given back.
const GAPS_COMPARED: usize = 32;

pub struct Arena {
    len: usize,
    most_warm_bytes: usize,
    /// Made for the first piece. Most sessions of a load generator never have one.
    mapping: OnceLock<Option<MmapRaw>>,
    free: Mutex<Free>,
}

struct Free {
    warm: RangeSet<usize>,
    warm_bytes: usize,
    /// Given back to the kernel, or never used.
    cold: RangeSet<usize>,
}

struct Allocation {
    arena: Arc<Arena>,
    pages: Range<usize>,
    len: usize,
}

impl Arena {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        let len = limit_bytes.saturating_mul(SPARSENESS).max(1);
        let cold = RangeSet::from_iter(Some(0..len));
        let free = Mutex::new(Free { warm: RangeSet::new(), warm_bytes: 0, cold });
        Arc::new(Self {
            len,
            most_warm_bytes: limit_bytes / WARM_SHARE,
            mapping: OnceLock::new(),
            free,
        })
    }

    /// `None` if there are no addresses for it.
    pub fn copy(self: &Arc<Self>, bytes: &[u8]) -> Option<Bytes> {
        let start = self.mapping()?.as_mut_ptr();
        let pages = self.free.lock().take(bytes.len().max(1).next_multiple_of(page_bytes()))?;
        // SAFETY: these pages lie in the mapping, and nobody else has them.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), start.add(pages.start), bytes.len()) };
        Some(Bytes::from_owner(Allocation { arena: self.clone(), pages, len: bytes.len() }))
    }

    fn mapping(&self) -> Option<&MmapRaw> {
        let map = || {
            let mapping = MmapOptions::new().len(self.len).no_reserve_swap().map_anon().ok()?;
            // The kernel would fill the gaps between small pieces to make huge pages.
            let _has_no_huge_pages = mapping.advise(Advice::NoHugePage);
            Some(mapping.into())
        };
        self.mapping.get_or_init(map).as_ref()
    }
}

impl Free {
    fn take(&mut self, len: usize) -> Option<Range<usize>> {
        let first_fit = |gaps: &mut RangeSet<usize>| {
            let start = gaps.iter().find(|gap| gap.len() >= len)?.start;
            gaps.remove(start..start + len);
            Some(start..start + len)
        };
        first_fit(&mut self.warm)
            .inspect(|_| self.warm_bytes -= len)
            .or_else(|| first_fit(&mut self.cold))
    }

    /// Takes the warm pages that are least likely to be used again, while there are more than `most_bytes`.
    fn take_surplus(&mut self, most_bytes: usize) -> Option<Range<usize>> {
        let surplus = self.warm_bytes.checked_sub(most_bytes).filter(|it| *it > 0)?;
        let gap = self.warm.iter().take(GAPS_COMPARED).min_by_key(|gap| gap.len())?;
        let pages = gap.end - gap.len().min(surplus.next_multiple_of(page_bytes()))..gap.end;
        self.warm.remove(pages.clone());
        self.warm_bytes -= pages.len();
        Some(pages)
    }
}

impl Allocation {
    fn mapping(&self) -> &MmapRaw {
        self.arena.mapping().expect("the allocation was made in it")
    }
}

impl AsRef<[u8]> for Allocation {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: its pages are its own, and were written before it was made.
        unsafe { slice::from_raw_parts(self.mapping().as_ptr().add(self.pages.start), self.len) }
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        let mut free = self.arena.free.lock();
        free.warm.insert(self.pages.clone());
        free.warm_bytes += self.pages.len();
        while let Some(pages) = free.take_surplus(self.arena.most_warm_bytes) {
            // SAFETY: no allocation has these pages.
            let _stay_resident = unsafe {
                self.mapping().unchecked_advise_range(
                    UncheckedAdvice::DontNeed,
                    pages.start,
                    pages.len(),
                )
            };
            free.cold.insert(pages);
        }
    }
}

fn page_bytes() -> usize {
    // SAFETY: it has no preconditions.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resident_bytes(arena: &Arena) -> usize {
        let (start, mut pages) =
            (arena.mapping().unwrap().as_mut_ptr(), vec![0; arena.len / page_bytes()]);
        // SAFETY: there is a byte for each page of the mapping.
        assert_eq!(unsafe { libc::mincore(start.cast(), arena.len, pages.as_mut_ptr()) }, 0);
        pages.iter().filter(|page| *page & 1 == 1).count() * page_bytes()
    }

    #[test]
    fn pieces_of_changing_sizes_keep_their_bytes_and_leave_few_pages_behind() {
        const LIMIT: usize = 16 << 20;
        let (arena, mut random) = (Arena::new(LIMIT), fastrand::Rng::with_seed(1));
        let (mut live, mut live_bytes) = (Vec::<(u8, Bytes)>::new(), 0);
        for len in [1 << 20, 64 << 10, 1 << 20, 192 << 10, 1 << 20] {
            for _ in 0..2 * LIMIT / len {
                while live_bytes + len > LIMIT {
                    let (byte, evicted) = live.swap_remove(random.usize(..live.len()));
                    assert!(evicted == vec![byte; evicted.len()]);
                    live_bytes -= evicted.len();
                }
                let byte = random.u8(1..);
                live.push((byte, arena.copy(&vec![byte; len]).unwrap()));
                live_bytes += len;
                assert!(resident_bytes(&arena) <= live_bytes + LIMIT / WARM_SHARE);
            }
        }
    }
}

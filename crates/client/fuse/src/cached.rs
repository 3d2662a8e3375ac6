//! What the kernel may hold of one regular file: a size, and pages. Nothing here waits or sends.
//!
//! We never see either, so this errs on the side of old pages and of more sizes. Two rules rest on it:
//!
//! - **Close-to-open.** An `open`, `stat`, `fsync` or lock returns only once no page is older than
//!   the version that it found.
//! - **No size reaches into padding.** The kernel fills a short page up with zeros, and would show them
//!   as the file's own under a larger size. So such a page is dropped before the size rises, and a
//!   short read is answered only after the size has fallen.

use std::ops::RangeInclusive;

/// How new some pages are, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Freshness {
    /// They may miss our own writes, or show some that will be lost.
    Uncommitted,
    Version(u64),
    /// No page is this fresh.
    Current,
}

pub struct Cached {
    /// The kernel's size is in here, whichever of our replies it has taken.
    sizes: RangeInclusive<u64>,
    /// The one that was sent last, and may still be on its way.
    last_size: u64,
    /// A size beyond the file's, which the kernel will take from an append at some time after our reply.
    /// Until it has been seen to, a smaller one would not last.
    overshoot: Option<u64>,
    pages: Pages,
    /// Those from before a drop that is under way.
    dropping: Pages,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Pages {
    oldest: Freshness,
    /// Where the first padding begins.
    end: u64,
}

impl Pages {
    const NONE: Self = Self { oldest: Freshness::Current, end: u64::MAX };

    fn and(self, other: Self) -> Self {
        Self { oldest: self.oldest.min(other.oldest), end: self.end.min(other.end) }
    }
}

impl Cached {
    /// An inode that is new to the kernel.
    pub fn new(size: u64) -> Self {
        let (pages, dropping) = (Pages::NONE, Pages::NONE);
        Self { sizes: size..=size, last_size: size, overshoot: None, pages, dropping }
    }

    /// Before a reply that has this size.
    pub fn send_size(&mut self, size: u64) {
        self.sizes = size.min(*self.sizes.start())..=size.max(*self.sizes.end());
        self.last_size = size;
    }

    /// Before the reply to a write that ends here. The kernel is done with any append before it.
    pub fn extend(&mut self, end: u64) {
        self.overshoot = None;
        self.send_size(end.max(self.last_size));
    }

    /// Before the reply to an append that the kernel takes to end here, beyond the file's end. False if
    /// padding has to be dropped first.
    pub fn try_overshoot(&mut self, end: u64) -> bool {
        self.extend(end);
        self.overshoot = (!self.is_stale(Freshness::Uncommitted)).then_some(end);
        self.is_overshooting()
    }

    pub fn is_overshooting(&self) -> bool {
        self.overshoot.is_some()
    }

    /// Whether a smaller size has been sent since, which may have replaced it unseen.
    pub fn may_hide_overshoot(&self) -> bool {
        self.overshoot.is_some_and(|end| self.last_size < end)
    }

    pub fn forget_overshoot(&mut self) {
        self.overshoot = None;
    }

    /// The kernel has just been seen to hold this size.
    pub fn observe(&mut self, size: u64) {
        self.overshoot.take_if(|end| *end <= size);
        self.sizes = size..=self.overshoot.unwrap_or(size);
        self.send_size(self.last_size);
    }

    pub fn surely_has_size(&self, size: u64) -> bool {
        self.sizes == (size..=size)
    }

    pub fn last_size(&self) -> u64 {
        self.last_size
    }

    /// Whether to send this size would begin to break the rule about padding.
    pub fn would_expose_padding(&self, size: u64) -> bool {
        size > self.all_pages().end.max(*self.sizes.end())
    }

    /// Before pages are read, or once they have been written through.
    pub fn fill(&mut self, freshness: Freshness) {
        self.pages.oldest = self.pages.oldest.min(freshness);
    }

    /// After a change of our own, which no version tells of yet.
    pub fn outdate(&mut self) {
        if self.pages != Pages::NONE {
            self.fill(Freshness::Uncommitted);
        }
    }

    /// Whether a read may be answered short, up to `end`. If so, it counts as answered.
    pub fn try_pad(&mut self, end: u64) -> bool {
        let is_beyond_size = *self.sizes.end() <= end;
        if is_beyond_size {
            self.pages.end = self.pages.end.min(end);
        }
        is_beyond_size
    }

    /// Whether a page is older than `wanted`, or has padding that a size may reach.
    pub fn is_stale(&self, wanted: Freshness) -> bool {
        let Pages { oldest, end } = self.all_pages();
        oldest < wanted || end < *self.sizes.end()
    }

    /// A drop takes every page whose read has begun by now. Drops must not overlap.
    pub fn begin_drop(&mut self) {
        (self.dropping, self.pages) = (self.all_pages(), Pages::NONE);
    }

    pub fn end_drop(&mut self) {
        self.dropping = Pages::NONE;
    }

    fn all_pages(&self) -> Pages {
        self.pages.and(self.dropping)
    }
}

#[cfg(test)]
mod tests {
    use super::Freshness::{Current, Uncommitted, Version};
    use super::*;

    #[test]
    fn pages_are_stale_until_their_drop_has_ended_and_those_read_meanwhile_are_remembered() {
        let mut cached = Cached::new(100);
        assert!(!cached.is_stale(Current));
        cached.fill(Version(1));
        assert!(!cached.is_stale(Version(1)) && cached.is_stale(Version(2)));
        cached.begin_drop();
        cached.fill(Version(2));
        assert!(cached.is_stale(Version(2)));
        cached.end_drop();
        assert!(!cached.is_stale(Version(2)) && cached.is_stale(Version(3)));
    }

    #[test]
    fn our_own_write_outdates_pages_of_the_same_version() {
        let mut cached = Cached::new(100);
        cached.outdate();
        assert!(!cached.is_stale(Version(1)));
        cached.fill(Version(1));
        cached.outdate();
        assert!(cached.is_stale(Version(1)));
    }

    #[test]
    fn an_appends_overshoot_waits_for_padding_to_go_and_lasts_until_it_is_seen() {
        let mut cached = Cached::new(10);
        assert!(cached.try_pad(10) && !cached.try_overshoot(100));
        cached.begin_drop();
        cached.end_drop();
        assert!(cached.try_overshoot(100));
        cached.observe(10);
        assert!(cached.is_overshooting() && !cached.try_pad(10) && !cached.may_hide_overshoot());
        cached.send_size(10);
        assert!(cached.may_hide_overshoot());
        cached.observe(100);
        assert!(!cached.is_overshooting());
    }

    #[test]
    fn a_larger_size_waits_for_padding_to_go_and_padding_for_a_larger_size_to_go() {
        let mut cached = Cached::new(100);
        assert!(cached.try_pad(100) && !cached.is_stale(Uncommitted));
        assert!(cached.would_expose_padding(101));
        cached.send_size(200);
        assert!(cached.is_stale(Uncommitted));

        // The kernel's size is still 100, but 200 is on its way.
        cached.observe(100);
        assert!(!cached.try_pad(100));
        // And the reply that takes it back may be discarded.
        cached.send_size(100);
        assert!(!cached.try_pad(100));
        cached.observe(100);
        assert!(cached.try_pad(100));
    }
}

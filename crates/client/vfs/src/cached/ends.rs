//! The offsets that the kernel may have given an append.
//!
//! An append locks its inode alone, takes the kernel's size for its offset, and only then sends its request. A `stat`
//! may change that size meanwhile. So any size may be its offset that the kernel has held since another call last had
//! the inode locked. A write at any other offset has named it.

use std::ops::RangeInclusive;

/// Beyond so many sizes, all between the least and the greatest count.
const MOST_SIZES: usize = 32;

/// Invariant: it has each size that the kernel holds, may yet take from a reply, or has held since the last
/// [`Self::keep`] or [`Self::raise`].
#[derive(Debug)]
pub struct Ends {
    sizes: Vec<RangeInclusive<u64>>,
    /// The latest end of a write. A smaller size may overtake that write's reply, and then be raised to it.
    written: u64,
}

impl Ends {
    pub fn new(size: u64) -> Self {
        Self { sizes: vec![size..=size], written: 0 }
    }

    pub fn contains(&self, offset: u64) -> bool {
        self.sizes.iter().any(|it| it.contains(&offset))
    }

    pub fn is_certain(&self) -> bool {
        matches!(&self.sizes[..], [only] if only.start() == only.end())
    }

    /// The kernel may take this size.
    pub fn add(&mut self, size: u64) {
        self.insert(size);
        self.insert(size.max(self.written));
    }

    fn insert(&mut self, size: u64) {
        if self.contains(size) {
            return;
        }
        if self.sizes.len() < MOST_SIZES {
            return self.sizes.push(size..=size);
        }
        let bounds = self.sizes.drain(..).flat_map(|it| [*it.start(), *it.end()]);
        let (least, most) = bounds.fold((size, size), |(a, b), it| (a.min(it), b.max(it)));
        self.sizes.push(least..=most);
    }

    /// The kernel may take this size if it holds a smaller one.
    pub fn add_unless_larger(&mut self, size: u64) {
        self.written = size;
        if self.sizes.iter().any(|it| *it.start() < size) {
            self.insert(size);
        }
    }

    /// A call that has the inode locked will leave it at least this long.
    pub fn raise(&mut self, end: u64) {
        self.add_unless_larger(end);
        self.keep(end..=u64::MAX);
    }

    /// No append is under way, and the kernel's size is among `sizes`.
    pub fn keep(&mut self, sizes: RangeInclusive<u64>) {
        self.sizes.retain_mut(|it| {
            *it = *it.start().max(sizes.start())..=*it.end().min(sizes.end());
            !RangeInclusive::is_empty(it)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all(ends: &Ends) -> Vec<u64> {
        (0..1000).filter(|it| ends.contains(*it)).collect()
    }

    #[test]
    fn an_old_size_counts_until_a_call_with_the_inodes_lock_rules_it_out() {
        let mut ends = Ends::new(10);
        [30, 20].into_iter().for_each(|size| ends.add(size));
        assert_eq!(all(&ends), [10, 20, 30]);
        ends.raise(15);
        assert_eq!(all(&ends), [15, 20, 30]);
        ends.keep(20..=20);
        ends.raise(15);
        assert!(ends.is_certain() && all(&ends) == [20]);
    }

    #[test]
    fn the_end_of_a_write_counts_once_a_smaller_size_may_overtake_its_reply() {
        let mut ends = Ends::new(100);
        ends.raise(50);
        ends.add(0);
        assert_eq!(all(&ends), [0, 50, 100]);
    }

    #[test]
    fn no_size_is_forgotten_for_want_of_room() {
        let mut ends = Ends::new(5);
        (1..100).for_each(|it| ends.add(10 * it));
        assert!(ends.sizes.len() <= MOST_SIZES);
        assert!(ends.contains(5) && (1..100).all(|it| ends.contains(10 * it)));
    }
}

//! Marks on rare branches, by which a test knows that it has reached them.
//!
//! Only the feature `marks` compiles them in. The simulator asks for it, and its test fails if its
//! seeds leave any mark unreached.

/// Counts that this thread has come here. The text says what has happened, and is unique.
#[cfg(feature = "marks")]
#[macro_export]
macro_rules! mark {
    ($what:literal) => {{
        $crate::marks::inventory::submit!($crate::marks::Mark($what));
        $crate::marks::reach($crate::marks::Mark($what));
    }};
}

/// Marks a rare branch for the simulator. In this build it is nothing.
#[cfg(not(feature = "marks"))]
#[macro_export]
macro_rules! mark {
    ($what:literal) => {{}};
}

#[cfg(feature = "marks")]
pub use counting::*;

#[cfg(feature = "marks")]
mod counting {
    use std::cell::RefCell;
    use std::collections::BTreeMap;

    #[doc(hidden)]
    pub use inventory;

    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Mark(pub &'static str);

    inventory::collect!(Mark);

    thread_local! {
        static REACHED: RefCell<BTreeMap<Mark, u64>> = const { RefCell::new(BTreeMap::new()) };
    }

    #[doc(hidden)]
    pub fn reach(mark: Mark) {
        REACHED.with_borrow_mut(|reached| *reached.entry(mark).or_default() += 1);
    }

    /// Every mark in this program, reached or not.
    pub fn all() -> impl Iterator<Item = Mark> {
        inventory::iter::<Mark>().copied()
    }

    /// How often this thread has reached each mark since it last asked.
    pub fn take() -> BTreeMap<Mark, u64> {
        REACHED.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_known_before_it_is_reached_and_counted_each_time() {
        let branch = |is_taken| match is_taken {
            true => mark!("taken"),
            false => mark!("never taken"),
        };
        [true; 2].into_iter().for_each(branch);
        assert!(all().any(|mark| mark == Mark("never taken")));
        assert_eq!(take(), [(Mark("taken"), 2)].into());
        assert_eq!(take(), [].into());
    }
}

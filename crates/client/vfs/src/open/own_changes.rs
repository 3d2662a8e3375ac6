//! Tells whether a fetch may be answered short, beside this node's writes, allocations and truncations.
//!
//! The kernel fills a short answer up with zeros, which pass for the file's if its size is larger, then or later.
//! Each of those calls leaves the kernel at least as long as the end that it has named, whatever the reply says. If the
//! file is shorter than that, another node has cut it. The fetch cannot wait for the call, which may be waiting for
//! the fetch's pages. The same holds for the daemon's own notification of a larger size.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;

#[derive(Debug, Default)]
pub struct OwnChanges(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    under_way: usize,
    /// The largest end that the file has had by a call whose reply the kernel may not have taken yet.
    coming_size: u64,
    /// The kernel takes no size from a `stat` meanwhile.
    is_allocating: bool,
    /// The size of which the kernel is being notified. It takes that, and then waits for its last page. No smaller
    /// size is sent meanwhile.
    growth: Option<u64>,
}

/// One call, until its reply.
pub struct OwnChange<'a> {
    changes: &'a OwnChanges,
    has_pages: &'a AtomicBool,
}

/// One notification of a larger size, until the kernel is done with it.
pub struct Growth<'a>(&'a OwnChanges);

#[derive(Debug, PartialEq, Eq)]
pub enum ShortAnswer {
    Right,
    /// It is right once the kernel has taken the file's size.
    Early,
    Wrong,
}

impl OwnChanges {
    /// A call that changes the kernel's size has the inode locked alone, so the reply to the last has been taken.
    pub fn begin<'a>(&'a self, has_pages: &'a AtomicBool) -> OwnChange<'a> {
        self.settle();
        self.0.lock().under_way += 1;
        OwnChange { changes: self, has_pages }
    }

    /// They must not overlap.
    pub fn begin_growth(&self, size: u64) -> Growth<'_> {
        self.0.lock().growth = Some(size);
        Growth(self)
    }

    /// Within an allocation that may make the file longer.
    pub fn note_allocation(&self) {
        self.0.lock().is_allocating = true;
    }

    /// Once a call has changed the file, and before it drops pages.
    pub fn note_end(&self, end: u64) {
        let mut state = self.0.lock();
        state.coming_size = state.coming_size.max(end);
    }

    /// The kernel has taken the replies of all calls that have ended.
    pub fn settle(&self) {
        self.observe(|| Some(u64::MAX));
    }

    /// Has `look` see the kernel's size, which may show that a reply has been taken.
    pub fn observe(&self, look: impl FnOnce() -> Option<u64>) -> Option<u64> {
        let mut state = self.0.lock();
        let held = look()?;
        if state.under_way == 0 && held >= state.coming_size {
            state.coming_size = 0;
        }
        Some(held)
    }

    pub fn coming_size(&self) -> u64 {
        self.0.lock().coming_size
    }

    /// For a read that has found the file's `end`, and began at a [`Self::coming_size`] of `came_before`. A later
    /// change drops the fetch's page. The kernel has since been seen to have `held`.
    pub fn judge(&self, came_before: u64, end: u64, held: u64) -> ShortAnswer {
        let state = self.0.lock();
        let holds_up_growth = state.growth.is_some_and(|size| end < held.max(size));
        if holds_up_growth
            || end < came_before.min(state.coming_size)
            || (end < held && state.is_allocating)
        {
            ShortAnswer::Wrong
        } else if end < held {
            ShortAnswer::Early
        } else {
            ShortAnswer::Right
        }
    }
}

impl Drop for OwnChange<'_> {
    fn drop(&mut self) {
        let mut state = self.changes.0.lock();
        state.under_way -= 1;
        state.is_allocating &= state.under_way > 0;
        // Only under pages is the kernel's size looked at before each reply that has a smaller one.
        if state.under_way == 0 && !self.has_pages.load(SeqCst) {
            state.coming_size = 0;
        }
    }
}

impl Drop for Growth<'_> {
    fn drop(&mut self) {
        self.0.0.lock().growth = None;
    }
}

#[cfg(test)]
mod tests {
    use super::ShortAnswer::{Early, Right, Wrong};
    use super::*;

    static HAS_PAGES: AtomicBool = AtomicBool::new(true);

    #[test]
    fn an_append_past_a_cut_makes_short_answers_wrong_until_the_kernel_is_seen_to_have_its_end() {
        let changes = OwnChanges::default();
        let judge = |held| {
            let before = changes.coming_size();
            changes.judge(before, 20, changes.observe(|| Some(held)).unwrap())
        };
        let append = changes.begin(&HAS_PAGES);
        assert_eq!([judge(30), judge(20)], [Early, Right]);
        changes.note_end(31);
        assert_eq!([judge(31), judge(20)], [Wrong, Wrong]);
        drop(append);
        assert_eq!([judge(20), judge(31), judge(20)], [Wrong, Early, Right]);
    }

    #[test]
    fn a_fetch_that_finds_a_cut_does_not_wait_for_a_growth_that_may_need_its_page() {
        let changes = OwnChanges::default();
        let growth = changes.begin_growth(40);
        assert_eq!([20, 40].map(|held| changes.judge(0, 20, held)), [Wrong, Wrong]);
        assert_eq!([50, 40].map(|held| changes.judge(0, 40, held)), [Wrong, Right]);
        drop(growth);
        assert_eq!(changes.judge(0, 20, 40), Early);
    }

    #[test]
    fn a_nodes_own_append_or_cut_during_a_fetch_makes_no_answer_wrong() {
        let changes = OwnChanges::default();
        let append = changes.begin(&HAS_PAGES);
        changes.note_end(31);
        assert_eq!(changes.judge(0, 30, 30), Right);
        drop(append);
        let _cut = changes.begin(&HAS_PAGES);
        changes.note_end(20);
        assert_eq!(changes.judge(31, 20, 31), Early);
    }
}

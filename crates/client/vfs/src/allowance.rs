//! How many files may be fetched for one user on a guess.
//!
//! Invariant: beyond the first [`MOST_GUESSES`], wasted guesses are at most a quarter of those that have served,
//! and a sixteenth of the user's other lookups. So no pattern of calls multiplies the servers' load.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const MOST_GUESSES: usize = 1024;
/// What a guess costs, what one that has served earns, and what any other lookup does.
const PRICE: usize = 16;
const FOR_A_HIT: usize = 20;
const FOR_A_LOOKUP: usize = 1;

#[derive(Default)]
pub struct Allowance {
    spent: AtomicUsize,
}

impl Allowance {
    pub fn spend(&self, guesses: usize) -> bool {
        let more = |spent| Some(spent + guesses * PRICE).filter(|it| *it <= MOST_GUESSES * PRICE);
        self.spent.fetch_update(Relaxed, Relaxed, more).is_ok()
    }

    pub fn note_lookup(&self, is_hit: bool) {
        let earned = if is_hit { FOR_A_HIT } else { FOR_A_LOOKUP };
        let _always =
            self.spent.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(earned)));
    }
}

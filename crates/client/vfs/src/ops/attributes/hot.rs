//! Picks the directories whose attributes are worth fetching because so many paths lead through them. With those
//! cached, a step needs no look at its thread's stack. Nothing here waits or sends.
//!
//! Each change in a directory recalls its attributes from every node that has them. So only a thread that keeps
//! walking counts, which no rank of a checkpoint does, and a directory that keeps changing is fetched ever more rarely.

use std::time::Duration;

use shoal_proto::{FileId, HashMap};
use tokio::time::Instant;

/// One in so many of a thread's steps within a [`WINDOW`] is picked. It is prime, so each level of a path gets its turn.
const STEPS: u8 = 127;
const WINDOW: Duration = Duration::from_secs(1);
const THREADS: usize = 32;
/// The pause before a directory is fetched again doubles from a [`WINDOW`] up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(256);
const MOST_DIRECTORIES: usize = 1024;

#[derive(Default)]
pub struct HotDirectories {
    window_end: Option<Instant>,
    /// A thread, and its steps.
    steps: [(u32, u8); THREADS],
    /// When each was last fetched, and the pause after that.
    fetched: HashMap<FileId, (Instant, Duration)>,
}

impl HotDirectories {
    /// `thread` has walked through `dir`, whose attributes were not cached. Returns whether to fetch them.
    pub fn note_step(&mut self, now: Instant, thread: u32, dir: FileId) -> bool {
        if self.window_end <= Some(now) {
            (self.window_end, self.steps) = (Some(now + WINDOW), Default::default());
        }
        let slot = &mut self.steps[thread as usize % THREADS];
        *slot = (thread, if slot.0 == thread { (slot.1 + 1) % STEPS } else { 1 });
        if slot.1 != 0 {
            return false;
        }
        self.fetched.retain(|_, (at, pause)| now < *at + *pause + LONGEST_PAUSE);
        let pause = match self.fetched.get(&dir) {
            Some(&(at, pause)) if at + pause <= now => LONGEST_PAUSE.min(2 * pause),
            None if self.fetched.len() < MOST_DIRECTORIES => WINDOW,
            _ => return false,
        };
        self.fetched.insert(dir, (now, pause));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_keeps_changing_is_fetched_ever_more_rarely() {
        let (mut hot, began) = (HotDirectories::default(), Instant::now());
        let is_fetch = |ms: &u64| hot.note_step(began + Duration::from_millis(*ms), 17, FileId(7));
        let seconds = Vec::from_iter((0..30_000).filter(is_fetch).map(|ms| ms / 1000));
        assert_eq!(seconds, [0, 1, 3, 7, 15]);
    }
}

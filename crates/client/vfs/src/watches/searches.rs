//! How hard to look for working directories, each [`LOOK_PERIOD`].
//!
//! An idle mount never finds a directory that its last full search has missed. So each sign of change is followed
//! by several. Time is counted in searches, so that a daemon that was paused skips none.

use std::time::Duration;

use shoal_client::LOOK_PERIOD;

use crate::ports::Search;

pub struct Searches {
    /// For how long full searches go on after a sign of change.
    linger: Duration,
    quiet: Duration,
    /// How many directories the last search found.
    found: usize,
}

impl Searches {
    pub fn new(linger: Duration) -> Self {
        Self { linger, quiet: Duration::ZERO, found: 0 }
    }

    /// `None` once the mount is idle, and nothing is left to follow.
    pub fn next(&mut self, is_used: bool, is_watching: bool) -> Option<Search> {
        if is_used {
            self.quiet = Duration::ZERO;
        }
        // A thread with a directory of its own has entered that, or shared it, and so has a watch.
        match (self.quiet < self.linger, is_watching || self.found > 0) {
            (true, true) => Some(Search::Threads),
            (true, false) => Some(Search::Processes),
            (false, true) => Some(Search::Known),
            (false, false) => None,
        }
    }

    /// A directory that has gone may only have been missed: a process can fork and exit in the midst of a search.
    pub fn note_found(&mut self, found: usize) {
        self.quiet = if found < self.found { Duration::ZERO } else { self.quiet + LOOK_PERIOD };
        self.found = found;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ports::Search::{Known, Processes, Threads};

    /// The searches of an idle mount whose watches have all run out, if each finds so many directories.
    fn searches<const N: usize>(found: [usize; N]) -> [Option<Search>; N] {
        let mut searches = Searches::new(2 * LOOK_PERIOD);
        found.map(|found| searches.next(false, false).inspect(|_| searches.note_found(found)))
    }

    #[test]
    fn an_idle_mount_in_which_nobody_works_stops_searching() {
        assert_eq!(searches([0; 3]), [Some(Processes), Some(Processes), None]);
    }

    #[test]
    fn a_directory_is_followed_though_its_watch_has_run_out_during_a_pause() {
        assert_eq!(searches([1; 4]), [Processes, Threads, Known, Known].map(Some));
    }

    #[test]
    fn a_directory_that_one_search_has_missed_is_looked_for_again() {
        assert_eq!(searches([2, 2, 1, 2, 2, 2])[2..], [Known, Threads, Threads, Known].map(Some));
    }
}

//! What this client's programs have lately done next, so that a request can bring what the next call will need.
//! A wrong guess costs bytes or a request, never a wrong answer.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_proto::{FileId, Time};

/// An open counts as following a `stat` if fewer than so many others have come between. It is more than a node's cores.
const RECENT_FILES: usize = 256;
const RECENT_DIRECTORIES: usize = 8;
/// For so long after a batch of lookups has had a hit, each goes by itself.
const MIXED_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Habits {
    /// The latest files that a shard was asked about, and that have not been opened since.
    unopened: VecDeque<FileId>,
    /// How many more may stay unopened before `stat`s stop bringing opens.
    credit: usize,
    /// The latest directories in which a name was found absent, and no file has been found since.
    filling: VecDeque<FileId>,
    /// Until then programs are taken to look for present and absent names at once.
    mixed_until: Time,
}

impl Habits {
    pub fn opens_follow_stats(&self) -> bool {
        self.credit > 0
    }

    pub fn note_stat(&mut self, file: FileId) {
        self.credit = self.credit.saturating_sub(1);
        self.unopened.truncate(RECENT_FILES - 1);
        self.unopened.push_front(file);
    }

    /// An open earns two `stat`s, so they bring opens while at least half are followed by one.
    pub fn note_read(&mut self, file: FileId) {
        if let Some(place) = self.unopened.iter().position(|it| *it == file) {
            self.unopened.remove(place);
            self.credit = RECENT_FILES.min(self.credit + 2);
        }
    }

    /// Whether all of the next few lookups in `dir` will likely miss.
    pub fn expects_only_misses(&self, now: Time, dir: FileId) -> bool {
        self.mixed_until <= now && self.filling.contains(&dir)
    }

    pub fn note_hit_among_misses(&mut self, now: Time) {
        self.mixed_until = now + MIXED_TIME;
    }

    pub fn note_name(&mut self, dir: FileId, is_absent: bool) {
        self.filling.retain(|it| *it != dir);
        if is_absent {
            self.filling.truncate(RECENT_DIRECTORIES - 1);
            self.filling.push_front(dir);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a thousand `stat`s bring an open, if one file in so many is read.
    fn previews(period: u64) -> usize {
        let mut habits = Habits::default();
        let stat = |nth: &u64| {
            let is_preview = habits.opens_follow_stats();
            habits.note_stat(FileId(*nth));
            nth.is_multiple_of(period).then(|| habits.note_read(FileId(*nth)));
            is_preview
        };
        (1..=1000).filter(stat).count()
    }

    #[test]
    fn stats_bring_at_most_twice_as_many_opens_as_are_used() {
        assert_eq!([1, 2, 10, 2000].map(previews), [999, 998, 198, 0]);
    }
}

//! The files that were closed with nothing to commit, whose shards still take us for a writer.
//!
//! Such a close sends nothing, as a checkpoint's creates may be waiting behind it. The shards are told
//! once the closes have paused for a tick.

use shoal_proto::lock::Generation;
use shoal_proto::{FileId, HashMap};

/// Nor does any file wait longer, since a `stat` of it must ask us first.
const MOST_TICKS: u32 = 5;

/// What the shards are to be told, with the generations that end.
#[derive(Default)]
pub struct Ended {
    pub writers: HashMap<FileId, Generation>,
    /// Those that came with a create, and were not used.
    pub delegations: HashMap<FileId, Generation>,
}

#[derive(Default)]
pub struct Closed {
    ended: Ended,
    /// Since the last tick.
    has_grown: bool,
    ticks_waited: u32,
}

impl Closed {
    pub fn is_empty(&self) -> bool {
        self.ended.writers.is_empty() && self.ended.delegations.is_empty()
    }

    pub fn insert(&mut self, file: FileId, ended: Generation) {
        self.ended.writers.insert(file, ended);
        self.has_grown = true;
    }

    pub fn insert_delegation(&mut self, file: FileId, ended: Generation) {
        self.ended.delegations.insert(file, ended);
    }

    pub fn forget(&mut self, file: FileId) {
        self.ended.writers.remove(&file);
    }

    /// Returns those to deregister now.
    pub fn tick(&mut self) -> Ended {
        self.ticks_waited += 1;
        if std::mem::take(&mut self.has_grown) && self.ticks_waited < MOST_TICKS {
            return Ended::default();
        }
        self.take()
    }

    pub fn take(&mut self) -> Ended {
        std::mem::take(self).ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many files are deregistered at each tick, if so many were closed before it.
    fn deregistered<const N: usize>(closes: [u64; N]) -> [usize; N] {
        let (mut closed, mut files) = (Closed::default(), (1..).map(FileId));
        closes.map(|count| {
            (0..count).zip(&mut files).for_each(|(_, it)| closed.insert(it, Generation::CREATOR));
            closed.tick().writers.len()
        })
    }

    #[test]
    fn files_are_deregistered_when_the_closes_pause_or_have_gone_on_for_long() {
        assert_eq!(deregistered([7, 7, 7, 0, 0]), [0, 0, 0, 21, 0]);
        assert_eq!(deregistered([1, 1, 1, 1, 1, 1, 0]), [0, 0, 0, 0, 5, 0, 1]);
    }
}

//! Judges one answer by the changes that are due to it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::Breach;
use super::changes::Change;
use crate::cells::{HOLE, Stamp};
use crate::{Call, Op};

pub struct Look<'a> {
    pub index: usize,
    pub call: &'a Call,
    pub changes: &'a [Change],
    pub due: Vec<&'a Change>,
}

impl Look<'_> {
    /// Adds the pairs of calls that overlap in time, and of which this shows the order.
    pub fn check(
        &self,
        cell_bytes: u64,
        precedences: &mut BTreeSet<(usize, usize)>,
    ) -> Result<(), Breach> {
        let Some(answer) = &self.call.answer else { return Ok(()) };
        if let Op::Read { first, len } = self.call.op {
            for (cell, stamp) in (first..).zip(&answer.cells) {
                self.check_cell(cell, *stamp, precedences)?;
            }
            let found = answer.cells.len() as u64;
            let least = if found > 0 { first + found } else { 0 };
            return self.check_size(least..=if found < len { first + found } else { u64::MAX });
        }
        // A client that has been evicted, and not yet heard of it, appends to a file of its own.
        let is_dropped = self.changes.iter().any(|it| it.index == self.index && !it.is_kept());
        match answer.bytes.filter(|_| !is_dropped) {
            Some(bytes) if !bytes.is_multiple_of(cell_bytes) => {
                Err(self.breach("the file ends within a write", None))
            }
            Some(bytes) => self.check_size(bytes / cell_bytes..=bytes / cell_bytes),
            None => Ok(()),
        }
    }

    fn check_cell(
        &self,
        cell: u64,
        stamp: Stamp,
        precedences: &mut BTreeSet<(usize, usize)>,
    ) -> Result<(), Breach> {
        let covers = |it: &&Change| it.cells.as_ref().is_some_and(|cells| cells.contains(&cell));
        let mut due = self.due.iter().copied().filter(covers);
        if stamp == HOLE {
            let last_write = due.rfind(|it| !it.stamps().is_empty());
            let mut clearers = self.begun().filter(covers).filter(|it| it.stamps().is_empty());
            return match last_write.filter(|write| !clearers.any(|it| it.may_follow(write))) {
                Some(write) => {
                    Err(self.breach("a read has zeros in place of a write", Some(write)))
                }
                None => Ok(()),
            };
        }
        let shown = self.changes.iter().find(|it| it.stamps().contains(&stamp));
        let shown = shown.expect("every stamp that was read has been traced to its write");
        for hidden in due.filter(|it| it.index != shown.index) {
            if !shown.may_follow(hidden) {
                let calls = vec![self.index, shown.index, hidden.index];
                return Err(Breach {
                    why: "a read has a write that a later change replaced",
                    calls,
                });
            }
            if hidden.may_follow(shown) {
                precedences.insert((hidden.index, shown.index));
            }
        }
        Ok(())
    }

    /// The answer says that the size, in cells, is one of these.
    fn check_size(&self, sizes: RangeInclusive<u64>) -> Result<(), Breach> {
        let cuts = Vec::from_iter(self.begun().filter(|it| it.truncates_to().is_some()));
        let may_be_cut = |change: &Change, to: u64| {
            cuts.iter().any(|cut| cut.reach() <= to && cut.may_follow(change))
        };
        let most = *sizes.end();
        if let Some(longer) = self.due.iter().find(|it| it.reach() > most && !may_be_cut(it, most))
        {
            return Err(self.breach("the file ends short of a change", Some(longer)));
        }
        let appends = self.due.iter().filter(|it| matches!(it.op, Op::Append { .. }));
        let standing = appends.filter(|it| !may_be_cut(it, u64::MAX));
        if standing.map(|it| it.stamps().count() as u64).sum::<u64>() > most {
            return Err(self.breach("the file is shorter than its appends together", None));
        }

        let last_cut = self.due.iter().copied().rfind(|it| it.truncates_to().is_some());
        let explains = |it: &Change| {
            let is_current = last_cut.is_none_or(|cut| cut.start < it.end);
            let is_punch = matches!(it.op, Op::Punch { .. });
            is_current && !is_punch && (it.cells.is_none() || sizes.contains(&it.reach()))
        };
        match sizes.contains(&0) && last_cut.is_none() || self.begun().any(explains) {
            true => Ok(()),
            false => Err(self.breach("no change has left the file that size", last_cut)),
        }
    }

    /// The changes that it may show.
    fn begun(&self) -> impl Iterator<Item = &Change> {
        let begun = self.changes.iter().take_while(|it| it.start < self.call.end);
        begun.filter(|it| it.index != self.index)
    }

    fn breach(&self, why: &'static str, change: Option<&Change>) -> Breach {
        Breach { why, calls: [self.index].into_iter().chain(change.map(|it| it.index)).collect() }
    }
}

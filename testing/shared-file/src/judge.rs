//! Holds one file's history to the contract for shared files.
//!
//! A *change* is a write, an append, a punch or a truncation. A *look* is a read, a size, or the offset
//! that an append got. Some changes are *due* to a look: it must show each of them, or what another
//! change may have made of it since. Which ones are is all that sets a read-only descriptor apart.
//!
//! A look that shows a change must also show those that had returned before that one began. And all looks together
//! must agree on one order of the changes. Every cell names its write, so that order needs no search.

mod changes;
mod look;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use self::changes::Change;
use self::look::Look;
use crate::{Call, Nanos, Op};

/// The contract's deadline of 1.5 s, less the drift of clocks and a recall's way to the writer.
const SHORTEST_DEADLINE: Nanos = 1_300_000_000;

/// A time in which a writer may have been unable to answer.
#[derive(Clone, Debug)]
pub struct Silence {
    /// `None` for every client.
    pub client: Option<u32>,
    pub during: Range<Nanos>,
}

impl Silence {
    /// Whether a client that only reads may have passed over `writer` in a call that took this long.
    pub fn excuses(&self, writer: u32, call: &Range<Nanos>) -> bool {
        self.client.is_none_or(|client| client == writer)
            && self.during.start + SHORTEST_DEADLINE <= call.end
            && call.start <= self.during.end
    }
}

/// An answer that the contract rules out.
#[derive(Debug, PartialEq, Eq)]
pub struct Breach {
    pub why: &'static str,
    /// By their places in the history.
    pub calls: Vec<usize>,
}

/// How much a history has put the contract to the test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Reads that showed another client's write before any sync or close had covered it.
    pub reads_of_unsynced: u64,
    /// Changes that returned, and of which nothing shows that they were kept.
    pub unconfirmed: u64,
}

/// `calls` are in the order of their starts. Whether a call may fail is for the caller to judge.
pub fn judge(calls: &[Call], cell_bytes: u64, silences: &[Silence]) -> Result<Tally, Breach> {
    let (changes, tally) = changes::gather(calls, cell_bytes)?;
    let mut descriptors = BTreeMap::<_, Vec<_>>::new();
    for (index, call) in calls.iter().enumerate().filter(|(_, call)| call.answer.is_some()) {
        descriptors.entry(call.descriptor).or_default().push(index);
    }

    let mut precedences = BTreeSet::new();
    for indexes in descriptors.values() {
        let writes = calls[indexes[0]].op == Op::Open { writes: true };
        let mut lasting = vec![false; changes.len()];
        for &index in indexes {
            let call = &calls[index];
            let (mut due, instant) = (Vec::new(), earliest_instant(call, &changes, cell_bytes));
            for (stays_due, change) in lasting.iter_mut().zip(&changes) {
                let is_due = *stays_due || is_due(change, (call, instant), writes, silences);
                // A read asks only the writers of its own bytes.
                *stays_due |= is_due && !matches!(call.op, Op::Read { .. });
                due.extend(is_due.then_some(change));
            }
            Look { index, call, changes: &changes, due }.check(cell_bytes, &mut precedences)?;
        }
    }
    changes::check_appends(&changes)?;
    check_order(&changes, &precedences)?;
    Ok(tally)
}

/// A call's answer is of no time before its start, nor before that of a change which it shows.
fn earliest_instant(call: &Call, changes: &[Change], cell_bytes: u64) -> Nanos {
    let Some(answer) = &call.answer else { return call.start };
    let shown = match (call.op, answer.bytes) {
        (Op::Read { .. }, _) => {
            let is_read = |it: &&Change| answer.cells.iter().any(|cell| it.stamps().contains(cell));
            changes.iter().filter(is_read).map(|it| it.start).max()
        }
        (Op::Size, Some(size @ 1..)) => {
            let may_explain = |it: &&Change| it.cells.is_none() || it.reach() * cell_bytes == size;
            changes.iter().find(may_explain).map(|it| it.start)
        }
        _ => None,
    };
    shown.map_or(call.start, |it| it.clamp(call.start, call.end))
}

/// Whether this call must show `change`, if its answer is of `instant` or later.
fn is_due(
    change: &Change,
    (call, instant): (&Call, Nanos),
    writes: bool,
    silences: &[Silence],
) -> bool {
    if !change.is_kept() || change.end >= instant {
        return false;
    }
    let may_pass_over =
        || silences.iter().any(|it| it.excuses(change.client, &(call.start..call.end)));
    writes || change.client == call.client || change.committed < call.start || !may_pass_over()
}

/// Sorts the changes topologically, by real time and by the pairs of calls that reads have ordered.
fn check_order(changes: &[Change], precedences: &BTreeSet<(usize, usize)>) -> Result<(), Breach> {
    let mut predecessors = BTreeMap::<usize, usize>::new();
    precedences.iter().for_each(|(_, later)| *predecessors.entry(*later).or_default() += 1);
    let mut unplaced = Vec::from_iter(changes);
    while let Some(first_end) = unplaced.iter().map(|change| change.end).min() {
        let begun = &unplaced[..unplaced.partition_point(|change| change.start <= first_end)];
        let is_free = |it: &&Change| predecessors.get(&it.index).is_none_or(|count| *count == 0);
        let Some(next) = begun.iter().position(is_free) else {
            let calls = begun.iter().map(|change| change.index).collect();
            return Err(Breach { why: "reads disagree on the order of these changes", calls });
        };
        let index = unplaced.remove(next).index;
        for (_, later) in precedences.range((index, 0)..(index + 1, 0)) {
            predecessors.entry(*later).and_modify(|count| *count -= 1);
        }
    }
    Ok(())
}

//! Which writes to a file of cells are *due* to a call, so that the call must show them or later
//! ones. A write is due once it is saved, and on its own client as soon as it has returned.

use std::collections::HashMap;
use std::ops::Range;

use super::Subject;
use crate::action::Action;
use crate::blocks::Stamp;
use crate::cells::{Call, HOLE};
use crate::clock::Nanos;
use crate::history::{History, NEVER, Record};
use crate::verdict::{Promise, Verdict};

/// A write, a store or a truncation.
pub struct Write<'a> {
    pub record: &'a Record,
    /// When the next sync or close of its descriptor returned, unless an error came first.
    pub saved: Nanos,
    cells: Range<u64>,
    first_stamp: Option<Stamp>,
}

impl Write<'_> {
    /// What it leaves in a cell, if it covers that cell.
    fn stamp(&self, cell: u64) -> Option<Stamp> {
        let stamp = || self.first_stamp.map_or(HOLE, |first| first + (cell - self.cells.start));
        self.cells.contains(&cell).then(stamp)
    }

    /// A write that failed may land at any time, and so precedes nothing.
    fn precedes(&self, later: &Write) -> bool {
        let is_own = self.record.client == later.record.client;
        (if is_own { self.record.acknowledged() } else { self.saved }) < later.record.start
    }

    /// Whether it had returned before `call`, and no kill or eviction can have dropped it since.
    pub fn is_live_at(&self, call: &Record, history: &History) -> bool {
        self.record.acknowledged() < call.start
            && !history.may_have_evicted(self.record.client, &(self.record.start..call.end))
    }
}

/// In the order of their starts.
pub fn writes<'a>(file: &Subject<'a>) -> Vec<Write<'a>> {
    let (mut writes, mut next_saves) = (Vec::new(), HashMap::new());
    for &record in file.records.iter().rev() {
        let Action::Cells { descriptor, call, .. } = record.action else { continue };
        if !record.is_ok() || matches!(call, Call::Sync | Call::Close) {
            next_saves.insert(descriptor, record.acknowledged());
        }
        let saved = next_saves.get(&descriptor).copied().unwrap_or(NEVER);
        let (cells, first_stamp, saved) = match call {
            Call::Write { cell, stamp } => (cell..cell + 1, Some(stamp), saved),
            Call::WriteRun { first, len, stamp } => (first..first + len, Some(stamp), saved),
            Call::Truncate { len } => (len..u64::MAX, None, record.acknowledged()),
            _ => continue,
        };
        writes.push(Write { record, saved, cells, first_stamp });
    }
    writes.reverse();
    writes
}

/// Judges every read and every load from a mapping, and counts them under the name `counted`.
pub fn judge(file: &Subject, promise: Promise, counted: &str, verdict: &mut Verdict) {
    let writes = writes(file);
    // When each descriptor was opened, and when each client was first shown each write.
    let (mut opened, mut shown) = (HashMap::new(), HashMap::new());
    for &read in file.records.iter().filter(|it| it.is_ok()) {
        let Action::Cells { descriptor, call, .. } = read.action else { continue };
        let opened = *opened.entry(descriptor).or_insert(read.start);
        let (Call::Read { first, len, .. } | Call::Peek { first, len }) = call else { continue };
        verdict.count(counted, 1);
        // Nobody can drop the pages of an evicted mapper.
        let keeps_pages = matches!(call, Call::Peek { .. })
            && file.history.may_have_evicted(read.client, &(opened..read.end));
        let as_of = if keeps_pages { opened } else { read.start };
        let stamps = read.outcome.cells.iter().copied().chain(std::iter::repeat(HOLE));
        let found = (first..first + len).zip(stamps);

        let begun = &writes[..writes.partition_point(|it| it.record.start < read.end)];
        let mut due = Vec::new();
        for (index, write) in begun.iter().enumerate() {
            let shows = found.clone().any(|(cell, it)| it != HOLE && write.stamp(cell) == Some(it));
            let is_known = match write.record.client == read.client {
                true => write.is_live_at(read, file.history),
                false => shown.get(&(read.client, index)).is_some_and(|at| *at < as_of),
            };
            if shows {
                shown.entry((read.client, index)).or_insert(read.end);
            }
            // A write shows whole or not at all, and what another client has read stays.
            due.extend((write.saved < as_of || shows || is_known).then_some(write));
        }
        let mut flaws = found.filter_map(|(cell, found)| flaw(cell, found, begun, &due));
        if let Some((why, missed)) = flaws.next() {
            verdict.contradicted(promise, &why, missed.into_iter().chain([read]));
        }
    }
}

/// What is wrong with finding this stamp in a cell, and which write was missed.
fn flaw<'a>(
    cell: u64,
    found: Stamp,
    begun: &[Write],
    due: &[&Write<'a>],
) -> Option<(String, Option<&'a Record>)> {
    let mut due = due.iter().filter(|it| it.cells.contains(&cell));
    let mut sources = begun.iter().filter(|it| it.stamp(cell) == Some(found));
    if sources.any(|source| !due.clone().any(|later| source.precedes(later))) {
        return None;
    }
    match due.next_back() {
        Some(missed) => {
            Some((format!("cell {cell} has {found}, and misses a write"), Some(missed.record)))
        }
        None if found == HOLE => None,
        None => Some((format!("cell {cell} has {found}, which nobody wrote there"), None)),
    }
}

//! What the history tells of each change: where it went, and whether it outlived its client.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Breach, Tally};
use crate::cells::{HOLE, Stamp};
use crate::{Call, NEVER, Nanos, Op};

pub struct Change {
    /// Its call's place in the history.
    pub index: usize,
    pub client: u32,
    pub op: Op,
    /// What it has filled or cleared. `None` for an append that nobody has found.
    pub cells: Option<Range<u64>>,
    pub start: Nanos,
    /// By when it had taken effect.
    pub end: Nanos,
    /// By when it was surely committed.
    pub committed: Nanos,
}

impl Change {
    fn of(index: usize, call: &Call) -> Option<Self> {
        let cells = match call.op {
            Op::Write { first, len, .. } | Op::Punch { first, len } => Some(first..first + len),
            Op::Truncate { len } => Some(len..u64::MAX),
            Op::Append { .. } => None,
            Op::Open { .. } | Op::Close | Op::Sync | Op::Size | Op::Read { .. } => return None,
        };
        let Call { client, op, start, end, .. } = *call;
        let committed = if let Op::Truncate { .. } = op { end } else { NEVER };
        Some(Self { index, client, op, cells, start, end, committed })
    }

    /// If not, it may have been dropped with its client. Then it is due to nobody.
    pub fn is_kept(&self) -> bool {
        self.committed != NEVER
    }

    pub fn stamps(&self) -> Range<Stamp> {
        match self.op {
            Op::Write { len, stamp, .. } | Op::Append { len, stamp } => stamp..stamp + len,
            _ => HOLE..HOLE,
        }
    }

    pub fn truncates_to(&self) -> Option<u64> {
        if let Op::Truncate { len } = self.op { Some(len) } else { None }
    }

    /// The least size that the file had just afterwards.
    pub fn reach(&self) -> u64 {
        match (self.op, &self.cells) {
            (Op::Punch { .. }, _) => 0,
            (Op::Truncate { len }, _) | (Op::Append { len, .. }, None) => len,
            (_, cells) => cells.as_ref().map_or(0, |cells| cells.end),
        }
    }

    pub fn may_follow(&self, other: &Self) -> bool {
        self.index != other.index && other.start < self.end
    }

    /// Returns whether that agrees with what was known.
    fn locate(&mut self, first: u64) -> bool {
        let len = self.stamps().count() as u64;
        self.cells.get_or_insert(first..first + len).start == first
    }
}

/// In the order of their starts.
pub fn gather(calls: &[Call], cell_bytes: u64) -> Result<(Vec<Change>, Tally), Breach> {
    let changes = calls.iter().enumerate().filter_map(|(index, call)| Change::of(index, call));
    let mut changes = Vec::from_iter(changes);
    for change in &mut changes {
        if let Some(offset) = calls[change.index].answer.as_ref().and_then(|answer| answer.bytes) {
            change.locate(offset / cell_bytes);
        }
    }

    let openings = calls.iter().filter(|call| call.op == Op::Open { writes: true });
    let opened = BTreeMap::from_iter(openings.map(|call| (call.descriptor, call.end)));
    // A client's unflushed changes are committed together or dropped together, and then every
    // descriptor that had the file open for writing fails for good.
    let commit_earlier = |changes: &mut [Change], proof: &Call, by: Nanos| {
        let Some(&opened) = opened.get(&proof.descriptor) else { return };
        for change in changes.iter_mut().filter(|it| it.client == proof.client) {
            let is_covered =
                proof.op != Op::Close || calls[change.index].descriptor == proof.descriptor;
            if is_covered && opened < change.start && change.end < proof.start {
                change.committed = change.committed.min(by);
            }
        }
    };
    for call in
        calls.iter().filter(|it| matches!(it.op, Op::Sync | Op::Close | Op::Truncate { .. }))
    {
        commit_earlier(&mut changes, call, call.end);
    }

    let (seen, reads_of_unsynced) = find_in_reads(calls, &mut changes)?;
    for (place, by) in seen {
        let change = &mut changes[place];
        (change.end, change.committed) = (change.end.min(by), change.committed.min(by));
        let call = &calls[change.index];
        commit_earlier(&mut changes, call, by);
    }
    let unconfirmed = changes.iter().filter(|it| it.end != NEVER && !it.is_kept()).count() as u64;
    Ok((changes, Tally { reads_of_unsynced, unconfirmed }))
}

/// Locates the appends. Returns by when each change was first read on another client, which only a
/// committed one may be, and how many reads came before any sync.
fn find_in_reads(
    calls: &[Call],
    changes: &mut [Change],
) -> Result<(BTreeMap<usize, Nanos>, u64), Breach> {
    let stamps = changes.iter().enumerate().flat_map(|(place, change)| {
        change.stamps().zip(0..).map(move |(stamp, offset)| (stamp, (place, offset)))
    });
    let authors = BTreeMap::<Stamp, (usize, u64)>::from_iter(stamps);
    let (mut seen, mut reads_of_unsynced) = (BTreeMap::new(), 0);
    for (index, read) in calls.iter().enumerate() {
        let (Op::Read { first, .. }, Some(answer)) = (read.op, &read.answer) else { continue };
        let mut has_unsynced = false;
        for (cell, stamp) in (first..).zip(&answer.cells).filter(|(_, stamp)| **stamp != HOLE) {
            let Some(&(place, offset)) = authors.get(stamp) else {
                return Err(Breach {
                    why: "a read has bytes that nobody wrote",
                    calls: vec![index],
                });
            };
            let change = &mut changes[place];
            let is_in_place = cell.checked_sub(offset).is_some_and(|first| change.locate(first));
            if !is_in_place || read.end < change.start {
                let why = "a read has a write's bytes in the wrong place, or too soon";
                return Err(Breach { why, calls: vec![index, change.index] });
            }
            if change.client != read.client {
                has_unsynced |= read.end < change.committed;
                seen.entry(place).and_modify(|by| *by = read.end.min(*by)).or_insert(read.end);
            }
        }
        reads_of_unsynced += u64::from(has_unsynced);
    }
    Ok((seen, reads_of_unsynced))
}

/// Two appends get the same bytes only if a truncation comes between them.
pub fn check_appends(changes: &[Change]) -> Result<(), Breach> {
    let appends = changes.iter().filter(|it| matches!(it.op, Op::Append { .. }) && it.is_kept());
    let appends = Vec::from_iter(appends.filter_map(|it| Some((it, it.cells.as_ref()?))));
    let is_cut_between = |one: &Change, other: &Change| {
        let mut cuts = changes.iter().filter(|it| it.truncates_to().is_some());
        cuts.any(|cut| cut.may_follow(one) && other.may_follow(cut))
    };
    for (place, (one, cells)) in appends.iter().enumerate() {
        for (other, others) in &appends[..place] {
            let overlaps = cells.start < others.end && others.start < cells.end;
            if overlaps && !is_cut_between(one, other) && !is_cut_between(other, one) {
                let calls = vec![other.index, one.index];
                return Err(Breach { why: "two appends went to the same bytes", calls });
            }
        }
    }
    Ok(())
}

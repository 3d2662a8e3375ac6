//! All clients write one file at once, each its own cells, between those of the others. So a cell has
//! one writer, and a read must find there no write older than the last that it was promised.
//!
//! Some files are written and read through mappings, and some lose their name as soon as all have them open.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use shoal_bench::op::Op;
use shoal_proto::data::SEGMENT_BYTES;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::cells::{self, Call, Descriptor, HOLE, TORN};
use crate::clock::Nanos;
use crate::history::{NEVER, Record};
use crate::verdict::{Promise, Verdict};

pub const CELLS_READ: &str = "cells read of files that all clients write";
pub const NAMELESS_READS: &str = "reads of such files after their unlink";
const TICK: Duration = Duration::from_millis(10);
const UNLINK_AFTER: Duration = Duration::from_secs(1);
const CELLS_A_READ: u64 = 24;
/// Where the kernel cuts a longer read in two, depending on how its buffer is aligned.
const CUT: Range<u64> = (1 << 20) - 4096..1 << 20;

/// How one kind of file is made.
pub struct Pattern {
    name: &'static str,
    life: Duration,
    cell_bytes: u64,
    cells: u64,
    writes_a_tick: usize,
    is_mapped: bool,
    loses_its_name: bool,
}

/// So scattered that its writers keep compacting it.
pub const SHREDS: Pattern = Pattern {
    name: "shreds",
    life: Duration::from_secs(5),
    cell_bytes: 101,
    cells: 3000,
    writes_a_tick: 6,
    is_mapped: false,
    loses_its_name: false,
};
/// In objects, which are overwritten bit by bit.
pub const RECORDS: Pattern =
    Pattern { name: "records", cell_bytes: 47_008, cells: 48, writes_a_tick: 1, ..SHREDS };
/// In whole pages, which are stored through mappings where the kernel allows it.
pub const PAGES: Pattern = Pattern { name: "pages", cell_bytes: 8192, is_mapped: true, ..RECORDS };
/// Outlives its name for longer than anything is kept that nobody has open.
pub const ORPHAN: Pattern =
    Pattern { name: "orphan", life: Duration::from_secs(75), loses_its_name: true, ..RECORDS };
const PATTERNS: [Pattern; 4] = [SHREDS, RECORDS, PAGES, ORPHAN];

impl Pattern {
    /// The cells lie across the end of a segment.
    fn first(&self) -> u64 {
        SEGMENT_BYTES / self.cell_bytes - self.cells / 4
    }

    pub fn play(&self, player: &mut Player) {
        let actor = player.actor;
        let (own, company) = (u64::from(actor.number), u64::from(actor.company));
        while player.tick(TICK) {
            let era = player.era(self.life);
            let path = format!("{}/{}-{era}", Topic::DisjointWrites.directory(), self.name);
            let file = Descriptor::new(actor, path.clone(), self.cell_bytes);
            let is_maker = era % company == own;
            if !file.call(Call::Open { creates: is_maker, truncates: false }) {
                continue;
            }
            let is_mapped = self.is_mapped
                && *cells::CAN_MAP
                && file.call(Call::Map { len: self.first() + self.cells });
            let mut unlink_at = (self.loses_its_name && is_maker)
                .then(|| actor.now() + crate::clock::nanos(UNLINK_AFTER));
            while player.tick(TICK) && player.era(self.life) == era {
                if unlink_at.take_if(|at| *at < actor.now()).is_some() {
                    actor.op(Op::Unlink { path: path.clone() });
                }
                for _ in 0..self.writes_a_tick {
                    let row = player.random.random_range(0..self.cells / company);
                    let cell = self.first() + row * company + own;
                    file.call(Call::Write { cell, stamp: cells::stamp() });
                }
                let first = self.first() + player.random.random_range(0..self.cells);
                match player.random.random_range(0..10) {
                    0 => file.call(Call::Sync),
                    1..4 => file.call(Call::Read { first, len: CELLS_A_READ, fresh: false }),
                    4 => file.call(Call::Read { first, len: CELLS_A_READ, fresh: true }),
                    5 if is_mapped => file.call(Call::Load { first, len: CELLS_A_READ }),
                    _ => continue,
                };
            }
            file.call(Call::Close);
            if player.era(self.life) == era {
                break;
            }
        }
    }
}

pub fn audit(path: &str) -> Vec<Action> {
    let read = |it: &Pattern| cells::audit(path, it.cell_bytes, it.first(), it.cells);
    let name = path.rsplit('/').next().unwrap_or_default();
    PATTERNS.iter().filter(|pattern| name.starts_with(pattern.name)).map(read).collect()
}

/// A write, and when its writer had synced or closed the file after it.
struct Patch<'a> {
    write: &'a Record,
    stamp: u64,
    flushed: Nanos,
}

/// By cell, in order.
fn patches<'a>(subject: &Subject<'a>) -> HashMap<u64, Vec<Patch<'a>>> {
    let (mut patches, mut flushes) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
    for &record in subject.records.iter().rev() {
        match record.action {
            Action::Cells { call: Call::Sync | Call::Close, .. } if record.is_ok() => {
                flushes.insert(record.client, record.end);
            }
            Action::Cells { call: Call::Write { cell, stamp }, .. } => {
                let flushed = flushes.get(&record.client).filter(|_| record.is_ok());
                let flushed = flushed.copied().unwrap_or(NEVER);
                patches.entry(cell).or_default().push(Patch { write: record, stamp, flushed });
            }
            _ => {}
        }
    }
    patches.values_mut().for_each(|patches| patches.reverse());
    patches
}

pub fn judge(subject: &Subject, verdict: &mut Verdict) {
    let patches = patches(subject);
    let unlink = subject.records.iter().find(|it| matches!(it.action, Action::Name(_)));
    // When each client last began a call that brings others' writes.
    let mut refreshed = HashMap::new();
    for &read in &subject.records {
        let Action::Cells { call, cell_bytes, .. } = read.action else { continue };
        let (first, len, fresh) = match call {
            Call::Read { first, len, fresh } => (first, len, fresh),
            Call::Load { first, len } => (first, len, true),
            _ => continue,
        };
        let is_nameless = unlink.is_some_and(|unlink| unlink.start < read.end);
        if !read.is_ok() {
            continue;
        }
        if fresh {
            refreshed.insert(read.client, read.start);
        }
        verdict.count(CELLS_READ, len);
        verdict.count(NAMELESS_READS, is_nameless.into());
        let found = read.outcome.cells.iter().copied().chain(std::iter::repeat(HOLE));
        for (cell, found) in (first..first + len).zip(found) {
            let patches = patches.get(&cell).map_or(&[][..], Vec::as_slice);
            let is_promised = |patch: &Patch| match patch.write.client == read.client {
                true => patch.write.acknowledged() < read.start,
                false => refreshed.get(&read.client).is_some_and(|at| patch.flushed < *at),
            };
            let begun = &patches[..patches.partition_point(|it| it.write.start < read.end)];
            let due = begun.iter().rposition(is_promised);
            let newer = &begun[due.map_or(0, |due| due + 1)..];
            // A commit shows whole. But a store shows page by page, and a read may be two requests.
            let at = (cell - first) * cell_bytes;
            let may_tear =
                cell_bytes == PAGES.cell_bytes || (at < CUT.end && CUT.start < at + cell_bytes);
            let is_right = found == due.map_or(HOLE, |due| begun[due].stamp)
                || newer.iter().any(|patch| found == patch.stamp || (found == TORN && may_tear));
            if !is_right {
                let (why, due) =
                    (format!("cell {cell} has {found}"), due.map(|it| begun[it].write));
                verdict.contradicted(Promise::CloseToOpen, &why, due.into_iter().chain([read]));
                break;
            }
        }
    }
}

//! The threads of one mount do all that they can to one file, which must behave as a local one:
//! Porcupine looks for an order that explains what they saw. Another client keeps asking for the
//! file, so that commits also come at moments that no thread chose.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation, check_operations_info_timeout};
use rand::RngExt;
use shoal_bench::op::Op;
use shoal_bench::pattern;
use shoal_proto::data::SEGMENT_BYTES;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::blocks::Stamp;
use crate::cells::{self, Call, Descriptor, HOLE};
use crate::history::{NEVER, Record};
use crate::verdict::{Promise, Verdict};

pub const SEARCHED: &str = "files of many threads searched by Porcupine";
const FILE_LIFE: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(10);
const SEARCH_LIMIT: Duration = Duration::from_secs(60);
/// Always inline, at times, and seldom. One request of the kernel's reads all cells of the largest.
const CELL_BYTES: [u64; 3] = [100, 13_000, 70_001];
const CELLS: u64 = 8;

fn file_of(owner: u32, era: u64) -> String {
    format!("{}/{owner}-{era}", Topic::OneMountThreads.directory())
}

/// The size of a file's cells, and the first that is used. Some lie across the end of a segment.
fn shape(path: &str) -> (u64, u64) {
    let draw = path.bytes().fold(0, |draw, byte| pattern::word(draw, byte.into()));
    let cell_bytes = CELL_BYTES[draw as usize % CELL_BYTES.len()];
    (cell_bytes, if draw >> 62 == 0 { SEGMENT_BYTES / cell_bytes - CELLS / 2 } else { 0 })
}

pub fn play(player: &mut Player) {
    while player.tick(TICK) {
        let era = player.era(FILE_LIFE);
        let path = file_of(player.actor.number, era);
        let (cell_bytes, first) = shape(&path);
        let descriptor = Descriptor::new(player.actor, path, cell_bytes);
        if !descriptor.call(Call::Open { creates: true, truncates: player.chance(0.2) }) {
            continue;
        }
        for _ in 0..player.random.random_range(1..20) {
            let (cell, stamp) = (first + player.random.random_range(0..CELLS), cells::stamp());
            descriptor.call(match player.random.random_range(0..24) {
                0..5 => Call::Write { cell, stamp },
                5..7 => Call::Append { stamp },
                7 => Call::Punch { cell },
                8 => Call::Truncate { len: cell },
                9 => Call::Sync,
                10..16 => Call::Size,
                _ => Call::Read { first, len: CELLS, fresh: false },
            });
        }
        descriptor.call(Call::Close);
    }
}

pub fn force_commits(player: &mut Player) {
    while player.tick(TICK) {
        let owner = (player.actor.number + 1) % player.actor.company;
        let era = player.era(FILE_LIFE);
        if era.is_multiple_of(2) {
            player.actor.op(Op::Stat { path: file_of(owner, era) });
        }
    }
}

pub fn audit(path: &str) -> Vec<Action> {
    let (cell_bytes, first) = shape(path);
    vec![cells::audit(path, cell_bytes, first, CELLS)]
}

/// A file in one machine's memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct LocalFile {
    len: u64,
    cells: BTreeMap<u64, Stamp>,
}

impl LocalFile {
    fn write(&mut self, cell: u64, stamp: Stamp) {
        self.cells.insert(cell, stamp);
        self.len = self.len.max(cell + 1);
    }

    fn truncate(&mut self, len: u64) {
        self.cells.split_off(&len);
        self.len = len;
    }
}

impl Model for LocalFile {
    type State = Self;
    type Op = Record;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(file: &Self, record: &Record) -> (bool, Self) {
        let (mut file, mut is_legal) = (file.clone(), true);
        let Action::Cells { cell_bytes, call, .. } = record.action else { return (true, file) };
        match call {
            Call::Open { truncates: true, .. } => file.truncate(0),
            Call::Truncate { len } => file.truncate(len),
            Call::Write { cell, stamp } => file.write(cell, stamp),
            Call::Append { stamp } => file.write(file.len, stamp),
            Call::Punch { cell } => drop(file.cells.remove(&cell)),
            Call::Size => is_legal = record.outcome.seen.got_size == Some(file.len * cell_bytes),
            Call::Read { first, len, .. } | Call::Load { first, len } => {
                let cells = first..file.len.min(first + len);
                let due = cells.map(|cell| file.cells.get(&cell).unwrap_or(&HOLE));
                is_legal = due.eq(&record.outcome.cells);
            }
            Call::Open { .. } | Call::Close | Call::Map { .. } | Call::Sync => {}
            // This topic makes no other call.
            _ => is_legal = false,
        }
        (is_legal, file)
    }
}

fn is_change(record: &Record) -> bool {
    match record.action {
        Action::Cells { call: Call::Open { truncates, .. }, .. } => truncates,
        Action::Cells { call, .. } => {
            !matches!(call, Call::Size | Call::Read { .. } | Call::Close | Call::Sync)
        }
        _ => false,
    }
}

pub fn judge(subject: &Subject, verdict: &mut Verdict) {
    let step = |&record: &&Record| {
        let is_look =
            matches!(record.action, Action::Cells { call: Call::Size | Call::Read { .. }, .. });
        (is_change(record) || (is_look && record.is_ok())).then(|| Operation::<LocalFile> {
            client_id: None,
            call_time: record.start,
            return_time: if record.is_ok() { record.end } else { NEVER },
            op: record.clone(),
            metadata: None,
        })
    };
    let steps = Vec::from_iter(subject.records.iter().filter_map(step));
    verdict.count(SEARCHED, 1);
    match check_operations_info_timeout(&steps, SEARCH_LIMIT) {
        (CheckResult::Ok, _) => {}
        (CheckResult::Unknown, _) => {
            verdict.broken(Promise::OneMount, format!("{}: the search gave up", subject.path));
        }
        (CheckResult::Illegal, search) => {
            let why = super::first_unexplained(&steps, &search);
            verdict.contradicted(Promise::OneMount, "no order explains", why);
        }
    }
}

//! What one tree in one machine's memory would answer: the specification for Porcupine.
//!
//! The promise is about (directory, name), and a path is a series of lookups. So a call is cut
//! into *steps*, one after each name on its path that can move, and each step must take effect at
//! one instant within the call, in order. A create, unlink, rename or listing in a directory that
//! stays put is a single step.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use porcupine_rs::{CheckResult, LinearizationInfo, Model, Operation, check_operations_timeout};
use shoal_bench::op::{Kind, Op, Seen};

use super::REFUSALS;
use crate::action::Action;
use crate::clock::Nanos;
use crate::history::{NEVER, Record};

/// An inode is known by the call that made it.
type InodeId = usize;
const TOP: InodeId = usize::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tree {
    entries: BTreeMap<(InodeId, Arc<str>), InodeId>,
    /// Those that have a name, or that an unfinished call has found.
    inodes: BTreeMap<InodeId, Inode>,
    /// Unfinished calls: their next step, and the inode they have come to unless they have failed.
    walks: BTreeMap<usize, (usize, Option<InodeId>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Inode {
    kind: Kind,
    mode: u16,
    /// Unknown until a client is first told it.
    number: Option<u64>,
}

#[derive(Debug)]
struct Call {
    index: usize,
    op: Op,
    /// `None` if it is not known whether the call took effect.
    result: Option<String>,
    seen: Seen,
    lasted: Nanos,
    /// The names that each step looks up. The last step then acts.
    legs: Vec<Vec<Arc<str>>>,
}

#[derive(Clone, Debug)]
pub struct Step {
    call: Arc<Call>,
    number: usize,
}

type Answer = Result<(), &'static str>;

/// The names on a path, from its arena on.
fn names(path: &str) -> Vec<Arc<str>> {
    path.split('/').skip(2).map(Arc::from).collect()
}

impl Call {
    fn new(index: usize, record: &Record) -> Option<Self> {
        let (Action::Name(op), outcome) = (&record.action, &record.outcome) else { return None };
        let result = match op {
            // The name was made, whatever the close said.
            Op::Create { .. } if outcome.seen.ino.is_some() => Some("ok".into()),
            _ if record.is_ok() || REFUSALS.contains(&&*outcome.result) => {
                Some(outcome.result.clone())
            }
            Op::Stat { .. } | Op::Read { .. } | Op::List { .. } => return None,
            // A change that a full disk refused must have left no trace.
            _ if outcome.result == "ENOSPC" => return None,
            _ => None,
        };
        let mut walked = names(op.path());
        if let Op::Create { .. }
        | Op::Mkdir { .. }
        | Op::Unlink { .. }
        | Op::Rmdir { .. }
        | Op::Rename { .. } = op
        {
            walked.pop();
        }
        let mut legs = vec![Vec::new()];
        for name in walked {
            let can_move = name.starts_with(['f', 'd']);
            legs.last_mut()?.push(name);
            legs.extend(can_move.then(Vec::new));
        }
        let lasted = record.end.saturating_sub(record.start);
        Some(Self { index, op: op.clone(), result, seen: outcome.seen.clone(), lasted, legs })
    }

    /// Whether the call fits at the end of any order, where nobody sees what it does.
    fn may_come_last(&self) -> bool {
        self.result.is_none() && !matches!(self.op, Op::Write { .. } | Op::Truncate { .. })
    }

    fn got(&self, answer: Answer) -> bool {
        self.result.as_ref().is_none_or(|result| result == answer.err().unwrap_or("ok"))
    }
}

pub fn steps(records: &[&Record]) -> Vec<Operation<Tree>> {
    let mut steps = Vec::new();
    for (index, record) in records.iter().enumerate() {
        let Some(call) = Call::new(index, record).map(Arc::new) else { continue };
        steps.extend((0..call.legs.len()).map(|number| Operation {
            client_id: Some(record.client),
            call_time: record.start,
            return_time: if call.result.is_some() { record.end } else { NEVER },
            op: Step { call: call.clone(), number },
            metadata: None,
        }));
    }
    steps
}

/// Looks for an order, at first without the calls whose outcome is unknown.
///
/// Each such call can double the search, though few took effect: a dead mount fails one after
/// another at once. An order without them is also an order with them at its end. So they join one
/// by one, the longest first, and only the search with all of them can refuse a history.
pub fn search(steps: &[Operation<Tree>], deadline: Instant) -> CheckResult {
    let (mut left_out, mut searched): (Vec<_>, Vec<_>) =
        steps.iter().cloned().partition(|step| step.op.call.may_come_last());
    left_out.sort_by_key(|step| step.op.call.lasted);
    let mut calls = left_out.chunk_by(|a, b| a.op.call.index == b.op.call.index).rev();
    loop {
        let time_left = deadline.saturating_duration_since(Instant::now());
        match (check_operations_timeout(&searched, time_left), calls.next()) {
            (CheckResult::Illegal, Some(call)) => searched.extend_from_slice(call),
            (result, _) => return result,
        }
    }
}

/// The index of the first record to end that the longest order found leaves out.
pub fn first_unexplained(
    steps: &[Operation<Tree>],
    search: &LinearizationInfo<Tree>,
) -> Option<usize> {
    crate::topic::first_unexplained(steps, search).map(|step| step.call.index)
}

impl Model for Tree {
    type State = Self;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(tree: &Self, Step { call, number }: &Step) -> (bool, Self) {
        let from = match tree.walks.get(&call.index) {
            None if *number == 0 => Some(TOP),
            Some((next, reached)) if next == number => *reached,
            _ => return (false, Self::default()),
        };
        let reached = from.and_then(|from| tree.resolve(from, &call.legs[*number]));
        let mut tree = tree.clone();
        if number + 1 < call.legs.len() {
            tree.walks.insert(call.index, (number + 1, reached));
            // The last step would refuse these too, but only after a long search in vain.
            let is_last_lookup = number + 2 == call.legs.len();
            let is_legal = match (reached, &call.op) {
                (None, _) => call.got(Err("ENOENT")),
                (Some(inode), Op::Stat { .. } | Op::Read { .. }) if is_last_lookup => {
                    call.got(Ok(())) && tree.tell(call, inode)
                }
                (Some(_), Op::Chmod { .. }) if is_last_lookup => call.got(Ok(())),
                _ => true,
            };
            return (is_legal, tree);
        }
        tree.walks.remove(&call.index);
        let is_legal = match reached {
            Some(inode) => tree.finish(call, inode),
            None => call.got(Err("ENOENT")),
        };
        tree.forget_the_unreachable();
        (is_legal, tree)
    }
}

impl Tree {
    fn resolve(&self, from: InodeId, names: &[Arc<str>]) -> Option<InodeId> {
        names.iter().try_fold(from, |dir, name| self.entries.get(&(dir, name.clone())).copied())
    }

    fn links(&self, inode: InodeId) -> u64 {
        self.entries.values().filter(|&&named| named == inode).count() as u64
    }

    fn children(&self, dir: InodeId) -> impl Iterator<Item = &str> {
        self.entries.keys().filter(move |(parent, _)| *parent == dir).map(|(_, name)| &**name)
    }

    /// The directory and name of a path whose parent stays put.
    fn slot(&self, path: &str) -> Result<(InodeId, Arc<str>), &'static str> {
        let mut names = names(path);
        let last = names.pop().ok_or("ENOENT")?;
        Ok((self.resolve(TOP, &names).ok_or("ENOENT")?, last))
    }

    fn forget_the_unreachable(&mut self) {
        let is_held = |id| self.walks.values().any(|(_, reached)| *reached == Some(id));
        self.inodes.retain(|&id, _| self.entries.values().any(|&named| named == id) || is_held(id));
    }

    /// The last step of a call, which has come to `at`. False if the client saw something else.
    fn finish(&mut self, call: &Call, at: InodeId) -> bool {
        let Seen { kind, got_mode, nlink, names: listed, .. } = &call.seen;
        let slot = || (at, call.op.path().rsplit('/').next().unwrap_or_default().into());
        match &call.op {
            Op::Stat { .. } => {
                let inode = self.inodes[&at];
                let links_fit = inode.kind != Kind::File || *nlink == Some(self.links(at));
                (*kind, *got_mode) == (Some(inode.kind), Some(inode.mode))
                    && links_fit
                    && self.tell(call, at)
            }
            Op::Read { .. } => call.got(Ok(())) && self.tell(call, at),
            Op::List { .. } => match listed.clone() {
                Some(mut listed) => {
                    listed.sort();
                    self.children(at).eq(listed)
                }
                None => self.links(at) == 0 && call.got(Err("ENOENT")),
            },
            Op::Chmod { mode, .. } => {
                self.inodes.entry(at).and_modify(|inode| inode.mode = *mode);
                call.got(Ok(()))
            }
            Op::Create { .. } => {
                call.got(self.make(slot(), call.index, Kind::File, 0o644))
                    && self.tell(call, call.index)
            }
            Op::Mkdir { .. } => call.got(self.make(slot(), call.index, Kind::Dir, 0o755)),
            Op::Unlink { .. } | Op::Rmdir { .. } => call.got(self.remove(&slot())),
            Op::Rename { to, .. } => call.got(self.rename(slot(), to)),
            Op::Link { to, .. } => self.link(call, at, to),
            Op::Write { .. } | Op::Truncate { .. } => false,
        }
    }

    /// An inode has one number, which no other has.
    fn tell(&mut self, call: &Call, id: InodeId) -> bool {
        let Some(told) = call.seen.ino else { return true };
        let is_taken =
            self.inodes.iter().any(|(&other, it)| other != id && it.number == Some(told));
        !is_taken
            && self.inodes.get_mut(&id).is_some_and(|it| *it.number.get_or_insert(told) == told)
    }

    fn make(&mut self, slot: (InodeId, Arc<str>), id: InodeId, kind: Kind, mode: u16) -> Answer {
        if slot.0 != TOP && self.links(slot.0) == 0 {
            return Err("ENOENT");
        } else if self.entries.contains_key(&slot) {
            return Err("EEXIST");
        }
        self.entries.insert(slot, id);
        self.inodes.insert(id, Inode { kind, mode, number: None });
        Ok(())
    }

    fn remove(&mut self, slot: &(InodeId, Arc<str>)) -> Answer {
        if self.children(*self.entries.get(slot).ok_or("ENOENT")?).next().is_some() {
            return Err("ENOTEMPTY");
        }
        self.entries.remove(slot);
        Ok(())
    }

    fn rename(&mut self, from: (InodeId, Arc<str>), to: &str) -> Answer {
        let (moved, to) = (*self.entries.get(&from).ok_or("ENOENT")?, self.slot(to)?);
        match self.entries.get(&to) {
            Some(&there) if there == moved => return Ok(()),
            Some(_) => self.remove(&to)?,
            None => {}
        }
        self.entries.remove(&from);
        self.entries.insert(to, moved);
        Ok(())
    }

    fn link(&mut self, call: &Call, file: InodeId, to: &str) -> bool {
        let Ok(to) = self.slot(to) else { return call.got(Err("ENOENT")) };
        match (self.links(file) == 0, self.entries.contains_key(&to)) {
            (false, false) => self.entries.insert(to, file).is_none() && call.got(Ok(())),
            // Where both are wrong, either may be said.
            (is_gone, is_taken) => {
                is_gone && call.got(Err("ENOENT")) || is_taken && call.got(Err("EEXIST"))
            }
        }
    }
}

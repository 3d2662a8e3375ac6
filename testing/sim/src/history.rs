//! What clients asked, and what they were told.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use shoal_proto::meta::RenameMode;
use shoal_proto::timeouts::{WRITER_DEADLINE, scale};
use shoal_proto::{Errno, FileId};

use crate::model::Rule;
use crate::world::{Host, Millis};

/// A directory, and a name in it. That is the unit that is promised to be linearizable.
pub type Place = (FileId, char);

/// What a block of a file is filled with: the number of the call that wrote it, or 0 for a hole.
pub type Fill = u32;

/// A time, and a count that puts the readings of one millisecond in their true order.
pub type Moment = (Millis, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Making {
    Directory,
    File,
    /// The `Write` that follows uses the handle.
    OpenFile,
}

#[derive(Clone, Debug)]
pub enum Op {
    Create {
        at: Place,
        what: Making,
    },
    Link {
        file: FileId,
        at: Place,
    },
    Remove {
        at: Place,
        is_directory: bool,
    },
    Rename {
        from: Place,
        to: Place,
        mode: RenameMode,
    },
    Chmod {
        file: FileId,
        mode: u16,
    },
    Split(FileId),
    /// Open, write whole blocks at one or else at the end, hold the file a while, close.
    Write {
        file: FileId,
        at: Option<usize>,
        blocks: usize,
        fill: Fill,
        hold: Millis,
    },
    Truncate {
        file: FileId,
        blocks: usize,
    },
    /// By users who own nothing, and so depend on the directory's mode. The last one's answer is
    /// checked. Many at once make the client ask for whole sets of subdirectories from then on.
    Lookup {
        at: Place,
        users: u32,
    },
    /// The lookup within a stat by name. The `Stat` that follows has its attributes.
    StatAt(Place),
    /// The lookup within an open by name. The `Read` that follows uses the handle.
    OpenAt(Place),
    /// Open, take an exclusive `flock` if it is free, hold it a while, unlock, close.
    Flock {
        file: FileId,
        hold: Millis,
    },
    Stat(FileId),
    Parent(FileId),
    List(FileId),
    /// Open, read to the end, close.
    Read(FileId),
}

impl Op {
    /// Whether it leaves the tree as it looked.
    pub fn is_query(&self) -> bool {
        use Op::*;
        !matches!(
            self,
            Create { .. }
                | Link { .. }
                | Remove { .. }
                | Rename { .. }
                | Chmod { .. }
                | Write { .. }
                | Truncate { .. }
        )
    }

    /// Whether it may change or show a file's size or bytes.
    pub fn touches_data(&self) -> bool {
        use Op::*;
        matches!(
            self,
            Create { what: Making::OpenFile, .. }
                | Write { .. }
                | Truncate { .. }
                | StatAt(_)
                | OpenAt(_)
                | Stat(_)
                | Read(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen {
    Done,
    File(FileId),
    /// A directory's size and links are merged from its stripes at no one moment, so are left out.
    Directory {
        mode: u16,
    },
    Attr {
        mode: u16,
        links: u32,
        blocks: usize,
    },
    /// From when a lock was granted to when its unlocking began, if it was granted.
    Held(Option<Range<Moment>>),
    Names(BTreeMap<char, FileId>),
    Blocks(Vec<Fill>),
    /// Bytes that no write put there.
    Garbage,
}

pub type Outcome = Result<Seen, Errno>;

#[derive(Clone, Debug)]
pub struct Call {
    pub host: Host,
    pub op: Op,
    pub began: Millis,
    pub ended: Option<Millis>,
    /// Absent if it may or may not have taken effect, then or later.
    pub outcome: Option<Outcome>,
    /// It needed room, and was refused while disks were full, or was told of such a refusal. It must
    /// have changed nothing.
    pub met_full_disks: bool,
}

impl Call {
    /// What it has read.
    fn blocks(&self) -> Option<&[Fill]> {
        if let Some(Ok(Seen::Blocks(blocks))) = &self.outcome { Some(blocks) } else { None }
    }

    pub fn has_changed(&self) -> bool {
        !self.op.is_query() && matches!(self.outcome, Some(Ok(_)))
    }

    /// A refused write fails the locks of every handle that its client has open on the file.
    fn is_told_of(&self, write: &Self) -> bool {
        self.outcome == Some(Err(Errno::Io))
            && write.met_full_disks
            && matches!((&self.op, &write.op), (Op::Flock { file, .. }, Op::Write { file: it, .. }) if file == it)
            && self.host == write.host
            && Some(self.began.max(write.began)) <= self.ended.min(write.ended)
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, op, began, ended, outcome, .. } = self;
        write!(f, "{began}..{} ms, host {}: {op:?} -> {outcome:?}", ended.unwrap_or(0), host.0)
    }
}

/// Indexes a [`Call`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Begin(usize),
    End(usize),
}

#[derive(Default)]
pub struct History {
    pub calls: Vec<Call>,
    /// In the order in which they really happened.
    pub events: Vec<Event>,
    /// The calls that some live client is still waiting on.
    pub open: Vec<usize>,
}

impl History {
    pub fn begin(&mut self, now: Millis, host: Host, op: Op) -> usize {
        let id = self.calls.len();
        self.calls.push(Call {
            host,
            op,
            began: now,
            ended: None,
            outcome: None,
            met_full_disks: false,
        });
        self.events.push(Event::Begin(id));
        self.open.push(id);
        id
    }

    /// The call that has just begun gives what an `earlier` one fetched, so it began with that.
    pub fn backdate(&mut self, earlier: usize) {
        let event = self.events.pop().expect("a call has begun");
        let at = self.events.iter().rposition(|it| *it == Event::Begin(earlier));
        self.events.insert(at.expect("so has the earlier"), event);
    }

    /// Two calls that held the same file's lock at once. An evicted holder's call has no outcome.
    pub fn lock_clash(&self) -> Option<(&Call, &Call)> {
        let holds = self.calls.iter().filter_map(|call| match (&call.op, &call.outcome) {
            (Op::Flock { file, .. }, Some(Ok(Seen::Held(Some(span))))) => Some((*file, span, call)),
            _ => None,
        });
        let mut holds: Vec<_> = holds.collect();
        holds.sort_by_key(|(file, span, _)| (*file, span.start));
        let clash = holds.array_windows().find(|[a, b]| a.0 == b.0 && b.1.start < a.1.end)?;
        Some((clash[0].2, clash[1].2))
    }

    /// A call that was refused a lock which nobody can have held. A call that was cut short, or has
    /// failed, may have left its lock behind.
    pub fn needless_refusal(&self) -> Option<&Call> {
        let flocks = self.calls.iter().filter_map(|call| match call.op {
            Op::Flock { file, .. } => Some((file, call)),
            _ => None,
        });
        let is_refused = |call: &Call| call.outcome == Some(Ok(Seen::Held(None)));
        let (refused, takers): (Vec<_>, Vec<_>) = flocks.partition(|(_, call)| is_refused(call));
        let needless = refused.into_iter().find(|(wanted, refusal)| {
            !takers.iter().any(|(file, taker)| {
                let was_freed =
                    matches!(taker.outcome, Some(Ok(_))) && taker.ended < Some(refusal.began);
                file == wanted && Some(taker.began) <= refusal.ended && !was_freed
            })
        });
        needless.map(|(_, call)| call)
    }

    /// Whether call `id` is a read that lacks nothing but appends whose writers it may have passed over. Any
    /// other such write can be placed after the read. An append cannot, once the file has grown beyond it.
    pub fn passes_over(&self, id: usize, rule: &Rule) -> bool {
        let read = &self.calls[id];
        let (Rule::Sees(Seen::Blocks(due)), Some(seen)) = (rule, read.blocks()) else {
            return false;
        };
        let lacking = || due.iter().zip(seen).filter(|(due, seen)| due != seen);
        // By the shard's clock, which may be fast.
        let deadline = scale(WRITER_DEADLINE, 95, 100).as_millis() as Millis;
        let has_stalled = |fill: Fill| {
            let Some(append) = self.calls.get(fill as usize - 1) else { return false };
            let Op::Write { at: None, blocks, .. } = append.op else { return false };
            let is_earlier = |call: &&Call| call.ended.is_some_and(|at| at < read.began);
            append.host != read.host
                && read.ended >= Some(append.began + deadline)
                && !(append.outcome.is_some() && is_earlier(&append))
                && lacking().filter(|(due, _)| **due == fill).count() == blocks
                && !self
                    .calls
                    .iter()
                    .filter(is_earlier)
                    .filter_map(Call::blocks)
                    .any(|it| it.contains(&fill))
        };
        (due.len(), due.last()) == (seen.len(), seen.last())
            && lacking().all(|(_, seen)| *seen == 0)
            && lacking().all(|(due, _)| has_stalled(*due))
    }

    pub fn end(&mut self, now: Millis, id: usize, outcome: Option<Outcome>) {
        (self.calls[id].ended, self.calls[id].outcome) = (Some(now), outcome);
        self.events.push(Event::End(id));
        self.open.retain(|open| *open != id);
        tracing::info!(id, "{}", self.calls[id]);
        for other in 0..self.calls.len() {
            self.calls[id].met_full_disks |= self.calls[id].is_told_of(&self.calls[other]);
            self.calls[other].met_full_disks |= self.calls[other].is_told_of(&self.calls[id]);
        }
    }

    /// The host's client has died.
    pub fn abandon(&mut self, host: Host) {
        self.open.retain(|id| self.calls[*id].host != host);
    }
}

#[test]
fn a_lock_may_fail_only_beside_its_own_clients_refused_write_to_its_file() {
    let is_excused = |host, file, began, is_refused| {
        let mut history = History::default();
        let write = Op::Write { file: FileId(7), at: None, blocks: 1, fill: 1, hold: 0 };
        let write = history.begin(10, Host(0), write);
        history.calls[write].met_full_disks = is_refused;
        history.end(20, write, Some(Err(Errno::NoSpace)));
        let lock = history.begin(began, Host(host), Op::Flock { file: FileId(file), hold: 0 });
        history.end(30, lock, Some(Err(Errno::Io)));
        history.calls[lock].met_full_disks
    };
    assert!(is_excused(0, 7, 15, true));
    assert!(!is_excused(1, 7, 15, true) && !is_excused(0, 8, 15, true));
    assert!(!is_excused(0, 7, 21, true) && !is_excused(0, 7, 15, false));
}

#[test]
fn holds_that_begin_in_one_millisecond_clash_only_if_they_overlap() {
    let clash = |spans: [Range<Moment>; 2]| {
        let mut history = History::default();
        for span in spans {
            let id = history.begin(0, Host(0), Op::Flock { file: FileId(7), hold: 0 });
            history.end(9, id, Some(Ok(Seen::Held(Some(span)))));
        }
        history.lock_clash().is_some()
    };
    assert!(!clash([(5, 2)..(9, 3), (5, 0)..(5, 1)]));
    assert!(clash([(5, 0)..(9, 3), (5, 1)..(5, 2)]) && clash([(5, 0)..(5, 2), (5, 1)..(9, 3)]));
}

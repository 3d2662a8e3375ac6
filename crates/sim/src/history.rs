//! What clients asked, and what they were told.

use std::collections::BTreeMap;
use std::fmt;

use shoal_proto::meta::RenameMode;
use shoal_proto::{Errno, FileId};

use crate::world::{Host, Millis};

/// A directory, and a name in it. That is the unit that is promised to be linearizable.
pub type Place = (FileId, char);

/// What a block of a file is filled with: the number of the call that wrote it, or 0 for a hole.
pub type Fill = u32;

#[derive(Clone, Debug)]
pub enum Op {
    Create {
        at: Place,
        is_directory: bool,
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
    /// By a user who owns nothing, and so depends on the directory's mode.
    Lookup(Place),
    Stat(FileId),
    Parent(FileId),
    List(FileId),
    /// Open, read to the end, close.
    Read(FileId),
}

impl Op {
    pub fn is_query(&self) -> bool {
        use Op::*;
        matches!(self, Lookup(_) | Stat(_) | Parent(_) | List(_) | Read(_) | Split(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen {
    Done,
    File(FileId),
    /// A directory's links are merged from its stripes at no one moment, and so are left out.
    Attr {
        mode: u16,
        links: Option<u32>,
    },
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
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, op, began, ended, outcome } = self;
        write!(f, "{began}..{} ms, host {}: {op:?} -> {outcome:?}", ended.unwrap_or(0), host.0)
    }
}

/// Indexes a [`Call`].
#[derive(Clone, Copy, Debug)]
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
        self.calls.push(Call { host, op, began: now, ended: None, outcome: None });
        self.events.push(Event::Begin(id));
        self.open.push(id);
        id
    }

    pub fn end(&mut self, now: Millis, id: usize, outcome: Option<Outcome>) {
        (self.calls[id].ended, self.calls[id].outcome) = (Some(now), outcome);
        self.events.push(Event::End(id));
        self.open.retain(|open| *open != id);
        tracing::info!(id, "{}", self.calls[id]);
    }

    /// The host's client has died.
    pub fn abandon(&mut self, host: Host) {
        self.open.retain(|id| self.calls[*id].host != host);
    }
}

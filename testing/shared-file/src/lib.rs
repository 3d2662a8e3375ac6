//! Random, overlapping calls of many clients on one file, and the judge of what they were told. The
//! simulator and the fault harness share both.
//!
//! The file is a row of *cells* whose size is a multiple of nothing, so no call is aligned to a page,
//! a stripe or a segment. Each cell names the write that filled it.

pub mod cells;
mod habit;
mod judge;
mod library;

use serde::{Deserialize, Serialize};

use crate::cells::Stamp;
pub use crate::habit::Habit;
pub use crate::judge::{Breach, Silence, Tally, judge};
pub use crate::library::LibraryDescriptor;

/// A time on a clock that all clients share.
pub type Nanos = i64;
/// The end of a call that failed or did not return: it may still take effect.
pub const NEVER: Nanos = Nanos::MAX;

/// A call on a descriptor. Offsets and lengths are in cells, and the cells of one write have
/// consecutive stamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    /// To read, and perhaps to write as well. Then it makes the file if there is none.
    Open {
        writes: bool,
    },
    Close,
    Write {
        first: u64,
        len: u64,
        stamp: Stamp,
    },
    Append {
        len: u64,
        stamp: Stamp,
    },
    Punch {
        first: u64,
        len: u64,
    },
    Truncate {
        len: u64,
    },
    Sync,
    Size,
    Read {
        first: u64,
        len: u64,
    },
}

/// What a call that succeeded has told.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    pub cells: Vec<Stamp>,
    /// The size, or where an append went if its caller is told that.
    pub bytes: Option<u64>,
}

/// One call, as it was recorded.
#[derive(Clone, Debug)]
pub struct Call {
    /// Calls of one client share its unflushed writes.
    pub client: u32,
    /// Unique in the history. One thread makes all calls on it, the first of which opens it.
    pub descriptor: u64,
    pub op: Op,
    pub start: Nanos,
    /// [`NEVER`] unless it has an answer.
    pub end: Nanos,
    pub answer: Option<Answer>,
}

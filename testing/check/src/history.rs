//! The record of a run: what each client asked and got, and what was done to the nodes meanwhile.
//!
//! A history is a folder of JSON Lines files, one for each process that took part. A call is
//! written down *before* it is made, so a client that is killed leaves its last calls unanswered
//! instead of unknown to us.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use shoal_shared_file::Silence;

use crate::action::{Action, Outcome};
use crate::clock::{Clock, Nanos, SECOND};

/// When a call that was never answered is taken to end: it may still take effect at any time.
pub const NEVER: Nanos = Nanos::MAX;

/// One call of one client.
#[derive(Clone, Debug, Serialize)]
pub struct Record {
    pub client: u32,
    pub start: Nanos,
    /// [`NEVER`] if it did not return.
    pub end: Nanos,
    pub action: Action,
    pub outcome: Outcome,
}

impl Record {
    pub fn is_ok(&self) -> bool {
        self.outcome.result == "ok"
    }

    /// The time by which the call had surely taken effect.
    pub fn acknowledged(&self) -> Nanos {
        if self.is_ok() { self.end } else { NEVER }
    }
}

/// A fault, as far as it bears on what clients may see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Disturbance {
    pub what: String,
    pub victim: String,
    pub start: Nanos,
    pub end: Nanos,
    pub excuse: Excuse,
}

impl Disturbance {
    /// Whether a span of time overlaps the fault, or the moments after it in which news spreads.
    pub fn meets(&self, span: &Range<Nanos>) -> bool {
        const AFTERMATH: Nanos = 10 * SECOND;
        self.start <= span.end && span.start <= self.end + AFTERMATH
    }
}

/// What a fault may cost beyond a stall of 60 s. No fault excuses a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Excuse {
    Nothing,
    /// This client was itself the victim: it may wait as long as the fault lasts, and be evicted.
    Client(u32),
    /// This client was paused or cut off, though not for long enough to be evicted.
    SilentClient(u32),
    /// Changes may fail with `ENOSPC`.
    NoSpace,
    /// The fault is beyond what the redundancy bears: all may wait as long as it lasts.
    Outage,
}

#[derive(Serialize, Deserialize)]
enum Line {
    Call { number: u64, client: u32, at: Nanos, action: Action },
    Return { number: u64, at: Nanos, outcome: Outcome },
    Fault(Disturbance),
}

/// One process's file of a history. Its threads share it.
pub struct Journal {
    file: File,
    pub clock: Clock,
    calls: AtomicU64,
}

impl Journal {
    pub fn create(history: &Path, author: &str, clock: Clock) -> io::Result<Self> {
        fs::create_dir_all(history)?;
        let path = history.join(format!("{author}-{}.jsonl", clock.now()));
        let file = File::options().append(true).create_new(true).open(path)?;
        Ok(Self { file, clock, calls: AtomicU64::new(0) })
    }

    pub fn record(&self, client: u32, action: &Action, call: impl FnOnce() -> Outcome) -> Outcome {
        let number = self.calls.fetch_add(1, Ordering::Relaxed);
        self.write(&Line::Call { number, client, at: self.clock.now(), action: action.clone() });
        let outcome = call();
        self.write(&Line::Return { number, at: self.clock.now(), outcome: outcome.clone() });
        outcome
    }

    pub fn note(&self, disturbance: Disturbance) {
        self.write(&Line::Fault(disturbance));
    }

    fn write(&self, line: &Line) {
        let mut text = serde_json::to_vec(line).expect("a line has a JSON form");
        text.push(b'\n');
        (&self.file).write_all(&text).expect("a run that cannot keep its record must not go on");
    }
}

/// All clients' records and all faults of one run.
#[derive(Default)]
pub struct History {
    /// In the order of their starts.
    pub records: Vec<Record>,
    pub disturbances: Vec<Disturbance>,
}

impl History {
    /// Merges every journal in `folder`.
    pub fn load(folder: &Path) -> io::Result<Self> {
        let mut history = Self::default();
        for entry in fs::read_dir(folder)? {
            history.add(BufReader::new(File::open(entry?.path())?))?;
        }
        history.records.sort_by_key(|record| record.start);
        Ok(history)
    }

    fn add(&mut self, journal: impl BufRead) -> io::Result<()> {
        let mut unanswered = HashMap::new();
        for line in journal.lines() {
            match serde_json::from_str(&line?) {
                Ok(Line::Call { number, client, at, action }) => {
                    unanswered.insert(number, self.records.len());
                    let (start, outcome) = (at, Outcome::unknown());
                    self.records.push(Record { client, start, end: NEVER, action, outcome });
                }
                Ok(Line::Return { number, at, outcome }) => {
                    let index = unanswered.remove(&number).ok_or(io::ErrorKind::InvalidData)?;
                    (self.records[index].end, self.records[index].outcome) = (at, outcome);
                }
                Ok(Line::Fault(disturbance)) => self.disturbances.push(disturbance),
                // Its author was killed in the middle of the line.
                Err(error) if error.is_eof() => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// When a call returned, or else its client was next struck, or else the history ends.
    pub fn given_up(&self, record: &Record) -> Nanos {
        if record.end != NEVER {
            return record.end;
        }
        let blows = self.excusing(Excuse::Client(record.client)).filter(|it| it.end > record.start);
        let last = self.records.last().map_or(record.start, |last| last.start);
        blows.map(|blow| blow.end).min().unwrap_or(last)
    }

    /// When a client that only reads may have passed over which writers.
    pub fn silences(&self) -> Vec<Silence> {
        const WAKING: Nanos = SECOND;
        let silence = |fault: &Disturbance| {
            let client = match fault.excuse {
                Excuse::Client(client) | Excuse::SilentClient(client) => Some(client),
                Excuse::Nothing | Excuse::NoSpace | Excuse::Outage => return None,
            };
            Some(Silence { client, during: fault.start..fault.end + WAKING })
        };
        self.disturbances.iter().filter_map(silence).collect()
    }

    /// Whether the client was killed, paused or cut off at some time in `span`.
    pub fn was_silent(&self, client: u32, span: &Range<Nanos>) -> bool {
        let mut own = self.silences().into_iter().filter(|it| it.client == Some(client));
        own.any(|it| it.during.start <= span.end && span.start <= it.during.end)
    }

    /// Whether a fault may have ended the client's session at some time in `span`.
    pub fn may_have_evicted(&self, client: u32, span: &Range<Nanos>) -> bool {
        self.excusing(Excuse::Client(client)).any(|fault| fault.meets(span))
    }

    pub fn excusing(&self, excuse: Excuse) -> impl Iterator<Item = &Disturbance> {
        self.disturbances.iter().filter(move |disturbance| disturbance.excuse == excuse)
    }

    pub fn is_excused(&self, record: &Record, excuse: Excuse) -> bool {
        let span = record.start..self.given_up(record);
        self.excusing(excuse).any(|disturbance| disturbance.meets(&span))
    }
}

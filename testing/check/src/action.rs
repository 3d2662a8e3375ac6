//! What a recorded client can do, and what it writes down of the answer.

use std::thread::sleep;
use std::time::Duration;

use nix::errno::Errno;
use serde::{Deserialize, Serialize};
use shoal_bench::door::{Calls, MoreCalls, Opening};
use shoal_bench::op::{Op, Seen};
use shoal_bench::pattern::CHUNK_BYTES;

use crate::blocks::{self, BLOCK_BYTES, Run, Stamp};
use crate::cells::{self, Call};
use crate::clock::{Clock, Nanos};
use crate::syscall::Syscall;
use crate::topic::overlapping_writes::habit;
use crate::topic::running_programs::{LAST_RUN, ProgramCall};

/// A writer dawdles, so that faults find it with unflushed writes.
const BETWEEN_WRITES: Duration = Duration::from_millis(15);
const WRITES_TO_A_FILE: u64 = 4;
const LATE: Duration = Duration::from_secs(10);
const LOCK_HELD: Duration = Duration::from_millis(150);
const DICTATION: Duration = Duration::from_millis(4500);
const LABEL: &str = "user.stamp";
const COUNTER_BYTES: u64 = size_of::<u64>() as u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Name(Op),
    System {
        path: String,
        call: Syscall,
    },
    /// Writes all of a file, in several calls.
    Save {
        path: String,
        stamp: Stamp,
        blocks: u64,
        manner: Manner,
    },
    /// Adds one block with `O_APPEND`.
    Append {
        path: String,
        stamp: Stamp,
    },
    /// Makes files in a directory and adds a block to each in turn, slowly, before it closes any.
    Dictate {
        path: String,
        stamp: Stamp,
        files: u64,
        lines: u64,
    },
    /// Reads all of a file.
    Inspect {
        path: String,
    },
    /// Reads all of a file through a descriptor that is open for writing.
    Proofread {
        path: String,
    },
    /// Lists a directory, keeping the names with this prefix and counting the rest.
    Survey {
        path: String,
        prefix: String,
    },
    /// Finds every path below a directory of directories.
    Walk {
        path: String,
    },
    /// Takes an exclusive `flock` if it is free, and holds it for a moment.
    Hold {
        path: String,
    },
    /// Sets an extended attribute.
    Label {
        path: String,
        stamp: Stamp,
    },
    ReadLabel {
        path: String,
    },
    /// Adds one to a counter, if the lock on its bytes is free.
    Tally {
        path: String,
        counter: u64,
    },
    /// One call on a [`Descriptor`](cells::Descriptor). A read that has none opens the file for itself.
    Cells {
        path: String,
        /// Tells the descriptors of a file apart.
        #[serde(default)]
        descriptor: u64,
        cell_bytes: u64,
        call: Call,
    },
    Program {
        path: String,
        call: ProgramCall,
    },
    /// One call on a descriptor of a file whose bytes all clients share. The audit's read has none.
    Shared {
        path: String,
        descriptor: u64,
        op: shoal_shared_file::Op,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Manner {
    /// Over the old bytes, up to the return of `close`.
    Close,
    /// Over the old bytes, with an `fsync` before the close.
    Sync,
    /// Into a new file that is then renamed over the old.
    Replace,
    /// As `Replace`, but the close comes only after any collector has had a look at the objects.
    ReplaceLate,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    /// `ok`, an errno's name, or `unknown`.
    pub result: String,
    #[serde(flatten)]
    pub seen: Seen,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runs: Vec<Run>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<Stamp>,
    /// When an `fsync` returned.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub synced: Option<Nanos>,
    /// When each write of a save or a dictation returned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub written: Vec<Nanos>,
    /// From the return of a lock to the call that frees it, or from the last open to the first close.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub held: Option<(Nanos, Nanos)>,
    /// The label, count or size that was read, or where an append went.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub number: Option<u64>,
}

impl Outcome {
    pub fn unknown() -> Self {
        Self { result: "unknown".into(), ..Self::default() }
    }

    /// `None` if the call failed.
    pub fn ok(&self) -> Option<()> {
        (self.result == "ok").then_some(())
    }

    pub fn names(&self) -> &[String] {
        self.seen.names.as_deref().unwrap_or_default()
    }
}

impl Action {
    /// Whether it makes an `fsync` or an `msync` of a file that others may write too.
    pub fn syncs(&self) -> bool {
        matches!(
            self,
            Self::Save { manner: Manner::Sync, .. }
                | Self::Cells { call: Call::Sync, .. }
                | Self::Shared { op: shoal_shared_file::Op::Sync, .. }
        )
    }

    /// That of a call on a file that stays open between calls.
    pub fn descriptor(&self) -> Option<u64> {
        match self {
            Self::Cells { descriptor, .. } | Self::Shared { descriptor, .. } => Some(*descriptor),
            _ => None,
        }
    }

    /// To write, which makes the file if there is none.
    pub fn opens_shared_file(&self) -> bool {
        matches!(self, Self::Shared { op: shoal_shared_file::Op::Open { writes: true }, .. })
    }

    /// Whether it may leave its client with a write lock on the file, which is what a shard counts as a writer.
    pub fn writes(&self) -> bool {
        use shoal_shared_file::Op::{Append, Punch, Truncate, Write};
        match self {
            Self::Save { .. } | Self::Append { .. } => true,
            Self::Cells { call: Call::Open { creates, truncates }, .. } => *creates || *truncates,
            Self::Shared { op, .. } => {
                matches!(op, Write { .. } | Append { .. } | Punch { .. } | Truncate { .. })
            }
            Self::Cells { call, .. } => matches!(
                call,
                Call::Write { .. }
                    | Call::WriteRun { .. }
                    | Call::Append { .. }
                    | Call::Punch { .. }
                    | Call::Truncate { .. }
                    | Call::Map { .. }
            ),
            _ => false,
        }
    }

    pub fn path(&self) -> &str {
        match self {
            Self::Name(op) => op.path(),
            Self::System { path, .. }
            | Self::Program { path, .. }
            | Self::Save { path, .. }
            | Self::Append { path, .. }
            | Self::Dictate { path, .. }
            | Self::Inspect { path }
            | Self::Proofread { path }
            | Self::Shared { path, .. }
            | Self::Survey { path, .. }
            | Self::Walk { path }
            | Self::Hold { path }
            | Self::Label { path, .. }
            | Self::ReadLabel { path }
            | Self::Cells { path, .. }
            | Self::Tally { path, .. } => path,
        }
    }

    /// How long it sleeps on purpose at a time, where that is long enough to be taken for a stall.
    pub fn idles(&self) -> Duration {
        match self {
            Self::Save { manner: Manner::ReplaceLate, .. } => LATE,
            Self::Dictate { lines, .. } => DICTATION / *lines as u32,
            Self::Program { call: ProgramCall::Run { is_last: true }, .. } => LAST_RUN,
            _ => Duration::ZERO,
        }
    }

    /// Blocks its thread at times, so each caller must have its own.
    pub async fn perform(&self, calls: &impl MoreCalls, clock: Clock) -> Outcome {
        let mut outcome = Outcome::default();
        outcome.seen.error = self.attempt(calls, clock, &mut outcome).await.err();
        outcome.result = outcome.seen.result();
        outcome
    }

    async fn attempt(
        &self,
        calls: &impl MoreCalls,
        clock: Clock,
        got: &mut Outcome,
    ) -> Result<(), Errno> {
        match self {
            Self::Name(op) => {
                got.seen = op.perform(calls).await;
                got.seen.error.map_or(Ok(()), Err)
            }
            Self::Save { path, stamp, blocks, manner: Manner::Replace | Manner::ReplaceLate } => {
                let draft = format!("{path}.{stamp:x}");
                let fill = async |file: &_| {
                    fill(calls, file, *stamp, *blocks, || got.written.push(clock.now())).await?;
                    sleep(self.idles());
                    Ok(())
                };
                calls.with_file(&draft, Opening::Create, fill).await?;
                calls.rename(&draft, path).await
            }
            Self::Save { path, stamp, blocks, manner } => {
                let overwrite = async |file: &_| {
                    fill(calls, file, *stamp, *blocks, || got.written.push(clock.now())).await?;
                    if *manner == Manner::Sync {
                        calls.sync(file).await?;
                        got.synced = Some(clock.now());
                        sleep(BETWEEN_WRITES * WRITES_TO_A_FILE as u32);
                    }
                    Ok(())
                };
                calls.with_file(path, Opening::Write, overwrite).await
            }
            Self::System { .. } | Self::Program { .. } => unreachable!("only a mount has it"),
            Self::Append { path, stamp } => {
                let append = async |file: &_| calls.append(file, &blocks::make(*stamp, 0..1)).await;
                calls.with_file(path, Opening::Append, append).await
            }
            Self::Dictate { path, stamp, files, lines } => {
                // Every second file is appended to, and the rest are written at offsets.
                let openings = [Opening::Create, Opening::Append].into_iter().cycle();
                let mut open = Vec::new();
                for (number, opening) in (0..*files).zip(openings) {
                    let file = calls.open(&format!("{path}/{number}"), opening).await?;
                    open.push((file, opening, stamp ^ number));
                }
                let opened = clock.now();
                for line in 0..*lines {
                    for (file, opening, stamp) in &open {
                        let block = blocks::make(*stamp, line..line + 1);
                        match opening {
                            Opening::Append => calls.append(file, &block).await?,
                            _ => calls.write(file, line * BLOCK_BYTES, &block).await?,
                        }
                        got.written.push(clock.now());
                    }
                    sleep(self.idles());
                }
                got.held = Some((opened, clock.now()));
                for (file, ..) in open {
                    calls.close(file).await?;
                }
                Ok(())
            }
            Self::Inspect { path } | Self::Proofread { path } => {
                let inspect = async |file: &_| {
                    calls.read_all(file, |chunk| blocks::identify(chunk, &mut got.runs)).await
                };
                let opening =
                    if let Self::Inspect { .. } = self { Opening::Read } else { Opening::Update };
                calls.with_file(path, opening, inspect).await
            }
            Self::Survey { path, prefix } => {
                let names = calls.list(path).await?.into_iter();
                let (kept, rest): (_, Vec<_>) = names.partition(|name| name.starts_with(prefix));
                let distinct = rest.iter().collect::<std::collections::HashSet<_>>().len();
                got.seen.names = Some(kept);
                got.seen.got_size = (distinct == rest.len()).then_some(distinct as u64);
                Ok(())
            }
            Self::Walk { path } => walk(calls, path, got.seen.names.insert(Vec::new())).await,
            Self::Hold { path } => {
                let hold = async |file: &_| {
                    calls.try_lock(file).await?;
                    let taken = clock.now();
                    sleep(LOCK_HELD);
                    got.held = Some((taken, clock.now()));
                    Ok(())
                };
                calls.with_file(path, Opening::Read, hold).await
            }
            Self::Label { path, stamp } => calls.set_xattr(path, LABEL, &stamp.to_le_bytes()).await,
            Self::ReadLabel { path } => {
                got.number = calls.xattr(path, LABEL).await?.map(|value| number(&value));
                Ok(())
            }
            Self::Tally { path, counter } => {
                let raise = async |file: &_| {
                    let at = counter * COUNTER_BYTES;
                    calls.lock_range(file, at..at + COUNTER_BYTES, true).await?;
                    let count = number(&calls.read(file, at, COUNTER_BYTES as u32).await?);
                    got.number = Some(count);
                    calls.write(file, at, &count.wrapping_add(1).to_le_bytes()).await?;
                    sleep(BETWEEN_WRITES);
                    calls.lock_range(file, at..at + COUNTER_BYTES, false).await?;
                    // Until the next holder has read, so that the close cannot make up for the unlock.
                    sleep(LOCK_HELD);
                    Ok(())
                };
                calls.with_file(path, Opening::Update, raise).await
            }
            &Self::Cells { ref path, cell_bytes, call, .. } => {
                let Call::Read { first, len, .. } = call else { return Err(Errno::EBADF) };
                read_cells(calls, path, first, len, cell_bytes, got).await
            }
            &Self::Shared { ref path, op, .. } => {
                let shoal_shared_file::Op::Read { first, len } = op else {
                    return Err(Errno::EBADF);
                };
                read_cells(calls, path, first, len, habit(path).cell_bytes, got).await
            }
        }
    }
}

async fn read_cells(
    calls: &impl Calls,
    path: &str,
    first: u64,
    len: u64,
    cell_bytes: u64,
    got: &mut Outcome,
) -> Result<(), Errno> {
    let read = async |file: &_| {
        let bytes = calls.read(file, first * cell_bytes, (len * cell_bytes) as u32);
        got.cells = cells::identify(&bytes.await?, cell_bytes);
        Ok(())
    };
    calls.with_file(path, Opening::Read, read).await
}

/// Zero, if there are too few bytes.
fn number(bytes: &[u8]) -> u64 {
    bytes.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

pub async fn fill<C: Calls>(
    calls: &C,
    file: &C::File,
    stamp: Stamp,
    blocks: u64,
    mut on_written: impl FnMut(),
) -> Result<(), Errno> {
    let step = blocks.div_ceil(WRITES_TO_A_FILE).min(CHUNK_BYTES / BLOCK_BYTES);
    for first in (0..blocks).step_by(step as usize) {
        let bytes = blocks::make(stamp, first..blocks.min(first + step));
        calls.write(file, first * BLOCK_BYTES, &bytes).await?;
        on_written();
        sleep(BETWEEN_WRITES);
    }
    Ok(())
}

async fn walk(calls: &impl Calls, top: &str, found: &mut Vec<String>) -> Result<(), Errno> {
    /// Ends a walk that others keep moving directories ahead of.
    const MOST_PATHS: usize = 100;
    let mut unlisted = vec![top.to_owned()];
    while let Some(directory) = unlisted.pop().filter(|_| found.len() < MOST_PATHS) {
        for name in calls.list(&directory).await? {
            found.push(format!("{directory}/{name}"));
            unlisted.push(format!("{directory}/{name}"));
        }
    }
    Ok(())
}

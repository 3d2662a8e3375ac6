//! A file's owner runs it as a program, while threads on that mount and on another open it to write
//! and truncate it. During a run each of those calls must give `ETXTBSY`, and at no other time.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use nix::fcntl::{OFlag, open};
use nix::sys::stat::Mode;
use nix::unistd::truncate;
use serde::{Deserialize, Serialize};

use super::round::{MADE, Round, Rounds};
use super::{Load, Subject, Topic};
use crate::action::{Action, Outcome};
use crate::actor::Player;
use crate::history::Record;
use crate::syscall::errno;
use crate::verdict::{Promise, Verdict};

pub const LOAD: Load = Load {
    parts: &[run, |player| meddle(player, 0, 370), |player| meddle(player, 1, 110)],
    audit: |_| Vec::new(),
    refusals: &[BUSY],
    judge,
    judged: &[DURING, BETWEEN],
};
const DURING: &str = "opens to write and truncations of a running program";
const BETWEEN: &str = "opens to write and truncations of a program that nobody ran";
const BUSY: &str = "ETXTBSY";
const ROUNDS: Rounds = Rounds { topic: Topic::RunningPrograms, life: Duration::from_secs(9) };
/// It runs until its input ends.
const PROGRAM: &str = "/bin/cat";
/// More than the program has, so that it still runs after a truncation to this length.
const PADDED_BYTES: u64 = 64 << 20;
const BRIEF: Duration = Duration::from_millis(60);
/// Longer than a failover.
pub const LAST_RUN: Duration = Duration::from_secs(6);
const LAST_RUN_BEGUN: &str = "last-run";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProgramCall {
    Install,
    /// The outcome holds a span in which it surely ran, and its wait status.
    Run {
        is_last: bool,
    },
    OpenToWrite,
    OpenToUpdate,
    Truncate,
    /// Opens to write, and truncates a moment later. The outcome holds the span of the truncation.
    TruncateLate,
    /// Opens as `cp` does, which leaves nothing of the program.
    Overwrite,
}

impl ProgramCall {
    fn make(self, player: &Player, round: &Round) -> Outcome {
        let action = Action::Program { path: round.subject.clone(), call: self };
        player.actor.act_on_mount(action, |root, got| {
            let path = root.join(round.subject.trim_start_matches('/'));
            self.attempt(player, round, &path, got).map_err(errno)
        })
    }

    fn attempt(
        self,
        player: &Player,
        round: &Round,
        path: &Path,
        got: &mut Outcome,
    ) -> io::Result<()> {
        let open = |flags| open(path, flags | OFlag::O_CLOEXEC, Mode::S_IRWXU).map(File::from);
        match self {
            Self::Install => {
                let mut file = open(OFlag::O_WRONLY | OFlag::O_CREAT)?;
                io::Write::write_all(&mut file, &fs::read(PROGRAM)?)?;
                nix::unistd::close(file)?;
            }
            Self::Run { is_last } => {
                let mut child = Command::new(path).arg0(PROGRAM).stdin(Stdio::piped()).spawn()?;
                let begun = player.actor.now();
                if is_last {
                    round.signal(player, LAST_RUN_BEGUN);
                }
                sleep(if is_last { LAST_RUN } else { BRIEF });
                got.held = Some((begun, player.actor.now()));
                got.number = Some(child.wait()?.into_raw() as u64);
            }
            Self::OpenToWrite => drop(open(OFlag::O_WRONLY)?),
            Self::OpenToUpdate => drop(open(OFlag::O_RDWR)?),
            Self::Truncate => truncate(path, PADDED_BYTES as i64)?,
            Self::TruncateLate => {
                let file = open(OFlag::O_WRONLY)?;
                sleep(BRIEF);
                let begun = player.actor.now();
                file.set_len(PADDED_BYTES + 1)?;
                got.held = Some((begun, player.actor.now()));
            }
            Self::Overwrite => drop(open(OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_TRUNC)?),
        }
        Ok(())
    }
}

fn run(player: &mut Player) {
    ROUNDS.own(player, |player, round| {
        ProgramCall::Install.make(player, round).ok()?;
        round.signal(player, MADE);
        for is_last in [false, false, false, false, true] {
            // A program does not start while it is open for writing.
            while round.tick(player, BRIEF * 2)
                && (ProgramCall::Run { is_last }).make(player, round).result == BUSY
            {}
        }
        Some(())
    });
}

fn meddle(player: &mut Player, seats: u32, millis: u64) {
    use ProgramCall::*;
    ROUNDS.join(player, seats, |player, round| {
        while round.tick(player, Duration::from_millis(millis)) {
            let call =
                player.any_of(&[OpenToWrite, OpenToUpdate, Truncate, TruncateLate, Overwrite]);
            if call != Overwrite || round.is_signalled(player, LAST_RUN_BEGUN) {
                call.make(player, round);
            }
        }
        Some(())
    });
}

fn judge(program: &Subject, verdict: &mut Verdict) {
    let (history, mut runs, mut changes) = (program.history, Vec::new(), Vec::new());
    for &record in &program.records {
        match record.action {
            Action::Program { call: ProgramCall::Install, .. } => {}
            Action::Program { call: ProgramCall::Run { .. }, .. } => runs.push(record),
            _ if record.is_ok() || record.outcome.result == BUSY => changes.push(record),
            _ => {}
        }
    }
    for &change in &changes {
        let (start, end) = change.outcome.held.unwrap_or((change.start, change.end));
        let is_sound = |run: &Record| {
            !history.may_have_evicted(run.client, &(run.start..end))
                && !history.was_silent(run.client, &(change.start..end))
        };
        let surrounds =
            |run: &Record| run.outcome.held.is_some_and(|it| it.0 < start && end < it.1);
        let may_meet = |run: &&Record| run.start < end && (start < run.end || !is_sound(run));
        if let Some(&run) = runs.iter().find(|run| surrounds(run) && is_sound(run)) {
            verdict.count(DURING, 1);
            if change.is_ok() {
                let why = "a running program was opened to write, or truncated";
                verdict.contradicted(Promise::RunningPrograms, why, [run, change]);
            }
        } else if !runs.iter().any(may_meet) {
            verdict.count(BETWEEN, 1);
            if !change.is_ok() {
                let last = runs.iter().copied().rfind(|run| run.start < end);
                let calls = last.into_iter().chain([change]);
                verdict.contradicted(Promise::RunningPrograms, "busy, though nobody ran it", calls);
            }
        }
    }
    for &run in runs.iter().filter(|run| run.outcome.number > Some(0)) {
        if !history.was_silent(run.client, &(run.start..run.end)) {
            verdict.contradicted(Promise::RunningPrograms, "a program crashed", [run]);
        }
    }
}

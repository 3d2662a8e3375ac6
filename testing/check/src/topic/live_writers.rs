//! A live writer's bytes. Each client keeps files open and never syncs them, while others read along.
//! Whatever a `write` has returned from, a later `stat` or open must show. The one exception is for a
//! client that only reads, and a writer that may have been silent for the deadline.

use std::thread::sleep;
use std::time::Duration;

use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::blocks::{BLOCK_BYTES, Run, Stamp};
use crate::history::Record;
use crate::verdict::{Promise, Verdict};

pub const LOOKS: &str = "looks at files that a writer had open";
pub const WRITERS_LOOKS: &str = "of those looks, through a descriptor that was open for writing";
const PASSED_OVER: &str = "of those looks, which passed over a silent writer";
const FOLDER_LIFE: Duration = Duration::from_secs(7);
const GLANCE_PERIOD: Duration = Duration::from_millis(50);

/// How one kind of folder of files is written and read.
pub struct Habit {
    name: &'static str,
    files: u64,
    lines: u64,
    between_looks: Duration,
    /// Whose folder a client reads, given its own number and the era. It wraps around the company.
    followed: fn(u64, u64) -> u64,
    /// Whether its reader opens the files for writing.
    is_proofread: bool,
}

/// As under `tail -f`: one file is written while another is being asked for.
pub const LOGS: Habit = Habit {
    name: "logs",
    files: 8,
    lines: 80,
    between_looks: Duration::from_millis(4),
    followed: next,
    is_proofread: false,
};
/// As under `ls -l`: the writer is asked for one file after another, with no rest.
pub const SHELF: Habit = Habit {
    name: "shelf",
    files: 400,
    lines: 1,
    between_looks: Duration::ZERO,
    followed: next,
    is_proofread: false,
};
/// So slowly that, whenever a fault strikes, some have not been asked for yet.
pub const NOTES: Habit = Habit {
    name: "notes",
    files: 80,
    lines: 1,
    between_looks: Duration::from_millis(50),
    followed: next,
    is_proofread: false,
};
/// All follow one file, so that its writer is asked again as soon as it has answered.
pub const NEWS: Habit = Habit {
    name: "news",
    files: 1,
    lines: 1500,
    between_looks: Duration::ZERO,
    followed: |_, era| era,
    is_proofread: false,
};
/// As [`NOTES`], for a reader that may pass over nobody.
pub const DRAFTS: Habit = Habit { name: "drafts", is_proofread: true, ..NOTES };

fn next(reader: u64, _era: u64) -> u64 {
    reader + 1
}

impl Habit {
    fn folder(&self, owner: u32, era: u64) -> String {
        format!("{}/{}-{owner}-{era}", Topic::LiveWriters.directory(), self.name)
    }

    pub fn write(&self, player: &mut Player) {
        while player.tick(FOLDER_LIFE) {
            let path = self.folder(player.actor.number, player.era(FOLDER_LIFE));
            let (stamp, files, lines) = (rand::random(), self.files, self.lines);
            player.actor.op(Op::Mkdir { path: path.clone() });
            player.actor.act(Action::Dictate { path, stamp, files, lines });
        }
    }

    pub fn read(&self, player: &mut Player) {
        let (actor, last) = (player.actor, self.files - 1);
        while player.tick(FOLDER_LIFE) {
            let era = player.era(FOLDER_LIFE);
            let owner = (self.followed)(actor.number.into(), era) % u64::from(actor.company);
            let folder = self.folder(owner as u32, era);
            let glance = || actor.op(Op::Stat { path: format!("{folder}/{last}") });
            let is_begun = || glance().seen.got_size > Some(0);
            while player.tick(GLANCE_PERIOD) && player.era(FOLDER_LIFE) == era && !is_begun() {}
            for file in (0..self.lines).flat_map(|_| 0..=last) {
                if player.era(FOLDER_LIFE) != era {
                    break;
                }
                let path = format!("{folder}/{file}");
                actor.act(match player.chance(0.7) {
                    _ if self.is_proofread => Action::Proofread { path },
                    true => Action::Name(Op::Stat { path }),
                    false => Action::Inspect { path },
                });
                sleep(self.between_looks);
            }
        }
    }
}

pub fn judge(folder: &Subject, verdict: &mut Verdict) {
    let dictation = folder.records.iter().find_map(|&record| match record.action {
        Action::Dictate { stamp, files, .. } if record.is_ok() => Some((record, stamp, files)),
        _ => None,
    });
    let Some((writer, stamp, files)) = dictation else { return };
    let (written, closing) = (&writer.outcome.written, writer.outcome.held.map(|held| held.1));
    let silences = folder.history.silences();
    for &look in folder.records.iter().filter(|it| it.is_ok() || it.outcome.result == "ENOENT") {
        let file = look.action.path()[folder.path.len()..].trim_start_matches('/');
        let Ok(file) = file.parse::<u64>() else { continue };
        let Some(lines) = lines_found(look, stamp ^ file) else {
            verdict.contradicted(Promise::CloseToOpen, "not what was written", [look]);
            continue;
        };
        // The writer goes round its files, and begins each write when the last has returned.
        let own = |writes: usize| (writes as u64).saturating_sub(file).div_ceil(files);
        let mut due = own(written.partition_point(|&at| at < look.start));
        let begun = own(written.len().min(written.partition_point(|&at| at <= look.end) + 1));
        let (is_live, is_closed) = (Some(look.end) < closing && due > 0, writer.end < look.start);
        let writes = matches!(look.action, Action::Proofread { .. });
        verdict.count(LOOKS, is_live.into());
        verdict.count(WRITERS_LOOKS, (is_live && writes).into());

        let only_reads = look.is_ok() && !writes && look.client != writer.client;
        let was_silent =
            || silences.iter().any(|it| it.excuses(writer.client, &(look.start..look.end)));
        if lines < due && !is_closed && only_reads && was_silent() {
            // What another client has once been shown is committed.
            let earlier = folder.records.iter().filter(|it| it.end < look.start);
            let earlier = earlier
                .filter(|it| it.client != writer.client && it.action.path() == look.action.path());
            due = earlier.filter_map(|it| lines_found(it, stamp ^ file)).max().unwrap_or(0);
            verdict.count(PASSED_OVER, 1);
        }
        if !(due..=begun).contains(&lines) {
            let promise = if is_closed { Promise::CloseToOpen } else { Promise::LiveWriter };
            let why =
                format!("from {due} to {begun} blocks had been written, and it found {lines}");
            verdict.contradicted(promise, &why, [look]);
        }
    }
}

/// `None` if it found anything but the first lines of the file with this stamp.
fn lines_found(look: &Record, stamp: Stamp) -> Option<u64> {
    match look.outcome.runs[..] {
        [] => Some(look.outcome.seen.got_size.unwrap_or(0) / BLOCK_BYTES),
        [Run { stamp: found, first: 0, count }] if found == Some(stamp) => Some(count),
        _ => None,
    }
}

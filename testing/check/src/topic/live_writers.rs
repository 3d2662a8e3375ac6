//! A live writer's bytes. Each client keeps files open and never syncs them, while others read along.
//! Whatever a `write` has returned from, a later `stat` or open must show.

use std::thread::sleep;
use std::time::Duration;

use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::blocks::{BLOCK_BYTES, Run};
use crate::verdict::{Promise, Verdict};

pub const LOOKS: &str = "looks at files that a writer had open";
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
}

/// As under `tail -f`: one file is written while another is being asked for.
pub const LOGS: Habit = Habit {
    name: "logs",
    files: 8,
    lines: 80,
    between_looks: Duration::from_millis(4),
    followed: next,
};
/// As under `ls -l`: the writer is asked for one file after another, with no rest.
pub const SHELF: Habit =
    Habit { name: "shelf", files: 400, lines: 1, between_looks: Duration::ZERO, followed: next };
/// So slowly that, whenever a fault strikes, some have not been asked for yet.
pub const NOTES: Habit = Habit {
    name: "notes",
    files: 80,
    lines: 1,
    between_looks: Duration::from_millis(50),
    followed: next,
};
/// All follow one file, so that its writer is asked again as soon as it has answered.
pub const NEWS: Habit = Habit {
    name: "news",
    files: 1,
    lines: 1500,
    between_looks: Duration::ZERO,
    followed: |_, era| era,
};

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
    for &look in folder.records.iter().filter(|it| it.is_ok() || it.outcome.result == "ENOENT") {
        let file = look.action.path()[folder.path.len()..].trim_start_matches('/');
        let Ok(file) = file.parse::<u64>() else { continue };
        let runs = &look.outcome.runs[..];
        let lines = match runs {
            [] => look.outcome.seen.got_size.unwrap_or(0) / BLOCK_BYTES,
            &[Run { stamp: found, first: 0, count }] if found == Some(stamp ^ file) => count,
            _ => {
                verdict.contradicted(Promise::CloseToOpen, "not what was written", [look]);
                continue;
            }
        };
        // The writer goes round its files, and begins each write when the last has returned.
        let own = |writes: usize| (writes as u64).saturating_sub(file).div_ceil(files);
        let due = own(written.partition_point(|&at| at < look.start));
        let begun = own(written.len().min(written.partition_point(|&at| at <= look.end) + 1));
        verdict.count(LOOKS, (Some(look.end) < closing && due > 0).into());
        if !(due..=begun).contains(&lines) {
            let is_closed = writer.end < look.start;
            let promise = if is_closed { Promise::CloseToOpen } else { Promise::LiveWriter };
            let why =
                format!("from {due} to {begun} blocks had been written, and it found {lines}");
            verdict.contradicted(promise, &why, [look]);
        }
    }
}

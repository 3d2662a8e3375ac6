//! Close-to-open bytes. Each file has one writer, so its versions are in order, and every block
//! that a reader gets says which version it is of.

use std::collections::HashMap;
use std::time::Duration;

use rand::RngExt;

use super::{Subject, Topic};
use crate::action::{Action, Manner};
use crate::actor::Player;
use crate::blocks::{Run, Stamp};
use crate::clock::{Nanos, SECOND};
use crate::history::Record;
use crate::verdict::{Promise, Verdict};

/// The sizes of a writer's files: with the inode, in one small object, and in several large ones.
const SIZES_IN_BLOCKS: [u64; 6] = [8, 9, 100, 300, 3000, 18_000];
const POPULARITY: [usize; 16] = [0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4, 4, 5];
/// A file that is never written again is made this often. It must outlast every later fault.
const KEEPSAKE_PERIOD: Duration = Duration::from_secs(5);
/// So many that a client sends objects without waiting for the close.
const SLOW_BLOCKS: u64 = 50_000;
const SLOW_TURN: Duration = Duration::from_secs(10);
/// A live writer commits what it has after this long, finished or not.
const COMMIT_TIMER: Nanos = 30 * SECOND;

fn draft(writer: u32, size: usize) -> String {
    format!("{}/draft-{writer}-{size}", Topic::Documents.directory())
}

fn keepsake(writer: u32, era: u64) -> String {
    format!("{}/keepsake-{writer}-{era}", Topic::Documents.directory())
}

pub fn write(player: &mut Player) {
    let actor = player.actor;
    let save = |path, blocks, manner| {
        actor.act(Action::Save { path, stamp: rand::random(), blocks, manner }).result == "ok"
    };
    let mut kept = player.era(KEEPSAKE_PERIOD);
    let mut is_known = [false; SIZES_IN_BLOCKS.len()];
    while player.tick(Duration::from_millis(200)) {
        let size = player.any_of(&POPULARITY);
        let path = draft(actor.number, size);
        let mut manner =
            player.any_of(&[Manner::Close, Manner::Close, Manner::Sync, Manner::Replace]);
        if !is_known[size] {
            // What an interrupted write left must be seen, and seen to stay, before it is replaced.
            actor.act(Action::Inspect { path: path.clone() });
            actor.act(Action::Inspect { path: path.clone() });
            manner = Manner::Replace;
        }
        is_known[size] = save(path, SIZES_IN_BLOCKS[size], manner);

        let era = player.era(KEEPSAKE_PERIOD);
        if std::mem::replace(&mut kept, era) != era {
            save(keepsake(actor.number, era), player.any_of(&[8, 300, 1200]), Manner::Replace);
        }
    }
}

/// One client at a time leaves objects uncommitted for a while, and then reads the file back.
pub fn write_slowly(player: &mut Player) {
    let actor = player.actor;
    let path = draft(actor.number, SIZES_IN_BLOCKS.len());
    while player.tick(Duration::from_secs(1)) {
        if player.era(SLOW_TURN) as u32 % actor.company == actor.number {
            let (stamp, manner) = (rand::random(), Manner::ReplaceLate);
            actor.act(Action::Save { path: path.clone(), stamp, blocks: SLOW_BLOCKS, manner });
            actor.act(Action::Inspect { path: path.clone() });
        }
    }
}

pub fn read(player: &mut Player) {
    let first = player.era(KEEPSAKE_PERIOD);
    while player.tick(Duration::from_millis(70)) {
        let writer = player.random.random_range(0..player.actor.company);
        let path = if player.chance(0.25) {
            let now = player.era(KEEPSAKE_PERIOD);
            keepsake(writer, player.random.random_range(first..=now))
        } else {
            draft(writer, player.any_of(&POPULARITY))
        };
        player.actor.act(Action::Inspect { path });
    }
}

struct Version<'a> {
    record: &'a Record,
    blocks: u64,
    /// When its fsync or close returned.
    promised: Nanos,
    /// When a later version was promised, if this one is sure to lie before that.
    outdated: Nanos,
}

fn versions<'a>(file: &Subject<'a>) -> HashMap<Stamp, Version<'a>> {
    let (mut versions, mut next_promised) = (HashMap::new(), Nanos::MAX);
    for &record in file.records.iter().rev() {
        let Action::Save { stamp, blocks, .. } = record.action else { continue };
        let promised = record.outcome.synced.unwrap_or(record.acknowledged());
        // A write that was never acknowledged may land at any time, after later ones too.
        let outdated = if record.is_ok() { next_promised } else { Nanos::MAX };
        versions.insert(stamp, Version { record, blocks, promised, outdated });
        next_promised = next_promised.min(promised);
    }
    versions
}

pub fn judge(file: &Subject, verdict: &mut Verdict) {
    let versions = versions(file);
    let exists_from = versions.values().map(|version| version.promised).min().unwrap_or(Nanos::MAX);
    let interrupted = versions.values().filter(|version| version.promised == Nanos::MAX);
    verdict.count("writes of a file interrupted", interrupted.count() as u64);

    let mut first_seen = HashMap::new();
    for &record in &file.records {
        if record.outcome.result == "ENOENT" && record.start > exists_from {
            verdict.contradicted(Promise::CloseToOpen, "a saved file is missing", [record]);
        }
        if !matches!(record.action, Action::Inspect { .. }) || !record.is_ok() {
            continue;
        }
        verdict.count("reads checked block by block", 1);
        let found = match sources(record, &versions) {
            Ok(found) => found,
            Err(why) => {
                verdict.contradicted(Promise::CloseToOpen, why, [record]);
                continue;
            }
        };
        let newest = found.iter().max_by_key(|version| version.record.start);
        let Some(&&Version { record: write, promised, .. }) = newest else { continue };
        let had_landed = *first_seen.entry(write.start).or_insert(record.end) < record.start;
        if found.len() > 1 && promised == Nanos::MAX && had_landed && !may_be_partial(file, write) {
            verdict.contradicted(
                Promise::DroppedWhole,
                "part of an unflushed write",
                [write, record],
            );
        }
    }
}

/// The versions that a read is made of, if it may be.
fn sources<'a, 'v>(
    read: &Record,
    versions: &'v HashMap<Stamp, Version<'a>>,
) -> Result<Vec<&'v Version<'a>>, &'static str> {
    let (mut found, mut position) = (Vec::new(), 0);
    for &Run { stamp, first, count } in &read.outcome.runs {
        let version = stamp.and_then(|stamp| versions.get(&stamp));
        let version = version.filter(|it| first == position && it.record.start < read.end);
        let version = version.ok_or("bytes that nobody wrote there")?;
        if version.outdated < read.start {
            return Err("bytes that had been overwritten before the open");
        }
        found.push(version);
        position += count;
    }
    let is_whole = found.first().is_some_and(|version| version.blocks == position);
    is_whole.then_some(found).ok_or("a file of the wrong length")
}

/// Whether the writer, while it lived, had cause to commit in the middle of this write.
fn may_be_partial(file: &Subject, write: &Record) -> bool {
    let end = file.history.given_up(write);
    let asked_for_it = |other: &&Record| {
        let is_reader =
            matches!(other.action, Action::Inspect { .. }) && other.client != write.client;
        is_reader && other.start < end && other.end > write.start
    };
    write.outcome.result == "ENOSPC"
        || write.end != Nanos::MAX && end - write.start >= COMMIT_TIMER
        || file.records.iter().any(asked_for_it)
}

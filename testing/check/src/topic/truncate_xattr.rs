//! Truncation and extended attributes. Each file has one owner, who changes it one call at a time, so
//! a reader that overlaps no change has just one right answer.

use std::time::Duration;

use rand::RngExt;
use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::{Action, Manner};
use crate::actor::Player;
use crate::blocks::{BLOCK_BYTES, Stamp};
use crate::history::Record;
use crate::verdict::{Promise, Verdict};

const FILE_LIFE: Duration = Duration::from_secs(5);
/// With the inode, and in objects.
const SIZES_IN_BLOCKS: [u64; 5] = [1, 8, 100, 300, 3000];

fn file(owner: u32, era: u64) -> String {
    format!("{}/{owner}-{era}", Topic::TruncateXattr.directory())
}

pub fn change(player: &mut Player) {
    let mut made = None;
    while player.tick(Duration::from_millis(300)) {
        let (era, blocks) = (player.era(FILE_LIFE), player.any_of(&SIZES_IN_BLOCKS));
        let (path, stamp) = (file(player.actor.number, era), rand::random());
        let size = player.random.random_range(0..=blocks) * BLOCK_BYTES;
        player.actor.act(match player.random.random_range(0..3) {
            _ if made.replace(era) != Some(era) => {
                Action::Save { path, stamp, blocks, manner: Manner::Replace }
            }
            0 => Action::Save { path, stamp, blocks, manner: Manner::Close },
            1 => Action::Name(Op::Truncate { path, size }),
            _ => Action::Label { path, stamp },
        });
    }
}

pub fn read(player: &mut Player) {
    while player.tick(Duration::from_millis(70)) {
        let owner = player.random.random_range(0..player.actor.company);
        let path = file(owner, player.era(FILE_LIFE) - u64::from(player.chance(0.2)));
        let action =
            if player.chance(0.5) { Action::Inspect { path } } else { Action::ReadLabel { path } };
        player.actor.act(action);
    }
}

pub fn audit(path: &str) -> Vec<Action> {
    vec![Action::Inspect { path: path.into() }, Action::ReadLabel { path: path.into() }]
}

#[derive(Default)]
struct FileState {
    /// The write that each block is of. `None` in a hole.
    blocks: Vec<Option<Stamp>>,
    label: Option<Stamp>,
}

fn apply(file: &mut Option<FileState>, change: &Action) {
    if let Action::Save { manner: Manner::Replace, .. } = change {
        *file = Some(FileState::default());
    }
    match (file, change) {
        (Some(file), &Action::Save { stamp, blocks, .. }) => {
            let covered = ..file.blocks.len().min(blocks as usize);
            file.blocks.splice(covered, vec![Some(stamp); blocks as usize]);
        }
        (Some(file), &Action::Name(Op::Truncate { size, .. })) => {
            file.blocks.resize((size / BLOCK_BYTES) as usize, None);
        }
        (Some(file), &Action::Label { stamp, .. }) => file.label = Some(stamp),
        _ => {}
    }
}

fn explains(file: Option<&FileState>, read: &Record) -> bool {
    let Some(file) = file.filter(|_| read.is_ok()) else { return file.is_none() && !read.is_ok() };
    if let Action::ReadLabel { .. } = read.action {
        return read.outcome.number == file.label;
    }
    let found = read.outcome.runs.iter().flat_map(|run| {
        (run.first..run.first + run.count).map(|index| run.stamp.map(|stamp| (stamp, index)))
    });
    found.eq(file.blocks.iter().zip(0..).map(|(stamp, index)| stamp.map(|stamp| (stamp, index))))
}

pub fn judge(subject: &Subject, verdict: &mut Verdict) {
    let is_read =
        |it: &&Record| matches!(it.action, Action::Inspect { .. } | Action::ReadLabel { .. });
    let (reads, changes): (Vec<_>, Vec<_>) = subject.records.iter().copied().partition(is_read);
    let (mut changes, mut file, mut last) = (changes.into_iter().peekable(), None, None);
    for read in reads.into_iter().filter(|read| read.is_ok() || read.outcome.result == "ENOENT") {
        // A change that failed is never taken: it may land at any time, so it overlaps all that follows.
        while let Some(change) = changes.next_if(|change| change.acknowledged() < read.start) {
            apply(&mut file, &change.action);
            last = Some(change);
        }
        if changes.peek().is_none_or(|next| read.end < next.start) {
            verdict.count("reads of truncated and labelled files", 1);
            if !explains(file.as_ref(), read) {
                let why = "not what its owner's changes left";
                verdict.contradicted(Promise::CloseToOpen, why, last.into_iter().chain([read]));
            }
        }
    }
}

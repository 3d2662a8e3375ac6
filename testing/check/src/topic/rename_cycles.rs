//! Racing moves of directories into each other must never close a cycle, which would cut them off
//! from the root for good.

use std::time::Duration;

use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::history::Record;
use crate::verdict::{Promise, Verdict};

/// Paths here go stale as they are walked. Each `EEXIST` is judged below.
pub const REFUSALS: &[&str] = &["ENOENT", "EEXIST", "EINVAL"];

const TREE_LIFE: Duration = Duration::from_secs(10);

pub fn play(player: &mut Player) {
    let (actor, mut entered) = (player.actor, None);
    while player.tick(Duration::from_millis(250)) {
        let era = player.era(TREE_LIFE);
        let tree = format!("{}/{era}", Topic::RenameCycles.directory());
        let is_ours =
            entered.replace(era) != Some(era) && era as u32 % actor.company == actor.number;
        // An actor that was killed and is back must not make a second of what has since moved.
        if is_ours && actor.op(Op::Mkdir { path: tree.clone() }).result == "ok" {
            for name in ["k0", "k1", "k2", "k3"] {
                actor.op(Op::Mkdir { path: format!("{tree}/{name}") });
            }
        }
        let walked = actor.act(Action::Walk { path: tree.clone() });
        let paths: Vec<_> = walked.names().iter().collect();
        if !paths.is_empty() && player.tick(Duration::from_millis(50)) {
            let path = player.any_of(&paths);
            let parent = if player.chance(0.4) { &tree } else { player.any_of(&paths) };
            actor
                .op(Op::Rename { path: path.clone(), to: format!("{parent}/{}", last_name(path)) });
        }
    }
}

fn last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// The last names of a directory and its parent. No two directories of a tree have the same name.
fn place(path: &str) -> (&str, &str) {
    path.rsplit_once('/').map_or((path, ""), |(parent, name)| (name, last_name(parent)))
}

/// Each directory must be where some call has put it that no acknowledged move came after.
fn judge_places(tree: &Subject, audit: &Record, verdict: &mut Verdict) {
    for (name, parent) in audit.outcome.names().iter().map(|path| place(path)) {
        let calls = tree.records.iter().filter(|it| !REFUSALS.contains(&&*it.outcome.result));
        let moves = Vec::from_iter(calls.filter_map(|&record| match &record.action {
            Action::Name(Op::Mkdir { path: to } | Op::Rename { to, .. }) if place(to).0 == name => {
                Some((record, place(to).1))
            }
            _ => None,
        }));
        let latest = moves.iter().map(|it| it.0).rfind(|record| record.is_ok());
        let may_be_last =
            |record: &Record| latest.is_none_or(|it| it.start <= record.acknowledged());
        if !moves.iter().any(|&(record, to)| to == parent && may_be_last(record)) {
            let why = "a directory is not where it was last put";
            verdict.contradicted(Promise::Linearizable, why, latest.into_iter().chain([audit]));
        }
    }
}

pub fn judge(tree: &Subject, verdict: &mut Verdict) {
    // Only an actor that was killed and is back makes a directory twice, and then only the tree.
    let makes_tree = |record: &Record| matches!(&record.action, Action::Name(Op::Mkdir { path }) if path == tree.path);
    let first = tree.records.iter().position(|it| makes_tree(it) && it.outcome.result != "EEXIST");
    for (place, &record) in tree.records.iter().enumerate() {
        let is_repeat = makes_tree(record) && first.is_some_and(|first| first < place);
        if record.outcome.result == "EEXIST" && !is_repeat {
            verdict.contradicted(Promise::ExactlyOnce, "a call met its own effect", [record]);
        }
    }

    // Only the audit's walk meets a tree at rest.
    let Some(audit) = tree.audit() else { return };
    judge_places(tree, audit, verdict);
    for &record in tree.records.iter().filter(|record| record.is_ok()) {
        match &record.action {
            Action::Name(Op::Rename { .. }) => verdict.count("moves of nested directories", 1),
            Action::Name(Op::Mkdir { path }) if path != tree.path => {
                let found =
                    audit.outcome.names().iter().filter(|it| last_name(it) == last_name(path));
                if found.count() != 1 {
                    let why = "a directory is cut off or doubled";
                    verdict.contradicted(Promise::Linearizable, why, [record, audit]);
                }
            }
            _ => {}
        }
    }
}

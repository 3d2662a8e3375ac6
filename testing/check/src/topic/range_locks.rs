//! Counters side by side in one file, each raised under a lock on its own bytes. Whoever gets the lock
//! must read what the last holder wrote, and an evicted holder's write must never land.

use std::time::Duration;

use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::history::Record;
use crate::verdict::{Promise, Verdict};

pub const RAISES: &str = "counts raised under a range lock";
const COUNTERS: [u64; 4] = [0, 1, 2, 3];

fn file() -> String {
    format!("{}/counters", Topic::RangeLocks.directory())
}

pub fn furniture() -> Vec<Op> {
    vec![Op::Create { path: file(), size: 0, seed: 0 }]
}

pub fn play(player: &mut Player) {
    while player.tick(Duration::from_millis(90)) {
        player.actor.act(Action::Tally { path: file(), counter: player.any_of(&COUNTERS) });
    }
}

pub fn audit() -> Vec<Action> {
    COUNTERS.map(|counter| Action::Tally { path: file(), counter }).into()
}

pub fn judge(file: &Subject, verdict: &mut Verdict) {
    for counter in COUNTERS {
        let is_of_it = |record: &&Record| matches!(record.action, Action::Tally { counter: which, .. } if which == counter);
        let tries = Vec::from_iter(file.records.iter().copied().filter(is_of_it));
        let mut raises = Vec::from_iter(tries.iter().copied().filter(|record| record.is_ok()));
        verdict.count(RAISES, raises.len() as u64);
        raises.sort_by_key(|record| record.outcome.number);
        for (&lower, &higher) in raises.iter().zip(raises.iter().skip(1)) {
            if lower.outcome.number == higher.outcome.number || higher.end < lower.start {
                verdict.contradicted(Promise::FileLocks, "a count was lost", [lower, higher]);
            }
        }
        // A try that was cut short may have raised it too.
        let unknown =
            tries.iter().filter(|it| !it.is_ok() && it.outcome.result != "EAGAIN").count();
        if let Some(&highest) = raises.last()
            && highest.outcome.number >= Some((raises.len() + unknown) as u64)
        {
            verdict.contradicted(Promise::FileLocks, "a count that nobody wrote", [highest]);
        }
        if let Some(&last) = tries.last().filter(|last| file.audit().is_some() && !last.is_ok()) {
            verdict.contradicted(Promise::FileLocks, "still locked with every holder gone", [last]);
        }
    }
}

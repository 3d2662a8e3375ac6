//! A `flock` has one holder, also through a failover, and comes free when its holder is evicted.

use std::time::Duration;

use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::history::Excuse;
use crate::verdict::{Promise, Verdict};

/// Several, so that some go on changing hands while a silent client holds one.
const FILES: [u32; 3] = [0, 1, 2];

fn file(number: u32) -> String {
    format!("{}/{number}", Topic::Locks.directory())
}

pub fn furniture() -> Vec<Op> {
    FILES.map(|number| Op::Create { path: file(number), size: 0, seed: 0 }).into()
}

pub fn play(player: &mut Player) {
    while player.tick(Duration::from_millis(110)) {
        let path = file(player.any_of(&FILES));
        player.actor.act(Action::Hold { path });
    }
}

pub fn judge(file: &Subject, verdict: &mut Verdict) {
    let holds = file.records.iter().filter_map(|&record| Some((record.outcome.held?, record)));
    // A client that was itself struck may have been evicted while it believed that it held on.
    let is_sound = |record| !file.history.is_excused(record, Excuse::Client(record.client));
    let mut holds: Vec<_> = holds.filter(|(_, record)| is_sound(record)).collect();
    holds.sort_by_key(|(held, _)| *held);
    verdict.count("holds of a flock", holds.len() as u64);
    for (((_, freed), first), ((taken, _), second)) in holds.iter().zip(holds.iter().skip(1)) {
        if taken < freed {
            verdict.contradicted(Promise::FileLocks, "two holders at once", [*first, *second]);
        }
    }
    if let Some(audit) = file.audit().filter(|audit| !audit.is_ok()) {
        verdict.contradicted(Promise::FileLocks, "still locked with every holder gone", [audit]);
    }
}

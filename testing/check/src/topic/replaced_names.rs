//! Names that are replaced and exchanged all the time, and so are never absent. No call on one may fail.

use std::time::Duration;

use rand::RngExt;
use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::syscall::{Field, Syscall};
use crate::verdict::{Promise, Verdict};

pub const SWAPS: &str = "names replaced or exchanged";
/// A directory that is replaced by empty ones, and a symlink to one of the next two.
const REPLACED: [&str; 2] = ["dir", "link"];
/// Directories. They have different parents, and so mostly different shards.
const EXCHANGED: [&str; 2] = ["left", "stage/right"];

fn at(name: &str) -> String {
    format!("{}/{name}", Topic::ReplacedNames.directory())
}

pub fn furniture() -> Vec<Op> {
    let dirs = ["stage", REPLACED[0], EXCHANGED[0], EXCHANGED[1]];
    dirs.map(|name| Op::Mkdir { path: at(name) }).into()
}

fn repoint(player: &mut Player, draft: String) {
    let actor = player.actor;
    actor.call(&draft, Syscall::Symlink(player.any_of(&EXCHANGED).into()));
    actor.op(Op::Rename { path: draft, to: at(REPLACED[1]) });
}

fn draft() -> String {
    at(&format!("stage/{:x}", rand::random::<u64>()))
}

pub fn swap(player: &mut Player) {
    let actor = player.actor;
    while player.tick(Duration::from_millis(25)) {
        let path = draft();
        match player.random.random_range(0..4) {
            0 => drop(actor.call(&at(EXCHANGED[0]), Syscall::Exchange(at(EXCHANGED[1])))),
            1 => repoint(player, path),
            _ => {
                actor.op(Op::Mkdir { path: path.clone() });
                if player.chance(0.3) {
                    actor.call(&path, Syscall::Split);
                }
                actor.op(Op::Rename { path, to: at(REPLACED[0]) });
            }
        }
    }
}

pub fn frequent(player: &mut Player) {
    let actor = player.actor;
    repoint(player, draft());
    let calls = [
        Syscall::Get(Field::Mode),
        Syscall::Set(Field::Mode, 0o755),
        Syscall::Set(Field::Modified, 1),
        Syscall::Access,
        Syscall::ListXattrs,
        Syscall::Enter,
        Syscall::Visit,
    ];
    while player.tick(Duration::from_millis(10)) {
        let names = if player.chance(0.7) { REPLACED } else { EXCHANGED };
        let path = at(player.any_of(&names));
        match calls.get(player.random.random_range(0..=calls.len())) {
            Some(call) => actor.call(&path, call.clone()),
            None => actor.op(Op::List { path }),
        };
    }
}

/// Any error but `ENOTEMPTY` is a failure anyway.
pub fn judge(name: &Subject, verdict: &mut Verdict) {
    for &record in &name.records {
        match record.action {
            Action::Name(Op::Rename { .. }) | Action::System { call: Syscall::Exchange(_), .. }
                if record.is_ok() =>
            {
                verdict.count(SWAPS, 1);
            }
            Action::Name(Op::Rename { ref to, .. }) if *to == at(REPLACED[0]) => {}
            _ if record.outcome.result == "ENOTEMPTY" => {
                verdict.contradicted(Promise::Linearizable, "no directory was to go", [record]);
            }
            _ => {}
        }
    }
}

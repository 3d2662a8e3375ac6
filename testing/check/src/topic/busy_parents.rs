//! A thread works in `runs/job`, while twenty ranks on its mount create files in `runs`, and another
//! client moves the directory to `done/job`. Relative paths must go on working, and `..` and `getcwd`
//! must tell the new place.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use shoal_bench::op::Op;

use super::round::{MADE, Round, Rounds};
use super::{Load, Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::clock::SECOND;
use crate::history::NEVER;
use crate::syscall::Syscall;
use crate::verdict::{Promise, Verdict};

pub const LOAD: Load = Load {
    parts: &[work, relocate],
    audit: |_| Vec::new(),
    refusals: &[],
    judge,
    judged: &[CALLS],
};
const CALLS: &str = "calls in a working directory that had left a busy parent";
const LATE: &str = "of those calls, a getcwd on a mount that was silent or a second behind";
const ROUNDS: Rounds = Rounds { topic: Topic::BusyParents, life: Duration::from_secs(3) };
const RANKS: u32 = 20;
const OLD: &str = "runs";
const NEW: &str = "done";
const MOVED: &str = "moved";

fn work(player: &mut Player) {
    ROUNDS.own(player, |player, round| {
        round.has_the_floor.then_some(())?;
        let (actor, top) = (player.actor, &round.subject);
        let job = format!("{top}/{OLD}/job");
        actor.op(Op::Mkdir { path: top.clone() }).ok()?;
        for parent in [OLD, NEW] {
            actor.op(Op::Mkdir { path: format!("{top}/{parent}") }).ok()?;
            actor.call(&format!("{top}/{parent}/name"), Syscall::Symlink(parent.into())).ok()?;
        }
        actor.op(Op::Mkdir { path: job.clone() }).ok()?;
        let is_done = &AtomicBool::new(false);
        let create = |rank| {
            let mut numbers = (0..).take_while(|_| !is_done.load(Ordering::Relaxed));
            let path = |number: u32| format!("{top}/{OLD}/{rank}.{number}");
            numbers
                .try_for_each(|it| actor.op(Op::Create { path: path(it), size: 0, seed: 0 }).ok())
        };
        thread::scope(|scope| {
            (0..RANKS).for_each(|rank| _ = scope.spawn(move || create(rank)));
            // The working directory ends with this thread.
            scope.spawn(|| {
                work_in(player, round, &job);
                is_done.store(true, Ordering::Relaxed);
            });
        });
        Some(())
    });
}

fn work_in(player: &Player, round: &Round, job: &str) -> Option<()> {
    let look_around = || {
        for call in [Syscall::ParentByGetcwd, Syscall::CreateHere, Syscall::ParentByDots] {
            player.actor.call(job, call);
        }
    };
    player.actor.call(job, Syscall::Stay).ok()?;
    look_around();
    sleep(Duration::from_millis(200));
    round.signal(player, MADE);
    round.await_signal(player, MOVED);
    look_around();
    player.actor.call(job, Syscall::ParentByGetcwd).ok()
}

fn relocate(player: &mut Player) {
    ROUNDS.join(player, 1, |player, round| {
        let [path, to] = [OLD, NEW].map(|parent| format!("{}/{parent}/job", round.subject));
        player.actor.op(Op::Rename { path, to }).ok().map(|()| round.signal(player, MOVED))
    });
}

fn judge(tree: &Subject, verdict: &mut Verdict) {
    tree.judge_stalls_before_any_fault(verdict);
    let rename =
        tree.records.iter().find(|it| matches!(it.action, Action::Name(Op::Rename { .. })));
    let (begun, moved) = rename.map_or((NEVER, NEVER), |it| (it.start, it.acknowledged()));
    let mut has_walked = false;
    for &record in tree.records.iter().filter(|it| it.is_ok()) {
        let Action::System { ref call, .. } = record.action else { continue };
        let (is_after, is_getcwd) = (moved < record.start, *call == Syscall::ParentByGetcwd);
        verdict.count(CALLS, is_after.into());
        has_walked |= is_after && !is_getcwd;
        // `getcwd` asks no file system, so a mount that the move passed over learns of it later.
        let may_be_late = || {
            let is_behind = moved - begun >= SECOND
                || tree.history.was_silent(record.client, &(begun..record.end));
            is_getcwd && !has_walked && is_behind
        };
        match record.outcome.names().first().map(String::as_str) {
            None => {}
            Some(NEW) if begun < record.end => {}
            Some(OLD) if !is_after => {}
            Some(OLD) if may_be_late() => verdict.count(LATE, 1),
            Some(_) => {
                let (why, calls) =
                    ("the wrong parent", rename.into_iter().copied().chain([record]));
                verdict.contradicted(Promise::Linearizable, why, calls);
            }
        }
    }
}

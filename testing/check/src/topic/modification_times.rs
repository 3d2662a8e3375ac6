//! A file's owner writes, and syncs or closes at once or seconds later. Every `stat`, there and on
//! another mount, must find a modification time within the last write's call, and a new one after
//! each write that was saved.

use std::thread::sleep;
use std::time::Duration;

use super::due_writes::{self, Write};
use super::round::{MADE, Rounds};
use super::{Load, Subject, Topic};
use crate::actor::Player;
use crate::cells::{self, CREATE, Call, Descriptor, OPEN};
use crate::clock::{Nanos, SECOND, seconds};
use crate::history::Record;
use crate::syscall::Syscall;
use crate::verdict::{Promise, Verdict};

pub const LOAD: Load = Load {
    parts: &[write, watch],
    audit: |_| Vec::new(),
    refusals: &[],
    judge,
    judged: &[TIMES, LATE_TIMES],
};
const TIMES: &str = "modification times compared with their writes";
const LATE_TIMES: &str = "of those times, read over a second after the write";
const ROUNDS: Rounds = Rounds { topic: Topic::ModificationTimes, life: Duration::from_secs(6) };
/// All nodes share the machine's clock. This covers its coarse readings, and its slewing.
const CLOCKS_DIFFERENCE: Nanos = SECOND / 20;

fn write(player: &mut Player) {
    ROUNDS.own(player, |player, round| {
        // Some files live with their inodes, and some in objects.
        let cell_bytes = player.any_of(&[100, 100_000]);
        let file = Descriptor::open(player.actor, &round.subject, cell_bytes, CREATE)?;
        round.signal(player, MADE);
        while round.tick(player, Duration::from_millis(1)) {
            file.must(Call::Write { cell: player.any_of(&[0, 1, 2]), stamp: cells::stamp() })?;
            sleep(Duration::from_millis(player.any_of(&[0, 0, 0, 300, 1500])));
            if player.chance(0.3) {
                player.actor.call(&round.subject, Syscall::ModifiedAt).ok()?;
            }
            let saves: [&[Call]; 2] = [&[Call::Sync], &[Call::Close, OPEN]];
            file.must_all(player.any_of(&saves).iter().copied())?;
            player.actor.call(&round.subject, Syscall::ModifiedAt).ok()?;
        }
        file.must(Call::Close)
    });
}

/// Seldom, because each look has the writer commit.
fn watch(player: &mut Player) {
    ROUNDS.join(player, 1, |player, round| {
        while round.tick(player, Duration::from_millis(1700)) {
            player.actor.call(&round.subject, Syscall::ModifiedAt);
        }
        player.actor.call(&round.subject, Syscall::ModifiedAt).ok()
    });
}

fn judge(file: &Subject, verdict: &mut Verdict) {
    let (writes, silences) = (due_writes::writes(file), file.history.silences());
    let stats = file.records.iter().filter_map(|&it| Some((it, it.outcome.number? as Nanos)));
    for (stat, time) in stats.clone() {
        let is_due = |write: &Write| {
            let (writer, span) = (write.record.client, stat.start..stat.end);
            let is_passed_over =
                writer != stat.client && silences.iter().any(|it| it.excuses(writer, &span));
            write.saved < stat.start || write.is_live_at(stat, file.history) && !is_passed_over
        };
        let begun = &writes[..writes.partition_point(|it| it.record.start < stat.end)];
        let Some(last_due) = begun.iter().rposition(is_due) else { continue };
        let due = begun[last_due].record;
        verdict.count(TIMES, 1);
        verdict.count(LATE_TIMES, (due.end + SECOND < stat.start).into());

        let fits = |write: &Write| {
            let slack = CLOCKS_DIFFERENCE + longest_commit(file, write, stat);
            (write.record.start - slack..=write.record.acknowledged().min(stat.end) + slack)
                .contains(&time)
        };
        if !begun[last_due..].iter().any(fits) {
            let why = format!("the time is {:+.3} s from the last write", seconds(time - due.end));
            verdict.contradicted(Promise::ModificationTimes, &why, [due, stat]);
        } else if let Some((before, _)) =
            stats.clone().find(|it| it.0.end < due.start && it.1 == time)
        {
            let why = "a write left the time as it was";
            verdict.contradicted(Promise::ModificationTimes, why, [before, due, stat]);
        }
    }
}

/// How long a write's commit can have been on its way before `stat` saw it: no longer than a call
/// that may have waited for it. A call that passed over the writer did not wait to the end, so the
/// writer's silences count too.
fn longest_commit(file: &Subject, write: &Write, stat: &Record) -> Nanos {
    let (from, to) = (write.record.start, write.saved.min(stat.end));
    let calls = file.records.iter().map(|it| it.start..it.acknowledged());
    let silences = file.history.silences().into_iter();
    let silences = silences.filter(|it| it.client == Some(write.record.client)).map(|it| it.during);
    calls.chain(silences).map(|it| it.end.min(to) - it.start.max(from)).fold(0, Nanos::max)
}

//! Writes of over 1 MiB, which reach the daemon in parts. Other threads of the mount write a few of
//! the same bytes and take locks, while other clients read. Each write must show whole or not at
//! all, also after its client's death, and with no fault nobody may stall.

use std::thread;
use std::time::Duration;

use rand::RngExt;

use super::round::{GLANCE, MADE, Rounds};
use super::{Load, Subject, Topic, due_writes};
use crate::actor::Player;
use crate::cells::{self, CREATE, Call, Descriptor, OPEN};
use crate::verdict::{Promise, Verdict};

pub const LOAD: Load = Load {
    parts: &[
        write,
        |player| repeat(player, 0, OPEN, 10, |_| Call::Write { cell: 1, stamp: cells::stamp() }),
        |player| repeat(player, 0, OPEN, 3, |_| Call::LockAndUnlock { cell: 2 * CELLS }),
        |player| repeat(player, 0, OPEN, 170, any_read),
        |player| repeat(player, 1, Call::OpenToRead, 410, any_read),
        write_in_a_crowd,
        watch_the_crowd,
    ],
    audit: |path| vec![cells::audit(path, CELL_BYTES, 0, CELLS)],
    refusals: &["ENOENT"],
    judge,
    judged: &[READS, WRITES],
};
const READS: &str = "reads of files with writes of over 1 MiB";
const WRITES: &str = "writes of over 1 MiB";
const ROUNDS: Rounds = Rounds { topic: Topic::LongWrites, life: Duration::from_secs(4) };
const CELL_BYTES: u64 = 65_000;
const CELLS: u64 = 100;
/// In cells.
const OVER_A_MIB: u64 = 17;
const CROWD_FILE: &str = "/check-long-writes/crowd";
const CROWD_RANKS: u64 = 300;
/// 128 MiB, in cells.
const HUGE_WRITE: u64 = 2065;

fn write(player: &mut Player) {
    ROUNDS.own(player, |player, round| {
        let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, CREATE)?;
        // The kernel lets only writes within the file's size run side by side.
        file.must_all(player.chance(0.7).then_some(Call::Truncate { len: CELLS }))?;
        round.signal(player, MADE);
        while round.tick(player, Duration::from_millis(500)) {
            let first = player.random.random_range(0..3);
            let len = player.random.random_range(OVER_A_MIB..=CELLS - first);
            file.must(Call::WriteRun { first, len, stamp: cells::stamp() })?;
            file.must_all(player.chance(0.3).then_some(Call::Sync))?;
        }
        // Most files give their space back.
        file.must_all(player.chance(0.8).then_some(Call::Truncate { len: 0 }))?;
        file.must(Call::Close)
    });
}

fn repeat(player: &mut Player, seats: u32, open: Call, millis: u64, call: fn(&mut Player) -> Call) {
    ROUNDS.join(player, seats, |player, round| {
        let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, open)?;
        while round.tick(player, Duration::from_millis(millis)) {
            file.must(call(player))?;
        }
        file.must(Call::Close)
    });
}

/// Most reach the daemon in one request, and some in several.
fn any_read(player: &mut Player) -> Call {
    let len = if player.chance(0.8) { OVER_A_MIB - 2 } else { 3 * OVER_A_MIB };
    let first = player.random.random_range(0..=CELLS - len);
    Call::Read { first, len, fresh: player.chance(0.5) }
}

/// Once in a run: amid one huge write, a node's ranks begin more long writes than its daemon has
/// room for.
fn write_in_a_crowd(player: &mut Player) {
    let actor = player.actor;
    if actor.number != 0 || actor.signals.is_given(CROWD_FILE, MADE) {
        return;
    }
    let open = |how| Descriptor::open(actor, CROWD_FILE, CELL_BYTES, how);
    let run = |first, len| Call::WriteRun { first, len, stamp: cells::stamp() };
    let Some(file) = open(CREATE) else { return };
    file.call(Call::Truncate { len: HUGE_WRITE + CROWD_RANKS * OVER_A_MIB });
    let ranks = Vec::from_iter((0..CROWD_RANKS).map_while(|_| open(OPEN)));
    thread::scope(|scope| {
        for (rank, file) in (0..).zip(ranks) {
            scope.spawn(move || {
                thread::sleep(Duration::from_millis(250));
                file.must_all([run(HUGE_WRITE + rank * OVER_A_MIB, OVER_A_MIB), Call::Close])
            });
        }
        actor.signals.give(CROWD_FILE, MADE);
        // Several, so that one is under way whenever the ranks begin.
        file.must_all([run(0, HUGE_WRITE), run(0, HUGE_WRITE), Call::Close]);
    });
    actor.signals.give(CROWD_FILE, "closed");
}

/// Each open asks the crowd's mount to commit.
fn watch_the_crowd(player: &mut Player) {
    let actor = player.actor;
    while actor.number == 1 && player.tick(GLANCE) && !actor.signals.is_given(CROWD_FILE, "closed")
    {
        if actor.signals.is_given(CROWD_FILE, MADE) {
            actor.act(cells::audit(CROWD_FILE, CELL_BYTES, 0, 1));
            actor.act(cells::audit(CROWD_FILE, CELL_BYTES, HUGE_WRITE - 1, 1));
        }
    }
}

fn judge(file: &Subject, verdict: &mut Verdict) {
    due_writes::judge(file, Promise::WholeWrites, READS, verdict);
    file.judge_stalls_before_any_fault(verdict);
    verdict.count(WRITES, file.count_done(|call| matches!(call, Call::WriteRun { .. })));
}

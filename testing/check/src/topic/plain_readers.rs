//! Readers open a file once, read-only, and from then on only `read`: no `fstat`, no lock and no
//! second open. Each read must show all that the file's writer had synced or closed before it began.

use std::thread::sleep;
use std::time::Duration;

use rand::RngExt;

use super::round::{MADE, Rounds};
use super::{Load, Subject, Topic, due_writes};
use crate::actor::Player;
use crate::cells::{self, CREATE, Call, Descriptor, OPEN};
use crate::verdict::{Promise, Verdict};

pub const LOAD: Load = Load {
    parts: &[
        write,
        |player| read(player, 0, Duration::from_millis(100)),
        |player| read(player, 1, Duration::from_millis(20)),
        // So seldom that a read begins in the midst of a pause, and after any lease has run out.
        |player| read(player, 2, Duration::from_millis(1900)),
    ],
    audit: |path| vec![cells::audit(path, CELL_BYTES, 0, CELLS)],
    refusals: &["ENOENT"],
    judge,
    judged: &[READS],
};
const READS: &str = "reads with no fstat before them";
const ROUNDS: Rounds = Rounds { topic: Topic::PlainReaders, life: Duration::from_secs(6) };
const CELL_BYTES: u64 = 3000;
const CELLS: u64 = 32;
/// Long enough for the file to count as having no writer.
const REST: Duration = Duration::from_millis(1500);

/// Overwrites cells, and makes the file longer.
fn write(player: &mut Player) {
    ROUNDS.own(player, |player, round| {
        let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, CREATE)?;
        round.signal(player, MADE);
        let mut len = 0;
        while round.tick(player, Duration::from_millis(60)) {
            let grows = len == 0 || len < CELLS && player.chance(0.5);
            let cell = if grows { len } else { player.random.random_range(0..len) };
            len += u64::from(grows);
            file.must(Call::Write { cell, stamp: cells::stamp() })?;
            match player.random.random_range(0..4) {
                0 => {
                    file.must(Call::Close)?;
                    sleep(REST * player.chance(0.15).into());
                    file.must(OPEN)?;
                }
                1 => {}
                _ => file.must(Call::Sync)?,
            }
        }
        file.must(Call::Close)
    });
}

fn read(player: &mut Player, seats: u32, period: Duration) {
    ROUNDS.join(player, seats, |player, round| {
        let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, Call::OpenToRead)?;
        let read = Call::Read { first: 0, len: CELLS, fresh: false };
        while file.call(read) && round.tick(player, period) {}
        // After an eviction, this is the old descriptor's first read in the new session.
        file.must(read)
    });
}

fn judge(file: &Subject, verdict: &mut Verdict) {
    due_writes::judge(file, Promise::FreshReads, READS, verdict);
}

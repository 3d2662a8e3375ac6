//! A program filters a file of 160 MiB in place through a shared mapping: it goes through all pages,
//! stores a record at the front for each MiB, and cuts the file in the midst of a page that it has
//! stored into. The records must be kept, and nothing that was cut off may come back.

use std::time::Duration;

use super::round::{MADE, Rounds};
use super::{Load, Subject, Topic, due_writes};
use crate::action::Action;
use crate::actor::Player;
use crate::cells::{self, CREATE, Call, Descriptor, OPEN};
use crate::verdict::{Promise, Verdict};

pub const LOAD: Load =
    Load { parts: &[filter, read], audit, refusals: &["ENOENT"], judge, judged: &[LOOKS, CUTS] };
const LOOKS: &str = "loads and reads of files of over 128 MiB";
const CUTS: &str = "truncations under a mapping of over 128 MiB";
const ROUNDS: Rounds = Rounds { topic: Topic::LargeMappings, life: Duration::from_secs(7) };
/// No cell lies in two pages, of which an eviction might keep only one.
const CELL_BYTES: u64 = 1024;
/// About a MiB, in cells.
const STRIDE: u64 = 1021;
const RECORDS: u64 = 161;

/// Where a record lies before it is filtered.
fn source(record: u64) -> u64 {
    (record + 1) * STRIDE - 1
}

fn filter(player: &mut Player) {
    let write = |cell| Call::Write { cell, stamp: cells::stamp() };
    ROUNDS.own(player, |player, round| {
        round.has_the_floor.then_some(())?;
        let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, CREATE)?;
        let fill = |it| Call::WriteRun { first: it * STRIDE, len: STRIDE, stamp: cells::stamp() };
        file.must_all((0..RECORDS).map(fill))?;
        file.must_all([Call::Close, OPEN, Call::MapAsItIs])?;
        let keeps_most = player.chance(0.3);
        for record in 0..RECORDS {
            file.must(Call::Touch { first: record * STRIDE, len: STRIDE })?;
            file.must_all([Call::Peek { first: source(record), len: 1 }, write(record)])?;
            file.must_all(keeps_most.then(|| write(source(record))))?;
        }
        let len = if keeps_most { source(RECORDS - 11) + 1 } else { RECORDS };
        file.must(Call::Truncate { len })?;
        file.must_all(player.chance(0.3).then_some(Call::Truncate { len: RECORDS * STRIDE }))?;
        file.must_all(player.chance(0.7).then_some(Call::Sync))?;
        file.must(Call::Close).map(|()| round.signal(player, MADE))
    });
}

fn read(player: &mut Player) {
    ROUNDS.join(player, 1, |player, round| {
        audit(&round.subject).into_iter().try_for_each(|read| player.actor.act(read).ok())
    });
}

/// The front, and the records on both sides of the farther cut.
fn audit(path: &str) -> Vec<Action> {
    let far = (RECORDS - 15..RECORDS - 5).map(|record| (source(record), 1));
    let reads = far.chain([(0, 2 * RECORDS), (source(0), 1)]);
    reads.map(|(first, len)| cells::audit(path, CELL_BYTES, first, len)).collect()
}

fn judge(file: &Subject, verdict: &mut Verdict) {
    due_writes::judge(file, Promise::Mappings, LOOKS, verdict);
    verdict.count(CUTS, file.count_done(|call| matches!(call, Call::Truncate { .. })));
}

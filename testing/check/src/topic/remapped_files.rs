//! A file's owner maps it over and over. While one of those mappings lasts, another client writes the
//! page and syncs. The mapping must show that write. The owner then stores the page's earlier bytes
//! again, and that store must be kept, though an old copy of the page would show no change.

use std::thread::sleep;
use std::time::Duration;

use rand::RngExt;

use super::round::{GLANCE, MADE, Round, Rounds};
use super::{Load, Subject, Topic, due_writes};
use crate::actor::Player;
use crate::cells::{self, CREATE, Call, Descriptor, OPEN};
use crate::clock::{Nanos, SECOND};
use crate::verdict::{Promise, Verdict};

pub const LOAD: Load = Load {
    parts: &[map, write],
    audit: |path| vec![cells::audit(path, CELL_BYTES, 0, 1)],
    refusals: &["ENOENT"],
    judge,
    judged: &[LOOKS, STORES],
};
const LOOKS: &str = "loads and reads of files that were mapped again";
const STORES: &str = "stores saved over another client's write";
const ROUNDS: Rounds = Rounds { topic: Topic::RemappedFiles, life: Duration::from_secs(6) };
const CELL_BYTES: u64 = 512;
const STORE: Call = Call::Write { cell: 0, stamp: 1 << 32 };
const PEEK: Call = Call::Peek { first: 0, len: 1 };
/// Before every second write, so that faults find the mapper idle, with a clean page.
const DAWDLE: Duration = Duration::from_millis(1200);
/// A write may wait for the mapper's eviction, and the mapper is to store after that too.
const LONGEST_WRITE: Nanos = 40 * SECOND;

fn map(player: &mut Player) {
    ROUNDS.own(player, |player, round| {
        let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, CREATE)?;
        file.must_all([Call::Map { len: 1 }, STORE, Call::Close])?;
        round.signal(player, MADE);
        (0..).try_for_each(|turn| {
            let until = player.actor.now() + player.random.random_range(0..SECOND);
            while player.actor.now() < until {
                mapped(player, round)?.must(Call::Close)?;
            }
            let file = mapped(player, round)?;
            round.signal(player, &format!("mapped-{turn}"));
            await_write(player, round, turn)?;
            file.must_all([PEEK, STORE])?;
            file.must_all(player.chance(0.7).then_some(Call::Sync))?;
            file.must(Call::Close)
        })
    });
}

fn mapped<'a>(player: &Player<'a>, round: &Round) -> Option<Descriptor<'a>> {
    let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, OPEN)?;
    file.must_all([Call::MapAsItIs, PEEK]).map(|()| file)
}

fn await_write(player: &Player, round: &Round, turn: u32) -> Option<()> {
    round.await_signal(player, &format!("writing-{turn}"))?;
    let deadline = player.actor.now() + LONGEST_WRITE;
    while !round.is_signalled(player, &format!("written-{turn}")) {
        (player.tick(GLANCE) && player.actor.now() < deadline).then_some(())?;
    }
    Some(())
}

fn write(player: &mut Player) {
    ROUNDS.join(player, 1, |player, round| {
        let file = Descriptor::open(player.actor, &round.subject, CELL_BYTES, OPEN)?;
        (0..).try_for_each(|turn: u32| {
            round.await_signal(player, &format!("mapped-{turn}"))?;
            round.signal(player, &format!("writing-{turn}"));
            file.must(Call::Read { first: 0, len: 1, fresh: false })?;
            sleep(DAWDLE * (turn % 2));
            file.must_all([Call::Write { cell: 0, stamp: cells::stamp() }, Call::Sync])?;
            round.signal(player, &format!("written-{turn}"));
            Some(())
        })
    });
}

fn judge(file: &Subject, verdict: &mut Verdict) {
    due_writes::judge(file, Promise::Mappings, LOOKS, verdict);
    let writes = due_writes::writes(file);
    let is_saved_store = |write: &&due_writes::Write| {
        write.record.client == writes[0].record.client && write.saved != crate::history::NEVER
    };
    verdict.count(STORES, writes.iter().skip(1).filter(is_saved_store).count() as u64);
}

//! Every client works on the same few names, and Porcupine looks for an order that explains it.
//!
//! Each *arena* is a new directory, in use for a few seconds, which keeps the search small:
//!
//! ```text
//! a/  b/            never move; in a striped arena they are split at some moment
//! a/f0 .. b/f1      files
//! a/d0 .. b/d1      directories, which move between a and b
//! a/d0/f0 ..        a file within one, to race with its rmdir
//! ```
//!
//! Old arenas are read again later, and all of them at the end. A change lost in a crash then
//! leaves a history that has no order.

mod model;

use std::time::{Duration, Instant};

use porcupine_rs::{CheckResult, check_operations_info_timeout};
use rand::RngExt;
use shoal_bench::op::Op;
use shoal_bench::pattern;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::verdict::{Promise, Verdict};

pub const REFUSALS: &[&str] = &["ENOENT", "EEXIST", "ENOTEMPTY"];

const ARENA_LIFE: Duration = Duration::from_secs(4);
const TICK: Duration = Duration::from_millis(40);
const CALLS_A_TICK: usize = 3;
/// In a calm arena caches fill and must be called back. In a wild one changes race.
const SHARES_OF_CHANGES: [f64; 4] = [0.02, 0.1, 0.3, 0.7];
const SEARCH_LIMIT: Duration = Duration::from_secs(60);

const PARENTS: [&str; 2] = ["a", "b"];
const FILES: [&str; 2] = ["f0", "f1"];
const DIRECTORIES: [&str; 2] = ["d0", "d1"];

pub fn play_small(player: &mut Player) {
    play(player, "small");
}

pub fn play_striped(player: &mut Player) {
    play(player, "striped");
}

fn play(player: &mut Player, kind: &str) {
    let arena_of = |era| format!("{}/{kind}{era}", Topic::Names.directory());
    let (first, mut entered, mut changes) = (player.era(ARENA_LIFE), None, 0.0);
    while player.tick(TICK) {
        let era = player.era(ARENA_LIFE);
        let arena = arena_of(era);
        if entered.replace(era) != Some(era) {
            for path in [arena.clone(), format!("{arena}/a"), format!("{arena}/b")] {
                player.actor.op(Op::Mkdir { path });
            }
            // A client that only reads is never held up by a change, so it goes on asking its cache.
            let share = SHARES_OF_CHANGES[pattern::word(era, 0) as usize % SHARES_OF_CHANGES.len()];
            changes = if player.chance(0.3) { 0.0 } else { share };
        }
        if kind == "striped" && player.chance(0.05) {
            player.actor.split(&format!("{arena}/{}", player.any_of(&PARENTS)));
        }
        if player.chance(0.03) {
            let old = arena_of(player.random.random_range(first..=era));
            player.actor.op(look(player, &old));
        }
        for _ in 0..CALLS_A_TICK {
            let draw = if player.chance(changes) { change } else { look };
            player.actor.op(draw(player, &arena));
        }
    }
}

fn place(player: &mut Player, arena: &str, names: &[&str]) -> String {
    format!("{arena}/{}/{}", player.any_of(&PARENTS), player.any_of(names))
}

fn look(player: &mut Player, arena: &str) -> Op {
    let parent = format!("{arena}/{}", player.any_of(&PARENTS));
    let (file, directory) = (place(player, arena, &FILES), place(player, arena, &DIRECTORIES));
    match player.random.random_range(0..12) {
        0..4 => Op::Stat { path: file },
        4 => Op::Read { path: file },
        5 => Op::Stat { path: directory },
        6 => Op::Stat { path: directory + "/f0" },
        7 => Op::List { path: directory },
        8 => Op::Stat { path: parent },
        _ => Op::List { path: parent },
    }
}

fn change(player: &mut Player, arena: &str) -> Op {
    let [file, other_file] = [(); 2].map(|()| place(player, arena, &FILES));
    let [directory, other_directory] = [(); 2].map(|()| place(player, arena, &DIRECTORIES));
    let mode = 0o700 | player.random.random_range(0..0o100);
    match player.random.random_range(0..22) {
        0..4 => Op::Create { path: file, size: 0, seed: 0 },
        4..6 => Op::Unlink { path: file },
        6..10 => Op::Rename { path: file, to: other_file },
        10 => Op::Link { path: file, to: other_file },
        11 | 12 => Op::Chmod { path: file, mode },
        13 | 14 => Op::Mkdir { path: directory },
        15 => Op::Rmdir { path: directory },
        16 | 17 => Op::Rename { path: directory, to: other_directory },
        18 => Op::Create { path: directory + "/f0", size: 0, seed: 0 },
        19 | 20 => Op::Unlink { path: directory + "/f0" },
        _ => Op::Chmod { path: format!("{arena}/{}", player.any_of(&PARENTS)), mode },
    }
}

pub fn audit(arena: &str) -> Vec<Action> {
    let inside = ["", "/f0", "/f1", "/d0", "/d1", "/d0/f0", "/d1/f0"];
    let stats = PARENTS
        .iter()
        .flat_map(|parent| inside.map(|rest| Op::Stat { path: format!("{arena}/{parent}{rest}") }));
    let lists = PARENTS.map(|parent| Op::List { path: format!("{arena}/{parent}") });
    stats.chain(lists).map(Action::Name).collect()
}

pub fn judge(arena: &Subject, verdict: &mut Verdict) {
    let steps = model::steps(&arena.records);
    verdict.count("arenas searched by Porcupine", 1);
    let began = Instant::now();
    let result = model::search(&steps, began + SEARCH_LIMIT);
    verdict.time("longest search of an arena", began.elapsed().as_secs_f64());
    match result {
        CheckResult::Ok => {}
        CheckResult::Unknown => {
            verdict.broken(Promise::Linearizable, format!("{}: the search gave up", arena.path));
        }
        CheckResult::Illegal => {
            let (_, search) = check_operations_info_timeout(&steps, SEARCH_LIMIT);
            let why = model::first_unexplained(&steps, &search).map(|index| arena.records[index]);
            verdict.contradicted(Promise::Linearizable, "no order explains", why);
        }
    }
}

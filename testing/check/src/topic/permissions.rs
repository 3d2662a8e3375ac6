//! A file two directories down. Its keeper changes the modes, owners and times along the way, while a
//! user on every mount tries to get in. Each call must find what the keeper had last been told of.

use std::time::Duration;

use rand::RngExt;
use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::history::Record;
use crate::syscall::{Field, Syscall, USER};
use crate::verdict::{Promise, Verdict};

pub const TRIES: &str = "tries of a user that only one answer fitted";
const GATE_LIFE: Duration = Duration::from_secs(8);
const OUTER: &str = "";
const INNER: &str = "/inner";
const FILE: &str = "/inner/file";

/// What the keeper sets, and to what. Groups have the rights of others.
const SETTINGS: [(&str, Field, &[u64]); 6] = [
    (OUTER, Field::Mode, &[0o755, 0o711, 0o755, 0o700]),
    (INNER, Field::Mode, &[0o777, 0o777, 0o555, 0o700]),
    (INNER, Field::Owner, &[0, USER]),
    (FILE, Field::Mode, &[0o666, 0o644, 0o444]),
    (FILE, Field::Owner, &[0, USER]),
    (OUTER, Field::Modified, &[1, 2, 3, 4, 5, 6, 7, 8, 9]),
];

/// Whether the user gets in, given a value for each of the [`SETTINGS`].
fn admits(values: &[u64], creates: bool) -> bool {
    let rights = |mode: u64, owner| if owner == USER { mode >> 6 } else { mode };
    let (outer, inner, file) =
        (values[0], rights(values[1], values[2]), rights(values[3], values[4]));
    outer & inner & 1 != 0 && (if creates { inner } else { file }) & 2 != 0
}

fn gate(keeper: u32, era: u64) -> String {
    format!("{}/{keeper}-{era}", Topic::Permissions.directory())
}

pub fn keep(player: &mut Player) {
    let (actor, mut entered) = (player.actor, None);
    while player.tick(Duration::from_millis(70)) {
        let era = player.era(GATE_LIFE);
        let at = |place| gate(actor.number, era) + place;
        if entered.replace(era) != Some(era) {
            actor.op(Op::Mkdir { path: at(OUTER) });
            actor.op(Op::Mkdir { path: at(INNER) });
            actor.op(Op::Create { path: at(FILE), size: 0, seed: 0 });
            for (place, field, values) in SETTINGS {
                actor.call(&at(place), Syscall::Set(field, values[0]));
            }
        }
        let (place, field, values) = player.any_of(&SETTINGS);
        actor.call(&at(place), Syscall::Set(field, player.any_of(values)));
        if player.chance(0.05) {
            actor.call(&at(player.any_of(&[OUTER, INNER])), Syscall::Split);
        }
    }
}

pub fn knock(player: &mut Player) {
    let actor = player.actor;
    while player.tick(Duration::from_millis(4)) {
        let gate = gate(player.random.random_range(0..actor.company), player.era(GATE_LIFE));
        let (place, field, _) = player.any_of(&SETTINGS);
        let (place, call) = match player.random.random_range(0..4) {
            0 => {
                (format!("{INNER}/{:x}", rand::random::<u64>()), Syscall::Intrude { creates: true })
            }
            1 => (FILE.into(), Syscall::Intrude { creates: false }),
            _ => (place.into(), Syscall::Get(field)),
        };
        actor.call(&(gate + &place), call);
    }
}

pub fn judge(gate: &Subject, verdict: &mut Verdict) {
    let calls = gate.records.iter().filter_map(|&record| match &record.action {
        Action::System { path, call } => Some((record, &path[gate.path.len()..], call)),
        _ => None,
    });
    let changes = SETTINGS.map(|(place, field, _)| {
        Vec::from_iter(calls.clone().filter_map(|(record, at, call)| match *call {
            Syscall::Set(set, value) if (at, set) == (place, field) => Some((record, value)),
            _ => None,
        }))
    });
    for (record, at, call) in calls {
        let values = changes.iter().map(|changes| possible(changes, record));
        let Some(values) = values.collect::<Option<Vec<_>>>() else { continue };
        match *call {
            Syscall::Get(field) => {
                let setting = SETTINGS.iter().position(|it| (it.0, it.1) == (at, field));
                let values = &values[setting.expect("only settings are read")];
                if !record.outcome.number.is_some_and(|found| values.contains(&found)) {
                    let why = format!("it was one of {values:?}");
                    verdict.contradicted(Promise::Linearizable, &why, [record]);
                }
            }
            Syscall::Intrude { creates } => {
                // A path is a series of lookups, so each setting may be met at another moment.
                let mixes = values.iter().fold(vec![Vec::new()], |mixes, values| {
                    let longer =
                        |mix: Vec<u64>| values.iter().map(move |it| [&mix[..], &[*it]].concat());
                    mixes.into_iter().flat_map(longer).collect()
                });
                let answer = |mix: &Vec<u64>| if admits(mix, creates) { "ok" } else { "EACCES" };
                let fitting =
                    mixes.iter().filter(|mix| answer(mix) == record.outcome.result).count();
                verdict.count(TRIES, (fitting == mixes.len()).into());
                if fitting == 0 {
                    let why = format!("the modes and owners were {:?}", &values[..5]);
                    verdict.contradicted(Promise::Permissions, &why, [record]);
                }
            }
            _ if !record.is_ok() => {
                verdict.contradicted(Promise::Permissions, "root was refused", [record]);
            }
            _ => {}
        }
    }
}

/// The values that a setting may have had during a call. `None` if it had yet to be given one.
fn possible(changes: &[(&Record, u64)], call: &Record) -> Option<Vec<u64>> {
    let last = changes.iter().rposition(|(change, _)| change.acknowledged() < call.start)?;
    let begun = changes[last..].iter().take_while(|(change, _)| change.start <= call.end);
    let mut values = Vec::from_iter(begun.map(|(_, value)| *value));
    values.sort_unstable();
    values.dedup();
    Some(values)
}

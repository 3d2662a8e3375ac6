//! A listing is one snapshot, across stripes and pages. Each client keeps renaming a *token* of
//! its own among thousands of other names, and every listing must show each token once.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_bench::op::Op;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::history::Record;
use crate::verdict::{Promise, Verdict};

/// More than a page on each of eight stripes.
const BYSTANDERS: u64 = 10_000;
const TOKENS: u32 = 64;
const MOVES_TO_A_LISTING: u64 = 100;

pub fn directory() -> String {
    format!("{}/all", Topic::LargeListings.directory())
}

fn token(owner: u32, moves: u64) -> String {
    format!("{}/token-{owner}-{moves}", directory())
}

/// The owner of a token, and how often it has moved.
fn parse(name: &str) -> Option<(u32, u64)> {
    let (owner, moves) = name.rsplit_once("token-")?.1.split_once('-')?;
    owner.parse().ok().zip(moves.parse().ok())
}

pub fn furniture() -> Vec<Op> {
    let bystanders = (0..BYSTANDERS).map(|number| format!("{}/bystander-{number}", directory()));
    let files = bystanders.chain((0..TOKENS).map(|owner| token(owner, 0)));
    let files = files.map(|path| Op::Create { path, size: 0, seed: 0 });
    std::iter::once(Op::Mkdir { path: directory() }).chain(files).collect()
}

pub fn survey() -> Action {
    Action::Survey { path: directory(), prefix: "token-".into() }
}

pub fn play(player: &mut Player) {
    let (actor, tick) = (player.actor, Duration::from_millis(30));
    while player.tick(tick) {
        let listing = actor.act(survey());
        let mut tokens = listing.names().iter().filter_map(|name| parse(name));
        let Some((owner, from)) = tokens.find(|(owner, _)| *owner == actor.number) else {
            continue;
        };
        for moves in from..from + MOVES_TO_A_LISTING {
            let rename = Op::Rename { path: token(owner, moves), to: token(owner, moves + 1) };
            if !player.tick(tick) || actor.op(rename).result != "ok" {
                break;
            }
        }
    }
}

pub fn judge(subject: &Subject, verdict: &mut Verdict) {
    // For each token, its renames in order, each with the count that it leads to.
    let mut renames = BTreeMap::<u32, Vec<(u64, &Record)>>::new();
    for &record in &subject.records {
        let Action::Name(Op::Rename { to, .. }) = &record.action else { continue };
        let Some((owner, moves)) = parse(to) else { continue };
        let earlier = renames.entry(owner).or_default();
        // Only an unanswered attempt at the same move can have taken the token away.
        let mut attempts = earlier.iter().rev().take_while(|(to, _)| *to == moves);
        if record.outcome.result == "ENOENT" && attempts.all(|(_, attempt)| attempt.is_ok()) {
            verdict.contradicted(
                Promise::ExactlyOnce,
                "a name that only we move is gone",
                [record],
            );
        }
        earlier.push((moves, record));
    }
    for &listing in &subject.records {
        if !matches!(listing.action, Action::Survey { .. }) || !listing.is_ok() {
            continue;
        }
        verdict.count("listings of many pages", 1);
        if let Err(why) = explain(listing, &renames) {
            verdict.contradicted(Promise::Linearizable, &why, [listing]);
        }
    }
}

/// Finds an instant within the listing at which every token could be where it is shown.
fn explain(listing: &Record, renames: &BTreeMap<u32, Vec<(u64, &Record)>>) -> Result<(), String> {
    let mut shown: Vec<_> = listing.outcome.names().iter().filter_map(|name| parse(name)).collect();
    shown.sort_unstable();
    if !shown.iter().map(|(owner, _)| *owner).eq(0..TOKENS) {
        return Err("a token is missing or doubled".into());
    } else if listing.outcome.seen.got_size != Some(BYSTANDERS) {
        return Err("a name that never moves is missing or doubled".into());
    }
    let (mut not_before, mut not_after) = (listing.start, listing.end);
    for (owner, moves) in shown {
        let renames = renames.get(&owner).map_or(&[][..], Vec::as_slice);
        if moves > 0 {
            let arrival = renames.iter().find(|(to, _)| *to == moves);
            not_before = not_before.max(arrival.ok_or("a token that nobody moved there")?.1.start);
        }
        let departures = renames.iter().filter(|(to, _)| *to > moves);
        not_after = departures.map(|(_, it)| it.acknowledged()).fold(not_after, i64::min);
        if not_before > not_after {
            return Err(format!("at no one instant were the tokens up to {owner} where shown"));
        }
    }
    Ok(())
}

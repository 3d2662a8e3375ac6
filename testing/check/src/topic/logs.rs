//! Exactly once. A retried append that was applied twice, or an acknowledged one that was lost,
//! stays in the file for all to see.

use std::collections::HashMap;
use std::time::Duration;

use super::{Subject, Topic};
use crate::action::Action;
use crate::actor::Player;
use crate::clock::Nanos;
use crate::verdict::{Promise, Verdict};

const LOG_LIFE: Duration = Duration::from_secs(5);

pub fn play(player: &mut Player) {
    while player.tick(Duration::from_millis(100)) {
        let path = format!("{}/{}", Topic::Logs.directory(), player.era(LOG_LIFE));
        player.actor.act(match player.chance(0.03) {
            true => Action::Inspect { path },
            false => Action::Append { path, stamp: rand::random() },
        });
    }
}

pub fn judge(log: &Subject, verdict: &mut Verdict) {
    let appends = log.records.iter().filter_map(|&record| match record.action {
        Action::Append { stamp, .. } => Some((stamp, record)),
        _ => None,
    });
    let appends: HashMap<_, _> = appends.collect();
    verdict.count("appends counted", appends.len() as u64);
    for &read in &log.records {
        let is_answered = read.is_ok() || read.outcome.result == "ENOENT";
        if !matches!(read.action, Action::Inspect { .. }) || !is_answered {
            continue;
        }
        let mut unseen = appends.clone();
        for stamp in read.outcome.runs.iter().map(|run| run.stamp) {
            match stamp.and_then(|stamp| Some((appends.get(&stamp)?, unseen.remove(&stamp)))) {
                Some((_, Some(_))) => {}
                Some((&append, None)) => {
                    verdict.contradicted(Promise::ExactlyOnce, "appended twice", [append]);
                }
                None => {
                    verdict.contradicted(Promise::CloseToOpen, "bytes that nobody appended", [read])
                }
            }
        }
        let mut latest_start = Nanos::MIN;
        for &append in read.outcome.runs.iter().filter_map(|run| appends.get(&run.stamp?)) {
            if append.acknowledged() < latest_start {
                verdict.contradicted(Promise::CloseToOpen, "behind a later append", [append, read]);
            }
            latest_start = latest_start.max(append.start);
        }
        let lost = unseen.into_values().filter(|append| append.acknowledged() < read.start);
        if let Some(append) = lost.min_by_key(|append| append.start) {
            verdict.contradicted(Promise::Durable, "an append is missing", [append, read]);
        }
    }
}

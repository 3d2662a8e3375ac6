//! The main job, over and over, as the background of the faults.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use shoal_bench::checkpoint::{Report, Round};

use crate::Promise;
use crate::history::{Excuse, Nanos, SECOND};
use crate::rig::Rig;

const JOB: &str =
    "bench checkpoint --clients 40 --ranks 1000 --bytes 256 --rounds 10 --cleaners 4 --pause 1";

pub fn run(rig: &Rig, is_over: impl Fn() -> bool) -> Vec<Report> {
    let mut reports = Vec::new();
    while !is_over() {
        match rig.json(JOB) {
            Ok(report) => reports.push(report),
            Err(error) => {
                // New clients cannot start while the managers are down.
                tracing::info!(%error);
                rig.count("checkpoint jobs that could not start", 1);
                sleep(Duration::from_secs(1));
            }
        }
    }
    reports
}

pub fn judge(rig: &Rig, report: &Report) {
    rig.count("checkpoint files verified", report.verified);
    let mut refused_before = 0;
    for round in &report.rounds {
        let stall = Duration::from_secs_f64(round.total_s.max(round.read_s).max(round.list_s));
        rig.time("slowest checkpoint", stall, Promise::Available, Duration::from_secs(60));

        let nanos = |seconds| (seconds * SECOND as f64) as Nanos;
        let span = nanos(round.barrier_unix_s)..nanos(round.barrier_unix_s + round.total_s);
        let met_full_disk = rig
            .disturbances
            .lock()
            .iter()
            .any(|it| it.excuse == Excuse::NoSpace && it.meets(&span));
        let (expected, refused) = consequences(round, met_full_disk, refused_before);
        let how = format!("{} at {:.1}: {:?}", round.directory, round.barrier_unix_s, round.failed);
        rig.require(Promise::Available, round.failed == expected, how);
        refused_before = refused;
    }
}

/// The only failures that a round may show, and how many of its creates were refused. A full disk
/// may refuse a create or a close, and then exactly that file is absent or empty.
fn consequences(
    round: &Round,
    met_full_disk: bool,
    refused_before: u64,
) -> (BTreeMap<String, u64>, u64) {
    let count = |what| round.failed.get(what).copied().filter(|_| met_full_disk).unwrap_or(0);
    let (absent, empty) = (count("read: ENOENT"), count("read: wrong size"));
    let expected = [
        ("ENOSPC", absent + empty),
        ("read: ENOENT", absent),
        ("read: wrong size", empty),
        ("list: names missing, doubled or strange", absent),
        // The cleaners do not find what the round before could not make.
        ("ENOENT", refused_before),
    ];
    let expected = expected.into_iter().filter(|(_, count)| *count > 0);
    (expected.map(|(what, count)| (what.into(), count)).collect(), absent)
}

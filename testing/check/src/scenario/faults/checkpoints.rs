//! The main job, over and over, as the background of the faults.

use std::collections::BTreeSet;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use shoal_bench::checkpoint::{Report, Round};

use crate::clock::{Nanos, SECOND};
use crate::history::Excuse;
use crate::rig::Rig;
use crate::{Error, Promise};

const JOB: &str =
    "bench checkpoint --clients 40 --ranks 1000 --bytes 256 --rounds 10 --cleaners 4 --pause 1";

/// One run of the job, and when it was.
pub struct Job {
    span: Range<Nanos>,
    result: Result<Report, Error>,
}

pub fn run(rig: &Rig, is_over: impl Fn() -> bool) -> Vec<Job> {
    let mut jobs = Vec::new();
    while !is_over() {
        let (start, result) = (rig.journal.clock.now(), rig.json(JOB));
        jobs.push(Job { span: start..rig.journal.clock.now(), result });
        sleep(Duration::from_secs(1));
    }
    jobs
}

pub fn judge(rig: &Rig, job: &Job) {
    let met_full_disk = |span| {
        rig.disturbances.lock().iter().any(|it| it.excuse == Excuse::NoSpace && it.meets(&span))
    };
    let report = match &job.result {
        Ok(report) => report,
        Err(error) => {
            // Not even "could not connect": a client tries for 60 s, and no fault here takes the
            // managers away for so long.
            let why = error.to_string();
            let is_excused = why.contains("ENOSPC") && met_full_disk(job.span.clone());
            rig.require(Promise::Available, is_excused, why);
            return rig.count("checkpoint jobs that could not start", 1);
        }
    };
    rig.count("checkpoint files verified", report.verified);
    let mut absent_before = Ranks::new();
    for round in &report.rounds {
        let stall = Duration::from_secs_f64(round.total_s.max(round.read_s).max(round.list_s));
        rig.time("slowest checkpoint", stall, Promise::Available, Duration::from_secs(60));

        let nanos = |seconds| (seconds * SECOND as f64) as Nanos;
        let span = nanos(round.barrier_unix_s)..nanos(round.barrier_unix_s + round.total_s);
        let is_right = is_explained(round, met_full_disk(span), &absent_before);
        let how = format!("{} at {:.1}: {:?}", round.directory, round.barrier_unix_s, round.failed);
        rig.require(Promise::Available, is_right, how);
        absent_before = ranks(round, "read: ENOENT");
    }
}

type Ranks = BTreeSet<u64>;

fn ranks(round: &Round, failure: &str) -> Ranks {
    round.failed_ranks.get(failure).cloned().unwrap_or_default()
}

/// A full disk may refuse a create or a close, and then exactly that rank's file is absent or
/// empty. Nothing else may fail.
fn is_explained(round: &Round, met_full_disk: bool, absent_before: &Ranks) -> bool {
    let [refused, absent, empty, undeleted] =
        ["ENOSPC", "read: ENOENT", "read: empty", "delete: ENOENT"].map(|it| ranks(round, it));
    let unlisted =
        round.failed.get("list: names missing, doubled or strange").copied().unwrap_or(0);
    let accounted = [&refused, &absent, &empty, &undeleted].map(|ranks| ranks.len() as u64);
    (met_full_disk || refused.is_empty())
        && refused == &absent | &empty
        && undeleted == *absent_before
        && unlisted == absent.len() as u64
        && round.failed.values().sum::<u64>() == accounted.iter().sum::<u64>() + unlisted
}

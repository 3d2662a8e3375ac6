//! Checkpoints beside a flood of creates, with no fault. Load alone must cause no failover.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use shoal_bench::{checkpoint, ops};
use shoal_local::Shape;

use super::{Storm, logged};
use crate::rig::{Rig, run};
use crate::{Error, Promise, Verdict};

const SHAPE: Shape = Shape { mounts: 1, ..super::SHAPE };
/// What is counted, and what a server logs for each. A handover is an election too.
const ALARMS: [(&str, &str); 3] = [
    ("elections", "elected"),
    ("evictions", "evicting a silent"),
    ("servers stood down", "standing a server down"),
];

pub fn beside_a_flood(dir: &Path, storm: &Storm, span: Duration) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let before = ALARMS.map(|(_, words)| logged(&rig, rig.servers(), words).len());
    let end = Instant::now() + span;
    thread::scope(|scope| {
        let flooding =
            scope.spawn(|| repeat(&rig, "flood", end, |place| flood(&rig, storm, place)));
        repeat(&rig, "job", end, |place| checkpoint(&rig, storm, place))?;
        flooding.join().expect("the flood does not panic")
    })?;
    for ((what, words), before) in ALARMS.into_iter().zip(before) {
        let lines = logged(&rig, rig.servers(), words).split_off(before);
        rig.count(what, lines.len() as u64);
        for (line, server) in lines {
            rig.require(Promise::Calm, false, format!("{}: {line}", server.name));
        }
    }
    rig.require_some("checkpoints");
    rig.finish()
}

/// Has `work` fill the directory `name` again and again. It is deleted each time, so that the disks last.
fn repeat(
    rig: &Rig,
    name: &str,
    end: Instant,
    work: impl Fn(&str) -> Result<(), Error>,
) -> Result<(), Error> {
    let dir = rig.cluster.node("mount0")?.place.path().join(name);
    while Instant::now() < end {
        fs::create_dir(&dir)?;
        work(&format!("--under /{name}"))?;
        run(Command::new(&rig.shoal).args(["rm", "-r"]).arg(&dir))?;
    }
    Ok(())
}

fn checkpoint(rig: &Rig, storm: &Storm, place: &str) -> Result<(), Error> {
    let report: checkpoint::Report = rig.json(&format!("{} {place}", storm.job()))?;
    super::require_exact(rig, &report);
    rig.count("checkpoints", 1);
    rig.verdict.lock().time("slowest close", report.total_s);
    Ok(())
}

fn flood(rig: &Rig, Storm { clients, ranks, .. }: &Storm, place: &str) -> Result<(), Error> {
    let (clients, count) = (clients.div_ceil(10), 4 * ranks);
    let ranks = 100 * clients;
    let job = format!(
        "bench ops --clients {clients} --ranks {ranks} --count {count} --creates-only {place}"
    );
    let ops::Report { errors, .. } = rig.json(&job)?;
    rig.require(Promise::Available, errors == 0, format!("the flood had {errors} errors"));
    rig.count("creates of the flood", count);
    Ok(())
}

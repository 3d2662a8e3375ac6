//! Beside the usual load, backups and repairs, a site uses undelete, soft and default quotas and the rarer system
//! calls, while servers fail.

mod trials;

use std::path::Path;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use shoal_proto::timeouts::FAILOVER_LIMIT;

use self::trials::TRIALS;
use super::backups::{FAULTS, SHAPE, back_up_and_repair};
use super::{Series, in_turn};
use crate::rig::Rig;
use crate::rig::company::{Cast, Company};
use crate::{Error, Promise, Verdict};

/// Plays the scenario in `dir`.
pub fn features(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::plan(dir, SHAPE, |shoal, _| Ok(shoal.into()))?;
    rig.cluster.up()?;
    trials::set_up(&rig)?;
    let company = Company::start(&rig, Cast::plain(2, series.seed))?;
    let passes = TRIALS.map(|_| AtomicU32::new(0));
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            in_turn::deal(&rig, &company, &FAULTS, series)?;
            await_trials(&rig, &passes);
            Ok::<_, Error>(())
        });
        let (rig, is_over) = (&rig, || faults.is_finished());
        thread::scope(|scope| {
            for (trial, passes) in TRIALS.iter().zip(&passes) {
                scope.spawn(move || {
                    while !is_over() && trial.holds(rig, passes.load(Relaxed)) {
                        passes.fetch_add(1, Relaxed);
                    }
                });
            }
            back_up_and_repair(rig, is_over)
        })?;
        faults.join().expect("dealing faults does not panic")
    })?;
    rig.judge(company)?;
    rig.finish()
}

/// Until the cluster is healthy and every trial has passed from beginning to end.
fn await_trials(rig: &Rig, passes: &[AtomicU32]) {
    let wanted = Vec::from_iter(passes.iter().map(|it| it.load(Relaxed) + 2));
    rig.await_status("until all works again", Promise::Available, FAILOVER_LIMIT, |status| {
        status.healthy && passes.iter().zip(&wanted).all(|(it, wanted)| it.load(Relaxed) >= *wanted)
    });
}

//! Beside the usual load, four mounts and two library clients work on the same bytes of open files:
//! first with no fault, and then while servers stop, and clients are paused, evicted and killed.

use std::path::Path;

use shoal_local::{Role, Shape};

use super::Series;
use super::in_turn::{self, Fault};
use super::live_writers::Blow;
use crate::rig::Rig;
use crate::rig::company::{Company, Preload};
use crate::topic::overlapping_writes::READS_OF_UNSYNCED;
use crate::{Error, Repertoire, Verdict};

const SHAPE: Shape = Shape { meta: 4, object: 4, mounts: 4 };
const FAULTS: [Fault; 9] = [
    Fault::Server(Role::Meta, Blow::Kill),
    Fault::ClientPause,
    Fault::Server(Role::Meta, Blow::SilentDeath),
    Fault::Eviction,
    Fault::Server(Role::Meta, Blow::Pause),
    Fault::Server(Role::Object, Blow::Kill),
    Fault::ClientKill,
    Fault::Server(Role::Meta, Blow::BriefPause),
    Fault::Server(Role::Meta, Blow::Kill),
];

/// Plays the scenario in `dir`.
pub fn overlapping_writes(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    play(dir, series, Repertoire::Overlapping)
}

/// As [`overlapping_writes`], with readers that came before the writers.
pub fn cached_readers(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    play(dir, series, Repertoire::Cached)
}

fn play(dir: &Path, series: &Series, repertoire: Repertoire) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let company = Company::start(&rig, series.cast(repertoire, 2, Preload::Instead))?;
    in_turn::deal(&rig, &company, &FAULTS, series)?;
    rig.judge(company)?;
    rig.require_some(READS_OF_UNSYNCED);
    rig.finish()
}

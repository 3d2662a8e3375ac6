//! Beside the usual load, the threads of three mounts change permissions and pass for a user, work in
//! directories that are being replaced, and wait for locks: first with no fault, and then while one
//! metadata server after another stops.

use std::path::Path;

use shoal_local::{Role, Shape};

use super::Series;
use super::live_writers::stop_in_turn;
use crate::rig::Rig;
use crate::rig::company::{Company, Preload};
use crate::topic::{permissions, range_locks, replaced_names};
use crate::{Error, Repertoire, Verdict};

const SHAPE: Shape = Shape { meta: 5, object: 3, mounts: 3 };

/// Plays the scenario in `dir`.
pub fn system_calls(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let company = Company::start(&rig, series.cast(Repertoire::System, 0, Preload::Beside))?;
    stop_in_turn(&rig, &Vec::from_iter(rig.cluster.of_role(Role::Meta)), series.count)?;
    rig.judge(company)?;
    [permissions::TRIES, replaced_names::SWAPS, range_locks::RAISES]
        .iter()
        .for_each(|what| rig.require_some(what));
    rig.finish()
}

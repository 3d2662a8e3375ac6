//! Beside the usual load, the threads of three mounts change permissions and pass for a user, work in
//! directories that are being replaced, and wait for locks: first with no fault, and then while one
//! metadata server after another stops.

use std::path::Path;

use shoal_local::{Role, Shape};

use super::live_writers::stop_in_turn;
use crate::rig::Rig;
use crate::rig::company::{Cast, Company, Preload};
use crate::topic::{permissions, range_locks, replaced_names};
use crate::{Error, Repertoire, Verdict};

const SHAPE: Shape = Shape { meta: 5, object: 3, mounts: 3 };

/// Plays the scenario in `dir`, with `count` faults.
pub fn system_calls(
    dir: &Path,
    count: usize,
    preload: Option<&Path>,
    seed: u64,
) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let (preload, repertoire) = (preload.map(Preload::Beside), Repertoire::System);
    let company = Company::start(&rig, Cast { libraries: 0, preload, repertoire, seed })?;
    stop_in_turn(&rig, &Vec::from_iter(rig.cluster.of_role(Role::Meta)), count)?;
    rig.judge(company)?;
    [permissions::TRIES, replaced_names::SWAPS, range_locks::RAISES]
        .iter()
        .for_each(|what| rig.require_some(what));
    rig.finish()
}

//! Beside the usual load, the threads of one mount work on one file, and all mounts on others: first
//! with no fault, and then while metadata and object servers stop in turn.

use std::path::Path;

use shoal_local::{Role, Shape};

use super::Series;
use super::live_writers::stop_in_turn;
use crate::rig::Rig;
use crate::rig::company::{Company, Preload};
use crate::topic::disjoint_writes::CELLS_READ;
use crate::topic::one_mount_threads::SEARCHED;
use crate::{Error, Repertoire, Verdict};

/// An odd number of servers, so that each gets each blow.
const SHAPE: Shape = Shape { meta: 4, object: 5, mounts: 3 };

/// Plays the scenario in `dir`.
pub fn shared_files(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let company = Company::start(&rig, series.cast(Repertoire::Shared, 0, Preload::Instead))?;
    let mut servers = Vec::from_iter(rig.servers().filter(|node| node.role != Role::Manager));
    // By their numbers, so that the roles take turns.
    servers.sort_by_key(|node| node.name.chars().last());
    stop_in_turn(&rig, &servers, series.count)?;
    rig.judge(company)?;
    rig.require_some(SEARCHED);
    rig.require_some(CELLS_READ);
    rig.finish()
}

//! No faults: four mounts fight over the same names, and one library client splits directories
//! under them.

use std::path::Path;
use std::time::Duration;

use shoal_local::Shape;

use crate::rig::Rig;
use crate::rig::company::{Cast, Company, Preload};
use crate::{Error, Verdict};

/// Plays the scenario in `dir` for `span`.
pub fn contention(
    dir: &Path,
    span: Duration,
    preload: Option<&Path>,
    seed: u64,
) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, Shape { meta: 4, object: 3, mounts: 4 })?;
    let company = Company::start(
        &rig,
        Cast { preload: preload.map(Preload::Beside), ..Cast::plain(1, seed) },
    )?;
    std::thread::sleep(span);
    rig.judge(company)?;
    rig.finish()
}

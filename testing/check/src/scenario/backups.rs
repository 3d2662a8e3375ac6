//! Beside the usual load an operator takes backups and repairs in turn, while servers and clients fail.
//! In the end all metadata disks are lost, and the last backup is restored.

use std::path::{Path, PathBuf};
use std::thread;

use serde::Deserialize;
use serde::de::IgnoredAny;
use shoal_local::{Role, Shape};

use super::Series;
use super::in_turn::{self, Fault};
use super::live_writers::Blow;
use crate::rig::company::{Cast, Company};
use crate::rig::disk::Disk;
use crate::rig::{Rig, run};
use crate::{Error, Promise, Verdict};

pub(super) const SHAPE: Shape = Shape { meta: 4, object: 4, mounts: 2 };
pub(super) const FAULTS: [Fault; 8] = [
    Fault::Server(Role::Meta, Blow::Kill),
    Fault::Server(Role::Manager, Blow::Kill),
    Fault::Server(Role::Meta, Blow::SilentDeath),
    Fault::ClientPause,
    Fault::Server(Role::Meta, Blow::Pause),
    Fault::Server(Role::Object, Blow::Kill),
    Fault::ServerCut,
    Fault::Server(Role::Meta, Blow::BriefPause),
];

/// What `shoal fsck --repair` says.
#[derive(Debug, Deserialize)]
struct Repaired {
    mended_flaws: u64,
    corrected_quotas: u64,
    damaged_files: Vec<IgnoredAny>,
}

/// Plays the scenario in `dir`.
pub fn backups(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let company = Company::start(&rig, Cast::plain(2, series.seed))?;
    let last = thread::scope(|scope| {
        let faults = scope.spawn(|| in_turn::deal(&rig, &company, &FAULTS, series));
        let last = back_up_and_repair(&rig, || faults.is_finished());
        faults.join().expect("dealing faults does not panic").and(last)
    })?;
    rig.judge(company)?;
    rig.require(Promise::Available, last.is_some(), "no backup was finished");
    if let Some(last) = last {
        rig.cluster.down()?;
        let mut lost = rig.servers().filter(|node| node.role != Role::Object);
        lost.try_for_each(|node| Disk(node.place.path()).empty())?;
        rig.cluster.restore(&last)?;
        rig.cluster.up()?;
        let done: Repaired = rig.json("fsck --repair")?;
        let was_sound = done.mended_flaws + done.corrected_quotas == 0;
        rig.require(Promise::Tidy, was_sound, format!("the backup needed {done:?}"));
        rig.count("restored files whose objects were gone", done.damaged_files.len() as u64);
        rig.count("files after the restore", rig.fsck()?.files);
        rig.heal()?;
    }
    rig.finish()
}

/// A fault may make either command fail. Returns the last backup.
pub(super) fn back_up_and_repair(
    rig: &Rig,
    is_over: impl Fn() -> bool,
) -> Result<Option<PathBuf>, Error> {
    let mut last = None;
    for number in (0..).take_while(|_| !is_over()) {
        let dir = rig.cluster.dir().join(format!("backup{number}"));
        if run(rig.command("backup").arg(&dir)).is_ok() {
            rig.count("backups", 1);
            last.replace(dir).map_or(Ok(()), std::fs::remove_dir_all)?;
        } else {
            rig.count("backups that failed", 1);
        }
        if let Ok(done) = rig.json::<Repaired>("fsck --quick --repair") {
            rig.count("repairs", 1);
            let is_idle = done.mended_flaws + done.corrected_quotas == 0;
            let complaint = format!("a sound file system was repaired: {done:?}");
            rig.require(Promise::Tidy, is_idle && done.damaged_files.is_empty(), complaint);
        }
    }
    Ok(last)
}

//! The cluster's folder. What is in it says which files we write and which processes we kill, so it
//! must be nobody else's to change.

use std::fs::{self, DirBuilder, Metadata};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{self, Path};

use nix::unistd::geteuid;

use crate::Error;
use crate::error::At;

/// What we trust in the folder.
const PARTS: [&str; 7] = ["plan.toml", "client.toml", "config", "data", "log", "mnt", "run"];

/// Makes a directory that others may pass through and not change, whatever the umask.
pub fn make(dir: &Path) -> Result<(), Error> {
    DirBuilder::new().recursive(true).mode(0o755).create(dir).at(dir)
}

/// Refuses a folder that a stranger could have prepared. It fails with `NoCluster` if there is none yet.
pub fn check(dir: &Path) -> Result<(), Error> {
    let is_strangers = |it: &Metadata| ![0, geteuid().as_raw()].contains(&it.uid());
    let is_open = |it: &Metadata| it.mode() & 0o022 != 0;
    let refuse = |path: &Path| Err(Error::Foreign(path.into()));

    // A stranger's may come and go between our looks. Our own stays.
    let found = dir.metadata();
    if found.as_ref().is_ok_and(|it| is_strangers(it) || is_open(it)) {
        return refuse(dir);
    }
    let ways = [Some(path::absolute(dir).at(dir)?), dir.canonicalize().ok()];
    for step in ways.iter().flatten().flat_map(|way| way.ancestors()) {
        // In a place such as /tmp, a name belongs to whoever came first.
        let is_public =
            step.parent().and_then(|it| it.metadata().ok()).is_some_and(|it| is_open(&it));
        if is_public && fs::symlink_metadata(step).is_ok_and(|it| is_strangers(&it)) {
            return refuse(step);
        }
    }
    if found.is_err() {
        return Err(Error::NoCluster(dir.into()));
    }
    for part in PARTS.map(|part| dir.join(part)) {
        if fs::symlink_metadata(&part).is_ok_and(|it| is_strangers(&it))
            || part.metadata().is_ok_and(|it| is_strangers(&it) || is_open(&it))
        {
            return refuse(&part);
        }
    }
    Ok(())
}

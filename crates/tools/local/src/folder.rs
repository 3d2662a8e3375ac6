//! The cluster's folder. What is in it says which files we write and which processes we kill, so it
//! must be nobody else's to change.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, DirEntry, File, Metadata, Permissions};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{self, Path};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::unistd::geteuid;

use crate::Error;
use crate::error::At;

/// What we trust in the folder.
const PARTS: [&str; 7] = ["plan.toml", "client.toml", "config", "data", "log", "mnt", "run"];
/// These must stay open, whatever is in them.
const EVERYBODYS: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
/// In a directory with this bit, nobody else can move a name of ours.
const STICKY: u32 = 0o1000;

/// Makes a directory that others may pass through and not change, whatever the umask.
pub fn make(dir: &Path) -> Result<(), Error> {
    DirBuilder::new().recursive(true).mode(0o755).create(dir).at(dir)
}

/// Refuses a folder that a stranger could have prepared, and sees to it that none can from now on.
/// It fails with `NoCluster` if there is none yet.
pub fn claim(dir: &Path) -> Result<(), Error> {
    let missing = |_| Error::NoCluster(dir.into());
    let ways = [Some(path::absolute(dir).at(dir)?), dir.canonicalize().ok()];
    // From the root down. A stranger's name may come and go between our looks, and only one that was seen to be ours stays.
    for step in
        ways.iter().flatten().flat_map(|way| Vec::from_iter(way.ancestors()).into_iter().rev())
    {
        let parent = step.parent().and_then(|it| Some((it, it.metadata().ok().filter(is_open)?)));
        if let Some((path, place)) = &parent
            && place.mode() & STICKY == 0
        {
            return Err(Error::OpenParent(path.into()));
        }
        let found = fs::symlink_metadata(step).map_err(missing)?;
        // In a place such as /tmp, a name belongs to whoever came first.
        if parent.is_some_and(|(_, place)| is_strangers(&found) && found.uid() != place.uid()) {
            return Err(Error::Foreign(step.into()));
        }
    }
    close(dir, &dir.metadata().map_err(missing)?, |name| PARTS.iter().any(|part| name == *part))?;
    for part in PARTS.map(|part| dir.join(part)) {
        if fs::symlink_metadata(&part).is_ok_and(|it| is_strangers(&it)) {
            return Err(Error::Foreign(part));
        }
        part.metadata().map_or(Ok(()), |found| close(&part, &found, |_| true))?;
    }
    Ok(())
}

/// Notes that nobody else has made or moved a name in the claimed folder, by dating its directories before their
/// birth. Any such change moves that date, and only the owner can set it back.
pub fn seal(dir: &Path) {
    for path in PARTS.map(|part| dir.join(part)).into_iter().chain([dir.into()]) {
        if let Ok(found) = path.metadata()
            && found.is_dir()
            && !is_open(&found)
        {
            // Without its seal it is only refused sooner.
            _ = File::open(path).and_then(|it| it.set_modified(sealed_date(&found)));
        }
    }
}

fn sealed_date(found: &Metadata) -> SystemTime {
    found.created().map_or(UNIX_EPOCH, |birth| birth - Duration::from_secs(1))
}

/// A directory of ours that others may write to will do if they have not, and cannot any more.
fn close(path: &Path, found: &Metadata, is_trusted: fn(&OsStr) -> bool) -> Result<(), Error> {
    let is_all_ours = || {
        let date = path.metadata().and_then(|it| it.modified());
        let is_sealed = date.is_ok_and(|it| it <= sealed_date(found));
        let is_foreign = |it: DirEntry| {
            let is_empty = || fs::read_dir(it.path()).is_ok_and(|mut it| it.next().is_none());
            it.metadata().is_ok_and(|it| may_be_planted(&it))
                || !is_sealed && is_trusted(&it.file_name()) && !is_empty()
        };
        fs::read_dir(path).is_ok_and(|entries| !entries.flatten().any(is_foreign))
    };
    let is_everybodys = || {
        let is_it = |it: Metadata| (it.dev(), it.ino()) == (found.dev(), found.ino());
        EVERYBODYS.iter().any(|place| fs::metadata(place).is_ok_and(is_it))
    };
    let shut = || fs::set_permissions(path, Permissions::from_mode(found.mode() & !0o022)).is_ok();
    // The first look leaves a folder as it is if it is refused. Only the second is proof.
    let can_close = || !is_everybodys() && is_all_ours() && shut() && is_all_ours();
    match !is_strangers(found) && (!is_open(found) || can_close()) {
        true => Ok(()),
        false => Err(Error::Foreign(path.into())),
    }
}

/// Whoever may write to a directory can move a name of ours into it, or link to a file of ours.
fn may_be_planted(entry: &Metadata) -> bool {
    let is_shared = !entry.is_dir() && (entry.nlink() > 1 || entry.mode() & 0o002 != 0);
    is_strangers(entry) || entry.is_symlink() || is_shared
}

fn is_strangers(found: &Metadata) -> bool {
    ![0, geteuid().as_raw()].contains(&found.uid())
}

fn is_open(found: &Metadata) -> bool {
    found.mode() & 0o022 != 0
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{lchown, symlink};
    use std::thread;

    use super::*;

    #[test]
    fn a_strangers_link_that_comes_and_goes_is_never_taken_for_our_folder() {
        let place = tempfile::tempdir().unwrap();
        fs::set_permissions(&place, Permissions::from_mode(0o1777)).unwrap();
        let [ours, here, away] = ["ours", "here", "away"].map(|name| place.path().join(name));
        make(&ours).unwrap();
        symlink(&ours, &away).unwrap();
        // Only root can stage this.
        let Ok(()) = lchown(&away, Some(geteuid().as_raw() + 1), None) else { return };
        thread::scope(|scope| {
            let stranger = scope.spawn(|| {
                for _ in 0..20_000 {
                    fs::rename(&away, &here).and(fs::rename(&here, &away)).unwrap();
                }
            });
            while !stranger.is_finished() {
                assert!(claim(&here).is_err());
            }
        });
    }
}

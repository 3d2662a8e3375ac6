//! A server's directory on its disk: whose it is, how full, and whether it is the [latest](mark).
//!
//! The owner is written in the *name* of an empty file, which no flipped byte of a file can reach,
//! and which needs no room on a full disk. So are the level and the formation that the directory is
//! pledged to.

mod anchor;
pub mod mark;

use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, io};

pub use anchor::Anchor;
use shoal_proto::NodeId;
use shoal_proto::level::{Level, Levels};
use shoal_proto::manager::Space;

const PLEDGE_PREFIX: &str = "shoal.level-";
const FORMATION_PREFIX: &str = "formation-";

/// Whose a directory is. It is spelled the same for every role and version, or one could not say
/// why it refuses another's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub cluster: String,
    pub server: NodeId,
    /// Tells the disks of builds from before levels, which cannot be carried forward.
    pub format: u32,
}

impl Stamp {
    fn parse(name: &str) -> Option<Self> {
        let (cluster, rest) = name.strip_prefix("shoal.cluster-")?.split_once(".server-")?;
        let (server, format) = rest.split_once(".format-")?;
        let (server, format) = (NodeId(server.parse().ok()?), format.parse().ok()?);
        Some(Self { cluster: cluster.into(), server, format })
    }

    fn admit(&self, found: Self) -> Result<(), Obstacle> {
        if found.cluster != self.cluster {
            Err(Obstacle::OtherCluster(found.cluster))
        } else if found.server != self.server {
            Err(Obstacle::OtherServer(found.server))
        } else if found.format != self.format {
            Err(Obstacle::Format { found: found.format, known: self.format })
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "shoal.cluster-{}.server-{}.format-{}", self.cluster, self.server, self.format)
    }
}

/// A directory that could not be claimed. Nothing in it has been changed.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {path}: {obstacle}")]
pub struct ClaimError {
    pub path: PathBuf,
    pub obstacle: Obstacle,
}

/// Why a directory is refused.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("it is in use by another server")]
    InUse,
    #[error("it belongs to another cluster ({0}); use this server's own disk, or an empty one")]
    OtherCluster(String),
    #[error("it belongs to the server with id {0}; use this server's own disk, or an empty one")]
    OtherServer(NodeId),
    #[error(
        "it has format {found}, and this program format {known}; run the release that wrote it"
    )]
    Format { found: u32, known: u32 },
    #[error(
        "level {0} has been switched on for it, and this program is for {ours}; run a release \
         that is for level {0}, as the other servers do",
        ours = Levels::OURS
    )]
    Level(Level),
    #[error(
        "other users may enter it, and it cannot be closed to them ({0}); run `chmod 700` on it"
    )]
    Public(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A directory that no other server can use until this is dropped.
#[derive(Debug)]
pub struct DataDir {
    configured_path: PathBuf,
    anchor: Anchor,
    /// Holds the lock.
    handle: File,
    stamp: Stamp,
    was_stamped: bool,
}

impl DataDir {
    /// Takes a directory that has this stamp or none, making and stamping it as need be, and closes it
    /// to other users.
    pub fn claim(path: &Path, stamp: &Stamp) -> Result<Self, ClaimError> {
        Self::lock_and_stamp(path, stamp)
            .map_err(|obstacle| ClaimError { path: path.into(), obstacle })
    }

    fn lock_and_stamp(configured_path: &Path, stamp: &Stamp) -> Result<Self, Obstacle> {
        fs::create_dir_all(configured_path)?;
        let anchor = Anchor::open(configured_path)?;
        let path = &*anchor;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Obstacle::InUse,
            TryLockError::Error(error) => error.into(),
        })?;
        let mut was_stamped = false;
        for entry in fs::read_dir(path)? {
            if let Some(found) = Stamp::parse(&entry?.file_name().to_string_lossy()) {
                stamp.admit(found)?;
                was_stamped = true;
            }
        }
        if let Some(level) = pledged(path)?.filter(|&level| !Levels::OURS.contains(level)) {
            return Err(Obstacle::Level(level));
        }
        // It holds everybody's files, whatever their modes.
        let mode = handle.metadata()?.permissions().mode();
        if mode & 0o077 != 0 {
            handle
                .set_permissions(Permissions::from_mode(mode & !0o077))
                .map_err(Obstacle::Public)?;
        }
        if !was_stamped {
            File::create_new(path.join(stamp.to_string()))?;
        }
        // Makes the directory's own name durable, and whatever a killed process left half done.
        handle.sync_all()?;
        for directory in configured_path.canonicalize()?.ancestors().skip(1).take(2) {
            File::open(directory)?.sync_all()?;
        }
        let (configured_path, stamp) = (configured_path.into(), stamp.clone());
        Ok(Self { configured_path, anchor, handle, stamp, was_stamped })
    }

    /// Leads to this directory, whatever is mounted or unmounted.
    pub fn path(&self) -> &Anchor {
        &self.anchor
    }

    /// For messages only.
    pub fn configured_path(&self) -> &Path {
        &self.configured_path
    }

    /// Fails if the next start would find another directory.
    pub fn check_in_place(&self) -> io::Result<()> {
        let (ours, found) = (self.handle.metadata()?, self.configured_path.metadata()?);
        let is_same = (ours.dev(), ours.ino()) == (found.dev(), found.ino());
        is_same.then_some(()).ok_or_else(|| io::Error::other("it has been unmounted or moved"))
    }

    /// If not, whatever it holds is of unknown origin.
    pub fn was_stamped(&self) -> bool {
        self.was_stamped
    }

    /// Makes the names in it durable.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    pub fn space(&self) -> io::Result<Space> {
        space(&self.anchor)
    }
}

/// The highest level whose encodings a directory may hold.
pub fn pledged(path: &Path) -> io::Result<Option<Level>> {
    Ok(highest_name(path, PLEDGE_PREFIX)?.map(Level))
}

/// From when this returns, no build that cannot read `level` can claim the directory.
pub fn pledge(path: &Path, level: Level) -> io::Result<()> {
    add_name(path, &format!("{PLEDGE_PREFIX}{level}"))
}

/// Which forming of the file system a directory's data is from.
pub fn formation(path: &Path) -> io::Result<Option<u64>> {
    highest_name(path, FORMATION_PREFIX)
}

/// Gives a directory to a formation for good. It fails if the directory is another's.
pub fn join(path: &Path, formation: u64) -> io::Result<()> {
    if self::formation(path)?.is_some_and(|found| found != formation) {
        return Err(io::Error::other("it is of another file system"));
    }
    add_name(path, &format!("{FORMATION_PREFIX}{formation}"))
}

fn highest_name<T: FromStr + Ord>(path: &Path, prefix: &str) -> io::Result<Option<T>> {
    let parse = |name: &str| name.strip_prefix(prefix)?.parse().ok();
    fs::read_dir(path)?
        .try_fold(None, |most, entry| Ok(parse(&entry?.file_name().to_string_lossy()).max(most)))
}

fn add_name(path: &Path, name: &str) -> io::Result<()> {
    File::create(path.join(name))?;
    File::open(path)?.sync_all()
}

/// Makes reads of a file that an earlier run has written give only what the disk holds.
///
/// After a failed sync, Linux keeps the unwritten pages in its cache and calls them clean. A server
/// that read them would build on bytes that the next reboot takes away.
pub fn reload(file: &File) -> io::Result<()> {
    // The first sync may only report a failure that the earlier run did not live to see.
    file.sync_data().or_else(|_| file.sync_data())?;
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// The size of the file system that `path` is on, and what is left for any user.
pub fn space(path: &Path) -> io::Result<Space> {
    let disk = rustix::fs::statvfs(path)?;
    let bytes = |blocks| blocks * disk.f_frsize;
    Ok(Space { total_bytes: bytes(disk.f_blocks), free_bytes: bytes(disk.f_bavail) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_is_refused_to_anyone_but_its_owner() {
        let dir = tempfile::tempdir().unwrap();
        let claim = |cluster: &str, server, format| {
            let stamp = Stamp { cluster: cluster.into(), server: NodeId(server), format };
            DataDir::claim(dir.path(), &stamp).map_err(|error| error.obstacle)
        };
        let owner = claim("ours", 1, 1).unwrap();
        assert!(!owner.was_stamped());
        assert!(matches!(claim("ours", 1, 1), Err(Obstacle::InUse)));
        drop(owner);

        assert!(matches!(claim("theirs", 1, 1), Err(Obstacle::OtherCluster(_))));
        assert!(matches!(claim("ours", 2, 1), Err(Obstacle::OtherServer(NodeId(1)))));
        assert!(matches!(claim("ours", 1, 2), Err(Obstacle::Format { found: 1, known: 2 })));
        assert!(claim("ours", 1, 1).unwrap().was_stamped());
    }

    #[test]
    fn a_directory_is_closed_to_other_users_whether_it_is_new_or_old() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("data");
        let stamp = Stamp { cluster: "ours".into(), server: NodeId(1), format: 1 };
        for _ in ["new", "old"] {
            DataDir::claim(&dir, &stamp).unwrap();
            assert_eq!(dir.metadata().unwrap().permissions().mode() & 0o777, 0o700);
            fs::set_permissions(&dir, Permissions::from_mode(0o755)).unwrap();
        }
    }

    #[test]
    fn a_directory_is_refused_to_a_build_that_cannot_read_its_level() {
        let dir = tempfile::tempdir().unwrap();
        let stamp = Stamp { cluster: "ours".into(), server: NodeId(1), format: 1 };
        let claim = || DataDir::claim(dir.path(), &stamp).map_err(|error| error.obstacle);
        pledge(dir.path(), Levels::OURS.newest).unwrap();
        assert!(claim().is_ok());

        let later = Level(Levels::OURS.newest.0 + 1);
        pledge(dir.path(), later).unwrap();
        assert!(matches!(claim(), Err(Obstacle::Level(level)) if level == later));
    }
}

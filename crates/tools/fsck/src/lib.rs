//! Checks names, inodes and objects against each other, from what the servers really store.
//!
//! It takes no locks and no snapshot, so work that is under way looks like damage for a moment.
//! Whatever looks wrong is only a suspect until it has been seen again, unchanged.

mod balance;
mod census;
mod objects;
mod paths;
mod repair;
mod retention;
mod shards;
mod tree;

use std::sync::Arc;
use std::time::Duration;

pub use objects::{Objects, check as check_objects};
pub use paths::paths_of;
pub use repair::{Options, Repairs, repair};
use serde::Serialize;
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::Refusal;
use shoal_proto::object::Depth;
use shoal_proto::{FileId, ShardId, manager};
use shoal_session::Session;
use tokio::time::timeout;
pub use tree::Tree;

/// How often a suspect must be seen, and the pause in which what was under way can end.
const LOOKS: usize = 3;
const PAUSE: Duration = Duration::from_millis(500);
const MANAGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The most findings of each kind that are spelled out.
const EXAMPLES: usize = 100;
/// About how many references to objects, and orphans, are kept at once. Each needs up to 250 bytes.
const OBJECT_ROOM: usize = 3 << 20;

/// Why the check could not be finished.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("shard {0} could not be read ({1:?}); `shoal status` says why")]
    Refused(ShardId, Refusal),
    #[error("shard {0} does not answer, or does not hear the managers; `shoal status` says why")]
    Silent(ShardId),
    #[error(
        "inode {0} has too few or too many names, and changes too often to be mended; stop the jobs \
         that use it, and repair again"
    )]
    Restless(FileId),
    #[error("shard {0} answered another question; do all servers run the same version?")]
    Confused(ShardId),
    #[error(
        "{0} is out of reach, so what seems lost may not be, and the repair has stopped; \
         see `shoal status`"
    )]
    OutOfReach(String),
    #[error(
        "what seems lost may be on object servers that are stopped, so nothing was repaired; \
         start {0}, or give up their disks with `--without {0}`"
    )]
    Stopped(String),
    #[error("/lost+found is not a directory that only root may enter; rename it, and repair again")]
    Exposed,
    #[error("cannot compare for how long the shards keep deleted files: {0}; repair again")]
    Retention(shoal_proto::Errno),
    #[error(transparent)]
    Order(#[from] shoal_backup::Error),
}

/// All that a check has counted.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    #[serde(flatten)]
    pub tree: Tree,
    #[serde(flatten)]
    pub objects: Objects,
}

impl Findings {
    /// Whether the check has shown that nothing is wrong which the file system will not put right by itself.
    pub fn is_sound(&self) -> bool {
        !self.is_damaged() && self.objects.unreached_objects == 0
    }

    /// Whether a repair has something to mend or to write off.
    pub fn is_damaged(&self) -> bool {
        !self.tree.flaws.is_empty() || self.objects.missing_objects > 0
    }
}

/// Is told of each further number of rows or fragments that have been read.
pub type Progress<'a> = &'a dyn Fn(usize);

/// Reads all that the shards and, to this `depth`, the object servers hold.
pub async fn check(
    session: &Session,
    depth: Depth,
    progress: Progress<'_>,
) -> Result<Findings, Error> {
    let (tree, objects) =
        (tree::check(session, progress), check_objects(session, depth, OBJECT_ROOM, progress));
    let (tree, objects) = tokio::try_join!(biased; tree, objects)?;
    Ok(Findings { tree, objects })
}

/// The managers' map, or the session's if they are down.
async fn latest_map(session: &Session) -> Arc<ClusterMap> {
    let ask = session.managers().call(&manager::Request::Map { known: 0 });
    match timeout(MANAGER_TIMEOUT, ask).await {
        Ok(Ok(manager::Answer::Map(map))) => map,
        _ => session.map(),
    }
}

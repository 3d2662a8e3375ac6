//! Checks names, inodes and objects against each other, from what the servers really store.
//!
//! It takes no locks and no snapshot, so work that is under way looks like damage for a moment.
//! Whatever looks wrong is only a suspect until it has been seen again, unchanged.

mod census;
mod objects;
mod shards;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use census::{Census, Flaw};
pub use objects::Objects;
use serde::Serialize;
use shards::Shards;
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::{Refusal, Table};
use shoal_proto::object::Depth;
use shoal_proto::{ShardId, manager};
use shoal_session::Session;
use tokio::time::{sleep, timeout};

/// How often a suspect must be seen, and the pause in which what was under way can end.
const LOOKS: usize = 3;
const PAUSE: Duration = Duration::from_millis(500);
const MANAGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The most findings of each kind that are spelled out.
const EXAMPLES: usize = 100;

/// Why the check could not be finished.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("shard {0} could not be read ({1:?}); `shoal status` says why")]
    Refused(ShardId, Refusal),
    #[error("shard {0} answered another question; do all servers run the same version?")]
    Confused(ShardId),
}

/// All that a check has counted.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    #[serde(flatten)]
    pub tree: Tree,
    #[serde(flatten)]
    pub objects: Objects,
}

/// The names and the inodes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tree {
    /// Inodes that are linked and are not directories.
    pub files: u64,
    /// The root is one.
    pub directories: u64,
    /// Names whose inode or directory is not there.
    pub dangling_names: u64,
    /// Linked inodes with no name, and directories that are their own ancestors.
    pub unreachable_inodes: u64,
    /// Inodes whose count of links, or of entries, is not what the names add up to.
    pub miscounted_inodes: u64,
    /// Some of these, in words.
    pub flaws: Vec<String>,
}

impl Findings {
    /// Whether nothing is wrong that the file system will not put right by itself.
    pub fn is_sound(&self) -> bool {
        self.tree.flaws.is_empty() && self.objects.missing_objects == 0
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
    let (tree, objects) = (check_tree(session, progress), objects::check(session, depth, progress));
    let (tree, objects) = tokio::try_join!(biased; tree, objects)?;
    Ok(Findings { tree, objects })
}

async fn check_tree(session: &Session, progress: Progress<'_>) -> Result<Tree, Error> {
    let (mut tree, mut suspects) = (Tree::default(), None::<BTreeSet<Flaw>>);
    for _ in 0..LOOKS {
        let (shards, mut census) = (Shards::of(session, progress).await, Census::default());
        for table in [Table::Inodes, Table::Names] {
            shards.scan(table, |row| census.count(row)).await?;
        }
        (tree.files, tree.directories) = (census.files(), census.directories());
        let mut flaws = census.flaws();
        flaws.retain(|flaw| suspects.as_ref().is_none_or(|suspects| suspects.contains(flaw)));
        if suspects.insert(flaws).is_empty() {
            break;
        }
        sleep(PAUSE).await;
    }
    for flaw in suspects.into_iter().flatten() {
        let count = match flaw {
            Flaw::Dangling { .. } => &mut tree.dangling_names,
            Flaw::Unreachable { .. } => &mut tree.unreachable_inodes,
            Flaw::Miscounted { .. } => &mut tree.miscounted_inodes,
        };
        *count += 1;
        if *count <= EXAMPLES as u64 {
            tree.flaws.push(flaw.to_string());
        }
    }
    Ok(tree)
}

/// The managers' map, or the session's if they are down.
async fn latest_map(session: &Session) -> Arc<ClusterMap> {
    let ask = session.managers().call(&manager::Request::Map { known: 0 });
    match timeout(MANAGER_TIMEOUT, ask).await {
        Ok(Ok(manager::Answer::Map(map))) => map,
        _ => session.map(),
    }
}

//! Backs the metadata up while the file system is in use, and restores it. `docs/design/backup.md` has the rules.

mod folder;
mod operator;
mod restore;
mod snapshot;

use std::io;
use std::path::{Path, PathBuf};

pub use folder::Backup;
use folder::{Draft, Manifest};
use futures_util::future::try_join_all;
pub use operator::Operator;
pub use restore::Replica;
use shoal_config::ClusterId;
use shoal_proto::ShardId;
use shoal_proto::level::Level;
use shoal_proto::manager::{Answer, Request};
use shoal_proto::meta::Refusal;
use shoal_proto::recovery::{SnapshotPage, SnapshotStep};
use shoal_session::ManagerError;
pub use snapshot::Snapshot;

/// Why there is no backup, or no restore.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{0} exists already; a backup goes into a new folder")]
    Exists(PathBuf),
    #[error("shard {0} is out of reach; `shoal status` says why")]
    Silent(ShardId),
    #[error("shard {0} refused ({1:?})")]
    Refused(ShardId, Refusal),
    #[error("shard {0} was too busy, is new or has changed its leader; try again later")]
    Interrupted(ShardId),
    #[error("another backup or repair is under way")]
    Busy,
    #[error("the backup is written, but the shards may retain no objects for it: {0}")]
    Unprotected(Box<Error>),
    #[error(
        "{0} is intact, but the shards did not confirm it, so they may retain objects for it or for the \
         backup before; take a new backup, or else see which of the two restores more files"
    )]
    Unconfirmed(PathBuf),
    #[error(transparent)]
    Managers(#[from] ManagerError),
    #[error("{0} has no manifest, so it is no backup or an unfinished one")]
    Unfinished(PathBuf),
    #[error("the backup is damaged: {0} does not match its checksum")]
    Damaged(PathBuf),
    #[error("the backup is of level {0}; restore it with a release that knows that level")]
    OtherLevel(Level),
    #[error(
        "the backup is of level {0}, and this release needs level {oldest}; restore it under release \
         0.{0}, and upgrade that cluster by way of each release between",
        oldest = Level::OLDEST_SERVED
    )]
    OldLevel(Level),
    #[error("the backup is of another cluster ({0})")]
    OtherCluster(ClusterId),
    #[error("the backup is of another file system than the objects in {0}")]
    OtherFormation(PathBuf),
    #[error("{0} is not empty; a restore overwrites nothing, so move its contents away first")]
    NotEmpty(PathBuf),
    #[error(transparent)]
    Disk(#[from] shoal_node::Error),
}

/// Names the path that an I/O error is about.
fn at(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Io { path: path.into(), cause }
}

/// Writes a backup into the new folder `dir`. Until the next one, the shards retain up to `limit` bytes of
/// the objects that compaction replaces. `progress` is told of each further number of bytes.
pub async fn take(
    operator: &Operator,
    dir: &Path,
    limit: u64,
    progress: &dyn Fn(usize),
) -> Result<Backup, Error> {
    let draft = Draft::create(dir)?;
    let copy = async |snapshot: &Snapshot<'_>| {
        draft.clear();
        let Answer::Backup(saved) = operator.ask_managers(&Request::Backup).await? else {
            return Err(ManagerError::Unexpected.into());
        };
        snapshot.check_has_all(saved.shards.len())?;
        let shards = snapshot.shards().zip(saved.shards).map(async |(shard, members)| {
            let mut file = draft.file(&format!("shard-{shard}"))?;
            let append = |page: SnapshotPage| {
                progress(page.rows.len());
                file.append(&page.rows)
            };
            snapshot.read(shard, SnapshotStep::Rows, append).await?;
            file.finish(snapshot.term(shard), members)
        });
        let shards = try_join_all(shards).await?;
        let mut file = draft.file("managers")?;
        file.append(&saved.rows)?;
        Ok(Manifest {
            cluster: operator.cluster,
            formation: saved.formation,
            level: saved.level,
            began: snapshot.began(),
            managers: file.finish(Default::default(), saved.managers)?,
            shards,
        })
    };
    let (manifest, snapshot) = Snapshot::with(operator, limit, copy).await?;
    let backup = draft.seal(manifest)?;
    snapshot.end(true).await.map_err(|cause| Error::Unprotected(cause.into()))?;
    backup.confirm()?;
    Ok(backup)
}

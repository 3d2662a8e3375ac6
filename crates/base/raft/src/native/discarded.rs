//! Keeps the log and the table as they were before a replica gave up changes that a vouch had written off.
//!
//! The copy shares all but the newest files with the originals, by hard links. Only an operator deletes it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use super::NativeDisk;
use super::folder::{OpenError, Part};
use crate::GroupId;
use crate::disk::Position;

const DISCARDED: &str = "discarded";

pub fn keep_copy(disk: &NativeDisk, group: GroupId, last: Position) -> Result<(), OpenError> {
    let (all, name) =
        (disk.folder.anchor().join(DISCARDED), format!("{group}-{}-{}", last.term, last.index));
    let (copy, draft) = (all.join(&name), all.join(format!("{group}.draft")));
    if copy.exists() {
        return Ok(());
    }
    if disk.folder.room.is_full() {
        return Err(io::Error::from(ErrorKind::StorageFull).into());
    }
    let _ = fs::remove_dir_all(&draft);
    let [log, table] = Part::ALL.map(|part| draft.join(part.name()));
    fs::create_dir_all(&log)?;
    // Other groups go on meanwhile. A table may be ahead of its log, but not behind its start.
    disk.log.copy_to(&log)?;
    disk.table.copy_to(&table)?;
    let sync = |dir: &Path| File::open(dir)?.sync_all();
    [&*log, &draft].into_iter().try_for_each(sync)?;
    fs::rename(draft, copy)?;
    [&*all, disk.folder.anchor()].into_iter().try_for_each(sync)?;
    tracing::warn!(%group, "kept what a vouch may have given up in {DISCARDED}/{name}");
    Ok(())
}

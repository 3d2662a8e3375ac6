//! Keeps the [`Index`] and its file in step.
//!
//! Invariant: a record is punched only when the file says that it is removed, or there is no file.
//! Otherwise a restart would claim fragments that are gone. Additions need no such care: a start
//! looks into every log file that the index's file does not call closed.

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::index::{Change, Freed, Index, Stored};
use super::log_file::LogFileId;
use super::table::{JournalEnd, Table};
use crate::disk::{Disk, on_disk};

const NAME: &str = "index";
/// The next table, until it is whole.
const DRAFT_NAME: &str = "index.draft";
/// A store that has seen fewer changes needs no table: it starts as quickly from its log files.
const LEAST_CHANGES: usize = 4096;
/// The table is written anew once it has this many entries for each change. That bounds both the
/// memory for changes, and the entries that are rewritten for each.
const ENTRIES_PER_CHANGE: usize = 32;
/// A trickle of changes takes a page for each commit, and a start must read them all.
const LEAST_CHANGES_PER_PAGE: usize = 32;

pub struct Catalog {
    disk: Arc<dyn Disk>,
    /// Never held while the disk works.
    index: Mutex<Index>,
    /// `None` while there is no file. Held while the file is changed.
    journal: tokio::sync::Mutex<Option<JournalEnd>>,
}

impl Catalog {
    /// Starts empty unless the file is sound, and all its log files are among these, which are sorted.
    pub async fn open(
        disk: Arc<dyn Disk>,
        log_files: Arc<[LogFileId]>,
    ) -> io::Result<(Self, Freed)> {
        let read = on_disk(&disk, move |disk| match read(disk, &log_files) {
            Ok((index, freed, end)) => io::Result::Ok((index, freed, Some(end))),
            Err(error) => {
                if discard(disk, NAME)? {
                    tracing::warn!(%error, "the index is made again from the log files");
                }
                Ok(Default::default())
            }
        });
        let (index, freed, journal) = read.await?;
        Ok((Self { disk, index: Mutex::new(index), journal: journal.into() }, freed))
    }

    pub fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock()
    }

    /// Reads from the table, and locks the index while that is still its table.
    pub async fn consult(
        &self,
        read: impl Fn(&Table) -> io::Result<Stored> + Clone + Send + 'static,
    ) -> io::Result<(MutexGuard<'_, Index>, Stored)> {
        let (mut table, mut stored) = (None::<Arc<Table>>, Stored::new());
        loop {
            let present = {
                let index = self.index();
                match index.table() {
                    Some(present) if !table.is_some_and(|it| Arc::ptr_eq(&it, present)) => {
                        present.clone()
                    }
                    _ => return Ok((index, stored)),
                }
            };
            table = Some(present.clone());
            let read = read.clone();
            stored = on_disk(&self.disk, move |_| read(&present)).await?;
        }
    }

    /// Once this succeeds, no restart brings back an entry that has been removed, unless it finds
    /// the record too. If the file cannot take the changes it is given up, so that a full disk can
    /// still delete.
    pub async fn commit(&self) -> io::Result<()> {
        let mut journal = self.journal.lock().await;
        let Some(end) = *journal else { return Ok(()) };
        let (table, changes) = {
            let index = self.index();
            (
                index.table().expect("a journal has a table").clone(),
                index.log()[end.changes..].to_vec(),
            )
        };
        if !changes.is_empty() {
            *journal = on_disk(&self.disk, move |disk| match table.append(end, &changes) {
                Ok(end) => Ok(Some(end)),
                Err(error) => {
                    tracing::warn!(%error, "the index is given up, so the next start may be slow");
                    discard(disk, NAME).map(|_| None)
                }
            })
            .await?;
        }
        Ok(())
    }

    /// Makes the next start read the log files.
    pub async fn discard(&self) -> io::Result<()> {
        let mut journal = self.journal.lock().await;
        on_disk(&self.disk, |disk| discard(disk, NAME)).await.map(|_| *journal = None)
    }

    pub async fn is_due_for_compaction(&self) -> bool {
        let pages = self.journal.lock().await.map_or(0, |end| end.pages);
        let index = self.index();
        let changes = index.log().len().max(pages * LEAST_CHANGES_PER_PAGE);
        changes >= LEAST_CHANGES.max(index.fragments() as usize / ENTRIES_PER_CHANGE)
    }

    /// Merges the changes into a new table, while the store is in use. One call at a time.
    pub async fn compact(&self) -> io::Result<()> {
        let snapshot = self.index().snapshot();
        let covered = snapshot.changes;
        let written = on_disk(&self.disk, |disk| {
            discard(disk, DRAFT_NAME)?;
            let table = Table::write(disk.create(DRAFT_NAME)?, snapshot);
            table.inspect_err(|_| _ = disk.remove(DRAFT_NAME))
        });
        let table = Arc::new(written.await?);

        let mut journal = self.journal.lock().await;
        let (later, draft) = (self.index().log()[covered..].to_vec(), table.clone());
        let (end, synced) = on_disk(&self.disk, move |disk| adopt(disk, &draft, &later)).await?;
        self.index().rebase(table, covered);
        *journal = Some(end);
        synced
    }
}

fn read(disk: &dyn Disk, log_files: &[LogFileId]) -> io::Result<(Index, Freed, JournalEnd)> {
    let (table, totals, changes, end) = Table::open(disk.open(NAME)?)?;
    let (index, freed) = Index::restore(table, totals, changes);
    if let Some(lost) = index.log_files().find(|id| log_files.binary_search(id).is_err()) {
        return Err(io::Error::other(format!("{lost} has vanished")));
    }
    Ok((index, freed, end))
}

/// Makes the draft the index's file. It is that even if the last result, of the sync, is an error.
fn adopt(
    disk: &dyn Disk,
    draft: &Table,
    later: &[Change],
) -> io::Result<(JournalEnd, io::Result<()>)> {
    let end = draft.append(JournalEnd::default(), later)?;
    disk.rename(DRAFT_NAME, NAME)?;
    Ok((end, disk.sync()))
}

/// Removes a file for good, and says whether there was one.
fn discard(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.and_then(|()| disk.sync()).map(|()| true),
    }
}

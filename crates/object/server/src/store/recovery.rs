//! Adds to the index what a start finds in the log files.
//!
//! Invariant: a start punches a record only on proof that the record is of no use: it has a hole and the
//! index never had it, or a better record of the same fragment is here. A failed read proves nothing, and
//! a failed checksum only that one block is bad.

use std::io;
use std::time::Duration;

use tokio::time::sleep;

use super::index::{Entry, Freed};
use super::log_file::{self, Condition, Findings, LogFileId};
use super::{Store, probe};
use crate::disk::{Disk, PAGE_BYTES, on_disk};

/// A read of a bad sector can stall a disk for seconds, so such reads become rare.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

impl Store {
    /// A log file that leaves a doubt is neither closed nor sealed, so the next start searches it again.
    pub(super) async fn recover(&self, log_file: LogFileId, found: Findings) -> io::Result<()> {
        let (mut freed, mut rivals, mut has_damage) = (Freed::default(), Vec::new(), false);
        {
            let keys = found.records.iter().map(|(record, _)| record.part.into()).collect();
            let (mut index, stored) = self.look_up(keys).await.map_err(io::Error::other)?;
            index.pin(log_file);
            for &(record, condition) in &found.records {
                let entry = Entry { log_file, record };
                match index.get(&stored, entry.key()) {
                    Some(known) if known == entry => {}
                    _ if condition == Condition::Torn => freed.add(entry),
                    Some(_) => rivals.push(entry),
                    None => index.insert(&stored, entry, &mut freed),
                }
                if condition != Condition::Sound && index.get(&stored, entry.key()) == Some(entry) {
                    index.set_damaged(entry.key(), true);
                    has_damage = true;
                }
            }
        }
        let mut is_known = found.unread_pages.is_empty() && !found.has_unlabelled_pages;
        for rival in rivals {
            is_known &= self.keep_the_better(rival, &mut freed).await?;
        }
        if let pages @ 1.. = found.unread_pages.len() {
            tracing::error!(%log_file, pages, "cannot read all of a log file; keeping it as it is");
            self.unread.lock().push((log_file, found.unread_pages));
        }
        // Otherwise it stays pinned, lest it be removed with the last record that the index knows.
        if is_known {
            let mut index = self.index();
            if !has_damage {
                index.close(log_file);
            }
            index.unpin(log_file, &mut freed);
        }
        self.release(freed).await;
        if let Some(end) = found.unsealed_end.filter(|_| self.index().is_closed(log_file)) {
            let whole = found.records.into_iter().filter(|(_, it)| *it != Condition::Torn);
            self.seal(log_file, end, whole.map(|(record, _)| record).collect()).await;
        }
        Ok(())
    }

    /// Chooses between the index's record of a fragment and another, as a crash amid a mending leaves.
    /// Returns whether it could.
    async fn keep_the_better(&self, rival: Entry, freed: &mut Freed) -> io::Result<bool> {
        let look_up = async || self.look_up(vec![rival.key()]).await.map_err(io::Error::other);
        let known = look_up().await.map(|(index, stored)| index.get(&stored, rival.key()))?;
        let known = known.expect("nothing is deleted during a start");
        let count = move |disk: &dyn Disk| [known, rival].map(|it| bad_blocks(disk, it));
        let (is_better, is_whole) = match on_disk(&self.disk, count).await {
            [Some(0), _] => (false, true),
            [_, Some(0)] => (true, true),
            [Some(known), Some(rival)] => (rival < known, false),
            _ => return Ok(false),
        };
        let (mut index, stored) = look_up().await?;
        if is_better {
            index.insert(&stored, rival, freed);
        } else {
            freed.add(rival);
        }
        index.set_damaged(rival.key(), !is_whole);
        Ok(true)
    }

    /// Whether the disk may hold fragments that the index lacks.
    pub fn has_unread_pages(&self) -> bool {
        !self.unread.lock().is_empty()
    }

    /// Resolves once the disk gives a page that it refused at the start.
    pub(super) async fn await_unread_page(&self) {
        let mut pause = probe::PERIOD / 10;
        for turn in (0..).take_while(|_| self.has_unread_pages()) {
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause + pause / 4);
            let pick = |(id, pages): &(LogFileId, Vec<u64>)| (*id, pages[turn % pages.len()]);
            let pages = Vec::from_iter(self.unread.lock().iter().map(pick));
            let reads_any = move |disk: &dyn Disk| {
                let read = |id: LogFileId, page| id.open(disk)?.read(page..page + PAGE_BYTES);
                pages.into_iter().any(|(id, page)| read(id, page).is_ok())
            };
            if on_disk(&self.disk, reads_any).await {
                return;
            }
        }
        std::future::pending().await
    }
}

/// `None` if the disk will not read the record.
fn bad_blocks(disk: &dyn Disk, entry: Entry) -> Option<usize> {
    let sums = log_file::good_sums(disk, entry.log_file, entry.record).ok()?;
    Some(sums.iter().filter(|sum| sum.is_none()).count())
}

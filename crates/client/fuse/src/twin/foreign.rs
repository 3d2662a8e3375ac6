//! Brings other clients' changes into a twin's pages.
//!
//! Nothing tells us of a pin, and any page may get one just before its drop. So a page is given just the bytes
//! that have changed, and is dropped only if that would take too long. A page that is pinned to be filled has
//! been made dirty for that, so those that have been dirty have a [`Budget`] to themselves.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use rustix::param::page_size;
use shoal_client::{Client, File};
use shoal_proto::{Attr, Errno};

use super::Twin;
use super::edits::Span;
use super::originals::{Originals, foreign_changes};
use crate::cached::Freshness;
use crate::convert::IO_BYTES;
use crate::files::OpenFile;
use crate::mappings::Mapping;
use crate::notify::WHOLE_FILE;

/// How many requests' worth of a file may be read to compare or patch pages, while a `stat` or a writer waits.
const MOST_READS: usize = 256;
/// In how many places pages may be patched meanwhile. Each takes a notification.
const MOST_PATCHES: usize = 1 << 16;
/// How many of those are under way at once.
const PATCHES_AT_ONCE: usize = 256;

/// What one catching up may still spend on patches, while a `stat` or a writer waits.
struct Budget {
    reads: usize,
    patches: usize,
}

impl Twin {
    /// Has the size and the pages show at least what `attr` tells of.
    pub async fn catch_up(
        &self,
        client: &Client,
        mapping: &Mapping,
        attr: &Attr,
    ) -> Result<(), Errno> {
        self.take_size(client, mapping, attr).await?;
        if !self.ages.lock().is_stale(Freshness::Version(attr.version)) {
            return Ok(());
        }
        let version = client.own_since(attr).await;
        let renew = move |oldest| async move {
            let (Freshness::Version(oldest), Some(storer)) = (oldest, mapping.storer()) else {
                return self.drop_pages(WHOLE_FILE).await;
            };
            let (changed, are_written) = match client.changes(attr.file, oldest, version).await {
                None => (self.differing_pages(&storer.file).await, false),
                known => (known, true),
            };
            self.ages.lock().fill(Freshness::Version(version));
            self.take_in(changed.unwrap_or_else(|| [WHOLE_FILE].into()), are_written, &storer).await
        };
        Box::pin(self.renew_stale(Freshness::Version(version), renew)).await
    }

    /// Drops all pages if any that the kernel had at the call is stale.
    pub async fn drop_stale(&self, wanted: Freshness) -> Result<(), Errno> {
        self.edits.note_rival();
        self.renew_stale(wanted, |_| self.drop_pages(WHOLE_FILE)).await
    }

    /// Calls `renew` with the age of the oldest page, unless that is as fresh as `wanted`.
    async fn renew_stale<F: Future<Output = Result<(), Errno>>>(
        &self,
        wanted: Freshness,
        renew: impl FnOnce(Freshness) -> F,
    ) -> Result<(), Errno> {
        let is_stale = || self.ages.lock().is_stale(wanted);
        if !is_stale() {
            return Ok(());
        }
        let _turn = self.turn.lock().await;
        if is_stale() {
            let oldest = self.ages.lock().begin_drop();
            self.shown_after_fetches().await;
            renew(oldest).await?;
            self.ages.lock().end_drop();
        }
        Ok(())
    }

    /// Those whose originals are not what the file now has, unless there are too many to compare.
    async fn differing_pages(&self, file: &File) -> Option<Vec<Range<u64>>> {
        let originals = self.originals.get()?;
        let (pieces, mut differing) = (originals.pieces(IO_BYTES.into()), Vec::new());
        for offset in Some(pieces).filter(|it| it.len() <= MOST_READS)? {
            // A page whose stores are on their way to the file differs too, which costs only a second look.
            let bytes = file.read_beside_writers(offset, IO_BYTES as usize).await.ok()?;
            differing.extend(originals.differing(offset, IO_BYTES as usize, &bytes));
        }
        Some(differing)
    }

    /// `are_written` if the others have written all of `changed`, and not just some of its bytes.
    async fn take_in(
        &self,
        changed: Vec<Range<u64>>,
        are_written: bool,
        storer: &OpenFile,
    ) -> Result<(), Errno> {
        let originals = self.originals.get().ok_or(Errno::Io)?;
        let mut budgets = [(); 2].map(|()| Budget { reads: MOST_READS, patches: MOST_PATCHES });
        for range in changed {
            // A drop would write them back too, but keep each locked for as long as that takes.
            self.flush(range.clone()).await?;
            // Without stores to spare, a write goes into each page in one copy, as on a local disk.
            let is_whole = are_written && !self.is_mapped_to_store.load(SeqCst);
            let whole = if is_whole { range.clone() } else { 0..0 };
            let by_history = originals.split_by_history(&range, IO_BYTES.into());
            for (runs, budget) in by_history.into_iter().zip(&mut budgets) {
                for run in runs {
                    let unpatched =
                        self.patch_foreign(originals, storer, run.clone(), &whole, budget).await;
                    for pages in unpatched.unwrap_or_else(|_| [run].into()) {
                        self.drop_pages(pages).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Gives the pages of `run` the bytes in which the file differs from their originals. Returns those that it cannot.
    async fn patch_foreign(
        &self,
        originals: &Originals,
        storer: &OpenFile,
        run: Range<u64>,
        whole: &Range<u64>,
        budget: &mut Budget,
    ) -> Result<Vec<Range<u64>>, Errno> {
        budget.reads = budget.reads.checked_sub(1).ok_or(Errno::Io)?;
        let run = run.start..self.size.read().shown.unwrap_or(0).clamp(run.start, run.end);
        // A read that finds the new bytes waits for this, so a store that follows it is not patched over.
        let (_whole, len) = (self.edits.begin(run.clone()), (run.end - run.start) as usize);
        let starts = run.clone().step_by(page_size());
        let before = BTreeMap::from_iter(
            starts.clone().filter_map(|at| Some((at, originals.hold(at, None)?))),
        );
        // The file then has every store that those have.
        self.await_write_backs(run.clone()).await?;
        let bytes = storer.file.read_beside_writers(run.start, len).await?;
        let file = Span { offset: run.start, bytes };
        let (mut changes, mut unpatched) = (Vec::new(), Vec::new());
        for start in starts {
            let page = start..run.end.min(start + page_size() as u64);
            let theirs = file.within(&page);
            match before.get(&start).filter(|_| theirs.range() == page) {
                Some(copy) => foreign_changes(&copy.1, &theirs, whole, &mut changes),
                None => unpatched.extend(originals.differing(start, page_size(), &theirs.bytes)),
            }
        }
        budget.patches = budget.patches.checked_sub(changes.len()).ok_or(Errno::Io)?;
        for batch in changes.chunks(PATCHES_AT_ONCE) {
            let edits = {
                // A store that has been written back meanwhile has come after the other client's change.
                let _no_write_back_begins = self.size.write();
                let unstored = batch.iter().flat_map(|it| originals.unchanged_since(&before, it));
                Vec::from_iter(unstored.map(|it| self.edits.begin(it)))
            };
            let patches = Vec::from_iter(edits.iter().map(|it| (it, file.within(&it.range()))));
            unpatched.extend(self.apply(originals, storer, patches).await?);
        }
        Ok(unpatched)
    }
}

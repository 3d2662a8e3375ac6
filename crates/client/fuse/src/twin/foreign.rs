//! Brings other clients' changes into a twin's pages.
//!
//! Nothing tells us of a store or of a pin. So a page is given just the words in which the file differs from its
//! original, however long that takes.
//!
//! Only a page that has never been dirty may be dropped instead. A store or a pin makes it dirty first, so one
//! that comes meanwhile shows in a write-back, which then fails.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rustix::param::page_size;
use shoal_client::Client;
use shoal_proto::{Attr, Errno};

use super::Twin;
use super::edits::Span;
use super::originals::{Originals, foreign_changes};
use crate::cached::Freshness;
use crate::convert::IO_BYTES;
use crate::files::OpenFile;
use crate::mappings::Mapping;
use crate::notify::WHOLE_FILE;

/// For how long one catching up patches also the pages that have never been dirty, while a writer waits.
const PATCH_TIME: Duration = Duration::from_secs(10);
/// How many patches are under way at once.
const PATCHES_AT_ONCE: usize = 256;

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
            let changed = client.changes(attr.file, oldest, version).await;
            self.ages.lock().fill(Freshness::Version(version));
            self.take_in(changed.unwrap_or_else(|| [WHOLE_FILE].into()), &storer).await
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

    /// Every byte that the others have changed is in `changed`, which may have more.
    async fn take_in(&self, changed: Vec<Range<u64>>, storer: &OpenFile) -> Result<(), Errno> {
        let (originals, began) = (self.originals.get().ok_or(Errno::Io)?, Instant::now());
        let page = page_size() as u64;
        for range in changed {
            let pages = range.start - range.start % page..range.end.next_multiple_of(page);
            for run in originals.runs(&pages, IO_BYTES.into()) {
                self.flush(run.clone()).await?;
                // A load waits for a page that was dropped, but sees a patch piece by piece.
                let patches = self.is_mapped_to_store.load(SeqCst)
                    && (began.elapsed() < PATCH_TIME || originals.has_been_dirty(&run));
                if !patches || self.patch_foreign(originals, storer, run.clone()).await.is_err() {
                    self.give_up(run, storer).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives the pages of `run` the bytes in which the file differs from their originals.
    async fn patch_foreign(
        &self,
        originals: &Originals,
        storer: &OpenFile,
        run: Range<u64>,
    ) -> Result<(), Errno> {
        let run = run.start..self.size.read().shown.unwrap_or(0).clamp(run.start, run.end);
        // A read that finds the new bytes waits for this, so a store that follows it is not patched over.
        let (_whole, len) = (self.edits.begin(run.clone()), (run.end - run.start) as usize);
        let before = self.hold_originals(originals, run.clone()).await?;
        // The file then has every store that those have.
        self.await_write_backs(run.clone()).await?;
        let mut bytes = Vec::from(storer.file.read_beside_writers(run.start, len).await?);
        // A later cut fills its last page up with zeros, and takes those after that.
        bytes.resize(bytes.len().next_multiple_of(page_size()).min(len), 0);
        let file = Span { offset: run.start, bytes: bytes.into() };
        self.drop_pages(file.range().end..run.end).await?;
        let mut changes = Vec::new();
        for start in file.range().step_by(page_size()) {
            let theirs = file.within(&(start..start + page_size() as u64));
            match before.get(&start) {
                Some(copy) => changes.extend(foreign_changes(&copy.1, &theirs)),
                None if originals.lacking(&theirs).is_empty() => {}
                None => self.give_up(theirs.range(), storer).await?,
            }
        }
        for batch in changes.chunks(PATCHES_AT_ONCE) {
            let edits = {
                // A store that has been written back meanwhile has come after the other client's change.
                let _no_write_back_begins = self.size.write();
                let due = batch.iter().flat_map(|it| originals.unchanged_since(&before, it));
                Vec::from_iter(due.map(|it| self.edits.begin(it)))
            };
            let patches = Vec::from_iter(edits.iter().map(|it| (it, file.within(&it.range()))));
            self.apply(originals, storer, patches).await?;
        }
        Ok(())
    }
}

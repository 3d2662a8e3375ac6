//! Brings other clients' changes into a twin's pages.
//!
//! Nothing tells us of a store or of a pin. So a page is given just the words in which the file differs from its
//! clean copy, however long that takes.
//!
//! Only a page that has never been dirty may be dropped instead. A store or a pin makes it dirty first, so one
//! that comes meanwhile shows in a write-back, which then fails.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::param::page_size;
use shoal_client::Client;
use shoal_proto::{Attr, Errno};
use tokio::time::Instant;

use super::clean::{CleanCopies, foreign_changes};
use super::{MappedFile, MappedFiles, Twin};
use crate::cached::Freshness;
use crate::ports::Span;
use crate::types::IO_BYTES;

use crate::types::WHOLE_FILE;

/// For how long one catching up patches also the pages that have never been dirty, while a writer waits.
const PATCH_TIME: Duration = Duration::from_secs(10);
/// How many patches are under way at once.
const PATCHES_AT_ONCE: usize = 256;

/// Has the size and the pages of `twin` show at least what `attr` tells of.
pub async fn catch_up(
    twin: &Twin,
    client: &Client,
    opens: &dyn MappedFiles,
    attr: &Attr,
) -> Result<(), Errno> {
    twin.take_size(client, opens, attr).await?;
    if !twin.ages.lock().is_stale(Freshness::Version(attr.version)) {
        return Ok(());
    }
    let version = client.own_since(attr).await;
    let renew = move |oldest| async move {
        let (Freshness::Version(oldest), Some(mapped)) = (oldest, opens.newest()) else {
            return twin.drop_pages(WHOLE_FILE).await;
        };
        let changed = client.changes(attr.file, oldest, version).await;
        twin.ages.lock().fill(Freshness::Version(version));
        let patcher = Patcher { twin, clean: twin.clean.get().ok_or(Errno::Io)?, mapped: &*mapped };
        patcher.take_in(changed.unwrap_or_else(|| [WHOLE_FILE].into())).await
    };
    Box::pin(twin.renew_stale(Freshness::Version(version), renew)).await
}

/// A twin that can be stored into, while its turn is held.
struct Patcher<'a> {
    twin: &'a Twin,
    clean: &'a CleanCopies,
    mapped: &'a dyn MappedFile,
}

impl Patcher<'_> {
    /// Every byte that the others have changed is in `changed`, which may have more.
    async fn take_in(&self, changed: Vec<Range<u64>>) -> Result<(), Errno> {
        let (&Self { twin, clean, mapped }, began) = (self, Instant::now());
        let page = page_size() as u64;
        for range in changed {
            let pages = range.start - range.start % page..range.end.next_multiple_of(page);
            for run in clean.runs(&pages, IO_BYTES.into()) {
                twin.flush(run.clone()).await?;
                // A load waits for a page that was dropped, but sees a patch piece by piece.
                let patches = twin.is_mapped_to_store.load(SeqCst)
                    && (began.elapsed() < PATCH_TIME || clean.has_been_dirty(&run));
                if !patches || self.patch(run.clone()).await.is_err() {
                    twin.give_up(run, mapped).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives the pages of `run` the bytes in which the file differs from their clean copies.
    async fn patch(&self, run: Range<u64>) -> Result<(), Errno> {
        let &Self { twin, clean, mapped } = self;
        let run = run.start..twin.size.read().shown.unwrap_or(0).clamp(run.start, run.end);
        // A read that finds the new bytes waits for this, so a store that follows it is not patched over.
        let (_whole, len) = (twin.edits.begin(run.clone()), (run.end - run.start) as usize);
        let before = twin.hold_clean_copies(clean, run.clone()).await?;
        // The file then has every store that those have.
        twin.await_write_backs(run.clone()).await?;
        let mut bytes = Vec::from(mapped.file().read_beside_writers(run.start, len).await?);
        // A later cut fills its last page up with zeros, and takes those after that.
        bytes.resize(bytes.len().next_multiple_of(page_size()).min(len), 0);
        let file = Span { offset: run.start, bytes: bytes.into() };
        twin.drop_pages(file.range().end..run.end).await?;
        let mut changes = Vec::new();
        for start in file.range().step_by(page_size()) {
            let theirs = file.within(&(start..start + page_size() as u64));
            match before.get(&start) {
                Some(copy) => changes.extend(foreign_changes(&copy.1, &theirs)),
                None if clean.lacking(&theirs).is_empty() => {}
                None => twin.give_up(theirs.range(), mapped).await?,
            }
        }
        for batch in changes.chunks(PATCHES_AT_ONCE) {
            let edits = {
                // A store that has been written back meanwhile has come after the other client's change.
                let _no_write_back_begins = twin.size.write();
                let due = batch.iter().flat_map(|it| clean.unchanged_since(&before, it));
                Vec::from_iter(due.map(|it| twin.edits.begin(it)))
            };
            let patches = Vec::from_iter(edits.iter().map(|it| (it, file.within(&it.range()))));
            twin.apply(clean, mapped, patches).await?;
        }
        Ok(())
    }
}

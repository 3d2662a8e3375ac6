//! Puts this mount's own writes into a twin's pages, and drops none.
//!
//! A patch and a write-back cannot exclude each other: the patch needs the page's lock, which a store's fault
//! holds while it waits for that write-back. So we patch, wait for the write-backs that may have missed that, and
//! only then change the originals. If one of them leaves a doubt, the page has the last word.

use std::ops::Range;

use bytes::Bytes;
use rustix::param::page_size;
use shoal_proto::Errno;

use super::edits::{Doubt, Edit, Span};
use super::originals::{HeldCopy, Originals};
use super::{Storer, Twin};
use crate::cached::Freshness;
use crate::convert::IO_BYTES;
use crate::files::OpenFile;
use crate::mappings::Mapping;

impl Twin {
    /// Makes a `change` to the file, which returns what bytes it has changed: the `expected`, unless it appends.
    /// They are `bytes`, or else what the file then has. It leaves the file at least `end` long.
    pub async fn around_edit(
        &self,
        mapping: &Mapping,
        (expected, end): (Range<u64>, u64),
        bytes: Option<&[u8]>,
        change: impl Future<Output = Result<Range<u64>, Errno>>,
    ) -> Result<Range<u64>, Errno> {
        let mut _edges = [None, None];
        if let Some(storer) = self.has_pages().then(|| mapping.storer()).flatten() {
            // Or older stores into these bytes would be laid over the change.
            self.flush(expected.clone()).await?;
            let hold = |at| Box::pin(self.hold_original(at, Some(&storer)));
            _edges = [hold(expected.start).await, hold(expected.end).await];
        }
        let mut edit = self.edits.begin(expected);
        let changed = change.await?;
        if changed != edit.range() {
            edit = self.edits.begin(changed.clone());
        }
        let end = if bytes.is_some() { changed.end } else { end };
        if !self.cover_unless_used(end).await? {
            Box::pin(self.follow(mapping, &edit, bytes, end)).await?;
        }
        Ok(changed)
    }

    async fn follow(
        &self,
        mapping: &Mapping,
        edit: &Edit<'_>,
        bytes: Option<&[u8]>,
        end: u64,
    ) -> Result<(), Errno> {
        let _turn = self.turn.lock().await;
        let Some(shown) = self.shown_after_fetches().await else { return Ok(()) };
        let storer = mapping.storer();
        self.resize(shown.max(end), storer.as_deref()).await?;
        self.show(edit, bytes, storer.as_deref()).await
    }

    /// Before the file changes in a part of the page that has `offset`, when it can no longer stand in for the original.
    pub(super) async fn hold_original(&self, offset: u64, storer: Storer<'_>) -> Option<HeldCopy> {
        let start = Some(offset - offset % page_size() as u64).filter(|it| *it < offset)?;
        let originals = self.originals.get().filter(|it| it.has_any(&(start..offset)))?;
        if let Some(copy) = originals.hold(start, None) {
            return Some(copy);
        }
        let page = storer?.file.read_beside_writers(start, page_size()).await.ok()?;
        originals.hold(start, Some(&page))
    }

    /// Has the pages show an edit that the file has. The caller has the turn, and has waited for earlier fetches.
    pub(super) async fn show(
        &self,
        edit: &Edit<'_>,
        bytes: Option<&[u8]>,
        storer: Storer<'_>,
    ) -> Result<(), Errno> {
        let unpatched = match self.originals.get().zip(storer) {
            Some((originals, storer)) => self.patch(originals, storer, edit, bytes).await.ok(),
            None => None,
        };
        for range in unpatched.unwrap_or_else(|| [edit.range()].into()) {
            self.drop_pages(range).await?;
        }
        Ok(())
    }

    /// Returns the pages that must go instead, as their originals are neither kept nor in the file.
    async fn patch(
        &self,
        originals: &Originals,
        storer: &OpenFile,
        edit: &Edit<'_>,
        bytes: Option<&[u8]>,
    ) -> Result<Vec<Range<u64>>, Errno> {
        let (start, mut unpatched) = (edit.range().start, Vec::new());
        for run in originals.runs(&edit.range(), IO_BYTES.into()) {
            let (offset, len) = (run.start, (run.end - run.start) as usize);
            // A patch of a whole page brings it back, if it has gone.
            self.ages.lock().fill(Freshness::Version(storer.file.committed_version()));
            let is_latest = !edit.has_rival() && storer.file.own_end().is_some();
            let bytes = match bytes.filter(|_| is_latest) {
                Some(all) => Bytes::copy_from_slice(&all[(offset - start) as usize..][..len]),
                None => storer.file.read_beside_writers(offset, len).await?,
            };
            unpatched
                .extend(self.apply(originals, storer, vec![(edit, Span { offset, bytes })]).await?);
        }
        Ok(unpatched)
    }

    /// Puts patches into the pages and their originals. They are in the file's order. Returns the pages that must go.
    pub(super) async fn apply(
        &self,
        originals: &Originals,
        storer: &OpenFile,
        patches: Vec<(&Edit<'_>, Span)>,
    ) -> Result<Vec<Range<u64>>, Errno> {
        let Some((first, last)) = patches.first().zip(patches.last()) else {
            return Ok(Vec::new());
        };
        let (all, mut lacking, mut unpatched) =
            (first.1.offset..last.1.range().end, vec![], vec![]);
        for (edit, patch) in &patches {
            edit.begin_patch(patch.clone());
            // A page that was fetched after the change has it, and may have later stores.
            lacking.extend(originals.lacking(patch).iter().map(|it| patch.within(it)));
        }
        self.node.store(lacking).await?;
        self.await_write_backs(all).await?;
        for (edit, patch) in patches {
            unpatched.extend(self.settle(originals, storer, edit, patch).await?);
        }
        Ok(unpatched)
    }

    /// Makes what the pages and the file agree on the originals. Returns the pages for which it cannot.
    async fn settle(
        &self,
        originals: &Originals,
        storer: &OpenFile,
        edit: &Edit<'_>,
        mut believed: Span,
    ) -> Result<Vec<Range<u64>>, Errno> {
        loop {
            let doubt = {
                let size = self.size.write();
                let Some(doubt) = edit.take_doubt(&believed) else {
                    return Ok(originals.overlay(&believed.within(&(0..size.shown.unwrap_or(0)))));
                };
                doubt
            };
            let pages = self.node.read(believed.range()).await?;
            if doubt == Doubt::File || pages.bytes != believed.bytes {
                let merge = |file: &[u8], _| {
                    Ok(if edit.may_write(&pages) { &pages.bytes[..file.len()] } else { file }
                        .to_vec())
                };
                storer.merge_stores(pages.offset, pages.bytes.len(), &merge).await?;
            }
            believed = pages;
        }
    }
}

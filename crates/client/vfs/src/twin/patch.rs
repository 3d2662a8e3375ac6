//! Puts this mount's own writes into a twin's pages, and drops none.
//!
//! A patch and a write-back cannot exclude each other: the patch needs the page's lock, which a store's fault
//! holds while it waits for that write-back. So we patch, wait for the write-backs that may have missed that, and
//! only then change the clean copies. If one of them leaves a doubt, the page has the last word.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rustix::param::page_size;
use shoal_proto::Errno;

use super::clean::{CleanCopies, HeldCopy};
use super::edits::{Doubt, Edit};
use super::{Mapped, MappedFile, MappedFiles, Twin};
use crate::cached::Freshness;
use crate::ports::Span;
use crate::types::IO_BYTES;

impl Twin {
    /// Makes a `change` to the file, which returns what bytes it has changed: the `expected`, unless it appends.
    /// They are `bytes`, or else what the file then has. It leaves the file at least `end` long.
    pub async fn around_edit(
        &self,
        opens: &dyn MappedFiles,
        (expected, end): (Range<u64>, u64),
        bytes: Option<&[u8]>,
        change: impl Future<Output = Result<Range<u64>, Errno>>,
    ) -> Result<Range<u64>, Errno> {
        let mut _edges = [None, None];
        if let Some(mapped) = self.has_pages().then(|| opens.newest()).flatten() {
            // Or older stores into these bytes would be laid over the change.
            self.flush(expected.clone()).await?;
            let hold = |at| Box::pin(self.hold_clean_copy(at, Some(&*mapped)));
            _edges = [hold(expected.start).await, hold(expected.end).await];
        }
        let mut edit = self.edits.begin(expected);
        let changed = change.await?;
        if changed != edit.range() {
            edit = self.edits.begin(changed.clone());
        }
        let end = if bytes.is_some() { changed.end } else { end };
        if !self.cover_unless_used(end).await? {
            Box::pin(self.follow(opens, &edit, bytes, end)).await?;
        }
        Ok(changed)
    }

    async fn follow(
        &self,
        opens: &dyn MappedFiles,
        edit: &Edit<'_>,
        bytes: Option<&[u8]>,
        end: u64,
    ) -> Result<(), Errno> {
        let _turn = self.turn.lock().await;
        let Some(shown) = self.shown_after_fetches().await else { return Ok(()) };
        let mapped = opens.newest();
        self.resize(shown.max(end), mapped.as_deref()).await?;
        self.show(edit, bytes, mapped.as_deref()).await
    }

    /// Before the file changes in a part of the page that has `offset`. Until then the file can stand in for the clean copy.
    pub(super) async fn hold_clean_copy(
        &self,
        offset: u64,
        mapped: Mapped<'_>,
    ) -> Option<HeldCopy> {
        let start = Some(offset - offset % page_size() as u64).filter(|it| *it < offset)?;
        let clean = self.clean.get().filter(|it| it.has_any(&(start..offset)))?;
        if let Some((_, copy)) =
            self.hold_clean_copies(clean, start..offset).await.ok()?.pop_first()
        {
            return Some(copy);
        }
        let page = mapped?.file().read_beside_writers(start, page_size()).await.ok()?;
        clean.hold(start, Some(&page))
    }

    /// Keeps the bytes of the clean copies in `range`, by their offsets. Where those have gone, the page stands in for them.
    /// Only a page is left out that is pinned and has been filled since its last write-back.
    pub(super) async fn hold_clean_copies(
        &self,
        clean: &CleanCopies,
        range: Range<u64>,
    ) -> Result<BTreeMap<u64, HeldCopy>, Errno> {
        let (page, mut held) = (page_size() as u64, BTreeMap::new());
        let start = range.start - range.start % page;
        let end = range.end.next_multiple_of(page).min(self.size.read().shown.unwrap_or(0));
        let mut has_all = |pages: Option<Span>| {
            let starts = (start..end).step_by(page_size());
            for at in Vec::from_iter(starts.clone().filter(|at| !held.contains_key(at))) {
                let guess = pages.as_ref().map(|it| it.within(&(at..at + page)).bytes);
                held.extend(clean.hold(at, guess.as_deref()).map(|copy| (at, copy)));
            }
            held.len() == starts.count()
        };
        if !has_all(None) && !has_all(self.pages.read(start..end).await.ok()) {
            // The others have stores, and their write-back leaves a copy.
            self.flush(start..end).await?;
            has_all(None);
        }
        Ok(held)
    }

    /// Has the pages show an edit that the file has. The caller has the turn, and has waited for earlier fetches.
    pub(super) async fn show(
        &self,
        edit: &Edit<'_>,
        bytes: Option<&[u8]>,
        mapped: Mapped<'_>,
    ) -> Result<(), Errno> {
        let Some((clean, mapped)) = self.clean.get().zip(mapped) else {
            return self.drop_pages(edit.range()).await;
        };
        for run in clean.runs(&edit.range(), IO_BYTES.into()) {
            if self.patch(clean, mapped, edit, bytes, run.clone()).await.is_err() {
                self.give_up(run, mapped).await?;
            }
        }
        Ok(())
    }

    /// Puts the part `run` of an edit into the pages.
    async fn patch(
        &self,
        clean: &CleanCopies,
        mapped: &dyn MappedFile,
        edit: &Edit<'_>,
        bytes: Option<&[u8]>,
        run: Range<u64>,
    ) -> Result<(), Errno> {
        let (offset, len) = (run.start, (run.end - run.start) as usize);
        let hold = |at| Box::pin(self.hold_clean_copy(at, Some(mapped)));
        let _edges = [hold(run.start).await, hold(run.end).await];
        // A patch of a whole page brings it back, if it has gone.
        self.ages.lock().fill(Freshness::Version(mapped.file().committed_version()));
        let is_latest = !edit.has_rival() && mapped.file().own_end().is_some();
        let start = (offset - edit.range().start) as usize;
        let bytes = match bytes.filter(|_| is_latest) {
            Some(all) => Bytes::copy_from_slice(&all[start..][..len]),
            None => mapped.file().read_beside_writers(offset, len).await?,
        };
        self.apply(clean, mapped, vec![(edit, Span { offset, bytes })]).await
    }

    /// Puts patches into the pages and their clean copies. They are in the file's order.
    pub(super) async fn apply(
        &self,
        clean: &CleanCopies,
        mapped: &dyn MappedFile,
        mut patches: Vec<(&Edit<'_>, Span)>,
    ) -> Result<(), Errno> {
        let Some((first, last)) = patches.first().zip(patches.last()) else { return Ok(()) };
        let (all, mut lacking) = (first.1.offset..last.1.range().end, vec![]);
        for (edit, patch) in &patches {
            edit.begin_patch(patch.clone());
            // A page that was fetched after the change has it, and may have later stores.
            lacking.extend(clean.lacking(patch).iter().map(|it| patch.within(it)));
        }
        self.pages.store(lacking).await?;
        self.await_write_backs(all).await?;
        while !patches.is_empty() {
            patches = self.settle(clean, mapped, patches).await?;
        }
        Ok(())
    }

    /// Makes the clean copies of what the pages and the file are `believed` to have. Where a write-back has left a
    /// doubt, gives the file the page's bytes instead, and returns those to be settled next.
    async fn settle<'a>(
        &self,
        clean: &CleanCopies,
        mapped: &dyn MappedFile,
        believed: Vec<(&'a Edit<'a>, Span)>,
    ) -> Result<Vec<(&'a Edit<'a>, Span)>, Errno> {
        let (mut agreed, mut doubted, mut next) = (vec![], vec![], vec![]);
        let without_copies = {
            let size = self.size.write();
            for (edit, span) in believed {
                match edit.take_doubt(&span) {
                    Some(doubt) => doubted.push((edit, span, doubt)),
                    None => agreed.push(span.within(&(0..size.shown.unwrap_or(0)))),
                }
            }
            clean.overlay(&agreed)
        };
        for page in without_copies {
            self.give_up(page, mapped).await?;
        }
        for (edit, span, doubt) in doubted {
            let pages = self.pages.read(span.range()).await?;
            if doubt == Doubt::File || pages.bytes != span.bytes {
                let merge = |file: &[u8], _| {
                    Ok(if edit.may_write(&pages) { &pages.bytes[..file.len()] } else { file }
                        .to_vec())
                };
                mapped.merge(pages.offset, pages.bytes.len(), &merge).await?;
            }
            next.push((edit, pages));
        }
        Ok(next)
    }
}

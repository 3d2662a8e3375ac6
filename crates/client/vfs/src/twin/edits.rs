//! The changes to a file's bytes that have yet to reach its twin's pages, and what has raced with each.
//! Nothing here waits or sends.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::ports::Span;

/// Those under way in one file.
#[derive(Default)]
pub struct Edits(Mutex<Vec<Arc<Record>>>);

/// A write, a hole or a growth. It is under way until this is dropped.
pub struct Edit<'a>(&'a Edits, Arc<Record>);

struct Record {
    range: Range<u64>,
    ended: CancellationToken,
    races: Mutex<Races>,
}

#[derive(Default)]
struct Races {
    has_rival: bool,
    forbids_stores: bool,
    /// What is being put into the pages.
    patch: Option<Span>,
    /// What write-backs have found in the edit's bytes.
    sightings: Vec<Span>,
    /// Where the file may have other bytes than the edit has left.
    stores: Vec<Range<u64>>,
}

/// Write-backs have left it in doubt whether the pages and the file agree in an edit's bytes.
#[derive(Debug, PartialEq, Eq)]
pub enum Doubt {
    /// A page had other bytes. They may be from before the patch, or a store of the same value as then.
    Page,
    /// A store has reached the file, and may since have been patched over in its page.
    File,
}

impl Span {
    pub(crate) fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.bytes.len() as u64
    }

    pub(crate) fn within(&self, range: &Range<u64>) -> Self {
        let part = part_within(self.offset, &self.bytes, range);
        Self { offset: self.offset.max(range.start), bytes: self.bytes.slice_ref(part) }
    }

    fn contradicts(&self, other: &Self) -> bool {
        self.within(&other.range()).bytes != other.within(&self.range()).bytes
    }
}

/// The part of `bytes`, which begin at `offset`, that lies in `range`.
fn part_within<'a>(offset: u64, bytes: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    let index = |at: u64| at.saturating_sub(offset).min(bytes.len() as u64) as usize;
    &bytes[index(range.start)..index(range.end)]
}

impl Record {
    fn overlaps(&self, range: &Range<u64>) -> bool {
        self.range.start.max(range.start) < self.range.end.min(range.end)
    }
}

impl Edits {
    pub fn begin(&self, range: Range<u64>) -> Edit<'_> {
        let (mut all, mut races) = (self.0.lock(), Races::default());
        for rival in all.iter().filter(|it| it.overlaps(&range)) {
            (rival.races.lock().has_rival, races.has_rival) = (true, true);
        }
        let record =
            Arc::new(Record { range, ended: CancellationToken::new(), races: races.into() });
        all.push(record.clone());
        Edit(self, record)
    }

    /// Begins an edit that may destroy what is stored into `range` meanwhile.
    pub fn forbid_stores(&self, range: Range<u64>) -> Edit<'_> {
        let edit = self.begin(range);
        edit.1.races.lock().forbids_stores = true;
        edit
    }

    /// Whether a write-back of `range` may lack a store, and so must fail.
    pub fn forbids_stores(&self, range: &Range<u64>) -> bool {
        self.0.lock().iter().any(|it| it.overlaps(range) && it.races.lock().forbids_stores)
    }

    /// The file may have changed in any bytes, as it does when writes are lost.
    pub fn note_rival(&self) {
        self.0.lock().iter().for_each(|it| it.races.lock().has_rival = true);
    }

    /// Returns once those have ended that are now under way in `range`.
    pub async fn ended(&self, range: &Range<u64>) {
        let under_way =
            Vec::from_iter(self.0.lock().iter().filter(|it| it.overlaps(range)).cloned());
        for edit in under_way {
            edit.ended.cancelled().await;
        }
    }

    /// A write-back has brought these pages. Returns the patches that they may or may not have yet.
    pub fn note_pages(&self, pages: &Span) -> Vec<Span> {
        let note = |edit: &Arc<Record>| {
            let mut races = edit.races.lock();
            races.sightings.push(pages.within(&edit.range));
            races.patch.clone()
        };
        self.0.lock().iter().filter(|it| it.overlaps(&pages.range())).filter_map(note).collect()
    }

    /// A write-back is about to turn the file's bytes at `offset` from `old` into `new`.
    pub fn note_merge(&self, offset: u64, old: &[u8], new: &[u8]) {
        for edit in self.0.lock().iter() {
            let [old, new] = [old, new].map(|it| part_within(offset, it, &edit.range));
            let start = offset.max(edit.range.start);
            edit.races
                .lock()
                .stores
                .extend((old != new).then_some(start..start + new.len() as u64));
        }
    }
}

impl Edit<'_> {
    pub fn range(&self) -> Range<u64> {
        self.1.range.clone()
    }

    /// Whether another change may have come after this one in its bytes, so that only the file can tell them.
    pub fn has_rival(&self) -> bool {
        self.1.races.lock().has_rival
    }

    pub fn begin_patch(&self, patch: Span) {
        self.1.races.lock().patch = Some(patch);
    }

    /// What speaks against the pages and the file both having `believed`, since this was last asked.
    pub fn take_doubt(&self, believed: &Span) -> Option<Doubt> {
        let (races, end) = (&mut *self.1.races.lock(), believed.range().end);
        let page = races.sightings.iter().any(|it| it.contradicts(believed)).then_some(Doubt::Page);
        let file = races.stores.iter().any(|it| it.start < end).then_some(Doubt::File);
        // A long edit is patched piece by piece, from its start on.
        races.sightings.iter_mut().for_each(|it| *it = it.within(&(end..u64::MAX)));
        races.sightings.retain(|it| !it.bytes.is_empty());
        races.stores.iter_mut().for_each(|it| it.start = it.start.max(end));
        races.stores.retain(|it| !it.is_empty());
        file.or(page)
    }

    /// Whether `pages`, which were read since the last doubt, may still be written to the file.
    /// If a write-back has found later bytes they may not, and the file stays in doubt.
    pub fn may_write(&self, pages: &Span) -> bool {
        let mut races = self.1.races.lock();
        let is_overtaken = races.sightings.iter().any(|it| it.contradicts(pages));
        races.stores.extend(is_overtaken.then(|| pages.range()));
        !is_overtaken
    }
}

impl Drop for Edit<'_> {
    fn drop(&mut self) {
        self.0.0.lock().retain(|it| !Arc::ptr_eq(it, &self.1));
        self.1.ended.cancel();
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn span(offset: u64, bytes: &'static [u8]) -> Span {
        Span { offset, bytes: Bytes::from_static(bytes) }
    }

    #[test]
    fn only_edits_of_the_same_bytes_are_rivals() {
        let edits = Edits::default();
        drop(edits.begin(0..4));
        let all = [0..4, 4..8, 7..9].map(|it| edits.begin(it));
        assert_eq!(all.each_ref().map(Edit::has_rival), [false, true, true]);
    }

    #[test]
    fn a_write_back_of_other_bytes_of_the_page_raises_no_doubt() {
        let edits = Edits::default();
        let edit = edits.begin(2..4);
        edits.note_pages(&span(0, b"s.ww"));
        edits.note_merge(0, b"..ww", b"s.ww");
        assert_eq!(edit.take_doubt(&span(2, b"ww")), None);
    }

    #[test]
    fn a_doubt_is_told_once_and_tells_whether_the_file_has_changed() {
        let edits = Edits::default();
        let (edit, written) = (edits.begin(2..4), span(2, b"ww"));
        edits.note_pages(&span(0, b"...."));
        assert_eq!([(); 2].map(|()| edit.take_doubt(&written)), [Some(Doubt::Page), None]);
        edits.note_merge(0, b"..ww", b"..sw");
        assert_eq!([(); 2].map(|()| edit.take_doubt(&written)), [Some(Doubt::File), None]);
    }

    #[test]
    fn pages_that_a_write_back_has_overtaken_are_not_written() {
        let edits = Edits::default();
        let edit = edits.begin(0..1);
        edits.note_pages(&span(0, b"2"));
        assert!(!edit.may_write(&span(0, b"1")));
        assert_eq!(edit.take_doubt(&span(0, b"1")), Some(Doubt::File));
    }
}

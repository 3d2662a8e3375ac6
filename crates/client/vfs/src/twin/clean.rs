//! Tells a mapping's stores from the rest of their page.
//!
//! The kernel writes back whole pages, whose other bytes may have been changed since the fetch: by another
//! client, or by a write of this mount's. So we keep each page's *clean copy*, which is what it held when it
//! was last fetched or written back. A byte that differs from its clean copy is a store, and only stores are
//! laid over the file.
//!
//! Each is known by its digest. Its bytes are needed only if the file has changed, and `copies` may have lost them.
//! A page that has no stores is its own copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::param::page_size;
use shoal_proto::Errno;

use super::copies::{CopyCache, Digest, PageCopy, ZEROS, hash};
use crate::ports::Span;

/// Two clients may share a page, but not one of these.
const WORD_BYTES: usize = 4;

/// Those of one twin.
pub struct CleanCopies {
    /// By the page's offset. Every page that the kernel has is here, and so are some that it has given up.
    pages: Mutex<BTreeMap<u64, Page>>,
    /// How many have been added since [`Self::begin_sweep`].
    added: AtomicUsize,
    copies: CopyCache,
    held: Mutex<Vec<Weak<(Digest, Bytes)>>>,
}

struct Page {
    copy: Arc<PageCopy>,
    history: History,
}

/// What has become of a page since its last fetch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum History {
    Fetched,
    /// So it has been dirty, and may be pinned.
    WrittenBack,
    /// Its clean copy no longer follows the file, and serves only a write-back that is still on its way.
    Dropped,
}

/// While this lives, the bytes of one clean copy are kept.
pub type HeldCopy = Arc<(Digest, Bytes)>;

/// Pages that are being written back, and their clean copies.
pub struct DirtyPages {
    pages: Span,
    clean: Vec<(Digest, Option<Bytes>)>,
    /// Bytes that we may have put into the pages ourselves.
    patches: Vec<Span>,
}

impl CleanCopies {
    pub fn new(copies: CopyCache) -> Self {
        Self { pages: Mutex::default(), added: 0.into(), copies, held: Mutex::default() }
    }

    pub fn count_added(&self) -> usize {
        self.added.load(Relaxed)
    }

    pub fn begin_sweep(&self) {
        self.added.store(0, Relaxed);
    }

    /// Only once their write-backs have ended: some kernels drop a page while that is still on its way.
    pub fn forget_dropped(&self, range: &Range<u64>) {
        let mut pages = self.pages.lock();
        let dropped = pages.range(page_starts(range)).filter(|it| it.1.history == History::Dropped);
        for start in Vec::from_iter(dropped.map(|it| *it.0)) {
            pages.remove(&start);
        }
    }

    /// Before a fetch of `len` bytes is answered. The kernel fills it up with zeros.
    pub fn fetch(&self, offset: u64, len: usize, bytes: &[u8]) {
        for start in (0..len).step_by(page_size()) {
            self.keep(offset + start as u64, padded(page_at(bytes, start)), |_| History::Fetched);
        }
    }

    pub fn has_any(&self, range: &Range<u64>) -> bool {
        self.pages.lock().range(page_starts(range)).next().is_some()
    }

    /// The parts of `range` whose pages the kernel may have, none longer than `most`.
    pub fn runs(&self, range: &Range<u64>, most: u64) -> Vec<Range<u64>> {
        let pages = self.pages.lock();
        let kept = pages.range(page_starts(range)).filter(|it| it.1.history != History::Dropped);
        let part = |page: Range<u64>| page.start.max(range.start)..page.end.min(range.end);
        join(kept.map(|it| part(page_from(*it.0))), most)
    }

    /// Whether a page of `range` has been written back since its fetch, and so may be pinned.
    pub fn has_been_dirty(&self, range: &Range<u64>) -> bool {
        self.pages.lock().range(page_starts(range)).any(|it| it.1.history == History::WrittenBack)
    }

    /// Before the pages of `range` are dropped.
    pub fn note_drop(&self, range: &Range<u64>) {
        let mut pages = self.pages.lock();
        pages.range_mut(page_starts(range)).for_each(|it| it.1.history = History::Dropped);
    }

    /// The parts of `range` in which the clean copies are still as they were `before`.
    pub fn unchanged_since(
        &self,
        before: &BTreeMap<u64, HeldCopy>,
        range: &Range<u64>,
    ) -> Vec<Range<u64>> {
        let mut parts = Vec::new();
        for (&start, old) in before.range(page_starts(range)) {
            let part = range.start.max(start)..range.end.min(page_from(start).end);
            let Some(copy) = self.copy_at(start) else { continue };
            if copy.digest == old.0 {
                parts.push(part);
            } else {
                let new = self.bytes(&copy).unwrap_or_else(|| old.1.clone());
                let is_same = |at: &u64| new[(at - start) as usize] == old.1[(at - start) as usize];
                parts.extend(part.filter(is_same).map(|at| at..at + 1));
            }
        }
        join(parts.into_iter(), u64::MAX)
    }

    /// Where those of the file's pieces of this length begin that have had pages.
    pub fn pieces(&self, len: u64) -> BTreeSet<u64> {
        self.pages.lock().keys().map(|it| it - it % len).collect()
    }

    /// The pages whose clean copies are not known to have their part of `patch`.
    pub fn lacking(&self, patch: &Span) -> Vec<Range<u64>> {
        let has_it = |at| {
            let (clean_page, part) = (self.copy_at(at)?, patch.within(&page_from(at)));
            Some(match self.bytes(&clean_page) {
                Some(copy) => copy[(part.offset - at) as usize..].starts_with(&part.bytes),
                None => part.offset == at && hash(&padded(&part.bytes)) == clean_page.digest,
            })
        };
        let starts = page_starts(&patch.range()).step_by(page_size());
        join(starts.filter(|at| has_it(*at) != Some(true)).map(page_from), u64::MAX)
    }

    /// The pages have been given `patches`. Returns those whose clean copies cannot follow, as their bytes are not kept.
    pub fn overlay(&self, patches: &[Span]) -> Vec<Range<u64>> {
        let mut by_page = BTreeMap::<u64, Vec<Span>>::new();
        for patch in patches {
            for at in page_starts(&patch.range()).step_by(page_size()) {
                by_page.entry(at).or_default().push(patch.within(&page_from(at)));
            }
        }
        let follow = |at, parts| self.patched(at, parts).map(|page| self.keep(at, page, |it| it));
        let failed = by_page.iter().filter(|(at, parts)| follow(**at, parts).is_none());
        failed.map(|it| page_from(*it.0)).collect()
    }

    /// The pages end at `end`. Returns the last, if its clean copy cannot follow.
    pub fn cut(&self, end: u64) -> Option<Range<u64>> {
        let _beyond = self.pages.lock().split_off(&end);
        let tail = end..end.next_multiple_of(page_size() as u64);
        let zeros = Span { offset: end, bytes: ZEROS.slice(..(tail.end - end) as usize) };
        self.has_any(&tail).then(|| self.overlay(&[zeros]).pop())?
    }

    /// Keeps the bytes of the clean copy at `offset`, if they are still there, or if `guess` is that clean copy.
    pub fn hold(&self, offset: u64, guess: Option<&[u8]>) -> Option<HeldCopy> {
        let wanted = self.copy_at(offset)?;
        let guessed = || Some(guess.map(padded).filter(|it| hash(it) == wanted.digest)?.into());
        let copy = Arc::new((wanted.digest, self.bytes(&wanted).or_else(guessed)?));
        let mut held = self.held.lock();
        held.retain(|it| it.strong_count() > 0);
        held.push(Arc::downgrade(&copy));
        Some(copy)
    }

    /// These pages are the clean copies from now on, even if their write-back fails. Or the next one would
    /// bring stores along that have been refused.
    pub fn write_back(&self, pages: Span, patches: Vec<Span>) -> DirtyPages {
        let replace = |(offset, page)| {
            let copy = self.copy_at(offset).unwrap_or_else(PageCopy::of_zeros);
            let clean_page = (copy.digest, self.bytes(&copy));
            self.keep(offset, padded(page), |it| it.max(History::WrittenBack));
            clean_page
        };
        let all = (pages.offset..).step_by(page_size()).zip(pages.bytes.chunks(page_size()));
        DirtyPages { clean: all.map(replace).collect(), pages, patches }
    }

    fn copy_at(&self, offset: u64) -> Option<Arc<PageCopy>> {
        self.pages.lock().get(&offset).map(|it| it.copy.clone())
    }

    fn bytes(&self, copy: &PageCopy) -> Option<Bytes> {
        let is_it = |it: &HeldCopy| it.0 == copy.digest;
        let held = || self.held.lock().iter().filter_map(Weak::upgrade).find(is_it);
        copy.bytes().or_else(|| Some(held()?.1.clone()))
    }

    /// The clean copy at `offset` with these parts replaced. It takes the old bytes, unless one part is all of it.
    fn patched(&self, offset: u64, parts: &[Span]) -> Option<Vec<u8>> {
        let whole = parts.iter().map(|it| it.bytes.clone()).find(|it| it.len() == page_size());
        let mut page = whole.or_else(|| self.bytes(&*self.copy_at(offset)?))?.to_vec();
        for Span { offset: at, bytes } in parts {
            page[(at - offset) as usize..][..bytes.len()].copy_from_slice(bytes);
        }
        Some(page)
    }

    fn keep(&self, offset: u64, page: Vec<u8>, advance: impl FnOnce(History) -> History) {
        let (copy, mut pages) = (self.copies.keep(page), self.pages.lock());
        let history = advance(pages.get(&offset).map_or(History::Fetched, |it| it.history));
        let before = pages.insert(offset, Page { copy, history });
        drop(pages);
        self.added.fetch_add(before.is_none().into(), Relaxed);
    }
}

impl DirtyPages {
    /// Lays them over `file`, which is all that the file now has in their pages. `is_shared` if another
    /// client may have changed it since their fetch. Gives `EIO` where the result would be a guess.
    pub fn merge(&self, file: &[u8], is_shared: bool) -> Result<Vec<u8>, Errno> {
        let mut merged = Vec::with_capacity(file.len());
        for (start, (wanted, copy)) in (0..).step_by(page_size()).zip(&self.clean) {
            let (ours, theirs) = (page_at(&self.pages.bytes, start), page_at(file, start));
            let is_original = |page: &Bytes| hash(page) == *wanted;
            let found = || [theirs, ours].into_iter().map(|it| padded(it).into()).find(is_original);
            let clean_page = match copy.clone().or_else(found) {
                Some(clean_page) => clean_page,
                None if ours == theirs => padded(theirs).into(),
                None => return Err(Errno::Io),
            };
            let restore =
                |at: usize| if self.is_patched(start + at) { clean_page[at] } else { ours[at] };
            let (page, padded) = (ours, padded(theirs));
            let ours = &Vec::from_iter((0..page.len()).map(restore));
            let bytes =
                || ours.iter().zip(&padded).zip(&clean_page).map(|((a, b), c)| (*a, *b, *c));
            // A store beyond the end would undo a cut.
            let is_cut_off = bytes().skip(theirs.len()).any(|(ours, _, old)| ours != old);
            if is_cut_off || (is_shared && is_unclear(page, ours, &padded, &clean_page)) {
                return Err(Errno::Io);
            }
            let newer = |(ours, theirs, old)| if ours == old { theirs } else { ours };
            merged.extend(bytes().take(theirs.len()).map(newer));
        }
        Ok(merged)
    }

    fn is_patched(&self, index: usize) -> bool {
        let (at, byte) = (self.pages.offset + index as u64, self.pages.bytes[index]);
        let has_it =
            |it: &Span| it.range().contains(&at) && it.bytes[(at - it.offset) as usize] == byte;
        self.patches.iter().any(has_it)
    }
}

/// Where `theirs` differs from the `clean copy` of its page. Equal bytes between two that differ count too, if each
/// is in one word with either: no store of ours may be there, and a number should show whole.
pub fn foreign_changes(clean_page: &[u8], theirs: &Span) -> Vec<Range<u64>> {
    let (word, mut changes) = (|at: u64| at / WORD_BYTES as u64, Vec::<Range<u64>>::new());
    let bytes = theirs.range().zip(theirs.bytes.iter().zip(clean_page));
    for (at, _) in bytes.filter(|(_, (new, old))| new != old) {
        match changes.last_mut().filter(|last| word(at) <= word(last.end - 1) + 1) {
            Some(last) => last.end = at + 1,
            None => changes.push(at..at + 1),
        }
    }
    changes
}

/// A store may leave a byte as it was, and is then not seen. Tells whether one may have met a byte that
/// another client has changed, so that to keep that byte would undo a part of the store.
/// A page with no change tells nothing: it may be written back between a store's fault and the store.
/// `ours` is the `page` without our patches. To keep a byte that the page has been given undoes nothing.
fn is_unclear(page: &[u8], ours: &[u8], theirs: &[u8], clean_page: &[u8]) -> bool {
    let is_stored = |at: usize| ours[at] != clean_page[at];
    let is_changed = |at: usize| theirs[at] != clean_page[at];
    let is_kept = |at: usize| is_changed(at) && !is_stored(at) && page[at] != theirs[at];
    let is_stored_beside =
        |at: usize| (at - at % WORD_BYTES..ours.len()).take(WORD_BYTES).any(is_stored);
    let any = |test: &dyn Fn(usize) -> bool| (0..ours.len()).any(test);
    any(&is_kept)
        && (any(&|at| is_stored(at) && is_changed(at) && ours[at] != theirs[at])
            || any(&|at| is_kept(at) && is_stored_beside(at)))
}

fn page_at(bytes: &[u8], start: usize) -> &[u8] {
    &bytes[start.min(bytes.len())..(start + page_size()).min(bytes.len())]
}

fn page_from(start: u64) -> Range<u64> {
    start..start + page_size() as u64
}

/// Where the pages begin that `range` has bytes of.
fn page_starts(range: &Range<u64>) -> Range<u64> {
    if range.is_empty() { 0..0 } else { range.start - range.start % page_size() as u64..range.end }
}

/// Makes one range of neighbours, for as long as that has at most `most` bytes.
fn join(ranges: impl Iterator<Item = Range<u64>>, most: u64) -> Vec<Range<u64>> {
    let mut runs = Vec::<Range<u64>>::new();
    for next in ranges {
        match runs.last_mut().filter(|run| run.end == next.start && next.end - run.start <= most) {
            Some(run) => run.end = next.end,
            None => runs.push(next),
        }
    }
    runs
}

fn padded(head: &[u8]) -> Vec<u8> {
    [head, &ZEROS[head.len()..]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(offset: u64, bytes: &[u8]) -> Span {
        Span { offset, bytes: Bytes::copy_from_slice(bytes) }
    }

    fn fetched(bytes: &[u8]) -> CleanCopies {
        fetched_into(CopyCache::default(), bytes)
    }

    fn fetched_without_room(bytes: &[u8]) -> CleanCopies {
        fetched_into(CopyCache::new(0, 0), bytes)
    }

    fn fetched_into(copies: CopyCache, bytes: &[u8]) -> CleanCopies {
        let clean = CleanCopies::new(copies);
        clean.fetch(0, page_size(), bytes);
        clean
    }

    #[test]
    fn only_stores_are_laid_over_the_file_and_each_only_once() {
        let clean = fetched(b"............");
        let merge =
            |ours: &[u8], file| clean.write_back(span(0, ours), vec![]).merge(file, true).unwrap();
        assert_eq!(merge(b"aa..........", b"..........bb"), b"aa........bb");
        assert_eq!(merge(b"aa..aa......", b"cc........bb"), b"cc..aa....bb");
    }

    #[test]
    fn a_refused_store_does_not_come_along_with_the_next() {
        let clean = fetched(b"....");
        let _refused = clean.write_back(span(0, b"a..."), vec![]);
        assert_eq!(
            clean.write_back(span(0, b"a..b"), vec![]).merge(b"....", false).unwrap(),
            b"...b"
        );
    }

    #[test]
    fn a_dropped_pages_clean_copy_serves_a_late_write_back_until_it_is_forgotten() {
        let (clean, kept) = (fetched(b"...."), page_from(0).end);
        clean.fetch(kept, page_size(), b"kept");
        clean.note_drop(&page_from(0));
        let late = clean.write_back(span(0, b"\0..."), vec![]);
        assert_eq!(late.merge(b"....", false).unwrap(), b"\0...");
        clean.forget_dropped(&(0..u64::MAX));
        assert_eq!(clean.pieces(1), [kept].into());
    }

    #[test]
    fn another_clients_change_covers_no_word_that_it_has_left_alone() {
        let changes = foreign_changes(b"................", &span(0, b".b....b......bb."));
        assert_eq!(changes, [1..7, 13..15]);
    }

    #[test]
    fn a_page_has_been_dirty_from_its_write_back_until_its_next_fetch() {
        let clean = fetched(b"....");
        assert!(!clean.has_been_dirty(&(0..1)));
        clean.write_back(span(0, b"a..."), vec![]);
        clean.overlay(&[span(2, b"ww")]);
        assert!(clean.has_been_dirty(&(0..1)));
        clean.fetch(0, page_size(), b"a.ww");
        assert!(!clean.has_been_dirty(&(0..1)));
    }

    #[test]
    fn a_store_undoes_no_cut() {
        let merge = |ours: &[u8]| {
            fetched(b"........").write_back(span(0, ours), vec![]).merge(b"....", true)
        };
        assert_eq!(merge(b"a.......").unwrap(), b"a...");
        assert_eq!(merge(b".......a"), Err(Errno::Io));
        // A cut within the store's own word may have taken a part of the store.
        for ours in [b"a...", b"...a"] {
            assert_eq!(
                fetched(b"....").write_back(span(0, ours), vec![]).merge(b"..", true),
                Err(Errno::Io)
            );
        }
    }

    #[test]
    fn zeros_that_the_kernel_has_put_beyond_its_size_are_no_stores() {
        let clean = fetched(b"....new");
        assert_eq!(
            clean.write_back(span(0, b"a..."), vec![]).merge(b"....new", false).unwrap(),
            b"a..."
        );
        let merged = clean.write_back(span(0, b"b...\0\0\0"), vec![]).merge(b"a...new", false);
        assert_eq!(merged.unwrap(), b"b...new");
    }

    #[test]
    fn a_patch_is_no_store_whether_or_not_a_write_back_has_it() {
        for ours in [b"a...", b"a.ww"] {
            let stores = fetched(b"....").write_back(span(0, ours), vec![span(2, b"ww")]);
            assert_eq!(stores.merge(b"..xx", false).unwrap(), b"a.xx");
        }
    }

    #[test]
    fn after_a_patch_a_store_of_the_old_value_is_seen() {
        let (clean, patch) = (fetched(b"...."), span(2, b"ww"));
        assert_eq!(clean.lacking(&patch), [page_from(0)]);
        assert!(
            clean.overlay(std::slice::from_ref(&patch)).is_empty()
                && clean.lacking(&patch).is_empty()
        );
        assert_eq!(
            clean.write_back(span(0, b"...w"), vec![]).merge(b"..ww", false).unwrap(),
            b"...w"
        );
    }

    #[test]
    fn only_a_held_clean_copy_follows_a_cut_once_its_copy_is_gone() {
        let [mut held, unheld] = [(); 2].map(|()| fetched_without_room(b"........"));
        held.copies = CopyCache::default();
        assert!(unheld.hold(0, Some(b"changed")).is_none());
        let _copy = held.hold(0, Some(b"........")).unwrap();
        assert_eq!([held.cut(4), unheld.cut(4)], [None, Some(page_from(0))]);
        assert_eq!(
            held.write_back(span(0, b"a..."), vec![]).merge(b"....", false).unwrap(),
            b"a..."
        );
    }

    #[test]
    fn stores_into_bytes_that_another_client_has_changed_fail_unless_they_cover_them_all() {
        let merge = |ours: &[u8], is_shared| {
            fetched(b"........").write_back(span(0, ours), vec![]).merge(b"...bb...", is_shared)
        };
        assert_eq!(merge(b"..aaaa..", true).unwrap(), b"..aaaa..");
        for ours in [b"...a....", b"..a....."] {
            assert_eq!(merge(ours, true), Err(Errno::Io));
        }
        assert_eq!(merge(b"........", true).unwrap(), b"...bb...");
        assert_eq!(merge(b"...a....", false).unwrap(), b"...ab...");
    }

    #[test]
    fn without_its_copy_a_page_is_written_back_only_over_its_clean_copy() {
        for (file, merged) in [(b"....", Ok(b"a...".to_vec())), (b"...b", Err(Errno::Io))] {
            let clean = fetched_without_room(b"....");
            assert_eq!(clean.write_back(span(0, b"a..."), vec![]).merge(file, true), merged);
        }
    }
}

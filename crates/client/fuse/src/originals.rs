//! Tells a mapping's stores from the rest of their page.
//!
//! The kernel writes back whole pages, whose other bytes may have been changed since the fetch: by another
//! client, or by a write of this mount's. So we keep each page's *original*, which is what it held when it
//! was last fetched or written back. A byte that differs from its original is a store, and only stores are
//! laid over the file.
//!
//! Every original has a digest. Only the latest have a copy, which is needed only if the file has changed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Weak};

use bytes::Bytes;
use hashlink::LruCache;
use parking_lot::Mutex;
use shoal_proto::{Errno, HashMap};

/// The kernel's pages are this long, or a multiple.
pub const PAGE_BYTES: usize = 4096;
/// Two clients may share a page, but not one of these.
const WORD_BYTES: usize = 4;
/// 128 MiB for all of a mount's files.
const MOST_COPIES: usize = 1 << 15;
static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
static DIGEST_OF_ZEROS: LazyLock<Digest> = LazyLock::new(|| digest(&ZEROS));

type Digest = [u8; 20];
type CopyCache = Mutex<LruCache<Digest, Bytes>>;

/// A mount's copies. They are freed with the last [`Originals`].
#[derive(Default)]
pub struct Copies(Mutex<Weak<CopyCache>>);

/// Those of one inode.
pub struct Originals {
    /// By the page's offset: the young, and those from before [`Self::age`].
    digests: Mutex<[HashMap<u64, Digest>; 2]>,
    copies: Arc<CopyCache>,
    /// See [`Growth`].
    growing: Mutex<Vec<Range<u64>>>,
}

/// While this lives, zeros in its range are no stores.
///
/// As the kernel begins to write the last page back, it zeroes what lies beyond its size. It cuts the request
/// off at its size too, but later. So if that grows in between, those zeros come along. Whoever has it grow
/// keeps this until the page is gone.
pub struct Growth<'a>(&'a Originals, Range<u64>);

impl Drop for Growth<'_> {
    fn drop(&mut self) {
        let mut all = self.0.growing.lock();
        all.iter().position(|it| *it == self.1).map(|ours| all.swap_remove(ours));
    }
}

/// Pages that are being written back, and their originals.
pub struct Stores<'a> {
    pages: &'a [u8],
    originals: Vec<(Digest, Option<Bytes>)>,
    /// The parts of `pages` in which zeros are no stores.
    growing: Vec<Range<u64>>,
}

impl Copies {
    pub fn new_originals(&self) -> Originals {
        let mut shared = self.0.lock();
        let copies =
            shared.upgrade().unwrap_or_else(|| Arc::new(LruCache::new(MOST_COPIES).into()));
        *shared = Arc::downgrade(&copies);
        Originals { digests: Mutex::default(), copies, growing: Mutex::default() }
    }
}

impl Originals {
    pub fn grow(&self, range: Range<u64>) -> Growth<'_> {
        self.growing.lock().push(range.clone());
        Growth(self, range)
    }

    pub fn count_young(&self) -> usize {
        self.digests.lock()[0].len()
    }

    /// Forgets the digests from before the last call, since which all pages must have been dropped. Not sooner:
    /// some kernels drop a page while its write-back is still on its way.
    pub fn age(&self) {
        let _forgotten = {
            let [young, old] = &mut *self.digests.lock();
            std::mem::replace(old, std::mem::take(young))
        };
    }

    /// Before a fetch of `len` bytes is answered. The kernel fills it up with zeros.
    pub fn fetch(&self, offset: u64, len: usize, bytes: &[u8]) {
        for start in (0..len).step_by(PAGE_BYTES) {
            self.keep(offset + start as u64, lay(page_at(bytes, start), &ZEROS));
        }
    }

    /// Where those of the file's pieces of this length begin that have had pages.
    pub fn pieces(&self, len: u64) -> BTreeSet<u64> {
        self.digests.lock().iter().flat_map(HashMap::keys).map(|it| it - it % len).collect()
    }

    /// The pages in `len` bytes whose originals are not what a fetch would give, which is `file`.
    pub fn differing(&self, offset: u64, len: usize, file: &[u8]) -> Vec<Range<u64>> {
        let differs = |start: usize| {
            let at = offset + start as u64;
            let is_same = self.original(at)? == digest(&lay(page_at(file, start), &ZEROS));
            (!is_same).then_some(at..at + PAGE_BYTES as u64)
        };
        let mut runs = Vec::from_iter((0..len).step_by(PAGE_BYTES).filter_map(differs));
        runs.dedup_by(|next, run| (next.start == run.end).then(|| run.end = next.end).is_some());
        runs
    }

    fn original(&self, offset: u64) -> Option<Digest> {
        self.digests.lock().iter().find_map(|it| it.get(&offset)).copied()
    }

    /// These pages are the originals from now on, even if their write-back fails. Or the next one would
    /// bring stores along that have been refused.
    pub fn write_back<'a>(&self, offset: u64, pages: &'a [u8]) -> Stores<'a> {
        let replace = |(offset, page)| {
            let original = match self.original(offset).filter(|it| *it != *DIGEST_OF_ZEROS) {
                Some(digest) => (digest, self.copies.lock().get(&digest).cloned()),
                None => (*DIGEST_OF_ZEROS, Some(Bytes::from_static(&ZEROS))),
            };
            // The kernel may zero what a page has beyond its size, as it writes the rest back.
            self.keep(offset, lay(page, &ZEROS));
            original
        };
        let all = (offset..).step_by(PAGE_BYTES).zip(pages.chunks(PAGE_BYTES));
        let within =
            |it: &Range<u64>| it.start.saturating_sub(offset)..it.end.saturating_sub(offset);
        let growing = self.growing.lock().iter().map(within).collect();
        Stores { pages, originals: all.map(replace).collect(), growing }
    }

    fn keep(&self, offset: u64, page: Vec<u8>) {
        let digest = if page == ZEROS { *DIGEST_OF_ZEROS } else { digest(&page) };
        let [young, old] = &mut *self.digests.lock();
        old.remove(&offset);
        young.insert(offset, digest);
        self.copies.lock().insert(digest, page.into());
    }
}

impl Stores<'_> {
    /// Lays them over `file`, which is all that the file now has in their pages. `is_shared` if another
    /// client may have changed it since their fetch. Gives `EIO` where the result would be a guess.
    pub fn merge(&self, file: &[u8], is_shared: bool) -> Result<Vec<u8>, Errno> {
        let mut merged = Vec::with_capacity(file.len());
        for (start, (wanted, copy)) in (0..).step_by(PAGE_BYTES).zip(&self.originals) {
            let (ours, theirs) = (page_at(self.pages, start), page_at(file, start));
            let padded = lay(theirs, &ZEROS);
            let original = match copy {
                Some(copy) => &copy[..],
                None if digest(&padded) == *wanted => &padded,
                None => return Err(Errno::Io),
            };
            let is_blank = |at: usize| {
                ours[at] == 0 && self.growing.iter().any(|it| it.contains(&((start + at) as u64)))
            };
            let restore = |at: usize| if is_blank(at) { original[at] } else { ours[at] };
            let ours = &Vec::from_iter((0..ours.len()).map(restore));
            let bytes = || ours.iter().zip(&padded).zip(original).map(|((a, b), c)| (*a, *b, *c));
            // A store beyond the end would undo a cut.
            let is_cut_off = bytes().skip(theirs.len()).any(|(ours, _, old)| ours != old);
            if is_cut_off || (is_shared && is_unclear(ours, &padded, original)) {
                return Err(Errno::Io);
            }
            let newer = |(ours, theirs, old)| if ours == old { theirs } else { ours };
            merged.extend(bytes().take(theirs.len()).map(newer));
        }
        Ok(merged)
    }
}

/// A store may leave a byte as it was, and is then not seen. Tells whether one may have met a byte that
/// another client has changed, so that to keep that byte would undo a part of the store.
/// A page with no change tells nothing: it may be written back between a store's fault and the store.
fn is_unclear(ours: &[u8], theirs: &[u8], original: &[u8]) -> bool {
    let is_stored = |at: usize| ours[at] != original[at];
    let is_changed = |at: usize| theirs[at] != original[at];
    let is_kept = |at: usize| is_changed(at) && !is_stored(at);
    let is_stored_beside =
        |at: usize| (at - at % WORD_BYTES..ours.len()).take(WORD_BYTES).any(is_stored);
    let any = |test: &dyn Fn(usize) -> bool| (0..ours.len()).any(test);
    any(&is_kept)
        && (any(&|at| is_stored(at) && is_changed(at) && ours[at] != theirs[at])
            || any(&|at| is_kept(at) && is_stored_beside(at)))
}

fn page_at(bytes: &[u8], start: usize) -> &[u8] {
    &bytes[start.min(bytes.len())..(start + PAGE_BYTES).min(bytes.len())]
}

fn lay(head: &[u8], page: &[u8]) -> Vec<u8> {
    [head, &page[head.len()..]].concat()
}

/// Copies are shared between files, so no user must be able to make two pages with one digest.
fn digest(page: &[u8]) -> Digest {
    *blake3::hash(page).as_bytes().first_chunk().expect("a hash is longer")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fetched(bytes: &[u8]) -> Originals {
        let originals = Copies::default().new_originals();
        originals.fetch(0, PAGE_BYTES, bytes);
        originals
    }

    #[test]
    fn only_stores_are_laid_over_the_file_and_each_only_once() {
        let originals = fetched(b"............");
        let merge = |ours, file| originals.write_back(0, ours).merge(file, true).unwrap();
        assert_eq!(merge(b"aa..........", b"..........bb"), b"aa........bb");
        assert_eq!(merge(b"aa..aa......", b"cc........bb"), b"cc..aa....bb");
    }

    #[test]
    fn a_refused_store_does_not_come_along_with_the_next() {
        let originals = fetched(b"....");
        let _refused = originals.write_back(0, b"a...");
        assert_eq!(originals.write_back(0, b"a..b").merge(b"....", false).unwrap(), b"...b");
    }

    #[test]
    fn a_digest_is_forgotten_at_the_second_drop_after_its_last_use() {
        let originals = fetched(b"....");
        originals.fetch(PAGE_BYTES as u64, PAGE_BYTES, b"idle");
        originals.age();
        assert_eq!(originals.write_back(0, b"\0...").merge(b"....", false).unwrap(), b"\0...");
        originals.age();
        assert_eq!(originals.digests.lock().each_ref().map(HashMap::len), [0, 1]);
    }

    #[test]
    fn a_store_undoes_no_cut() {
        let merge = |ours| fetched(b"........").write_back(0, ours).merge(b"....", true);
        assert_eq!(merge(b"a.......").unwrap(), b"a...");
        assert_eq!(merge(b".......a"), Err(Errno::Io));
        // A cut within the store's own word may have taken a part of the store.
        for ours in [b"a...", b"...a"] {
            assert_eq!(fetched(b"....").write_back(0, ours).merge(b"..", true), Err(Errno::Io));
        }
    }

    #[test]
    fn zeros_that_the_kernel_has_put_beyond_its_size_are_no_stores() {
        let originals = fetched(b"....new");
        assert_eq!(originals.write_back(0, b"a...").merge(b"....new", false).unwrap(), b"a...");
        let merged = originals.write_back(0, b"b...\0\0\0").merge(b"a...new", false);
        assert_eq!(merged.unwrap(), b"b...new");
    }

    #[test]
    fn zeros_beyond_the_old_end_are_stores_only_once_the_file_has_grown() {
        let originals = fetched(b"....new");
        let growth = originals.grow(4..7);
        drop([4..7, 0..1].map(|it| originals.grow(it)));
        let merge = |ours| originals.write_back(0, ours).merge(b"....new", false).unwrap();
        assert_eq!(merge(b"\0...\0\0!"), b"\0...ne!");
        drop(growth);
        originals.fetch(0, PAGE_BYTES, b"....new");
        assert_eq!(merge(b"....\0\0\0"), b"....\0\0\0");
    }

    #[test]
    fn stores_into_bytes_that_another_client_has_changed_fail_unless_they_cover_them_all() {
        let merge = |ours: &[u8], is_shared| {
            fetched(b"........").write_back(0, ours).merge(b"...bb...", is_shared)
        };
        assert_eq!(merge(b"..aaaa..", true).unwrap(), b"..aaaa..");
        for ours in [b"...a....", b"..a....."] {
            assert_eq!(merge(ours, true), Err(Errno::Io));
        }
        assert_eq!(merge(b"........", true).unwrap(), b"...bb...");
        assert_eq!(merge(b"...a....", false).unwrap(), b"...ab...");
    }

    #[test]
    fn without_its_copy_a_page_is_written_back_only_over_its_original() {
        for (file, merged) in [(b"....", Ok(b"a...".to_vec())), (b"...b", Err(Errno::Io))] {
            let originals = fetched(b"....");
            originals.copies.lock().clear();
            assert_eq!(originals.write_back(0, b"a...").merge(file, true), merged);
        }
    }
}

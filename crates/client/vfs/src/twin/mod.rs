//! A file's *twin*: the inode that has the pages of its mappings.
//!
//! The kernel drops a file's pages at each `mmap`, truncation and write, and a drop loses what is on its way
//! into a pinned page, as from io_uring or `MPI_Put`. So each open passes its mappings through to an inode of
//! a second, private mount, which no program's call reaches but for faults, `msync` and `madvise`.
//! Only we change its size or drop its pages.
//!
//! The kernel does not know that the two inodes are one file. So we have the twin written back before a read,
//! and put each change of the file into the pages that may be pinned.
//!
//! `clean` tells what has been stored into a page, by what `copies` keeps. `patch` puts a write into the pages,
//! `foreign` another client's changes, and `edits` knows what has raced with either.

mod clean;
mod copies;
mod edits;
pub mod foreign;
mod patch;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::param::page_size;
use shoal_client::{Client, File};
use shoal_proto::data::MAX_FILE_BYTES;
use shoal_proto::{Attr, Caller, Errno, SessionId};
use tokio::sync::{RwLock, RwLockReadGuard};

use self::clean::CleanCopies;
pub use self::copies::CopyCache;
use self::edits::Edits;
use crate::cached::{Freshness, PageAges};
use crate::ports::{Span, TwinPages, WriteBack};
use crate::refetches::Refetches;
use crate::types::WHOLE_FILE;

/// The size of a twin that has had no page. The kernel asks for no page beyond the size, so it is as large
/// as a file can be.
pub const UNUSED_TWIN_BYTES: u64 = MAX_FILE_BYTES;
/// A 32-bit program without large-file support cannot open a longer twin.
const SMALL_FILE_BYTES: u64 = i32::MAX as u64;
/// How much of a file is searched for evicted pages, while its fetches wait.
const SWEEP_BYTES: u64 = 64 << 20;

/// A descriptor that can be mapped to store into. While a file has none, a drop of its pages loses nothing.
pub trait MappedFile: Send + Sync {
    fn file(&self) -> &File;

    /// The session before which no store that is now in a page was made.
    fn dirty_since(&self) -> SessionId;
}

/// Those of one file. They come and go while a change waits for its turn.
pub trait MappedFiles: Sync {
    fn newest(&self) -> Option<Arc<dyn MappedFile>>;
}

impl dyn MappedFile + '_ {
    /// Writes what a mapping has stored: `merge` lays it over the file's bytes.
    async fn merge(
        &self,
        offset: u64,
        len: usize,
        merge: &(impl Fn(&[u8], u64) -> Result<Vec<u8>, Errno> + Sync),
    ) -> Result<(), Errno> {
        self.file().write_back(self.dirty_since(), offset, len, merge).await
    }
}

type Mapped<'a> = Option<&'a dyn MappedFile>;

pub struct Twin {
    pages: Box<dyn TwinPages>,
    /// Set by the first descriptor that can be mapped to store into.
    clean: OnceLock<CleanCopies>,
    /// The session before which the kernel had no page.
    first_fetch: OnceLock<SessionId>,
    /// Its file was found not to run, and its mapping's hold keeps that so.
    pub may_take_stores: AtomicBool,
    refetches: Refetches,
    /// A page has been fetched through a writable descriptor, or written back. No request tells of an `mmap`.
    is_mapped_to_store: AtomicBool,
    ages: Mutex<PageAges>,
    /// A fetch or a write-back shares this while it sets clean copies.
    size: parking_lot::RwLock<Size>,
    edits: Edits,
    /// Held to change the kernel's size or pages. That waits for fetches and write-backs, which never take it.
    turn: tokio::sync::Mutex<()>,
    /// Each fetch shares this. So one who has had it alone knows of every page that misses its change.
    fetching: RwLock<()>,
    /// Each write-back shares this.
    writing_back: RwLock<()>,
}

#[derive(Default)]
struct Size {
    /// Set by the first fetch. Invariant: beyond it the clean copies are zeros, and no byte counts as stored.
    shown: Option<u64>,
    /// From here on the pages may lack bytes that lie before `shown`, and the kernel may take it for the end.
    short_at: Option<u64>,
    /// The kernel's size and its last page agree with `shown`.
    is_settled: bool,
}

impl Size {
    fn note_short(&mut self, end: u64) {
        (self.short_at, self.is_settled) =
            (Some(self.short_at.map_or(end, |it| it.min(end))), false);
    }
}

impl Twin {
    pub fn new(pages: Box<dyn TwinPages>) -> Self {
        let (clean, first_fetch, is_mapped_to_store, ages, size, edits) = Default::default();
        let (turn, fetching, writing_back) = Default::default();
        Self {
            pages,
            clean,
            first_fetch,
            may_take_stores: AtomicBool::new(false),
            refetches: Refetches::default(),
            is_mapped_to_store,
            ages,
            size,
            edits,
            turn,
            fetching,
            writing_back,
        }
    }

    pub fn id(&self) -> u32 {
        self.pages.id()
    }

    pub fn first_fetch(&self) -> Option<SessionId> {
        self.first_fetch.get().copied()
    }

    pub fn has_pages(&self) -> bool {
        self.pages.has_pages()
    }

    /// Whether the kernel would ask for any page up to `size`.
    pub fn covers(&self, size: u64) -> bool {
        size <= self.pages.size() && self.turn.try_lock().is_ok()
    }

    /// Whether a page of `range` may have been stored into.
    pub fn may_be_dirty(&self, range: &Range<u64>) -> bool {
        self.clean.get().is_some_and(|it| it.has_any(range))
    }

    /// Before the catching up of an open whose descriptor can be mapped to store into.
    pub fn expect_stores(&self, copies: &CopyCache) {
        let mut ages = self.ages.lock();
        if self.clean.set(CleanCopies::new(copies.clone())).is_ok() {
            // The pages so far have no clean copies. A fetch notes its age before it looks for them.
            ages.void();
        }
    }

    /// Has the next drop take all pages.
    pub fn void(&self) {
        self.ages.lock().void();
    }

    /// Reads into the pages. The kernel holds them meanwhile, so this never waits for it.
    pub async fn fetch(
        self: &Arc<Self>,
        file: &File,
        offset: u64,
        len: usize,
    ) -> Result<Bytes, Errno> {
        let _fetching = self.fetching.read().await;
        self.pages.note_fetch();
        self.is_mapped_to_store.fetch_or(file.is_writable(), SeqCst);
        self.ages.lock().fill(Freshness::Version(file.committed_version()));
        let mut bytes =
            self.refetches.fetch(offset, len, file.read_beside_writers(offset, len)).await?;
        self.first_fetch.get_or_init(|| file.session());
        let mut size = self.size.write();
        let shown = *size.shown.get_or_insert_with(|| {
            tokio::spawn(self.clone().take_first_size());
            file.size()
        });
        let len = len.min(shown.saturating_sub(offset) as usize);
        bytes.truncate(len);
        if bytes.len() < len {
            size.note_short(offset + bytes.len() as u64);
        }
        let _size = parking_lot::RwLockWriteGuard::downgrade(size);
        if let Some(clean) = self.clean.get() {
            clean.fetch(offset, len, &bytes);
        }
        Ok(bytes)
    }

    /// Until its first fetch a twin is longer than its file, so that nothing need be done for most files.
    async fn take_first_size(self: Arc<Self>) -> Result<(), Errno> {
        let _turn = self.turn.lock().await;
        let shown = self.size.read().shown.unwrap_or(u64::MAX);
        self.shorten_to(shown).await
    }

    /// First of all in a write-back, so that whoever comes after a barrier waits for it.
    pub async fn begin_write_back(&self) -> RwLockReadGuard<'_, ()> {
        self.writing_back.read().await
    }

    /// Serves a program's request, for which the kernel has the twin locked.
    pub async fn while_locked<T>(&self, serve: impl Future<Output = T>) -> T {
        self.pages.set_locked(true);
        let served = serve.await;
        self.pages.set_locked(false);
        served
    }

    /// Lays the stores in `pages` over the file. The kernel holds them meanwhile, so this never waits for it.
    /// It comes after [`Self::begin_write_back`].
    pub async fn write_back(&self, open: &dyn MappedFile, pages: Span) -> Result<(), Errno> {
        self.is_mapped_to_store.store(true, SeqCst);
        let (offset, len) = (pages.offset, pages.bytes.len().next_multiple_of(page_size()));
        let stores = {
            let size = self.size.read();
            let pages = pages.within(&(0..size.shown.unwrap_or(0)));
            if pages.bytes.is_empty() {
                return Ok(());
            }
            let (is_whole, patches) =
                (!self.edits.forbids_stores(&pages.range()), self.edits.note_pages(&pages));
            let stores = self.clean.get().ok_or(Errno::Io)?.write_back(pages, patches);
            is_whole.then_some(stores)
        };
        let merge = |file: &[u8], own_since| {
            let stores = stores.as_ref().ok_or(Errno::Io)?;
            let is_shared = self.ages.lock().is_stale(Freshness::Version(own_since));
            stores.merge(file, is_shared).inspect(|it| self.edits.note_merge(offset, file, it))
        };
        open.merge(offset, len, &merge).await
    }

    /// Returns once the file has what has been stored into `range`. No page is dropped.
    pub async fn flush(&self, range: Range<u64>) -> Result<(), Errno> {
        if !self.may_be_dirty(&range) {
            return Ok(());
        }
        Box::pin(self.sync_range(range, WriteBack::All)).await
    }

    /// Returns once the write-backs have ended that the kernel has begun in `range`.
    async fn await_write_backs(&self, range: Range<u64>) -> Result<(), Errno> {
        self.sync_range(range, WriteBack::Begun).await
    }

    async fn sync_range(&self, range: Range<u64>, which: WriteBack) -> Result<(), Errno> {
        if !self.pages.write_back(range, which).await? {
            drop(self.writing_back.write().await);
        }
        Ok(())
    }

    /// Makes a read of `range`, which shows all that the pages did before it, and nothing that they do not after it.
    pub async fn around_read<T>(
        &self,
        range: Range<u64>,
        read: impl Future<Output = Result<T, Errno>>,
    ) -> Result<T, Errno> {
        self.flush(range.clone()).await?;
        let found = read.await?;
        if self.may_be_dirty(&range) {
            self.edits.ended(&range).await;
        }
        Ok(found)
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

    /// Makes a truncation of this mount's, to `size`.
    pub async fn around_cut(
        &self,
        client: &Client,
        opens: &dyn MappedFiles,
        size: u64,
        cut: impl Future<Output = Result<Attr, Errno>>,
    ) -> Result<Attr, Errno> {
        let mapped = opens.newest();
        let _last_page = self.hold_clean_copy(size, mapped.as_deref()).await;
        // Or a store that the cut takes away would be refused, and the file's other writes with it.
        let no_write_backs = self.writing_back.write().await;
        let attr = cut.await?;
        self.show_at_most(size, mapped.as_deref());
        drop(no_write_backs);
        self.take_size(client, opens, &attr).await.and(Ok(attr))
    }

    fn show_at_most(&self, end: u64, mapped: Mapped<'_>) {
        let mut size = self.size.write();
        if size.shown > Some(end) {
            (size.shown, size.is_settled) = (Some(end), false);
            if let Some(page) = self.clean.get().and_then(|it| it.cut(end)) {
                // The page goes when the file grows.
                size.note_short(page.start);
                mapped.inspect(|it| self.fail_if_pinned(&page, *it));
            }
        }
    }

    /// Has the kernel hold the size of `attr`, or a later one.
    async fn take_size(
        &self,
        client: &Client,
        opens: &dyn MappedFiles,
        attr: &Attr,
    ) -> Result<(), Errno> {
        if self.cover_unless_used(attr.size).await? || self.has_size(attr.size) {
            return Ok(());
        }
        let _turn = self.turn.lock().await;
        if self.shown_after_fetches().await.is_none() {
            return Ok(());
        }
        // We ask only now, or a write of ours could come between, and be cut off.
        match Box::pin(client.committed(&Caller::root(), attr.file)).await {
            Err(Errno::Stale) => Ok(()),
            latest => Box::pin(self.resize(latest?.size, opens.newest().as_deref())).await,
        }
    }

    fn has_size(&self, wanted: u64) -> bool {
        let size = self.size.read();
        size.is_settled && size.shown == Some(wanted)
    }

    /// Before an open without `O_LARGEFILE`, of a file of this `size`.
    pub async fn suit_small_offsets(&self, size: u64) -> Result<(), Errno> {
        let _turn = self.turn.lock().await;
        let shown = self.size.read().shown;
        match shown.is_none() && size > SMALL_FILE_BYTES {
            true => Ok(()),
            false => self.shorten_to(shown.unwrap_or(SMALL_FILE_BYTES)).await,
        }
    }

    /// If there has been no page, has the kernel ask for any up to `size`, and returns true.
    async fn cover_unless_used(&self, size: u64) -> Result<bool, Errno> {
        if size > self.pages.size() && self.size.read().shown.is_none() {
            let _turn = self.turn.lock().await;
            if self.size.read().shown.is_none() && size > self.pages.size() {
                Box::pin(self.pages.lengthen(UNUSED_TWIN_BYTES)).await?;
            }
        }
        Ok(!self.has_pages())
    }

    /// The size that the pages show, once every fetch that has begun has set its clean copies.
    async fn shown_after_fetches(&self) -> Option<u64> {
        drop(self.fetching.write().await);
        self.size.read().shown
    }

    /// Gives the kernel a size, and drops no page before it. The caller has the turn.
    async fn resize(&self, new: u64, mapped: Mapped<'_>) -> Result<(), Errno> {
        if self.has_size(new) {
            return Ok(());
        }
        if self.size.read().shown > Some(new) {
            let _last_page = self.hold_clean_copy(new, mapped).await;
            self.show_at_most(new, mapped);
        }
        let (old, short_at) = {
            let mut size = self.size.write();
            size.is_settled = false;
            (size.shown.unwrap_or(new), size.short_at.take())
        };
        self.shorten_to(old).await?;
        let page_end = |at: u64| at.next_multiple_of(page_size() as u64);
        if mapped.is_some() && old < page_end(old).min(new) {
            // What a program has stored beyond the end is no part of the file.
            let zeros = vec![0; (page_end(old).min(new) - old) as usize].into();
            self.pages.store(vec![Span { offset: old, bytes: zeros }]).await?;
        }
        // A truncation may have come between. It resizes after us.
        self.size.write().shown.iter_mut().filter(|it| **it == old).for_each(|it| *it = new);
        let whole = short_at.unwrap_or(old).min(self.pages.size());
        if whole < new {
            self.drop_pages(page_end(whole)..WHOLE_FILE.end).await?;
            self.pages.lengthen(new).await?;
            let tail = self.edits.begin(whole..page_end(whole).min(new));
            self.show(&tail, None, mapped).await?;
        }
        let mut size = self.size.write();
        size.is_settled = size.shown == Some(new) && size.short_at.is_none();
        Ok(())
    }

    async fn shorten_to(&self, size: u64) -> Result<(), Errno> {
        if size < self.pages.size() {
            self.pages.shorten(size).await?;
            // Or old bytes from beyond the end could pass for stores, once the file has grown again.
            if self.clean.get().is_some() {
                self.await_write_backs(size..WHOLE_FILE.end).await?;
            }
        }
        Ok(())
    }

    /// What is on its way into a pinned one is lost. The caller has the turn, and has waited for earlier fetches.
    async fn drop_pages(&self, range: Range<u64>) -> Result<(), Errno> {
        if range.is_empty() {
            return Ok(());
        }
        self.clean.get().inspect(|it| it.note_drop(&range));
        self.pages.invalidate(range).await
    }

    /// Drops pages that are not patched, and loses no store or pinned page in silence.
    async fn give_up(&self, range: Range<u64>, mapped: &dyn MappedFile) -> Result<(), Errno> {
        let _dropping = {
            let _no_write_back_begins = self.size.write();
            self.edits.forbid_stores(range.clone())
        };
        self.fail_if_pinned(&range, mapped);
        self.drop_pages(range.clone()).await?;
        self.await_write_backs(range).await
    }

    /// Before pages go. If one may be pinned, the file's descriptors fail from now on.
    fn fail_if_pinned(&self, range: &Range<u64>, mapped: &dyn MappedFile) {
        if self.clean.get().is_some_and(|it| it.has_been_dirty(range)) {
            let file = mapped.file().id();
            tracing::warn!(
                ?file,
                ?range,
                "a mapping's pages cannot be patched, so its file gives EIO"
            );
            mapped.file().lose(Errno::Io);
        }
    }

    /// How many pages have been given a clean copy since the last [`Self::forget_evicted_pages`].
    pub fn count_recent_pages(&self) -> usize {
        self.clean.get().map_or(0, CleanCopies::count_added)
    }

    /// Forgets the clean copies of the pages that the kernel has given up.
    pub async fn forget_evicted_pages(&self) -> Result<(), Errno> {
        let Some(clean) = self.clean.get() else { return Ok(()) };
        clean.begin_sweep();
        for piece in clean.pieces(SWEEP_BYTES).into_iter().map(|it| it..it + SWEEP_BYTES) {
            // Only a patch or a fetch could bring a page back.
            let (_turn, no_fetches) = (self.turn.lock().await, self.fetching.write().await);
            self.pages.absent(piece.clone()).await?.iter().for_each(|it| clean.note_drop(it));
            drop(no_fetches);
            self.await_write_backs(piece.clone()).await?;
            clean.forget_dropped(&piece);
        }
        Ok(())
    }
}

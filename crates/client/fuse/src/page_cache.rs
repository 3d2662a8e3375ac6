//! Keeps the kernel's pages and size of a file right, by the rules in `cached`.
//!
//! A reply cannot be trusted with either. The kernel silently discards the attributes in one that
//! another thread's write or lookup has overtaken, or a drop of pages. And if it takes a new size, it zeroes
//! the last page from there on at some later time, when the file may have grown again. So pages are dropped
//! by a notification, and the size under them is changed by a `stat` of our own, whose end we see.
//!
//! Both wait for other requests to be answered. So they are done only for a request of a program's, and
//! never for a shard's callback. A request that holds a page never waits for a drop.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use fuser::{FileType, INodeNo, Notifier};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags, open, statx};
use shoal_proto::timeouts::EVICTION_TIMEOUT;
use shoal_proto::{Attr, Caller, Errno, FileId, HashMap, HashSet};
use tokio::sync::OwnedMutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::cached::{Cached, Freshness};
use crate::convert::IO_BYTES;
use crate::dispatch::Inode;
use crate::inodes;
use crate::mappings::Mapping;
use crate::threads::first_argument;
use crate::volume::Volume;

pub const WHOLE_FILE: Range<u64> = 0..i64::MAX as u64;
/// How long reads and writes pause at most for a try at a size. It doubles whenever it is too short.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How many of a file's oldest openers may lend us their descriptor.
const OPENERS_SEARCHED: usize = 4;

#[derive(Default)]
pub struct PageCache {
    /// Absent under the model of a kernel, which keeps no pages.
    notifier: Option<Notifier>,
    /// The mount's major and minor.
    pub device: (u32, u32),
    /// The regular files that the kernel holds, open or not.
    inodes: Mutex<HashMap<INodeNo, Held>>,
    /// Our threads that are in [`SizeProbe::ask`].
    probing: Mutex<HashSet<u32>>,
}

struct Held {
    cached: Cached,
    /// How many replies have named it. The kernel gives them back when it evicts the inode.
    replies: u64,
}

impl PageCache {
    pub fn new(notifier: Notifier, device: (u32, u32)) -> Self {
        Self { notifier: Some(notifier), device, ..Self::default() }
    }

    /// Has the kernel read ahead by whole requests. Its default, 128 KiB, is the most that we may ask
    /// for when we mount, and only root can raise it.
    pub fn widen_readahead(&self) -> io::Result<()> {
        let (major, minor) = self.device;
        let kibibytes = (IO_BYTES >> 10).to_string();
        fs::write(format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb"), kibibytes)
    }

    /// `None` if the kernel does not hold the inode, and so has nothing of it.
    pub fn with<T>(&self, inode: INodeNo, act: impl FnOnce(&mut Cached) -> T) -> Option<T> {
        self.inodes.lock().get_mut(&inode).map(|held| act(&mut held.cached))
    }

    pub fn forget(&self, inode: INodeNo, replies: u64) {
        let mut inodes = self.inodes.lock();
        let Some(held) = inodes.get_mut(&inode) else { return };
        held.replies = held.replies.saturating_sub(replies);
        if held.replies == 0 {
            inodes.remove(&inode);
        }
    }

    pub fn is_probing(&self, thread: u32) -> bool {
        self.probing.lock().contains(&thread)
    }

    /// Returns once the pages of `range` are gone, and those that were dirty written back. It also has
    /// the kernel discard the attributes in every reply that it now awaits for this inode.
    pub async fn invalidate(&self, inode: INodeNo, range: Range<u64>) -> Result<(), Errno> {
        let Some(notifier) = self.notifier.clone() else { return Ok(()) };
        let len = range.end - range.start;
        let sent =
            spawn_blocking(move || notifier.inval_inode(inode, range.start as i64, len as i64));
        sent.await.ok().and_then(Result::ok).ok_or(Errno::Io)
    }

    /// Returns once no page that the kernel had at the call is stale.
    pub async fn drop_stale(&self, mapping: &Mapping, wanted: Freshness) -> Result<(), Errno> {
        let is_stale = || self.with(mapping.inode, |it| it.is_stale(wanted)) == Some(true);
        if !is_stale() {
            return Ok(());
        }
        let _turn = mapping.dropping.lock().await;
        if is_stale() {
            self.with(mapping.inode, Cached::begin_drop);
            self.invalidate(mapping.inode, WHOLE_FILE).await?;
            self.with(mapping.inode, Cached::end_drop);
        }
        Ok(())
    }

    /// Clears the way for a size that has just been recorded.
    pub async fn drop_padding(&self, mapping: &Mapping) -> Result<(), Errno> {
        self.drop_stale(mapping, Freshness::Uncommitted).await
    }

    /// `None` unless `thread`, or one that has opened the inode, has a descriptor of it that we can see.
    pub async fn probe<'a>(
        self: &'a Arc<Self>,
        thread: u32,
        mapping: &'a Mapping,
        file: FileId,
    ) -> Option<SizeProbe<'a>> {
        let mut threads = vec![thread];
        threads.extend(mapping.openers.lock().values().take(OPENERS_SEARCHED));
        let device = self.device;
        let find = move || threads.into_iter().find_map(|it| find_descriptor(it, device, file));
        let descriptor = spawn_blocking(find).await.ok()??.into();
        Some(SizeProbe {
            page_cache: self,
            mapping,
            descriptor,
            pause: FIRST_PAUSE,
            began: Instant::now(),
        })
    }
}

/// Sees and changes the size that the kernel holds.
pub struct SizeProbe<'a> {
    page_cache: &'a Arc<PageCache>,
    mapping: &'a Mapping,
    descriptor: Arc<OwnedFd>,
    pause: Duration,
    began: Instant,
}

impl SizeProbe<'_> {
    fn observe(&self) -> Option<u64> {
        // With the record locked, so that no other size is sent between the look and its note.
        self.page_cache.with(self.mapping.inode, |cached| {
            let size = stat(&self.descriptor, AtFlags::STATX_DONT_SYNC).ok()?.stx_size;
            // The appender may be waiting for a core, so only what may never show is soon given up.
            let patience =
                if cached.may_hide_overshoot() { LONGEST_PAUSE } else { EVICTION_TIMEOUT };
            if self.began.elapsed() > patience {
                cached.forget_overshoot();
            }
            cached.observe(size);
            Some(size)
        })?
    }

    /// Has the kernel ask us for the size, and returns the one that it holds then. `resizing` is kept until
    /// the kernel is done with the answer, which may be after this returns.
    ///
    /// A write that ends meanwhile has the answer discarded, so writes pause. Not to the end: a kernel that
    /// takes the answer drops its pages, and may wait for a write to do that, or for our caller.
    pub async fn ask(&mut self, resizing: Option<OwnedMutexGuard<()>>) -> Option<u64> {
        // A write under way may be waiting for a silent client.
        let paused = timeout(self.pause, self.mapping.turn.write()).await;
        let (page_cache, descriptor) = (self.page_cache.clone(), self.descriptor.clone());
        let guards = (resizing, self.mapping.begin_probe());
        let asking = spawn_blocking(move || {
            let (_guards, thread) = (guards, rustix::thread::gettid().as_raw_pid() as u32);
            page_cache.probing.lock().insert(thread);
            let answer = stat(&descriptor, AtFlags::STATX_FORCE_SYNC);
            page_cache.probing.lock().remove(&thread);
            answer.map_or_else(|error| error.kind() == io::ErrorKind::WouldBlock, |_| true)
        });
        let is_in_time = match timeout(self.pause, asking).await {
            Ok(Ok(true)) => paused.is_ok(),
            Ok(_) => return None,
            Err(_) => false,
        };
        if !is_in_time {
            self.pause = (2 * self.pause).min(LONGEST_PAUSE);
        }
        self.observe()
    }
}

impl Volume {
    /// Before a reply that gives the kernel a name for `entry`, and so counts as a reference.
    pub async fn enter(&self, thread: u32, entry: Inode) -> Result<Inode, Errno> {
        let (inode, size) = (entry.attr.ino, entry.attr.size);
        if entry.attr.kind == FileType::RegularFile {
            let new = || Held { cached: Cached::new(size), replies: 0 };
            self.page_cache().inodes.lock().entry(inode).or_insert_with(new).replies += 1;
        }
        self.send_size(thread, inode, size).await.and(Ok(entry))
    }

    /// Before a reply that has this size. Padding in a file that is not open is left to its next open.
    pub async fn send_size(&self, thread: u32, inode: INodeNo, size: u64) -> Result<(), Errno> {
        if let Some(mapping) = self.mappings.get(inode).filter(|it| it.has_pages()) {
            // The reply then changes nothing: it has the kernel's size, or has been overtaken.
            self.correct_size(thread, &mapping, size).await;
        }
        self.page_cache().with(inode, |cached| cached.send_size(size));
        match self.mappings.get(inode) {
            Some(mapping) => self.page_cache().drop_padding(&mapping).await,
            None => Ok(()),
        }
    }

    /// Answers a [`SizeProbe`], whose caller may hold a page. So it is refused where a drop is due, and
    /// until the kernel has taken an append's overshoot.
    pub async fn answer_probe(&self, inode: INodeNo) -> Result<Inode, Errno> {
        let attr = self.committed(inode).await?;
        let send = |cached: &mut Cached| {
            (!cached.would_expose_padding(attr.size) && !cached.is_overshooting())
                .then(|| cached.send_size(attr.size))
        };
        self.page_cache().with(inode, send).flatten().ok_or(Errno::WouldBlock)?;
        Ok(Inode { attr_for: Duration::ZERO, ..self.inode(&attr) })
    }

    /// Has the readers of `inode`, if it is open, see at least the file that `attr` tells of.
    ///
    /// Returns attributes no older than those, whose size is at most the kernel's: during a call that
    /// makes the file longer, Linux 7.3 caps the size in a `stat` at its own.
    pub async fn catch_up(
        &self,
        thread: u32,
        inode: INodeNo,
        mut attr: Attr,
    ) -> Result<Attr, Errno> {
        self.catch_up_past_alias(inode, &attr).await?;
        let Some(mapping) = self.mappings.get(inode) else { return Ok(attr) };
        while self.correct_size(thread, &mapping, attr.size).await.is_some_and(|it| it < attr.size)
        {
            attr = self.committed(inode).await?;
        }
        self.page_cache().drop_stale(&mapping, Freshness::Version(attr.version)).await?;
        Ok(attr)
    }

    /// A call through an alias is owed to the readers of the file's own number too.
    pub async fn catch_up_past_alias(&self, inode: INodeNo, attr: &Attr) -> Result<(), Errno> {
        match inodes::plain(inode) {
            Some(_) => Ok(()),
            None => Box::pin(self.drop_stale_pages(attr)).await,
        }
    }

    /// For a `stat` that passes the kernel by.
    pub async fn drop_stale_pages(&self, attr: &Attr) -> Result<(), Errno> {
        self.catch_up(0, INodeNo(attr.file.0), attr.clone()).await.map(drop)
    }

    /// Has the kernel hold `size` or a later one, and returns that. `None` if we find no descriptor.
    pub async fn correct_size(&self, thread: u32, mapping: &Mapping, size: u64) -> Option<u64> {
        let (page_cache, inode, mut newest) = (self.page_cache(), mapping.inode, size);
        if page_cache.with(inode, |cached| cached.surely_has_size(size)) != Some(false) {
            return Some(size);
        }
        let mut probe = page_cache.probe(thread, mapping, self.file(inode)).await?;
        let is_right = |held, newest| (size.min(newest)..=size.max(newest)).contains(&held);
        loop {
            let resizing = mapping.resizing.clone().lock_owned().await;
            let held = probe.observe()?;
            if page_cache.with(inode, |cached| cached.is_overshooting())? {
                drop(resizing);
                probe.ask(None).await?;
                continue;
            }
            if !is_right(held, newest) {
                newest = self.committed(inode).await.ok()?.size;
            }
            if is_right(held, newest) {
                return Some(held);
            }
            // A read's probe may have lowered the size, and be yet to zero what lay beyond.
            mapping.await_probes().await;
            page_cache.with(inode, |cached| cached.send_size(newest));
            page_cache.drop_padding(mapping).await.ok()?;
            probe.ask(Some(resizing)).await?;
        }
    }

    /// With our own writes. It waits for no other client.
    pub async fn committed(&self, inode: INodeNo) -> Result<Attr, Errno> {
        self.client().committed(&Caller::root(), self.file(inode)).await
    }
}

/// A reference of our own to the kernel's inode, which stays good if the program closes its descriptor.
/// Getting it takes no request, and works also if the file has no name.
fn find_descriptor(thread: u32, device: (u32, u32), file: FileId) -> Option<OwnedFd> {
    let is_file =
        |it: Statx| ((it.stx_dev_major, it.stx_dev_minor), it.stx_ino) == (device, file.0);
    let folder = PathBuf::from(format!("/proc/{thread}/fd"));
    let likeliest = first_argument(thread).map(|it| folder.join(it.to_string()));
    let all = fs::read_dir(folder).ok()?.flatten().map(|it| it.path());
    let ours = |path| open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let mut descriptors = likeliest.into_iter().chain(all).filter_map(ours);
    descriptors.find(|it| stat(it, AtFlags::STATX_DONT_SYNC).is_ok_and(is_file))
}

fn stat(descriptor: &OwnedFd, sync: AtFlags) -> io::Result<Statx> {
    Ok(statx(descriptor, "", sync | AtFlags::EMPTY_PATH, StatxFlags::INO | StatxFlags::SIZE)?)
}

//! Keeps the kernel's pages and size of a file right. An `open`, `stat`, `fsync` or lock returns only once
//! no page is older than the last change of another client's that it found. The pages of the file's own inode
//! are never stored into, so any may be dropped at any time. Those of its mappings are its `twin`'s.
//!
//! A reply cannot be trusted with pages or size. The kernel silently discards the attributes in one that
//! another thread's write or lookup has overtaken, or a drop of pages. And if it takes a new size, it zeroes
//! the last page from there on at some later time, when the file may have grown again. So pages are dropped
//! by a notification, and the size under them is changed by a `stat` of our own, whose end we see.
//!
//! Both wait for other requests to be answered. So they are never done for the recall of a lock, nor for a
//! fetch, which holds pages.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use fuser::{FileAttr, FileType, INodeNo, Notifier, Session};
use parking_lot::Mutex;
use procfs::{Current, Meminfo};
use rustix::fs::Statx;
use rustix::param::page_size;
use shoal_client::Acknowledger;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, LEASE};
use shoal_proto::{Attr, Caller, Errno, HashMap, HashSet};
use tokio::sync::OwnedMutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::cached::{Cached, Freshness, Unlanded};
use crate::descriptors;
use crate::dispatch::Inode;
use crate::inodes::Place;
use crate::kernel::Kernel;
use crate::mappings::Mapping;
use crate::notify::{self, WHOLE_FILE, invalidate};
use crate::unopened::drop_unused_names;
use crate::volume::Volume;

/// How long writes pause at most for a try at a size. It doubles whenever it is too short.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PageCache {
    /// Absent under the model of a kernel, which keeps no pages.
    notifier: Option<Notifier>,
    /// The same way to the kernel, for what `notifier` cannot say.
    channel: Option<Arc<OwnedFd>>,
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
    pub fn new(session: &Session<Kernel>, device: (u32, u32)) -> io::Result<Self> {
        Ok(Self {
            notifier: Some(session.notifier()),
            channel: Some(session.as_fd().try_clone_to_owned()?.into()),
            device,
            ..Self::default()
        })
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

    pub fn is_stale(&self, inode: INodeNo, wanted: Freshness) -> bool {
        self.with(inode, |cached| cached.pages.is_stale(wanted)) == Some(true)
    }

    pub fn is_probing(&self, thread: u32) -> bool {
        self.probing.lock().contains(&thread)
    }

    /// Has the kernel keep no ACL that it has asked for by now. It drops no page, and so never waits.
    pub fn forget_acls(&self, inode: INodeNo) {
        let _forgotten = self.notifier.as_ref().map(|it| it.inval_inode(inode, -1, 0));
    }

    /// Has the kernel drop those names of `inodes` that nothing holds. It then forgets all that have no other.
    pub async fn prune(&self, inodes: Vec<INodeNo>) -> io::Result<()> {
        match self.prune_only(inodes).await {
            Ok(()) => Ok(()),
            // Before Linux 6.18 only a remount does that, for all names at once.
            Err(_) => drop_unused_names(self.device).await,
        }
    }

    /// As [`Self::prune`], but it fails if it would drop other names too.
    pub async fn prune_only(&self, inodes: Vec<INodeNo>) -> io::Result<()> {
        const FUSE_NOTIFY_PRUNE: u32 = 9;
        let channel = self.channel.clone().ok_or(io::ErrorKind::Unsupported)?;
        let send = move |inodes: &[INodeNo]| -> io::Result<()> {
            // A `fuse_out_header` and a `fuse_notify_prune_out`.
            let count = inodes.len() as u32;
            let head =
                [32 + 8 * count, FUSE_NOTIFY_PRUNE, 0, 0, count, 0, 0, 0].map(u32::to_ne_bytes);
            let numbers = inodes.iter().flat_map(|it| it.0.to_ne_bytes());
            let message = Vec::from_iter(head.into_iter().flatten().chain(numbers));
            Ok(rustix::io::write(&channel, &message).map(drop)?)
        };
        spawn_blocking(move || inodes.chunks(PAGE_ITEMS).try_for_each(send)).await?
    }

    /// Has the kernel take a name for removed, until it looks it up again. It waits for the directory's lock.
    pub fn drop_name(&self, (dir, name): &Place) {
        let name = OsStr::from_bytes(name.as_bytes());
        let _unless_absent = self.notifier.as_ref().map(|it| it.inval_entry(*dir, name));
    }

    /// As [`notify::invalidate`].
    pub async fn invalidate(&self, inode: INodeNo, range: Range<u64>) -> Result<(), Errno> {
        let Some(notifier) = self.notifier.clone() else { return Ok(()) };
        let sent = spawn_blocking(move || invalidate(&notifier, inode, range));
        sent.await.ok().and_then(Result::ok).ok_or(Errno::Io)
    }

    /// As [`notify::lengthen`].
    pub async fn lengthen(&self, inode: INodeNo, size: u64) {
        let Some(channel) = self.channel.clone() else { return };
        let _has_no_outcome = spawn_blocking(move || notify::lengthen(channel, inode, size)).await;
    }

    /// Returns once no page that the kernel had at the call is stale.
    pub async fn drop_stale(&self, mapping: &Mapping, wanted: Freshness) -> Result<(), Errno> {
        let inode = mapping.inode;
        if !self.is_stale(inode, wanted) {
            return Ok(());
        }
        let _turn = mapping.dropping.lock().await;
        if self.is_stale(inode, wanted) {
            self.with(inode, |cached| cached.pages.begin_drop());
            self.invalidate(inode, WHOLE_FILE).await?;
            self.with(inode, |cached| cached.pages.end_drop());
        }
        Ok(())
    }
}

/// Sees and changes the size that the kernel holds.
struct SizeProbe<'a> {
    page_cache: &'a Arc<PageCache>,
    mapping: &'a Arc<Mapping>,
    descriptor: Arc<OwnedFd>,
    pause: Duration,
}

impl SizeProbe<'_> {
    fn observe(&self) -> Option<u64> {
        // With the record locked, so that no other size is sent between the look and its note.
        self.page_cache.with(self.mapping.inode, |cached| {
            let size = descriptors::held(&self.descriptor).ok()?.stx_size;
            cached.observe(size);
            Some(size)
        })?
    }

    /// Has the kernel ask us for the size. `resizing` is kept until the kernel is done with the answer,
    /// which may be after this returns.
    ///
    /// A write that ends meanwhile has the answer discarded, so writes pause. Not to the end: a kernel that
    /// takes the answer drops its last pages, and may wait for a write to do that, or for our caller.
    async fn ask(&mut self, held: u64, resizing: OwnedMutexGuard<()>) -> Option<()> {
        // A write under way may be waiting for a silent client.
        let paused = timeout(self.pause, self.mapping.turn.write()).await;
        let (page_cache, descriptor) = (self.page_cache.clone(), self.descriptor.clone());
        let inode = self.mapping.inode;
        let asking = spawn_blocking(move || {
            let (_resizing, thread) = (resizing, rustix::thread::gettid().as_raw_pid() as u32);
            page_cache.probing.lock().insert(thread);
            let answer = descriptors::refresh(&descriptor);
            page_cache.probing.lock().remove(&thread);
            // The kernel has put zeros after each of the two ends, which would pass for the file's.
            let tail = held.min(answer.ok()?.stx_size)..WHOLE_FILE.end;
            invalidate(page_cache.notifier.as_ref()?, inode, tail).ok()
        });
        let is_in_time = match timeout(self.pause, asking).await {
            Ok(Ok(Some(()))) => paused.is_ok(),
            Ok(_) => return None,
            Err(_) => false,
        };
        if !is_in_time {
            self.pause = (2 * self.pause).min(LONGEST_PAUSE);
        }
        Some(())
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
        self.send_size(thread, inode, size).await;
        Ok(entry)
    }

    /// Before a reply that has this size.
    pub async fn send_size(&self, thread: u32, inode: INodeNo, size: u64) {
        self.correct_size_under_pages(thread, inode, size).await;
        self.note_size(thread, inode, size).await;
    }

    /// A reply with this size then changes nothing: it has the kernel's, or has been overtaken.
    async fn correct_size_under_pages(&self, thread: u32, inode: INodeNo, size: u64) {
        if let Some(mapping) = self.mappings.get(inode).filter(|it| it.has_pages.load(SeqCst))
            && self.correct_size(thread, &mapping, size).await.is_none()
        {
            // It may leave zeros in the last page.
            self.page_cache().with(inode, |it| (it.last_size() != size).then(|| it.pages.void()));
        }
    }

    /// Before the reply to a change of attributes, whose size the kernel never discards.
    pub async fn send_change(
        &self,
        thread: u32,
        inode: INodeNo,
        attr: &mut FileAttr,
        is_cut: bool,
    ) {
        // The kernel makes one such change at a time.
        self.page_cache().with(inode, |cached| cached.unlanded = None);
        if is_cut {
            return self.send_cut(inode, attr.size).await;
        }
        self.correct_size_under_pages(thread, inode, attr.size).await;
        // No program is shown this reply.
        self.page_cache().with(inode, |cached| {
            attr.size = attr.size.max(cached.last_size());
            attr.ctime += Duration::from_nanos(1);
            cached.send_size(attr.size);
            cached.unlanded = Some(Unlanded { thread, mark: attr.ctime });
        });
    }

    /// A probe would never end: the kernel takes no other size until it is done with that of a truncation.
    async fn send_cut(&self, inode: INodeNo, size: u64) {
        let page_cache = self.page_cache();
        let may_grow = page_cache.with(inode, |cached| {
            cached.send_size(size);
            *cached.sizes().start() < size
        });
        // A kernel that grows by this reply zeroes what a fetch has put beyond its old end. So it grows before.
        if let Some(mapping) = self.mappings.get(inode).filter(|_| may_grow == Some(true)) {
            if mapping.has_pages.load(SeqCst) {
                let _has_none = page_cache.invalidate(inode, WHOLE_FILE).await;
            }
            page_cache.lengthen(inode, size).await;
        }
    }

    /// Records a size that is about to be sent, once no earlier one can land after it.
    pub async fn note_size(&self, thread: u32, inode: INodeNo, size: u64) {
        let try_send = |cached: &mut Cached| {
            // A thread that asks again is done with its last reply.
            cached.unlanded.take_if(|it| it.thread == thread && thread != 0);
            if cached.unlanded.is_none() {
                cached.send_size(size);
            }
            cached.unlanded
        };
        while let Some(unlanded) = self.page_cache().with(inode, try_send).flatten() {
            Box::pin(self.await_landing(thread, inode, unlanded)).await;
            self.page_cache().with(inode, |cached| cached.unlanded.take_if(|it| *it == unlanded));
        }
    }

    /// Its thread needs only a core for that, so this may be waited for under any lock of the kernel's.
    async fn await_landing(&self, thread: u32, inode: INodeNo, unlanded: Unlanded) {
        let Some(descriptor) = self.descriptor(thread, inode).await else { return };
        let mark = unlanded.mark.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let is_marked =
            |it: Statx| Duration::new(it.stx_ctime.tv_sec as u64, it.stx_ctime.tv_nsec) == mark;
        let began = Instant::now();
        while self.page_cache().with(inode, |it| it.unlanded) == Some(Some(unlanded))
            && !descriptors::held(&descriptor).map_or(true, is_marked)
            && began.elapsed() < EVICTION_TIMEOUT
        {
            sleep(FIRST_PAUSE).await;
        }
    }

    /// Answers a [`SizeProbe`].
    pub async fn answer_probe(&self, thread: u32, inode: INodeNo) -> Result<Inode, Errno> {
        let attr = self.committed(inode).await?;
        self.note_size(thread, inode, attr.size).await;
        Ok(Inode { attr_for: Duration::ZERO, ..self.inode(&attr) })
    }

    /// Has the kernel's size and pages of a file, if it is open, show at least what `attr` tells of.
    ///
    /// Returns attributes no older than those, whose size is at most the kernel's: during a call that
    /// makes the file longer, Linux 7.3 caps the size in a `stat` at its own.
    pub async fn catch_up(&self, thread: u32, mut attr: Attr) -> Result<Attr, Errno> {
        let Some(mapping) = self.mappings.get(INodeNo(attr.file.0)) else { return Ok(attr) };
        while self.correct_size(thread, &mapping, attr.size).await.is_some_and(|it| it < attr.size)
        {
            attr = self.committed(mapping.inode).await?;
        }
        self.drop_older_pages(&mapping, &attr).await.and(Ok(attr))
    }

    /// Drops the pages that may miss a change of another client's that `attr` tells of, and resizes the twin.
    pub async fn drop_older_pages(&self, mapping: &Mapping, attr: &Attr) -> Result<(), Errno> {
        if let Some(twin) = mapping.twin() {
            twin.catch_up(self.client(), mapping, attr).await?;
        }
        if !self.page_cache().is_stale(mapping.inode, Freshness::Version(attr.version)) {
            return Ok(());
        }
        let version = Freshness::Version(self.client().own_since(attr).await);
        Box::pin(self.page_cache().drop_stale(mapping, version)).await
    }

    /// Makes a change of attributes. If that sets a `size`, the file's twin follows.
    pub async fn around_change(
        &self,
        inode: INodeNo,
        size: Option<u64>,
        change: impl Future<Output = Result<Attr, Errno>>,
    ) -> Result<Attr, Errno> {
        let Some(size) = size else { return change.await };
        // Also if the file is not open. It may be mapped before the cut has landed.
        let mapping = self.mappings.open(inode).await?;
        match mapping.twin() {
            Some(twin) => Box::pin(twin.around_cut(self.client(), &mapping, size, change)).await,
            None => change.await,
        }
    }

    /// Catches up with what other clients commit, until the file is closed. Their syncs wait for that.
    pub async fn keep_up(
        self: Arc<Self>,
        inode: INodeNo,
        mapping: Weak<Mapping>,
        mut seen: u64,
        shard: Acknowledger,
    ) {
        let client = self.client();
        let turn = Arc::default();
        let known = || mapping.upgrade().map(|it| it.known.load(SeqCst));
        shard.acknowledge(seen).await;
        while let Some(known) = known() {
            match self.committed(inode).await {
                Ok(attr) => {
                    seen = attr.version;
                    if client.own_since(&attr).await > known
                        && let Some(mapping) = mapping.upgrade().filter(|it| !it.has_lost_lock())
                    {
                        let _tried_again = self.follow_change(&turn, mapping, known, attr).await;
                    }
                }
                Err(_) => sleep(LONGEST_PAUSE).await,
            }
            shard.acknowledge(seen).await;
        }
    }

    /// Catches up from version `known` with `attr`, and returns once that may be acknowledged.
    ///
    /// Only the twin's pages take stores, so only the twin must be done by then. The inode's own size may follow
    /// later, one `turn` at a time. The kernel refuses it during calls that may be waiting for the writer's mount.
    async fn follow_change(
        self: &Arc<Self>,
        turn: &Arc<tokio::sync::Mutex<()>>,
        mapping: Arc<Mapping>,
        known: u64,
        attr: Attr,
    ) -> Result<(), Errno> {
        let whole = async {
            let turn = turn.clone().lock_owned().await;
            let (volume, mapping, attr) = (self.clone(), mapping.clone(), attr.clone());
            let task = tokio::spawn(async move {
                let (_turn, seen) = (turn, attr.version);
                volume.catch_up(0, attr).await?;
                let _unless_reset = mapping.known.compare_exchange(known, seen, SeqCst, SeqCst);
                Ok(())
            });
            task.await.unwrap_or(Err(Errno::Io))
        };
        tokio::select! {
            biased;
            outcome = whole => return outcome,
            () = mapping.size_frozen() => {}
            () = sleep(LEASE) => {}
        }
        self.drop_older_pages(&mapping, &attr).await
    }

    /// Ends a truncation of ours that has made `cut`: returns once other mounts' pages show it.
    pub async fn announce_cut(
        &self,
        inode: INodeNo,
        cut: &Attr,
        called: tokio::time::Instant,
    ) -> Result<(), Errno> {
        let announce = Box::pin(self.client().announce(cut.file, cut.version, called));
        let mapping = self.mappings.open(inode).await?;
        let before = mapping.known.load(SeqCst);
        let outcome = mapping.with_size_frozen(announce).await;
        let latest_foreign = async || match self.committed(inode).await {
            Ok(attr) => self.client().own_since(&attr).await,
            Err(_) => u64::MAX,
        };
        // The reply will undo the size of a later change that we have caught up with, or are about to.
        if mapping.hold.initialized() && latest_foreign().await > cut.version {
            mapping.known.store(before.min(cut.version).saturating_sub(1), SeqCst);
        }
        outcome.map(drop)
    }

    /// The kernel does not tell which pages it has given up. So each time that we have added more digests than
    /// the node has pages of memory, we ask.
    pub async fn bound_digests(&self) {
        let memory = Meminfo::current().map_or(1 << 34, |it| it.mem_total);
        loop {
            sleep(LONGEST_PAUSE).await;
            let all = self.mappings.all();
            let twins = || all.iter().filter_map(|it| it.twin());
            if twins().map(|it| it.count_recent_pages()).sum::<usize>()
                > memory as usize / page_size()
            {
                for twin in twins() {
                    let _asked_again = twin.forget_evicted_pages().await;
                }
            }
        }
    }

    /// For a `stat` that passes the kernel by.
    pub async fn drop_stale_pages(&self, attr: &Attr) -> Result<(), Errno> {
        self.catch_up(0, attr.clone()).await.map(drop)
    }

    /// Has the kernel hold `size` or a later one, and returns that. `None` if we find no descriptor.
    pub async fn correct_size(
        &self,
        thread: u32,
        mapping: &Arc<Mapping>,
        size: u64,
    ) -> Option<u64> {
        let (page_cache, inode, mut newest) = (self.page_cache(), mapping.inode, size);
        if page_cache.with(inode, |cached| cached.surely_has_size(size)) != Some(false) {
            return Some(size);
        }
        let descriptor = self.descriptor(thread, inode).await?.into();
        let mut probe = SizeProbe { page_cache, mapping, descriptor, pause: FIRST_PAUSE };
        let is_right = |held, newest| (size.min(newest)..=size.max(newest)).contains(&held);
        loop {
            let resizing = mapping.resizing.clone().lock_owned().await;
            let held = probe.observe()?;
            if !is_right(held, newest) {
                newest = self.committed(inode).await.ok()?.size;
            }
            if is_right(held, newest) {
                return Some(held);
            }
            probe.ask(held, resizing).await?;
        }
    }

    /// As [`Self::correct_size`], for a fetch. The kernel takes the size before it waits for pages, so this
    /// returns as soon as that shows. The caller must not wait long: a truncation has the kernel take none.
    pub async fn await_size(self: &Arc<Self>, mapping: &Arc<Mapping>, size: u64) -> Option<()> {
        let (volume, ours) = (self.clone(), mapping.clone());
        let descriptor = self.descriptor(0, mapping.inode).await?;
        let held = || descriptors::held(&descriptor).ok().map(|it| it.stx_size);
        let before = held()?;
        let correction = tokio::spawn(async move {
            // Before it grows by a `stat`, Linux 7.3 waits for its last page, which the caller may hold.
            if before < size {
                volume.page_cache().with(ours.inode, |cached| cached.extend(size));
                volume.page_cache().lengthen(ours.inode, size).await;
            }
            volume.correct_size(0, &ours, size).await
        });
        while held()?.cmp(&size) == before.cmp(&size) && before != size && !correction.is_finished()
        {
            sleep(FIRST_PAUSE).await;
        }
        Some(())
    }

    /// With our own writes. It waits for no other client.
    pub async fn committed(&self, inode: INodeNo) -> Result<Attr, Errno> {
        self.client().committed(&Caller::root(), self.file(inode)).await
    }
}

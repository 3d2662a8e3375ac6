//! The private mount, and the calls by which we change what its kernel holds.
//!
//! Its one directory has every name that is a number. Each is a regular file: a [`Node`].

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use fuser::{BackingId, Filesystem, INodeNo, Notifier, Session};
use hashlink::LruCache;
use parking_lot::Mutex;
use procfs::KernelVersion;
use rustix::fs::{Mode, OFlags, fstatfs, openat};
use rustix::param::page_size;
use shoal_proto::{Errno, HashMap};
use tokio::runtime::Handle;
use tokio::sync::watch;

use super::edits::Span;
use crate::descriptors;
use crate::notify::{self, WHOLE_FILE};

/// The size of a node that has had no page. The kernel asks for no page beyond the size, so it is as large
/// as it can be: a 32-bit program without large-file support could not open a longer file.
pub const UNUSED_SIZE: u64 = i32::MAX as u64;
const MOST_SPARES: usize = 4096;
/// Of how many nodes we keep a descriptor.
const MOST_OPEN: usize = 256;
/// `FUSE_DEV_IOC_BACKING_CLOSE`.
const CLOSE_BACKING: u32 = 0x4004_e502;

/// Before Linux 6.16 a page counts as written back once the kernel has made its own copy of it.
static COPIES_PAGES: LazyLock<bool> =
    LazyLock::new(|| !KernelVersion::current().is_ok_and(|it| it >= KernelVersion::new(6, 16, 0)));

pub struct Nodes {
    root: OwnedFd,
    notifier: Notifier,
    channel: OwnedFd,
    /// That of the mount that programs see.
    main_channel: OwnedFd,
    /// Has the threads for our calls. They wait for requests, which must never wait for the same pool.
    callers: Handle,
    table: Mutex<Table>,
}

struct Table {
    last: u64,
    /// Nodes that have been lent and never used. Most opens map nothing, and so make no node.
    spares: Vec<Backing>,
    /// The file to which each node is lent, by its inode on the main mount.
    lent: HashMap<INodeNo, INodeNo>,
    open: LruCache<INodeNo, Arc<File>>,
}

#[derive(Clone, Copy)]
struct Backing {
    inode: INodeNo,
    /// Its number for the main mount's kernel, which keeps the inode alive.
    id: u32,
}

/// An inode of the private mount, lent to one file.
pub struct Node {
    all: Arc<Nodes>,
    backing: Backing,
    /// The kernel's is this, or less after a fetch that was answered short.
    size: AtomicU64,
    has_pages: AtomicBool,
    /// Whether a program's request is under way for which the kernel has the inode locked.
    is_locked: watch::Sender<bool>,
}

impl Nodes {
    pub fn new(
        session: &Session<impl Filesystem>,
        root: OwnedFd,
        main_channel: OwnedFd,
        callers: Handle,
    ) -> io::Result<Self> {
        let (spares, lent) = Default::default();
        let table = Table { last: INodeNo::ROOT.0, spares, lent, open: LruCache::new(MOST_OPEN) };
        let (notifier, channel) = (session.notifier(), session.as_fd().try_clone_to_owned()?);
        Ok(Self { root, notifier, channel, main_channel, callers, table: table.into() })
    }

    /// Fails if the kernel does not let us pass mappings through. It blocks.
    pub fn add_spare(&self) -> io::Result<()> {
        self.make().map(|it| self.table.lock().spares.push(it))
    }

    fn make(&self) -> io::Result<Backing> {
        let inode = {
            let mut table = self.table.lock();
            table.last += 1;
            INodeNo(table.last)
        };
        let id = BackingId::create_raw(&self.main_channel, self.open(inode)?)?;
        Ok(Backing { inode, id })
    }

    fn open(&self, inode: INodeNo) -> io::Result<File> {
        Ok(openat(&self.root, inode.0.to_string(), OFlags::CLOEXEC, Mode::empty())?.into())
    }

    fn descriptor(&self, inode: INodeNo) -> io::Result<Arc<File>> {
        if let Some(known) = self.table.lock().open.get(&inode) {
            return Ok(known.clone());
        }
        let opened = Arc::new(self.open(inode)?);
        self.table.lock().open.insert(inode, opened.clone());
        Ok(opened)
    }

    pub async fn lend(self: &Arc<Self>, file: INodeNo) -> Result<Node, Errno> {
        let spare = self.table.lock().spares.pop();
        let backing = match spare {
            Some(spare) => spare,
            None => self.call(Self::make).await?,
        };
        self.table.lock().lent.insert(backing.inode, file);
        let (size, has_pages) = (UNUSED_SIZE.into(), false.into());
        Ok(Node { all: self.clone(), backing, size, has_pages, is_locked: Default::default() })
    }

    pub fn borrower(&self, node: INodeNo) -> Option<INodeNo> {
        self.table.lock().lent.get(&node).copied()
    }

    /// Returns once we have begun to serve every request that the kernel has queued by now.
    pub async fn barrier(self: &Arc<Self>) -> Result<(), Errno> {
        self.call(|all| Ok(fstatfs(&all.root).map(drop)?)).await
    }

    async fn call<T: Send + 'static>(
        self: &Arc<Self>,
        call: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Errno> {
        let all = self.clone();
        let outcome = self.callers.spawn_blocking(move || call(&all)).await;
        outcome.map_err(io::Error::other).flatten().map_err(|error| {
            tracing::warn!(%error, "a call on the private mount for mappings has failed");
            Errno::Io
        })
    }

    /// Has the kernel free a node, with its pages. The next open need not wait for a new one.
    fn discard(&self, Backing { inode, id }: Backing) {
        self.table.lock().open.remove(&inode);
        // SAFETY: the command reads one `u32`.
        unsafe { libc::ioctl(self.main_channel.as_raw_fd(), CLOSE_BACKING as _, &raw const id) };
        let _unless_aborted =
            self.notifier.inval_entry(INodeNo::ROOT, inode.0.to_string().as_ref());
        if self.table.lock().spares.is_empty() {
            let _left_to_that_open = self.add_spare();
        }
    }
}

impl Node {
    pub fn backing_id(&self) -> u32 {
        self.backing.id
    }

    pub fn size(&self) -> u64 {
        self.size.load(SeqCst)
    }

    /// Whether the kernel has ever asked for a page.
    pub fn has_pages(&self) -> bool {
        self.has_pages.load(SeqCst)
    }

    pub fn note_fetch(&self) {
        self.has_pages.store(true, SeqCst);
    }

    /// No page changes or goes.
    pub async fn lengthen(&self, size: u64) -> Result<(), Errno> {
        self.size.fetch_max(size, SeqCst);
        self.call(move |all, inode| {
            notify::lengthen(&all.channel, inode, size);
            Ok(())
        })
        .await
    }

    /// Only what lies beyond `size` goes, and is not written back. A truncation would drop every page,
    /// so the kernel gets the size as the answer to a `stat`.
    pub async fn shorten(&self, size: u64) -> Result<(), Errno> {
        self.size.store(size, SeqCst);
        self.call(move |all, inode| {
            let file = all.descriptor(inode)?;
            // A fetch that is answered short meanwhile has the kernel discard that answer.
            while descriptors::held(&file)?.stx_size > size {
                descriptors::refresh(&file)?;
            }
            Ok(())
        })
        .await
    }

    /// Writes the pages back, and drops them. What is on its way into a pinned one is lost.
    pub async fn invalidate(&self, range: Range<u64>) -> Result<(), Errno> {
        self.call(|all, inode| notify::invalidate(&all.notifier, inode, range)).await
    }

    /// Puts bytes into the pages. It makes none dirty, and waits for no write-back that is under way.
    pub async fn store(&self, spans: Vec<Span>) -> Result<(), Errno> {
        self.call(move |all, inode| {
            spans.iter().try_for_each(|it| all.notifier.store(inode, it.offset, &it.bytes))
        })
        .await
    }

    /// What the pages hold.
    pub async fn read(&self, range: Range<u64>) -> Result<Span, Errno> {
        self.call(move |all, inode| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            all.descriptor(inode)?.read_exact_at(&mut bytes, range.start)?;
            Ok(Span { offset: range.start, bytes: Bytes::from(bytes) })
        })
        .await
    }

    /// The parts of `range` of which the kernel has no page. Its length is a power of two.
    pub async fn absent(&self, range: Range<u64>) -> Result<Vec<Range<u64>>, Errno> {
        self.call(|all, inode| absent_pages(&*all.descriptor(inode)?, range)).await
    }

    /// As `sync_file_range`. Returns whether that has waited for our answers, as it does from Linux 6.16 on.
    /// If not, we have at least begun to serve each write-back.
    pub async fn sync_range(&self, range: Range<u64>, flags: u32) -> Result<bool, Errno> {
        let (offset, len) =
            (range.start as i64, (range.end.min(WHOLE_FILE.end) - range.start) as i64);
        self.call(move |all, inode| {
            // A write-back that fails tells the file's own descriptors.
            // SAFETY: the call takes no memory.
            unsafe {
                libc::sync_file_range(all.descriptor(inode)?.as_raw_fd(), offset, len, flags)
            };
            Ok(())
        })
        .await?;
        if !*COPIES_PAGES {
            return Ok(true);
        }
        // Only a sync waits there. It takes the inode's lock, whose holder may be waiting for our caller.
        // But while a holder waits for us the kernel holds no write-back back, and a barrier is enough.
        let mut is_locked = self.is_locked.subscribe();
        tokio::select! {
            biased;
            () = async { drop(is_locked.wait_for(|it| *it).await) } => {}
            synced = self.call(|all, inode| all.descriptor(inode).map(|it| drop(it.sync_data()))) => {
                return synced.and(Ok(true));
            }
        }
        self.all.barrier().await.and(Ok(false))
    }

    /// Serves a program's request, for which the kernel has the inode locked.
    pub async fn while_locked<T>(&self, serve: impl Future<Output = T>) -> T {
        self.is_locked.send_replace(true);
        let served = serve.await;
        self.is_locked.send_replace(false);
        served
    }

    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Nodes, INodeNo) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Errno> {
        let inode = self.backing.inode;
        self.all.call(move |all| call(all, inode)).await
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let (mut table, backing) = (self.all.table.lock(), self.backing);
        table.lent.remove(&backing.inode);
        if !self.has_pages() && self.size() == UNUSED_SIZE && table.spares.len() < MOST_SPARES {
            return table.spares.push(backing);
        }
        let all = self.all.clone();
        self.all.callers.spawn_blocking(move || all.discard(backing));
    }
}

fn absent_pages(file: &File, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    const SYS_CACHESTAT: libc::c_long = 451;
    let (len, mut counts) = (range.end - range.start, [0u64; 5]);
    // SAFETY: the arrays are as long as a `cachestat_range` and a `cachestat`.
    if unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), &[range.start, len], &raw mut counts, 0)
    } != 0
    {
        return Err(io::Error::last_os_error());
    }
    let middle = range.start + len / 2;
    Ok(match counts[0] * page_size() as u64 {
        0 => [range].into(),
        cached if cached >= len => Vec::new(),
        _ => [absent_pages(file, range.start..middle)?, absent_pages(file, middle..range.end)?]
            .concat(),
    })
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn just_the_pages_that_the_kernel_lacks_are_absent() {
        let file = File::from(memfd_create("pages", MemfdFlags::CLOEXEC).unwrap());
        let pages = |first: u64, end: u64| first * page_size() as u64..end * page_size() as u64;
        file.write_all_at(b"!", pages(2, 3).start).unwrap();
        assert_eq!(
            absent_pages(&file, pages(0, 8)).unwrap(),
            [pages(0, 2), pages(3, 4), pages(4, 8)]
        );
    }
}

//! All that the daemon keeps beside its client.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{FileHandle, INodeNo, MountOption};
use parking_lot::Mutex;
use shoal_client::Client;
use shoal_proto::{Caller, Errno, FileId, HashMap};

use crate::Options;
use crate::backlog::Overflow;
use crate::bypass::{Door, Handoffs, Listed};
use crate::caller::Callers;
use crate::fence::Fence;
use crate::files::OpenFile;
use crate::inodes::{self, Inodes};
use crate::listing::OpenDirectory;
use crate::lock_records::LockRecords;
use crate::locks::Waits;
use crate::long_reads::LongReads;
use crate::mappings::Mappings;
use crate::moved::Moves;
use crate::page_cache::PageCache;
use crate::running::RunningPrograms;
use crate::stop::Unsaved;
use crate::threads::Threads;
use crate::twin::Copies;
use crate::users::Users;
use crate::walks::Walks;
use crate::watches::Watches;
use crate::write_calls::WriteCalls;

pub struct Volume {
    /// Set before the first request is taken from the kernel, which may be long after mounting.
    pub client: OnceLock<Client>,
    pub kernel_cache: Duration,
    pub leaves_atimes: bool,
    /// Set once it is mounted.
    pub page_cache: OnceLock<Arc<PageCache>>,
    pub threads: Arc<dyn Threads>,
    pub users: Users,
    /// Set before it is mounted, if there is a disk for it.
    pub overflow: OnceLock<Arc<Overflow>>,
    pub callers: Callers,
    pub inodes: Arc<Mutex<Inodes>>,
    pub moves: Moves,
    pub walks: Walks,
    pub watches: Watches,
    pub files: Handles<OpenFile>,
    pub long_reads: LongReads,
    pub write_calls: WriteCalls,
    pub mappings: Mappings,
    pub copies: Copies,
    pub directories: Handles<tokio::sync::Mutex<OpenDirectory>>,
    pub waits: Waits,
    pub fence: Fence,
    pub lock_records: Arc<LockRecords>,
    pub unsaved: Unsaved,
    pub door: Door,
    pub running: RunningPrograms,
    pub handoffs: Handoffs,
    pub listed: Listed,
}

impl Volume {
    pub fn new(options: &Options, threads: Arc<dyn Threads>) -> Self {
        Self {
            client: OnceLock::new(),
            kernel_cache: options.kernel_cache,
            leaves_atimes: options.flags.contains(&MountOption::NoAtime),
            page_cache: OnceLock::new(),
            threads,
            users: Users::new(options.single_user || !options.allow_other, options.listing_bytes),
            overflow: OnceLock::new(),
            callers: Callers::default(),
            inodes: Arc::default(),
            moves: Moves::default(),
            walks: Walks::default(),
            watches: Watches::default(),
            files: Handles::default(),
            long_reads: LongReads::default(),
            write_calls: WriteCalls::default(),
            mappings: Mappings::default(),
            copies: Copies::default(),
            directories: Handles::default(),
            waits: Waits::default(),
            fence: Fence::default(),
            lock_records: Arc::default(),
            unsaved: Unsaved::default(),
            door: Door::default(),
            running: RunningPrograms::default(),
            handoffs: Handoffs::default(),
            listed: Listed::default(),
        }
    }

    pub fn client(&self) -> &Client {
        self.client.get().expect("nothing is served without a client")
    }

    /// The cache must allow `caller` no more than the servers would.
    pub fn as_servers_see(&self, caller: Caller) -> Caller {
        match caller.is_root() && self.client().session().is_root_squashed() {
            true => caller.squashed(),
            false => caller,
        }
    }

    pub fn page_cache(&self) -> &Arc<PageCache> {
        self.page_cache.get().expect("nothing is served before it is mounted")
    }

    /// A kernel that keeps what it has read would write from old pages. Such a mount is read-only, but
    /// the kernel does not ask us before a remount.
    pub fn check_writable(&self) -> Result<(), Errno> {
        self.kernel_cache.is_zero().then_some(()).ok_or(Errno::NotPermitted)
    }

    pub fn file(&self, inode: INodeNo) -> FileId {
        inodes::plain(inode).unwrap_or_else(|| self.inodes.lock().file(inode))
    }
}

/// What the kernel has open, by the number that we gave it.
pub struct Handles<T> {
    last: AtomicU64,
    open: Mutex<HashMap<FileHandle, Arc<T>>>,
}

impl<T> Default for Handles<T> {
    fn default() -> Self {
        Self { last: AtomicU64::new(0), open: Mutex::default() }
    }
}

impl<T> Handles<T> {
    pub fn insert(&self, item: T) -> FileHandle {
        let handle = FileHandle(self.last.fetch_add(1, Ordering::Relaxed) + 1);
        self.open.lock().insert(handle, Arc::new(item));
        handle
    }

    pub fn get(&self, handle: FileHandle) -> Result<Arc<T>, Errno> {
        self.open.lock().get(&handle).cloned().ok_or(Errno::BadHandle)
    }

    pub fn all(&self) -> Vec<(FileHandle, Arc<T>)> {
        self.open.lock().iter().map(|(handle, item)| (*handle, item.clone())).collect()
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<T>, Errno> {
        self.open.lock().remove(&handle).ok_or(Errno::BadHandle)
    }
}

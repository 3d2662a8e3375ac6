//! Keeps a process that has lost a lock from changing anything on the mount.
//!
//! A lock guards more than its own file: a journal, the names in a directory, whatever a script does
//! under `flock`. So failing the one descriptor is not enough. SQLite would write a journal of stale
//! pages before it met the error, and the next reader would play that back. A process is fenced for
//! as long as it may believe that it has the lock, which is until it unlocks or closes the file. A mapping
//! keeps a `flock` or an open-file lock beyond the `close`, and so keeps the fence.
//!
//! A store through a mapping comes in nobody's name, and perhaps long after. So while a descriptor is
//! open through which a fenced process may have stored, no page of its file is written back.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::{Errno, FileId, SessionId};

use crate::open::{OpenFile, OpenInode};
use crate::superblock::Superblock;
use crate::types::Handle;

const MOST_STRANGERS: usize = 4096;

pub(crate) struct Fence {
    sb: Arc<Superblock>,
    lost: Mutex<LostLocks>,
}

/// The open files whose locks were found lost. Only an eviction adds to them.
#[derive(Default)]
struct LostLocks {
    /// The mount's session when they were found, and whether that had ended.
    as_of: (SessionId, bool),
    /// By the thread that opened each, and by the process that locked it.
    handles: BTreeSet<(u32, Handle)>,
    /// Processes that have inherited none of them.
    strangers: BTreeSet<u32>,
}

impl Fence {
    pub fn new(sb: Arc<Superblock>) -> Self {
        Self { sb, lost: Mutex::default() }
    }

    /// Makes a change on behalf of `thread`, unless the mount is read-only or its process is fenced.
    pub fn change<T>(
        &self,
        thread: u32,
        change: impl Future<Output = Result<T, Errno>>,
    ) -> impl Future<Output = Result<T, Errno>> {
        // Each wrapper would hold a copy of the future, and these are large.
        let change = Box::pin(change);
        async move {
            self.sb.check_writable()?;
            self.unless_fenced(thread, change).await
        }
    }

    /// Makes `call`, or gives `EIO` if the process of `thread` is fenced.
    pub fn unless_fenced<T>(
        &self,
        thread: u32,
        call: impl Future<Output = Result<T, Errno>>,
    ) -> impl Future<Output = Result<T, Errno>> {
        let check = move || async move {
            if self.is_fenced(thread).await { Err(Errno::Io) } else { Ok(()) }
        };
        self.sb.client.change_if(check, call)
    }

    pub async fn is_fenced(&self, thread: u32) -> bool {
        self.sb.processes.has_orphaned_lock(thread).await
            || self.has_lost_locks() && Box::pin(self.holds_lost_lock(thread)).await
    }

    /// Whether a fenced process may have stored into the inode's pages. This must also be asked as a page is
    /// fetched, since by the time of its write-back that process may have let go of the lock.
    pub async fn taints(&self, inode: &OpenInode) -> bool {
        let session = self.sb.client.session();
        let now = SessionId(session.id().0 + u64::from(session.is_ended()));
        let mut is_tainted = false;
        for open in inode.mappable_for_writing() {
            if open.was_judged_before(now) {
                let is_fenced =
                    self.is_fenced(open.opener()).await || self.is_open_to_a_holder(&open).await;
                open.judge(now, is_fenced);
            }
            is_tainted |= open.is_fenced();
        }
        is_tainted
    }

    /// Whether one who has lost a lock has the file open too, whoever has opened it, or may have inherited its mapping.
    async fn is_open_to_a_holder(&self, open: &OpenFile) -> bool {
        let (processes, file) = (&self.sb.processes, open.file().id());
        let may_map = |holder| {
            let is_opener = |it: &u32| processes.is_thread_of(*it, open.opener());
            open.is_only_mapped() && processes.lineage(holder).iter().any(is_opener)
        };
        let holders = BTreeSet::from_iter(self.lost.lock().handles.iter().map(|it| it.0));
        for holder in holders {
            if !processes.has_ended(holder)
                && (may_map(holder)
                    || processes.open_files(holder).await.is_none_or(|it| it.contains(&file)))
                && self.is_fenced(holder).await
            {
                return true;
            }
        }
        false
    }

    /// A child inherits a lock with its descriptor, and a shell leaves the locking to a child. So
    /// whoever has the file open, and descends from its opener or its locker, counts as a holder.
    async fn holds_lost_lock(&self, thread: u32) -> bool {
        self.sb.kernel.await_twin_requests().await;
        let lineage = self.sb.processes.lineage(thread);
        let opens = {
            let lost = self.lost.lock();
            let of = |&id| lost.handles.range((id, Handle(0))..=(id, Handle(u64::MAX)));
            Vec::from_iter(lineage.iter().flat_map(of).filter_map(|it| self.lost_file(it.1)))
        };
        // A look at who has the mapping could wait for a page fault that waits for this.
        if opens.iter().any(|open| open.is_only_mapped()) {
            return true;
        }
        let files = BTreeSet::from_iter(opens.iter().map(|open| open.file().id()));
        let open_files = || self.sb.processes.open_files(thread);
        !files.is_empty() && open_files().await.is_none_or(|it| !it.is_disjoint(&files))
            || self.is_heir(&lineage).await
    }

    /// A daemon, or a job that has outlived its script, no longer descends from those who gave it its lock.
    /// It has the file open, and it and its ancestors have more opens of it than they have made sound handles.
    async fn is_heir(&self, lineage: &[u32]) -> bool {
        let &[thread, process, ..] = lineage else { return false };
        let as_of = match &*self.lost.lock() {
            lost if lost.strangers.contains(&process) => return false,
            lost => lost.as_of,
        };
        let processes = &self.sb.processes;
        let lost = self.sb.files.all().into_iter().filter(|it| it.file().holds_lost_lock());
        let files = BTreeSet::from_iter(lost.map(|open| open.file().id()));
        let mut is_sure = true;
        for file in &files & &processes.open_files(thread).await.unwrap_or_default() {
            // Other threads may open and close the file meanwhile.
            let before = self.sound_handles(lineage, file);
            let opens = processes.count_opens(lineage.to_vec(), file).await;
            let after = self.sound_handles(lineage, file);
            if opens.unwrap_or(1) > before.union(&after).count() {
                return true;
            }
            is_sure &= before == after && opens == Some(after.len());
        }
        let lost = &mut *self.lost.lock();
        if lost.strangers.len() >= MOST_STRANGERS {
            lost.strangers.clear();
        }
        lost.strangers.extend((is_sure && lost.as_of == as_of).then_some(process));
        false
    }

    /// The handles of `file` that one of `lineage` has opened, that have a descriptor, and that have lost no lock.
    fn sound_handles(&self, lineage: &[u32], file: FileId) -> BTreeSet<Handle> {
        let is_kin = |opener| lineage.iter().any(|it| self.sb.processes.is_thread_of(*it, opener));
        let opens = self.sb.files.all().into_iter().filter(|it| it.file().id() == file);
        let sound = opens.filter(|it| !it.file().holds_lost_lock() && !it.is_only_mapped());
        sound.filter(|it| is_kin(it.opener())).map(|it| it.handle()).collect()
    }

    fn has_lost_locks(&self) -> bool {
        let (mut lost, session) = (self.lost.lock(), self.sb.client.session());
        let as_of = (session.id(), session.is_ended());
        if lost.as_of != as_of {
            let files = self.sb.files.all().into_iter().filter(|it| it.file().holds_lost_lock());
            let handles = files.flat_map(|it| it.lock_holders().map(|id| (id, it.handle())));
            *lost = LostLocks { as_of, handles: handles.collect(), strangers: BTreeSet::new() };
        }
        while lost.handles.first().is_some_and(|(_, handle)| self.lost_file(*handle).is_none()) {
            lost.handles.pop_first();
        }
        !lost.handles.is_empty()
    }

    /// A handle that is still open, and still has a lost lock.
    fn lost_file(&self, handle: Handle) -> Option<Arc<OpenFile>> {
        self.sb.files.get(handle).ok().filter(|open| open.file().holds_lost_lock())
    }
}

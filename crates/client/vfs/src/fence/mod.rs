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

mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::{Errno, SessionId};
use tokio::time::sleep;

use self::verdicts::Suspect;
use crate::open::{OpenFile, OpenInode};
use crate::superblock::Superblock;
use crate::types::Handle;

/// How often it is checked whether the mount's earlier daemons still run.
const WATCH_PERIOD: Duration = Duration::from_millis(100);

pub(crate) struct Fence {
    sb: Arc<Superblock>,
    lost: Mutex<LostLocks>,
    /// How many of the mount's earlier daemons still ran when all handles were last judged.
    earlier_daemons: AtomicUsize,
}

/// The open files whose locks were found lost. Only an eviction adds to them.
#[derive(Default)]
struct LostLocks {
    /// The mount's session when they were found, and whether that had ended.
    as_of: (SessionId, bool),
    /// By the thread that opened each, and by the process that locked it.
    handles: BTreeSet<(u32, Handle)>,
}

impl Fence {
    pub fn new(sb: Arc<Superblock>) -> Arc<Self> {
        let earlier = sb.processes.earlier_daemons();
        let fence = Arc::new(Self { sb, lost: Mutex::default(), earlier_daemons: earlier.into() });
        if earlier > 0 {
            tokio::spawn(Self::watch_earlier_daemons(Arc::downgrade(&fence)));
        }
        fence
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
        let (opens, now) = (inode.mappable_for_writing(), self.session_now());
        if self.sb.processes.earlier_daemons() < self.earlier_daemons.load(SeqCst) {
            Box::pin(self.judge_after_a_death(&opens)).await;
        }
        let due = Vec::from_iter(opens.iter().filter(|it| it.was_judged_before(now)).cloned());
        if !due.is_empty() {
            Box::pin(self.judge(&due, Vec::new())).await;
        }
        opens.iter().any(|it| it.is_fenced())
    }

    /// For handles that can store, and were opened before an earlier daemon's death took its locks along.
    pub async fn judge_after_a_death(&self, opens: &[Arc<OpenFile>]) {
        if !opens.is_empty() {
            self.judge(opens, self.sb.processes.orphaned_holders().await).await;
        }
    }

    /// A former holder can store and close its file on the dead mount, all without a request. So it must be found
    /// before that.
    async fn watch_earlier_daemons(fence: Weak<Self>) {
        loop {
            sleep(WATCH_PERIOD).await;
            let Some(fence) = fence.upgrade() else { return };
            let left = fence.sb.processes.earlier_daemons();
            if left < fence.earlier_daemons.load(SeqCst) {
                let all = fence.sb.files.all();
                let inodes = BTreeMap::from_iter(all.iter().map(|it| (it.file().id(), it.inode())));
                let opens = inodes.values().flat_map(|it| it.mappable_for_writing());
                fence.judge_after_a_death(&Vec::from_iter(opens)).await;
                fence.earlier_daemons.store(left, SeqCst);
            }
            if left == 0 {
                return;
            }
        }
    }

    /// `others` may have lost a lock that was not this daemon's.
    async fn judge(&self, opens: &[Arc<OpenFile>], others: Vec<u32>) {
        let (now, mut holders) = (self.session_now(), BTreeSet::from_iter(others));
        if self.has_lost_locks() {
            // This tells which handles only mappings keep.
            self.sb.kernel.await_twin_requests().await;
            holders.extend(self.lost.lock().handles.iter().map(|it| it.0));
        }
        let suspects = Vec::from_iter(opens.iter().map(|it| Suspect {
            opener: it.opener(),
            file: it.file().id(),
            is_only_mapped: move || it.is_only_mapped(),
        }));
        let is_fenced = |thread| self.is_fenced(thread);
        let pass = |index: usize, is_tainted| opens[index].judge(now, is_tainted);
        verdicts::reach(&*self.sb.processes, &suspects, holders, is_fenced, pass).await;
    }

    /// The first whose locks are not lost.
    fn session_now(&self) -> SessionId {
        let session = self.sb.client.session();
        SessionId(session.id().0 + u64::from(session.is_ended()))
    }

    /// A child inherits a lock with its descriptor, and a shell leaves the locking to a child. So
    /// whoever has the file open, and descends from its opener or its locker, counts as a holder.
    /// A thread that is out of sight may have any file open.
    async fn holds_lost_lock(&self, thread: u32) -> bool {
        self.sb.kernel.await_twin_requests().await;
        let lineage = self.sb.processes.lineage(thread);
        let opens = {
            let lost = self.lost.lock();
            let of = |&id| lost.handles.range((id, Handle(0))..=(id, Handle(u64::MAX)));
            Vec::from_iter(lineage.iter().flat_map(of).filter_map(|it| self.lost_file(it.1)))
        };
        if opens.iter().any(|open| open.is_only_mapped()) {
            return true;
        }
        let files = BTreeSet::from_iter(opens.iter().map(|open| open.file().id()));
        let open_files = || self.sb.processes.open_files(thread);
        !files.is_empty() && open_files().await.is_none_or(|it| !it.is_disjoint(&files))
            || self.is_heir(thread).await
    }

    /// A daemon, or a job that has outlived its script, no longer descends from those who gave it its lock.
    /// No answer is remembered: a process can be sent a descriptor, and its id can pass to a holder's child.
    async fn is_heir(&self, thread: u32) -> bool {
        let (processes, mut lost, mut suspects) =
            (&self.sb.processes, BTreeSet::new(), BTreeSet::new());
        for open in self.lost.lock().handles.iter().filter_map(|it| self.lost_file(it.1)) {
            lost.insert(open.file().id());
            // Nothing tells which handle a mapping keeps. It is taken for a lost one if nothing but a mapping
            // keeps that one, or if the file has no other.
            if open.is_only_mapped() || open.inode().has_only_lost_locks() {
                suspects.insert(open.file().id());
            }
        }
        let has_lost_one =
            |all: Vec<Handle>| all.into_iter().any(|it| self.lost_file(it).is_some());
        processes.handles(thread, lost).await.is_none_or(has_lost_one)
            || !suspects.is_empty()
                && processes.mapped_files(thread).await.is_none_or(|it| !it.is_disjoint(&suspects))
    }

    fn has_lost_locks(&self) -> bool {
        let (mut lost, session) = (self.lost.lock(), self.sb.client.session());
        let as_of = (session.id(), session.is_ended());
        if lost.as_of != as_of {
            let files = self.sb.files.all().into_iter().filter(|it| it.file().holds_lost_lock());
            let handles = files.flat_map(|it| it.lock_holders().map(|id| (id, it.handle())));
            *lost = LostLocks { as_of, handles: handles.collect() };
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

//! Keeps a process that has lost a lock from changing anything on the mount.
//!
//! A lock guards more than its own file: a journal, the names in a directory, whatever a script does
//! under `flock`. So failing the one descriptor is not enough. SQLite would write a journal of stale
//! pages before it met the error, and the next reader would play that back. A process is fenced for
//! as long as it may believe that it has the lock, which is until it unlocks or closes the file.
//!
//! A store through a mapping comes in nobody's name, and perhaps long after. So while a descriptor is
//! open through which a fenced process may have stored, no page of its file is written back.

use std::collections::BTreeSet;
use std::fs;
use std::iter::successors;
use std::path::Path;

use fuser::{FileHandle, INodeNo};
use parking_lot::Mutex;
use shoal_proto::{Errno, FileId, SessionId};

use crate::files::OpenFile;
use crate::lock_records::open_files;
use crate::volume::Volume;

const MOST_STRANGERS: usize = 4096;

#[derive(Default)]
pub struct Fence(Mutex<Survey>);

/// The open files whose locks were found lost. Only an eviction adds to them.
#[derive(Default)]
struct Survey {
    /// The mount's session when it was made, and whether that had ended.
    as_of: (SessionId, bool),
    /// By the thread that opened each, and by the process that locked it.
    lost: BTreeSet<(u32, FileHandle)>,
    /// Processes that have inherited none of them.
    strangers: BTreeSet<u32>,
}

impl Volume {
    /// Makes a change on behalf of `thread`, or gives `EIO` if its process is fenced.
    pub async fn unless_fenced<T>(
        &self,
        thread: u32,
        change: impl Future<Output = Result<T, Errno>>,
    ) -> Result<T, Errno> {
        self.client().change_if(|| self.check_fence(thread), change).await
    }

    pub async fn is_fenced(&self, thread: u32) -> bool {
        self.check_fence(thread).await.is_err()
    }

    /// Whether a fenced process may have stored into the file's pages. It must also be asked as a page is
    /// fetched, since by the time of its write-back that process may have let go of the lock.
    pub async fn has_fenced_stores(&self, open: &OpenFile) -> bool {
        let file = open.file.id();
        let Some(mapping) = self.mappings.get(INodeNo(file.0)) else { return false };
        let session = self.client().session();
        let judged_in = SessionId(session.id().0 + u64::from(session.is_ended()));
        let unjudged = Vec::from_iter(mapping.openers.lock().iter().filter_map(|(handle, it)| {
            (it.stores_since.is_some() && it.judged_in < judged_in).then_some((*handle, it.thread))
        }));
        for (handle, thread) in unjudged {
            let is_fenced = self.is_fenced(thread).await || self.is_open_to_a_holder(file).await;
            if let Some(opener) = mapping.openers.lock().get_mut(&handle) {
                (opener.is_fenced, opener.judged_in) = (opener.is_fenced || is_fenced, judged_in);
            }
        }
        mapping.openers.lock().values().any(|opener| opener.is_fenced)
    }

    /// Whether one who has lost a lock has `file` open too, whoever has opened it.
    async fn is_open_to_a_holder(&self, file: FileId) -> bool {
        let holders = BTreeSet::from_iter(self.fence.0.lock().lost.iter().map(|it| it.0));
        for holder in holders {
            let is_alive = move || fs::exists(format!("/proc/{holder}")).unwrap_or(true);
            let has_it = off_thread(move || is_alive() && has_open(holder, &[file].into()));
            if has_it.await.unwrap_or(true) && self.is_fenced(holder).await {
                return true;
            }
        }
        false
    }

    /// A child inherits a lock with its descriptor, and a shell leaves the locking to a child. So
    /// whoever has the file open, and descends from its opener or its locker, counts as a holder.
    async fn check_fence(&self, thread: u32) -> Result<(), Errno> {
        if self.lock_records.has_lost_lock(thread).await {
            return Err(Errno::Io);
        }
        if !self.has_lost_locks() {
            return Ok(());
        }
        self.mappings.await_releases().await;
        let lineage = off_thread(move || lineage(thread)).await?;
        let lost: BTreeSet<FileId> = {
            let survey = self.fence.0.lock();
            let of = |id| survey.lost.range((id, FileHandle(0))..=(id, FileHandle(u64::MAX)));
            lineage.iter().copied().flat_map(of).filter_map(|it| self.lost_lock(it.1)).collect()
        };
        let is_holder = !lost.is_empty() && off_thread(move || has_open(thread, &lost)).await?;
        if is_holder || self.is_heir(lineage).await? { Err(Errno::Io) } else { Ok(()) }
    }

    /// A daemon, or a job that has outlived its script, no longer descends from those who gave it its lock.
    /// It has the file open, though neither it nor an ancestor has opened any handle that is sound.
    async fn is_heir(&self, lineage: Vec<u32>) -> Result<bool, Errno> {
        let Some(&process) = lineage.get(1) else { return Ok(false) };
        if self.fence.0.lock().strangers.contains(&process) {
            return Ok(false);
        }
        let (lost, sound): (Vec<_>, Vec<_>) =
            self.files.all().into_iter().map(|it| it.1).partition(|it| it.file.holds_lost_lock());
        let mut files = BTreeSet::from_iter(lost.iter().map(|open| open.file.id()));
        let openers = sound.iter().map(|open| (open.file.id(), open.opener));
        let openers = Vec::from_iter(openers.filter(|(file, _)| files.contains(file)));
        let (device, as_of) = (self.page_cache().device, self.fence.0.lock().as_of);
        let is_heir = off_thread(move || {
            let is_kin = |opener| lineage.iter().any(|it| is_thread_of(*it, opener));
            openers.iter().filter(|it| is_kin(it.1)).for_each(|(file, _)| _ = files.remove(file));
            open_files(Path::new(&format!("/proc/{}", lineage[0]))).any(|(major, minor, inode)| {
                (major, minor) == device && files.contains(&FileId(inode))
            })
        });
        let is_heir = is_heir.await?;
        let survey = &mut *self.fence.0.lock();
        if survey.strangers.len() >= MOST_STRANGERS {
            survey.strangers.clear();
        }
        survey.strangers.extend((!is_heir && survey.as_of == as_of).then_some(process));
        Ok(is_heir)
    }

    fn has_lost_locks(&self) -> bool {
        let mut survey = self.fence.0.lock();
        let session = self.client().session();
        let as_of = (session.id(), session.is_ended());
        if std::mem::replace(&mut survey.as_of, as_of) != as_of {
            let lost = self.files.all().into_iter().filter(|(_, open)| open.file.holds_lost_lock());
            survey.strangers.clear();
            survey.lost = lost.flat_map(|(it, open)| open.holders().map(|id| (id, it))).collect();
        }
        while survey.lost.first().is_some_and(|(_, handle)| self.lost_lock(*handle).is_none()) {
            survey.lost.pop_first();
        }
        !survey.lost.is_empty()
    }

    /// The file of a handle that is still open, and still has a lost lock.
    fn lost_lock(&self, handle: FileHandle) -> Option<FileId> {
        let open = self.files.get(handle).ok()?;
        open.file.holds_lost_lock().then(|| open.file.id())
    }
}

async fn off_thread<T: Send + 'static>(
    read: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Errno> {
    tokio::task::spawn_blocking(read).await.map_err(|_| Errno::Io)
}

/// A thread, its process, and that one's ancestors.
fn lineage(thread: u32) -> Vec<u32> {
    let field = |id: u32, name| Some(proc_number(format!("/proc/{id}/status"), name)? as u32);
    let processes = successors(field(thread, "Tgid:"), |process| field(*process, "PPid:"));
    [thread].into_iter().chain(processes).filter(|id| *id != 0).collect()
}

fn is_thread_of(process: u32, thread: u32) -> bool {
    Path::new(&format!("/proc/{process}/task/{thread}")).exists()
}

/// Whether a thread has a descriptor for one of `files`, or we may not know.
fn has_open(thread: u32, files: &BTreeSet<FileId>) -> bool {
    let Ok(descriptors) = fs::read_dir(format!("/proc/{thread}/fdinfo")) else { return true };
    let mut inodes = descriptors.filter_map(|it| proc_number(it.ok()?.path(), "ino:")).peekable();
    // Before Linux 5.14 there is no such field.
    inodes.peek().is_none() || inodes.any(|inode| files.contains(&FileId(inode)))
}

/// One field of a file in `/proc`, whose other fields need not be text.
pub fn proc_number(path: impl AsRef<Path>, name: &str) -> Option<u64> {
    let fields = fs::read(path).ok()?;
    let fields = String::from_utf8_lossy(&fields);
    fields.lines().find_map(|line| line.strip_prefix(name))?.trim().parse().ok()
}

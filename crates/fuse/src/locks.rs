//! `flock` and `fcntl` locks. The shards decide who has them. The kernel keeps no record, so
//! ending them on `close`, and ending a wait on a signal, fall to us.

use std::sync::Arc;
use std::time::Duration;

use fuser::{FileHandle, RequestId};
use parking_lot::Mutex;
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::{Errno, FileId, HashMap};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::files::OpenFile;
use crate::volume::Volume;

/// How long a `flock` that is not to block waits all the same. The kernel tells a daemon of a
/// file's last `close` only after that call has returned, so the holder may already believe the
/// lock gone. HDF5 closes, signals its reader, and the reader's open fails if the lock is not free.
const CLOSING_GRACE: Duration = Duration::from_millis(250);
/// How often a lock looks whether the open file that it waits for has been released.
const GLANCE: Duration = Duration::from_millis(1);
/// The last byte of a lock that has no end.
pub const END: u64 = i64::MAX as u64;

/// The requests that block until they have their lock. Dropping a sender interrupts one.
#[derive(Clone, Default)]
pub struct Waits(Arc<Mutex<HashMap<RequestId, oneshot::Sender<()>>>>);

pub struct Wait {
    waits: Waits,
    request: RequestId,
    interrupted: oneshot::Receiver<()>,
}

impl Waits {
    pub fn begin(&self, request: RequestId) -> Wait {
        let (interrupt, interrupted) = oneshot::channel();
        self.0.lock().insert(request, interrupt);
        Wait { waits: self.clone(), request, interrupted }
    }

    /// Any other request runs to its end, as on a local disk.
    pub fn interrupt(&self, request: RequestId) {
        self.0.lock().remove(&request);
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.waits.interrupt(self.request);
    }
}

/// The owners that a `close` has left with locks, and the handle whose release will end those.
///
/// The kernel names such an owner after the address of its open file, which the next open may be
/// given before we are told of the release. A lock taken then would end with the earlier file's.
#[derive(Default)]
pub struct Leftovers(Mutex<HashMap<(FileId, LockFamily, u64), FileHandle>>);

impl Leftovers {
    pub fn note(&self, handle: FileHandle, open: &OpenFile) {
        for &(family, owner) in open.lock_owners.lock().iter() {
            self.0.lock().insert((open.file.id(), family, owner), handle);
        }
    }

    pub fn forget(&self, handle: FileHandle) {
        self.0.lock().retain(|_, closed| *closed != handle);
    }
}

impl Volume {
    pub async fn lock(
        &self,
        handle: FileHandle,
        lock: FileLock,
        wait: Option<Wait>,
    ) -> Result<(), Errno> {
        let (open, began) = (self.files.get(handle)?, Instant::now());
        let owner = (open.file.id(), lock.family, lock.owner);
        let earlier = || self.leftovers.0.lock().get(&owner).copied().filter(|it| *it != handle);
        while let Some(earlier) = earlier() {
            // If no release comes, the owner is a process, and it was its child that closed.
            let may_stay_open = lock.family == LockFamily::Fcntl && self.files.get(earlier).is_ok();
            if may_stay_open && began.elapsed() > CLOSING_GRACE {
                self.leftovers.0.lock().remove(&owner);
                break;
            }
            sleep(GLANCE).await;
        }
        open.lock(lock, wait).await
    }
}

impl OpenFile {
    async fn lock(&self, lock: FileLock, wait: Option<Wait>) -> Result<(), Errno> {
        self.lock_owners.lock().insert((lock.family, lock.owner));
        match wait {
            Some(mut wait) => {
                self.file.lock(lock, async { (&mut wait.interrupted).await.unwrap_or(()) }).await
            }
            None if lock.family == LockFamily::Flock => {
                match self.file.lock(lock, sleep(CLOSING_GRACE)).await {
                    Err(Errno::Interrupted) => Err(Errno::WouldBlock),
                    result => result,
                }
            }
            None => self.file.try_lock(lock).await,
        }
    }

    /// A process that closes any descriptor of a file loses all its `fcntl` locks on it.
    pub async fn end_locks_of(&self, process: u64) -> Result<(), Errno> {
        self.lock_owners.lock().remove(&(LockFamily::Fcntl, process));
        self.unlock(LockFamily::Fcntl, process).await
    }

    /// What is left at the last close belongs to the open file: `flock` and `F_OFD_SETLK` locks.
    pub async fn end_own_locks(&self) -> Result<(), Errno> {
        let owners = std::mem::take(&mut *self.lock_owners.lock());
        let mut result = Ok(());
        for (family, owner) in owners {
            result = result.and(self.unlock(family, owner).await);
        }
        result
    }

    /// Asks no shard unless the owner has a lock.
    async fn unlock(&self, family: LockFamily, owner: u64) -> Result<(), Errno> {
        let mode = LockMode::Unlocked;
        self.file.try_lock(FileLock { family, mode, owner, pid: 0, first: 0, last: END }).await
    }
}

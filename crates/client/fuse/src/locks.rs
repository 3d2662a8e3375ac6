//! `flock` and `fcntl` locks. The shards decide who has them. The kernel keeps no record, so
//! ending them on `close`, and ending a wait on a signal, fall to us.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fuser::RequestId;
use parking_lot::Mutex;
use shoal_proto::lock::{FileLock, HeldLock, LockFamily, LockMode};
use shoal_proto::{Errno, HashMap};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::files::OpenFile;
use crate::threads::blocked_call;

/// How long an open file's lock is waited for, before it is said to stand in the way. The kernel tells
/// a daemon of a file's last `close` only after that call has returned, so the holder may already believe
/// the lock gone. HDF5 closes, signals its reader, and the reader's open fails if the lock is not free.
const CLOSING_GRACE: Duration = Duration::from_millis(250);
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

impl OpenFile {
    pub async fn lock(
        &self,
        thread: u32,
        mut lock: FileLock,
        wait: Option<Wait>,
    ) -> Result<(), Errno> {
        self.locker.store(lock.pid, Relaxed);
        if lock.family == LockFamily::Flock || is_locking_open_file(thread).await {
            lock.pid = 0;
        }
        match wait {
            Some(mut wait) => {
                self.file.lock(lock, async { (&mut wait.interrupted).await.unwrap_or(()) }).await
            }
            None => match self.file.try_lock(lock).await {
                Err(Errno::WouldBlock) if self.test_lock(lock).await?.is_none() => {
                    self.file.try_lock(lock).await
                }
                result => result,
            },
        }
    }

    /// A lock that stands in the way of this one, and is not that of a file which has been closed.
    /// The grace begins at the first answer, so that a failover before that does not use it up.
    pub async fn test_lock(&self, lock: FileLock) -> Result<Option<HeldLock>, Errno> {
        match self.file.test_lock(lock).await? {
            Some(held) if held.lock.pid == 0 => {
                match timeout(CLOSING_GRACE, self.file.await_unlock(lock)).await {
                    Ok(unlocked) => unlocked.and(Ok(None)),
                    Err(_) => self.file.test_lock(lock).await,
                }
            }
            conflict => Ok(conflict),
        }
    }

    /// Those from whom a process may have its locks: see `fence`.
    pub fn holders(&self) -> [u32; 2] {
        [self.opener, self.locker.load(Relaxed)]
    }

    /// A process that closes any descriptor of a file loses all its `fcntl` locks on it. What is
    /// left at the release is the open file's own, `flock` and `F_OFD_SETLK`, and ends with the handle.
    pub async fn end_locks_of(&self, process: u64) -> Result<(), Errno> {
        let (family, mode) = (LockFamily::Fcntl, LockMode::Unlocked);
        self.file
            .try_lock(FileLock { family, mode, owner: process, pid: 0, first: 0, last: END })
            .await
    }
}

/// Whether `thread` is in `F_OFD_SETLK` or `F_OFD_SETLKW`, which the kernel passes on just as it does
/// `F_SETLK` and `F_SETLKW`.
async fn is_locking_open_file(thread: u32) -> bool {
    matches!(
        tokio::task::spawn_blocking(move || blocked_call(thread)).await,
        Ok(Some((libc::SYS_fcntl, [_, command, ..])))
            if matches!(command as i32, libc::F_OFD_SETLK | libc::F_OFD_SETLKW)
    )
}

//! `flock` and `fcntl` locks. The shards decide who has them. The kernel keeps no record, so
//! ending them on `close`, and ending a wait on a signal, fall to us.

use std::sync::Arc;
use std::time::Duration;

use fuser::RequestId;
use parking_lot::Mutex;
use procfs::process::{Process, Syscall};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::{Errno, HashMap};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::files::OpenFile;

/// How long an open file's lock that is not to block waits all the same. The kernel tells a daemon of
/// a file's last `close` only after that call has returned, so the holder may already believe the
/// lock gone. HDF5 closes, signals its reader, and the reader's open fails if the lock is not free.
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
    pub async fn lock(&self, thread: u32, lock: FileLock, wait: Option<Wait>) -> Result<(), Errno> {
        match wait {
            Some(mut wait) => {
                self.file.lock(lock, async { (&mut wait.interrupted).await.unwrap_or(()) }).await
            }
            None if lock.family == LockFamily::Flock => self.lock_with_grace(lock).await,
            None => match self.file.try_lock(lock).await {
                Err(Errno::WouldBlock) if is_locking_open_file(thread).await => {
                    self.lock_with_grace(lock).await
                }
                result => result,
            },
        }
    }

    /// The grace begins at the first refusal, so that a failover before that does not use it up.
    async fn lock_with_grace(&self, lock: FileLock) -> Result<(), Errno> {
        match self.file.lock(lock, async { sleep(CLOSING_GRACE).await }).await {
            Err(Errno::Interrupted) => Err(Errno::WouldBlock),
            result => result,
        }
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

/// Whether `thread` is in `F_OFD_SETLK`, which the kernel passes on just as it does `F_SETLK`.
async fn is_locking_open_file(thread: u32) -> bool {
    let call = tokio::task::spawn_blocking(move || Process::new(thread as i32)?.syscall());
    matches!(
        call.await,
        Ok(Ok(Syscall::Blocked { syscall_number: libc::SYS_fcntl, argument_registers: [_, command, ..], .. }))
            if command as i32 == libc::F_OFD_SETLK
    )
}

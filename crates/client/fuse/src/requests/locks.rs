//! File locks. Only these requests can be interrupted.

use fuser::{LockOwner, ReplyEmpty, ReplyLock, Request, RequestId};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_vfs::Handle;

use super::admission::admit;
use crate::convert::{self, thread};
use crate::dispatch::Dispatcher;
use crate::interrupts::Interrupts;

/// Its readers do not wait out a visit: fuser passes an early interrupt on only once the request's method returns.
pub struct Locks {
    names: Dispatcher,
    interrupts: Interrupts,
}

impl Locks {
    pub fn new(names: Dispatcher) -> Self {
        Self { names, interrupts: Interrupts::default() }
    }

    pub fn set(
        &self,
        request: &Request,
        handle: Handle,
        lock: FileLock,
        blocks: bool,
        reply: ReplyEmpty,
    ) {
        let (thread, interrupted) = (thread(request), self.interrupts.listen(request.request_id()));
        self.names.serve_thread(thread, reply, move |vfs| async move {
            if lock.mode != LockMode::Unlocked {
                admit(thread.id)?;
            }
            vfs.locks.set(thread, handle, lock, blocks, interrupted).await
        });
    }

    pub fn test(&self, request: &Request, handle: Handle, lock: FileLock, reply: ReplyLock) {
        let interrupted = self.interrupts.listen(request.request_id());
        self.names.serve_thread(thread(request), reply, move |vfs| async move {
            vfs.locks.test(handle, lock, interrupted).await
        });
    }

    pub fn interrupt(&self, request: RequestId) {
        self.interrupts.interrupt(request);
    }
}

pub fn range_lock(owner: LockOwner, first: u64, last: u64, lock_type: i32, pid: u32) -> FileLock {
    let mode = convert::lock_mode(lock_type);
    FileLock { family: LockFamily::Fcntl, mode, owner: owner.0, pid, first, last }
}

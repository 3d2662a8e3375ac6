//! Runs a request, and sends its reply.

use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{
    FileAttr, FileHandle, FopenFlags, Generation, ReplyAttr, ReplyCreate, ReplyData, ReplyEmpty,
    ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request,
};
use shoal_proto::lock::FileLock;
use shoal_proto::quota::Statistics;
use shoal_proto::{Caller, Errno, Name};
use tokio::runtime::Handle;

use crate::caller::Thread;
use crate::removed::Walker;
use crate::volume::Volume;
use crate::{convert, locks};

/// File ids are never reused, so one generation is enough.
const GENERATION: Generation = Generation(0);
const BLOCK_BYTES: u32 = 4096;

pub struct Dispatcher {
    pub volume: Arc<Volume>,
    pub runtime: Handle,
}

impl Dispatcher {
    /// Runs `task` on this thread until it first has to wait, and from then on in the runtime. So
    /// what the cache can answer wakes no other thread, and what it cannot holds none.
    pub fn run(&self, task: impl Future<Output = ()> + Send + 'static) {
        let _within = self.runtime.enter();
        let mut task = Box::pin(task);
        if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            // A wake-up before this is not lost: spawning polls the task again.
            self.runtime.spawn(task);
        }
    }

    /// For a request on something open, whose permissions were checked when it was opened.
    pub fn serve<R: Reply, F>(&self, reply: R, work: impl FnOnce(Arc<Volume>) -> F)
    where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
    {
        let (began, work) = (Instant::now(), work(self.volume.clone()));
        self.run(async move {
            reply.send(work.await);
            metrics::histogram!("shoal_request_seconds", "kind" => "fuse").record(began.elapsed());
        });
    }

    /// For a request whose outcome depends on who asks.
    pub fn serve_caller<R: Reply, F>(
        &self,
        request: &Request,
        reply: R,
        work: impl FnOnce(Arc<Volume>, Caller) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
    {
        self.serve_walker(request, reply, |volume, walker| work(volume, walker.caller));
    }

    /// For one that changes the file system.
    pub fn serve_change<R: Reply, F>(
        &self,
        request: &Request,
        reply: R,
        work: impl FnOnce(Arc<Volume>, Walker) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
    {
        self.serve_walker(request, reply, |volume, walker| async move {
            volume.check_writable()?;
            volume.unless_fenced(walker.thread, work(volume.clone(), walker)).await
        });
    }

    /// For one that also depends on what its thread has just looked up.
    pub fn serve_walker<R: Reply, F>(
        &self,
        request: &Request,
        reply: R,
        work: impl FnOnce(Arc<Volume>, Walker) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
    {
        let thread = Thread::of(request);
        let trail = self.volume.walks.take(thread.id);
        self.serve(reply, |volume| async move {
            let caller = volume.callers.identify(&volume.users, thread).await?;
            let caller = Caller { leaves_atimes: volume.leaves_atimes, ..caller };
            let caller = volume.as_servers_see(caller);
            work(volume, Walker { caller, thread: thread.id, trail }).await
        });
    }
}

/// An inode, and how long the kernel may keep its name and its attributes.
pub struct Inode {
    pub attr: FileAttr,
    pub name_for: Duration,
    pub attr_for: Duration,
}

impl Inode {
    /// The kernel may keep nothing.
    pub fn fleeting(attr: FileAttr) -> Self {
        Self { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO }
    }
}

pub struct Opened {
    pub handle: FileHandle,
    pub flags: FopenFlags,
    /// The kernel's number for the file's twin.
    pub backing_id: Option<u32>,
}

/// A caller who gives no buffer is asking how large a one it needs.
pub enum Fitted {
    Size(u32),
    Data(Bytes),
}

/// Gives fuser's reply types one way to be sent.
pub trait Reply: Send + 'static {
    type Answer;

    fn send(self, result: Result<Self::Answer, Errno>);
}

pub fn errno(errno: Errno) -> fuser::Errno {
    fuser::Errno::from_i32(errno.code())
}

macro_rules! replies {
    ($($type:ty: |$reply:ident, $answer:tt: $answer_type:ty| $send:expr;)*) => {$(
        impl Reply for $type {
            type Answer = $answer_type;

            fn send(self, result: Result<Self::Answer, Errno>) {
                match (self, result) {
                    ($reply, Ok($answer)) => $send,
                    (reply, Err(error)) => reply.error(errno(error)),
                }
            }
        }
    )*};
}

replies! {
    ReplyEmpty: |reply, (): ()| reply.ok();
    ReplyData: |reply, bytes: Bytes| reply.data(&bytes);
    fuser::ReplyIoctl: |reply, bytes: Bytes| reply.ioctl(bytes.len() as i32, &bytes);
    ReplyWrite: |reply, count: u32| reply.written(count);
    ReplyLseek: |reply, found: Option<u64>| match found {
        Some(offset) => reply.offset(offset as i64),
        None => reply.error(fuser::Errno::ENXIO),
    };
    ReplyOpen: |reply, opened: Opened| {
        // SAFETY: the twin keeps its number registered with this mount until the handle's release.
        match opened.backing_id.map(|id| ManuallyDrop::new(unsafe { reply.wrap_backing(id) })) {
            Some(twin) => reply.opened_passthrough(opened.handle, opened.flags, &twin),
            None => reply.opened(opened.handle, opened.flags),
        }
    };
    ReplyAttr: |reply, inode: Inode| reply.attr(&inode.attr_for, &inode.attr);
    ReplyEntry: |reply, inode: Inode| {
        reply.entry_with_ttls(&inode.attr_for, &inode.name_for, &inode.attr, GENERATION)
    };
    ReplyCreate: |reply, (inode, opened): (Inode, Opened)| {
        let (Inode { attr, name_for, .. }, Opened { handle, flags, backing_id }) = (inode, opened);
        // SAFETY: as for an open.
        match backing_id.map(|id| ManuallyDrop::new(unsafe { reply.wrap_backing(id) })) {
            Some(twin) => reply.created_passthrough(&name_for, &attr, GENERATION, handle, flags, &twin),
            None => reply.created(&name_for, &attr, GENERATION, handle, flags),
        }
    };
    ReplyXattr: |reply, fitted: Fitted| match fitted {
        Fitted::Size(size) => reply.size(size),
        Fitted::Data(bytes) => reply.data(&bytes),
    };
    ReplyLock: |reply, lock: FileLock| {
        reply.locked(lock.first, lock.last.min(locks::END), convert::lock_type(lock.mode), lock.pid)
    };
    ReplyStatfs: |reply, statistics: Statistics| {
        let Statistics { data, available_bytes, inodes, free_inodes } = statistics;
        let blocks = |bytes| bytes / u64::from(BLOCK_BYTES);
        let (total, free) = (blocks(data.total_bytes), blocks(data.free_bytes));
        let available = blocks(available_bytes);
        let name_bytes = Name::MAX_LEN as u32;
        reply.statfs(total, free, available, inodes, free_inodes, BLOCK_BYTES, name_bytes, BLOCK_BYTES)
    };
}

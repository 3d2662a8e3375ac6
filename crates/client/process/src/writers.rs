//! Follows a thread through a write of several requests.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use shoal_vfs::Thread;
use shoal_vfs::ports::Writer;

use crate::fields::{ThreadStat, unless_gone};
use crate::stack;
use crate::syscall::{self, Registers};
use crate::workers::Workers;

/// A thread that has run this long since its last request is not merely on its way to the next.
const MOST_WORK_BETWEEN_REQUESTS: Duration = Duration::from_millis(100);

/// `is_writing` is given how far the write has come, and may block. A thread of which it cannot tell has not left:
/// to end its write would tear it.
struct Follower<Look> {
    workers: Arc<Workers>,
    thread: Thread,
    is_writing: Arc<Look>,
}

impl<Look> Writer for Follower<Look>
where
    Look: Fn(u64, ThreadStat) -> Option<bool> + Send + Sync + 'static,
{
    fn has_left(&self, offset: u64) -> BoxFuture<'_, bool> {
        let (is_writing, Thread { id, uid, .. }) = (self.is_writing.clone(), self.thread);
        let look = move || match unless_gone(ThreadStat::of(id)).ok()? {
            Some(stat) if !stat.is_ending => is_writing(offset, stat),
            _ => Some(false),
        };
        Box::pin(async move { self.workers.run(uid, look).await == Some(false) })
    }
}

/// For a thread whose write shows as `call`.
pub fn by_registers(workers: Arc<Workers>, thread: Thread, call: Registers) -> Arc<dyn Writer> {
    let is_writing =
        move |_, _| Some(syscall::in_progress(thread.id).ok()?.is_none_or(|it| it == call));
    Arc::new(Follower { workers, thread, is_writing: is_writing.into() })
}

/// For any other thread that is in a write of the mount's.
pub fn by_stack(workers: Arc<Workers>, thread: Thread) -> Arc<dyn Writer> {
    // How far the write had come, and the thread's processor time at the first look since.
    let progress = Mutex::new(None::<(u64, Duration)>);
    let is_writing = move |offset, stat: ThreadStat| {
        // A thread that runs shows no stack, and one that wakes during the look may show a part.
        let look = || stack::read(thread.id).ok();
        let frames = look()?;
        if !frames.is_empty() && !stack::shows_direct_write(&frames) && look()? == frames {
            return Some(false);
        }
        let (now, mut progress) = (stat.processor_time, progress.lock());
        progress.take_if(|it| it.0 != offset);
        Some(now < progress.get_or_insert((offset, now)).1 + MOST_WORK_BETWEEN_REQUESTS)
    };
    Arc::new(Follower { workers, thread, is_writing: is_writing.into() })
}

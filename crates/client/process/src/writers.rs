//! Follows a thread through a write of several requests.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use procfs::process::{Process, StatFlags};
use shoal_vfs::Thread;
use shoal_vfs::ports::Writer;

use crate::stack;
use crate::syscall::{self, Registers};
use crate::workers::Workers;

/// A thread that has run this long since its last request is not merely on its way to the next.
const MOST_WORK_BETWEEN_REQUESTS: Duration = Duration::from_millis(100);

/// `is_writing` is given how far the write has come, and may block. `None` is as good as false.
struct Follower<Look> {
    workers: Arc<Workers>,
    uid: u32,
    is_writing: Arc<Look>,
}

impl<Look: Fn(u64) -> Option<bool> + Send + Sync + 'static> Writer for Follower<Look> {
    fn has_left(&self, offset: u64) -> BoxFuture<'_, bool> {
        let look = self.is_writing.clone();
        Box::pin(
            async move { self.workers.run(self.uid, move || look(offset)).await != Some(true) },
        )
    }
}

/// For a thread whose write shows as `call`.
pub fn by_registers(
    workers: Arc<Workers>,
    Thread { id, uid, .. }: Thread,
    call: Registers,
) -> Arc<dyn Writer> {
    let is_writing = move |_| {
        let is_exiting =
            Process::new(id as i32).ok()?.stat().ok()?.flags & StatFlags::PF_EXITING.bits() != 0;
        Some(!is_exiting && syscall::in_progress(id).ok()?.is_none_or(|it| it == call))
    };
    Arc::new(Follower { workers, uid, is_writing: is_writing.into() })
}

/// For a thread that is asleep in a write of the mount's. `None` if its stack does not show that. This may block.
pub fn by_stack(workers: Arc<Workers>, Thread { id, uid, .. }: Thread) -> Option<Arc<dyn Writer>> {
    // How far the write had come, and the thread's processor time at the first look since.
    let progress = Mutex::new(None::<(u64, Duration)>);
    let is_writing = move |offset| {
        // A thread that runs shows no stack, and one that wakes during the look may show a part.
        let frames = stack::whole(id)?;
        if !frames.is_empty() && !stack::shows_direct_write(&frames) && stack::whole(id)? == frames
        {
            return None;
        }
        let (now, mut progress) = (processor_time(id)?, progress.lock());
        progress.take_if(|it| it.0 != offset);
        Some(now < progress.get_or_insert((offset, now)).1 + MOST_WORK_BETWEEN_REQUESTS)
    };
    stack::shows_direct_write(&stack::whole(id)?).then_some(())?;
    Some(Arc::new(Follower { workers, uid, is_writing: is_writing.into() }))
}

/// `None` if the thread has ended.
fn processor_time(thread: u32) -> Option<Duration> {
    let task = Process::new(thread as i32).and_then(|it| it.task_from_tid(thread as i32)).ok()?;
    let stat = task.stat().ok().filter(|it| it.state != 'Z')?;
    Some(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
}

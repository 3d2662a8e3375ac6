//! Finds the end of a write whose length we could not see.
//!
//! A call has its inode locked from its first request to its last. So we make a call of our own that takes the
//! lock alone, the *barrier*: when its request comes, no write is under way in that file. But whoever waits for
//! the write may hold the lock, as an `fsync` does. So we also look whether the thread has left its call.

use std::ffi::OsStr;
use std::fs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use procfs::process::Process;

use crate::threads::WRITE_FRAMES;

/// The barrier removes this attribute, which no file has. That takes no open, and so breaks no lease.
const BARRIER: &str = "system.shoal.write-barrier";
/// A thread that has run this long since its last request is not merely on its way to the next.
const MOST_WORK_BETWEEN_REQUESTS: Duration = Duration::from_millis(100);

/// Whether a request to remove the attribute `name` is a barrier. It proves the same whoever has sent it.
pub fn is_barrier(name: &OsStr) -> bool {
    name == BARRIER
}

/// The barrier has a thread of its own, as the write that it waits for may need those of the pool.
pub fn send_barrier(descriptor: OwnedFd) {
    let send = move || {
        rustix::fs::removexattr(format!("/proc/self/fd/{}", descriptor.as_raw_fd()), BARRIER)
    };
    if let Err(error) = std::thread::Builder::new().spawn(send) {
        tracing::warn!(%error, "cannot start a thread to find the end of a long write");
    }
}

/// Follows one thread that has been in a write.
#[derive(Clone, Copy)]
pub struct Writer {
    thread: u32,
    /// How far its write had come, and its processor time at our first look since.
    progress: Option<(u64, Duration)>,
}

impl Writer {
    /// `thread` must be asleep in a write of ours. `None` if its stack does not show that. This may block.
    pub fn find(thread: u32) -> Option<Self> {
        shows_write(&stack(thread)?).then_some(Self { thread, progress: None })
    }

    /// `None` once the thread has left the write, which has come as far as `offset`. This may block.
    pub fn follow(self, offset: u64) -> Option<Self> {
        // A thread that runs shows no stack, and one that wakes during the look may show a part.
        let frames = stack(self.thread)?;
        if !frames.is_empty() && !shows_write(&frames) && stack(self.thread)? == frames {
            return None;
        }
        let now = processor_time(self.thread)?;
        let progress @ (_, before) =
            self.progress.filter(|it| it.0 == offset).unwrap_or((offset, now));
        (now < before + MOST_WORK_BETWEEN_REQUESTS)
            .then_some(Self { progress: Some(progress), ..self })
    }
}

/// All of it: under a page fault the write's own frames lie deep.
fn stack(thread: u32) -> Option<String> {
    fs::read_to_string(format!("/proc/{thread}/stack")).ok()
}

/// Not one that still waits for the inode's lock, which is the thread's next.
fn shows_write(frames: &str) -> bool {
    frames.contains(" fuse_direct_io") && WRITE_FRAMES.iter().any(|it| frames.contains(it))
}

/// `None` if the thread has ended.
fn processor_time(thread: u32) -> Option<Duration> {
    let task = Process::new(thread as i32).and_then(|it| it.task_from_tid(thread as i32)).ok()?;
    let stat = task.stat().ok().filter(|it| it.state != 'Z')?;
    Some(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
}

//! What each thread has just looked up.
//!
//! The kernel makes several requests of one system call, and takes it that nothing changes between
//! them. With other clients about, that is not so. A thread's last lookup is all that ties a
//! request to the one before it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_proto::{FileId, HashMap, Name};

/// Above this many, the steps of threads that have presumably exited are dropped.
const MANY_THREADS: usize = 16_384;
/// No request takes this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Walks(Mutex<HashMap<u32, (Step, Instant)>>);

pub struct Step {
    pub dir: FileId,
    pub name: Name,
    pub found: FileId,
}

impl Walks {
    /// The lookup that was this thread's last request, if that is what it was.
    pub fn take(&self, thread: u32) -> Option<Step> {
        self.0.lock().remove(&thread).map(|(step, _)| step)
    }

    pub fn record(&self, thread: u32, step: Step) {
        let mut steps = self.0.lock();
        // Only when the table is about to grow, which keeps the cost of a step constant.
        if steps.len() >= MANY_THREADS && steps.len() == steps.capacity() {
            steps.retain(|_, (_, taken)| taken.elapsed() < ABANDONED_AFTER);
        }
        steps.insert(thread, (step, Instant::now()));
    }
}

impl Step {
    /// Whether the two found one file under two names.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.found == other.found && (self.dir, &self.name) != (other.dir, &other.name)
    }
}

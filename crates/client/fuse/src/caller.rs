//! Who is asking. The kernel sends a thread's id, user and group; the rest is in `/proc`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use procfs::process::{Process, Status};
use shoal_proto::{Caller, HashMap};

/// How long what we have read of a thread is trusted. It bounds the harm of a reused thread id.
const TRUSTED_FOR: Duration = Duration::from_secs(1);
/// How long a request waits to learn its job. A process's environment cannot be read while it is
/// in `execve` or a page fault, either of which may be waiting for this very request.
const JOB_PATIENCE: Duration = Duration::from_millis(5);
const MOST_REMEMBERED: usize = 4096;
const MOST_JOB_BYTES: usize = 32;
const CAP_SETGID: u64 = 1 << 6;

/// What the kernel says of the thread behind a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Thread {
    /// Zero for the kernel itself, and for a thread outside our namespace of process ids.
    pub id: u32,
    pub uid: u32,
    pub gid: u32,
}

/// Completes a [`Thread`] with its supplementary groups and its job.
#[derive(Default)]
pub struct Callers(Mutex<HashMap<Thread, Known>>);

#[derive(Clone)]
struct Known {
    caller: Caller,
    since: Instant,
    /// A thread that may call `setgroups` has its groups read for every request.
    has_fixed_groups: bool,
}

impl Callers {
    pub async fn identify(&self, thread: Thread) -> Caller {
        let known = self.0.lock().get(&thread).filter(|known| known.is_fresh()).cloned();
        match known {
            Some(Known { caller, has_fixed_groups: true, .. }) => caller,
            Some(Known { caller, .. }) => Caller { job: caller.job, ..Known::read(thread).caller },
            None => Box::pin(self.learn(thread)).await,
        }
    }

    async fn learn(&self, thread: Thread) -> Caller {
        let mut known = Known::read(thread);
        let job = tokio::task::spawn_blocking(move || batch_job(thread));
        if let Ok(Ok(Some(job))) = tokio::time::timeout(JOB_PATIENCE, job).await {
            known.caller.job = job;
        }
        let mut all = self.0.lock();
        if all.len() >= MOST_REMEMBERED {
            all.clear();
        }
        all.insert(thread, known.clone());
        known.caller
    }
}

impl Known {
    /// Names the job after the program.
    fn read(thread: Thread) -> Self {
        let mut caller = Caller::new(thread.uid, thread.gid);
        let status = Process::new(thread.id as i32).and_then(|process| process.status()).ok();
        // Root's groups decide nothing.
        let has_fixed_groups = caller.is_root() || !status.as_ref().is_some_and(may_set_groups);
        if let Some(status) = status {
            caller.job = status.name.into();
            if !caller.is_root() {
                caller.groups = status.groups.into();
            }
        }
        Self { caller, since: Instant::now(), has_fixed_groups }
    }

    fn is_fresh(&self) -> bool {
        self.since.elapsed() < TRUSTED_FOR
    }
}

fn may_set_groups(status: &Status) -> bool {
    status.capprm & CAP_SETGID != 0
}

fn batch_job(thread: Thread) -> Option<Bytes> {
    let environment = std::fs::read(format!("/proc/{}/environ", thread.id)).ok()?;
    let mut variables = environment.split(|&byte| byte == 0);
    let job = variables.find_map(|variable| variable.strip_prefix(b"SLURM_JOB_ID="))?;
    Some(job.iter().copied().take(MOST_JOB_BYTES).collect())
}

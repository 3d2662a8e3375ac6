//! Who is asking. The kernel sends a thread's id, user and group; the rest is in `/proc`.

use std::fs::{self, File};
use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::{Caller, Errno, HashMap};
use tokio::time::timeout;

use crate::users::Users;

/// How long what we have read of a thread is trusted. It bounds the harm of a reused thread id.
const TRUSTED_FOR: Duration = Duration::from_secs(1);
/// How long a request waits to learn its job. A process's environment cannot be read while it is
/// in `execve` or a page fault, either of which may be waiting for this very request.
const JOB_TIMEOUT: Duration = Duration::from_millis(5);
const MOST_REMEMBERED: usize = 4096;
const MOST_JOB_BYTES: usize = 32;
const MOST_ENVIRONMENT_BYTES: u64 = 2 << 20;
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
pub struct Callers(Arc<Mutex<HashMap<Thread, Known>>>);

#[derive(Clone)]
struct Known {
    caller: Caller,
    since: Instant,
    /// A thread that may call `setgroups` has its groups read for every request.
    has_fixed_groups: bool,
}

impl Callers {
    pub async fn identify(&self, users: &Users, thread: Thread) -> Result<Caller, Errno> {
        let known = self.0.lock().get(&thread).filter(|known| known.is_fresh()).cloned();
        match known {
            Some(Known { caller, has_fixed_groups: true, .. }) => Ok(caller),
            Some(Known { caller, .. }) => {
                Ok(Caller { job: caller.job, ..Known::read(thread)?.caller })
            }
            None => Box::pin(self.learn(users, thread)).await,
        }
    }

    async fn learn(&self, users: &Users, thread: Thread) -> Result<Caller, Errno> {
        let (known, user, all) = (Known::read(thread)?, users.get(thread.uid), self.0.clone());
        self.remember(thread, known.clone());
        // A job that is learned late still counts for the thread's next requests. On a busy node the
        // ranks of a checkpoint would otherwise be taken for another job.
        let note_job = move || {
            let job = batch_job(thread)?;
            all.lock().get_mut(&thread)?.caller.job = job.clone();
            Some(job)
        };
        let job =
            tokio::spawn(timeout(TRUSTED_FOR, async move { user.run_blocking(note_job).await }));
        Ok(match timeout(JOB_TIMEOUT, job).await {
            Ok(Ok(Ok(Some(job)))) => Caller { job, ..known.caller },
            _ => known.caller,
        })
    }

    fn remember(&self, thread: Thread, known: Known) {
        let mut all = self.0.lock();
        if all.len() >= MOST_REMEMBERED {
            all.clear();
        }
        all.insert(thread, known);
    }
}

impl Known {
    /// Fails rather than leave out a group: a mode may give a group fewer rights than others.
    fn read(thread: Thread) -> Result<Self, Errno> {
        let caller = Caller::new(thread.uid, thread.gid);
        match fs::read(format!("/proc/{}/status", thread.id)) {
            Ok(status) => Self::parse(caller, &status).ok_or(Errno::Io),
            // Root's groups decide nothing, and those of a thread that we cannot see are beyond us.
            Err(error) if caller.is_root() || error.kind() == io::ErrorKind::NotFound => {
                Ok(Self { caller, since: Instant::now(), has_fixed_groups: true })
            }
            Err(_) => Err(Errno::Io),
        }
    }

    /// Names the job after the program. That name is any bytes of the program's choosing, but the
    /// kernel escapes a newline in it.
    fn parse(mut caller: Caller, status: &[u8]) -> Option<Self> {
        let field = |label: &str| {
            status.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(label.as_bytes()))
        };
        let text = |label| str::from_utf8(field(label)?).ok();
        caller.job = String::from_utf8_lossy(field("Name:\t")?).into_owned().into();
        let may_set_groups = u64::from_str_radix(text("CapPrm:\t")?, 16).ok()? & CAP_SETGID != 0;
        if !caller.is_root() {
            let groups = text("Groups:\t")?.split_whitespace().map(|group| group.parse().ok());
            caller.groups = groups.collect::<Option<_>>()?;
        }
        let has_fixed_groups = caller.is_root() || !may_set_groups;
        Some(Self { caller, since: Instant::now(), has_fixed_groups })
    }

    fn is_fresh(&self) -> bool {
        self.since.elapsed() < TRUSTED_FOR
    }
}

fn batch_job(thread: Thread) -> Option<Bytes> {
    let (file, mut environment) =
        (File::open(format!("/proc/{}/environ", thread.id)).ok()?, vec![]);
    file.take(MOST_ENVIRONMENT_BYTES).read_to_end(&mut environment).ok()?;
    let mut variables = environment.split(|&byte| byte == 0);
    let job = variables.find_map(|variable| variable.strip_prefix(b"SLURM_JOB_ID="))?;
    Some(job.iter().copied().take(MOST_JOB_BYTES).collect())
}

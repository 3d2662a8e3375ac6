//! Who is asking. The kernel sends a thread's id, user and group; the rest is in `/proc`.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::thread::CapabilitySet;
use shoal_bypass::message::user_namespace;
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

/// What the kernel says of the thread behind a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Thread {
    /// Zero for the kernel itself, and for a thread outside our namespace of process ids.
    pub id: u32,
    pub uid: u32,
    pub gid: u32,
}

impl Thread {
    pub fn of(request: &fuser::Request) -> Self {
        // The kernel may have no number for the user or the group.
        let [uid, gid] = [request.uid(), request.gid()].map(|id| id.unwrap_or(Caller::NOBODY));
        Self { id: request.pid(), uid, gid }
    }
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
    /// Nothing is remembered of a thread that is gone, as its id may be anybody's next.
    is_gone: bool,
}

/// A thread's `/proc/TID/status`, as it is now.
pub struct Status {
    thread: u32,
    text: Vec<u8>,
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
        if !known.is_gone {
            self.remember(thread, known.clone());
        }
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

impl Status {
    pub fn of(thread: u32) -> io::Result<Self> {
        Ok(Self { thread, text: fs::read(format!("/proc/{thread}/status"))? })
    }

    /// The program's name is any bytes of its choosing, but the kernel escapes a newline in it.
    fn field(&self, label: &str) -> Option<&[u8]> {
        self.text.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(label.as_bytes()))
    }

    fn numbers<All: FromIterator<u32>>(&self, label: &str) -> Option<All> {
        str::from_utf8(self.field(label)?)
            .ok()?
            .split_whitespace()
            .map(|it| it.parse().ok())
            .collect()
    }

    fn capabilities(&self, label: &str) -> Option<CapabilitySet> {
        let bits = u64::from_str_radix(str::from_utf8(self.field(label)?).ok()?, 16).ok()?;
        Some(CapabilitySet::from_bits_retain(bits))
    }

    /// Of several on a line, the last is the one for files.
    fn id(&self, label: &str) -> Option<u32> {
        self.numbers::<Vec<_>>(label)?.pop()
    }

    pub fn process(&self) -> Option<u32> {
        self.id("Tgid:")
    }

    /// Anybody has every capability in a user namespace of their own, so those do not count.
    pub fn is_capable(&self, wanted: CapabilitySet) -> bool {
        self.capabilities("CapEff:\t").is_some_and(|effective| effective.contains(wanted))
            && is_in_our_user_namespace(self.thread)
    }

    /// Whether the kernel would allow this thread all that we and the servers allow `caller`, who goes
    /// by ids alone.
    pub fn has_rights_of(&self, caller: &Caller) -> bool {
        let over_modes =
            CapabilitySet::DAC_OVERRIDE | CapabilitySet::FOWNER | CapabilitySet::FSETID;
        (self.id("Uid:"), self.id("Gid:")) == (Some(caller.uid), Some(caller.gid))
            && match caller.is_root() {
                true => self.is_capable(over_modes),
                false => self.numbers("Groups:").as_ref() == Some(&caller.groups),
            }
    }
}

pub fn is_in_our_user_namespace(thread: u32) -> bool {
    fs::metadata(format!("/proc/{thread}/ns/user")).ok().map(|it| it.ino()) == user_namespace()
}

/// Whether `caller` is root to the servers, and the kernel would not trust its thread with `wanted`.
pub fn is_confined_root(caller: &Caller, thread: u32, wanted: CapabilitySet) -> bool {
    caller.is_root() && !Status::of(thread).is_ok_and(|status| status.is_capable(wanted))
}

/// Who `caller` is in matters of quotas, in which root is never squashed.
pub fn for_quotas(caller: &Caller, thread: u32) -> Result<Caller, Errno> {
    let is_admin = |it: Status| it.id("Uid:") == Some(0) && it.is_capable(CapabilitySet::SYS_ADMIN);
    match Status::of(thread).is_ok_and(is_admin) {
        true => Ok(Caller::root()),
        false if caller.is_root() => Err(Errno::NotPermitted),
        false => Ok(caller.clone()),
    }
}

impl Known {
    /// Fails rather than leave out a group: a mode may give a group fewer rights than others.
    fn read(thread: Thread) -> Result<Self, Errno> {
        let caller = Caller::new(thread.uid, thread.gid);
        match Status::of(thread.id) {
            Ok(status) => Self::parse(caller, &status).ok_or(Errno::Io),
            // Root's groups decide nothing, and those of a thread that we cannot see are beyond us.
            Err(error) if caller.is_root() || error.kind() == io::ErrorKind::NotFound => Ok(Self {
                caller,
                since: Instant::now(),
                has_fixed_groups: true,
                is_gone: thread.id != 0,
            }),
            Err(_) => Err(Errno::Io),
        }
    }

    /// Names the job after the program.
    fn parse(mut caller: Caller, status: &Status) -> Option<Self> {
        caller.job = String::from_utf8_lossy(status.field("Name:\t")?).into_owned().into();
        let may_set_groups = status.capabilities("CapPrm:\t")?.contains(CapabilitySet::SETGID);
        if !caller.is_root() {
            caller.groups = status.numbers("Groups:")?;
        }
        let has_fixed_groups = caller.is_root() || !may_set_groups;
        Some(Self { caller, since: Instant::now(), has_fixed_groups, is_gone: false })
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

//! Where a mount counts a job's bytes, and where it delays a job that is over its limit.
//!
//! A request is delayed only while the kernel holds no lock of a directory for it, or other jobs on the node would
//! wait too. Each call with a path begins with a check of a directory, for which no lock is held. A change
//! through a descriptor has no request before the kernel locks its file, so it gives way to the file's other writers.

use std::time::Duration;

use shoal_proto::jobs::{Counts, Job, Measure};
use shoal_proto::{Caller, Errno};
use tokio::time::sleep;

use crate::killed;
use crate::open::{OpenFile, OpenInode};
use crate::ports::Purpose;
use crate::request::Request;
use crate::superblock::Superblock;
use crate::types::{Handle, Ino, Thread};

/// Waiting calls wake over this long, so that the first ones' use holds back the rest. Were they to wake together, a
/// node's ranks would all pass at once, and then all stand still. A job may save up more than this of its share.
const STAGGER: Duration = Duration::from_millis(40);
const MEASURES: [Measure; 2] = [Measure::Bytes, Measure::Requests];

/// Whose read or write this is.
pub(crate) async fn job(sb: &Superblock, thread: Thread, open: &OpenFile) -> Job {
    if let Some(job) = sb.processes.known_job(thread) {
        return job;
    }
    sb.processes.identify(thread).await.map_or_else(|_| opener(open), |it| Job::from(&it))
}

/// The kernel fetches and writes pages in nobody's name.
pub(crate) fn opener(open: &OpenFile) -> Job {
    Job::from(&open.file().caller())
}

pub(crate) fn count_read(sb: &Superblock, job: Job, bytes: usize) {
    sb.client.meter().count(job, Counts { read_bytes: bytes as u64, ..Counts::default() });
}

pub(crate) fn count_written(sb: &Superblock, job: Job, bytes: usize) {
    sb.client.meter().count(job, Counts { written_bytes: bytes as u64, ..Counts::default() });
}

/// Waits until `job` is within its limit. It fails only for a program that has been killed.
pub(crate) async fn pace(sb: &Superblock, job: &Job, measure: Measure) -> Result<(), Errno> {
    pace_unless(sb, job, measure, || false).await
}

async fn pace_unless(
    sb: &Superblock,
    job: &Job,
    measure: Measure,
    must_go_on: impl Fn() -> bool,
) -> Result<(), Errno> {
    let meter = sb.client.meter();
    while meter.has_limits()
        && let Some(delay) = meter.delay(job, measure)
        && !must_go_on()
    {
        let delay = delay + sb.client.session().env().jitter(STAGGER);
        Box::pin(killed::unless_let_go(sleep(delay))).await?;
    }
    Ok(())
}

/// For a request under the kernel's lock of `inode`, which another job's `write` or `fsync` would wait for. While such a
/// job has the file open to write, the debt is left for a later call. The job's `own` handle may be of its launcher.
async fn pace_under_lock(
    sb: &Superblock,
    job: &Job,
    measure: Measure,
    inode: &OpenInode,
    own: Option<Handle>,
) -> Result<(), Errno> {
    let is_free = |it: &OpenFile| {
        // On a busy node a thread's job may be learned only after its first opens.
        let Caller { uid, gid, .. } = it.file().caller();
        let mut jobs = sb
            .processes
            .known_job(Thread { id: it.opener(), uid, gid })
            .into_iter()
            .chain([opener(it)]);
        Some(it.handle()) != own && !jobs.any(|job| sb.client.meter().is_limited(&job, measure))
    };
    pace_unless(sb, job, measure, || inode.has_writer(is_free)).await
}

/// Whether [`before_write`] is likely to wait.
pub(crate) fn is_in_debt(sb: &Superblock, thread: Thread, handle: Handle) -> bool {
    let meter = sb.client.meter();
    let job =
        || sb.processes.known_job(thread).or_else(|| Some(opener(&*sb.files.get(handle).ok()?)));
    meter.has_limits()
        && job().is_some_and(|job| MEASURES.into_iter().any(|it| meter.delay(&job, it).is_some()))
}

/// Before the first request of a write. Others may be waiting for the rest of the call.
pub(crate) async fn before_write(sb: &Superblock, job: &Job, open: &OpenFile) -> Result<(), Errno> {
    for measure in MEASURES {
        pace_under_lock(sb, job, measure, open.inode(), Some(open.handle())).await?;
    }
    Ok(())
}

/// Before a change of an open file's attributes. A call with a path has had its wait, with no lock held.
pub(crate) async fn before_change(
    sb: &Superblock,
    request: &Request<'_>,
    ino: Ino,
) -> Result<(), Errno> {
    let meter = sb.client.meter();
    if meter.has_limits()
        && request.own.is_none()
        && let job = Job::from(&request.caller)
        && meter.is_limited(&job, Measure::Requests)
        && let Some(inode) = sb.open_inode(ino)
        && !sb.processes.has_path(request.thread.id).await
    {
        Box::pin(pace_under_lock(sb, &job, Measure::Requests, &inode, None)).await?;
    }
    Ok(())
}

/// Before a file lock is taken. Not before one is ended or weakened, for which others may be waiting.
pub(crate) async fn before_lock(
    sb: &Superblock,
    thread: Thread,
    open: &OpenFile,
) -> Result<(), Errno> {
    if sb.client.meter().has_limits() {
        pace(sb, &job(sb, thread, open).await, Measure::Requests).await?;
    }
    Ok(())
}

/// Before the first request of a read.
pub(crate) async fn before_read(sb: &Superblock, job: &Job) -> Result<(), Errno> {
    pace(sb, job, Measure::Bytes).await?;
    pace(sb, job, Measure::Requests).await
}

/// Before a `getattr`.
pub(crate) async fn before_check(sb: &Superblock, request: &Request<'_>) -> Result<(), Errno> {
    let meter = sb.client.meter();
    if !meter.has_limits() || request.own.is_some() {
        return Ok(());
    }
    let job = Job::from(&request.caller);
    let holds_no_lock = async {
        use Purpose::{Access, Chdir, Stat, Walk};
        sb.is_cached() || matches!(request.purpose().await, Walk | Stat | Access | Chdir)
    };
    if meter.delay(&job, Measure::Requests).is_some() && Box::pin(holds_no_lock).await {
        pace(sb, &job, Measure::Requests).await?;
    }
    Ok(())
}

/// Once a `close` has saved and unlocked all. A job that moves each file in one call pays for it here. An exit
/// does not, or each of its files would wait to be let go.
pub(crate) async fn after_close(sb: &Superblock, thread: u32, open: &OpenFile) {
    if sb.client.meter().has_limits() {
        killed::end_saving();
        let is_exit = || sb.processes.is_dying(thread);
        let _is_killed = pace_unless(sb, &opener(open), Measure::Bytes, is_exit).await;
    }
}

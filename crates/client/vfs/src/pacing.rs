//! Where a mount counts a job's bytes, and where it delays a job that is over its limit.
//!
//! A request is delayed only while the kernel holds no lock of a directory for it, or other jobs on the node would
//! wait too. Each call with a path begins with a check of a directory, for which no lock is held.

use shoal_proto::Errno;
use shoal_proto::jobs::{Counts, Job, Measure};
use tokio::time::sleep;

use crate::killed;
use crate::open::OpenFile;
use crate::ports::Purpose;
use crate::request::Request;
use crate::superblock::Superblock;
use crate::types::Thread;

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
    let meter = sb.client.meter();
    while meter.has_limits()
        && let Some(delay) = meter.delay(job, measure)
    {
        Box::pin(killed::unless_let_go(sleep(delay))).await?;
    }
    Ok(())
}

/// Before the first request of a read or a write. Others may be waiting for the rest of the call.
pub(crate) async fn before_transfer(sb: &Superblock, job: &Job) -> Result<(), Errno> {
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

/// Once a `close` has saved and unlocked all. A job that moves each file in one call pays for it here.
pub(crate) async fn after_close(sb: &Superblock, open: &OpenFile) {
    if sb.client.meter().has_limits() {
        killed::end_saving();
        let _is_killed = pace(sb, &opener(open), Measure::Bytes).await;
    }
}

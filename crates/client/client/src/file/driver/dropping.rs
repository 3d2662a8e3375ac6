//! Drops writes that can never be committed, and tells the file's shard, so that other clients' syncs fail too.
//!
//! Invariant: until the shard has logged the loss, the session neither releases nor asks for a write lock on that
//! file. Either would end the lock on the lost bytes, and let a sync pass.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::lock::Releases;
use shoal_proto::meta::{LossReport, Query};
use shoal_proto::timeouts::{CALL_TIMEOUT, RESEND_PERIOD};
use shoal_proto::{Errno, FileId, HashMap};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{ALONE, Common, OpenInode, ShardLink};
use crate::file::loss::Loss;
use crate::file::permit::Permit;

/// The losses that a session's shards have yet to log. They outlast their files' last handles.
#[derive(Default)]
pub struct UnloggedLosses {
    counts: Mutex<HashMap<FileId, usize>>,
    logged: Notify,
}

impl UnloggedLosses {
    pub fn has(&self, file: FileId) -> bool {
        self.counts.lock().contains_key(&file)
    }

    pub async fn await_logging(&self, file: FileId) -> Result<(), Errno> {
        let wait = async {
            loop {
                let logged = self.logged.notified();
                if !self.has(file) {
                    return;
                }
                logged.await;
            }
        };
        timeout(CALL_TIMEOUT, wait).await.or(Err(Errno::TimedOut))
    }

    fn add(&self, file: FileId) {
        *self.counts.lock().entry(file).or_default() += 1;
    }

    fn remove(&self, file: FileId) {
        let mut counts = self.counts.lock();
        if let Some(count @ 2..) = counts.remove(&file) {
            counts.insert(file, count - 1);
        }
        self.logged.notify_waiters();
    }
}

impl Common {
    async fn report(&self, permit: &Permit, report: LossReport) -> Result<(), Errno> {
        let query = Query::ReportLoss { capability: permit.capability, report };
        ShardLink::new(self, None, permit).query(query).await.map(drop)
    }
}

impl OpenInode {
    /// Whether the session has ended. If so, the writes that went with it are counted by now.
    pub fn note_if_ended(&self) -> bool {
        let has_ended = self.connection().session.is_ended();
        if has_ended {
            self.ending.call_once(|| {
                if self.data.is_dirty() {
                    self.losses.note(Loss::Eviction);
                }
            });
        }
        has_ended
    }

    /// Why the unflushed writes can never be committed, if it is not for the end of the session.
    pub fn failure(&self) -> Option<Errno> {
        self.data.failure().filter(|_| !self.note_if_ended())
    }

    /// Leaves any such failure to the handles that are open now, so that the file takes writes again.
    pub async fn write_off(&self) {
        if self.failure().is_none() {
            return;
        }
        let _gate = self.enter(ALONE).await;
        // This commit only gives up the objects.
        if self.failure().is_some() && self.commit_now(None).await.is_err() {
            self.leave_after_loss();
            self.drop_writes();
            self.state.lock().allowance.settle(0);
        }
    }

    pub(super) fn drop_writes(&self) {
        if self.data.is_dirty() && !self.note_if_ended() {
            self.losses.note(Loss::Failure(self.data.failure().unwrap_or(Errno::Io)));
        }
        self.data.discard();
    }

    /// Gives up the write lock by way of the log, lest a commit whose outcome is unknown land over later writes.
    pub(super) fn leave_after_loss(&self) {
        let (common, file) = (Arc::clone(&self.common), self.file);
        // Otherwise the last writer has closed the file, and has done this.
        let Some(permit) = self.writer() else { return };
        common.unlogged_losses.add(file);
        let report = LossReport::Dropped(self.deregister());
        self.connection().runtime.spawn(async move {
            while common.report(&permit, report).await.is_err()
                && !common.connection.session.is_ended()
            {
                sleep(RESEND_PERIOD).await;
            }
            common.unlogged_losses.remove(file);
        });
    }

    /// Tells the shard that a call has reported the file's losses, so that later handles need not. `permit` is
    /// of this session.
    pub async fn report_told(self: Arc<Self>, permit: Permit) -> Result<(), Errno> {
        self.common.unlogged_losses.await_logging(self.file).await?;
        self.common.report(&permit, LossReport::Told).await
    }

    pub(super) fn release(&self, releases: Releases) {
        let is_withheld = self.common.unlogged_losses.has(self.file);
        let releases = if is_withheld { Releases::Pending } else { releases };
        self.connection().session.release(self.file.shard(), releases);
    }
}

//! Which losses a handle's sync or close reports, beyond those that the handle has had itself.
//!
//! An NFS gateway syncs through one descriptor for all of its clients, and nothing tells whose sync it is. So each
//! write of a gateway is saved before it is answered, and no client depends on its sync to hear of a loss.

use std::time::Duration;

use shoal_proto::lock::FileLock;
use shoal_proto::meta::Query;
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Attr, Errno, LostWriters};
use tokio::time::timeout;

use super::{File, HandleState};

/// Long enough for a shard to wait out a silent client's cache lock.
const REPORT_WAIT: Duration = LEASE.saturating_mul(2);

impl File {
    /// Whether a gateway's sync would fail now.
    pub fn has_unsynced_loss(&self) -> bool {
        self.bound().inode.losses.unsynced().is_some()
    }

    /// Its syncs are those of a gateway, whose clients hear of no close.
    pub fn serve_gateway(&mut self) {
        self.is_gateways = true;
    }

    /// Whether its caller must save each write before it answers.
    pub fn is_gateways(&self) -> bool {
        self.is_gateways
    }

    pub(in crate::file) fn note_write(&self) {
        self.state.lock().has_written = true;
    }

    /// Before a sync. A gateway may never close the handle through which it syncs. If that has not written, it has
    /// lost nothing, and goes on as one that is opened now. That cannot be told if the file `may_have_stores`, as
    /// the kernel writes all stores back through any one handle.
    pub async fn renew_for_gateway(&self, may_have_stores: impl Fn() -> bool) {
        if !self.is_gateways || may_have_stores() {
            return;
        }
        Box::pin(self.latest_inode().write_off()).await;
        // The file may have been mapped meanwhile.
        if !may_have_stores() {
            let state = &mut *self.state.lock();
            if !state.has_written {
                // `bound` finds a lost lock again.
                (state.earlier, state.is_evicted) = (state.binding.inode.losses.count(), false);
            }
        }
    }

    /// The last step of a sync's `outcome`: it fails for any loss that is still to be reported.
    pub(in crate::file) async fn tell_by_sync(
        &self,
        outcome: Result<(), Errno>,
    ) -> Result<(), Errno> {
        let inode = self.latest_inode();
        Box::pin(inode.write_off()).await;
        let due = match self.is_gateways {
            true => inode.losses.unsynced(),
            false => inode.losses.untold(),
        };
        let outcome = outcome.and(due.map_or(Ok(()), Err));
        if outcome.is_err() && inode.losses.note_told_by_sync() {
            Box::pin(self.report_told()).await;
        }
        outcome
    }

    /// Spares other clients' later handles a loss that this one reports. A failing call is not held up long for that.
    pub(in crate::file) async fn report_told(&self) {
        let binding = self.bound();
        let report = binding.inode.clone().report_told(binding.permit.clone());
        let _else_told_twice = timeout(REPORT_WAIT, self.client.0.runtime.spawn(report)).await;
    }

    /// Whether `attr` or earlier attributes tell of another client's loss of which this handle did not know.
    pub(in crate::file) fn learn_of_lost_writers(&self, attr: Option<&Attr>) -> bool {
        let HandleState { binding, lost_writers, .. } = &mut *self.state.lock();
        let mut losses = binding.inode.losses.foreign.lock();
        attr.inspect(|it| _ = losses.hear(it));
        losses.tell(lost_writers)
    }

    /// One who has got `lock` from an evicted holder starts from the file as it is, and need not hear of that
    /// holder's writes.
    pub(in crate::file) async fn note_takeover(&self, lock: FileLock, attr: Option<&Attr>) {
        let lost = {
            let HandleState { binding, lost_writers, .. } = &*self.state.lock();
            let mut losses = binding.inode.losses.foreign.lock();
            attr.inspect(|it| _ = losses.hear(it));
            losses.only_one_since(*lost_writers)
        };
        let Some(LostWriters { count, latest: holder }) = lost else { return };
        let (file, caller) = (self.id(), self.caller());
        let query = Query::TakenOver { file, lock, holder };
        if self.client.query(file.shard(), &caller, query).await.is_ok() {
            let known = &mut self.state.lock().lost_writers;
            *known = count.max(*known);
        }
    }

    /// The last step of a close's `outcome`.
    pub async fn tell_by_close(&self, outcome: Result<(), Errno>) -> Result<(), Errno> {
        if outcome.is_err() {
            let inode = self.latest_inode();
            // Or the loss would be noted only later, and pass for another.
            Box::pin(inode.write_off()).await;
            if inode.losses.note_told_by_close() {
                Box::pin(self.report_told()).await;
            }
        }
        outcome
    }
}

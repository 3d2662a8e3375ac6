//! What a session has to do by the clock while it has files open.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shoal_proto::meta::Query;
use shoal_proto::time::{LEASE, WRITER_SILENCE};
use shoal_proto::{Caller, FileId, ShardId, Time};
use tokio::time::{Instant, sleep_until};

use super::inode::OpenInode;
use crate::tenure::Tenure;

pub const TICK: Duration = Duration::from_millis(200);
/// The longest that a write stays unflushed.
const COMMIT_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    Commit(FileId),
    /// The shard has forgotten the `Write` lock, as after a failover.
    Relock(FileId),
    Renew(ShardId),
}

/// When a writer shows that it lives. It may keep no lease, or its renewals may be held up.
struct Signs {
    looked: Time,
    /// The last sign to all shards, or the last time that none was called for.
    quiet_since: Time,
}

impl Signs {
    /// A reader that waits is told at every tick. Other shards are told if they lack our writes for long, or if
    /// we have been stopped: they may have heard that we are silent.
    fn due(&mut self, now: Time, open: &[Arc<OpenInode>]) -> BTreeSet<ShardId> {
        let has_stopped = now - std::mem::replace(&mut self.looked, now) > LEASE;
        let is_due = has_stopped || now - self.quiet_since >= WRITER_SILENCE / 2;
        if is_due || !open.iter().any(|inode| inode.is_unsettled()) {
            self.quiet_since = now;
        }
        let told = open.iter().filter(|it| it.is_recalled() || (is_due && it.is_unsettled()));
        told.map(|inode| inode.file.shard()).collect()
    }
}

/// Runs until the last file is closed. Chores run side by side, so that a shard without a leader
/// costs no lease with the others.
pub async fn keep(tenure: Arc<Tenure>) {
    let mut next_tick = Instant::now() + TICK;
    let mut signs = Signs { looked: tenure.now(), quiet_since: tenure.now() };
    let (mut begun, mut running) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        tokio::select! {
            biased;
            Some(done) = running.next() => {
                begun.remove(&done);
                continue;
            }
            () = sleep_until(next_tick) => next_tick = Instant::now() + TICK,
        }
        let Some(open) = tenure.files.roll_call() else { return };
        if tenure.session.is_ended() {
            return;
        }
        // Unlike a request, a release passes every queue.
        for shard in signs.due(tenure.now(), &open) {
            tenure.session.release(shard, Vec::new());
        }
        let mut chores: Vec<_> = open.iter().filter_map(|inode| due(&tenure, inode)).collect();
        chores.retain(|chore| begun.insert(chore.clone()));
        running.extend(chores.into_iter().map(|chore| Box::pin(run(&tenure, chore))));
    }
}

fn due(tenure: &Tenure, inode: &OpenInode) -> Option<Chore> {
    let (file, shard) = (inode.file, inode.file.shard());
    let dirty_for = inode.dirty_for(tenure.now())?;
    if inode.is_committing() {
        // Most commits are over at once. In a checkpoint they are slow, but one more request for
        // each file would make them slower.
        let is_worth_keeping = dirty_for >= 2 * TICK && !tenure.session.is_in_crowd();
        if !is_worth_keeping && !inode.is_recalled() {
            return None;
        }
    } else if dirty_for >= COMMIT_PERIOD {
        return Some(Chore::Commit(file));
    }
    tenure.with_cache(|cache, now| match cache.holds_write_lock(file) {
        true => (cache.lease_end(shard) < now + 3 * TICK).then_some(Chore::Renew(shard)),
        false => Some(Chore::Relock(file)),
    })
}

/// A chore that fails is simply due again.
async fn run(tenure: &Tenure, chore: Chore) -> Chore {
    match &chore {
        Chore::Commit(file) => {
            if let Some(inode) = tenure.files.get(*file) {
                let _told_to_writers = inode.commit().await;
            }
        }
        Chore::Relock(file) => {
            if let Some(inode) = tenure.files.get(*file) {
                let _due_again = inode.take_write_lock().await;
                tenure.files.unlock_if_closed(tenure, *file);
            }
        }
        Chore::Renew(shard) => {
            drop(tenure.query(*shard, &Caller::root(), Query::Renew { open: Vec::new() }).await)
        }
    }
    chore
}

//! Writes that come in several pieces, as the kernel cuts up a large call.
//!
//! A commit that nobody on this client has asked for waits for their ends, and so does a long write to
//! the same bytes. No wait is for good, as the rest of a call may never come.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::Errno;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::File;
use super::inode::OpenInode;

/// After a wait of this length, those that stand in the way count as ended.
const PATIENCE: Duration = Duration::from_secs(10);

/// Those under way in one file.
#[derive(Default)]
pub struct LongWrites {
    state: Mutex<State>,
    /// Told when one ends, when a commit stops waiting, and when a piece has to ask for its lock.
    pub changed: Notify,
}

#[derive(Default)]
struct State {
    /// Invariant: disjoint.
    ranges: Vec<Range<u64>>,
    /// While commits wait, no other begins. Or they could wait for ever.
    waiting_commits: usize,
}

/// Lasts until it is dropped.
pub struct LongWrite(Arc<OpenInode>, Range<u64>);

impl Drop for LongWrite {
    fn drop(&mut self) {
        let LongWrites { state, changed } = &self.0.long_writes;
        let ranges = &mut state.lock().ranges;
        ranges.retain(|range| *range != self.1);
        changed.notify_waiters();
    }
}

/// Counts as one of [`State::waiting_commits`].
pub struct Between<'a>(&'a LongWrites);

impl Drop for Between<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiting_commits -= 1;
        self.0.changed.notify_waiters();
    }
}

impl File {
    /// Says that the writes of `bytes` which follow are pieces of one.
    pub async fn begin_long_write(&self, bytes: Range<u64>) -> Result<LongWrite, Errno> {
        let inode = self.binding().await?.inode.clone();
        let overlaps = |other: &Range<u64>| other.start < bytes.end && bytes.start < other.end;
        let may_begin = |it: &State| it.waiting_commits == 0 && !it.ranges.iter().any(overlaps);
        inode.await_long_writes(may_begin, |state| state.ranges.push(bytes.clone())).await;
        Ok(LongWrite(inode, bytes))
    }
}

impl OpenInode {
    pub(super) fn has_long_writes(&self) -> bool {
        !self.long_writes.state.lock().ranges.is_empty()
    }

    /// Waits until none is under way, and lets none begin while the result lives. It does not wait while
    /// a piece asks for its lock: the holder may be waiting for this very commit.
    pub(super) async fn between_long_writes(&self) -> Between<'_> {
        self.long_writes.state.lock().waiting_commits += 1;
        let between = Between(&self.long_writes);
        self.await_long_writes(|it| it.ranges.is_empty() || self.is_requesting(), |_| {}).await;
        between
    }

    /// `then` comes in one step with the look that ends the wait.
    async fn await_long_writes(&self, is_over: impl Fn(&State) -> bool, then: impl Fn(&mut State)) {
        let end = Instant::now() + PATIENCE;
        loop {
            let changed = self.long_writes.changed.notified();
            {
                let state = &mut *self.long_writes.state.lock();
                if Instant::now() >= end {
                    state.ranges.clear();
                }
                if Instant::now() >= end || is_over(state) {
                    return then(state);
                }
            }
            let _ = timeout_at(end, changed).await;
        }
    }
}

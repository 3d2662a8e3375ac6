//! Keeps new calls from the kernel's locks while a directory's move needs them.
//!
//! To move a directory, `__d_unalias` only *tries* for the old parent's lock and for the mount's rename
//! lock. While calls queue for either, it is never free. A call walks its path before it queues, and holds
//! no lock then. So its walk waits here, and the queue runs empty.

use shoal_client::Client;
use shoal_proto::timeouts::WATCHER_LIMIT;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::patience::TICK;
use crate::types::Ino;

/// The old parent of each move that the kernel has refused.
#[derive(Default)]
pub struct Gates(watch::Sender<Vec<Ino>>);

/// Opens when it is dropped.
pub struct ClosedGate<'a> {
    gates: &'a Gates,
    dir: Ino,
}

impl Gates {
    pub fn close(&self, dir: Ino) -> ClosedGate<'_> {
        self.0.send_modify(|closed| closed.push(dir));
        ClosedGate { gates: self, dir }
    }

    pub fn are_all_open(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// Before a walk steps through `dir`. A rename takes a lock of the whole mount, so any gate stops it.
    ///
    /// No queue runs empty behind a stalled call, so the walk then goes on. It also waits no longer than a mover.
    pub async fn pass(&self, client: &Client, dir: Ino, is_rename: impl Future<Output = bool>) {
        if self.are_all_open() {
            return;
        }
        let (is_rename, mut closed) = (is_rename.await, self.0.subscribe());
        let is_open = |closed: &Vec<_>| !closed.iter().any(|it| is_rename || *it == dir);
        let end = Instant::now() + WATCHER_LIMIT;
        while !client.is_stalled() && Instant::now() < end {
            if timeout(TICK, closed.wait_for(is_open)).await.is_ok() {
                return;
            }
        }
    }
}

impl Drop for ClosedGate<'_> {
    fn drop(&mut self) {
        self.gates.0.send_modify(|closed| {
            let ours = closed.iter().position(|it| *it == self.dir);
            closed.swap_remove(ours.expect("each closed gate is listed"));
        });
    }
}

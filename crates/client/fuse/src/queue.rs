//! Looks up the names of threads that queue for a directory's lock in the kernel.
//!
//! The kernel changes a directory for one thread at a time, and looks the name up first, under the
//! same lock. It tells us nothing of the threads that wait, but each has just walked into the
//! directory, and `/proc` has its system call. So its lookup can be made while it waits. An exclusive
//! create needs none.
//!
//! This only fills the cache. A wrong or missing guess costs a request, never a wrong answer.

use std::time::Instant;

use futures_util::future::join_all;
use shoal_proto::{Caller, FileId};

use crate::volume::Volume;

impl Volume {
    /// For the thread that has the lock of `dir`, and is about to wait for a shard.
    pub fn look_ahead(&self, caller: &Caller, dir: FileId) {
        let waiting = self.walks.notice_queue(Instant::now(), dir);
        if waiting.is_empty() {
            return;
        }
        let (client, caller) = (self.client().clone(), caller.clone());
        let names = self.threads.wanted_names(self.users.get(caller.uid), waiting);
        tokio::spawn(async move {
            join_all(names.await.iter().map(|name| client.walk(&caller, dir, name))).await;
        });
    }
}

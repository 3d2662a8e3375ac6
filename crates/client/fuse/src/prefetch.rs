//! Makes lookups before the kernel asks for them. `/proc` tells which path a thread's call is about.
//!
//! This only fills the cache. A wrong or missing guess costs a request, never a wrong answer.

use std::time::Instant;

use futures_util::future::join_all;
use shoal_proto::{Caller, FileId, Name};

use crate::threads::{Aim, PathCall};
use crate::volume::Volume;

impl Volume {
    /// For the thread that has the lock of `dir`, and is about to wait for a shard.
    ///
    /// The kernel changes a directory for one thread at a time, and looks the name up first, under
    /// the same lock. It tells us nothing of the threads that wait, but each has just walked into the
    /// directory, so its lookup can be made while it waits.
    pub fn look_ahead(&self, caller: &Caller, dir: FileId) {
        let waiting = self.walks.notice_queue(Instant::now(), dir);
        if waiting.is_empty() {
            return;
        }
        let (client, caller) = (self.client().clone(), caller.clone());
        let calls = self.threads.path_calls(self.users.get(caller.uid), waiting);
        tokio::spawn(async move {
            let changes = calls.await.into_iter().filter(|call| call.aim == Aim::Change);
            let names = Vec::from_iter(changes.filter_map(|call| call.last_name()));
            join_all(names.iter().map(|name| client.walk(&caller, dir, name, false))).await;
        });
    }

    /// For a thread that has just found `dir` under `name`.
    ///
    /// The kernel needs a directory's owner and mode before it tells us what it wants there. Any
    /// lookup in the directory brings them, so the request for them may as well be the next step's.
    pub async fn step_ahead(&self, caller: &Caller, thread: u32, dir: FileId, name: &Name) {
        if self.client().has_access_cached(dir) {
            return;
        }
        let call = self.threads.path_calls(self.users.get(caller.uid), vec![thread]).await.pop();
        if let Some(call @ PathCall { aim: Aim::Look | Aim::Read, .. }) = &call
            && let Some(next) = call.name_after(name)
        {
            let walk = self.client().walk(caller, dir, &next, call.aim == Aim::Read);
            let _cached = Box::pin(walk).await;
        }
    }
}

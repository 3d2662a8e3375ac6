//! Makes lookups before the kernel asks for them. A hint tells which path a thread's call is about.
//!
//! This only fills the cache. A wrong or missing hint costs a request, never a wrong answer.

use futures_util::future::join_all;
use shoal_proto::{Caller, FileId, Name};
use tokio::time::Instant;

use crate::ports::{Intent, PathCall};
use crate::superblock::Superblock;
use crate::types::Thread;

/// For the thread that has the lock of `dir`, and is about to wait for a shard.
///
/// The kernel changes a directory for one thread at a time, and looks the name up first, under
/// the same lock. It tells nothing of the threads that wait, but each has just walked into the
/// directory, so its lookup can be made while it waits.
pub(crate) fn for_waiters(sb: &Superblock, caller: &Caller, dir: FileId) {
    let waiting = sb.lookups.notice_queue(Instant::now(), dir);
    if waiting.is_empty() {
        return;
    }
    let (client, processes, caller) = (sb.client.clone(), sb.processes.clone(), caller.clone());
    tokio::spawn(async move {
        let calls = processes.path_calls(caller.uid, waiting).await;
        let changes = calls.iter().filter(|it| it.intent == Intent::Change);
        let names = Vec::from_iter(changes.filter_map(PathCall::last_name));
        join_all(names.iter().map(|name| client.walk(&caller, dir, name, None))).await;
    });
}

/// For a thread that has just found `dir` under `name`.
///
/// The kernel needs a directory's owner and mode before it tells what it wants there. Any
/// lookup in the directory brings them, so the request for them may as well be the next step's.
pub(crate) async fn next_step(
    sb: &Superblock,
    caller: &Caller,
    thread: Thread,
    dir: FileId,
    name: &Name,
) {
    if sb.client.has_access_cached(dir) {
        return;
    }
    let call = sb.processes.path_call(thread).await;
    if let Some(call @ PathCall { intent: Intent::Look | Intent::Open(_), .. }) = &call
        && let Some(next) = call.name_after(name)
    {
        let _cached = Box::pin(sb.client.walk(caller, dir, &next, call.intent.rights())).await;
    }
}

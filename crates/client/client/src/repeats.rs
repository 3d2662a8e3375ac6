//! Lets the ranks of a node that all make the same change share one request.
//!
//! If a change is made twice at one instant, the second does nothing, and its answer follows from
//! the first's. So it need be neither sent nor logged.

use std::future::ready;
use std::pin::pin;

use bytes::Bytes;
use shoal_proto::meta::{Answer, Change, Node, SetAttr};
use shoal_proto::{Caller, Errno, Kind, Rights, codec, mark};

use crate::Client;

impl Client {
    /// Has `send` make the change, unless the cache or an equal change of the same user answers it.
    pub(crate) async fn share_change<F: Future<Output = Result<Answer, Errno>>>(
        &self,
        caller: &Caller,
        change: &Change,
        send: impl FnOnce() -> F,
    ) -> Result<Answer, Errno> {
        let cached = || self.refusal_by_cache(caller, change).map(Err);
        if let Some(refused) = cached() {
            return refused;
        }
        if !is_idempotent(change) {
            return Box::pin(send()).await;
        }
        let mut own = None;
        let shared = {
            let ask = pin!(async { repeated(change, own.insert(send().await)) });
            // Nearly all changes are of different names, and would wait for company in vain.
            let (key, boarding) = ((caller.clone(), codec::encode(change)), ready(()));
            self.0.changes.share(key, cached, boarding, ask).await
        };
        own.unwrap_or_else(|| {
            mark!("a change was answered by an equal one");
            shared
        })
    }

    fn refusal_by_cache(&self, caller: &Caller, change: &Change) -> Option<Errno> {
        let (dir, name) = change.name()?;
        let found = self.peek(|cache, now| cache.lookup(now, dir, name))?;
        let errno = match (change, found.entry) {
            (Change::Create { .. } | Change::Link { .. }, Some(_)) => Errno::Exists,
            (Change::Unlink { .. } | Change::RemoveDir { .. }, None) => Errno::NotFound,
            _ => return None,
        };
        found.dir.access.check(Kind::Directory, caller, Rights::EXECUTE).err().or(Some(errno))
    }
}

fn is_idempotent(change: &Change) -> bool {
    match change {
        // The new mode may forbid a second truncation.
        Change::SetAttr { set: SetAttr { size, mode, .. }, .. } => size.is_none() || mode.is_none(),
        Change::Create { .. }
        | Change::Link { .. }
        | Change::Unlink { .. }
        | Change::RemoveDir { .. } => true,
        _ => false,
    }
}

/// What an idempotent change comes to, right after an equal one has come to `first`.
fn repeated(change: &Change, first: &Result<Answer, Errno>) -> Result<Answer, Errno> {
    match (change, first) {
        (Change::Create { .. } | Change::Link { .. }, Ok(_)) => Err(Errno::Exists),
        (Change::Unlink { .. } | Change::RemoveDir { .. }, Ok(_)) => Err(Errno::NotFound),
        // The compaction is the first caller's.
        (_, Ok(Answer::Truncated { attr, .. })) => {
            Ok(Answer::Node(Node::new(attr.clone(), Bytes::new())))
        }
        _ => first.clone(),
    }
}

//! Lets the ranks of a node that all make the same change share one request.
//!
//! If a change is made twice at one instant, the second does nothing, and its answer follows from
//! the first's. So it need be neither sent nor logged.

use std::hash::BuildHasher;
use std::mem::discriminant;

use bytes::Bytes;
use foldhash::fast::FixedState;
use shoal_proto::meta::{Answer, Change, Node, SetAttr};
use shoal_proto::{Caller, Errno, Kind, Rights, codec, mark};
use tokio::task::yield_now;

use crate::Client;
use crate::flight::Seat;

impl Client {
    /// Has `send` make the change, unless the cache or an equal change of the same user answers it.
    pub(crate) async fn share_change<F: Future<Output = Result<Answer, Errno>>>(
        &self,
        caller: &Caller,
        change: &Change,
        send: impl FnOnce() -> F,
    ) -> Result<Answer, Errno> {
        if let Some(errno) = self.refusal_by_cache(caller, change) {
            return Err(errno);
        }
        // Nearly all changes are of different names. One that is alone pays only for a number in a table.
        let _until_answered =
            match fingerprint(caller, change).map(|it| self.0.first_changes.board(&it)) {
                Some(Seat::Passenger { answer, .. }) => {
                    let _over = answer.await;
                    return Box::pin(self.repeat(caller, change, send)).await;
                }
                alone => alone,
            };
        send().await
    }

    /// The answer to the first change came too early for those who have waited behind it, so unless it
    /// left what they need in the cache, they share a second.
    async fn repeat<F: Future<Output = Result<Answer, Errno>>>(
        &self,
        caller: &Caller,
        change: &Change,
        send: impl FnOnce() -> F,
    ) -> Result<Answer, Errno> {
        let cached = || self.refusal_by_cache(caller, change).map(Err);
        if let Some(refused) = cached() {
            return refused;
        }
        let mut own = None;
        let ask = async { repeated(change, own.insert(send().await)) };
        let key = (caller.clone(), codec::encode(change));
        let shared = self.0.repeats.share(key, cached, yield_now(), ask).await;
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

/// The same for equal changes of one user, and seldom for others. `None` unless it is idempotent.
fn fingerprint(caller: &Caller, change: &Change) -> Option<u64> {
    let (file, name) = match change {
        // The new mode may forbid a second truncation.
        Change::SetAttr { set: SetAttr { size: Some(_), mode: Some(_), .. }, .. } => return None,
        Change::SetAttr { file, .. } => (file, None),
        Change::Create { dir, name, .. }
        | Change::Link { dir, name, .. }
        | Change::Unlink { dir, name }
        | Change::RemoveDir { dir, name, .. } => (dir, Some(name)),
        _ => return None,
    };
    Some(FixedState::default().hash_one((caller.uid, discriminant(change), file, name)))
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

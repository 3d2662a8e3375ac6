//! The way from an open file to its shard.

use std::ops::Range;
use std::sync::Arc;

use shoal_file_data::{Link, SegmentPage};
use shoal_proto::meta::{Answer, Change, Commit, Committed, Node, Query};
use shoal_proto::quota::BytesLeft;
use shoal_proto::{Caller, Capability, Errno, Rights};

use super::author::Clearing;
use crate::request::{errno, unpack};
use crate::session_state::SessionState;

/// What one open was allowed, and the session in which that holds.
#[derive(Clone)]
pub struct Permit {
    pub session_state: Arc<SessionState>,
    pub caller: Caller,
    /// What a commit in the name of `caller` does to the setuid and setgid bits.
    pub(super) clearing: Clearing,
    pub capability: Capability,
    /// Set in the copy with which a close commits, which then deregisters the session as well.
    pub is_closing: bool,
}

impl Permit {
    pub fn new(session_state: Arc<SessionState>, caller: Caller, capability: Capability) -> Self {
        let clearing = if caller.is_root() { Clearing::Nothing } else { Clearing::AsOpener };
        Self { session_state, caller, clearing, capability, is_closing: false }
    }

    /// What opens the file again with these rights, in any session of the client's.
    pub fn reopening(&self) -> Query {
        Query::Reopen { capability: self.capability, of: self.session_state.session.id() }
    }

    pub fn may_write(&self) -> bool {
        self.capability.rights.contains(Rights::WRITE)
    }

    pub async fn query(&self, query: Query) -> Result<Answer, Errno> {
        self.session_state
            .query(self.capability.file.shard(), &self.caller, query)
            .await
            .map_err(errno)
    }

    pub async fn change(&self, change: Change) -> Result<Answer, Errno> {
        self.session_state
            .change(self.capability.file.shard(), &self.caller, &change)
            .await
            .map_err(errno)
    }

    /// The file as last committed, if the cache has it. A shard lets us cache an inode only while
    /// nobody else has a write lock on it.
    pub fn cached(&self) -> Option<Node> {
        self.session_state.use_cache(|cache, now| cache.open_file(now, self.capability.file))
    }

    /// The file, with all that other sessions have written and a read of `bytes` would show.
    pub async fn flushed(&self, bytes: Range<u64>) -> Result<Node, Errno> {
        let capability = self.capability;
        match self.cached() {
            Some(node) => Ok(node),
            None => {
                let answer = Box::pin(self.query(Query::Flush { capability, bytes })).await?;
                unpack!(answer, Node(node) => node)
            }
        }
    }
}

impl Link for Permit {
    fn capability(&self) -> Capability {
        self.capability
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        let query = Query::Segments { capability: self.capability, first, count };
        unpack!(self.query(query).await?, Segments { attr, segments, next } => {
            SegmentPage { attr, segments, next }
        })
    }

    async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
        let open = self.session_state.files.get(self.capability.file);
        let token = open.as_ref().map(|open| open.token()).unwrap_or_default();
        // A compaction may come before the writes, to make room for them.
        let (writes, is_last) = (commit.writes(), self.is_closing && commit.writes());
        let change = Change::Commit { capability: self.capability, commit, token, is_last };
        // Root's commit leaves a setuid bit, so it must not carry another user's bytes.
        let writer = open.as_ref().and_then(|open| open.writer());
        let author = writer.as_ref().filter(|it| it.clearing > self.clearing).unwrap_or(self);
        let settled = open.as_ref().map(|open| open.settled()).unwrap_or_default();
        let (left, committed) = match author.change(change).await? {
            Answer::CommittedUnderQuota(committed, left) => (left, committed),
            Answer::Committed(committed) => (BytesLeft::of_owner(committed.room), committed),
            _ => return Err(Errno::Io),
        };
        self.session_state.files.note(self.session_state.now(), &committed.attr);
        open.iter().filter(|_| writes).for_each(|open| open.set_room(left, settled));
        // At once, since the close may be cancelled while it compacts.
        if let Some(open) = open.filter(|_| is_last) {
            open.deregister(&self.session_state);
        }
        Ok(committed)
    }
}

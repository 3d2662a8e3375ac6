//! Sends one call's queries and commits to the file's shard.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shoal_file_data::{Link, SegmentPage};
use shoal_proto::level::Level;
use shoal_proto::lock::Generation;
use shoal_proto::meta::{Answer, Change, Commit, Committed, Node, Query};
use shoal_proto::quota::BytesLeft;
use shoal_proto::{Capability, Errno};
use tokio::time::Instant;

use super::{Common, OpenInode};
use crate::connection::{errno, unpack};
use crate::file::permit::Permit;

/// The way from one call to a file's shard.
#[derive(Clone, Copy)]
pub struct ShardLink<'a> {
    pub(super) common: &'a Common,
    /// `None` for the compaction of a file that is not open.
    pub(super) inode: Option<&'a OpenInode>,
    pub(super) permit: &'a Permit,
    /// When the call began, if that was before it came to this client.
    pub began: Option<Instant>,
    pub(super) closing: Option<&'a Closing>,
    /// Its reads show the file [at rest](Query::AtRest).
    pub(super) at_rest: Option<AtRest>,
}

#[derive(Clone, Copy)]
pub struct AtRest {
    pub awaits_silent: bool,
}

/// Has a commit deregister the session as well.
pub(super) struct Closing {
    /// The delegation that it also returns.
    pub returns: Option<Generation>,
    pub has_landed: AtomicBool,
}

impl<'a> ShardLink<'a> {
    pub fn new(common: &'a Common, inode: Option<&'a OpenInode>, permit: &'a Permit) -> Self {
        Self { common, inode, permit, began: None, closing: None, at_rest: None }
    }

    pub fn showing(self, at_rest: Option<AtRest>) -> Self {
        Self { at_rest, ..self }
    }

    pub async fn query(self, query: Query) -> Result<Answer, Errno> {
        let Permit { capability, caller, .. } = self.permit;
        self.common.connection.query(capability.file.shard(), caller, query).await.map_err(errno)
    }

    async fn page(self, query: Query) -> Result<SegmentPage, Errno> {
        unpack!(self.query(query).await?, Segments { attr, segments, next } => {
            SegmentPage { attr, segments, next }
        })
    }

    /// `None` if the extents do not fit in one answer.
    async fn whole_page(self, query: Query) -> Result<Option<SegmentPage>, Errno> {
        match self.page(query).await {
            Err(Errno::TooLarge) => Ok(None),
            page => page.map(Some),
        }
    }

    /// The file as last committed, if the cache has it. A shard lets us cache an inode only while
    /// nobody else has a write lock on it.
    pub fn cached(self) -> Option<Node> {
        self.common.connection.use_cache(|cache, now| cache.open_file(now, self.capability().file))
    }

    /// The file, with all that other sessions have written and a read of `bytes` would show.
    pub async fn flushed(self, bytes: Range<u64>) -> Result<Node, Errno> {
        if let Some(node) = self.cached() {
            return Ok(node);
        }
        let query = Query::Flush { capability: self.capability(), bytes };
        unpack!(Box::pin(self.query(query)).await?, Node(node) => node)
    }
}

impl Link for ShardLink<'_> {
    fn capability(&self) -> Capability {
        self.permit.capability
    }

    fn called(&self) -> Instant {
        self.began.unwrap_or_else(Instant::now)
    }

    async fn check_clock(&self) {
        let (connection, sent) = (&self.common.connection, self.common.connection.now());
        if connection.session.map().has_level(Level::SIX)
            && let Ok(Answer::Time(told)) = Box::pin(self.query(Query::Time)).await
        {
            connection.data.hear_time(told, sent);
        }
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        self.page(Query::Segments { capability: self.capability(), first, count }).await
    }

    async fn extents(&self, bytes: Range<u64>) -> Result<Option<SegmentPage>, Errno> {
        self.whole_page(Query::Extents { capability: self.capability(), bytes }).await
    }

    async fn at_rest(&self, bytes: Range<u64>) -> Result<Option<SegmentPage>, Errno> {
        let Some(AtRest { awaits_silent }) = self.at_rest.filter(|_| !bytes.is_empty()) else {
            return Ok(None);
        };
        let (file, read) = (self.capability().file, Some((self.capability(), bytes)));
        Box::pin(self.whole_page(Query::AtRest { file, read, awaits_silent })).await
    }

    async fn commit(&self, mut commit: Commit) -> Result<Committed, Errno> {
        let (connection, capability) = (&self.common.connection, self.capability());
        let (token, settled, author) = self.inode.map_or_else(Default::default, |inode| {
            let state = inode.state.lock();
            // Root's commit leaves a setuid bit, so it must not carry another user's bytes.
            let author = state.permit().filter(|it| it.clearing > self.permit.clearing);
            (state.write_lock.token(), state.allowance.settled(), author.cloned())
        });
        // A compaction may come before the writes, to make room for them.
        let (writes, closing) = (commit.writes(), self.closing.filter(|_| commit.writes()));
        commit.returns = closing.and_then(|it| it.returns);
        commit.written_at.take_if(|_| !connection.session.map().has_level(Level::SIX));
        let change = Change::Commit { capability, commit, token, is_last: closing.is_some() };
        let caller = &author.as_ref().unwrap_or(self.permit).caller;
        let sent = connection.now();
        let answer = connection.change(capability.file.shard(), caller, &change).await;
        let (left, committed) = match answer.map_err(errno)? {
            Answer::CommittedUnderQuota(committed, left) => (left, committed),
            Answer::Committed(committed) => (BytesLeft::default(), committed),
            _ => return Err(Errno::Io),
        };
        self.common.latest.lock().note(connection.now(), committed.attr.clone());
        if let Some(inode) = self.inode.filter(|_| writes) {
            connection.data.hear_time(committed.attr.changed, sent);
            inode.state.lock().on_committed(committed.attr.version, left, settled);
            // At once, since the close may be cancelled while it compacts.
            if let Some(closing) = closing {
                closing.has_landed.store(true, Relaxed);
                inode.deregister();
            }
        }
        Ok(committed)
    }
}

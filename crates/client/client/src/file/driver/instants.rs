//! Has a read or a `stat` show a file as of one instant.
//!
//! Invariant: a call shows only a state that the file has had. Writers commit in any order, so a version may have a
//! write and lack one that returned before it. A version is such a state only at the instant when its shard found
//! nothing unflushed in the bytes that the call shows. A later version, or a later write of ours, may follow another
//! client's next write. So a call that is *overtaken* by either must look again.

use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use shoal_proto::Errno;
use shoal_proto::level::Level;
use shoal_proto::lock::{Ahead, Generation, Stamp, WHOLE_FILE};

use super::link::AtRest;
use super::{OpenInode, ShardLink, Span};

impl OpenInode {
    /// For an answer with this `version`, to a question before which the session had begun so many `writes`.
    pub fn has_overtaken(&self, writes: u64, version: u64) -> bool {
        self.state.lock().last_write() > writes || *self.data.versions().start() > version
    }

    /// `Some` while no other client can have unflushed writes in `bytes`. Two that are equal show that none has had any.
    pub fn tenure(&self, bytes: &Range<u64>) -> Option<(Generation, Stamp)> {
        self.state.lock().write_lock.tenure(bytes)
    }

    /// Has `look` see `bytes` as of one instant. `flush` has other clients commit what they have written there,
    /// brings the file's data up to the shard's answer, and gives its version.
    ///
    /// A writer that is overtaken takes the write lock. It may be within a long write, which a recall would wait for.
    pub async fn look_past_writers<T, F: Future<Output = Result<T, Errno>>>(
        &self,
        by: ShardLink<'_>,
        bytes: Range<u64>,
        flush: impl Future<Output = Result<u64, Errno>>,
        look: impl Fn(Option<AtRest>) -> F,
    ) -> Result<T, Errno> {
        // Past the end, any later write decides whether these bytes are a hole or not there at all.
        let end = if bytes.end > self.data.size() { WHOLE_FILE.end } else { bytes.end };
        let (shown, writes) = (bytes.start..end, self.common.writes.load(SeqCst));
        let (tenure, known) = (self.tenure(&shown), *self.data.versions().end());
        let (version, found) = (flush.await?, look(None).await?);
        let was_ours = tenure.is_some() && tenure == self.tenure(&shown);
        if was_ours || !self.has_overtaken(writes, known.max(version)) {
            return Ok(found);
        }
        let again = async {
            if by.permit.may_write() {
                shoal_proto::mark!("a read that writes had overtaken took the write lock");
                let _gate = self.hold(by, &Span::Bytes(shown, Ahead::default()), 1, false).await?;
                look(None).await
            } else if self.connection().session.map().has_level(Level::SIX) {
                shoal_proto::mark!("a read that writes had overtaken asked for the file at rest");
                look(Some(AtRest { awaits_silent: !self.locks.held.is_empty() })).await
            } else {
                Ok(found)
            }
        };
        Box::pin(again).await
    }
}

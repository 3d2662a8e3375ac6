//! Adds a client's own writes to the answer to a `stat`, so that the result is a state which the file has had.
//!
//! The invariant is that of reads, in `file::driver::instants`.

use std::sync::Arc;

use shoal_proto::level::Level;
use shoal_proto::lock::WHOLE_FILE;
use shoal_proto::meta::Query;
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Attr, Caller, Errno, Kind};

use crate::Client;
use crate::file::OpenFiles;
use crate::request::unpack;

/// A session's files, and how many writes it had begun before it asked.
pub struct Asking {
    files: Arc<OpenFiles>,
    writes: u64,
}

impl Asking {
    /// The `answer` with our writes, unless it has been overtaken and lacks some of those.
    pub fn reconcile(&self, answer: Attr) -> Option<Attr> {
        if answer.kind != Kind::File {
            return Some(answer);
        }
        let Self { files, writes } = self;
        let (inode, mut attr) = (files.get(answer.file), answer.clone());
        let tenure = || inode.as_ref()?.tenure(&WHOLE_FILE);
        let before = tenure();
        files.reconcile(&mut attr);
        let was_ours = before.is_some() && before == tenure();
        let is_instant = was_ours
            || inode.is_some_and(|it| {
                attr.version <= *it.data.versions().end()
                    && !it.has_overtaken(*writes, answer.version)
            });
        if is_instant { Some(attr) } else { (!files.is_ahead_of(&answer)).then_some(answer) }
    }
}

impl Client {
    pub(super) fn begin_stat(&self) -> Asking {
        let files = self.current().files.clone();
        Asking { writes: files.writes(), files }
    }

    pub(super) async fn end_stat(
        &self,
        caller: &Caller,
        asking: Asking,
        answer: Attr,
    ) -> Result<Attr, Errno> {
        if answer.kind != Kind::File {
            return self.complete(caller, answer).await;
        }
        let instant = asking.reconcile(answer.clone());
        if instant.as_ref() == Some(&answer) {
            return Ok(answer);
        }
        Box::pin(self.confirm_stat(caller, answer, instant)).await
    }

    /// A link or an unlink ends no write lock, so it too may have come between the `answer` and our writes.
    async fn confirm_stat(
        &self,
        caller: &Caller,
        answer: Attr,
        instant: Option<Attr>,
    ) -> Result<Attr, Errno> {
        let file = answer.file;
        if let Some(attr) = instant
            && self.committed(caller, file).await?.links == attr.links
        {
            return Ok(attr);
        }
        // A recall would wait for a long write, which may be waiting for this call.
        if !self.session().map().has_level(Level::SIX)
            || !self.long_writes_end_within(file, RESEND_PERIOD).await
        {
            return self.complete(caller, answer).await;
        }
        shoal_proto::mark!("a stat that writes had overtaken asked for the file at rest");
        let awaits_silent = self.current().files.is_written(file);
        let query = Query::AtRest { file, read: None, awaits_silent };
        unpack!(self.query(file.shard(), caller, query).await?, Segments { attr, .. } => attr)
    }
}

//! Spares a reader a second deadline for the same stuck writer.
//!
//! Each shard waits for a silent writer by itself, and `ls -l` goes through them one after another. So
//! a client tells the shards which writers it has met silent. That is only a hint: an answer that rests
//! on it counts if the shard that found the writer silent says, afterwards, that it still is.
//!
//! A sync passes over nobody. Nor does a read of a file on which the client holds a file lock.

mod writers;

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::lock::WHOLE_FILE;
use shoal_proto::meta::{Answer, Found, Intent, Node, Query};
use shoal_proto::timeouts::CALL_TIMEOUT;
use shoal_proto::{Attr, Caller, Errno, FileId, SessionId, ShardId, Time};
use tokio::time::{Instant, sleep};
pub use writers::SilentWriters;

use crate::Client;
use crate::connection::unpack;
use crate::file::Permit;
use crate::session_state::SessionState;

/// How often a shard is asked again by one who must not pass over a silent writer.
const ASKING_PERIOD: Duration = Duration::from_millis(250);

impl Client {
    /// The file, once all its other writers have committed what they had written, or have been evicted.
    pub(crate) async fn await_writers(
        &self,
        caller: &Caller,
        file: FileId,
    ) -> Result<Option<Attr>, Errno> {
        let began = Instant::now();
        loop {
            match self.ask_live_writers(caller, file).await? {
                Some(node) if !node.passed_over.is_empty() => pause_for_writer(began).await?,
                node => return Ok(node.map(|it| it.attr)),
            }
        }
    }

    /// Has those writers of `file` commit that are not silent. `None` if it has been reaped.
    pub async fn ask_live_writers(
        &self,
        caller: &Caller,
        file: FileId,
    ) -> Result<Option<Node>, Errno> {
        // To the shard this is a `Stat`, but nothing here makes it wait for an eviction.
        match self.node(caller, file, Intent::Preview { is_stat: true }).await {
            Err(Errno::Stale) => Ok(None),
            node => {
                let mut node = node?;
                self.current().files.reconcile(&mut node.attr);
                Ok(Some(node))
            }
        }
    }

    /// Gets the answer to a question about an inode from `ask`, which is given the silent writers.
    pub(crate) async fn ask_past_silent<F: Future<Output = Result<Answer, Errno>>>(
        &self,
        intent: Intent,
        ask: impl Fn(Vec<SessionId>) -> F,
    ) -> Result<Answer, Errno> {
        let began = Instant::now();
        let is_locked =
            |file| self.current().files.get(file).is_some_and(|it| !it.locks.held.is_empty());
        loop {
            let presumed = self.0.silent.current(self.current().now());
            let mut answer = ask(presumed.keys().copied().collect()).await?;
            let (Answer::Node(node) | Answer::Found(Found { node: Some(node), .. })) = &mut answer
            else {
                return Ok(answer);
            };
            if node.passed_over.is_empty() {
                return Ok(answer);
            }
            if matches!(intent, Intent::Read { .. }) && is_locked(node.attr.file) {
                Box::pin(pause_for_writer(began)).await?;
            } else if Box::pin(self.confirm(node, intent, presumed)).await? {
                return Ok(answer);
            }
        }
    }

    /// Whether the writers that `node` has passed over may be. A `stat` on a client that has the file
    /// open for writing passes over nobody, and `node` is then replaced.
    async fn confirm(
        &self,
        node: &mut Node,
        intent: Intent,
        presumed: BTreeMap<SessionId, (ShardId, Time)>,
    ) -> Result<bool, Errno> {
        let (session_state, file) = (self.current(), node.attr.file);
        if intent == Intent::Stat {
            match self.flushed_if_written(&session_state, file).await {
                Err(_) if session_state.session.is_ended() => return Ok(false),
                Err(errno) => return Err(errno),
                Ok(Some(flushed)) => {
                    shoal_proto::mark!("a stat on a writer's client waited for a silent writer");
                    *node = flushed;
                    return Ok(true);
                }
                Ok(None) => {}
            }
        }
        for &writer in &node.passed_over {
            let Some(&(shard, _)) = presumed.get(&writer) else {
                shoal_proto::mark!("a reader passed over a silent writer");
                self.0.silent.note(session_state.now(), writer, file.shard());
                continue;
            };
            let answer = self.query(shard, &Caller::root(), Query::IsSilent(writer)).await?;
            if answer != Answer::IsSilent(true) {
                shoal_proto::mark!("a writer that was presumed silent had spoken");
                self.0.silent.forget(writer);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The file with all of every writer's bytes, if a handle of ours has it open for writing.
    async fn flushed_if_written(
        &self,
        session_state: &SessionState,
        file: FileId,
    ) -> Result<Option<Node>, Errno> {
        let writer = self.open_files().iter().find_map(|it| it.get(file)?.writer());
        let Some(mut writer) = writer else { return Ok(None) };
        // The handle has not been used since an eviction, which ended its capability.
        if writer.session != session_state.session.id() {
            let opened = match Box::pin(self.query(
                file.shard(),
                &writer.caller,
                writer.reopening(),
            ))
            .await
            {
                Ok(answer) => unpack!(answer, Node(node) => node.opened)?.ok_or(Errno::Io)?,
                // It may write no more.
                Err(Errno::Denied) => return Ok(None),
                Err(errno) => return Err(errno),
            };
            writer = Permit::new(session_state.session.id(), writer.caller, opened.capability);
        }
        session_state.files.link(&writer).flushed(WHOLE_FILE).await.map(Some)
    }
}

/// Between two questions of a call that `began` then.
async fn pause_for_writer(began: Instant) -> Result<(), Errno> {
    sleep(ASKING_PERIOD).await;
    (began.elapsed() < CALL_TIMEOUT).then_some(()).ok_or(Errno::TimedOut)
}

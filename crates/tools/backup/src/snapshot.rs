//! Has all shards take snapshots that together are a sound tree.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use shoal_proto::meta::{Answer, Query, Refusal};
use shoal_proto::recovery::{Order, SnapshotPage, SnapshotStep};
use shoal_proto::{Errno, ShardId, Term, Timestamp, codec};
use tokio::time::sleep;

use crate::{Error, Operator};

/// The rests between them add up to more than the eviction of an earlier attempt's dead owner.
const ATTEMPTS: u16 = 10;
/// Each attempt may pause transactions for this much longer than the one before, and rests this much longer.
const PAUSE_MILLIS: u16 = 500;
const REST: Duration = Duration::from_secs(1);

/// The shards' leaders keep it until [`Self::end`], or the end of the session. No other session has one meanwhile.
pub struct Snapshot<'a> {
    operator: &'a Operator,
    began: Timestamp,
    /// By shard.
    terms: Vec<Term>,
}

impl<'a> Snapshot<'a> {
    /// Takes a snapshot for `work`. Whenever either is interrupted, both begin again.
    pub async fn with<T>(
        operator: &'a Operator,
        limit: u64,
        work: impl AsyncFn(&Snapshot<'_>) -> Result<T, Error>,
    ) -> Result<(T, Self), Error> {
        let mut attempt = 0;
        loop {
            attempt += 1;
            let terms = vec![Term::default(); operator.map().await?.shards.len()];
            let mut snapshot = Self { operator, began: operator.session.env().wall(), terms };
            let outcome = async {
                snapshot.take(limit, attempt * PAUSE_MILLIS).await?;
                work(&snapshot).await
            };
            match outcome.await {
                Err(error @ (Error::Interrupted(_) | Error::Busy)) if attempt < ATTEMPTS => {
                    tracing::info!(%error, "the snapshot begins again");
                    let _superseded_anyway = snapshot.end(false).await;
                    sleep(REST * attempt.into()).await;
                }
                outcome => return Ok((outcome?, snapshot)),
            }
        }
    }

    async fn take(&mut self, limit: u64, millis: u16) -> Result<(), Error> {
        let begin =
            Order::BeginBackup { began: self.began, limit: limit / self.terms.len() as u64 };
        let begin = async |shard| self.operator.order(shard, begin.clone()).await.map_err(explain);
        // The first shard decides between rivals. No shard is paused until all have shown that they work.
        begin(ShardId(0)).await?;
        try_join_all(self.shards().skip(1).map(begin)).await?;
        let paused = self.shards().map(|shard| self.ask(shard, SnapshotStep::Pause { millis }));
        self.terms = try_join_all(paused).await?.iter().map(|page| page.term).collect();
        for step in [SnapshotStep::Take, SnapshotStep::Resume] {
            try_join_all(self.shards().map(|it| self.ask_same_leader(it, step.clone()))).await?;
        }
        self.check_has_all(self.operator.map().await?.shards.len())
    }

    /// A shard that was born meanwhile may have had a part in a transaction.
    pub(crate) fn check_has_all(&self, shards: usize) -> Result<(), Error> {
        let next = ShardId(self.terms.len() as u16);
        (shards == self.terms.len()).then_some(()).ok_or(Error::Interrupted(next))
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.terms.len() as u16).map(ShardId)
    }

    pub(crate) fn began(&self) -> Timestamp {
        self.began
    }

    pub(crate) fn term(&self, shard: ShardId) -> Term {
        self.terms[usize::from(shard.0)]
    }

    /// Visits all of a shard's pages of one kind.
    pub async fn read(
        &self,
        shard: ShardId,
        step: fn(Bytes) -> SnapshotStep,
        mut visit: impl FnMut(SnapshotPage) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut next = Some(Bytes::new());
        while let Some(from) = next {
            let mut page = self.ask_same_leader(shard, step(from)).await?;
            next = page.next.take();
            visit(page)?;
        }
        Ok(())
    }

    /// Visits a shard's rows whose keys begin with `prefix`. `visit` returns `None` for one that makes no sense.
    pub async fn read_rows(
        &self,
        shard: ShardId,
        prefix: &Bytes,
        mut visit: impl FnMut(&[u8], &[u8]) -> Option<()>,
    ) -> Result<(), Error> {
        let (mut next, confused) =
            (Some(prefix.clone()), || Error::Refused(shard, Errno::Io.into()));
        while let Some(from) = next.filter(|from| from.starts_with(prefix)) {
            let page = self.ask_same_leader(shard, SnapshotStep::Rows(from)).await?;
            let mut rest = &page.rows[..];
            while !rest.is_empty() {
                let ((key, value), after): ((&[u8], &[u8]), _) =
                    codec::decode_prefix(rest).map_err(|_| confused())?;
                if key.starts_with(prefix) {
                    visit(key, value).ok_or_else(confused)?;
                }
                rest = after;
            }
            next = page.next;
        }
        Ok(())
    }

    /// If it `is_saved`, the shards take it for their last backup.
    pub async fn end(self, is_saved: bool) -> Result<(), Error> {
        let end = Order::EndBackup { began: self.began, is_saved };
        let ended = self.shards().map(|shard| self.operator.order(shard, end.clone()));
        join_all(ended).await.into_iter().collect()
    }

    /// A late copy of a request may have made the next leader take a snapshot of its own.
    async fn ask_same_leader(
        &self,
        shard: ShardId,
        step: SnapshotStep,
    ) -> Result<SnapshotPage, Error> {
        let page = self.ask(shard, step).await?;
        (page.term == self.term(shard)).then_some(page).ok_or(Error::Interrupted(shard))
    }

    async fn ask(&self, shard: ShardId, step: SnapshotStep) -> Result<SnapshotPage, Error> {
        let query = Query::Snapshot { began: self.began, step };
        match self.operator.query(shard, query).await.map_err(explain)? {
            Answer::Snapshot(page) => Ok(page),
            _ => Err(Error::Refused(shard, Errno::Io.into())),
        }
    }
}

fn explain(error: Error) -> Error {
    match error {
        Error::Refused(_, Refusal::Errno(Errno::Busy)) => Error::Busy,
        Error::Refused(shard, Refusal::Errno(Errno::Stale)) => Error::Interrupted(shard),
        other => other,
    }
}

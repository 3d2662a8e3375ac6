//! The questions that `fsck` asks of the shards.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{TryStreamExt, future};
use shoal_proto::data::{ObjectId, Verdict};
use shoal_proto::meta::{Answer, Intent, PAGE_ITEMS, Query, Row, Table};
use shoal_proto::{Attr, Caller, FileId, Name, ShardId};
use shoal_session::Session;
use tokio::time::timeout;

use crate::{Error, Progress};

/// As long as a program's call waits for a shard.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Shards<'a> {
    session: &'a Session,
    count: u16,
    progress: Progress<'a>,
}

impl<'a> Shards<'a> {
    pub async fn of(session: &'a Session, progress: Progress<'a>) -> Self {
        Self { session, progress, count: crate::latest_map(session).await.shards.len() as u16 }
    }

    async fn ask(&self, shard: ShardId, query: Query) -> Result<Answer, Error> {
        let call = self.session.query(shard, Caller::root(), Vec::new(), query);
        let outcome = timeout(PATIENCE, call).await.or(Err(Error::Silent(shard)))?;
        outcome.result.map_err(|refusal| Error::Refused(shard, refusal))
    }

    /// Visits a table's rows on all shards at once.
    pub async fn scan(
        &self,
        table: Table,
        mut visit: impl FnMut(ShardId, Row),
    ) -> Result<(), Error> {
        let page = async |shard, after| match self.ask(shard, Query::Scan { table, after }).await? {
            Answer::Rows { rows, next } => Ok((shard, rows, next)),
            _ => Err(Error::Confused(shard)),
        };
        let mut pages: FuturesUnordered<_> =
            (0..self.count).map(|shard| page(ShardId(shard), None)).collect();
        while let Some((shard, rows, next)) = pages.try_next().await? {
            (self.progress)(rows.len());
            rows.into_iter().for_each(|row| visit(shard, row));
            if next.is_some() {
                pages.push(page(shard, next));
            }
        }
        Ok(())
    }

    /// Those of these inodes that exist.
    pub async fn attrs(&self, mut files: Vec<FileId>) -> Result<Vec<Attr>, Error> {
        let mut attrs = Vec::new();
        files.retain(|file| file.shard().0 < self.count);
        files.sort_by_key(|file| file.shard());
        let by_shard = files.chunk_by(|one, next| one.shard() == next.shard());
        for page in by_shard.flat_map(|files| files.chunks(PAGE_ITEMS)) {
            match self.ask(page[0].shard(), Query::ScanInodes(page.into())).await? {
                Answer::Attrs(more) => attrs.extend(more),
                _ => return Err(Error::Confused(page[0].shard())),
            }
        }
        Ok(attrs)
    }

    /// The inode that a name of the root stands for, on this stripe.
    pub async fn in_root(&self, shard: ShardId, name: &Name) -> Result<Option<FileId>, Error> {
        let (dir, name, intent) = (FileId::ROOT, name.clone(), Intent::Walk);
        let lookup = Query::Lookup { dir, name, intent, with_siblings: false, silent: Vec::new() };
        match self.ask(shard, lookup).await? {
            Answer::Found(found) => Ok(found.entry.map(|it| it.file)),
            _ => Err(Error::Confused(shard)),
        }
    }

    pub async fn judge(
        &self,
        objects: impl IntoIterator<Item = ObjectId>,
    ) -> Result<BTreeMap<ObjectId, Verdict>, Error> {
        let mut by_shard = BTreeMap::<ShardId, Vec<ObjectId>>::new();
        for object in objects {
            by_shard.entry(object.file.shard()).or_default().push(object);
        }
        let judged = by_shard.into_iter().map(async |(shard, objects)| {
            let mut verdicts = Vec::new();
            for page in objects.chunks(PAGE_ITEMS) {
                // It came after the backup that has been restored.
                if shard.0 >= self.count {
                    verdicts.extend(page.iter().map(|_| Verdict::Dead));
                    continue;
                }
                match self.ask(shard, Query::Judge(page.to_vec())).await? {
                    Answer::Verdicts(said) if said.len() == page.len() => verdicts.extend(said),
                    _ => return Err(Error::Confused(shard)),
                }
            }
            Ok(objects.into_iter().zip(verdicts))
        });
        Ok(future::try_join_all(judged).await?.into_iter().flatten().collect())
    }
}

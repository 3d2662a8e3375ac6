//! A directory's names, streamed from one snapshot of all its stripes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use shoal_proto::meta::{CutId, Listed, PAGE_ITEMS, Page, Query};
use shoal_proto::{Attr, Caller, Errno, FileId, HashMap, Name, ShardId};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::Client;
use crate::request::unpack;

/// A stripe drops a snapshot that has not been read for a minute.
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(20);
/// How many lost snapshots a listing starts over from.
const RESTARTS: usize = 10;

/// The names that a directory had at one moment, without `.` and `..`, in no order.
///
/// It holds two pages from each stripe at most, and no lock that anybody could wait for.
pub struct Listing {
    parent: FileId,
    names: std::vec::IntoIter<Listed>,
    /// Absent once `names` has the last of them.
    ahead: Option<mpsc::Receiver<Result<Round, Errno>>>,
}

/// The next page of every stripe that has one.
struct Round {
    names: Vec<Listed>,
    is_last: bool,
}

/// How far a snapshot has been read.
struct Cursor {
    client: Client,
    caller: Caller,
    dir: FileId,
    cut: CutId,
    with_attrs: bool,
    /// The stripes that have more, and the last name that each gave.
    unfinished: BTreeMap<ShardId, Option<Name>>,
}

impl Client {
    /// Takes a snapshot of `dir`. Asking `with_attrs` also fills the cache, so that a `stat` of
    /// each name needs no request. Attributes are as last committed, and left out for a file that
    /// has gone since and for a split directory.
    pub async fn list(
        &self,
        caller: &Caller,
        dir: FileId,
        with_attrs: bool,
    ) -> Result<Listing, Errno> {
        for _ in 0..RESTARTS {
            let answer = self.query(dir.shard(), caller, Query::List { dir, with_attrs }).await?;
            let page = unpack!(answer, Page(page) => page)?;
            let parent = page.parent.ok_or(Errno::Io)?;
            let unfinished = page.dir.stripes.shards(dir).map(|shard| (shard, None)).collect();
            let (client, caller) = (self.clone(), caller.clone());
            let mut cursor = Cursor { client, caller, dir, cut: page.cut, with_attrs, unfinished };
            let names = cursor.advance(dir.shard(), page);
            let first = match cursor.next_round(names).await {
                Err(Errno::Stale) => continue,
                round => round?,
            };
            let ahead = (!first.is_last).then(|| {
                let (rounds, ahead) = mpsc::channel(1);
                self.0.runtime.spawn(cursor.read_ahead(rounds));
                ahead
            });
            return Ok(Listing { parent, names: first.names.into_iter(), ahead });
        }
        Err(Errno::Stale)
    }

    /// A whole listing at once, which can therefore start over if a failover loses its snapshot.
    pub async fn list_all(
        &self,
        caller: &Caller,
        dir: FileId,
        with_attrs: bool,
    ) -> Result<Vec<Listed>, Errno> {
        for _ in 0..RESTARTS {
            let (mut listing, mut names) = (self.list(caller, dir, with_attrs).await?, Vec::new());
            loop {
                match listing.next().await {
                    Ok(Some(listed)) => names.push(listed),
                    Ok(None) => return Ok(names),
                    Err(Errno::Stale) => break,
                    Err(errno) => return Err(errno),
                }
            }
        }
        Err(Errno::Stale)
    }
}

impl Listing {
    /// The directory's `..`.
    pub fn parent(&self) -> FileId {
        self.parent
    }

    /// Fails with `ESTALE` if the snapshot is lost: going on from another could show a renamed
    /// file twice, or not at all. After any error it only fails.
    pub async fn next(&mut self) -> Result<Option<Listed>, Errno> {
        loop {
            if let Some(listed) = self.names.next() {
                return Ok(Some(listed));
            }
            let Some(ahead) = &mut self.ahead else { return Ok(None) };
            let round = ahead.recv().await.ok_or(Errno::Stale)??;
            self.names = round.names.into_iter();
            if round.is_last {
                self.ahead = None;
            }
        }
    }
}

impl Cursor {
    /// Stays one round ahead of the reader, for as long as there is one.
    async fn read_ahead(mut self, rounds: mpsc::Sender<Result<Round, Errno>>) {
        while !self.unfinished.is_empty() {
            match timeout(KEEP_ALIVE_PERIOD, rounds.reserve()).await {
                Ok(Ok(room)) => match self.next_round(Vec::new()).await {
                    Ok(round) => room.send(Ok(round)),
                    Err(errno) => return room.send(Err(errno)),
                },
                Ok(Err(_reader_gone)) => return,
                // If this fails so will the next round, which is when the reader is told.
                Err(_slow_reader) => drop(self.pages(false).await),
            }
        }
    }

    async fn next_round(&mut self, mut names: Vec<Listed>) -> Result<Round, Errno> {
        for (shard, page) in self.pages(self.with_attrs).await? {
            names.append(&mut self.advance(shard, page));
        }
        if self.with_attrs {
            self.add_remote_attrs(&mut names).await?;
        }
        Ok(Round { names, is_last: self.unfinished.is_empty() })
    }

    async fn pages(&self, with_attrs: bool) -> Result<Vec<(ShardId, Page)>, Errno> {
        let Self { dir, cut, .. } = *self;
        try_join_all(self.unfinished.iter().map(|(&shard, after)| async move {
            let query = Query::Page { dir, cut, after: after.clone(), with_attrs };
            let answer = self.client.query(shard, &self.caller, query).await?;
            unpack!(answer, Page(page) => (shard, page))
        }))
        .await
    }

    fn advance(&mut self, shard: ShardId, page: Page) -> Vec<Listed> {
        if page.is_last {
            self.unfinished.remove(&shard);
        } else if let Some(last) = page.names.last() {
            self.unfinished.insert(shard, Some(last.name.clone()));
        }
        page.names
    }

    /// Fetches the inodes that are not where their names are. Doing it for a whole round at once
    /// keeps the requests full even if every file was renamed into place.
    async fn add_remote_attrs(&self, names: &mut [Listed]) -> Result<(), Errno> {
        let bare = names.iter().filter(|listed| listed.attr.is_none());
        let mut files: Vec<FileId> = bare.map(|listed| listed.entry.file).collect();
        files.sort_unstable_by_key(|file| file.shard());
        let by_shard = files.chunk_by(|a, b| a.shard() == b.shard());
        let requests = by_shard.flat_map(|files| files.chunks(PAGE_ITEMS)).map(|files| {
            self.client.query(files[0].shard(), &self.caller, Query::Attrs(files.to_vec()))
        });
        let requests: Vec<_> = requests.collect();
        let mut attrs = HashMap::<FileId, Attr>::default();
        for answer in try_join_all(requests).await? {
            attrs.extend(unpack!(answer, Attrs(it) => it)?.into_iter().map(|it| (it.file, it)));
        }
        for listed in names {
            let attr = listed.attr.take().or_else(|| attrs.get(&listed.entry.file).cloned());
            listed.attr = attr.filter(|attr| !attr.stripes.is_split());
        }
        Ok(())
    }
}

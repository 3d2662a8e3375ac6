//! Root's side of the change feed: registers a reader on all shards, and merges their records.

use std::collections::{BTreeMap, VecDeque};

use futures_util::future::try_join_all;
use shoal_client::Client;
use shoal_proto::feed::{Mark, Order, Page, REGISTRAR, Reader, Record, Standing};
use shoal_proto::meta::{Answer, Change, Query};
use shoal_proto::{Caller, Errno, HashMap, Name, ShardId};

/// About how many records a batch has at most.
const BATCH_RECORDS: usize = 1 << 16;

/// A mark for each shard that there was.
pub type Cursor = Vec<Mark>;

pub struct Batch {
    pub records: Vec<Record>,
    /// To clear them with.
    pub cursor: Cursor,
    pub has_gap: bool,
    pub has_more: bool,
}

/// A call fails with `ENOENT` if there is no such reader. The cluster must be at level 6.
pub struct Feed<'a> {
    client: &'a Client,
    caller: &'a Caller,
    shards: Vec<ShardId>,
}

impl<'a> Feed<'a> {
    pub async fn of(client: &'a Client, caller: &'a Caller) -> Result<Self, Errno> {
        Ok(Self { client, caller, shards: client.all_shards().await? })
    }

    pub fn shards(&self) -> usize {
        self.shards.len()
    }

    /// Every change that begins after this has returned gives its records.
    pub async fn register(&self, reader: Reader) -> Result<(), Errno> {
        self.order(REGISTRAR, Order::Register(reader.clone())).await?;
        self.order_all(Order::Enlist { reader, is_late: false }).await
    }

    /// It also ends a deregistration that was cut short.
    pub async fn deregister(&self, name: &Name) -> Result<(), Errno> {
        if !self.list().await?.iter().any(|it| it.reader.name == *name) {
            return Err(Errno::NotFound);
        }
        // Or a read could enlist it again.
        self.order(REGISTRAR, Order::Deregister(name.clone())).await?;
        self.order_all(Order::Deregister(name.clone())).await
    }

    /// Each reader that any shard has, with the sum of its backlogs.
    pub async fn list(&self) -> Result<Vec<Standing>, Errno> {
        let mut sums = BTreeMap::<Name, Standing>::new();
        let all = try_join_all(self.shards.iter().map(|shard| self.standings(*shard))).await?;
        for standing in all.into_iter().flatten() {
            let add = |sum: &mut Standing| {
                sum.backlog_bytes += standing.backlog_bytes;
                sum.has_gap |= standing.has_gap;
            };
            sums.entry(standing.reader.name.clone()).and_modify(add).or_insert(standing);
        }
        Ok(sums.into_values().collect())
    }

    pub async fn clear(&self, name: &Name, cursor: &Cursor) -> Result<(), Errno> {
        self.reader(name).await?;
        let clear = |(shard, mark): (&_, &_)| self.order(*shard, Order::Clear(name.clone(), *mark));
        try_join_all(self.shards.iter().zip(cursor).map(clear)).await.map(drop)
    }

    /// The oldest records that are not cleared. It has some unless there are none.
    pub async fn read(&self, name: &Name) -> Result<Batch, Errno> {
        let reader = self.reader(name).await?;
        let pages = self.shards.iter().map(|shard| self.pages(*shard, &reader));
        Ok(merge(try_join_all(pages).await?))
    }

    /// One shard's share of a batch, joined into one page.
    async fn pages(&self, shard: ShardId, reader: &Reader) -> Result<Page, Errno> {
        let enough = BATCH_RECORDS.div_ceil(self.shards.len());
        let mut joined = None::<Page>;
        loop {
            let from = joined.as_ref().map(|it| Mark { position: it.next, ..it.start });
            let (name, from) = (reader.name.clone(), from.unwrap_or_default());
            let query = Query::Feed { reader: name, from, enough: enough as u32 };
            let mut page = match self.client.query(shard, self.caller, query).await {
                Ok(Answer::Feed(page)) if page.standing.reader == *reader => *page,
                Ok(Answer::Feed(_)) | Err(Errno::NotFound) => {
                    self.enlist_late(shard, reader).await?;
                    joined = None;
                    continue;
                }
                other => return Err(other.err().unwrap_or(Errno::Io)),
            };
            if let Some(mut earlier) = joined.take().filter(|it| it.start.era == page.start.era) {
                earlier.rows.append(&mut page.rows);
                (page.start, page.rows) = (earlier.start, earlier.rows);
            }
            if page.is_last || page.rows.iter().map(|it| it.records.len()).sum::<usize>() >= enough
            {
                return Ok(page);
            }
            joined = Some(page);
        }
    }

    /// For a shard that is new, has gone back, or was missed by a registration that was cut short.
    async fn enlist_late(&self, shard: ShardId, reader: &Reader) -> Result<(), Errno> {
        let is_registered = async || match self.reader(&reader.name).await {
            Err(Errno::NotFound) => Ok(None),
            registered => registered.map(|it| Some(it == *reader)),
        };
        if shard != REGISTRAR && is_registered().await? == Some(true) {
            self.order(shard, Order::Enlist { reader: reader.clone(), is_late: true }).await?;
            match is_registered().await? {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => self.order(shard, Order::Deregister(reader.name.clone())).await?,
            }
        }
        Err(Errno::NotFound)
    }

    async fn reader(&self, name: &Name) -> Result<Reader, Errno> {
        let mut readers = self.standings(REGISTRAR).await?.into_iter().map(|it| it.reader);
        readers.find(|it| it.name == *name).ok_or(Errno::NotFound)
    }

    async fn standings(&self, shard: ShardId) -> Result<Vec<Standing>, Errno> {
        match self.client.query(shard, self.caller, Query::FeedReaders).await? {
            Answer::FeedReaders(standings) => Ok(standings),
            _ => Err(Errno::Io),
        }
    }

    async fn order(&self, shard: ShardId, order: Order) -> Result<(), Errno> {
        self.client.change(shard, self.caller, Change::Feed(order.into())).await.map(drop)
    }

    /// To all but the registrar.
    async fn order_all(&self, order: Order) -> Result<(), Errno> {
        let others = self.shards.iter().filter(|shard| **shard != REGISTRAR);
        try_join_all(others.map(|shard| self.order(*shard, order.clone()))).await.map(drop)
    }
}

/// Puts the shards' records in the order of their times, as far as that keeps each file's in theirs.
fn merge(pages: Vec<Page>) -> Batch {
    let time_of = |records: &[Record]| records.iter().map(|it| it.time).max();
    // A shard that has more may have records of any later time.
    let unfinished = pages.iter().filter(|it| !it.is_last);
    let ends = unfinished.map(|page| page.rows.iter().map(|it| time_of(&it.records)).max());
    let horizon = ends.flatten().min();

    let has_gap = pages.iter().any(|it| it.standing.has_gap);
    let (mut records, mut cursor, mut has_more) = (Vec::new(), Vec::new(), false);
    for Page { start, rows, next, is_last, .. } in pages {
        let (mut rows, mut position) = (VecDeque::from(rows), start.position);
        while let Some(row) =
            rows.pop_front_if(|row| horizon.is_none_or(|it| time_of(&row.records) <= it))
        {
            position = row.end;
            records.extend(row.records);
        }
        has_more |= !is_last || !rows.is_empty();
        cursor.push(Mark { position: if rows.is_empty() { next } else { position }, ..start });
    }
    let mut latest = HashMap::default();
    for record in &mut records {
        let time = latest.entry(record.entry.file).or_insert(record.time);
        *time = record.time.max(*time);
        record.time = *time;
    }
    records.sort_by_key(|it| it.time);
    Batch { records, cursor, has_gap, has_more }
}

#[test]
fn a_batch_ends_where_a_shard_has_more_and_no_clock_reorders_a_file() {
    use shoal_proto::feed::{Event, PageRow};
    use shoal_proto::{Entry, FileId, Kind, Timestamp};

    let page = |is_last, rows: &[(u64, i64)]| {
        let row = |(&(file, seconds), end)| {
            let entry = Entry { file: FileId(file), kind: Kind::File };
            let time = Timestamp { seconds, nanos: 0 };
            let projects = [seconds as u32; 2];
            PageRow { end, records: vec![Record { entry, event: Event::Written, time, projects }] }
        };
        let (name, registered) = (Name::new("tape").unwrap(), Timestamp::default());
        let reader = Reader { name, project: None, most_bytes: 0, registered };
        let standing = Standing { reader, backlog_bytes: 0, has_gap: false };
        let rows = rows.iter().zip(1..).map(row).collect();
        Page { standing, start: Mark::default(), rows, next: 9, is_last }
    };
    let batch = merge(vec![page(false, &[(1, 5), (1, 2)]), page(true, &[(2, 3), (2, 6), (2, 4)])]);
    assert!(batch.records.iter().map(|it| it.projects[0]).eq([3, 5, 2]));
    assert!(batch.has_more && batch.cursor.iter().map(|it| it.position).eq([9, 1]));
}

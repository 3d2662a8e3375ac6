//! A directory's names, from one snapshot of all its stripes.
//!
//! Only a shard's leader has its part of a snapshot, and going on from another could show a renamed
//! file twice, or not at all. So all names are read before any is shown, while a lost snapshot only
//! means starting over. Attributes are bulky and belong to no snapshot: they follow the reader.

use std::collections::BTreeMap;

use futures_util::future::{join_all, try_join_all};
use shoal_proto::meta::{Listed, PAGE_ITEMS, Page, Query};
use shoal_proto::{Attr, Caller, Entry, Errno, FileId, HashMap, Name, ShardId, codec};
use tokio::sync::mpsc;

use crate::Client;
use crate::request::unpack;

/// How many lost snapshots a listing starts over from: more than a restart of all servers, one by
/// one, costs it.
const RESTARTS: usize = 256;

/// The names that a directory had at one moment, without `.` and `..`, in no order.
///
/// It needs nothing of the servers to go on, and holds no lock that anybody could wait for.
pub struct Listing {
    parent: FileId,
    names: std::vec::IntoIter<Listed>,
    rounds_left: usize,
    ahead: Option<mpsc::Receiver<Result<Vec<Listed>, Errno>>>,
}

/// The stripes that have more, and the last name that each gave.
type Unfinished = BTreeMap<ShardId, Option<Name>>;

/// The next page of every stripe that had one.
struct Round {
    from: Unfinished,
    /// Encoded, as they then take a dozen bytes each beside the name itself.
    names: Vec<u8>,
}

struct Snapshot {
    parent: FileId,
    /// Most directories end here, so this round brings its attributes along.
    first: Vec<Listed>,
    later: Vec<Round>,
}

struct Lister {
    client: Client,
    caller: Caller,
    dir: FileId,
    with_attrs: bool,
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
        let lister = Lister { client: self.clone(), caller: caller.clone(), dir, with_attrs };
        let Snapshot { parent, first, later } = lister.snapshot().await?;
        let (names, rounds_left) = (lister.complete(first).await?.into_iter(), later.len());
        let ahead = (rounds_left > 0).then(|| {
            let (reader, ahead) = mpsc::channel(1);
            self.0.runtime.spawn(lister.read_ahead(later, reader));
            ahead
        });
        Ok(Listing { parent, names, rounds_left, ahead })
    }

    /// A whole listing at once.
    pub async fn list_all(
        &self,
        caller: &Caller,
        dir: FileId,
        with_attrs: bool,
    ) -> Result<Vec<Listed>, Errno> {
        let (mut listing, mut names) = (self.list(caller, dir, with_attrs).await?, Vec::new());
        while let Some(listed) = listing.next().await? {
            names.push(listed);
        }
        Ok(names)
    }
}

impl Listing {
    /// The directory's `..`.
    pub fn parent(&self) -> FileId {
        self.parent
    }

    /// Fails only if attributes were asked for and cannot be had. After that it only fails.
    pub async fn next(&mut self) -> Result<Option<Listed>, Errno> {
        loop {
            if let Some(listed) = self.names.next() {
                return Ok(Some(listed));
            }
            let Some(ahead) = self.ahead.as_mut().filter(|_| self.rounds_left > 0) else {
                return Ok(None);
            };
            self.names = ahead.recv().await.ok_or(Errno::Io)??.into_iter();
            self.rounds_left -= 1;
        }
    }
}

impl Lister {
    async fn snapshot(&self) -> Result<Snapshot, Errno> {
        let list = Query::List { dir: self.dir, with_attrs: self.with_attrs };
        for _ in 0..RESTARTS {
            match self.read_on(self.page(self.dir.shard(), list.clone()).await?).await {
                Err(Errno::Stale) => {}
                result => return result,
            }
        }
        Err(Errno::Stale)
    }

    /// Reads all of the snapshot that the home's first page is from.
    async fn read_on(&self, home: Page) -> Result<Snapshot, Errno> {
        let (dir, cut, parent) = (self.dir, home.cut, home.parent.ok_or(Errno::Io)?);
        let mut unfinished = home.dir.stripes.shards(dir).map(|shard| (shard, None)).collect();
        let mut first = advance(&mut unfinished, dir.shard(), home);
        let next_round = async |unfinished: &mut Unfinished, with_attrs| {
            let pages = unfinished.iter().map(|(&shard, after)| {
                self.page(shard, Query::Page { dir, cut, after: after.clone(), with_attrs })
            });
            let pages = try_join_all(pages).await?;
            let pages = std::mem::take(unfinished).into_keys().zip(pages);
            Ok(Vec::from_iter(pages.flat_map(|(shard, page)| advance(unfinished, shard, page))))
        };
        first.append(&mut next_round(&mut unfinished, self.with_attrs).await?);

        let mut later = Vec::new();
        while !unfinished.is_empty() {
            let (from, names) = (unfinished.clone(), next_round(&mut unfinished, false).await?);
            let names = Vec::from_iter(names.iter().map(|listed| (&listed.name, listed.entry)));
            later.push(Round { from, names: codec::encode(&names) });
        }
        Ok(Snapshot { parent, first, later })
    }

    async fn page(&self, shard: ShardId, query: Query) -> Result<Page, Errno> {
        unpack!(self.client.query(shard, &self.caller, query).await?, Page(page) => page)
    }

    /// Stays one round ahead of the reader, for as long as there is one.
    async fn read_ahead(self, later: Vec<Round>, reader: mpsc::Sender<Result<Vec<Listed>, Errno>>) {
        for Round { from, names } in later {
            let Ok(room) = reader.reserve().await else { return };
            let attrs = if self.with_attrs { self.glance(from).await } else { HashMap::default() };
            let names: Vec<(Name, Entry)> = codec::decode(&names).expect("we encoded them");
            let names = names.into_iter().map(|(name, entry)| {
                let attr = attrs.get(&entry.file).cloned();
                Listed { name, entry, attr }
            });
            match self.complete(names.collect()).await {
                Ok(names) => room.send(Ok(names)),
                Err(errno) => return room.send(Err(errno)),
            }
        }
    }

    /// Looks at a round's pages as they are now, which brings them into the cache. What that
    /// misses, as the directory has changed or gone, is left to [`Self::complete`].
    async fn glance(&self, from: Unfinished) -> HashMap<FileId, Attr> {
        let pages = from
            .into_iter()
            .map(|(shard, after)| self.page(shard, Query::Glance { dir: self.dir, after }));
        let names = join_all(pages).await.into_iter().flatten().flat_map(|page| page.names);
        names.filter_map(|listed| Some((listed.entry.file, listed.attr?))).collect()
    }

    /// Fetches the inodes that are not where their names are. Doing it for a whole round at once
    /// keeps the requests full even if every file was renamed into place.
    async fn complete(&self, mut names: Vec<Listed>) -> Result<Vec<Listed>, Errno> {
        let bare = names.iter().filter(|listed| self.with_attrs && listed.attr.is_none());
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
        for listed in &mut names {
            let attr = listed.attr.take().or_else(|| attrs.get(&listed.entry.file).cloned());
            listed.attr = attr.filter(|attr| !attr.stripes.is_split());
        }
        Ok(names)
    }
}

fn advance(unfinished: &mut Unfinished, shard: ShardId, page: Page) -> Vec<Listed> {
    match page.names.last().filter(|_| !page.is_last) {
        Some(last) => unfinished.insert(shard, Some(last.name.clone())),
        None => unfinished.remove(&shard),
    };
    page.names
}

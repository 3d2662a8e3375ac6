//! A directory's names, from one snapshot of all its stripes.
//!
//! Only a shard's leader has its part of a snapshot, and going on from another could show a renamed
//! file twice, or not at all. So all names are read before any is shown, while a lost snapshot only
//! means starting over. Attributes are bulky and belong to no snapshot: they follow the reader.
//!
//! A split directory is first read as it is, which logs nothing and which a crowd can share. That is a
//! snapshot if no stripe's version has moved by the end. Otherwise the shards take one.

mod by_cookie;
mod memory;
mod recent;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures_util::future::{join_all, try_join_all};
use shoal_proto::meta::{CutId, Intent, Listed, PAGE_ITEMS, Page, Query};
use shoal_proto::{Attr, Caller, Entry, Errno, FileId, HashMap, Name, ShardId, Stripes};
use tokio::sync::mpsc;

pub use by_cookie::{ByCookie, CookieKey};
pub use memory::ListingMemory;
use memory::{Names, decode};

use crate::request::unpack;
use crate::{Budget, Client};

/// How many lost snapshots a listing starts over from: more than a restart of all servers, one by
/// one, costs it.
const RESTARTS: usize = 256;

/// What a listing does about the attributes of its files. They are as last committed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Attributes {
    Ignored,
    /// Ignored, and the directory's owner gets its names whatever its mode.
    Barred,
    /// Brought into the cache, so that a `stat` needs no request. A large directory's come a page at a
    /// time, and only once somebody asks for them, as a glob never does.
    Cached,
    /// Cached just ahead of the reader, and told by [`Listing::next`], but for a file that has gone since and for a split
    /// directory.
    Listed,
}

/// The names that a directory had at one moment, without `.` and `..`, in no order.
///
/// It needs nothing of the servers to go on, and holds no lock that anybody could wait for.
pub struct Listing {
    parent: FileId,
    pages: Arc<[KeptPage]>,
    /// The encoded names of the page that was read last.
    loaded: Arc<[u8]>,
    /// The attributes of the names before this position have been fetched.
    fetched: u64,
    /// Those of the latest round.
    attrs: Attrs,
    ahead: Option<mpsc::Receiver<Result<(u64, Attrs), Errno>>>,
    /// What [`Self::next`] has left of a page, and the position after that.
    unread: (std::vec::IntoIter<Listed>, u64),
}

type Attrs = HashMap<FileId, Attr>;

/// The stripes that have more, and the last name that each gave.
type Unfinished = BTreeMap<ShardId, Option<Name>>;

struct KeptPage {
    /// A round is the next page of every stripe that has one. Most directories end in round 0, so
    /// that brings its attributes along.
    round: usize,
    shard: ShardId,
    after: Option<Name>,
    names: Names,
    /// The position after its last name.
    end: u64,
}

/// A snapshot that is being read.
#[derive(Default)]
struct Snapshot {
    pages: Vec<KeptPage>,
    kept_bytes: usize,
    unfinished: Unfinished,
    /// Those of round 0.
    attrs: Attrs,
    /// Those of the stripes that were read as they are.
    versions: BTreeMap<ShardId, u64>,
}

struct Lister {
    client: Client,
    caller: Caller,
    dir: FileId,
    attributes: Attributes,
    memory: ListingMemory,
}

impl Client {
    /// Takes a snapshot of `dir`, `with_attrs` as [`Attributes::Listed`] has them or with none.
    pub async fn list(
        &self,
        caller: &Caller,
        dir: FileId,
        with_attrs: bool,
    ) -> Result<Listing, Errno> {
        let attributes = if with_attrs { Attributes::Listed } else { Attributes::Ignored };
        self.list_within(&ListingMemory::new(Budget::unlimited()), caller, dir, attributes).await
    }

    /// Takes a snapshot of `dir`, or fails with `ENOMEM` if its names do not fit in `memory`.
    pub async fn list_within(
        &self,
        memory: &ListingMemory,
        caller: &Caller,
        dir: FileId,
        attributes: Attributes,
    ) -> Result<Listing, Errno> {
        let (client, caller, memory) = (self.clone(), caller.clone(), memory.clone());
        let lister = Lister { client, caller, dir, attributes, memory };
        let (parent, Snapshot { pages, attrs, .. }) = lister.snapshot().await?;
        let pages = Arc::<[KeptPage]>::from(pages);
        if attributes == Attributes::Cached && pages.len() > 1 {
            let pages = pages.iter().map(|it| ((it.shard, it.after.clone()), it.end));
            self.peek(|cache, _| cache.hints.listings.note(dir, pages));
        }
        let done = pages.partition_point(|it| it.round == 0 || attributes != Attributes::Listed);
        let ahead = (done < pages.len()).then(|| {
            let ((reader, ahead), pages) = (mpsc::channel(1), pages.clone());
            self.0.runtime.spawn(async move { lister.read_ahead(&pages[done..], reader).await });
            ahead
        });
        let fetched = end(&pages[..done]);
        let (loaded, unread) = Default::default();
        Ok(Listing { parent, pages, loaded, fetched, attrs, ahead, unread })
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

    /// Some of the names from `position` on, and none only at the end. Fails only if attributes
    /// were asked for and cannot be had, or the local disk fails.
    pub async fn read(&mut self, position: u64) -> Result<Vec<(&[u8], Entry)>, Errno> {
        self.fetch_attrs(position).await?;
        let (before, rest) =
            self.pages.split_at(self.pages.partition_point(|it| it.end <= position));
        let Some(page) = rest.first() else { return Ok(Vec::new()) };
        self.loaded = page.names.load()?;
        Ok(decode(&self.loaded)?.split_off((position - end(before)) as usize))
    }

    /// The names one by one. Once it has failed, it only fails.
    pub async fn next(&mut self) -> Result<Option<Listed>, Errno> {
        if let (unread, position) = &self.unread
            && unread.len() == 0
        {
            let position = *position;
            let names = self.read(position).await?.into_iter();
            let names = names.map(|(name, entry)| Ok((Name::new(name)?, entry)));
            let names = names.collect::<Result<Vec<_>, Errno>>()?.into_iter();
            let attr = |entry: Entry| self.attrs.get(&entry.file).cloned();
            let names = names.map(|(name, entry)| Listed { name, entry, attr: attr(entry) });
            let unread = Vec::from_iter(names).into_iter();
            let end = position + unread.len() as u64;
            self.unread = (unread, end);
        }
        Ok(self.unread.0.next())
    }

    async fn fetch_attrs(&mut self, position: u64) -> Result<(), Errno> {
        while let Some(ahead) = &mut self.ahead
            && (self.fetched..end(&self.pages)).contains(&position)
        {
            (self.fetched, self.attrs) = ahead.recv().await.ok_or(Errno::Io)??;
        }
        Ok(())
    }
}

impl Lister {
    /// Whether the pages of round 0 bring their attributes along.
    fn wants_attrs(&self) -> bool {
        match self.attributes {
            Attributes::Listed => true,
            Attributes::Cached => !self.client.has_split(self.dir),
            Attributes::Ignored | Attributes::Barred => false,
        }
    }

    /// With the directory's parent.
    async fn snapshot(&self) -> Result<(FileId, Snapshot), Errno> {
        for attempt in 0..RESTARTS {
            let (dir, room) = (self.dir, self.memory.room_to_fetch(1).await);
            let with_attrs = self.wants_attrs();
            let list = match self.attributes {
                Attributes::Barred => Query::OwnNames { dir, cut: None, after: None },
                _ if attempt == 0 => Query::Names { dir, cut: None, after: None, with_attrs },
                _ => Query::List { dir, with_attrs },
            };
            let home = self.page(dir.shard(), list).await?;
            let (stripes, parent) = (home.dir.stripes, home.parent.ok_or(Errno::Io)?);
            let cut = home.version.is_none().then_some(home.cut);
            let unfinished = stripes.shards(dir).map(|shard| (shard, None)).collect();
            let mut snapshot = Snapshot { unfinished, ..Snapshot::default() };
            self.add(&mut snapshot, 0, vec![(dir.shard(), home)]).await?;
            drop(room);
            match self.read_on(&mut snapshot, stripes, cut).await {
                Err(Errno::Stale) => {}
                // The directory has gone, or has a new mode, since its first page.
                Err(Errno::NotFound | Errno::Denied) if cut.is_none() => {}
                result => return result.map(|()| (parent, snapshot)),
            }
        }
        Err(Errno::Stale)
    }

    /// Reads the rest of the snapshot that the home's first page is from. `ESTALE` if that is lost.
    async fn read_on(
        &self,
        snapshot: &mut Snapshot,
        stripes: Stripes,
        cut: Option<CutId>,
    ) -> Result<(), Errno> {
        let mut round = 0;
        while !snapshot.unfinished.is_empty() {
            let _room = self.memory.room_to_fetch(snapshot.unfinished.len()).await;
            let (dir, with_attrs) = (self.dir, round == 0 && self.wants_attrs());
            let pages = snapshot.unfinished.iter().map(|(&shard, after)| {
                let after = after.clone();
                let query = match self.attributes {
                    Attributes::Barred => Query::OwnNames { dir, cut, after },
                    _ => Query::Names { dir, cut, after, with_attrs },
                };
                self.page(shard, query)
            });
            let pages = try_join_all(pages).await?;
            if pages.iter().any(|page| page.dir.stripes != stripes) {
                return Err(Errno::Stale);
            }
            let pages = snapshot.unfinished.keys().copied().zip(pages).collect();
            self.add(snapshot, round, pages).await?;
            round += 1;
        }
        self.confirm(stripes, &snapshot.versions).await
    }

    /// Versions only rise, so stripes that still have these all had them just before this call.
    async fn confirm(&self, stripes: Stripes, read: &BTreeMap<ShardId, u64>) -> Result<(), Errno> {
        let confirm = |(&shard, &version): (&ShardId, &u64)| async move {
            let query = Query::Inode { file: self.dir, intent: Intent::Walk, silent: Vec::new() };
            let answer = self.client.query(shard, &self.caller, query).await?;
            let now = unpack!(answer, Node(node) => node.attr)?;
            (now.version == version && now.stripes == stripes).then_some(()).ok_or(Errno::Stale)
        };
        try_join_all(Vec::from_iter(read.iter().map(confirm))).await.map(drop)
    }

    async fn add(
        &self,
        snapshot: &mut Snapshot,
        round: usize,
        pages: Vec<(ShardId, Page)>,
    ) -> Result<(), Errno> {
        for (shard, Page { names, is_last, version, .. }) in &pages {
            if version.is_some_and(|it| *snapshot.versions.entry(*shard).or_insert(it) != it) {
                return Err(Errno::Stale);
            }
            let after = match names.last().filter(|_| !is_last) {
                Some(last) => snapshot.unfinished.insert(*shard, Some(last.name.clone())),
                None => snapshot.unfinished.remove(shard),
            };
            let (after, end) = (after.flatten(), end(&snapshot.pages) + names.len() as u64);
            let names = names.iter().map(|listed| (listed.name.as_bytes(), listed.entry));
            let names = self.memory.keep(names, &mut snapshot.kept_bytes)?;
            snapshot.pages.push(KeptPage { round, shard: *shard, after, names, end });
        }
        if round == 0 && self.wants_attrs() {
            let names = pages.iter().flat_map(|(_, page)| &page.names);
            let files = names.map(|listed| listed.entry.file).collect();
            let known = attrs_in(pages.into_iter().map(|(_, page)| page));
            snapshot.attrs.extend(self.complete(files, known).await?);
        }
        Ok(())
    }

    async fn page(&self, shard: ShardId, query: Query) -> Result<Page, Errno> {
        unpack!(self.client.query(shard, &self.caller, query).await?, Page(page) => page)
    }

    /// Stays one round ahead of the reader, for as long as there is one.
    async fn read_ahead(
        &self,
        pages: &[KeptPage],
        reader: mpsc::Sender<Result<(u64, Attrs), Errno>>,
    ) {
        for round in pages.chunk_by(|a, b| a.round == b.round) {
            let Ok(slot) = reader.reserve().await else { return };
            let _room = self.memory.room_to_fetch(round.len()).await;
            match self.attrs_of(round).await {
                Ok(attrs) => slot.send(Ok((end(round), attrs))),
                Err(errno) => return slot.send(Err(errno)),
            }
        }
    }

    async fn attrs_of(&self, round: &[KeptPage]) -> Result<Attrs, Errno> {
        let mut files = Vec::new();
        for page in round {
            files.extend(decode(&page.names.load()?)?.into_iter().map(|(_, entry)| entry.file));
        }
        self.complete(files, self.glance(round).await).await
    }

    /// Looks at a round's pages as they are now, which brings them into the cache. What that
    /// misses, as the directory has changed or gone, is left to [`Self::complete`].
    async fn glance(&self, round: &[KeptPage]) -> Attrs {
        let glances = round.iter().map(|KeptPage { shard, after, .. }| {
            self.page(*shard, Query::Glance { dir: self.dir, after: after.clone() })
        });
        attrs_in(join_all(glances).await.into_iter().flatten())
    }

    /// Fetches the inodes that are not where their names are. Doing it for a whole round at once
    /// keeps the requests full even if every file was renamed into place.
    ///
    /// Returns the attributes that the reader is to be told.
    async fn complete(&self, mut files: Vec<FileId>, mut known: Attrs) -> Result<Attrs, Errno> {
        files.retain(|file| !known.contains_key(file));
        files.sort_unstable_by_key(|file| file.shard());
        let by_shard = files.chunk_by(|a, b| a.shard() == b.shard());
        let requests = by_shard.flat_map(|files| files.chunks(PAGE_ITEMS)).map(|files| {
            self.client.query(files[0].shard(), &self.caller, Query::Attrs(files.to_vec()))
        });
        let requests: Vec<_> = requests.collect();
        for answer in try_join_all(requests).await? {
            known.extend(unpack!(answer, Attrs(it) => it)?.into_iter().map(|it| (it.file, it)));
        }
        known.retain(|_, attr| !attr.stripes.is_split());
        Ok(if self.attributes == Attributes::Listed { known } else { Attrs::default() })
    }
}

fn attrs_in(pages: impl Iterator<Item = Page>) -> Attrs {
    let names = pages.flat_map(|page| page.names);
    names.filter_map(|listed| Some((listed.entry.file, listed.attr?))).collect()
}

/// The position after the last of `pages`.
fn end(pages: &[KeptPage]) -> u64 {
    pages.last().map_or(0, |page| page.end)
}

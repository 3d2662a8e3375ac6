//! Scans a tree on the shards, thousands of directories at a time. `docs/design/scan.md` has the design.
//!
//! A scan reads each directory at one instant, as a listing does, whatever fails over or splits. The tree is no
//! snapshot: as with `find`, a file that moves to another directory meanwhile may be told twice or not at all.
//!
//! It goes depth first, and so remembers only the directories that it has found and not yet read.
//! `round` asks the shards, `tree` gives the names their paths, and `ioctl` is the way through a mount.
//! `undelete` walks a tree to restore what was deleted in it. `feed` reads the changes, which spares a scan,
//! and `paths` finds the names of the inodes that those tell of.

pub mod feed;
pub mod ioctl;
mod paths;
mod round;
mod tree;
pub mod undelete;

use std::collections::VecDeque;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
pub use paths::paths_of;
use round::{Progress, Reader, Snapshot};
use serde::{Deserialize, Serialize};
use shoal_client::{Client, ListingMemory};
use shoal_proto::data::Layout;
use shoal_proto::meta::Listed;
use shoal_proto::scan::Cursor;
use shoal_proto::{Attr, Caller, Entry, Errno, FileId, Kind, Name, Stripes, Timestamp};
pub use tree::{Item, Listing, Tree};

/// The most directories in a round, for each shard that there is and in all.
const DIRECTORIES_PER_SHARD: usize = 128;
const MOST_DIRECTORIES: usize = 4096;
/// No round begins while so many requests are under way. Each brings up to a page of names.
const MOST_REQUESTS: usize = 32;
/// Each holds a whole directory's names.
const SNAPSHOTS_AT_ONCE: usize = 2;
/// The rest of a snapshot waits on the local disk, since a user's scans may have taken most of the memory.
const SNAPSHOT_BYTES: usize = 128 << 10;

/// What a scan is to find out.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Options {
    /// How many levels of directories it reads.
    pub levels: u32,
    pub with_facts: bool,
}

/// The attributes that a scan tells, as last committed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Facts {
    pub size: u64,
    pub links: u32,
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    pub uid: u32,
    pub gid: u32,
    /// A daemon of 0.5 tells neither of these.
    #[serde(skip)]
    pub storage: Option<Storage>,
    #[serde(skip)]
    pub placement: Option<Placement>,
}

shoal_proto::optional_fields!(Facts { storage, placement });

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Storage {
    /// The low 12 bits.
    pub mode: u16,
    /// Of 512 bytes.
    pub blocks: u64,
}

/// What no `stat` tells.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    pub project: u32,
    pub layout: Layout,
}

/// Some of a directory's names, a stripe at a time. It comes after the page that names the directory.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// The directory's [`Scanned::number`]. The top's is 0.
    dir: u64,
    names: Result<Vec<Scanned>, Errno>,
    is_last: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Scanned {
    name: Name,
    entry: Entry,
    facts: Option<Facts>,
    /// Of a directory that is to be read. Its id would not do, as one that moves may be found twice.
    number: Option<u64>,
}

impl Page {
    /// For a command of 0.5, which cannot skip the facts that it does not know.
    pub fn cut_to_level_5(&mut self) {
        for facts in self.names.iter_mut().flatten().filter_map(|it| it.facts.as_mut()) {
            (facts.storage, facts.placement) = (None, None);
        }
    }
}

/// A directory that is not yet read to its end.
struct Unread {
    cursor: Cursor,
    /// In place of the cursor, for a directory that no one answer holds.
    snapshot: Option<Box<Snapshot>>,
    number: u64,
    depth: u32,
}

/// How many requests a round has made at once, and what came of each of its directories.
type Round = (usize, Vec<(Unread, Progress)>);

pub struct Scan {
    reader: Arc<Reader>,
    /// For snapshots. Without it the scan goes by cursors, and may miss a name that is renamed.
    memory: Option<ListingMemory>,
    levels: u32,
    /// A stack.
    unread: Vec<Unread>,
    last_number: u64,
    rounds: FuturesUnordered<BoxFuture<'static, Round>>,
    requests: usize,
    pages: VecDeque<Page>,
}

impl Scan {
    /// Of what `caller` may list below the directory `top`.
    pub fn new(
        client: &Client,
        caller: &Caller,
        memory: &ListingMemory,
        top: FileId,
        options: Options,
    ) -> Self {
        let reader = Reader::new(client, caller, options.with_facts);
        Self {
            memory: Some(memory.sparing(SNAPSHOT_BYTES)),
            ..Self::with_reader(reader, top, options.levels)
        }
    }

    /// Of all names, without facts, even where root is squashed.
    pub fn of_everything(client: &Client) -> Self {
        Self::with_reader(Reader::inspector(client), FileId::ROOT, u32::MAX)
    }

    fn with_reader(reader: Reader, top: FileId, levels: u32) -> Self {
        let unread = Vec::from_iter((levels > 0).then(|| Unread::new(top, 0, 0)));
        let (reader, (last_number, rounds, requests, pages)) = (reader.into(), Default::default());
        Self { reader, memory: None, levels, unread, last_number, rounds, requests, pages }
    }

    pub async fn next(&mut self) -> Option<Page> {
        while self.pages.is_empty() {
            while self.requests < MOST_REQUESTS && !self.unread.is_empty() {
                self.begin_round();
            }
            let (requests, outcomes) = self.rounds.next().await?;
            self.requests -= requests;
            outcomes.into_iter().rev().for_each(|(dir, progress)| self.advance(dir, progress));
        }
        self.pages.pop_front()
    }

    /// All its pages, with paths that begin at `top`.
    pub fn listings(self, top: &Arc<Item>) -> impl Stream<Item = Listing> + use<> {
        let mut tree = Tree::new(top);
        let pages = stream::unfold(self, |mut scan| async { Some((scan.next().await?, scan)) });
        pages.map(move |page| tree.place(page).expect("our own pages are in order"))
    }

    /// The memory of the directories that it has yet to read.
    pub fn unread_bytes(&self) -> usize {
        self.unread.capacity() * size_of::<Unread>()
    }

    /// A split directory has a round to itself, or one shard's full page would waste the others' work.
    fn begin_round(&mut self) {
        let shards = self.reader.shards();
        let is_whole = |it: &&Unread| !it.cursor.stripes.is_split() && it.snapshot.is_none();
        let whole = self.unread.iter().rev().take_while(is_whole);
        let count = whole.take(MOST_DIRECTORIES.min(shards * DIRECTORIES_PER_SHARD)).count().max(1);
        let mut dirs = Vec::from_iter(self.unread.drain(self.unread.len() - count..).rev());
        let requests = match dirs[0].snapshot {
            Some(_) => MOST_REQUESTS / SNAPSHOTS_AT_ONCE,
            None => shards.min(count * usize::from(dirs[0].cursor.stripes.count())),
        };
        let reader = self.reader.clone();
        let round = async move {
            let progress = match &mut dirs[..] {
                [Unread { cursor, snapshot: Some(snapshot), .. }] => {
                    vec![reader.read_snapshot(cursor, snapshot).await]
                }
                dirs => reader.read(&Vec::from_iter(dirs.iter().map(|it| &it.cursor))).await,
            };
            (requests, dirs.into_iter().zip(progress).collect())
        };
        self.rounds.push(round.boxed());
        self.requests += requests;
    }

    fn advance(&mut self, mut dir: Unread, progress: Progress) {
        let (number, depth) = (dir.number, dir.depth + 1);
        let is_partial = match &progress {
            Progress::Retry(stripes) => stripes.is_split(),
            progress => matches!(progress, Progress::Read { after: Some(_), .. }),
        };
        if let Some(memory) = self.memory.as_ref().filter(|_| is_partial && dir.snapshot.is_none())
        {
            dir.snapshot = Some(Snapshot::new(memory).into());
            return self.unread.push(dir);
        }
        let (names, after) = match progress {
            Progress::Retry(stripes) => {
                dir.cursor.stripes = stripes;
                return self.unread.push(dir);
            }
            Progress::Read { names, after } => (Ok(names), after),
            Progress::Failed(errno) => (Err(errno), None),
        };
        let is_last = after.is_none();
        if !is_last {
            dir.cursor.after = after;
            self.unread.push(dir);
        }
        let names = names.map(|names| names.into_iter().map(|it| self.meet(it, depth)).collect());
        self.pages.push_back(Page { dir: number, names, is_last });
    }

    fn meet(&mut self, Listed { name, entry, attr }: Listed, depth: u32) -> Scanned {
        let number = (entry.kind == Kind::Directory && depth < self.levels).then(|| {
            self.last_number += 1;
            self.unread.push(Unread::new(entry.file, self.last_number, depth));
            self.last_number
        });
        Scanned { name, entry, facts: attr.as_ref().map(Facts::from), number }
    }
}

impl Unread {
    fn new(dir: FileId, number: u64, depth: u32) -> Self {
        Self {
            cursor: Cursor { dir, stripes: Stripes::ONE, after: None },
            snapshot: None,
            number,
            depth,
        }
    }
}

impl From<&Attr> for Facts {
    fn from(attr: &Attr) -> Self {
        let &Attr { size, links, accessed, modified, changed, .. } = attr;
        let (uid, gid) = (attr.access.uid, attr.access.gid);
        let storage = Some(Storage { mode: attr.access.mode, blocks: attr.stored.div_ceil(512) });
        let placement = Some(Placement { project: attr.access.project, layout: attr.layout });
        Self { size, links, accessed, modified, changed, uid, gid, storage, placement }
    }
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Options, Page)>("mount: scan");
}

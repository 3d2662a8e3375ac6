//! Makes one call of the workload through the client library.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Caching, Client, File, OpenFlags};
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::meta::{NewNode, SetAttr};
use shoal_proto::{Access, Attr, Caller, Entry, Errno, FileId, Kind, Name};
use tokio::time::sleep;

use crate::history::{Fill, Making, Moment, Op, Outcome, Seen};
use crate::job;
use crate::model::NEW_MODE;
use crate::world::Millis;

/// For a read that is to show what the object servers hold, whatever its client has read before.
pub const DIRECT_READ: OpenFlags = OpenFlags { caching: Caching::Direct, ..OpenFlags::READ };

/// One program's calls.
pub struct Performer<'a> {
    pub client: &'a Client,
    pub block_bytes: usize,
    /// How it opens a file that it has not in hand, to read it.
    pub reading: OpenFlags,
    pub lends_ids: bool,
    pub stopwatch: &'a dyn Fn() -> Moment,
    /// What the last call fetched for the next.
    pub in_hand: Option<InHand>,
    /// The entries that calls have come across.
    pub met: Vec<Entry>,
}

pub enum InHand {
    Attr(Attr),
    Reader(File),
    Writer(File),
}

/// As a mount does in a crowd, whose kernel tries again after `ESTALE`. It does not ask whether `dir` has split, so
/// many of its files are made apart from their names.
pub async fn create_under_lent_id(
    client: &Client,
    dir: FileId,
    name: &Name,
    flags: OpenFlags,
) -> Result<File, Errno> {
    let (root, create) = (&Caller::root(), flags.create.expect("it creates"));
    let id = client.lend_id(root, (dir, name), false).await;
    match client.create_as(root, (dir, name), id, create, flags).await {
        Err(Errno::Stale) => client.open_at(root, dir, name, flags).await,
        made => made?
            .or(Err(Errno::Exists))
            .inspect(|file| assert!(id.is_none_or(|id| id.file == file.id()))),
    }
}

impl Performer<'_> {
    pub async fn perform(&mut self, op: &Op) -> Outcome {
        let (client, root, in_hand) = (self.client, &Caller::root(), self.in_hand.take());
        let done = |()| Seen::Done;
        match *op {
            Op::Create { at: (dir, letter), what } => self.create(dir, &name(letter), what).await,
            Op::Link { file, at: (dir, letter) } => {
                client.link(root, file, dir, &name(letter)).await.map(done)
            }
            Op::Remove { at: (dir, letter), is_directory: true } => {
                client.remove_dir(root, dir, &name(letter), None).await.map(done)
            }
            Op::Remove { at: (dir, letter), .. } => {
                client.unlink(root, dir, &name(letter)).await.map(done)
            }
            Op::Rename { from, to, mode } => {
                client.rename(root, from.0, &name(from.1), to.0, &name(to.1), mode).await.map(done)
            }
            Op::Chmod { file, mode } => {
                self.set(file, SetAttr { mode: Some(mode), ..SetAttr::default() }).await
            }
            Op::Truncate { file, blocks } => {
                let size = Some((blocks * self.block_bytes) as u64);
                self.set(file, SetAttr { size, ..SetAttr::default() }).await
            }
            Op::Split(dir) => match client.split(root, dir, 0).await {
                Ok(()) | Err(Errno::Exists | Errno::WouldBlock) => Ok(Seen::Done),
                Err(errno) => Err(errno),
            },
            Op::Write { file, at, blocks, fill, hold } => {
                let flags = OpenFlags { append: at.is_none(), ..OpenFlags::WRITE };
                let file = match in_hand {
                    Some(InHand::Writer(file)) => file,
                    _ => client.open(root, file, flags).await?,
                };
                let offset = (at.unwrap_or_default() * self.block_bytes) as u64;
                file.write(offset, &self.block(fill).repeat(blocks)).await?;
                sleep(Duration::from_millis(hold)).await;
                file.close().await.map(done)
            }
            Op::Lookup { at: (dir, letter), users } => {
                let look =
                    async |uid| client.lookup(&Caller::new(uid, uid), dir, &name(letter)).await;
                let entry = join_all((1..=users).map(look)).await.pop().expect("somebody asks")?;
                Ok(Seen::File(self.meet(entry)))
            }
            Op::StatAt((dir, letter)) => {
                let attr = client.stat_at(root, dir, &name(letter)).await?;
                Ok(self.hold(attr.entry(), InHand::Attr(attr)))
            }
            Op::OpenAt((dir, letter)) => {
                let file = client.open_at(root, dir, &name(letter), OpenFlags::READ).await?;
                Ok(self.hold(file.attr().entry(), InHand::Reader(file)))
            }
            Op::Flock { file, hold } => {
                self.flock(client.open(root, file, OpenFlags::READ).await?, hold).await
            }
            Op::Stat(file) => match in_hand {
                Some(InHand::Attr(attr)) => Ok(self.describe(attr)),
                _ => Ok(self.describe(client.stat(root, file).await?)),
            },
            Op::Parent(dir) => client.parent(root, dir).await.map(Seen::File),
            Op::List(dir) => self.list(dir).await,
            Op::Read(file) => match in_hand {
                Some(InHand::Reader(file)) => self.read(file).await,
                _ => self.read(client.open(root, file, self.reading).await?).await,
            },
        }
    }

    async fn create(&mut self, dir: FileId, name: &Name, what: Making) -> Outcome {
        let (client, root) = (self.client, &Caller::root());
        if what == Making::OpenFile {
            let flags = OpenFlags::WRITE.create_new(NEW_MODE);
            let file = match self.lends_ids {
                true => create_under_lent_id(client, dir, name, flags).await?,
                false => client.open_at(root, dir, name, flags).await?,
            };
            return Ok(self.hold(file.attr().entry(), InHand::Writer(file)));
        }
        let kind = if what == Making::Directory { Kind::Directory } else { Kind::File };
        let attr = client.make(root, dir, name, NewNode::new(kind, NEW_MODE)).await?;
        Ok(Seen::File(self.meet(attr.entry())))
    }

    async fn set(&self, file: FileId, change: SetAttr) -> Outcome {
        self.client.set_attr(&Caller::root(), file, change).await.map(|_| Seen::Done)
    }

    fn describe(&self, Attr { kind, access: Access { mode, .. }, links, size, .. }: Attr) -> Seen {
        match kind {
            Kind::Directory => Seen::Directory { mode },
            _ if !size.is_multiple_of(self.block_bytes as u64) => Seen::Garbage,
            _ => Seen::Attr { mode, links, blocks: size as usize / self.block_bytes },
        }
    }

    async fn list(&mut self, dir: FileId) -> Outcome {
        let mut names = BTreeMap::new();
        let all = self.client.list_all(&Caller::root(), dir, true).await?;
        for listed in
            all.iter().filter(|it| !it.name.as_bytes().starts_with(job::PREFIX.as_bytes()))
        {
            let letter = char::from(listed.name.as_bytes()[0]);
            if names.insert(letter, self.meet(listed.entry)).is_some() {
                return Ok(Seen::Garbage);
            }
        }
        Ok(Seen::Names(names))
    }

    async fn read(&self, file: File) -> Outcome {
        let bytes = file.read(0, 64 << 20).await?;
        file.close().await?;
        let fills = bytes.chunks(self.block_bytes).map(|bytes| {
            let fill = Fill::from_le_bytes(*bytes.first_chunk()?);
            (bytes == self.block(fill)).then_some(fill)
        });
        Ok(fills.collect::<Option<_>>().map_or(Seen::Garbage, Seen::Blocks))
    }

    async fn flock(&self, file: File, hold: Millis) -> Outcome {
        let (session, owner) = (self.client.session(), self.client.session().env().random());
        let lock = |mode| FileLock {
            family: LockFamily::Flock,
            mode,
            owner,
            pid: 1,
            first: 0,
            last: u64::MAX,
        };
        let span = match file.try_lock(lock(LockMode::Exclusive)).await {
            Err(Errno::WouldBlock) => None,
            granted => {
                granted?;
                let from = (self.stopwatch)();
                sleep(Duration::from_millis(hold)).await;
                let span = from..(self.stopwatch)();
                file.try_lock(lock(LockMode::Unlocked)).await?;
                Some(span)
            }
        };
        file.close().await?;
        if session.is_ended() { Err(Errno::Io) } else { Ok(Seen::Held(span)) }
    }

    fn block(&self, fill: Fill) -> Vec<u8> {
        fill.to_le_bytes().repeat(self.block_bytes / size_of::<Fill>())
    }

    fn meet(&mut self, entry: Entry) -> FileId {
        self.met.push(entry);
        entry.file
    }

    fn hold(&mut self, entry: Entry, fetched: InHand) -> Seen {
        self.in_hand = Some(fetched);
        Seen::File(self.meet(entry))
    }
}

fn name(letter: char) -> Name {
    Name::new([letter as u8]).expect("a letter is a name")
}

//! Path names: a series of lookups, each linearizable by itself, as in Linux.

use bytes::Bytes;
use shoal_proto::meta::{NewNode, RenameMode, SetAttr};
use shoal_proto::{Attr, Caller, Entry, Errno, FileId, Kind, Name, Rights};

use crate::file::Opening;
use crate::{Client, File, Listing, OpenFlags};

/// Linux's limits.
const MOST_SYMLINKS: u8 = 40;
const MOST_PATH_BYTES: usize = 4095;

/// One user's calls by path. Every path is from the file system's root.
#[derive(Clone, Copy)]
pub struct Paths<'a> {
    client: &'a Client,
    caller: &'a Caller,
}

/// A path that has been followed up to its last component.
struct Place {
    dir: FileId,
    /// Absent if the path ends in `.`, `..` or the root, and so stands for `dir` itself.
    name: Option<Name>,
    /// The path ends in a slash.
    wants_directory: bool,
    symlinks: u8,
}

impl Client {
    pub fn paths<'a>(&'a self, caller: &'a Caller) -> Paths<'a> {
        Paths { client: self, caller }
    }
}

impl Paths<'_> {
    /// What `path` stands for, after any symlinks.
    pub async fn resolve(self, path: impl AsRef<[u8]>) -> Result<Entry, Errno> {
        self.entry(self.place(path.as_ref()).await?, true).await
    }

    pub async fn stat(self, path: impl AsRef<[u8]>) -> Result<Attr, Errno> {
        self.attr(path.as_ref(), true).await
    }

    pub async fn lstat(self, path: impl AsRef<[u8]>) -> Result<Attr, Errno> {
        self.attr(path.as_ref(), false).await
    }

    pub async fn open(self, path: impl AsRef<[u8]>, flags: OpenFlags) -> Result<File, Errno> {
        let mut place = self.place(path.as_ref()).await?;
        loop {
            let Some(name) = place.name.as_ref().filter(|_| !place.wants_directory) else {
                return Err(match flags.create {
                    Some(create) if create.exclusive && place.name.is_none() => Errno::Exists,
                    Some(_) => Errno::IsDirectory,
                    None => {
                        Box::pin(self.entry(place, true)).await.err().unwrap_or(Errno::IsDirectory)
                    }
                });
            };
            match self.client.open_name(self.caller, place.dir, name, flags).await? {
                Opening::File(file) => return Ok(file),
                Opening::Symlink(target) => place = self.follow(place, target).await?,
            }
        }
    }

    pub async fn list(self, path: impl AsRef<[u8]>, with_attrs: bool) -> Result<Listing, Errno> {
        let dir = self.directory(path).await?;
        self.client.list(self.caller, dir, with_attrs).await
    }

    /// As [`Self::resolve`], for a path that must be a directory.
    pub async fn directory(self, path: impl AsRef<[u8]>) -> Result<FileId, Errno> {
        let place = Place { wants_directory: true, ..self.place(path.as_ref()).await? };
        Ok(self.entry(place, true).await?.file)
    }

    pub async fn mkdir(self, path: impl AsRef<[u8]>, mode: u16) -> Result<Attr, Errno> {
        self.make(path, NewNode::new(Kind::Directory, mode)).await
    }

    pub async fn symlink(
        self,
        target: impl AsRef<[u8]>,
        path: impl AsRef<[u8]>,
    ) -> Result<Attr, Errno> {
        let target = Bytes::copy_from_slice(target.as_ref());
        self.make(path, NewNode { target, ..NewNode::new(Kind::Symlink, 0o777) }).await
    }

    pub async fn make(self, path: impl AsRef<[u8]>, node: NewNode) -> Result<Attr, Errno> {
        let (dir, name) = self.new_name(path.as_ref(), node.kind).await?;
        self.client.make(self.caller, dir, &name, node).await
    }

    /// Gives what is at `path`, be it a symlink, the further name `to`.
    pub async fn link(self, path: impl AsRef<[u8]>, to: impl AsRef<[u8]>) -> Result<(), Errno> {
        let to = to.as_ref();
        self.change_inode(path.as_ref(), false, |file| async move {
            let (dir, name) = self.new_name(to, Kind::File).await?;
            self.client.link(self.caller, file, dir, &name).await
        })
        .await
    }

    pub async fn unlink(self, path: impl AsRef<[u8]>) -> Result<(), Errno> {
        let Place { dir, name, wants_directory, .. } = self.place(path.as_ref()).await?;
        let name = name.ok_or(Errno::IsDirectory)?;
        if wants_directory {
            self.expect_directory(dir, &name).await?;
            return Err(Errno::IsDirectory);
        }
        self.client.unlink(self.caller, dir, &name).await
    }

    pub async fn rmdir(self, path: impl AsRef<[u8]>) -> Result<(), Errno> {
        let Place { dir, name, .. } = self.place(path.as_ref()).await?;
        self.client.remove_dir(self.caller, dir, &name.ok_or(Errno::Invalid)?, None).await
    }

    /// See [`Client::remove_tree`]. A symlink is not followed.
    pub async fn remove_tree(self, path: impl AsRef<[u8]>) -> Result<(), Errno> {
        let Place { dir, name, .. } = self.place(path.as_ref()).await?;
        self.client.remove_tree(self.caller, dir, &name.ok_or(Errno::Invalid)?).await
    }

    pub async fn rename(
        self,
        path: impl AsRef<[u8]>,
        to: impl AsRef<[u8]>,
        mode: RenameMode,
    ) -> Result<(), Errno> {
        let (from, to) = (self.place(path.as_ref()).await?, self.place(to.as_ref()).await?);
        let (name, to_name) = from.name.zip(to.name).ok_or(Errno::Busy)?;
        if from.wants_directory || to.wants_directory {
            self.expect_directory(from.dir, &name).await?;
        }
        self.client.rename(self.caller, from.dir, &name, to.dir, &to_name, mode).await
    }

    pub async fn set_attr(self, path: impl AsRef<[u8]>, set: SetAttr) -> Result<Attr, Errno> {
        let change = |file| self.client.set_attr(self.caller, file, set.clone());
        self.change_inode(path.as_ref(), true, change).await
    }

    /// Tries again if the inode went before the change reached it, and the path has another now.
    async fn change_inode<T, F: Future<Output = Result<T, Errno>>>(
        self,
        path: &[u8],
        follows: bool,
        change: impl Fn(FileId) -> F,
    ) -> Result<T, Errno> {
        let mut tried = None;
        loop {
            let file = self.entry(self.place(path).await?, follows).await?.file;
            if tried.replace(file) == Some(file) {
                return Err(Errno::NotFound);
            }
            match change(file).await {
                Err(Errno::NotFound | Errno::Stale) => {}
                result => return result,
            }
        }
    }

    async fn attr(self, path: &[u8], follows: bool) -> Result<Attr, Errno> {
        let Self { client, caller } = self;
        let mut place = self.place(path).await?;
        loop {
            let attr = match &place.name {
                Some(name) => client.stat_at(caller, place.dir, name).await?,
                None => {
                    Box::pin(client.stat(caller, place.dir)).await.map_err(unlinked_is_absent)?
                }
            };
            match self.step(place, attr.entry(), follows).await? {
                Some(next) => place = next,
                None => return Ok(attr),
            }
        }
    }

    async fn entry(self, mut place: Place, follows: bool) -> Result<Entry, Errno> {
        loop {
            let entry = match &place.name {
                Some(name) => self.client.lookup(self.caller, place.dir, name).await?,
                None => Entry { file: place.dir, kind: Kind::Directory },
            };
            match self.step(place, entry, follows).await? {
                Some(next) => place = next,
                None => return Ok(entry),
            }
        }
    }

    /// Where to go on to, if the `entry` found at `place` is not yet the end.
    async fn step(self, place: Place, entry: Entry, follows: bool) -> Result<Option<Place>, Errno> {
        match entry.kind {
            Kind::Symlink if follows || place.wants_directory => {
                let target = Box::pin(self.client.read_link(self.caller, entry.file)).await;
                self.follow(place, target.map_err(unlinked_is_absent)?).await.map(Some)
            }
            Kind::Directory => Ok(None),
            _ if place.wants_directory => Err(Errno::NotDirectory),
            _ => Ok(None),
        }
    }

    async fn follow(self, link: Place, target: Bytes) -> Result<Place, Errno> {
        if link.symlinks == MOST_SYMLINKS {
            return Err(Errno::Loop);
        }
        let mut place = Box::pin(self.walk(link.dir, &target, link.symlinks + 1)).await?;
        place.wants_directory |= link.wants_directory;
        Ok(place)
    }

    fn place(self, path: &[u8]) -> impl Future<Output = Result<Place, Errno>> {
        self.walk(FileId::ROOT, path, 0)
    }

    async fn walk(self, start: FileId, path: &[u8], symlinks: u8) -> Result<Place, Errno> {
        let dir = match path {
            [] => return Err(Errno::NotFound),
            _ if path.len() > MOST_PATH_BYTES => return Err(Errno::NameTooLong),
            [b'/', ..] => FileId::ROOT,
            _ => start,
        };
        let mut place = Place { dir, name: None, wants_directory: true, symlinks };
        for component in path.split(|&byte| byte == b'/').filter(|part| !part.is_empty()) {
            place = self.descend(place).await?;
            match component {
                b"." | b".." => place.dir = Box::pin(self.dots(place.dir, component)).await?,
                name => place.name = Some(Name::new(name)?),
            }
        }
        Ok(Place { wants_directory: path.ends_with(b"/"), ..place })
    }

    /// Enters the directory at `place`.
    async fn descend(self, mut place: Place) -> Result<Place, Errno> {
        place.wants_directory = true;
        while let Some(name) = place.name.take() {
            let entry = self.client.lookup(self.caller, place.dir, &name).await?;
            place = match entry.kind {
                Kind::Directory => Place { dir: entry.file, ..place },
                _ => self.step(place, entry, true).await?.ok_or(Errno::NotDirectory)?,
            };
        }
        Ok(place)
    }

    async fn dots(self, dir: FileId, dots: &[u8]) -> Result<FileId, Errno> {
        let Self { client, caller } = self;
        let found = async {
            client.access(caller, dir, Rights::EXECUTE).await?;
            if dots == b"." { Ok(dir) } else { client.parent(caller, dir).await }
        };
        found.await.map_err(unlinked_is_absent)
    }

    async fn new_name(self, path: &[u8], kind: Kind) -> Result<(FileId, Name), Errno> {
        let Place { dir, name, wants_directory, .. } = self.place(path).await?;
        let name = name.ok_or(Errno::Exists)?;
        if wants_directory && kind != Kind::Directory {
            self.client.lookup(self.caller, dir, &name).await?;
            return Err(Errno::Exists);
        }
        Ok((dir, name))
    }

    async fn expect_directory(self, dir: FileId, name: &Name) -> Result<(), Errno> {
        let entry = self.client.lookup(self.caller, dir, name).await?;
        (entry.kind == Kind::Directory).then_some(()).ok_or(Errno::NotDirectory)
    }
}

/// A program that gave a path knows of no inode that could have gone stale.
fn unlinked_is_absent(errno: Errno) -> Errno {
    if errno == Errno::Stale { Errno::NotFound } else { errno }
}

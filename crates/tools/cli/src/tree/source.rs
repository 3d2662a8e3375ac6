//! Where a walk reads the tree from.

use std::ffi::OsStr;
use std::fs::{self, FileType, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

use shoal_client::Client;
use shoal_proto::meta::Listed;
use shoal_proto::{Attr, Caller, Entry, Errno, FileId, Kind, Timestamp};

/// Something in the tree.
#[derive(Clone)]
pub struct Item {
    /// As it is printed.
    pub path: PathBuf,
    pub entry: Entry,
    /// Present if they were asked for.
    pub facts: Option<Facts>,
}

/// The attributes that can be searched by.
#[derive(Clone, Copy)]
pub struct Facts {
    pub size: u64,
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    pub uid: u32,
    pub gid: u32,
}

impl Facts {
    pub fn latest(&self) -> Timestamp {
        self.accessed.max(self.modified).max(self.changed)
    }
}

pub trait Source {
    /// What is in `dir`, less whatever goes while it is being read.
    async fn children(&self, dir: &Item, with_facts: bool) -> io::Result<Vec<Item>>;
}

/// The metadata servers themselves.
pub struct Servers<'a> {
    pub client: &'a Client,
    pub caller: &'a Caller,
}

/// The kernel's mount, for a user who has no key.
pub struct Mount;

impl Servers<'_> {
    /// What is at `path` from the file system's root, to be printed as `shown`.
    pub async fn item(&self, path: &Path, shown: &Path) -> io::Result<Item> {
        let attr = self.client.paths(self.caller).stat(path.as_os_str().as_bytes()).await?;
        Ok(Item { path: shown.into(), entry: attr.entry(), facts: Some(Facts::from(&attr)) })
    }
}

impl Source for Servers<'_> {
    async fn children(&self, dir: &Item, with_facts: bool) -> io::Result<Vec<Item>> {
        let Self { client, caller } = self;
        let listing = match client.list_all(caller, dir.entry.file, with_facts).await {
            Err(Errno::NotFound) => Vec::new(),
            listing => listing?,
        };
        let mut items = Vec::with_capacity(listing.len());
        for Listed { name, entry, mut attr } in listing {
            // A listing leaves out the attributes of a directory that has split.
            if with_facts && attr.is_none() {
                match client.stat(caller, entry.file).await {
                    Err(Errno::Stale | Errno::NotFound) => continue,
                    found => attr = Some(found?),
                }
            }
            let path = dir.path.join(OsStr::from_bytes(name.as_bytes()));
            items.push(Item { path, entry, facts: attr.as_ref().map(Facts::from) });
        }
        Ok(items)
    }
}

impl Mount {
    pub fn item(path: &Path) -> io::Result<Item> {
        let found = fs::metadata(path)?;
        let entry = entry(found.ino(), found.file_type());
        Ok(Item { path: path.into(), entry, facts: Some(Facts::from(&found)) })
    }

    fn read(dir: &Path, with_facts: bool) -> io::Result<Vec<Item>> {
        let item = |listed: fs::DirEntry| {
            let facts = with_facts.then(|| listed.metadata()).transpose()?;
            let entry = entry(listed.ino(), listed.file_type()?);
            Ok(Item { path: listed.path(), entry, facts: facts.as_ref().map(Facts::from) })
        };
        let Some(listing) = unless_gone(fs::read_dir(dir))? else { return Ok(Vec::new()) };
        listing.filter_map(|listed| unless_gone(listed.and_then(item)).transpose()).collect()
    }
}

impl Source for Mount {
    async fn children(&self, dir: &Item, with_facts: bool) -> io::Result<Vec<Item>> {
        let dir = dir.path.clone();
        tokio::task::spawn_blocking(move || Self::read(&dir, with_facts)).await?
    }
}

impl From<&Attr> for Facts {
    fn from(attr: &Attr) -> Self {
        let &Attr { size, accessed, modified, changed, .. } = attr;
        Self { size, accessed, modified, changed, uid: attr.access.uid, gid: attr.access.gid }
    }
}

impl From<&Metadata> for Facts {
    fn from(found: &Metadata) -> Self {
        let time = |seconds, nanos| Timestamp { seconds, nanos: nanos as u32 };
        Self {
            size: found.size(),
            accessed: time(found.atime(), found.atime_nsec()),
            modified: time(found.mtime(), found.mtime_nsec()),
            changed: time(found.ctime(), found.ctime_nsec()),
            uid: found.uid(),
            gid: found.gid(),
        }
    }
}

/// No search tells special files apart.
fn entry(inode: u64, kind: FileType) -> Entry {
    let kind = match kind {
        _ if kind.is_file() => Kind::File,
        _ if kind.is_dir() => Kind::Directory,
        _ if kind.is_symlink() => Kind::Symlink,
        _ => Kind::Fifo,
    };
    Entry { file: FileId(inode), kind }
}

fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

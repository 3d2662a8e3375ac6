//! Where a walk reads the tree from.

use std::ffi::OsStr;
use std::fs::{self, FileType, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use shoal_client::Client;
use shoal_proto::meta::Listed;
use shoal_proto::{Attr, Caller, Entry, Errno, FileId, Kind, Timestamp};

use super::{Held, Item, path_of, unless_gone};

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

pub trait Source {
    /// What is in `dir`, less whatever goes while it is being read.
    async fn children(&self, dir: &Arc<Item>, with_facts: bool) -> io::Result<Vec<Arc<Item>>>;
}

/// The metadata servers themselves.
pub struct Servers<'a> {
    pub client: &'a Client,
    pub caller: &'a Caller,
}

impl Servers<'_> {
    /// What is at `path` from the file system's root.
    pub async fn top(&self, path: &Path) -> io::Result<Arc<Item>> {
        let attr = self.client.paths(self.caller).stat(path.as_os_str().as_bytes()).await?;
        let facts = Some(Facts::from(&attr));
        Ok(Arc::new(Item { parent: None, name: path.into(), entry: attr.entry(), facts }))
    }
}

impl Source for Servers<'_> {
    async fn children(&self, dir: &Arc<Item>, with_facts: bool) -> io::Result<Vec<Arc<Item>>> {
        let Self { client, caller } = self;
        let listing = match client.list_all(caller, dir.entry.file, with_facts).await {
            Err(Errno::Stale | Errno::NotFound) => Vec::new(),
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
            let (name, facts) =
                (OsStr::from_bytes(name.as_bytes()), attr.as_ref().map(Facts::from));
            items.push(Arc::new(Item {
                parent: Some(dir.clone()),
                name: name.into(),
                entry,
                facts,
            }));
        }
        Ok(items)
    }
}

impl Held {
    fn read(&self, dir: &Arc<Item>, with_facts: bool) -> io::Result<Vec<Arc<Item>>> {
        let item = |listed: fs::DirEntry| {
            let facts = with_facts.then(|| listed.metadata()).transpose()?;
            let (name, facts) = (listed.file_name(), facts.as_ref().map(Facts::from));
            let entry = entry(listed.ino(), listed.file_type()?);
            Ok(Arc::new(Item { parent: Some(dir.clone()), name, entry, facts }))
        };
        let Some(open) = self.reach(dir)? else { return Ok(Vec::new()) };
        let listing = unless_gone(fs::read_dir(path_of(&open)))?.into_iter().flatten();
        listing.filter_map(|listed| unless_gone(listed.and_then(item)).transpose()).collect()
    }
}

/// The kernel's mount, which takes no key.
impl Source for Held {
    async fn children(&self, dir: &Arc<Item>, with_facts: bool) -> io::Result<Vec<Arc<Item>>> {
        let (tree, dir) = (self.clone(), dir.clone());
        tokio::task::spawn_blocking(move || tree.read(&dir, with_facts)).await?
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
pub(super) fn entry(inode: u64, kind: FileType) -> Entry {
    let kind = match kind {
        _ if kind.is_file() => Kind::File,
        _ if kind.is_dir() => Kind::Directory,
        _ if kind.is_symlink() => Kind::Symlink,
        _ => Kind::Fifo,
    };
    Entry { file: FileId(inode), kind }
}

//! Calls through the client library, as the user who runs this process.

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use nix::errno::Errno;
use nix::fcntl::OFlag;
use nix::unistd::{getegid, geteuid};
use shoal_client::{Caching, Client, Create, File, OpenFlags, Paths};
use shoal_config::ClientConfig;
use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::map::Role;
use shoal_proto::meta::{RenameMode, SetAttr, XattrMode};
use shoal_proto::{Attr, Caller, Rights};

use super::{Calls, DIRECTORY_MODE, FILE_MODE, MoreCalls, Opening, Status};
use crate::op::Kind;
use crate::{Error, own_job};

/// Clones are the same client.
#[derive(Clone)]
pub struct Library {
    pub client: Client,
    pub(super) caller: Caller,
    caching: Caching,
}

impl Library {
    pub async fn connect(config: &Path) -> Result<Self, Error> {
        let client = Client::connect(&ClientConfig::load(config)?).await?;
        let job = own_job().unwrap_or_default().into();
        Ok(Self {
            client,
            caching: Caching::Cached,
            caller: Caller { job, ..Caller::new(geteuid().as_raw(), getegid().as_raw()) },
        })
    }

    /// The same client, as another job uses it.
    pub(crate) fn in_job(&self, job: &str) -> Self {
        let caller = Caller { job: job.to_owned().into(), ..self.caller.clone() };
        Self { caller, ..self.clone() }
    }

    /// The same client, whose reads pass its cache of objects by.
    pub(crate) fn direct(&self) -> Self {
        Self { caching: Caching::Direct, ..self.clone() }
    }

    pub async fn disconnect(&self) {
        self.client.close().await;
    }

    /// Spreads a directory over all shards.
    pub async fn split(&self, path: &str) -> Result<(), Errno> {
        let dir = self.paths().directory(path).await.map_err(errno)?;
        changed(self.client.split(&self.caller, dir, 0).await)
    }

    /// As `shoal rm -r` does.
    pub(crate) async fn remove_tree(&self, path: &str) -> Result<(), Errno> {
        changed(self.paths().remove_tree(path).await)
    }

    pub(crate) fn messages_sent(&self) -> u64 {
        self.client.session().sent()
    }

    /// How many sockets a client of this cluster may come to have.
    pub(crate) fn most_sockets(&self, has_objects: bool) -> usize {
        let map = self.client.map();
        map.nodes.values().filter(|node| has_objects || node.role != Role::Object).count()
    }

    /// Makes a plain directory whose name was never used before, and returns its path.
    pub(crate) async fn make_new_directory(
        &self,
        parent: &str,
        stem: &str,
    ) -> Result<String, Error> {
        let path = format!("{}/{stem}-{:012x}", parent.trim_end_matches('/'), crate::fresh_seed());
        match self.mkdir(&path).await {
            Ok(()) => Ok(path),
            Err(errno) => Err(Error::Directory { path, errno }),
        }
    }

    fn paths(&self) -> Paths<'_> {
        self.client.paths(&self.caller)
    }
}

pub(super) fn errno(errno: shoal_proto::Errno) -> Errno {
    Errno::from_raw(errno.code())
}

/// The library says `EIO` of a change whose session ended before the answer came.
pub(super) fn change_errno(refusal: shoal_proto::Errno) -> Errno {
    if refusal == shoal_proto::Errno::Io { Errno::ECONNABORTED } else { errno(refusal) }
}

pub(super) fn changed<T>(result: Result<T, shoal_proto::Errno>) -> Result<(), Errno> {
    result.map(drop).map_err(change_errno)
}

fn status(attr: Attr) -> Status {
    let kind = match attr.kind {
        shoal_proto::Kind::File => Kind::File,
        shoal_proto::Kind::Directory => Kind::Dir,
        _ => Kind::Other,
    };
    let (ino, mode, links) = (attr.file.0, attr.access.mode, attr.links.into());
    Status { ino, kind, size: attr.size, mode, links }
}

impl Calls for Library {
    type File = File;

    async fn mkdir(&self, path: &str) -> Result<(), Errno> {
        changed(self.paths().mkdir(path, DIRECTORY_MODE).await)
    }

    async fn rmdir(&self, path: &str) -> Result<(), Errno> {
        changed(self.paths().rmdir(path).await)
    }

    async fn unlink(&self, path: &str) -> Result<(), Errno> {
        changed(self.paths().unlink(path).await)
    }

    async fn rename(&self, path: &str, to: &str) -> Result<(), Errno> {
        changed(self.paths().rename(path, to, RenameMode::Replace).await)
    }

    async fn link(&self, path: &str, to: &str) -> Result<(), Errno> {
        changed(self.paths().link(path, to).await)
    }

    async fn chmod(&self, path: &str, mode: u16) -> Result<(), Errno> {
        let set = SetAttr { mode: Some(mode & 0o7777), ..SetAttr::default() };
        changed(self.paths().set_attr(path, set).await)
    }

    async fn truncate(&self, path: &str, size: u64) -> Result<(), Errno> {
        changed(
            self.paths().set_attr(path, SetAttr { size: Some(size), ..SetAttr::default() }).await,
        )
    }

    async fn stat(&self, path: &str) -> Result<Status, Errno> {
        self.paths().lstat(path).await.map(status).map_err(errno)
    }

    async fn list(&self, path: &str) -> Result<Vec<String>, Errno> {
        let dir = self.paths().directory(path).await.map_err(errno)?;
        let listing = self.client.list_all(&self.caller, dir, false).await.map_err(errno)?;
        Ok(listing.iter().map(|listed| listed.name.to_string()).collect())
    }

    async fn open(&self, path: &str, opening: Opening) -> Result<File, Errno> {
        let has = |flag| opening.flags().contains(flag);
        let rights = match opening.flags() & OFlag::O_ACCMODE {
            OFlag::O_RDONLY => Rights::READ,
            OFlag::O_WRONLY => Rights::WRITE,
            _ => Rights::READ | Rights::WRITE,
        };
        let create = Create { mode: FILE_MODE, umask: 0, exclusive: has(OFlag::O_EXCL) };
        let create = has(OFlag::O_CREAT).then_some(create);
        let flags = OpenFlags {
            rights,
            create,
            truncate: has(OFlag::O_TRUNC),
            append: has(OFlag::O_APPEND),
            caching: self.caching,
        };
        self.paths().open(path, flags).await.map_err(if create.is_some() {
            change_errno
        } else {
            errno
        })
    }

    async fn fstat(&self, file: &File) -> Result<Status, Errno> {
        file.stat().await.map(status).map_err(errno)
    }

    async fn inode_number(&self, file: &File) -> Result<u64, Errno> {
        Ok(file.id().0)
    }

    async fn read(&self, file: &File, offset: u64, len: u32) -> Result<Bytes, Errno> {
        file.read(offset, len as usize).await.map_err(errno)
    }

    async fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        file.write(offset, bytes).await.map_err(errno)
    }

    async fn ftruncate(&self, file: &File, size: u64) -> Result<(), Errno> {
        changed(Box::pin(file.set_attr(SetAttr { size: Some(size), ..SetAttr::default() })).await)
    }

    async fn try_lock(&self, file: &File) -> Result<(), Errno> {
        let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
        let (owner, pid) = (crate::fresh_seed(), std::process::id());
        let lock = FileLock { family, mode, owner, pid, first: 0, last: u64::MAX };
        changed(Box::pin(file.try_lock(lock)).await)
    }

    async fn close(&self, file: File) -> Result<(), Errno> {
        changed(file.close().await)
    }
}

impl MoreCalls for Library {
    async fn set_xattr(&self, path: &str, name: &str, value: &[u8]) -> Result<(), Errno> {
        let file = self.paths().resolve(path).await.map_err(errno)?.file;
        let (name, value) = (name.to_owned().into(), Some(Bytes::copy_from_slice(value)));
        changed(self.client.set_xattr(&self.caller, file, name, value, XattrMode::Either).await)
    }

    async fn xattr(&self, path: &str, name: &str) -> Result<Option<Bytes>, Errno> {
        let file = self.paths().resolve(path).await.map_err(errno)?.file;
        Ok(self.client.xattrs(&self.caller, file).await.map_err(errno)?.remove(name.as_bytes()))
    }

    async fn append(&self, file: &File, bytes: &[u8]) -> Result<(), Errno> {
        changed(file.append(bytes).await)
    }

    async fn sync(&self, file: &File) -> Result<(), Errno> {
        changed(file.sync().await)
    }

    async fn lock_range(&self, file: &File, range: Range<u64>, takes: bool) -> Result<(), Errno> {
        let mode = if takes { LockMode::Exclusive } else { LockMode::Unlocked };
        let (family, pid, first, last) =
            (LockFamily::Fcntl, std::process::id(), range.start, range.end - 1);
        changed(file.try_lock(FileLock { family, mode, owner: pid.into(), pid, first, last }).await)
    }
}

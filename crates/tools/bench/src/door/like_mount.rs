//! The system calls of [`super::Mount`], on a mount's own code under a model of the kernel.

use bytes::Bytes;
use nix::errno::Errno;
use nix::fcntl::OFlag;
use shoal_kernel_model::{Descriptor, ModelMount, Stat};
use shoal_proto::meta::{RenameMode, SetAttr};

use super::library::{change_errno, changed, errno};
use super::{Calls, DIRECTORY_MODE, FILE_MODE, Library, Opening, Status};
use crate::op::Kind;

/// A client that sends the servers what a plain mount would.
pub struct LikeMount {
    pub(super) library: Library,
    mount: ModelMount,
}

impl LikeMount {
    pub fn new(library: Library) -> Self {
        Self { mount: ModelMount::new(library.client.clone(), library.caller.clone()), library }
    }

    /// The same mount, as another job uses it.
    pub(crate) fn in_job(&self, job: &str) -> Self {
        let library = self.library.in_job(job);
        Self { mount: self.mount.for_caller(library.caller.clone()), library }
    }
}

fn status(found: Stat) -> Status {
    let kind = match found.kind {
        shoal_proto::Kind::File => Kind::File,
        shoal_proto::Kind::Directory => Kind::Dir,
        _ => Kind::Other,
    };
    let (ino, mode, links) = (found.ino.0, found.mode, found.links.into());
    Status { ino, kind, size: found.size, mode, links }
}

impl Calls for LikeMount {
    type File = Descriptor;

    async fn mkdir(&self, path: &str) -> Result<(), Errno> {
        changed(Box::pin(self.mount.mkdir(path, DIRECTORY_MODE)).await)
    }

    async fn rmdir(&self, path: &str) -> Result<(), Errno> {
        changed(Box::pin(self.mount.rmdir(path)).await)
    }

    async fn unlink(&self, path: &str) -> Result<(), Errno> {
        changed(Box::pin(self.mount.unlink(path)).await)
    }

    async fn rename(&self, path: &str, to: &str) -> Result<(), Errno> {
        changed(Box::pin(self.mount.rename(path, to, RenameMode::Replace)).await)
    }

    async fn link(&self, path: &str, to: &str) -> Result<(), Errno> {
        changed(Box::pin(self.mount.link(path, to)).await)
    }

    async fn chmod(&self, path: &str, mode: u16) -> Result<(), Errno> {
        let set = SetAttr { mode: Some(mode & 0o7777), ..SetAttr::default() };
        changed(Box::pin(self.mount.set_attr(path, set)).await)
    }

    async fn truncate(&self, path: &str, size: u64) -> Result<(), Errno> {
        let set = SetAttr { size: Some(size), ..SetAttr::default() };
        changed(Box::pin(self.mount.set_attr(path, set)).await)
    }

    async fn stat(&self, path: &str) -> Result<Status, Errno> {
        self.mount.lstat(path).await.map(status).map_err(errno)
    }

    async fn list(&self, path: &str) -> Result<Vec<String>, Errno> {
        let names = Box::pin(self.mount.list(path)).await.map_err(errno)?;
        Ok(names.iter().map(ToString::to_string).collect())
    }

    async fn open(&self, path: &str, opening: Opening) -> Result<Descriptor, Errno> {
        let tell = if opening.flags().contains(OFlag::O_CREAT) { change_errno } else { errno };
        self.mount.open(path, opening.flags().bits(), FILE_MODE).await.map_err(tell)
    }

    async fn fstat(&self, file: &Descriptor) -> Result<Status, Errno> {
        self.mount.fstat(file).await.map(status).map_err(errno)
    }

    async fn read(&self, file: &Descriptor, offset: u64, len: u32) -> Result<Bytes, Errno> {
        self.mount.read(file, offset, len).await.map_err(errno)
    }

    async fn write(&self, file: &Descriptor, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        self.mount.write(file, offset, bytes).await.map_err(errno)
    }

    async fn ftruncate(&self, file: &Descriptor, size: u64) -> Result<(), Errno> {
        changed(Box::pin(self.mount.ftruncate(file, size)).await)
    }

    async fn try_lock(&self, file: &Descriptor) -> Result<(), Errno> {
        changed(Box::pin(self.mount.try_flock(file)).await)
    }

    async fn close(&self, file: Descriptor) -> Result<(), Errno> {
        changed(self.mount.close(file).await)
    }
}

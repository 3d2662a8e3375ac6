//! Names and attributes, as the kernel wants them told.

use std::time::Duration;

use fuser::{FileAttr, FileHandle, FileType, INodeNo};
use shoal_proto::meta::{NewNode, RenameMode, SetAttr};
use shoal_proto::{Attr, Caller, Errno, FileId, Kind, Name};

use crate::convert;
use crate::dispatch::Inode;
use crate::inodes::Place;
use crate::volume::Volume;
use crate::walks::{Step, Trail};

impl Volume {
    pub async fn lookup(
        &self,
        caller: &Caller,
        (thread, mut trail): (u32, Trail),
        (parent, name): Place,
    ) -> Result<Inode, Errno> {
        let dir = self.file(parent);
        if let Some(inode) = self.handoffs.retrace(thread, caller, dir, &name) {
            return Ok(self.placed(inode, (parent, name)));
        }
        let inode = self.walk(caller, dir, &name).await;
        let found = inode.as_ref().ok().map(|inode| FileId(inode.attr.ino.0));
        let is_twin = trail.extend(dir, &name, found);
        self.walks.record(thread, trail);
        let mut inode = inode?;
        // `rename` looks up both names, and if they give one inode it succeeds without asking us.
        // Had another client made the same rename in between, both would be told that they had
        // moved the file. So the kernel is shown two inodes, and the shard decides.
        if is_twin && inode.attr.kind != FileType::Directory {
            inode.attr.ino = self.inodes.lock().alias(FileId(inode.attr.ino.0));
            inode.name_for = Duration::ZERO;
        }
        Ok(self.placed(inode, (parent, name)))
    }

    /// Every path is walked through here, so a directory's attributes are not fetched: they change
    /// with each create, and cost a request for each stripe. A `stat` asks for them afterwards.
    async fn walk(&self, caller: &Caller, dir: FileId, name: &Name) -> Result<Inode, Errno> {
        let attr = match self.client().walk(caller, dir, name).await? {
            (_, Some(attr)) => convert::attributes(&attr),
            (entry, None) => convert::bare_attributes(entry.file, entry.kind),
        };
        // Even a file's are only as last committed, which is not good enough for a `stat`.
        Ok(Inode { attr, name_for: self.kernel_cache, attr_for: Duration::ZERO })
    }

    fn placed(&self, mut inode: Inode, place: Place) -> Inode {
        if inode.attr.kind == FileType::Directory {
            inode.attr.ino = self.inodes.lock().directory(FileId(inode.attr.ino.0), place);
        }
        inode
    }

    /// If `trail` leads to this inode, this is the second half of a `stat` by name, and another
    /// client may have removed or replaced it since the first.
    pub async fn stat(
        &self,
        caller: &Caller,
        trail: Trail,
        inode: INodeNo,
    ) -> Result<Inode, Errno> {
        let file = self.file(inode);
        let by_name = trail.step_to(file);
        let is_directory = || self.inodes.lock().is_directory(inode);
        match (self.client().stat(caller, file).await, by_name) {
            // No path leads to a file without links, so show it as it was just before.
            (Ok(attr), Some(_)) => Ok(self.inode(&Attr { links: attr.links.max(1), ..attr })),
            // Shards keep nothing of a directory that is gone. The kernel would take ESTALE as a
            // hint to walk the path again, but only once.
            (Err(Errno::Stale), Some(Step { dir, name, .. })) if is_directory() => {
                let successor = self.client().stat_at(caller, dir, &name).await?;
                let inode = Inode { attr_for: Duration::ZERO, ..self.inode(&successor) };
                (successor.kind == Kind::Directory).then_some(inode).ok_or(Errno::Stale)
            }
            (Err(Errno::Stale), None) if is_directory() => {
                let attr = FileAttr { nlink: 0, ..convert::bare_attributes(file, Kind::Directory) };
                Ok(Inode { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO })
            }
            (attr, _) => Ok(self.inode(&attr?)),
        }
    }

    pub async fn set_attr(
        &self,
        caller: &Caller,
        file: FileId,
        handle: Option<FileHandle>,
        set: SetAttr,
    ) -> Result<Inode, Errno> {
        let attr = match handle {
            // Whoever has a file open to write may truncate it, whatever its mode has become.
            Some(handle) if set.size.is_some() => {
                self.files.get(handle)?.file.set_attr(set).await?
            }
            _ => self.client().set_attr(caller, file, set).await?,
        };
        Ok(self.inode(&attr))
    }

    pub async fn make(&self, caller: &Caller, place: Place, node: NewNode) -> Result<Inode, Errno> {
        let dir = self.file(place.0);
        self.look_ahead(caller, dir);
        let attr = self.client().make(caller, dir, &place.1, node).await?;
        Ok(self.placed(self.inode(&attr), place))
    }

    pub async fn unlink(&self, caller: &Caller, dir: FileId, name: &Name) -> Result<(), Errno> {
        self.look_ahead(caller, dir);
        self.client().unlink(caller, dir, name).await
    }

    pub async fn rename(
        &self,
        caller: &Caller,
        from: Place,
        to: Place,
        mode: RenameMode,
    ) -> Result<(), Errno> {
        self.client()
            .rename(caller, self.file(from.0), &from.1, self.file(to.0), &to.1, mode)
            .await?;
        self.inodes.lock().renamed(from, to, mode == RenameMode::Exchange);
        Ok(())
    }

    pub async fn link(
        &self,
        caller: &Caller,
        file: FileId,
        dir: FileId,
        name: &Name,
    ) -> Result<Inode, Errno> {
        // Asked first, since once the link is made no failure may be reported.
        let mut attr = self.client().stat(caller, file).await?;
        self.client().link(caller, file, dir, name).await?;
        attr.links += 1;
        Ok(Inode { attr_for: Duration::ZERO, ..self.inode(&attr) })
    }

    pub fn inode(&self, attr: &Attr) -> Inode {
        let attr = convert::attributes(attr);
        Inode { attr, name_for: self.kernel_cache, attr_for: self.kernel_cache }
    }
}

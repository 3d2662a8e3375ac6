//! Names and attributes, as the kernel wants them told.

use std::time::Duration;

use fuser::FileHandle;
use shoal_proto::meta::{NewNode, SetAttr};
use shoal_proto::{Attr, Caller, Errno, FileId, Name};

use crate::convert;
use crate::dispatch::Inode;
use crate::volume::Volume;
use crate::walks::Step;

impl Volume {
    /// Every path is walked through here, so a directory's attributes are not fetched: they change
    /// with each create, and cost a request for each stripe. A `stat` asks for them afterwards.
    pub async fn lookup(
        &self,
        caller: &Caller,
        (thread, previous): (u32, Option<Step>),
        dir: FileId,
        name: Name,
    ) -> Result<Inode, Errno> {
        let (entry, attr) = self.client.walk(caller, dir, &name).await?;
        let attr = match attr {
            Some(attr) => convert::attributes(&attr),
            None => convert::bare_attributes(entry.file, entry.kind),
        };
        // Even a file's are only as last committed, which is not good enough for a `stat`.
        let mut inode = Inode { attr, name_for: self.kernel_cache, attr_for: Duration::ZERO };

        let step = Step { dir, name, found: entry.file };
        match previous.filter(|previous| previous.is_twin_of(&step)) {
            // `rename` looks up both names, and if they give one inode it succeeds without asking
            // us. Had another client made the same rename in between, both would be told that they
            // had moved the file. So the kernel is shown two inodes, and the shard decides.
            Some(source) => {
                (inode.attr.ino, inode.name_for) = (convert::alias(entry.file), Duration::ZERO);
                self.walks.record(thread, source);
            }
            None => self.walks.record(thread, step),
        }
        Ok(inode)
    }

    pub async fn stat(
        &self,
        caller: &Caller,
        previous: Option<Step>,
        file: FileId,
    ) -> Result<Inode, Errno> {
        let mut attr = self.client.stat(caller, file).await?;
        // It has lost its last name since the lookup of this same `stat`. Show it as it was in
        // between, for no path leads to a file without links.
        if attr.links == 0 && previous.is_some_and(|step| step.found == file) {
            attr.links = 1;
        }
        Ok(self.inode(&attr))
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
            _ => self.client.set_attr(caller, file, set).await?,
        };
        Ok(self.inode(&attr))
    }

    pub async fn make(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        node: NewNode,
    ) -> Result<Inode, Errno> {
        Ok(self.inode(&self.client.make(caller, dir, name, node).await?))
    }

    pub async fn link(
        &self,
        caller: &Caller,
        file: FileId,
        dir: FileId,
        name: &Name,
    ) -> Result<Inode, Errno> {
        // Asked first, since once the link is made no failure may be reported.
        let mut attr = self.client.stat(caller, file).await?;
        self.client.link(caller, file, dir, name).await?;
        attr.links += 1;
        Ok(Inode { attr_for: Duration::ZERO, ..self.inode(&attr) })
    }

    pub fn inode(&self, attr: &Attr) -> Inode {
        let attr = convert::attributes(attr);
        Inode { attr, name_for: self.kernel_cache, attr_for: self.kernel_cache }
    }
}

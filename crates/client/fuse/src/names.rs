//! Names and attributes, as the kernel wants them told.

use std::fs;
use std::time::Duration;

use fuser::{FileAttr, FileHandle, FileType, INodeNo};
use shoal_proto::meta::{NewNode, RenameMode, SetAttr};
use shoal_proto::{Access, Attr, Caller, Errno, FileId, Kind, Name, Rights};

use crate::convert;
use crate::dispatch::Inode;
use crate::inodes::Place;
use crate::removed::Walker;
use crate::threads::Purpose;
use crate::volume::Volume;

impl Volume {
    pub async fn lookup(
        &self,
        Walker { ref caller, thread, mut trail }: Walker,
        (parent, name): Place,
    ) -> Result<Inode, Errno> {
        let dir = self.file(parent);
        if let Some(attr) = self.handoffs.retrace(thread, caller, dir, &name) {
            let inode = Inode { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO };
            return Ok(self.placed(inode, (parent, name)));
        }
        let purpose = match self.client().is_cached(dir, &name) {
            true => Purpose::Stat,
            false => self.purpose(thread).await,
        };
        let inode = match purpose {
            Purpose::ExclusiveCreate if self.may_add(caller, dir).await => Err(Errno::NotFound),
            _ => self.walk(caller, dir, &name, purpose == Purpose::Read).await,
        };
        let found = inode.as_ref().ok().map(|inode| FileId(inode.attr.ino.0));
        let is_twin = trail.extend(dir, &name, found);
        trail.is_at_directory = inode.as_ref().is_ok_and(|it| it.attr.kind == FileType::Directory);
        self.walks.record(thread, trail);
        let mut inode = inode?;
        if inode.attr.kind == FileType::Directory {
            self.step_ahead(caller, thread, FileId(inode.attr.ino.0), &name).await;
        }
        inode.attr = self.owned(caller, inode.attr).await?;
        // `rename` looks up both names, and if they give one inode it succeeds without asking us.
        // Had another client made the same rename in between, both would be told that they had
        // moved the file. So the kernel is shown two inodes, and the shard decides.
        if is_twin && inode.attr.kind != FileType::Directory {
            inode.attr.ino = self.inodes.lock().alias(FileId(inode.attr.ino.0));
            inode.name_for = Duration::ZERO;
        }
        Ok(self.placed(inode, (parent, name)))
    }

    /// The lookup before an exclusive create is answered "absent" without asking: the kernel shows
    /// that answer to nobody, and the create fails if the name exists. But the kernel sends no create
    /// for a caller who may not add names, who is still owed `EEXIST` for an old one.
    async fn may_add(&self, caller: &Caller, dir: FileId) -> bool {
        let (access, rights) =
            (self.client().directory_access(caller, dir).await, Rights::WRITE | Rights::EXECUTE);
        access.is_ok_and(|access| access.check(Kind::Directory, caller, rights).is_ok())
    }

    /// Every path is walked through here, so a directory's attributes are not fetched: they change
    /// with each create, and cost a request for each stripe. A `stat` asks for them afterwards.
    async fn walk(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        will_be_read: bool,
    ) -> Result<Inode, Errno> {
        let attr = match self.client().walk(caller, dir, name, will_be_read).await? {
            (_, Some(attr)) => convert::attributes(&attr),
            (entry, None) => convert::bare_attributes(entry.file, entry.kind),
        };
        // Even a file's are only as last committed, which is not good enough for a `stat`.
        Ok(Inode { attr, name_for: self.kernel_cache, attr_for: Duration::ZERO })
    }

    fn placed(&self, mut inode: Inode, place: Place) -> Inode {
        if inode.attr.kind == FileType::Directory {
            inode.attr.ino = self.inodes.lock().directory(FileId(inode.attr.ino.0), place);
        } else {
            // Or a rename of this file would be taken to move a directory that once had its name.
            self.inodes.lock().vacate(&place);
        }
        inode
    }

    /// If the walker's trail leads to this inode, this is the second half of a `stat` by name, and
    /// another client may have removed or replaced it since the first.
    pub async fn stat(&self, walker: &Walker, inode: INodeNo) -> Result<Inode, Errno> {
        let file = self.file(inode);
        let stat = |file| async move {
            let attr = self.client().stat(&walker.caller, file).await?;
            self.catch_up(walker.thread, attr).await
        };
        Ok(match self.inquire(walker, inode, stat).await? {
            None => removed(file),
            Some(attr) if attr.file != file => {
                Inode { attr_for: Duration::ZERO, ..self.inode(&attr) }
            }
            // No path leads to a file without links, so show it as it was just before.
            Some(attr) if attr.links == 0 && walker.trail.step_to(file).is_some() => {
                self.inode(&Attr { links: 1, ..attr })
            }
            Some(attr) => self.inode(&attr),
        })
    }

    pub async fn set_attr(
        &self,
        caller: &Caller,
        inode: INodeNo,
        handle: Option<FileHandle>,
        mut set: SetAttr,
    ) -> Result<Inode, Errno> {
        let file = self.file(inode);
        // This is all that we hear of `chown(-1, -1)`, which clears the setuid and setgid bits.
        if set == SetAttr::default()
            && let Ok(Attr { access, .. }) = self.client().committed(caller, file).await
            && access.mode & (Access::SETUID | Access::SETGID) != 0
            && caller.owns(&access)
        {
            set.uid = Some(access.uid);
        }
        let attr = match handle {
            // Whoever has a file open to write may truncate it, whatever its mode has become.
            Some(handle) if set.size.is_some() => self.files.get(handle)?.file.set_attr(set).await,
            _ => self.client().set_attr(caller, file, set).await,
        };
        Ok(self
            .unless_removed(inode, attr)?
            .map_or_else(|| removed(file), |attr| self.inode(&attr)))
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

    pub async fn remove_dir(&self, walker: &Walker, place: Place) -> Result<(), Errno> {
        let dir = self.file(place.0);
        let remove = |only| self.client().remove_dir(&walker.caller, dir, &place.1, only);
        self.displace(walker, &place, remove).await?;
        // Should the kernel have taken the wrong one for dead after all, it needs a new number.
        self.inodes.lock().vacate(&place);
        Ok(())
    }

    pub async fn rename(
        &self,
        walker: &Walker,
        from: Place,
        to: Place,
        mode: RenameMode,
    ) -> Result<(), Errno> {
        let (dir, to_dir) = (self.file(from.0), self.file(to.0));
        let rename = |only: Option<FileId>| {
            let only = only.filter(|_| mode == RenameMode::Replace);
            let mode = only.map_or(mode, RenameMode::ReplaceOnly);
            self.client().rename(&walker.caller, dir, &from.1, to_dir, &to.1, mode)
        };
        self.displace(walker, &to, rename).await?;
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
        if is_protected(&attr, caller) {
            return Err(Errno::NotPermitted);
        }
        self.client().link(caller, file, dir, name).await?;
        attr.links += 1;
        Ok(Inode { attr_for: Duration::ZERO, ..self.inode(&attr) })
    }

    pub fn inode(&self, attr: &Attr) -> Inode {
        let attr = convert::attributes(attr);
        Inode { attr, name_for: self.kernel_cache, attr_for: self.kernel_cache }
    }
}

fn removed(dir: FileId) -> Inode {
    let attr = FileAttr { nlink: 0, ..convert::bare_attributes(dir, Kind::Directory) };
    Inode { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO }
}

/// Under `fs.protected_hardlinks` only its owner may link a file that one cannot read and write.
/// The kernel applies the rest of that rule, but leaves modes to us.
fn is_protected(attr: &Attr, caller: &Caller) -> bool {
    let is_on = || fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|it| it != b"0\n");
    let may_use = attr.access.check(attr.kind, caller, Rights::READ | Rights::WRITE).is_ok();
    !caller.owns(&attr.access) && !may_use && is_on()
}

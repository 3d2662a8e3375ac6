//! Names and attributes, as the kernel wants them told.

mod link_counts;

use std::fs;
use std::time::Duration;

use fuser::{FileAttr, FileHandle, INodeNo};
use rustix::thread::CapabilitySet;
use shoal_proto::meta::{NewNode, RenameMode, SetAttr, SetTime};
use shoal_proto::{Access, Attr, Caller, Entry, Errno, FileId, Kind, Name, Rights};

use crate::caller::is_confined_root;
use crate::convert;
use crate::dispatch::Inode;
use crate::inodes::Place;
use crate::notify::WHOLE_FILE;
use crate::permissions::guarded;
use crate::removed::{Walker, unless_gone};
use crate::threads::{Activity, Purpose};
use crate::volume::Volume;
use crate::walks::{Found, Retry, Trail};
use crate::write_calls::should_truncate;

/// The source of a `link`, its target, and 40 symlinks on the way to each, all looked up twice.
const MOST_NAMES: usize = 164;

impl Volume {
    pub async fn lookup(
        &self,
        Walker { caller, thread, mut trail }: Walker,
        place: Place,
    ) -> Result<Inode, Errno> {
        let (ours, dir, name) = (self.moves.caller(thread), self.file(place.0), &place.1);
        let handed = match ours {
            Some(_) => self.handoffs.retrace_for_guest(name),
            None => self.handoffs.retrace(thread, &caller, dir, name),
        };
        let caller = &ours.unwrap_or(caller);
        if let Some(attr) = handed {
            return Ok(Inode::fleeting(self.placed(&attr, place).attr));
        }
        let shown: Result<_, Errno> = async {
            loop {
                let censuses = self.client().censuses();
                let found @ (entry, _) = self.find(caller, thread, &mut trail, dir, name).await?;
                let shown = self.show(caller, thread, &trail, found, place.clone()).await?;
                // A census may have missed it since it was found, and the kernel may go on to hold it.
                if entry.kind != Kind::File
                    || self.client().censuses() == censuses
                    || Box::pin(self.client().committed(caller, entry.file))
                        .await
                        .is_ok_and(|attr| attr.links > 0)
                {
                    return Ok((entry, shown));
                }
                self.inodes.lock().forget(shown.attr.ino, 1);
            }
        }
        .await;
        let found = shown.as_ref().ok();
        if let (Some(Retry::Link(relink)), Some(&(entry, _))) = (&mut trail.retry, found)
            && entry.kind != Kind::Directory
        {
            // If this is an `open` or a `stat`, the `link` has ended in a lookup.
            match relink.names.len() < MOST_NAMES && !self.has_path(thread).await {
                true => relink.names.push((dir, name.clone(), entry)),
                false => relink.names.clear(),
            }
        }
        trail.extend(dir, name, found.map(|&(entry, ref it)| Found { entry, inode: it.attr.ino }));
        self.walks.record(thread, trail);
        shown.map(|(_, shown)| shown)
    }

    async fn show(
        &self,
        caller: &Caller,
        thread: u32,
        trail: &Trail,
        (entry, attr): (Entry, Option<Attr>),
        place: Place,
    ) -> Result<Inode, Errno> {
        let (dir, name) = (self.file(place.0), &place.1);
        // `rename` looks up both names, and if they give one inode it succeeds without asking us.
        // Had another client made the same rename in between, both would be told that they had
        // moved the file. So unless both names are there, the kernel is shown two inodes, and the shard decides.
        let are_links = |twin| self.client().are_links(caller, entry.file, [twin, (dir, name)]);
        let is_twin = match trail.twin(dir, name, entry.file) {
            // What any other call holds must be the file's own inode. Thread 0 has no stack to show.
            Some(twin) => {
                !Box::pin(are_links(twin)).await
                    && (thread == 0 || self.waits_in(thread, Activity::Rename).await)
            }
            None => false,
        };
        let needs_alias = is_twin || (entry.kind == Kind::Directory && trail.is_displacing(name));
        let mut access = None;
        if entry.kind == Kind::Directory {
            self.step_ahead(caller, thread, entry.file, name).await;
            // It asks again before it checks, but goes by this if another thread's lookup overtakes that.
            access = unless_gone(self.client().directory_access(caller, entry.file).await)?;
        }
        let moving = self.moving(thread, entry.file, &place);
        // A name that is renamed to itself must be one inode both times.
        let earlier = trail.found_at(dir, name).map(|it| it.inode);
        let ino = {
            let mut inodes = self.inodes.lock();
            let ino = moving.unwrap_or_else(|| match needs_alias {
                true => inodes.alias_again(earlier, entry, place),
                false => inodes.show(entry, place),
            });
            attr.iter().for_each(|attr| inodes.remember(attr));
            access.iter().for_each(|access| inodes.remember_access(entry.file, access));
            ino
        };
        let attr = match attr.filter(|attr| attr.kind != Kind::Directory) {
            Some(attr) => self.with_kernels_links(ino, convert::attributes(&attr)).await,
            None => guarded(entry.file, access.as_ref(), caller),
        };
        let name_for = if needs_alias { Duration::ZERO } else { self.kernel_cache };
        // Even a file's are only as last committed, which is not good enough for a `stat`.
        Ok(Inode { attr: FileAttr { ino, ..attr }, name_for, attr_for: Duration::ZERO })
    }

    /// Every path is walked through here, so a directory's attributes are not fetched: they change
    /// with each create, and cost a request for each stripe. A `stat` asks for them afterwards.
    async fn find(
        &self,
        caller: &Caller,
        thread: u32,
        trail: &mut Trail,
        dir: FileId,
        name: &Name,
    ) -> Result<(Entry, Option<Attr>), Errno> {
        let is_met =
            matches!(&trail.retry, Some(Retry::Create(at, it, _)) if (*at, it) == (dir, name));
        let purpose = match self.client().is_cached(dir, name) && !is_met {
            true => Purpose::Stat,
            false => self.purpose(thread).await,
        };
        match purpose {
            Purpose::ExclusiveCreate if self.may_add(caller, thread, dir).await => {
                return Err(Errno::NotFound);
            }
            // The kernel then asks once more, and we know that to be the last time.
            Purpose::Recheck if is_met => return Err(Errno::NotFound),
            _ => {}
        }
        let met = trail.retry.take_if(|_| is_met);
        match (self.client().walk(caller, dir, name, purpose == Purpose::Read).await, met) {
            (Err(Errno::NotFound), Some(Retry::Create(.., met))) if purpose == Purpose::Create => {
                Ok((met.entry(), Some(*met)))
            }
            (Ok((_, None)), _) if trail.is_second_try() => {
                let attr = Box::pin(self.client().stat_at(caller, dir, name)).await?;
                Ok((attr.entry(), Some(attr)))
            }
            (found, _) => found,
        }
    }

    /// The lookup before an exclusive create is answered "absent" without asking: the kernel shows
    /// that answer to nobody, and the create fails if the name exists. But the kernel sends no create
    /// for a caller who may not add names, or on a read-only mount, and still owes `EEXIST` for an old one.
    async fn may_add(&self, caller: &Caller, thread: u32, dir: FileId) -> bool {
        let (access, rights) =
            (self.client().directory_access(caller, dir).await, Rights::WRITE | Rights::EXECUTE);
        access.is_ok_and(|access| access.check(Kind::Directory, caller, rights).is_ok())
            && self
                .threads
                .may_write(self.users.get(caller.uid), thread, self.page_cache().device)
                .await
    }

    /// For a reply that shows `attr` in `place`.
    pub fn placed(&self, attr: &Attr, place: Place) -> Inode {
        let ino = self.inodes.lock().show(attr.entry(), place);
        let inode = self.inode(attr);
        Inode { attr: FileAttr { ino, ..inode.attr }, ..inode }
    }

    pub async fn stat(&self, walker: &Walker, inode: INodeNo) -> Result<Inode, Errno> {
        let file = self.file(inode);
        let stat = async {
            let attr = self.client().stat(&walker.caller, file).await?;
            self.catch_up(walker.thread, attr).await
        };
        let attr = match unless_gone(stat.await)? {
            Some(attr) if attr.links > 0 => {
                self.tell_links(inode, attr.links).await;
                return Ok(self.inode(&attr));
            }
            attr => attr,
        };
        // No path leads to an inode without links, so show it as it was just before.
        let had_a_name = self.had_a_name(walker, inode).await?;
        let attr = match attr {
            None if had_a_name => self.inodes.lock().last(file),
            None => self.last_of(file).await?,
            attr => attr,
        };
        let links = attr.as_ref().filter(|_| had_a_name).map_or(0, |attr| attr.links.max(1));
        attr.iter().for_each(|attr| self.inodes.lock().remember(attr));
        Ok(nameless(file, attr, links))
    }

    pub async fn set_attr(
        &self,
        &Walker { ref caller, thread, .. }: &Walker,
        inode: INodeNo,
        handle: Option<FileHandle>,
        mut set: SetAttr,
    ) -> Result<Inode, Errno> {
        let file = self.file(inode);
        if let (Some(handle), Some(size)) = (handle, set.size)
            && !should_truncate(self, thread, handle, size).await?
        {
            return Ok(self.inode(&self.files.get(handle)?.file.stat().await?));
        }
        // This is all that we hear of `chown(-1, -1)`, which clears the setuid and setgid bits or is refused.
        // The kernel sends the same before a stranger's write, which must succeed.
        if set == SetAttr::default()
            && let Ok(Attr { access, kind, .. }) = self.client().committed(caller, file).await
            && kind != Kind::Directory
            && Access::after_write(access.mode, caller.is_root() || caller.is_in(access.gid))
                != access.mode
        {
            let is_confined = || is_confined_root(caller, thread, CapabilitySet::FOWNER);
            let is_stranger = caller.uid != access.uid && (!caller.is_root() || is_confined());
            if is_stranger && self.waits_in(thread, Activity::Chown).await {
                return Err(Errno::NotPermitted);
            }
            set.uid = caller.owns(&access).then_some(access.uid);
        }
        let called = tokio::time::Instant::now();
        let SetAttr { mode, uid, gid, size, accessed, modified, .. } = set;
        if let (Some(_), None) = (modified, size)
            && let Some(twin) = self.mappings.twin_with_stores(inode)
        {
            // Or their write-back would move the time again.
            twin.flush(WHOLE_FILE).await?;
        }
        let change = async {
            match handle {
                // Whoever has a file open to write may truncate it, whatever its mode has become.
                Some(handle) if size.is_some() => {
                    self.files.get(handle)?.file.set_attr_as(caller, set).await
                }
                _ => self.client().set_attr(caller, file, set).await,
            }
        };
        let attr = self.around_change(inode, size, Box::pin(change)).await;
        if let (Some(_), Ok(attr)) = (size, &attr) {
            Box::pin(self.announce_cut(inode, attr, called)).await?;
        }
        if size.is_some() || attr != Err(Errno::Stale) {
            let changed = self.inode(&attr?);
            // The kernel never discards this reply.
            if mode.is_some() || uid.is_some() || gid.is_some() {
                self.inodes.lock().observe(inode, None);
            }
            if uid.is_some_and(|uid| uid != 0) {
                self.client().alert(file).await;
            }
            return Ok(changed);
        }
        let now = self.client().session().env().wall();
        let time = |set| if let SetTime::To(time) = set { time } else { now };
        let change = |last: &mut Attr, _: &mut _| {
            let access = &mut last.access;
            access.mode = mode.unwrap_or(access.mode);
            (access.uid, access.gid) = (uid.unwrap_or(access.uid), gid.unwrap_or(access.gid));
            last.accessed = accessed.map_or(last.accessed, time);
            (last.modified, last.changed) = (modified.map_or(last.modified, time), now);
            last.clone()
        };
        Ok(nameless(file, self.with_last(file, change).await?, 0))
    }

    pub async fn make(&self, caller: &Caller, place: Place, node: NewNode) -> Result<Inode, Errno> {
        let dir = self.file(place.0);
        self.look_ahead(caller, dir);
        let attr = self.client().make(caller, dir, &place.1, node).await?;
        Ok(self.placed(&attr, place))
    }

    pub async fn unlink(&self, walker: &Walker, place: &Place) -> Result<(), Errno> {
        let dir = self.file(place.0);
        self.look_ahead(&walker.caller, dir);
        self.begin_removal(walker, place);
        self.client().unlink(&walker.caller, dir, &place.1).await?;
        self.keep_if_held(&walker.trail, place);
        Ok(())
    }

    pub async fn remove_dir(&self, walker: &Walker, place: Place) -> Result<(), Errno> {
        let dir = self.file(place.0);
        let remove = |only| self.client().remove_dir(&walker.caller, dir, &place.1, only);
        self.displace(walker, &place, remove).await?;
        let found = walker.trail.found_at(dir, &place.1);
        self.inodes.lock().removed(&place, found);
        self.alert_own_watches(found.map(|it| it.entry.file)).await;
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
        self.begin_removal(walker, &to);
        self.displace(walker, &to, rename).await?;
        if mode == RenameMode::Replace {
            self.keep_if_held(&walker.trail, &to);
        }
        let (source, target) =
            (walker.trail.found_at(dir, &from.1), walker.trail.found_at(to_dir, &to.1));
        let is_exchange = mode == RenameMode::Exchange;
        self.inodes.lock().renamed((from, source), (to, target), is_exchange);
        let dirs = source.into_iter().chain(target).filter(|it| it.entry.kind == Kind::Directory);
        self.alert_own_watches(Vec::from_iter(dirs.map(|it| it.entry.file))).await;
        Ok(())
    }

    /// The kernel names the source by its inode. If another client has replaced that since its lookup, it
    /// is made to look again. A source that is held, and was not named, is the same on that second try.
    pub async fn link(&self, walker: &Walker, file: FileId, place: Place) -> Result<Inode, Errno> {
        let caller = &walker.caller;
        let is_gone = |result: &_| matches!(result, Err(Errno::NotFound | Errno::Stale));
        let mut linked = self.add_name(caller, file, &place).await;
        if !is_gone(&linked) {
            return linked;
        }
        let relink = self.walks.relink(walker, file, &place.1)?;
        // There is no third, so we link what has the name now. The kernel takes any inode of the same kind.
        let named = relink.names.iter().rfind(|it| it.2.file == file && file != relink.first);
        let (dir, name, mut tried) = named.cloned().ok_or(Errno::NotFound)?;
        while is_gone(&linked) {
            let next = self.client().lookup(caller, dir, &name).await?;
            if next == tried || next.kind != tried.kind {
                return Err(Errno::NotFound);
            }
            (linked, tried) = (self.add_name(caller, next.file, &place).await, next);
        }
        linked
    }

    async fn add_name(&self, caller: &Caller, file: FileId, place: &Place) -> Result<Inode, Errno> {
        // Asked first, since once the link is made no failure may be reported.
        let mut attr = self.client().stat(caller, file).await?;
        if is_protected(&attr, caller) {
            return Err(Errno::NotPermitted);
        }
        self.client().link(caller, file, self.file(place.0), &place.1).await?;
        attr.links += 1;
        Ok(Inode { attr_for: Duration::ZERO, ..self.placed(&attr, place.clone()) })
    }

    /// For a reply that has these attributes.
    pub fn inode(&self, attr: &Attr) -> Inode {
        self.inodes.lock().remember(attr);
        let attr = self.mappings.attributes(attr);
        Inode { attr, name_for: self.kernel_cache, attr_for: self.kernel_cache }
    }
}

/// Only of a directory can we have told nothing.
fn nameless(file: FileId, last: Option<Attr>, links: u32) -> Inode {
    let bare = || convert::bare_attributes(file, Kind::Directory);
    let attr = FileAttr { nlink: links, ..last.as_ref().map_or_else(bare, convert::attributes) };
    Inode::fleeting(attr)
}

/// Under `fs.protected_hardlinks` only its owner may link what is not a plain file that one can read and write.
/// The kernel has checked no more than the inode that it found.
fn is_protected(attr: &Attr, caller: &Caller) -> bool {
    let is_on = || fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|it| it != b"0\n");
    let mode = attr.access.mode;
    let may_use = attr.kind == Kind::File
        && Access::after_write(mode, true) == mode
        && attr.access.check(attr.kind, caller, Rights::READ | Rights::WRITE).is_ok();
    !caller.owns(&attr.access) && !may_use && is_on()
}

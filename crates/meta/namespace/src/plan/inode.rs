//! The rules for changing an inode.

use bytes::Bytes;
use shoal_proto::data::{Extent, MAX_FILE_BYTES};
use shoal_proto::lock::{Delegation, FencingToken, FileLock, Generation, HeldLock, LockMode};
use shoal_proto::meta::{Commit, PAGE_ITEMS, Rewrite, SetAttr, SetTime, XattrMode};
use shoal_proto::{Access, Acl, AclKind, Capability, Errno, FileId, Kind, Name, Rights, SessionId};

use super::{Planned, Planner, ask, require};
use crate::step::{Author, XATTR_BYTES};
use crate::{Delegate, Fact, Outcome, Probe, Registration, Step, Summary, Update, content};

impl Planner<'_> {
    pub(super) fn set_attr(
        &mut self,
        session: SessionId,
        file: FileId,
        set: &SetAttr,
        capability: Option<&Capability>,
    ) -> Planned {
        let node = self.own_node(file)?;
        let is_owner = self.caller.owns(&node.access);
        match set.is_immutable {
            None => require(!node.is_immutable, Errno::NotPermitted)?,
            is_immutable => {
                require(self.caller.is_root(), Errno::NotPermitted)?;
                require(*set == SetAttr { is_immutable, ..SetAttr::default() }, Errno::Invalid)?;
            }
        }
        if let Some(size) = set.size {
            require(node.kind != Kind::Directory, Errno::IsDirectory)?;
            require(node.kind == Kind::File, Errno::Invalid)?;
            match capability.filter(|shown| shown.file == file) {
                Some(shown) => self.setting.capability_key.check(session, shown, Rights::WRITE)?,
                None => self.may(&node, Rights::WRITE)?,
            }
            require(size <= MAX_FILE_BYTES, Errno::TooLarge)?;
        }
        match (set.accessed, set.modified) {
            (None, None) => {}
            // A truncation brings this along, and has been judged.
            (None, Some(SetTime::Now)) if set.size.is_some() => {}
            (Some(SetTime::Now), Some(SetTime::Now)) if !is_owner => {
                self.may(&node, Rights::WRITE)?
            }
            _ => require(is_owner, Errno::NotPermitted)?,
        }
        require(is_owner || set.layout.is_none(), Errno::NotPermitted)?;
        require(set.rewrite.is_none() || set.size == Some(0), Errno::Invalid)?;

        let update = Update {
            access: self.changed_access(&node, set)?,
            layout: set.layout.unwrap_or(node.layout),
            size: set.size,
            is_immutable: set.is_immutable,
            accessed: set.accessed,
            modified: set.modified.or(set.size.map(|_| SetTime::Now)),
            marks_mtime: node.kind == Kind::Directory
                && matches!(set.modified, Some(SetTime::To(_))),
        };
        // Every stripe checks permissions and keeps times.
        let may_differ = !self.setting.trusts_links && node.stripes.count() > 1;
        if may_differ {
            self.gather(node.stripes.shards(file).map(|shard| (shard, Probe::Node(file))))?;
        }
        for shard in node.stripes.shards(file) {
            let mut update = update.clone();
            // The home may have gone back to before a `chmod`. The repair finds that only by the difference.
            if may_differ
                && let Some(stripe) = ask!(self, shard, Node(file))
                && stripe.access != node.access
            {
                update.access =
                    with_named_changes(stripe.access, set, &node.access, &update.access);
            }
            self.steps.push((shard, Step::Update(file, update)));
        }
        if let Some(Rewrite { generation, .. }) = set.rewrite {
            self.here(Step::Register(Registration { file, session, generation }))?;
        }
        Ok(Outcome::Done)
    }

    fn changed_access(&self, node: &Summary, set: &SetAttr) -> Planned<Access> {
        let (caller, old) = (self.caller, &node.access);
        let (uid, gid) = (set.uid.unwrap_or(old.uid), set.gid.unwrap_or(old.gid));
        let is_chown = set.uid.is_some() || set.gid.is_some();
        let may_give = caller.may_give(old, uid, gid);
        let is_for_owners = is_chown && !may_give || set.mode.is_some();
        require(caller.owns(old) || !is_for_owners, Errno::NotPermitted)?;
        require(caller.is_root() || may_give || uid == old.uid, Errno::NotPermitted)?;
        let is_member = caller.is_root() || caller.is_in(gid);
        require(gid == old.gid || may_give || is_member, Errno::NotPermitted)?;

        let mode = match set.mode {
            Some(_) if node.kind == Kind::Symlink => return Err(Errno::Unsupported.into()),
            Some(mode) if self.may_lend(gid) => mode & 0o7777,
            Some(mode) => mode & 0o7777 & !Access::SETGID,
            None if node.kind == Kind::Directory => old.mode,
            // Even root's `chown` clears them.
            None if is_chown && caller.is_root() => Author::Member.leaves(old.mode),
            None if is_chown || set.size.is_some() => self.author(old.gid).leaves(old.mode),
            None => old.mode,
        };
        let project = set.project.unwrap_or(old.project);
        require(caller.is_root() || project == old.project, Errno::NotPermitted)?;
        let mut access = Access { uid, gid, mode, project, acls: old.acls.clone() };
        if let Some((kind, acl)) = &set.acl {
            self.may_set_acl(node, *kind, acl.as_ref())?;
            if *kind == AclKind::Access && acl.is_some() && !self.may_lend(gid) {
                access.mode &= !Access::SETGID;
            }
            access.set_acl(*kind, acl.clone());
        }
        Ok(access)
    }

    fn may_set_acl(&self, node: &Summary, kind: AclKind, acl: Option<&Acl>) -> Planned<()> {
        require(node.kind != Kind::Symlink, Errno::Unsupported)?;
        require(self.caller.owns(&node.access), Errno::NotPermitted)?;
        let Some(acl) = acl else { return Ok(()) };
        require(kind == AclKind::Access || node.kind == Kind::Directory, Errno::Denied)?;
        require(acl.mode <= 0o777, Errno::Invalid)?;
        require(acl.names() <= Acl::MAX_NAMES, Errno::NoSpace)
    }

    /// Whether the caller may have a file run with this group's rights.
    pub(super) fn may_lend(&self, gid: u32) -> bool {
        self.caller.is_root() || self.caller.is_in(gid) || self.caller.may_keep_setgid(gid)
    }

    fn author(&self, gid: u32) -> Author {
        match self.caller {
            caller if caller.is_root() => Author::Root,
            caller if caller.is_in(gid) => Author::Member,
            _ => Author::Outsider,
        }
    }

    pub(super) fn set_xattr(
        &mut self,
        file: FileId,
        name: &Bytes,
        value: Option<&Bytes>,
        mode: XattrMode,
    ) -> Planned {
        require(name.len() <= Name::MAX_LEN, Errno::Range)?;
        let node = self.own_node(file)?;
        require(!node.is_immutable, Errno::NotPermitted)?;
        if name.starts_with(b"user.") {
            let is_guarded = match node.kind {
                Kind::File => false,
                Kind::Directory => {
                    node.access.mode & Access::STICKY != 0 && !self.caller.owns(&node.access)
                }
                _ => true,
            };
            require(!is_guarded, Errno::NotPermitted)?;
            self.may(&node, Rights::WRITE)?;
        } else {
            let is_known = name.starts_with(b"trusted.") || name.starts_with(b"security.");
            require(is_known, Errno::Unsupported)?;
            require(self.caller.is_root(), Errno::NotPermitted)?;
        }
        if let Some(value) = value {
            require(value.len() <= XATTR_BYTES, Errno::NoSpace)?;
            self.needs_space()?;
        }
        self.here(Step::SetXattr { file, name: name.clone(), value: value.cloned(), mode })
    }

    pub(super) fn commit(
        &mut self,
        session: SessionId,
        shown: &Capability,
        token: FencingToken,
        commit: &Commit,
        is_last: bool,
    ) -> Planned {
        self.setting.capability_key.check(session, shown, Rights::WRITE)?;
        require(content::is_well_formed(commit), Errno::Invalid)?;
        if !commit.extents.is_empty() {
            self.needs_space()?;
        }
        // Applying checks this too, but by then the bytes have been through the log.
        let view = self.setting.view;
        let inode = view.inode(shown.file);
        if let Some(inode) = inode.as_ref().filter(|_| commit.extents.iter().any(Extent::is_inline))
        {
            require(content::fits_its_segments(view, inode, commit), Errno::Busy)?;
        }
        let author = inode.map_or(Author::Outsider, |inode| self.author(inode.attr.access.gid));
        // The commit itself ends a creator's, as it stores the inode anyway.
        let mut returns = commit.returns;
        if let Some(generation) = returns.take_if(|it| *it != Generation::CREATOR) {
            self.undelegate(session, shown.file, generation, &[])?;
        }
        self.here(Step::Commit {
            file: shown.file,
            session,
            token,
            commit: Commit { returns, ..commit.clone() },
            author,
            is_last: is_last && commit.writes(),
        })
    }

    pub(super) fn lock(&mut self, session: SessionId, file: FileId, lock: FileLock) -> Planned {
        require(file.shard() == self.setting.shard && lock.first <= lock.last, Errno::Invalid)?;
        self.here(Step::Lock(file, HeldLock { session, lock }))
    }

    pub(super) fn delegate(
        &mut self,
        session: SessionId,
        file: FileId,
        delegation: Delegation,
        or_else: Option<FileLock>,
    ) -> Planned {
        let is_new = delegation.generation != Generation::CREATOR;
        require(is_new && file.shard() == self.setting.shard, Errno::Invalid)?;
        require(or_else.as_ref().is_none_or(is_a_lock), Errno::Invalid)?;
        self.here(Step::Delegate(Delegate { file, session, delegation }, or_else))
    }

    pub(super) fn undelegate(
        &mut self,
        session: SessionId,
        file: FileId,
        generation: Generation,
        locks: &[FileLock],
    ) -> Planned {
        require(locks.len() <= PAGE_ITEMS && locks.iter().all(is_a_lock), Errno::Invalid)?;
        self.here(Step::Undelegate(Registration { file, session, generation }, locks.to_vec()))
    }
}

/// A stripe's `access` after `set`, which takes the directory's home from `old` to `new`.
///
/// A program may have derived a mode or a list from the home's. So the stripe goes on refusing what the home allowed before.
fn with_named_changes(mut access: Access, set: &SetAttr, old: &Access, new: &Access) -> Access {
    access.uid = set.uid.unwrap_or(access.uid);
    access.gid = set.gid.unwrap_or(access.gid);
    access.project = set.project.unwrap_or(access.project);
    let mut refused = old.mode & !access.mode & 0o777;
    let sticky = access.mode & !old.mode & Access::STICKY;
    if let Some((kind, acl)) = &set.acl {
        if access.acl(*kind) != old.acl(*kind) {
            refused |= 0o077;
        }
        access.set_acl(*kind, acl.clone());
    }
    if set.mode.is_some() {
        access.mode = new.mode | sticky;
    }
    access.mode &= !refused;
    access
}

fn is_a_lock(lock: &FileLock) -> bool {
    lock.first <= lock.last && lock.mode != LockMode::Unlocked
}

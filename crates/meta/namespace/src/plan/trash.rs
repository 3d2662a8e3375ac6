//! The rules for keeping deleted files, and for restoring them.

use bytes::Bytes;
use shoal_proto::meta::XattrMode;
use shoal_proto::undelete::{Deletion, DeletionId, Filing};
use shoal_proto::{Access, Attr, Entry, Errno, FileId, Kind, Rights, Stripes};

use super::{Place, Planned, Planner, Setting, require};
use crate::tables::KEPT_DIRECTORIES;
use crate::{Fact, Inode, Keep, Outcome, Probe, Step};

impl Planner<'_> {
    /// Must follow the steps that take the name at `place` from its inode.
    pub(super) fn keep(&mut self, place: &Place<'_>) -> Planned<()> {
        let Some(entry) = place.entry.filter(|_| self.files_deletions()) else {
            return Ok(());
        };
        let project = place.summary.access.project;
        let filing = self.filing(place, entry.file)?;
        let may_be_a_way = entry.kind == Kind::Directory;
        let time = self.setting.view.retention(filing.project);
        if may_be_a_way || !time.is_zero() {
            let (dir, name, deleted_by) = (place.dir, place.name.clone(), self.caller.uid);
            if let Some(version) = place.version {
                let (probe, fact) =
                    (Probe::Binding(dir, name.clone()), Fact::Binding(place.entry, version));
                self.steps.push((place.shard, Step::Expect(probe, fact)));
            }
            let keep = Keep { dir, name, entry, project, deleted_by, filing: Some(filing) };
            self.steps.push((entry.file.shard(), Step::Keep(keep)));
        }
        Ok(())
    }

    /// Whether a name that goes may be kept with a [`Filing`].
    pub(super) fn files_deletions(&self) -> bool {
        !self.setting.longest_retention.is_zero()
    }

    /// Whether an inode's own project might keep it for longer than that of its directory at `place` does.
    pub(super) fn may_be_kept_longer(&self, place: &Place<'_>) -> bool {
        let Setting { view, longest_retention, .. } = *self.setting;
        self.files_deletions() && view.retention(place.summary.access.project) < longest_retention
    }

    fn filing(&self, place: &Place<'_>, file: FileId) -> Planned<Filing> {
        let (view, mut project) = (self.setting.view, place.summary.access.project);
        if self.may_be_kept_longer(place)
            && let Some(node) = self.glance(file)?
            && view.retention(node.access.project) > view.retention(project)
        {
            project = node.access.project;
        }
        let version = place.version.unwrap_or_else(|| view.deletion_rank(place.dir));
        let last_id = FileId::new(self.setting.shard, self.setting.serial.min(FileId::SERIALS - 1));
        let last_id = place.entry.filter(|it| it.kind == Kind::Directory).and(Some(last_id));
        Ok(Filing { project, rank: (place.summary.stripes.count(), version), last_id })
    }

    /// Gives a deleted file its name again, in `dir`. The file's shard coordinates that, because only a
    /// coordinator's steps are held to quotas.
    pub(super) fn undelete(&mut self, id: DeletionId, dir: FileId) -> Planned {
        let view = self.setting.view;
        let deletion = view.undoable(id)?;
        require(deletion.may_be_undone_by(self.caller), Errno::NotPermitted)?;
        self.may_restore_set_ids(deletion.entry)?;
        require(!view.is_wholly_lost(deletion.entry.file), Errno::Io)?;
        let stripes = view.attr(dir).map_or(Stripes::ONE, |it| it.stripes);
        let place = self.any_place(dir, &deletion.name, stripes)?;
        require(place.entry.is_none(), Errno::Exists)?;
        // An owner could get the right by `chmod`.
        if !self.caller.owns(&place.summary.access) || place.summary.is_immutable {
            self.may(&place.summary, Rights::WRITE | Rights::EXECUTE)?;
        }
        self.needs_space()?;

        let (file, project) = (deletion.entry.file, self.project_after(&deletion, &place)?);
        let (entry, outcome) = if deletion.entry.kind == Kind::Directory {
            let attr = self.remake_directory(file, dir, project)?;
            self.here(Step::Succeed { old: file, heir: attr.file })?;
            (attr.entry(), Outcome::Created { dir: place.summary.clone().into(), attr })
        } else {
            (deletion.entry, Outcome::Done)
        };
        self.here(Step::Restore { id, file, project })?;
        self.bind(&place, Some(entry));
        Ok(outcome)
    }

    /// Only a caller who could set a program's bits again may. Else one could hide it from an audit or an update.
    fn may_restore_set_ids(&mut self, Entry { file, kind }: Entry) -> Planned<()> {
        if kind != Kind::File {
            return Ok(());
        }
        let access = self.node(file)?.access;
        let has = |bits| access.mode & bits != 0;
        let could_set =
            self.caller.owns(&access) && (!has(Access::SETGID) || self.may_lend(access.gid));
        require(could_set || !has(Access::SETUID | Access::SETGID), Errno::NotPermitted)
    }

    /// A directory may have moved to another project since. Its files follow, as `shoal project -r` has missed them.
    fn project_after(&mut self, deletion: &Deletion, place: &Place<'_>) -> Planned<u32> {
        let (own, is_unlinked) = match deletion.entry {
            Entry { kind: Kind::Directory, .. } => (deletion.access.project, true),
            Entry { file, .. } => self.node(file).map(|it| (it.access.project, it.is_unlinked))?,
        };
        match place.summary.access.project {
            project if [0, own, deletion.project].contains(&project) => Ok(own),
            project => require(is_unlinked, Errno::OtherProject).map(|()| project),
        }
    }

    /// The directory gets a new id, since kernels take the old one for removed for good. It has the old one's home
    /// and stripes, so that its names come to lie beside their inodes again.
    fn remake_directory(&mut self, old: FileId, parent: FileId, project: u32) -> Planned<Attr> {
        let setting = self.setting;
        require(setting.serial < FileId::SERIALS, Errno::NoSpace)?;
        let (mut attr, xattrs) = KEPT_DIRECTORIES.get(setting.view.0, &old).ok_or(Errno::Stale)?;
        let file = FileId::new(setting.shard, setting.serial);
        (attr.file, attr.parent, attr.changed) = (file, Some(parent), setting.now);
        attr.access.project = project;

        self.add_stripes(&Attr { stripes: Stripes::ONE, ..attr.clone() }, attr.stripes, [].into());
        self.here(Step::Make(Inode::new(attr.clone(), Bytes::new())))?;
        for (name, value) in xattrs {
            self.here(Step::SetXattr { file, name, value: Some(value), mode: XattrMode::Either })?;
        }
        Ok(attr)
    }
}

//! Keeps deleted files, restores them, and lets them expire.
//!
//! A kept file goes through its grace period as any unlinked file does. Reaping then *shelves* the inode, where
//! it would have removed it.
//!
//! Invariant: an inode without a name stays just while a deletion keeps it. Each deletion with a filing does, and
//! `KEPT_NAMES` counts those. Of the others only that of its last name does, which is in `KEEPERS`.

use shoal_proto::undelete::{Deletion, DeletionId, Orphan};
use shoal_proto::{FileId, Kind};

use super::Writer;
use crate::tables::{
    DELETIONS, EXPIRIES, FOREBEARS, HEIRS, KEEPERS, KEPT_DIRECTORIES, KEPT_NAMES, UNLINKED,
};
use crate::trash::expiry_key;
use crate::{Inode, Keep};

impl Writer<'_> {
    /// Follows the step that has unlinked the file, or removed the directory's home.
    pub(super) fn keep(&mut self, Keep { dir, name, entry, project, deleted_by, filing }: Keep) {
        self.header.last_deletion = self.header.last_deletion.saturating_add(1);
        let (id, file) = (DeletionId { dir, serial: self.header.last_deletion }, entry.file);
        let access = if entry.kind == Kind::Directory {
            let Some(remains) = self.view().remains(file) else { return };
            KEPT_DIRECTORIES.put(self.store, &file, &remains);
            remains.0.access
        } else {
            let Some(mut inode) = self.view().inode(file) else { return };
            if filing.is_some() {
                self.count_kept_name(file, 1);
            } else if inode.attr.links == 0 {
                inode.attr.orphan = Orphan::Kept;
                KEEPERS.put(self.store, &file, &id);
            }
            inode.attr.changed = self.now;
            self.restate(self.charge_of(&inode), &inode);
            inode.attr.access
        };
        let deletion = Deletion {
            id,
            name,
            entry,
            access,
            project,
            deleted_by,
            deleted_at: self.now,
            filing,
            is_only_a_way: false,
            kept_from: self.header.retention_clock,
            has_given_way: false,
        };
        self.store_deletion(&deletion);
    }

    fn store_deletion(&mut self, deletion: &Deletion) {
        EXPIRIES.put(self.store, &expiry_key(deletion), &(deletion.id, deletion.date()));
        DELETIONS.put(self.store, &deletion.id, deletion);
    }

    /// Nobody has this kept inode open any more.
    pub(super) fn shelve(&mut self, mut inode: Inode) {
        let charge = self.charge_of(&inode);
        self.recharge(&inode, charge, charge.ended());
        (inode.attr.orphan, inode.counts_unlinked) = (Orphan::Shelved, false);
        self.restate(charge.ended(), &inode);
    }

    /// Other steps make a directory anew. Its deletion stays, since that leads to the deletions within it.
    pub(super) fn restore(&mut self, id: DeletionId, project: u32) {
        let Some(deletion) = self.view().deletion(id) else { return };
        if deletion.entry.kind == Kind::Directory {
            return KEPT_DIRECTORIES.delete(self.store, &deletion.entry.file);
        }
        self.forget(&deletion);
        self.add_link(deletion.entry.file, Some(project));
    }

    /// What was deleted in the directory `old` is found from `heir` now, wherever that goes.
    pub(super) fn succeed(&mut self, old: FileId, heir: FileId) {
        HEIRS.put(self.store, &old, &heir);
        FOREBEARS.put(self.store, &heir, &old);
    }

    /// Counts one more name of a file, which may have had none. It may move to a `project` along with that.
    pub(super) fn add_link(&mut self, file: FileId, project: Option<u32>) {
        self.edit(file, |writer, inode| {
            if inode.attr.links == 0 {
                KEEPERS.delete(writer.store, &file);
                UNLINKED.delete(writer.store, &file);
                writer.discards.recharged.push((file, writer.charge_of(inode).ended()));
                writer.discards.unlinked.retain(|it| *it != file);
                writer.discards.relinked.push(file);
                (inode.attr.orphan, inode.counts_unlinked) = (Orphan::Doomed, false);
            }
            inode.attr.links = inode.attr.links.saturating_add(1);
            inode.attr.access.project = project.unwrap_or(inode.attr.access.project);
        });
    }

    /// The deletion may have been undone since the leader chose it.
    pub(super) fn expire(&mut self, id: DeletionId) {
        let Some(deletion) = self.view().deletion(id) else { return };
        let file = deletion.entry.file;
        self.forget(&deletion);
        if deletion.entry.kind == Kind::Directory {
            KEPT_DIRECTORIES.delete(self.store, &file);
            if let Some(heir) = HEIRS.get(self.store, &file) {
                HEIRS.delete(self.store, &file);
                FOREBEARS.delete(self.store, &heir);
            }
        } else if KEEPERS.get(self.store, &file) == Some(id) {
            KEEPERS.delete(self.store, &file);
            self.let_go(file);
        } else if deletion.filing.is_some() {
            self.let_go(file);
        }
    }

    pub(super) fn give_way(&mut self, id: DeletionId) {
        let Some(deletion) = self.view().deletion(id) else { return };
        self.expire(id);
        self.store_deletion(&Deletion { has_given_way: true, ..deletion });
    }

    /// A deletion that kept this inode has expired.
    fn let_go(&mut self, file: FileId) {
        let inode = self.view().inode(file).filter(|_| !self.view().is_kept(file));
        let Some(mut inode) = inode else { return };
        match std::mem::take(&mut inode.attr.orphan) {
            Orphan::Shelved => self.remove(inode),
            Orphan::Kept => self.restate(self.charge_of(&inode), &inode),
            Orphan::Doomed | Orphan::Unnamed => {}
        }
    }

    fn forget(&mut self, deletion: &Deletion) {
        EXPIRIES.delete(self.store, &expiry_key(deletion));
        DELETIONS.delete(self.store, &deletion.id);
        let is_file = deletion.entry.kind != Kind::Directory;
        if deletion.filing.is_some() && is_file && !deletion.has_given_way {
            self.count_kept_name(deletion.entry.file, -1);
        }
    }

    fn count_kept_name(&mut self, file: FileId, sign: i64) {
        match KEPT_NAMES.get(self.store, &file).unwrap_or(0).saturating_add_signed(sign) {
            0 => KEPT_NAMES.delete(self.store, &file),
            count => KEPT_NAMES.put(self.store, &file, &count),
        }
    }
}

//! Keeps deleted files, restores them, and lets them expire.
//!
//! A kept file goes through its grace period as any unlinked file does. Reaping then *shelves* the inode, where
//! it would have removed it.
//!
//! Invariant: an inode is `Kept` or `Shelved` just while it has no name, and `KEEPERS` names the deletion of its last.

use shoal_proto::undelete::{Deletion, DeletionId, Orphan};
use shoal_proto::{FileId, Kind};

use super::Writer;
use crate::tables::{DELETIONS, EXPIRIES, KEEPERS, KEPT_DIRECTORIES, UNLINKED};
use crate::trash::expiry_key;
use crate::{Inode, Keep};

impl Writer<'_> {
    /// Follows the step that has unlinked the file, or removed the directory's home.
    pub(super) fn keep(&mut self, Keep { dir, name, entry, project, deleted_by }: Keep) {
        self.header.last_deletion += 1;
        let (id, file) = (DeletionId { dir, serial: self.header.last_deletion }, entry.file);
        let access = if entry.kind == Kind::Directory {
            let Some(remains) = self.view().remains(file) else { return };
            KEPT_DIRECTORIES.put(self.store, &file, &remains);
            remains.0.access
        } else {
            let keep_if_unnamed = |writer: &mut Self, Inode { attr, .. }: &mut Inode| {
                if attr.links == 0 {
                    attr.orphan = Orphan::Kept;
                    KEEPERS.put(writer.store, &file, &id);
                }
            };
            self.edit(file, keep_if_unnamed).access
        };
        let deletion =
            Deletion { id, name, entry, access, project, deleted_by, deleted_at: self.now };
        EXPIRIES.put(self.store, &expiry_key(&deletion), &(id, self.now));
        DELETIONS.put(self.store, &id, &deletion);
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
        let deletion = self.view().deletion(id).expect("the step is checked");
        if deletion.entry.kind == Kind::Directory {
            return KEPT_DIRECTORIES.delete(self.store, &deletion.entry.file);
        }
        self.forget(&deletion);
        self.add_link(deletion.entry.file, Some(project));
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
            inode.attr.links += 1;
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
        } else if KEEPERS.get(self.store, &file) == Some(id) {
            KEEPERS.delete(self.store, &file);
            let mut inode = self.existing(file);
            match std::mem::take(&mut inode.attr.orphan) {
                Orphan::Shelved => self.remove(inode),
                _ => self.restate(self.charge_of(&inode), &inode),
            }
        }
    }

    fn forget(&mut self, deletion: &Deletion) {
        EXPIRIES.delete(self.store, &expiry_key(deletion));
        DELETIONS.delete(self.store, &deletion.id);
    }
}

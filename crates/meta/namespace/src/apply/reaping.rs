//! Removes inodes after their grace period. What one log entry has no time to delete is left as a backlog.

use std::ops::ControlFlow;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_proto::data::SEGMENT_BYTES;
use shoal_proto::undelete::Orphan;
use shoal_proto::{Attr, FileId, SessionId};

use super::Writer;
use crate::Inode;
use crate::content::{Budget, Editor};
use crate::ledger::Charge;
use crate::tables::*;

impl Writer<'_> {
    /// The leader reaps the inode once nobody can have it open.
    pub(super) fn begin_grace(&mut self, file: FileId) {
        UNLINKED.put(self.store, &file, &file);
        self.discards.unlinked.push(file);
    }

    pub(super) fn reap(&mut self, file: FileId) {
        if let Some(inode) = self.view().inode(file) {
            UNLINKED.delete(self.store, &file);
            match inode.attr.orphan {
                // It has been restored since the leader chose it.
                _ if inode.attr.links > 0 => {}
                Orphan::Unnamed if inode.reserved_links > 0 => self.begin_grace(file),
                _ if self.header.last_deletion > 0 && self.view().is_kept(file) => {
                    self.shelve(inode)
                }
                Orphan::Doomed | Orphan::Unnamed => self.remove(inode),
                Orphan::Kept | Orphan::Shelved => self.shelve(inode),
            }
        } else if let Some(charge) = self.view().remains(file).as_ref().map(Charge::of_remains) {
            self.recharge_remains(file, charge, charge.ended());
            UNLINKED.delete(self.store, &file);
            REMAINS.delete(self.store, &file);
        }
    }

    pub(super) fn remove_stripe(&mut self, dir: FileId) {
        let Some(inode) = self.existing(dir) else { return };
        if self.shard.ledger.standing().has_joined {
            let xattrs = (inode.attr.xattrs > 0).then(|| self.view().xattrs(dir));
            let attr = Attr { changed: self.now, ..inode.attr.clone() };
            let remains = (attr, xattrs.unwrap_or_default());
            let charge = Charge::of_remains(&remains);
            self.recharge_remains(dir, charge.ended(), charge);
            REMAINS.put(self.store, &dir, &remains);
            self.begin_grace(dir);
        }
        self.remove(inode);
    }

    pub(super) fn remove(&mut self, mut inode: Inode) {
        let Attr { file, size, stored, version, .. } = inode.attr;
        let charge = self.charge_of(&inode);
        self.recharge(&inode, charge, charge.ended());
        if self.view().xattr_charge(&inode.attr) > 0 {
            XATTR_CHARGES.delete(self.store, &file);
        }
        self.header.inodes = self.header.inodes.saturating_sub(1);
        INODES.delete(self.store, &file);
        if inode.has_extras {
            XATTRS.delete(self.store, &file);
            if PURGED.get(self.store, &file).is_some() {
                PURGED.delete(self.store, &file);
            }
            inode.dropped.insert(0..size / SEGMENT_BYTES + 1, version + 1);
            self.dismantle(inode, SessionId(0));
        } else if stored > 0 {
            SEGMENTS.delete(self.store, &(file, 0));
        }
    }

    /// Deletes the rows of a removed inode, and leaves as its backlog what the budget does not cover.
    fn dismantle(&mut self, mut inode: Inode, from: SessionId) {
        let file = inode.attr.file;
        let mut editor = Editor::new(self.store, &mut inode, &mut self.budget);
        editor.reclaim();
        editor.finish(&mut self.discards.reaped);

        let next =
            [self.delete_rows(&ABANDONED, file, from), self.delete_rows(&WRITERS, file, from)];
        let next = next.into_iter().flatten().min();
        if next.is_none() && inode.attr.stored == 0 {
            BACKLOGS.delete(self.store, &file);
        } else {
            self.defer(file, &Backlog::Reaped(Box::new(inode), next.unwrap_or(from)));
        }
    }

    /// Deletes what a table has for a file and its sessions, as far as the budget goes. Returns the
    /// session to go on from.
    fn delete_rows<V: Serialize + DeserializeOwned>(
        &mut self,
        table: &Table<(FileId, SessionId), V>,
        file: FileId,
        from: SessionId,
    ) -> Option<SessionId> {
        let (mut sessions, mut next) = (Vec::new(), None);
        table.scan(self.store, &file, &from, |key, _| {
            let session = SessionId(number(key));
            if !self.budget.spend(0) {
                next = Some(session);
                return ControlFlow::Break(());
            }
            sessions.push(session);
            ControlFlow::Continue(())
        });
        sessions.into_iter().for_each(|session| table.delete(self.store, &(file, session)));
        next
    }

    pub(super) fn defer(&mut self, file: FileId, backlog: &Backlog) {
        BACKLOGS.put(self.store, &file, backlog);
        self.discards.backlogs.push(file);
    }

    /// The leader has one of these under way at a time. It gets a budget of its own, or a stream of
    /// other work could keep it from ever finishing.
    pub(super) fn reclaim(&mut self, file: FileId) {
        self.budget = Budget::FULL;
        match BACKLOGS.get(self.store, &file) {
            Some(Backlog::Dropped) => {
                let Some(mut inode) = self.existing(file) else {
                    return BACKLOGS.delete(self.store, &file);
                };
                let before = self.charge_of(&inode);
                self.edit_content(&mut inode, |editor| editor.reclaim());
                self.restate(before, &inode);
            }
            Some(Backlog::Reaped(inode, session)) => self.dismantle(*inode, session),
            None => {}
        }
    }
}

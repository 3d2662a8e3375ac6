//! Reading a shard's store, or a snapshot of it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use shoal_proto::data::{Object, ObjectId, Segment, Verdict};
use shoal_proto::lock::{FileLock, HeldLock};
use shoal_proto::map::Fences;
use shoal_proto::meta::{Row, Table};
use shoal_proto::{Attr, Entry, FileId, Name, SessionId};
use shoal_state_machine::Read;

use crate::tables::*;
use crate::{Decision, Inode, Prepared, TxnId, content, file_locks};

/// Typed reads of a shard's rows.
#[derive(Clone, Copy)]
pub struct View<'a>(pub &'a dyn Read);

impl View<'_> {
    pub fn inode(self, file: FileId) -> Option<Inode> {
        INODES.get(self.0, &file)
    }

    pub fn attr(self, file: FileId) -> Option<Attr> {
        self.inode(file).map(|inode| inode.attr)
    }

    pub fn entry(self, dir: FileId, name: &Name) -> Option<Entry> {
        NAMES.get(self.0, &(dir, name.clone()))
    }

    /// Up to `limit` of this stripe's names, in order.
    pub fn names(self, dir: FileId, after: Option<&Name>, limit: usize) -> Vec<(Name, Entry)> {
        let mut names = Vec::new();
        let from = after.map_or(Vec::new(), |name| just_after(name.as_bytes()));
        NAMES.scan(self.0, &dir, &&from[..], |name, entry| {
            names.push((stored_name(name), entry));
            until(names.len() >= limit)
        });
        names
    }

    pub fn xattrs(self, file: FileId) -> BTreeMap<Bytes, Bytes> {
        XATTRS.get(self.0, &file).unwrap_or_default()
    }

    /// The segment at the start of a file, unless it takes more than `budget` bytes to send.
    pub fn head(self, attr: &Attr, budget: u64) -> Option<Segment> {
        let stored = (attr.stored > 0).then(|| SEGMENTS.get(self.0, &(attr.file, 0))).flatten();
        Some(stored.unwrap_or_default()).filter(|head| content::weight(head) <= budget)
    }

    /// The segments from index `first` up to `end`, and the index that they reach up to. That
    /// falls short of `end` once they take more than `budget` bytes to send.
    pub fn segments(self, file: FileId, first: u64, end: u64, budget: u64) -> (Vec<Segment>, u64) {
        let (mut segments, mut next, mut weight) = (Vec::new(), end, 0);
        SEGMENTS.scan(self.0, &file, &first, |_, segment| {
            if segment.index >= end || weight > budget {
                next = end.min(segment.index);
                return ControlFlow::Break(());
            }
            weight += content::weight(&segment);
            segments.push(segment);
            ControlFlow::Continue(())
        });
        (segments, next)
    }

    /// The first lock of another owner that stands in the way of `lock`.
    pub fn lock_conflict(
        self,
        fences: &Fences,
        file: FileId,
        session: SessionId,
        lock: FileLock,
    ) -> Option<HeldLock> {
        let wanted = HeldLock { session, lock };
        self.file_locks(fences, file).into_iter().find(|held| file_locks::conflict(held, &wanted))
    }

    /// The locks of a session that has settled count for nothing, and go with the next write.
    pub(crate) fn file_locks(self, fences: &Fences, file: FileId) -> Vec<HeldLock> {
        let mut locks = FILE_LOCKS.get(self.0, &file).unwrap_or_default();
        locks.retain(|held| !fences.has_settled(held.session));
        locks
    }

    /// Each ground for [`Verdict::Dead`] is one on which a commit of the object would be refused,
    /// and none of them is ever undone.
    pub fn judge(self, fences: &Fences, id: ObjectId) -> Verdict {
        if OBJECTS.get(self.0, &id).is_some() {
            Verdict::Live
        } else if GARBAGE.get(self.0, &id).is_some() {
            Verdict::Pending
        } else if fences.has_settled(id.session)
            || self.is_abandoned(id)
            || self.inode(id.file).is_none()
        {
            Verdict::Dead
        } else {
            Verdict::Pending
        }
    }

    pub(crate) fn is_abandoned(self, id: ObjectId) -> bool {
        ABANDONED.get(self.0, &(id.file, id.session)).is_some_and(|below| id.serial < below)
    }

    pub fn decision(self, txn: TxnId) -> Option<Decision> {
        DECISIONS.get(self.0, &txn)
    }

    pub fn decisions(self) -> Vec<Decision> {
        DECISIONS.all(self.0, &())
    }

    pub fn prepared(self) -> Vec<Prepared> {
        PREPARED.all(self.0, &())
    }

    pub fn unlinked(self) -> Vec<FileId> {
        UNLINKED.all(self.0, &())
    }

    pub fn garbage(self) -> Vec<Object> {
        GARBAGE.all(self.0, &())
    }

    /// Up to `limit` rows of a table, and the key to go on after if there may be more.
    pub fn rows(
        self,
        table: Table,
        after: Option<&[u8]>,
        limit: usize,
    ) -> (Vec<Row>, Option<Bytes>) {
        let (mut rows, mut next) = (Vec::new(), None);
        let mut push = |key: &[u8], row| {
            rows.push(row);
            next = (rows.len() >= limit).then(|| Bytes::copy_from_slice(key));
            until(next.is_some())
        };
        let from = &&after.map_or(Vec::new(), just_after)[..];
        match table {
            Table::Inodes => {
                INODES.scan(self.0, &(), from, |key, inode| push(key, Row::Inode(inode.attr)));
            }
            Table::Objects => {
                OBJECTS.scan(self.0, &(), from, |key, (object, _)| push(key, Row::Object(object)));
            }
            Table::Names => NAMES.scan(self.0, &(), from, |key, entry| {
                let (dir, name) = key.split_first_chunk().expect("a name's key has its directory");
                let (dir, name) = (FileId(u64::from_be_bytes(*dir)), stored_name(name));
                push(key, Row::Name { dir, name, entry })
            }),
        }
        (rows, next)
    }
}

fn stored_name(bytes: &[u8]) -> Name {
    Name::new(bytes).expect("only valid names are stored")
}

fn just_after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

fn until(is_done: bool) -> ControlFlow<()> {
    if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

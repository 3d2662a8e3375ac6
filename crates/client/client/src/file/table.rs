//! Which files a session has open, and through how many handles.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::lock::LockKey;
use shoal_proto::meta::Opened;
use shoal_proto::{Attr, Caller, FileId, HashMap, Time};

use super::held::HandleId;
use super::inode::{OpenInode, Permit};
use super::keeper;
use super::latest::Latest;
use crate::tenure::Tenure;

#[derive(Default)]
pub struct OpenFiles(Mutex<Table>);

#[derive(Default)]
struct Table {
    rows: HashMap<FileId, Row>,
    /// Invariant: true while there are rows.
    has_keeper: bool,
    last_handle: HandleId,
    latest: Latest,
}

struct Row {
    inode: Arc<OpenInode>,
    handles: usize,
    writers: usize,
}

/// A handle's place in the table of one tenure, which it leaves when dropped.
pub struct Binding {
    pub inode: Arc<OpenInode>,
    pub permit: Permit,
    pub handle: HandleId,
}

impl OpenFiles {
    pub fn get(&self, file: FileId) -> Option<Arc<OpenInode>> {
        self.0.lock().rows.get(&file).map(|row| row.inode.clone())
    }

    /// Whether the session may hold a `flock` or `fcntl` lock.
    pub fn has_locks(&self) -> bool {
        self.0.lock().rows.values().any(|row| !row.inode.locks.is_empty())
    }

    /// Takes in the outcome of our own change to a file's bytes or size.
    pub fn note(&self, now: Time, attr: &Attr) {
        self.0.lock().latest.note(now, attr.clone());
    }

    /// Adds our own writes to size and times, and if the file is open tells it what its shard said.
    pub fn reconcile(&self, attr: &mut Attr) {
        // In this order, as a commit is noted before its writes stop being unflushed.
        let inode = self.get(attr.file);
        let written = inode.as_ref().and_then(|inode| inode.unflushed_write());
        self.0.lock().latest.catch_up(attr);
        if let Some(inode) = inode {
            inode.data.reconcile(attr);
            if let Some(written) = written {
                attr.modified = attr.modified.max(written);
                attr.changed = attr.changed.max(written);
            }
        }
    }

    /// Gives up a `Write` lock that may have come after the file's last writer had closed it.
    pub(super) fn unlock_if_closed(&self, tenure: &Tenure, file: FileId) {
        let table = self.0.lock();
        if table.rows.get(&file).is_none_or(|row| row.writers == 0) {
            tenure.with_cache(|cache, _| cache.give_up(file.shard(), LockKey::Write(file)));
        }
    }

    /// Every open file. `None` dismisses the keeper, so that an idle client has no timer running.
    pub(super) fn roll_call(&self) -> Option<Vec<Arc<OpenInode>>> {
        let mut table = self.0.lock();
        table.has_keeper = !table.rows.is_empty();
        table.has_keeper.then(|| table.rows.values().map(|row| row.inode.clone()).collect())
    }
}

impl Binding {
    pub fn new(tenure: Arc<Tenure>, caller: Caller, attr: &Attr, opened: Opened) -> Self {
        let permit = Permit { tenure, caller, capability: opened.capability, parting: None };
        let tenure = &permit.tenure;
        let mut table = tenure.files.0.lock();
        let mut latest = attr.clone();
        table.latest.catch_up(&mut latest);
        let row = table.rows.entry(attr.file).or_insert_with(|| Row {
            inode: Arc::new(OpenInode::new(&tenure.data, attr)),
            handles: 0,
            writers: 0,
        });
        row.inode.data.refresh(attr, opened.head);
        row.inode.data.refresh(&latest, None);
        row.handles += 1;
        if permit.may_write() {
            row.writers += 1;
            row.inode.admit_writer(&permit);
        }
        let inode = row.inode.clone();
        if !std::mem::replace(&mut table.has_keeper, true) {
            tenure.runtime.spawn(keeper::keep(tenure.clone()));
        }
        table.last_handle.0 += 1;
        let handle = table.last_handle;
        drop(table);
        Self { inode, permit, handle }
    }

    /// Whether several of the session's handles have the file open to write.
    pub fn has_fellow_writers(&self) -> bool {
        self.permit.tenure.files.0.lock().rows[&self.inode.file].writers > 1
    }

    pub fn has_ended(&self) -> bool {
        self.permit.tenure.session.is_ended()
    }
}

impl Drop for Binding {
    fn drop(&mut self) {
        let (tenure, file) = (&self.permit.tenure, self.inode.file);
        let mut table = tenure.files.0.lock();
        let row = table.rows.get_mut(&file).expect("a row outlasts its handles");
        row.handles -= 1;
        if self.permit.may_write() {
            row.writers -= 1;
            if row.writers == 0 {
                self.inode.dismiss_writers();
                tenure.with_cache(|cache, _| cache.give_up(file.shard(), LockKey::Write(file)));
            }
        }
        if row.handles == 0 {
            table.rows.remove(&file);
        }
    }
}

//! Asks the store for rows before they are needed. It is only a hint, so no answer depends on it.

use shoal_proto::{Entry, FileId, Name};
use shoal_state_machine::{Store, Waiter};

use crate::tables::{INODES, NAMES, SEGMENTS, XATTRS};
use crate::{Record, Step, View};

pub struct Prefetch<'a> {
    store: &'a dyn Store,
    waiter: Option<Waiter>,
    /// No row that was asked for has to come from the disk.
    pub has_all: bool,
}

impl<'a> Prefetch<'a> {
    pub fn new(store: &'a dyn Store, waiter: Option<Waiter>) -> Self {
        Self { store, waiter, has_all: true }
    }

    pub fn inode(&mut self, file: FileId) {
        self.has_all &= INODES.prefetch(self.store, &file, self.waiter);
    }

    pub fn xattrs(&mut self, file: FileId) {
        self.has_all &= XATTRS.prefetch(self.store, &file, self.waiter);
    }

    pub fn segment(&mut self, file: FileId, index: u64) {
        self.has_all &= SEGMENTS.prefetch(self.store, &(file, index), self.waiter);
    }

    /// The entry, if the name is at hand and has one.
    pub fn entry(&mut self, dir: FileId, name: &Name) -> Option<Entry> {
        self.name(dir, name).then(|| View(self.store).entry(dir, name))?
    }

    fn name(&mut self, dir: FileId, name: &Name) -> bool {
        let is_at_hand = NAMES.prefetch(self.store, &(dir, name.clone()), self.waiter);
        self.has_all &= is_at_hand;
        is_at_hand
    }

    /// The old rows that applying `record` reads. A new file's are recent, so its create and its commit ask for none.
    pub(crate) fn for_record(&mut self, record: &Record) {
        match record {
            Record::Accessed(atimes) => atimes.iter().for_each(|atime| self.inode(atime.file)),
            Record::Reap(files) => files.iter().for_each(|&file| self.inode(file)),
            Record::Change(crate::Change { steps, .. }) | Record::Prepare { steps, .. } => {
                steps.iter().for_each(|step| self.for_step(step));
            }
            _ => {}
        }
    }

    fn for_step(&mut self, step: &Step) {
        match *step {
            Step::Bind { dir, ref name, from: Some(_), .. } => _ = self.name(dir, name),
            Step::Link(file)
            | Step::Unlink(file)
            | Step::Replaced(file)
            | Step::Renamed { file, .. }
            | Step::Update(file, _)
            | Step::SetXattr { file, .. } => self.inode(file),
            _ => {}
        }
    }
}

//! Files that are open, and wait for their thread to fetch them through the kernel.
//!
//! The thread's `open` names the same path without `O_CREAT`, which takes the directory's lock only
//! shared. Its lookups are answered as they were the first time, so it gets this very file, and
//! costs no request, whatever has happened to the name or the lease since.

use fuser::FileAttr;
use parking_lot::Mutex;
use shoal_client::File;
use shoal_proto::{Caller, FileId, HashMap, Kind, Name, Rights};

use super::calls::Guest;
use crate::convert;
use crate::walks::Step;

pub struct Handoff {
    pub steps: Vec<Step>,
    pub file: File,
    pub rights: Rights,
}

impl Handoff {
    fn attributes(&self, of: FileId) -> Option<FileAttr> {
        let Self { file, .. } = self;
        (of == file.id())
            .then(|| FileAttr { size: file.size(), ..convert::attributes(file.attr()) })
    }
}

/// By thread.
#[derive(Default)]
pub struct Handoffs(Mutex<HashMap<u32, (Guest, Handoff)>>);

impl Handoffs {
    pub(super) fn offer(&self, guest: &Guest, handoff: Handoff) {
        self.0.lock().insert(guest.thread, (guest.clone(), handoff));
    }

    pub(super) fn withdraw(&self, guest: &Guest) {
        let mut handoffs = self.0.lock();
        if handoffs.get(&guest.thread).is_some_and(|(to, _)| to.nonce == guest.nonce) {
            handoffs.remove(&guest.thread);
        }
    }

    /// Answers a lookup on the way to the thread's file. The kernel may ask twice, and may first
    /// walk a part of the path that the daemon did not.
    pub fn retrace(
        &self,
        thread: u32,
        caller: &Caller,
        dir: FileId,
        name: &Name,
    ) -> Option<FileAttr> {
        self.consult(thread, caller, |handoff| {
            let found = handoff.steps.iter().find(|it| it.dir == dir && it.name == *name)?.found;
            handoff.attributes(found).or(Some(convert::bare_attributes(found, Kind::Directory)))
        })
    }

    /// Answers the kernel's check of the thread's right to its file. Whoever makes a file may open
    /// it, whatever a default ACL has left of its mode.
    pub fn attributes(&self, thread: u32, caller: &Caller, file: FileId) -> Option<FileAttr> {
        self.consult(thread, caller, |handoff| {
            let attr = handoff.attributes(file)?;
            let makers = if handoff.file.is_new() { u16::from(handoff.rights.0) << 6 } else { 0 };
            Some(FileAttr { perm: attr.perm | makers, ..attr })
        })
    }

    fn consult<T>(
        &self,
        thread: u32,
        caller: &Caller,
        ask: impl FnOnce(&Handoff) -> Option<T>,
    ) -> Option<T> {
        ask(&self.0.lock().get(&thread).filter(|(to, _)| to.caller.uid == caller.uid)?.1)
    }

    /// The thread's file, if this is the open that it was meant for. Any open ends the offer.
    pub fn take(&self, thread: u32, caller: &Caller, file: FileId, rights: Rights) -> Option<File> {
        let (to, handoff) = self.0.lock().remove(&thread)?;
        let is_meant =
            (to.caller.uid, handoff.file.id(), handoff.rights) == (caller.uid, file, rights);
        is_meant.then_some(handoff.file)
    }
}

//! Files that are open, and wait for their thread to fetch them through the kernel.
//!
//! The thread's `open` names the same path without `O_CREAT`, which takes the directory's lock only
//! shared. Its lookups are answered as they were the first time, so it gets this very file, and
//! costs no request, whatever has happened to the name or the lease since.

use std::time::Duration;

use fuser::FileAttr;
use parking_lot::Mutex;
use shoal_client::File;
use shoal_proto::{Caller, FileId, HashMap, Kind, Name, Rights};

use super::calls::Guest;
use crate::convert;
use crate::dispatch::Inode;
use crate::walks::Step;

pub struct Handoff {
    pub steps: Vec<Step>,
    pub file: File,
    pub rights: Rights,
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
    pub fn retrace(&self, thread: u32, caller: &Caller, dir: FileId, name: &Name) -> Option<Inode> {
        let handoffs = self.0.lock();
        let (_, Handoff { steps, file, .. }) =
            handoffs.get(&thread).filter(|(to, _)| to.caller.uid == caller.uid)?;
        let found = steps.iter().find(|step| step.dir == dir && step.name == *name)?.found;
        let attr = match found == file.id() {
            true => FileAttr { size: file.size(), ..convert::attributes(file.attr()) },
            false => convert::bare_attributes(found, Kind::Directory),
        };
        Some(Inode { attr, name_for: Duration::ZERO, attr_for: Duration::ZERO })
    }

    /// The thread's file, if this is the open that it was meant for. Any open ends the offer.
    pub fn take(&self, thread: u32, caller: &Caller, file: FileId, rights: Rights) -> Option<File> {
        let (to, handoff) = self.0.lock().remove(&thread)?;
        let is_meant =
            (to.caller.uid, handoff.file.id(), handoff.rights) == (caller.uid, file, rights);
        is_meant.then_some(handoff.file)
    }
}

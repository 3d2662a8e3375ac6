//! Files that are open, and wait for their thread to fetch them through the kernel.
//!
//! The thread opens the name in its directory without `O_CREAT`, which takes the directory's lock only
//! shared. That lookup is answered as it was the first time, so it gets this very file, and costs no
//! request, whatever has happened to the name or the lease since. If the directory is out of the
//! thread's reach by then, a new file is fetched by a name that is private to the thread. If every
//! directory is, we look that name up for it.

use std::os::fd::OwnedFd;

use fuser::FileAttr;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, open, openat};
use shoal_bypass::message::private_name;
use shoal_client::{Charge, File};
use shoal_proto::{Attr, Caller, FileId, HashMap, Name, Rights};

use super::calls::Guest;
use crate::convert;
use crate::moved::is_on;
use crate::volume::Volume;

pub struct Handoff {
    pub dir: FileId,
    pub name: Name,
    pub file: File,
    pub rights: Rights,
    /// Taken before the file is made, so that the fetch cannot fail for want of it.
    pub charge: Charge,
}

impl Volume {
    /// An `O_PATH` descriptor of the guest's new file, by way of a directory that the guest has open. It gives
    /// no right but to open that file, which the guest has made, under the kernel's other checks.
    pub(super) async fn reach(&self, guest: &Guest, descriptor: i32) -> Option<OwnedFd> {
        let (dir, name) =
            (format!("/proc/{}/fd/{descriptor}", guest.thread), private_name(&guest.nonce));
        let (file, device) = (self.handoffs.new_file(guest)?, self.page_cache().device);
        let look_up = move || {
            let flags = OFlags::PATH | OFlags::CLOEXEC;
            let dir = open(dir, flags, Mode::empty()).ok().filter(|dir| is_on(device, dir))?;
            openat(dir, name, flags | OFlags::NOFOLLOW, Mode::empty()).ok()
        };
        let found =
            self.users.get(guest.caller.uid).run_blocking(self.moves.as_ours(look_up)).await;
        // Or a file that has this name in earnest might have been found.
        found.filter(|_| self.handoffs.new_file(guest) == Some(file))
    }
}

impl Handoff {
    fn is_private(&self, to: &Guest, name: &Name) -> bool {
        self.file.is_new() && name.as_bytes() == private_name(&to.nonce).as_bytes()
    }

    fn attributes(&self) -> Attr {
        Attr { size: self.file.size(), ..self.file.attr().clone() }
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

    /// Answers the lookup of the thread's file. The kernel may ask twice.
    pub fn retrace(&self, thread: u32, caller: &Caller, dir: FileId, name: &Name) -> Option<Attr> {
        self.consult(thread, caller, |to, handoff| {
            let is_meant =
                (handoff.dir, &handoff.name) == (dir, name) || handoff.is_private(to, name);
            is_meant.then(|| handoff.attributes())
        })
    }

    /// Answers the lookup of [`Volume::reach`].
    pub fn retrace_for_guest(&self, name: &Name) -> Option<Attr> {
        let handoffs = self.0.lock();
        handoffs.values().find(|(to, it)| it.is_private(to, name)).map(|(_, it)| it.attributes())
    }

    fn new_file(&self, guest: &Guest) -> Option<FileId> {
        self.consult(guest.thread, &guest.caller, |to, Handoff { file, .. }| {
            (to.nonce == guest.nonce && file.is_new()).then(|| file.id())
        })
    }

    /// Answers the kernel's check of the thread's right to its file. Whoever makes a file may open
    /// it, whatever a default ACL has left of its mode.
    pub fn attributes(&self, thread: u32, caller: &Caller, file: FileId) -> Option<FileAttr> {
        self.consult(thread, caller, |_, handoff| {
            let attr =
                (handoff.file.id() == file).then(|| convert::attributes(&handoff.attributes()))?;
            let makers = if handoff.file.is_new() { u16::from(handoff.rights.0) << 6 } else { 0 };
            Some(FileAttr { perm: attr.perm | makers, ..attr })
        })
    }

    fn consult<T>(
        &self,
        thread: u32,
        caller: &Caller,
        ask: impl FnOnce(&Guest, &Handoff) -> Option<T>,
    ) -> Option<T> {
        let handoffs = self.0.lock();
        let (to, handoff) = handoffs.get(&thread).filter(|(to, _)| to.caller.uid == caller.uid)?;
        ask(to, handoff)
    }

    /// The thread's file, if this is the open that it was meant for. Any open ends the offer.
    pub fn take(
        &self,
        thread: u32,
        caller: &Caller,
        file: FileId,
        rights: Rights,
    ) -> Option<Handoff> {
        let (to, handoff) = self.0.lock().remove(&thread)?;
        let is_meant =
            (to.caller.uid, handoff.file.id(), handoff.rights) == (caller.uid, file, rights);
        is_meant.then_some(handoff)
    }
}

//! Files that a preloaded program has opened past the kernel, and that wait for its thread to fetch them through it.
//!
//! The thread opens the name in its directory without `O_CREAT`, which takes the directory's lock only
//! shared. That lookup is answered as it was the first time, so it gets this very file, and costs no
//! request, whatever has happened to the name or the lease since. If the directory is out of the
//! thread's reach by then, a new file is fetched by a name that is private to the thread. If every
//! directory is, the daemon looks that name up for it.

use parking_lot::Mutex;
use shoal_bypass::message::{Nonce, private_name};
use shoal_client::{Charge, File};
use shoal_proto::{Attr, Caller, FileId, HashMap, Name, Rights};

use crate::types::Stat;

/// A thread that asks past the kernel, on the kernel's word.
#[derive(Clone)]
pub struct Peer {
    /// Tells a thread's connections apart.
    pub nonce: Nonce,
    pub thread: u32,
    pub caller: Caller,
}

pub(crate) struct Handoff {
    pub to: Peer,
    pub dir: FileId,
    pub name: Name,
    pub file: File,
    pub rights: Rights,
    /// Taken before the file is made, so that the fetch cannot fail for want of it.
    pub charge: Charge,
}

impl Handoff {
    fn has_private_name(&self, name: &Name) -> bool {
        self.file.is_new() && name.as_bytes() == private_name(&self.to.nonce).as_bytes()
    }

    fn attr(&self) -> Attr {
        Attr { size: self.file.size(), ..self.file.attr().clone() }
    }
}

/// By thread.
#[derive(Default)]
pub(crate) struct Handoffs(Mutex<HashMap<u32, Handoff>>);

impl Handoffs {
    pub fn offer(&self, handoff: Handoff) {
        self.0.lock().insert(handoff.to.thread, handoff);
    }

    pub fn withdraw(&self, peer: &Peer) {
        let mut handoffs = self.0.lock();
        if handoffs.get(&peer.thread).is_some_and(|it| it.to.nonce == peer.nonce) {
            handoffs.remove(&peer.thread);
        }
    }

    /// Answers the lookup of the thread's file. The kernel may ask twice.
    pub fn lookup(&self, thread: u32, caller: &Caller, dir: FileId, name: &Name) -> Option<Attr> {
        self.consult(thread, caller, |it| {
            ((it.dir, &it.name) == (dir, name) || it.has_private_name(name)).then(|| it.attr())
        })
    }

    /// Answers the lookup that the daemon makes for a thread.
    pub fn lookup_private(&self, name: &Name) -> Option<Attr> {
        self.0.lock().values().find(|it| it.has_private_name(name)).map(Handoff::attr)
    }

    pub fn new_file(&self, peer: &Peer) -> Option<FileId> {
        self.consult(peer.thread, &peer.caller, |Handoff { to, file, .. }| {
            (to.nonce == peer.nonce && file.is_new()).then(|| file.id())
        })
    }

    /// Answers the kernel's check of the thread's right to its file. Whoever makes a file may open
    /// it, whatever a default ACL has left of its mode.
    pub fn stat(&self, thread: u32, caller: &Caller, file: FileId) -> Option<Stat> {
        self.consult(thread, caller, |it| {
            let stat = (it.file.id() == file).then(|| Stat::from(&it.attr()))?;
            let makers = if it.file.is_new() { u16::from(it.rights.0) << 6 } else { 0 };
            Some(Stat { mode: stat.mode | makers, ..stat })
        })
    }

    /// The thread's file, if this is the open that it was meant for. Any open ends the offer.
    pub fn take(&self, thread: u32, uid: u32, file: FileId, rights: Rights) -> Option<Handoff> {
        let handoff = self.0.lock().remove(&thread);
        handoff.filter(|it| (it.to.caller.uid, it.file.id(), it.rights) == (uid, file, rights))
    }

    fn consult<T>(
        &self,
        thread: u32,
        caller: &Caller,
        ask: impl FnOnce(&Handoff) -> Option<T>,
    ) -> Option<T> {
        ask(self.0.lock().get(&thread).filter(|it| it.to.caller.uid == caller.uid)?)
    }
}

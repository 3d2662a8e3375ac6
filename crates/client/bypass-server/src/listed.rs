//! The names that connected threads have just listed. A `stat` of one brings the others' answers
//! along, so that `ls -l` and `find` ask the daemon once for hundreds of names.

use std::collections::VecDeque;

use parking_lot::Mutex;
use shoal_proto::{FileId, HashMap, Name};
use shoal_vfs::Peer;

/// For each thread.
const MOST_BYTES: usize = 64 << 10;

/// By thread and user: a connection may outlive its thread, whose id then goes to anybody's.
#[derive(Default)]
pub struct Listed(Mutex<HashMap<(u32, u32), Names>>);

struct Names {
    dir: FileId,
    /// A slash ends each.
    bytes: VecDeque<u8>,
}

impl Listed {
    pub fn follow(&self, peer: &Peer, dir: FileId) {
        let names = Names { dir, bytes: VecDeque::new() };
        self.0.lock().entry((peer.thread, peer.caller.uid)).or_insert(names);
    }

    pub fn forget(&self, peer: &Peer) {
        self.0.lock().remove(&(peer.thread, peer.caller.uid));
    }

    /// The kernel is given this name for this thread.
    pub fn note(&self, thread: u32, uid: u32, dir: FileId, name: &[u8]) {
        let mut all = self.0.lock();
        let Some(names) = all.get_mut(&(thread, uid)) else { return };
        if std::mem::replace(&mut names.dir, dir) != dir {
            names.bytes.clear();
        }
        if names.bytes.len() + name.len() < MOST_BYTES && !matches!(name, b"." | b"..") {
            names.bytes.extend(name.iter().chain(b"/"));
        }
    }

    pub fn take_next(&self, peer: &Peer) -> Option<Name> {
        let mut all = self.0.lock();
        let names = all.get_mut(&(peer.thread, peer.caller.uid))?;
        let end = names.bytes.iter().position(|&byte| byte == b'/')?;
        Name::new(Vec::from_iter(names.bytes.drain(..=end).take(end))).ok()
    }
}

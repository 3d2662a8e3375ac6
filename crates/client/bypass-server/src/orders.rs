//! Removals that threads have ordered, and that wait for them to ask through the kernel.
//!
//! Invariant: no name is removed after the end of the program that ordered it. A wait on a socket ends with
//! `SIGKILL`, so a removal that is held up could take a file that the program's successor has saved.

use parking_lot::Mutex;
use shoal_bypass::message::connection_name;
use shoal_proto::{FileId, HashMap};
use shoal_vfs::{Peer, Thread};

pub struct Order {
    pub peer: Peer,
    /// Where its paths start.
    pub dir: FileId,
    /// Encoded.
    pub request: Vec<u8>,
}

/// At most one for each connection, by that one's name.
#[derive(Default)]
pub struct Orders(Mutex<HashMap<Vec<u8>, Order>>);

impl Orders {
    pub fn place(&self, order: Order) {
        self.0.lock().insert(connection_name(&order.peer.nonce).into(), order);
    }

    pub fn forget(&self, peer: &Peer) {
        self.0.lock().remove(connection_name(&peer.nonce).as_bytes());
    }

    pub fn take(&self, thread: Thread, name: &[u8]) -> Option<Order> {
        self.0.lock().remove(name).filter(|order| order.peer.thread == thread.id)
    }
}

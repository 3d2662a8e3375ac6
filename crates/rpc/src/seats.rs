//! Which accepted connections to close: those that are long idle, and when the process is short of
//! files, those that will be missed least. Sessions outlive connections, so this costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use crate::{Identity, Outbox};

/// A live dialer closes an idle connection, or uses it, well before this.
const IDLE_SECONDS: u64 = 60;
/// How many bytes may wait for a dialer that is slow to read them.
const OUTBOX_BYTES: usize = 16 << 20;
/// One in so many connections is closed at a time, so that the sorting is seldom done.
const SHED_SHARE: usize = 32;

#[derive(Default)]
pub(crate) struct Seats {
    second: AtomicU64,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    next: u64,
    occupants: BTreeMap<u64, Arc<Occupant>>,
}

struct Occupant {
    outbox: Outbox,
    last_used: AtomicU64,
    /// Seconds of idleness that are forgiven, for what the peer has proved itself to be.
    standing: AtomicU64,
}

/// One accepted connection's place, until it is dropped.
pub(crate) struct Seat {
    seats: Arc<Seats>,
    number: u64,
    occupant: Arc<Occupant>,
}

impl Seats {
    pub fn take(self: &Arc<Self>) -> Seat {
        let (outbox, last_used) = (Outbox::new(OUTBOX_BYTES), self.second.load(Relaxed).into());
        let occupant = Arc::new(Occupant { outbox, last_used, standing: 0.into() });
        let mut taken = self.taken.lock();
        taken.next += 1;
        let number = taken.next;
        taken.occupants.insert(number, occupant.clone());
        Seat { seats: self.clone(), number, occupant }
    }

    /// To be called once a second.
    pub fn close_idle(&self) {
        let now = self.second.fetch_add(1, Relaxed) + 1;
        for occupant in self.taken.lock().occupants.values() {
            if now - occupant.last_used.load(Relaxed) > IDLE_SECONDS {
                occupant.outbox.close();
            }
        }
    }

    /// Closes a few. A flood of strangers displaces only its own oldest connections.
    pub fn shed(&self) {
        let mut occupants: Vec<_> = self.taken.lock().occupants.values().cloned().collect();
        occupants
            .sort_by_cached_key(|one| one.last_used.load(Relaxed) + one.standing.load(Relaxed));
        for occupant in occupants.iter().take(occupants.len().div_ceil(SHED_SHARE)) {
            occupant.outbox.close();
        }
    }
}

impl Seat {
    pub fn outbox(&self) -> &Outbox {
        &self.occupant.outbox
    }

    pub fn note_use(&self) {
        self.occupant.last_used.store(self.seats.second.load(Relaxed), Relaxed);
    }

    pub fn note_proven(&self, peer: Identity) {
        let standing = match peer {
            Identity::Server(_) => IDLE_SECONDS,
            Identity::Guest | Identity::Session(_) => IDLE_SECONDS / 6,
        };
        self.occupant.standing.store(standing, Relaxed);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.occupant.outbox.close();
        self.seats.taken.lock().occupants.remove(&self.number);
    }
}

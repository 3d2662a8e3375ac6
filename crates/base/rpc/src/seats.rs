//! Which accepted connections to close: those that are long idle or whose key is revoked, and when
//! the process is short of files, those that will be missed least. Sessions outlive connections, so
//! this costs only time.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_config::Fingerprint;

use crate::{Identity, Outbox};

pub(crate) const SWEEP_PERIOD: Duration = Duration::from_secs(1);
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
    proven: OnceLock<(Identity, Fingerprint)>,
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
        let occupant = Arc::new(Occupant { outbox, last_used, proven: OnceLock::new() });
        let mut taken = self.taken.lock();
        taken.next += 1;
        let number = taken.next;
        taken.occupants.insert(number, occupant.clone());
        Seat { seats: self.clone(), number, occupant }
    }

    /// `accepted` are the keys that have not been revoked.
    pub fn sweep(&self, accepted: &[Fingerprint]) {
        let now = self.second.fetch_add(1, Relaxed) + 1;
        for occupant in self.taken.lock().occupants.values() {
            if occupant.outbox.track().is_some_and(|track| track.take_heard()) {
                occupant.last_used.store(now, Relaxed);
            }
            let is_revoked = occupant.proven.get().is_some_and(|(_, key)| !accepted.contains(key));
            if is_revoked || now - occupant.last_used.load(Relaxed) > IDLE_SECONDS {
                occupant.outbox.close();
            }
        }
    }

    /// Closes the few that have been unused for longest, servers' last. Strangers have a small share
    /// of their own: a flood of them displaces only its oldest, and a crowd of clients no newcomer.
    pub fn shed(&self) {
        let occupants: Vec<_> = self.taken.lock().occupants.values().cloned().collect();
        let few = occupants.len().div_ceil(SHED_SHARE);
        let (strangers, known): (Vec<_>, Vec<_>) =
            occupants.into_iter().partition(|occupant| occupant.proven.get().is_none());
        let mut candidates = if strangers.len() > 2 * few { strangers } else { known };
        candidates.sort_by_cached_key(|occupant| {
            let is_server = matches!(occupant.proven.get(), Some((Identity::Server(_), _)));
            (is_server, occupant.last_used.load(Relaxed))
        });
        candidates.iter().take(few).for_each(|occupant| occupant.outbox.close());
    }
}

impl Seat {
    pub fn outbox(&self) -> &Outbox {
        &self.occupant.outbox
    }

    pub fn note_use(&self) {
        self.occupant.last_used.store(self.seats.second.load(Relaxed), Relaxed);
    }

    pub fn note_proven(&self, peer: Identity, key: Fingerprint) {
        self.occupant.proven.get_or_init(|| (peer, key));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.occupant.outbox.close();
        self.seats.taken.lock().occupants.remove(&self.number);
    }
}

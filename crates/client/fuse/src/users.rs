//! What each local user may hold of the daemon.
//!
//! A user's limit leaves room for the others. All unprivileged users together have a limit as well,
//! since with subordinate ids one person can be thousands of users.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_client::{Budget, Charge, ListingMemory};
use shoal_proto::{Errno, HashMap};
use tokio::sync::Semaphore;

/// Open files and directories.
const HANDLES: usize = 1 << 17;
/// Locked ranges. All users of a mount together can then fill only a quarter of a shard's table.
const LOCKS: usize = 1 << 18;
/// Connections to the bypass.
pub const CONNECTIONS: usize = 2048;
/// Names that are being removed in bulk. Other users' changes may have to wait behind them.
const REMOVALS: usize = 2048;
/// Threads that read `/proc` where a process can make them wait.
const BLOCKING_THREADS: usize = 16;
/// The bytes of writes that are under way, in memory and beyond that on the local disk.
const WRITING_BYTES: usize = 256 << 20;
const OVERFLOW_BYTES: usize = 16 * WRITING_BYTES;
/// Memory that only the further requests of long writes may take. The writes that hold all the rest may be
/// waiting for those to end.
const RESERVED_BYTES: usize = 16 << 20;
/// All unprivileged users together may hold this many times what one may.
const SHARES: usize = 4;

pub struct Users {
    is_single_user: bool,
    listing_bytes: usize,
    all_listings: Budget,
    all_handles: Budget,
    all_locks: Budget,
    all_writing: Arc<Semaphore>,
    all_reserved: Arc<Semaphore>,
    all_overflow: Budget,
    known: Mutex<HashMap<u32, Arc<User>>>,
}

pub struct User {
    /// Root, or anybody on a node that runs one user's job.
    pub is_trusted: bool,
    pub listings: ListingMemory,
    pub connections: Budget,
    pub locks: Budget,
    pub removals: Semaphore,
    /// Held for a try at moving a directory. Those who wait mostly find that it has done their work.
    pub moving: tokio::sync::Mutex<()>,
    /// Its own room and then, unless it is trusted, that of all users.
    pub writing: Vec<Arc<Semaphore>>,
    /// The same of [`RESERVED_BYTES`].
    pub reserved: Vec<Arc<Semaphore>>,
    pub overflow: Budget,
    handles: Budget,
    blocking_threads: Arc<Semaphore>,
}

impl Users {
    pub fn new(is_single_user: bool, listing_bytes: usize) -> Self {
        Self {
            is_single_user,
            listing_bytes,
            all_listings: Budget::new(listing_bytes.saturating_mul(SHARES)),
            all_handles: Budget::new(HANDLES * SHARES),
            all_locks: Budget::new(LOCKS * SHARES),
            all_writing: Arc::new(Semaphore::new(WRITING_BYTES * SHARES)),
            all_reserved: Arc::new(Semaphore::new(RESERVED_BYTES * SHARES)),
            all_overflow: Budget::new(OVERFLOW_BYTES * SHARES),
            known: Mutex::default(),
        }
    }

    pub fn get(&self, uid: u32) -> Arc<User> {
        self.known.lock().entry(uid).or_insert_with(|| Arc::new(self.admit(uid))).clone()
    }

    fn admit(&self, uid: u32) -> User {
        let is_trusted = uid == 0 || self.is_single_user;
        let unless_trusted = |budget| if is_trusted { Budget::unlimited() } else { budget };
        let rooms = |bytes, of_all: &Arc<Semaphore>| {
            let own = std::iter::once(Arc::new(Semaphore::new(bytes)));
            own.chain((!is_trusted).then(|| of_all.clone())).collect()
        };
        User {
            is_trusted,
            writing: rooms(WRITING_BYTES, &self.all_writing),
            reserved: rooms(RESERVED_BYTES, &self.all_reserved),
            overflow: unless_trusted(self.all_overflow.share(OVERFLOW_BYTES)),
            listings: ListingMemory::new(unless_trusted(
                self.all_listings.share(self.listing_bytes),
            )),
            connections: unless_trusted(Budget::new(CONNECTIONS)),
            locks: unless_trusted(self.all_locks.share(LOCKS)),
            removals: Semaphore::new(REMOVALS),
            moving: tokio::sync::Mutex::default(),
            handles: unless_trusted(self.all_handles.share(HANDLES)),
            blocking_threads: Arc::new(Semaphore::new(BLOCKING_THREADS)),
        }
    }
}

impl User {
    pub fn charge_handle(&self) -> Result<Charge, Errno> {
        self.handles.charge(1).ok_or(Errno::TooManyOpen)
    }

    /// Runs `work`, which this user may be able to hold up for ever, on another thread. A process's
    /// memory, say, may be mapped from a file system of its user's own.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let thread = self.blocking_threads.clone().acquire_owned().await.ok()?;
        let work = move || {
            let _until_done = thread;
            work()
        };
        tokio::task::spawn_blocking(work).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::time::timeout;

    use super::*;

    #[test]
    fn a_user_who_hoards_descriptors_leaves_room_for_others_and_many_users_for_root() {
        let users = Users::new(false, 0);
        let hoard =
            |uid| Vec::from_iter(std::iter::from_fn(|| users.get(uid).charge_handle().ok()));
        let hoards = Vec::from_iter((1..=SHARES as u32).map(hoard));
        assert!(hoards.iter().all(|hoard| hoard.len() == HANDLES));
        assert!(users.get(1000).charge_handle().is_err() && users.get(0).charge_handle().is_ok());
    }

    #[tokio::test]
    async fn work_that_a_user_holds_up_takes_only_that_users_threads() {
        let (users, gate) = (Users::new(false, 0), Arc::new(tokio::sync::RwLock::new(0)));
        let (attacker, victim, _shut) = (users.get(1000), users.get(1001), gate.write().await);
        let stuck = (0..1000).map(|_| {
            let gate = gate.clone();
            let work = attacker.run_blocking(move || Some(*gate.blocking_read()));
            timeout(Duration::from_millis(5), work)
        });
        assert!(join_all(stuck).await.iter().all(Result::is_err));
        let served = timeout(Duration::from_secs(60), victim.run_blocking(|| Some(())));
        assert_eq!(served.await, Ok(Some(())));
    }
}

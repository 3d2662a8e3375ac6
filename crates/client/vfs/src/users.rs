//! What each local user may hold of the daemon.
//!
//! A user's limit leaves room for the others. All unprivileged users together have a limit as well,
//! since with subordinate ids one person can be thousands of users.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_client::{Budget, Charge, ListingMemory};
use shoal_proto::{Errno, FileId, HashMap};
use tokio::sync::{MutexGuard, OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::allowance::Allowance;

/// Open files and directories.
const HANDLES: usize = 1 << 17;
/// Locked ranges. All users of a mount together can then fill only a quarter of a shard's table.
const LOCKS: usize = 1 << 18;
/// Connections to the bypass.
pub const USER_CONNECTIONS: usize = 2048;
/// Names that are being removed in bulk. Other users' changes may have to wait behind them.
const REMOVALS: usize = 4096;
/// Proofs of a writable mount that have yet to be used.
const PROOFS: usize = 256;
/// So many long listings fill a user's memory for listings. The rest of each is on the local disk.
const LONG_LISTINGS: usize = 4;
/// The bytes of writes that are under way, in memory and beyond that on the local disk, along with listings.
const WRITING_BYTES: usize = 256 << 20;
const OVERFLOW_BYTES: usize = 16 * WRITING_BYTES;
/// Memory that only the further requests of long writes may take. The writes that hold all the rest may be
/// waiting for those to end.
const RESERVED_BYTES: usize = 16 << 20;
/// All unprivileged users together may hold this many times what one may.
const SHARES: usize = 4;

pub(crate) struct Users {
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
    is_trusted: bool,
    listings: ListingMemory,
    connections: Budget,
    handles: Budget,
    locks: Budget,
    guesses: Allowance,
    removals: Semaphore,
    moving: tokio::sync::Mutex<()>,
    /// The user's own memory and then, unless the user is trusted, that of all users.
    writing: Vec<Arc<Semaphore>>,
    /// The same of [`RESERVED_BYTES`].
    reserved: Vec<Arc<Semaphore>>,
    overflow: Budget,
    /// The threads that have just removed [`crate::WRITABLE_XATTR`], and from which files.
    proofs: Mutex<VecDeque<(u32, FileId)>>,
}

/// The memory of one write that is under way.
pub struct WriteMemory {
    _permits: Vec<OwnedSemaphorePermit>,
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
        let memory = |bytes, of_all: &Arc<Semaphore>| {
            let own = std::iter::once(Arc::new(Semaphore::new(bytes)));
            own.chain((!is_trusted).then(|| of_all.clone())).collect()
        };
        let listings = unless_trusted(self.all_listings.share(self.listing_bytes));
        let overflow = unless_trusted(self.all_overflow.share(OVERFLOW_BYTES));
        User {
            is_trusted,
            listings: ListingMemory::overflowing(
                listings,
                self.listing_bytes / LONG_LISTINGS,
                overflow.clone(),
            ),
            connections: unless_trusted(Budget::new(USER_CONNECTIONS)),
            handles: unless_trusted(self.all_handles.share(HANDLES)),
            locks: unless_trusted(self.all_locks.share(LOCKS)),
            guesses: Allowance::default(),
            removals: Semaphore::new(REMOVALS),
            moving: tokio::sync::Mutex::default(),
            writing: memory(WRITING_BYTES, &self.all_writing),
            reserved: memory(RESERVED_BYTES, &self.all_reserved),
            overflow,
            proofs: Mutex::default(),
        }
    }
}

impl User {
    /// Root, or anybody on a node that runs one user's job.
    pub fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    pub fn charge_connection(&self) -> Option<Charge> {
        self.connections.charge(1)
    }

    /// For a write that must wait on the local disk.
    pub fn charge_overflow(&self, bytes: usize) -> Option<Charge> {
        self.overflow.charge(bytes)
    }

    /// A request that `is_sequel` goes on with a long write.
    pub fn try_write_memory(&self, bytes: usize, is_sequel: bool) -> Option<WriteMemory> {
        let take = |pools: &[Arc<Semaphore>]| -> Option<_> {
            pools.iter().map(|it| it.clone().try_acquire_many_owned(bytes as u32).ok()).collect()
        };
        let reserved = || take(is_sequel.then_some(&self.reserved)?);
        Some(WriteMemory { _permits: take(&self.writing).or_else(reserved)? })
    }

    /// Waits for what [`Self::try_write_memory`] has refused.
    pub async fn write_memory(&self, bytes: usize, is_sequel: bool) -> WriteMemory {
        let mut _permits = Vec::new();
        for pool in if is_sequel { &self.reserved } else { &self.writing } {
            let permit = pool.clone().acquire_many_owned(bytes as u32).await;
            _permits.push(permit.expect("it is never closed"));
        }
        WriteMemory { _permits }
    }

    pub(crate) fn note_writable_mount(&self, thread: u32, file: FileId) {
        let mut proofs = self.proofs.lock();
        proofs.push_front((thread, file));
        proofs.truncate(PROOFS);
    }

    /// Each [`Self::note_writable_mount`] lets one call pass.
    pub(crate) fn check_writable_mount(&self, thread: u32, file: FileId) -> Result<(), Errno> {
        let mut proofs = self.proofs.lock();
        let found = proofs.iter().position(|&it| it == (thread, file));
        found.and_then(|at| proofs.remove(at)).map(drop).ok_or(Errno::Unsupported)
    }

    pub(crate) fn charge_handle(&self) -> Result<Charge, Errno> {
        self.handles.charge(1).ok_or(Errno::TooManyOpen)
    }

    pub(crate) fn listing_memory(&self) -> &ListingMemory {
        &self.listings
    }

    pub(crate) fn guesses(&self) -> &Allowance {
        &self.guesses
    }

    pub(crate) fn lock_budget(&self) -> Budget {
        self.locks.clone()
    }

    pub(crate) async fn turn_to_remove(&self, names: usize) -> SemaphorePermit<'_> {
        self.removals.acquire_many(names as u32).await.expect("it is never closed")
    }

    /// For a try at moving a directory. Those who wait mostly find that it has done their work.
    pub(crate) async fn turn_to_move(&self) -> MutexGuard<'_, ()> {
        self.moving.lock().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_users_waiting_writes_are_refused_only_at_the_listed_limit_and_leave_room_for_others() {
        const MIB: usize = 1 << 20;
        let users = Users::new(false, 0);
        let _backlogs = [1000, 1001].map(|uid| {
            let user = users.get(uid);
            let in_memory =
                Vec::from_iter(std::iter::from_fn(|| user.try_write_memory(MIB, false)));
            let on_disk = Vec::from_iter(std::iter::from_fn(|| user.charge_overflow(MIB)));
            assert_eq!((in_memory.len(), on_disk.len()), (256, 4096));
            (in_memory, on_disk)
        });
    }

    #[test]
    fn a_user_who_hoards_descriptors_leaves_room_for_others_and_many_users_for_root() {
        let users = Users::new(false, 0);
        let hoard =
            |uid| Vec::from_iter(std::iter::from_fn(|| users.get(uid).charge_handle().ok()));
        let hoards = Vec::from_iter((1..=SHARES as u32).map(hoard));
        assert!(hoards.iter().all(|hoard| hoard.len() == HANDLES));
        assert!(users.get(1000).charge_handle().is_err() && users.get(0).charge_handle().is_ok());
    }
}

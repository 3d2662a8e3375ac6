//! Sends what an open file's state asks for, and has calls wait for that state. All of a session's handles on
//! the file share one [`OpenInode`].
//!
//! Locks are taken in this order: the `gate`, the turn of `data`, the table of open files, `state`, and the
//! state of `data`. Nothing that waits for another client is done with any of them held.

mod commits;
mod dropping;
mod instants;
mod link;
mod locking;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use shoal_file_data::FileData;
use shoal_proto::lock::WHOLE_FILE;
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Attr, FileId};
use tokio::sync::{Notify, OnceCell, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use self::dropping::UnloggedLosses;
pub use self::link::{AtRest, ShardLink};
pub use self::locking::Span;
use super::allowance::Tallies;
use super::latest::Latest;
use super::locker::Locker;
use super::loss::LossHistory;
use super::permit::Permit;
use super::state::{Activity, FileState};
use super::write_lock::HeldBytes;
use crate::connection::Connection;

/// All the shares that a gate has.
pub const ALONE: u32 = u32::MAX >> 3;
/// What all of a session's open files share.
pub struct Common {
    pub connection: Arc<Connection>,
    pub latest: Mutex<Latest>,
    pub unlogged_losses: UnloggedLosses,
    pub tallies: Tallies,
    /// How many writes have begun.
    pub writes: AtomicU64,
}

impl Common {
    pub fn new(connection: Arc<Connection>) -> Arc<Self> {
        let (latest, unlogged_losses, tallies, writes) = Default::default();
        Arc::new(Self { connection, latest, unlogged_losses, tallies, writes })
    }
}

pub struct OpenInode {
    pub file: FileId,
    pub data: FileData,
    pub state: Mutex<FileState>,
    pub locks: Arc<Locker>,
    pub losses: Arc<LossHistory>,
    /// The latest version that mappers are being told of, and whether they have been.
    pub announced: Mutex<(u64, Arc<OnceCell<()>>)>,
    common: Arc<Common>,
    /// The version at the first open.
    first_version: u64,
    /// Counts the writes that the end of the session has taken.
    ending: Once,
    /// A write has a share of this from its look at the write lock until its bytes are in `data`.
    /// Whoever gives up any of the lock has it alone, or a write could slip in after the commit. So
    /// has an append, lest the end of the file move under it.
    gate: Semaphore,
    /// Told when `state` has changed in a way that somebody may wait for.
    changed: Notify,
}

/// Ends an activity when it is dropped.
pub struct UnderWay<'a>(&'a OpenInode, Activity);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.end(self.1);
    }
}

/// What every kind of call needs.
impl OpenInode {
    pub fn new(
        common: &Arc<Common>,
        attr: &Attr,
        held: HeldBytes,
        losses: Arc<LossHistory>,
    ) -> Self {
        losses.foreign.lock().add_own_session(common.connection.session.id());
        Self {
            file: attr.file,
            data: FileData::new(&common.connection.data, attr, None),
            state: Mutex::new(FileState::new(held, common.tallies.new_allowance(&attr.access))),
            locks: Locker::new(common.connection.clone(), attr.file),
            losses,
            announced: Mutex::new((attr.version, Arc::new(().into()))),
            common: common.clone(),
            first_version: attr.version,
            ending: Once::new(),
            gate: Semaphore::new(ALONE as usize),
            changed: Notify::new(),
        }
    }

    pub fn connection(&self) -> &Connection {
        &self.common.connection
    }

    pub fn link<'a>(&'a self, permit: &'a Permit) -> ShardLink<'a> {
        ShardLink::new(&self.common, Some(self), permit)
    }

    /// That of a handle that is open to write, if there is one.
    pub fn writer(&self) -> Option<Permit> {
        self.state.lock().permit().cloned()
    }

    pub fn is_sole_writer(&self) -> bool {
        self.state.lock().write_lock.covers(&WHOLE_FILE)
    }

    pub fn own_end(&self) -> Option<u64> {
        let is_own = self.is_sole_writer() && *self.data.versions().start() <= self.first_version;
        is_own.then(|| self.data.size())
    }

    pub async fn enter(&self, shares: u32) -> SemaphorePermit<'_> {
        self.gate.acquire_many(shares).await.expect("a gate is never closed")
    }

    pub fn end(&self, activity: Activity) {
        self.state.lock().end(activity);
        self.changed.notify_waiters();
    }

    pub async fn until(&self, holds: impl Fn(&FileState) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }

    /// Not for long: a reply may have been lost, or its request be waiting for what we do next.
    async fn briefly_until(&self, holds: impl Fn(&FileState) -> bool) {
        let _ = timeout(RESEND_PERIOD, self.until(holds)).await;
    }
}

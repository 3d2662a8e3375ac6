//! Sets a session's `flock` and `fcntl` locks on one file: by itself under a delegation, and else at the shard.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::lock::{Delegation, FileLock, Generation, HeldLock, LockMode, Releases};
use shoal_proto::meta::{Answer, Change, Query};
use shoal_proto::timeouts::{FENCE_LEASE, LEASE};
use shoal_proto::{Caller, Errno, FileId, Time, mark};
use tokio::sync::{Notify, RwLock, RwLockWriteGuard};
use tokio::time::{sleep, timeout};

use super::delegation::{Authority, IDLE, Route};
use super::held::{HandleId, HeldLocks, Hold, Turn};
use crate::connection::{Connection, errno, unpack};

pub struct Locker {
    pub held: HeldLocks,
    connection: Arc<Connection>,
    file: FileId,
    /// Taken before the table of `held`, which changes only with this while there is a delegation.
    authority: Mutex<Authority>,
    /// A call has a share of this, after its owner's turn. Whoever asks for a delegation or returns it has it alone.
    /// The shard may make those who have no delegation wait for other sessions, so no recall waits for them.
    transition: RwLock<()>,
    /// Told when the delegation ends, or a lock under it changes.
    changed: Notify,
}

/// The sole right to ask for the delegation, or to return it.
type Alone<'a> = RwLockWriteGuard<'a, ()>;

/// Who makes a lock call.
#[derive(Clone, Copy)]
pub struct Asker<'a> {
    pub caller: &'a Caller,
    pub handle: HandleId,
    /// Otherwise it ends the locks of a handle that is closed, and nobody would hear of an eviction.
    pub is_awaited: bool,
}

impl Locker {
    pub fn new(connection: Arc<Connection>, file: FileId) -> Arc<Self> {
        let held = HeldLocks::new(connection.clone(), file);
        let (authority, transition, changed) = Default::default();
        Arc::new(Self { held, connection, file, authority, transition, changed })
    }

    /// Takes, changes or ends a lock of the owner whose `turn` it is.
    pub async fn set(
        self: &Arc<Self>,
        asker: Asker<'_>,
        turn: &Turn<'_>,
        lock: FileLock,
    ) -> Result<(), Errno> {
        loop {
            let share = self.transition.read().await;
            match self.route(lock) {
                Route::Local => match self.set_here(asker, turn, lock).await.transpose() {
                    Some(outcome) => return outcome,
                    None => drop(share),
                },
                Route::Shard => return Box::pin(self.set_at_shard(asker, turn, lock)).await,
                Route::Ask | Route::HandBack => drop(share),
            }
            if let Some(outcome) = Box::pin(self.negotiate(asker, turn, lock)).await.transpose() {
                return outcome;
            }
        }
    }

    fn route(&self, lock: FileLock) -> Route {
        let (authority, session) = (self.authority.lock(), &self.connection.session);
        if session.is_ended() {
            return Route::Shard;
        }
        authority.route(self.connection.now(), lock, self.held.count())
    }

    /// `None` if other calls have filled the delegation meanwhile. With more locks it could never be returned.
    async fn set_here(
        self: &Arc<Self>,
        asker: Asker<'_>,
        turn: &Turn<'_>,
        lock: FileLock,
    ) -> Result<Option<()>, Errno> {
        let now = self.connection.now();
        let is_kept = self.authority.lock().is_kept(now) && !self.connection.is_challenged();
        if asker.is_awaited && !is_kept {
            let kept =
                Box::pin(self.connection.query(self.file.shard(), asker.caller, Query::KeepLocks));
            match kept.await {
                Ok(_) => self.authority.lock().on_kept(now),
                // The session has ended, and the shard's way tells of that.
                Err(_) => return Box::pin(self.set_at_shard(asker, turn, lock)).await.map(Some),
            }
        }
        let mut authority = self.authority.lock();
        if authority.route(now, lock, self.held.count()) == Route::HandBack {
            return Ok(None);
        }
        if let Some(delegation) = authority.on_use(self.connection.now()) {
            self.connection.runtime.spawn(self.clone().return_when_idle(delegation));
        }
        if self.held.conflict(lock).is_some() {
            return Err(Errno::WouldBlock);
        }
        mark!("a client decided a file lock under its delegation");
        record(asker, turn, lock);
        self.changed.notify_waiters();
        Ok(Some(()))
    }

    async fn set_at_shard(
        &self,
        asker: Asker<'_>,
        turn: &Turn<'_>,
        lock: FileLock,
    ) -> Result<(), Errno> {
        let change = Change::Lock { file: self.file, lock };
        if lock.mode != LockMode::Unlocked {
            return self.change(asker.caller, change).await.map(|_| record(asker, turn, lock));
        }
        let (range, session) = (lock.first..=lock.last, &self.connection.session);
        if session.is_ended() {
            turn.forfeit(&range);
        }
        let held = turn.remove(range);
        let result = self.change(asker.caller, change).await;
        if result.is_err() && !session.is_ended() {
            held.into_iter().for_each(|(range, hold)| turn.insert(range, hold));
        }
        result.map(drop)
    }

    /// Gets or returns the delegation, for the sake of `lock`. `Some` if that has set the lock too.
    async fn negotiate(
        self: &Arc<Self>,
        asker: Asker<'_>,
        turn: &Turn<'_>,
        lock: FileLock,
    ) -> Result<Option<()>, Errno> {
        let alone = self.transition.write().await;
        match self.route(lock) {
            Route::Local | Route::Shard => return Ok(None),
            Route::HandBack => return self.hand_back_for_call(&alone).await,
            Route::Ask => {}
        }
        let (generation, or_else) = (self.connection.new_generation(), Some(lock));
        let delegation = Delegation::for_lock(generation, lock);
        self.authority.lock().on_asking(generation);
        let sent = self.connection.now();
        let answer =
            self.change(asker.caller, Change::Delegate { file: self.file, delegation, or_else });
        let answer = answer.await;
        if let Ok(Answer::Delegated(_)) = answer {
            self.on_granted(delegation, sent + FENCE_LEASE);
            // Before any recall, or nodes that contend could pass the delegation round without using it.
            return self.set_here(asker, turn, lock).await;
        }
        self.authority.lock().on_refused(self.connection.now());
        answer.map(|_| record(asker, turn, lock)).map(Some)
    }

    /// If the session has ended, the call goes on the shard's way, which tells of that.
    async fn hand_back_for_call(&self, alone: &Alone<'_>) -> Result<Option<()>, Errno> {
        match self.hand_back(alone, false).await {
            Err(errno) if !self.connection.session.is_ended() => Err(errno),
            _ => Ok(None),
        }
    }

    /// A lock that stands in the way of `lock`. With `wait`, not before a change or a second has passed.
    pub async fn conflict(
        &self,
        caller: &Caller,
        lock: FileLock,
        wait: bool,
    ) -> Result<Option<HeldLock>, Errno> {
        let changed = self.changed.notified();
        let (local, is_covered) = {
            let authority = self.authority.lock();
            let delegation = authority.delegation();
            let is_kept = authority.is_kept(self.connection.now());
            (
                delegation.and_then(|_| self.held.conflict(lock)),
                is_kept && delegation.is_some_and(|it| it.covers(lock)),
            )
        };
        if local.is_some() && wait {
            let _or_it_is_looked_at_again = timeout(LEASE, changed).await;
        }
        if local.is_some() || is_covered {
            return Ok(local.map(|lock| HeldLock { session: self.connection.session.id(), lock }));
        }
        let query = Query::TestLock { file: self.file, lock, wait };
        let answer = self.connection.query(self.file.shard(), caller, query).await;
        unpack!(answer.map_err(errno)?, Conflict(holder) => holder)
    }

    async fn change(&self, caller: &Caller, change: Change) -> Result<Answer, Errno> {
        self.connection.change(self.file.shard(), caller, &change).await.map_err(errno)
    }
}

fn record(asker: Asker<'_>, turn: &Turn<'_>, FileLock { mode, pid, first, last, .. }: FileLock) {
    match mode {
        LockMode::Unlocked => drop(turn.remove(first..=last)),
        _ => turn.insert(first..=last, Hold { handle: asker.handle, mode, pid }),
    }
}

/// The beginning and the end of a delegation.
impl Locker {
    pub fn on_granted(&self, delegation: Delegation, kept_until: Time) {
        self.authority.lock().on_granted(delegation, kept_until);
    }

    /// Lets a commit return the delegation, if no lock is held under it but through the handle that is `closing`.
    pub fn begin_return(&self, closing: Option<HandleId>) -> Option<Return<'_>> {
        let _alone = self.transition.try_write().ok()?;
        let generation =
            self.held.is_only_through(closing).then(|| self.authority.lock().begin_leaving())??;
        Some(Return { locker: self, generation, is_carried: false, _alone })
    }

    /// Returns false if the session has no such delegation, and will get none.
    pub fn on_recall(self: &Arc<Self>, generation: Generation, is_wanted: bool) -> bool {
        let may_have = self.authority.lock().may_have(generation);
        if may_have && is_wanted {
            let locker = self.clone();
            self.connection.runtime.spawn(async move {
                let alone = locker.transition.write().await;
                locker.authority.lock().on_refused(locker.connection.now());
                let _recalled_again = locker.hand_back(&alone, false).await;
            });
        }
        may_have
    }

    /// Has the shard learn of the locks that are held under the delegation, without waiting for that. If this client
    /// dies with its writes, the next holder of such a lock then knows that it has taken the file over.
    pub fn disclose(self: &Arc<Self>) {
        if self.authority.lock().delegation().is_some() && self.held.count() > 0 {
            let locker = self.clone();
            self.connection.runtime.spawn(async move {
                let alone = locker.transition.write().await;
                let _or_a_sync_tells_of_the_loss = locker.hand_back(&alone, false).await;
            });
        }
    }

    /// For a close that promises that its locks are free, whatever becomes of this client.
    pub async fn return_if_unlocked(&self) -> Result<(), Errno> {
        let is_due = || self.authority.lock().is_used() && self.held.count() == 0;
        if !is_due() {
            return Ok(());
        }
        let alone = self.transition.write().await;
        if is_due() { Box::pin(self.hand_back(&alone, true)).await } else { Ok(()) }
    }

    /// Ends a delegation under which no lock was ever taken, and leaves it to the caller to tell the shard.
    pub fn end_unused(&self) -> Option<Generation> {
        let _alone = self.transition.try_write().ok()?;
        let mut authority = self.authority.lock();
        if authority.is_used() { None } else { authority.end() }
    }

    /// For when no lock is left under the delegation. The shard is told if `must_tell`.
    pub fn end_delegation(&self, must_tell: bool) {
        let Some(generation) = self.authority.lock().end() else { return };
        self.changed.notify_waiters();
        if must_tell {
            let returned = Releases::Delegations(vec![(self.file, generation)]);
            self.connection.session.release(self.file.shard(), returned);
        }
    }

    /// Gives the shard the locks. If there are none, it waits for the shard only if it `must_be_logged`.
    async fn hand_back(&self, _: &Alone<'_>, must_be_logged: bool) -> Result<(), Errno> {
        let Some(generation) = self.authority.lock().begin_leaving() else { return Ok(()) };
        let locks = self.held.all();
        let is_request = must_be_logged || !locks.is_empty();
        if is_request {
            let change = Change::Undelegate { file: self.file, generation, locks };
            // Its locks can still be ended here, which makes the room that the shard lacks.
            let refused = |errno: &Errno| self.authority.lock().stay_if(*errno == Errno::NoLocks);
            self.change(&Caller::root(), change).await.inspect_err(refused)?;
        }
        self.end_delegation(!is_request);
        Ok(())
    }

    /// A lock on all of the file keeps others out as the delegation does, so it keeps the delegation.
    async fn return_when_idle(self: Arc<Self>, delegation: Delegation) {
        loop {
            let changed = self.changed.notified();
            let idle_at = {
                let authority = self.authority.lock();
                authority.idle_at().filter(|_| authority.delegation() == Some(delegation))
            };
            let Some(idle_at) = idle_at else { return };
            let now = self.connection.now();
            if self.held.has_whole_file(delegation.mode()) {
                changed.await;
            } else if now < idle_at {
                sleep(idle_at - now).await;
            } else {
                let alone = self.transition.write().await;
                let is_idle = self.authority.lock().idle_at() == Some(idle_at);
                if is_idle && Box::pin(self.hand_back(&alone, true)).await.is_err() {
                    drop(alone);
                    if self.connection.session.is_ended() {
                        return;
                    }
                    sleep(IDLE).await;
                }
            }
        }
    }
}

/// Ends the delegation and its locks when it is dropped. Until then they stand, as the commit may not have landed.
pub struct Return<'a> {
    locker: &'a Locker,
    pub generation: Generation,
    /// The shard has logged it.
    pub is_carried: bool,
    _alone: Alone<'a>,
}

impl Drop for Return<'_> {
    fn drop(&mut self) {
        self.locker.held.clear();
        self.locker.end_delegation(!self.is_carried);
    }
}

//! One session's requests, and the cache that their replies fill. It knows no open file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use shoal_file_data::Data;
use shoal_proto::level::Level;
use shoal_proto::lock::{Challenge, Generation, Releases};
use shoal_proto::meta::{Answer, Change, Found, Query, Refusal};
use shoal_proto::timeouts::{DOWN_AFTER, STUCK_CLIENT_LIMIT};
use shoal_proto::{Caller, Errno, FileId, Name, ShardId, Time};
use shoal_session::{Outcome, Session};
use tokio::runtime::Handle;

use crate::Meter;
use crate::cache::{Cache, Topic};

/// Room for the names and inodes of a whole checkpoint, in about 300 MiB if it is ever filled.
const CACHE_CAPACITY: usize = 1 << 20;

/// Takes an [`Answer`] apart. One of the wrong kind is an I/O error, not a reason to panic.
macro_rules! unpack {
    ($answer:expr, $variant:ident $fields:tt => $value:expr) => {
        match $answer {
            shoal_proto::meta::Answer::$variant $fields => Ok($value),
            _ => Err(shoal_proto::Errno::Io),
        }
    };
}
pub(crate) use unpack;

/// What a program is told. `EIO` for an eviction leaves open whether a change was applied.
pub fn errno(refusal: Refusal) -> Errno {
    match refusal {
        Refusal::Errno(errno) => errno,
        _ => Errno::Io,
    }
}

pub struct Connection {
    pub session: Session,
    pub runtime: Handle,
    pub data: Data,
    /// How many changes have had their answer.
    pub changes_answered: AtomicU64,
    meter: Arc<Meter>,
    last_generation: AtomicU64,
    guards: Mutex<Guards>,
    /// Taken after the locks of any open file.
    cache: Mutex<Cache>,
}

/// The session's `flock` and `fcntl` locks, as far as they may guard its changes of other files.
#[derive(Default)]
struct Guards {
    /// For each shard, the number of [`LockInUse`]s.
    in_use: BTreeMap<ShardId, usize>,
    /// How many of them are held.
    held: usize,
    /// The shards whose challenges are being met.
    challengers: BTreeSet<ShardId>,
    /// Until then some shard may take our word that we have all our file locks.
    challenged_until: Time,
}

/// Lives while the session holds a file lock on a shard, or asks for one.
pub struct LockInUse {
    connection: Arc<Connection>,
    shard: ShardId,
    is_held: bool,
}

impl LockInUse {
    pub fn set_held(&mut self, is_held: bool) {
        let was_held = std::mem::replace(&mut self.is_held, is_held);
        let held = &mut self.connection.guards.lock().held;
        *held = *held + usize::from(is_held) - usize::from(was_held);
    }
}

impl Drop for LockInUse {
    fn drop(&mut self) {
        self.set_held(false);
        let in_use = &mut self.connection.guards.lock().in_use;
        in_use.entry(self.shard).and_modify(|count| *count -= 1);
        in_use.retain(|_, count| *count > 0);
    }
}

impl Connection {
    pub fn new(session: Session, runtime: Handle, data: Data, meter: Arc<Meter>) -> Arc<Self> {
        let cache = Mutex::new(Cache::new(session.map().name_key, CACHE_CAPACITY));
        let (changes_answered, last_generation, guards) = Default::default();
        Arc::new(Self {
            session,
            runtime,
            data,
            meter,
            changes_answered,
            last_generation,
            guards,
            cache,
        })
    }

    pub fn now(&self) -> Time {
        self.session.env().now()
    }

    /// The calls of a session that has ended wait for the next one.
    pub fn longest_wait(&self) -> Duration {
        if self.session.is_ended() { Duration::MAX } else { self.session.longest_wait() }
    }

    pub fn is_stalled(&self) -> bool {
        self.longest_wait() >= STUCK_CLIENT_LIMIT
    }

    pub fn with_cache<T>(&self, act: impl FnOnce(&mut Cache, Time) -> T) -> T {
        let mut cache = self.cache.lock();
        let result = act(&mut cache, self.now());
        while let Some((shard, releases)) = cache.poll_release() {
            self.session.release(shard, Releases::CacheLocks(releases));
        }
        result
    }

    /// Sends at once.
    pub fn query<'a>(
        &'a self,
        shard: ShardId,
        caller: &Caller,
        query: Query,
    ) -> impl Future<Output = Result<Answer, Refusal>> + use<'a> {
        let topic = Topic::of_query(&query);
        self.meter.count_request(caller);
        let released = self.with_cache(|cache, now| {
            cache.prepare_request(now, shard);
            cache.take_releases(shard)
        });
        self.learn(shard, topic, false, self.session.query(shard, caller.clone(), released, query))
    }

    /// Once sent, the change goes on if the future is dropped.
    ///
    /// A shard that is cut off from the managers may not hear of our eviction, while our file locks
    /// on other shards pass to new holders. So what those locks may guard needs the session's lease.
    pub async fn change(
        &self,
        shard: ShardId,
        caller: &Caller,
        change: &Change,
    ) -> Result<Answer, Refusal> {
        if change.is_about_locks() {
            if self.is_challenged() {
                Box::pin(self.query(shard, caller, Query::KeepLocks)).await?;
            }
        } else if !self.session.has_lease() && self.guards.lock().held > 0 {
            Box::pin(self.session.await_lease()).await?;
        }
        let topic = Topic::of_change(change);
        self.meter.count_request(caller);
        let released = self.with_cache(|cache, now| {
            cache.make_way_for(change);
            cache.prepare_request(now, shard);
            let released = cache.take_releases(shard);
            if self.session.map().has_level(Level::SIX) {
                while let Some((other, locks)) = cache.poll_release() {
                    self.session.release(shard, Releases::Onward(other, locks));
                }
            }
            released
        });
        let outcome = self.session.change(shard, caller.clone(), released, change.clone());
        let result = self.learn(shard, topic, true, outcome).await;
        self.changes_answered.fetch_add(1, Relaxed);
        result
    }

    /// What the cache knows of a name.
    pub fn look_up(&self, dir: FileId, name: &Name) -> Option<Found> {
        self.use_cache(|cache, now| cache.lookup(now, dir, name))
    }

    /// Leases are renewed only from here, so an idle client sends nothing.
    pub fn use_cache<T>(&self, act: impl FnOnce(&mut Cache, Time) -> T) -> T {
        let (found, due) =
            self.with_cache(|cache, now| (act(cache, now), cache.begin_renewal(now)));
        if !due.is_empty() {
            self.session.renew(&due);
        }
        found
    }

    /// The caller gets the answer itself, not what the cache makes of it, and so finishes even if
    /// the lease has lapsed on the way.
    async fn learn(
        &self,
        shard: ShardId,
        topic: Topic,
        is_change: bool,
        outcome: impl Future<Output = Outcome>,
    ) -> Result<Answer, Refusal> {
        let Outcome { result, grant, sent } = outcome.await;
        if let Some(told) = result.as_ref().ok().and_then(|it| it.time_of_open(is_change)) {
            self.data.hear_time(told, sent);
        }
        let grant = grant.map(|grant| (grant, sent));
        self.with_cache(|cache, now| {
            // A lock may guard files on a shard that has not heard of its last holder's eviction.
            if let Ok(Answer::Barrier(it) | Answer::Delegated(it)) = result
                && self.session.raise_barrier(it)
            {
                cache.distrust(now);
            }
            cache.handle_reply(now, shard, &topic, &result, grant)
        });
        result
    }

    /// Later than every generation that any file has had, as a writer or as a delegate.
    pub fn new_generation(&self) -> Generation {
        Generation(self.last_generation.fetch_add(1, Relaxed) + 1)
    }

    pub fn use_lock(self: &Arc<Self>, shard: ShardId) -> LockInUse {
        *self.guards.lock().in_use.entry(shard).or_default() += 1;
        LockInUse { connection: self.clone(), shard, is_held: false }
    }

    /// Whether a new file lock needs its shard's promise to keep it, as the older ones have got.
    pub fn is_challenged(&self) -> bool {
        self.now() < self.guards.lock().challenged_until
    }

    /// Has the shards of the session's file locks promise to keep them, and then tells `shard` so.
    pub async fn meet_challenge(self: Arc<Self>, shard: ShardId, challenge: Challenge) {
        let locked = {
            let guards = &mut *self.guards.lock();
            // Challenges are repeated, and a shard of our locks may be away for long.
            if !guards.challengers.insert(shard) {
                return;
            }
            guards.challenged_until = self.now() + DOWN_AFTER;
            Vec::from_iter(guards.in_use.keys().copied())
        };
        let keep = |shard| self.query(shard, &Caller::root(), Query::KeepLocks);
        let is_kept = try_join_all(locked.into_iter().map(keep)).await.is_ok();
        self.guards.lock().challengers.remove(&shard);
        if is_kept {
            self.session.release(shard, Releases::ChallengeMet(challenge));
        }
    }
}

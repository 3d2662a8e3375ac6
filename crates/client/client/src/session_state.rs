//! All that lasts as long as one session, and the driver between that session and its cache.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use shoal_file_data::Data;
use shoal_proto::lock::{Challenge, Recall, Releases, Renewed, UseMode};
use shoal_proto::meta::{Answer, Change, Found, Query, Refusal};
use shoal_proto::timeouts::DOWN_AFTER;
use shoal_proto::{Caller, FileId, Name, ShardId, Time};
use shoal_rpc::Endpoint;
use shoal_session::{Notice, Notices, OpenError, Outcome, Session};
use tokio::runtime::Handle;
use tokio::sync::broadcast;

use crate::cache::{Cache, Topic};
use crate::file::{Losses, OpenFiles};
use crate::watch::Watchers;
use crate::{Client, Options, Shared};

/// Room for the names and inodes of a whole checkpoint, in about 300 MiB if it is ever filled.
const CACHE_CAPACITY: usize = 1 << 20;
/// A mapper that is so many calls behind takes one of them for its own.
const CALLS: usize = 16;

/// An eviction ends locks, capabilities and unflushed writes together, by leaving this behind.
pub struct SessionState {
    pub session: Session,
    pub runtime: Handle,
    pub data: Data,
    pub files: OpenFiles,
    /// The files whose mappers are called.
    pub announced: broadcast::Sender<FileId>,
    pub watchers: Watchers,
    /// How many changes have had their answer.
    pub changes_answered: AtomicU64,
    /// Who answers a census, and the recall of a use.
    pub(crate) client: OnceLock<Weak<Shared>>,
    /// How many changes each shard has been sent whose callers have not seen them through.
    pub unsettled: Mutex<BTreeMap<ShardId, usize>>,
    /// The shards whose challenges are being met.
    challengers: Mutex<BTreeSet<ShardId>>,
    /// Until then some shard may take our word that we have all our file locks.
    challenged_until: Mutex<Time>,
    /// Taken after the locks of `files`.
    cache: Mutex<Cache>,
}

impl SessionState {
    pub async fn begin(
        runtime: &Handle,
        endpoint: &Endpoint,
        options: Options,
        losses: Arc<Losses>,
    ) -> Result<Arc<Self>, OpenError> {
        let (session, notices) = Session::open(endpoint, options.session).await?;
        let session_state = Arc::new(Self {
            runtime: runtime.clone(),
            data: Data::new(session.clone(), options.data, options.pool.unwrap_or(runtime.clone())),
            files: OpenFiles::new(losses),
            announced: broadcast::Sender::new(CALLS),
            watchers: Watchers::default(),
            changes_answered: AtomicU64::default(),
            client: OnceLock::new(),
            unsettled: Mutex::default(),
            challengers: Mutex::default(),
            challenged_until: Mutex::default(),
            cache: Mutex::new(Cache::new(session.map().name_key, CACHE_CAPACITY)),
            session,
        });
        runtime.spawn(heed_notices(Arc::downgrade(&session_state), notices));
        Ok(session_state)
    }

    pub fn now(&self) -> Time {
        self.session.env().now()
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
        let released = self.with_cache(|cache, _| cache.take_releases(shard));
        self.learn(shard, topic, self.session.query(shard, caller.clone(), released, query))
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
        let may_be_guarded = || !matches!(change, Change::Lock { .. }) && self.files.has_locks();
        if !self.session.has_lease() && may_be_guarded() {
            Box::pin(self.session.await_lease()).await?;
        }
        if matches!(change, Change::Lock { .. }) && self.now() < *self.challenged_until.lock() {
            Box::pin(self.query(shard, caller, Query::KeepLocks)).await?;
        }
        let topic = Topic::of_change(change);
        let released = self.with_cache(|cache, _| {
            cache.make_way_for(change);
            cache.take_releases(shard)
        });
        let outcome = self.session.change(shard, caller.clone(), released, change.clone());
        let result = self.learn(shard, topic, outcome).await;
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
        outcome: impl Future<Output = Outcome>,
    ) -> Result<Answer, Refusal> {
        let Outcome { result, grant, sent } = outcome.await;
        let grant = grant.map(|grant| (grant, sent));
        self.with_cache(|cache, now| {
            // A lock may guard files on a shard that has not heard of its last holder's eviction.
            if matches!(result, Ok(Answer::Barrier(it)) if self.session.raise_barrier(it)) {
                cache.distrust(now);
            }
            cache.handle_reply(now, shard, &topic, &result, grant)
        });
        result
    }

    async fn meet_challenge(self: Arc<Self>, shard: ShardId, challenge: Challenge) {
        // They are repeated, and a shard of our locks may be away for long.
        if !self.challengers.lock().insert(shard) {
            return;
        }
        *self.challenged_until.lock() = self.now() + DOWN_AFTER;
        let keep = |shard| self.query(shard, &Caller::root(), Query::KeepLocks);
        let kept = try_join_all(self.files.shards_with_locks().into_iter().map(keep));
        let is_kept = kept.await.is_ok();
        self.challengers.lock().remove(&shard);
        if is_kept {
            self.session.release(shard, Releases::ChallengeMet(challenge));
        }
    }

    fn owner(&self) -> Option<Client> {
        self.client.get()?.upgrade().map(Client)
    }

    fn heed(self: &Arc<Self>, notice: Notice) {
        match notice {
            Notice::Recall(shard, Recall::Census(census)) => {
                if let Some(client) = self.owner() {
                    self.runtime.spawn(client.answer_census(shard, census));
                }
            }
            Notice::Recall(shard, Recall::Challenge(challenge)) => {
                self.runtime.spawn(self.clone().meet_challenge(shard, challenge));
            }
            Notice::Recall(shard, Recall::CacheLocks(mut locks)) => {
                self.with_cache(|cache, _| {
                    locks.iter().for_each(|it| cache.handle_recall(shard, *it))
                });
                let recalled = locks.len();
                locks.retain(|recall| !self.watchers.take(*recall));
                if locks.len() < recalled && !self.is_stalled() {
                    self.session.release(shard, Releases::Pending);
                }
                if !locks.is_empty() {
                    self.session.release(shard, Releases::CacheLocks(locks));
                }
            }
            Notice::Recall(shard, Recall::WriteLocks(locks)) => {
                self.files.answer(self, shard, locks)
            }
            Notice::Recall(_, Recall::Pages(file)) => {
                let _unless_busy = self.announced.send(file);
                self.owner().inspect(|client| client.disown_if_unused((file, UseMode::Map)));
            }
            Notice::Recall(_, Recall::Program(file, stamp)) => {
                self.owner().inspect(|client| client.answer_program_recall(file, stamp));
            }
            Notice::Recall(shard, Recall::Mapping(file, stamp)) => {
                let can_store = self.files.writers(file) > 0;
                self.session.release(shard, Releases::Mapping { file, stamp, can_store });
            }
            Notice::Renewed(renewed) => self.with_cache(|cache, _| {
                for Renewed { renewal, shard, grant } in renewed {
                    cache.renew(shard, &grant, Time(renewal.sent));
                }
            }),
        }
    }
}

async fn heed_notices(session_state: Weak<SessionState>, mut notices: Notices) {
    while let Some(notice) = notices.next().await
        && let Some(session_state) = session_state.upgrade()
    {
        session_state.heed(notice);
    }
}

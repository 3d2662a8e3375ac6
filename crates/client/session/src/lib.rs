//! A client's end of its session: calls to shards that take effect once, heartbeats, recalls and
//! the cluster map.
//!
//! The `retrier` decides, with the help of `calls`, `links` and `routes`; file data waits for
//! `credit`. The `driver` and the `keeper` give it connections and time.
//!
//! Servers have the managers' other callers here too: the [`Reporter`], with the [`Prober`] whose
//! findings it sends, and the [`ManagerProxy`].

mod calls;
mod credit;
mod driver;
mod gossip;
mod inspect;
mod keeper;
mod lease;
mod links;
mod managers;
mod opening;
mod outcome;
mod probe;
mod proxy;
mod reporter;
mod retrier;
mod routes;
mod suspicion;
mod trash;
mod uplink;
mod window;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use gossip::{Edition, Gossip};
pub use managers::{ManagerError, Managers};
pub use outcome::{Notice, Notices, Outcome};
pub use probe::Prober;
pub use proxy::ManagerProxy;
pub use reporter::{Progress, Reporter, Unanswered};
use shoal_config::{ClientConfig, NodeConfig, RoutePolicy};
use shoal_proto::level::NotServed;
use shoal_proto::lock::{Release, Releases};
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::{Change, Query, Refusal};
use shoal_proto::timeouts::CALL_TIMEOUT;
use shoal_proto::{Caller, Errno, NodeId, SessionId, ShardId, Time, manager};
use shoal_rpc::{Backoff, Endpoint, Env};
use tokio::sync::{Mutex, oneshot};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
pub use uplink::Uplink;

use crate::calls::{Ask, NewCall};
use crate::credit::{Account, TransferId};
use crate::driver::Shared;

/// How long a new session waits for its connections. It works without: calls then wait instead.
const CONNECT_LIMIT: Duration = Duration::from_secs(5);
/// How long a close tries. If it fails, the session is evicted in due course.
const CLOSE_LIMIT: Duration = Duration::from_secs(10);
/// Four pauses add up to several times what a relay's map may lag the managers'.
const MAP_POLLS: (usize, Backoff) =
    (4, Backoff::new(Duration::from_millis(150), Duration::from_millis(400)));

/// Where a session is opened, and how it sends.
#[derive(Clone, Debug)]
pub struct Options {
    pub managers: Vec<String>,
    pub route: RoutePolicy,
    /// What operators see this session as.
    pub name: String,
}

impl From<&ClientConfig> for Options {
    fn from(config: &ClientConfig) -> Self {
        let name = gethostname::gethostname().to_string_lossy().into_owned();
        Self { managers: config.managers.clone(), route: config.route, name }
    }
}

impl From<&NodeConfig> for Options {
    fn from(config: &NodeConfig) -> Self {
        let (managers, name) = (config.managers.clone(), config.name.clone());
        Self { managers, route: RoutePolicy::Relay, name }
    }
}

/// Why there is no session.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Level(#[from] NotServed),
    #[error(transparent)]
    Keys(#[from] shoal_config::Error),
    #[error(transparent)]
    Managers(#[from] ManagerError),
}

impl OpenError {
    /// Whether it may be only that the managers are away.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::Managers(error) if error.may_pass())
    }
}

/// Leave to move some file data. Other sessions may be waiting until it is dropped.
pub struct Credit(Arc<Shared>, TransferId);

impl Drop for Credit {
    fn drop(&mut self) {
        self.0.with_account(|account, _| account.end(self.1));
    }
}

/// Dropping the last clone without [`Self::close`] looks to the cluster like a crash.
#[derive(Clone)]
pub struct Session(Arc<Owner>);

struct Owner {
    shared: Arc<Shared>,
    /// Held by the one task that is asking for a newer map.
    refreshing: Mutex<()>,
    /// Drawn when they are first needed, and again once they have failed.
    proxies: parking_lot::Mutex<Option<Managers>>,
    _keeper: AbortOnDropHandle<()>,
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.shared.end();
    }
}

impl Session {
    /// Opens a process's only session. One with many should share an [`Endpoint`] among them.
    pub async fn connect(config: &ClientConfig) -> Result<(Self, Notices), OpenError> {
        Self::open(&Endpoint::for_client(config)?, config.into()).await
    }

    pub async fn open(endpoint: &Endpoint, options: Options) -> Result<(Self, Notices), OpenError> {
        let answer = Box::pin(opening::apply(endpoint, &options.managers, options.name)).await?;
        let manager::Answer::Session { id, secret, map } = answer else {
            return Err(ManagerError::Unexpected.into());
        };
        map.level.check_served()?;
        let endpoint = endpoint.with_session(id, secret);
        let managers = Managers::new(&endpoint, options.managers);
        let (shared, notices) = Shared::start(id, endpoint, managers, options.route, map)
            .ok_or(ManagerError::Unexpected)?;
        let keeper = AbortOnDropHandle::new(tokio::spawn(keeper::run(shared.clone())));
        let (refreshing, proxies) = Default::default();
        let session = Self(Arc::new(Owner { shared, refreshing, proxies, _keeper: keeper }));
        let _ = timeout(CONNECT_LIMIT, session.0.shared.connected()).await;
        Ok((session, notices))
    }

    /// The request is sent at once, and seen through, whatever becomes of the future.
    pub fn query(
        &self,
        shard: ShardId,
        caller: Caller,
        released: Vec<Release>,
        query: Query,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        self.call(NewCall { shard, caller, released, ask: Ask::Query(query) })
    }

    /// As [`Self::query`]. The change is applied at most once.
    pub fn change(
        &self,
        shard: ShardId,
        caller: Caller,
        released: Vec<Release>,
        change: Change,
    ) -> impl Future<Output = Outcome> + Send + use<> {
        self.call(NewCall { shard, caller, released, ask: Ask::Change(change) })
    }

    /// Renews leases that have a while to run. That is slow, and one message however many they are.
    /// The answers, if any, come as a [`Notice`].
    pub fn renew(&self, shards: &[ShardId]) {
        self.0.shared.with(|retrier, now| retrier.renew(now, shards));
    }

    fn call(&self, new_call: NewCall) -> impl Future<Output = Outcome> + Send + use<> {
        let (waiter, outcome) = oneshot::channel();
        self.0.shared.with(|retrier, now| retrier.begin(now, new_call, waiter));
        // The end of a session drops its waiters.
        let ended =
            |_| Outcome { result: Err(Refusal::Evicted), grant: None, sent: Time::default() };
        async move { outcome.await.unwrap_or_else(ended) }
    }

    /// To be awaited before file data is sent or fetched. `None`, at once, unless many sessions
    /// have data to move.
    pub async fn await_credit(&self, bytes: u64) -> Option<Credit> {
        let shared = &self.0.shared;
        let (transfer, admitted) =
            shared.with_account(|account, now| account.begin(now, bytes))??;
        let credit = Credit(shared.clone(), transfer);
        let _ = admitted.await;
        Some(credit)
    }

    /// Tells of an object server that did not answer. It may be the network that is full, so the
    /// next transfer asks for credit.
    pub fn suspect_congestion(&self) {
        self.0.shared.with_account(|account, _| account.suspect_congestion());
    }

    /// Lets file data go without credit for a while, because a recall waits for it.
    pub fn hurry(&self) {
        self.0.shared.with_account(Account::exempt);
    }

    /// From now on only shards that have logged this version of the fences serve the session.
    /// Returns whether that is new.
    pub fn raise_barrier(&self, barrier: u64) -> bool {
        self.0.shared.with(|retrier, _| retrier.raise_barrier(barrier)) == Some(true)
    }

    /// Gives locks back. If this is lost, the shard calls for them again.
    pub fn release(&self, shard: ShardId, releases: Releases) {
        self.0.shared.with(|retrier, _| retrier.release(shard, &releases));
    }

    /// Sends a heartbeat out of turn. A relay that has died without a sound is found out only by
    /// speaking to it, and until then no recall arrives.
    pub fn check_relay(&self) {
        self.0.shared.with(|retrier, now| retrier.send_heartbeat(now));
    }

    pub fn id(&self) -> SessionId {
        self.0.shared.id
    }

    /// Its connections are this session's.
    pub fn endpoint(&self) -> &Endpoint {
        &self.0.shared.endpoint
    }

    pub fn env(&self) -> &Env {
        self.endpoint().env()
    }

    /// For operators' questions. What all clients may ask at once goes to [`Self::ask_proxy`].
    pub fn managers(&self) -> &Managers {
        let managers = &self.0.shared.managers;
        managers.follow(&self.map());
        managers
    }

    pub async fn ask_proxy(
        &self,
        limit: Duration,
        request: &manager::Request,
    ) -> Result<manager::Answer, ManagerError> {
        let draw = || Managers::by_proxies(self.endpoint(), self.map().proxies());
        let proxies = self.0.proxies.lock().get_or_insert_with(draw).clone();
        proxies.call_within(limit, request).await.inspect_err(|_| *self.0.proxies.lock() = None)
    }

    /// It may be a heartbeat period old.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.0.shared.map.lock().clone()
    }

    /// A map of at least this epoch or, after about a second, the latest that could be had.
    pub async fn refresh_map(&self, epoch: u64) -> Arc<ClusterMap> {
        let ((polls, mut pauses), is_recent) = (MAP_POLLS, || self.map().epoch >= epoch);
        for _ in 0..polls {
            let asking = self.0.refreshing.try_lock();
            if asking.is_ok() && !is_recent() {
                self.0.shared.with(|retrier, now| retrier.send_heartbeat(now));
            }
            if timeout(pauses.next(self.env()), self.0.shared.until(is_recent)).await.is_ok() {
                break;
            }
        }
        self.map()
    }

    /// The managers' map, unless they are silent for all of `patience`.
    pub async fn latest_map(&self, patience: Duration) -> Option<Arc<ClusterMap>> {
        let request = manager::Request::Map { known: self.map().epoch };
        let answer = self.managers().call_within(patience, &request).await.ok()?;
        if let manager::Answer::Update(update) = answer {
            self.0.shared.update_map(&update);
        }
        Some(self.map())
    }

    /// Whether it is closed or evicted. True before any outcome says so.
    pub fn is_ended(&self) -> bool {
        self.0.shared.ended.is_cancelled()
    }

    /// Whether the servers take root for nobody. Whoever answers for them from a cache must too.
    pub fn is_root_squashed(&self) -> bool {
        self.0.shared.is_root_squashed.load(Relaxed)
    }

    pub async fn ended(&self) {
        self.0.shared.ended.cancelled().await;
    }

    /// Whether it has been vouched for so lately that it cannot have been evicted for its silence.
    pub fn has_lease(&self) -> bool {
        self.0.shared.lease.lock().holds(self.env().now())
    }

    /// For how long its oldest call has had no answer. A wait for a file lock does not count.
    pub fn longest_wait(&self) -> Duration {
        let wait = self.0.shared.with(|retrier, now| Some(now - retrier.waiting_since()?));
        wait.flatten().unwrap_or_default()
    }

    /// Waits for [`Self::has_lease`], as long as a call would for its answer.
    pub async fn await_lease(&self) -> Result<(), Refusal> {
        tokio::select! {
            biased;
            () = self.ended() => Err(Refusal::Evicted),
            () = self.0.shared.until(|| self.has_lease()) => Ok(()),
            () = sleep(CALL_TIMEOUT) => Err(Errno::TimedOut.into()),
        }
    }

    /// After a pause that may have had it evicted, waits a while to hear whether it has been.
    /// Unlike the lease, this needs no managers.
    pub async fn await_touch(&self) {
        let shared = &self.0.shared;
        let doubt = || shared.lease.lock().doubt(self.env().now());
        if let Some(limit) = doubt() {
            let heard = shared.ended.run_until_cancelled(shared.until(|| doubt().is_none()));
            let _goes_on_all_the_same = Box::pin(timeout(limit, heard)).await;
        }
    }

    /// How many messages have gone to metadata servers: requests, repeats, releases, heartbeats.
    pub fn sent(&self) -> u64 {
        self.0.shared.sent.load(Relaxed)
    }

    /// The metadata server that the session sends through, until it ends.
    pub fn relay(&self) -> Option<NodeId> {
        self.0.shared.with(|retrier, _| retrier.relay())
    }

    /// Ends the session, and with it every call that is still unanswered.
    pub async fn close(&self) {
        if self.is_ended() {
            return;
        }
        self.0.shared.end();
        let request = manager::Request::EndSession(self.id());
        if let Err(error) = self.ask_proxy(CLOSE_LIMIT, &request).await {
            tracing::debug!(session = %self.id(), %error, "left the session to be evicted");
        }
        *self.0.proxies.lock() = None;
    }
}

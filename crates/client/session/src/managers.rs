//! Calling whichever manager leads.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::manager::{Answer, Refusal, Reply, Request};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::timeouts::{CONNECTION_TIMEOUT, FAILOVER_LIMIT};
use shoal_rpc::{Backoff, CallError, Endpoint, Lane, Remote, Target};
use tokio::time::{sleep, timeout};

/// For managers that are more likely swamped than dead. To hang up is to waste what they have done for us.
pub const LONGEST_TIMEOUT: Duration = Duration::from_secs(15);
/// How many proxies a client turns to, one after another.
const PROXIES: usize = 3;
const BETWEEN_ROUNDS: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));

type Manager = Remote<Request, Reply>;

/// Why a call to the managers has no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ManagerError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("cannot reach the {role} server at {address}: {cause}")]
    Unreachable { role: Role, address: String, cause: CallError },
    #[error("no manager leads; a majority of them must be up")]
    NoLeader,
    #[error("the metadata servers get no answer from the managers, of which a majority must be up")]
    Unheard,
    #[error("the managers did not answer in time")]
    TimedOut,
    #[error("a manager's answer does not fit the question")]
    Unexpected,
}

/// The managers, or some of their proxies, as one. Clones share their connections.
#[derive(Clone)]
pub struct Managers {
    endpoint: Endpoint,
    role: Role,
    patience: Duration,
    configured: Arc<[String]>,
    remotes: Arc<Mutex<Arc<[Manager]>>>,
    /// The one to try first.
    likely_leader: Arc<AtomicUsize>,
}

impl Managers {
    pub fn new(
        endpoint: &Endpoint,
        addresses: impl IntoIterator<Item = impl Into<String>>,
    ) -> Self {
        Self::at(endpoint, addresses, Role::Manager, CONNECTION_TIMEOUT)
    }

    /// Finds managers that have moved since the configuration was read.
    pub(crate) fn follow(&self, map: &ClusterMap) {
        self.turn_to(&map.managers(&self.configured));
    }

    fn turn_to(&self, addresses: &[String]) {
        let lane = if self.role == Role::Manager { Lane::Manager } else { Lane::ManagerProxy };
        let remote = |to| Remote::patient(&self.endpoint, Target::any(to), lane, self.patience);
        let mut remotes = self.remotes.lock();
        if !remotes.iter().map(|remote| &remote.target().address).eq(addresses) {
            *remotes = addresses.iter().map(remote).collect();
        }
    }

    /// The same managers, for a caller who may be one of a crowd, and must not lose its place in line.
    pub(crate) fn patient(&self) -> Self {
        Self::at(&self.endpoint, &*self.configured, Role::Manager, LONGEST_TIMEOUT)
    }

    /// The managers by way of a few of these metadata servers, drawn by chance.
    pub(crate) fn by_proxies(endpoint: &Endpoint, mut addresses: Vec<impl Into<String>>) -> Self {
        fastrand::Rng::with_seed(endpoint.env().random()).shuffle(&mut addresses);
        Self::at(endpoint, addresses.into_iter().take(PROXIES), Role::Meta, CONNECTION_TIMEOUT)
    }

    fn at(
        endpoint: &Endpoint,
        addresses: impl IntoIterator<Item = impl Into<String>>,
        role: Role,
        patience: Duration,
    ) -> Self {
        let (endpoint, (remotes, likely_leader)) = (endpoint.clone(), Default::default());
        let configured = addresses.into_iter().map(Into::into).collect();
        let managers = Self { endpoint, role, patience, configured, remotes, likely_leader };
        managers.turn_to(&managers.configured);
        managers
    }

    /// Keeps trying for a minute, unless the answer is final or the configuration is at fault.
    pub async fn call(&self, request: &Request) -> Result<Answer, ManagerError> {
        self.call_within(FAILOVER_LIMIT, request).await
    }

    pub async fn call_within(
        &self,
        limit: Duration,
        request: &Request,
    ) -> Result<Answer, ManagerError> {
        let (mut obstacle, mut pauses) = (ManagerError::TimedOut, BETWEEN_ROUNDS);
        let rounds = async {
            loop {
                match self.round(request).await {
                    Err(error) if error.may_pass() => obstacle = error,
                    settled => return settled,
                }
                sleep(pauses.next(self.endpoint.env())).await;
            }
        };
        timeout(limit, rounds).await.unwrap_or(Err(obstacle))
    }

    /// Asks each in turn until one leads. Failing that, gives the most telling of their failures.
    pub(crate) async fn round(&self, request: &Request) -> Result<Answer, ManagerError> {
        let (first, mut obstacle) = (self.likely_leader.load(Relaxed), ManagerError::TimedOut);
        let remotes = self.remotes.lock().clone();
        for index in (first..first + remotes.len()).map(|index| index % remotes.len()) {
            let remote = &remotes[index];
            // Moved on beforehand, so that a caller who gives up on a silent manager starts
            // elsewhere next time.
            self.likely_leader.store((index + 1) % remotes.len(), Relaxed);
            match remote.call(request, Bytes::new()).await {
                Ok((Err(Refusal::NotLeader), _)) if self.role == Role::Meta => {
                    obstacle = ManagerError::Unheard;
                }
                Ok((Err(Refusal::NotLeader), _)) => obstacle = ManagerError::NoLeader,
                Ok((reply, _)) => {
                    self.likely_leader.store(index, Relaxed);
                    return Ok(reply?);
                }
                Err(cause) => {
                    let (role, address) = (self.role, remote.target().to_string());
                    obstacle.keep_more_telling(ManagerError::Unreachable { role, address, cause });
                }
            }
        }
        Err(obstacle)
    }
}

impl ManagerError {
    /// That one server cannot be reached says little, if another has answered or will never answer.
    pub(crate) fn keep_more_telling(&mut self, later: Self) {
        let is_telling =
            matches!(self, Self::NoLeader | Self::Unheard | Self::Refused(_)) || !self.may_pass();
        if !(is_telling && matches!(later, Self::Unreachable { .. })) {
            *self = later;
        }
    }

    pub(crate) fn may_pass(&self) -> bool {
        match self {
            Self::Refused(refusal) => *refusal == Refusal::NotReady,
            Self::Unreachable { cause, .. } => !cause.is_misconfiguration(),
            Self::NoLeader | Self::Unheard | Self::TimedOut => true,
            Self::Unexpected => false,
        }
    }
}

//! How a client comes by a session, at the least cost to the managers.
//!
//! It knows only their addresses, so it has one brief exchange with any one of them, to learn who
//! their proxies are. All the waiting, and the map, are then a proxy's business.

use std::time::Duration;

use bytes::Bytes;
use shoal_proto::level::Levels;
use shoal_proto::manager::{Answer, Application, Nonce, Refusal, Reply, Request};
use shoal_proto::map::Role;
use shoal_proto::timeouts::{CONNECTION_TIMEOUT, FAILOVER_LIMIT};
use shoal_rpc::{Backoff, Endpoint, Lane, Remote, Target};
use tokio::time::{sleep, timeout};

use crate::managers::LONGEST_TIMEOUT;
use crate::{ManagerError, Managers};

/// How long the same few proxies are tried.
const PROXIES_LIMIT: Duration = Duration::from_secs(15);
const BETWEEN_ROUNDS: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(4));

/// Keeps trying for a minute, unless the configuration is at fault.
pub async fn apply(
    endpoint: &Endpoint,
    managers: &[String],
    host: String,
) -> Result<Answer, ManagerError> {
    let (nonce, level) = (Nonce(endpoint.env().draw()), Levels::OURS.newest);
    let request = Request::OpenSession(Application { nonce, host, level });
    let (mut obstacle, mut pauses) = (ManagerError::TimedOut, BETWEEN_ROUNDS);
    let mut managers = managers.to_vec();
    fastrand::Rng::with_seed(endpoint.env().random()).shuffle(&mut managers);
    let mut patience = CONNECTION_TIMEOUT;
    let rounds = async {
        loop {
            for manager in &managers {
                let attempt = async {
                    let proxies = find_proxies(endpoint, manager, &mut patience).await?;
                    proxies.call_within(PROXIES_LIMIT, &request).await
                };
                match attempt.await {
                    Ok(answer) => return Ok(answer),
                    Err(failure) => obstacle.keep_more_telling(failure),
                }
            }
            if !obstacle.may_pass() {
                return Err(obstacle.clone());
            }
            sleep(pauses.next(endpoint.env())).await;
        }
    };
    timeout(FAILOVER_LIMIT, rounds).await.unwrap_or(Err(obstacle))
}

async fn find_proxies(
    endpoint: &Endpoint,
    address: &str,
    patience: &mut Duration,
) -> Result<Managers, ManagerError> {
    let manager =
        Remote::<_, Reply>::patient(endpoint, Target::any(address), Lane::Manager, *patience);
    match manager.call(&Request::Proxies, Bytes::new()).await {
        Ok((Ok(Answer::Proxies(addresses)), _)) => Ok(Managers::by_proxies(endpoint, addresses)),
        Ok((Ok(_), _)) => Err(ManagerError::Unexpected),
        Ok((Err(Refusal::NotLeader), _)) => Err(ManagerError::NoLeader),
        Ok((Err(refusal), _)) => Err(refusal.into()),
        Err(cause) => {
            if cause.is_silence() {
                *patience = LONGEST_TIMEOUT.min(*patience * 2);
            }
            Err(ManagerError::Unreachable { role: Role::Manager, address: address.into(), cause })
        }
    }
}

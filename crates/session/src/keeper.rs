//! The task that keeps a session's time: heartbeats, and calls that are due again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_proto::manager::{Answer, Refusal, Request};
use shoal_proto::time::HEARTBEAT_PERIOD;
use tokio::time::{sleep, timeout};

use crate::ManagerError;
use crate::driver::Shared;

/// Shorter than any call waits for an answer, so a new call need not wake the keeper.
const LONGEST_SLEEP: Duration = Duration::from_secs(2);

pub async fn run(shared: Arc<Shared>) {
    tokio::select! {
        biased;
        () = shared.ended.cancelled() => {}
        () = repeat_calls(&shared) => {}
        () = show_life(&shared) => {}
    }
}

async fn repeat_calls(shared: &Shared) {
    loop {
        let wait = shared.with(|courier, now| Some(courier.repeat_due_calls(now)? - now));
        let wait = wait.flatten().map_or(LONGEST_SLEEP, |wait| wait.min(LONGEST_SLEEP));
        let _ = timeout(wait, shared.rescheduled.notified()).await;
    }
}

async fn show_life(shared: &Shared) {
    // Sessions that were opened together must not beat together.
    sleep(shared.endpoint.env().jitter(HEARTBEAT_PERIOD) - HEARTBEAT_PERIOD / 2).await;
    loop {
        shared.is_vouched_for.store(false, Relaxed);
        shared.with(|courier, now| {
            courier.tidy_links(now);
            courier.send_heartbeat(now);
        });
        sleep(HEARTBEAT_PERIOD).await;
        if !shared.is_vouched_for.load(Relaxed) {
            // Boxed, because few sessions ever need room for it.
            let _ = Box::pin(timeout(HEARTBEAT_PERIOD, tell_managers(shared))).await;
        }
    }
}

/// The last resort, when no relay that was tried could vouch for the session. Their trouble must not
/// cost it its unflushed writes.
async fn tell_managers(shared: &Shared) {
    match shared.managers.round(&Request::KeepAlive).await {
        Ok(_) => {
            let known = shared.map.borrow().epoch;
            if let Ok(Answer::Map(map)) = shared.managers.round(&Request::Map { known }).await {
                shared.learn_map(map);
            }
        }
        Err(ManagerError::Refused(Refusal::NoSuchSession)) => shared.end(),
        Err(error) => tracing::debug!(session = %shared.id, %error, "cannot send a heartbeat"),
    }
}

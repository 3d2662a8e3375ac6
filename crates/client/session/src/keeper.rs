//! The tasks that keep a session's time: heartbeats, and calls that are due again.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_proto::manager::{Answer, Refusal, Request};
use shoal_proto::timeouts::HEARTBEAT_PERIOD;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::driver::Shared;
use crate::retrier::Retrier;
use crate::{ManagerError, Managers};

/// Shorter than any call waits for an answer, so a new call need not wake the keeper.
const LONGEST_SLEEP: Duration = Duration::from_secs(2);

pub async fn run(shared: Arc<Shared>) {
    // A heartbeat waits its turn on the relay's connection. If this runtime is too busy for that,
    // no relay vouches, and the last resort must not wait for it too.
    let heartbeat_thread = shared.endpoint.env().heartbeat_thread();
    let _heartbeats = AbortOnDropHandle::new(heartbeat_thread.spawn(show_life(shared.clone())));
    tokio::select! {
        biased;
        () = shared.ended.cancelled() => {}
        () = send_due(&shared) => {}
        () = tidy_links(&shared) => {}
    }
}

async fn tidy_links(shared: &Shared) {
    loop {
        sleep(shared.endpoint.env().jitter(HEARTBEAT_PERIOD)).await;
        shared.with(Retrier::tidy_links);
    }
}

async fn send_due(shared: &Shared) {
    loop {
        let wait = shared.with(|retrier, now| Some(retrier.send_due(now)? - now));
        let wait = wait.flatten().map_or(LONGEST_SLEEP, |wait| wait.min(LONGEST_SLEEP));
        let _ = timeout(wait, shared.rescheduled.notified()).await;
    }
}

async fn show_life(shared: Arc<Shared>) {
    // Sessions that were opened together must not beat together.
    sleep(shared.endpoint.env().jitter(HEARTBEAT_PERIOD) - HEARTBEAT_PERIOD / 2).await;
    let (mut last_resort, mut is_in_danger) = (None, false);
    while !shared.ended.is_cancelled() {
        shared.is_vouched_for.store(false, Relaxed);
        shared.lease.lock().note_life(shared.endpoint.env().now());
        shared.with(Retrier::send_heartbeat);
        let period = sleep(HEARTBEAT_PERIOD);
        if is_in_danger {
            let managers = last_resort.get_or_insert_with(|| shared.managers.patient());
            managers.follow(&shared.map.lock());
            // Boxed, because few sessions ever need room for it.
            let _ = Box::pin(timeout(HEARTBEAT_PERIOD, tell_managers(&shared, managers))).await;
        }
        period.await;
        is_in_danger = !shared.is_vouched_for.load(Relaxed);
    }
}

/// The last resort, when no relay that was tried could vouch for the session. Their trouble must not
/// cost it its unflushed writes. A call that is cut short keeps its place in that manager's line, and
/// the next goes to another.
async fn tell_managers(shared: &Shared, managers: &Managers) {
    let sent = shared.endpoint.env().now();
    match managers.round(&Request::KeepAlive).await {
        Ok(answer) => {
            if answer == Answer::Done {
                shared.hear_heartbeat(sent, true);
            }
            let known = shared.map.lock().epoch;
            if let Ok(Answer::Update(update)) = managers.round(&Request::Map { known }).await {
                shared.update_map(&update);
            }
        }
        Err(ManagerError::Refused(Refusal::NoSuchSession)) => shared.end(),
        Err(error) => tracing::debug!(session = %shared.id, %error, "cannot send a heartbeat"),
    }
}

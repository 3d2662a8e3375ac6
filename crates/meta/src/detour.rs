//! Passes on the heartbeats of other metadata servers that cannot reach the managers.
//!
//! Such a server may well go on leading its shards. Were it left without orders, they would log no
//! fences, and so no evicted client's locks would be freed anywhere.

use std::time::Duration;

use bytes::Bytes;
use shoal_proto::manager::{Refusal, Reply, Request};
use shoal_rpc::Incoming;
use shoal_session::{ManagerError, Managers};

/// Short, so that the sender has time to try another way.
const PATIENCE: Duration = Duration::from_millis(500);

pub async fn serve(incoming: Incoming, managers: Managers) {
    let pass_on = move |_, request: Request, _| {
        let managers = managers.clone();
        async move {
            let reply: Reply = match managers.call_within(PATIENCE, &request).await {
                Ok(answer) => Ok(answer),
                Err(ManagerError::Refused(refusal)) => Err(refusal),
                Err(_) => Err(Refusal::NotLeader),
            };
            (reply, Bytes::new())
        }
    };
    incoming.serve(pass_on).await;
}
